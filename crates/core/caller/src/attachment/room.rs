//! Asking a relay for room before moving there by choice.
//!
//! A whole site's callers may want the same move at the same time, as when their home comes back. Only the relay knows
//! how many it can take. It answers only to say no, together with its acknowledgement.

use wire::access::Up;
use wire::{Instant, Span};

use super::Attachment;

/// How long a relay keeps the room, less the time that a move takes.
const KEPT_FOR: Span = Span::from_millis(1_500);

/// The least wait after a refusal. Jitter may double it.
const ASK_AGAIN: Span = Span::from_secs(2);

/// What is known of a relay's room for this caller.
#[derive(Clone, Copy, Default)]
pub enum Room {
    #[default]
    Unknown,
    Asked(Instant),
    /// It has been asked again, after a refusal.
    AskedAgain(Instant),
    DeniedUntil(Instant),
}

impl Attachment {
    /// Whether the relay at `index` has room, if that is known. Asks it, if that is due.
    pub(super) fn seek_room(&mut self, now: Instant, index: usize) -> Option<bool> {
        let is_answered = |at| self.quality(index).is_some_and(|trunk| trunk.confirmed >= at);
        let (room, meanwhile) = match self.session(index).room {
            Room::Asked(at) if now < at + KEPT_FOR => return is_answered(at).then_some(true),
            Room::AskedAgain(at) if now < at + KEPT_FOR => return Some(is_answered(at)),
            Room::DeniedUntil(until) if now < until => return Some(false),
            Room::DeniedUntil(_) => (Room::AskedAgain(now), Some(false)),
            Room::Unknown | Room::Asked(_) | Room::AskedAgain(_) => (Room::Asked(now), None),
        };
        self.session_mut(index).room = room;
        let wants_room = Some(self.admission.video.request.video);
        self.tell(now, index, &Up::StandBy { epoch: self.admission.epoch, wants_room });
        meanwhile
    }

    pub(super) fn handle_no_room(&mut self, now: Instant, index: usize) {
        self.session_mut(index).room = Room::DeniedUntil(now + ASK_AGAIN.scaled(1.0 + self.jitter));
    }
}
