//! Which relays the packets of each leg would pass, so that faults can be aimed and their hits counted.

use emulation::Trail;
use rayon::prelude::*;
use wire::{RelayId, SiteId};

use super::extras::Extra;
use super::{FluidModel, relay};

/// The trails of every leg in the world, given each site's fluid model, in order of call number.
pub fn trails(fluid_models: &[&FluidModel]) -> Vec<Trail> {
    let of_site = |(site, fluid_model): (usize, &&FluidModel)| {
        let extras = fluid_model.extras.placements.iter().flatten();
        extras.filter_map(|extra| trail(fluid_models, SiteId(site as u8), extra)).collect::<Vec<_>>()
    };
    let mut trails: Vec<_> = fluid_models.par_iter().enumerate().flat_map_iter(of_site).collect();
    trails.par_sort_unstable_by_key(|trail| trail.call);
    trails
}

/// The trail of one leg. It picks gateways as the relays do while none is suspected, but leaves out a braid's second
/// strand.
fn trail(fluid_models: &[&FluidModel], site: SiteId, extra: &Extra) -> Option<Trail> {
    let (dispatch, mut at) = (extra.dispatch?, relay(site, extra.edge?));
    let mut trail = Trail::new(extra.number, at);
    for (from, to) in dispatch.route.primary.links() {
        let [near, far] =
            [(from, to), (to, from)].map(|(a, b)| &fluid_models[a.index()].currents.channels[b.index()]);
        let flow = routing::flow(extra.leg.call.0, from) as usize;
        if !near.gateways.ranked.contains(&at) {
            at.index = near.strands[flow.checked_rem(near.strands.len())?].gateway;
        }
        trail.push(at);

        let partner = near.strands.iter().position(|strand| strand.gateway == at.index);
        let is_paired = !far.gateways.whole_site && near.strands.len() >= far.strands.len();
        let place = if is_paired { partner.unwrap_or(at.index.into()) } else { flow };
        at = RelayId { site: to, index: far.strands[place.checked_rem(far.strands.len())?].gateway };
        if far.gateways.whole_site && to == dispatch.far_edge.site {
            at = dispatch.far_edge;
        }
        trail.push(at);
    }
    trail.push(dispatch.far_edge);
    Some(trail)
}
