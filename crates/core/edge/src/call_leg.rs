//! A call leg at its edge: its admission state, its timers, and its status.

use routing::Reservation;
use trunk::{AccessId, Peer};
use wire::access::{Epoch, Reason, State, Ticket, VideoRequest, VideoStatus};
use wire::{Instant, Location, Path, RelayId, SiteId, Span, VideoRate};

use super::Context;
use super::admission::RequestState;
use super::balance::LegLoad;
use super::contact::Contact;
use super::history::Recorder;
use super::pass::Pass;
use super::phase::{Phase, Prospect, Tenure};
use super::rate::Rates;
use super::rejoining::Inheritance;
use super::remote_access::RemoteAccess;
use super::rich_audio::RichAudio;
use super::route_state::RouteState;
use super::ticket::TicketContents;
use super::way_back::WayBack;
use super::way_in::WayIn;
use forward::CallStatus;
use forward::flow::{Access, Flows, StartupCopies};
use forward::ice_agent::WebRtc;
use forward::neighbours::Neighbours;
use forward::signal::leg_state::{LegState, Stage};
use forward::view::View;
use record::{Ending, Media};

/// Every leg is reviewed about this often, even if nothing happens to it.
const REVIEW: Span = Span::from_secs(1);

/// A refusal is kept for this long, so that the other party hears of it too.
const REFUSAL_LIFETIME: Span = Span::from_secs(2);

/// The longest that a refusal is hidden from the other party, unless the refused caller leaves first. A caller that is
/// moving to another edge may never see its refusal, and be admitted there. News of that move must arrive first.
const REFUSAL_DOUBT: Span = Span::from_secs(1);

/// The most bytes in the names of a path's sites. Longer ones are cut short, so that a status fits in a datagram.
const PATH_NAMES: usize = 280;

pub(super) struct CallLeg {
    pub id: AccessId,
    pub pass: Pass,
    pub epoch: Epoch,
    pub location: Location,
    pub phase: Phase,
    /// Why it may not start a call. It came with a stale ticket, and can only rejoin one that goes on.
    pub bar: Option<Reason>,
    pub contact: Contact,
    pub requests: RequestState,
    pub remote_access: Option<Box<RemoteAccess>>,
    pub way_back: WayBack,
    pub way_in: WayIn,
    pub rates: Rates,
    pub rich_audio: RichAudio,
    /// The number of the caller's latest request for a rate.
    video_request: Option<u32>,
    pub load: LegLoad,
    pub startup_copies: StartupCopies,
    /// The leg's paths and reserved rate, while it is admitted.
    pub route_state: Option<RouteState>,
    /// What it has from an earlier run of its party, until it is admitted.
    pub inheritance: Option<Inheritance>,
    /// The reservation that this edge refreshes for the leg, and when it may begin to.
    pub refreshed: Option<Reservation>,
    pub refresh_from: Instant,
    pub tenure: Tenure,
    pub prospect: Prospect,
    /// When to ask next whether the caller has moved, if it is silent.
    pub next_inquiry: Instant,
    /// The caller's status and ticket are out of date.
    pub has_news: bool,
    /// The last status that it was sent limited its video.
    was_told_limit: bool,
    pub reroutes: u32,
    /// This is the last relay at the caller's home site, and the call would not work from any other site.
    pub has_no_fallback_site: bool,
    pub next_advice: Instant,
    pub started: Instant,
    pub recorder: Recorder,
    pub phase_since: Instant,
    /// The counts of policed packets in its flow, when they were last read.
    pub policed: u64,
    pub over_rate: u32,
}

