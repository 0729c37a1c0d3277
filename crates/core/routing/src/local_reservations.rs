//! The reservations of one edge's calls, which it refreshes at the site leaders as soft state (as RSVP does).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Leg, SiteId, Span, VideoRate};

use crate::{Demand, Load, Reservation, Resource, Risk};

/// How often an edge refreshes its reservations at each site.
pub const REFRESH: Span = Span::from_secs(1);

/// How long an edge waits before it includes a leg that has moved to it in its refreshes. By then the site leaders have
/// the previous edge's release, even if it was retransmitted, so the leg is never counted twice.
pub const HANDOVER: Span = Span::from_millis(600);

/// The most entries in one refresh. An entry takes at most 18 bytes at any realistic load, so they fit in one packet.
const PAGE: usize = 68;

/// A parted leg with its route takes the space of this many entries.
const PARTING: usize = 3;

/// One edge's reservations at one site. Each demand replaces that edge's previous one for the same resource.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refresh {
    /// Sequence number of the edge's refreshes to this site. It restarts when the edge holds nothing there.
    pub(crate) number: u32,
    pub(crate) demands: Vec<(Resource, Demand)>,
    /// Legs that are now included in the demands, so that their grants can be dropped.
    pub(crate) settled: Vec<Leg>,
    /// Legs that are no longer included in the demands, but may have moved to another edge.
    pub(crate) parted: Vec<(Leg, Reservation)>,
}

/// The sum of the reservations that one edge's calls hold, by site.
#[derive(Debug, Default)]
pub struct LocalReservations {
    sites: BTreeMap<SiteId, AtSite>,
}

#[derive(Debug, Default)]
struct AtSite {
    refreshes_made: u32,
    is_urgent: bool,
    demands: BTreeMap<Resource, Demand>,
    settled: Vec<Leg>,
    parted: Vec<(Leg, Reservation)>,
}

impl LocalReservations {
    /// Adds a reservation to future refreshes.
    pub fn hold(&mut self, held: Reservation) {
        self.adjust(held, 1);
    }

    /// Tells the site leaders that what they granted to `leg` is now [held](Self::hold), so that it counts only once.
    pub fn settle(&mut self, leg: Leg, held: Reservation) {
        for site in held.route.sites() {
            self.settle_at(site, leg);
        }
    }

    /// The same for what was requested only at one `site`.
    pub fn settle_at(&mut self, site: SiteId, leg: Leg) {
        self.sites.entry(site).or_default().settled.push(leg);
    }

    /// Undoes [`Self::hold`].
    pub fn release(&mut self, held: Reservation) {
        self.adjust(held, -1);
    }

    /// Changes what `leg` holds of the links of one `site`, for a reservation that was requested only there. The call's
    /// routes count for the site's relays.
    pub fn replace_at(&mut self, site: SiteId, leg: Leg, old: Option<Reservation>, new: Option<Reservation>) {
        let here = self.sites.entry(site).or_default();
        for (held, sign) in old.map(|it| (it, -1)).into_iter().chain(new.map(|it| (it, 1))) {
            let is_meant = |resource| matches!(resource, Resource::Link(from, _) if from == site);
            for (resource, _, demand) in Demand::of(held).filter(|&(resource, ..)| is_meant(resource)) {
                here.demands.entry(resource).or_default().adjust(&demand, sign);
            }
        }
        here.settled.extend(new.map(|_| leg));
        // A party that goes home needs the same link again, for its route.
        here.is_urgent |= old.is_some() && new.is_none();
    }

    /// Changes what a party that is away keeps of its `home`'s relays. It ranks as a backup, so new calls can't have it,
    /// and calls that have lost their reservation can.
    pub fn keep_at_home(&mut self, home: SiteId, old: Load, new: Load) {
        let here = self.sites.entry(home).or_default();
        for (load, sign) in [(old, -1), (new, 1)] {
            let demand = Demand { primary: Load::default(), backups: vec![(Risk::Site(home), load)] };
            here.demands.entry(Resource::Site(home)).or_default().adjust(&demand, sign);
        }
    }

