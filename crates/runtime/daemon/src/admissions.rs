//! Keeps on disk which calls are admitted. A call outlasts its credentials, and if all the relays that know of it
//! restart together, nothing else tells its parties from those that come too late.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use relay::Admission;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::clock::{next_period, since_boot};
use crate::document;
use crate::node::Node;

/// A relay that restarts may forget a call that it admitted in this last moment.
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// A large file is written less often, so that it takes no more than this many bytes a second.
const WRITE_RATE: f64 = 100_000.0;

/// The file's contents.
#[derive(Default, Serialize, Deserialize)]
struct Saved {
    admissions: Vec<Admission>,
    #[serde(default)]
    boot: Option<Boot>,
}

/// A start of the host. The time since then is never stepped, so it shows how far the wall clock was between two runs.
#[derive(Serialize, Deserialize)]
struct Boot {
    id: String,
    /// When it was by the wall clock, in seconds since 1970.
    date: i64,
}

impl Boot {
    fn read(node: &Node) -> Option<Self> {
        let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let date = node.services.clock.unix().as_secs_f64() - since_boot().as_secs_f64();
        Some(Self { id, date: date as i64 })
    }
}

impl Saved {
    /// Its admissions, dated by the clock of the `present` boot. After a reboot the two clocks can't be compared.
    fn dated_by(self, present: Option<Boot>) -> Vec<Admission> {
        let boots = self.boot.zip(present).filter(|(then, now)| then.id == now.id);
        let ahead = boots.map_or(0, |(then, now)| now.date.saturating_sub(then.date));
        self.admissions.into_iter().map(|it| it.redated(ahead)).collect()
    }
}

fn path(node: &Node) -> PathBuf {
    node.settings().config.directory.with_added_extension("admissions")
}

/// Offers each lane all that the last run saved, since the number of lanes may have changed.
pub(crate) async fn restore(node: &Node) {
    let saved: Option<Saved> = std::fs::read(path(node)).ok().and_then(|bytes| wire::decode(&bytes).ok());
    let saved = Arc::new(saved.unwrap_or_default().dated_by(Boot::read(node)));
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
            let all = Saved { admissions: all, boot: Boot::read(&node) };
            let (file, bytes) = (path(&node), wire::encode(&all));
            period = period.max(Duration::from_secs_f64(bytes.len() as f64 / WRITE_RATE));
            match tokio::task::spawn_blocking(move || document::replace(&file, bytes, 0o600)).await {
                Ok(Ok(())) => (saved, has_warned) = (all.admissions, false),
                Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                    warn!("cannot write {}: {error}; a restart may end old calls", path(&node).display());
                }
                _ => {}
            }
        }
        next_period(period).await;
    }
}