impl CallLeg {
    pub fn new(
        cx: &mut Context,
        id: AccessId,
        pass: Pass,
        epoch: Epoch,
        mut admission: Option<TicketContents>,
        overheard: Option<LegState>,
        wanted: VideoRate,
    ) -> Self {
        let mut remembered = admission.as_ref().and_then(|admission| admission.peer);
        // A stale ticket's call may have ended long ago, so the other edge must confirm it, or it
        // must be admitted again.
        if admission.take_if(|admission| admission.is_stale(cx.unix_time_at(admission.edge))).is_some() {
            cx.out.counters.bad_tickets += 1;
            remembered.iter_mut().for_each(|peer| peer.stage = Stage::Waiting);
        }
        let newer = overheard.filter(|heard| !remembered.is_some_and(|known| heard.is_before(&known)));
        let video =
            admission.as_ref().map_or(wanted.min(pass.video_limit), |admission| admission.route_state.video);
        let far = newer.or(remembered).map_or(VideoRate::NONE, |peer| peer.video);
        let mut call_leg = Self {
            id,
            pass,
            epoch,
            location: Location { edge: cx.view.me, standby: None },
            phase: super::balance::first_phase(cx, pass.leg, video),
            bar: None,
            contact: Contact::new(cx, newer.or(remembered)),
            requests: RequestState::new(cx),
            remote_access: RemoteAccess::needed(cx, id, &pass, video.max(far), admission.as_ref()),
            way_back: WayBack::default(),
            way_in: WayIn::default(),
            rates: Rates { far, ..Rates::default() },
            rich_audio: RichAudio::default(),
            video_request: None,
            load: LegLoad::default(),
            startup_copies: StartupCopies::default(),
            route_state: None,
            inheritance: None,
            refreshed: None,
            refresh_from: cx.now,
            tenure: Tenure::lapsed_if(
                admission.as_ref().is_some_and(|it| it.has_lapsed(cx.unix_time_at(it.edge))),
            ),
            prospect: Prospect::Unknown,
            next_inquiry: cx.now,
            has_news: true,
            was_told_limit: false,
            reroutes: 0,
            has_no_fallback_site: false,
            next_advice: cx.now,
            started: cx.now,
            recorder: Recorder::default(),
            phase_since: cx.now,
            policed: 0,
            over_rate: 0,
        };
        admission.iter_mut().for_each(|ticket| call_leg.check_ticket(cx, ticket));
        if let Some(TicketContents { route_state, edge, history, written, .. }) = admission {
            call_leg.inherit_history(
                cx,
                history,
                (edge.unwrap_or(cx.view.me), written),
                route_state.route.primary,
            );
            if let Some(edge) = edge.filter(|edge| edge.site == cx.view.me.site) {
                cx.edge_state.load.arrivals.insert(edge, cx.now);
            }
            cx.out.counters.resumed += 1;
            cx.load.cpu_overload.guests += u64::from(pass.is_away(cx));
            (call_leg.load.has_fled, call_leg.load.lacks_room) = (true, pass.is_away(cx));
            call_leg.load.keeps_place = call_leg.has_place(cx);
            call_leg.phase = Phase::Admitted(route_state.route);
            call_leg.take_over(cx);
            call_leg.resume(cx, route_state.at(route_state.video.min(pass.video_limit)));
        } else {
            call_leg.want_video(cx, video, false);
            super::rejoining::left_by(cx, pass.leg).into_iter().for_each(|it| call_leg.inherit(cx, it));
        }
        call_leg.end_absence(cx);
        call_leg
    }

    pub fn on_attach(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        standby: Option<RelayId>,
        ending: Option<Ending>,
    ) {
        if self.refresh_from == Instant::NEVER {
            self.take_over(cx);
            self.skip_time_away(cx);
        }
        if (self.epoch, self.location.standby) != (epoch, standby) {
            (self.epoch, self.location.standby) = (epoch, standby);
            self.contact.changed(cx.now);
        }
        if let Some(ending) = ending.filter(|_| self.phase != Phase::HungUp) {
            self.pass_on_refusal(cx);
            self.route_state.inspect(|_| self.announce_lowered(cx, None));
            self.end(cx, ending);
            self.enter(cx, Phase::HungUp);
        }
        self.has_news = true;
    }

    /// Handles the caller's request for a video rate, unless it is a duplicate.
    pub fn on_video_request(&mut self, cx: &mut Context, request: VideoRequest) {
        if self.video_request.replace(request.number) != Some(request.number) {
            self.want_video(cx, request.video, request.is_joint);
        }
    }

    pub fn video_status(&self) -> VideoStatus {
        let answered = self.video_request.filter(|_| !self.awaits_increase());
        VideoStatus {
            answered,
            reserved: self.video(),
            allowed: self.allowed_video(),
            over_rate: self.over_rate,
        }
    }

    pub fn enter(&mut self, cx: &Context, phase: Phase) {
        (self.phase, self.phase_since, self.has_news) = (phase, cx.now, true);
        self.contact.changed(cx.now);
    }

    /// Whether it was admitted here so lately that its caller may not have a ticket yet.
    pub fn is_newly_admitted(&self, now: Instant) -> bool {
        matches!(self.phase, Phase::Admitted(_))
            && !self.load.has_fled
            && now < self.phase_since + forward::switch::SIGNAL_PATIENCE * 2
    }