    /// Keeps new calls from what a displaced stream of this much `video` will need of these `resources` if `sign` is 1.
    /// Undoes that if it is -1.
    pub fn claim(&mut self, resources: &[Resource], video: VideoRate, sign: i32) {
        self.claim_load(resources, Load::of(video), sign);
    }

    /// The same for any `load`.
    pub fn claim_load(&mut self, resources: &[Resource], load: Load, sign: i32) {
        for &resource in resources {
            let demand = Demand { primary: Load::default(), backups: vec![(Risk::RETURN, load)] };
            let site = self.sites.entry(resource.owner()).or_default();
            site.demands.entry(resource).or_default().adjust(&demand, sign);
        }
    }

    /// Tells the site leaders to keep a reservation just released, until the edge that `leg` may have moved to
    /// refreshes it.
    pub fn hand_over(&mut self, leg: Leg, held: Reservation) {
        for site in held.route.sites() {
            self.sites.entry(site).or_default().parted.push((leg, held));
        }
    }

    /// Tells the site leaders at once of a reservation that is held without their grant.
    pub fn hurry(&mut self, held: Reservation) {
        for &site in held.route.primary.sites() {
            self.sites.entry(site).or_default().is_urgent = true;
        }
    }

    /// The sites to refresh now: those whose turn it is, and those that must be told of a handover or a failover.
    pub fn sites_to_tell(&self, has_turn: impl Fn(SiteId) -> bool) -> Vec<SiteId> {
        let due = self
            .sites
            .iter()
            .filter(|&(&site, held)| has_turn(site) || held.is_urgent || !held.parted.is_empty());
        due.map(|(&site, _)| site).collect()
    }

    /// The refresh messages for the leader of `site`. A demand that has fallen to zero is sent once, then dropped.
    pub fn refreshes(&mut self, site: SiteId) -> Vec<Refresh> {
        let Some(held) = self.sites.get_mut(&site) else { return Vec::new() };
        let mut pages = Pages::default();
        held.is_urgent = false;
        for (&resource, demand) in &held.demands {
            let demand = abridged(demand);
            pages.with_space_for(demand.backups.len() + 1).demands.push((resource, demand));
        }
        for leg in held.settled.drain(..) {
            pages.with_space_for(1).settled.push(leg);
        }
        for parted in held.parted.drain(..) {
            pages.with_space_for(PARTING).parted.push(parted);
        }
        for page in &mut pages.pages {
            page.number = held.refreshes_made;
            held.refreshes_made = held.refreshes_made.wrapping_add(1);
        }
        held.demands.retain(|_, demand| !demand.is_empty());
        if held.demands.is_empty() {
            self.sites.remove(&site);
        }
        pages.pages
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
    space: usize,
}

impl Pages {
    fn with_space_for(&mut self, entries: usize) -> &mut Refresh {
        if self.space < entries {
            self.pages.push(Refresh::default());
            self.space = PAGE;
        }
        self.space -= entries;
        self.pages.last_mut().expect("a page was just made")
    }
}

/// Shortens `demand` to fit one refresh without understating it: the worst of the omitted risks counts as primary load.
/// A claim is never omitted, since as primary load it would keep out the very calls that made it.
fn abridged(demand: &Demand) -> Demand {
    let mut short = demand.clone();
    let mut worst = Load::default();
    let claim = short.backups.pop_if(|(risk, _)| *risk == Risk::RETURN);
    while short.backups.len() + usize::from(claim.is_some()) >= PAGE
        && let Some((_, load)) = short.backups.pop()
    {
        worst = worst.combine(load, i32::max);
    }
    short.backups.extend(claim);
    short.primary.adjust(worst, 1);
    short
}
