//! Which part of the way made one direction of a call unusable.
//!
//! Each direction is measured at three points. Harm that is first seen at the sender's edge was done by its last mile,
//! at the receiver's edge by the overlay, and at the receiver by that party's last mile.

use serde::{Deserialize, Serialize};
use wire::reception::{AUDIBLE_GAP_MS, Reception, TOLERABLE_LOSS, Tally};
use wire::{Party, STALL, Span};

use super::merge::LegTotals;
use super::overlay;
use crate::{Cause, Downlink, Ending, Media, PartyRecord, Reported, Unmeasured};

/// How many packets of audio an edge may have sent since its party last counted: those of a second.
const UNDER_WAY: u64 = 50;

/// What made media unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Blame {
    /// A relay or a link.
    Overlay,
    /// This party's own network or device.
    LastMile(Party),
    /// What was measured does not tell whether there was harm, or whose it was.
    Unknown,
}

/// What the `receiver` got at each point, and the verdict on that.
pub(super) fn judge(receiver: LegTotals, sender: Option<&LegTotals>) -> PartyRecord {
    let (last, mut at_party) = (receiver.last, receiver.at_party);
    let (mut at_far_edge, mut at_edge) = (sender.map(|it| it.media.from_party), receiver.media.for_party);
    note_silences((&receiver, sender), [at_far_edge.as_mut(), Some(&mut at_edge), at_party.as_mut()]);
    let lost_between_edges = sender.zip(at_far_edge.as_mut()).map_or(0, |(sender, at_far_edge)| {
        note_loss_between_edges(sender, &mut at_far_edge.video, at_edge.video);
        note_loss_between_edges(sender, &mut at_far_edge.audio, at_edge.audio)
    });
    let at_party = at_party.map(|it| it.then(receiver.lost_while_down));

    // The least, the likeliest and the most harm. They differ only where a stock client's edge has failed.
    let is_stock = at_party.is_none();
    let is_estimate = is_stock && receiver.has_lost_edge;
    // The failed edge's last counts are missing, but what never came to the sender's edge did not come to it either.
    if let Some(sent) = at_far_edge.filter(|_| is_estimate && sender.is_some_and(|it| !it.has_changed_edge)) {
        at_edge.audio.lost = at_edge.audio.lost.max(sent.audio.lost);
    }
    // A call may have ended during the failover, and the time after its end is no loss.
    let has_ended_soon = last.cause == Cause::EdgeFailed && packets(last.carried.for_party) < UNDER_WAY;
    let estimates = match is_estimate {
        true => receiver.failovers.applied(at_edge, receiver.pace_of(sender), has_ended_soon),
        false => [at_edge; 3],
    };
    let [least, blame, most] = estimates.map(|it| blame_of((&receiver, sender), at_far_edge, it, at_party));
    let (at_edge, (downlink, reported, is_covered)) =
        (estimates[1], weigh_downlink((&receiver, sender), estimates[1]));
    let blame = if least.is_some() == most.is_some() { blame } else { Some(Blame::Unknown) };
    let of_handshakes = blame_for_handshakes(blame, &receiver, sender, lost_between_edges);
    let blame = match (of_handshakes.or(blame), downlink) {
        // A failing edge misses echoes too.
        (None | Some(Blame::Unknown), Downlink::Unusable) if receiver.has_lost_edge => Some(Blame::Unknown),
        (None | Some(Blame::Unknown), Downlink::Unusable) => Some(Blame::LastMile(last.party)),
        (None, Downlink::InDoubt) => Some(Blame::Unknown),
        (blame, _) => blame,
    };
    // A party's word can move the blame only to itself.
    let has_most_harm = !receiver.has_lost_edge && reported.is_some_and(|it| it.has_most_harm(at_edge));
    let blame = match blame {
        Some(_) if has_most_harm && downlink == Downlink::Unusable => Some(Blame::LastMile(last.party)),
        blame => blame,
    };
    let blame =
        doubt_beside_failed_edges(blame, (&receiver, sender), receiver.in_full(at_edge, at_far_edge).audio);
    let unmeasured = [
        (is_stock && !is_covered).then_some(Unmeasured::Downlink),
        is_estimate.then_some(Unmeasured::Failover),
        of_handshakes.filter(|_| blame == Some(Blame::Unknown)).map(|_| Unmeasured::Handshake),
    ];
    PartyRecord {
        party: last.party,
        user: receiver.user.cloned(),
        ending: if last.is_provisional && !last.ending.is_final() { Ending::Idle } else { last.ending },
        placements: receiver.placements,
        moves: receiver.moves,
        round_trips: receiver.round_trips,
        at_far_edge,
        at_edge,
        at_party,
        reported,
        echoes: receiver.media.echoes,
        not_measured: unmeasured.into_iter().flatten().collect(),
        blame,
    }
}

