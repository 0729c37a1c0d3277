//! The third phase of the start-up gate: etcd runs, until it exits or the cell needs all three logs compared.

use std::fs;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tracing::{info, warn};

use super::patience::Patience;
use super::{Entry, GLANCE, LOOK, StartupGate};
use crate::Error;
use crate::etcd::check;
use crate::etcd::history::{self, Recorded};
use crate::etcd::proto::NodeStatus;
use crate::job::REQUEST_TIMEOUT;
use crate::store::node::{Access, Start};
use crate::store::report::{Report, StoreStatus};
use crate::store::wal::Wal;
use crate::store::{backlog, janitor};

/// Most restarts of a stuck etcd. Each gains at least a megabyte, so a node that needs more can't keep up anyway.
const MOST_FRESH_STARTS: u32 = 30;

/// After a revocation the stores restart etcd in the order of their places, this far apart. It is longer than etcd takes to stop.
const TURN: Duration = Duration::from_secs(4);
/// How much longer a store waits if another does not serve, since the cell is then down until its etcd is back.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(60);

/// When a store restarts its etcd after a revocation.
struct Turn {
    /// If both others serve until then.
    due: Instant,
    latest: Instant,
}

impl StartupGate {
    /// Runs etcd until it exits, or until the cell needs this node back at the gate.
    pub(super) async fn run(&mut self, entry: &Entry) -> Result<(), Error> {
        let start = entry.start();
        // The host has started its own already.
        if !matches!(entry, Entry::Host { .. }) {
            self.start_etcd(entry)?;
        }
        self.exits = 0;
        let _promotion = self.promotion(entry);
        let (mut catching_up, mut fresh_starts) = (JoinSet::new(), 0..MOST_FRESH_STARTS);
        if matches!(start, Start::Blank { .. }) {
            catching_up.spawn(self.gets_stuck());
        }
        let mut scrubbing = JoinSet::from_iter([self.scrubber().differs()]);
        let mut patience = Patience::new(self.config.election(), self.failures);
        self.failures += 1;
        self.failures_as_host += u32::from(matches!(entry, Entry::Host { .. }));
        // The node does not count as serving until the cell has a record of its history.
        let mut has_history = false;
        // Until then the other node waits for this one, whose etcd was started again to let proxies in.
        let (mut back_by, mut turn) = (Instant::now(), None);
        loop {
            let is_awaited = Instant::now() < back_by || self.is_fetching_membership(entry);
            let progress = (is_awaited, self.access() == Access::GatesOnly);
            self.report.send_modify(|report| (report.copying, report.is_recording) = progress);
            let status =
                timeout(GLANCE * 2, self.clients[self.place].status()).await.ok().and_then(Result::ok);
            if !has_history && status.as_ref().is_some_and(NodeStatus::is_serving) {
                has_history = self.record_history().await.is_ok();
            }
            if has_history {
                self.config.mark_as_used().map_err(Error::file(&self.config.data_dir))?;
            }
            if has_history && self.access() == Access::GatesOnly {
                self.let_proxies_in().await?;
                patience = Patience::new(self.config.election(), self.failures);
                back_by = Instant::now() + patience.to_start();
                continue;
            }
            let status = status.filter(|_| has_history);
            self.note(status.as_ref());
            // It is not enough to know a leader: a learner holds no elections, so it never forgets a dead one.
            let is_serving = status.is_some_and(|status| status.is_serving());
            if is_serving {
                patience.note_serving();
                (self.failures, self.failures_as_host, back_by) = (0, 0, Instant::now());
            } else if self.is_needed_at_gate(entry, &mut patience).await {
                warn!("the cell can't commit, so all three stores come to the gate");
                return Ok(());
            }
            if is_serving && let Some(Ok(reason)) = scrubbing.try_join_next() {
                warn!("{reason}, so it is replaced");
                self.doubts_disk = true;
                return Ok(());
            }
            if is_serving && self.drop_connections_in_turn(&mut turn).await? {
                patience = Patience::new(self.config.election(), self.failures);
            }
            if !self.etcd.is_running() {
                if !(patience.is_early() && self.has_asked_too_soon(entry)) {
                    self.note_exit();
                    return Ok(());
                }
                self.restart_etcd(start)?;
            }
            if matches!(catching_up.try_join_next(), Some(Ok(true))) && fresh_starts.next().is_some() {
                if !self.start_afresh(entry).await? {
                    return Ok(());
                }
                catching_up.spawn(self.gets_stuck());
            }
            sleep(if is_serving { GLANCE } else { LOOK }).await;
        }
    }

