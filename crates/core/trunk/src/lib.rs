//! One hop of the overlay, between two relays or between a caller and its edge.
//!
//! An [`Endpoint`] holds all the trunks of one machine. It has no socket or clock of its own. `docs/design/trunk.md` gives the
//! formats and rules.
//!
//! | to find | read |
//! |---|---|
//! | how a dead neighbour is detected (as in BFD) | `session/liveness.rs` |
//! | how a lost datagram is detected, and retransmitted | `session/loss_detection.rs`, `session/retransmit.rs` |
//! | forward error correction | `repair/` |
//! | handshakes and encryption | `endpoint/dial.rs`, `endpoint/responder.rs`, `noise.rs`, `cipher.rs` |
//! | what changes when an end is short of CPU time | `session/overload.rs` |
//! | shaping, priorities and fair queueing | `scheduler/` |
//! | congestion control (the [`Estimator`]) | `estimator/` |
//! | header compression on the last mile | `short_header.rs`, `session/compression.rs` |
//! | RTT, loss rate and clock offset | `measure/` |
//! | path MTU discovery and ECMP failover | `path/` |

mod cipher;
mod endpoint;
mod estimator;
mod format;
mod measure;
mod noise;
mod path;
mod payloads;
mod repair;
mod scheduler;
mod session;
mod short_header;

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, RelayId, Span};

pub use endpoint::Endpoint;
pub use estimator::{Estimator, Feedback, Load, SharedEstimate, Witnesses};
pub use format::{busy_pong, is_ping, ping_and_pong, session_of};
pub use measure::Overflow;
pub use measure::{ClockFilter, Meter};
pub use payloads::{Content, InPlace, Payload, Payloads};
pub use scheduler::{LinkBytes, LinkId, LinkLoad, Queued};
pub use short_header::is_lone_audio;
pub use short_header::may_hold_media;

/// The far end of a trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// Another relay.
    Relay(RelayId),
    /// A caller, as its edge sees it, or an edge, as its caller does.
    Access(AccessId),
}

/// Identifies a trunk between a caller and an edge, at either end. An ID is not reused after its trunk closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccessId {
    slot: u32,
    generation: u32,
}

impl AccessId {
    /// A small number that no other open trunk has, for the owner's own tables.
    pub fn slot(self) -> usize {
        self.slot as usize
    }

    /// Its place in such a `table`, which grows if it must.
    pub fn place_in<T>(self, table: &mut Vec<Option<T>>) -> &mut Option<T> {
        // Doubling would leave a third of a large table unused.
        if table.capacity() <= self.slot() {
            table.reserve_exact(self.slot() * 9 / 8 + 8 - table.len());
        }
        table.resize_with(table.len().max(self.slot() + 1), || None);
        &mut table[self.slot()]
    }
}

/// The operator's settings for all trunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The liveness margin: how late an acknowledgement must be, at least, to make a trunk [`Health::Silent`].
    pub margin: Span,
}

impl Default for Settings {
    fn default() -> Self {
        // See journal/decisions/failover/detection-time-against-false-alarms.md.
        Self { margin: Span::from_millis(25) }
    }
}

pub use measure::Arrivals;

/// Whether a trunk can be relied on, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Health {
    /// What is sent is acknowledged.
    Good,
    /// More than about 15% has been lost lately, or 3.4% inside a site.
    Lossy,
    /// Acknowledgements are overdue.
    Silent,
    /// There is no session yet, or it has been silent for seconds.
    Down,
}