/// Adds the gaps that no meter saw both ends of to what came to the three `points`: the sender's absence, and a final silence.
fn note_silences(
    (receiver, sender): (&LegTotals, Option<&LegTotals>),
    mut points: [Option<&mut Reception>; 3],
) {
    let mut note = |range: std::ops::Range<usize>, gap: Span| {
        points[range].iter_mut().flatten().for_each(|it| it.audio.note_gap(gap))
    };
    let (last, sender_ending) = (receiver.last, sender.map(|it| it.last.ending));
    let ms = |ms: u32| Span::from_millis(ms.into());
    note(0..3, sender.map_or(Span::ZERO, |it| it.absence));
    if let Some(stranded) = sender.filter(|_| sender_ending == Some(Ending::Stranded)) {
        note(1..2, ms(stranded.last.carried.for_party.audio.worst_gap_ms));
    }

    // What the party missed at the end is no gap at its edge if the sender had paused, or had left. And an edge that did not
    // hear the party either has measured nothing of that time.
    let (missed, silence) = (ms(last.missed_ms), ms(last.missed_at_edge_ms));
    let senders_pause = sender.map_or(Span::ZERO, |it| it.idle_at(last.ended));
    let unheard = ms(receiver.media.from_party.audio.worst_gap_ms);
    if silence > senders_pause.max(unheard) || sender_ending == Some(Ending::Moved) {
        note(1..2, silence);
    } else if sender_ending == Some(Ending::Vanished) {
        note(0..2, silence);
    }
    if sender_ending != Some(Ending::Denied) || missed > senders_pause {
        note(2..3, missed);
    }
}

/// What replaces a `blame` of the `sender`, if that only stopped for new handshakes. A browser makes one when the other page
/// is reloaded. That page is blamed only if its reports or its new streams show that too, since any sender can send a handshake.
fn blame_for_handshakes(
    blame: Option<Blame>,
    receiver: &LegTotals,
    sender: Option<&LegTotals>,
    lost_between_edges: u32,
) -> Option<Blame> {
    sender.filter(|it| it.is_harmed_only_by_handshakes && blame == Some(Blame::LastMile(it.last.party)))?;
    // No edge sees an outage in which the sender goes from one to another, so that may be the cause instead.
    let is_reloads =
        (receiver.has_restarted || receiver.reports.has_reloaded()) && lost_between_edges <= TOLERABLE_LOSS;
    Some(if is_reloads { Blame::LastMile(receiver.last.party) } else { Blame::Unknown })
}

/// The verdict on the downlink of a stock `receiver`; its own counts, as far as they can be believed; and whether those cover the call.
fn weigh_downlink(
    (receiver, sender): (&LegTotals, Option<&LegTotals>),
    at_edge: Reception,
) -> (Downlink, Option<Reported>, bool) {
    let mut media = Media { for_party: at_edge, ..receiver.media };
    // An outage of its uplink in which it changed edge shows only at the other party's edge.
    let heard_as =
        sender.filter(|_| receiver.has_changed_edge).map_or(0, |it| it.media.for_party.audio.worst_gap_ms);
    media.from_party.audio.note_gap(Span::from_millis(heard_as.into()));
    let Some(said) = receiver.reports.total() else { return (media.downlink(), None, false) };
    if receiver.has_lost_edge {
        // That edge's last counts are missing, so the loss beyond them may be anyone's.
        let downlink = media.downlink().max(said.downlink(at_edge).min(Downlink::InDoubt));
        return (downlink, Some(said), said.covers(receiver.in_full(at_edge, None)));
    }
    let reported = said.within(at_edge);
    let is_covered = reported.covers(at_edge);
    let by_challenges = if is_covered { media.downlink_in_time() } else { media.downlink() };
    (by_challenges.max(reported.downlink(at_edge)), Some(reported), is_covered)
}

/// The `blame`, unless a failed edge can have hidden harm, or done what a last mile seems to have.
fn doubt_beside_failed_edges(
    blame: Option<Blame>,
    (receiver, sender): (&LegTotals, Option<&LegTotals>),
    at_edge: Tally,
) -> Option<Blame> {
    let hidden = if receiver.at_party.is_none() { receiver.lost_by_failing_edges } else { 0 };
    let is_in_doubt = match blame {
        // Such an edge loses about as much on the way down. Twice that allows for chance.
        None => {
            hidden > 0
                && at_edge.lost.saturating_add(hidden.saturating_add(1).saturating_mul(2))
                    >= at_edge.least_unusable_loss()
        }
        // It went on delivering for longer than its standby heard it.
        Some(Blame::Overlay) => hidden > 0,
        Some(Blame::LastMile(party)) => {
            sender.filter(|it| it.last.party == party && it.at_party.is_none()).is_some_and(|it| {
                // While it sends to two edges by turns, each takes the other's packets for lost.
                let sent = it.media.from_party.audio;
                let is_split = sent.lost / 2 > at_edge.lost
                    && sent.worst_gap_ms < AUDIBLE_GAP_MS
                    && it.absence == Span::ZERO;
                it.has_lost_edge || it.has_changed_edge && is_split
            })
        }
        Some(_) => false,
    };
    if is_in_doubt { Some(Blame::Unknown) } else { blame }
}

