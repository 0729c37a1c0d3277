//! What an edge asks of the site leaders along a route, and what they may say is lacking.

use serde::{Deserialize, Serialize};
use wire::{Leg, Route, SiteId, VideoRate};

use crate::{Demand, Reservation, Resource, Role, resources};

/// A request for room, sent to the site leader of each site on the route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationRequest {
    /// Who asks.
    pub leg: Leg,
    /// Counts the leg's asks. Until it is admitted, a later one replaces an earlier one.
    pub attempt: u32,
    /// Where.
    pub route: Route,
    /// What the leg wants there.
    pub stream: Stream,
    /// What the other party wants on the same route reversed. The call gets both or neither.
    pub back: Option<Stream>,
    /// How badly it is needed.
    pub requester: Requester,
}

/// One direction of a call, in an [`ReservationRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// The video rate that it wants.
    pub video: VideoRate,
    /// What it holds already, and will give up in exchange. A new call holds nothing.
    pub held: Option<Reservation>,
}

/// Who asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Requester {
    /// A call that is not yet admitted, or one that wants a higher rate.
    New,
    /// An admitted one that has room, and would like better.
    Settled,
    /// An admitted one that a failure has left without any.
    Stranded,
}

/// What an ask could not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// What is full, as it lies on the asker's own direction.
    pub resource: Resource,
    /// Which path wanted it.
    pub role: Role,
}

impl ReservationRequest {
    pub(crate) fn streams(&self) -> impl Iterator<Item = (Leg, Route, Stream)> + use<> {
        let back = self.back.map(|back| (self.leg.other(), self.route.reversed(), back));
        [(self.leg, self.route, self.stream)].into_iter().chain(back)
    }

    /// What the asking leg will hold if it is granted.
    pub fn reservation(&self) -> Reservation {
        Reservation { route: self.route, video: self.stream.video }
    }

    /// The greater of the rates that it asks for.
    pub fn video(&self) -> VideoRate {
        self.streams().map(|(.., stream)| stream.video).max().unwrap_or_default()
    }

    /// What its primary paths need at `site` and do not hold. Each is named as in a [`Shortage`], and as it is.
    pub fn primary_needs_at(&self, site: SiteId) -> impl Iterator<Item = (Resource, Resource)> {
        self.streams().flat_map(move |(leg, route, stream)| {
            let needs =
                stream.needs(route).filter(move |&(it, role, _)| role == Role::Primary && it.owner() == site);
            needs.map(move |(resource, ..)| (self.on_own_way(leg, resource), resource))
        })
    }

    /// A resource of `leg`'s direction, as it lies on the asker's.
    pub(crate) fn on_own_way(&self, leg: Leg, resource: Resource) -> Resource {
        match resource {
            Resource::Link(from, to) if leg != self.leg => Resource::Link(to, from),
            resource => resource,
        }
    }

    /// The sites whose leaders must agree.
    pub fn sites(&self) -> Vec<SiteId> {
        let needs = self.streams().flat_map(|(_, route, stream)| stream.needs(route));
        let mut sites: Vec<_> = needs.map(|(resource, ..)| resource.owner()).collect();
        sites.sort_unstable();
        sites.dedup();
        sites
    }
}

impl Stream {
    /// What it needs on `route`, except where its primary holds that much already.
    pub(crate) fn needs(self, route: Route) -> impl Iterator<Item = (Resource, Role, Demand)> {
        let enough = self.held.filter(|held| held.video >= self.video);
        let held = enough.map(|held| held.route.primary).unwrap_or_default();
        Demand::of(Reservation { route, video: self.video })
            .filter(move |(resource, ..)| !resources(&held).any(|had| had == *resource))
    }

    /// What it will give back of `resource`. Without this credit, calls that had
    /// fled a full link could never return to it, for it would be full of their own backups.
    pub(crate) fn gives_back(&self, resource: Resource) -> Option<Demand> {
        Demand::of(self.held?).find(|&(held, ..)| held == resource).map(|(.., demand)| demand)
    }
}
