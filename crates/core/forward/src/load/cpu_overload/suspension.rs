//! Which whole calls give way when audio does not fit: guests, and then those that came to this edge last.
//!
//! A suspended call keeps its sessions, its reservations and its control messages. Only its media is dropped.
//!
//! A moment's suspension spoils a call, so the share moves in a few measured steps, and does not hunt. It rises by what
//! the backlog's growth shows to be too much, and falls by what the lane's idle time shows to fit.

use rustc_hash::FxHashMap;
use trunk::Endpoint;
use wire::{CallId, Instant, Span};

use super::HOLD_DOWN;
use super::backlog::{Sample, TOO_OLD};
use crate::load::{BUSY_EVERY, WAKING};

/// The backlog at which calls begin to be suspended.
const FROM: Span = Span::from_millis(130);

/// The backlogs at which stock clients that have only just come back are suspended again: as many as seem too many, and then all.
/// They are spoilt already, and a longer backlog would put the others at risk.
const AGAIN_FROM: (Span, Span) = (Span::from_millis(50), Span::from_millis(90));

/// Shares that differ by less are the same.
const ROUNDING: f64 = 1e-6;

/// Enough calls are suspended for the backlog to shrink by this share of the time.
const DRAIN: f64 = 0.05;

/// The time between two rises. Telling the callers is work too, so at first the backlog goes on growing.
const SETTLING: Span = Span::from_millis(450);

/// From this backlog on, half of that must do: the calls that are kept would soon be late too. A rush is
/// suspended no sooner, since time was kept for it, and its backlog may go by itself.
const PRESSING: Span = Span::from_millis(220);

/// The share of its input for which a lane is taken to have no time, if a step has left its backlog at the limit.
const GROWTH_IF_SWAMPED: f64 = 0.65;

/// Some calls always stay, since the load may not be the calls'.
const LEAST_KEPT: f64 = 0.1;

/// As many calls come back as would make the lane this busy. It is over 1, or a full lane's last calls would never return.
const REFILL_TO: f64 = 1.1;

/// They all come back if this share would, or if the lane is less busy than this. That saves a step.
const NEARLY_ALL: f64 = 0.8;
const HALF_IDLE: f64 = 0.5;

/// How often the calls are put in order, while any are suspended.
const RANK_EVERY: Span = Span::from_millis(100);

/// One datagram of a suspended caller's media and probes is read this often. Its acknowledgement tells the caller to stop, and
/// keeps one that can't from failing over: this is less than a trunk's patience with an overloaded peer.
pub const KEEPALIVE: Span = Span::from_millis(150);

/// The same for a WebRTC party, which then looks like one that is muted.
pub const WEBRTC_KEEPALIVE: Span = Span::from_millis(380);

/// A suspended caller is told so for this long after each datagram that is read, unless it is told the opposite. That
/// outlasts several of its probes, since any acknowledgement that did not say so would make it send media again.
pub const TOLD_FOR: Span = Span::from_secs(5);

/// An admitted leg: whether it is a guest, when it came here, its call, and its caller's slot. The greatest gives way first.
type Arrival = (bool, Instant, CallId, usize);

#[derive(Clone, Copy)]
struct Caller {
    /// Its call's.
    rank: f32,
    /// When one of its datagrams was last read, and one that was no probe.
    read: Instant,
    had_turn: Instant,
    /// The last that it was told is that it is suspended.
    is_told: bool,
}

#[derive(Default)]
pub struct Suspension {
    /// The percentage of calls that are suspended.
    pub percent: f64,
    /// The same for calls in transit. A rush or its guests may be all of an edge's callers, and still little of its work.
    transit_percent: f64,
    /// Only the callers of a rush that began then are among them.
    rush: Option<Instant>,
    /// The percentage of this edge's legs that give way before each call.
    ranks: FxHashMap<CallId, f32>,
    /// The last rise began at this percentage, and is to suspend only guests.
    guests_only_from: Option<f64>,
    /// Indexed by slot.
    callers: Vec<Caller>,
    /// How many callers there were at the last ranking, unless the share has changed since.
    ranked: Option<f64>,
    next_ranking: Instant,
    /// When the share last changed, and which way.
    stepped: Instant,
    has_risen: bool,
    /// The last reading of how busy the lane is.
    busy: f64,
    /// Most of the lane's packets are stock clients'. Callers of the library first resend and then bundle, and send a burst
    /// when they come back. So with them a young backlog overstates the lack of time.
    pub is_mostly_stock: bool,
    /// The lane's callers, and how many of them have not been suspended lately, if any have.
    all: f64,
    whole: Option<f64>,
    /// Counts the changes in which callers are suspended.
    pub changes: u64,
}

