//! A cold start, as its host makes it: it judges the three disks, starts its etcd alone, and only then invites a guest.
//!
//! The guest may have to set its disk aside. So nobody is invited by a host whose etcd has not shown that it starts.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::patience::TO_COPY;
use super::{Entry, LOOK, StartupGate, padding};
use crate::Error;
use crate::etcd::history::date_of_loss;
use crate::store::node::Start;
use crate::store::plan::{Plan, candidates, may_hold_fragments, plan};
use crate::store::port;
use crate::store::report::{Invitation, Phase, Report};
use crate::store::wal::{Log, Wal};

/// How long a store whose etcd has failed stays at the gate before it hosts again, so that another can copy its log.
const BEFORE_ANOTHER_TRY: Duration = Duration::from_secs(1);

/// What the disks show of the cell's mail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    /// The cell is new, or two disks are known to be as they were left.
    Complete,
    /// They may have been restored. The proxies must check.
    Unchecked,
    /// Some may be lost, whatever the proxies say.
    Lost,
}

impl StartupGate {
    /// Chooses a guest if this node has the highest log. Otherwise returns the reason to go on waiting.
    pub(super) fn host(
        &self,
        others: &[Report; 2],
        wal: Option<&Wal>,
        now: u64,
        waited: Duration,
    ) -> Result<(Entry, Invitation), &'static str> {
        let own = self.report.borrow().clone();
        let mut all = [&own, &others[0], &others[1]];
        all.rotate_right(self.place);
        let logs = candidates(all.map(Report::disk));
        let plan = plan(logs, all.map(|report| report.rejoining), self.votes(wal), self.failures_as_host)?;
        let is_founding = matches!(plan.host_start, Start::Found(_));
        // An unreadable log would be wiped, yet it may be intact: a later etcd may write another format.
        let unreadable = all.iter().filter(|report| report.unreadable).count();
        if unreadable > 1 || (unreadable == 1 && is_founding) {
            return Err("fragments may be only in logs that can't be read: \
                 stop those stores, restore or empty their disks, and start them");
        }
        if is_founding && all.iter().any(|report| report.has_disk_aside) {
            return Err("mail may be only on a disk that was set aside: \
                 start the cell from a store's data_dir/aside/N, or move those away to start an empty cell");
        }
        if is_founding && all.iter().any(|report| report.witness) {
            return Err(
                "all three disks are empty, yet this cell has served: stop a store, restore its disk and start it, \
                        or delete the witness files to start an empty cell",
            );
        }
        if plan.host != self.place {
            return Err("all three are at the gate, and another store starts first");
        }
        if !is_founding && wal.and_then(Wal::uses_tls) == Some(self.config.tls.is_none()) {
            return Err("`tls` can't be turned on or off once a cell has served: \
                 keep the disks, undo that in all three stores, and make a new cell with the new setting");
        }
        if padding::is_damaged(all, self.place) {
            return Err("this store's database is damaged: if no other store starts, \
                 stop this one, move its data_dir away, and start it");
        }
        if self.exits > 0 && waited < BEFORE_ANOTHER_TRY {
            return Err("etcd is about to be tried again");
        }
        let verdict = judge(all, logs, plan);
        // The clock only makes it likely that a history is later than those of disks that are not here.
        let known =
            all.map(|report| report.history.max(report.furthest(own.log()).0)).into_iter().max().unwrap_or(0);
        let history = match verdict {
            Verdict::Lost => date_of_loss(now).max(known + 1),
            _ if is_founding => now.max(known + 1),
            _ => own.history,
        };
        let invitation = Invitation {
            visit: all[plan.guest].visit().expect("all three are waiting"),
            start: plan.guest_start,
            history,
            is_loss: verdict == Verdict::Lost,
            is_unchecked: verdict == Verdict::Unchecked,
        };
        // A new cell's first entries name its founders, and are of term 1.
        Ok((Entry::Host { start: plan.host_start, term: own.log().map_or(1, |log| log.term) }, invitation))
    }

    /// Which of the three have a vote, by this node's log.
    fn votes(&self, wal: Option<&Wal>) -> [bool; 3] {
        let has_vote =
            |wal: &Wal, peer| wal.membership_at(peer).is_some_and(|it| wal.log.voters.contains(&it));
        self.config.nodes.each_ref().map(|node| wal.is_some_and(|wal| has_vote(wal, &node.peer)))
    }

    /// Leaves the gate as the host, whose log is `wal`. Returns whether its etcd runs, and the guest is invited.
    pub(super) async fn invite(
        &mut self,
        (entry, invitation): (&Entry, Invitation),
        wal: Option<Wal>,
        others: &[Report; 2],
    ) -> Result<bool, Error> {
        self.announce(Phase::Inside { invitation: None });
        if self.exits > 0 {
            warn!(
                "the cell needs this disk, and etcd does not start from it, so no disk is changed: \
                 mend the cause, or stop this store, move its data_dir away, and start it"
            );
        } else if invitation.is_loss {
            warn!(
                "disks were lost or restored, or a new cell has no file `new`, so the cell may have lost mail"
            );
        } else if invitation.is_unchecked {
            info!("the stores have all been stopped, so the proxies are to check that nothing is missing");
        }
        let present = self.report.borrow().history;
        self.note_invitation(&invitation, present)
            .and_then(|()| {
                wal.filter(|_| entry.start() == Start::Resume).map_or(Ok(()), |mut it| it.settle_membership())
            })
            .map_err(Error::file(&self.config.data_dir))?;
        self.start_etcd(entry)?;
        let has_started = entry.start() != Start::Resume || self.starts_alone().await;
        // The plan was for those disks, and etcd may have taken minutes.
        let visits = |both: &[Report; 2]| both.each_ref().map(Report::visit);
        if !has_started || self.look().await.is_none_or(|now| visits(&now) != visits(others)) {
            self.etcd.kill().await;
            return Ok(false);
        }
        self.announce(Phase::Inside { invitation: Some(invitation) });
        Ok(true)
    }

    /// Whether etcd opens its database and its log, and then answers on its peer port, which needs no quorum.
    async fn starts_alone(&mut self) -> bool {
        let deadline = Instant::now() + self.config.election() * TO_COPY;
        let (address, name) = (self.config.listen.peer, self.config.nodes[self.place].peer.clone());
        while Instant::now() < deadline {
            if !self.etcd.is_running() {
                self.note_exit();
                return false;
            }
            if port::is_etcd(address, &name, self.tls.as_ref()).await {
                self.note_start();
                return true;
            }
            sleep(LOOK).await;
        }
        warn!("etcd has not started in time");
        self.exits += 1;
        false
    }
}

