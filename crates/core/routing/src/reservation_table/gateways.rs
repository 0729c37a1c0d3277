//! Keeps reservations within what each single gateway can send.
//!
//! A site's ledger sums all its relays, but a link's calls cross only that link's gateways. A relay that serves several
//! busy links can be full while the site is not. Its links then refuse reservations, and new calls are routed over the
//! site's other links.

use std::collections::BTreeMap;

use wire::{Directory, Rate, RelayId, SiteId};

use super::ReservationTable;
use crate::bandwidth_model::FILL;
use crate::{BandwidthModel, Demand, Gateways, Resource, SiteBandwidthModel, Table};

/// The bandwidth reserved through one relay as a gateway.
#[derive(Clone, Copy, Default)]
struct GatewayLoad {
    primary: Rate,
    /// The most that a failure adds through any one of its links.
    backup: Rate,
}

impl ReservationTable {
    /// Recomputes how much can be reserved on each of `site`'s `links` before one of its gateways is full.
    pub fn limit_by_gateways<'a>(
        &mut self,
        site: SiteId,
        links: impl Fn(SiteId) -> Option<&'a Gateways>,
        directory: &Directory,
        table: &Table,
    ) {
        let in_use = self.totals.iter().filter_map(|(&resource, total)| match resource {
            Resource::Link(_, far) => Some((resource, total, links(far).filter(|it| it.width > 0)?)),
            Resource::Site(_) => None,
        });
        let in_use: Vec<_> = in_use.collect();
        if in_use.iter().all(|(.., gateways)| gateways.whole_site) {
            return self.gateway_limits.clear();
        }
        // A link's two directions carry about the same, and a site's bandwidth model counts each stream twice. It
        // therefore gives the gateways' whole work: sending one direction across, and forwarding the other.
        let bandwidth_model = SiteBandwidthModel::of(directory, site).site;
        let mut loads = BTreeMap::<RelayId, GatewayLoad>::new();
        for &(_, total, gateways) in &in_use {
            let share = |rate| rate / gateways.width as u64;
            let backup = total.triggered().map(|&load| bandwidth_model.price(load)).max().unwrap_or_default();
            let of_the_other =
                if gateways.is_one_crew() { bandwidth_model.price(total.primary) } else { Rate::ZERO };
            for relay in gateways.in_use() {
                let load = loads.entry(relay).or_default();
                load.primary += share(bandwidth_model.price(total.primary));
                load.backup = load.backup.max(share(backup.max(of_the_other)));
            }
        }
        let whole =
            self.totals.get(&Resource::Site(site)).map_or(Rate::ZERO, |it| bandwidth_model.price(it.primary));
        let as_gateways = loads.values().map(|load| load.primary).sum::<Rate>();
        let as_edge = (whole - as_gateways) / directory.relays_at(site).count().max(1) as u64;
        let headroom = |relay| {
            let rate = directory.member(relay).map_or(Rate::ZERO, |member| member.rate);
            rate.scaled(FILL) - as_edge - loads[&relay].primary - loads[&relay].backup
        };
        let limit = |&(link, total, gateways): &(Resource, &Demand, &Gateways)| {
            let least = gateways.in_use().map(headroom).min().unwrap_or_default();
            let held = BandwidthModel::of(link, directory, table).peak(total.primary, total.triggered());
            let width = gateways.width - usize::from(gateways.is_one_crew());
            (link, held + least * width as u64 / 2)
        };
        self.gateway_limits = in_use.iter().map(limit).collect();
    }
}
