//! Graceful removal of relays that a new directory leaves out while they are still running.
//!
//! They were not drained, and may never fetch that directory. So the trunks on which they carry calls are kept for a
//! grace period, in which they are told and send their callers elsewhere with nothing lost. All their other trunks
//! close at once, and no new packet is routed through them.

use std::collections::BTreeMap;
use std::sync::Arc;

use wire::{Directory, Instant, Rate, RelayId, Span};

use forward::layout::RelayChange;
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
    /// When the grace of each ends.
    leavers: BTreeMap<RelayId, Instant>,
}

impl GracefulRemoval {
    /// Gives the trunks a new directory. It neither shortens nor lengthens the grace that an earlier one began.
    pub fn reload(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        directory: Arc<Directory>,
        changes: &[RelayChange],
    ) {
        let carries_calls =
            |&relay: &RelayId| parts.neighbours.quality(relay).is_some_and(|trunk| trunk.sent > IDLE);
        self.leavers.retain(|&relay, until| directory.member(relay).is_none() && now < *until);
        let gone = changes.iter().filter(|it| it.new.is_none()).map(|it| it.relay).filter(carries_calls);
        self.leavers.extend(gone.map(|relay| (relay, now + GRACE)));
        parts.neighbours.endpoint.set_directory_sparing(now, directory, |it| self.leavers.contains_key(&it));
    }

    /// Tells the removed relays that they have been removed, or closes their trunks if the grace period is over.
    pub fn notify_or_close(&mut self, now: Instant, parts: &mut Parts) {
        if self.leavers.values().any(|&until| now >= until) {
            self.reload(now, parts, parts.view.directory.clone(), &[]);
        }
        for &relay in self.leavers.keys() {
            parts.out.tell_neighbour(relay, Signal::StruckOff);
        }
    }
}
