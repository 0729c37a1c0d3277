//! Start-up copies: a new call's media is also sent on its backup path, as best effort, for a short time.
//!
//! A call may be admitted into a failure that nobody has detected yet: its primary may be filling, or losing packets,
//! while the grants are on their way. The receiver keeps whichever copy comes first.

use routing::Reservation;
use wire::Span;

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

/// Video is copied for all that time only where the relay and every link could carry this many streams.
const LEAST_STREAMS: u64 = 30;

/// The same for its first frames. On less, a few copied key frames would hold up the calls that are there.
const LEAST_FOR_FIRST_FRAMES: u64 = 10;

/// On a primary with this much delay, a packet that went to a dead relay is replayed too late: its silence is known a round
/// trip later. So the first frames, without which there is no picture, are copied on thinner links too.
const LONG_PATH: Span = Span::from_millis(80);

/// A party begins to send within this long of its admission. Its first frames then take the path's delay to cross it.
const FIRST_FRAME: Span = Span::from_millis(60);

/// For a leg that has just been `granted` its route.
pub fn begin(cx: &mut Context, Reservation { route, video, .. }: Reservation) -> StartupCopies {
    let Context { now, view, edge_state, .. } = cx;
    let may_copy =
        view.policy.protection == Protection::Mixed && edge_state.next_startup_copies < *now + SAVED;
    let Some(backup) = route.backup.filter(|_| may_copy) else { return StartupCopies::default() };
    let links = backup.links().map(|(from, to)| view.directory.capacity(from, to) / view.lanes());
    let least = links.fold(view.rate, Ord::min);
    let carries = |streams| video.is_some() && least >= video.wire_rate() * streams;
    let is_wide = carries(LEAST_STREAMS);
    edge_state.next_startup_copies =
        edge_state.next_startup_copies.max(*now) + if is_wide { BETWEEN_VIDEO } else { BETWEEN_AUDIO };
    let delay: Span = route.primary.links().map(|(from, to)| view.table.said(from, to).delay()).sum();
    let of_video = match is_wide {
        true => LASTS,
        false if delay >= LONG_PATH && carries(LEAST_FOR_FIRST_FRAMES) => FIRST_FRAME + delay,
        false => Span::ZERO,
    };
    StartupCopies { audio_until: *now + LASTS, video_until: *now + of_video }
}
