//! From stretches to records. The result depends only on the set of stretches, and not on their order or on repeats.
//!
//! Each stretch has its ticket's totals, so one that is missing costs only what came after its edge's last ticket.

use std::collections::BTreeMap;

use wire::reception::{PACKET_MS, Reception, TOLERABLE_LOSS, Tally};
use wire::{Party, Span};

use super::absence;
use super::blame::{doubt_freeze, judge, packets, was_silenced};
use super::failover::Pace;
use super::length::{Length, ROUNDING_MS};
use super::partial::doubt_what_is_partial;
use super::{CallRecord, Cause, Failovers, Media, Placement, RoundTrips, Stretch, Unheard};
use crate::{ClientReports, Ending};

/// A name that has had no leg for this many seconds is another call's when it comes again. No ticket lasts longer.
pub(super) const ANOTHER_CALL_S: u64 = 300;

/// The record of each call that has a stretch among these, by identifier and then by time.
pub fn merge<'a>(stretches: impl IntoIterator<Item = &'a Stretch>) -> Vec<CallRecord> {
    let mut stretches = Vec::from_iter(stretches);
    stretches.sort_by_key(|it| (&it.call, it.admitted));
    let mut calls: Vec<(u64, Vec<&Stretch>)> = Vec::new();
    for stretch in stretches {
        match calls.last_mut() {
            Some((ended, call))
                if call[0].call == stretch.call
                    && stretch.admitted <= ended.saturating_add(ANOTHER_CALL_S) =>
            {
                *ended = stretch.ended.max(*ended);
                call.push(stretch);
            }
            _ => calls.push((stretch.ended, vec![stretch])),
        }
    }
    calls.iter().map(|(_, call)| doubt_what_is_partial(record_of(call))).collect()
}

/// The record of one call, which has at least one stretch.
pub(super) fn record_of(stretches: &[&Stretch]) -> CallRecord {
    let began = stretches.iter().map(|it| it.admitted).min().unwrap_or_default();
    let mut legs = [Party::A, Party::B].map(|party| LegTotals::of(&in_order(stretches, party), began));
    if let [Some(only), None] | [None, Some(only)] = &mut legs {
        only.is_hit |= stretches.iter().any(|it| it.may_be_far_failover);
    }
    if let [Some(a), Some(b)] = &mut legs {
        absence::note_restarts(a, b);
    }
    let [a, b] = legs;
    let directions = [(&a, &b), (&b, &a)].into_iter();
    let (legs, parties): (Vec<_>, Vec<_>) = directions
        .filter_map(|(own, other)| {
            own.as_ref().map(|own| (own, doubt_freeze(judge(own.clone(), other.as_ref()))))
        })
        .unzip();
    let (seconds, is_length_by_dates) = seconds(&legs, began);
    CallRecord {
        call: stretches[0].call.clone(),
        began,
        seconds,
        is_length_by_dates,
        is_complete: legs.iter().filter(|it| it.last.ending.is_final()).count() == 2,
        is_hit: legs.iter().zip(&parties).any(|(leg, party)| leg.is_hit || was_silenced(leg, party)),
        blame: parties.iter().filter_map(|party| party.blame).min(),
        deadline: stretches.iter().map(|it| it.deadline).max().unwrap_or_default(),
        parties,
    }
}

/// From when a call `began` until the first of its `legs` had left for good, and whether that goes by two relays' dates.
fn seconds(legs: &[&LegTotals], began: u64) -> (u64, bool) {
    let later = |it: &&LegTotals| it.last.admitted.saturating_sub(began);
    let until = |it: &&LegTotals| later(it).saturating_add(it.length.seconds);
    let is_by_dates =
        |it: &&LegTotals| later(it) > ROUNDING_MS / 1_000 || !it.length.is_sure && it.has_changed_edge;
    // A hang-up ends both legs at once, so the one that is better known serves for both.
    if let [a, b] = legs
        && a.length.is_sure != b.length.is_sure
        && legs.iter().all(|it| it.last.ending == Ending::HungUp && it.admissions == 1)
    {
        return (if a.length.is_sure { a } else { b }.length.seconds, false);
    }
    let finals = legs.iter().filter(|it| it.last.ending.is_final());
    (
        finals.map(until).min().or(legs.iter().map(until).max()).unwrap_or_default(),
        legs.iter().any(is_by_dates),
    )
}

