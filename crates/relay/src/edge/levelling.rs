//! Keeping a site's callers spread evenly over its edges.
//!
//! Credentials spread them by a hash, which is even only on average, and a failure sends them to standbys that
//! were picked in the same way. So an edge with more than its share asks newcomers to move to a mate that has less.
//! They lose nothing by it, for the old edge carries their media until they have gone.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use routing::Load;
use wire::access::Down;
use wire::{EDGES_AT_HOME, Instant, Party, Rate, RelayId, Span, VideoRate};

use super::{Context, Host};
use crate::Steering;
use crate::signal::Signal;
use crate::switch::Tier;

/// Edges that differ by less than this share of their room are level enough.
const LEVEL: f64 = 0.04;

/// A move is a small risk, so only a caller that came this lately is asked, or one for which there is no room.
const NEWCOMER: Span = Span::from_millis(1_600);

/// An edge that sends this share of its rate is full, whatever the ledgers say: they do not know what parity costs it.
const BRIMMING: f64 = 0.94;

/// A caller that was asked has moved by then, even if it had to shake hands first.
const MOVING: Span = Span::from_secs(1);

/// One that has not is left alone for this long, so that others are asked instead.
const ASK_AGAIN: Span = Span::from_secs(6);

/// A mate must have answered for this long. One that has returned then has its trunks over the links again, and
/// one that is losing packets would have fallen silent.
const STEADY: Span = Span::from_millis(1_500);

/// What all of an edge's callers take of its way out.
#[derive(Default)]
pub(super) struct Seats {
    taken: Rate,
    /// Of that, what is about to move.
    leaving: Rate,
    /// When a caller last came here from each mate.
    left: BTreeMap<RelayId, Instant>,
}

impl Seats {
    /// Notes that a caller has come from `mate`. It may be losing packets, which an idle trunk is slow to show.
    pub fn note_arrival(&mut self, now: Instant, mate: RelayId) {
        self.left.insert(mate, now);
    }

    fn is_deserted(&self, now: Instant, mate: RelayId) -> bool {
        self.left.get(&mate).is_some_and(|&at| now < at + STEADY)
    }

    /// What will be left when those that were asked to move have done so.
    pub fn staying(&self) -> Rate {
        self.taken - self.leaving
    }
}

/// One leg's part of the [`Seats`].
#[derive(Default)]
pub(super) struct Seat {
    taken: Rate,
    leaving: Rate,
    since: Instant,
    asked: Option<Instant>,
    sent_to: Option<RelayId>,
    /// It came when the edge was full already, so its video yields to that of the others.
    pub is_surplus: bool,
}

impl Seat {
    /// The leg's rate has risen, so it may be asked to move as a new one would.
    pub fn renew(&mut self, now: Instant) {
        self.since = now;
    }
}

/// Whether this edge has no room for another caller, whatever room its site has.
pub(super) fn is_crowded(cx: &Context, video: VideoRate) -> bool {
    // One that does not quite fit can be sent to a mate, if they are all ready to take it.
    let (taken, tariff) = (cx.desk.seats.staying(), cx.switch.tariff);
    let can_level = || cx.switch.neighbours.mates.iter().all(|&mate| is_ready(cx, mate));
    let is_full = taken >= tariff.each
        || (taken + tariff.site.price(Load::of(video)) * 2 > tariff.each && !can_level());
    let is_brimming = cx.switch.neighbours.burdens.sending() > cx.switch.rate.scaled(BRIMMING);
    let is_strained = cx.switch.strain.is_on(cx.now, cx.switch.me);
    cx.switch.policy.steering == Steering::Reserved && (is_brimming || is_strained || is_full)
}

fn is_ready(cx: &Context, mate: RelayId) -> bool {
    let neighbours = &cx.switch.neighbours;
    neighbours.tier(cx.now, mate) <= Tier::Returned
        && neighbours.quality(mate).is_some_and(|trunk| cx.now >= trunk.since + STEADY)
}

impl Host {
    /// Counts what the leg takes now, and asks its caller to move if that would level the site.
    pub fn level(&mut self, cx: &mut Context) {
        self.take_seat(cx);
        if self.course.is_some()
            && self.pass.offloaded.is_none()
            && cx.switch.policy.steering == Steering::Reserved
            && (self.seat.is_surplus || cx.now < self.seat.since + NEWCOMER)
            && self.seat.asked.is_none_or(|at| cx.now >= at + ASK_AGAIN)
        {
            self.offer_a_move(cx);
        }
        cx.switch.tell_burden(cx.now, cx.desk.seats.staying());
    }

