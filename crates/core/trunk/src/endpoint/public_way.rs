//! The public address of a sibling, as the way to it while the site's private network does not answer.
//!
//! Each end decides alone where it sends. A silent trunk tries the two addresses by turns, and the public one for
//! longer, so that the two ends' tries overlap. The private one costs less, so it is tried again with backoff.

use std::net::{IpAddr, SocketAddr};

use wire::{Instant, Span};

use crate::session::Session;

/// How long a silence lasts at the private address, and at the public one, before the other is tried.
const PRIVATE_TRY: Span = Span::from_millis(60);
const PUBLIC_TRY: Span = Span::from_millis(300);

/// The least and the most time for which a public address that works is kept.
const STAY: [Span; 2] = [Span::from_secs(2), Span::from_secs(60)];

pub struct PublicWay {
    pub address: SocketAddr,
    /// When the session last changed its address.
    switched: Instant,
    /// Since when the private address has not been known to work.
    failing_since: Option<Instant>,
    heard_from: Option<IpAddr>,
}

impl PublicWay {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, switched: Instant(0), failing_since: None, heard_from: None }
    }

    /// When the `session` should change to the other address.
    pub fn deadline(&self, session: &Session) -> Instant {
        let is_public = session.address == self.address;
        match session.silent_since() {
            Instant::NEVER if is_public => {
                let failed_for = self.failing_since.map_or(Span::ZERO, |since| self.switched - since);
                self.switched + failed_for.clamp(STAY[0], STAY[1])
            }
            Instant::NEVER => Instant::NEVER,
            since => since.max(self.switched) + if is_public { PUBLIC_TRY } else { PRIVATE_TRY },
        }
    }

    pub fn advance(&mut self, now: Instant, session: &mut Session, private: SocketAddr) {
        if now < self.deadline(session) {
            return;
        }
        if session.address == self.address {
            session.address = private;
        } else {
            let has_worked = now > self.switched + STAY[0];
            self.failing_since = self.failing_since.filter(|_| !has_worked).or(Some(now));
            session.address = self.address;
        }
        self.switched = now;
        session.probe(now);
    }

    /// A sibling that has changed its way may not be hearing this end either, which only a probe can show.
    pub fn note_heard(&mut self, now: Instant, session: &mut Session, from: SocketAddr) {
        if self.heard_from.replace(from.ip()).is_some_and(|before| before != from.ip()) {
            session.probe(now);
        }
    }
}