impl Suspension {
    /// Suspends more calls or fewer, given a sample of the backlog and the share of its time that the lane is `busy`.
    /// If the backlog is that of guests, the lane's other input has its `own_wait`.
    pub fn review(&mut self, now: Instant, sample: Sample, busy: f64, own_wait: Option<Span>) {
        if self.rush.take().is_some() {
            self.next_ranking = now;
        }
        // The average still shows the growth that the last step has ended.
        let growth = if self.percent > 0.0 { sample.growth.min(sample.latest_growth) } else { sample.growth };
        // At this backlog the calls that are kept are not heard either, and only those that are told can go elsewhere.
        let is_swamped = self.percent > 0.0 && sample.backlog.min(sample.before) >= TOO_OLD;
        let growth = if is_swamped { growth.max(GROWTH_IF_SWAMPED) } else { growth };
        let is_short = growth > -DRAIN && (sample.is_falling_behind() || self.percent > 0.0);
        let settling = if sample.backlog >= PRESSING { SETTLING / 2 } else { SETTLING };
        let is_settled = now >= self.stepped + settling || !self.has_risen;
        let is_news = std::mem::replace(&mut self.busy, busy) != busy || now >= self.stepped + BUSY_EVERY * 2;
        let kept = 1.0 - self.percent / 100.0;
        let whole = self.whole.map_or(kept, |it| (it / self.all.max(1.0)).clamp(LEAST_KEPT, 1.0).min(kept));
        let has_spoilt_calls = whole < kept - ROUNDING && sample.is_falling_behind();
        let (kept, change) = if has_spoilt_calls && sample.backlog >= AGAIN_FROM.1 {
            (whole, whole / kept)
        } else if has_spoilt_calls && sample.backlog >= AGAIN_FROM.0 && !self.has_risen {
            let change = (1.0 - growth.max(0.0) - DRAIN).max(whole / kept);
            (kept * change, change)
        } else if sample.backlog >= FROM && is_short && is_settled {
            self.guests_only_from = own_wait.filter(|&wait| wait < FROM).map(|_| self.percent);
            let change = 1.0 - growth - DRAIN;
            (kept * change, if self.guests_only_from.is_some() { 1.0 } else { change })
        } else if sample.backlog == Span::ZERO && is_news {
            self.whole =
                (self.percent > 0.0 && self.is_mostly_stock).then_some(whole * self.all).or(self.whole);
            let change = (REFILL_TO - WAKING) / (busy - WAKING).max(0.01);
            (Some(kept * change).filter(|&it| it < NEARLY_ALL && busy >= HALF_IDLE).unwrap_or(1.0), change)
        } else {
            return;
        };
        let suspended = |kept: f64| 100.0 * (1.0 - kept.clamp(LEAST_KEPT, 1.0));
        let in_transit = if self.percent > 0.0 { self.transit_percent } else { 0.0 };
        self.transit_percent = suspended((1.0 - in_transit / 100.0) * change).min(suspended(kept));
        self.step_to(now, suspended(kept));
    }

    /// Suspends the callers of a `rush` if the backlog is long and grows, and until it is gone.
    pub fn review_rush(&mut self, now: Instant, sample: Sample, rush: Option<Instant>) {
        if sample.backlog == Span::ZERO {
            self.rush = None;
            self.step_to(now, 0.0);
        } else if sample.backlog >= PRESSING
            && sample.is_falling_behind()
            && self.rush.is_none()
            && rush.is_some()
        {
            // Ranking them finds the true percentage.
            (self.rush, self.next_ranking, self.transit_percent) = (rush, now, 0.0);
            self.step_to(now, 100.0);
        }
    }

    /// Whether calls are suspended [by age](Self::is_by_age), or stock clients have been within [`HOLD_DOWN`].
    pub fn is_recent(&self) -> bool {
        self.is_by_age() || self.whole.is_some()
    }

