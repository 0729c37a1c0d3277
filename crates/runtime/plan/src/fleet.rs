//! A fleet's admission control without its network: one planner, and every site's ledgers.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use forward::Policy;
use routing::{
    Balance, Gateways, LinkMetrics, Lsa, Planner, Refused, Reservation, ReservationRequest, ReservationTable,
    Resource, Shortage, Table, Topology, Trip,
};
use wire::access::Reason;
use wire::{CallId, Directory, Path, Route, SiteId, Span, mix};

use crate::Calls;

#[derive(Clone, Copy)]
pub(crate) enum Refusal {
    /// This was full on the best route, and something was on every other.
    Full(Resource),
    /// No path is quick enough.
    Unreachable,
}

pub(crate) struct Fleet {
    pub directory: Arc<Directory>,
    topology: Topology,
    table: Table,
    last_mile: Span,
    policies: BTreeMap<SiteId, Policy>,
    sites: BTreeMap<SiteId, Site>,
    offers: u64,
}

struct Site {
    ledgers: ReservationTable,
    /// By far site. Most links of a large fleet carry nothing, and never need theirs.
    gateways: Vec<OnceCell<Gateways>>,
}

impl Fleet {
    pub fn new(
        directory: Arc<Directory>,
        delay: impl Fn(SiteId, SiteId) -> Option<Span>,
        last_mile: Span,
        policies: BTreeMap<SiteId, Policy>,
    ) -> Self {
        let count = directory.sites.keys().last().map_or(0, |site| site.index() + 1);
        let (topology, mut table, mut sites) =
            (Topology::new(directory.clone()), Table::new(count), BTreeMap::new());
        for &site in directory.sites.keys() {
            let mut links = vec![LinkMetrics::default(); count];
            for &far in directory.sites.keys().filter(|&&far| far != site && topology.has_link(site, far)) {
                if let Some(delay) = delay(site, far) {
                    links[far.index()] = LinkMetrics::up(delay, 0.0, 0.0);
                }
            }
            table.insert(&Lsa { site, seq: 1, links });
            let gateways = vec![OnceCell::new(); count];
            sites.insert(site, Site { ledgers: ReservationTable::default(), gateways });
        }
        Self { directory, topology, table, last_mile, policies, sites, offers: 0 }
    }

    /// Admits all the `calls` on one route, or none. As an edge does, it tries route after route round what is full.
    pub fn admit(&mut self, calls: Calls) -> Result<Route, Refusal> {
        self.offers += 1;
        let trip = Trip {
            call: CallId(mix(self.offers, 0)),
            from: calls.from,
            to: calls.to,
            admitted: false,
            access: self.last_mile * 2,
            age_error: self.last_mile * 2,
            burst_bits: calls.video.key_frame_bits() * 3 / 2,
            denials: 0,
        };
        let mut refused = Refused::default();
        while let Some(trip) = refused.next_try(trip) {
            let planner = self.planner(calls);
            let route = match planner.route(trip, |it, backup_of| refused.is_full(it, backup_of)) {
                Ok(route) => route,
                Err(_) if trip.denials > 0 => break,
                // The links are too thin for this call's key frames, even when they are empty.
                Err(Reason::Capacity) => {
                    return Err(Refusal::Full(self.narrowest(planner.any_path(trip), calls)));
                }
                Err(_) => return Err(Refusal::Unreachable),
            };
            let short = self.reserve(trip.call, route, calls);
            if short.is_empty() {
                return Ok(route);
            }
            refused.note(route, short);
        }
        Err(refused.first().map_or(Refusal::Unreachable, Refusal::Full))
    }

    /// Whether no single failure takes both paths. The planner settles for a backup that shares a cable, if it must.
    pub fn is_protected(&self, route: Route, calls: Calls) -> bool {
        route.backup.is_some_and(|backup| self.planner(calls).are_disjoint(&route.primary, &backup))
    }

    fn planner(&self, calls: Calls) -> Planner<'_> {
        let Policy { long_hop_cost_ms, price_ms, .. } =
            self.policies.get(&calls.from).copied().unwrap_or_default();
        let [long_hop_cost, price_weight] = [long_hop_cost_ms, price_ms].map(Span::from_millis_f64);
        let Self { table, topology, .. } = self;
        Planner { table, topology, long_hop_cost, price_weight, has_video: calls.video.is_some() }
    }

    fn narrowest(&self, path: Option<Path>, calls: Calls) -> Resource {
        let link =
            path.and_then(|path| path.links().min_by_key(|&(from, to)| self.directory.capacity(from, to)));
        link.map_or(Resource::Site(calls.from), |(from, to)| Resource::Link(from, to))
    }

    /// Reserves `route` for the `calls` if the last of them would be granted it. Otherwise returns what is full.
    fn reserve(&mut self, call: CallId, route: Route, calls: Calls) -> Vec<Shortage> {
        let request = ReservationRequest::rehearsed(call, route, calls.video);
        let (Self { directory, table, sites, .. }, others) = (self, calls.count as i32 - 1);
        let suppose = |ledgers: &mut ReservationTable, id, count| {
            for route in [route, route.reversed()] {
                ledgers.suppose(id, Reservation { route, video: calls.video }, count, directory);
            }
        };
        let (asked, mut short) = (request.sites(), Vec::new());
        for (&id, Site { ledgers, .. }) in sites.iter_mut().filter(|(id, _)| asked.contains(id)) {
            suppose(ledgers, id, others);
            short.extend(ledgers.rehearse(&request, id, directory, table));
        }
        for (&id, Site { ledgers, gateways }) in sites.iter_mut().filter(|(id, _)| asked.contains(id)) {
            suppose(ledgers, id, if short.is_empty() { 1 } else { -others });
            let of =
                |far: SiteId| Some(gateways[far.index()].get_or_init(|| Gateways::of(directory, id, far)));
            if short.is_empty() {
                ledgers.limit_by_gateways(id, of, directory, table);
            }
        }
        short
    }

    pub fn balances(&self) -> impl Iterator<Item = Balance> {
        self.sites.values().flat_map(|site| site.ledgers.balances(&self.directory, &self.table))
    }

    pub fn name(&self, resource: Resource) -> String {
        resource.name(&self.directory)
    }
}
