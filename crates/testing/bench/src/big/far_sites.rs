//! The sites that carry no calls. Each has one relay, which probes its links and shares link state like any other.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use wire::{Lane, RelayId, Span, mix};

use super::hosted::{Buffers, Hosted};
use super::world::{ENDS, VICTIM, World};
use super::{Progress, Victim};
use crate::{now, sleep_until};

/// How often each one's socket is read.
const TURN: Span = Span::from_millis(2);

/// So many take under half of a core.
const SITES_ON_A_THREAD: usize = 48;

/// The sites of one thread.
pub struct FarSites(Vec<Hosted>);

pub fn host(world: &World) -> Result<Vec<FarSites>> {
    let is_end = |id: &RelayId| world.setting.victim == Victim::Transit && ENDS.contains(&id.site);
    let is_far = |id: &RelayId| id.site != VICTIM.site && !world.others().contains(id) && !is_end(id);
    let ids: Vec<_> = world.fleet.directory.relays().filter(is_far).collect();
    let host = |&id: &RelayId| {
        let distance = Span::from_millis(5 + mix(id.site.0.into(), 0) % 55);
        Hosted::new(&world.fleet, id, Lane::default(), distance)
    };
    ids.chunks(SITES_ON_A_THREAD)
        .map(|ids| Ok(FarSites(ids.iter().map(host).collect::<Result<_>>()?)))
        .collect()
}

impl FarSites {
    pub fn run(mut self, progress: &Progress) {
        let mut buffers = Buffers::default();
        while !progress.is_over.load(Relaxed) {
            let began = now();
            for site in &mut self.0 {
                if site.receive(&mut buffers) || site.relay.deadline() <= began {
                    site.advance(&mut buffers, |_, _| false);
                }
                site.send(&mut buffers);
            }
            sleep_until(began + TURN);
        }
    }
}
