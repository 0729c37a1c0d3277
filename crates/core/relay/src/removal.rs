//! Graceful removal of relays that a new directory leaves out while they are still running.
//!
//! They were not drained, and may never fetch that directory. So the trunks on which they carry calls are kept for a
//! grace period, in which they are told and send their callers elsewhere with nothing lost. All their other trunks
//! close at once, and no new packet is routed through them.

use std::sync::Arc;

use wire::{Directory, Instant, Rate, RelayId, Site, Span};

use forward::parts::Parts;
use forward::signal::Signal;

/// Time for the directory to reach most of their neighbours, and for their callers to move. A relay whose keys
/// were stolen is heard for this much longer.
const GRACE: Span = Span::from_secs(2);

/// The rate below which a trunk carries no calls: more than probes and signals, less than one audio
/// stream's acknowledgements.
const IDLE: Rate = Rate::from_kbps(20);

/// The relays that were lately removed from the directory.
#[derive(Default)]
pub(crate) struct GracefulRemoval {
    leavers: Vec<Leaver>,
}

struct Leaver {
    relay: RelayId,
    /// The last directory that listed it.
    listed: Arc<Directory>,
    until: Instant,
}

impl GracefulRemoval {
    /// Applies a new directory. It neither shortens nor lengthens the grace that an earlier one began.
    pub fn reload(&mut self, now: Instant, parts: &mut Parts, directory: Arc<Directory>) {
        let carries_calls =
            |&relay: &RelayId| parts.neighbours.quality(relay).is_some_and(|trunk| trunk.sent > IDLE);
        let (listed, is_gone) = (&parts.view.directory, |relay| directory.member(relay).is_none());
        self.leavers.retain(|it| is_gone(it.relay) && now < it.until);
        let gone = listed.relays().filter(|&relay| is_gone(relay)).filter(carries_calls);
        self.leavers.extend(gone.map(|relay| Leaver { relay, listed: listed.clone(), until: now + GRACE }));
        parts.neighbours.endpoint.set_directory(now, self.with_them(directory.clone()));
        parts.follow(now, directory);
        self.notify_or_close(now, parts);
    }

    fn with_them(&self, mut directory: Arc<Directory>) -> Arc<Directory> {
        for Leaver { relay, listed, .. } in &self.leavers {
            let old = &listed.sites[&relay.site];
            let emptied = || Site { relays: [].into(), ..old.clone() };
            let site = Arc::make_mut(&mut directory).sites.entry(relay.site).or_insert_with(emptied);
            site.relays.insert(relay.index, old.relays[&relay.index].clone());
        }
        directory
    }

    /// Tells the removed relays that they have been removed, or closes their trunks if the grace period is over.
    pub fn notify_or_close(&mut self, now: Instant, parts: &mut Parts) {
        if self.leavers.extract_if(.., |it| now >= it.until).count() > 0 {
            parts.neighbours.endpoint.set_directory(now, self.with_them(parts.view.directory.clone()));
        }
        for leaver in &self.leavers {
            parts.out.tell_neighbour(leaver.relay, Signal::StruckOff);
        }
    }
}
