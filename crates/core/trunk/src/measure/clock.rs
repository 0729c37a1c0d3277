//! Clock offset estimation: translates the peer's timestamps to our clock, with an error bound.
//!
//! A datagram arrives after it was sent. Each one received therefore gives an upper bound on the offset, and each one
//! acknowledged gives a lower bound, whatever queues they met. The bounds are one RTT apart. One assumption narrows
//! them: that each direction of a link takes at least half of its proven [`BaseRtt`]. Nothing is assumed of a last
//! mile, which may be much slower one way than the other.
//!
//! So may a link be, and no exchange over it can tell. But a relay's timestamps are its wall clock's. Where the bounds
//! allow that two relays' wall clocks agree, a datagram is also taken to be as old as those say. A wall clock
//! that is set leaves the timestamps alone, and the peer is told of the step. Nothing shows whether it was right
//! before or after, so the higher age counts.
//!
//! If the bounds disprove the wall clocks, nothing shows how the link's RTT is split. Each direction is then
//! assumed to take only as long as light does.

use wire::{BaseRtt, Instant, Span, Timestamp};

use super::ClockFilter;
use super::longer_route::{LongerRoute, Rise};
use super::standing_queue::{Outcome, STEADY, Window};

/// How far a steady RTT is trusted to be propagation delay, on one kind of hop.
#[derive(Clone, Copy, PartialEq)]
pub struct Hop {
    /// The longest RTT that is trusted. On a link, an undetected queue can understate an age by half of this.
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

/// A link that is not proven after so many windows is not likely to be soon.
const PROVING_WINDOWS: u8 = 4;

pub struct Clock {
    /// The peer's latest timestamp, expanded to 64 bits.
    newest: Option<i64>,
    offset: ClockFilter,
    window: Option<Window>,
    /// The path's base RTT, and when a sample last came near it.
    base: Option<(BaseRtt, Instant)>,
    /// The base RTT of the link between sites that an access trunk crosses besides its last mile, or zero.
    link: BaseRtt,
    /// How much of an access trunk's base RTT may be its last mile's.
    last_mile: Span,
    /// The least RTT that light takes between the two sites, or zero.
    light: Span,
    /// What is known of a link whose RTT has risen above its base.
    longer: Option<Box<LongerRoute>>,
    /// A rise that another session has seen, until this one has measured the path.
    inherited: Option<Rise>,
    /// How far our wall clock is ahead of our timestamps, in µs and modulo 2^32.
    wall_step: u32,
    /// The same for the peer, and the number of the datagram that said so.
    peers_wall_step: (u32, u64),
    /// The peer's step less ours, at the first time when the bounds allowed that both wall clocks were right.
    first_steps: Option<u32>,
    /// Both relays' timestamps began as their wall clocks'.
    pub has_wall_clock: bool,
    windows: u8,
    hop: Hop,
    /// How many round trips were measured.
    pub samples: u32,
}

/// A [`Clock`] that converts timestamps by fixed bounds for a short time, and only collects its samples meanwhile.
pub struct FrozenClock {
    /// The peer's latest timestamp, and that time by our clock.
    newest: i64,
    sent: Timestamp,
    /// The lower and the upper bound on the offset.
    bounds: (i64, i64),
    window: Window,
}

impl FrozenClock {
    pub fn newest_stamp(&self) -> Instant {
        Instant((self.newest as u32).into())
    }

    /// As [`Clock::held_up`]. `None` if the `stamp` contradicts the bounds, as after a step of the peer's clock.
    pub fn held_up(&self, now: Instant, stamp: Instant) -> Option<Span> {
        let (later, (lower, upper)) = (self.since_newest(stamp), self.bounds);
        let delay = now.0 as i64 - self.newest - later;
        (later >= 0 && delay >= lower).then_some(Span((delay - upper).max(0) as u64))
    }

    /// Records a `stamp` that fits the bounds, and converts it to our clock.
    pub fn heard(&mut self, now: Instant, stamp: Instant) -> Timestamp {
        let later = self.since_newest(stamp);
        (self.newest, self.sent.at) = (self.newest + later, self.sent.at + Span(later as u64));
        self.window.note_arrival(now, now.0 as i64 - self.newest);
        // A datagram that was quicker than any before has still been sent by now.
        Timestamp { at: self.sent.at.min(now), error: self.sent.error - (self.sent.at - now) }
    }

    /// Records that the newest datagram has acknowledged one that was `sent` then, after an `ack_delay`.
    pub fn answered(&mut self, sent: Instant, ack_delay: Span) {
        self.window.note_answer(sent, sent.0 as i64 - (self.newest - ack_delay.0 as i64));
    }

