//! Counts the switch's drops by reason: no next hop, too late, or CPU overload.
//!
//! Nothing is decided here. `forward` and `detour` decide to drop a packet, and the trunk's scheduler expires (and
//! counts) those that have queued for too long.
//!
//! Each forwarding step returns a [`Fate`], which is counted once, when every way has been tried.

use wire::Address;

use super::{Packet, Switch};

/// What became of a packet. Of several tries, the one that comes last in this order is what counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[must_use]
pub(super) enum Fate {
    /// There was no next hop.
    Stranded,
    /// It could no longer arrive in time.
    Late,
    /// This relay has no CPU time for it.
    Overloaded,
    /// It is a spare copy, for which there is no room.
    Spared,
    /// It was sent, or is queued to be.
    Sent,
}

impl Fate {
    /// The fate of a packet that was offered to a trunk, which did or did not take it.
    pub fn of(was_taken: bool) -> Self {
        if was_taken { Self::Sent } else { Self::Stranded }
    }

    pub fn is_sent(self) -> bool {
        self == Self::Sent
    }

    /// Tries another way, unless the packet has been sent already.
    pub fn or_else(self, other: impl FnOnce() -> Self) -> Self {
        if self.is_sent() { self } else { self.max(other()) }
    }
}

impl Switch<'_> {
    /// Notes a packet that there is no time for, if it was on its way through. Its trunk has acknowledged it, so only link
    /// state can tell its edge.
    pub(super) fn note_shed(&mut self, &Packet { header, via, .. }: &Packet) {
        let is_transit = via != self.view.me && header.path.sites().len() > 1;
        if let (true, Address::Caller(leg, _)) = (is_transit && header.class.is_admitted(), header.to) {
            self.out.dropped_in_transit = self.out.dropped_in_transit.max(Some(leg.call.hash_bucket()));
        }
    }

    #[inline]
    pub(super) fn count(&mut self, fate: Fate) {
        if fate.is_sent() {
            return;
        }
        match fate {
            Fate::Stranded => self.out.counters.stranded += 1,
            Fate::Late => self.out.counters.late += 1,
            Fate::Overloaded => self.out.counters.overloaded += 1,
            Fate::Spared | Fate::Sent => {}
        }
    }
}
