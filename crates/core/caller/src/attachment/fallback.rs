//! The session with the fallback relay, which is at another site.
//!
//! When a whole site fails, edge and standby fail together. With a session ready elsewhere the caller needs no
//! handshake, and gateways can deliver to it there before anyone knows that it has moved.

use wire::access::Up;
use wire::{Instant, Kind, Span};

use super::Attachment;
use super::edges::Fitness;

/// The edge's site may be dark if none of its relays has been heard for this long: two packets of audio.
const UNHEARD: Span = Span::from_millis(45);

/// Audio is copied only until an acknowledgement is this late. On a network that has stopped, more would fill its queue.
const COPIED_FOR: Span = Span::from_millis(200);

/// A copy has time to leave, but not to be retransmitted. By then the caller has moved, and replayed it.
const COPY_LIFETIME: Span = Span::from_millis(20);

impl Attachment {
    /// Sends a copy of a packet of `audio` through another site, while the edge's own site may be dark.
    ///
    /// More often it is the caller's network that has stalled, and it takes an RTT to the other site to find out.
    pub(super) fn copy_abroad(&mut self, now: Instant, sent_at: Instant, audio: &[u8]) -> Option<()> {
        let active = self.active.filter(|_| !self.is_edge_punctual(now))?;
        let edge = self.quality(active).filter(|it| now >= it.heard + UNHEARD)?;
        let site = self.candidates[active].hint.id.site;
        let is_abroad = |&index: &usize| self.candidates[index].hint.id.site != site;
        let sibling = self.standby.filter(|it| !is_abroad(it)).and_then(|it| self.quality(it));
        let is_sibling_heard = sibling.is_some_and(|it| now < it.heard + UNHEARD);
        // A wired caller has asked its standby by now, and has time for the answer.
        let allowed = if self.is_cable(&edge) { edge.rtt } else { edge.queueing_delay };
        let overdue = now - edge.awaited - (edge.rtt + edge.ack_delay);
        let is_explained = edge.is_overloaded || self.trunks.is_last_mile_limited(self.session(active).id);
        if is_sibling_heard || overdue <= allowed || overdue >= COPIED_FOR || is_explained {
            return None;
        }
        let abroad = self.standby.filter(is_abroad).or(self.fallback());
        let abroad = abroad.filter(|&it| self.candidates[it].fitness(now) == Fitness::Fit)?;
        if now >= std::mem::replace(&mut self.copied, now) + UNHEARD {
            self.tell(now, abroad, &Up::Forward(self.admission.ticket.clone()?));
        }
        self.send_until(now, abroad, (sent_at, now + COPY_LIFETIME), Kind::Audio, audio);
        Some(())
    }

    /// The relay that [`wire::Directory::fallback_relay`] names, while neither edge nor standby is away from home.
    pub(super) fn fallback(&self) -> Option<usize> {
        let is_home = |role: Option<usize>| role.is_some_and(|index| self.candidates[index].distance == 0);
        let is_wanted = self.admission.ticket.is_some() && is_home(self.active) && is_home(self.standby);
        let there =
            (0..self.candidates.len()).filter(|&index| is_wanted && self.candidates[index].distance == 1);
        there.min_by_key(|&index| self.place_in_list(index))
    }

    /// Whether the session at `index` is the fallback's, and still worth having.
    pub(super) fn is_kept_as_fallback(&self, now: Instant, index: usize) -> bool {
        let edge = &self.candidates[index];
        self.fallback() == Some(index) && (edge.fitness(now) < Fitness::Dead || edge.is_connecting())
    }

    /// Dials the fallback if it has no session.
    pub(super) fn tend_fallback(&mut self, now: Instant) {
        if let Some(index) = self.fallback() {
            if self.candidates[index].has_rejected() {
                self.drop_session(now, index, true);
            }
            let relay = self.candidates[index].hint.id;
            self.dial_first(now, |edge| edge.hint.id == relay && edge.redial.is_due(now));
        }
    }
}
