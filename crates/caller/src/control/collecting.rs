//! When to look in the mailbox: on joining, while the other party is silent, and when a letter is missing.

use wire::mail::Request;
use wire::{Instant, Span};

use super::incoming::Incoming;
use super::{MAIL_RETRY, Post};
use crate::backoff::Backoff;
use crate::event::{ControlError, Event, Events};

/// A sender that is present resends a missing letter by itself, in about this long.
const WAIT_FOR_RESEND: Span = Span::from_millis(800);

/// The letters that answer one fetch arrive within about this of each other.
const BATCH: Span = Span::from_millis(40);

/// A letter that this many answers have not brought is not there, so none after it was acknowledged.
/// One answer is not enough, since the letter and the end of the answer travel separately.
const FRUITLESS_ANSWERS: u8 = 6;

/// The receiver's dealings with the mailbox.
pub struct Collecting {
    /// The highest number that the other party is known to have stored.
    highest: u64,
    /// A fetch from this number must be answered, whatever else is known.
    owed: Option<u64>,
    /// Absent while there is no reason to fetch.
    timer: Option<Backoff>,
    unanswered: bool,
    fruitless: u8,
    turn: usize,
    reported: Option<u64>,
}

impl Collecting {
    pub fn new(incoming: &Incoming) -> Self {
        let owed = Some(incoming.wanted().last().unwrap_or(1));
        Self { highest: 0, owed, timer: None, unanswered: false, fruitless: 0, turn: 0, reported: None }
    }

    /// Sees to it that there is a fetch from `number`.
    pub fn owe(&mut self, number: u64) {
        (self.owed, self.timer) = (Some(number), None);
    }

    /// Whether all that the mailbox is known to hold, and can be delivered, is here.
    pub fn is_caught_up(&self, incoming: &Incoming) -> bool {
        self.owed.is_none() && (!incoming.lacks_stored(self.highest) || self.fruitless >= FRUITLESS_ANSWERS)
    }

    /// Forgets the pauses so far, since things have changed for the better.
    pub fn reset(&mut self) {
        (self.timer, self.unanswered, self.fruitless) = (None, false, 0);
    }

    /// The mailbox has brought something new, so there may be more.
    pub fn handle_news(&mut self, now: Instant) {
        self.reset();
        self.timer = Some(Backoff::starting(now + BATCH));
    }

    pub fn handle_highest(&mut self, now: Instant, highest: u64, incoming: &Incoming) {
        if highest > self.highest {
            self.highest = highest;
            if incoming.lacks_stored(highest) {
                self.handle_news(now);
            }
        }
    }

    /// Takes in the end of the answer to a fetch.
    pub fn handle_fetched(&mut self, from: u64) {
        self.owed.take_if(|owed| *owed == from);
        self.fruitless = self.fruitless.saturating_add(std::mem::take(&mut self.unanswered).into());
    }

    /// Tells the owner, once, that the message `seq` will not come from the mailbox.
    pub fn handle_expiry(&mut self, seq: u64, events: &mut Events) {
        self.fruitless = FRUITLESS_ANSWERS;
        if self.reported.replace(seq) != Some(seq) {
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
            post.mail(now, Request::Fetch { from: self.owed.or(next).unwrap_or(1) }, self.unanswered);
            timer.tried(now, MAIL_RETRY);
            self.unanswered = true;
        }
        timer.at
    }
}