/// What made the media for the `receiver` unusable, if it was, by what came to each point.
fn blame_of(
    (receiver, sender): (&LegTotals, Option<&LegTotals>),
    at_far_edge: Option<Reception>,
    at_edge: Reception,
    at_party: Option<Reception>,
) -> Option<Blame> {
    let all_arrived = Some(at_edge).filter(|_| !receiver.has_lost_edge);
    let all_sent =
        at_far_edge.filter(|_| sender.is_some_and(|it| !it.has_lost_edge && it.last.ending.is_final()));
    let at_senders =
        sender.zip(at_far_edge).map(|(sender, at_far_edge)| sender.in_full(at_far_edge, all_arrived));
    let mut at_receivers = receiver.in_full(at_edge, all_sent);
    // Time does not show how much video a failed edge had received, but the sender's edge has counted it.
    if let Some(sent) = at_far_edge.filter(|_| receiver.has_lost_edge) {
        let video = &mut at_receivers.video;
        video.received = video.received.max(sent.video.received.saturating_sub(video.lost));
    }
    let blame = worst_part(receiver, at_senders.unwrap_or_default(), at_receivers, at_party);
    // Without the sender's stretch, only a failure tells the overlay's harm from that of the sender's last mile.
    let is_measured = sender.zip(at_far_edge).map_or(receiver.is_hit, |(sender, at_far_edge)| {
        overlay::is_measured((receiver, sender), [at_far_edge, at_receivers], at_party)
    });
    // A browser holds its media while the other page is away, and then sends it faster than its edge allows.
    let was_held = receiver.has_restarted && !receiver.is_hit && sender.is_some_and(|it| !it.is_hit);
    match blame {
        Some(Blame::Overlay) if was_held => Some(Blame::LastMile(receiver.last.party)),
        Some(Blame::Overlay) if !is_measured => Some(Blame::Unknown),
        blame => blame,
    }
}

/// Adds what the `sender` lost on its last mile as it changed edge, which neither edge saw both ends of. The receiver's edge
/// did, so those are the packets that it accounts for and the sender's edges do not. Returns how many.
fn note_loss_between_edges(sender: &LegTotals, at_far_edge: &mut Tally, at_edge: Tally) -> u32 {
    // If more arrived than the sender's edges passed on, some of their counts are missing.
    let is_counted = at_far_edge.received.saturating_add(TOLERABLE_LOSS) >= at_edge.received;
    let lost_later = at_edge.lost.saturating_sub(at_far_edge.lost);
    let unseen = lost_later.saturating_sub(at_far_edge.received.saturating_sub(at_edge.received));
    if sender.has_changed_edge && !sender.has_lost_edge && is_counted && unseen > 0 {
        at_far_edge.lost += unseen;
        let gap_ms = unseen.saturating_add(1).saturating_mul(sender.packet_ms).min(at_edge.worst_gap_ms);
        at_far_edge.worst_gap_ms = at_far_edge.worst_gap_ms.max(gap_ms);
        return unseen;
    }
    0
}

/// The `party`, which is not said to have had a usable call if its video may have frozen.
pub(super) fn doubt_freeze(mut party: PartyRecord) -> PartyRecord {
    if party.blame.is_none() && party.received().possible_freeze_ms.is_some() {
        party.blame = Some(Blame::Unknown);
        party.not_measured.push(Unmeasured::Freeze);
    }
    party
}

/// Whether the overlay silenced the party until the call ended.
pub(super) fn was_silenced(receiver: &LegTotals, record: &PartyRecord) -> bool {
    Span::from_millis(receiver.last.missed_at_edge_ms.into()) >= STALL && record.blame == Some(Blame::Overlay)
}

/// How many packets of audio a meter has accounted for.
pub(super) fn packets(reception: Reception) -> u64 {
    u64::from(reception.audio.received) + u64::from(reception.audio.lost)
}

/// The part of the way that added the most harm, if what the `receiver` got was unusable.
fn worst_part(
    receiver: &LegTotals,
    at_far_edge: Reception,
    at_edge: Reception,
    at_party: Option<Reception>,
) -> Option<Blame> {
    let party = receiver.last.party;
    let mut in_all = at_party.unwrap_or(at_edge.then(receiver.lost_while_down)).harm();
    let while_down = receiver.lost_while_down.audio.worst_gap_ms as f32 / AUDIBLE_GAP_MS as f32;
    // A party that has restarted knows nothing of what it missed before.
    if at_party.is_some_and(|it| packets(it) + UNDER_WAY < packets(receiver.media.for_party)) {
        in_all = in_all.max(at_edge.harm());
    }
    // No edge sees the silence between a failed edge and its successor, so the last mile is not blamed for that.
    let at_edge =
        if receiver.has_lost_edge && while_down < 1.0 { in_all } else { at_edge.harm().min(in_all) };
    let at_far_edge = at_far_edge.harm().min(at_edge);
    let added = [
        (at_far_edge, Blame::LastMile(party.other())),
        (in_all - at_edge, Blame::LastMile(party)),
        (at_edge - at_far_edge, Blame::Overlay),
    ];
    added.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, blame)| blame).filter(|_| in_all >= 1.0)
}
