//! Congestion control: estimates a link's available bandwidth from delay and loss.
//!
//! The estimate starts at the configured capacity. When the [detector] finds overuse, it is cut to the delivery rate,
//! as in Google Congestion Control (GCC) and BBR. The sender then briefly sends at half of that. This drains the queue
//! and also tests the cut: if delay and loss do not respond, they were not congestion, and the cut is undone.
//!
//! Afterwards the rate grows along a cubic curve (RFC 9438), and the sender pads up to it, until there is overuse again
//! or the owner has the bandwidth that it needs. Nothing is assumed about the depth or kind of the link's queue.

mod detector;
mod feedback;

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, Span};

use self::detector::{Detector, Overuse, Point};
pub use self::feedback::Feedback;
pub(crate) use self::feedback::{Acknowledged, Sampler};

/// The share of loss that does not count as congestion. Retransmissions soon drive a bottleneck's loss above the first
/// value. The second applies once a link is known to be congested.
const TOLERATED_LOSS: f32 = 0.3;
const TOLERATED_LOSS_IF_LIMITED: f32 = 0.06;

/// Loss that a test has shown to be random is tolerated too, up to this share and for this long.
const MOST_RANDOM_LOSS: f32 = 0.7;
const RANDOM_LOSS_MEMORY: Span = Span::from_secs(4);

/// A link that delivers this share of its configured capacity is not congested. It was only sent a burst.
const FULL_RATE: f64 = 0.97;

/// A queue that is counted in bytes drops large packets and passes small ones, so a sender of video can lose nearly
/// all on a link that carries plenty. The other senders are taken to get at least this share through.
const LEAST_SHARE_OF_OTHERS: f32 = 0.4;

/// No estimate is lower than one audio stream.
const LEAST_RATE: Rate = Rate::from_kbps(80);

/// After a cut the sender goes at this share of the estimate, for a time within these bounds.
const DRAIN_GAIN: f64 = 0.5;
const LEAST_DRAIN: Span = Span::from_millis(80);
const LONGEST_DRAIN: Span = Span::from_millis(1_200);

/// The test of a cut lasts for at least `LEAST_DRAIN` and this many datagrams.
const TEST_DATAGRAMS: u64 = 16;

/// Timeout for correcting a cut. The first estimate covers only tens of milliseconds, so it is recomputed when feedback
/// for everything sent before the cut has arrived, which takes an RTT.
const LONGEST_MEASUREMENT: Span = Span::from_millis(150);

/// If draining takes longer than this, the queue makes packets late, so the lower `DEEP_DRAIN_GAIN` is used.
const DEEP_DRAIN: Span = Span::from_millis(200);
const DEEP_DRAIN_GAIN: f64 = 0.2;

/// A queue of this length prolongs the drain. Delay that outlasts the second span is a longer path, and not a queue.
const STANDING_QUEUE: Span = Span::from_millis(150);
const LONGEST_STANDING: Span = Span::from_secs(5);

/// A cut for loss is confirmed if, in its test, loss falls below `LOSS_LEFT` of what it was, or by `LOSS_FALL`.
const LOSS_LEFT: f32 = 0.4;
const LOSS_FALL: f32 = 0.2;

/// If much loss is left, the fall must also be this many standard deviations. The loss that caused the cut errs high.
const SIGNIFICANT: f32 = 4.0;

/// A cut to less than this share counts as confirmed after one RTT plus `LONGEST_TEST`, even with no test result.
const SEVERE: f32 = 0.7;
const LONGEST_TEST: Span = Span::from_millis(200);

/// The probing curve starts at this share of the estimate, and has gained the whole estimate after `PROBE_TIME`.
/// It crosses the estimate after 0.9 s, and gently, so that a link that has not recovered hardly notices.
const PROBE_START: f64 = 0.95;
const PROBE_TIME: Span = Span::from_millis(2_500);

/// By this time the curve is a sixth above the estimate. If a link carries that for an RTT, its bottleneck has most
/// likely gone, and the curve goes on so many times as fast.
const PAST_THE_LIMIT: Span = Span::from_millis(1_500);
const RECOVERY_PACE: f64 = 3.0;

