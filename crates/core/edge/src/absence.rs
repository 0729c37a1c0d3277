//! Callers that have fallen silent. A reservation is kept for as long as its party may come back with its ticket, which
//! is longer than its session lasts. But it is released as soon as the party is known to have another edge.

use routing::Reservation;
use trunk::{AccessId, Peer};
use wire::{Instant, Leg, RelayId, Span};

use super::pass::Pass;
use super::rejoining::Inheritance;
use super::succession::has_hung_up_elsewhere;
use super::ticket::RESERVED_FOR_S;
use super::{CallLeg, Context, Edge};
use forward::parts::Parts;
use forward::signal::TokenDigest;
use forward::signal::leg_state::Stage;
use forward::signal::{Audit, Signal};
use record::Ending;

/// How long a reservation outlives its session, which ends after 30 s of silence. Its last ticket has then run out.
const KEPT: Span = Span::from_secs(RESERVED_FOR_S + 2 - 30);

/// A caller is asked after once it has been silent for this long, and then this often.
const MISSING_AFTER: Span = Span::from_secs(2);

/// The reservation of a party whose session has timed out.
pub(super) struct Absentee {
    pass: Pass,
    pub token: Option<TokenDigest>,
    pub held: Reservation,
    pub legacy: Option<Inheritance>,
    until: Instant,
    /// The relays that would know if it has moved, and when to ask them next.
    witnesses: Vec<RelayId>,
    next_inquiry: Instant,
}

impl Edge {
    /// A caller's session has timed out.
    pub fn on_vanished(&mut self, now: Instant, parts: &mut Parts, id: AccessId) {
        self.with(now, parts, id, |client, cx| {
            client.call_leg.iter().for_each(|it| it.keep_reservation(cx, client.token))
        });
        self.on_closed(now, parts, id, Ending::Vanished);
    }

    /// Releases the reservations of parties that can no longer come back, and asks after the others.
    pub(super) fn expire_absentees(&mut self, now: Instant, parts: &mut Parts) {
        self.edge_state.handovers.retain(|_, handover| handover.is_kept(now));
        self.edge_state.releases.retain(|_, release| now < release.until);
        let is_over = |_: &Leg, Absentee { pass, until, .. }: &mut Absentee| {
            now >= *until || parts.view.directory.denied.lists(pass.leg.call, pass.user)
        };
        for (_, absentee) in self.edge_state.absentees.extract_if(.., is_over) {
            self.edge_state.local_reservations.release(absentee.held);
        }
        for (&leg, absentee) in self.edge_state.absentees.iter_mut().filter(|(_, it)| now >= it.next_inquiry)
        {
            absentee.next_inquiry = now + MISSING_AFTER;
            absentee.witnesses.iter().for_each(|&it| parts.out.tell(it, Signal::Audit(Audit::Missing(leg))));
        }
    }

    /// Tells `edge` if the caller that it misses is here, is sending to the other party from another edge, or has hung up
    /// at another edge.
    pub fn on_missing(&mut self, now: Instant, parts: &mut Parts, edge: RelayId, leg: Leg) {
        let cx = Context::new(now, parts, &mut self.edge_state);
        let here = |leg| {
            let flow = cx.flows.get(&leg)?;
            Some((self.clients.get(flow.id.slot())?.as_ref()?.call_leg.as_deref()?, flow))
        };
        let is_here =
            here(leg).is_some_and(|(own, _)| edge != cx.view.me && own.silence(&cx) < MISSING_AFTER / 2);
        let is_elsewhere = here(leg.other()).is_some_and(|(other, flow)| {
            other.contact.peer.is_some_and(|peer| peer.location.edge != edge)
                && now < flow.last_packet + MISSING_AFTER / 2
        });
        if is_here || is_elsewhere || has_hung_up_elsewhere(&cx, leg, edge) {
            cx.out.tell(edge, Signal::Audit(Audit::Found(leg)));
        }
    }

    pub fn on_found(&mut self, now: Instant, parts: &mut Parts, leg: Leg) {
        if let Some(absentee) = self.edge_state.absentees.remove(&leg) {
            self.edge_state.local_reservations.release(absentee.held);
        }
        let Some(id) = parts.flows.session_of(leg) else { return };
        self.with_call_leg(now, parts, id, |call_leg, cx| {
            if call_leg.silence(cx) >= MISSING_AFTER {
                call_leg.stop_refreshing(cx);
            }
        });
    }
}

impl CallLeg {
    /// How long its caller has not been heard, if it has a trunk. Other parties are dropped soon enough.
    /// What waited in the socket while this relay was paused does not show that the caller is still here.
    pub fn silence(&self, cx: &Context) -> Span {
        let trunk = cx.neighbours.endpoint.quality(Peer::Access(self.id));
        trunk.map_or(Span::ZERO, |trunk| cx.now - trunk.heard_promptly)
    }

    /// Asks whether a silent caller has moved. It can't say so to an edge that was paused or cut off.
    pub fn ask_after_caller(&mut self, cx: &mut Context) {
        if self.refreshed.is_some() && self.silence(cx) >= MISSING_AFTER && cx.now >= self.next_inquiry {
            self.next_inquiry = cx.now + MISSING_AFTER;
            self.witnesses().for_each(|it| cx.out.tell(it, Signal::Audit(Audit::Missing(self.pass.leg))));
        }
    }

    fn witnesses(&self) -> impl Iterator<Item = RelayId> {
        let far = self.contact.peer.iter().flat_map(|peer| [Some(peer.location.edge), peer.location.standby]);
        far.chain([self.location.standby]).flatten()
    }

    fn keep_reservation(&self, cx: &mut Context, token: Option<TokenDigest>) {
        let goes_on = self.contact.peer.is_some_and(|peer| peer.stage != Stage::HungUp);
        let Some(held) = self.refreshed.filter(|_| goes_on) else { return };
        cx.edge_state.local_reservations.hold(held);
        token.into_iter().for_each(|token| cx.edge_state.vouched.note(cx.now, token));
        let (pass, legacy, witnesses) = (self.pass, self.legacy(cx), self.witnesses().collect());
        let absentee =
            Absentee { pass, token, held, legacy, until: cx.now + KEPT, witnesses, next_inquiry: cx.now };
        cx.edge_state.absentees.insert(pass.leg, absentee);
    }

    /// Ends what was kept for this leg. If it has come back to claim it, that is a handover like any other.
    pub fn end_absence(&self, cx: &mut Context) {
        cx.edge_state.handovers.remove(&self.pass.leg);
        let Some(Absentee { held, .. }) = cx.edge_state.absentees.remove(&self.pass.leg) else { return };
        cx.edge_state.local_reservations.release(held);
        if self.route_state.is_some() || self.inheritance.is_some() {
            cx.edge_state.local_reservations.hand_over(self.pass.leg, held);
        } else {
            cx.edge_state.local_reservations.hurry(held);
        }
    }
}
