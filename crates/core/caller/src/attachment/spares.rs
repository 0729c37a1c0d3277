//! The search for a relay that runs, when the credential's edges at home have all been stopped or drained.
//!
//! A backend mints from the directory, which does not say who runs. So a credential also has spares. They are all pinged
//! at once, and those that answer are dialled two at a time.

use wire::access::Reason;
use wire::{EdgeHint, Instant, Outbox, Span};

use super::Attachment;
use super::edges::{Edge, Fitness};
use crate::backoff::Backoff;

/// The wait before the first round of pings, in which every edge at home has been dialled, and the longest between two.
const PAUSES: [Span; 2] = [Span::from_millis(600), Span::from_secs(5)];

/// A spare that has answered a ping, and then no hello for this long, is probably stopping.
const PATIENCE: Span = Span::from_millis(500);

pub struct Spares {
    /// Each with whether it has answered the last round, and is yet to be dialled.
    relays: Vec<(EdgeHint, bool)>,
    /// Hard to guess, so that nobody off the path can answer.
    nonce: u32,
    /// The rounds of pings, while they are needed.
    rounds: Option<Backoff>,
}

impl Spares {
    pub fn new(hints: &[EdgeHint], nonce: u32) -> Self {
        Self { relays: hints.iter().map(|hint| (hint.clone(), false)).collect(), nonce, rounds: None }
    }

    /// Writes the round of pings that is due, if one is.
    pub fn send(&mut self, now: Instant, out: &mut Outbox) {
        let Some(rounds) = self.rounds.as_mut().filter(|it| it.is_due(now)) else { return };
        rounds.tried(now, PAUSES);
        for ((hint, has_answered), place) in self.relays.iter_mut().zip(0..) {
            *has_answered = false;
            out.push(hint.address, &trunk::ping_and_pong(self.nonce ^ place)[0]);
        }
    }

    /// When [`Self::send`] should next be called.
    pub fn deadline(&self) -> Instant {
        self.rounds.map_or(Instant::NEVER, |it| it.at)
    }

    /// Takes a datagram, and says whether it was a spare's answer.
    pub fn handle_datagram(&mut self, datagram: &[u8]) -> bool {
        let pinged =
            self.relays.iter_mut().zip(0..).take_while(|_| self.rounds.is_some_and(|it| it.was_tried()));
        let is_answer =
            |nonce| trunk::ping_and_pong(nonce)[1] == datagram || trunk::busy_pong(nonce) == datagram;
        for ((_, has_answered), place) in pinged {
            if is_answer(self.nonce ^ place) {
                *has_answered = true;
                return true;
            }
        }
        false
    }
}

impl Attachment {
    /// Begins or ends the search, and dials the spares that it has found.
    pub(super) fn tend_spares(&mut self, now: Instant) {
        if self.spares.relays.is_empty() || self.candidates.iter().any(|edge| self.will_do(now, edge)) {
            self.spares.rounds = None;
            return;
        }
        if self.nearest_site.is_home_busy(now)
            || !self.spares.rounds.get_or_insert(Backoff::starting(now + PAUSES[0])).was_tried()
        {
            return;
        }
        let is_awaited = |edge: &&Edge| {
            edge.session.as_ref().is_some_and(|it| it.connected.is_none() && now < it.since + PATIENCE)
                && self.spares.relays.iter().any(|(hint, _)| hint.id == edge.hint.id)
        };
        for _ in self.candidates.iter().filter(is_awaited).count()..2 {
            let Some((hint, has_answered)) = self.spares.relays.iter_mut().find(|it| it.1) else { return };
            let (id, hint) = (hint.id, hint.clone());
            *has_answered = false;
            if self.candidates.iter().all(|edge| edge.hint.id != id) {
                self.candidates.push(self.last_choice(hint));
            }
            self.dial_first(now, |edge| edge.hint.id == id);
        }
    }

    /// Whether no spare is needed while `edge` is as it is. An admitted call makes do with another site, so that a dark
    /// site's callers do not all search it.
    fn will_do(&self, now: Instant, edge: &Edge) -> bool {
        edge.fitness(now) < Fitness::Dead
            && !(edge.has_rejected() && edge.refused == Some(Reason::Unreachable))
            && (edge.distance == 0 || self.admission.ticket.is_some())
    }
}
