//! The rendezvous role: the relay at which a call's two edges find each other.
//!
//! It keeps only soft state. An edge that has lost the other keeps registering its own location here, so a successor
//! has every entry again within a second.

use std::collections::BTreeMap;

use wire::{Instant, Leg, Span};

use forward::outputs::Outputs;
use forward::signal::{Audit, LegState, Signal};

/// How long an entry is kept: long enough to survive one lost repeat.
const NOTICE_LIFETIME: Span = Span::from_millis(2_500);

#[derive(Default)]
pub(crate) struct Rendezvous {
    notices: BTreeMap<Leg, (LegState, Instant)>,
}

impl Rendezvous {
    pub fn on_seek(&mut self, now: Instant, out: &mut Outputs, leg_state: LegState) {
        if self.notices.get(&leg_state.leg).is_some_and(|(pinned, _)| leg_state.is_before(pinned)) {
            return;
        }
        if let Some((last, _)) = self.notices.insert(leg_state.leg, (leg_state, now + NOTICE_LIFETIME)) {
            let edges = [last, leg_state].map(|it| it.location.edge);
            let twins = [last, leg_state].map(|it| it.epoch.incarnation);
            // Only the library has incarnations that need to know of each other.
            if edges[0] != edges[1] && twins[0] != twins[1] && leg_state.is_webrtc != Some(true) {
                edges
                    .into_iter()
                    .for_each(|it| out.tell(it, Signal::Audit(Audit::Twins(leg_state.leg, twins))));
            }
        }
        if let Some(&(other, _)) = self.notices.get(&leg_state.leg.other()) {
            out.tell(leg_state.location.edge, Signal::Introduce(other));
            out.tell(other.location.edge, Signal::Introduce(leg_state));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.notices.is_empty()
    }

    pub fn tick(&mut self, now: Instant) {
        self.notices.retain(|_, (_, until)| now < *until);
    }
}
