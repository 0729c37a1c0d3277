//! Keeps on disk which calls are admitted. A call outlasts its credentials, and if all the relays that know of it
//! restart together, nothing else tells its parties from those that come too late.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use relay::Admission;
use tracing::warn;

use crate::clock::next_period;
use crate::document;
use crate::node::Node;

/// A relay that restarts may forget a call that it admitted in this last moment.
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// A large file is written less often, so that it takes no more than this many bytes a second.
const WRITE_RATE: f64 = 100_000.0;

fn path(node: &Node) -> PathBuf {
    node.settings().config.directory.with_added_extension("admissions")
}

/// Offers each lane all that the last run saved, since the number of lanes may have changed.
pub(crate) async fn restore(node: &Node) {
    let saved = std::fs::read(path(node)).ok().and_then(|bytes| wire::decode(&bytes).ok());
    let saved: Arc<Vec<Admission>> = Arc::new(saved.unwrap_or_default());
    for lane in node.lanes.iter() {
        let saved = saved.clone();
        lane.ask(move |lane, now| lane.relay.restore_admissions(now, &saved)).await;
    }
}

/// Writes the file again whenever the lanes' calls have changed.
pub(crate) async fn keep(node: Arc<Node>) {
    let (mut saved, mut has_warned) = (Vec::new(), false);
    while let Some(by_lane) = node.lanes.ask(|lane, now| lane.relay.admissions(now)).await {
        let (all, mut period) = (by_lane.concat(), SAVE_EVERY);
        if all != saved {
            let (file, bytes) = (path(&node), wire::encode(&all));
            period = period.max(Duration::from_secs_f64(bytes.len() as f64 / WRITE_RATE));
            match tokio::task::spawn_blocking(move || document::replace(&file, bytes, 0o600)).await {
                Ok(Ok(())) => (saved, has_warned) = (all, false),
                Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                    warn!("cannot write {}: {error}; a restart may end old calls", path(&node).display());
                }
                _ => {}
            }
        }
        next_period(period).await;
    }
}