    /// Lets the other party know of a refusal that was being hidden from it.
    pub fn pass_on_refusal(&mut self, cx: &mut Context) {
        if let Phase::Refusing(refusal) = self.phase {
            self.phase = Phase::Refused(refusal);
            self.contact.changed(cx.now);
            self.keep_in_touch(cx);
        }
    }

    /// Releases the leg's reservations, and logs how it went if it was admitted.
    pub fn end(&mut self, cx: &mut Context, ending: Ending) {
        self.requests.abandon(cx);
        if self.route_state.is_some() {
            self.end_stretch(cx, ending);
        }
        self.inheritance = None;
        self.set_route_state(cx, None);
        self.end_remote_access(cx);
        self.load.has_ended = true;
        self.balance(cx);
    }

    /// Runs the leg's timers. Returns the next deadline, or `None` if the leg is over.
    pub fn attend(&mut self, cx: &mut Context) -> Option<Instant> {
        self.read_flow(cx.flows);
        if matches!(self.phase, Phase::Waiting | Phase::Admitted(_)) {
            self.seek_remote_access(cx);
        }
        self.advise_fallback_site(cx);
        // Hold the call back from the other party's edge, so that it can't be admitted before it has remote access.
        if let Some(next) = self.check_way_in(cx) {
            return Some(next);
        }
        if let Some(next) = self
            .awaits_remote_access()
            .filter(|_| self.contact.peer.is_none_or(|peer| peer.stage == Stage::Waiting))
        {
            return Some(next);
        }
        match self.phase {
            Phase::Waiting | Phase::EdgeFull => self.seek_admission(cx),
            Phase::Admitted(_) => self.steer(cx),
            Phase::Refusing(_) | Phase::Refused(_) if cx.now >= self.phase_since + REFUSAL_LIFETIME => {
                return None;
            }
            Phase::Refusing(_) if cx.now >= self.phase_since + REFUSAL_DOUBT => self.pass_on_refusal(cx),
            Phase::Refusing(_) | Phase::Refused(_) | Phase::HungUp => {}
        }
        self.seek_place_at_home(cx);
        self.balance(cx);
        self.review_receivable(cx);
        self.review_remote_increase(cx);
        self.review_history(cx);
        self.ask_after_caller(cx);
        let next = self
            .review_last_mile(cx)
            .min(self.keep_in_touch(cx))
            .min(self.requests.deadline(cx.now))
            .min(self.way_in.deadline())
            .min(self.remote_access_deadline(cx.now));
        let next = if let Phase::Refusing(_) = self.phase {
            next.min(self.phase_since + REFUSAL_DOUBT)
        } else {
            next
        };
        let next = if cx.now < self.refresh_from { next.min(self.refresh_from) } else { next };
        // A link that only grows quicker wakes no leg, so a leg whose packets are late is reviewed more often.
        let review =
            if self.route_state.is_some_and(|route_state| route_state.is_late) { REVIEW / 4 } else { REVIEW };
        Some(next.min(cx.in_about(review)))
    }

    /// Whether the caller's status has changed, but not so that the caller must act: its call goes on at its full rate.
    pub fn has_routine_news(&self, now: Instant) -> bool {
        self.has_news
            && matches!(self.phase, Phase::Admitted(_))
            && !self.is_newly_admitted(now)
            && !self.was_told_limit
            && !self.is_limited()
    }

    /// Whether it has come with a ticket so lately that the reservation is not yet this edge's to refresh.
    pub fn is_just_resumed(&self, now: Instant) -> bool {
        self.load.has_fled && now < self.refresh_from && self.refresh_from != Instant::NEVER
    }

    /// Whether such a leg can go on as its ticket says, so that its reviews may wait.
    pub fn may_wait(&self, cx: &Context) -> bool {
        let is_in_place = |(route_state, peer): (RouteState, LegState)| {
            peer.is_admitted() && route_state.leads_to(peer.location.edge.site)
        };
        self.is_just_resumed(cx.now)
            && self.has_routine_news(cx.now)
            && !self.pass.is_away(cx)
            && self.route_state.zip(self.contact.peer).is_some_and(is_in_place)
    }

    fn is_limited(&self) -> bool {
        self.route_state.is_some_and(|it| it.is_late || self.allowed_video().video < it.video)
    }

