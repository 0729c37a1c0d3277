//! A trunk: the state for one peer that outlives sessions, such as its health and when to redial.

use std::collections::VecDeque;
use std::net::SocketAddr;

use wire::{Instant, Lane, PublicKey, STALL, Span};

use super::dial::Dial;
use super::public_way::PublicWay;
use crate::session::{DOWN_AFTER, Session, Side, Store};
use crate::{Event, Health, LinkId, Peer};

/// The idle timeout of a trunk that is not permanent. It is longer than a caller may be offline.
const ABANDON_AFTER: Span = Span::from_secs(30);
/// The end that wants a trunk does the probing. The other probes this often, only to notice that it has gone.
pub const UNLINKED_PROBE: Span = Span::from_secs(20);
/// How long a relay must be silent before it is redialled. This can be long, since a restarted relay says so.
const REDIAL_AFTER: Span = Span::from_secs(10);
/// An edge stops sending to a caller that is down and has not been heard for this long.
const OFFLINE_AFTER: Span = Span::from_secs(2);
/// The same for an uplink that has shown a queue. A mobile one stops for many seconds, while its downlink works.
const OFFLINE_AFTER_IF_UNSTEADY: Span = Span::from_secs(20);

pub struct Trunk {
    pub peer: Peer,
    /// The lane at its far end, if that is a relay's.
    pub lane: Lane,
    pub side: Side,
    /// The bottleneck that it crosses.
    pub link: LinkId,
    /// The address and public key to dial. An edge never dials.
    pub target: Option<(SocketAddr, PublicKey)>,
    /// The other way to a sibling, if that address is a private one.
    pub public_way: Option<Box<PublicWay>>,
    /// The time between probes while it is idle; and while it is healthy too, if that is longer.
    pub idle_probe: Span,
    pub healthy_probe: Span,
    /// The trunk is permanent: see `Endpoint::link`.
    pub linked: bool,
    pub health: Health,
    pub since: Instant,
    /// When its health last changed.
    changed: Instant,
    pub session: Option<Session>,
    /// When the current session began, or when the trunk was created if it has none.
    pub began: Instant,
    pub dial: Option<Box<Dial>>,
    /// At an edge, the session that has been offered to the caller.
    pub offer: Option<u32>,
    /// Its name in short headers, which the edge picks.
    pub alias: Option<u16>,
    /// Payloads that the previous session left unacknowledged, for the owner to reclaim.
    pub stranded: Option<Box<Store>>,
    pub closing: bool,
    /// The trunk is in the endpoint's `ready` list.
    pub ready: bool,
}

impl Trunk {
    pub fn new(now: Instant, peer: Peer, side: Side, target: Option<(SocketAddr, PublicKey)>) -> Self {
        let idle_probe = if side == Side::Caller { Span::from_secs(1) } else { UNLINKED_PROBE };
        Self {
            peer,
            lane: Lane::default(),
            side,
            link: LinkId::LOCAL,
            target,
            public_way: None,
            idle_probe,
            healthy_probe: Span::ZERO,
            linked: false,
            health: Health::Down,
            since: now,
            changed: now,
            session: None,
            began: now,
            dial: None,
            offer: None,
            alias: None,
            stranded: None,
            closing: false,
            ready: false,
        }
    }

    /// Notes the peer's `public` address, which is a second way to it unless it is the target.
    pub fn set_public_address(&mut self, public: Option<SocketAddr>) {
        let public = public.filter(|&it| self.target.is_some_and(|(address, _)| address != it));
        if public != self.public_way.as_ref().map(|way| way.address) {
            self.public_way = public.map(|it| Box::new(PublicWay::new(it)));
        }
    }

    pub fn set_idle_probe(&mut self, every: Span) {
        self.idle_probe = every;
        if let Some(session) = &mut self.session {
            session.set_idle_probe(if self.health == Health::Good {
                every.max(self.healthy_probe)
            } else {
                every
            });
        }
    }

    /// The session, if payloads may be sent in it.
    pub fn open_session(&mut self, now: Instant) -> Option<&mut Session> {
        let maybe_offline = self.side == Side::Edge && self.health == Health::Down;
        let patience =
            |session: &Session| if session.is_unsteady { OFFLINE_AFTER_IF_UNSTEADY } else { OFFLINE_AFTER };
        self.session.as_mut().filter(|session| !maybe_offline || now - session.heard < patience(session))
    }

    /// Tells the owner if the health has changed.
    pub fn report_health(&mut self, now: Instant, events: &mut VecDeque<Event>) {
        let health = self.session.as_ref().map_or(Health::Down, |session| session.health(now));
        if health != self.health {
            let was_gone = self.health == Health::Down || now >= self.changed + STALL;
            if self.health >= Health::Silent && health < Health::Silent && was_gone {
                self.since = now;
            }
            self.changed = now;
            self.health = health;
            self.set_idle_probe(self.idle_probe);
            events.push_back(Event::Health(self.peer, health));
        }
        if let Some(size) = self.session.as_mut().and_then(|it| it.poll_black_hole(now)) {
            events.push_back(Event::BlackHole(self.peer, size));
        }
    }

    /// Whether a handshake is needed. A relay keeps its old session meanwhile, in case that recovers.
    pub fn wants_dial(&self, now: Instant) -> bool {
        match (self.side, &self.session) {
            (Side::Edge, _) | (Side::Caller, Some(_)) => false,
            (_, None) => true,
            (_, Some(session)) => self.is_forgotten() || now >= session.silent_since() + REDIAL_AFTER,
        }
    }

    /// Whether the peer has lost the session. The notice can be forged, so it counts only if the trunk is silent.
    pub fn is_forgotten(&self) -> bool {
        self.health >= Health::Silent && self.session.as_ref().is_some_and(Session::is_disowned)
    }

    /// When the trunk will be removed, if nothing changes.
    pub fn expiry(&self) -> Instant {
        match &self.session {
            _ if self.linked => Instant::NEVER,
            None => self.began + ABANDON_AFTER,
            Some(session) if self.side == Side::Caller && self.is_forgotten() => session.heard,
            Some(_) if self.side != Side::Edge && self.health != Health::Down => Instant::NEVER,
            Some(session) => session.heard + ABANDON_AFTER,
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let dial = match &self.dial {
            _ if self.closing || self.wants_dial(now) != self.dial.is_some() => now,
            Some(dial) => dial.next,
            None => Instant::NEVER,
        };
        let session = self.session.as_ref().map_or(Instant::NEVER, |session| {
            let down = if self.health == Health::Down {
                Instant::NEVER
            } else {
                session.silent_since() + DOWN_AFTER
            };
            let other_way = self.public_way.as_ref().map_or(Instant::NEVER, |way| way.deadline(session));
            session.deadline(now).min(down).min(other_way)
        });
        dial.min(session).min(self.expiry())
    }
}
