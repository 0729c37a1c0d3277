//! What passes between an edge and an *embedded* party: one that runs in the relay's own process, as the allocations of
//! its TURN server do. They trust each other and share a clock, and no signal is lost, so they need no trunk.

use crate::access::{Down, Up};
use crate::{Instant, Kind, Leg, SiteId, Span, VideoRate};

/// A message to or from one embedded party.
#[derive(Clone, Debug)]
pub struct Envelope<M> {
    /// Which of the TURN server's threads runs the party.
    pub worker: u8,
    /// The party.
    pub leg: Leg,
    /// The message.
    pub message: M,
}

/// From an embedded party to its edge.
#[derive(Clone, Debug)]
pub enum ToEdge {
    /// Opens its session, with what a token would say.
    Join {
        /// The most video that it may reserve.
        video_limit: VideoRate,
        /// Its site, and the other party's.
        homes: [SiteId; 2],
        /// The RTT to the client that it stands for.
        last_mile: Span,
    },
    /// As from the caller library.
    Signal(Up),
    /// Its user has been denied, which ends its session.
    Denied,
    /// For the other party.
    Packet(Packet),
}

/// From an edge to an embedded party.
#[derive(Clone, Debug)]
pub enum FromEdge {
    /// As to the caller library.
    Signal(Down),
    /// From the other party. It may be a duplicate.
    Packet(Packet),
}

/// One party's packet for the other.
#[derive(Clone, Debug)]
pub struct Packet {
    /// Audio, video or control.
    pub kind: Kind,
    /// The earliest that it may have been sent.
    pub sent_at: Instant,
    /// At most [`crate::MAX_SEALED`] bytes.
    pub body: Vec<u8>,
}
