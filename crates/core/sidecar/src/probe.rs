//! The checks of one far address: when the next is due, and whether the address consents to media (RFC 7675).

use std::net::SocketAddr;

use rand::Rng;
use wire::{Instant, Span};

use crate::Context;
use crate::stun::TransactionId;

/// An address that has answered no check for this long gets no more media (RFC 7675).
pub const CONSENT: Span = Span::from_secs(30);

/// The longest time between checks. They are up to a quarter closer, at random. pion takes 5 s of silence for a failure.
const INTERVAL: Span = Span::from_secs(3);

/// An address has stopped answering once a check has been repeated for this long.
pub const PATIENCE: Span = Span::from_millis(1_500);

pub struct Probe {
    pub address: SocketAddr,
    pub due: Instant,
    /// When it last answered with success.
    pub answered: Option<Instant>,
    /// The check that has no answer yet. A repeat has the same identifier.
    open: Option<TransactionId>,
    /// The present wait for that answer, and the sum of the earlier ones. A pause of the sidecar adds nothing to it.
    wait: Span,
    waited: Span,
}

impl Probe {
    pub fn new(address: SocketAddr, due: Instant) -> Self {
        Self { address, due, answered: None, open: None, wait: Span::ZERO, waited: Span::ZERO }
    }

    /// The identifier of the check to send, if one is due. Each repeat waits one `step` longer.
    pub fn poll(&mut self, cx: &mut Context, step: Span) -> Option<TransactionId> {
        if cx.now < self.due {
            return None;
        }
        (self.waited, self.wait) = (self.waited + self.wait, (self.wait + step).min(INTERVAL));
        self.due = cx.now + self.wait;
        Some(*self.open.get_or_insert_with(|| cx.transaction()))
    }

    pub fn awaits(&self, id: TransactionId) -> bool {
        self.open == Some(id)
    }

    /// Closes the open check. An answer that does not give `consent` withdraws it.
    pub fn on_answer(&mut self, cx: &mut Context, consents: bool) {
        self.answered = consents.then_some(cx.now);
        self.begin_at(cx.now + INTERVAL - Span(cx.random.random_range(0..INTERVAL.0 / 4)));
    }

    /// Gives up the open check, and begins another at this `time`.
    pub fn begin_at(&mut self, time: Instant) {
        *self = Self { answered: self.answered, ..Self::new(self.address, time) };
    }

    pub fn has_consent(&self, now: Instant) -> bool {
        self.answered.is_some_and(|answered| now < answered + CONSENT)
    }

    /// For how long the open check has been repeated, if one is open.
    pub fn waited(&self) -> Option<Span> {
        self.open.map(|_| self.waited)
    }

    pub fn is_answering(&self, now: Instant) -> bool {
        self.has_consent(now) && self.waited < PATIENCE
    }
}
