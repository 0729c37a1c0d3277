//! Room for a caller that is attached away from its home site.
//!
//! Its access leg then crosses the link between the two sites, where nothing was reserved for it. So it asks
//! this site's steward for room on that link. Without it a new call is refused, and an admitted one
//! keeps its audio but not its video, so that a dark site's callers don't drown each other.

use routing::{Ask, Claimant};
use wire::{Class, Instant, Path, Route, Span};

use super::guest::Pass;
use super::host::Stage;
use super::{Context, Host};
use crate::Steering;
use crate::signal::Signal;

/// How soon it asks again, whether it was denied or not answered.
const ASK_AGAIN: Span = Span::from_secs(1);

/// A new call asks only after this long, by when the callers who were admitted at its home have come and asked.
const GIVING_WAY: Span = Span::from_millis(400);

/// Always the same, so that each ask replaces the last, and a caller that keeps attaching piles up no grants.
const ATTEMPT: u32 = u32::MAX;

pub(super) struct Lodging {
    /// The link is asked for in one direction only, since the steward of the other may be dead.
    /// A call's two directions are alike, so the one stands for both.
    ask: Ask,
    is_granted: bool,
    is_denied: bool,
    next_ask: Instant,
}

impl Lodging {
    pub fn needed(cx: &mut Context, pass: &Pass, is_admitted: bool) -> Option<Box<Self>> {
        let (here, home) = (cx.switch.me.site, pass.homes[0]);
        let is_away = home != here && !pass.is_stray && cx.switch.directory.sites.contains_key(&home);
        let primary =
            Path::new([here, home]).filter(|_| is_away && cx.switch.policy.steering == Steering::Reserved)?;
        let (route, held) =
            (Route { primary, backup: None }, Some(Route { primary: Path::at(home), backup: None }));
        let (claimant, next_ask) =
            if is_admitted { (Claimant::Stranded, cx.now) } else { (Claimant::New, cx.now + GIVING_WAY) };
        let ask = Ask { leg: pass.leg, attempt: ATTEMPT, class: pass.class, route, held, claimant };
        Some(Box::new(Self { ask, is_granted: false, is_denied: false, next_ask }))
    }
}

impl Host {
    /// Asks for room on the link home, if the leg needs it and it is time.
    pub fn seek_lodging(&mut self, cx: &mut Context) {
        if let Some(lodging) = self.lodging.as_mut().filter(|it| !it.is_granted && cx.now >= it.next_ask) {
            lodging.next_ask = cx.now + ASK_AGAIN;
            cx.switch.tell_steward(cx.now, cx.switch.me.site, Signal::Ask(lodging.ask));
        }
    }

    pub fn on_lodging_answer(&mut self, cx: &mut Context, ask: &Ask, is_granted: bool) {
        let Some(lodging) = self.lodging.as_mut().filter(|it| it.ask == *ask && !it.is_granted) else {
            return;
        };
        if !is_granted && self.stage == Stage::Waiting {
            return self.enter(cx, Stage::Crowded);
        }
        let is_granted = is_granted || (ask.class == Class::Audio && self.course.is_some());
        if is_granted {
            cx.desk.holdings.hold(ask.leg, ask.class, &ask.route);
        }
        (lodging.is_granted, lodging.is_denied) = (is_granted, !is_granted);
        self.thin_downlink(cx, !is_granted);
    }

    /// When a new call that must have room on the link home, before anything else, will next ask for it.
    pub fn awaits_lodging(&self) -> Option<Instant> {
        let lodging = self.lodging.as_ref().filter(|it| !it.is_granted && self.stage == Stage::Waiting)?;
        Some(lodging.next_ask)
    }

    /// Whether the link to the caller has no room for its video.
    pub fn is_lodging_denied(&self) -> bool {
        self.lodging.as_ref().is_some_and(|lodging| lodging.is_denied)
    }

    pub fn end_lodging(&mut self, cx: &mut Context) {
        if let Some(lodging) = self.lodging.take().filter(|lodging| lodging.is_granted) {
            cx.desk.holdings.release(lodging.ask.class, &lodging.ask.route);
        }
        self.thin_downlink(cx, false);
    }

    fn thin_downlink(&self, cx: &mut Context, is_thinned: bool) {
        if let Some(port) = cx.switch.ports.get_mut(&self.pass.leg) {
            port.is_thinned = is_thinned;
        }
    }
}
