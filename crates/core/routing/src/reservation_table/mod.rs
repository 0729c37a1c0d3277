//! Admission control: a site leader grants or refuses each reservation here, in [`ReservationTable::request`].
//!
//! The table has one ledger for the site's relays, and one for each link out of the site. Bandwidth is first *granted*
//! to one leg for a few seconds. The leg's edge then *refreshes* it, summed with that of its other legs. A leg that
//! changes edge holds a grant again during the move. Grants and refreshes are soft state: they expire unless repeated,
//! so the bandwidth of a failed edge or call is freed.

mod gateways;
mod overbooking;
#[cfg(test)]
mod tests;
mod warm_up;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Directory, Instant, LaneId, Leg, Rate, SiteId, Span};

pub use self::overbooking::{Holdings, Overbooking, Remainder};
use crate::bandwidth_model::FILL;
use crate::sequence::Sequence;
use crate::{
    BandwidthModel, Demand, REFRESH, Refresh, Requester, Reservation, ReservationRequest, Resource, Role,
    Shortage, Table,
};

/// How long a refresh is valid. Three in a row may be lost before the reservation expires.
const REFRESH_LIFETIME: Span = Span(REFRESH.0 * 9 / 2);

/// How long a grant is valid: enough for the reply, the signal to the far edge, and two tries at its refresh.
pub const GRANT_LIFETIME: Span = Span(REFRESH.0 * 3);

/// A leg makes fewer requests than this while one is in flight. Another edge starts at an unrelated attempt number.
const REQUESTS_IN_FLIGHT: u32 = 64;

/// The totals of one ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// The link or site.
    pub resource: Resource,
    /// The bandwidth that can be reserved.
    pub capacity: Rate,
    /// The bandwidth reserved by primary paths.
    pub primary: Rate,
    /// That, plus the backups that the worst single failure would activate, less what a site's redundant relay lends.
    pub peak: Rate,
}

#[derive(Debug)]
struct Grant {
    /// The request that it answers, or `None` if it is kept for a leg that is moving between edges.
    request: Option<ReservationRequest>,
    until: Instant,
    demands: Vec<(Resource, Demand)>,
}

impl Grant {
    /// How many requests its edge made from this grant's to `later`, if both came from the same edge.
    fn age_at(&self, later: &ReservationRequest) -> Option<u32> {
        Some(later.attempt.wrapping_sub(self.request?.attempt)).filter(|&age| age < REQUESTS_IN_FLIGHT)
    }
}

/// The reservations on one site's relays and outgoing links.
#[derive(Debug, Default)]
pub struct ReservationTable {
    totals: BTreeMap<Resource, Demand>,
    refresh: BTreeMap<(LaneId, Resource), (Demand, Instant)>,
    sequence: Sequence,
    /// Resources that are over half full, or have been since [`Self::find_tight`].
    tight: BTreeSet<Resource>,
    /// Everything granted during warm-up, before the edges' refreshes had arrived.
    early: BTreeMap<Resource, Demand>,
    /// The limit that each link's gateways put on its reservations, where one has been computed.
    gateway_limits: BTreeMap<Resource, Rate>,
    /// Each leg's grants, oldest first. A leg may request a change before its edge has refreshed the first grant.
    grants: BTreeMap<Leg, Vec<Grant>>,
}

impl ReservationTable {
    /// Whether a later request from the same leg has been granted. If so, this one is stale and must not replace it.
    pub fn is_overtaken(&self, request: &ReservationRequest) -> bool {
        self.granted_to(request)
            .any(|granted| (1..REQUESTS_IN_FLIGHT).contains(&granted.attempt.wrapping_sub(request.attempt)))
    }

    /// Whether this very request has been granted. A duplicate must not be decided again: the call may be running by
    /// now, and a refusal would take its bandwidth away.
    pub fn has_granted(&self, request: &ReservationRequest) -> bool {
        self.granted_to(request).any(|granted| granted == *request)
    }

    /// The requests for which the legs of `request` hold grants.
    fn granted_to(&self, request: &ReservationRequest) -> impl Iterator<Item = ReservationRequest> {
        request.streams().filter_map(|(leg, ..)| self.grants.get(&leg)).flatten().filter_map(|it| it.request)
    }

