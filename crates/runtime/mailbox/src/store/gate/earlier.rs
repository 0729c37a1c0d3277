//! Keeps a gate of an earlier version from standing down while its log has entries that no other disk has.
//!
//! If its etcd can't start, such a gate gives way to a log that has all that it knows to be committed, and lends no more
//! than that. But its last entry may have been acknowledged. So this gate tells it what makes it go on trying its etcd.

use std::time::Duration;

use tokio::time::Instant;

use crate::store::plan::{Disk, candidates, may_hold_fragments, must_hide, plan};
use crate::store::report::{Decision, Disguise, Report};

/// How long a decision stands, from the start of the look that it rests on. That allows for the next look, between continents.
const LAPSE: Duration = Duration::from_secs(3);

/// What this gate tells the others for that purpose. It follows from the three reports alone, so a restart forgets nothing.
#[derive(Default)]
pub struct Restraint {
    /// It says that it is unfit too. No version lets a disk stand down if two are.
    pub feigns_unfit: bool,
    /// It hides its log. The gate of `857a11e` knows of no unfit disks, and stands down only beside two logs of its history.
    hides_log: bool,
}

impl Restraint {
    pub fn is_on(&self) -> bool {
        self.feigns_unfit || self.hides_log
    }

    /// Decides by its `own` report and those of the `others`, which it `looked` at, if all three wait.
    pub fn decide(&mut self, own: &Report, others: &[Report; 2], looked: Instant) -> Option<Decision> {
        if others.iter().any(|other| other.visit().is_none()) {
            return None;
        }
        *self = Self::default();
        let mut is_at_risk = false;
        for (earlier, third) in [(&others[0], &others[1]), (&others[1], &others[0])] {
            let disks = [
                Disk { is_unfit: true, ..earlier.disk() },
                Disk { is_unfit: false, ..third.disk() },
                Disk { is_unfit: false, ..own.disk() },
            ];
            let Some(needed) = candidates(disks)[0].filter(|_| !earlier.can_salvage) else { continue };
            is_at_risk = true;
            self.feigns_unfit |= earlier.is_unfit;
            // Hiding must neither change the host, nor leave it with no other log: it would report a loss.
            let logs = candidates([earlier, third, own].map(Report::disk));
            let is_host = plan(logs, [false; 3], [false; 3], 0).is_ok_and(|plan| plan.host == 0);
            let is_chosen = !third.can_salvage || (own.is_stale, own.place) > (third.is_stale, third.place);
            self.hides_log |= needed.cluster == 0 && is_host && is_chosen && logs.iter().all(Option::is_some);
        }
        let disguise = if must_hide([own, &others[0], &others[1]].map(Report::disk), 0) {
            Some(Disguise::NoLog)
        } else if self.hides_log {
            Some(Disguise::EarlierHistory)
        } else {
            let [one, other] = others;
            (suspects_in_vain(one, other, own) || suspects_in_vain(other, one, own))
                .then_some(Disguise::Fresh)
        };
        Some(Decision { disguise, until: (is_at_risk || disguise.is_some()).then(|| looked + LAPSE) })
    }
}

