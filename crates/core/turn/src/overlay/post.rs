//! Posts: what TURN servers say to each other outside a call.
//!
//! They cross the overlay as signals, so they go round a link that is down, and only a relay of the fleet can make one.
//! They reserve nothing, and nearly all are best effort. Any may be lost, duplicated or reordered.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use wire::embedded::{self, Postmark};
use wire::{Deadline, Instant, Kind, Leg, RelayId, SiteId, Span, VideoRate};

use super::refusals::Session;
use super::takeover::{Claim, Evidence};
use super::{Near, SharedState};

/// The most bytes of a client's packet in one post. The rest of a signal's room is for the headers.
pub const PIECE: usize = 1_100;

#[derive(Serialize, Deserialize)]
pub enum Post {
    /// From one end of a pair to the other.
    Letter(Letter),
    /// To every server of the author's site.
    Claim(Claim),
    /// The same: "the call of this session was refused."
    Refusal(Session),
}

#[derive(Serialize, Deserialize)]
pub struct Letter {
    /// The two relayed ports.
    pub from: u16,
    pub to: u16,
    pub addressee: Addressee,
    pub author: Author,
    pub content: Content,
}

/// Which of a port's successive allocations a letter is for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Addressee {
    /// One that has existed for at least this long.
    OlderThan(Span),
    Incarnation(u64),
}

/// What one end of a pair knows of the other.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Author {
    /// The worker that has its allocation.
    pub worker: u8,
    /// The hash of its user.
    pub owner: u64,
    /// The RTT to its client.
    pub last_mile: Span,
    pub deadline: Deadline,
    /// What its calls begin with.
    pub video: VideoRate,
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    /// A framed piece of a packet that needs no call.
    Piece(Vec<u8>),
    /// "Join our call", and, with evidence, "claim the place of the one that it continues."
    Invitation(Option<Evidence>),
}

impl Addressee {
    pub fn is(self, now: Instant, near: &Near) -> bool {
        match self {
            Self::OlderThan(age) => now - near.made_at >= age,
            Self::Incarnation(incarnation) => incarnation == near.incarnation,
        }
    }
}

impl SharedState {
    /// Sends a `post` by the lane of `leg` to each relay at `site` whose address `is_meant`, for one `worker` or for all.
    /// Unless it `is_assured`, it waits behind the checks of every new call.
    pub(super) fn post(
        &mut self,
        now: Instant,
        leg: Leg,
        (site, worker): (SiteId, Option<u8>),
        is_meant: impl Fn(IpAddr) -> bool,
        (post, is_assured): (&Post, bool),
    ) {
        let (body, sites) = (wire::encode(post), self.sites.clone());
        let packet = embedded::Packet { leg, kind: Kind::Signal, sent_at: now };
        for (&index, member) in sites.get(&site).into_iter().flat_map(|it| it.relays.iter()) {
            let relay = RelayId { site, index };
            if is_meant(member.address.ip()) {
                self.outbox(leg).send(packet, &Postmark { relay, worker, is_assured }.to_bytes(), &body);
            }
        }
    }

    /// The relayed address with this `port` at `relay`.
    pub(super) fn address_at(&self, relay: RelayId, port: u16) -> Option<SocketAddr> {
        Some((self.sites.get(&relay.site)?.relays.get(&relay.index)?.address.ip(), port).into())
    }
}

#[test]
fn the_longest_letter_leaves_room_for_a_signals_envelope() {
    let (last_mile, deadline) = (Span(u64::MAX), Deadline::LONGEST);
    let letter = Letter {
        from: u16::MAX,
        to: u16::MAX,
        addressee: Addressee::Incarnation(u64::MAX),
        author: Author { worker: u8::MAX, owner: u64::MAX, last_mile, deadline, video: VideoRate::MOST },
        content: Content::Piece(vec![u8::MAX; super::framing::HEADER + PIECE]),
    };
    assert!(wire::encode(&Post::Letter(letter)).len() + 64 <= wire::MAX_SEALED);
}
