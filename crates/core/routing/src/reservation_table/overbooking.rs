//! Pre-emption: finds the links that hold more than they can, and chooses the calls that must give way.
//!
//! Admitted calls move and resume without a grant, so a ledger can be over its capacity. It holds only sums, and may
//! count a leg at an edge that it has left. So the edges are asked what their callers really use, and which came last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use wire::{Directory, Instant, LaneId, Leg, RelayId, VideoRate};

use super::{REFRESH_LIFETIME, ReservationTable};
use crate::{BandwidthModel, Demand, Load, Reservation, Resource, Risk, Role, Table};

/// The most legs that an edge names. They fit in one packet.
const MOST_NAMED: usize = 40;

/// A ledger that holds more than its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Overbooking {
    /// The link or site.
    pub resource: Resource,
    /// The failure whose backups would not fit, or `None` if the primaries themselves do not.
    pub risk: Option<Risk>,
}

/// What one edge's callers have of an overbooked ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Their primaries, and their backups for that risk.
    load: Load,
    /// The legs that could give way, newest first.
    newest: Vec<Holder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Holder {
    /// When it was admitted, in seconds since 1970.
    admitted: u64,
    leg: Leg,
    video: VideoRate,
}

/// What a round of pre-emption has left each edge of a link, by which to tell whether it was enough.
#[derive(Debug)]
pub struct Remainder {
    resource: Resource,
    /// From the question to the revocations.
    round: RangeInclusive<Instant>,
    /// Each edge's answer, and that without its revoked legs.
    edges: BTreeMap<LaneId, [Load; 2]>,
}

impl Remainder {
    /// What is left of the `answers` without the `revoked` legs.
    pub fn new(
        resource: Resource,
        round: RangeInclusive<Instant>,
        answers: &BTreeMap<LaneId, Holdings>,
        revoked: &[(RelayId, Leg)],
    ) -> Self {
        let revoked = BTreeSet::from_iter(revoked);
        let loads = |(&edge, answer): (&LaneId, &Holdings)| {
            let mut left = answer.load;
            for holder in answer.newest.iter().filter(|it| revoked.contains(&(edge.relay, it.leg))) {
                left.adjust(Load::of(holder.video), -1);
            }
            (edge, [answer.load, left])
        };
        Self { resource, round, edges: answers.iter().map(loads).collect() }
    }

    /// Whether the link is overbooked again, by the refreshes that are newer than their edges' answers.
    ///
    /// The ledger's total can't tell, since it counts the revoked legs until their edges' next refreshes.
    pub fn is_outgrown(&self, reservation_table: &ReservationTable, directory: &Directory) -> bool {
        let mut total = Load::default();
        let refreshes = reservation_table.refresh.iter().filter(|((_, it), _)| *it == self.resource);
        for ((edge, _), (demand, until)) in refreshes {
            let [answer, left] = self.edges.get(edge).copied().unwrap_or_default();
            let at = *until - REFRESH_LIFETIME;
            let is_newer = at > *self.round.end() || (self.round.contains(&at) && demand.primary != answer);
            total.adjust(if is_newer { demand.primary } else { left }, 1);
        }
        let bandwidth_model = BandwidthModel::nominal(self.resource, directory);
        bandwidth_model.price(total) > bandwidth_model.capacity
    }
}

impl Overbooking {
    /// The kind of path that must be given up.
    pub fn role(self) -> Role {
        if self.risk.is_some() { Role::Backup } else { Role::Primary }
    }

    /// What they must fit in. Loss leaves a link less capacity, which costs backups their place but no primary.
    fn bandwidth_model(self, directory: &Directory, table: &Table) -> BandwidthModel {
        match (self.resource, self.risk) {
            (Resource::Link(..), Some(_)) => BandwidthModel::of(self.resource, directory, table),
            _ => BandwidthModel::nominal(self.resource, directory),
        }
    }

