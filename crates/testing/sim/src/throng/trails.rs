//! Which relays the frames of each leg would pass, so that faults can be aimed and their hits counted.

use rayon::prelude::*;
use stage::Trail;
use wire::{RelayId, SiteId};

use super::extras::Extra;
use super::{Throng, relay};

/// The trails of every leg in the world, given each site's throng, in order of call number.
pub fn trails(throngs: &[&Throng]) -> Vec<Trail> {
    let of_site = |(site, throng): (usize, &&Throng)| {
        let extras = throng.extras.seats.iter().flatten();
        extras.filter_map(|extra| trail(throngs, SiteId(site as u8), extra)).collect::<Vec<_>>()
    };
    let mut trails: Vec<_> = throngs.par_iter().enumerate().flat_map_iter(of_site).collect();
    trails.par_sort_unstable_by_key(|trail| trail.call);
    trails
}

/// It picks gateways as the relays do while none is in doubt, but leaves out a braid's second strand.
fn trail(throngs: &[&Throng], site: SiteId, extra: &Extra) -> Option<Trail> {
    let (dispatch, mut at) = (extra.dispatch?, relay(site, extra.edge?));
    let mut trail = Trail::new(extra.number, at);
    for (from, to) in dispatch.route.primary.links() {
        let [near, far] =
            [(from, to), (to, from)].map(|(a, b)| &throngs[a.index()].currents.channels[b.index()]);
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
