//! When a peer has gone silent, and when to probe it.
//!
//! A trunk is silent when an answer is overdue by the margin, and so many datagrams are unanswered
//! that the measured loss can't explain it. Media supplies those datagrams; probes make up the number.

use wire::{Instant, Span};

use super::Side;
use super::flight::{Answer, Flight, Sent};
use crate::measure::Peak;

/// Silent for this long is down.
pub const DOWN_AFTER: Span = Span::from_secs(2);
/// The margin grows to so many times the worst lateness of late. The lengths of bursts have a long tail.
const AFTER_DELAY: f64 = 1.25;
const AFTER_LOSS: f64 = 3.0;
/// With any more, the gap is heard anyway.
pub const WIDEST_MARGIN: Span = Span::from_millis(130);
/// Behind a backlog this deep no failure can go unheard, and what a false alarm adds would only deepen it. So while
/// one stands, for this long and so many answers in a row, the margin is what still repairs well within a second.
const DEEP_BACKLOG: Span = Span::from_millis(90);
const STANDING: (Span, u8) = (Span::from_millis(60), 4);
const MARGIN_IN_BACKLOG: Span = Span::from_millis(250);
/// Anything later was an outage, not a habit of the path or the peer.
const LONGEST_HICCUP: Span = Span::from_millis(160);
/// The chance that loss alone leaves the witnesses unanswered: once in 40 minutes of one call.
const FALSE_ALARM: f32 = 1e-5;
const FEWEST_WITNESSES: usize = 3;
/// An idle trunk has too few samples to know its loss, and is in no hurry.
const FEWEST_WHEN_IDLE: usize = 4;
const MOST_WITNESSES: usize = 16;
/// Between probes that are wanted in a hurry.
const RUN_SPACING: Span = Span::from_millis(5);
/// Between probes while loss or the round trip is in doubt.
const DOUBT_SPACING: Span = Span::from_millis(125);
/// Between the probes of a silent trunk, which back off from the one to the other.
const SILENT_SPACING: (Span, Span) = (Span::from_millis(20), Span::from_millis(250));
/// A caller's may be filling its own queue, so they are this far apart at once. A trunk that is seldom probed when
/// idle is in less of a hurry still.
const CALLERS_SILENT_SPACING: Span = Span::from_millis(75);

/// This machine's own lateness, which it must not blame on others.
#[derive(Clone, Copy, Default)]
pub struct Stall {
    /// Answers held up with us may be on their way until then.
    pub excuses_until: Instant,
    /// The end of the last stall so long that answers may have been dropped at our own socket.
    pub woke: Instant,
}

impl Stall {
    /// More than a timer's usual lateness on a busy machine.
    const SHORT: Span = Span::from_millis(8);
    const LONG: Span = Span::from_millis(100);

    /// Whether the machine may still be working off what a stall left waiting.
    pub fn is_recent(self, now: Instant) -> bool {
        now < self.excuses_until
    }

    /// Notes that input was left waiting, although no deadline may have been missed.
    pub fn note_backlog(&mut self, now: Instant) {
        self.excuses_until = self.excuses_until.max(now + Self::SHORT);
    }

    /// Notes that the machine runs `now`, having asked to at `deadline`. Says whether a stall has ended.
    pub fn note(&mut self, now: Instant, deadline: Instant) -> bool {
        let late = now - deadline;
        if late < Self::SHORT {
            return false;
        }
        let is_new = now >= self.excuses_until;
        self.excuses_until = now + late.min(Self::LONG / 2);
        if late >= Self::LONG {
            self.woke = now;
        }
        is_new
    }
}

/// What the watch goes by.
pub struct Outlook<'a> {
    pub side: Side,
    pub flight: &'a Flight,
    pub rtt: Span,
    pub loss: f32,
}

impl Outlook<'_> {
    /// When the answer to `sent` should be here.
    fn expected(&self, sent: &Sent) -> Instant {
        sent.at + self.rtt + if sent.answer == Answer::Soon { self.flight.ack_delay } else { Span::ZERO }
    }

    /// How many unanswered datagrams it takes.
    fn witnesses(&self) -> usize {
        let either_way = 1.0 - (1.0 - self.loss) * (1.0 - self.loss);
        let chances = std::iter::successors(Some(1.0), |chance| Some(chance * either_way));
        let is_idle = self.flight.awaited.is_none_or(|awaited| awaited.answer == Answer::AtOnce);
        let fewest = if is_idle { FEWEST_WHEN_IDLE } else { FEWEST_WITNESSES };
        chances.take(MOST_WITNESSES).take_while(|&chance| chance > FALSE_ALARM).count().max(fewest)
    }

    /// By when that many, sent from `since` on, should have been answered.
    fn witnessed(&self, since: Instant) -> Instant {
        // A few more are looked at, since a later probe is answered before earlier media.
        let (needed, mut times) = (self.witnesses(), [Instant::NEVER; 2 * MOST_WITNESSES]);
        for (time, sent) in times.iter_mut().zip(self.flight.asking_since(since)) {
            *time = self.expected(&sent);
        }
        *times.select_nth_unstable(needed - 1).1
    }
}

