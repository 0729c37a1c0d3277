//! Times that were measured across machines, and so have an error.

use serde::{Deserialize, Serialize};

use crate::{Instant, Span};

/// When a packet was sent, by this machine's clock. Each hop adds its own error, as in NTP's root distance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    /// The best estimate. Queues and repair use it, so that a large error does not make relays drop timely packets.
    pub at: Instant,
    /// How much earlier it can have been.
    pub error: Span,
}

impl Timestamp {
    /// The packet was not sent before this. Whoever delivers a packet must judge its age from here.
    pub fn earliest(self) -> Instant {
        self.at - self.error
    }

    /// A packet that came over one hop, and is here `now`, was not sent after this. The estimate takes at most half of the
    /// round trip for the way here, so it is no further from this than from the earliest time.
    pub fn latest(self, now: Instant) -> Instant {
        (self.at + self.error).min(now)
    }
}

impl From<Instant> for Timestamp {
    /// A reading of this machine's own clock, which has no error.
    fn from(at: Instant) -> Self {
        Self { at, error: Span::ZERO }
    }
}

/// A path's RTT with empty queues, as far as it is known. Only this part of an RTT is assumed to be symmetric.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseRtt {
    /// The shortest round trip that was measured.
    pub shortest: Span,
    /// How much of that may have been a queue.
    pub error: Span,
}

impl BaseRtt {
    /// A round trip that may have been all queue.
    pub fn unproven(shortest: Span) -> Self {
        Self { shortest, error: shortest }
    }

    /// The part that is certainly not queueing delay.
    pub fn proven(self) -> Span {
        self.shortest - self.error
    }

    /// This base RTT after a sample of `rtt`. Any decrease adds to the error, since it may all be in one direction.
    pub fn at_most(self, rtt: Span) -> Self {
        let shortest = self.shortest.min(rtt);
        Self { shortest, error: (self.error + (self.shortest - shortest)).min(shortest) }
    }

    /// Combines two measurements of one path.
    pub fn merge(self, other: Self) -> Self {
        let (one, other) = (self.at_most(other.shortest), other.at_most(self.shortest));
        Self { error: one.error.min(other.error), ..one }
    }
}

impl std::ops::Add for BaseRtt {
    type Output = Self;

    /// The base RTT of two paths in series.
    fn add(self, other: Self) -> Self {
        Self { shortest: self.shortest + other.shortest, error: self.error + other.error }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn proven(millis: u64) -> BaseRtt {
        BaseRtt { shortest: Span::from_millis(millis), error: Span::ZERO }
    }

    #[test]
    fn a_longer_round_trip_changes_nothing_however_steady() {
        assert_eq!(proven(72).merge(proven(172)), proven(72));
        assert_eq!(proven(172).merge(proven(72)), proven(72));
    }

    /// Each way took 136 ms. Now one may take 36, and the other be as slow as before for a queue.
    #[test]
    fn a_shorter_round_trip_is_put_down_to_one_way() {
        let merged = proven(272).merge(BaseRtt::unproven(Span::from_millis(172)));
        assert_eq!(merged.proven() / 2, Span::from_millis(36));
    }
}
