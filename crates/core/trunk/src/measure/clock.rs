//! Clock offset estimation: translates the peer's timestamps to our clock, with an error bound.
//!
//! A datagram arrives after it was sent. Each one received therefore gives an upper bound on the offset, and each one
//! acknowledged gives a lower bound, whatever queues they met. The bounds are one RTT apart. One assumption narrows
//! them: that each direction takes at least half of the proven [`BaseRtt`].

use wire::{BaseRtt, Instant, Span, Timestamp};

use super::ClockFilter;
use super::standing_queue::{STEADY, Window};

/// How far a steady RTT is trusted to be propagation delay, on one kind of hop.
#[derive(Clone, Copy)]
pub struct Hop {
    /// The longest RTT that is trusted. An undetected queue can thus understate an age by at most half of this.
    longest: Span,
    /// The error of a trusted RTT, as a multiple of its jitter.
    jitter_weight: u64,
}

impl Hop {
    /// A link is measured for days, and mostly while it is far from full.
    pub const LINK: Self = Self { longest: Span::from_millis(800), jitter_weight: 0 };
    /// A last mile is measured for a moment, beside other people's traffic, and is slower one way than the other.
    pub const LAST_MILE: Self = Self { longest: Span::from_millis(60), jitter_weight: 4 };
}

/// A base RTT expires if no sample comes near it for this long: the route has changed, since no queue lasts so long.
const BASE_RTT_LIFETIME: Span = Span::from_secs(86_400);

pub struct Clock {
    /// The peer's latest timestamp, expanded to 64 bits.
    newest: Option<i64>,
    offset: ClockFilter,
    window: Option<Window>,
    /// The path's base RTT, and when a sample last came near it.
    base: Option<(BaseRtt, Instant)>,
    /// The base RTT of the link between sites that an access trunk crosses besides its last mile, or zero.
    link: BaseRtt,
    hop: Hop,
    /// How many round trips were measured.
    pub samples: u32,
}

impl Clock {
    pub fn new(hop: Hop) -> Self {
        let (offset, link) = (ClockFilter::default(), BaseRtt::default());
        Self { newest: None, offset, window: None, base: None, link, hop, samples: 0 }
    }

    /// Records the timestamp of datagram `number`. Returns it expanded, and the datagram's reordering delay.
    pub fn heard(&mut self, now: Instant, stamp: u32, number: u64) -> (i64, Span) {
        // Expand from the last timestamp and not from our clock, so that a datagram read after a pause stays old.
        let newest = self.newest.unwrap_or(stamp.into());
        let stamp = newest + i64::from(stamp.wrapping_sub(newest as u32).cast_signed());
        self.newest = Some(newest.max(stamp));

        self.close_window(now, number);
        let delay = now.0 as i64 - stamp;
        self.offset.at_most(now, delay);
        self.window.get_or_insert_with(|| Window::new(now, number)).note_arrival(now, delay);
        (stamp, Span((newest - stamp).max(0) as u64))
    }

    /// The peer's latest timestamp.
    pub fn newest_stamp(&self) -> u32 {
        self.newest.unwrap_or(0) as u32
    }

    /// Learns from the window, if it is complete without the datagram with number `next`.
    fn close_window(&mut self, now: Instant, next: u64) {
        let Some(seen) = self.window.as_ref().and_then(|window| window.outcome(now, next)) else { return };
        let is_believed = seen.is_steady && seen.shortest <= self.longest();
        let error = if is_believed { seen.jitter * self.hop.jitter_weight } else { seen.shortest };
        self.learn(now, BaseRtt { shortest: seen.shortest, error });
        self.window = None;
    }

    /// Records an acknowledged datagram: `sent` by our clock, `arrived` by the peer's, and its `rtt`.
    pub fn answered(&mut self, now: Instant, sent: Instant, arrived: i64, rtt: Span) {
        let bound = sent.0 as i64 - arrived;
        self.offset.at_least(sent, bound);
        self.window.iter_mut().for_each(|window| window.note_answer(sent, bound));
        self.learn(now, BaseRtt::unproven(rtt));
        self.samples = self.samples.saturating_add(1);
    }

    /// Merges in a measurement of the base RTT, from this session or another.
    pub fn learn(&mut self, now: Instant, new: BaseRtt) {
        let (known, met) = self.base.filter(|&(_, met)| now - met < BASE_RTT_LIFETIME).unwrap_or((new, now));
        self.base = Some((known.merge(new), if new.shortest <= known.shortest + STEADY { now } else { met }));
    }

    /// Says that the path crosses this link, and then a last mile.
    pub fn set_link(&mut self, link: BaseRtt) {
        self.link = link;
    }

    pub fn base_rtt(&self) -> Option<BaseRtt> {
        self.base.map(|(base, _)| base)
    }

    /// Whether the base RTT is known to include no significant queueing delay.
    pub fn is_proven(&self) -> bool {
        self.base_rtt().is_some_and(|base| base.error <= STEADY)
    }

    fn longest(&self) -> Span {
        self.link.shortest + self.hop.longest
    }

    /// The one-way delay of a datagram with this `stamp`, above the least seen.
    pub fn held_up(&self, now: Instant, stamp: i64) -> Span {
        Span(self.offset.upper(now).map_or(0, |least| now.0 as i64 - stamp - least).max(0) as u64)
    }

    /// Converts the peer's `stamp` to our clock.
    pub fn local(&self, now: Instant, stamp: i64) -> Timestamp {
        let (Some(upper), Some(width)) = (self.offset.upper(now), self.offset.width(now)) else {
            return Timestamp { at: now, error: now - Instant(0) };
        };
        let base = self.base_rtt().unwrap_or_default().at_most(width);
        let likely = base.shortest.min(self.longest());
        let proven = base.proven().max(self.link.at_most(base.shortest).proven()).min(likely);
        // The estimate comes from the inbound bound, and the earliest time from the outbound one.
        let at = Instant((stamp + upper).max(0) as u64) - likely / 2;
        Timestamp { at, error: width - likely / 2 - proven / 2 }
    }
}
