//! A party's state: one small value, from which another relay could carry the party on.
//!
//! It has only what can't be derived or measured again, so a usual packet does not change it. Windows of copies, the dating
//! of streams and open challenges begin afresh. Fields are known by their place, so add new ones at the end.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use wire::access::{Epoch, Ticket};
use wire::{Deadline, Instant, Leg, PublicKey, RelayId, Span, VideoRate};

use crate::Grants;

/// A party, as its edge knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Where it is sent its packets. The edge has validated that.
    pub address: SocketAddr,
    /// How it shows that it is still the one at that address.
    pub proof: Proof,
    /// The RTT to it with no queue.
    pub least_round_trip: Span,
    /// Its admitted calls. By ICE there is one.
    pub calls: Vec<Carried>,
    /// Its permissions and channels. By ICE there are none.
    pub grants: Grants,
}

/// One of a party's calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// The call, and which party it is.
    pub leg: Leg,
    /// A successor attaches with a later one.
    pub epoch: Epoch,
    /// It resumes the call with this.
    pub ticket: Ticket,
    /// The video that the ticket reserves.
    pub video: VideoRate,
    /// The [floor](crate::Floor) of its packets' ages, if the edge sends them under a lease.
    pub least_age: Option<Span>,
    /// The SSRCs of its streams, in order of size.
    pub streams: Vec<u32>,
    /// See [`Terms::repeats_within`](crate::Terms::repeats_within).
    pub repeats_within: Span,
}

/// A party's credential, and how it uses that. It has passwords, so it goes only over trunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// It signs its checks.
    Ice(IceProof),
    /// It signs its requests for an allocation.
    Turn(TurnProof),
}

/// An allocation's credential, and what was agreed when it was made. Its times, and those of its grants, count from the writing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnProof {
    /// The credential's name.
    pub username: String,
    /// The realm that its key was made with.
    pub realm: String,
    /// Its password. The shared secret that it was derived from may have been removed.
    pub password: String,
    /// The issuer that has signed its name.
    pub issuer: Option<PublicKey>,
    /// The two halves of the transaction that made it.
    pub made_by: (u64, u64),
    /// Distinguishes it from other allocations that have had its port.
    pub incarnation: u64,
    /// Its relayed address is the one of IPv6.
    pub is_second: bool,
    /// The token for the next port, if it asked for that to be kept.
    pub reservation: Option<u64>,
    /// When it was made.
    pub made_at: Instant,
    /// When it ends.
    pub expires: Instant,
    /// Its RTT is known well enough to admit a call by.
    pub is_timed: bool,
    /// Another client has shown a credential at its address.
    pub is_in_doubt: bool,
    /// The allocations of the fleet that it has named or heard.
    pub pairs: Vec<Pairing>,
    /// Whether its client is still at its address.
    #[serde(default)]
    pub attendance: Attendance,
    /// Its client has gone unheard, and is told short lifetimes so that it can be timed.
    #[serde(default)]
    pub has_lagged: bool,
}

/// What a TURN client's silences have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attendance {
    /// It has stopped answering, and is sent no data.
    pub is_absent: bool,
    /// How many absences have ended since its last echo.
    pub returns: u8,
}

/// One allocation's side of a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    /// The other's relayed address.
    pub far: SocketAddr,
    /// Which allocation at that address it is, if that has said so.
    pub far_incarnation: Option<u64>,
    /// Otherwise it is one that is at least this old.
    pub far_age: Span,
    /// What its server has said of it.
    pub far_end: Option<FarEnd>,
    /// A digest of the user name in the client's latest check.
    pub session: Option<u64>,
    /// It has had a call.
    pub was_admitted: bool,
    /// The client has used its present call, and so that counts against its user.
    pub is_used: bool,
    /// For how long that call has carried nothing, if it has fallen silent.
    pub idle: Option<Span>,
    /// How the client can be timed on it.
    pub habits: Habits,
    /// The RTT that this has shown, with no queue.
    pub least_round_trip: Span,
    /// The [clock](crate::ClockReading::clock) of the client's audio, or else of its video, at the writing.
    pub clock: Option<[u32; 3]>,
}

/// The other allocation of a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarEnd {
    /// Its relay, when that last wrote.
    pub relay: RelayId,
    /// The hash of its user.
    pub owner: u64,
    /// The RTT to its client.
    pub last_mile: Span,
    /// That client's.
    pub deadline: Deadline,
    /// What its calls begin with.
    pub video: VideoRate,
}

/// What a TURN client has been seen to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Habits {
    /// It sends checks of ICE.
    pub is_ice: bool,
    /// It answers challenges.
    pub echoes: bool,
    /// It has sent more than checks and handshakes.
    pub has_sent_data: bool,
    /// It answers its peer's checks, so one of those can ask whether it is still there.
    #[serde(default)]
    pub has_answered_check: bool,
    /// It has answered one with success.
    #[serde(default)]
    pub has_accepted: bool,
}

/// What a party's checks have shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IceProof {
    /// Its credential's [claims](wire::IceClaims::ufrag).
    pub ufrag: String,
    /// Their password. The fleet secret that it was derived from may have been removed.
    pub password: String,
    /// The issuer that is known to have signed them.
    pub issuer: Option<PublicKey>,
    /// The [`wire::UserId`]s of all whose credentials it has shown. A denial of any may bar it.
    pub users: Vec<u64>,
    /// A digest of its own ufrag.
    pub generation: u64,
    /// Its ICE priority for the socket at its address.
    pub priority: u32,
    /// It sends to whichever edge last sent it media, as libwebrtc does.
    pub follows_media: bool,
    /// It is a sidecar.
    pub is_sidecar: bool,
    /// It can sign its echoes.
    pub signing: Option<Signing>,
}

/// What it takes to write a signed challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    /// The challenge's `USERNAME`: the party's own ufrag, and then the credential's.
    pub username: String,
    /// The party's own password, unless that is the credential's.
    pub own_password: Option<String>,
    /// It is the controlled agent.
    pub is_controlled: bool,
    /// It answers no challenge that is not signed.
    pub signs_all: bool,
}
