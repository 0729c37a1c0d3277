//! A lease without the routers, for when they drop or police the probes while clients still get through.
//!
//! A holder whose probes do not come back asks its siblings directly, by the host's own routes. One that *promises* forgets its probes,
//! and so can't get the lease for a whole [`LEASE`]. If all promise, that is as good as a probe which has come back.
//!
//! An heir promises only while its own loops are being lost. Otherwise the fault is the holder's, and it takes over.

use wire::{Instant, Span};

use crate::probes::LEASE;

/// An heir that has lost a loop promises for this long. A router that polices lets some through.
const UNRELIABLE: Span = Span::from_millis(300);

#[derive(Default)]
pub struct Promises {
    /// Until then the routers are taken to be dropping this relay's messages.
    unreliable_until: Instant,
    /// The last loops have left, and none has come back.
    awaits_loop: bool,
    /// Until then it sends to its siblings directly too.
    direct_until: Instant,
}

impl Promises {
    pub fn on_loops_sent(&mut self, now: Instant) {
        if std::mem::replace(&mut self.awaits_loop, true) {
            self.unreliable_until = now + UNRELIABLE;
        }
    }

    pub fn on_loop(&mut self) {
        self.awaits_loop = false;
    }

    pub fn are_loops_lost(&self, now: Instant) -> bool {
        now < self.unreliable_until
    }

    /// This relay has asked for a promise, or has been asked.
    pub fn on_asked(&mut self, now: Instant) {
        self.direct_until = now + LEASE;
    }

    pub fn is_direct(&self, now: Instant) -> bool {
        now < self.direct_until
    }
}
