//! Asking for room. A call is admitted when the steward of every site on its primary and its backup
//! has granted it; a shortage sends it to the next best route, and it is refused when none is left.

use routing::{Ask, Claimant, Resource, Role, Shortage, Trip};
use rustc_hash::FxHashMap;
use wire::access::{Reason, Refusal};
use wire::{Class, Instant, MAX_AGE, Party, Path, Route, SiteId, Span};

use super::escort::Escort;
use super::host::Stage;
use super::{Context, Host};
use crate::Steering;
use crate::signal::Signal;

/// What a steward said was full is not asked for again for this long.
const SHORTAGE_LIFE: Span = Span::from_secs(2);

/// An ask is given its route's round trip and this much more, which grows with each silence.
const ANSWER_SLACK: Span = Span::from_millis(120);
const LONGEST_WAIT: Span = Span::from_millis(1_200);

/// A call waits this long for paths and answers: enough for two stewards in a row to take office.
const PATIENCE: Span = Span::from_secs(6);

/// A call is refused after this many routes were short, so that a refusal is prompt.
const MOST_ROUTES: u8 = 12;

/// How soon a call looks again for a path when there is none.
const NO_PATH_RETRY: Span = Span::from_millis(250);

/// By then, calls that have ended have given their room back.
const RETRY_AFTER: Span = Span::from_secs(5);

/// A failure may displace 200,000 calls, whose asks for new backups would deafen one steward for seconds.
/// So a site's edges together make one such ask in this time, and may save up this much of them.
const TURN: Span = Span::from_micros(50);
const SAVED_TURNS: Span = Span::from_millis(50);

/// A key frame with its headers and parity, and half of another that happens to be ahead of it.
const KEY_FRAME_BITS: u64 = 450_000;

/// The most that a hop adds to an age for a queue that it only suspects: half of a full one.
const MOST_DOUBT: Span = Span::from_millis(50);

/// What stewards have lately said is full. One call's answer saves the others a round trip.
#[derive(Default)]
pub(super) struct Shortages(FxHashMap<(Resource, Class, Option<Path>), Instant>);

impl Shortages {
    pub fn note(&mut self, now: Instant, ask: &Ask, short: &[Shortage]) {
        for &Shortage { resource, role } in short {
            self.0.insert((resource, ask.class, None), now + SHORTAGE_LIFE);
            if role == Role::Backup {
                self.0.insert((resource, ask.class, Some(ask.route.primary)), now + SHORTAGE_LIFE);
            }
        }
    }

    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, until| now < *until);
    }

    /// In the form that the planner takes.
    pub fn of(&self, class: Class) -> impl Fn(Resource, Option<&Path>) -> bool {
        move |resource, backup_of| {
            !self.0.is_empty() && self.0.contains_key(&(resource, class, backup_of.copied()))
        }
    }
}

/// A leg's dealings with the stewards.
pub(super) struct Asking {
    open: Option<Box<Open>>,
    /// It has waited for its turn to ask.
    has_turn: bool,
    attempt: u32,
    first_try: Option<Instant>,
    silences: u8,
    denials: u8,
    /// Nothing is asked before this.
    pub not_before: Instant,
}

struct Open {
    ask: Ask,
    unanswered: Vec<SiteId>,
    until: Instant,
}

