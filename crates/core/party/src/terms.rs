//! What control has decided for a party's packets.

use wire::{Deadline, Leg, SiteId, Span, VideoRate};

/// All that a usual packet needs to know of its party's credential, election and admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The party.
    pub leg: Leg,
    /// Its slot in the relay's flow table, which has its route, its policer and its meters.
    pub flow: u32,
    /// Its home site.
    pub home: SiteId,
    /// The RTT of the link to that site, if this relay is at another.
    pub link: Option<Span>,
    /// The greatest age at which it is sent a packet.
    pub deadline: Deadline,
    /// The most video that its credential allows.
    pub video_limit: VideoRate,
    /// This relay is its edge.
    pub is_edge: bool,
    /// Its media has a reservation here.
    pub is_reserved: bool,
    /// It has repeated packets up to so long after it first sent them.
    pub repeats_within: Span,
}
