//! Whether a ticket's reservation is still there. A ticket can't know that its call has since hung up, left or lowered
//! its rate, and that the bandwidth is another call's by now. The edge that wrote it does, so the next edge asks.
//!
//! The call is resumed meanwhile. An edge that has died or restarted can't answer, so each edge also tells its siblings
//! when a leg hangs up or lowers its rate. A ticket of which nobody knows anything is believed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use routing::GRANT_LIFETIME;
use trunk::Peer;
use wire::{Directory, Instant, Leg, RelayId, Span, VideoRate};

use super::phase::Tenure;
use super::rejoining::Inheritance;
use super::route_state::RouteState;
use super::ticket::{RESERVED_FOR_S, TicketContents};
use super::{CallLeg, Context, Edge};
use forward::parts::Parts;
use forward::signal::{Audit, Signal};

/// A caller that is back within this time had left by mistake. Its place has hardly been given to another.
const BACK_AT_ONCE: Span = Span::from_millis(250);

/// The legs that have just left.
pub(super) type Handovers = BTreeMap<Leg, Handover>;

/// What the site leaders keep for a leg's next edge.
pub(super) struct Handover {
    video: VideoRate,
    left: Instant,
    /// This edge had the bandwidth for it.
    had_place: bool,
    pub was_sent_away: bool,
    pub legacy: Option<Inheritance>,
}

impl Handover {
    pub fn is_kept(&self, now: Instant) -> bool {
        now < self.left + GRANT_LIFETIME
    }
}

/// Bounds what a stolen relay can make a lane remember. It is 3,600 hang-ups a second.
const MOST_RELEASES: usize = 1 << 18;

/// What this relay and its siblings have released, by leg and relay, for as long as their earlier tickets are good.
pub(super) type Releases = BTreeMap<(Leg, RelayId), Release>;

pub(super) struct Release {
    kept: Option<VideoRate>,
    /// By that sibling's clock, like its tickets.
    date: u64,
    pub until: Instant,
}

impl Edge {
    /// Notes that a sibling has `kept` only so much for `leg` since a `date`.
    pub fn on_lowered(&mut self, now: Instant, key: (Leg, RelayId), kept: Option<VideoRate>, date: u64) {
        note_release(&mut self.edge_state.releases, now, key, kept, date);
    }

    /// Forgets what others have said that they released. A stolen relay may have said it, in any name.
    pub fn forget_releases(&mut self, me: RelayId) {
        self.edge_state.releases.retain(|&(_, relay), _| relay == me);
    }

    /// Tells `edge` if it had released some of the `video` in a ticket that it had `written` before it restarted.
    pub fn on_forgotten(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        edge: RelayId,
        (leg, video): (Leg, VideoRate),
        written: u64,
    ) {
        let cx = Context::new(now, parts, &mut self.edge_state);
        if let Some(kept) = released_since(&cx, (leg, edge), video, written) {
            cx.out.tell(edge, Signal::Audit(Audit::Released(leg, kept)));
        }
    }

    /// Tells `edge` if a ticket that was `written` here claims more `video` than is still kept for `leg`.
    pub fn on_resumed(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        edge: RelayId,
        (leg, video): (Leg, VideoRate),
        written: u64,
    ) {
        let cx = Context::new(now, parts, &mut self.edge_state);
        let here = || self.clients.get(cx.flows.get(&leg)?.id.slot())?.as_ref()?.call_leg.as_ref()?.kept();
        let kept = here().max(kept_for(&cx, leg));
        if is_of_this_run(&cx, written) && kept < Some(video) {
            cx.out.tell(edge, Signal::Audit(Audit::Released(leg, kept)));
        }
        // A ticket that has lapsed may have been dated early on purpose.
        let age = cx.unix_time().saturating_sub(written);
        if age <= RESERVED_FOR_S && Span::from_secs(age) > now - cx.neighbours.started {
            cx.out.tell(edge, Signal::Audit(Audit::Restarted(leg)));
        }
    }

