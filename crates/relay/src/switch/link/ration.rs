//! Sharing out a link that is too small even for its audio.
//!
//! The gateway keeps count of what it has sent beyond the rate that it has seen get through: its debt. A stream
//! may send a packet once it has been quiet for as long as that debt takes to pay. So the debt settles where the
//! streams just fit, each loses evenly spaced packets, and the link's own queue, which favours nobody, stays empty.

use std::collections::BTreeMap;

use wire::{Bucket, Instant, Kind, Leg, Rate, Span};

/// However great the debt, every stream tries several times a second. Video tries oftener, since its packets are
/// large and get in only while the queue is short.
const LONGEST_QUIET: Span = Span::from_millis(300);
const LONGEST_QUIET_OF_VIDEO: Span = Span::from_millis(180);
const MOST_DEBT: Span = Span::from_millis(250);

/// What those tries take. A lower rate would send no less, and only take longer to grow back.
const LEAST_EACH: Rate = Rate::from_kbps(5);

/// Whenever the rate is cut, the link's queue is full, and no large packet gets through until it has drained.
const FULL_QUEUE: Span = Span::from_millis(100);

/// A debt this short is only streams that happen to meet.
const FORGIVEN: Span = Span::from_millis(20);

/// Once nothing has overflowed for a while, the rate doubles in this long.
const DOUBLING: Span = Span::from_millis(500);

pub(super) struct Ration {
    rate: Rate,
    grows_from: Instant,
    bucket: Bucket,
    began: Instant,
    /// When each stream last sent a packet.
    sent: BTreeMap<(Leg, u8), Instant>,
}

impl Ration {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: Rate::ZERO,
            grows_from: now,
            bucket: Bucket::default(),
            began: now,
            sent: BTreeMap::new(),
        }
    }

    /// Holds what is sent to `rate`, at least `until` then.
    pub fn cut(&mut self, now: Instant, rate: Rate, until: Instant) {
        self.sent.retain(|_, sent| now < *sent + MOST_DEBT);
        (self.rate, self.grows_from) = (rate.max(LEAST_EACH * self.sent.len().max(1) as u64), until);
        self.charge(now, self.rate.bytes_in(FULL_QUEUE));
    }

    /// Whether this stream's turn has come.
    pub fn lets_through(&mut self, now: Instant, leg: Leg, kind: Kind) -> bool {
        let sent = self.sent.entry((leg, kind as u8)).or_insert(self.began);
        // It differs by lot, or all would go at once.
        let longest = if kind == Kind::Video { LONGEST_QUIET_OF_VIDEO } else { LONGEST_QUIET };
        let longest = longest - longest * leg.call.lot().into() / 200;
        let is_due = now - *sent >= longest.min(self.bucket.debt(now) - FORGIVEN);
        if is_due {
            *sent = now;
        }
        is_due
    }

    pub fn charge(&mut self, now: Instant, bytes: u64) {
        let rate = self.rate.scaled(((now - self.grows_from).0 as f64 / DOUBLING.0 as f64).min(16.0).exp2());
        self.bucket.charge(now, bytes as usize, rate, MOST_DEBT);
    }

    /// Whether the link has been carrying all that it is offered, and has not overflowed for it.
    pub fn is_needless(&self, now: Instant) -> bool {
        now >= self.grows_from && self.bucket.debt(now) == Span::ZERO
    }
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Party};

    use super::*;

    /// Ten streams of 100 kbit/s talk for a second, from `start`. Returns when each got a packet through.
    fn talk(ration: &mut Ration, start: u64) -> Vec<Vec<u64>> {
        let mut passed = vec![Vec::new(); 10];
        for ms in (start..start + 1_000).step_by(2) {
            let (now, stream) = (Instant(ms * 1_000), ms / 2 % 10);
            let leg = Leg { call: CallId(wire::mix(stream, 0)), party: Party::A };
            if ration.lets_through(now, leg, Kind::Audio) {
                ration.charge(now, 250);
                passed[stream as usize].push(ms);
            }
        }
        passed
    }

    #[test]
    fn streams_share_the_rate_evenly_and_get_it_all_back() {
        let mut ration = Ration::new(Instant(0));
        ration.cut(Instant(0), Rate::from_kbps(500), Instant(2_000_000));
        talk(&mut ration, 0);
        let passed = talk(&mut ration, 1_000);
        assert!((245..=255).contains(&passed.iter().map(Vec::len).sum::<usize>()));
        assert!(passed.iter().all(|times| times.windows(2).all(|two| two[1] - two[0] <= 60)));
        assert!(!ration.is_needless(Instant(2_000_000)));

        talk(&mut ration, 3_000);
        assert!(talk(&mut ration, 4_000).iter().all(|times| times.len() == 50));
        assert!(ration.is_needless(Instant(5_010_000)));
    }

    #[test]
    fn no_rate_is_so_low_that_a_stream_falls_silent() {
        let mut ration = Ration::new(Instant(0));
        ration.cut(Instant(0), Rate::ZERO, Instant::NEVER);
        let is_steady =
            |times: &Vec<u64>| times.len() >= 4 && times.windows(2).all(|two| two[1] - two[0] <= 240);
        assert!(talk(&mut ration, 0).iter().all(is_steady));
    }
}
