//! A steward's ledgers: one for its site's relays, and one for each link out of the site.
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
use crate::{Ask, Claims, Demand, REFRESH, Resource, Shortage, Table, Tariff};

/// Three refreshes may be lost before a claim lapses.
const CLAIM_LIFE: Span = Span(REFRESH.0 * 9 / 2);

/// Long enough for the answer, the news to the far edge, and two tries at its claim.
const GRANT_LIFE: Span = Span(REFRESH.0 * 3);

/// A leg makes fewer asks than this while one is on its way. Those of another edge are numbered from anywhere.
const ASKS_IN_FLIGHT: u32 = 64;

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
pub struct Books {
    totals: BTreeMap<Resource, Demand>,
    claims: BTreeMap<(RelayId, Resource), (Demand, Instant)>,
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

impl Books {
    /// Whether a later ask of the same leg has been granted. This one has been given up, and must not replace that.
    pub fn is_overtaken(&self, ask: &Ask) -> bool {
        let grants = ask.streams().filter_map(|(leg, ..)| self.grants.get(&leg)).flatten();
        grants
            .filter_map(|grant| grant.attempt)
            .any(|granted| (1..ASKS_IN_FLIGHT).contains(&granted.wrapping_sub(ask.attempt)))
    }

    /// Grants all that `ask` needs at `site`, or nothing.
    pub fn ask(
        &mut self,
        now: Instant,
        ask: &Ask,
        site: SiteId,
        directory: &Directory,
        table: &Table,
    ) -> Result<(), Vec<Shortage>> {
        let mut short = Vec::new();
        for (leg, route, stream) in ask.streams() {
            self.revoke(leg, |_, grant| stream.held.is_none() || grant.attempt == Some(ask.attempt));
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
                let tariff = Tariff::of(resource, directory, table).within(limit);
                if !self.tight.contains(&resource) && tariff.is_tight(total) {
                    self.tight.insert(resource);
                }
                if !tariff.allows(total, &demand) {
                    short.push(Shortage { resource: ask.on_own_way(leg, resource), role });
                }
                demands.push((resource, net));
            }
            let grant = Grant { attempt: Some(ask.attempt), until: now + GRANT_LIFE, demands };
            self.grants.entry(leg).or_default().push(grant);
        }
        if short.is_empty() {
            return Ok(());
        }
        self.withdraw(ask);
        Err(short)
    }

    /// Takes back what `ask` was granted, unless a later attempt has replaced it.
    pub fn withdraw(&mut self, ask: &Ask) {
        for (leg, ..) in ask.streams() {
            self.revoke(leg, |_, grant| grant.attempt == Some(ask.attempt));
        }
    }

    /// Records what `edge` holds at `site`. These calls are already admitted, so it is never refused.
    pub fn claim(
        &mut self,
        now: Instant,
        site: SiteId,
        edge: RelayId,
        claims: Claims,
        directory: &Directory,
    ) {
        for claims in self.sequence.take(now, edge, claims) {
            self.record(now, site, edge, claims, directory);
        }
    }

    fn record(&mut self, now: Instant, site: SiteId, edge: RelayId, claims: Claims, directory: &Directory) {
        for (resource, demand) in claims.demands {
            let demand = demand.with_shared_risks(resource, directory);
            self.totals.entry(resource).or_default().adjust(&demand, 1);
            if let Some((old, _)) = self.claims.insert((edge, resource), (demand, now + CLAIM_LIFE)) {
                take_from(&mut self.totals, resource, &old);
            }
        }
        // A leg is named once for each route that it took up, so a grant that it still waits for stays.
        claims.settled.into_iter().for_each(|leg| self.revoke(leg, |place, _| place == 0));
        for (leg, held) in claims.parted {
            self.revoke(leg, |_, _| true);
            let here = Demand::of(held).filter(|(resource, ..)| resource.owner() == site);
            let demands: Vec<_> =
                here.map(|(it, _, demand)| (it, demand.with_shared_risks(it, directory))).collect();
            for (resource, demand) in &demands {
                self.totals.entry(*resource).or_default().adjust(demand, 1);
            }
            self.grants.insert(leg, vec![Grant { attempt: None, until: now + GRANT_LIFE, demands }]);
        }
    }

    /// Returns the room of whatever was not repeated in time.
    pub fn expire(&mut self, now: Instant, site: SiteId, directory: &Directory) {
        for (edge, claims) in self.sequence.overdue(now) {
            self.record(now, site, edge, claims, directory);
        }
        for ((_, resource), (demand, _)) in self.claims.extract_if(.., |_, (_, until)| *until <= now) {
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
            let tariff = Tariff::of(resource, directory, table);
            let (primary, peak) =
                (tariff.price(total.primary), tariff.peak(total.primary, total.triggered()));
            Balance { resource, capacity: tariff.capacity, primary, peak }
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
