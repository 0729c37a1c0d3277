//! Liveness detection, as in BFD (RFC 5880): notices a dead neighbour or path, and decides when to probe.
//!
//! A trunk goes silent when an acknowledgement is overdue by the margin, and so many datagrams are unacknowledged that
//! the measured loss can't explain it. That number is BFD's detect multiplier, but here it adapts to the loss rate.
//! Unlike BFD, there is no separate protocol: media datagrams serve as the checks, and probes are added when there are
//! too few. The owner learns the result from `Event::Health`.

use wire::{Instant, Span};

use super::Side;
use super::loss_detection::{AckRequest, Flight, Sent};
use crate::measure::Peak;

/// A trunk that has been silent for this long is down.
pub const DOWN_AFTER: Span = Span::from_secs(2);
/// The margin grows to these multiples of the worst recent lateness, by its cause. Loss bursts have a long tail.
const AFTER_DELAY: f64 = 1.25;
const AFTER_LOSS: f64 = 3.0;
/// The cap on the margin. With any more, the gap is audible anyway.
pub const WIDEST_MARGIN: Span = Span::from_millis(130);
/// Lateness beyond this was an outage, and does not widen the margin.
const LONGEST_HICCUP: Span = Span::from_millis(160);
/// The accepted probability that loss alone causes a false alarm: once in 40 minutes of one call.
const FALSE_ALARM: f32 = 1e-5;
const LEAST_DETECT_MULT: usize = 3;
/// The least detect multiplier of an idle trunk, which has too few samples to know its loss, and is not urgent.
const LEAST_DETECT_MULT_IF_IDLE: usize = 4;
const MOST_DETECT_MULT: usize = 16;
/// The four probes that a suspect has left unanswered on another trunk count as so many on this one.
const HEARSAY: usize = 2;
/// The interval between probes in a liveness check that the owner requested.
const RUN_SPACING: Span = Span::from_millis(5);
/// The interval between probes while the loss rate or the RTT needs more samples.
const SAMPLING_SPACING: Span = Span::from_millis(125);
/// The first and the longest interval between the probes of a silent trunk, which back off.
const SILENT_SPACING: (Span, Span) = (Span::from_millis(20), Span::from_millis(250));
/// The bounds of that interval for a caller, whose probes may be filling its own queue. It stays short for the edge,
/// and is longer for a trunk whose idle probes are rare.
const CALLERS_SILENT_SPACING: (Span, Span) = (Span::from_millis(75), Span::from_secs(1));

/// Tracks this machine's own stalls, so that they are not taken for failures of its peers.
#[derive(Clone, Copy, Default)]
pub struct Stall {
    /// Until then, an acknowledgement may be late because of our own stall.
    pub excuses_until: Instant,
    /// The end of the last stall that was long enough for our socket to drop acknowledgements.
    pub woke: Instant,
    /// Until then, the owner has said that it is short of CPU time.
    overloaded_until: Instant,
    /// How long its input waits meanwhile.
    pub wait: Span,
    lateness: Peak<2>,
}

impl Stall {
    /// More than a timer's usual lateness on a busy machine.
    pub const SHORT: Span = Span::from_millis(8);
    const LONG: Span = Span::from_millis(100);
    /// A round trip may wait for both machines. No stall counts for more than `LONGEST`.
    const PATIENCE: u64 = 3;
    const LONGEST: Span = Span::from_millis(150);
    const HEALTHY: Span = Span::from_millis(50);

    /// Whether the machine may still be working off what a stall left waiting.
    pub fn is_recent(self, now: Instant) -> bool {
        now < self.excuses_until
    }

    /// How much longer than usual work that no call needs may wait: a multiple of the worst recent stall. Hosts that are
    /// short of time would otherwise probe each other for being late, which makes them later still.
    pub fn patience(self, now: Instant) -> Span {
        self.lateness.get(now) * Self::PATIENCE
    }

    /// The same for work that a call may need. It is zero unless a stall was longer than those of a healthy host.
    pub fn overload(self, now: Instant) -> Span {
        self.patience(now) - Self::HEALTHY * Self::PATIENCE
    }

    /// Notes that input was left waiting, although no deadline may have been missed.
    pub fn note_backlog(&mut self, now: Instant) {
        self.excuses_until = self.excuses_until.max(now + Self::SHORT);
    }

    /// Notes that the owner is short of CPU time `until` then.
    pub fn note_overload(&mut self, until: Instant) {
        (self.overloaded_until, self.excuses_until) = (until, self.excuses_until.max(until));
    }

