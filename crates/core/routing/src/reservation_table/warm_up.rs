//! Warm-up: what a new site leader may safely grant before the edges have refreshed their reservations.

use std::collections::{BTreeMap, BTreeSet};

use wire::{Directory, SiteId};

use super::ReservationTable;
use crate::{BandwidthModel, Demand, ReservationRequest, Resource, Table};

impl ReservationTable {
    /// Whether `request` is sure to fit, although earlier calls are not yet in the table.
    ///
    /// It must avoid the resources that the previous leader reported as `tight` (over half full). One in so many
    /// `shares` of each other resource may be granted this way, and a safe request is counted against that.
    pub fn is_safe_unheard(
        &mut self,
        request: &ReservationRequest,
        site: SiteId,
        (tight, shares): (&BTreeSet<Resource>, u8),
        directory: &Directory,
        table: &Table,
    ) -> bool {
        let mut with_it = BTreeMap::new();
        for (_, route, stream) in request.streams() {
            for (resource, _, demand) in stream.needs(route).filter(|(resource, ..)| resource.owner() == site)
            {
                let so_far = || self.early.get(&resource).cloned().unwrap_or_default();
                with_it
                    .entry(resource)
                    .or_insert_with(so_far)
                    .adjust(&demand.with_shared_risks(resource, directory), 1);
            }
        }
        let is_safe = with_it.iter().all(|(&resource, early)| {
            !tight.contains(&resource)
                && BandwidthModel::of(resource, directory, table).is_within_share(early, shares)
        });
        if is_safe {
            self.early.extend(with_it);
        }
        is_safe
    }

    /// The ledgers that may be over half full.
    pub fn tight(&self) -> &BTreeSet<Resource> {
        &self.tight
    }

    /// Recomputes which ledgers are over half full. Between calls, requests can only add to the set.
    pub fn find_tight(&mut self, directory: &Directory, table: &Table) {
        let is_tight =
            |(it, total): &(&Resource, &Demand)| BandwidthModel::of(**it, directory, table).is_tight(total);
        self.tight = self.totals.iter().filter(is_tight).map(|(&resource, _)| resource).collect();
    }
}
