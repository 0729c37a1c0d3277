//! Pre-emption: when a ledger holds more than it can, the calls that were admitted last give way.
//!
//! The leader asks the edges about one such ledger at a time, and then revokes as few reservations as will do.

use std::collections::BTreeMap;

use routing::{Holdings, Overbooking, Remainder, ReservationTable};
use wire::{Instant, LaneId, RelayId, Span};

use forward::outputs::Outputs;
use forward::signal::{Audit, Signal};
use forward::view::View;

/// How long to wait for the edges' answers: the RTT of the longest link.
const ANSWER_WAIT: Span = Span::from_millis(600);

/// The most edges that are asked in one tick, so that their answers don't stall the leader.
const ASKED_AT_ONCE: usize = 200;

/// Backups that don't fit harm nobody yet, and the calls that a short failure displaced go back within this time.
const BACKUPS_GRACE: Span = Span::from_secs(2);

/// The time before the same ledger is asked about again, in which the edges refresh what they have given up.
const ASK_AGAIN: Span = Span::from_millis(700);

#[derive(Default)]
pub(super) struct Preemption {
    /// The overbooked ledgers, and when each is due to be asked about.
    due: BTreeMap<Overbooking, Instant>,
    /// What the last round left on each link where calls gave way. If more come than fit, the next is due at once:
    /// until then the link has nothing to spare, even for the audio of those that gave way.
    remainders: BTreeMap<Overbooking, Remainder>,
    round: Option<Round>,
}

struct Round {
    overbooking: Overbooking,
    began: Instant,
    unasked: Vec<RelayId>,
    /// How many lanes have been asked.
    asked: usize,
    answers: BTreeMap<LaneId, Holdings>,
    until: Instant,
}

impl Preemption {
    pub fn on_holdings(&mut self, edge: LaneId, overbooking: Overbooking, holdings: Holdings) {
        if let Some(round) = self.round.as_mut().filter(|round| round.overbooking == overbooking) {
            round.answers.insert(edge, holdings);
        }
    }

    pub fn tick(
        &mut self,
        now: Instant,
        view: &View,
        out: &mut Outputs,
        reservation_table: &ReservationTable,
    ) {
        if let Some(round) = self.round.take_if(|round| round.is_over(now)) {
            self.revoke(now, view, out, round);
        }
        self.remainders.retain(|overbooking, remainder| {
            let Some(due) = self.due.get_mut(overbooking) else { return false };
            if now < *due && remainder.is_outgrown(reservation_table, &view.directory) {
                *due = now;
            }
            now < *due
        });
        let due = |it: Overbooking| {
            let first = if it.risk.is_some() { now + BACKUPS_GRACE } else { now };
            (it, self.due.get(&it).copied().unwrap_or(first))
        };
        self.due =
            reservation_table.overbookings(&view.directory, &view.table).into_iter().map(due).collect();
        if self.round.is_none() {
            let next = self
                .due
                .iter()
                .filter(|&(_, &at)| now >= at)
                .min_by_key(|&(it, &at)| (it.risk.is_some(), at));
            self.round = next.map(|(&overbooking, _)| {
                let unasked = reservation_table.holders(overbooking.resource);
                Round { overbooking, began: now, unasked, asked: 0, answers: BTreeMap::new(), until: now }
            });
        }
        let Some(round) = &mut self.round else { return };
        for edge in round.unasked.split_off(round.unasked.len().saturating_sub(ASKED_AT_ONCE)) {
            out.tell(edge, Signal::Audit(Audit::Overbooked(round.overbooking)));
            round.asked += usize::from(view.directory.lanes(edge));
            round.until = now + ANSWER_WAIT;
        }
    }

    fn revoke(&mut self, now: Instant, view: &View, out: &mut Outputs, round: Round) {
        let Round { overbooking, began, answers, .. } = round;
        let revoked = overbooking.choose(&answers, &view.directory, &view.table);
        for &(edge, leg) in &revoked {
            out.tell(edge, Signal::Audit(Audit::Revoke(overbooking, leg)));
        }
        self.due.insert(overbooking, now + ASK_AGAIN);
        if overbooking.risk.is_none() && !revoked.is_empty() {
            let remainder = Remainder::new(overbooking.resource, began..=now, &answers, &revoked);
            self.remainders.insert(overbooking, remainder);
        }
    }
}