/// A rate that was measured as a queue drained errs low, so its curve starts this far along.
const MEASURED_START: Span = Span::from_millis(600);

/// The least gain over `PROBE_TIME`, since a very low estimate rests on few packets and is often wrong.
const LEAST_PROBE: Rate = Rate::from_kbps(1_000);

/// Behind a deep queue that gain is at most so many times the estimate, or a probe would fill the queue again.
const MOST_PROBE_IF_DEEP: u64 = 3;

/// A last mile is probed with its call's video instead of padding, so its curve is slower by this factor.
const ONE_CALL_SLOWNESS: f64 = 1.4;
const LEAST_PROBE_FOR_ONE_CALL: Rate = Rate::from_kbps(500);

/// A rate is proven once it has been sent without overuse for one RTT plus this long.
const PROOF_TIME: Span = Span::from_millis(400);

/// A link's trunks all find a black hole within the first span. No other excuses loss for the second, since a policer
/// or a full queue also drops long datagrams first.
const BLACK_HOLES: (Span, Span) = (Span::from_millis(150), Span::from_secs(10));

/// What has lately been sent over a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// By the trunks whose feedback the estimator gets.
    pub own: Rate,
    /// By all else that is known of.
    pub others: Rate,
    /// On a link with many senders: whether enough of them see the congestion too.
    pub witnesses: Option<Witnesses>,
}

/// Whether a link's other senders bear out one that has found overuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    /// They don't, so the cause may be its own host.
    Lacking,
    /// They do.
    Enough,
}

/// A rate that a link was found to be limited to.
#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    found: Instant,
    drain: Span,
    is_tested: bool,
}

/// The test of this sender's own last cut.
#[derive(Clone, Copy)]
struct Test {
    /// The limit to restore if the cut is undone.
    before: Option<Limit>,
    overuse: Overuse,
    /// The delay that triggered the cut, or `None` if loss did.
    risen_to: Option<Span>,
    /// The load at the time of the cut. It is taken when the estimate is corrected.
    load: Option<Load>,
    first: Option<Point>,
    is_witnessed: bool,
}

/// An estimator's state, shared with the other senders on its link. The highest version wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedEstimate {
    version: u32,
    /// The limit's rate, age and drain, and whether it has been tested.
    limit: Option<(Rate, Span, Span, bool)>,
}

/// Estimates the available rate of one link from its trunks' [`Feedback`].
#[derive(Default)]
pub struct Estimator {
    capacity: Rate,
    detector: Detector,
    limit: Option<Limit>,
    version: u32,
    /// Feedback on what was sent before this can't show the effect of the last change.
    changed: Instant,
    test: Option<Test>,
    /// When the queue drained from which the rate was last [measured](Self::set_measured).
    measured: Instant,
    /// The same, but kept when the limit is lifted.
    announced: Instant,
    random_loss: (f32, Instant),
    round_trip: Span,
    /// The extra delay before the link was first limited.
    baseline_delay: Span,
    /// When black holes last began to excuse loss.
    black_hole: Option<Instant>,
}

impl Estimator {
    /// An estimator for a last mile, which carries a single call.
    pub(crate) fn for_one_call() -> Self {
        let mut estimator = Self::default();
        estimator.detector.is_for_one_call = true;
        estimator
    }

    /// Sets the configured capacity, which no estimate exceeds.
    pub fn set_capacity(&mut self, capacity: Rate) {
        self.capacity = capacity;
    }

