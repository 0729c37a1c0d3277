//! ICE as a media server does it, with a sidecar as its far end. Unlike a browser it answers signed checks, and needs a nomination.

use std::net::SocketAddr;

use sidecar::ServerIce;
use sidecar::stun::{Answer, Binding, Key, Role, Signer};
use wire::{IceCredential, Instant, Outbox, Span};

/// The time between a full agent's checks. It sends none once it is connected, as GStreamer does.
const RETRANSMISSION: Span = Span::from_millis(200);

/// The kinds of agent in RFC 8445.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerKind {
    /// It only answers.
    Lite,
    /// It checks, and waits for a nomination.
    Controlled,
    /// It nominates, and answers no agent that claims the same role.
    Controlling,
}

/// One connection's agent.
pub struct ServerAgent {
    kind: ServerKind,
    key: Key,
    signer: Signer,
    is_nominated: bool,
    is_answered: bool,
    due: Instant,
}

impl ServerAgent {
    /// One with its `own` parameters, which has been given those of its `far` end.
    pub fn new(kind: ServerKind, own: &ServerIce, far: &IceCredential) -> Self {
        Self {
            kind,
            key: Key::new(&own.pwd),
            signer: Signer::new(&far.ufrag, &far.pwd, &own.ufrag),
            is_nominated: kind == ServerKind::Controlling,
            is_answered: kind == ServerKind::Lite,
            due: Instant(0),
        }
    }

    pub(super) fn is_connected(&self) -> bool {
        self.is_nominated && self.is_answered
    }

    pub(super) fn handle_stun(&mut self, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let Some(message) = Binding::parse(datagram) else { return };
        let suits = |&role: &Role| (role == Role::Controlled) == (self.kind == ServerKind::Controlling);
        if !message.is_request() {
            self.is_answered |= self.signer.read(&message) == Some(Answer::Success);
        } else if let Some(role) = message.verify(&self.key).filter(suits) {
            self.is_nominated |= role == Role::Nominating;
            out.push(from, &message.answer(from, &self.key));
        }
    }

    pub(super) fn advance(&mut self, now: Instant, to: SocketAddr, out: &mut Outbox) {
        if now >= self.deadline() {
            let role = if self.kind == ServerKind::Controlling { Role::Nominating } else { Role::Controlled };
            out.push(to, &self.signer.check(u128::from(now.0).into(), role));
            self.due = now + RETRANSMISSION;
        }
    }

    pub(super) fn deadline(&self) -> Instant {
        if self.is_answered { Instant::NEVER } else { self.due }
    }
}
