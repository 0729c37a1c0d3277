//! The meeting place role: a rendezvous point where a call's two edges find each other.
//!
//! It keeps only soft state. An edge that has lost the other keeps registering its own location here, so a successor
//! has every entry again within a second.

use std::collections::BTreeMap;

use wire::{Instant, Leg, Span};

use crate::edge::Hello;
use crate::outputs::Outputs;
use crate::signal::Signal;

/// How long an entry is kept: long enough to survive one lost repeat.
const NOTICE_LIFETIME: Span = Span::from_millis(2_500);

#[derive(Default)]
pub(crate) struct Meeting {
    notices: BTreeMap<Leg, (Hello, Instant)>,
}

impl Meeting {
    pub fn on_seek(&mut self, now: Instant, out: &mut Outputs, hello: Hello) {
        if self.notices.get(&hello.leg).is_some_and(|(pinned, _)| hello.epoch.is_before(pinned.epoch)) {
            return;
        }
        self.notices.insert(hello.leg, (hello, now + NOTICE_LIFETIME));
        if let Some(&(other, _)) = self.notices.get(&hello.leg.other()) {
            out.tell(hello.location.edge, Signal::Introduce(other));
            out.tell(other.location.edge, Signal::Introduce(hello));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.notices.retain(|_, (_, until)| now < *until);
    }
}
