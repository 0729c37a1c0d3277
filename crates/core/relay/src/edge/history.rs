//! What has happened to a leg since its admission, for the call's [record](crate::record).
//!
//! It travels in the ticket, so it outlives any edge, less what happened after that edge's last ticket. When the party
//! leaves, its edge sends the history to the relays that keep the record.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wire::access::Isolation;
use wire::reception::{Meter, PACKET_MS, Packed, Reception};
use wire::{Address, Instant, Path, RelayId, STALL, SiteId, Span, mix};

use super::route_state::RouteState;
use super::{CallLeg, Context};
use crate::Ending;
use crate::record::{Cause, LegReport, keeper_role};
use crate::signal::Signal;

/// A ticket holds the first move and the latest few.
const MOVES_KEPT: usize = 5;

/// The least time in which another site takes over a WebRTC party whose own has gone dark.
const SITE_TAKEOVER: Span = Span::from_millis(300);

/// A caller whose ticket is this old has missed two renewals.
const OUT_OF_TOUCH: Span = Span::from_secs(25);

/// Two parties that fall silent within this time have left together.
const TOGETHER: Span = Span::from_secs(2);

/// A leg that was not reviewed for this long has been through a pause of its relay.
const PAUSED: Span = Span::from_millis(2_500);

/// A TURN server that has sent no note for this long is dead, or cut off.
const NOTES_MISSED: Span = Span::from_secs(3);

/// How many sites keep a record: one more than can go dark in a single failure.
const KEEPERS: usize = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// When the leg was admitted, in seconds since 1970.
    pub began: u64,
    pub moves: Vec<Move>,
    /// The moves since admission, those that were not kept included.
    pub move_count: u32,
    /// It was moved by a failure, or some of its audio came by fast reroute.
    pub is_hit: bool,
    pub has_lost_edge: bool,
    /// The party's media as it reached the party's edges, and the other party's as it did.
    pub from_party: Packed,
    pub for_party: Packed,
}

/// The leg's taking of an edge or of a path.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Move {
    pub after_s: u64,
    pub cause: Cause,
    pub edge: RelayId,
    pub path: Path,
}

fn as_ms(span: Span) -> u32 {
    span.as_millis_f64() as u32
}

/// What a caller says of itself in an `Attach`.
pub(super) struct Account {
    pub reception: Option<Packed>,
    pub is_failover: bool,
}

/// The part of a call leg that makes its history.
#[derive(Default)]
pub(super) struct Recorder {
    /// What the ticket said, and the moves since. The meters are added when it is read.
    history: History,
    pub from_party: Meter,
    /// What the party says has reached it. A WebRTC party says nothing.
    pub at_party: Option<Reception>,
    /// Whether the leg was hit, and whether its media was unusable, when it was last reviewed.
    reviewed: [bool; 3],
    /// When its edge was last found to be in touch with both parties' sites, and since when it has been.
    in_touch: Option<Range<Instant>>,
}

impl Recorder {
    pub fn note_account(&mut self, Account { reception, is_failover }: Account) {
        self.at_party = reception.map(|Packed(reception)| reception).or(self.at_party);
        // A caller may notice its edge's failure before the standby does.
        if is_failover {
            self.note_failover();
        }
    }

    /// Notes that the last change of edge was for a failure.
    pub fn note_failover(&mut self) {
        let arrival = self
            .history
            .moves
            .iter_mut()
            .rfind(|it| matches!(it.cause, Cause::EdgeChanged | Cause::EdgeFailed));
        if let Some(arrival) = arrival {
            (arrival.cause, self.history.is_hit, self.history.has_lost_edge) =
                (Cause::EdgeFailed, true, true);
        }
    }

