//! How much video to shed: a PI controller on the backlog, in the form of PIE (RFC 8033).
//!
//! It reacts to the backlog's growth as well as to its length, so one that shrinks, as after a pause, costs little video.

use wire::{CallId, Span};

use super::backlog::Sample;

/// The backlog at which shedding begins. It is longer than that of a usual takeover.
pub const FROM: Span = Span::from_millis(90);

/// The backlog that it then keeps. A call can bear this much at both of its edges.
pub const TARGET: Span = Span::from_millis(60);

/// The percentage shed for each millisecond by which the backlog grows.
const GAIN: f64 = 2.0;

/// A steady backlog above the target adds as much in this long as it did by growing there.
const INTEGRAL_MS: f64 = 300.0;

/// With no backlog at all, the level falls by this much in each millisecond, so that video soon returns.
const RELEASE: f64 = 0.2;

/// The level at which all video is dropped. The minimum rate is little work, so this last stage is short.
const ALL_DROPPED: f64 = 130.0;

/// From then until it has fallen to this, the kernel may drop it. Each change of a socket's filter takes a millisecond or two.
const FILTERED_UNTIL: f64 = 115.0;

/// After a sibling's failure, the first so many percent of shedding fall on its callers alone. They are at most half.
pub const SPARED_UNTIL: f64 = 50.0;

#[derive(Default)]
pub(super) struct VideoShedding {
    /// Up to 100, the percentage of calls whose video is limited to the minimum. From there on, video is dropped.
    pub level: f64,
    /// The kernel may drop all of stock clients' video.
    pub is_filtered: bool,
}

impl VideoShedding {
    pub fn review(&mut self, sample: Sample) {
        if self.level == 0.0 && !(sample.backlog >= FROM && sample.is_falling_behind()) {
            return;
        }
        let [backlog, before, elapsed, target] =
            [sample.backlog, sample.before, sample.elapsed, TARGET].map(Span::as_millis_f64);
        let change = GAIN * (backlog - before + (backlog - target) * elapsed / INTEGRAL_MS);
        let released = if backlog + before == 0.0 { RELEASE * elapsed } else { 0.0 };
        self.level = (self.level + change - released).clamp(0.0, ALL_DROPPED);
    }

    pub fn review_filter(&mut self) {
        self.is_filtered = self.level >= if self.is_filtered { FILTERED_UNTIL } else { ALL_DROPPED };
    }

    pub fn drop_all(&mut self) {
        self.level = ALL_DROPPED;
    }

    pub fn is_all_dropped(&self) -> bool {
        self.level >= ALL_DROPPED
    }

    /// Whether this call's video is limited. After a sibling's failure, `lost_its_edge` says whether it was hit.
    pub fn limits(&self, call: CallId, lost_its_edge: Option<bool>) -> bool {
        let percent = match lost_its_edge {
            None => self.level,
            Some(true) => self.level * 100.0 / SPARED_UNTIL,
            Some(false) => (self.level - SPARED_UNTIL) * 100.0 / (100.0 - SPARED_UNTIL),
        };
        f64::from(call.hash_bucket()) < percent
    }

    /// Whether the video of this call is dropped, even at the minimum rate.
    pub fn drops(&self, call: CallId) -> bool {
        f64::from(call.hash_bucket()) < 100.0 * (self.level - 100.0) / (ALL_DROPPED - 100.0)
    }
}
