//! A party's state: one small value, from which another relay could carry the party on.
//!
//! It has only what can't be derived or measured again, so a usual packet does not change it. Windows of copies, the dating
//! of streams and open challenges begin afresh. Fields are known by their place, so add new ones at the end.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use wire::access::{Epoch, Ticket};
use wire::{Leg, PublicKey, Span, VideoRate};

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
