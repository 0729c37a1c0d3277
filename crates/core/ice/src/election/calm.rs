//! The review of a *calm* party: one at home that sends and answers on its only path, while nothing about it is open.
//!
//! Most parties are calm for most of their calls, and their review then does no more than send a heartbeat. A full review
//! finds out whether that will be so. Whatever borrows the session for a change voids that, as it voids the record's terms.

use wire::Instant;

use super::edge::{QUIET, UNANSWERED};
use super::{Period, Timer};
use crate::session::{Session, Shared};

/// What a full review has found.
#[derive(Clone, Copy)]
pub struct Calm {
    /// When anything else is due.
    until: Instant,
    has_standby: bool,
}

impl Session {
    /// Finds out whether it is calm, after its timers have run and its terms have been written.
    pub fn find_calm(&mut self, now: Instant) {
        let (election, timers) = (&self.election, &self.election.timers);
        let standby = election.lead.as_ref().and_then(|lead| lead.successors.first().copied());
        let is_calm = self.media.settled.is_some_and(|terms| terms.link.is_none())
            && self.follows_media
            && self.afloat.is_none()
            && now >= self.expects_media_until
            && self.answer_deadline() == Instant::NEVER
            && self.told_clock.is_none_or(|(whom, _)| standby.is_none_or(|it| it == whom))
            && election.advice.sibling.is_none()
            && election.held.is_empty()
            && election.trouble == Default::default()
            && election.search.is_over(now)
            && !timers.is_running(now, Period::HandshakeHold)
            && self.paths.only_address().is_some_and(|it| election.whereabouts.rests_at(it))
            && self.own_round_trip(now).is_some_and(|own| !self.may_be_nearer_abroad(own));
        let until = timers.deadline_without(Timer::Party).min(timers.end(Period::AfterReminder));
        self.calm = is_calm.then_some(Calm { until, has_standby: standby.is_some() });
    }

    /// Whether a heartbeat is due, if its review is and would do nothing else.
    fn foresee_review(&self, now: Instant, shared: &Shared) -> Option<bool> {
        let (calm, path) = (self.calm?, self.paths.peek_best(now)?);
        let is_news = |clock| self.told_clock.is_none_or(|(_, told)| told.is_stale(now, clock));
        let is_still_calm = now + QUIET < calm.until
            && self.election.timers.get(Timer::Party).is_some_and(|due| now >= due)
            && self.media.deadline() == Instant::NEVER
            && !shared.is_cut_off
            && path.has_sent_within(now, QUIET / 2)
            && path.last_mile.queue(now) < UNANSWERED
            && !(calm.has_standby && self.media.audio_clock_at(now).is_some_and(is_news));
        is_still_calm.then(|| shared.backlog.is_none() && path.needs_heartbeat(now))
    }

    /// Reviews it if it is still calm, and returns when to come again.
    ///
    /// In a debug build every other session has its full review instead, which must do just the same. So each test and
    /// each simulated world compares the two.
    pub fn review_calmly(&mut self, now: Instant, shared: &mut Shared) -> Option<Instant> {
        let is_due = self.foresee_review(now, shared)?;
        if cfg!(debug_assertions) && self.slot.is_multiple_of(2) {
            self.check_calm_review(now, shared, is_due);
        } else {
            self.election.timers.set(Timer::Party, Some(now + QUIET));
            if let Some(path) = self.paths.best(now).filter(|_| is_due) {
                shared.challenge(now, self.slot, path);
            }
        }
        Some(now + QUIET)
    }

    fn check_calm_review(&mut self, now: Instant, shared: &mut Shared, is_due: bool) {
        let (actions, datagrams, calm) = (shared.actions.len(), shared.outbox.datagrams.len(), self.calm);
        let (terms, doubles) =
            (self.media.settled, self.paths.peek_best(now).map(|it| it.doubles_challenges(now)));
        assert_eq!(self.attend(now, shared), Some(now + QUIET), "a calm party is due at its next review");
        let sent = shared.outbox.datagrams.len() - datagrams;
        assert_eq!(
            sent,
            usize::from(is_due) << usize::from(doubles == Some(true)),
            "it is sent only heartbeats"
        );
        self.settle(shared);
        self.find_calm(now);
        assert_eq!(
            (shared.actions.len(), self.media.settled),
            (actions, terms),
            "nothing is decided about it"
        );
        assert_eq!(self.calm.map(|it| it.until), calm.map(|it| it.until), "it stays calm");
    }
}