pub struct Watch {
    pub silent_since: Option<Instant>,
    pub false_alarm: Peak<2>,
    least_margin: Span,
    margin: Span,
    /// Long enough to remember the worst of some thirty bursts of loss.
    for_bursts: Peak<4>,
    /// Since when, and for how many answers in a row, the backlog has been deep.
    backlog: Option<(Instant, u8)>,
    for_backlog: Peak<1>,
    answered_at: Instant,
    /// When anything that asks for an answer was last sent, and when a probe was.
    asked_at: Instant,
    pub probed_at: Instant,
    pub idle_probe: Span,
    /// Whence the wait for the next idle probe is counted.
    idle_since: Instant,
    /// A run of probes that the owner asked for: when, and how many are left.
    run: (Instant, u8),
    /// While an answer is overdue: when to probe, and when to give the verdict.
    suspicion: Option<(Instant, Instant)>,
    followed_up: bool,
}

impl Watch {
    pub fn new(now: Instant, margin: Span, idle_probe: Span) -> Self {
        Self {
            silent_since: None,
            false_alarm: Peak::default(),
            least_margin: margin,
            margin,
            for_bursts: Peak::default(),
            backlog: None,
            for_backlog: Peak::default(),
            answered_at: now,
            asked_at: now,
            probed_at: Instant(0),
            idle_probe,
            idle_since: now,
            run: (now, 0),
            suspicion: None,
            followed_up: false,
        }
    }

    pub fn set_idle_probe(&mut self, every: Span) {
        self.idle_probe = every.max(RUN_SPACING);
    }

    pub fn start_run(&mut self, now: Instant, outlook: &Outlook) {
        self.run = (now, outlook.witnesses() as u8);
    }

    pub fn note_sent(&mut self, now: Instant, answer: Answer) {
        if answer != Answer::Never {
            (self.asked_at, self.idle_since) = (now, now);
        }
        if answer == Answer::AtOnce {
            self.probed_at = now;
            self.run.1 = self.run.1.saturating_sub(1);
            self.followed_up |= self.suspicion.is_some();
        }
    }

    /// Whether the answers to more than one datagram are overdue.
    pub fn has_several_overdue(&self, now: Instant, outlook: &Outlook) -> bool {
        let second = outlook.flight.asking_since(Instant(0)).nth(1);
        second.is_some_and(|second| now > outlook.expected(&second) + RUN_SPACING)
    }

    /// Notes word that the peer has lost the session. With that against it too, it gets half the margin.
    pub fn note_disowned(&mut self) {
        self.margin = self.least_margin / 2;
    }

    /// Learns from the lateness of the answer to `awaited`. If probes had to fetch it, and something
    /// was lost, then that lateness is of our own making.
    pub fn note_lateness(&mut self, now: Instant, awaited: &Sent, outlook: &Outlook, is_only_late: bool) {
        let late = now - outlook.expected(awaited).max(self.answered_at);
        if late > LONGEST_HICCUP {
            return;
        }
        if let Some(since) = self.silent_since.filter(|_| is_only_late) {
            self.false_alarm.note(now, now - since);
        }
        // A caller that leaves a slow edge makes work for the next. Between relays a false alarm is cheap.
        if is_only_late && outlook.side == Side::Caller {
            self.for_bursts.note(now, late.scaled(AFTER_DELAY));
        } else if !is_only_late && !self.followed_up {
            self.for_bursts.note(now, late.scaled(AFTER_LOSS));
        }
    }

    /// Notes by how much an answer was `held_up` because one of the two machines is behind with its work.
    pub fn note_backlog(&mut self, now: Instant, held_up: Span) {
        let (since, answers) = self.backlog.unwrap_or((now, 0));
        self.backlog = (held_up > DEEP_BACKLOG).then_some((since, answers.saturating_add(1)));
        if self.backlog.is_some_and(|(_, answers)| answers >= STANDING.1) && now - since >= STANDING.0 {
            self.for_backlog.note(now, MARGIN_IN_BACKLOG);
        }
    }

