//! What has happened to a leg since its admission, for the call's [record].
//!
//! It travels in the ticket, so it outlives any edge, less what happened after that edge's last ticket. `stretch_end`
//! logs it when the edge ceases to carry the leg.

use wire::reception::{Echoes, Meter, PACKET_MS, Packed, Reception};
use wire::{Instant, Leg, Path, RelayId, STALL, Span};

use super::failover_loss::LOSS_COUNTED_AFTER;
use super::route_state::RouteState;
use super::stretch_end::Signs;
use super::{CallLeg, Context, Edge};
use forward::flow::{Access, DownlinkMeter, Flow, Flows};
use forward::parts::Parts;
use record::{Cause, ClientReport, ClientReports, Downlink, History, Media, Move, RoundTripMeter};

/// A ticket holds the first move and the latest few.
const MOVES_KEPT: usize = 5;

/// The least time in which another site takes over a WebRTC party whose edge has died.
const SITE_TAKEOVER: Span = Span::from_millis(300);

/// A caller whose ticket is this old has missed two renewals.
const OUT_OF_TOUCH: Span = Span::from_secs(25);

/// What a caller says of itself in an `Attach`.
pub(super) struct Account {
    pub reception: Option<Packed>,
    pub is_failover: bool,
}

/// The part of a call leg that makes its history.
#[derive(Default)]
pub(super) struct Recorder {
    /// What the ticket said, and the moves since. The meters are added when it is read.
    pub history: History,
    /// Why this edge took the leg.
    pub cause: Cause,
    /// When it did, and how long after the leg's admission that was.
    pub taken: (Instant, Span),
    /// What the party says has reached it. Only the library does.
    pub at_party: Option<Reception>,
    /// What a page says instead.
    pub reports: ClientReports,
    /// Whether the leg was hit, and whether its media was unusable, when it was last reviewed.
    reviewed: [bool; 4],
    /// When the party's failed edge was last heard, until what was lost since then has been counted.
    pub lost_since: Option<Instant>,
    /// The leg has just come from a drained edge.
    has_left_drain: bool,
    /// How a stock party has answered this edge's challenges.
    pub echoes: Echoes,
    pub signs: Signs,
    pub round_trips: RoundTripMeter,
}

impl Recorder {
    pub fn note_account(&mut self, Account { reception, is_failover }: Account) {
        if let Some(Packed(mut account)) = reception {
            // The party counts a final silence as a gap too. Only the other party's stretch shows whether it was one.
            if account.final_silence_ms > 0 && account.audio.worst_gap_ms == account.final_silence_ms {
                account.audio.worst_gap_ms = self.at_party.map_or(0, |it| it.audio.worst_gap_ms);
            }
            self.at_party = Some(account);
        }
        // A caller may notice its edge's failure before the standby does.
        if is_failover {
            self.note_failover();
        }
    }

    pub fn note_echoes(&mut self, now: Instant, echoes: Echoes) {
        self.echoes = self.echoes.then(echoes);
        if echoes.answered > 0 {
            self.signs.note_answer(now);
        }
    }

    /// Notes that the last change of edge was for a failure.
    pub fn note_failover(&mut self) {
        let arrival = self.history.moves.iter_mut().rfind(|it| it.cause.is_of_edge());
        if let Some(arrival) = arrival {
            (arrival.cause, self.history.is_hit, self.history.has_lost_edge) =
                (Cause::EdgeFailed, true, true);
            if self.cause == Cause::EdgeChanged {
                self.cause = Cause::EdgeFailed;
            }
        }
    }

    /// How long the leg has lasted, by its edges' monotonic clocks.
    pub fn age(&self, now: Instant) -> Span {
        self.taken.1 + (now - self.taken.0)
    }

    /// See [`History::ahead_s`]. One second can be rounding.
    fn date_ahead_s(&self, cx: &Context) -> i64 {
        let date = self.history.began.saturating_add(whole_seconds(self.age(cx.now)));
        cx.unix_time().checked_signed_diff(date).filter(|it| it.abs() > 1).unwrap_or(0)
    }

    fn note_move(&mut self, cx: &Context, cause: Cause, path: Path) {
        if cause == Cause::Admitted {
            (self.history.began, self.taken) = (cx.unix_time(), (cx.now, Span::ZERO));
        } else {
            self.history.move_count += 1;
        }
        let (after_s, history) = (whole_seconds(self.age(cx.now)), &mut self.history);
        history.is_hit |= matches!(cause, Cause::EdgeFailed | Cause::PathFailed);
        if history.moves.len() >= MOVES_KEPT {
            history.moves.remove(1);
        }
        history.moves.reserve_exact(1);
        history.moves.push(Move { after_s, cause, edge: cx.view.me, path });
    }
}

