//! One hop of the overlay, between two relays or between a caller and its edge.
//!
//! An [`Endpoint`] holds all the trunks of one machine. It shakes hands, encrypts, bundles payloads,
//! repairs loss, translates times between clocks, schedules what it sends, and says when a peer has gone
//! silent. Its feedback drives an [`Estimator`] of each link's rate. It has no socket or clock of its own. `docs/trunk.md` gives the formats and rules.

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

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, RelayId, Span};

pub use endpoint::Endpoint;
pub use estimator::{Estimator, Feedback, Load, SharedEstimate};
pub use format::{ping_and_pong, session_of};
pub use measure::{ClockFilter, Meter};
pub use payloads::{Payload, Payloads};
pub use scheduler::{LinkId, LinkLoad, Queued};

/// The far end of a trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// Another relay.
    Relay(RelayId),
    /// A caller, as its edge sees it, or an edge, as its caller does.
    Access(AccessId),
}

/// One trunk between a caller and an edge, at either end. A closed one never equals a later one.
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
}

/// How a trunk makes up for loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Repair {
    /// It doesn't.
    Off,
    /// It sends again what was lost.
    Resend,
    /// It sends parity ahead of any loss.
    Fec,
    /// It resends, and adds parity where resends would come too late.
    #[default]
    Mixed,
}

/// What an operator may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How loss is made up for.
    pub repair: Repair,
    /// The least lateness of an acknowledgement that makes a trunk [`Health::Silent`].
    pub margin: Span,
}

impl Default for Settings {
    fn default() -> Self {
        // See journal/detection-time-against-false-alarms.md.
        Self { repair: Repair::default(), margin: Span::from_millis(25) }
    }
}

/// Whether a trunk can be relied on, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Health {
    /// What is sent is acknowledged.
    Good,
    /// More than about 15% has been lost lately.
    Lossy,
    /// Acknowledgements are overdue.
    Silent,
    /// There is no session yet, or it has been silent for seconds.
    Down,
}

/// What is known of the way to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Quality {
    /// The verdict.
    pub health: Health,
    /// When the trunk last came back from a silence longer than a stall, or got a new session.
    pub since: Instant,
    /// When it fell silent; never, if it is not.
    pub silent_since: Instant,
    /// The longest of its recent silences that ended by themselves, as those of a late host do.
    pub false_alarm: Span,
    /// The path's own round trip, without queues or the wait for an acknowledgement.
    pub rtt: Span,
    /// The share of datagrams lost on the way out, before repair.
    pub loss: f32,
    /// What was sent lately, with every header.
    pub sent: Rate,
    /// When the last authentic datagram came.
    pub heard: Instant,
    /// When the newest acknowledged datagram was sent.
    pub confirmed: Instant,
    /// How much longer a round trip takes than it lately did. A queue either way does that, and so does a longer path.
    pub queueing_delay: Span,
}

/// What an [`Endpoint`] tells its owner.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A caller has knocked at this edge. The owner must accept or close it.
    Greeted {
        /// The trunk that it would get.
        id: AccessId,
        /// What it said. Anyone can repeat this, until [`Health::Good`] shows that the caller has the keys.
        greeting: Vec<u8>,
    },
    /// A trunk's health has changed. The first [`Health::Good`] means that it is connected.
    Health(Peer, Health),
    /// A relay's session was replaced. What it had not acknowledged can be reclaimed.
    Restarted(Peer),
    /// The handshake never finished, nothing was heard for 30 s, or the edge has forgotten the session.
    Closed(AccessId),
    /// An acknowledgement has told how a link carried what was sent over it. Trunks on [`LinkId::LOCAL`] tell nothing.
    Feedback(Peer, Feedback),
    /// [`Endpoint::video_limit`] has changed.
    VideoLimit(AccessId),
}

/// Totals over all of an endpoint's trunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Datagrams sent within sessions.
    pub sent: u64,
    /// Authentic datagrams received within sessions.
    pub received: u64,
    /// Datagrams that could not be parsed.
    pub malformed: u64,
    /// Datagrams that failed authentication.
    pub forged: u64,
    /// Datagrams that had come before.
    pub replayed: u64,
    /// Datagrams of no known session, or from a relay that the directory does not list.
    pub strangers: u64,
    /// Handshakes that were answered.
    pub handshakes: u64,
    /// Handshakes that were dropped because too many were waiting, or they had waited too long.
    pub turned_away: u64,
    /// Cookies given meanwhile, with which a hello can prove its address.
    #[serde(default)]
    pub cookies: u64,
    /// Datagrams sent only to measure or to check liveness, or to answer such a one.
    pub probes: u64,
    /// Those of them that went from one relay to another.
    pub relay_probes: u64,
    /// Their bytes, with IP and UDP headers.
    pub relay_probe_bytes: u64,
    /// Datagrams sent only to carry link state, or to acknowledge it.
    pub link_state: u64,
    /// Bundles sent again.
    pub resent: u64,
    /// Parity datagrams sent.
    pub parity: u64,
    /// Bundles rebuilt from parity.
    pub recovered: u64,
    /// Bundles that came when they had already been delivered.
    pub redundant: u64,
    /// Bundles and parity sent in two halves, for the path's MTU.
    pub split: u64,
    /// Times that a path seemed to drop long datagrams only.
    pub mtu_black_holes: u64,
    /// Times that a trunk took another source port.
    pub port_changes: u64,
    /// Times that a trunk fell silent.
    pub silences: u64,
    /// Times that a caller changed its address.
    pub roams: u64,
    /// Times that this machine was itself late for its deadline.
    pub stalls: u64,
}