    /// Handles feedback, and returns whether the estimate has changed.
    pub fn handle_feedback(
        &mut self,
        now: Instant,
        feedback: &Feedback,
        load: impl FnOnce() -> Load,
    ) -> bool {
        self.prolong_drain(now, feedback);
        let is_stale = feedback.sent_at < self.changed;
        if self.test.is_some_and(|test| test.load.is_some()) {
            if is_stale && now < self.changed + LONGEST_MEASUREMENT {
                self.detector.add(now, feedback, 0.0);
                return false;
            }
            self.correct(now, true);
            return true;
        }
        if is_stale {
            return false;
        }
        // A trunk that lost all it sent before a cut reports that only now. It must not count against the test.
        if self.test.is_some() && feedback.since < self.changed {
            return false;
        }
        self.round_trip = now - feedback.sent_at;
        let tolerated = if self.limit.is_some() { TOLERATED_LOSS_IF_LIMITED } else { TOLERATED_LOSS };
        match self.detector.add(now, feedback, self.random_loss(now) + tolerated) {
            Some((point, _)) if self.test.is_some() => self.judge_test(now, point, feedback.is_strained),
            Some((_, Some(overuse))) => self.cut(now, overuse, load()),
            _ => false,
        }
    }

    /// Notes that a trunk has gone silent, and discards the loss evidence: a bottleneck never drops everything.
    pub fn note_silence(&mut self) {
        self.detector.forget_loss();
    }

    /// Notes that this much `loss` has another cause than congestion, and undoes a cut that rests on it.
    pub fn excuse_loss(&mut self, now: Instant, loss: f32) {
        self.random_loss = (loss.clamp(0.0, 0.5), now + PROOF_TIME);
        self.detector.forget_loss();
        if let Some(test) = self.test.filter(|test| test.risen_to.is_none()) {
            self.change(now, test.before);
        }
    }

    /// Notes that a trunk has lost datagrams for their length. A first cut for loss is undone, since its test would
    /// confirm it: the loss ends when they are split.
    pub fn note_black_hole(&mut self, now: Instant) {
        self.black_hole.take_if(|since| now >= *since + BLACK_HOLES.1);
        let was_limited = self.test.map_or(self.limit, |test| test.before).is_some();
        if now < *self.black_hole.get_or_insert(now) + BLACK_HOLES.0
            && !was_limited
            && !self.detector.has_risen()
        {
            self.excuse_loss(now, self.random_loss(now));
        }
    }

    /// Notes that the sender is draining a queue by itself. That confirms a cut, which could not be tested now, and
    /// postpones probing. Returns whether the estimate has changed.
    pub fn note_overflow(&mut self, now: Instant) -> bool {
        let Some(limit) = self.limit.as_mut().filter(|_| self.test.is_none_or(|test| test.load.is_none()))
        else {
            return false;
        };
        limit.drain = now - limit.found + LEAST_DRAIN;
        let is_news = !std::mem::replace(&mut limit.is_tested, true);
        (self.test, self.changed, self.version) = (None, now, self.version.wrapping_add(is_news.into()));
        self.detector.restart();
        is_news
    }

    /// Notes that a queue drained while the sender held back. That confirms a cut for rising delay, as its test would.
    pub fn note_drained(&mut self, now: Instant) -> bool {
        if self.test.is_some_and(|test| test.load.is_some()) {
            self.correct(now, false);
        }
        self.test.is_some_and(|test| test.risen_to.is_some()) && self.note_overflow(now)
    }

    /// Sets the estimate to the `rate` at which the link emptied a queue, which it had done by the time `drained`.
    /// Returns whether that is news, and not a correction. Each queue is news once, so a limit that is lifted stays so.
    pub fn set_measured(&mut self, drained: Instant, rate: Rate) -> bool {
        let (rate, is_news) = (rate.max(LEAST_RATE), self.announced < drained);
        if rate >= self.capacity.scaled(FULL_RATE) {
            return false;
        }
        if is_news {
            (self.measured, self.announced) = (drained, drained);
            self.change(
                drained,
                Some(Limit { rate, found: drained - MEASURED_START, drain: Span::ZERO, is_tested: true }),
            );
        }
        self.limit.iter_mut().filter(|limit| limit.drain == Span::ZERO).for_each(|limit| limit.rate = rate);
        is_news
    }

    /// Skips this `share` of the time in which the probing curve doubles, once the limit has been tested and its queue
    /// drained.
    pub fn hurry_probing(&mut self, now: Instant, share: f64) {
        if let Some(limit) = self.limit.as_mut().filter(|it| it.is_tested && now >= it.found + it.drain) {
            limit.found = limit.found.min(now - limit.drain - PROBE_TIME.scaled(share));
        }
    }

