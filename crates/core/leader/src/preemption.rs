//! Pre-emption: when a ledger holds more than it can, the calls that were admitted last give way.
//!
//! The leader asks the edges about one such ledger at a time, and then revokes as few reservations as will do.

use std::collections::BTreeMap;

use routing::{Holdings, Overbooking, ReservationTable};
use wire::{Instant, LaneId, RelayId, Span};

use forward::parts::Control;
use forward::signal::{Audit, Signal};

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
    round: Option<Round>,
}

struct Round {
    overbooking: Overbooking,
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

    pub fn tick(&mut self, now: Instant, cx: &mut Control, reservation_table: &ReservationTable) {
        if let Some(Round { overbooking, answers, .. }) = self.round.take_if(|round| round.is_over(now)) {
            for (edge, leg) in overbooking.choose(&answers, &cx.view.directory, &cx.view.table) {
                cx.out.tell(edge, Signal::Audit(Audit::Revoke(overbooking, leg)));
            }
            self.due.insert(overbooking, now + ASK_AGAIN);
        }
        let due = |it: Overbooking| {
            let first = if it.risk.is_some() { now + BACKUPS_GRACE } else { now };
            (it, self.due.get(&it).copied().unwrap_or(first))
        };
        self.due =
            reservation_table.overbookings(&cx.view.directory, &cx.view.table).into_iter().map(due).collect();
        if self.round.is_none() {
            let next = self
                .due
                .iter()
                .filter(|&(_, &at)| now >= at)
                .min_by_key(|&(it, &at)| (it.risk.is_some(), at));
            self.round = next.map(|(&overbooking, _)| {
                let unasked = reservation_table.holders(overbooking.resource);
                Round { overbooking, unasked, asked: 0, answers: BTreeMap::new(), until: now }
            });
        }
        let Some(round) = &mut self.round else { return };
        for edge in round.unasked.split_off(round.unasked.len().saturating_sub(ASKED_AT_ONCE)) {
            cx.out.tell(edge, Signal::Audit(Audit::Overbooked(round.overbooking)));
            round.asked += usize::from(cx.view.directory.lanes(edge));
            round.until = now + ANSWER_WAIT;
        }
    }
}

impl Round {
    fn is_over(&self, now: Instant) -> bool {
        self.unasked.is_empty() && (now >= self.until || self.answers.len() >= self.asked)
    }
}