    fn since_newest(&self, stamp: Instant) -> i64 {
        (stamp.0 as u32).wrapping_sub(self.newest as u32).cast_signed().into()
    }
}

impl Clock {
    pub fn new(hop: Hop) -> Self {
        let (offset, link) = (ClockFilter::default(), BaseRtt::default());
        Self {
            newest: None,
            offset,
            window: None,
            base: None,
            link,
            last_mile: hop.longest,
            light: Span::ZERO,
            longer: None,
            inherited: None,
            wall_step: 0,
            peers_wall_step: (0, 0),
            first_steps: None,
            has_wall_clock: false,
            windows: 0,
            hop,
            samples: 0,
        }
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
        self.longer.take_if(|longer| !longer.at_most(now, delay));
        self.window.get_or_insert_with(|| Window::new(now, number)).note_arrival(now, delay);
        (stamp, Span((newest - stamp).max(0) as u64))
    }

    /// Records one more datagram with the `stamp` of the last, heard at the same time. Refuses if it could end the window.
    #[inline]
    pub fn heard_again(&mut self, now: Instant, stamp: i64) -> bool {
        let window = self.window.as_mut().filter(|it| it.is_young(now));
        window.map(|it| it.note_arrival(now, now.0 as i64 - stamp)).is_some()
    }

    /// Records the step of our `own` wall clock, and of the peer's if datagram `number` has told it.
    pub fn heard_wall_steps(&mut self, now: Instant, own: u32, peers: Option<u32>, number: u64) {
        let before = self.steps();
        self.wall_step = own;
        if let Some(step) = peers.filter(|_| number >= self.peers_wall_step.1) {
            self.peers_wall_step = (step, number);
        }
        // A choice that the bounds have disproved is made anew at any step, since even a small one may be wrong.
        if self.steps() != before {
            let mut choices = self.first_steps.into_iter().chain([0, before]);
            self.first_steps = choices.find(|&steps| self.wall_offset(now, steps).is_some());
        }
    }

    fn steps(&self) -> u32 {
        self.peers_wall_step.0.wrapping_sub(self.wall_step)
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
        (self.window, self.windows) = (None, self.windows.saturating_add(1));
        if is_believed && self.hop == Hop::LINK {
            self.follow_route(now, &seen);
        }
    }

    /// Learns from a steady window by how much each direction has grown longer since the base RTT.
    fn follow_route(&mut self, now: Instant, seen: &Outcome) {
        let (base, inherited) = (self.base_rtt().unwrap_or_default().shortest, self.inherited.take());
        let measured = LongerRoute::measure(now, base, self.bounds(), &seen.offset);
        let inherited = inherited.and_then(|rise| LongerRoute::inherit(now, base, rise, &self.offset));
        let best = [measured, inherited].into_iter().flatten().max_by_key(|it| it.rise.total());
        if let Some(best) = best.filter(|best| best.rise.is_well_above(self.rise())) {
            self.longer = Some(Box::new(best));
        }
        self.longer.iter_mut().for_each(|longer| longer.rise.rtt = seen.shortest);
    }

    fn bounds(&self) -> &ClockFilter {
        self.longer.as_ref().map_or(&self.offset, |longer| &longer.offset)
    }

    fn rise(&self) -> Rise {
        self.longer.as_ref().map(|longer| longer.rise).unwrap_or_default()
    }

    /// The rise to pass on to a new session, with the base RTT.
    pub fn known_rise(&self) -> Option<Rise> {
        self.longer.as_ref().map(|longer| longer.rise).or(self.inherited)
    }

    /// Takes the rise that another session of this link has seen.
    pub fn inherit(&mut self, rise: Option<Rise>) {
        self.inherited = rise;
    }

    /// Records an acknowledged datagram: `sent` by our clock, `arrived` by the peer's, and its `rtt`.
    pub fn answered(&mut self, now: Instant, sent: Instant, arrived: i64, rtt: Span) {
        let bound = sent.0 as i64 - arrived;
        self.offset.was_at_least(now, sent, bound);
        self.longer.take_if(|longer| !longer.at_least(now, sent, bound));
        self.window.iter_mut().for_each(|window| window.note_answer(sent, bound));
        self.learn(now, BaseRtt::unproven(rtt));
        self.samples = self.samples.saturating_add(1);
    }

    /// Merges in a measurement of the base RTT, from this session or another.
    pub fn learn(&mut self, now: Instant, new: BaseRtt) {
        if self.base.take_if(|&mut (_, met)| now - met >= BASE_RTT_LIFETIME).is_some() {
            self.longer = None;
        }
        let (known, met) = self.base.unwrap_or((new, now));
        let is_met = new.shortest <= known.shortest + self.rise().total() + STEADY;
        let mut base = known.merge(new);
        // An RTT that is quicker than light shows that the sites are not where the directory says.
        if self.light <= base.shortest {
            base.error = base.error.min(base.shortest - self.light);
        }
        self.base = Some((base, if is_met { now } else { met }));
    }

    /// Says that the path is a link over which light takes this `round_trip`. No queue or jitter can hide that much.
    pub fn set_light(&mut self, round_trip: Span) {
        self.light = round_trip;
    }

