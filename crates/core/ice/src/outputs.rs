//! What the agent gives its relay: actions, verdicts on packets, and counters.

use party::Media;
use serde::{Deserialize, Serialize};
use wire::access::Up;
use wire::{Address, IceClaims, Instant, Leg, RelayId, SiteId, Trouble, UserId};

use crate::{Lead, Message};

/// What the relay must do for the agent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A party has proved its credential and its address. Treat it as a caller that has a session.
    Arrived(IceClaims),
    /// The party has shown another credential, which counts from now on.
    Renewed(IceClaims),
    /// This site has been measured to be the nearest to the party.
    Home(Leg, SiteId),
    /// The party has shown the credential of this user, who is now denied.
    Denied(Leg, UserId),
    /// Note for the operator why the party is not served.
    Troubled(Leg, Option<UserId>, Trouble),
    /// Handle this signal as if the party had sent it.
    Signal(Leg, Up),
    /// Send on a packet that the shaper had held back.
    Release(Media, Vec<u8>),
    /// Ask this successor whether it has room for the party. If it has, [prefer](wire::access::Down::Prefer) it.
    WantsRoom(Leg, RelayId),
    /// Another relay has become the party's edge. This one only carries what the party sends before it moves.
    Superseded(Leg),
    /// The party has gone.
    Vanished(Leg),
    /// The party has gone from a candidate that was not its edge. This is the last that was heard of its edge.
    Forgotten(IceClaims, Box<Lead>),
    /// Send a message to another relay's agent.
    Send {
        /// That relay's site.
        site: SiteId,
        /// The recipient at that site.
        to: Address,
        /// The message.
        message: Message,
    },
    /// Call [`Agent::send_owed_leads`](crate::Agent::send_owed_leads) for this party when there is time. No packet waits for it.
    Owes(Leg),
    /// Probe a trunk, and give any change in its health to [`Agent::handle_sibling`](crate::Agent::handle_sibling).
    Probe {
        /// The relay at its far end.
        sibling: RelayId,
        /// There is no need if something that was sent since then has been acknowledged.
        unless_since: Instant,
    },
}

/// A party, and where the agent finds it without a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle {
    /// The party.
    pub leg: Leg,
    /// What [`Agent::link_flow`](crate::Agent::link_flow) has returned. One that is out of date only costs that lookup.
    pub slot: u32,
}

/// What to do with a packet for a party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Give it to [`Agent::send`](crate::Agent::send), in its turn.
    Here {
        /// The party's site. If that is not this one, the packet will cross the link to it.
        home: SiteId,
    },
    /// Hand it to this relay, which is the party's edge or may have become it.
    Through(RelayId),
    /// Keep it, and ask again after the next [reading of a trunk](crate::Agent::handle_trunk), or the next [lease](crate::Agent::set_lease).
    Later,
    /// Drop it: it is a duplicate.
    Repeat,
    /// This relay knows no path to the party.
    Unreachable,
}

/// How a packet for a party has come to this relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Title {
    /// It names this relay as the edge, and perhaps a standby that could take it.
    Named(Option<RelayId>),
    /// The edge that it named has handed it on, or this standby [may take it](crate::Agent::may_take).
    Handed,
}

/// Totals since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields)]
pub struct Counters {
    /// Checks with a good credential.
    pub checks: u64,
    /// Checks whose password does not go with their ufrag, that lack an issuer's signature, or that have another party's address as their source.
    pub forged_checks: u64,
    /// Checks with an expired credential of no admitted call, or of a call or a user that is denied.
    pub expired_checks: u64,
    /// Datagrams that are no check, echo, keepalive, DTLS or SRTP.
    pub malformed: u64,
    /// Packets from an address that has stopped answering its challenges, or that may be another call's.
    pub without_consent: u64,
    /// Duplicate packets for a party, or from one.
    pub repeats: u64,
    /// Packets for a party that became late while they were held for reordering, or for its new address.
    pub late: u64,
    /// Packets that waited, to hold their party to its reservation.
    pub shaped: u64,
    /// Packets of video that would have waited too long, or for which nothing is reserved.
    pub over_rate: u64,
    /// Parties taken over from another edge.
    pub takeovers: u64,
    /// Packets of over 1,500 bytes.
    #[serde(default)]
    pub too_large: u64,
    /// Checks of a party that has answered no challenge in two seconds.
    #[serde(default)]
    pub checks_without_echo: u64,
    /// Parties carried on from a former holder of their floating address.
    #[serde(default)]
    pub inherited: u64,
    /// Packets not sent from a floating address, for want of its lease or because a former holder may have sent them.
    #[serde(default)]
    pub unleased: u64,
}
