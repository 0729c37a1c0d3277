//! A packet as the forwarding code sees it.

use wire::{Header, RelayId, Timestamp};

/// A packet on its way through this relay.
#[derive(Clone, Copy)]
pub struct Packet<'a> {
    pub header: Header,
    /// When its caller sent it, by this relay's clock.
    pub sent_at: Timestamp,
    pub body: &'a [u8],
    /// The relay that handed it over, or this one.
    pub via: RelayId,
}
