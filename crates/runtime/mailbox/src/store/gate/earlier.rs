//! Keeps a gate of an earlier version from standing down while its log has entries that no other disk has.
//!
//! If its etcd can't start, such a gate gives way to a log that has all that it knows to be committed, and lends no more
//! than that. But its last entry may have been acknowledged. So this gate tells it what makes it go on trying its etcd.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::store::plan::{Disk, candidates};
use crate::store::report::Report;
use crate::store::wal::Log;

/// The longest that a log stays hidden without news of the other two. No disk is replaced so soon.
const LAPSE: Duration = Duration::from_secs(1);

/// What this gate tells the others for that purpose. It changes only while all three wait, which is when they decide.
#[derive(Default)]
pub struct Restraint {
    /// It says that it is unfit too. No version lets a disk stand down if two are.
    pub feigns_unfit: bool,
    /// It shows no log. The gate of `857a11e` knows of no unfit disks, and stands down only if both others have logs.
    pub hides_log: bool,
    /// The last store that was seen to host.
    host: Option<usize>,
}

impl Restraint {
    pub fn is_on(&self) -> bool {
        self.feigns_unfit || self.hides_log
    }

    /// Stops hiding the log if the last look did not reach the `others`, and returns whether it has. A hidden log passes
    /// for an empty disk, which is safe only beside the two disks that it was hidden for.
    pub fn lapses(&mut self, others: Option<&[Report; 2]>) -> bool {
        others.is_none() && std::mem::take(&mut self.hides_log)
    }

    /// Until when the log may stay hidden, on the strength of a look that began at `looked`. That allows for it and the next.
    pub fn hides_until(&self, looked: Instant) -> Option<Instant> {
        self.hides_log.then(|| looked + 2 * LAPSE)
    }

    /// What a `look` at the others finds. While the log is hidden, one that is slow finds nothing.
    pub async fn bound<T>(&self, look: impl Future<Output = Option<T>>) -> Option<T> {
        if self.hides_log { timeout(LAPSE, look).await.ok()? } else { look.await }
    }

    /// Takes in the reports of the `others`. `log` is this store's, whatever its `own` report shows.
    pub fn update(&mut self, own: &Report, log: Option<&Log>, others: &[Report; 2]) {
        self.host = others.iter().find(|other| other.is_host()).map(|host| host.place).or(self.host);
        if others.iter().any(|other| other.visit().is_none()) {
            return;
        }
        let was_hidden = std::mem::take(&mut self.hides_log);
        self.feigns_unfit = false;
        for (earlier, third) in [(&others[0], &others[1]), (&others[1], &others[0])] {
            let disks = [
                Disk { is_unfit: true, ..earlier.disk() },
                Disk { is_unfit: false, ..third.disk() },
                Disk { is_unfit: false, log, ..own.disk() },
            ];
            let Some(needed) = candidates(disks)[0].filter(|_| !earlier.can_salvage) else { continue };
            self.feigns_unfit |= earlier.is_unfit;
            // If both hid their logs, the host would report a loss. So it would if a backup's were the one that is left.
            let is_chosen = !third.can_salvage || (own.is_stale, own.place) > (third.is_stale, third.place);
            self.hides_log |= needed.cluster == 0
                && self.host == Some(earlier.place)
                && third.log().is_some()
                && (was_hidden || is_chosen);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Config;
    use crate::store::gate::first_report;
    use crate::store::node::Start;
    use crate::store::report::{Invitation, Phase};

    /// A store of this version that waits with a log up to `index`, which knows of no `cluster` if that is 0.
    fn waiting(place: usize, index: u64, cluster: u64) -> Report {
        let member = place as u64 + 1;
        let log = Log { term: 2, index, member, voters: [1, 2, 3].into(), cluster, ..Log::default() };
        let [config, ..] = Config::local("/nowhere".as_ref());
        Report { phase: Phase::Waiting { visit: 1, log: Some(log) }, ..first_report(&config, place) }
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
            restraint.update(&own, own.log(), &[state.clone(), waiting(3 - place, index, 7)]);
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

    #[tokio::test]
    async fn a_log_stays_hidden_only_while_both_others_answer() {
        let mut restraint = Restraint { hides_log: true, ..Restraint::default() };
        let both = [hosting(&waiting(0, 50, 0)), waiting(1, 49, 7)];
        let prompt = restraint.bound(async { Some(&both) }).await;
        assert!(!restraint.lapses(prompt) && restraint.hides_log);
        let slow = restraint.bound(std::future::pending()).await;
        assert!(restraint.lapses(slow) && !restraint.hides_log);
    }

    #[test]
    fn nor_does_the_port_of_a_gate_that_was_paused_go_on_hiding_it() {
        let (restraint, looked) = (Restraint { hides_log: true, ..Restraint::default() }, Instant::now());
        let report = Report { hides_log_until: restraint.hides_until(looked), ..waiting(0, 50, 7) };
        assert!(report.clone().told_at(looked + LAPSE).visit().is_some());
        assert!(report.told_at(looked + 2 * LAPSE).visit().is_none());
    }

    #[test]
    fn one_log_is_hidden_from_an_older_gate_that_has_hosted_in_vain_and_has_more() {
        let older = Report { can_salvage: false, ..waiting(0, 50, 0) };
        let in_vain = [&hosting(&older), &older];
        assert_eq!([1, 2].map(|place| restraint(place, 49, &in_vain)), [(false, false), (false, true)]);
        assert_eq!(restraint(2, 50, &in_vain), (false, false));
        assert_eq!(restraint(2, 49, &[&older]), (false, false));
    }
}