    /// Moves the probing curve back by `elapsed`, a time in which the sender could not use its rate.
    pub fn postpone_probing(&mut self, now: Instant, elapsed: Span) {
        if let Some(limit) = &mut self.limit {
            limit.found += elapsed.min(now - (limit.found + limit.drain));
        }
    }

    /// The rate at which the link's senders together should send now.
    pub fn sending_rate(&self, now: Instant) -> Rate {
        self.limit.map_or(self.capacity, |limit| self.curve(limit, now).min(self.capacity))
    }

    /// The rate that the link is known to carry.
    pub fn available(&self, now: Instant) -> Rate {
        let proven = |limit: Limit| self.curve(limit, now - self.round_trip - PROOF_TIME).max(limit.rate);
        self.limit.map_or(self.capacity, |limit| proven(limit).min(self.capacity))
    }

    /// Whether the link is taken to carry less than its configured capacity.
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether the limit is certain enough for actions that are slow to undo, such as moving calls.
    pub fn is_confirmed(&self, now: Instant) -> bool {
        let is_severe = self.test.is_some_and(|test| test.overuse.share < SEVERE);
        self.limit.is_some_and(|limit| {
            limit.is_tested || (is_severe && now >= limit.found + self.round_trip + LONGEST_TEST)
        })
    }

    /// Whether senders should pad up to the [sending rate](Self::sending_rate): to test a cut, or to find more.
    pub fn is_probing(&self, now: Instant) -> bool {
        self.limit.is_some_and(|limit| now < limit.found + LEAST_DRAIN || now >= limit.found + limit.drain)
    }

    /// Whether a deep queue is being drained, so that traffic with an alternative path should use that.
    pub fn is_draining_deep_queue(&self, now: Instant) -> bool {
        self.limit.is_some_and(|limit| limit.is_deep(now))
    }

    /// Whether a cut may be near.
    pub fn is_suspicious(&self) -> bool {
        self.detector.is_suspicious()
    }

    /// Whether a cut for loss may be near.
    pub fn suspects_loss(&self) -> bool {
        self.detector.is_suspicious() && self.detector.is_losing()
    }

    /// Removes the limit if the link has been shown to carry `enough`. Returns whether it did.
    pub fn lift_limit(&mut self, now: Instant, enough: Rate) -> bool {
        let is_proven = |&limit: &Limit| {
            self.curve(limit, now - self.round_trip - PROOF_TIME) >= enough.min(self.capacity).max(limit.rate)
        };
        let is_lifted = self.limit.as_ref().is_some_and(is_proven);
        if is_lifted {
            self.measured = Instant(0);
            self.change(now, None);
        }
        is_lifted
    }

    /// What to tell the link's other senders.
    pub fn share(&self, now: Instant) -> SharedEstimate {
        let limit = self.limit.map(|limit| (limit.rate, now - limit.found, limit.drain, limit.is_tested));
        SharedEstimate { version: self.version, limit }
    }

    /// Adopts another sender's estimate if its version is higher, or equal with a lower rate. Returns whether it did.
    ///
    /// The sender may be stolen. So versions wrap (RFC 1982), which leaves none the highest, and every drain ends soon.
    pub fn adopt(&mut self, now: Instant, theirs: SharedEstimate) -> bool {
        let rank = |it: SharedEstimate| {
            (it.version.wrapping_sub(self.version) as i32, it.limit.map(|(rate, ..)| std::cmp::Reverse(rate)))
        };
        let is_newer = rank(theirs) > rank(self.share(now));
        if is_newer {
            if self.limit.is_none() {
                self.baseline_delay = self.detector.delay_before_rise();
            }
            let limit = theirs.limit.map(|(rate, age, drain, is_tested)| Limit {
                rate: rate.max(LEAST_RATE),
                found: now - age,
                drain: drain.min(now - (now - age) + LONGEST_DRAIN),
                is_tested,
            });
            self.change(
                limit
                    .filter(|new| self.limit.is_none_or(|old| new.found + LEAST_DRAIN > old.found))
                    .map_or(now, |new| new.found),
                limit,
            );
            self.version = theirs.version;
        }
        is_newer
    }