fn whole_seconds(span: Span) -> u64 {
    span.0 / Span::from_secs(1).0
}

impl Edge {
    /// Notes what the page of `leg` says that it has received.
    pub fn note_page_report(&mut self, now: Instant, parts: &mut Parts, leg: Leg, report: ClientReport) {
        if let Some(&Flow { id, access: Access::Ice, .. }) = parts.flows.get(&leg) {
            self.with(now, parts, id, |client, _| {
                client.call_leg.iter_mut().for_each(|it| it.recorder.reports.note(report));
            });
        }
    }
}

impl CallLeg {
    /// Whether the leg is admitted, or was until it hung up.
    pub fn was_admitted(&self) -> bool {
        !self.recorder.history.moves.is_empty()
    }

    pub fn has_lost_edge(&self) -> bool {
        self.recorder.history.has_lost_edge
    }

    /// When it was admitted, in seconds since 1970.
    pub fn admitted_at(&self) -> u64 {
        self.recorder.history.began
    }

    /// Takes up the history from the ticket that the edge `before` had `written`.
    pub fn inherit_history(
        &mut self,
        cx: &Context,
        mut history: History,
        (before, written): (RelayId, u64),
        path: Path,
    ) {
        let (here, is_new_here) = (cx.view.me.site, !super::succession::is_of_this_run(cx, written));
        self.recorder.has_left_drain = cx.view.directory.drained.has_relay(before);
        let is_silent = |relay| cx.neighbours.quality(relay).map(|trunk| cx.now >= trunk.heard + STALL);
        // A WebRTC party is also moved for its own silence.
        let is_sound =
            || self.is_webrtc(cx) && is_silent(before) == Some(false) && !cx.neighbours.has_failed(before);
        // No trunk need join two sites' edges, but a party leaves its home site only when that fails or is drained.
        let has_failed = match before.site == here {
            true if before == cx.view.me => is_new_here,
            true => cx.neighbours.has_failed(before),
            false => before.site == self.pass.homes[0] && !self.recorder.has_left_drain && !is_sound(),
        };
        history.has_lost_edge |= has_failed;
        let is_timed = has_failed && before.site == here && self.is_webrtc(cx);
        if let Some(heard) = is_timed.then(|| cx.neighbours.endpoint.heard(before)).flatten() {
            history.for_party.0.audio.note_gap(cx.now - heard + Span::from_millis(PACKET_MS.into()));
            // With a third relay as their witness, the standby delivers what comes for the failed edge before it takes over.
            let has_witness = cx.view.directory.relays_at(here).nth(2).is_some();
            let delivered = cx.flows.get(&self.pass.leg).filter(|it| has_witness && it.packets > 0);
            self.recorder.lost_since = Some(delivered.map_or(heard, |it| it.last_packet.max(heard)));
        }
        // No standby at home has timed the silence. A site that drains hands its parties over while it still answers.
        let is_dark = || cx.view.directory.relays_at(before.site).filter_map(is_silent).all(|it| it);
        if has_failed
            && before.site != here
            && self.is_webrtc(cx)
            && is_silent(before).unwrap_or_else(is_dark)
        {
            history.for_party.0.audio.note_gap(SITE_TAKEOVER);
        }
        // The party has long been out of touch with an edge that ran. No meter saw both ends of that.
        let age = Span::from_secs(cx.unix_time_at(Some(before)).saturating_sub(written).min(u32::MAX.into()));
        if age >= OUT_OF_TOUCH && !has_failed && !is_new_here && self.tenure.is_held() && !self.is_webrtc(cx)
        {
            history.from_party.0.audio.note_gap(age);
        }
        self.recorder.taken = (cx.now, Span::from_secs(history.age_s(cx.unix_time_at(Some(before)))));
        self.recorder.history = history;
        self.recorder.cause = if has_failed { Cause::EdgeFailed } else { Cause::EdgeChanged };
        self.recorder.note_move(cx, self.recorder.cause, path);
    }

    /// Notes that the leg has the route `after`, and had the one `before`.
    pub fn record_route(&mut self, cx: &mut Context, before: Option<RouteState>, after: RouteState) {
        let links = after.route.primary.links().flat_map(|(from, to)| [(from, to), (to, from)]);
        let delays = links.map(|(from, to)| cx.view.table.said(from, to).delay());
        self.recorder.round_trips.set_overlay(delays.fold(Span::ZERO, |sum, it| sum + it));
        let cause = match before {
            Some(before) if before.route.primary == after.route.primary => return,
            Some(before)
                if after.displacements > before.displacements
                    && !self.is_planned(cx, before.route.primary, after.route.primary) =>
            {
                Cause::PathFailed
            }
            Some(_) => Cause::PathChanged,
            None => {
                // A standby sees only scraps of the media, so the meter starts afresh.
                if let Some(flow) = cx.flows.get_mut(&self.pass.leg) {
                    let meter = if flow.access == Access::Turn { Meter::of_held() } else { Meter::default() };
                    flow.meter = Some(DownlinkMeter { meter, ..Default::default() });
                }
                self.recall_silent_run(cx);
                if !self.recorder.history.moves.is_empty() {
                    return;
                }
                cx.out.events.push_back(forward::Event::Admission(self.pass.leg, self.pass.user));
                Cause::Admitted
            }
        };
        self.recorder.note_move(cx, cause, after.route.primary);
    }