    fn note_move(&mut self, cx: &Context, cause: Cause, path: Path) {
        let history = &mut self.history;
        if cause == Cause::Admitted {
            history.began = cx.unix_time();
        } else {
            history.move_count += 1;
        }
        history.is_hit |= matches!(cause, Cause::EdgeFailed | Cause::PathFailed);
        if history.moves.len() >= MOVES_KEPT {
            history.moves.remove(1);
        }
        let after_s = cx.unix_time().saturating_sub(history.began);
        history.moves.reserve_exact(1);
        history.moves.push(Move { after_s, cause, edge: cx.view.me, path });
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
        // No trunk need join two sites' edges, but a party leaves its home site only when that fails.
        let has_failed = match before.site == here {
            true if before == cx.view.me => is_new_here,
            true => cx.neighbours.has_failed(before),
            false => before.site == self.pass.homes[0],
        };
        history.has_lost_edge |= has_failed;
        let trunk = cx.neighbours.quality(before).filter(|_| has_failed && before.site == here);
        if let Some(trunk) = trunk.filter(|_| cx.webrtc.legs.contains_key(&self.id)) {
            history.for_party.0.audio.note_gap(cx.now - trunk.heard + Span::from_millis(PACKET_MS.into()));
        }
        // No standby at home has timed the silence. A site that drains hands its parties over while it still answers.
        let is_dark = || {
            let mut trunks =
                cx.view.directory.relays_at(before.site).filter_map(|it| cx.neighbours.quality(it));
            trunks.all(|trunk| cx.now >= trunk.heard + STALL)
        };
        if has_failed && before.site != here && cx.webrtc.legs.contains_key(&self.id) && is_dark() {
            history.for_party.0.audio.note_gap(SITE_TAKEOVER);
        }
        // The party has long been out of touch with an edge that ran. No meter saw both ends of that.
        let age = Span::from_secs(cx.unix_time_at(Some(before)).saturating_sub(written).min(u32::MAX.into()));
        if age >= OUT_OF_TOUCH
            && !has_failed
            && !is_new_here
            && !self.has_given_way
            && !cx.webrtc.legs.contains_key(&self.id)
        {
            history.from_party.0.audio.note_gap(age);
        }
        self.recorder.history = history;
        self.recorder.note_move(cx, if has_failed { Cause::EdgeFailed } else { Cause::EdgeChanged }, path);
    }

    /// Notes that the leg has the route `after`, and had the one `before`.
    pub fn record_route(&mut self, cx: &mut Context, before: Option<RouteState>, after: RouteState) {
        let cause = match before {
            Some(before) if before.route.primary == after.route.primary => return,
            Some(before) if after.displacements > before.displacements => Cause::PathFailed,
            Some(_) => Cause::PathChanged,
            None => {
                // A standby sees only scraps of the media, so the meter starts afresh.
                if let Some(port) = cx.ports.get_mut(&self.pass.leg) {
                    port.meter = Some(Default::default());
                }
                if !self.recorder.history.moves.is_empty() {
                    return;
                }
                Cause::Admitted
            }
        };
        self.recorder.note_move(cx, cause, after.route.primary);
    }

    pub fn history(&self, cx: &Context) -> History {
        let (from_party, for_party, is_hit) = self.measure(cx);
        History {
            from_party: Packed(from_party),
            for_party: Packed(for_party),
            is_hit,
            ..self.recorder.history.clone()
        }
    }

    fn measure(&self, cx: &Context) -> (Reception, Reception, bool) {
        let Recorder { history, from_party, .. } = &self.recorder;
        let port = cx.ports.get(&self.pass.leg).and_then(|port| port.meter.as_ref());
        (
            history.from_party.0.then(from_party.reception()),
            history.for_party.0.then(port.map(|it| it.meter.reception()).unwrap_or_default()),
            history.is_hit || port.is_some_and(|it| it.is_rerouted),
        )
    }

    /// Gives the caller a new ticket as soon as there is trouble to remember, and not at its next refresh.
    pub fn review_history(&mut self, cx: &mut Context) {
        self.time_in_touch(cx);
        let (from_party, for_party, is_hit) = self.measure(cx);
        let trouble = [is_hit, from_party.harm() >= 1.0, for_party.harm() >= 1.0];
        self.has_news |= std::mem::replace(&mut self.recorder.reviewed, trouble) != trouble;
    }

    /// For how long the edge of a WebRTC party has run, and has reached both parties' sites. It would have heard if its
    /// party had moved in that time.
    fn time_in_touch(&mut self, cx: &mut Context) -> Span {
        let far = self.contact.peer.map(|peer| peer.location.edge.site);
        let is_in_touch = cx.webrtc.legs.contains_key(&self.id)
            && cx.edge_state.isolation == Isolation::None
            && self.pass.homes.into_iter().chain(far).all(|it| cx.view.signal_paths().cost_to(it).is_some());
        let before = self.recorder.in_touch.take().filter(|it| is_in_touch && cx.now < it.end + PAUSED);
        let since = before.map_or(cx.now, |it| it.start);
        self.recorder.in_touch = is_in_touch.then_some(since..cx.now);
        cx.now - since
    }

