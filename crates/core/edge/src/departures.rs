//! The legs that this relay has lately been told were refused, or have hung up.
//!
//! Nobody tells a rendezvous point that a leg has ended, so for a while its entry still says that the party is waiting.
//! If the other party joins again meanwhile, it has a new session, and would be admitted on that entry.

use rustc_hash::FxHashMap;
use wire::{Instant, Leg, Span};

use forward::signal::leg_state::{LegState, Stage};

/// The life of an entry at a rendezvous point, and a second for the signals to it and from it.
const KEPT_FOR: Span = Span(LegState::NOTICE_LIFETIME.0 + Span::from_secs(1).0);

/// The last state of each such leg, and when to forget it.
#[derive(Default)]
pub(super) struct Departures(FxHashMap<Leg, (LegState, Instant)>);

impl Departures {
    /// Takes a state that came from the leg's own edge.
    pub fn note(&mut self, now: Instant, leg_state: LegState) {
        if matches!(leg_state.stage, Stage::Refused(_) | Stage::HungUp) && !self.outdates(&leg_state) {
            self.0.insert(leg_state.leg, (leg_state, now + KEPT_FOR));
        }
    }

    /// Whether the leg is known to have ended since this state was written.
    pub fn outdates(&self, leg_state: &LegState) -> bool {
        self.0.get(&leg_state.leg).is_some_and(|(last, _)| leg_state.is_before(last))
    }

    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| now < *until);
    }
}
