//! Copies of video on the backup path, for a call whose primary has a hop that is too long for repair.
//!
//! The sender learns of a cut in its own direction only after the hop's RTT, and its replay then takes the backup's
//! extra time. Nothing that is done after the cut can shorten that gap, so this is 1+1 protection: each packet is sent
//! on both paths. It about triples the call's bytes between sites. The copies are best effort, and each gateway passes
//! on only those for which it has room (`forward/links/spare.rs`).
//!
//! See `journal/decisions/failover/video-on-a-link-too-long-for-repair.md`.

use forward::VideoCopies;
use routing::Trip;

use super::Context;
use super::route_state::RouteState;

/// Whether a leg copies its video onto its backup.
pub fn are_wanted(cx: &mut Context, route_state: &RouteState, trip: Trip) -> bool {
    let (planner, route) = (cx.view.planner(), route_state.route);
    // The gap that would be heard in audio would be seen in video.
    let is_exposed = route_state.is_audio_doubled && route_state.video.is_some();
    let would_help = |backup| planner.may_step(&route.primary, &backup) && !planner.is_late(trip, &backup);
    is_exposed
        && route.backup.is_some_and(would_help)
        && match cx.view.policy.video_copies {
            VideoCopies::Never => false,
            VideoCopies::LastResort => {
                let paths = cx.edge_state.short_hops.get(planner.table, || planner.short_hops(trip.from));
                !paths.path_to(trip.to).is_some_and(|path| planner.is_quick_enough(&path))
            }
            VideoCopies::LongHops => true,
        }
}