    /// The caller has left. Its ticket may be too old to say that the other party has just moved too, and the mate
    /// that it was sent to may not be the standby, which would have heard. Neither edge would then know of the other.
    pub fn brief_successor(&self, cx: &mut Context) {
        if let Some((mate, peer)) = self.seat.sent_to.zip(self.contact.peer) {
            cx.switch.tell(cx.now, mate, Signal::Hello(peer));
        }
    }

    /// What the leg's own stream and the other party's take of this edge.
    fn streams(&self, cx: &Context) -> [Rate; 2] {
        [self.video(), self.rates.far].map(|video| cx.switch.tariff.site.price(Load::of(video)))
    }

    /// The other party's edge, if that is at this site too.
    fn sibling(&self, cx: &Context) -> Option<RelayId> {
        Some(self.contact.peer?.location.edge).filter(|far| far.site == cx.switch.me.site)
    }

    fn take_seat(&mut self, cx: &mut Context) {
        // Two parties at one site share an edge, which then sends each stream only once.
        let [up, down] = self.streams(cx);
        let taken =
            self.course.map_or(Rate::ZERO, |_| if self.sibling(cx).is_some() { down } else { up + down });
        let is_new = self.seat.taken == Rate::ZERO;
        if is_new {
            self.seat.since = cx.now;
        }
        let is_moving = self.course.is_some() && self.seat.asked.is_some_and(|at| cx.now < at + MOVING);
        self.reseat(cx, taken, if is_moving { self.seat.leaving } else { Rate::ZERO });

        let is_surplus = (is_new || self.seat.is_surplus) && cx.desk.seats.taken > cx.switch.tariff.each;
        self.seat.is_surplus = is_surplus && self.course.is_some();
        if let Some(port) = cx.switch.ports.get_mut(&self.pass.leg) {
            port.is_surplus = self.seat.is_surplus;
        }
    }

    fn offer_a_move(&mut self, cx: &mut Context) {
        let call = self.streams(cx).into_iter().sum();
        let (mate, moved) = match self.sibling(cx) {
            Some(sibling) if self.pass.leg.party == Party::B => (self.to_rejoin(cx, sibling), Rate::ZERO),
            _ => (self.lighter_mate(cx, call), call),
        };
        if let Some(mate) = mate {
            // The mate must know how busy this edge is, or it might send the caller straight back.
            cx.switch.tell_burden(cx.now, cx.desk.seats.staying());
            (self.seat.asked, self.seat.sent_to) = (Some(cx.now), Some(mate));
            self.reseat(cx, self.seat.taken, moved);
            cx.switch.neighbours.burdens.note_sent(cx.now, mate, moved);
            cx.switch.tell_caller(cx.now, self.id, &Down::Prefer(mate));
        }
    }

    fn reseat(&mut self, cx: &mut Context, taken: Rate, leaving: Rate) {
        let seats = &mut cx.desk.seats;
        seats.taken = seats.taken + taken - std::mem::replace(&mut self.seat.taken, taken);
        seats.leaving = seats.leaving + leaving - std::mem::replace(&mut self.seat.leaving, leaving);
    }

    /// Party B follows party A, if they were parted while this edge is busy.
    fn to_rejoin(&self, cx: &Context, sibling: RelayId) -> Option<RelayId> {
        let is_wanted = sibling != cx.switch.me && cx.switch.neighbours.burdens.is_busy(cx.now);
        (is_wanted && is_ready(cx, sibling)).then_some(sibling)
    }

    /// A mate that the caller knows, and that would still have less than this edge has now if it took `more`.
    fn lighter_mate(&self, cx: &Context, more: Rate) -> Option<RelayId> {
        let (mine, tariff, neighbours) = (cx.desk.seats.staying(), cx.switch.tariff, &cx.switch.neighbours);
        if mine <= tariff.even_share() || self.pass.homes[0] != cx.switch.me.site {
            return None;
        }
        let mut known: Vec<_> = cx.switch.directory.relays_at(cx.switch.me.site).collect();
        known.sort_by_cached_key(|relay| Reverse(relay.weight(self.pass.leg.call.0)));
        let theirs = |mate| neighbours.burdens.callers_of(cx.now, mate);
        let mates = known.into_iter().take(EDGES_AT_HOME).filter(|&mate| mate != cx.switch.me);
        mates
            .filter(|&mate| is_ready(cx, mate) && !cx.desk.seats.is_deserted(cx.now, mate))
            .filter(|&mate| theirs(mate) + more + tariff.each.scaled(LEVEL) < mine)
            .min_by_key(|&mate| (Some(mate) != self.location.standby, theirs(mate)))
    }
}