    pub fn is_overloaded(self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Notes that a timer set for `deadline` runs `now`. Returns whether that shows a new stall.
    pub fn note(&mut self, now: Instant, deadline: Instant) -> bool {
        let late = now - deadline;
        if late < Self::SHORT {
            return false;
        }
        self.lateness.note(now, late.min(Self::LONGEST));
        let is_new = now >= self.excuses_until;
        self.excuses_until = self.overloaded_until.max(now + late.min(Self::LONG / 2));
        if late >= Self::LONG {
            self.woke = now;
        }
        is_new
    }
}

/// The session's state that liveness detection reads.
pub struct Observed<'a> {
    pub side: Side,
    pub flight: &'a Flight,
    pub rtt: Span,
    pub loss: f32,
}

impl Observed<'_> {
    /// When the acknowledgement of `sent` should arrive.
    fn expected(&self, sent: &Sent) -> Instant {
        sent.at + self.rtt + if sent.answer == AckRequest::Soon { self.flight.ack_delay } else { Span::ZERO }
    }

    /// The detect multiplier: how many datagrams must be unacknowledged before loss can't explain it.
    fn detect_mult(&self) -> usize {
        let either_way = 1.0 - (1.0 - self.loss) * (1.0 - self.loss);
        let chances = std::iter::successors(Some(1.0), |chance| Some(chance * either_way));
        let is_idle = self.flight.awaited.is_none_or(|awaited| awaited.answer == AckRequest::AtOnce);
        let fewest = if is_idle { LEAST_DETECT_MULT_IF_IDLE } else { LEAST_DETECT_MULT };
        chances.take(MOST_DETECT_MULT).take_while(|&chance| chance > FALSE_ALARM).count().max(fewest)
    }

    /// When `detect_mult` datagrams, sent from `since` on, should all have been acknowledged, less those `spared`.
    pub fn detect_time(&self, since: Instant, spared: usize) -> Instant {
        // Look at extra datagrams, since a later probe may be acknowledged before earlier media.
        let (needed, mut times) = (self.detect_mult() - spared, [Instant::NEVER; 2 * MOST_DETECT_MULT]);
        for (time, sent) in times.iter_mut().zip(self.flight.ack_eliciting_since(since)) {
            *time = self.expected(&sent);
        }
        *times.select_nth_unstable(needed - 1).1
    }
}

/// The liveness detector of one session. [`Self::review`] makes the decision.
pub struct Liveness {
    pub silent_since: Option<Instant>,
    pub false_alarm: Peak<2>,
    least_margin: Span,
    margin: Span,
    /// What is added to the margin while no call needs the trunk (see [`Stall::patience`]), or an end is overloaded.
    pub patience: Span,
    /// How long an overloaded relay's own input waits. An acknowledgement is read that much after it is due.
    pub own_wait: Span,
    /// What had arrived by then was known of when the trunk went silent, though not yet read. So it ends no silence.
    pub last_known: Instant,
    /// The margin learned from recent lateness. It is held long enough to cover about thirty bursts of loss.
    for_bursts: Peak<4>,
    answered_at: Instant,
    /// When a datagram that requests an acknowledgement was last sent.
    pub ack_requested_at: Instant,
    pub probed_at: Instant,
    pub idle_probe: Span,
    /// The start of the wait for the next idle probe.
    idle_since: Instant,
    /// A run of probes that the owner requested: when it began, and how many are left.
    run: (Instant, u8),
    /// While an acknowledgement is overdue: when to probe, and when to declare the trunk silent.
    suspicion: Option<(Instant, Instant)>,
    followed_up: bool,
    /// Another relay has found the peer silent, and it has not answered here since.
    is_suspect: bool,
}

impl Liveness {
    pub fn new(now: Instant, margin: Span, idle_probe: Span) -> Self {
        Self {
            silent_since: None,
            false_alarm: Peak::default(),
            least_margin: margin,
            margin,
            patience: Span::ZERO,
            own_wait: Span::ZERO,
            last_known: Instant(0),
            for_bursts: Peak::default(),
            answered_at: now,
            ack_requested_at: now,
            probed_at: Instant(0),
            idle_probe,
            idle_since: now,
            run: (now, 0),
            suspicion: None,
            followed_up: false,
            is_suspect: false,
        }
    }

    pub fn set_idle_probe(&mut self, every: Span) {
        self.idle_probe = every.max(RUN_SPACING);
    }

