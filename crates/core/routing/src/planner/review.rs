//! Checks on a call's current path, which decide whether the call should move.

use wire::{CallId, LIFETIME, Path, SiteId, Span, VIDEO_AGE};

use super::{LONGEST_STEP, Planner, QUICKER, Trip, USABLE};
use crate::LinkStatus;

/// Latency above which one queue, or the error in one hop's clock offset, makes packets late.
const TIMELY: Span = Span::from_millis(350);

/// The summed link loss at which a path is useless, whatever its capacity. An LSA can report at most 31% for one link.
const BEYOND_REPAIR: f32 = 0.3;

impl Planner<'_> {
    /// Whether `call` must cut its video to the minimum if it stays on `path`.
    pub fn sheds_video(&self, path: &Path, call: CallId) -> bool {
        path.links().any(|(from, to)| call.hash_bucket() < self.table.said(from, to).shed)
    }

    /// Whether a call may move from a working path to another. A step up in latency is heard as a gap, so a large step
    /// is allowed only to leave a link that sheds every call.
    pub fn may_step(&self, from: &Path, to: &Path) -> bool {
        self.table.delay(to) <= self.table.delay(from) + LONGEST_STEP
            || from.links().any(|(near, far)| self.table.said(near, far).shed == 100)
    }

    /// Whether `path` is quick enough for a usable call.
    pub fn is_usable(&self, trip: Trip, path: &Path) -> bool {
        self.journey(trip, path) <= USABLE && self.is_heard(trip, path)
    }

    /// Whether `path` is quick enough for a call with no last miles at all.
    pub fn is_quick_enough(&self, path: &Path) -> bool {
        self.table.delay(path) <= USABLE
    }

    /// Whether `path` is too slow for a usable call, and a quicker one exists.
    pub fn is_needlessly_slow(&self, trip: Trip, path: &Path) -> bool {
        let delay = self.table.delay(path);
        !self.is_usable(trip, path)
            && self.any_path(trip).is_some_and(|best| self.table.delay(&best) + QUICKER < delay)
    }

    /// Whether much or all of the media on `path` would miss its deadline.
    pub fn is_late(&self, trip: Trip, path: &Path) -> bool {
        self.table.delay(path) + trip.access > TIMELY || !self.is_heard(trip, path)
    }

    /// Whether `path` leaves time only for frames of one packet.
    pub fn is_too_late_for_video(&self, trip: Trip, path: &Path) -> bool {
        self.age_bound(trip, path) > VIDEO_AGE
    }

    /// Whether `path` is late, and a faster path would meet the deadline.
    pub fn is_needlessly_late(&self, trip: Trip, path: &Path) -> bool {
        let is_better = |best: Path| {
            let delay = self.table.delay(&best);
            delay + QUICKER < self.table.delay(path) && delay + trip.access <= LIFETIME
        };
        self.is_late(trip, path) && self.any_path(trip).is_some_and(is_better)
    }

    /// Whether `path` loses more than repair can recover, and a path with much less loss exists.
    pub fn is_needlessly_lossy(&self, trip: Trip, path: &Path) -> bool {
        let loss = |path: &Path| path.links().map(|(from, to)| self.table.said(from, to).loss()).sum::<f32>();
        let is_sounder =
            |best: Path| loss(&best) + BEYOND_REPAIR * 2.0 / 3.0 < loss(path) && !self.is_late(trip, &best);
        loss(path) >= BEYOND_REPAIR && self.any_path(trip).is_some_and(is_sounder)
    }

    /// Whether some link of `path` is down.
    pub fn is_broken(&self, path: &Path) -> bool {
        path.links().any(|(from, to)| self.table.link(from, to).link_status == LinkStatus::Down)
    }

    /// Whether `path` works, and sheds no calls either way.
    pub fn welcomes(&self, path: &Path) -> bool {
        !self.is_broken(path) && !path.links().any(|(from, to)| self.is_congested(from, to))
    }

    /// Whether a link sheds calls, either way.
    pub fn is_congested(&self, from: SiteId, to: SiteId) -> bool {
        self.table.said(from, to).shed > 0 || self.table.said(to, from).shed > 0
    }
}
