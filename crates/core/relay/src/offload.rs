//! Calls whose media the relay steers but does not touch.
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
    /// The shell's own name for it, which comes back with its orders.
    pub tag: u32,
    /// Who it is.
    pub leg: Leg,
    /// The video that it wants reserved.
    pub video: VideoRequest,
    /// Its home site, and the other party's.
    pub homes: [SiteId; 2],
    /// Orders this among its other moves.
    pub epoch: Epoch,
    /// The relay that it would turn to.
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

/// What an edge would write on each of a leg's frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dispatch {
    /// Its paths.
    pub route: Route,
    /// The other party's edge.
    pub far_edge: RelayId,
    /// Without room of its own, its video is spare.
    pub is_reserved: bool,
    /// Its video rate.
    pub video: VideoStatus,
    /// What the other party has reserved.
    pub far_video: VideoRate,
    /// A spare copy of its audio takes the backup.
    pub is_audio_doubled: bool,
}

/// What a gateway is doing with the media for one of its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forwarding {
    /// It is sent over the link.
    pub across: bool,
    /// It is sent round the link.
    pub round: bool,
    /// Calls whose lot is below this go round in any case, if they can.
    pub shed: u8,
    /// While the link is limited: the rate at which the gateway sends, and whether it pads up to that.
    pub limit: Option<(Rate, bool)>,
}

impl Forwarding {
    /// That of a link with nothing wrong.
    pub const CLEAR: Self = Self { across: true, round: false, shed: 0, limit: None };
}

impl Relay {
    /// Becomes the edge of an offloaded leg, or notes its new standby.
    pub fn attach(&mut self, now: Instant, caller: Offloaded) {
        self.edge.attach_offloaded(now, &mut self.parts, caller);
        self.handle_signals(now);
    }

    /// Lets an offloaded leg go.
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

    /// One of the ways by which it would send media for `to` round its link to `far`, for want of a backup.
    pub fn way_round(&mut self, far: SiteId, to: SiteId, variant: usize) -> Option<Path> {
        self.parts.links.way_round(&self.parts.view, to, far, variant)
    }

    /// Tells of the offloaded media on the link to `far`, if there is any.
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
