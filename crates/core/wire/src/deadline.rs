//! How old a party's packets may be when they are delivered: 400 ms, unless its credential asks for longer.
//!
//! The extra time is for last miles. The overlay keeps its own 400 ms, so a packet's header says nothing of it.

use serde::{Deserialize, Serialize};

use crate::reception::Sample;
use crate::{Instant, LIFETIME, MAX_AGE, Span, Timestamp};

/// The greatest age at which a party is given a packet. It is written in ms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Deadline {
    extra_ms: u16,
}

/// A deadline that no relay would honour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a deadline is a whole number of ms, from 400 to 1500")]
pub struct BadDeadline;

const USUAL_MS: u16 = (LIFETIME.0 / 1_000) as u16;

impl Deadline {
    /// [`LIFETIME`].
    pub const USUAL: Self = Self { extra_ms: 0 };

    /// Enough for a geostationary satellite at each end. A trunk can't express an age of over 2 s.
    pub const LONGEST: Self = Self { extra_ms: 1_500 - USUAL_MS };

    /// Whether it is [`Self::USUAL`].
    pub fn is_usual(&self) -> bool {
        *self == Self::USUAL
    }

    /// Its length.
    pub fn millis(self) -> u16 {
        USUAL_MS + self.extra_ms
    }

    /// Its length.
    pub fn span(self) -> Span {
        LIFETIME + self.extra()
    }

    /// How much longer than usual it is.
    pub fn extra(self) -> Span {
        Span::from_millis(self.extra_ms.into())
    }

    /// What it has in the place of [`MAX_AGE`].
    pub fn max_age(self) -> Span {
        MAX_AGE + self.extra()
    }

    /// The timestamp with which a packet that was `sent` then enters the overlay `now`.
    ///
    /// What it has used of the extra time moves from the estimate of its age into the error. Transit relays go by the
    /// estimate, so they carry and repair it as any other. Its receiver goes by the bound, which does not change.
    #[inline]
    pub fn at_ingress(self, now: Instant, sent: Timestamp) -> Timestamp {
        let used = self.extra().min(now - sent.at);
        Timestamp { at: sent.at + used, error: sent.error + used }
    }

    /// Until when a packet that has crossed the overlay is worth sending to its party.
    #[inline]
    pub fn expiry(self, sent: Timestamp) -> Instant {
        sent.at + LIFETIME + (self.extra() - sent.error)
    }

    /// A `sample` as a meter must take it, so that a packet is slow or late only that much later.
    #[inline]
    pub fn for_meter(self, sample: Sample) -> Sample {
        Sample { sent_at: sample.sent_at + self.extra(), ..sample }
    }

    /// The time by which a meter beyond the overlay tells a gap from a pause in sending. The estimate would hide a stall
    /// that was within the extra time.
    #[inline]
    pub fn sending_time(self, sent: Timestamp) -> Instant {
        if self.is_usual() { sent.at } else { sent.earliest() }
    }
}

impl TryFrom<u64> for Deadline {
    type Error = BadDeadline;

    fn try_from(millis: u64) -> Result<Self, BadDeadline> {
        let extra_ms = u16::try_from(millis).ok().and_then(|it| it.checked_sub(USUAL_MS));
        extra_ms.map(|extra_ms| Self { extra_ms }).filter(|&it| it <= Self::LONGEST).ok_or(BadDeadline)
    }
}

impl From<Deadline> for u64 {
    fn from(deadline: Deadline) -> Self {
        deadline.millis().into()
    }
}

impl std::str::FromStr for Deadline {
    type Err = BadDeadline;

    fn from_str(millis: &str) -> Result<Self, BadDeadline> {
        millis.parse::<u64>().or(Err(BadDeadline))?.try_into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_deadlines_in_the_stated_range_are_read() {
        let read = |text: &str| text.parse().ok().map(Deadline::millis);
        assert_eq!(["400", "800", "1500"].map(read), [400, 800, 1_500].map(Some));
        assert_eq!(["399", "1501", "66336", "0.8", "-1", ""].map(read), [None; 6]);
    }

    #[test]
    fn the_overlay_sees_a_packets_age_less_the_extra_time_and_its_receiver_sees_all() {
        let (ms, now) = (Span::from_millis, Instant(10_000_000));
        for (deadline, age, seen) in [(400, 300, 300), (800, 300, 0), (800, 700, 300)] {
            let sent = Timestamp { at: now - ms(age), error: ms(30) };
            let entered = Deadline::try_from(deadline).unwrap().at_ingress(now, sent);
            assert_eq!((now - entered.at, entered.earliest()), (ms(seen), sent.earliest()));
        }
    }
}
