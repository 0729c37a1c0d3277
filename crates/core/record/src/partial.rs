//! The verdict on a call that may go on, or that lacks a stretch.
//!
//! Loss and delay are shares of the whole call, so a part of it proves neither. A gap makes a call unusable for good, but
//! an edge that was paused or cut off sees one where the party, at its next edge, had none.

use wire::reception::{AUDIBLE_GAP_MS, TOLERABLE_LOSS};

use super::blame::packets;
use crate::{Blame, CallRecord, Ending, PartyRecord};

/// The `record`, less each verdict that what is not yet known could change.
pub(super) fn doubt_what_is_partial(mut record: CallRecord) -> CallRecord {
    // If both servers of a silent call have died, it may have gone on.
    let may_go_on = record.parties.iter().all(|it| !it.ending.is_final());
    let mut is_partial = may_go_on || record.parties.len() < 2;
    for party in record.parties.iter_mut().filter(|it| may_go_on || lacks_a_stretch(it)) {
        is_partial = true;
        if party.blame.is_some() && !has_surely_had_a_gap(party) {
            party.blame = Some(Blame::Unknown);
        }
    }
    let doubt = is_partial.then_some(Blame::Unknown);
    CallRecord { blame: record.parties.iter().filter_map(|it| it.blame).chain(doubt).min(), ..record }
}

/// Whether media may have come to the `party` after its last stretch.
fn lacks_a_stretch(party: &PartyRecord) -> bool {
    let is_more = |sent| packets(sent) > packets(party.at_edge) + u64::from(TOLERABLE_LOSS);
    let went_on = party.ending == Ending::Moved && party.blame.is_some();
    went_on || !party.ending.is_final() && party.at_far_edge.is_some_and(is_more)
}

/// By its own count, or by that of a TURN server, which it can't have left.
fn has_surely_had_a_gap(party: &PartyRecord) -> bool {
    let counted = party.at_party.or((party.ending == Ending::Idle).then_some(party.at_edge));
    counted.is_some_and(|it| it.audio.worst_gap_ms >= AUDIBLE_GAP_MS)
}
