//! Which TURN servers a client is told of.

use wire::{CallId, Directory, RelayId, SiteId};

/// So many, so that one is left when the other dies.
const NEEDED: usize = 2;

/// The servers for a client at `home`, best first. The edges of the call `draw` are preferred, but any relay will do that
/// `has_turn`. One that is not in service comes last.
pub fn servers_for(
    directory: &Directory,
    home: SiteId,
    draw: CallId,
    has_turn: impl Fn(&RelayId) -> bool,
    is_in_service: impl Fn(&RelayId) -> bool,
) -> Vec<RelayId> {
    let sites = [home].into_iter().chain(directory.fallback_sites(home, draw));
    let others = sites.chain(directory.sites.keys().copied()).flat_map(|site| {
        let mut relays = Vec::from_iter(directory.relays_at(site));
        relays.sort_by_key(|it| it.weight(draw.0));
        relays
    });
    let (mut serving, mut spare) = (Vec::new(), Vec::new());
    for relay in directory.edges_for(home, draw).chain(others).filter(has_turn) {
        let list = if is_in_service(&relay) { &mut serving } else { &mut spare };
        if list.len() < NEEDED && !list.contains(&relay) {
            list.push(relay);
        }
        if serving.len() == NEEDED {
            break;
        }
    }
    serving.into_iter().chain(spare).take(NEEDED).collect()
}
