//! Load balancing of a site's callers over its edges.
//!
//! Reservations count a site's relays together, but credentials spread callers by a hash, which is even only on
//! average. So an edge with more than its share tells new callers to move to a sibling with less. The move loses no
//! packets, because the old edge carries their media until they have gone.
//!
//! A TURN client can't be told to move. A relay of one lane admits its call only if that fits, and any server steers ICE by what is [spare](Edge::spare).
//!
//! An edge can still be overloaded, as when two siblings die. The callers that came last are then limited to the
//! minimum video rate in both directions, which protects the other calls and all audio.

use std::cmp::Reverse;

use routing::Load;
use wire::embedded::Spare;
use wire::{EDGES_AT_HOME, Instant, Leg, Party, Rate, RelayId, Span, VideoRate};

use super::phase::Phase;
use super::{CallLeg, Context, Edge};
use forward::flow::Access;
use forward::load::{LOAD_STEP, Work};
use forward::neighbours::Tier;
use forward::parts::Parts;
use forward::signal::Signal;

/// How long a move or a restart takes to settle. Until then a caller counts as new, one that was told to move counts as
/// leaving, and a sibling that has just returned, or has just lost a caller to this edge, is sent no callers.
const SETTLING: Span = Span::from_millis(1_600);

/// A caller that did not move is not told again for this long, so that others are tried instead.
const REQUEST_AGAIN: Span = Span::from_secs(6);

/// The load at which a relay that is losing packets is full. Parity and retransmissions can double what it sends.
const MOST_WHILE_LOSSY: f64 = 0.5;

/// One leg's part of the [`EdgeLoad`].
#[derive(Default)]
pub(super) struct LegLoad {
    reserved: Rate,
    work: Work,
    /// When `reserved` last rose.
    since: Instant,
    /// The sibling that the caller was last told to move to, and when. `leaving` counts there until
    /// the move has settled.
    asked: Option<(RelayId, Instant)>,
    leaving: Rate,
    /// The leg came when the edge was already full, so its video has lower priority than that of the others.
    pub is_surplus: bool,
    /// It is no newcomer, since it was invited, or left this edge only a moment ago.
    pub keeps_place: bool,
    /// The leg was resumed from another edge.
    pub has_fled: bool,
    /// It is a guest, and this edge has not yet had the CPU time for its video.
    pub lacks_room: bool,
    pub has_ended: bool,
    /// The bandwidth saved, in both directions, while its video is limited to the minimum.
    withheld: Option<Rate>,
}

impl LegLoad {
    pub fn is_throttled(&self) -> bool {
        self.withheld.is_some()
    }

    pub fn reserved(&self) -> Rate {
        self.reserved
    }
}

/// Whether this edge can't take the call of a `leg` with this much `video`, whatever capacity its site has.
pub(super) fn is_full(cx: &Context, leg: Leg, video: VideoRate) -> bool {
    // A call that does not fit here can move to a sibling that it names, if all are ready that the site's ledger counts as room.
    let fits = cx.edge_state.load.staying() + price(cx, video) * 2 <= cx.view.bandwidth_model.each;
    let named = || cx.view.directory.ranked(cx.view.me.site, leg.call).take(EDGES_AT_HOME);
    // A TURN call can't. But a lane knows only its own share of the relay, so one of several does not refuse it for that.
    let can_move = || {
        (cx.flows.get(&leg).is_none_or(|it| it.access != Access::Turn)
            || cx.view.directory.lanes(cx.view.me) > 1)
            && siblings_in_use(cx).all(|sibling| is_ready(cx, sibling))
            && named().any(|relay| siblings_in_use(cx).any(|it| it == relay))
    };
    // The ledger of a site with one relay decides alone.
    cx.load.own.is_full() || is_strained(cx) || !(fits || cx.neighbours.siblings.is_empty() || can_move())
}

/// The phase in which such a `leg` begins here.
pub(super) fn first_phase(cx: &Context, leg: Leg, video: VideoRate) -> Phase {
    if is_full(cx, leg, video) { Phase::EdgeFull } else { Phase::Waiting }
}

fn siblings_in_use<'a>(cx: &'a Context) -> impl Iterator<Item = RelayId> + 'a {
    cx.neighbours.siblings.iter().copied().filter(|&it| !cx.view.directory.drained.has_relay(it))
}

