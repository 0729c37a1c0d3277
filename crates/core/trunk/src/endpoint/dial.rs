//! The handshake initiator: sends hellos, and retransmits them with exponential backoff.

use wire::{BASE_DATAGRAM, Instant, Outbox, SourcePort, Span};

use super::Endpoint;
use super::base_rtt::Introduction;
use crate::Peer;
use crate::format::Unsealed;
use crate::noise::{Initiator, Terms};
use crate::path::nth_try;
use crate::session::{Session, Side};

/// The initial retransmission timeout of a hello, which then doubles. Most RTTs are shorter.
const FIRST_WAIT: Span = Span::from_millis(150);
/// The least wait between hellos when the peer is known to be alive.
const HURRIED_WAIT: Span = Span::from_millis(50);

/// A handshake under way.
#[derive(Default)]
pub struct Dial {
    pub next: Instant,
    last: Instant,
    wait: Span,
    /// How many hellos have been sent.
    tries: u64,
    greeting: Vec<u8>,
    pub attempt: Option<Attempt>,
}

/// One hello. It is retransmitted unchanged, so that a late welcome still matches it.
pub struct Attempt {
    pub session: u32,
    began: Instant,
    hello: Vec<u8>,
    initiator: Initiator,
    cookie: Option<u64>,
}

impl Attempt {
    /// The hello, prefixed with its cookie if there is one and both fit in a datagram.
    fn datagram(&self) -> Vec<u8> {
        let again = self
            .cookie
            .map(|it| [&Unsealed::HelloWithCookie(it).write(self.session)[..], &self.hello].concat());
        again.filter(|again| again.len() <= BASE_DATAGRAM).unwrap_or_else(|| self.hello.clone())
    }
}

impl Dial {
    pub fn with_greeting(greeting: &[u8]) -> Self {
        Self { greeting: greeting.to_vec(), ..Self::default() }
    }

    /// Shortens the backoff, because the peer has been heard from.
    pub fn hurry(&mut self) {
        self.next = self.next.min(self.last + HURRIED_WAIT);
    }
}

/// The longest wait between hellos, and how long the same hello is retransmitted. A caller retries more often, and
/// keeps its hello for longer because that may be queued behind thousands of others.
fn pace(side: Side, idle_probe: Span) -> (Span, Span) {
    match side {
        Side::Caller => (Span::from_millis(500), Span::from_secs(3)),
        _ => (idle_probe.max(Span::from_secs(1)), Span::from_millis(900)),
    }
}

impl Endpoint {
    /// Starts, repeats or ends the trunk's handshake, as its state calls for.
    pub(super) fn run_dial(&mut self, now: Instant, slot: u32, out: &mut Outbox) {
        let trunk = &mut self.trunks[slot];
        let Some((address, key)) = trunk.target.filter(|_| trunk.wants_dial(now)) else {
            return self.end_dial(slot);
        };
        let (longest_wait, lifetime) =
            pace(trunk.side, if trunk.linked { trunk.idle_probe } else { Span::ZERO });
        let dial = trunk.dial.get_or_insert_default();
        if now < dial.next {
            return;
        }
        let is_stale = |attempt: &Attempt| now - attempt.began >= lifetime;
        if trunk.side.is_relay()
            && dial.attempt.as_ref().is_none_or(is_stale)
            && let Err(later) = self.dial_budget.spend(now, self.shared.stall.patience(now) / 4)
        {
            return dial.next = later;
        }
        let relay = if let Peer::Relay(relay) = trunk.peer { Some(relay) } else { None };
        let introduction = self.introduction(relay);
        let public = self.trunks[slot].public_way.as_ref().map(|way| way.address);
        let dial = self.trunks[slot].dial.get_or_insert_default();
        if let Some(stale) = dial.attempt.take_if(|attempt| is_stale(attempt)) {
            self.sessions.remove(&stale.session);
        }
        if dial.attempt.is_none() {
            let session = std::iter::repeat_with(|| u32::from_le_bytes(self.rng.bytes()))
                .filter(|&id| id > u16::MAX.into())
                .find(|id| !self.sessions.contains_key(id) && !self.responder.has_offered(*id))
                .expect("the search is endless");
            let terms = Terms {
                session,
                hello: Unsealed::Hello(self.relay.as_ref().map(|relay| relay.me)),
                own: self.relay.as_ref().map(|relay| &relay.secret),
                peer: Some(&key),
                ephemeral: wire::Secret(self.rng.bytes()),
            };
            if let Some((initiator, hello)) =
                terms.initiate(if relay.is_some() { &introduction } else { &dial.greeting })
            {
                self.sessions.insert(session, slot);
                dial.attempt = Some(Attempt { session, began: now, hello, initiator, cookie: None });
            }
        }
        if let Some(attempt) = &dial.attempt {
            // A cookie is valid for one source port and shows that the port works, so no others are tried.
            let may_search = relay.is_some() && attempt.cookie.is_none();
            let port = if may_search { nth_try(dial.tries) } else { SourcePort::LISTENING };
            out.push_from(
                port,
                public.filter(|_| dial.tries % 2 == 1).unwrap_or(address),
                &attempt.datagram(),
            );
            dial.tries += 1;
        }
        dial.wait = (dial.wait * 2).clamp(FIRST_WAIT, longest_wait);
        (dial.last, dial.next) = (now, now + dial.wait);
    }

