//! RTT estimation: the path's RTT without queues, and a smoothed RTT with them (after RFC 6298).

use wire::{Instant, Span};

/// How long, and for how many samples, the RTT must stay higher to count as a path change. A peer that wakes from a
/// pause sends its acknowledgements all at once, so those never count.
const PERSISTENCE: Span = Span::from_millis(250);
const PERSISTENT_SAMPLES: u32 = 3;
/// A sample this far above the path's RTT is stale. Full queues in both directions add only 200 ms.
const STALE: Span = Span::from_millis(240);
/// A rise worth a few extra probes, since it could change a route.
const NOTABLE: Span = Span::from_millis(20);

/// A rise that has stood for this long is the path's own. A host's next stall would otherwise undo it, and make its link flap.
const SETTLES: Span = Span::from_secs(2);

/// The minimum RTT rises by one part in this many of the elapsed time, since paths change.
const FORGETTING: u64 = 100;

#[derive(Clone, Copy)]
pub struct RoundTrip {
    /// The recent minimum.
    pub path: Span,
    /// The smoothed RTT, queues included.
    pub usual: Span,
    /// The last sample, however late.
    pub latest: Span,
    /// The mean deviation from `usual`.
    pub spread: Span,
    /// What `path` was when it last held steady.
    before_queue: Span,
    /// When `path` rose above that.
    rose: Instant,
    rise: Option<Rise>,
    /// The minimum of the last several seconds, and when it was updated.
    floor: (Span, Instant),
}

/// An unbroken run of samples above `path`.
#[derive(Clone, Copy)]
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
            rose: Instant(0),
            rise: None,
            floor: (bound, Instant(0)),
        }
    }

    /// Adds a sample, and returns false if it is stale. If `queued`, a rise is known to come from a queue, and is not
    /// taken for a longer path.
    pub fn sample(&mut self, now: Instant, sent: Instant, rtt: Span, queued: bool) -> bool {
        self.floor = (rtt.min(self.floor.0 + (now - self.floor.1) / FORGETTING), now);
        self.latest = rtt;
        if now >= self.rose + SETTLES {
            self.before_queue = self.path;
        }
        if rtt <= self.path {
            self.usual -= self.path - rtt;
            (self.path, self.before_queue, self.rise) = (rtt, self.before_queue.min(rtt), None);
        } else if queued && rtt <= self.path + STALE {
            // Undo any rise of `path` from before the queue was known.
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

    /// The minimum of the last several seconds, which no queue has had time to raise.
    pub fn floor(&self) -> Span {
        self.floor.0
    }

    /// How much longer than `path` it has lately been, at most.
    pub fn scatter(&self) -> Span {
        self.usual - self.path + self.spread * 2
    }

    pub fn queueing_delay(&self) -> Span {
        self.usual - self.floor.0
    }

    /// Whether the path may have grown much longer, which more samples would settle.
    pub fn needs_samples(&self) -> bool {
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
            if self.before_queue == self.path {
                self.rose = now;
            }
            // A rise under 1 ms is steady, and one beyond `STALE` is too large to be a queue.
            if rise.least < self.path + Span::from_millis(1) || rise.least > self.path + STALE {
                self.before_queue = rise.least;
            }
            self.path = rise.least;
            self.usual = self.usual.max(self.path);
            self.rise = None;
        }
    }
}

#[test]
fn a_stall_undoes_a_new_rise_and_not_one_that_has_stood() {
    let path_after_a_stall = |risen_for_ms: u64| {
        let mut rtt = RoundTrip::at_most(Span::from_millis(76));
        for ms in (0..=risen_for_ms).step_by(125) {
            // Jitter keeps the RTT from ever holding steady.
            let (now, sample) = (Instant((10_000 + ms) * 1_000), Span::from_micros(236_000 + ms * 6));
            rtt.sample(now, now - sample, sample, ms == risen_for_ms);
        }
        rtt.path.0 / 1_000
    };
    assert_eq!(path_after_a_stall(1_000), 76);
    assert!(path_after_a_stall(5_000) >= 236);
}
