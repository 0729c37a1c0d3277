//! Room for a caller that is attached away from its home site.
//!
//! Its access leg then crosses the link between the two sites, where nothing was reserved for it. So it asks
//! this site's steward for room on that link. Without it a new call is refused, and an admitted one
//! keeps its audio but not its video, so that a dark site's callers don't drown each other.

use routing::{Ask, Claimant, Reservation, Stream};
use trunk::{AccessId, Peer};
use wire::access::FAR_REFUGE;
use wire::{Instant, Path, Route, Span, VideoRate};

use super::guest::Pass;
use super::host::Stage;
use super::ticket::Admission;
use super::{Context, Host};
use crate::Steering;
use crate::signal::Signal;

/// How soon it asks again, whether it was denied or not answered.
const ASK_AGAIN: Span = Span::from_secs(1);

/// The ledger knows nothing of the caller's own direction, or of what a failure adds. So video is also given up,
/// for the second span, when the round trip to the caller has grown by the first.
const QUEUED: Span = Span::from_millis(70);
const GIVEN_UP: Span = Span::from_secs(3);

/// How often that is looked for.
const WATCH: Span = Span::from_millis(150);

/// A new call, or video from afar or in a crowd, asks only after this long, by when those with a better claim have come and asked.
const GIVING_WAY: Span = Span::from_millis(400);

/// Always the same, so that each ask replaces the last, and a caller that keeps attaching piles up no grants.
const ATTEMPT: u32 = u32::MAX;

pub(super) struct Lodging {
    /// The link is asked for in one direction only, since the steward of the other may be dead.
    /// It stands for both, at the greater of their rates.
    ask: Ask,
    tenure: Tenure,
    next_ask: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Awaited,
    Granted,
    /// It goes on sending audio and a trickle of video, and holds room for that whether or not there is any.
    Denied,
}

impl Tenure {
    fn held(self, wanted: Reservation) -> Option<Reservation> {
        match self {
            Self::Awaited => None,
            Self::Granted => Some(wanted),
            Self::Denied => Some(Reservation { video: wanted.video.min(VideoRate::LEAST), ..wanted }),
        }
    }
}

impl Lodging {
    pub fn needed(
        cx: &mut Context,
        id: AccessId,
        pass: &Pass,
        video: VideoRate,
        admission: Option<&Admission>,
    ) -> Option<Box<Self>> {
        let (here, home) = (cx.view.me.site, pass.homes[0]);
        let crosses_a_link =
            pass.is_away(cx) && !pass.is_stray && cx.view.directory.sites.contains_key(&home);
        let primary = Path::new([here, home])
            .filter(|_| crosses_a_link && cx.view.policy.steering == Steering::Reserved)?;
        let (route, held) =
            (Route { primary, backup: None }, Route { primary: Path::at(home), backup: None });
        let stream = Stream { video, held: Some(Reservation { route: held, video: VideoRate::MOST }) };
        let claimant = if admission.is_some() { Claimant::Stranded } else { Claimant::New };
        let is_far = cx.neighbours.endpoint.quality(Peer::Access(id)).is_some_and(|it| it.rtt > FAR_REFUGE);
        let gives_way = admission.is_none_or(|it| it.is_refuge_narrow || (is_far && video.is_some()));
        let next_ask = if gives_way { cx.now + GIVING_WAY } else { cx.now };
        let ask = Ask { leg: pass.leg, attempt: ATTEMPT, route, stream, back: None, claimant };
        Some(Box::new(Self { ask, tenure: Tenure::Awaited, next_ask }))
    }
}

impl Host {
    /// Asks for room on the link home, if the leg needs it and it is time, or gives up room that is not there.
    pub fn seek_lodging(&mut self, cx: &mut Context) {
        self.resize_lodging(cx);
        let Some(lodging) = &mut self.lodging else { return };
        let access = cx.neighbours.endpoint.quality(Peer::Access(self.id));
        if lodging.ask.video().is_some()
            && access.is_some_and(|it| it.swelling >= QUEUED)
            && self.course.is_some()
        {
            lodging.next_ask = cx.now + GIVEN_UP;
            self.lodge(cx, Tenure::Denied);
        } else if lodging.tenure == Tenure::Awaited && cx.now < lodging.next_ask && self.course.is_some() {
            self.lodge(cx, Tenure::Denied);
        } else if lodging.tenure != Tenure::Granted && cx.now >= lodging.next_ask {
            lodging.next_ask = cx.now + ASK_AGAIN;
            cx.out.tell_steward(cx.view.me.site, Signal::Ask(lodging.ask));
        }
    }

    /// Starts afresh if either party's rate has changed.
    fn resize_lodging(&mut self, cx: &mut Context) {
        let video = self.video().max(self.rates.far);
        if self.lodging.as_ref().is_some_and(|lodging| lodging.ask.video() != video) {
            self.lodge(cx, Tenure::Awaited);
            self.lodging.iter_mut().for_each(|it| (it.ask.stream.video, it.next_ask) = (video, cx.now));
        }
    }

    pub fn on_lodging_answer(&mut self, cx: &mut Context, ask: &Ask, is_granted: bool) {
        if !self.lodging.as_ref().is_some_and(|it| it.ask == *ask && it.tenure != Tenure::Granted) {
            return;
        }
        if !is_granted && self.stage == Stage::Waiting {
            return self.enter(cx, Stage::Crowded);
        }
        self.lodge(cx, if is_granted || !ask.video().is_some() { Tenure::Granted } else { Tenure::Denied });
    }

    /// When a new call that must have room on the link home, before anything else, will next ask for it.
    pub fn awaits_lodging(&self) -> Option<Instant> {
        let lodging = self.lodging.as_ref().filter(|it| it.tenure == Tenure::Awaited)?;
        (self.stage == Stage::Waiting).then_some(lodging.next_ask)
    }

    pub fn postpone_lodging(&mut self, until: Instant) {
        self.lodging.iter_mut().for_each(|lodging| lodging.next_ask = until);
    }

    /// When the way to the caller should next be looked at.
    pub fn lodging_deadline(&self, now: Instant) -> Instant {
        let has_video =
            self.lodging.as_ref().is_some_and(|it| it.tenure == Tenure::Granted && it.ask.video().is_some());
        if has_video { now + WATCH } else { Instant::NEVER }
    }

    /// Whether the link to the caller has no room for its video.
    pub fn is_lodging_denied(&self) -> bool {
        self.lodging.as_ref().is_some_and(|lodging| lodging.tenure == Tenure::Denied)
    }

    pub fn end_lodging(&mut self, cx: &mut Context) {
        self.lodge(cx, Tenure::Awaited);
        self.lodging = None;
    }

    /// The one place where a tenure changes, so that the holdings and the port always match.
    fn lodge(&mut self, cx: &mut Context, tenure: Tenure) {
        let Some(lodging) = self.lodging.as_mut().filter(|it| it.tenure != tenure) else { return };
        let (leg, wanted) = (lodging.ask.leg, lodging.ask.reservation());
        let before = std::mem::replace(&mut lodging.tenure, tenure);
        before.held(wanted).inspect(|&held| cx.desk.holdings.release(held));
        tenure.held(wanted).inspect(|&held| cx.desk.holdings.hold(leg, held));
        if let Some(port) = cx.ports.get_mut(&leg) {
            port.is_thinned = tenure == Tenure::Denied;
        }
    }
}
