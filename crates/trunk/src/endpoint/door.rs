//! The side of a handshake that answers.
//!
//! Hellos queue, and are worked off at a pace that leaves time for media. The newest goes first: in a
//! crowd, those that have waited longest are the ones whose senders have given up. A hello may be a replay,
//! so its answer is only an offer: nothing changes until a datagram comes that is sealed with the offered keys.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use wire::{Bucket, Instant, Outbox, Rate, RelayId, Secret, Span};

use super::{BySession, Endpoint, Trunk};
use crate::format::Opening;
use crate::noise::Terms;
use crate::session::{Session, Side};
use crate::{Event, Peer};

/// The time allowed for each hello: 4,000 a second, which is under half a core.
const PACE: Span = Span::from_micros(250);
/// A machine that is behind may have far less than a core. It answers one hello in each turn, at most.
const PACE_WHEN_BEHIND: Span = Span::from_millis(6);
/// At most so many are answered in one go.
const BATCH: u64 = 4;
/// So many may wait, of relays and of callers, and for so long. By then they have been repeated.
const QUEUE: [usize; 2] = [1_024, 4_096];
const PATIENCE: Span = Span::from_secs(1);
/// A network that has this many waiting is served after the others, so that its flood shuts nobody out.
const FAIR_SHARE: usize = 8;
/// How long an offer stands. With [`PACE`], this bounds their number to 20,000.
const OFFER_LIFE: Span = Span::from_secs(5);
/// Word of unknown sessions is sent at most 20,000 times a second, and 200 at once.
const UNKNOWN_RATE: Rate = Rate::from_kbps(20 * 8);
const UNKNOWN_BURST: Span = Span::from_millis(10);

struct Knock {
    at: Instant,
    from: SocketAddr,
    session: u32,
    relay: Option<RelayId>,
    message: Vec<u8>,
}

impl Knock {
    /// What one host can claim: an IPv4 address, or the /64 of an IPv6 one.
    fn network(&self) -> u64 {
        match self.from.ip().to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        }
    }
}

pub struct Offer {
    pub peer: Peer,
    pub session: Session,
    made: Instant,
    welcome: Vec<u8>,
    /// The welcome has been sent. A caller's waits for the owner's word.
    accepted: bool,
}

pub struct Door {
    /// Of relays and of callers, and then the same from networks that are over their share.
    knocks: [VecDeque<Knock>; 4],
    /// How many each network has in them.
    waiting: BTreeMap<u64, usize>,
    /// Whose turn it is, so that neither kind can starve the other.
    turn: usize,
    busy_until: Instant,
    pub offers: BySession<Box<Offer>>,
    expiries: VecDeque<(Instant, u32)>,
    replies: Vec<(SocketAddr, Vec<u8>)>,
    unknown: Bucket,
    last_unknown: (u32, Instant),
}

impl Door {
    pub fn new(offers: BySession<Box<Offer>>) -> Self {
        Self {
            knocks: Default::default(),
            waiting: BTreeMap::new(),
            turn: 0,
            busy_until: Instant(0),
            offers,
            expiries: VecDeque::new(),
            replies: Vec::new(),
            unknown: Bucket::default(),
            last_unknown: (0, Instant(0)),
        }
    }

    pub fn has_offered(&self, session: u32) -> bool {
        self.offers.contains_key(&session)
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let expiry = self.expiries.front().map_or(Instant::NEVER, |&(at, _)| at);
        if !self.replies.is_empty() {
            now
        } else if self.knocks.iter().all(VecDeque::is_empty) {
            expiry
        } else {
            expiry.min(now.max(self.busy_until))
        }
    }

    /// Sends an offer's welcome, unless it has gone already.
    pub fn accept(&mut self, now: Instant, session: u32) {
        if let Some(offer) = self.offers.get_mut(&session).filter(|offer| !offer.accepted) {
            offer.accepted = true;
            offer.session.welcome(now);
            self.replies.push((offer.session.address, offer.welcome.clone()));
        }
    }

    /// Tells the sender of a datagram that its session is not known here, in fewer bytes than it sent.
    pub fn disown(&mut self, now: Instant, to: SocketAddr, session: u32, number: u32) {
        let just_told = self.last_unknown.0 == session && now - self.last_unknown.1 < UNKNOWN_BURST;
        if !just_told && self.unknown.take(now, 1, UNKNOWN_RATE, UNKNOWN_BURST) {
            self.last_unknown = (session, now);
            self.replies.push((to, Opening::Unknown(number).write(session)));
        }
    }

    /// Queues a hello. Says whether an older one had to make way for it.
    fn queue(&mut self, knock: Knock) -> bool {
        let (kind, waiting) =
            (usize::from(knock.relay.is_none()), self.waiting.entry(knock.network()).or_default());
        *waiting += 1;
        let knocks = &mut self.knocks[if *waiting > FAIR_SHARE { kind + 2 } else { kind }];
        let oldest = if knocks.len() == QUEUE[kind] { knocks.pop_front() } else { None };
        knocks.push_back(knock);
        oldest.inspect(|oldest| self.count_out(oldest)).is_some()
    }

    fn count_out(&mut self, knock: &Knock) {
        match self.waiting.get_mut(&knock.network()) {
            Some(waiting @ 2..) => *waiting -= 1,
            _ => _ = self.waiting.remove(&knock.network()),
        }
    }

