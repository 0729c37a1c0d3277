//! The brake: what a gateway does when a link with no way round falls behind, before its estimator can know.
//!
//! Whatever is sent into a deep queue delays all that follows, and can't be taken back. So video waits here as soon as
//! acknowledgements are overdue, as under TCP's window. If a trunk then sees the queue overflow, most audio is dropped
//! too. While the queue drains the link is never idle, so what it delivers meanwhile is its capacity.

use trunk::{Feedback, LinkLoad, Overflow};
use wire::{Instant, Rate, Span};

/// A delay has moved when it passes its highest or lowest by this much. One that has not for `LEVELLED` is a longer
/// path, or a shallow queue that drops.
pub(super) const STEP: Span = Span::from_millis(15);
const LEVELLED: Span = Span::from_millis(60);

/// The longest that video waits if nothing at all is heard. Only the way back may have been cut.
const UNHEARD: Span = Span::from_millis(300);

/// Delay that outlasts this is a longer path.
const LONGEST: Span = Span::from_secs(3);

/// While a queue overflows, a gateway sends this share of what the link kept up with, less once the queue has proved
/// deep, and at least `TRICKLE`.
const BRAKED: f64 = 0.5;
const BRAKED_IF_DEEP: f64 = 0.05;
const TRICKLE: Rate = Rate::from_kbps(4);

/// Audio that waits no longer than this in the link's queue is in time on most paths.
const HARMLESS: Span = Span::from_millis(250);

/// A queue is measured if it grew by this much, and by one part in `SLOWEST` of the time. A stall's only shrinks.
const LEAST_GROWTH: Span = Span::from_millis(50);
const SLOWEST: u64 = 3;

/// A shorter queue than this gives only a rough measurement.
const DEEP: Span = Span::from_millis(120);

/// How long after the brake the last acknowledgements, and the siblings' measurements, may still come.
const SETTLING: Span = Span::from_millis(400);

/// What a link's trunks show together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// How much longer than a round trip the oldest datagram has gone unacknowledged, and whether that is unusual.
    pub overdue: Span,
    pub is_overdue: bool,
    /// Nothing is late, either way.
    pub is_prompt: bool,
    /// The bytes that have yet to be acknowledged, and the round trip without queues.
    pub in_flight: u64,
    pub rtt: Span,
    /// If what arrives has been delayed: how much older than usual the newest of it is by now.
    pub inbound: Option<Span>,
    /// The cause is not one far gateway's death.
    pub is_the_links: bool,
    pub heard: Instant,
    /// When the newest acknowledged datagram was sent.
    pub confirmed: Instant,
    pub overflow: Option<Overflow>,
}

/// A time in which the brake is on.
struct Episode {
    since: Instant,
    /// What this gateway was sending before, which the estimator's feedback is about, and its admitted load then.
    before: (LinkLoad, Rate),
    /// Nothing arrived for a while. If what then comes is not late, it was an outage.
    was_silent: bool,
    is_heard_late: bool,
    /// When the delay last moved.
    moved: Instant,
    /// The overflow, and since when audio has been dropped for it.
    overflow: Option<(Overflow, Instant)>,
    /// The rate of audio that may be sent again, once so little is in flight that it would be in time.
    resumed: Rate,
}

/// What has come out of a queue since it began to fill. Each sample is when a datagram left it, and its delay.
#[derive(Default)]
struct Outflow {
    calm: (Instant, Span),
    first: Option<(Instant, Span)>,
    peak: (Instant, Span),
    last: Instant,
    bytes: u64,
    /// When it was seen to be nearly empty again. The link may have been idle since.
    emptied: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Brake {
    episode: Option<Episode>,
    /// The highest delay since acknowledgements were prompt, and the lowest since that: outbound, and inbound.
    marks: [(Span, Span); 2],
    /// When a queue last drained, and when a deep one did or an outage ended. What was sent before that is not awaited.
    pub drained: Instant,
    pub released: Instant,
    settled: Instant,
    /// What this gateway sent before the last episode.
    pub sent_before: Rate,
    /// The last measurement, and until when it is reported.
    result: (Rate, Instant),
    outflow: Outflow,
}

impl Brake {
    /// `load` gives what is being sent, and how much of that is admitted.
    pub fn review(&mut self, now: Instant, backlog: Backlog, load: impl FnOnce() -> (LinkLoad, Rate)) {
        if let Some(rate) = self.measured(now) {
            self.result = (rate, self.settled + SETTLING);
        }
        let has_moved = (backlog.is_overdue || backlog.is_prompt || self.is_on()) && self.has_moved(backlog);
        let delivered = self.delivered(now).unwrap_or_default();
        let is_behind = backlog.is_overdue && backlog.is_the_links && has_moved;
        if self.episode.is_none() && (is_behind || backlog.overflow.is_some()) {
            self.episode = Some(Episode {
                since: now,
                before: load(),
                was_silent: false,
                is_heard_late: false,
                moved: now,
                overflow: None,
                resumed: Rate::ZERO,
            });
        }
        let Some(episode) = &mut self.episode else { return };
        episode.moved = if has_moved { now } else { episode.moved };
        let known = episode.overflow.filter(|(it, _)| it.is_deep);
        episode.overflow = known.or(backlog.overflow.map(|it| (it, now)));

        // Next to nothing has been sent since, so when any of that is acknowledged the queue is empty.
        let has_drained = match episode.overflow {
            Some((overflow, since)) if overflow.is_deep => backlog.confirmed >= since,
            _ => backlog.is_prompt,
        };
        episode.is_heard_late |= backlog.inbound.is_some();
        let is_unheard =
            backlog.heard < episode.since && !episode.is_heard_late && now >= episode.since + UNHEARD;
        episode.was_silent |= now - backlog.heard >= LEVELLED;
        let was_outage = episode.was_silent && !episode.is_heard_late && now - backlog.heard < STEP;
        if was_outage && episode.overflow.is_none() {
            self.released = now;
        }
        let is_no_queue =
            episode.overflow.is_none() && (is_unheard || was_outage || now >= episode.moved + LEVELLED);
        if backlog.in_flight < delivered.bytes_in(backlog.rtt + HARMLESS) {
            episode.resumed = delivered.scaled(BRAKED);
        }
        if has_drained && episode.overflow.is_some_and(|(it, _)| it.is_deep) {
            self.released = now;
        }
        if has_drained {
            (self.drained, self.settled) = (now, now + SETTLING);
        }
        self.sent_before = episode.before.0.sent;
        if has_drained || is_no_queue || now >= episode.since + LONGEST {
            self.episode = None;
        }
    }