    /// Grants all that `request` needs at `site`, or refuses all of it and returns the resources that are full.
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
            // It replaces only what its own edge has given up. The call may be running on another edge's grant.
            self.revoke(leg, |_, grant| {
                grant.age_at(request).is_some_and(|age| age == 0 || stream.held.is_none())
                    // What was kept for its move is of no use to a leg that has lost that route.
                    || (grant.request.is_none() && request.requester == Requester::Stranded)
            });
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
                let bandwidth_model = match request.requester {
                    Requester::New => BandwidthModel::for_new(resource, directory, table).within(limit),
                    _ => BandwidthModel::of(resource, directory, table).within(limit),
                };
                if !self.tight.contains(&resource) && bandwidth_model.is_tight(total) {
                    self.tight.insert(resource);
                }
                // A call that has no reservation at all comes before other calls' backups, which can be revoked.
                let seen = match (request.requester, role) {
                    (Requester::Stranded, Role::Primary) => {
                        Some(Demand { primary: total.primary, backups: Vec::new() })
                    }
                    (Requester::New, Role::Primary) => total.after_return(resource),
                    _ => None,
                };
                if !bandwidth_model.allows(seen.as_ref().unwrap_or(total), &demand) {
                    short.push(Shortage { resource: request.on_own_way(leg, resource), role });
                }
                demands.push((resource, net));
            }
            let grant = Grant { request: Some(*request), until: now + GRANT_LIFETIME, demands };
            self.grants.entry(leg).or_default().push(grant);
        }
        if short.is_empty() {
            return Ok(());
        }
        self.withdraw(request);
        Err(short)
    }

    /// What is too full at `site` for a `request`, of which nothing stays granted.
    pub fn rehearse(
        &mut self,
        request: &ReservationRequest,
        site: SiteId,
        directory: &Directory,
        table: &Table,
    ) -> Vec<Shortage> {
        let short = self.request(Instant::default(), request, site, directory, table).err();
        self.withdraw(request);
        short.unwrap_or_default()
    }

    /// Adds so many streams that hold the same reservation at `site` for good, or takes them away. It is for planning.
    pub fn suppose(&mut self, site: SiteId, held: Reservation, count: i32, directory: &Directory) {
        for (resource, _, demand) in Demand::of(held).filter(|(resource, ..)| resource.owner() == site) {
            self.totals
                .entry(resource)
                .or_default()
                .adjust(&demand.with_shared_risks(resource, directory), count);
        }
    }

    /// Revokes what `request` was granted, unless a later attempt has replaced it.
    pub fn withdraw(&mut self, request: &ReservationRequest) {
        for (leg, ..) in request.streams() {
            self.revoke(leg, |_, grant| grant.age_at(request) == Some(0));
        }
    }

    /// Records what one lane of an `edge` holds at `site`. These calls are already admitted, so it is never refused.
    pub fn apply_refresh(
        &mut self,
        now: Instant,
        site: SiteId,
        edge: impl Into<LaneId>,
        refresh: Refresh,
        directory: &Directory,
    ) {
        let edge = edge.into();
        for refresh in self.sequence.take(now, edge, refresh) {
            self.record(now, site, edge, refresh, directory);
        }
    }

    fn record(&mut self, now: Instant, site: SiteId, edge: LaneId, refresh: Refresh, directory: &Directory) {
        for (resource, demand) in refresh.demands {
            let demand = demand.with_shared_risks(resource, directory);
            self.totals.entry(resource).or_default().adjust(&demand, 1);
            if let Some((old, _)) = self.refresh.insert((edge, resource), (demand, now + REFRESH_LIFETIME)) {
                take_from(&mut self.totals, resource, &old);
            }
        }
        // A leg is listed once for each route that it has adopted. Drop only its oldest grant, and keep later ones.
        refresh.settled.into_iter().for_each(|leg| self.revoke(leg, |place, _| place == 0));
        for (leg, held) in refresh.parted {
            self.revoke(leg, |_, _| true);
            let here = Demand::of(held).filter(|(resource, ..)| resource.owner() == site);
            let demands: Vec<_> =
                here.map(|(it, _, demand)| (it, demand.with_shared_risks(it, directory))).collect();
            for (resource, demand) in &demands {
                self.totals.entry(*resource).or_default().adjust(demand, 1);
            }
            self.grants.insert(leg, vec![Grant { request: None, until: now + GRANT_LIFETIME, demands }]);
        }
    }

    /// Frees the grants and reservations that were not refreshed in time.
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

    /// Whether the primaries on `link` need more than could be reserved if it had only this `rate`.
    pub fn exceeds(&self, link: Resource, rate: Rate, directory: &Directory) -> bool {
        let needed = |total: &Demand| BandwidthModel::nominal(link, directory).price(total.primary);
        self.totals.get(&link).is_some_and(|total| needed(total) > rate.scaled(FILL))
    }

    /// Whether any primary or backup has a reservation on `link`.
    pub fn is_in_use(&self, link: Resource) -> bool {
        let is_some = |load: &crate::Load| load.audio > 0 || load.video > 0;
        self.totals.get(&link).is_some_and(|total| is_some(&total.primary) || total.triggered().any(is_some))
    }

    /// Whether the primaries alone are more than some ledger can hold.
    pub fn is_crowded(&self, directory: &Directory) -> bool {
        self.totals.iter().any(|(&resource, total)| {
            let bandwidth_model = BandwidthModel::nominal(resource, directory);
            bandwidth_model.price(total.primary) > bandwidth_model.capacity
        })
    }

    /// The ledgers that are not empty.
    pub fn balances(&self, directory: &Directory, table: &Table) -> Vec<Balance> {
        let balance = |(&resource, total): (&Resource, &Demand)| {
            let bandwidth_model = BandwidthModel::for_new(resource, directory, table);
            let (primary, peak) = (
                bandwidth_model.price(total.primary),
                bandwidth_model.peak(total.primary, total.triggered()),
            );
            Balance { resource, capacity: bandwidth_model.capacity, primary, peak }
        };
        self.totals.iter().filter(|(_, total)| !total.is_empty()).map(balance).collect()
    }

    /// Revokes the grants of `leg` that are `chosen`, which is given each grant with its index, oldest first.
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
