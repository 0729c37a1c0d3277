//! The handshake responder: answers hellos, pings, and datagrams of unknown sessions.
//!
//! Hellos wait in the [`AcceptQueue`]. A hello may be a replay, so answering it creates only an offer: a half-open
//! session, which is installed when a datagram arrives that is encrypted with its keys.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use wire::{Bucket, Instant, Lane, LaneId, Outbox, Rate, RelayId, Secret, SourcePort, Span};

use super::accept_queue::{AcceptQueue, PendingHello, Source};
use super::base_rtt::Introduction;
use super::cookies::Cookies;
use super::{BySession, Endpoint, Trunk};
use crate::format::Unsealed;
use crate::noise::Terms;
use crate::path::nth_try;
use crate::session::{Session, Side};
use crate::{Event, Peer};

/// The timeout of an offer. With the accept queue's credit, this bounds their number to about 8,000.
const OFFER_LIFETIME: Span = Span::from_secs(5);
/// The rate limit for unknown-session notices: 20,000 a second, in bursts of 200.
const UNKNOWN_RATE: Rate = Rate::from_kbps(20 * 8);
const UNKNOWN_BURST: Span = Span::from_millis(10);
/// Pongs have the same rate, in bursts of 10,000: a joining caller that gets none takes its site for dark.
const PONG_BURST: Span = Span::from_millis(500);

pub struct Offer {
    pub peer: Peer,
    pub lane: Lane,
    pub session: Session,
    made: Instant,
    welcome: Vec<u8>,
    /// The welcome has been sent. A welcome to a caller waits for [`Endpoint::accept`].
    accepted: bool,
    /// How many times the welcome has been sent.
    tries: u32,
}

impl Offer {
    /// The next transmission of the welcome. Towards a relay, each try uses another source port. The random session ID
    /// picks the first, because every hello may belong to a new session.
    fn next_welcome(&mut self) -> Reply {
        self.tries += 1;
        let port = match self.peer {
            Peer::Relay(_) => nth_try(u64::from(self.session.id) + u64::from(self.tries)),
            Peer::Access(_) => SourcePort::LISTENING,
        };
        (port, self.session.address, self.welcome.clone())
    }
}

type Reply = (SourcePort, SocketAddr, Vec<u8>);

pub struct Responder {
    pub accept_queue: AcceptQueue,
    cookies: Cookies,
    pub offers: BySession<Box<Offer>>,
    expiries: VecDeque<(Instant, u32)>,
    replies: Vec<Reply>,
    unknown: Bucket,
    pongs: Bucket,
    last_unknown: (u32, Instant),
}

impl Responder {
    pub fn new(offers: BySession<Box<Offer>>, cookie_secret: Secret) -> Self {
        Self {
            accept_queue: AcceptQueue::default(),
            cookies: Cookies::new(cookie_secret),
            offers,
            expiries: VecDeque::new(),
            replies: Vec::new(),
            unknown: Bucket::default(),
            pongs: Bucket::default(),
            last_unknown: (0, Instant(0)),
        }
    }

    pub fn has_offered(&self, session: u32) -> bool {
        self.offers.contains_key(&session)
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let expiry = self.expiries.front().map_or(Instant::NEVER, |&(at, _)| at);
        if self.replies.is_empty() { expiry.min(now.max(self.accept_queue.deadline())) } else { now }
    }

    /// Sends an offer's welcome, unless it has gone already.
    pub fn accept(&mut self, now: Instant, session: u32) {
        if let Some(offer) = self.offers.get_mut(&session).filter(|offer| !offer.accepted) {
            offer.accepted = true;
            offer.session.welcome(now);
            self.replies.push(offer.next_welcome());
        }
    }

    pub fn send_replies(&mut self, out: &mut Outbox) {
        self.replies.drain(..).for_each(|(port, to, reply)| out.push_from(port, to, &reply));
    }

