//! An edge's record of the room that its calls hold, which it repeats to the owners as soft state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Leg, SiteId, Span};

use crate::{Demand, Load, Reservation, Resource};

/// How often each claim is repeated.
pub const REFRESH: Span = Span::from_secs(1);

/// An edge claims a leg that has moved to it only after this long. By then the site leaders have heard that the last
/// edge let it go, even if that had to be sent twice, so they never count it at both.
pub const HANDOVER: Span = Span::from_millis(600);

/// Entries in one message. None takes over fourteen bytes at any real load, so this many fit in a frame.
const PAGE: usize = 80;

/// A leg with its route takes as much as this many.
const PARTING: usize = 3;

/// What one edge holds at one site. Each claim replaces the last one for its resource.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refresh {
    /// Counts the edge's claims at this site, since it last held nothing there.
    pub(crate) number: u32,
    pub(crate) demands: Vec<(Resource, Demand)>,
    /// Legs that are now counted in the claims, so that their grants can be forgotten.
    pub(crate) settled: Vec<Leg>,
    /// Legs that are no longer counted in them, but may have moved to another edge.
    pub(crate) parted: Vec<(Leg, Reservation)>,
}

/// The sum of an edge's routes.
#[derive(Debug, Default)]
pub struct LocalReservations {
    sites: BTreeMap<SiteId, AtSite>,
}

#[derive(Debug, Default)]
struct AtSite {
    refreshes_made: u32,
    demands: BTreeMap<Resource, Demand>,
    settled: Vec<Leg>,
    parted: Vec<(Leg, Reservation)>,
}

impl LocalReservations {
    /// Starts to claim what is `held` for `leg`.
    pub fn hold(&mut self, leg: Leg, held: Reservation) {
        self.adjust(held, 1);
        for site in held.route.sites() {
            self.sites.entry(site).or_default().settled.push(leg);
        }
    }

    /// Undoes [`Self::hold`].
    pub fn release(&mut self, held: Reservation) {
        self.adjust(held, -1);
    }

    /// Has the site leaders keep what was just released for a leg, until the edge that it may have moved to claims it.
    pub fn hand_over(&mut self, leg: Leg, held: Reservation) {
        for site in held.route.sites() {
            self.sites.entry(site).or_default().parted.push((leg, held));
        }
    }

    /// The sites whose turn it is to be told what is held there, and those that must hear of a handover.
    pub fn sites_to_tell(&self, has_turn: impl Fn(SiteId) -> bool) -> Vec<SiteId> {
        let due = self.sites.iter().filter(|&(&site, held)| has_turn(site) || !held.parted.is_empty());
        due.map(|(&site, _)| site).collect()
    }

    /// The messages for `site`'s site leader. What has fallen to nothing is said once, then forgotten.
    pub fn refreshes(&mut self, site: SiteId) -> Vec<Refresh> {
        let Some(held) = self.sites.get_mut(&site) else { return Vec::new() };
        let mut book = Pages::default();
        for (&resource, demand) in &held.demands {
            let demand = abridged(demand);
            book.with_room_for(demand.backups.len() + 1).demands.push((resource, demand));
        }
        for leg in held.settled.drain(..) {
            book.with_room_for(1).settled.push(leg);
        }
        for parted in held.parted.drain(..) {
            book.with_room_for(PARTING).parted.push(parted);
        }
        for page in &mut book.pages {
            page.number = held.refreshes_made;
            held.refreshes_made = held.refreshes_made.wrapping_add(1);
        }
        held.demands.retain(|_, demand| !demand.is_empty());
        if held.demands.is_empty() {
            self.sites.remove(&site);
        }
        book.pages
    }

    fn adjust(&mut self, held: Reservation, sign: i32) {
        for (resource, _, demand) in Demand::of(held) {
            let site = self.sites.entry(resource.owner()).or_default();
            site.demands.entry(resource).or_default().adjust(&demand, sign);
        }
    }
}

#[derive(Default)]
struct Pages {
    pages: Vec<Refresh>,
    room: usize,
}

impl Pages {
    fn with_room_for(&mut self, entries: usize) -> &mut Refresh {
        if self.room < entries {
            self.pages.push(Refresh::default());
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
        worst = worst.combine(load, i32::max);
    }
    short.primary.adjust(worst, 1);
    short
}