impl Round {
    fn is_over(&self, now: Instant) -> bool {
        self.unasked.is_empty() && (now >= self.until || self.answers.len() >= self.asked)
    }
}

#[cfg(test)]
mod tests {
    use forward::outputs::Message;
    use routing::{LocalReservations, Reservation};
    use wire::{
        CallId, Directory, Identity, Lane, Leg, Member, Party, Path, Rate, Route, Secret, Site, SiteId,
        VideoRate,
    };

    use super::*;

    const EDGE: RelayId = RelayId { site: SiteId(0), index: 0 };

    /// The video streams that the link can carry.
    const FIT: u64 = 10;

    /// A leader, and the one edge of its site, whose calls all cross one link.
    struct Scene {
        now: Instant,
        view: View,
        preemption: Preemption,
        reservation_table: ReservationTable,
        edge: LocalReservations,
        legs: Vec<Leg>,
    }

    fn video() -> Reservation {
        let primary = Path::new([SiteId(0), SiteId(1)]).unwrap();
        Reservation { route: Route { primary, backup: None }, video: VideoRate::USUAL }
    }

    impl Scene {
        /// Three calls too many have come, and have just given way. Their edge has yet to refresh that.
        fn after_a_round() -> Self {
            let identity = Identity::new(&Secret([0; 32]));
            let member = Member::new(([127, 0, 0, 1], 1).into(), &identity, Rate::from_mbps(1e4));
            let sites = [0, 1].map(|site| (SiteId(site), Site::new("", [(0, member.clone())].into())));
            let directory = Directory::new(sites.into(), Rate::from_mbps(20.0));
            let view = View::new(EDGE, Lane::default(), directory.into(), Default::default());
            let (now, preemption, reservation_table, edge, legs) = Default::default();
            let mut scene = Self { now, view, preemption, reservation_table, edge, legs };
            scene.arrive(0..FIT + 3);
            assert_eq!((scene.ticks(2), scene.legs.len() as u64), (1, FIT));
            scene
        }

        /// These `calls` move to the link with no grant, which their edge refreshes at once.
        fn arrive(&mut self, calls: std::ops::Range<u64>) {
            for call in calls {
                self.legs.push(Leg { call: CallId(call), party: Party::A });
                self.edge.hold(video());
            }
            for refresh in self.edge.refreshes(EDGE.site) {
                self.reservation_table.apply_refresh(
                    self.now,
                    EDGE.site,
                    EDGE,
                    refresh,
                    &self.view.directory,
                );
            }
        }

        /// Runs so many ticks of 100 ms, and returns how often the edge was asked.
        fn ticks(&mut self, count: usize) -> usize {
            let (mut out, mut asked) = (Outputs::default(), 0);
            for _ in 0..count {
                self.now += Span::from_millis(100);
                self.preemption.tick(self.now, &self.view, &mut out, &self.reservation_table);
                for message in out.messages.drain(..) {
                    match message {
                        Message::Signal(_, Signal::Audit(Audit::Overbooked(overbooking))) => {
                            let legs = self.legs.iter().map(|&leg| (leg.call.0, leg, video()));
                            let holdings = overbooking.holdings(legs, &self.view.directory);
                            self.preemption.on_holdings(EDGE.into(), overbooking, holdings);
                            asked += 1;
                        }
                        Message::Signal(_, Signal::Audit(Audit::Revoke(_, leg))) => {
                            self.legs.retain(|&it| it != leg);
                            self.edge.release(video());
                        }
                        _ => unreachable!("it sends only audits"),
                    }
                }
            }
            asked
        }
    }

    #[test]
    fn calls_that_overbook_a_link_just_after_a_round_give_way_at_once() {
        // With three, the edge's refresh is the same as its last.
        for calls in 1..=4 {
            let mut scene = Scene::after_a_round();
            scene.ticks(1);
            scene.arrive(20..20 + calls);
            scene.ticks(2);
            assert_eq!(scene.legs.len() as u64, FIT, "after {calls} more");
        }
    }

    #[test]
    fn a_ledger_that_only_still_counts_the_revoked_calls_is_not_asked_about_sooner() {
        assert_eq!(Scene::after_a_round().ticks(6), 0);
    }
}