    /// Whether calls are suspended, and not only those of a rush.
    pub fn is_by_age(&self) -> bool {
        self.percent > 0.0 && self.rush.is_none()
    }

    fn step_to(&mut self, now: Instant, percent: f64) {
        if percent != self.percent {
            (self.has_risen, self.percent, self.stepped) = (percent > self.percent, percent, now);
            (self.ranked, self.next_ranking, self.changes) = (None, now, self.changes + 1);
        }
    }

    /// Whether the media of `call` is dropped. Calls in transit have no age here, and give way by their hash.
    pub fn has_call(&self, call: CallId) -> bool {
        let in_transit = || f64::from(call.hash_bucket()) < self.transit_percent;
        self.percent > 0.0
            && self.ranks.get(&call).map_or_else(in_transit, |&rank| f64::from(rank) < self.percent)
    }

    /// Whether the caller in `slot` is a party to such a call.
    pub fn has_caller(&self, slot: usize) -> bool {
        self.percent > 0.0 && self.callers.get(slot).is_some_and(|it| f64::from(it.rank) < self.percent)
    }

    /// Whether to read media or a probe from the suspended caller in `slot` all the same.
    pub fn take_keepalive(&mut self, now: Instant, slot: usize, every: Span) -> bool {
        let read = &mut self.callers[slot].read;
        let is_due = now >= *read + every;
        if is_due {
            *read = now;
        }
        is_due
    }

    /// The same for a datagram that may hold a message. Probes can't keep that out.
    pub fn take_turn(&mut self, now: Instant, slot: usize) -> bool {
        let caller = &mut self.callers[slot];
        let is_due = now >= caller.had_turn + KEEPALIVE;
        if is_due {
            (caller.read, caller.had_turn) = (now, now);
        }
        is_due
    }

    /// Puts the calls in order if that is due, and tells each caller that is now suspended, or no longer is. Of its
    /// `callers`, `legs` gives those that may be suspended.
    pub fn rank<I: Iterator<Item = Arrival>>(
        &mut self,
        now: Instant,
        callers: u64,
        legs: impl FnOnce(Option<Instant>) -> I,
        endpoint: &mut Endpoint,
    ) {
        self.all = callers as f64;
        self.whole.take_if(|_| self.percent == 0.0 && now >= self.stepped + HOLD_DOWN);
        if now < self.next_ranking {
            return;
        }
        if self.percent > 0.0 {
            self.put_in_order(callers, legs(self.rush).collect());
        }
        self.next_ranking = if self.percent > 0.0 { now + RANK_EVERY } else { Instant::NEVER };
        for slot in 0..self.callers.len() {
            let is_suspended = self.has_caller(slot);
            if std::mem::replace(&mut self.callers[slot].is_told, is_suspended) != is_suspended {
                self.changes += 1;
                endpoint.announce_suspension(now, slot, if is_suspended { now + TOLD_FOR } else { now });
            }
        }
    }

    fn put_in_order(&mut self, callers: u64, mut legs: Vec<Arrival>) {
        let all = callers.max(legs.len() as u64).max(1) as f64;
        let before = self.ranked.replace(all).unwrap_or(all);
        if self.rush.is_some() {
            self.percent = 100.0 * legs.len() as f64 / all;
        } else if let Some(from) = self.guests_only_from.take() {
            let guests = legs.iter().filter(|(is_guest, ..)| *is_guest).count();
            self.percent = self.percent.min(from.max(100.0 * guests as f64 / all));
        } else if all < before {
            // Suspended callers leave if they can. As many are kept as before, or others would take their places.
            self.percent = (100.0 - (100.0 - self.percent) * before / all).max(0.0);
        }
        legs.sort_unstable();
        self.ranks.clear();
        self.callers.iter_mut().for_each(|it| it.rank = f32::MAX);
        for (newer, &(.., call, slot)) in legs.iter().rev().enumerate() {
            let rank = *self.ranks.entry(call).or_insert((100.0 * (newer as f64 + 0.5) / all) as f32);
            if slot >= self.callers.len() {
                self.callers.resize(
                    slot + 1,
                    Caller { rank: f32::MAX, read: Instant(0), had_turn: Instant(0), is_told: false },
                );
            }
            self.callers[slot].rank = rank;
        }
    }
}
