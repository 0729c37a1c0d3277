//! Start-up copies: a new call's media is also sent on its backup path, as best effort, for a short time.
//!
//! A call may be admitted into a failure that nobody has detected yet: its primary may be filling, or losing packets,
//! while the grants are on their way. The receiver keeps whichever copy comes first.

use wire::{Path, Span, VideoRate};

use super::Context;
use forward::Protection;
use forward::flow::StartupCopies;

/// How long copies are sent: time for a lightly loaded trunk to detect a failure, and for the edge to hear of it.
const LASTS: Span = Span::from_millis(1_500);

/// The rate limit: one leg with audio copies per `BETWEEN_AUDIO`, or with video per `BETWEEN_VIDEO`, and a burst of
/// `SAVED`. That is enough for the calls that come and go among 700 callers, and too few to add to a surge.
const BETWEEN_AUDIO: Span = Span::from_millis(125);
const BETWEEN_VIDEO: Span = Span::from_millis(400);
const SAVED: Span = Span::from_millis(800);

/// Video is copied only where the relay and every link could carry this many streams.
const LEAST_STREAMS: u64 = 30;

/// For a leg that has just been admitted with this `backup`.
pub fn begin(cx: &mut Context, video: VideoRate, backup: &Path) -> StartupCopies {
    let Context { now, view, edge_state, .. } = cx;
    if view.policy.protection != Protection::Mixed || edge_state.next_startup_copies >= *now + SAVED {
        return StartupCopies::default();
    }
    let links = backup.links().map(|(from, to)| view.directory.capacity(from, to) / view.lanes());
    let has_video =
        video.is_some() && links.chain([view.rate]).all(|rate| rate >= video.wire_rate() * LEAST_STREAMS);
    edge_state.next_startup_copies =
        edge_state.next_startup_copies.max(*now) + if has_video { BETWEEN_VIDEO } else { BETWEEN_AUDIO };
    StartupCopies { until: *now + LASTS, has_video }
}