/// Measurements of the path to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Quality {
    /// The trunk's health.
    pub health: Health,
    /// When the trunk last came back from a silence longer than a stall, or got a new session.
    pub since: Instant,
    /// When the trunk went silent, or `Instant::NEVER` if it is not silent.
    pub silent_since: Instant,
    /// The longest recent silence in which acknowledgements were only late, as when the peer's machine stalls.
    pub false_alarm: Span,
    /// The path's RTT, without queueing delay or acknowledgement delay.
    pub rtt: Span,
    /// How much more than half of that a receiver must count in a packet's age, for what the clocks leave unknown.
    pub age_error: Span,
    /// The share of outgoing datagrams lost, before repair.
    pub loss: f32,
    /// The latest slots have shown over 15% loss, though it may be too soon to call the trunk lossy.
    pub is_losing_much: bool,
    /// The longest datagram above the base size that was acknowledged in about the last frame of video, or 0.
    pub longest_carried: u16,
    /// The recent sending rate, including all headers.
    pub sent: Rate,
    /// When the last authentic datagram came.
    pub heard: Instant,
    /// When it would have come, had it waited neither in a queue nor in this host's socket.
    pub heard_promptly: Instant,
    /// When the newest acknowledged datagram was sent.
    pub confirmed: Instant,
    /// When the oldest datagram that awaits an acknowledgement was sent, or `Instant::NEVER`.
    pub awaited: Instant,
    /// The smoothed RTT above its recent minimum. A queue in either direction raises it, as does a longer path.
    pub queueing_delay: Span,
    /// The last RTT that was measured, queues included.
    pub last_rtt: Span,
    /// How much longer than `rtt` it has lately been, at most.
    pub scatter: Span,
    /// The bytes that have been sent since the newest datagram that was acknowledged.
    pub in_flight: u32,
    /// How long the peer may wait before it acknowledges.
    pub ack_delay: Span,
    /// A queue is growing on the way to a relay, or on the way back.
    pub is_delay_rising: bool,
    /// That queue fills so fast that the sender must not wait for its link's [`Estimator`].
    pub overflow: Option<Overflow>,
    /// The peer's newest acknowledgement said that it is short of CPU time.
    pub is_overloaded: bool,
    /// It is an edge that has no time for this caller's media. The trunk sends none meanwhile.
    pub is_suspended: bool,
}

/// What an [`Endpoint`] tells its owner.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A caller has sent a hello to this edge. The owner must accept or close it.
    Greeted {
        /// The trunk that it would get.
        id: AccessId,
        /// The hello's payload. It may be a replay, until [`Health::Good`] shows that the caller has the keys.
        greeting: Vec<u8>,
    },
    /// A trunk's health has changed. The first [`Health::Good`] means that it is connected.
    Health(Peer, Health),
    /// A relay's session was replaced. What it had not acknowledged can be reclaimed.
    Restarted(Peer),
    /// The handshake never finished, nothing was heard for 30 s, or the edge has forgotten the session.
    Closed(AccessId),
    /// Delay and loss from an acknowledgement, for the link's [`Estimator`]. Not given for [`LinkId::LOCAL`].
    Feedback(Peer, Feedback),
    /// [`Quality::overflow`] has begun, or has proved deep.
    Overflow(Peer),
    /// Long datagrams to a relay have been lost for their length, and are now split.
    BlackHole(Peer, u16),
    /// [`Endpoint::video_limit`] has changed.
    VideoLimit(AccessId),
}

/// Totals over all of an endpoint's trunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields)]
pub struct Counters {
    /// Datagrams sent within sessions.
    pub sent: u64,
    /// Authentic datagrams received within sessions.
    pub received: u64,
    /// Received datagrams that an access trunk took on its fast path.
    #[serde(default)]
    pub fast_path: u64,
    /// Datagrams that could not be parsed.
    pub malformed: u64,
    /// Datagrams that failed authentication.
    pub forged: u64,
    /// Datagrams that were duplicates or replays, or had a short header and failed authentication, as an old one does.
    pub replayed: u64,
    /// Datagrams of no known session, or from a relay that the directory does not list.
    pub strangers: u64,
    /// Handshakes that were answered.
    pub handshakes: u64,
    /// Handshakes that were dropped because too many were waiting, or they had waited too long.
    pub turned_away: u64,
    /// Cookies sent while the accept queue was overflowing.
    #[serde(default)]
    pub cookies: u64,
    /// Datagrams sent only to measure or to check liveness, or to answer such a one.
    pub probes: u64,
    /// The probes that went to other relays.
    pub relay_probes: u64,
    /// Bytes of the probes that went to other relays, with IP and UDP headers.
    pub relay_probe_bytes: u64,
    /// Datagrams sent only to carry link state, or to acknowledge it.
    pub link_state: u64,
    /// Bundles retransmitted.
    pub resent: u64,
    /// Parity datagrams sent.
    pub parity: u64,
    /// Bundles rebuilt from parity.
    pub recovered: u64,
    /// Bundles that came when they had already been delivered.
    pub redundant: u64,
    /// Bundles and parity sent as two fragments, to fit the path MTU.
    pub split: u64,
    /// Times that a path seemed to drop long datagrams only.
    pub mtu_black_holes: u64,
    /// Times that a trunk took another source port.
    pub port_changes: u64,
    /// Times that a trunk fell silent.
    pub silences: u64,
    /// Times that a caller changed its address.
    pub roams: u64,
    /// Times that this machine stalled and missed a deadline.
    pub stalls: u64,
}