    /// Says that an earlier trunk of this caller has measured its last mile.
    pub fn set_last_mile(&mut self, now: Instant, last_mile: BaseRtt) {
        self.last_mile = last_mile.shortest;
        self.learn(now, self.link + last_mile);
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
        self.base_rtt().is_some_and(|base| base.error <= STEADY) && self.inherited.is_none()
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
        let (Some(upper), Some(width)) = (self.bounds().upper(now), self.bounds().width(now)) else {
            return Timestamp { at: now, error: now - Instant(0) };
        };
        let (likely, proven) = self.symmetric(width);
        // The estimate comes from the inbound bound, and the earliest time from the outbound one.
        let at = Instant((stamp + upper).max(0) as u64) - likely / 2;
        Timestamp { at, error: width - likely / 2 - proven / 2 + self.skews(now)[0] }
    }

    /// The clock as it is `now`, for use `until` then. There is none without both bounds.
    pub fn freeze(&self, now: Instant, until: Instant) -> Option<FrozenClock> {
        let (newest, bounds) = (self.newest?, (self.offset.lower(until)?, self.offset.upper(now)?));
        let (at, earliest) = (self.local(now, newest).at, self.local(until, newest).earliest());
        let sent = Timestamp { at, error: at - earliest };
        Some(FrozenClock { newest, sent, bounds, window: self.window? })
    }

    /// Takes over what a frozen clock has seen, of which the last was heard `now`.
    pub fn thaw(&mut self, now: Instant, frozen: &FrozenClock) {
        (self.newest, self.window) = (Some(frozen.newest), Some(frozen.window));
        frozen.window.offset.upper(now).into_iter().for_each(|bound| self.offset.at_most(now, bound));
        frozen.window.offset.lower(now).into_iter().for_each(|bound| self.offset.at_least(now, bound));
    }

    /// The offset if both wall clocks were right after such `steps`, unless the bounds show that they were not.
    /// Timestamps have 32 bits.
    fn wall_offset(&self, now: Instant, steps: u32) -> Option<i64> {
        let (lower, upper) = self.offset.lower(now).zip(self.offset.upper(now))?;
        let offset = ((upper - i64::from(steps)) >> 32 << 32) + i64::from(steps);
        (self.hop == Hop::LINK && offset >= lower).then_some(offset)
    }

    /// The least and the greatest offset that count beside the base RTT: the wall clocks', or else all that light allows.
    fn other_offsets(&self, now: Instant) -> Option<(i64, i64)> {
        self.wall_offsets(now).or_else(|| {
            let width = self.offset.width(now).filter(|_| self.has_wall_clock && self.hop == Hop::LINK)?;
            let light = if self.light <= width { self.light.0 as i64 / 2 } else { 0 };
            Some((self.offset.lower(now)? + light, self.offset.upper(now)? - light))
        })
    }

    /// The least and the greatest offset by the wall clocks: as they are now, and as they were when they first agreed.
    fn wall_offsets(&self, now: Instant) -> Option<(i64, i64)> {
        if self.hop != Hop::LINK {
            return None;
        }
        let offsets = [self.steps(), self.first_steps.unwrap_or(0)].map(|steps| self.wall_offset(now, steps));
        offsets.into_iter().flatten().min().zip(offsets.into_iter().flatten().max())
    }

    /// How much longer the way in and the way out take by those offsets, than the bounds and the base RTT allow.
    fn skews(&self, now: Instant) -> [Span; 2] {
        let skews = || {
            let ((least, most), bounds) = (self.other_offsets(now)?, self.bounds());
            let half = self.symmetric(bounds.width(now)?).1.0 as i64 / 2;
            Some([bounds.lower(now)? + half - least, most - (bounds.upper(now)? - half)])
        };
        skews().unwrap_or_default().map(|skew| Span(skew.max(0) as u64))
    }

    /// By how much those offsets say that one direction is slower than the other. A silence does not change that.
    pub fn imbalance(&self, now: Instant) -> Span {
        let imbalance = || {
            let (least, most) = self.other_offsets(now)?;
            let sum = self.offset.lower(now)? + self.offset.upper(now)?;
            Some(Span(sum.abs_diff(least * 2).max(sum.abs_diff(most * 2))))
        };
        imbalance().unwrap_or_default()
    }

    /// How much of the `width` of the bounds is likely to be the same delay both ways, and how much is proven to be.
    fn symmetric(&self, width: Span) -> (Span, Span) {
        let base = self.base_rtt().unwrap_or_default().at_most(width);
        let likely = base.shortest.min(self.longest());
        let own = if self.hop == Hop::LINK { base.proven() } else { base.proven() - self.last_mile };
        (likely, own.max(self.link.at_most(base.shortest).proven()).min(likely))
    }

    /// By how much ages are overstated, as the mean of the two directions. A link that is still being proven gives zero.
    /// To that is added what the wall clocks, or a rise of the RTT, say of the way out.
    pub fn age_error(&self, now: Instant) -> Span {
        let is_proving = self.hop == Hop::LINK && self.windows < PROVING_WINDOWS;
        let width = self.bounds().width(now).filter(|_| !is_proving).unwrap_or_default();
        (width - self.symmetric(width).1) / 2 + self.skews(now)[1] + self.rise().outward_excess()
    }
}
