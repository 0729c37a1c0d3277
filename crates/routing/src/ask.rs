//! What an edge asks of the stewards along a route, and what they may say is lacking.

use serde::{Deserialize, Serialize};
use wire::{Class, Leg, Route, SiteId};

use crate::{Demand, Resource, Role, resources};

/// A request for room, sent to the steward of each site on the route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// Who asks.
    pub leg: Leg,
    /// Counts the leg's asks. Until it is admitted, a later one replaces an earlier one.
    pub attempt: u32,
    /// For what.
    pub class: Class,
    /// Where.
    pub route: Route,
    /// The route that the leg holds already, and will give up for this one. A new call holds nothing,
    /// and asks for both of its directions at once, so that it gets both or neither.
    pub held: Option<Route>,
    /// How badly it is needed.
    pub claimant: Claimant,
}

/// Who asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claimant {
    /// A call that is not yet admitted.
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

impl Ask {
    pub(crate) fn streams(&self) -> impl Iterator<Item = (Leg, Route)> + use<> {
        let back = self.held.is_none().then(|| (self.leg.other(), self.route.reversed()));
        [(self.leg, self.route)].into_iter().chain(back)
    }

    /// What `route` needs beyond the primary that is held.
    pub(crate) fn needs(&self, route: &Route) -> impl Iterator<Item = (Resource, Role, Demand)> {
        let held = self.held.map(|held| held.primary).unwrap_or_default();
        Demand::of(route, self.class)
            .filter(move |(resource, ..)| !resources(&held).any(|had| had == *resource))
    }

    /// What the backup that is held will give back of `resource`. Without this credit, calls that had
    /// fled a full link could never return to it, for it would be full of their own backups.
    pub(crate) fn gives_back(&self, resource: Resource) -> Option<Demand> {
        Demand::of(&self.held?, self.class).find(|&(held, ..)| held == resource).map(|(.., demand)| demand)
    }

    /// The sites whose stewards must agree.
    pub fn sites(&self) -> Vec<SiteId> {
        let mut sites: Vec<_> = self.needs(&self.route).map(|(resource, ..)| resource.owner()).collect();
        sites.sort_unstable();
        sites.dedup();
        sites
    }
}