impl Asking {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            open: None,
            has_turn: false,
            attempt: cx.roll() as u32,
            first_try: None,
            silences: 0,
            denials: 0,
            not_before: cx.now,
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let wait = Some(self.not_before).filter(|&at| at > now);
        self.open.as_ref().map(|open| open.until).or(wait).unwrap_or(Instant::NEVER)
    }

    /// Whether a new ask may be made. One that has gone unanswered is given up.
    pub fn is_free(&mut self, cx: &mut Context) -> bool {
        if self.open.as_ref().is_some_and(|open| cx.now >= open.until) {
            self.silences = self.silences.saturating_add(1);
            self.abandon(cx);
        }
        self.open.is_none() && cx.now >= self.not_before
    }

    /// Whether anything was denied since the last grant, or since it was last [forgiven](Self::forgive).
    pub fn was_denied(&self) -> bool {
        self.denials > 0
    }

    pub fn forgive(&mut self) {
        self.denials = 0;
    }

    /// Whether a leg that is under way may ask now. If not, it is given the edge's next free turn.
    fn take_turn(&mut self, cx: &mut Context) -> bool {
        if std::mem::take(&mut self.has_turn) {
            return true;
        }
        let edges = cx.switch.neighbours.mates.len() as u64 + 1;
        let turn = cx.desk.next_turn.max(cx.now - SAVED_TURNS);
        cx.desk.next_turn = turn + TURN * edges;
        if turn > cx.now {
            (self.has_turn, self.not_before) = (true, turn);
        }
        !self.has_turn
    }

    pub fn abandon(&mut self, cx: &mut Context) {
        if let Some(Open { ask, .. }) = self.open.take().map(|open| *open) {
            ask.sites()
                .into_iter()
                .for_each(|site| cx.switch.tell_steward(cx.now, site, Signal::Withdraw(ask)));
        }
    }
}

impl Host {
    /// Party A's edge asks for both directions, and party B's takes its word.
    pub fn seek_admission(&mut self, cx: &mut Context) {
        let Some(peer) = self.contact.peer else { return };
        match (self.stage, peer.stage) {
            (_, Stage::Admitted(route)) => self.admit(cx, route.reversed()),
            (_, Stage::Refused(refusal)) => self.refuse(cx, refusal.reason),
            (_, Stage::HungUp) => self.asking.abandon(cx),
            _ if self.pass.leg.party == Party::B || self.pass.is_stray => {}
            (Stage::Crowded, _) | (_, Stage::Crowded) => self.refuse_for_want_of_room(cx),
            _ if self.asking.is_free(cx) => self.try_a_route(cx, self.trip(cx, peer.location.edge.site)),
            _ => {}
        }
    }

    fn try_a_route(&mut self, cx: &mut Context, trip: Trip) {
        let is_out_of_time = cx.now >= *self.asking.first_try.get_or_insert(cx.now) + PATIENCE;
        let route = match cx.switch.policy.steering {
            Steering::Reserved if self.asking.denials >= MOST_ROUTES => Err(Reason::Capacity),
            Steering::Reserved => (cx.switch.planner().route(trip, cx.desk.shortages.of(self.pass.class)))
                .and_then(|route| self.audible(cx, trip, route)),
            Steering::Naive | Steering::Direct => {
                return super::steering::unreserved_route(cx, trip)
                    .into_iter()
                    .for_each(|route| self.admit(cx, route));
            }
        };
        match route {
            Err(Reason::Capacity) => self.refuse_for_want_of_room(cx),
            _ if is_out_of_time => self.refuse(cx, Reason::Unreachable),
            Err(_) => self.asking.not_before = cx.now + NO_PATH_RETRY,
            Ok(route) => self.ask(cx, route, None),
        }
    }

    /// A caller that begins away from home can't tell its last mile from a queue on the link, so for some seconds
    /// that counts twice in its packets' ages. A new call on which they would all seem late is as good as unreachable.
    fn audible(&self, cx: &Context, trip: Trip, route: Route) -> Result<Route, Reason> {
        let near = self.access_delay(cx);
        let legs = [(trip.from, near), (trip.to, trip.access - near)].into_iter().zip(self.pass.homes);
        let away = legs.filter(|&((edge, _), home)| edge != home);
        let doubt: Span = away
            .map(|((edge, access), home)| (access - cx.switch.table.said(edge, home).delay()).min(MOST_DOUBT))
            .sum();
        let is_heard =
            doubt == Span::ZERO || cx.switch.table.delay(&route.primary) + trip.access + doubt <= MAX_AGE;
        is_heard.then_some(route).ok_or(Reason::Unreachable)
    }

