//! Introduces this incarnation to its relays, and asks them whether they have seen another: see [`wire::sightings`].

use trunk::Health;
use wire::access::Up;
use wire::sightings::Introduction;
use wire::{Instant, Span};

use super::Attachment;

/// The least interval between two questions.
const ASK_EVERY: Span = Span::from_millis(250);

/// What is needed to introduce an incarnation.
#[derive(Clone, Copy)]
pub struct Introductions {
    started: Instant,
    next_question: Instant,
}

impl Attachment {
    /// Has this incarnation, which starts `now`, introduced to each relay that it connects to.
    pub fn begin_introductions(&mut self, now: Instant) {
        self.introductions = Some(Introductions { started: now, next_question: now });
    }

    pub(super) fn introduce(&mut self, now: Instant, index: usize, wants_answer: bool) {
        let Some(Introductions { started, .. }) = self.introductions else { return };
        if let Ok(age_ms) = u32::try_from((now - started).0 / 1_000) {
            let incarnation = self.admission.epoch.incarnation;
            self.tell(now, index, &Up::Introduce(Introduction { incarnation, age_ms, wants_answer }));
        }
    }

    fn is_in_touch(&self, index: usize) -> bool {
        self.candidates[index].session.as_ref().is_some_and(|it| it.health < Health::Silent)
    }

    /// Asks each relay that is in touch for the party's other incarnations, unless it has just been asked.
    pub fn ask_for_rivals(&mut self, now: Instant) {
        let Some(it) = self.introductions.as_mut().filter(|it| now >= it.next_question) else { return };
        it.next_question = now + ASK_EVERY;
        for index in 0..self.candidates.len() {
            if self.is_in_touch(index) {
                self.introduce(now, index, true);
            }
        }
    }
}
