//! Posts: what TURN servers say to each other outside a call.
//!
//! They cross the overlay as signals, so they go round a link that is down, and only a relay of the fleet can make one.
//! They reserve nothing, and nearly all are best effort. Any may be lost, duplicated or reordered.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use wire::embedded::{self, Postmark};
use wire::{Deadline, Instant, Kind, Leg, RelayId, SiteId, Span, VideoRate};

use super::choice::Sites;
use super::refusals::Session;
use super::takeover::{Claim, Evidence};
use super::wills::Will;
use super::{Far, Near, SharedState};

/// The most bytes of a client's packet in one post. The rest of a signal's room is for the headers.
pub const PIECE: usize = 1_060;

#[derive(Serialize, Deserialize)]
pub enum Post {
    /// From one end of a pair to the other.
    Letter(Letter),
    /// To every server of the sites at which the author's user has any.
    Claim(Claim),
    /// The same: "the call of this session was refused, on a candidate of this priority."
    Refusal(Session, u32),
    /// To one sibling.
    Will(Will),
}

#[derive(Serialize, Deserialize)]
pub struct Letter {
    /// The two relayed ports.
    pub from: u16,
    pub to: u16,
    /// Their addresses, where those are floating and so not their relays' own.
    pub floating: [Option<IpAddr>; 2],
    pub addressee: Addressee,
    pub author: Author,
    pub content: Content,
}

/// The start of a [`Post`]. Most servers that get a letter need no more of it.
#[derive(Deserialize)]
enum Head {
    Letter(LetterHead),
    Claim,
    Refusal,
    Will,
}

#[derive(Deserialize)]
struct LetterHead {
    _from: u16,
    _to: u16,
    floating: [Option<IpAddr>; 2],
}

/// If a `post` is a letter: the address that it is for, if that is floating.
pub fn floating_addressee(post: &[u8]) -> Option<Option<IpAddr>> {
    let Ok(Head::Letter(LetterHead { floating: [_, to], .. })) = wire::decode(post) else { return None };
    Some(to)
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
    /// The worker that has its allocation, unless that may move.
    pub worker: Option<u8>,
    /// The hash of its user.
    pub owner: u64,
    /// The RTT to its client.
    pub last_mile: Span,
    pub deadline: Deadline,
    /// What its calls begin with.
    pub video: VideoRate,
    /// Where its client's peer has candidates.
    pub peer_sites: Sites,
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    /// A framed piece of a packet that needs no call.
    Piece(#[serde(with = "serde_bytes")] Vec<u8>),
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
    /// Sends a `post` by the lane of `leg` to each of some `relays`, for one `worker` or for all.
    /// Unless it `is_assured`, it waits behind the checks of every new call.
    pub(super) fn post(
        &mut self,
        now: Instant,
        leg: Leg,
        (relays, worker): (Vec<RelayId>, Option<u8>),
        (post, is_assured): (&Post, bool),
    ) {
        let body = wire::encode(post);
        let packet = embedded::Packet { leg, kind: Kind::Signal, sent_at: now, error: Span::ZERO };
        for relay in relays {
            self.outbox(leg).send(packet, &Postmark { relay, worker, is_assured }.to_bytes(), &body);
        }
    }

    /// The relays of this server's site, and of some `others`.
    pub(super) fn site_relays(&self, others: Sites) -> Vec<RelayId> {
        let sites = others.iter().filter(|&it| it != self.site).chain([self.site]);
        sites.flat_map(|site| self.directory.relays_at(site)).collect()
    }

    /// The relays that may serve a `far` allocation, and its IP address if that is floating.
    pub(super) fn relays_of(&mut self, far: Far) -> (Vec<RelayId>, Option<IpAddr>) {
        let (directory, ip) = (&self.directory, far.address.ip());
        let is_own = |it: &RelayId| directory.member(*it).is_some_and(|it| it.address.ip() == ip);
        match Vec::from_iter(directory.relays_at(far.site).filter(is_own)) {
            relays if relays.is_empty() => (self.holders_of(far.site, ip).into(), Some(ip)),
            relays => (relays, None),
        }
    }

    /// The relays that may hold a floating address of `site`.
    fn holders_of(&mut self, site: SiteId, ip: IpAddr) -> &[RelayId] {
        if !self.holders.contains_key(&ip) {
            let all = self.directory.floating_at(site);
            self.holders.extend(all.into_iter().map(|it| (it.floating.address, it.relays)));
        }
        self.holders.get(&ip).map_or(&[], |it| it)
    }

    /// The IP address of an allocation at `relay`: its own, or a `floating` one that it may hold.
    pub(super) fn address_at(&mut self, relay: RelayId, floating: Option<IpAddr>) -> Option<IpAddr> {
        match floating {
            Some(ip) => self.holders_of(relay.site, ip).contains(&relay).then_some(ip),
            None => Some(self.directory.member(relay)?.address.ip()),
        }
    }

    /// This server's address, if that is floating.
    pub(super) fn floating(&self) -> Option<IpAddr> {
        self.holding.as_ref().map(|it| it.floating().address)
    }
}

#[test]
fn the_longest_letter_leaves_room_for_a_signals_envelope() {
    let (last_mile, deadline) = (Span(u64::MAX), Deadline::LONGEST);
    let mut peer_sites = Sites::default();
    (200..210).for_each(|site| peer_sites.insert(SiteId(site)));
    let letter = Letter {
        from: u16::MAX,
        to: u16::MAX,
        floating: [Some([u16::MAX; 8].into()); 2],
        addressee: Addressee::Incarnation(u64::MAX),
        author: Author {
            worker: Some(u8::MAX),
            owner: u64::MAX,
            last_mile,
            deadline,
            video: VideoRate::MOST,
            peer_sites,
        },
        content: Content::Piece(vec![u8::MAX; super::framing::HEADER + PIECE]),
    };
    let (to, post) = (letter.floating[1], wire::encode(&Post::Letter(letter)));
    assert!(post.len() + 64 <= wire::MAX_SEALED);
    assert_eq!(floating_addressee(&post), Some(to));
}
