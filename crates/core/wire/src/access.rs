//! The access protocol: the messages between a caller and its edge.
//!
//! The caller's handshake carries a [`Greeting`]. After that, each payload is one byte of [`crate::Kind`] and
//! then either bytes sealed for the other party, or (for `Signal`) an encoded [`Up`] or [`Down`].
//! Messages may be lost or duplicated, so each carries complete state, and the caller retries until answered.

use std::net::{Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::reception::Packed;
pub use crate::refusal::{Reason, Refusal};
use crate::sightings::{Introduction, Rival};
use crate::{BaseRtt, EdgeHint, PublicKey, RelayId, SiteId, Span, VideoRate, mail};

/// What a caller's hello carries: its token and, if that names the wrong home, a zero byte and the right one.
/// A byte of 1 and a [`Voucher`] may come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting<'a> {
    /// The signed [`crate::Claims`].
    pub token: &'a [u8],
    /// The site that the caller has measured to be nearer than the one in its token.
    pub home: Option<SiteId>,
    /// What an edge gave it when an issuer was removed.
    pub voucher: Option<Voucher>,
}

/// An edge's word that a token was lately in an admitted call. It is written and read only by edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher(pub [u8; 16]);

impl Voucher {
    /// What a caller shows when it would show its voucher, and has none. No relay honours it.
    pub const BLANK: Self = Self([0; 16]);

    /// A `greeting` with this voucher.
    pub fn before(self, greeting: &[u8]) -> Vec<u8> {
        [&[1], &self.0[..], greeting].concat()
    }
}

impl<'a> Greeting<'a> {
    /// Makes a bare `token` a greeting that names this `home`.
    pub fn add_home(token: &mut Vec<u8>, home: SiteId) {
        token.extend([0, home.0]);
    }

    /// Splits a greeting. Nothing is verified.
    pub fn parse(bytes: &'a [u8]) -> Self {
        let vouched = bytes.strip_prefix(&[1]).and_then(<[u8]>::split_first_chunk);
        let voucher = vouched.map(|(&voucher, _)| Voucher(voucher));
        match vouched.map_or(bytes, |(_, rest)| rest) {
            [token @ .., 0, home] => Self { token, home: Some(SiteId(*home)), voucher },
            token => Self { token, home: None, voucher },
        }
    }
}

/// A message from a caller to an edge. An edge that has received none is a standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Up {
    /// "You are my edge." It is answered with [`Down::Status`], or [`Down::Elsewhere`].
    Attach {
        /// Orders this among the caller's other moves.
        epoch: Epoch,
        /// The caller's standby.
        standby: Option<RelayId>,
        /// The latest ticket, if the call was ever admitted.
        ticket: Option<Ticket>,
        /// The party has hung up: it needs no reservation, and stays only to finish its control messages.
        hung_up: bool,
        /// The caller's base RTT to its home site, if a trunk to an earlier edge has measured it.
        last_mile: Option<BaseRtt>,
        /// The video that it wants reserved.
        video: VideoRequest,
        /// What has reached it of the other party's media, for the call's record. A move leaves it out.
        #[serde(default)]
        reception: Option<Packed>,
        /// It left its last edge because that had failed.
        #[serde(default)]
        is_failover: bool,
        /// It has `hung_up` with a goodbye, and not only given the call up. Only the holder of a [`Voucher`] says so.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_goodbye: bool,
    },
    /// "Another relay is my edge since `epoch`; deliver whatever reaches you."
    StandBy {
        /// The caller's present epoch.
        epoch: Epoch,
        /// "I would like to move to you, with this much video." The only answer is [`Down::NoRoom`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        wants_room: Option<VideoRate>,
    },
    /// "Forget me."
    Leave,
    /// For the call's mailbox.
    Mail {
        /// Counts the tries, so that each goes to a different proxy.
        attempt: u8,
        /// The request.
        request: mail::Request,
    },
    /// To a standby: "This sibling of yours is my edge. Tell me if it fails."
    Watch(RelayId),
    /// "An edge has told me this key, or I got no answer with it." It is answered with [`Down::Rekeyed`] if that is wrong.
    CheckKey {
        /// The relay.
        relay: RelayId,
        /// Its key for handshakes.
        key: PublicKey,
    },
    /// "An edge has told me this port." It is answered with [`Down::Resized`] if that is wrong.
    CheckPort {
        /// The relay.
        relay: RelayId,
        /// The port of the call's lane there.
        port: u16,
    },
    /// "An edge has told me of new relays or addresses." It is answered with [`Down::Edges`].
    CheckEdges,
    /// To a relay at another site: "My edge's site may be dark. Forward the copies of audio that I send you meanwhile."
    Forward(Ticket),
    /// "This is how long I have been running." The only answer is [`Down::Rivals`].
    Introduce(Introduction),
}

