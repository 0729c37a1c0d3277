//! Inside: etcd runs, until it exits or the cell can't go on without comparing all three logs.

use std::fs;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::{Entry, GLANCE, Gate, LOOK};
use crate::Error;
use crate::etcd::proto::NodeStatus;
use crate::store::node::Start;
use crate::store::report::{Report, Standing};
use crate::store::wal::Wal;

/// Election timeouts without serving after which a running node comes back to the gate, if another
/// waits there. An election takes two at most.
const ELECTIONS_TO_GIVE_UP: u32 = 3;
/// The same for a node that has just started. It doubles with each failure, as a large disk is slow to load.
const ELECTIONS_TO_START: u32 = 6;
/// That is over six minutes, at the default election timeout.
const MOST_DOUBLINGS: u32 = 6;

impl Gate {
    /// Runs etcd until it exits, or until the cell needs this node back at the gate.
    pub(super) async fn run(&mut self, entry: &Entry) -> Result<(), Error> {
        let (role, start) = match *entry {
            Entry::Host(start) => ("host", start),
            Entry::Guest(start) => ("guest", start),
            Entry::Learner(_) => ("learner", Start::Blank { without: None }),
        };
        info!(role, ?start, "starting etcd");
        self.etcd.start(&self.config, self.place, start)?;
        let mut promotion = JoinSet::new();
        if let Entry::Learner(learner) = entry {
            promotion
                .spawn(learner.earn_vote(self.config.member_dir(), self.clients[self.others[0]].clone()));
        }
        let mut give_up = Some(
            Instant::now()
                + self.config.election() * (ELECTIONS_TO_START << self.failures.min(MOST_DOUBLINGS)),
        );
        self.failures += 1;
        self.failures_as_host += u32::from(matches!(entry, Entry::Host(_)));
        loop {
            let status =
                timeout(GLANCE * 2, self.clients[self.place].status()).await.ok().and_then(Result::ok);
            self.note(status.as_ref())?;
            // It is not enough to know a leader: a learner holds no elections, so it never forgets a dead one.
            let is_serving = status.is_some_and(|status| status.is_serving());
            if is_serving {
                (give_up, self.failures, self.failures_as_host) = (None, 0, 0);
            } else {
                let deadline =
                    *give_up.get_or_insert(Instant::now() + self.config.election() * ELECTIONS_TO_GIVE_UP);
                if self.is_needed_at_gate(Instant::now() > deadline).await {
                    warn!("the cell can't commit, so all three stores come to the gate");
                    return Ok(());
                }
            }
            if !self.etcd.is_running() {
                // A blank guest exits with an empty log if it asks for its seat too soon: before the host
                // can answer, or while the host is still replaying its log and names a seat since removed.
                let untouched = matches!(entry, Entry::Guest(Start::Blank { .. }))
                    && matches!(Wal::read(&self.config.member_dir()), Ok(None));
                if !untouched || give_up.is_none_or(|deadline| Instant::now() > deadline) {
                    warn!("etcd exited");
                    return Ok(());
                }
                self.etcd.start(&self.config, self.place, start)?;
            }
            sleep(if is_serving { GLANCE } else { LOOK }).await;
        }
    }

    /// Whether this node, which is not serving, should stop so that the three can compare their logs.
    async fn is_needed_at_gate(&self, overdue: bool) -> bool {
        let Some(others) = self.look().await else { return false };
        let visits: Vec<_> = others.iter().filter_map(Report::visit).collect();
        let expects_guest = visits.iter().any(|&visit| self.report.borrow().invites(visit).is_some());
        (visits.len() == 2 && !expects_guest) || (!visits.is_empty() && overdue)
    }

    /// Publishes how etcd is doing.
    fn note(&self, status: Option<&NodeStatus>) -> Result<(), Error> {
        let standing = status.map_or_else(Standing::default, |status| Standing {
            serving: status.is_serving(),
            leader: status.is_leader(),
            bytes: status.file_bytes,
            used_bytes: status.used_bytes,
        });
        if standing.serving && !self.report.borrow().standing.serving {
            info!(leader = standing.leader, "serving");
            _ = fs::remove_file(self.config.rejoining_mark());
            if let Some(file) = self.config.witness.as_ref().filter(|file| !file.exists()) {
                fs::write(file, &self.config.cell).map_err(Error::file(file))?;
            }
        }
        self.report.send_modify(|report| report.standing = standing);
        Ok(())
    }
}