    /// Whether a path has changed because a party left a drained site, or went home.
    fn is_planned(&self, cx: &Context, before: Path, after: Path) -> bool {
        let ends = |path: Path| [path.sites()[0], path.reversed().sites()[0]];
        let (left, reached, directory) = (ends(before), ends(after), &cx.view.directory);
        let is_drained = |site| directory.relays_at(site).all(|it| directory.drained.has_relay(it));
        (0..2).any(|end| {
            left[end] != reached[end] && (is_drained(left[end]) || reached[end] == self.pass.homes[end])
        })
    }

    pub fn history(&self, cx: &Context) -> History {
        let (Media { from_party, for_party, echoes }, is_hit) = self.measure(cx);
        History {
            ahead_s: self.recorder.date_ahead_s(cx),
            echoes: Some(echoes).filter(|it| !it.is_empty()),
            from_party: Packed(from_party),
            for_party: Packed(for_party),
            is_hit,
            ..self.recorder.history.clone()
        }
    }

    /// The party is back from another edge, which has measured what this one missed.
    pub fn skip_time_away(&mut self, cx: &mut Context) {
        let uplink = cx.flows.at_mut(self.id).and_then(|flow| flow.uplink.as_mut());
        uplink.into_iter().for_each(|it| it.meter.skip());
        let flow = cx.flows.get_mut(&self.pass.leg).and_then(|flow| flow.meter.as_mut());
        flow.into_iter().for_each(|it| it.meter.skip());
    }

    /// What this edge has measured.
    pub fn carried(&self, flows: &Flows) -> Media {
        let flow = flows.get(&self.pass.leg).and_then(|flow| flow.meter.as_ref());
        let for_party = flow.map(|it| it.meter.reception()).unwrap_or_default();
        Media {
            from_party: self.uplink(flows).map(|it| it.meter.reception()).unwrap_or_default(),
            for_party,
            echoes: self.recorder.echoes,
        }
    }

    /// The media from the party and for it since its admission, and whether it was hit.
    pub fn measure(&self, cx: &Context) -> (Media, bool) {
        let (history, carried) = (&self.recorder.history, self.carried(cx.flows));
        let flow = cx.flows.get(&self.pass.leg).and_then(|flow| flow.meter.as_ref());
        // While a WebRTC party moves, relays pass on its packets to each other, as they do after a failure.
        let is_moving = (cx.view.is_drained() || self.recorder.has_left_drain) && self.is_webrtc(cx);
        (history.media().then(carried), history.is_hit || flow.is_some_and(|it| it.is_rerouted && !is_moving))
    }

    /// Takes a WebRTC party's answers from the ICE agent. Those from before its admission, or from a time when this relay
    /// was paused or cut off, say nothing of its call.
    pub fn collect_echoes(&mut self, cx: &mut Context) {
        let echoes = cx.webrtc.agent.take_echoes(cx.now, self.pass.leg);
        if self.route_state.is_some() && !self.recorder.signs.was_interrupted(cx) {
            self.recorder.note_echoes(cx.now, echoes);
        }
    }

    /// Gives the caller a new ticket as soon as there is trouble to remember, and not at its next refresh.
    pub fn review_history(&mut self, cx: &mut Context) {
        self.review_signs(cx);
        self.recorder.round_trips.note_last_mile(self.access_delay(cx) * 2);
        self.collect_echoes(cx);
        if cx.now >= self.started + LOSS_COUNTED_AFTER {
            self.count_failover_loss(cx);
        }
        if cx.now >= self.started + LOSS_COUNTED_AFTER && std::mem::take(&mut self.recorder.has_left_drain) {
            let flow = cx.flows.get_mut(&self.pass.leg).and_then(|flow| flow.meter.as_mut());
            flow.into_iter().for_each(|it| it.is_rerouted = false);
        }
        let (media, is_hit) = self.measure(cx);
        let is_unusable = |it: Reception| it.harm() >= 1.0;
        let is_suspect = media.downlink() != Downlink::Unsuspected;
        let trouble = [is_hit, is_unusable(media.from_party), is_unusable(media.for_party), is_suspect];
        self.has_news |= std::mem::replace(&mut self.recorder.reviewed, trouble) != trouble;
    }
}
