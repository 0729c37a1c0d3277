//! Time and rate, as whole numbers, so that a seed replays exactly.

use std::ops::{Add, AddAssign, Div, Mul, Sub, SubAssign};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::access::LONGEST_CALL_S;

/// A reading of one machine's monotonic clock, in microseconds from an origin that the runtime chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

/// A length of time, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span(pub u64);

/// Bits a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rate(pub u64);

impl Instant {
    /// Later than any deadline.
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Span> for Instant {
    type Output = Self;
    fn add(self, span: Span) -> Self {
        Self(self.0.saturating_add(span.0))
    }
}

impl AddAssign<Span> for Instant {
    fn add_assign(&mut self, span: Span) {
        *self = *self + span;
    }
}

impl Sub<Span> for Instant {
    type Output = Self;
    fn sub(self, span: Span) -> Self {
        Self(self.0.saturating_sub(span.0))
    }
}

impl Sub for Instant {
    type Output = Span;
    fn sub(self, earlier: Self) -> Span {
        Span(self.0.saturating_sub(earlier.0))
    }
}

impl Span {
    /// So many microseconds.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    /// So many milliseconds.
    pub const fn from_millis(millis: u64) -> Self {
        Self(millis * 1_000)
    }

    /// So many seconds.
    pub const fn from_secs(secs: u64) -> Self {
        Self(secs * 1_000_000)
    }

    /// So many milliseconds, to the nearest microsecond.
    pub fn from_millis_f64(millis: f64) -> Self {
        Self((millis * 1e3).round() as u64)
    }

    /// In milliseconds, for people.
    pub fn as_millis_f64(self) -> f64 {
        self.0 as f64 / 1e3
    }
}

impl From<Span> for Duration {
    fn from(span: Span) -> Self {
        Self::from_micros(span.0)
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Self {
        Self(duration.as_micros() as u64)
    }
}

impl Rate {
    /// So many kilobits a second.
    pub const fn from_kbps(kbps: u64) -> Self {
        Self(kbps * 1_000)
    }

    /// So many megabits a second.
    pub fn from_mbps(mbps: f64) -> Self {
        Self((mbps * 1e6) as u64)
    }

    /// In megabits a second, for people.
    pub fn as_mbps(self) -> f64 {
        self.0 as f64 / 1e6
    }

    /// The rate at which `bytes` pass in `span`.
    pub fn of(bytes: u64, span: Span) -> Self {
        Self((u128::from(bytes) * 8_000_000 / u128::from(span.0.max(1))) as u64)
    }

    /// The bytes that pass in `span`.
    pub fn bytes_in(self, span: Span) -> u64 {
        (u128::from(self.0) * u128::from(span.0) / 8_000_000) as u64
    }
}

/// Arithmetic on a quantity that can't be negative: it saturates instead of wrapping.
macro_rules! quantity {
    ($name:ident) => {
        impl $name {
            /// None at all.
            pub const ZERO: Self = Self(0);

            /// This quantity times `factor`.
            pub fn scaled(self, factor: f64) -> Self {
                Self((self.0 as f64 * factor) as u64)
            }
        }

        impl Add for $name {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                Self(self.0.saturating_add(other.0))
            }
        }

        impl Sub for $name {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                Self(self.0.saturating_sub(other.0))
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }

        impl Mul<u64> for $name {
            type Output = Self;
            fn mul(self, factor: u64) -> Self {
                Self(self.0.saturating_mul(factor))
            }
        }

        impl Div<u64> for $name {
            type Output = Self;
            fn div(self, divisor: u64) -> Self {
                Self(self.0 / divisor)
            }
        }

        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
                items.fold(Self::ZERO, Add::add)
            }
        }
    };
}

quantity!(Span);
quantity!(Rate);

/// The wall clock, for the expiry of tokens. It runs with the monotonic clock, and is set again when the two disagree.
#[derive(Clone, Copy, Debug)]
pub struct WallClock {
    seconds: u64,
    read_at: Instant,
    /// How far it has lately been stepped forward, and until when that is held in favour of admitted calls.
    stepped: (u64, Instant),
}

impl WallClock {
    /// Readings are in whole seconds, so a smaller difference may be none.
    const LEAST_STEP_S: u64 = 2;

    /// It says `now` that so many `seconds` have passed since 1970.
    pub fn read(now: Instant, seconds: u64) -> Self {
        Self { seconds, read_at: now, stepped: (0, now) }
    }

    /// Takes a new reading.
    pub fn set(&mut self, now: Instant, seconds: u64) {
        let step = seconds.abs_diff(self.unix_time(now));
        if step >= Self::LEAST_STEP_S {
            // Mere drift must not keep an old step in mind for ever.
            let until = if step > 60 { now + Span::from_secs(LONGEST_CALL_S) } else { self.stepped.1 };
            *self =
                Self { seconds, read_at: now, stepped: (seconds.saturating_sub(self.earliest(now)), until) };
        } else if seconds > self.unix_time(now) {
            // The last reading was made late in its second.
            (self.seconds, self.read_at) = (seconds, now);
        }
    }

    /// Seconds since 1970.
    pub fn unix_time(self, now: Instant) -> u64 {
        self.seconds + (now - self.read_at).0 / Span::from_secs(1).0
    }

    /// Whether a token that `expires` then is too old even for a call that was admitted. A step forward does not make it
    /// so, since the step may be the mistake.
    pub fn has_outlived_any_call(self, now: Instant, expires: u64) -> bool {
        self.earliest(now) > expires.saturating_add(LONGEST_CALL_S)
    }

    /// Seconds since 1970, without a recent step forward.
    pub fn earliest(self, now: Instant) -> u64 {
        let (step, until) = self.stepped;
        self.unix_time(now) - if now < until { step } else { 0 }
    }
}
