//! The tie to one peer, which outlives its sessions.

use std::collections::VecDeque;
use std::net::SocketAddr;

use wire::{Instant, PublicKey, STALL, Span};

use super::dial::Dial;
use crate::session::{DOWN_AFTER, Session, Side, Store};
use crate::{Event, Health, LinkId, Peer};

/// A trunk that nobody linked is dropped after this long without a word: longer than a caller may be offline.
const ABANDON_AFTER: Span = Span::from_secs(30);
/// A relay that has restarted says so, so dialling one that is merely silent is a last resort.
const REDIAL_AFTER: Span = Span::from_secs(10);
/// An edge stops sending to a caller that is down and has not been heard for this long.
const OFFLINE_AFTER: Span = Span::from_secs(2);

pub struct Trunk {
    pub peer: Peer,
    pub side: Side,
    /// The bottleneck that it crosses.
    pub link: LinkId,
    /// Where to dial, and whom. An edge never dials.
    pub target: Option<(SocketAddr, PublicKey)>,
    pub idle_probe: Span,
    /// It is kept up for ever.
    pub linked: bool,
    pub health: Health,
    pub since: Instant,
    /// When its health last changed.
    changed: Instant,
    pub session: Option<Session>,
    /// When the session began; before there is one, when the trunk did.
    pub began: Instant,
    pub dial: Option<Box<Dial>>,
    /// At an edge, the session that has been offered to the caller.
    pub offer: Option<u32>,
    /// What the last session left unacknowledged.
    pub stranded: Option<Box<Store>>,
    pub closing: bool,
    /// It is in the endpoint's list of trunks to run at once.
    pub ready: bool,
}

impl Trunk {
    pub fn new(now: Instant, peer: Peer, side: Side, target: Option<(SocketAddr, PublicKey)>) -> Self {
        // A relay that linked to us does the probing; ours only finds out that it has gone.
        let idle_probe = Span::from_secs(if side == Side::Caller { 1 } else { 20 });
        Self {
            peer,
            side,
            link: LinkId::LOCAL,
            target,
            idle_probe,
            linked: false,
            health: Health::Down,
            since: now,
            changed: now,
            session: None,
            began: now,
            dial: None,
            offer: None,
            stranded: None,
            closing: false,
            ready: false,
        }
    }

    pub fn set_idle_probe(&mut self, every: Span) {
        self.idle_probe = every;
        if let Some(session) = &mut self.session {
            session.set_idle_probe(every);
        }
    }

    /// The session, if payloads may be sent in it.
    pub fn open_session(&mut self, now: Instant) -> Option<&mut Session> {
        let maybe_offline = self.side == Side::Edge && self.health == Health::Down;
        self.session.as_mut().filter(|session| !maybe_offline || now - session.heard < OFFLINE_AFTER)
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
            events.push_back(Event::Health(self.peer, health));
        }
    }

    /// Whether a handshake is called for. A relay keeps its old session meanwhile, in case that recovers.
    pub fn wants_dial(&self, now: Instant) -> bool {
        match (self.side, &self.session) {
            (Side::Edge, _) | (Side::Caller, Some(_)) => false,
            (_, None) => true,
            (_, Some(session)) => self.is_forgotten() || now >= session.silent_since() + REDIAL_AFTER,
        }
    }

    /// Whether the peer has lost the session. Word of that could be forged, so it counts only with silence.
    pub fn is_forgotten(&self) -> bool {
        self.health >= Health::Silent && self.session.as_ref().is_some_and(Session::is_disowned)
    }

    /// When it will be given up, as things stand.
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
            session.deadline(now).min(down)
        });
        dial.min(session).min(self.expiry())
    }
}
