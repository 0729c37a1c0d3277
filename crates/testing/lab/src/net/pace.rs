//! Checks that the lab itself kept up with real time. If it did not, a run says nothing about the relays.

use wire::Span;

/// The accuracy that the emulator aims for.
pub const ACCURACY: Span = Span::from_millis(1);

/// A trunk is suspected when an acknowledgement is about 25 ms late, so less than this changes no decision.
const NOTICEABLE: Span = Span::from_millis(20);

/// Reports give the 99th percentile, which fewer late datagrams than this can't move.
const NOTICEABLE_SHARE: f64 = 0.01;

/// With the 33 ms between video frames and a little jitter, a stall this long is a 200 ms gap by itself.
const STALL: Span = Span::from_millis(150);

/// A fifth of the least loss that the example scenarios put on a link.
const LOST_SHARE: f64 = 0.000_1;

/// How punctual some of the lab's threads have been.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pace {
    /// Datagrams passed on, and callers woken.
    pub events: u64,
    /// How many of those were over 1 ms late.
    pub inexact: u64,
    /// How many were late enough for a relay to notice.
    pub noticeable: u64,
    /// The latest of them.
    pub worst: Span,
    /// Messages lost at the lab's own sockets.
    pub lost: u64,
}

impl Pace {
    pub fn note(&mut self, events: usize, late: Span) {
        let events = events as u64;
        self.events += events;
        self.inexact += if late > ACCURACY { events } else { 0 };
        self.noticeable += if late > NOTICEABLE { events } else { 0 };
        self.worst = self.worst.max(late);
    }

    pub fn merge(&mut self, other: Self) {
        self.events += other.events;
        self.inexact += other.inexact;
        self.noticeable += other.noticeable;
        self.worst = self.worst.max(other.worst);
        self.lost += other.lost;
    }

    /// Whether it was late, or lost datagrams, in a way that could have changed the report.
    pub fn fell_behind(&self) -> bool {
        self.share(self.noticeable) > NOTICEABLE_SHARE
            || self.worst > STALL
            || self.share(self.lost) > LOST_SHARE
    }

    fn share(&self, count: u64) -> f64 {
        count as f64 / self.events.max(1) as f64
    }
}

impl std::fmt::Display for Pace {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "of {} events {:.2}% were over {} ms late and {:.2}% over {} ms, the worst by {:.1} ms; \
             {} messages were lost at its sockets",
            self.events,
            100.0 * self.share(self.inexact),
            ACCURACY.as_millis_f64(),
            100.0 * self.share(self.noticeable),
            NOTICEABLE.as_millis_f64(),
            self.worst.as_millis_f64(),
            self.lost,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hiccup_is_forgiven_but_not_a_backlog_a_stall_or_a_full_socket() {
        let after = |events, late_ms, lost| {
            let mut pace = Pace { lost, ..Pace::default() };
            pace.note(1_000_000, Span::from_micros(100));
            pace.note(events, Span::from_millis(late_ms));
            pace.fell_behind()
        };
        assert!(!after(2_000, 60, 3));
        assert!(after(50_000, 30, 0));
        assert!(after(10, 400, 0));
        assert!(after(0, 0, 500));
    }
}