/// Whether an `earlier` gate would report a loss for the `stale` disk, since it does not count one that has stood down.
/// Two disks that are no backups have all that was acknowledged, and its log has all of the `unfit` one's.
fn suspects_in_vain(earlier: &Report, unfit: &Report, stale: &Report) -> bool {
    let is_covered = earlier.log().zip(unfit.log()).is_some_and(|(its, log)| {
        may_hold_fragments(log) && [0, log.cluster].contains(&its.cluster) && its.end() >= log.end()
    });
    let are_latest = earlier.history == unfit.history && earlier.history >= stale.history;
    let is_only_backup = stale.is_stale && !earlier.is_stale && !unfit.is_stale;
    !earlier.can_salvage && unfit.is_unfit && is_covered && are_latest && is_only_backup
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Config;
    use crate::store::gate::first_report;
    use crate::store::node::Start;
    use crate::store::report::{Invitation, Phase};
    use crate::store::wal::Log;

    /// A store of this version that waits with a log up to `index`, which knows of no `cluster` if that is 0.
    fn waiting(place: usize, index: u64, cluster: u64) -> Report {
        let member = place as u64 + 1;
        let log = Log { term: 2, index, member, voters: [1, 2, 3].into(), cluster, ..Log::default() };
        let [config, ..] = Config::local("/nowhere".as_ref());
        let phase = Phase::Waiting { visit: 1, log: Some(log) };
        Report { phase, place, history: 9, can_salvage: cluster != 0, ..first_report(&config, place) }
    }

    fn hosting(report: &Report) -> Report {
        let invitation =
            Invitation { visit: 1, start: Start::Resume, history: 0, latest_start: 0, is_loss: false };
        Report { phase: Phase::Inside { invitation: Some(invitation) }, ..report.clone() }
    }

    /// What the store at `place` does after seeing the first store in these `states`. The other two have logs up to `index`.
    fn restraint(place: usize, index: u64, states: &[&Report]) -> (bool, bool) {
        let (own, mut restraint) = (waiting(place, index, 7), Restraint::default());
        for &state in states {
            restraint.decide(&own, &[state.clone(), waiting(3 - place, index, 7)], Instant::now());
        }
        (restraint.feigns_unfit, restraint.hides_log)
    }

    #[test]
    fn an_unfit_gate_of_the_last_version_is_held_back_until_another_log_has_its_last_entry() {
        let fit = Report { can_salvage: false, ..waiting(0, 50, 7) };
        let unfit = Report { is_unfit: true, ..fit.clone() };
        assert_eq!(restraint(1, 49, &[&unfit]), (true, false));
        assert_eq!(restraint(1, 49, &[&unfit, &hosting(&unfit)]), (true, false));
        assert_eq!(restraint(1, 50, &[&unfit]), (false, false));
        assert_eq!(restraint(1, 49, &[&unfit, &hosting(&fit), &fit]), (false, false));
        assert_eq!(restraint(1, 49, &[&Report { can_salvage: true, ..unfit }]), (false, false));
    }

    /// Two polls of the port of `own`, so long `after` a gate that has just started has looked at the `others`.
    fn polls(own: &Report, others: [&Report; 2], after: Duration) -> [Report; 2] {
        let looked = Instant::now();
        let decision = Restraint::default().decide(own, &others.map(Report::clone), looked);
        [(); 2].map(|()| {
            let told = Report { decision, ..own.clone() }.told_at(looked + after);
            serde_json::from_str(&serde_json::to_string(&told).unwrap()).unwrap()
        })
    }

    /// The history of the log that an earlier gate finds in such polls, or an error if they give it no ground to host.
    fn seen([first, second]: [Report; 2]) -> Result<Option<u64>, ()> {
        assert!(second.visit().is_some(), "the others come to the gate only if one waits");
        let is_steady = (first.history, first.phase) == (second.history, second.phase.clone());
        is_steady.then(|| second.log().map(|_| second.history)).ok_or(())
    }

    #[test]
    fn one_log_is_hidden_from_an_older_gate_that_has_more_though_it_was_never_seen_to_host() {
        let (older, one, other) = (waiting(0, 50, 0), waiting(1, 49, 7), waiting(2, 49, 7));
        assert_eq!(seen(polls(&one, [&older, &other], Duration::ZERO)), Ok(Some(9)));
        assert_eq!(seen(polls(&other, [&older, &one], Duration::ZERO)), Ok(Some(8)));
        assert_eq!(seen(polls(&waiting(2, 50, 7), [&older, &one], Duration::ZERO)), Ok(Some(9)));
        let [older, one, other] = [older, one, other].map(|it| Report { history: 0, ..it });
        assert_eq!(seen(polls(&other, [&older, &one], Duration::ZERO)), Ok(None));
    }

    #[test]
    fn no_log_is_hidden_that_would_host_or_is_the_hosts_only_second() {
        let (older, third, own) = (waiting(0, 50, 0), waiting(1, 49, 7), waiting(2, 49, 7));
        let log = own.log().map(|log| Log { term: 3, ..log.clone() });
        let later = Report { phase: Phase::Waiting { visit: 1, log }, ..own.clone() };
        assert_eq!(seen(polls(&later, [&older, &third], Duration::ZERO)), Ok(Some(9)));
        for third in [
            Report { phase: Phase::Waiting { visit: 1, log: None }, ..third.clone() },
            Report { history: 0, ..third.clone() },
            Report { is_unfit: true, ..third },
        ] {
            assert_eq!(seen(polls(&own, [&older, &third], Duration::ZERO)), Ok(Some(9)));
        }
    }

    #[test]
    fn no_earlier_gate_hosts_unless_this_one_has_lately_seen_all_three_wait() {
        let (older, third, own) = (waiting(0, 50, 0), waiting(1, 49, 7), waiting(2, 49, 7));
        assert_eq!(seen(polls(&own, [&hosting(&older), &third], Duration::ZERO)), Err(()));
        assert_eq!(seen(polls(&own, [&older, &third], LAPSE)), Err(()));
        assert_eq!(seen(polls(&own, [&older, &third], LAPSE - Duration::from_millis(1))), Ok(Some(8)));
        assert_eq!(restraint(2, 49, &[&older]), (false, true));
        let unfit = Report { is_unfit: true, ..own };
        assert_eq!(seen(polls(&unfit, [&waiting(0, 49, 0), &third], Duration::ZERO)), Ok(None));
        assert_eq!(seen(polls(&unfit, [&waiting(0, 49, 0), &third], LAPSE)), Err(()));
    }

    #[test]
    fn a_backup_passes_for_none_only_beside_two_disks_that_vouch_for_the_earlier_host() {
        let host = Report { can_salvage: false, ..waiting(0, 50, 7) };
        let unfit = |index| Report { is_unfit: true, ..waiting(1, index, 7) };
        let own = Report { is_stale: true, ..waiting(2, 20, 7) };
        let told = |host: &Report, unfit: &Report| polls(&own, [host, unfit], Duration::ZERO)[0].clone();
        assert!(!told(&host, &unfit(50)).is_stale);
        assert_eq!(told(&host, &unfit(50)).without_disguise(), own);
        assert!(told(&host, &unfit(51)).is_stale);
        assert!(told(&host, &Report { is_stale: true, ..unfit(50) }).is_stale);
        assert!(told(&Report { is_stale: true, ..host.clone() }, &unfit(50)).is_stale);
        assert!(told(&Report { history: 8, ..host }, &unfit(50)).is_stale);
    }

    #[test]
    fn a_gate_of_this_version_sees_through_every_disguise() {
        let (older, third, fit) = (waiting(0, 50, 0), waiting(1, 49, 7), waiting(2, 49, 7));
        for own in [Report { is_unfit: true, ..fit.clone() }, fit] {
            for told in [Duration::ZERO, LAPSE].into_iter().flat_map(|it| polls(&own, [&older, &third], it)) {
                assert_eq!(told.without_disguise(), own);
            }
        }
    }
}
