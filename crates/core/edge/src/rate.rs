//! A leg's video rate: raising and lowering its reservation, and what its caller may send now.
//!
//! Lowering takes effect at once. An increase is admitted as a new call is, by the leader of each site on the
//! route, and on another route if the present one is full. A refusal leaves the leg as it was.
//!
//! A *joint* increase is granted to both parties or to neither. As at admission, party A's edge reserves both
//! directions, and tells party B's the result. Party B's only offers, and may withdraw that.

use routing::{Reservation, Stream, Trip};
use wire::access::{AllowedVideo, Bottleneck};
use wire::{Instant, Party, Route, VideoRate};

use super::admission::{MOST_ROUTES, PATIENCE};
use super::route_state::RouteState;
use super::{CallLeg, Context};
use forward::signal::leg_state::{JointReply, JointRequest, RemoteIncrease};

/// What a leg knows of its call's rates, apart from its own reservation, which is in its [`RouteState`].
#[derive(Default)]
pub(super) struct Rates {
    /// The rate that the party wants and does not have yet.
    pub increase: Option<Increase>,
    /// What the other party has reserved.
    pub far: VideoRate,
    /// The most video that the party says it can receive, and the limit that is sent to the other party's edge.
    pub caller_receivable: Option<VideoRate>,
    pub receivable: Option<AllowedVideo>,
    /// Party A's last answer to a joint increase of party B's.
    pub joint_reply: Option<JointReply>,
    /// A joint increase that was granted alone, since the other party had as much. Until when that party may follow it.
    pub granted_alone: Option<(u32, Instant)>,
    /// What the other party's edge is told.
    pub remote_increase: Option<RemoteIncrease>,
}

#[derive(Clone, Copy)]
pub(super) struct Increase {
    id: u32,
    pub video: VideoRate,
    is_joint: bool,
    /// When the increase times out and is refused. It is set once the leg is admitted.
    until: Option<Instant>,
    /// Whether the links of parties that are away from home have the bandwidth for it, once that is known.
    fits_links: Option<bool>,
    offer: Offer,
}

/// What the other party's edge is told of a joint increase.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Offer {
    NotYet,
    Made {
        is_feasible: bool,
    },
    /// Party A's edge may be granting it, until that has heard of this.
    Withdrawn,
}

impl CallLeg {
    /// The video rate that the party may send now, and what limits it.
    pub fn allowed_video(&self) -> AllowedVideo {
        let reserved = self.route_state.map_or(VideoRate::NONE, |route_state| route_state.video);
        let is_shed =
            self.load.is_throttled() || self.route_state.is_some_and(|route_state| route_state.is_video_shed);
        let overlay = if is_shed { VideoRate::LEAST } else { VideoRate::MOST };
        let allowed = AllowedVideo::all_of(reserved).at_most(overlay, Bottleneck::Overlay);
        let receivable = self.contact.peer.and_then(|peer| peer.receivable);
        receivable.map_or(allowed, |limit| allowed.at_most(limit.video, limit.reason))
    }

    /// Tells the other party's edge if what this party can receive has changed.
    pub fn review_receivable(&mut self, cx: &Context) {
        let limit = match cx.neighbours.endpoint.video_limit(self.id) {
            _ if self.is_remote_access_denied() || self.load.is_throttled() => {
                Some((VideoRate::LEAST, Bottleneck::Overlay))
            }
            // Video that arrives broken behind a limited downlink most likely broke there.
            Some(downlink) if downlink < self.rates.far => Some((downlink, Bottleneck::Access)),
            _ => {
                let limits = self.rates.caller_receivable.into_iter().chain(self.remote_access_limit());
                limits.min().map(|video| (video, Bottleneck::Overlay))
            }
        };
        let limit = limit.map(|(video, reason)| AllowedVideo { video, reason });
        if std::mem::replace(&mut self.rates.receivable, limit) != limit {
            self.contact.changed(cx.now);
        }
    }

    /// The party now wants to send `video`, or as much of it as its token allows. The answer is known when
    /// [`Self::awaits_increase`] is false: the reservation has then changed, or else it was refused.
    pub fn want_video(&mut self, cx: &mut Context, video: VideoRate, is_joint: bool) {
        let video = video.min(self.pass.video_limit);
        if self.rates.increase.is_none() && video == self.video() {
            return;
        }
        self.requests.abandon(cx);
        self.end_increase(cx);
        self.rates.granted_alone = None;
        match self.route_state {
            Some(route_state) if video <= route_state.video => {
                self.set_route_state(cx, Some(route_state.at(video)))
            }
            _ => {
                let (id, offer) = (cx.roll() as u32, Offer::NotYet);
                self.rates.increase =
                    Some(Increase { id, video, is_joint, until: None, fits_links: None, offer });
            }
        }
    }

