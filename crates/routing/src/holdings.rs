//! An edge's record of the room that its calls hold, which it repeats to the owners as soft state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Class, Instant, Leg, Route, SiteId, Span};

use crate::{Demand, Load, Resource};

/// How often each claim is repeated.
pub const REFRESH: Span = Span::from_secs(1);

/// A leg that moves is claimed by its next edge within a refresh, and the rest is for that claim to arrive.
const HANDOVER: Span = Span(REFRESH.0 * 6 / 5);

/// Entries in one message. None takes over eleven bytes at any real load, so this many fit in a frame.
const PAGE: usize = 100;

/// What one edge holds at one site. Each claim replaces the last one for its resource.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    pub(crate) demands: Vec<(Resource, Demand)>,
    /// Legs that are now counted in the claims, so that their grants can be forgotten.
    pub(crate) settled: Vec<Leg>,
}

/// The sum of an edge's routes.
#[derive(Debug, Default)]
pub struct Holdings {
    sites: BTreeMap<SiteId, AtSite>,
    load: Load,
    /// Legs that have moved away, and until when they are still claimed.
    parting: BTreeMap<Leg, (Instant, Class, Route)>,
}

#[derive(Debug, Default)]
struct AtSite {
    demands: BTreeMap<Resource, Demand>,
    settled: Vec<Leg>,
}

impl Holdings {
    /// Starts to hold `route` for `leg`.
    pub fn hold(&mut self, leg: Leg, class: Class, route: &Route) {
        self.end_handover(leg);
        self.adjust(class, route, 1);
        for site in route.sites() {
            self.sites.entry(site).or_default().settled.push(leg);
        }
    }

    /// Undoes [`Self::hold`].
    pub fn release(&mut self, class: Class, route: &Route) {
        self.adjust(class, route, -1);
    }

    /// Goes on claiming, for a moment, what was just released for a leg that may have moved to another edge.
    /// Else its room would seem free between this edge's next claim and that one's.
    pub fn hand_over(&mut self, now: Instant, leg: Leg, class: Class, route: Route) {
        self.end_handover(leg);
        self.adjust_demands(class, &route, 1);
        self.parting.insert(leg, (now + HANDOVER, class, route));
    }

    /// Ends the handovers that have lasted long enough.
    pub fn expire(&mut self, now: Instant) {
        let over: Vec<_> = self.parting.extract_if(.., |_, (until, ..)| *until <= now).collect();
        over.into_iter().for_each(|(_, (_, class, route))| self.adjust_demands(class, &route, -1));
    }

    fn end_handover(&mut self, leg: Leg) {
        if let Some((_, class, route)) = self.parting.remove(&leg) {
            self.adjust_demands(class, &route, -1);
        }
    }

    /// The legs that hold anything.
    pub fn load(&self) -> Load {
        self.load
    }

    /// The sites where anything is held, or was until now.
    pub fn sites(&self) -> impl Iterator<Item = SiteId> + '_ {
        self.sites.keys().copied()
    }

    /// The messages for `site`'s steward. What has fallen to nothing is said once, then forgotten.
    pub fn claims(&mut self, site: SiteId) -> Vec<Claims> {
        let Some(held) = self.sites.get_mut(&site) else { return Vec::new() };
        let mut book = Pages::default();
        for (&resource, demand) in &held.demands {
            let demand = abridged(demand);
            book.with_room_for(demand.backups.len() + 1).demands.push((resource, demand));
        }
        for leg in held.settled.drain(..) {
            book.with_room_for(1).settled.push(leg);
        }
        held.demands.retain(|_, demand| !demand.is_empty());
        if held.demands.is_empty() {
            self.sites.remove(&site);
        }
        book.pages
    }

    fn adjust(&mut self, class: Class, route: &Route, sign: i32) {
        self.load.adjust(Load::of(class), sign);
        self.adjust_demands(class, route, sign);
    }

    fn adjust_demands(&mut self, class: Class, route: &Route, sign: i32) {
        for (resource, _, demand) in Demand::of(route, class) {
            let site = self.sites.entry(resource.owner()).or_default();
            site.demands.entry(resource).or_default().adjust(&demand, sign);
        }
    }
}

#[derive(Default)]
struct Pages {
    pages: Vec<Claims>,
    room: usize,
}

impl Pages {
    fn with_room_for(&mut self, entries: usize) -> &mut Claims {
        if self.room < entries {
            self.pages.push(Claims::default());
            self.room = PAGE;
        }
        self.room -= entries;
        self.pages.last_mut().expect("a page was just made")
    }
}

/// A demand that fits a page and asks for no less: the worst of the risks left out counts as certain.
fn abridged(demand: &Demand) -> Demand {
    let mut short = demand.clone();
    let mut worst = Load::default();
    while short.backups.len() >= PAGE
        && let Some((_, load)) = short.backups.pop()
    {
        worst = Load { audio: worst.audio.max(load.audio), video: worst.video.max(load.video) };
    }
    short.primary.adjust(worst, 1);
    short
}
