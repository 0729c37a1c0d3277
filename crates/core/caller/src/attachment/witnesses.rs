//! Introduces this incarnation to its relays, and asks them whether they have seen another: see [`wire::sightings`].

use trunk::Health;
use wire::access::Up;
use wire::sightings::Introduction;
use wire::{Instant, Span};

use super::Attachment;
use super::edges::Fitness;

/// The least interval between two questions.
const ASK_EVERY: Span = Span::from_millis(250);

/// What is needed to introduce an incarnation.
#[derive(Clone, Copy)]
pub struct Introductions {
    started: Instant,
    next_question: Instant,
    /// When a relay last closed a session that worked, as it does when another incarnation connects, or one at
    /// another site was given up.
    displaced_at: Instant,
}

/// What the answers of all relays that are in touch have in common.
pub struct Testimony {
    /// None was asked before this time.
    pub asked_at: Instant,
    /// One at the home site has had a session with this incarnation since then, and none has closed one.
    pub since: Instant,
}

impl Attachment {
    /// Has this incarnation, which starts `now`, introduced to each relay that it connects to.
    pub fn begin_introductions(&mut self, now: Instant) {
        self.introductions = Some(Introductions { started: now, next_question: now, displaced_at: now });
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

    /// Notes that the relay at `index` has closed its session.
    pub(super) fn note_displacement(&mut self, now: Instant, index: usize) {
        if self.is_in_touch(index) {
            self.introductions.iter_mut().for_each(|it| it.displaced_at = now);
        }
    }

    /// Notes that the session at `index` is being dropped.
    pub(super) fn note_lost_witness(&mut self, now: Instant, index: usize) {
        if self.may_be_beyond_a_cut(index) {
            self.introductions.iter_mut().for_each(|it| it.displaced_at = now);
        }
    }

    /// Whether a relay at another site has fallen silent. That is where an incarnation goes that can't reach the home site.
    fn may_be_beyond_a_cut(&self, index: usize) -> bool {
        self.candidates[index].distance > 0
            && self.candidates[index].is_connected()
            && !self.is_in_touch(index)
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

    /// Notes that the relay at `index` has answered the introduction that gave this age.
    pub(super) fn handle_rivals(&mut self, now: Instant, index: usize, age_ms: u32) {
        let Some(Introductions { started, .. }) = self.introductions else { return };
        let asked_at = &mut self.session_mut(index).asked_at;
        *asked_at = (started + Span::from_millis(age_ms.into())).clamp(*asked_at, now);
    }

    pub fn testimony(&self, now: Instant) -> Option<Testimony> {
        if (0..self.candidates.len()).any(|index| self.may_be_beyond_a_cut(index)) {
            return None;
        }
        let asked = (0..self.candidates.len()).filter(|&index| self.is_in_touch(index));
        let at_home = self.candidates.iter().filter(|it| it.distance == 0 && it.fitness(now) == Fitness::Fit);
        let connected = at_home.filter_map(|it| it.session.as_ref()?.connected).min()?;
        Some(Testimony {
            asked_at: asked.map(|index| self.session(index).asked_at).min()?,
            since: connected.max(self.introductions?.displaced_at),
        })
    }
}
