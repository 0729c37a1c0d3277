//! Writes the newest directory, and the newest promise, to disk. It is a task of its own, so that a disk that hangs holds
//! up nothing else.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tracing::error;

use super::disk::{self, Known};
use crate::node::Node;
use crate::problem::off_thread;
use crate::{Config, Problem};

/// A write that takes this long is reported.
const SLOW: Duration = Duration::from_secs(2);

/// How long after a failure it tries again.
const RETRY: Duration = Duration::from_millis(500);

/// How often it checks that the directory is still there.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// How often it reads the directory though its files seem unchanged. A patch is no better than the file under it.
const SCRUB_EVERY: Duration = Duration::from_secs(600);

pub(crate) async fn run(node: Arc<Node>) {
    let spread = &node.spread;
    let mut place = node.settings().config.directory.clone();
    let mut last_written = place.clone();
    let (mut known, mut scrubbed) = (Known::unchecked(node.settings().signed.tree.clone()), Instant::now());
    loop {
        if scrubbed.elapsed() >= SCRUB_EVERY {
            scrubbed = Instant::now();
            known.doubt();
        }
        let former = std::mem::replace(&mut place, node.settings().config.directory.clone());
        if former != place || has_lost_file(&node, &mut known).await {
            // The next start will read only what is there.
            spread.state().forget_disk();
        }
        let (promised, valid, stored) = {
            let state = spread.state();
            let promised = state.has_unstored_promise().then(|| state.replica.promised().clone());
            (promised, state.valid.clone(), state.stored)
        };
        let outcome = if valid.version() != stored {
            let _turn = spread.setting_aside.lock().await;
            let (version, before, former) = (valid.version(), known.clone(), last_written.clone());
            let write = move |config: &Config| {
                disk::move_overruled(&former, config, &valid)?;
                let written = disk::write(config, &valid, before)?;
                Ok((written, config.directory.clone(), disk::read_overruled(config, &valid)))
            };
            on_disk(&node, write).await.map(|(written, path, overruled)| {
                let mut state = spread.state();
                (state.stored, known, last_written) = (version, written, path);
                state.set_overruled(&overruled);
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

async fn has_lost_file(node: &Node, known: &mut Known) -> bool {
    let (head, mut checked) = (node.spread.state().valid.head().clone(), known.clone());
    if node.spread.state().stored != head.version {
        return false;
    }
    let look = move |config: &Config| Ok((checked.has_lost(config, &head), checked));
    let Ok((is_lost, checked)) = on_disk(node, look).await else { return false };
    *known = checked;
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