    /// Whether the party wants more than it has, and has not been refused yet.
    pub fn awaits_increase(&self) -> bool {
        self.rates.increase.is_some()
    }

    /// The rate reserved for the leg or, until it is admitted, the rate that it requests.
    pub fn video(&self) -> VideoRate {
        let wanted = self.rates.increase.map(|increase| increase.video);
        self.route_state.map(|route_state| route_state.video).or(wanted).unwrap_or_default()
    }

    /// The greater of the two parties' rates.
    pub fn call_video(&self) -> VideoRate {
        self.video().max(self.rates.far)
    }

    /// What the other party's edge must know of a joint increase.
    pub fn joint_request(&self) -> Option<JointRequest> {
        let held = self.route_state?.reservation();
        let (id, video, is_feasible) = match self.rates.increase {
            Some(Increase { id, video, offer: Offer::Made { is_feasible }, .. }) => (id, video, is_feasible),
            _ => (self.rates.granted_alone?.0, held.video, true),
        };
        Some(JointRequest { id, stream: Stream { video, held: Some(held) }, is_feasible })
    }

    /// Takes the next step towards the increase that the party wants, if any.
    pub fn seek_increase(&mut self, cx: &mut Context) {
        if self.rates.granted_alone.take_if(|(_, until)| cx.now >= *until).is_some() {
            self.contact.changed(cx.now);
        }
        let (Some(route_state), Some(mut increase)) = (self.route_state, self.rates.increase) else {
            return;
        };
        let until = *increase.until.get_or_insert(cx.now + PATIENCE);
        increase.fits_links = increase.fits_links.or_else(|| self.fits_links(increase.video));
        let Increase { id, video, is_joint, fits_links, .. } = increase;
        // A leg that has lost its reservation must get that back first.
        let is_ready = route_state.is_reserved && fits_links.is_some();
        let is_feasible = fits_links == Some(true)
            && !route_state.is_video_shed
            && !super::balance::is_full(cx, self.pass.leg, video);
        let offer = match increase.offer {
            _ if is_joint && is_ready && cx.now < until => Offer::Made { is_feasible },
            Offer::NotYet => Offer::NotYet,
            _ => Offer::Withdrawn,
        };
        if std::mem::replace(&mut increase.offer, offer) != offer {
            self.contact.changed(cx.now);
        }
        self.rates.increase = Some(increase);
        let joint_reply =
            self.contact.peer.and_then(|peer| peer.joint_reply).filter(|joint_reply| joint_reply.id == id);
        let far = self.far_joint_request().filter(|_| is_joint);
        if self.requests.back().is_some_and(|back| far.is_none_or(|far| far.stream.video != back)) {
            self.requests.abandon(cx);
        }

        if video <= route_state.video {
            self.set_route_state(cx, Some(route_state.at(video)));
            self.end_increase(cx);
        } else if let Some(JointReply { route, .. }) = joint_reply {
            self.requests.abandon(cx);
            route.inspect(|route| self.take_granted(cx, Reservation { route: route.reversed(), video }));
            self.end_increase(cx);
        } else if cx.now >= until {
            let may_be_granted =
                self.pass.leg.party == Party::B && offer == Offer::Withdrawn && !self.contact.is_known;
            if !may_be_granted || cx.now >= until + PATIENCE {
                self.refuse_increase(cx);
            }
        } else if is_ready && self.requests.is_idle(cx) {
            match far {
                Some(far) if self.pass.leg.party == Party::A => {
                    self.request_increase(
                        cx,
                        route_state,
                        video,
                        Some(far.stream),
                        is_feasible && far.is_feasible,
                    );
                }
                None if !is_joint || self.rates.far >= video || self.was_far_granted_alone() => {
                    self.request_increase(cx, route_state, video, None, is_feasible)
                }
                _ => {}
            }
        }
    }

    /// The site leaders have granted the increase: on `route`, and to the other party too if `back` is given.
    pub fn on_increase_granted(&mut self, cx: &mut Context, route: Route, back: Option<Stream>) {
        if let Some((joint_request, back)) = self.far_joint_request().zip(back) {
            (self.rates.joint_reply, self.rates.far) =
                (Some(JointReply { id: joint_request.id, route: Some(route) }), back.video);
        } else if !self.was_far_granted_alone() {
            let joint = self.rates.increase.filter(|increase| increase.is_joint);
            self.rates.granted_alone = joint.map(|increase| (increase.id, cx.now + PATIENCE));
        }
        self.end_increase(cx);
    }