/// A message from an edge to a caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down {
    /// Where the call stands: the answer to [`Up::Attach`], and sent again whenever it changes.
    Status {
        /// The epoch of the latest `Attach`.
        epoch: Epoch,
        /// Grows with each change, so that a reordered status can be ignored.
        revision: u32,
        /// The state.
        state: State,
    },
    /// "I am draining, or can start no call: use another edge if you have one." Media is still carried meanwhile.
    Elsewhere,
    /// "I am not your edge, yet you send through me": attach again.
    Detached,
    /// From the call's mailbox.
    Mail(mail::Reply),
    /// "This sibling has more free capacity: prefer it, and move there." Media is still carried meanwhile.
    Prefer(RelayId),
    /// "Use this site as your fallback: from here, or from your standby's site, the other party is too far."
    FallbackSite(SiteId),
    /// "You are away from your home site." That part of the caller's RTT is propagation delay, and not a queue.
    Away {
        /// The base RTT of the link between the two sites.
        link: BaseRtt,
    },
    /// "This relay is silent or lossy." Sent by a standby that [watches](Up::Watch) it, or by the relay itself.
    Failing(RelayId),
    /// "This relay has changed its number of lanes, so your credential has the wrong port for it."
    Resized {
        /// The relay.
        relay: RelayId,
        /// The port of the call's lane there.
        port: u16,
    },
    /// "I have lost other relays, or have them back." It is valid for [`ISOLATED_FOR`].
    Isolated(Isolation),
    /// "Your home site has no place for you, so stay here while I work", or the end of that. It is valid for
    /// [`STAY_AWAY_FOR`].
    StayAway(bool),
    /// "This site is short of capacity, so go home as soon as a relay there works." It is valid for [`STAY_AWAY_FOR`].
    GoHome,
    /// "This relay has changed its key, so your credential may have the wrong one for it."
    Rekeyed {
        /// The relay.
        relay: RelayId,
        /// Its key for handshakes.
        key: PublicKey,
    },
    /// "You joined before your token expired." Until the call is admitted, this goes in the place of the ticket, and
    /// lets the party go on waiting at another edge.
    Joined(Ticket),
    /// "A credential that was minted now would name these relays."
    Edges(Vec<ListedEdge>),
    /// "Your token's issuer may have been removed. Show this in your hellos."
    Vouched(Voucher),
    /// "I lack the CPU time for your call, so stay where you are."
    NoRoom,
    /// "I have seen these other incarnations of your party."
    Rivals {
        /// That of the introduction which this answers.
        age_ms: u32,
        /// The others.
        rivals: Vec<Rival>,
    },
}

/// Where a relay listens for one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// That of the call's lane.
    pub address: SocketAddr,
    /// A second address, with the same ports.
    pub ipv6: Option<Ipv6Addr>,
    /// Its TCP port, at either address.
    pub tcp_port: Option<u16>,
}

impl EdgeHint {
    /// Where it listens.
    pub fn addresses(&self) -> Addresses {
        Addresses { address: self.address, ipv6: self.ipv6, tcp_port: self.tcp_port }
    }

    /// Changes that.
    pub fn set_addresses(&mut self, to: Addresses) {
        (self.address, self.ipv6, self.tcp_port) = (to.address, to.ipv6, to.tcp_port);
    }
}

/// A relay, as an edge describes it to a caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedEdge {
    /// Its identifier.
    pub id: RelayId,
    /// Its name.
    pub name: String,
    /// Where it listens.
    pub addresses: Addresses,
    /// Its key for handshakes.
    pub key: PublicKey,
    /// Where it was seen to listen before. Any other address in a credential stands, as it may be a forwarder's.
    pub former: Vec<SocketAddr>,
}