    /// Has a learner earn its vote, until the result is dropped.
    fn promotion(&self, entry: &Entry) -> JoinSet<()> {
        let Entry::Learner(learner, _) = entry else { return JoinSet::new() };
        JoinSet::from_iter(
            [learner.earn_vote(self.config.member_dir(), self.clients[self.others[0]].clone())],
        )
    }

    /// Restarts etcd if a certificate has been revoked and this store's `turn` has come, and says whether it did.
    async fn drop_connections_in_turn(&mut self, turn: &mut Option<Turn>) -> Result<bool, Error> {
        if self.revoked.borrow().serials == self.enforced.serials {
            self.enforced.enforce(&self.revoked.borrow());
            *turn = None;
            return Ok(false);
        }
        let in_order = TURN * self.place as u32;
        let next = || Instant::now() + in_order;
        let turn = turn.get_or_insert_with(|| Turn { due: next(), latest: next() + LONGEST_WAIT_FOR_TURN });
        if !self.look().await.is_some_and(|it| it.iter().all(|it| it.store_status.serving)) {
            // Else two stores that are both past their turn would restart together, as soon as the third serves.
            turn.due = next() + GLANCE;
        }
        if Instant::now() < turn.due.min(turn.latest) {
            return Ok(false);
        }
        self.note(None);
        self.etcd.stop().await;
        self.restart_etcd(Start::Resume).map(|()| true)
    }

    /// Has the cell record its founding if it has yet to, and what its cold start has shown.
    async fn record_history(&self) -> Result<(), Status> {
        // It takes a dozen requests, so a timeout for them all would never be met in a cell that is slow.
        let own = &self.clients[self.place].with_timeout(REQUEST_TIMEOUT);
        let is_loss = self.report.borrow().is_loss_untold;
        if self.access() == Access::GatesOnly {
            janitor::disarm(own).await?;
        }
        if is_loss {
            history::record_loss(own).await?;
        } else {
            history::found(own, self.next_history).await?;
        }
        if self.must_open_check {
            check::open(own).await?;
        }
        if let Recorded::History(history) = history::read(own).await? {
            self.config.label_data(history.date);
        }
        Ok(())
    }

    /// Starts etcd again without the limit that kept proxies out, now that the cell has that record.
    async fn let_proxies_in(&mut self) -> Result<(), Error> {
        self.report.send_modify(|report| report.is_recording = false);
        // The other node needs this one for its own record, and would else wait for one more election.
        let both_have_recorded = async {
            while self.look().await.iter().flatten().any(|other| other.is_recording) {
                sleep(LOOK).await;
            }
        };
        _ = timeout(self.config.election(), both_have_recorded).await;
        self.etcd.kill().await;
        self.set_history(self.next_history, false).map_err(Error::file(&self.config.data_dir))?;
        self.must_open_check = false;
        self.restart_etcd(Start::Resume)
    }

    /// Whether this is a guest whose etcd has yet to learn its membership and open its log. Its host must wait for that:
    /// etcd 3.7 first spends over 5 s on a question that a host without a quorum can't answer.
    fn is_fetching_membership(&self, entry: &Entry) -> bool {
        matches!(entry, Entry::Guest(Start::Blank { .. })) && !self.config.member_dir().join("wal").exists()
    }

    /// Whether etcd exited because it started too early. A guest with an empty disk exits if it requests its membership
    /// before the host can answer, or while the host is still replaying its log and names a member since removed.
    fn has_asked_too_soon(&self, entry: &Entry) -> bool {
        matches!(entry, Entry::Guest(Start::Blank { .. }))
            && matches!(Wal::read(&self.config.member_dir()), Ok(None))
    }