    /// The rate to send `at` some time after a cut.
    fn curve(&self, limit: Limit, at: Instant) -> Rate {
        let probing_since = limit.found + limit.drain;
        if at < probing_since {
            return limit.rate.scaled(if limit.is_deep(at) { DEEP_DRAIN_GAIN } else { DRAIN_GAIN });
        }
        let (slowness, least) = if self.detector.is_for_one_call {
            (ONE_CALL_SLOWNESS, LEAST_PROBE_FOR_ONE_CALL)
        } else if self.measured > Instant(0) {
            (1.0, LEAST_PROBE.min(limit.rate * MOST_PROBE_IF_DEEP))
        } else {
            (1.0, LEAST_PROBE)
        };
        let mut elapsed = at - probing_since;
        if !self.detector.is_for_one_call {
            elapsed += (elapsed - (PAST_THE_LIMIT + self.round_trip)).scaled(RECOVERY_PACE - 1.0);
        }
        let time = elapsed.0 as f64 / PROBE_TIME.0 as f64 / slowness;
        limit.rate.scaled(PROBE_START) + limit.rate.max(least).scaled(time.powi(3))
    }

    fn cut(&mut self, now: Instant, overuse: Overuse, load: Load) -> bool {
        let rate = self.delivered(now, overuse, load);
        if rate >= self.capacity.scaled(FULL_RATE) || load.witnesses == Some(Witnesses::Lacking) {
            self.detector.restart();
            return false;
        }
        let risen_to = Some(overuse.delay).filter(|_| !self.detector.is_losing());
        if self.limit.is_none() {
            self.baseline_delay = overuse.onset.delay;
        }
        let before =
            self.limit.replace(Limit { rate, found: now, drain: drain(overuse.queue), is_tested: false });
        (self.changed, self.version) = (now, self.version.wrapping_add(1));
        let is_witnessed = load.witnesses.is_some();
        self.test = Some(Test { before, overuse, risen_to, load: Some(load), first: None, is_witnessed });
        true
    }

    fn correct(&mut self, now: Instant, may_undo: bool) {
        let Some(test) = &mut self.test else { return };
        test.overuse = self.detector.overuse_since(self.changed, test.overuse.onset);
        let (overuse, load) = (test.overuse, test.load.take().unwrap_or_default());
        // Delay that has gone before the cut could take effect was a host's stall, and what was sent is no limit.
        let is_gone =
            overuse.queue < self.detector.least_change() / 3 && overuse.loss < TOLERATED_LOSS_IF_LIMITED;
        if is_gone && test.risen_to.is_some() && load.others > Rate::ZERO && may_undo {
            let before = test.before;
            return self.change(now, before);
        }
        let rate = self.delivered(now, overuse, load);
        self.limit.iter_mut().for_each(|limit| (limit.rate, limit.drain) = (rate, drain(overuse.queue)));
        self.version = self.version.wrapping_add(1);
        self.detector.restart();
    }

    /// The rate that the link delivered for all senders, assuming that its queue treats them alike.
    fn delivered(&self, now: Instant, overuse: Overuse, load: Load) -> Rate {
        // A low-rate stream may have left the link idle for part of the window, unless there was loss.
        let at_least = if overuse.loss < TOLERATED_LOSS_IF_LIMITED {
            load.own.scaled(overuse.share.into())
        } else {
            Rate::ZERO
        };
        let pace = overuse.share / (1.0 - overuse.loss).max(f32::EPSILON);
        let others_share = overuse.share.max(pace * LEAST_SHARE_OF_OTHERS);
        let delivered = overuse.delivered.max(at_least) + load.others.scaled(others_share.into());
        delivered.scaled(f64::from(1.0 / (1.0 - self.random_loss(now)))).max(LEAST_RATE)
    }