    pub fn start_run(&mut self, now: Instant, observed: &Observed) {
        // A caller's own queue may be what holds up its earlier probes, and a whole run would lengthen it.
        let is_repeat = self.silent_since.is_some() || self.is_being_checked(observed.flight);
        let is_one_enough = observed.side == Side::Caller && is_repeat;
        self.run = (now, if is_one_enough { self.run.1.max(1) } else { observed.detect_mult() as u8 });
    }

    /// Whether the owner has requested a check that is yet to be answered.
    pub fn is_being_checked(&self, flight: &Flight) -> bool {
        self.run.0 > flight.confirmed
    }

    /// Whether a probe that the owner requested has yet to be sent.
    pub fn is_running(&self) -> bool {
        self.run.1 > 0
    }

    /// Whether it has nothing to do unless an acknowledgement is more than so `late`, or nothing is sent for a `pause`.
    pub fn is_calm(&self, side: Side, late: Span, pause: Span) -> bool {
        self.silent_since.is_none()
            && self.suspicion.is_none()
            && !self.is_running()
            && self.grace(side) >= late
            && self.idle_probe >= pause
    }

    pub fn note_sent(&mut self, now: Instant, answer: AckRequest) {
        if answer != AckRequest::Never {
            (self.ack_requested_at, self.idle_since) = (now, now);
        }
        if answer == AckRequest::AtOnce {
            self.probed_at = now;
            self.run.1 = self.run.1.saturating_sub(1);
            self.followed_up |= self.suspicion.is_some();
        }
    }

    /// Whether the acknowledgements of more than one datagram are overdue.
    pub fn has_several_overdue(&self, now: Instant, observed: &Observed) -> bool {
        let second = observed.flight.ack_eliciting_since(Instant(0)).nth(1);
        second.is_some_and(|second| now > observed.expected(&second) + RUN_SPACING)
    }

    /// Halves the margin after an unknown-session notice, which is further evidence of a failure.
    pub fn note_disowned(&mut self) {
        self.margin = self.least_margin / 2;
    }

    /// Notes that another relay has waited for the peer for most of the margin. The rest is left.
    pub fn note_suspected(&mut self) {
        if !std::mem::replace(&mut self.is_suspect, true) {
            self.margin -= self.least_margin * 2 / 3;
        }
    }

    /// Widens the margin by the lateness of the acknowledgement of `awaited`. Lateness after a loss is ignored if
    /// probes were sent meanwhile, since it then reflects our own probe timing.
    pub fn note_lateness(&mut self, now: Instant, awaited: &Sent, observed: &Observed, is_only_late: bool) {
        let late = now - observed.expected(awaited).max(self.answered_at);
        if late > LONGEST_HICCUP {
            return;
        }
        if let Some(since) = self.silent_since.filter(|_| is_only_late) {
            self.false_alarm.note(now, now - since);
        }
        // Only callers adapt to delay: their failover loads the next edge. Between relays a false alarm is cheap.
        if is_only_late && observed.side == Side::Caller {
            self.for_bursts.note(now, late.scaled(AFTER_DELAY));
        } else if !is_only_late && !self.followed_up {
            self.for_bursts.note(now, late.scaled(AFTER_LOSS));
        }
    }

    /// Records a timely acknowledgement of what was `sent` then, which ends any silence. The margin is raised to cover `scatter`.
    pub fn note_answer(&mut self, now: Instant, sent: Instant, scatter: Span) {
        (self.silent_since, self.suspicion, self.followed_up, self.answered_at) = (None, None, false, now);
        self.is_suspect = false;

        let allowance = self.for_bursts.get(now);
        self.margin = allowance.max(scatter).min(WIDEST_MARGIN).max(self.least_margin);
        if sent >= self.run.0 {
            self.run.1 = 0;
        }
    }

    /// Records a datagram that was `held_up` in an inbound queue. If it was sent before the awaited acknowledgement
    /// could have been, that acknowledgement is behind it in the same queue, and is not yet late.
    pub fn note_held_up(&mut self, now: Instant, held_up: Span, observed: &Observed) {
        if observed.flight.awaited.is_some_and(|awaited| now - held_up < observed.expected(&awaited)) {
            self.answered_at = now;
        }
    }

    /// Postpones the idle probe, since the peer's datagram has just checked the path for both ends. One end waits
    /// longer than the other, so that only one keeps probing.
    pub fn defer(&mut self, now: Instant, side: Side) {
        let leads = side == Side::Relay { leads: true };
        self.idle_since = now + if leads { Span::ZERO } else { self.idle_probe / 4 };
    }