/// The stretches of one `party` that tell something new, earliest first.
fn in_order<'a>(stretches: &[&'a Stretch], party: Party) -> Vec<&'a Stretch> {
    let mut stretches = Vec::from_iter(stretches.iter().copied().filter(|it| it.party == party));
    let all = stretches.clone();
    let progress = |it: &Stretch| (!it.is_provisional, it.timing.map(|it| it.lasted_ms));
    let replaces = |new: &Stretch, old: &Stretch| {
        (new.epoch.incarnation, &new.edge) == (old.epoch.incarnation, &old.edge)
            && progress(new) > progress(old)
    };
    stretches.retain(|old| !old.is_provisional || !all.iter().any(|new| replaces(new, old)));
    // Only the time orders two incarnations.
    let mut spans = BTreeMap::new();
    for Stretch { epoch, began, ended, ending, .. } in &stretches {
        let end = (*ended, ending.is_final());
        let (first, last) = spans.entry(epoch.incarnation).or_insert((*began, end));
        (*first, *last) = (*began.min(first), end.max(*last));
    }
    // One that was left as another began comes before it, though dates in whole seconds may say that it began later.
    let beginnings = Vec::from_iter(spans.values().map(|&(began, _)| began));
    for (began, (ended, _)) in spans.values_mut().filter(|(_, (_, is_final))| !is_final) {
        *began = beginnings.iter().copied().filter(|it| ended.abs_diff(*it) <= 1).fold(*began, u64::min);
    }
    let name = |it: &'a Stretch| {
        let wire::access::Epoch { incarnation, moves } = it.epoch;
        (it.admitted, spans[&incarnation], incarnation, moves, &it.written_by, it.began, &it.edge)
    };
    stretches.sort_by_key(|&it| (name(it), it.ended, it.ending as u8));
    stretches.dedup();
    stretches.dedup_by(|next, before| {
        let is_same = (next.admitted, next.epoch.incarnation) == (before.admitted, before.epoch.incarnation);
        // A party that has hung up may change edge while it settles its messages.
        let has_ended = matches!(before.ending, Ending::HungUp | Ending::Denied);
        let is_known = next.written_by.is_some() && next.edge == before.edge && before.ending.is_final();
        is_same && (has_ended && packets(next.carried.from_party) == 0 || is_known)
    });
    stretches
}

/// All the stretches of one party, added up.
#[derive(Clone)]
pub(super) struct LegTotals<'a> {
    /// The stretch in which it was last there.
    pub last: &'a Stretch,
    pub user: Option<&'a String>,
    pub round_trips: Option<RoundTrips>,
    pub media: Media,
    pub at_party: Option<Reception>,
    pub reports: ClientReports,
    /// What it sent was usable at its edges, but for the time around new handshakes.
    pub is_sound: bool,
    /// That is so, and it made one for the other party's sake, as far as is known.
    pub is_harmed_only_by_handshakes: bool,
    /// What came for it between a crash and its next run.
    pub lost_while_down: Reception,
    /// The time between two packets of its audio.
    pub packet_ms: u32,
    pub has_changed_edge: bool,
    /// The longest time for which it was away, or making a new connection.
    pub absence: Span,
    /// See [`Stretch::restarts_ms`].
    pub restarts_ms: [u32; 2],
    /// It is a WebRTC party, and was the first of the two to stop and begin again.
    pub has_restarted: bool,
    /// How often it was admitted, and the length of the admission in which it was last there.
    admissions: usize,
    length: Length,
    pub failovers: Failovers,
    /// Whether it paused its audio, if an edge saw all of that.
    has_paused: Option<bool>,
    /// The other party's audio was seen to pause.
    has_far_paused: bool,
    pub is_hit: bool,
    pub has_lost_edge: bool,
    /// Its packets of audio that edges lost before it left them for a failure.
    pub lost_by_failing_edges: u32,
    pub placements: Vec<Placement>,
    pub moves: u32,
}

impl<'a> LegTotals<'a> {
    /// Of these `stretches`, which are in order, in a call that `began` then.
    fn of(stretches: &[&'a Stretch], began: u64) -> Option<Self> {
        let admissions = || stretches.chunk_by(|a, b| a.admitted == b.admitted);
        let ends = || admissions().filter_map(|it| it.last().copied());
        let placements = |end: &'a Stretch| {
            let later = move |it: &Placement| it.after_s.saturating_add(end.admitted.saturating_sub(began));
            end.placements.iter().map(move |it| Placement { after_s: later(it), ..it.clone() })
        };
        let absence = absence::between_stretches(stretches);
        let accounts = admissions().filter_map(|it| it.iter().rev().find_map(|it| it.at_party));
        let latest = admissions().max_by_key(|it| it.last().map(|it| it.left()))?;
        let is_whole = matches!(stretches, [only] if only.cause == Cause::Admitted && only.timing.is_some() && only.written_by.is_none());
        let left_for_failure = stretches.windows(2).filter(|it| it[1].cause == Cause::EdgeFailed);
        let has_paused = stretches.iter().any(|it| it.has_paused);
        let sent = stretches.iter().map(|it| it.besides_handshakes.unwrap_or(it.carried.from_party));
        let is_sound = absence == Span::ZERO && sent.fold(Reception::default(), Reception::then).harm() < 1.0;
        Some(Self {
            last: latest.last()?,
            user: stretches.iter().rev().find_map(|it| it.user.as_ref()),
            round_trips: RoundTrips::over(stretches),
            media: admissions().map(media_of).fold(Media::default(), Media::then),
            at_party: accounts.reduce(Reception::then),
            reports: ClientReports::merged(stretches.iter().map(|it| &it.reports)),
            is_sound,
            is_harmed_only_by_handshakes: is_sound
                && stretches.iter().any(|it| it.besides_handshakes.is_some()),
            lost_while_down: lost_while_down(stretches),
            packet_ms: stretches.iter().filter_map(|it| it.packet_ms).fold(PACKET_MS, u32::max),
            has_changed_edge: stretches.iter().any(|it| it.cause.is_of_edge()),
            absence,
            restarts_ms: [0, 1]
                .map(|way| stretches.iter().filter_map(|it| Some(it.restarts_ms?[way])).max().unwrap_or(0)),
            has_restarted: false,
            admissions: admissions().count(),
            length: Length::of(latest),
            failovers: ends().filter_map(|it| it.failovers).fold(Failovers::default(), Failovers::then),
            has_paused: (has_paused || is_whole).then_some(has_paused),
            has_far_paused: stretches.iter().any(|it| it.has_far_paused),
            is_hit: stretches.iter().any(|it| it.is_hit),
            has_lost_edge: stretches.iter().any(|it| it.has_lost_edge && !is_vain_bid(it)),
            lost_by_failing_edges: left_for_failure
                .fold(0, |sum, it| sum.saturating_add(it[0].carried.from_party.audio.lost)),
            placements: ends().flat_map(placements).collect(),
            moves: ends().map(|it| it.moves).reduce(|a, b| a.saturating_add(b).saturating_add(1))?,
        })
    }

