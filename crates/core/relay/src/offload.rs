//! Offloaded media: the relay admits and routes it, but something else carries it.
//!
//! This file is the whole interface. The carrier reads where media goes, from its edge's [`Dispatch`] and each
//! gateway's [`Forwarding`]. It writes the time that it takes, and how much it sends over a link, which the gateway's estimator counts as
//! load and its scheduler leaves free.

use wire::{Instant, Leg, Path, Rate, SiteId};

use crate::{Counters, Relay};
use edge::Dispatch;
use forward::links::{Offload, Trust};
use forward::parts::Parts;

/// What a gateway is doing with the media for one of its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forwarding {
    /// It is sent over the link.
    pub across: bool,
    /// It is sent round the link.
    pub round: bool,
    /// Calls whose hash bucket is below this go round in any case, if they can.
    pub shed: u8,
    /// While the link is limited: the rate at which the gateway sends, and whether it pads up to that.
    pub limit: Option<(Rate, bool)>,
}

impl Forwarding {
    /// The forwarding on a healthy link.
    pub const CLEAR: Self = Self { across: true, round: false, shed: 0, limit: None };
}

impl Relay {
    /// Its running totals, from which a model can work out what its work has cost.
    pub fn counters(&self) -> &Counters {
        &self.parts.out.counters
    }

    /// How many datagrams it has been given, and has put off reading.
    pub fn held_datagrams(&self) -> usize {
        self.parts.load.cpu_overload.guest_queue.count()
    }

    /// Where the media of an admitted `leg` goes now. It changes only when the caller is sent a new status.
    pub fn dispatch(&self, leg: Leg) -> Option<Dispatch> {
        self.edge.dispatch(&self.parts, leg)
    }

    /// What this relay would now do with media for the link to `far`, which it must serve.
    pub fn forwarding(&mut self, now: Instant, far: SiteId) -> Forwarding {
        let Parts { view, neighbours, links, .. } = &mut self.parts;
        let link = links.get_mut(far).filter(|link| link.is_served);
        let Some(link) = link else { return Forwarding::CLEAR };
        link.refresh(now, view.me, neighbours);
        let (trust, detours) = (link.trust(now, neighbours), view.policy.makes_detours());
        let bandwidth = link.bandwidth.as_ref();
        Forwarding {
            across: matches!(trust, Trust::Clear | Trust::Doubted) || !detours,
            round: trust != Trust::Clear && detours,
            shed: bandwidth.filter(|_| detours).map_or(0, |it| it.diverted_percent()),
            limit: bandwidth.and_then(|it| it.pace()),
        }
    }

    /// One of the detours round the link to `far`, for media that is bound for `to` and has no backup.
    pub fn way_round(&mut self, far: SiteId, to: SiteId, variant: usize) -> Option<Path> {
        self.parts.links.way_round(&self.parts.view, to, far, variant)
    }

    /// [`Self::note_busy`], for a `share` that includes the carrier's time for all that callers have reserved.
    pub fn note_busy_with_offloaded(&mut self, share: f64) {
        self.parts.load.note_busy(share, &self.parts.out, true);
    }

    /// Records the offloaded media on the link to `far`, if there is any.
    pub fn note_offloaded(&mut self, far: SiteId, offload: Option<Offload>) {
        if let Some(bandwidth) = self.parts.links.get_mut(far).and_then(|link| link.bandwidth()) {
            bandwidth.offload = offload.map(Box::new);
        }
    }
}