    /// The status to send to the caller, if it has changed.
    pub fn news(&mut self, cx: &Context) -> Option<State> {
        let names = |path: Path| {
            let names = || path.sites().iter().map(|&site| cx.view.directory.site_name(site));
            let fit = names().map(str::len).sum::<usize>() <= PATH_NAMES;
            let most = if fit { PATH_NAMES } else { PATH_NAMES / path.sites().len() };
            names().map(|name| name[..name.floor_char_boundary(most)].to_owned()).collect()
        };
        let far_access = self.contact.peer.map_or(Span::ZERO, |peer| peer.last_mile_delay);
        self.read_flow(cx.flows);
        if self.has_news {
            self.was_told_limit = self.is_limited();
        }
        std::mem::take(&mut self.has_news).then(|| match (self.phase, self.route_state) {
            (Phase::Refusing(refusal) | Phase::Refused(refusal), _) => State::Refused(refusal),
            (_, None) => State::Waiting,
            (_, Some(route_state)) => State::Admitted {
                ticket: self.ticket(cx, route_state),
                path: names(route_state.route.primary),
                backup: route_state.route.backup.map(names),
                video: self.video_status(),
                is_late: route_state.is_late,
                is_fallback_site_narrow: route_state.is_fallback_site_narrow,
                round_trip: (cx.view.table.delay(&route_state.route.primary) + far_access) * 2,
            },
        })
    }

    pub fn ticket(&self, cx: &Context, route_state: RouteState) -> Ticket {
        let (leg, peer) = (self.pass.leg, self.contact.peer);
        let (edge, is_fallback_site_narrow) = (Some(cx.view.me), route_state.is_fallback_site_narrow);
        let written = TicketContents::date(cx.unix_time(), !self.tenure.is_held());
        cx.edge_state.seal.close(&TicketContents {
            leg,
            route_state,
            peer,
            written,
            edge,
            is_fallback_site_narrow,
            history: self.history(cx),
        })
    }

    pub fn crosses(&self, is_meant: impl Fn((SiteId, SiteId)) -> bool) -> bool {
        self.route_state.is_some_and(|RouteState { route, .. }| {
            route.primary.links().chain(route.backup.iter().flat_map(Path::links)).any(&is_meant)
        })
    }

    pub fn describe(
        &self,
        now: Instant,
        view: &View,
        neighbours: &Neighbours,
        flows: &Flows,
        webrtc: &WebRtc,
    ) -> CallStatus {
        let name = |relay| view.directory.relay_name(relay);
        let hops = |path: Path| path.links().map(|(from, to)| forward::hop(view, from, to)).collect();
        let access = neighbours.endpoint.quality(Peer::Access(self.id));
        let access_rtt = access.map(|trunk| trunk.rtt).or(webrtc.agent.round_trip(now, self.pass.leg));
        let of_turn = || Some(Span::from_millis(self.recorder.round_trips.totals()?.last_mile_ms.into()));
        let Media { from_party, for_party, echoes } = self.recorder.history.media().then(self.carried(flows));
        let tallies = [from_party.audio, from_party.video, for_party.audio, for_party.video];
        let stage = match self.phase {
            Phase::Waiting | Phase::EdgeFull => "waiting",
            Phase::Admitted(_) if self.recorder.signs.has_page_hung_up() => "hung-up",
            Phase::Admitted(_) => "admitted",
            Phase::Refusing(_) | Phase::Refused(_) => "refused",
            Phase::HungUp => "hung-up",
        };
        CallStatus {
            call: self.pass.leg.call.to_string(),
            party: self.pass.leg.party,
            video_kbps: self.video(),
            stage: stage.to_owned(),
            edge: name(self.location.edge),
            standby: self.location.standby.map(name),
            far_edge: self.contact.peer.map(|peer| name(peer.location.edge)),
            path: self.route_state.map(|route_state| hops(route_state.route.primary)).unwrap_or_default(),
            backup: self.route_state.and_then(|route_state| route_state.route.backup).map(hops),
            seconds: (now - self.started).as_millis_f64() / 1e3,
            access_rtt_ms: access_rtt.or_else(of_turn).unwrap_or_default().as_millis_f64(),
            access_loss: access.map_or(0.0, |trunk| trunk.loss),
            echoes: (!flows.has_access(self.id, Access::Trunk)).then_some(echoes),
            silent_s: self.recorder.signs.silence().as_millis_f64() / 1e3,
            packets: tallies.iter().map(|it| u64::from(it.received)).sum(),
            has_changed_edge: self.recorder.cause.is_of_edge(),
            packets_up: self.uplink(flows).map_or(0, |uplink| uplink.packets),
            packets_down: flows.get(&self.pass.leg).map_or(0, |flow| flow.packets),
            packets_policed: self.uplink(flows).map_or(0, |uplink| uplink.policed),
            reroutes: self.reroutes,
            moves: self.recorder.history.move_count,
            deadline: self.pass.deadline,
        }
    }
}
