//! Whether harm that no last mile's meter saw was measured in the overlay.
//!
//! While two edges watch a stream throughout, what it loses between them is the overlay's. But a party's meters are
//! incomplete once it has changed edge, and they then miss the harm on its last mile too.

use wire::reception::{PACKET_MS, Reception, TOLERABLE_LOSS, Tally};

use super::merge::LegTotals;
use crate::Ending;

/// The gaps of one failover in its two directions differ by the path's round trip, and by at most this much more.
const MARGIN_MS: u32 = 150;

/// A gap in video may be longer than the same gap in audio by one slow frame.
const FRAME_MS: u32 = 100;

/// Whether the overlay is known to have harmed the media from the `sender`, given what came to each point.
pub(super) fn is_measured(
    (receiver, sender): (&LegTotals, &LegTotals),
    [at_far_edge, at_edge]: [Reception; 2],
    at_party: Option<Reception>,
) -> bool {
    let is_seen = !receiver.has_lost_edge || at_edge.harm() >= (2.0 * at_far_edge.harm()).max(1.0);
    let was_watched = is_seen && !sender.has_changed_edge && sender.last.ending != Ending::Moved;
    let was_counted = !receiver.has_lost_edge
        && [(at_far_edge.audio, at_edge.audio), (at_far_edge.video, at_edge.video)]
            .into_iter()
            .any(went_in_and_not_out);
    let is_stranded = [receiver, sender].iter().any(|it| it.last.ending == Ending::Stranded);
    let Reception { audio: mut received, video, .. } = at_party.unwrap_or(at_edge);
    received.worst_gap_ms = received.worst_gap_ms.max(video.worst_gap_ms.saturating_sub(FRAME_MS));
    was_watched
        || was_counted
        || is_stranded
        || stopped_both_ways((receiver, sender), at_far_edge.audio, received)
}

/// Whether most of what a stream lacked at its receiver's edges had come to its sender's, or was delayed after those.
fn went_in_and_not_out((before, after): (Tally, Tally)) -> bool {
    let (added, dropped) =
        (after.lost.saturating_sub(before.lost), before.received.saturating_sub(after.received));
    added > TOLERABLE_LOSS && dropped >= added / 2
        || after.slow.saturating_sub(before.slow) > after.received / 100
}

/// Whether the harm in what was `received` is no more than the overlay did the other way. A failed edge stops both.
fn stopped_both_ways((receiver, sender): (&LegTotals, &LegTotals), sent: Tally, received: Tally) -> bool {
    let (back_in, back_out) =
        (receiver.media.from_party.audio, sender.at_party.unwrap_or(sender.media.for_party).audio);
    let is_last_miles = back_in.worst_gap_ms.max(receiver.absence.as_millis_f64() as u32)
        >= back_out.worst_gap_ms.saturating_sub(PACKET_MS);
    let gap_ms = (if is_last_miles { 0 } else { back_out.worst_gap_ms })
        .max(receiver.failovers.gap_ms)
        .max(sender.failovers.gap_ms)
        .saturating_add(receiver.round_trips.map_or(0, |it| it.overlay_ms))
        .saturating_add(MARGIN_MS);
    let lost = (gap_ms / PACKET_MS).max(back_out.lost.saturating_sub(back_in.lost).saturating_mul(2));
    (receiver.has_lost_edge || sender.has_lost_edge)
        && received.worst_gap_ms <= gap_ms
        && received.lost.saturating_sub(sent.lost) <= lost.saturating_add(TOLERABLE_LOSS)
}