    pub fn trip(&self, cx: &Context, to: SiteId) -> Trip {
        let access = self.access_delay(cx) + self.contact.peer.map_or(Span::ZERO, |peer| peer.access);
        // Links differ, but the direct one is a fair sample of those that the call may take.
        let capacity = cx.switch.directory.capacity(cx.switch.me.site, to);
        Trip {
            call: self.pass.leg.call,
            from: cx.switch.me.site,
            to,
            admitted: self.course.is_some(),
            access,
            burst: match self.pass.class {
                Class::Audio => Span::ZERO,
                Class::Video => Span(KEY_FRAME_BITS * 1_000_000 / capacity.0.max(1)),
            },
        }
    }

    /// Asks for `route`, but for what is `held` already.
    pub fn ask(&mut self, cx: &mut Context, route: Route, held: Option<Route>) {
        if self.course.is_some() && !self.asking.take_turn(cx) {
            return;
        }
        let claimant = match self.course {
            None => Claimant::New,
            Some(course) if course.is_reserved => Claimant::Settled,
            Some(_) => Claimant::Stranded,
        };
        let asking = &mut self.asking;
        asking.attempt = asking.attempt.wrapping_add(1);
        let ask = Ask {
            leg: self.pass.leg,
            attempt: asking.attempt,
            class: self.pass.class,
            route,
            held,
            claimant,
        };
        let unanswered = ask.sites();
        if unanswered.is_empty() {
            return self.on_grant(cx, route);
        }
        let paths = cx.switch.signal_paths();
        let farthest = unanswered.iter().filter_map(|&site| paths.cost_to(site)).max().unwrap_or_default();
        let wait = LONGEST_WAIT.min(farthest * 2 + ANSWER_SLACK * (u64::from(asking.silences) + 1));
        unanswered.iter().for_each(|&site| cx.switch.tell_steward(cx.now, site, Signal::Ask(ask)));
        asking.open = Some(Box::new(Open { ask, unanswered, until: cx.now + wait }));
    }

    pub fn on_answer(&mut self, cx: &mut Context, from: SiteId, ask: &Ask, is_granted: bool) {
        self.on_lodging_answer(cx, ask, is_granted);
        let Some(open) = self.asking.open.as_mut().filter(|open| open.ask == *ask) else { return };
        open.unanswered.retain(|&site| site != from);
        if !is_granted {
            self.asking.denials = self.asking.denials.saturating_add(1);
            self.asking.abandon(cx);
        } else if open.unanswered.is_empty() {
            // The answers took a round trip, and the route may have come to grief meanwhile.
            if self.course.is_none() && !cx.switch.planner().welcomes(&ask.route.primary) {
                return self.asking.abandon(cx);
            }
            self.asking.open = None;
            self.on_grant(cx, ask.route);
        }
    }

    fn on_grant(&mut self, cx: &mut Context, route: Route) {
        (self.asking.silences, self.asking.denials) = (0, 0);
        if self.course.is_some() { self.take_granted(cx, route) } else { self.admit(cx, route) }
    }

    fn admit(&mut self, cx: &mut Context, route: Route) {
        self.asking.abandon(cx);
        cx.switch.counters.admitted += 1;
        self.enter(cx, Stage::Admitted(route));
        self.set_out(cx, route);
        if let Some(backup) = &route.backup {
            self.escort = Escort::begin(cx, self.pass.class, backup);
        }
    }

    /// An edge that the caller has left may have admitted the call. Once the other party's edge has answered
    /// this one, it has either said so or will not listen to the old one.
    fn refuse_for_want_of_room(&mut self, cx: &mut Context) {
        if self.contact.is_known || cx.now >= *self.asking.first_try.get_or_insert(cx.now) + PATIENCE {
            self.refuse(cx, Reason::Capacity);
        }
    }

    fn refuse(&mut self, cx: &mut Context, reason: Reason) {
        self.asking.abandon(cx);
        cx.switch.counters.refused += 1;
        self.enter(cx, Stage::Refused(Refusal { reason, retry_after: RETRY_AFTER }));
    }
}