    /// Reports a WebRTC party that has been silent for so `long`, since this relay will not be there to give it up.
    pub fn report_if_silent(&mut self, cx: &mut Context, long: Span) {
        let is_open = cx.ports.get(&self.pass.leg).is_some_and(|port| port.meter.is_some());
        let silence = cx.webrtc.agent.silence(cx.now, self.pass.leg).filter(|&it| it >= long && is_open);
        if silence.is_some_and(|silence| self.time_in_touch(cx) > silence) {
            self.close_history(cx, Ending::Vanished);
        }
    }

    /// For how long a TURN call has had nothing from its far server, if that broke off its media. That server sends a
    /// note each second, whatever its client does.
    fn far_servers_silence(&self, cx: &Context) -> Option<Span> {
        let goes_on = self.contact.peer.is_some_and(|peer| peer.is_admitted());
        let port = cx.ports.get(&self.pass.leg).filter(|port| port.is_embedded && goes_on)?;
        let (silence, idle) = (cx.now - port.last_packet, port.meter.as_ref()?.meter.idle(cx.now)?);
        (silence >= NOTES_MISSED && idle < silence + TOGETHER).then_some(silence)
    }

    /// Stops measuring. Unless the party has only moved, sends its history to the keepers.
    pub fn close_history(&mut self, cx: &mut Context, ending: Ending) {
        let mut history = self.history(cx);
        // A meter can't tell a final silence from a pause of the sender's. Only the party that listened can.
        let missed = self.recorder.at_party.unwrap_or_default().final_silence();
        let port = cx.ports.get(&self.pass.leg).and_then(|port| port.meter.as_ref());
        history.for_party.0.final_silence_ms =
            as_ms(port.and_then(|it| it.meter.idle(cx.now)).unwrap_or(missed).min(missed));
        history.from_party.0.final_silence_ms = self.recorder.from_party.idle(cx.now).map_or(u32::MAX, as_ms);
        if let Some(silence) = self.far_servers_silence(cx) {
            history.for_party.0.audio.note_gap(silence);
            history.is_hit = true;
        }
        cx.ports.get_mut(&self.pass.leg).into_iter().for_each(|port| port.meter = None);
        if ending == Ending::Moved {
            return;
        }
        let port = cx.ports.get(&self.pass.leg).filter(|port| port.packets > 0);
        let peer_idle = port.map(|port| cx.now - port.last_packet);
        let unheard = peer_idle.into_iter().fold(cx.now - self.contact.last_word, Span::min);
        let (in_touch, given_up) =
            (self.time_in_touch(cx), ice::FORGOTTEN - TOGETHER..ice::FORGOTTEN + TOGETHER);
        let is_deserted = [self.recorder.from_party.idle(cx.now), peer_idle]
            .into_iter()
            .all(|idle| idle.is_some_and(|idle| given_up.contains(&idle) && in_touch > idle));
        let report = LegReport {
            leg: self.pass.leg,
            epoch: self.epoch,
            peer_epoch: self.contact.peer.map(|peer| peer.epoch),
            ending,
            ended: cx.unix_time(),
            history,
            at_party: self.recorder.at_party,
            is_spare: false,
            peer_heard: cx.unix_time().saturating_sub(u64::from(as_ms(unheard)) / 1_000),
            is_deserted,
            is_turn: cx.out.embedded.sessions.contains_key(&self.id),
        };
        let keeper = Address::Role(keeper_role(self.pass.leg.call));
        for (rank, site) in self.keeper_sites(cx).into_iter().enumerate() {
            let report = Box::new(LegReport { is_spare: rank > 0, ..report.clone() });
            cx.out.signal(site, keeper, Signal::LegEnded(report));
        }
    }

    /// The parties' homes, and then fallback sites, as far as they can be reached. Both edges choose alike.
    fn keeper_sites(&self, cx: &mut Context) -> Vec<SiteId> {
        let (directory, mut homes) = (cx.view.directory.clone(), self.pass.homes);
        homes.sort_by_key(|site| mix(self.pass.leg.call.0, site.0.into()));
        let (paths, mut sites) = (cx.view.signal_paths(), Vec::new());
        for site in homes.into_iter().chain(directory.fallback_sites(homes[0], self.pass.leg.call)) {
            if sites.len() < KEEPERS && paths.cost_to(site).is_some() && !sites.contains(&site) {
                sites.push(site);
            }
        }
        sites
    }
}