    pub(super) fn end_dial(&mut self, slot: u32) {
        if let Some(attempt) = self.trunks[slot].dial.take().and_then(|dial| dial.attempt) {
            self.sessions.remove(&attempt.session);
        }
    }

    pub(super) fn handle_welcome(&mut self, now: Instant, id: u32, message: &[u8]) {
        let counters = &mut self.shared.counters;
        let Some(&slot) = self.sessions.get(&id) else { return counters.strangers += 1 };
        let trunk = &mut self.trunks[slot];
        let attempt = trunk.dial.as_mut().and_then(|dial| dial.attempt.as_mut());
        let Some((attempt, (address, _))) = attempt.filter(|attempt| attempt.session == id).zip(trunk.target)
        else {
            return counters.replayed += 1;
        };
        let Some((reply, keys)) = attempt.initiator.finish(message) else { return counters.forged += 1 };
        let theirs: Introduction =
            wire::decode(&reply).ok().filter(|_| trunk.side.is_relay()).unwrap_or_default();
        if theirs.lane != trunk.lane {
            return counters.strangers += 1;
        }
        let (peer, side, began) = (trunk.peer, trunk.side, attempt.began);
        let mut session = Session::new(now, id, side, address, keys, self.margin(peer));
        self.seed_base_rtt(now, &mut session, peer, &theirs);
        if let (Side::Caller, Ok(alias)) = (side, reply.try_into()) {
            self.set_alias(slot, u16::from_le_bytes(alias));
        }
        self.install(now, slot, session.welcomed(now, began));
    }

    /// Handles a cookie for the hello of session `id`. A forged one is harmless: the hello keeps its low priority.
    pub(super) fn handle_cookie(&mut self, now: Instant, id: u32, cookie: u64) {
        let counters = &mut self.shared.counters;
        let Some(&slot) = self.sessions.get(&id) else { return counters.strangers += 1 };
        let Some(dial) = &mut self.trunks[slot].dial else { return counters.replayed += 1 };
        let attempt = dial.attempt.as_mut().filter(|it| it.session == id && it.cookie != Some(cookie));
        let Some(attempt) = attempt else { return counters.replayed += 1 };
        attempt.cookie = Some(cookie);
        dial.hurry();
        self.schedule(now, slot);
    }

    /// Handles an unauthenticated notice that the peer does not know session `id`.
    pub(super) fn handle_unknown(&mut self, now: Instant, id: u32, number: u32) {
        let Some(&slot) = self.sessions.get(&id) else { return self.shared.counters.strangers += 1 };
        let trunk = &mut self.trunks[slot];
        let session = trunk.session.as_mut().filter(|session| session.id == id && trunk.side != Side::Edge);
        if !session.is_some_and(|session| session.disown(now, number)) {
            return self.shared.counters.replayed += 1;
        }
        if let Some(dial) = &mut trunk.dial {
            dial.hurry();
        }
        self.schedule(now, slot);
    }
}
