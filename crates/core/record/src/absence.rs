//! The time for which a party was away. It numbers its packets anew when it is back, so no meter finds any of them lost.

use wire::Span;

use super::merge::LegTotals;
use crate::{Cause, Ending, Stretch};

/// An edge waits 20 s for a party. A shorter absence that goes by two dates is a move, and two clocks' error.
const ABSENT_S: u64 = 10;

/// A muted Opus sender sends a packet every 400 ms.
const PAUSE_MS: u32 = 500;

/// The longest time between two of a party's `stretches` for which a sound edge did not hear it.
pub(super) fn between_stretches(stretches: &[&Stretch]) -> Span {
    stretches.windows(2).filter_map(|it| between(it[0], it[1])).max().unwrap_or_default()
}

fn between(before: &Stretch, after: &Stretch) -> Option<Span> {
    if before.written_by.is_some() || after.cause == Cause::EdgeFailed || is_redial(before, after) {
        return None;
    }
    let by_dates = after.began.saturating_sub(before.left()).min(u32::MAX.into());
    let was_sending = before.idle_ms.is_some_and(|it| it <= before.gone_ms.saturating_add(PAUSE_MS));
    let has_restarted = before.ending == Ending::Moved && before.epoch.incarnation != after.epoch.incarnation;
    match has_restarted && was_sending {
        // Its new run has ended the old one's stretch.
        true if before.ended.abs_diff(after.began) <= 1 => Some(Span::from_millis(before.gone_ms.into())),
        is_away => ((is_away || before.ending == Ending::Vanished) && by_dates >= ABSENT_S)
            .then(|| Span::from_secs(by_dates)),
    }
}

/// Whether both parties had left, and this one came back with a new credential. A bare WebRTC client hangs up by falling silent.
fn is_redial(before: &Stretch, after: &Stretch) -> bool {
    before.is_far_silent && before.at_party.is_none() && before.expires != after.expires
}

/// Adds the silence that either edge saw before each WebRTC party's new streams. A page that stays may need a new
/// connection when the other is reloaded, so of two that began again it was the one that fell silent first that was away.
pub(super) fn note_restarts<'a>(a: &mut LegTotals<'a>, b: &mut LegTotals<'a>) {
    let silence = |own: &LegTotals, far: &LegTotals| {
        Span::from_millis(own.restarts_ms[0].max(far.restarts_ms[1]).into())
    };
    let silences = [silence(a, b), silence(b, a)];
    for (leg, [own, others]) in [(a, silences), (b, [silences[1], silences[0]])] {
        leg.has_restarted = own > others || own > Span::ZERO && leg.reports.has_reloaded();
        leg.is_harmed_only_by_handshakes =
            leg.is_sound && !leg.has_restarted && (leg.is_harmed_only_by_handshakes || own > Span::ZERO);
        leg.absence = leg.absence.max(own);
        if leg.has_restarted {
            leg.lost_while_down.audio.note_gap(own);
        }
    }
}