    /// Notes a timely answer to `sent`. On this path, answers may come as much as `scatter` late.
    pub fn note_answer(&mut self, now: Instant, sent: &Sent, scatter: Span) {
        (self.silent_since, self.suspicion, self.followed_up, self.answered_at) = (None, None, false, now);

        let allowance = self.for_bursts.get(now);
        self.margin = allowance.max(scatter).min(WIDEST_MARGIN).max(self.least_margin);
        self.margin = self.margin.max(self.for_backlog.get(now));
        if sent.at >= self.run.0 {
            self.run.1 = 0;
        }
    }

    /// Notes a datagram that was `held_up` on its way in. If it was sent before the awaited answer
    /// could have been, then that answer is behind it in the same queue, and not yet late.
    pub fn note_held_up(&mut self, now: Instant, held_up: Span, outlook: &Outlook) {
        if outlook.flight.awaited.is_some_and(|awaited| now - held_up < outlook.expected(&awaited)) {
            self.answered_at = now;
        }
    }

    /// Puts off the idle probe, since the peer's own has just measured the way for both ends. One end
    /// waits longer than the other, so that they don't both go on probing.
    pub fn defer(&mut self, now: Instant, side: Side) {
        let leads = side == Side::Relay { leads: true };
        self.idle_since = now + if leads { Span::ZERO } else { self.idle_probe / 4 };
    }

    /// Looks at what is unanswered. Says whether the trunk has just fallen silent.
    pub fn review(&mut self, now: Instant, outlook: &Outlook, stall: Stall) -> bool {
        let Some(awaited) = outlook.flight.awaited.filter(|_| self.silent_since.is_none()) else {
            return false;
        };
        if now < self.overdue(&awaited, outlook) {
            return false;
        }
        let witnessed = outlook.witnessed(stall.woke);
        let overdue_since = outlook.expected(&awaited).max(self.answered_at).max(stall.woke + outlook.rtt);
        let verdict = (overdue_since + self.margin).max(witnessed + self.grace(outlook.side));
        // A machine that is always a little late must still come to a verdict.
        let verdict = verdict.max(
            stall
                .excuses_until
                .min(verdict + if outlook.side.is_relay() { Stall::SHORT } else { Stall::LONG }),
        );
        if now >= verdict {
            (self.silent_since, self.suspicion, self.run.1) = (Some(now), None, 0);
            return true;
        }
        let probe = now.max(self.probed_at + self.grace(outlook.side));
        let would_help = probe + outlook.rtt < witnessed && outlook.side != Side::Edge;
        self.suspicion = Some((if would_help { probe } else { Instant::NEVER }, verdict));
        false
    }

    /// When [`Self::review`] is next needed.
    pub fn review_at(&self, outlook: &Outlook) -> Instant {
        match (self.silent_since, self.suspicion, &outlook.flight.awaited) {
            (None, Some((_, verdict)), _) => verdict,
            (None, None, Some(awaited)) => self.overdue(awaited, outlook),
            _ => Instant::NEVER,
        }
    }

    /// When to probe next. There is `doubt` if a measure wants more samples.
    pub fn probe_at(&self, side: Side, doubt: bool) -> Instant {
        let run = if self.run.1 > 0 { self.probed_at + RUN_SPACING } else { Instant::NEVER };
        let routine = match self.silent_since {
            _ if side == Side::Edge => Instant::NEVER,
            Some(since) => {
                let (least, most) = SILENT_SPACING;
                let (least, most) = match side {
                    Side::Caller => {
                        let every = (self.idle_probe / 40).clamp(CALLERS_SILENT_SPACING, most);
                        (every, every)
                    }
                    _ if self.asked_at - since > DOWN_AFTER => (least, most.max(self.idle_probe)),
                    _ => (least, most),
                };
                self.asked_at + ((self.asked_at - since) / 4).clamp(least, most)
            }
            None if doubt => self.asked_at + self.idle_probe.min(DOUBT_SPACING),
            None => self.idle_since + self.idle_probe,
        };
        run.min(routine).min(self.suspicion.map_or(Instant::NEVER, |(probe, _)| probe))
    }

    /// When lateness is first worth a look.
    fn overdue(&self, awaited: &Sent, outlook: &Outlook) -> Instant {
        outlook.expected(awaited).max(self.answered_at) + self.grace(outlook.side)
    }

    /// The lateness forgiven in each single answer. A caller's is short: its answers have already been
    /// given time to wait for a ride, and its probes cost the overlay nothing.
    fn grace(&self, side: Side) -> Span {
        (if side == Side::Caller { self.margin / 6 } else { self.margin / 2 }).max(Span::from_millis(1))
    }
}