    fn has_moved(&mut self, backlog: Backlog) -> bool {
        if backlog.is_prompt {
            self.marks = Default::default();
            return false;
        }
        // Both directions count in the first, so a longer path makes it rise for twice as long.
        let (highest, lowest) = &mut self.marks[usize::from(backlog.inbound.is_some())];
        let delay = backlog.inbound.unwrap_or(backlog.overdue);
        let (has_risen, has_fallen) = (delay >= *highest + STEP, delay + STEP <= *lowest);
        if has_risen || has_fallen {
            (*highest, *lowest) = (delay.max(*highest), delay);
        }
        has_risen || has_fallen && self.episode.is_some()
    }

    pub fn handle_feedback(&mut self, now: Instant, feedback: &Feedback) {
        let Some(delay) = feedback.extra_delay else { return };
        let (outflow, sample) = (&mut self.outflow, (feedback.sent_at + delay, delay));
        let is_queued = delay >= outflow.calm.1 + STEP;
        let is_before =
            |episode: &Episode| !is_queued && (feedback.sent_at < episode.since || outflow.first.is_none());
        if self.episode.as_ref().map_or(now >= self.settled + SETTLING, is_before) {
            let least = if self.episode.is_some() { delay.min(outflow.calm.1) } else { delay };
            *outflow = Outflow { calm: (sample.0, least), ..Outflow::default() };
        } else if sample.0 > outflow.peak.0 && (!is_queued || delay * 2 < outflow.peak.1) {
            outflow.emptied = outflow.emptied.or(Some(sample.0));
        } else if is_queued && outflow.emptied.is_none_or(|emptied| sample.0 < emptied) {
            outflow.first.get_or_insert(sample);
            outflow.peak = std::cmp::max_by_key(outflow.peak, sample, |it| it.1);
            outflow.last = outflow.last.max(sample.0);
            outflow.bytes += u64::from(feedback.bytes_delivered);
        }
    }

    /// The rate at which this gateway's bytes have left the queue, while the brake is on and shortly after.
    pub fn delivered(&self, now: Instant) -> Option<Rate> {
        let Outflow { calm, last, bytes, .. } = self.outflow;
        let is_current = bytes > 0 && (self.is_on() || now < self.settled + SETTLING);
        let current = is_current.then(|| Rate::of(bytes, (last - calm.0).max(LEAST_GROWTH)));
        current.or((now < self.result.1).then_some(self.result.0))
    }

    /// The same, once a queue has drained that proved the link to be too narrow.
    pub fn measured(&self, now: Instant) -> Option<Rate> {
        let (first, peak) = (self.outflow.first?, self.outflow.peak);
        let has_grown = peak.1 - first.1 >= LEAST_GROWTH.max((peak.0 - first.0) / SLOWEST);
        let was_queue = has_grown || self.released == self.drained && self.was_deep();
        self.delivered(now).filter(|_| was_queue && !self.is_on() && now < self.settled)
    }

    /// Whether that queue was long enough for the measurement to be better than the estimator's.
    pub fn was_deep(&self) -> bool {
        self.outflow.peak.1 >= self.outflow.calm.1 + DEEP
    }

    /// Whether `feedback` is about what was sent with the brake on.
    pub fn is_about_held_load(&self, feedback: &Feedback) -> bool {
        self.episode.as_ref().is_some_and(|episode| feedback.sent_at > episode.since)
    }

    /// Whether video waits.
    pub fn is_on(&self) -> bool {
        self.episode.is_some()
    }

    /// Whether it is on for a queue, and not for what may be a cut.
    pub fn is_for_a_queue(&self) -> bool {
        self.episode.as_ref().is_some_and(|episode| episode.is_heard_late || episode.overflow.is_some())
    }

    /// What this gateway was sending before.
    pub fn load_before(&self) -> Option<LinkLoad> {
        self.episode.as_ref().map(|episode| episode.before.0)
    }

    pub fn overflow(&self) -> Option<Overflow> {
        Some(self.episode.as_ref()?.overflow?.0)
    }

    /// A guess at this gateway's part of the link's rate.
    pub fn kept_up_with(&self) -> Option<Rate> {
        let pace = self.overflow().map_or(0.5, |it| it.pace.into());
        self.episode.as_ref().map(|episode| episode.before.1.scaled(pace))
    }

    /// The most that may be sent while a queue overflows.
    pub fn most(&self) -> Option<Rate> {
        let share = if self.overflow()?.is_deep { BRAKED_IF_DEEP } else { BRAKED };
        Some(self.kept_up_with()?.scaled(share).max(TRICKLE).max(self.episode.as_ref()?.resumed))
    }
}