    fn next_knock(&mut self, now: Instant, pace: Span, turned_away: &mut u64) -> Option<Knock> {
        if now < self.busy_until {
            return None;
        }
        for queue in 0..self.knocks.len() {
            while let Some(stale) = self.knocks[queue].pop_front_if(|oldest| now - oldest.at > PATIENCE) {
                self.count_out(&stale);
                *turned_away += 1;
            }
        }
        self.turn ^= 1;
        let knock = (0..self.knocks.len()).find_map(|place| self.knocks[place ^ self.turn].pop_back())?;
        self.count_out(&knock);
        self.busy_until = self.busy_until.max(now - PACE * (BATCH - 1)) + pace;
        Some(knock)
    }
}

impl Endpoint {
    pub(super) fn handle_hello(
        &mut self,
        from: SocketAddr,
        session: u32,
        relay: Option<RelayId>,
        message: &[u8],
    ) {
        let counters = &mut self.shared.counters;
        if message.len() < crate::noise::OVERHEAD {
            counters.malformed += 1;
        } else if self.relay.as_ref().is_none_or(|own| relay.is_some_and(|id| own.target(id).is_none())) {
            counters.strangers += 1;
        } else if let Some(offer) = self.door.offers.get(&session) {
            // The welcome may have been lost. It goes again to the same place only, so that it proves that address.
            counters.replayed += 1;
            if offer.accepted && (relay.is_some() || from == offer.session.address) {
                self.door.replies.push((offer.session.address, offer.welcome.clone()));
            }
        } else {
            let knock = Knock { at: self.now, from, session, relay, message: message.to_vec() };
            counters.turned_away += u64::from(self.door.queue(knock));
        }
    }

    pub(super) fn run_door(&mut self, now: Instant, out: &mut Outbox) {
        while let Some((at, session)) = self.door.expiries.pop_front_if(|(at, _)| *at <= now) {
            if self.door.offers.get(&session).is_some_and(|offer| offer.made + OFFER_LIFE == at)
                && let Some(Peer::Access(id)) = self.door.offers.remove(&session).map(|offer| offer.peer)
            {
                self.remove(id.slot);
                self.events.push_back(Event::Closed(id));
            }
        }
        let pace = if self.shared.stall.is_recent(now) { PACE_WHEN_BEHIND } else { PACE };
        while let Some(knock) = self.door.next_knock(now, pace, &mut self.shared.counters.turned_away) {
            if self.sessions.contains_key(&knock.session) || self.door.has_offered(knock.session) {
                self.shared.counters.replayed += 1;
                self.door.busy_until = self.door.busy_until - pace;
            } else if self.answer(now, &knock).is_none() {
                self.shared.counters.forged += 1;
            }
        }
        self.door.replies.drain(..).for_each(|(to, reply)| out.push(to, &reply));
    }

    /// Makes an offer, if the hello is authentic.
    fn answer(&mut self, now: Instant, knock: &Knock) -> Option<()> {
        let own = self.relay.as_ref()?;
        let target = match knock.relay {
            Some(id) => Some(own.target(id)?),
            None => None,
        };
        let terms = Terms {
            session: knock.session,
            hello: Opening::Hello(knock.relay),
            own: Some(&own.secret),
            peer: target.as_ref().map(|(_, key)| key),
            ephemeral: Secret(self.dice.bytes()),
        };
        let (mut greeting, welcome, keys) = terms.respond(&knock.message, &self.memory_for(knock.relay))?;
        let side = knock.relay.map_or(Side::Edge, |id| own.side(id));
        let peer = match knock.relay {
            Some(id) if self.insists_on_own_hello(now, id) => return Some(()),
            Some(id) => Peer::Relay(id),
            None => {
                let id = self.trunks.insert_access(|peer| Trunk::new(now, peer, side, None));
                self.trunks[id.slot].offer = Some(knock.session);
                self.events.push_back(Event::Greeted { id, greeting: std::mem::take(&mut greeting) });
                Peer::Access(id)
            }
        };
        let address = target.map_or(knock.from, |(address, _)| address);
        let mut session = Session::new(now, knock.session, side, address, keys, self.margin(peer));
        self.remind(&mut session, peer, &greeting);
        let offer = Offer { peer, session, made: now, welcome, accepted: false };
        self.door.offers.insert(knock.session, Box::new(offer));
        self.door.expiries.push_back((now + OFFER_LIFE, knock.session));
        self.shared.counters.handshakes += 1;
        if knock.relay.is_some() {
            self.door.accept(now, knock.session);
        }
        Some(())
    }

    /// When two relays dial each other at once, only the leader's hello is answered.
    fn insists_on_own_hello(&mut self, now: Instant, peer: RelayId) -> bool {
        let Some(slot) = self.trunks.find(Peer::Relay(peer)) else { return false };
        let trunk = &mut self.trunks[slot];
        let Some(dial) = trunk.dial.as_mut().filter(|_| trunk.side == Side::Relay { leads: true }) else {
            return false;
        };
        dial.hurry();
        self.schedule(now, slot);
        true
    }

    /// Whether an offer can still be taken up. One made before the present session began has lost to it.
    pub(super) fn offer_stands(&self, session: u32) -> bool {
        self.door.offers.get(&session).is_some_and(|offer| {
            let trunk = self.trunks.find(offer.peer).map(|slot| &self.trunks[slot]);
            offer.accepted && trunk.is_none_or(|trunk| trunk.session.is_none() || trunk.began < offer.made)
        })
    }
}