    /// Checks the unacknowledged datagrams. Returns whether the trunk has just gone silent.
    pub fn review(&mut self, now: Instant, observed: &Observed, stall: Stall) -> bool {
        let Some(awaited) = observed.flight.awaited.filter(|_| self.silent_since.is_none()) else {
            return false;
        };
        if now < self.overdue(&awaited, observed) {
            // It may have been overdue before. The times that were set then would be due for ever.
            self.suspicion = None;
            return false;
        }
        let detect_time = observed.detect_time(stall.woke, if self.is_suspect { HEARSAY } else { 0 });
        let overdue_since = self.read_by(&awaited, observed).max(stall.woke + observed.rtt);
        let verdict =
            (overdue_since + self.patience + self.margin).max(detect_time + self.grace(observed.side));
        // Our own stall postpones the verdict, but only so far: an always-late machine must still reach one.
        let verdict = verdict.max(
            stall
                .excuses_until
                .min(verdict + if observed.side.is_relay() { Stall::SHORT } else { Stall::LONG }),
        );
        if now >= verdict {
            (self.silent_since, self.suspicion, self.run.1) = (Some(now), None, 0);
            return true;
        }
        let probe = now.max(self.probed_at + self.grace(observed.side));
        let would_help = probe + observed.rtt < detect_time && observed.side != Side::Edge;
        self.suspicion = Some((if would_help { probe } else { Instant::NEVER }, verdict));
        false
    }

    /// The same, if nothing has arrived since `last`, and an answer is so `late`. The round trip's scatter is left out of
    /// the margin, since a relay that has only just fallen behind has its own wait in that.
    pub fn review_lateness(&mut self, now: Instant, last: Instant, late: Span) -> bool {
        let margin = self.for_bursts.get(now).max(self.least_margin).min(self.margin);
        let has_failed = self.silent_since.is_none() && late >= self.patience + margin;
        if has_failed {
            (self.silent_since, self.suspicion, self.run.1, self.last_known) = (Some(now), None, 0, last);
        }
        has_failed
    }

    /// When [`Self::review`] is next needed.
    pub fn review_at(&self, observed: &Observed) -> Instant {
        match (self.silent_since, self.suspicion, &observed.flight.awaited) {
            (None, Some((_, verdict)), _) => verdict,
            (None, None, Some(awaited)) => self.overdue(awaited, observed),
            _ => Instant::NEVER,
        }
    }

    /// When to probe next. `needs_samples` says that the loss rate or the RTT is uncertain.
    pub fn probe_at(&self, side: Side, needs_samples: bool) -> Instant {
        let run = if self.run.1 > 0 { self.probed_at + RUN_SPACING } else { Instant::NEVER };
        let routine = match self.silent_since {
            _ if side == Side::Edge => Instant::NEVER,
            Some(since) => {
                let (least, most) = SILENT_SPACING;
                let (least, most) = match side {
                    Side::Caller => {
                        let (least, most) = CALLERS_SILENT_SPACING;
                        let every = |part: u64| (self.idle_probe / part).clamp(least, most);
                        (every(40), every(16))
                    }
                    _ if self.ack_requested_at - since > DOWN_AFTER => (least, most.max(self.idle_probe)),
                    _ => (least, most),
                };
                let backoff = (self.ack_requested_at - since) / if side == Side::Caller { 2 } else { 4 };
                self.ack_requested_at + backoff.clamp(least, most)
            }
            None if needs_samples => self.ack_requested_at + self.idle_probe.min(SAMPLING_SPACING),
            None => self.idle_since + self.idle_probe,
        };
        run.min(routine).min(self.suspicion.map_or(Instant::NEVER, |(probe, _)| probe))
    }

    /// When the acknowledgement of `awaited` becomes overdue.
    fn overdue(&self, awaited: &Sent, observed: &Observed) -> Instant {
        self.read_by(awaited, observed) + self.patience + self.grace(observed.side)
    }

    /// When that acknowledgement should have been read. The time of the last answer already includes this relay's own wait.
    fn read_by(&self, awaited: &Sent, observed: &Observed) -> Instant {
        (observed.expected(awaited) + self.own_wait).max(self.answered_at)
    }

    /// The lateness tolerated in each acknowledgement. A caller's is short, because its acknowledgement delay is
    /// already long, and its probes cost the overlay nothing.
    fn grace(&self, side: Side) -> Span {
        grace_within(self.margin, side)
    }

    /// The least that it can shrink to.
    pub fn least_grace(&self, side: Side) -> Span {
        grace_within(self.least_margin, side)
    }
}

fn grace_within(margin: Span, side: Side) -> Span {
    (if side == Side::Caller { margin / 6 } else { margin / 2 }).max(Span::from_millis(1))
}