    /// What was `measured` at its edges, with the audio that a failed one had received since its last ticket. Without that,
    /// a few lost packets would be too large a share. No more were sent than were `counted` at another point, if any has them all.
    pub fn in_full(&self, mut measured: Reception, counted: Option<Reception>) -> Reception {
        let seconds = self.length.seconds.min(u16::MAX.into()) as u32;
        if self.has_lost_edge {
            let sent = u64::from(seconds * (1_000 / PACKET_MS)).min(counted.map_or(u64::MAX, packets));
            let expected = (sent as u32).saturating_sub(measured.audio.lost);
            measured.audio.received = measured.audio.received.max(expected);
        }
        measured
    }

    /// What is known of the audio that the `sender` sent to this party.
    pub fn pace_of(&self, sender: Option<&Self>) -> Pace {
        match sender.and_then(|it| Some((it.has_paused?, it.media.from_party.audio))) {
            Some((false, audio)) => Pace::Steady(audio.received.saturating_add(audio.lost)),
            None if !self.has_far_paused => Pace::Unknown,
            _ => Pace::Pausing,
        }
    }

    /// The longest for which the party may have sent nothing, at that second since 1970.
    pub fn idle_at(&self, time: u64) -> Span {
        let idle = u64::from(self.last.idle_ms.unwrap_or(u32::MAX));
        let ms = |seconds: u64| seconds.min(u32::MAX.into()) * 1_000;
        Span::from_millis((idle + ms(time) + 1_000).saturating_sub(ms(self.last.ended)))
    }
}

/// Whether a `stretch` is only an edge's bid for a party that went elsewhere. What it supposed of the last edge is no evidence.
fn is_vain_bid(stretch: &Stretch) -> bool {
    let Media { from_party, for_party, .. } = stretch.carried;
    let is_brief = stretch.timing.is_some_and(|it| it.lasted_ms < 1_000);
    stretch.ending == Ending::Moved
        && is_brief
        && packets(from_party).max(packets(for_party)) <= TOLERABLE_LOSS.into()
}

/// The audio that came between the runs of the party with these `stretches`. A run counts only from its first packet.
fn lost_while_down(stretches: &[&Stretch]) -> Reception {
    let earlier = [None].into_iter().chain(stretches.iter().map(Some));
    let losses = earlier.zip(stretches).filter_map(|(before, it)| {
        let before = before.filter(|before| before.epoch.incarnation != it.epoch.incarnation);
        let Unheard { packets, ms } = it.unheard_before.or_else(|| before?.unheard)?;
        let audio = Tally { lost: packets, worst_gap_ms: ms, ..Tally::default() };
        Some(Reception { audio, ..Reception::default() })
    });
    losses.fold(Reception::default(), Reception::then)
}

/// The media of one admission.
fn media_of(stretches: &[&Stretch]) -> Media {
    let fuller = |known: Reception, ticket: Reception| {
        let mut fuller = if packets(ticket) >= packets(known) { ticket } else { known };
        fuller.audio.worst_gap_ms = known.audio.worst_gap_ms.max(ticket.audio.worst_gap_ms);
        fuller.possible_freeze_ms = known.possible_freeze_ms.max(ticket.possible_freeze_ms);
        fuller
    };
    let (mut total, mut stretches) = (Media::default(), stretches.to_vec());
    let last = stretches.pop();
    stretches.retain(|it| !is_vain_bid(it));
    stretches.extend(last);
    for (index, Stretch { before, carried, .. }) in stretches.iter().enumerate() {
        total.from_party = fuller(total.from_party, before.from_party);
        total.for_party = fuller(total.for_party, before.for_party);
        total.echoes = std::cmp::max_by_key(before.echoes, total.echoes, |it| it.answered);
        // An edge that was paused or cut off went on measuring after its party had left, and took that for loss.
        if stretches.get(index + 1).is_none_or(|next| next.cause != Cause::EdgeFailed) {
            total = total.then(*carried);
        }
    }
    total
}