    /// Sends a pong. It is as long as the ping, so it can't amplify an attack.
    pub fn answer_ping(&mut self, now: Instant, from: SocketAddr, nonce: u32) {
        if self.pongs.take(now, 1, UNKNOWN_RATE, PONG_BURST) {
            let pong = if self.accept_queue.is_long() { Unsealed::Busy } else { Unsealed::Pong };
            self.replies.push((SourcePort::LISTENING, from, pong.write(nonce)));
        }
    }

    /// Tells a sender that its session is unknown here. The notice is shorter than the datagram that caused it.
    pub fn disown(&mut self, now: Instant, to: SocketAddr, session: u32, number: u32) {
        let just_told = self.last_unknown.0 == session && now - self.last_unknown.1 < UNKNOWN_BURST;
        if !just_told && self.unknown.take(now, 1, UNKNOWN_RATE, UNKNOWN_BURST) {
            self.last_unknown = (session, now);
            self.replies.push((SourcePort::LISTENING, to, Unsealed::UnknownSession(number).write(session)));
        }
    }
}

impl Endpoint {
    pub(super) fn handle_hello(
        &mut self,
        (from, cookie): (SocketAddr, Option<u64>),
        session: u32,
        relay: Option<RelayId>,
        message: &[u8],
    ) {
        let counters = &mut self.shared.counters;
        if message.len() < crate::noise::OVERHEAD {
            counters.malformed += 1;
        } else if self.relay.as_ref().is_none_or(|own| relay.is_some_and(|id| own.key(id).is_none())) {
            counters.strangers += 1;
        } else if let Some(offer) = self.responder.offers.get_mut(&session) {
            // A repeated hello: the welcome may have been lost. If it is also sent to a second address (a caller may
            // race several), it validates neither. The session then starts with no address, and challenges the first
            // that it hears from.
            counters.replayed += 1;
            if offer.accepted && (relay.is_some() || from == offer.session.address) {
                self.responder.replies.push(offer.next_welcome());
            } else if offer.accepted && message.len() >= offer.welcome.len() {
                offer.session.address = (Ipv4Addr::UNSPECIFIED, 0).into();
                self.responder.replies.push((SourcePort::LISTENING, from, offer.welcome.clone()));
            }
        } else {
            let (now, Responder { accept_queue, cookies, replies, .. }) = (self.now, &mut *self.responder);
            let source = Source::new(from, cookie.is_some_and(|it| it == cookies.of(now, from, session)));
            if !source.is_proven
                && accept_queue.is_overrun(now)
                && cookies.may_give(now, accept_queue.is_over_share(source))
            {
                counters.cookies += 1;
                let cookie = Unsealed::Cookie(cookies.of(now, from, session));
                replies.push((SourcePort::LISTENING, from, cookie.write(session)));
            }
            let pending_hello =
                PendingHello { at: now, from, source, session, relay, message: message.to_vec() };
            accept_queue.enter(pending_hello, &mut counters.turned_away);
        }
    }

    /// Answers queued hellos and expires offers. [`Self::advance`] does this too; call it first to time it apart.
    pub fn answer_hellos(&mut self, now: Instant) {
        self.tick(now);
        while let Some((at, session)) = self.responder.expiries.pop_front_if(|(at, _)| *at <= now) {
            if self.responder.offers.get(&session).is_some_and(|offer| offer.made + OFFER_LIFETIME == at)
                && let Some(Peer::Access(id)) = self.responder.offers.remove(&session).map(|offer| offer.peer)
            {
                self.remove(id.slot);
                self.events.push_back(Event::Closed(id));
            }
        }
        while let Some(pending_hello) =
            self.responder.accept_queue.next(now, &mut self.shared.counters.turned_away)
        {
            if self.sessions.contains_key(&pending_hello.session)
                || self.responder.has_offered(pending_hello.session)
            {
                self.shared.counters.replayed += 1;
            } else {
                self.responder.accept_queue.charge(now, self.shared.stall.is_recent(now));
                self.shared.counters.forged += u64::from(self.answer(now, &pending_hello).is_none());
            }
        }
    }

