//! Path measurements from timestamps and acknowledgements: RTT, loss, clock offset and rates.

mod arrivals;
mod bursts;
mod clock;
mod clock_filter;
mod deep_queue;
mod local_loss;
mod longer_route;
mod loss;
mod round_trip;
mod standing_queue;

pub use arrivals::{ArrivalMeter, Arrivals};
pub use bursts::Bursts;
pub use clock::{Clock, FrozenClock, Hop};
pub use clock_filter::ClockFilter;
pub use deep_queue::{DeepQueue, Overflow};
pub use local_loss::LocalLoss;
pub use longer_route::Rise;
pub use loss::Loss;
pub use round_trip::RoundTrip;
use wire::{Instant, Rate, Span};

/// A rate meter over a sliding window of `MILLIS` milliseconds.
#[derive(Clone, Copy, Default)]
pub struct Meter<const MILLIS: u64> {
    /// When the current window ends.
    ends: Instant,
    current: u32,
    previous: u32,
}

impl<const MILLIS: u64> Meter<MILLIS> {
    const WINDOW: Span = Span::from_millis(MILLIS);

    /// Counts bytes.
    #[inline]
    pub fn add(&mut self, now: Instant, bytes: usize) {
        if now >= self.ends {
            (self.previous, self.current) = self.windows(now);
            self.ends = Instant(now.0 - now.0 % Self::WINDOW.0) + Self::WINDOW;
        }
        self.current = self.current.saturating_add(bytes as u32);
    }

    /// The mean over the window that ends now.
    pub fn rate(&self, now: Instant) -> Rate {
        let (previous, current) = self.windows(now);
        let overlap = Self::WINDOW.0 - now.0 % Self::WINDOW.0;
        Rate(
            (u64::from(previous) * overlap / Self::WINDOW.0 + u64::from(current))
                * (8_000_000 / Self::WINDOW.0),
        )
    }

    fn windows(&self, now: Instant) -> (u32, u32) {
        match now {
            _ if now < self.ends => (self.previous, self.current),
            _ if now < self.ends + Self::WINDOW => (self.current, 0),
            _ => (0, 0),
        }
    }
}

/// A recent maximum. It holds for `SECONDS`, and then decays to zero over 1.5 times as long.
#[derive(Clone, Copy, Default)]
pub struct Peak<const SECONDS: u64> {
    height: Span,
    at: Instant,
}

impl<const SECONDS: u64> Peak<SECONDS> {
    const HOLD: Span = Span::from_secs(SECONDS);
    const FADE: Span = Span::from_millis(SECONDS * 1_500);

    pub fn note(&mut self, now: Instant, height: Span) {
        if height > self.get(now) {
            *self = Self { height, at: now };
        }
    }

    pub fn get(&self, now: Instant) -> Span {
        let faded = now - self.at - Self::HOLD;
        self.height * (Self::FADE - faded).0 / Self::FADE.0
    }
}