    /// The share of loss that a test has lately shown to be random.
    pub(crate) fn random_loss(&self, now: Instant) -> f32 {
        if now < self.random_loss.1 { self.random_loss.0 } else { 0.0 }
    }

    /// Keeps or undoes the last cut, once enough of what was sent after it has been acknowledged.
    fn judge_test(&mut self, now: Instant, point: Point, is_unpadded: bool) -> bool {
        let Some(test) = &mut self.test else { return false };
        let first = *test.first.get_or_insert(point);
        if point.sent_at < self.changed + LEAST_DRAIN || point.datagrams < first.datagrams + TEST_DATAGRAMS {
            return false;
        }
        let (loss, Test { before, overuse, risen_to, is_witnessed, .. }) = (point.loss_since(&first), *test);
        let change = self.detector.least_change();
        let has_loss_fallen = loss < (overuse.loss * LOSS_LEFT).max(overuse.loss - LOSS_FALL);
        if risen_to.is_none()
            && has_loss_fallen
            && may_be_chance(overuse.loss, loss, point.datagrams - first.datagrams)
            && point.delay + change > first.delay
        {
            return false;
        }
        let is_congestion = match risen_to {
            Some(_) if before.is_some() || overuse.loss > TOLERATED_LOSS => true,
            // It went on growing in the round trip before the cut took effect. Without padding it may since have drained unseen.
            Some(risen_to) if is_unpadded && overuse.delay >= risen_to + change => true,
            // A queue goes on growing until the sender slows down, and then responds. With witnesses it did grow, and
            // part of what this sender saw may have been its own host's delay.
            Some(risen_to) => {
                (is_witnessed || first.delay + change / 3 >= risen_to)
                    && first.delay.0.abs_diff(point.delay.0) >= change.0
            }
            None => has_loss_fallen || point.delay + change <= first.delay,
        };
        if !is_congestion {
            if risen_to.is_none() {
                self.random_loss = (loss.min(MOST_RANDOM_LOSS), now + RANDOM_LOSS_MEMORY);
            }
            self.change(now, before);
        } else {
            self.limit.iter_mut().for_each(|limit| limit.is_tested = true);
            (self.test, self.version) = (None, self.version.wrapping_add(1));
        }
        true
    }

    /// Keeps draining while feedback shows a deep queue, since the first estimate of its length is often too low.
    /// A queue that is left standing stops growing, so the detector would never see it.
    fn prolong_drain(&mut self, now: Instant, feedback: &Feedback) {
        let is_deep = feedback.extra_delay.is_some_and(|delay| delay > self.baseline_delay + STANDING_QUEUE);
        if let Some(limit) =
            self.limit.as_mut().filter(|limit| is_deep && now < limit.found + LONGEST_STANDING)
        {
            limit.drain = limit.drain.max(now - limit.found + DEEP_DRAIN + LEAST_DRAIN);
        }
    }

    fn change(&mut self, now: Instant, limit: Option<Limit>) {
        (self.limit, self.changed, self.test, self.version) =
            (limit, now, None, self.version.wrapping_add(1));
        self.detector.restart();
    }
}

/// Whether random loss of the share `before` could show as `loss` among so few `datagrams`. A test then goes on.
fn may_be_chance(before: f32, loss: f32, datagrams: u64) -> bool {
    let deviation = (before * (1.0 - before) / datagrams as f32).sqrt();
    loss > TOLERATED_LOSS / 2.0 && before - loss < SIGNIFICANT * deviation
}

fn drain(queue: Span) -> Span {
    let shallow = queue.min(DEEP_DRAIN.scaled(1.0 - DRAIN_GAIN));
    let deep = queue - shallow;
    (shallow.scaled(1.0 / (1.0 - DRAIN_GAIN)) + deep.scaled(1.0 / (1.0 - DEEP_DRAIN_GAIN)))
        .clamp(LEAST_DRAIN, LONGEST_DRAIN)
}

impl Limit {
    fn is_deep(&self, at: Instant) -> bool {
        self.drain > DEEP_DRAIN && at < self.found + self.drain - DEEP_DRAIN
    }
}
