//! The reservation request that an edge sends to the site leaders along a route, and the shortages that they report.

use serde::{Deserialize, Serialize};
use wire::{CallId, Leg, Party, Route, SiteId, VideoRate};

use crate::{Demand, Reservation, Resource, Role, resources};

/// A request for bandwidth, sent to the leader of each site on the route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationRequest {
    /// The requesting leg.
    pub leg: Leg,
    /// Numbers the leg's requests. Until the leg is admitted, a later request replaces an earlier one.
    pub attempt: u32,
    /// The primary and backup paths to reserve.
    pub route: Route,
    /// What the leg wants on the route.
    pub stream: Stream,
    /// What the other party wants on the same route reversed. The call gets both or neither.
    pub back: Option<Stream>,
    /// The kind of requester, which tells how urgent the request is.
    pub requester: Requester,
}

/// One direction of a call, in a [`ReservationRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// The video rate that it wants.
    pub video: VideoRate,
    /// What it holds already, and will give up in exchange. A new call holds nothing.
    pub held: Option<Reservation>,
}

/// The state of the call that makes a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Requester {
    /// A call that is not yet admitted, or one that wants a higher rate.
    New,
    /// An admitted call that has a reservation, and wants a better one.
    Settled,
    /// An admitted call that a failure has left without a reservation.
    Stranded,
}

/// A resource that was too full for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// The full resource. A link is named in the requester's own direction.
    pub resource: Resource,
    /// Which path needed it.
    pub role: Role,
}

impl ReservationRequest {
    /// The attempt number of a request for the link to a caller that is away from home. It is fixed, so that each
    /// request replaces the last and repeated attaches pile up no grants.
    pub const REMOTE_ACCESS: u32 = u32::MAX;

    /// What a new call with this `video` each way would ask for.
    pub fn rehearsed(call: CallId, route: Route, video: VideoRate) -> Self {
        let (leg, stream) = (Leg { call, party: Party::A }, Stream { video, held: None });
        Self { leg, attempt: 0, route, stream, back: Some(stream), requester: Requester::New }
    }

    pub(crate) fn streams(&self) -> impl Iterator<Item = (Leg, Route, Stream)> + use<> {
        let back = self.back.map(|back| (self.leg.other(), self.route.reversed(), back));
        [(self.leg, self.route, self.stream)].into_iter().chain(back)
    }

    /// What the requesting leg will hold if the request is granted.
    pub fn reservation(&self) -> Reservation {
        Reservation { route: self.route, video: self.stream.video }
    }

    /// The higher of the two directions' video rates.
    pub fn video(&self) -> VideoRate {
        self.streams().map(|(.., stream)| stream.video).max().unwrap_or_default()
    }

    /// The resources at `site` that its primary paths need and do not yet hold. Each is given twice: in the requester's
    /// direction, as in a [`Shortage`], and in its true direction.
    pub fn primary_needs_at(&self, site: SiteId) -> impl Iterator<Item = (Resource, Resource)> {
        self.streams().flat_map(move |(leg, route, stream)| {
            let needs =
                stream.needs(route).filter(move |&(it, role, _)| role == Role::Primary && it.owner() == site);
            needs.map(move |(resource, ..)| (self.on_own_way(leg, resource), resource))
        })
    }

    /// Names a resource that `leg` uses in the requester's direction: the other party's links are reversed.
    pub(crate) fn on_own_way(&self, leg: Leg, resource: Resource) -> Resource {
        match resource {
            Resource::Link(from, to) if leg != self.leg => Resource::Link(to, from),
            resource => resource,
        }
    }

    /// The resources that it needs, in their true direction.
    pub fn resources(&self) -> impl Iterator<Item = Resource> {
        self.streams().flat_map(|(_, route, stream)| stream.needs(route)).map(|(resource, ..)| resource)
    }

    /// The sites whose leaders must agree, in order.
    pub fn sites(&self) -> Vec<SiteId> {
        let mut sites: Vec<_> = self.resources().map(Resource::owner).collect();
        sites.sort_unstable();
        sites.dedup();
        sites
    }
}

impl Stream {
    /// The demands on `route`, except on resources where the current primary already holds enough.
    pub(crate) fn needs(self, route: Route) -> impl Iterator<Item = (Resource, Role, Demand)> {
        let enough = self.held.filter(|held| held.video >= self.video);
        let held = enough.map(|held| held.route.primary).unwrap_or_default();
        Demand::of(Reservation { route, video: self.video })
            .filter(move |(resource, ..)| !resources(&held).any(|had| had == *resource))
    }

    /// The demand on `resource` that the stream will release. Without this credit, calls could never return to a full
    /// link that they had left, because their own backups fill it.
    pub(crate) fn gives_back(&self, resource: Resource) -> Option<Demand> {
        Demand::of(self.held?).find(|&(held, ..)| held == resource).map(|(.., demand)| demand)
    }
}