    fn request_increase(
        &mut self,
        cx: &mut Context,
        route_state: RouteState,
        video: VideoRate,
        back: Option<Stream>,
        is_feasible: bool,
    ) {
        let stream = Stream { video, held: Some(route_state.reservation()) };
        match self
            .route_for_increase(cx, route_state, (video, back.map(|back| back.video)))
            .filter(|_| is_feasible)
        {
            Some(route) => self.request_as_new(cx, route, stream, back),
            None if is_feasible && self.try_in_order(cx, stream, back) => {}
            None => self.refuse_increase(cx),
        }
    }

    /// The present route, unless that is known to be full or has lost its backup. Otherwise a new call's route.
    fn route_for_increase(
        &self,
        cx: &Context,
        route_state: RouteState,
        rates: (VideoRate, Option<VideoRate>),
    ) -> Option<Route> {
        let to = self.contact.peer.filter(|_| self.requests.denials() < MOST_ROUTES)?.location.edge.site;
        let video = rates.0.max(rates.1.unwrap_or_default());
        let (planner, is_full) = (cx.view.planner_for(video), cx.edge_state.shortages.of_request(rates));
        let Route { primary, backup } = route_state.route;
        let trip = Trip { admitted: false, ..self.trip_at(cx, to, video) };
        let is_open = planner.welcomes(&primary)
            && !routing::resources(&primary).any(|resource| is_full(resource, None));
        let fits = backup.is_some_and(|backup| {
            planner.is_usable(trip, &primary)
                && !routing::resources(&backup).any(|resource| is_full(resource, Some(&primary)))
        });
        // A drain harms no call, so one that has no other way may still turn its camera on.
        let must_stay = || planner.is_drained(&primary) && planner.any_path(trip).is_none();
        let stays = is_open && (fits || must_stay());
        let route = if stays { route_state.route } else { planner.route(trip, is_full).ok()? };
        planner.may_step(&primary, &route.primary).then_some(route)
    }

    /// Whether the links by which the parties reach their edges can carry `video`, unless an answer is awaited.
    fn fits_links(&self, video: VideoRate) -> Option<bool> {
        let has_asked = self.rates.remote_increase.is_some_and(|it| it.wanted == Some(video));
        if self.is_peer_away() && !(has_asked && self.contact.is_known) {
            return None;
        }
        let far = self.contact.peer.and_then(|peer| peer.remote_increase?.link);
        let short = || self.remote_link().into_iter().chain(far).filter(|&(granted, _)| granted < video);
        if short().any(|(_, is_denied)| is_denied) {
            Some(false)
        } else {
            self.fits_way_in(video).filter(|&fits| !fits || short().next().is_none())
        }
    }

    fn is_peer_away(&self) -> bool {
        self.contact.peer.is_some_and(|peer| peer.location.edge.site != self.pass.homes[1])
    }

    /// The rates to which this party and the other want to be raised.
    pub fn increases(&self) -> [Option<VideoRate>; 2] {
        let own = self.route_state.and(self.rates.increase).map(|increase| increase.video);
        [own, self.contact.peer.and_then(|peer| peer.remote_increase?.wanted)]
    }

    /// Asks the edge of a party that is away about an increase, and answers such a question.
    pub fn review_remote_increase(&mut self, cx: &Context) {
        let [own, far] = self.increases();
        let news =
            RemoteIncrease { wanted: own.filter(|_| self.is_peer_away()), link: far.and(self.remote_link()) };
        let news = Some(news).filter(|&it| it != RemoteIncrease::default());
        if std::mem::replace(&mut self.rates.remote_increase, news) != news {
            self.contact.changed(cx.now);
        }
    }

    /// Whether the other party has just had a joint increase, without waiting for this one.
    fn was_far_granted_alone(&self) -> bool {
        self.contact
            .peer
            .is_some_and(|peer| peer.joint_request.is_some_and(|it| it.stream.video <= peer.video))
    }

    /// The other party's joint increase, unless it has been granted or answered.
    fn far_joint_request(&self) -> Option<JointRequest> {
        let joint_request = self.contact.peer?.joint_request.filter(|_| !self.was_far_granted_alone())?;
        self.rates
            .joint_reply
            .is_none_or(|joint_reply| joint_reply.id != joint_request.id)
            .then_some(joint_request)
    }

    fn refuse_increase(&mut self, cx: &mut Context) {
        let is_joint = self.rates.increase.is_some_and(|increase| increase.is_joint);
        if let Some(joint_request) =
            self.far_joint_request().filter(|_| is_joint && self.pass.leg.party == Party::A)
        {
            self.rates.joint_reply = Some(JointReply { id: joint_request.id, route: None });
        }
        self.requests.abandon(cx);
        self.end_increase(cx);
    }

    /// Ends the pending increase, and reports the present rate to the caller and to the other party's edge.
    fn end_increase(&mut self, cx: &Context) {
        (self.rates.increase, self.has_news) = (None, true);
        self.requests.start_afresh();
        self.contact.changed(cx.now);
    }
}