    /// An edge's answer, given each of its `legs` with the time of its admission and its reservation.
    pub fn holdings(
        self,
        legs: impl Iterator<Item = (u64, Leg, Reservation)>,
        directory: &Directory,
    ) -> Holdings {
        let mut holdings = Holdings::default();
        for (admitted, leg, held) in legs {
            let Some(role) = held.role_on(self.resource) else { continue };
            // As in the ledger, a backup counts for a shared risk once for each link of it that the primary crosses.
            let triggered = || {
                let here = Demand::of(held).filter(|(resource, ..)| *resource == self.resource);
                let risks = here.flat_map(|(it, _, demand)| demand.with_shared_risks(it, directory).backups);
                risks.filter(|&(risk, _)| Some(risk) == self.risk).map(|(_, it)| it.audio + it.video).sum()
            };
            for _ in 0..if role == Role::Primary { 1 } else { triggered() } {
                holdings.load.adjust(Load::of(held.video), 1);
                holdings.newest.extend((role == self.role()).then_some(Holder {
                    admitted,
                    leg,
                    video: held.video,
                }));
            }
        }
        holdings.newest.sort_unstable_by_key(|&holder| Reverse(holder));
        holdings.newest.truncate(MOST_NAMED);
        holdings
    }

    /// The legs that must give way, with their edges. An answer that is missing can only make them fewer.
    pub fn choose(
        self,
        answers: &BTreeMap<LaneId, Holdings>,
        directory: &Directory,
        table: &Table,
    ) -> Vec<(RelayId, Leg)> {
        let bandwidth_model = self.bandwidth_model(directory, table);
        let mut load = Load::default();
        answers.values().for_each(|holdings| load.adjust(holdings.load, 1));
        if bandwidth_model.price(load) <= bandwidth_model.capacity {
            return Vec::new();
        }
        // An edge may have more that are newer than another's, and will name them the next time.
        let oldest = answers.values().filter_map(|holdings| holdings.newest.get(MOST_NAMED - 1)).max();
        let named =
            answers.iter().flat_map(|(edge, holdings)| holdings.newest.iter().map(|it| (it, edge.relay)));
        let mut named: Vec<_> = named.filter(|&(holder, _)| Some(holder) >= oldest).collect();
        named.sort_unstable_by_key(|&it| Reverse(it));
        let does_not_fit = |&(holder, _): &(&Holder, RelayId)| {
            let [total, own] =
                [load, Load::of(holder.video)].map(|primary| Demand { primary, backups: Vec::new() });
            load.adjust(own.primary, -1);
            !bandwidth_model.allows(&total, &own)
        };
        named.into_iter().take_while(does_not_fit).map(|(holder, edge)| (edge, holder.leg)).collect()
    }
}

impl ReservationTable {
    /// The ledgers that are over their capacity. A site's primaries are left to its edges, which limit their own load.
    pub fn overbookings(&self, directory: &Directory, table: &Table) -> Vec<Overbooking> {
        let mut found = Vec::new();
        for (&resource, total) in &self.totals {
            let is_over = |bandwidth_model: &BandwidthModel, backup| {
                bandwidth_model.peak(total.primary, Option::into_iter(backup)) > bandwidth_model.capacity
            };
            let primaries = Overbooking { resource, risk: None };
            if matches!(resource, Resource::Link(..))
                && is_over(&primaries.bandwidth_model(directory, table), None)
            {
                found.push(primaries);
                continue;
            }
            let mut bandwidth_model = None;
            for (risk, load) in total.backups.iter().filter(|(risk, _)| *risk != Risk::RETURN) {
                let backups = Overbooking { resource, risk: Some(*risk) };
                let model = bandwidth_model.get_or_insert_with(|| backups.bandwidth_model(directory, table));
                found.extend(is_over(model, Some(load)).then_some(backups));
            }
        }
        found
    }

    /// The edges that hold any of `resource`.
    pub fn holders(&self, resource: Resource) -> Vec<RelayId> {
        let holding =
            self.refresh.iter().filter(|((_, it), (demand, _))| *it == resource && !demand.is_empty());
        let mut edges: Vec<_> = holding.map(|((edge, _), _)| edge.relay).collect();
        edges.dedup();
        edges
    }
}