impl Edge {
    /// The bandwidth that it has left, if a TURN client that does not fit should try a sibling. While one of those has failed
    /// or is drained it should not, since its call may have been admitted there.
    pub fn spare(&mut self, now: Instant, parts: &mut Parts) -> Option<Spare> {
        let cx = &Context::new(now, parts, &mut self.edge_state);
        let siblings = &cx.neighbours.siblings;
        let has_choice = !siblings.is_empty() && siblings.iter().all(|&it| is_ready(cx, it));
        has_choice.then(|| Spare {
            rate: cx.view.bandwidth_model.each - cx.edge_state.load.staying(),
            prices: [VideoRate::NONE, VideoRate::USUAL].map(|it| price(cx, it) * 2),
        })
    }
}

/// Whether this edge needs what it has left for its admitted calls: its CPU time, or bandwidth to repair their losses.
/// No site leader counts either.
pub(super) fn is_strained(cx: &Context) -> bool {
    let is_repairing =
        cx.now < cx.edge_state.lossy_until && cx.load.bandwidth_used(cx.view) >= MOST_WHILE_LOSSY;
    is_repairing || cx.load.lacks_time(cx.now, cx.view)
}

pub(super) fn price(cx: &Context, video: VideoRate) -> Rate {
    cx.view.bandwidth_model.site.price(Load::of(video))
}

fn is_ready(cx: &Context, sibling: RelayId) -> bool {
    let neighbours = &cx.neighbours;
    neighbours.tier(cx.now, sibling) <= Tier::Returned
        && neighbours.quality(sibling).is_some_and(|trunk| cx.now >= trunk.since + SETTLING)
}

impl CallLeg {
    /// Updates the leg's load, and tells its caller to move if that would balance the site.
    pub fn balance(&mut self, cx: &mut Context) {
        self.count_load(cx);
        cx.report_load();
        // A move is a small risk, so only a new caller is moved, or one for which there is no capacity.
        if self.route_state.is_some()
            && !self.is_turn(cx)
            && (self.load.is_surplus || cx.now < self.load.since + SETTLING)
            && self.load.asked.is_none_or(|(_, at)| cx.now >= at + REQUEST_AGAIN)
            && let Some((sibling, moved)) = self.better_edge(cx)
        {
            self.move_to(cx, sibling, moved);
        }
        self.throttle(cx);
    }

    /// Counts so much `load` as leaving for another `edge`, until the move has settled.
    pub fn note_leaving(&mut self, cx: &mut Context, edge: RelayId, load: Rate) {
        (self.load.asked, self.load.leaving) = (Some((edge, cx.now)), load);
        *cx.edge_state.load.leaving.entry(edge).or_default() += load;
    }

    /// Whether its caller has just been told to move.
    pub fn is_moving(&self, now: Instant) -> bool {
        self.load.asked.is_some_and(|(_, at)| now < at + SETTLING)
    }

    /// Limits the leg's video to the minimum while the edge lacks the bandwidth or the CPU time for it.
    fn throttle(&mut self, cx: &mut Context) {
        let saving = self.load.reserved - self.reserved_at_most(cx, VideoRate::LEAST);
        let lacks_time =
            self.load.lacks_room || cx.load.cpu_overload.sheds(self.pass.leg.call, self.has_lost_edge());
        let (leg, edge) = (&mut self.load, &mut cx.edge_state.load);
        let before = leg.withheld.take();
        edge.withheld -= before.unwrap_or_default();
        // A call that was admitted here has a sibling to move to, and one that has just been asked to will be gone
        // before it could slow down.
        let stays = before.is_some() || (leg.has_fled && leg.leaving == Rate::ZERO);
        // Calls can't be divided, so a full site's may not fit its survivors exactly. The headroom takes the odd one.
        let limit = cx.view.rate.min(cx.view.bandwidth_model.each + leg.reserved);
        let is_short = leg.is_surplus && stays && edge.reserved - edge.withheld > limit;
        if saving > Rate::ZERO && (is_short || lacks_time) {
            leg.withheld = Some(saving);
            edge.withheld += saving;
        }
        self.has_news |= before.is_some() != leg.is_throttled();
        if leg.is_throttled() && is_short {
            cx.webrtc.agent.make_way(cx.now, self.pass.leg);
        }
    }

    /// Whether throttling it would save anything.
    pub fn has_full_video(&self) -> bool {
        !self.load.is_throttled() && self.video().max(self.rates.far) > VideoRate::LEAST
    }

