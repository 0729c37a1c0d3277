//! Detecting that this relay is cut off together with a few others, of more than one site.
//!
//! They answer each other, so none finds itself isolated. But most of its neighbours are silent, a sibling among them, and
//! link state shows no way to some site. Callers whose other party is out of reach may then do better at that sibling.

use std::cmp::Reverse;

use trunk::Health;
use wire::{Instant, Location, RelayId, SiteId};

use super::{Context, Edge};
use forward::parts::Parts;

/// Callers are told every so many ticks. One may move to another relay of the island, which does not know its call yet.
const REPEAT_TICKS: u64 = 3;

impl Edge {
    /// Tells those callers when this changes, and again for those who have come since.
    pub(super) fn review_island(&mut self, now: Instant, parts: &mut Parts) {
        let beyond = if parts.flows.is_empty() { Vec::new() } else { sites_beyond(now, parts) };
        let is_news = beyond != self.edge_state.beyond_island;
        self.edge_state.beyond_island = beyond;
        if self.edge_state.beyond_island.is_empty() || !(is_news || self.ticks.is_multiple_of(REPEAT_TICKS)) {
            return;
        }
        let cx = Context::new(now, parts, &mut self.edge_state);
        for client in self.clients.iter_mut().flatten().filter(|it| is_beyond(&cx, it.other_party())) {
            (client.alarm, client.owes_isolation) = (now, true);
            self.alarms.push(Reverse((now, client.id)));
        }
    }
}

/// Whether this relay is on an island, and a party at this `site` and `location` may not be. If it has moved to a
/// standby that is out of reach, nothing says so.
pub(super) fn is_beyond(cx: &Context, (site, location): (SiteId, Option<Location>)) -> bool {
    let (beyond, neighbours) = (&cx.edge_state.beyond_island, &cx.neighbours);
    let is_lost = |edge: RelayId| {
        neighbours.health(edge) >= Health::Silent
            && (edge.site == cx.view.me.site || neighbours.far_gateways.contains(&edge))
    };
    beyond.contains(&site)
        || !beyond.is_empty()
            && location.is_some_and(|it| is_lost(it.edge) || it.standby.is_some_and(is_lost))
}

/// The sites out of reach, if this relay is on an island. One that is most of a large site shows only by a lapsed lease.
fn sites_beyond(now: Instant, Parts { view, neighbours, .. }: &mut Parts) -> Vec<SiteId> {
    let has_lost_a_sibling = neighbours.siblings.iter().any(|&it| neighbours.health(it) >= Health::Silent);
    if !has_lost_a_sibling || now < view.current_until && !neighbours.has_lost_most() {
        return Vec::new();
    }
    let (directory, here) = (view.directory.clone(), view.me.site);
    let others = directory.sites.iter().filter(|(id, site)| **id != here && !site.relays.is_empty());
    let (beyond, within): (Vec<_>, _) =
        others.map(|(&id, _)| id).partition(|&site| view.signal_paths().cost_to(site).is_none());
    // A site that has lost every link is an isolation of its own kind.
    if within.is_empty() { Vec::new() } else { beyond }
}
