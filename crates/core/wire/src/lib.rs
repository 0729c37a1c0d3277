//! The types that all layers share: identifiers, units, wire formats and tokens.

pub mod access;
mod batch;
mod bucket;
mod channel;
mod credential;
mod datagram;
mod deadline;
mod denied;
mod directory;
mod drained;
pub mod embedded;
mod fallback;
mod few;
mod floating;
pub mod framing;
mod geography;
mod holder;
mod ice;
mod ids;
mod keys;
mod lane;
pub mod mail;
mod mesh;
mod message;
mod outbox;
mod packet;
mod path;
pub mod prefetch;
pub mod reception;
mod refusal;
pub mod replay_window;
mod shared;
pub mod sightings;
mod timers;
mod timestamp;
mod token;
mod traffic;
mod trouble;
mod units;
mod video;

pub use batch::Batch;
pub use bucket::{Bucket, SharedBucket};
pub use channel::Channel;
pub use credential::{Credential, IceServer, Invitation, Issuer};
pub use datagram::{BASE_DATAGRAM, IP_UDP_OVERHEAD, MAX_DATAGRAM, MAX_PAYLOAD, MAX_SEALED, Purpose};
pub use deadline::{BadDeadline, Deadline};
pub use denied::{Denied, UserId};
pub use directory::{Cell, Directory, EDGES_AT_HOME, EdgeHint, Member, Numbering, Renewal, Site};
pub use drained::Drained;
pub use few::Few;
pub use floating::{Floating, Succession};
pub use geography::distance_km;
pub use ice::{IceClaims, IceCredential, IceKey};
pub use ids::{CallId, CellId, Leg, Location, Party, RelayId, SiteId, mix};
pub use keys::{Identity, PublicKey, Secret};
pub use lane::{Lane, LaneId};
pub use mesh::{FEWEST_GATEWAYS, MOST_FAR_TRUNKS, link_key};
pub use message::{Malformed, decode, encode};
pub use outbox::{Outbox, SourcePort};
pub use packet::{Address, Header, Kind, MAX_HEADER};
pub use path::{Path, Route};
pub use shared::Shared;
pub use timers::Timers;
pub use timestamp::{BaseRtt, Timestamp};
pub use token::{Claims, MAX_TOKEN, Term, TokenError};
pub use traffic::TrafficClass;
pub use trouble::Trouble;
pub use units::{Instant, Rate, Span, WallClock};
pub use video::{FrameDropper, VideoRate};

/// No media packet is delivered later than this after it was sent, unless its receiver has a longer [`Deadline`].
pub const LIFETIME: Span = Span::from_millis(400);

/// How long a silence must last before it is treated as a failure. Stalls on a noisy machine reach 150 ms, of which
/// detection takes 30. Packets are rerouted at once, but nothing that is slow to undo happens before this.
pub const STALL: Span = Span::from_millis(120);

/// How long a relay may go on starting calls after it last knew that its directory was the newest.
pub const DIRECTORY_LEASE: Span = Span::from_secs(4);

/// A site becomes a party's home if it is nearer than the backend's guess by this much round trip. The guess is kept
/// otherwise, because more of its relays are named.
pub const WORTH_A_CHANGE: Span = Span::from_millis(5);

/// The greatest age at which a packet is sure to be delivered. The rest of its lifetime covers timestamp error.
pub const MAX_AGE: Span = Span(LIFETIME.0 - Span::from_millis(4).0);

/// The highest path latency for video above the minimum rate. A frame of many packets needs the rest of its lifetime
/// for jitter and for its own burst, and is lost if one packet is late.
pub const VIDEO_AGE: Span = Span(LIFETIME.0 - Span::from_millis(25).0);