    fn gets_stuck(&self) -> impl Future<Output = bool> + use<> {
        let others = self.others.map(|other| self.clients[other].clone());
        backlog::gets_stuck(self.config.member_dir(), others, self.config.election())
    }

    /// Stops a stuck etcd, and returns whether it was restarted. A restart need not pass the gate, since this process
    /// has held the disk throughout.
    async fn start_afresh(&mut self, entry: &Entry) -> Result<bool, Error> {
        info!("etcd has stopped catching up, so it is started again");
        self.etcd.kill().await;
        self.note(None);
        if matches!(entry, Entry::Learner(..)) && self.borrow_the_rest().await {
            return Ok(false);
        }
        self.restart_etcd(Start::Resume).map(|()| true)
    }

    /// Tries to copy the rest of the log, now that etcd has received part of it. Returns whether that worked.
    ///
    /// If so, the node must return to the gate for a new membership: to the old one, the leader would retransmit for
    /// ever what the log now has. A guest never copies here, since the cell can't do without its membership.
    async fn borrow_the_rest(&self) -> bool {
        // A node that waits at the gate can't be a lender, since its disk may be out of date.
        let inside = self.look().await.into_iter().flatten().filter(|other| other.visit().is_none());
        self.catch_up(&inside.map(|other| other.place).collect::<Vec<_>>()).await.unwrap_or(false)
    }

    /// Whether etcd may be unresponsive only because a guest is catching up. etcd does not report that, but a
    /// successful election shows in the log as a new term.
    fn may_be_copying(&self, entry: &Entry) -> bool {
        match *entry {
            Entry::Host { term, .. } => {
                matches!(Wal::read(&self.config.member_dir()), Ok(Some(wal)) if wal.log.term > term)
            }
            Entry::Guest(_) => true,
            // If another node waits, a learner has no leader to copy from.
            Entry::Learner(..) => false,
        }
    }

    /// Whether this node, which is not serving, should stop so that the three can compare their logs.
    async fn is_needed_at_gate(&self, entry: &Entry, patience: &mut Patience) -> bool {
        let overdue = patience.has_run_out(|| self.may_be_copying(entry));
        let Some(others) = self.look().await else { return false };
        if others.iter().any(|other| other.copying) {
            patience.wait_for_guest();
        }
        let visits: Vec<_> = others.iter().filter_map(Report::visit).collect();
        let expects_guest = visits.iter().any(|&visit| self.report.borrow().invites(visit).is_some());
        (visits.len() == 2 && !expects_guest) || (!visits.is_empty() && overdue)
    }

    /// Publishes how etcd is doing.
    fn note(&mut self, status: Option<&NodeStatus>) {
        let store_status = status.map_or_else(StoreStatus::default, |status| StoreStatus {
            serving: status.is_serving() && !self.probe.is_hung(),
            leader: status.is_leader(),
            bytes: status.file_bytes,
            used_bytes: status.used_bytes,
        });
        if store_status.serving && !self.report.borrow().store_status.serving {
            info!(leader = store_status.leader, "serving");
            _ = (fs::remove_file(self.config.rejoining_mark()), fs::remove_file(self.config.blank_mark()));
            self.report.send_modify(|report| (report.rejoining, report.may_be_backup) = (false, false));
            self.note_start();
        }
        if let Some(status) = status.filter(|_| store_status.serving) {
            let history = self.report.borrow().history;
            self.config.note_progress([status.header.cluster, history, status.committed]);
            self.remembered = Some((status.header.cluster, status.committed));
            self.bear_witness(status.committed);
        }
        self.report.send_modify(|report| report.store_status = store_status);
    }

    fn bear_witness(&mut self, committed: u64) {
        let outcome = self.config.bear_witness(self.report.borrow().history, committed);
        if let (false, Err(error)) =
            (std::mem::replace(&mut self.is_witness_behind, outcome.is_err()), outcome)
        {
            warn!(%error, file = ?self.config.witness, "the witness can't be written");
        }
    }
}
