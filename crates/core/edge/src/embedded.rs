//! The edge's side of [`forward::embedded`]: client sessions that have a queue in place of a trunk.

use routing::Reservation;
use trunk::AccessId;
use wire::access::Epoch;
use wire::embedded::{Envelope, Packet, Postmark, ToEdge};
use wire::{Deadline, Instant, Kind, Leg, Location, Path, RelayId, Route, Span, VideoRate};

use super::client::Stay;
use super::pass::Pass;
use super::phase::{Prospect, Tenure};
use super::route_state::RouteState;
use super::{CallLeg, ClientSession, Context, Edge};
use forward::flow::{Access, FromParty, Grade};
use forward::parts::Parts;
use forward::signal::leg_state::{LegState, Stage};
use forward::signal::{Audit, Signal};
use record::Ending;

/// How long a leg that claims its reservation back waits for it, before it asks the site leaders for another.
const RECLAIM_WAIT: Span = Span::from_secs(1);

impl Edge {
    pub fn on_embedded(&mut self, now: Instant, parts: &mut Parts, envelope: Envelope<ToEdge>) {
        let Envelope { worker, leg, message } = envelope;
        match (message, session_of(parts, leg)) {
            (ToEdge::Started, _) => parts.out.embedded.note_worker(worker),
            (ToEdge::Join { video_limit, homes, last_mile, deadline, user }, _) => {
                let id = parts.neighbours.endpoint.reserve();
                parts.out.embedded.join(id, worker, last_mile);
                self.register(
                    now,
                    parts,
                    ClientSession::new(id, Pass { user, ..Pass::trusted(leg, video_limit, homes, deadline) }),
                    Access::Turn,
                );
                parts.flows.at_mut(id).into_iter().for_each(|flow| flow.handle = worker.into());
                self.on_proof(now, parts, id);
            }
            (ToEdge::Refused(user, trouble), _) => parts.out.note_trouble(now, leg, user, trouble),
            (ToEdge::Bequeath { author, since, video, edge }, _) => {
                let has_restarted = self.edge_state.restarts.get(&author).is_some_and(|&at| at > since);
                if has_restarted || !parts.neighbours.tier(now, author).answers() {
                    let route = Route { primary: Path::at(author.site), backup: None };
                    let (held, far, lasts) =
                        (Reservation { route, video }, VideoRate::NONE, routing::GRANT_LIFETIME);
                    parts.out.tell(edge, Signal::Audit(Audit::Kept { leg, held, far, lasts }));
                }
            }
            (ToEdge::Echoes(echoes), Some(id)) => {
                self.with(now, parts, id, |client, _| {
                    client.call_leg.iter_mut().for_each(|it| it.recorder.note_echoes(now, echoes));
                });
            }
            (ToEdge::Expect { edge, last_mile, deadline, video }, Some(_)) => {
                let expected = expected(leg.other(), edge, (last_mile, deadline), video.min(VideoRate::MOST));
                self.on_leg_state(now, parts, expected, false)
            }
            (ToEdge::Yield { heir, edge }, Some(id)) => {
                self.with_call_leg(now, parts, id, |call_leg, cx| call_leg.yield_to(cx, heir, edge))
            }
            (ToEdge::Reclaim, Some(id)) => self.with_call_leg(now, parts, id, CallLeg::reclaim),
            (ToEdge::Denied, Some(id)) => self.on_closed(now, parts, id, Ending::Denied),
            (ToEdge::Signal(signal), Some(id)) => {
                if self.with(now, parts, id, |client, cx| client.on_message(cx, signal)) == Some(Stay::No) {
                    self.on_closed(now, parts, id, Ending::Left);
                }
            }
            (_, None) => {}
        }
    }

    pub fn on_embedded_packet(&mut self, now: Instant, parts: &mut Parts, packet: Packet, body: &[u8]) {
        if packet.kind == Kind::Signal {
            let Some((Postmark { relay, worker, is_assured }, post)) = Postmark::split(body) else { return };
            parts.out.tell(relay, Signal::Turn { worker, post: post.into(), is_assured });
        } else if let Some(id) = session_of(parts, packet.leg) {
            let Packet { kind, sent_at, .. } = packet;
            self.on_packet(
                now,
                parts,
                id,
                &FromParty { kind, sent_at: sent_at.into(), body, grade: Grade::Usual },
            );
        }
    }
}

impl CallLeg {
    /// Hands the leg's reservation to an `heir` at `edge`, as if the leg had moved there. What it still sends is unreserved.
    fn yield_to(&mut self, cx: &mut Context, heir: Leg, edge: RelayId) {
        let Some(route_state) = self.route_state.filter(|_| self.tenure.is_held()) else { return };
        let (held, reservations) = (route_state.held(cx.view.me.site), &mut cx.edge_state.local_reservations);
        if self.refreshed.is_none() {
            reservations.settle(self.pass.leg, held);
        }
        reservations.hand_over(heir, held);
        self.tenure = Tenure::Lapsed;
        self.prospect = Prospect::Homecoming;
        self.stop_refreshing(cx);
        self.set_route_state(cx, Some(RouteState { is_reserved: false, ..route_state }));
        // The site leaders must hear of this before anything that the heir's edge says of it.
        for site in held.route.sites() {
            let refreshes = cx.edge_state.local_reservations.refreshes(site);
            refreshes.into_iter().for_each(|refresh| cx.out.tell_leader(site, Signal::Refresh(refresh)));
        }
        let (far, lasts) = (self.rates.far, routing::GRANT_LIFETIME);
        cx.out.tell(edge, Signal::Audit(Audit::Kept { leg: heir, held, far, lasts }));
    }

    fn reclaim(&mut self, cx: &mut Context) {
        if self.refresh_from == Instant::NEVER {
            self.take_over(cx);
            self.requests.not_before = cx.now + RECLAIM_WAIT;
        }
    }

    /// Takes what another leg has yielded, when this one is already admitted. The site leaders keep only that for it.
    pub(super) fn take_yielded(&mut self, cx: &mut Context, yielded: Reservation) {
        let has_as_much = self.route_state.is_some_and(|it| it.is_reserved && it.video >= yielded.video);
        if let Some(held) = self.refreshed.filter(|_| has_as_much) {
            return cx.edge_state.local_reservations.settle(self.pass.leg, held);
        }
        self.take_over(cx);
        self.update_refresh(cx);
        if !has_as_much {
            self.requests.abandon(cx);
            self.tenure = Tenure::Held;
            self.start_route(cx, yielded);
            self.contact.changed(cx.now);
        }
    }
}

/// What a rendezvous point would say of a `leg` that has just joined at `edge`.
fn expected(leg: Leg, edge: RelayId, (last_mile, deadline): (Span, Deadline), video: VideoRate) -> LegState {
    let last_mile_delay = last_mile.min(Deadline::LONGEST.span() * 2) / 2;
    let age_error_ms = last_mile_delay.0.div_ceil(1_000) as u16;
    LegState {
        leg,
        location: Location { edge, standby: None },
        epoch: Epoch { incarnation: 0, moves: 0 },
        stage: Stage::Waiting,
        video,
        peer_video: VideoRate::NONE,
        receivable: None,
        joint_request: None,
        joint_reply: None,
        version: 0,
        last_mile_delay,
        acked_version: None,
        wants_answer: false,
        age_errors_ms: (age_error_ms, age_error_ms),
        remote_increase: None,
        is_webrtc: None,
        deadline,
    }
}

fn session_of(parts: &Parts, leg: Leg) -> Option<AccessId> {
    parts.flows.get(&leg).filter(|flow| flow.access == Access::Turn).map(|flow| flow.id)
}
