//! Datagram size limits, and the cleartext bits that give a datagram's purpose.

use crate::MAX_HEADER;

/// The largest UDP payload that Meshline sends. With IPv6 and a tunnel's headers it still fits an MTU of 1,500.
pub const MAX_DATAGRAM: usize = 1_400;

/// The UDP payload that every path must carry: what an MTU of 1,200 leaves in IPv4. IPv6 guarantees more.
pub const BASE_DATAGRAM: usize = 1_200 - IP_UDP_OVERHEAD;

/// The largest payload that a trunk carries: what is left of a datagram after its own and repair's headers.
pub const MAX_PAYLOAD: usize = 1_290;

/// The most that a caller may put in a payload after the byte that gives its kind.
pub const MAX_SEALED: usize = MAX_PAYLOAD - MAX_HEADER;

/// The IPv4 and UDP headers, which every rate counts.
pub const IP_UDP_OVERHEAD: usize = 28;

/// Why a datagram was sent. It is the low two bits of the first byte, in the clear but authenticated,
/// so that overhead can be measured from outside a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Purpose {
    /// To set up a trunk.
    Handshake = 0,
    /// To carry packets, or to repair or acknowledge them.
    Traffic = 1,
    /// Only to measure or to check liveness, or to answer such a datagram.
    Probe = 2,
    /// Only to carry link state, or to acknowledge it.
    LinkState = 3,
}

impl Purpose {
    /// The first byte of a short header, but for its flags. That is always traffic, and no handshake has the top bit set.
    pub const SHORT_HEADER: u8 = 1 << 7 | Self::Handshake as u8;

    /// Whether `datagram` has the short header of a caller's trunk.
    pub fn has_short_header(datagram: &[u8]) -> bool {
        datagram.first().is_some_and(|first| first & (1 << 7 | 3) == Self::SHORT_HEADER)
    }

    /// The purpose written on `datagram`.
    pub fn of(datagram: &[u8]) -> Self {
        if Self::has_short_header(datagram) {
            return Self::Traffic;
        }
        let all = [Self::Handshake, Self::Traffic, Self::Probe, Self::LinkState];
        all[datagram.first().map_or(1, |byte| usize::from(byte & 3))]
    }
}