    /// The last edge of `leg` has failed, which a relay that restarted with it has not seen.
    pub fn on_restarted(&mut self, now: Instant, parts: &mut Parts, leg: Leg) {
        let Some(id) = parts.flows.session_of(leg) else { return };
        self.with_call_leg(now, parts, id, |call_leg, _| call_leg.recorder.note_failover());
    }

    /// The last edge of `leg` has `kept` only so much for it. If that news is old, the leg may have a grant of its own.
    pub fn on_released(&mut self, now: Instant, parts: &mut Parts, leg: Leg, kept: Option<VideoRate>) {
        let Some(id) = parts.flows.session_of(leg) else { return };
        self.with_call_leg(now, parts, id, |call_leg, cx| {
            let claims_more =
                |it: &RouteState| kept < Some(it.video) && now < call_leg.started + GRANT_LIFETIME;
            if let Some(route_state) = call_leg.route_state.filter(claims_more) {
                call_leg.tenure = call_leg.tenure.max(Tenure::Lapsed);
                call_leg.set_route_state(cx, Some(RouteState { is_reserved: false, ..route_state }));
            }
        });
    }
}

impl CallLeg {
    /// Finds out whether the reservation in the leg's `ticket` is still there. Only a library caller holds its own.
    ///
    /// A caller that only changes edge has its latest ticket. It may lie, so a sibling is always asked. A ticket from
    /// another site keeps no path here, so that site is asked only where it matters.
    pub fn check_ticket(&mut self, cx: &mut Context, ticket: &mut TicketContents) {
        let (leg, written) = (self.pass.leg, ticket.written);
        let Some(edge) = ticket.edge.filter(|_| self.holds_own_ticket(cx) && self.tenure.is_held()) else {
            return;
        };
        // Its edge may have died before it could send the ticket for a lower rate.
        if edge != cx.view.me
            && let Some(Some(kept)) = released_since(cx, (leg, edge), ticket.route_state.video, written)
        {
            ticket.route_state.video = kept;
        }
        let video = ticket.route_state.video;
        let is_worth_asking = || match edge.site == cx.view.me.site {
            true => cx.neighbours.tier(cx.now, edge).answers(),
            false => self.epoch.moves <= 1 || would_overfill(cx, ticket.route_state),
        };
        if edge == cx.view.me && is_of_this_run(cx, written) {
            self.tenure = Tenure::lapsed_if(kept_for(cx, leg) < Some(video));
        } else if edge == cx.view.me {
            tell_siblings(cx, leg, Audit::Forgotten { leg, video, written });
        } else if released_since(cx, (leg, edge), video, written).is_some() {
            self.tenure = Tenure::Lapsed;
        } else if is_worth_asking() {
            cx.out.tell(edge, Signal::Audit(Audit::Resumed { leg, video, written }));
        }
    }

    /// Tells the siblings that only so much is `kept` of what the leg's tickets say, in case this relay dies.
    pub fn announce_lowered(&self, cx: &mut Context, kept: Option<VideoRate>) {
        if self.holds_own_ticket(cx) && !self.pass.is_stray {
            let (leg, me) = (self.pass.leg, cx.view.me);
            let date = cx.edge_state.releases.get(&(leg, me)).map_or(0, |it| it.date).max(cx.unix_time());
            note_release(&mut cx.edge_state.releases, cx.now, (leg, me), kept, date);
            tell_siblings(cx, leg, Audit::Lowered { leg, kept, date });
        }
    }

    /// Corrects that if it would count against a ticket written now. Dates are whole seconds, and clocks are put back.
    /// The correction may be lost, so it is repeated with each ticket until such a clock has caught up.
    pub fn correct_lowered(&self, cx: &mut Context) {
        let key = (self.pass.leg, cx.view.me);
        let is_behind = cx.edge_state.releases.get(&key).is_some_and(|it| cx.unix_time() < it.date);
        if self
            .kept()
            .is_some_and(|video| is_behind || released_since(cx, key, video, cx.unix_time()).is_some())
        {
            self.announce_lowered(cx, self.kept());
        }
    }

