//! One pair of candidates, with the states and the times that libwebrtc gives it.

use std::net::SocketAddr;

use wire::{Instant, Span};

use super::via::Via;

/// A pair is receiving for so long after a packet. Another is chosen for that reason only after the second span.
const RECEIVING: [Span; 2] = [Span::from_millis(2_500), Span::from_millis(3_500)];

/// A pair is no longer writable once so many checks have gone unanswered, for so long.
const UNWRITABLE: (u8, Span) = (5, Span::from_secs(5));

/// After this long with no answer it is checked only while no other pair works.
const TIMEOUT: Span = Span::from_secs(15);

/// It is forgotten after the first span of silence, or at the second age if it is idle and was never heard.
const DEAD: [Span; 2] = [Span::from_secs(30), Span::from_secs(10)];

/// A new pair gets so many checks in quick succession, and is stable once so many have been answered.
const FIRST_CHECKS: u8 = 3;
const STABLE: u8 = 5;

/// The interval between the checks of a writable pair, until it is stable and from then on.
const INTERVALS: [Span; 2] = [Span::from_millis(900), Span::from_millis(2_500)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It waits for an answer.
    Checking,
    Writable,
    /// It has timed out, or was pruned for a better pair.
    Idle,
    /// Its server has refused it.
    Failed,
}

pub struct Pair {
    pub local: Via,
    pub remote: SocketAddr,
    /// Its priority (RFC 8445, section 6.1.2.3), and then its generation.
    pub rank: (u64, u16),
    pub state: State,
    pub is_nominated: bool,
    /// The far agent has checked it since it was last checked.
    pub is_triggered: bool,
    pub checked: Option<Instant>,
    pub last_data: Option<Instant>,
    pub heard: Option<Instant>,
    made: Instant,
    checks: u8,
    answers: u8,
    /// How many checks are unanswered, and when the first of those was sent.
    unanswered: Option<(u8, Instant)>,
}

impl Pair {
    pub fn new(now: Instant, local: Via, remote: SocketAddr, rank: (u64, u16)) -> Self {
        Self {
            local,
            remote,
            rank,
            state: State::Checking,
            is_nominated: false,
            is_triggered: false,
            checked: None,
            last_data: None,
            heard: None,
            made: now,
            checks: 0,
            answers: 0,
            unanswered: None,
        }
    }

    pub fn generation(&self) -> u16 {
        self.rank.1
    }

    pub fn is_active(&self) -> bool {
        matches!(self.state, State::Checking | State::Writable)
    }

    /// Whether it is writable and receiving.
    pub fn is_strong(&self, now: Instant) -> bool {
        self.state == State::Writable && self.was_heard_within(now, RECEIVING[0])
    }

    /// Whether it has been silent for so long that any pair that is not is better.
    pub fn is_silent(&self, now: Instant) -> bool {
        !self.was_heard_within(now, RECEIVING[1])
    }

    pub fn is_new(&self) -> bool {
        self.is_active() && self.checks < FIRST_CHECKS
    }

    pub fn is_dead(&self, now: Instant) -> bool {
        self.heard.map_or(!self.is_active() && now >= self.made + DEAD[1], |heard| now >= heard + DEAD[0])
    }

    /// Whether its own interval has passed. That is shorter while its agent `is_weak`.
    pub fn is_due(&self, now: Instant, is_weak: bool) -> bool {
        let is_stable = !is_weak && self.answers >= STABLE && self.unanswered.is_none();
        self.state != State::Writable
            || self.is_new()
            || self.checked.is_none_or(|checked| now >= checked + INTERVALS[usize::from(is_stable)])
    }

    pub fn on_check_sent(&mut self, now: Instant) {
        let (count, since) = self.unanswered.unwrap_or((0, now));
        self.unanswered = Some((count.saturating_add(1), since));
        (self.checked, self.checks, self.is_triggered) = (Some(now), self.checks.saturating_add(1), false);
    }

    pub fn on_answer(&mut self, now: Instant) {
        (self.heard, self.answers, self.unanswered) = (Some(now), self.answers.saturating_add(1), None);
        if self.state != State::Failed {
            self.state = State::Writable;
        }
    }

    /// Draws the consequences of checks that have not been answered.
    pub fn review(&mut self, now: Instant) {
        let Some((count, since)) = self.unanswered.filter(|_| self.is_active()) else { return };
        if now >= since + TIMEOUT {
            self.state = State::Idle;
        } else if count >= UNWRITABLE.0 && now >= since + UNWRITABLE.1 {
            self.state = State::Checking;
        }
    }

    fn was_heard_within(&self, now: Instant, span: Span) -> bool {
        self.heard.is_some_and(|heard| now < heard + span)
    }
}