    /// Makes an offer, if the hello is authentic.
    fn answer(&mut self, now: Instant, pending_hello: &PendingHello) -> Option<()> {
        let ephemeral = Secret(self.rng.bytes());
        // A peer with one lane needs no key exchange to say which lane it is.
        if pending_hello.relay.is_some_and(|relay| self.wins_simultaneous_open(now, relay.into())) {
            return Some(());
        }
        let own = self.relay.as_ref()?;
        let key = match pending_hello.relay {
            Some(id) => Some(own.key(id)?),
            None => None,
        };
        let terms = Terms {
            session: pending_hello.session,
            hello: Unsealed::Hello(pending_hello.relay),
            own: Some(&own.secret),
            peer: key.as_ref(),
            ephemeral,
        };
        let alias = self.free_alias(pending_hello.session).filter(|_| pending_hello.relay.is_none());
        let reply =
            alias.map_or_else(|| self.introduction(pending_hello.relay), |it| it.to_le_bytes().into());
        let (mut greeting, welcome, keys) = terms.respond(&pending_hello.message, &reply)?;
        let (theirs, address) = match pending_hello.relay {
            Some(relay) => {
                let theirs: Introduction = wire::decode(&greeting).ok()?;
                let Some(address) = own.address(LaneId { relay, lane: theirs.lane }) else {
                    self.shared.counters.strangers += 1;
                    return Some(());
                };
                // A sibling that dials by the public way may have no other.
                let public = own.public_address(LaneId { relay, lane: theirs.lane });
                (theirs, public.filter(|it| it.ip() == pending_hello.from.ip()).unwrap_or(address))
            }
            None => (Introduction::default(), pending_hello.from),
        };
        let lane = theirs.lane;
        let side = pending_hello.relay.map_or(Side::Edge, |id| own.side(id));
        let peer = match pending_hello.relay {
            Some(relay) if self.wins_simultaneous_open(now, LaneId { relay, lane }) => return Some(()),
            Some(id) => Peer::Relay(id),
            None => {
                let id = self.trunks.insert_access(|peer| Trunk::new(now, peer, side, None));
                self.trunks[id.slot].offer = Some(pending_hello.session);
                alias.into_iter().for_each(|alias| self.set_alias(id.slot, alias));
                self.events.push_back(Event::Greeted { id, greeting: std::mem::take(&mut greeting) });
                Peer::Access(id)
            }
        };
        let mut session = Session::new(now, pending_hello.session, side, address, keys, self.margin(peer));
        self.seed_base_rtt(now, &mut session, peer, &theirs);
        let offer = Offer { peer, lane, session, made: now, welcome, accepted: false, tries: 0 };
        self.responder.offers.insert(pending_hello.session, Box::new(offer));
        self.responder.expiries.push_back((now + OFFER_LIFETIME, pending_hello.session));
        self.shared.counters.handshakes += 1;
        if pending_hello.relay.is_some() {
            self.responder.accept(now, pending_hello.session);
        }
        Some(())
    }

    /// Breaks the tie when two relays dial each other at once: only the hello of the lower relay ID is answered.
    fn wins_simultaneous_open(&mut self, now: Instant, peer: LaneId) -> bool {
        let Some(slot) = self.trunks.find_lane(peer) else { return false };
        let trunk = &mut self.trunks[slot];
        let Some(dial) = trunk.dial.as_mut().filter(|_| trunk.side == Side::Relay { leads: true }) else {
            return false;
        };
        dial.hurry();
        self.schedule(now, slot);
        true
    }

    /// Whether an offer can still be completed. One that is older than the trunk's current session can't. In a tie
    /// it can, or two relays whose handshakes had crossed would each refuse the other's session, time after time.
    pub(super) fn offer_stands(&self, session: u32) -> bool {
        self.responder.offers.get(&session).is_some_and(|offer| {
            let mut trunks = self.trunks.members(offer.peer).map(|slot| &self.trunks[slot]);
            let trunk = trunks.find(|trunk| trunk.lane == offer.lane);
            offer.accepted && trunk.is_none_or(|trunk| trunk.session.is_none() || trunk.began <= offer.made)
        })
    }
}
