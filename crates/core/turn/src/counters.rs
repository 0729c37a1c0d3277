//! The server's counters and gauges.

use derive_more::Add;
use serde::{Deserialize, Serialize};

/// Totals since the start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Add, Serialize, Deserialize, documented::DocumentedFields,
)]
pub struct Counters {
    /// Binding requests answered.
    pub bindings: u64,
    /// Answers that asked a client for a credential or a fresh nonce.
    pub challenges: u64,
    /// Requests that were not served, since their address or their user was beyond its rate.
    pub rationed: u64,
    /// Requests whose credential was wrong or had expired.
    pub bad_credentials: u64,
    /// Messages that were not STUN or TURN.
    pub malformed: u64,
    /// Allocations made.
    pub allocated: u64,
    /// Requests refused with 486 or 508.
    pub refused: u64,
    /// Requests and packets for a peer that is not allowed.
    pub forbidden: u64,
    /// Packets for which there was no allocation, permission or channel.
    pub unpermitted: u64,
    /// Packets queued for clients. One that then grows late, or finds no room, is counted as that too.
    pub delivered: u64,
    /// Packets sent to peers outside the fleet.
    pub sent_direct: u64,
    /// Packets sent over the overlay.
    pub sent_overlay: u64,
    /// Packets dropped for being too large, or beyond a rate.
    pub policed: u64,
    /// Packets dropped because no call was admitted for them in time.
    pub unadmitted: u64,
    /// Packets dropped because their user has all the calls that it may.
    pub over_quota: u64,
    /// Overlay calls admitted. Both ends count each.
    pub calls_admitted: u64,
    /// Overlay calls refused, and requests for video.
    pub calls_refused: u64,
    /// Packets that were too old to send, or to deliver.
    pub late_dropped: u64,
    /// Further copies of a packet.
    pub duplicates_dropped: u64,
    /// Packets dropped because a socket, a queue to or from a lane, or that of a connection was full.
    #[serde(default)]
    pub overflows: u64,
    /// Checks of ICE with a peer's second site, dropped while its first had a head start.
    #[serde(default)]
    pub deferred: u64,
    /// Allocations on TCP ended because all their packets seemed late, and their clients answered nothing.
    #[serde(default)]
    pub silenced: u64,
    /// Checks of ICE, and first packets of handshakes, sent over the overlay before a call was admitted.
    #[serde(default)]
    pub sent_unreserved: u64,
    /// Ends of overlay calls that gave their reservation to another pair of the same call.
    #[serde(default)]
    pub calls_yielded: u64,
    /// Allocations carried on from a former holder of their floating address.
    #[serde(default)]
    pub inherited: u64,
    /// Inherited allocations whose relayed port another program had. They reach only the fleet's own.
    #[serde(default)]
    pub ports_lost: u64,
    /// Packets not sent from a floating address, for want of its lease or because a former holder may have sent them.
    #[serde(default)]
    pub unleased: u64,
    /// Packets from clients that an overloaded lane dropped at once: they had waited too long, or their call is suspended.
    #[serde(default)]
    pub shed: u64,
}

/// What a server holds at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Add, Serialize, Deserialize)]
pub struct Population {
    /// Allocations.
    pub allocations: u64,
    /// Its ends of overlay calls.
    pub calls: u64,
}
