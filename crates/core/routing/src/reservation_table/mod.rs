//! A site leader's ledgers: one for its site's relays, and one for each link out of the site.
//!
//! Room is first *granted* to one leg for a few seconds, and then *claimed* by that leg's edge along
//! with all its others. A leg that changes edge has a grant again meanwhile. Both lapse unless repeated, so
//! whatever vanishes gives its room back.

mod gateways;
#[cfg(test)]
mod tests;
mod unheard;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Directory, Instant, Leg, Rate, RelayId, SiteId, Span};

use crate::sequence::Sequence;
use crate::{BandwidthModel, Demand, REFRESH, Refresh, ReservationRequest, Resource, Shortage, Table};

/// Three refreshes may be lost before a claim lapses.
const REFRESH_LIFETIME: Span = Span(REFRESH.0 * 9 / 2);

/// Long enough for the answer, the news to the far edge, and two tries at its claim.
const GRANT_LIFETIME: Span = Span(REFRESH.0 * 3);

/// A leg makes fewer asks than this while one is on its way. Those of another edge are numbered from anywhere.
const REQUESTS_IN_FLIGHT: u32 = 64;

/// One ledger, summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// Of what.
    pub resource: Resource,
    /// What may be given out.
    pub capacity: Rate,
    /// What primaries hold.
    pub primary: Rate,
    /// That, plus the backups that the worst single failure would trigger, beyond a site's spare relay.
    pub peak: Rate,
}

#[derive(Debug)]
struct Grant {
    /// The ask that it answers, unless it is kept for a leg between two edges.
    attempt: Option<u32>,
    until: Instant,
    demands: Vec<(Resource, Demand)>,
}

/// The ledgers of one site.
#[derive(Debug, Default)]
pub struct ReservationTable {
    totals: BTreeMap<Resource, Demand>,
    refresh: BTreeMap<(RelayId, Resource), (Demand, Instant)>,
    sequence: Sequence,
    /// Those that are over half full, or have been since [`Self::find_tight`].
    tight: BTreeSet<Resource>,
    /// All that was granted before the claims had been heard.
    early: BTreeMap<Resource, Demand>,
    /// The most that each link may hold for its gateways' sake, where that has been worked out.
    gateway_limits: BTreeMap<Resource, Rate>,
    /// Oldest first. A leg may ask for a change before its edge has claimed what it was first granted.
    grants: BTreeMap<Leg, Vec<Grant>>,
}

impl ReservationTable {
    /// Whether a later ask of the same leg has been granted. This one has been given up, and must not replace that.
    pub fn is_overtaken(&self, request: &ReservationRequest) -> bool {
        let grants = request.streams().filter_map(|(leg, ..)| self.grants.get(&leg)).flatten();
        grants
            .filter_map(|grant| grant.attempt)
            .any(|granted| (1..REQUESTS_IN_FLIGHT).contains(&granted.wrapping_sub(request.attempt)))
    }

    /// Grants all that `request` needs at `site`, or nothing.
    pub fn request(
        &mut self,
        now: Instant,
        request: &ReservationRequest,
        site: SiteId,
        directory: &Directory,
        table: &Table,
    ) -> Result<(), Vec<Shortage>> {
        let mut short = Vec::new();
        for (leg, route, stream) in request.streams() {
            self.revoke(leg, |_, grant| stream.held.is_none() || grant.attempt == Some(request.attempt));
            let mut demands = Vec::new();
            for (resource, role, demand) in
                stream.needs(route).filter(|(resource, ..)| resource.owner() == site)
            {
                let total = self.totals.entry(resource).or_default();
                let demand = demand.with_shared_risks(resource, directory);
                let mut net = demand.clone();
                if let Some(back) = stream.gives_back(resource) {
                    net.adjust(&back.with_shared_risks(resource, directory), -1);
                }
                total.adjust(&net, 1);
                let limit = self.gateway_limits.get(&resource).copied();
                let bandwidth_model = BandwidthModel::of(resource, directory, table).within(limit);
                if !self.tight.contains(&resource) && bandwidth_model.is_tight(total) {
                    self.tight.insert(resource);
                }
                if !bandwidth_model.allows(total, &demand) {
                    short.push(Shortage { resource: request.on_own_way(leg, resource), role });
                }
                demands.push((resource, net));
            }
            let grant = Grant { attempt: Some(request.attempt), until: now + GRANT_LIFETIME, demands };
            self.grants.entry(leg).or_default().push(grant);
        }
        if short.is_empty() {
            return Ok(());
        }
        self.withdraw(request);
        Err(short)
    }

