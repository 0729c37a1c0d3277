//! Writes the newest directory, and the newest promise, to disk. It is a task of its own, so that a disk that hangs holds
//! up nothing else.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use directory::Version;
use tokio::time::{sleep, timeout};
use tracing::error;

use super::disk;
use crate::node::Node;
use crate::problem::off_thread;
use crate::{Config, Problem};

/// A write that takes this long is reported.
const SLOW: Duration = Duration::from_secs(2);

/// How long after a failure it tries again.
const RETRY: Duration = Duration::from_millis(500);

/// How often it checks that the directory is still there.
const CHECK_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn run(node: Arc<Node>) {
    let (spread, mut base) = (&node.spread, Some(node.settings().signed.tree.clone()));
    let mut place = node.settings().config.directory.clone();
    let mut was_there = false;
    loop {
        let former = std::mem::replace(&mut place, node.settings().config.directory.clone());
        let is_gone = spread.state().stored != Version::default() && {
            let is_there = on_disk(&node, |config| Ok(config.directory.exists())).await.unwrap_or(true);
            std::mem::replace(&mut was_there, is_there) && !is_there
        };
        if former != place || is_gone {
            // A reload has moved it, or it was deleted, and the next start will read only what is there.
            spread.state().forget_disk();
        }
        let (promised, valid, stored) = {
            let state = spread.state();
            let promised = state.has_unstored_promise().then(|| state.replica.promised().clone());
            (promised, state.valid.tree.clone(), state.stored)
        };
        let outcome = if valid.version() != stored {
            let (version, known) = (valid.version(), base.take());
            on_disk(&node, move |config| disk::write(&config.directory, valid, known)).await.map(|whole| {
                let mut state = spread.state();
                (state.stored, was_there, base) = (version, true, Some(whole));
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
