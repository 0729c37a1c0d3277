//! A leader whose disk is slow hands over.
//!
//! Every write and every read of a cell waits for its leader's syncs. That leader's heartbeats still get out, so etcd
//! holds no election. Each store reports how long its etcd's syncs take, and a leader compares its own with those.
//! A cell that is only overloaded, or whose disks are all slow, keeps its leader.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use super::rejoin::step;
use super::report::Report;
use super::{Config, port};
use crate::etcd::Client;
use crate::tls::GateTls;

/// With syncs as long as this, a cold start takes over ten seconds.
const SLOW_AT_THE_GATE: Duration = Duration::from_millis(100);
const LOOK: Duration = Duration::from_secs(1);
/// A disk is slow if its syncs take this long, and so many times as long as another's.
const SLOW_MS: u64 = 50;
const TIMES_SLOWER: u64 = 4;
/// For how many looks it must have been. One slow sync is no reason to stop the cell for a moment.
const LOOKS: u32 = 3;

pub struct DiskWatch {
    pub config: Config,
    pub place: usize,
    pub clients: Vec<Client>,
    pub tls: Option<GateTls>,
    pub report: watch::Sender<Report>,
}

/// Whether three syncs in a row in this `folder` each take as long as a cold start can bear. It is for a store whose etcd is stopped.
pub async fn is_slow(folder: PathBuf) -> bool {
    let file = folder.join("timed");
    let time_all = move || {
        let is_slow = (0..3).all(|_| {
            let began = std::time::Instant::now();
            let sync =
                File::create(&file).and_then(|it| it.write_all_at(&[0], 0).and_then(|()| it.sync_data()));
            sync.is_ok() && began.elapsed() >= SLOW_AT_THE_GATE
        });
        _ = fs::remove_file(file);
        is_slow
    };
    tokio::task::spawn_blocking(time_all).await.unwrap_or(false)
}

impl DiskWatch {
    /// Runs for ever.
    pub async fn run(self) {
        let (mut last, mut slow_looks) = (None, 0);
        loop {
            sleep(LOOK).await;
            let now = self.syncs().await;
            let sync_ms = match (std::mem::replace(&mut last, now), now) {
                (Some((_, before)), Some((_, count))) if count == before => continue,
                (Some(before), Some(now)) if now.1 > before.1 => {
                    Some((1e3 * (now.0 - before.0) / (now.1 - before.1)) as u64)
                }
                _ => None,
            };
            self.report.send_modify(|report| report.sync_ms = sync_ms);
            slow_looks = if sync_ms >= Some(SLOW_MS) { slow_looks + 1 } else { 0 };
            if slow_looks >= LOOKS {
                self.hand_over(sync_ms.unwrap_or(0)).await;
            }
        }
    }

    /// The seconds that etcd has spent on syncs of its log, and their number.
    async fn syncs(&self) -> Option<(f64, f64)> {
        let (address, name) = (self.config.listen.client, &self.config.nodes[self.place].client);
        let page = port::get(address, name, self.tls.as_ref(), "/metrics").await?;
        let lines = || page.lines().filter_map(|it| it.strip_prefix("etcd_disk_wal_fsync_duration_seconds_"));
        let value = |name| lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        value("sum ").zip(value("count "))
    }

    async fn hand_over(&self, own_ms: u64) -> Option<()> {
        let own = &self.clients[self.place];
        step(own.status()).await.ok().filter(|it| it.is_leader())?;
        // A learner may be about to take a snapshot, and has made sure only of this leader's database.
        step(own.members()).await.ok().filter(|all| all.iter().all(|it| !it.learner))?;
        let ask =
            |step: usize| port::ask(&self.config.nodes[(self.place + step) % 3].gate, self.tls.as_ref());
        let ((one, _), (other, _)) = tokio::try_join!(ask(1), ask(2)).ok()?;
        let heir = heir(own_ms, [&one, &other])?;
        let id = step(self.clients.get(heir)?.status()).await.ok()?.header.member;
        warn!(sync_ms = own_ms, "this store's disk is slow, so another is to lead");
        step(own.hand_over(id)).await.ok().map(drop)
    }
}

/// Which of the `others` should lead in place of a store whose syncs take `own_ms`. None, while one prepares to join.
fn heir(own_ms: u64, others: [&Report; 2]) -> Option<usize> {
    let is_fit = |it: &&Report| it.sync_ms.is_some_and(|ms| ms.saturating_mul(TIMES_SLOWER) <= own_ms);
    let best = others
        .into_iter()
        .filter(is_fit)
        .filter(|it| !it.is_outvoted)
        .min_by_key(|it| (it.is_copy, it.sync_ms))?;
    others.iter().all(|it| !it.copying).then_some(best.place)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::gate::waiting_with;

    #[test]
    fn the_lead_goes_only_to_a_much_quicker_disk_and_not_while_a_store_joins() {
        let store = |place, sync_ms| Report { sync_ms, ..waiting_with(place, None) };
        assert_eq!(heir(500, [&store(1, Some(9)), &store(2, Some(2))]), Some(2));
        assert_eq!(
            heir(500, [&store(1, Some(9)), &Report { is_outvoted: true, ..store(2, Some(2)) }]),
            Some(1)
        );
        assert_eq!(heir(500, [&store(1, Some(200)), &store(2, None)]), None);
        assert_eq!(heir(500, [&store(1, Some(2)), &Report { copying: true, ..store(2, None) }]), None);
    }
}
