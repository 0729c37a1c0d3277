//! The round trip: the path's own, and the one to expect just now.

use wire::{Instant, Span};

/// How long, and over how many samples, the round trip must stay higher before the path has changed.
/// The acknowledgements of a peer that wakes from a pause come all at once, so they never do.
const PERSISTENCE: Span = Span::from_millis(250);
const PERSISTENT_SAMPLES: u32 = 3;
/// More than a full queue each way adds (200 ms). An answer later than this says nothing of the present.
const STALE: Span = Span::from_millis(240);
/// A rise worth a few extra probes, since it could change a route.
const NOTABLE: Span = Span::from_millis(20);

/// The least round trip is forgotten at this pace, a hundredth of the time that passes, since paths do change.
const FORGETTING: u64 = 100;

pub struct RoundTrip {
    /// The least of late.
    pub path: Span,
    /// The mean of late, queues included.
    pub usual: Span,
    /// The last sample, however late.
    pub latest: Span,
    /// The mean distance from `usual`.
    pub spread: Span,
    /// What `path` was when it last held steady.
    before_queue: Span,
    rise: Option<Rise>,
    /// The least of the last several seconds, and when it was last looked at.
    floor: (Span, Instant),
}

/// An unbroken run of samples above `path`.
struct Rise {
    first_sent: Instant,
    first_answered: Instant,
    least: Span,
    samples: u32,
}

impl RoundTrip {
    pub fn at_most(bound: Span) -> Self {
        Self {
            path: bound,
            usual: bound,
            latest: bound,
            spread: Span::ZERO,
            before_queue: bound,
            rise: None,
            floor: (bound, Instant(0)),
        }
    }

    /// Takes a sample, and says whether it was a timely one. A queue that is known of (`queued`) is not
    /// mistaken for a longer path.
    pub fn sample(&mut self, now: Instant, sent: Instant, rtt: Span, queued: bool) -> bool {
        self.floor = (rtt.min(self.floor.0 + (now - self.floor.1) / FORGETTING), now);
        self.latest = rtt;
        if rtt <= self.path {
            self.usual -= self.path - rtt;
            (self.path, self.before_queue, self.rise) = (rtt, self.before_queue.min(rtt), None);
        } else if queued && rtt <= self.path + STALE {
            // Its beginning may have been mistaken so, before it was known. That is taken back.
            (self.path, self.rise) = (self.before_queue, None);
        } else {
            self.rise(now, sent, rtt);
        }
        let timely = rtt <= self.path + STALE;
        if timely {
            // Twice the gains of RFC 6298, to keep up with a queue that fills.
            self.spread = (self.spread * 3 + Span(rtt.0.abs_diff(self.usual.0))) / 4;
            self.usual = (self.usual * 3 + rtt) / 4;
        }
        timely
    }

    pub fn queueing_delay(&self) -> Span {
        self.usual - self.floor.0
    }

    /// Whether the path may have grown much longer, which more samples would settle.
    pub fn is_in_doubt(&self) -> bool {
        self.rise.as_ref().is_some_and(|rise| rise.least > self.path + NOTABLE)
    }

    fn rise(&mut self, now: Instant, sent: Instant, rtt: Span) {
        // Samples from before a further step must not hold the estimate down.
        self.rise.take_if(|rise| rtt > rise.least + NOTABLE);
        let rise =
            self.rise.get_or_insert(Rise { first_sent: sent, first_answered: now, least: rtt, samples: 0 });
        rise.least = rise.least.min(rtt);
        rise.samples += 1;
        let lasted = (sent - rise.first_sent).min(now - rise.first_answered);
        if lasted >= PERSISTENCE && rise.samples >= PERSISTENT_SAMPLES {
            // Under a millisecond is steady, and more than a queue can hold is no queue.
            if rise.least < self.path + Span::from_millis(1) || rise.least > self.path + STALE {
                self.before_queue = rise.least;
            }
            self.path = rise.least;
            self.usual = self.usual.max(self.path);
            self.rise = None;
        }
    }
}
