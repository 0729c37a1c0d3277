//! When to fetch from the mailbox: on joining, while the other party is silent, and when a fragment is missing.

use wire::mail::Request;
use wire::{Instant, Span};

use super::incoming::Incoming;
use super::{MAIL_RETRY, Post};
use crate::backoff::Backoff;
use crate::event::{ControlError, Event, Events};

/// About how long a sender that is present takes to retransmit a missing fragment by itself.
const WAIT_FOR_RESEND: Span = Span::from_millis(800);

/// The fragments that answer one fetch arrive within about this of each other.
const BATCH: Span = Span::from_millis(40);

/// After this many replies without a fragment it is taken to be absent, so no later one was acknowledged. One reply is
/// not enough: it may have been sent before the fragment was stored.
const FRUITLESS_ANSWERS: u8 = 6;

/// Damaged replies before the owner is told. By then each of a cell's three copies has been tried.
const DAMAGED_ANSWERS: u8 = 3;

/// The receiver's state for fetching from the mailbox.
pub struct Collecting {
    /// A fetch from this slot must be answered, whatever else is known.
    owed: Option<u64>,
    /// Absent while there is no reason to fetch.
    timer: Option<Backoff>,
    unanswered: bool,
    fruitless: u8,
    turn: usize,
    /// Which of the store's copies is asked for.
    copy: u8,
    /// Consecutive replies in which the wanted fragment failed to decrypt.
    damaged: u8,
    /// The slot of a fragment that has expired, and that message's number.
    expired: Option<(u64, u64)>,
}

impl Collecting {
    pub fn new(incoming: &Incoming) -> Self {
        let owed = Some(incoming.wanted().last().unwrap_or(1));
        Self {
            owed,
            timer: None,
            unanswered: false,
            fruitless: 0,
            turn: 0,
            copy: 0,
            damaged: 0,
            expired: None,
        }
    }

    /// Requires a fetch from the slot `from`.
    pub fn owe(&mut self, from: u64) {
        (self.owed, self.timer) = (Some(from), None);
    }

    pub fn is_owing(&self) -> bool {
        self.owed.is_some()
    }

    /// Whether all that the mailbox is known to hold, and can be delivered, is here.
    pub fn is_caught_up(&self, incoming: &Incoming) -> bool {
        !self.is_owing() && (self.is_fruitless() || incoming.lacks_stored().is_none())
    }

    fn is_fruitless(&self) -> bool {
        self.fruitless >= FRUITLESS_ANSWERS
    }

    /// Whether a fragment expired before it was collected, and has not come from its sender since.
    pub fn has_missed(&self, incoming: &Incoming) -> bool {
        self.expired.is_some_and(|(at, _)| incoming.awaiting(at, false).is_some())
    }

    /// Resets the backoff and the failure counts, after progress or a reconnection.
    pub fn reset(&mut self) {
        (self.timer, self.unanswered, self.fruitless, self.damaged) = (None, false, 0, 0);
    }

    /// The mailbox has brought something new, so there may be more.
    pub fn handle_news(&mut self, now: Instant) {
        self.reset();
        self.timer = Some(Backoff::starting(now + BATCH));
    }

    /// Handles the end of the reply to a fetch. A fragment that was `found` is waited for, however often it is lost.
    pub fn handle_fetched(&mut self, now: Instant, from: u64, found: bool, incoming: &mut Incoming) {
        self.owed.take_if(|owed| *owed == from);
        let was_fruitless = std::mem::take(&mut self.unanswered) && !found;
        self.fruitless = self.fruitless.saturating_add(was_fruitless.into());
        if self.is_fruitless() && incoming.forsake() {
            self.handle_news(now);
        }
    }

    /// Handles a fragment in the slot `at` that failed to decrypt. If it is wanted, the next fetch goes to another
    /// proxy and another copy.
    pub fn handle_damage(&mut self, at: u64, incoming: &Incoming, events: &mut Events) {
        if incoming.lacks_stored() != Some(at) {
            return;
        }
        (self.copy, self.damaged) = (self.copy.wrapping_add(1), self.damaged.saturating_add(1));
        if self.damaged == DAMAGED_ANSWERS {
            let seq = incoming.awaiting(at, false);
            events.extend(seq.map(|seq| Event::ControlFailed(ControlError::Damaged { seq })));
        }
    }

    /// Handles the expiry of the fragment in the slot `at`. If it is awaited, the owner is told once.
    pub fn handle_expiry(&mut self, at: u64, present: bool, incoming: &mut Incoming, events: &mut Events) {
        incoming.handle_expiry(at);
        let Some(seq) = incoming.awaiting(at, present) else { return };
        if incoming.lacks_stored() == Some(at) {
            self.fruitless = FRUITLESS_ANSWERS;
        }
        if self.expired.replace((at, seq)).is_none_or(|(_, reported)| reported != seq) {
            events.push_back(Event::ControlFailed(ControlError::Expired { seq }));
        }
    }

    /// Fetches if there is reason to, and returns when to look again.
    pub fn fetch(&mut self, now: Instant, incoming: &Incoming, present: bool, post: &mut Post) -> Instant {
        let urgent = !present || !self.is_caught_up(incoming);
        if !urgent && !incoming.lacks_offered() {
            self.timer = None;
            return Instant::NEVER;
        }
        let timer =
            self.timer.get_or_insert(Backoff::starting(if urgent { now } else { now + WAIT_FOR_RESEND }));
        if timer.is_due(now) {
            self.turn += 1;
            let next = incoming.wanted().nth(self.turn % incoming.wanted().len().max(1));
            let from = self.owed.or(incoming.lacks_stored()).or(next).unwrap_or(1);
            post.mail(now, Request::Fetch { from, copy: self.copy }, self.unanswered || self.damaged > 0);
            timer.tried(now, MAIL_RETRY);
            self.unanswered = true;
        }
        timer.at
    }
}
