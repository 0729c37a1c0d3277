//! The unit in which callers' CPU time is estimated.

use std::ops::{Add, AddAssign, Sub, SubAssign};

use wire::VideoRate;

/// The share of a packet's cost that is saved while an overloaded edge and its caller bundle their audio.
/// See journal/decisions/admission/bundling-under-overload.md.
const SAVED_BY_BUNDLING: f64 = 0.45;

/// Packets a second from and to some callers, by their reservations. A packet's size matters little to its cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    callers: u64,
    packets: u64,
    /// Those of them that can be bundled.
    bundled: u64,
    /// Those of stock clients, which use floating addresses where there are any.
    stock: u64,
}

impl Work {
    /// One caller that sends and receives this `video`. Its audio can be bundled if it `has_trunk`.
    pub fn of(video: [VideoRate; 2], has_trunk: bool) -> Self {
        let packets = video.map(VideoRate::packets).iter().sum();
        Self {
            callers: 1,
            packets,
            bundled: if has_trunk && video == [VideoRate::NONE; 2] { packets } else { 0 },
            stock: if has_trunk { 0 } else { packets },
        }
    }

    pub fn callers(self) -> u64 {
        self.callers
    }

    /// Whether there are callers, and none has video.
    pub fn is_only_audio(self) -> bool {
        self.callers > 0 && self.packets == self.callers * 2 * VideoRate::NONE.packets()
    }

    pub fn packets(self) -> f64 {
        self.packets as f64
    }

    /// The share of its packets that can be bundled.
    pub fn bundled_share(self) -> f64 {
        self.bundled as f64 / self.packets().max(1.0)
    }

    /// The share of its packets that are stock clients'.
    pub fn stock_share(self) -> f64 {
        self.stock as f64 / self.packets().max(1.0)
    }

    /// The share of its CPU time that it still takes while audio is bundled.
    pub fn share_if_bundled(self) -> f64 {
        1.0 - SAVED_BY_BUNDLING * self.bundled_share()
    }

    pub fn scaled(self, by: f64) -> Self {
        self.combine(self, |it, _| (it as f64 * by) as u64)
    }

    fn combine(self, other: Self, how: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            callers: how(self.callers, other.callers),
            packets: how(self.packets, other.packets),
            bundled: how(self.bundled, other.bundled),
            stock: how(self.stock, other.stock),
        }
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }
}

impl Sub for Work {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Work {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