    /// Takes back what `request` was granted, unless a later attempt has replaced it.
    pub fn withdraw(&mut self, request: &ReservationRequest) {
        for (leg, ..) in request.streams() {
            self.revoke(leg, |_, grant| grant.attempt == Some(request.attempt));
        }
    }

    /// Records what `edge` holds at `site`. These calls are already admitted, so it is never refused.
    pub fn apply_refresh(
        &mut self,
        now: Instant,
        site: SiteId,
        edge: RelayId,
        refresh: Refresh,
        directory: &Directory,
    ) {
        for refresh in self.sequence.take(now, edge, refresh) {
            self.record(now, site, edge, refresh, directory);
        }
    }

    fn record(&mut self, now: Instant, site: SiteId, edge: RelayId, refresh: Refresh, directory: &Directory) {
        for (resource, demand) in refresh.demands {
            let demand = demand.with_shared_risks(resource, directory);
            self.totals.entry(resource).or_default().adjust(&demand, 1);
            if let Some((old, _)) = self.refresh.insert((edge, resource), (demand, now + REFRESH_LIFETIME)) {
                take_from(&mut self.totals, resource, &old);
            }
        }
        // A leg is named once for each route that it took up, so a grant that it still waits for stays.
        refresh.settled.into_iter().for_each(|leg| self.revoke(leg, |place, _| place == 0));
        for (leg, held) in refresh.parted {
            self.revoke(leg, |_, _| true);
            let here = Demand::of(held).filter(|(resource, ..)| resource.owner() == site);
            let demands: Vec<_> =
                here.map(|(it, _, demand)| (it, demand.with_shared_risks(it, directory))).collect();
            for (resource, demand) in &demands {
                self.totals.entry(*resource).or_default().adjust(demand, 1);
            }
            self.grants.insert(leg, vec![Grant { attempt: None, until: now + GRANT_LIFETIME, demands }]);
        }
    }

    /// Returns the room of whatever was not repeated in time.
    pub fn expire(&mut self, now: Instant, site: SiteId, directory: &Directory) {
        for (edge, refresh) in self.sequence.overdue(now) {
            self.record(now, site, edge, refresh, directory);
        }
        for ((_, resource), (demand, _)) in self.refresh.extract_if(.., |_, (_, until)| *until <= now) {
            take_from(&mut self.totals, resource, &demand);
        }
        let lapsing = self.grants.iter().filter(|(_, grants)| grants[0].until <= now);
        for leg in lapsing.map(|(&leg, _)| leg).collect::<Vec<_>>() {
            self.revoke(leg, |_, grant| grant.until <= now);
        }
    }

    /// The ledgers that are not empty.
    pub fn balances(&self, directory: &Directory, table: &Table) -> Vec<Balance> {
        let balance = |(&resource, total): (&Resource, &Demand)| {
            let bandwidth_model = BandwidthModel::of(resource, directory, table);
            let (primary, peak) = (
                bandwidth_model.price(total.primary),
                bandwidth_model.peak(total.primary, total.triggered()),
            );
            Balance { resource, capacity: bandwidth_model.capacity, primary, peak }
        };
        self.totals.iter().filter(|(_, total)| !total.is_empty()).map(balance).collect()
    }

    /// Takes back those of a leg's grants that are `chosen`, given each with its place in their order.
    fn revoke(&mut self, leg: Leg, chosen: impl Fn(usize, &Grant) -> bool) {
        for (place, grant) in self.grants.remove(&leg).into_iter().flatten().enumerate() {
            if chosen(place, &grant) {
                grant
                    .demands
                    .iter()
                    .for_each(|(resource, demand)| take_from(&mut self.totals, *resource, demand));
            } else {
                self.grants.entry(leg).or_default().push(grant);
            }
        }
    }
}

fn take_from(totals: &mut BTreeMap<Resource, Demand>, resource: Resource, demand: &Demand) {
    if let Some(total) = totals.get_mut(&resource) {
        total.adjust(demand, -1);
    }
}
