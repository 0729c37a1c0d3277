//! Writes the newest directory, and the newest promise, to disk. It is a task of its own, so that a disk that hangs holds
//! up nothing else.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tracing::error;

use super::disk;
use crate::node::Node;
use crate::problem::off_thread;
use crate::reload::{self, Stamp};
use crate::{Config, Problem};

/// A write that takes this long is reported.
const SLOW: Duration = Duration::from_secs(2);

/// How long after a failure it tries again.
const RETRY: Duration = Duration::from_millis(500);

/// How often it checks that the directory is still there.
const CHECK_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn run(node: Arc<Node>) {
    let spread = &node.spread;
    let mut place = node.settings().config.directory.clone();
    // The file's stamp when it was last found sound.
    let mut stamp = None;
    loop {
        let former = std::mem::replace(&mut place, node.settings().config.directory.clone());
        if former != place || has_lost_file(&node, &mut stamp).await {
            // The next start will read only what is there.
            spread.state().forget_disk();
        }
        let (promised, valid, stored) = {
            let state = spread.state();
            let promised = state.has_unstored_promise().then(|| state.replica.promised().clone());
            (promised, state.valid.tree.clone(), state.stored)
        };
        let outcome = if valid.version() != stored {
            let version = valid.version();
            let write = move |config: &Config| {
                disk::write(config, &valid)?;
                Ok((reload::stamp(&config.directory), disk::read_overruled(config, &valid)))
            };
            on_disk(&node, write).await.map(|(written, overruled)| {
                let mut state = spread.state();
                (state.stored, state.overruled, stamp) = (version, overruled.map(Into::into), written);
                state.note_kept();
            })
        } else if let Some(promised) = promised {
            let version = promised.version;
            on_disk(&node, move |config| disk::write_promise(config, &promised)).await.map(|()| {
                let mut state = spread.state();
                state.stored_promise = version;
                state.replica.set_stored_promise(version);
            })
        } else {
            spread.state().disk_problem = None;
            timeout(CHECK_EVERY, spread.has_unstored.notified()).await.ok();
            continue;
        };
        if let Err(problem) = outcome {
            report(&node, &problem.in_full());
            sleep(RETRY).await;
        }
    }
}

/// Whether the stored directory has been lost. It is read only if it no longer has this `stamp`.
async fn has_lost_file(node: &Node, stamp: &mut Stamp) -> bool {
    let (head, known) = (node.spread.state().valid.head().clone(), *stamp);
    if node.spread.state().stored != head.version {
        return false;
    }
    let look = move |config: &Config| {
        let found = reload::stamp(&config.directory);
        Ok((found, found != known && disk::has_lost(config, &head)))
    };
    let is_lost;
    (*stamp, is_lost) = on_disk(node, look).await.unwrap_or((known, false));
    is_lost
}

async fn on_disk<T: Send + 'static>(
    node: &Node,
    work: impl FnOnce(&Config) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let settings = node.settings();
    let mut working = pin!(off_thread(move || work(&settings.config)));
    if let Ok(outcome) = timeout(SLOW, &mut working).await {
        return outcome;
    }
    report(node, "the disk does not answer");
    working.await
}

fn report(node: &Node, why: &str) {
    let problem = format!("the directory is not on disk: {why}");
    if node.spread.state().disk_problem.replace(problem.clone()).as_ref() != Some(&problem) {
        error!("{problem}");
    }
}