    /// Tells the sibling that the caller was sent to where the other party is.
    ///
    /// The caller's ticket may be too old to show that the other party has just moved too, and only the standby would
    /// have heard of that. Neither new edge would then know of the other.
    pub fn brief_successor(&self, cx: &mut Context) {
        if let Some(((sibling, _), peer)) = self.load.asked.zip(self.contact.peer) {
            cx.out.tell(sibling, Signal::LegState(peer));
        }
    }

    /// The other party's edge, if that is at this site too.
    fn local_far_edge(&self, cx: &Context) -> Option<RelayId> {
        Some(self.contact.peer?.location.edge).filter(|far| far.site == cx.view.me.site)
    }

    /// What the leg takes of this edge if neither party's video is above `limit`.
    fn reserved_at_most(&self, cx: &Context, limit: VideoRate) -> Rate {
        let [up, down] = [self.video(), self.rates.far].map(|video| price(cx, video.min(limit)));
        // A TURN client stays where it is admitted, so its call counts from when it asks.
        let is_asking = self.phase == Phase::Waiting && !self.load.has_ended && self.is_turn(cx);
        match self.local_far_edge(cx) {
            _ if self.route_state.is_none() && !is_asking => Rate::ZERO,
            // Two parties at one site share an edge, which then sends each stream only once.
            Some(_) => down,
            None => up + down,
        }
    }

    fn count_load(&mut self, cx: &mut Context) {
        let reserved = self.reserved_at_most(cx, VideoRate::MOST);
        let work = self.work(cx);
        let (leg, edge) = (&mut self.load, &mut cx.edge_state.load);
        edge.work = edge.work + work - std::mem::replace(&mut leg.work, work);
        let before = std::mem::replace(&mut leg.reserved, reserved);
        edge.reserved = edge.reserved + reserved - before;
        if reserved > before {
            leg.since = cx.now;
        }
        if let Some((sibling, _)) =
            leg.asked.filter(|&(_, at)| self.route_state.is_none() || cx.now >= at + SETTLING)
        {
            *edge.leaving.entry(sibling).or_default() -= std::mem::take(&mut leg.leaving);
        }
        leg.is_surplus = ((before == Rate::ZERO && !leg.keeps_place) || leg.is_surplus)
            && self.route_state.is_some()
            && edge.reserved > cx.view.bandwidth_model.each;
        if let Some(flow) = cx.flows.get_mut(&self.pass.leg) {
            flow.is_surplus = leg.is_surplus;
        }
    }

    /// The edge that the caller should move to, and the load that it adds there. Within one site,
    /// party B follows party A.
    fn better_edge(&self, cx: &Context) -> Option<(RelayId, Rate)> {
        if let Some(far) = self.local_far_edge(cx).filter(|_| self.pass.leg.party == Party::B) {
            let is_wanted = far != cx.view.me && cx.load.own.is_busy();
            return (is_wanted && is_ready(cx, far)).then_some((far, Rate::ZERO));
        }
        let call = price(cx, self.video()) + price(cx, self.rates.far);
        Some((self.lighter_sibling(cx, call).filter(|_| !self.load.keeps_place)?, call))
    }

    /// A sibling that the caller knows, and that would still have less than this edge has now if it took `more`.
    fn lighter_sibling(&self, cx: &Context, more: Rate) -> Option<RelayId> {
        let (edge, bandwidth_model, me) = (&cx.edge_state.load, cx.view.bandwidth_model, cx.view.me);
        if edge.staying() <= bandwidth_model.even_share() || self.pass.is_away(cx) {
            return None;
        }
        let mut known: Vec<_> = cx.view.directory.relays_at(me.site).collect();
        known.sort_by_cached_key(|relay| Reverse(relay.weight(self.pass.leg.call.0)));
        let report = |sibling| cx.neighbours.load_of(cx.now, sibling);
        let theirs =
            |sibling| report(sibling).callers + edge.leaving.get(&sibling).copied().unwrap_or_default();
        let is_deserted = |sibling| edge.arrivals.get(&sibling).is_some_and(|&at| cx.now < at + SETTLING);
        let siblings = known.into_iter().take(EDGES_AT_HOME).filter(|&sibling| sibling != me);
        siblings
            .filter(|&sibling| is_ready(cx, sibling) && !is_deserted(sibling) && !report(sibling).is_full())
            .filter(|&sibling| {
                theirs(sibling) + more + bandwidth_model.each.scaled(LOAD_STEP) < edge.staying()
            })
            .min_by_key(|&sibling| (Some(sibling) != self.location.standby, theirs(sibling)))
    }
}
