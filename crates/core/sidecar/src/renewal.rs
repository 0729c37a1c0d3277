//! Tries a new credential beside the one in use. The sidecar has no key to verify it with, and relays ignore a bad one.

use std::net::SocketAddr;

use wire::{Instant, Span};

use crate::stun::{Binding, Role, Signer, TransactionId};
use crate::{Context, Request, Side};

/// So many checks are sent, this far apart. That outlasts the move from a dead edge, and the RTT of a satellite.
const TRIES: u8 = 8;
const INTERVAL: Span = Span::from_millis(250);

pub struct Renewal {
    /// All of it is carried out once a relay takes its credential.
    pub request: Request,
    pub due: Instant,
    signer: Signer,
    candidates: Vec<SocketAddr>,
    id: TransactionId,
    tries_left: u8,
}

impl Renewal {
    pub fn new(cx: &mut Context, request: Request, signer: Signer, candidates: Vec<SocketAddr>) -> Self {
        Self { request, due: cx.now, signer, candidates, id: cx.transaction(), tries_left: TRIES }
    }

    /// Asks the party's `edge`, or the new candidates if it has none. Says whether there is still hope.
    ///
    /// While a key is being changed, another relay may take a credential that the edge does not.
    pub fn advance(&mut self, cx: &mut Context, edge: Option<SocketAddr>) -> bool {
        if cx.now < self.due {
            return true;
        }
        let Some(tries_left) = self.tries_left.checked_sub(1) else { return false };
        (self.tries_left, self.due) = (tries_left, cx.now + INTERVAL);
        let check = self.signer.check(self.id, Role::Controlled);
        let asked = if edge.is_some() { edge.as_slice() } else { &self.candidates };
        asked.iter().for_each(|&to| cx.send(Side::Overlay, to, &check));
        true
    }

    /// Drops what a `later` request has set, which is carried out first.
    pub fn give_way_to(&mut self, later: &Request) {
        self.request.server.take_if(|_| later.server.is_some());
        self.request.generation.take_if(|_| later.generation.is_some());
    }

    /// The echo of a challenge that a relay which it asks has signed with the new credential. That relay may answer only then.
    pub fn echo(&self, challenge: &Binding, from: SocketAddr, edge: Option<SocketAddr>) -> Option<Vec<u8>> {
        let is_asked = edge == Some(from) || self.candidates.contains(&from);
        (is_asked && challenge.is_request() && challenge.is_signed())
            .then(|| self.signer.echo(challenge, from))?
    }

    /// A refusal for lack of capacity is signed too, and so shows that the credential is good.
    pub fn is_taken_by(&self, message: &Binding) -> bool {
        message.id() == self.id && self.signer.read(message).is_some()
    }
}