    fn holds_own_ticket(&self, cx: &Context) -> bool {
        cx.neighbours.endpoint.quality(Peer::Access(self.id)).is_some()
    }

    /// Notes that the site leaders keep the leg's reservation for its next edge.
    pub fn note_handover(&self, cx: &mut Context) {
        let (had_place, legacy) = (!self.load.is_surplus, self.legacy(cx));
        let handover = |video| Handover { video, left: cx.now, had_place, was_sent_away: false, legacy };
        let kept = self.kept().or(self.inheritance.map(|it| it.own.video));
        cx.edge_state.handovers.extend(kept.map(|video| (self.pass.leg, handover(video))));
    }

    /// Whether the leg had a place at this edge until a moment ago.
    pub fn is_back_at_once(&self, cx: &Context) -> bool {
        let handover = cx.edge_state.handovers.get(&self.pass.leg);
        handover.is_some_and(|it| it.had_place && cx.now < it.left + BACK_AT_ONCE)
    }

    pub fn kept(&self) -> Option<VideoRate> {
        self.route_state.filter(|_| self.tenure.is_held()).map(|route_state| route_state.video)
    }
}

/// The rate that is kept for a leg which is not attached here.
fn kept_for(cx: &Context, leg: Leg) -> Option<VideoRate> {
    let moving = cx.edge_state.handovers.get(&leg).filter(|it| it.is_kept(cx.now));
    moving.map(|it| it.video).max(cx.edge_state.absentees.get(&leg).map(|it| it.held.video))
}

fn note_release(
    releases: &mut Releases,
    now: Instant,
    key: (Leg, RelayId),
    kept: Option<VideoRate>,
    date: u64,
) {
    if releases.get(&key).map_or(releases.len() < MOST_RELEASES, |it| it.date <= date) {
        releases.insert(key, Release { kept, date, until: now + Span::from_secs(RESERVED_FOR_S + 2) });
    }
}

/// What a relay has kept for a leg, if it has released some of the `video` in a ticket since that was `written`.
fn released_since(
    cx: &Context,
    key: (Leg, RelayId),
    video: VideoRate,
    written: u64,
) -> Option<Option<VideoRate>> {
    cx.edge_state
        .releases
        .get(&key)
        .filter(|it| written <= it.date && it.kept < Some(video))
        .map(|it| it.kept)
}

/// Whether another relay than `edge` has lately released all that it kept for `leg`.
pub(super) fn has_hung_up_elsewhere(cx: &Context, leg: Leg, edge: RelayId) -> bool {
    let [first, last] = [0, u8::MAX].map(|index| (leg, RelayId { index, ..cx.view.me }));
    cx.edge_state.releases.range(first..=last).any(|(&(_, by), it)| by != edge && it.kept.is_none())
}

/// Sends `audit` to the siblings that would reserve bandwidth for `leg`.
fn tell_siblings(cx: &mut Context, leg: Leg, audit: Audit) {
    let me = cx.view.me;
    let mut relays: Vec<_> = cx.view.directory.relays_at(me.site).collect();
    relays.sort_by_cached_key(|relay| Reverse(relay.weight(leg.call.0)));
    for sibling in relays.into_iter().take(Directory::NEAREST) {
        if sibling != me && cx.neighbours.tier(cx.now, sibling).answers() {
            cx.out.tell(sibling, Signal::Audit(audit.clone()));
        }
    }
}

/// Whether this relay was already running when a ticket was `written`.
pub(super) fn is_of_this_run(cx: &Context, written: u64) -> bool {
    cx.unix_time()
        .checked_sub(written)
        .is_some_and(|age| Span::from_secs(age + 1) < cx.now - cx.neighbours.started)
}

/// Whether a link of the leg's path is too full to take it on top of its load.
fn would_overfill(cx: &Context, RouteState { route, video, .. }: RouteState) -> bool {
    route.primary.links().any(|(from, to)| {
        let capacity = cx.view.directory.capacity(from, to);
        capacity.scaled(cx.view.table.said(from, to).load().into()) + video.wire_rate() > capacity
    })
}
