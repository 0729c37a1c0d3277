//! Offloaded calls: the relay admits and routes them, but something else carries their media.
//!
//! The shell vouches for such a caller, so there is no trunk or token. The leg is then found, admitted,
//! ticketed and rerouted like any other, and no other relay can tell the difference. Whatever carries its
//! media follows the edge's [`Orders`], and each gateway's [`Forwarding`].

use wire::access::{Epoch, Refusal, Ticket, VideoRequest, VideoStatus};
use wire::{Instant, Leg, Path, Rate, RelayId, Route, SiteId, VideoRate};

use crate::Relay;
use crate::links::{Offload, Trust};
use crate::parts::Parts;

/// A caller that the shell vouches for, and what it would say in [`wire::access::Up::Attach`].
#[derive(Clone, Debug)]
pub struct Offloaded {
    /// The shell's own identifier for it, which comes back with its orders.
    pub tag: u32,
    /// Who it is.
    pub leg: Leg,
    /// The video that it wants reserved.
    pub video: VideoRequest,
    /// Its home site, and the other party's.
    pub homes: [SiteId; 2],
    /// The sequence number of this move among the caller's others.
    pub epoch: Epoch,
    /// The relay that it would fail over to.
    pub standby: Option<RelayId>,
    /// Its latest ticket, if it was ever admitted.
    pub ticket: Option<Ticket>,
}

/// What is to be done with an offloaded leg from now on.
#[derive(Clone, Debug)]
pub struct Orders {
    /// As in [`Offloaded`].
    pub tag: u32,
    /// The leg.
    pub leg: Leg,
    /// Where its media goes, and its ticket; or why it goes nowhere.
    pub outcome: Result<(Dispatch, Ticket), Refusal>,
}

/// What an edge would write in the header of each of a leg's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dispatch {
    /// Its paths.
    pub route: Route,
    /// The other party's edge.
    pub far_edge: RelayId,
    /// Whether its route is reserved. If not, its video is carried in the lower, protection class.
    pub is_reserved: bool,
    /// Its video rate.
    pub video: VideoStatus,
    /// What the other party has reserved.
    pub far_video: VideoRate,
    /// A best-effort copy of its audio is sent on the backup.
    pub is_audio_doubled: bool,
}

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
    /// Becomes the edge of an offloaded leg, or notes its new standby.
    pub fn attach(&mut self, now: Instant, caller: Offloaded) {
        self.edge.attach_offloaded(now, &mut self.parts, caller);
        self.handle_signals(now);
    }

    /// Stops being the edge of an offloaded leg.
    pub fn detach(&mut self, now: Instant, leg: Leg) {
        self.edge.detach_offloaded(now, &mut self.parts, leg);
        self.handle_signals(now);
    }

    /// The next change for an offloaded leg.
    pub fn poll_orders(&mut self) -> Option<Orders> {
        self.edge.poll_orders()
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

    /// Records the offloaded media on the link to `far`, if there is any.
    pub fn note_offloaded(&mut self, far: SiteId, offload: Option<Offload>) {
        if let Some(bandwidth) = self.parts.links.get_mut(far).and_then(|link| link.bandwidth()) {
            bandwidth.offload = offload.map(Box::new);
        }
    }

    /// How many signals it has acted on, which is most of what control costs it.
    pub fn signals_handled(&self) -> u64 {
        self.parts.out.counters.signals
    }
}
