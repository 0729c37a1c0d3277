//! Graceful removal of relays that a new directory leaves out while they are still running.
//!
//! They were not drained, and may never fetch that directory. So the trunks on which they carry calls are kept for a
//! grace period, in which they are told and send their callers elsewhere with nothing lost. All their other trunks
//! close at once, and no new packet is routed through them.

use std::sync::Arc;

use wire::{Directory, Instant, Rate, RelayId, Site, Span};

use crate::parts::Parts;
use crate::signal::Signal;

/// Time for the directory to reach most of their neighbours, and for their callers to move. A relay whose keys
/// were stolen is heard for this much longer.
const GRACE: Span = Span::from_secs(2);

/// The rate below which a trunk carries no calls: more than probes and signals, less than one audio
/// stream's acknowledgements.
const IDLE: Rate = Rate::from_kbps(20);

/// The relays that were lately removed from the directory.
#[derive(Default)]
pub(crate) struct GracefulRemoval {
    relays: Vec<RelayId>,
    until: Instant,
}

impl GracefulRemoval {
    /// Applies a new directory.
    pub fn reload(&mut self, now: Instant, parts: &mut Parts, directory: Arc<Directory>) {
        let carries_calls =
            |&relay: &RelayId| parts.neighbours.quality(relay).is_some_and(|trunk| trunk.sent > IDLE);
        let gone = parts.view.directory.relays().filter(|&relay| directory.member(relay).is_none());
        *self = Self { relays: gone.filter(carries_calls).collect(), until: now + GRACE };

        let mut with_them = directory.clone();
        for relay in &self.relays {
            let old = &parts.view.directory.sites[&relay.site];
            let emptied = || Site { relays: [].into(), ..old.clone() };
            let site = Arc::make_mut(&mut with_them).sites.entry(relay.site).or_insert_with(emptied);
            site.relays.insert(relay.index, old.relays[&relay.index].clone());
        }
        parts.neighbours.endpoint.set_directory(now, with_them);
        parts.follow(now, directory);
        self.notify_or_close(now, parts);
    }

    /// Tells the removed relays that they have been removed, or closes their trunks if the grace period is over.
    pub fn notify_or_close(&mut self, now: Instant, parts: &mut Parts) {
        if now >= self.until && !std::mem::take(&mut self.relays).is_empty() {
            parts.neighbours.endpoint.set_directory(now, parts.view.directory.clone());
        }
        for &relay in &self.relays {
            parts.out.tell_neighbour(relay, Signal::StruckOff);
        }
    }
}