/// How far a relay is cut off from the others, least first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Isolation {
    /// Not at all.
    #[default]
    None,
    /// It has lost its siblings, but can carry the call. A sibling that still works is the better edge.
    Siblings,
    /// It has no way to the other party.
    Relay,
    /// No relay of its site has.
    Site,
}

/// Where a call stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// The other party has not been found yet, a reservation is pending, or this party has hung up.
    Waiting,
    /// Media flows.
    Admitted {
        /// Proof of admission, with which any edge can resume the call.
        ticket: Ticket,
        /// The sites that this party's media crosses, by name.
        path: Vec<String>,
        /// The backup path, likewise.
        backup: Option<Vec<String>>,
        /// This party's video rate.
        video: VideoStatus,
        /// From this edge the other party is so far that little or nothing arrives in time.
        is_late: bool,
        /// The standby's site, or the link to it, lacks capacity for all who would fail over, so after a failover video
        /// should wait for the new edge's status.
        is_fallback_site_narrow: bool,
        /// The RTT from the edge to the other party, without queues.
        round_trip: Span,
    },
    /// The call was not admitted.
    Refused(Refusal),
}

/// The video rate that a party wants reserved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VideoRequest {
    /// Counts the party's requests. A repeat has the same number, and is not decided again.
    pub number: u32,
    /// The rate.
    pub video: VideoRate,
    /// An increase is wanted only if the other party gets its own too, or has as much already.
    pub is_joint: bool,
    /// The most of the other party's video that can reach this one, if there is such a limit.
    pub receivable: Option<VideoRate>,
}

/// Where a party's video rate stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VideoStatus {
    /// The number of its latest request, once that is decided. It was refused if less is `reserved`.
    pub answered: Option<u32>,
    /// What is reserved for it.
    pub reserved: VideoRate,
    /// What it may send now.
    pub allowed: AllowedVideo,
    /// How many of its media packets exceeded that rate at this edge, and were dropped or sent as best effort.
    pub over_rate: u32,
}

/// The video rate that a party may send now, and what limits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowedVideo {
    /// The rate, which is never above the reservation.
    pub video: VideoRate,
    /// What holds it below the reservation.
    pub reason: Bottleneck,
}

impl AllowedVideo {
    /// The whole of a reservation.
    pub fn all_of(reserved: VideoRate) -> Self {
        Self { video: reserved, reason: Bottleneck::None }
    }

    /// The lesser of this and `video`, with that one's reason.
    pub fn at_most(self, video: VideoRate, reason: Bottleneck) -> Self {
        if video < self.video { Self { video, reason } } else { self }
    }
}

/// What holds a party's video below its reservation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Bottleneck {
    /// Nothing does.
    #[default]
    None,
    /// Either party's last mile.
    Access,
    /// A link or a relay.
    Overlay,
}

/// A token's expiry is the last moment to join. An admitted call may go on for a day after it.
pub const LONGEST_CALL_S: u64 = 24 * 3_600;

/// How long a party waits for the other to join, even beyond its token's expiry: far longer than any phone rings.
pub const LONGEST_WAIT_S: u64 = 600;

/// The RTT above which a fallback site is far. Failover to it is always audible, and any queue makes packets late, so
/// video waits until there is known to be capacity for it beside everyone's audio.
pub const FAR_FALLBACK_SITE: Span = Span::from_millis(190);

/// How long a [`Down::Failing`] is valid. It is repeated at half this interval while the failure lasts.
pub const FAILING_FOR: Span = Span::from_secs(1);

/// A caller's count of its own changes of edge or standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Drawn at random when the caller starts. Counts of different incarnations can't be compared.
    pub incarnation: u32,
    /// The count.
    pub moves: u32,
}

impl Epoch {
    /// Whether `other` is known to have come later.
    pub fn is_before(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.moves < other.moves
    }
}

/// Proof of admission, written and read only by edges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub Vec<u8>);

/// How long a [`Down::Isolated`] is valid. It is repeated every second while the isolation lasts.
pub const ISOLATED_FOR: Span = Span::from_millis(2_500);

/// How long a [`Down::StayAway`] is valid. It is repeated about every second, and one repeat may be lost.
pub const STAY_AWAY_FOR: Span = Span::from_secs(3);
