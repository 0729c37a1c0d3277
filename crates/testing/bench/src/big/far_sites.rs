//! The sites that carry no calls. Each has one relay, which probes its links and shares link state like any other.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use net::{Inbox, Sender};
use wire::{Lane, Outbox, RelayId, Span, mix};

use super::hosted::Hosted;
use super::links::{Distances, Links};
use super::world::{ENDS, VICTIM, World};
use super::{Progress, Victim};
use crate::{now, sleep_until};

/// How often each one's socket is read. A busy lane reads its own as often.
const TURN: Span = Span::from_millis(4);

/// So many take under half of a core.
const SITES_ON_A_THREAD: usize = 48;

/// The sites of one thread.
pub struct FarSites(Vec<(Hosted, Links)>);

pub fn host(world: &World) -> Result<Vec<FarSites>> {
    let is_end = |id: &RelayId| world.setting.victim == Victim::Transit && ENDS.contains(&id.site);
    let is_far = |id: &RelayId| id.site != VICTIM.site && !world.others().contains(id) && !is_end(id);
    let ids: Vec<_> = world.fleet.directory.relays().filter(is_far).collect();
    let host = |&id: &RelayId| {
        let usual = Span::from_millis(5 + mix(id.site.0.into(), 0) % 55);
        Hosted::new(&world.fleet, id, Lane::default(), Distances { usual, special: None })
    };
    ids.chunks(SITES_ON_A_THREAD)
        .map(|ids| Ok(FarSites(ids.iter().map(host).collect::<Result<_>>()?)))
        .collect()
}

impl FarSites {
    pub fn run(mut self, progress: &Progress) {
        let (mut inbox, mut outbox, mut sender) = (Inbox::default(), Outbox::default(), Sender::default());
        while !progress.is_over.load(Relaxed) {
            let began = now();
            for (site, links) in &mut self.0 {
                links.receive(&mut inbox);
                let is_due = site.oldest(began).is_some() || site.relay.deadline() <= began;
                if is_due {
                    while site.receive(began) {}
                    site.advance(&mut outbox, |_, _| false);
                    while site.relay.poll_event().is_some() {}
                }
                links.send(&mut sender);
            }
            sleep_until(began + TURN);
        }
    }
}