/// Judges `all` three disks, of which the `logs` count for the `plan`.
fn judge(all: [&Report; 3], logs: [Option<&Log>; 3], plan: Plan) -> Verdict {
    // Nothing else tells a new cell from one that has lost all its disks.
    if all.iter().all(|report| report.is_new) {
        return Verdict::Complete;
    }
    let host = all[plan.host];
    let Some(log) = host.log().filter(|_| plan.host_start == Start::Resume) else { return Verdict::Lost };
    // A disk that stands down still counts, if the host's log has all of its own.
    let is_covered = |report: &Report| {
        let is_kin = report.is_unfit && report.history == host.history;
        is_kin && report.log().is_some_and(|its| its.cluster == log.cluster && its.end() <= log.end())
    };
    let counts = |report: &&&Report| logs[report.place].is_some() || is_covered(report);
    let used = all.iter().filter(counts).filter(|report| report.log().is_some_and(may_hold_fragments));
    // The mark on a disk of an earlier history is of a loss that the cell has recorded since.
    let shows_loss = |report: &&Report| {
        report.is_loss_untold && report.history >= host.history
            || report.furthest(Some(log)) > (host.history, log.index)
    };
    if plan.is_alone && used.clone().count() < 2 || all.iter().any(shows_loss) {
        Verdict::Lost
    } else if used.filter(|report| !report.may_be_backup).count() < 2 {
        // One disk is not enough, since it may have lagged.
        Verdict::Unchecked
    } else {
        Verdict::Complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::gate::waiting_with;

    fn verdict(reports: [Report; 3]) -> Verdict {
        let logs = candidates(reports.each_ref().map(Report::disk));
        judge(reports.each_ref(), logs, plan(logs, [false; 3], [true; 3], 0).unwrap())
    }

    fn used(place: usize, may_be_backup: bool) -> Report {
        let log =
            Log { term: 2, index: 50, member: place as u64 + 1, voters: [1, 2, 3].into(), ..Log::default() };
        Report { may_be_backup, ..waiting_with(place, Some(log)) }
    }

    #[test]
    fn the_proxies_must_check_unless_two_gates_remember_their_disks() {
        assert_eq!(verdict([used(0, true), used(1, false), used(2, false)]), Verdict::Complete);
        assert_eq!(verdict([used(0, false), used(1, true), used(2, true)]), Verdict::Unchecked);
        assert_eq!(verdict([used(0, false), used(1, true), waiting_with(2, None)]), Verdict::Unchecked);
    }

    #[test]
    fn one_slow_disk_is_neither_host_nor_guest_unless_it_is_needed() {
        let slow = |place| Report { is_slow: true, ..used(place, true) };
        let starters = |others: [Report; 2]| {
            let own = Report { is_unfit: slow(0).should_stand_back(&others), ..slow(0) };
            let logs = candidates([&own, &others[0], &others[1]].map(Report::disk));
            plan(logs, [false; 3], [true; 3], 0).map(|plan| (plan.host, plan.guest)).unwrap()
        };
        assert_eq!(starters([used(1, true), used(2, true)]), (1, 2));
        assert_eq!(starters([used(1, true), waiting_with(2, None)]), (0, 1));
        assert_eq!(starters([used(1, true), slow(2)]), (0, 1));
    }

    #[test]
    fn two_empty_disks_or_a_witness_that_is_ahead_are_a_loss() {
        assert_eq!(verdict([used(0, false), waiting_with(1, None), waiting_with(2, None)]), Verdict::Lost);
        let witness = Report { witnessed: (0, 51), ..used(2, false) };
        assert_eq!(verdict([used(0, false), used(1, false), witness]), Verdict::Lost);
    }

    #[test]
    fn a_wrong_index_is_a_loss_only_to_a_host_that_does_not_check_its_own() {
        let mut torn = used(2, true);
        torn.warn_earlier_gates(&Log::default());
        assert!(torn.progress.is_empty());
        torn.warn_earlier_gates(&Log { has_wrong_index: true, ..Log::default() });
        // The rule of 0.2.0, for a host whose log ends at 50.
        assert!(torn.progress.iter().any(|&[cell, history, index]| cell == 0 && (history, index) > (0, 50)));
        assert_eq!(verdict([used(0, true), used(1, true), torn]), Verdict::Unchecked);
    }

    #[test]
    fn a_founding_is_a_loss_unless_all_three_disks_are_marked_as_new() {
        let marked =
            |count| [0, 1, 2].map(|place| Report { is_new: place < count, ..waiting_with(place, None) });
        assert_eq!(
            [0, 2, 3].map(|count| verdict(marked(count))),
            [Verdict::Lost, Verdict::Lost, Verdict::Complete]
        );
    }
}
