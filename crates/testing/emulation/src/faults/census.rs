//! Which calls each relay and link is carrying, from what the relays saw pass.

use std::collections::{BTreeMap, BTreeSet};

use relay::Sighting;
use rustc_hash::FxHashMap;
use scenario::Client;
use wire::{CallId, Party, RelayId, SiteId, UserId};

use super::trail::{Trail, Trails};
use crate::Workload;

/// Some calls: those that relays saw, and the numbers of those that send no packets.
#[derive(Default)]
pub(super) struct Calls {
    pub seen: BTreeSet<CallId>,
    pub unseen: Vec<u32>,
}

impl Calls {
    pub fn len(&self) -> usize {
        self.seen.len() + self.unseen.len()
    }

    pub fn numbers(mut self, workload: &Workload) -> Vec<u32> {
        let seen = workload.by_id().filter(|(id, _)| self.seen.contains(id));
        self.unseen.extend(seen.map(|(_, call)| call.number));
        self.unseen.sort_unstable();
        self.unseen
    }
}

/// Every running relay's sightings over the same short time.
#[derive(Debug, Default)]
pub(super) struct Census {
    relays: Vec<(RelayId, Vec<Sighting>)>,
    /// The calls on each direction of each link.
    links: BTreeMap<[SiteId; 2], Vec<CallId>>,
    trails: Trails,
}

impl Census {
    pub fn new(mut relays: Vec<(RelayId, Vec<Sighting>)>, trails: Vec<Trail>, workload: &Workload) -> Self {
        rename_turn_calls(&mut relays, workload);
        let mut links: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut edges: FxHashMap<CallId, Vec<SiteId>> = FxHashMap::default();
        for (relay, sightings) in &relays {
            for sighting in sightings {
                for &to in sighting.links.iter().filter(|&&to| to != relay.site) {
                    links.entry([relay.site, to]).or_default().push(sighting.call);
                }
                if sighting.own_caller {
                    edges.entry(sighting.call).or_default().push(relay.site);
                }
            }
        }
        // A caller whose edge is at another site crosses a link to get there, which no relay reports.
        for (id, call) in workload.by_id() {
            let Some(edges) = edges.get(&id) else { continue };
            let is_foreign = |edge: &SiteId| !call.homes.contains(edge);
            // If no edge is at a third site, both callers are at the other one's.
            let are_together = !edges.iter().any(is_foreign);
            for home in call.homes.into_iter().filter(|home| !edges.contains(home)) {
                for &away in edges.iter().filter(|edge| are_together || is_foreign(edge)) {
                    links.entry([home, away]).or_default().push(id);
                    links.entry([away, home]).or_default().push(id);
                }
            }
        }
        Self { relays, links, trails: Trails(trails) }
    }

    /// The calls on the relays that are `chosen`.
    pub fn on_relays(&self, chosen: impl Fn(RelayId) -> bool) -> Calls {
        let relays = self.relays.iter().filter(|(relay, _)| chosen(*relay));
        let seen = relays.flat_map(|(_, sightings)| sightings).map(|sighting| sighting.call).collect();
        Calls { seen, unseen: self.trails.calls(|trail| trail.relays().iter().copied().any(&chosen)) }
    }

    /// The calls on the links that are `chosen`, each given as (from, to).
    pub fn on_links(&self, chosen: impl Fn(SiteId, SiteId) -> bool) -> Calls {
        let links = self.links.iter().filter(|([from, to], _)| chosen(*from, *to));
        let unseen = self.trails.calls(|trail| trail.links().any(|[from, to]| chosen(from, to)));
        Calls { seen: links.flat_map(|(_, calls)| calls).copied().collect(), unseen }
    }

    /// Each relay with how many calls it carries for its own callers, or else for others.
    pub fn relay_loads(&self, own_callers: bool) -> impl Iterator<Item = (RelayId, usize)> {
        let load = move |seen: &[Sighting]| seen.iter().filter(|seen| seen.own_caller == own_callers).count();
        let mut loads = self.trails.loads(|call, used| {
            let is_edge = |relay: &RelayId| call.iter().any(|trail| trail.edges().contains(relay));
            used.extend(call.iter().flat_map(Trail::relays).filter(|relay| is_edge(relay) == own_callers));
        });
        self.relays
            .iter()
            .for_each(|(relay, sightings)| *loads.entry(*relay).or_default() += load(sightings));
        loads.into_iter()
    }

    /// Each direction of a link that carries calls, with how many.
    pub fn link_loads(&self) -> impl Iterator<Item = ([SiteId; 2], usize)> {
        let mut loads = self.trails.loads(|call, used| used.extend(call.iter().flat_map(Trail::links)));
        for (&link, calls) in &self.links {
            *loads.entry(link).or_default() += calls.iter().collect::<BTreeSet<_>>().len();
        }
        loads.into_iter()
    }
}

/// Gives calls by TURN the names that the workload has for them. Relays name those themselves, and may use several.
fn rename_turn_calls(relays: &mut [(RelayId, Vec<Sighting>)], workload: &Workload) {
    let by_turn = workload.by_id().filter(|(_, call)| call.client == Client::Turn);
    let calls: FxHashMap<_, _> = by_turn
        .flat_map(|(id, call)| [Party::A, Party::B].map(|it| (UserId::named(&call.user(it)).0, id)))
        .collect();
    let sightings = relays.iter().flat_map(|(_, sightings)| sightings);
    let names: FxHashMap<_, _> = sightings.filter_map(|it| Some((it.call, *calls.get(&it.user?)?))).collect();
    for (_, sightings) in relays.iter_mut().filter(|_| !names.is_empty()) {
        sightings.iter_mut().for_each(|it| it.call = names.get(&it.call).copied().unwrap_or(it.call));
        sightings.sort_by_key(|it| it.call);
        sightings.dedup_by(|later, first| {
            let is_same = later.call == first.call;
            if is_same {
                first.own_caller |= later.own_caller;
                first.links.append(&mut later.links);
            }
            is_same
        });
    }
}

/// The first of those with the highest load, unless none has any.
pub(super) fn busiest<T>(loads: impl Iterator<Item = (T, usize)>) -> Option<T> {
    loads.filter(|(_, load)| *load > 0).min_by_key(|(_, load)| std::cmp::Reverse(*load)).map(|(item, _)| item)
}
