//! When to fetch from the mailbox: on joining and leaving, while the other party is silent, and when a fragment is missing.

use wire::mail::Request;
use wire::{Instant, Span};

use super::incoming::Incoming;
use crate::backoff::Backoff;
use crate::control::slot::{self, Slot};
use crate::control::{MAIL_RETRY, Post};
use crate::event::{ControlError, Event, Events};

/// About how long a sender that is present takes to retransmit a missing fragment by itself.
const WAIT_FOR_RESEND: Span = Span::from_millis(800);

/// The polling interval doubles up to this until the other party has joined. It sends packets when it does, so the mailbox is
/// only the last resort.
const RINGING_POLL: Span = Span::from_secs(5);

/// The fragments that answer one fetch arrive within about this of each other.
const BATCH: Span = Span::from_millis(40);

/// Damaged replies before the owner is told. By then each of a cell's three copies has been tried.
const DAMAGED_ANSWERS: u8 = 3;

/// The read of the record that follows a pause or a cut, in which this incarnation may have been replaced.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Recheck {
    #[default]
    NotNeeded,
    /// No fetch has left since then, so any answer is from before.
    Due,
    Sent,
}

/// A fragment that expired in the mailbox, by its slot.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Expiry {
    #[default]
    Absent,
    /// Its sender may yet send it directly.
    Found(Slot),
    /// The owner has been told.
    Reported(Slot),
}

/// The receiver's state for fetching from the mailbox.
#[derive(Default)]
pub struct Collecting {
    /// A fetch must be answered, whatever else is known.
    owes_fetch: bool,
    /// Absent while there is no reason to fetch.
    timer: Option<Backoff>,
    /// The timer was set for a reason that can wait.
    is_patient: bool,
    unanswered: bool,
    /// The only reason to fetch is that the other party has yet to join.
    is_ringing: bool,
    /// Which of the store's copies is asked for.
    copy: u8,
    /// When it was first asked for.
    copy_since: Option<Instant>,
    /// Consecutive replies in which the wanted fragment failed to decrypt.
    damaged: u8,
    /// The highest number that the other party is known to have filled in the mailbox.
    pub highest: u64,
    /// The highest number that has come from there.
    furthest: u64,
    /// The slot that was last found to hold nothing, and the highest number at that time.
    empty_at: (Slot, u64),
    expiry: Expiry,
    /// The number of the last fragment that the owner was told has expired.
    reported: u64,
    /// When a fetch last showed this incarnation to be the live one.
    checked: Option<Instant>,
    /// Messages wait for a fetch to show that: they have come from the mailbox, or after a pause.
    pub is_unchecked: bool,
    recheck: Recheck,
}

impl Collecting {
    /// Requires a new fetch to show that this incarnation is still the live one.
    pub fn recheck(&mut self) {
        self.recheck = Recheck::Due;
        self.owe();
    }

    /// Whether that fetch has yet to be answered. This party's own messages wait for it.
    pub fn may_be_replaced(&self) -> bool {
        self.recheck != Recheck::NotNeeded
    }

    /// Requires a fetch, as soon as the backoff allows.
    pub fn owe(&mut self) {
        self.owes_fetch = true;
    }

    /// Notes whether the other party has yet to join. Any other reason to fetch does not wait for so slow a poll.
    pub fn set_ringing(&mut self, now: Instant, is_ringing: bool) {
        let is_ringing = is_ringing && !self.owes_fetch && !self.is_unchecked;
        if std::mem::replace(&mut self.is_ringing, is_ringing) && !is_ringing {
            self.timer.take_if(|timer| timer.at > now + MAIL_RETRY[1]);
        }
    }

    /// Whether the mailbox may hold the next fragment.
    pub fn is_behind(&self, incoming: &Incoming) -> bool {
        self.highest >= slot::stored(incoming.wanted()) && self.empty_at != (incoming.wanted(), self.highest)
    }

    /// Whether a fragment expired before it was collected, and has not come from its sender since.
    pub fn has_missed(&self, incoming: &Incoming) -> bool {
        matches!(self.expiry, Expiry::Found(at) | Expiry::Reported(at) if at == incoming.wanted())
    }

    /// Resets the backoff and the failure counts, after progress or a reconnection.
    pub fn reset(&mut self) {
        (self.timer, self.unanswered, self.damaged) = (None, false, 0);
    }

    /// The next fragment has come directly, so the wait for a missing one starts again.
    pub fn handle_direct(&mut self) {
        if self.is_patient {
            self.reset();
        }
    }

    /// The mailbox has brought something new, so there may be more.
    pub fn handle_news(&mut self, now: Instant) {
        self.reset();
        (self.timer, self.is_patient) = (Some(Backoff::starting(now + BATCH)), false);
    }

    /// Whether to fetch beyond the next fragment. A stream is finished only once its messages have been dealt with, and
    /// the later ones may begin with many copies of those. So they are fetched meanwhile.
    fn reads_ahead(&self, incoming: &Incoming) -> bool {
        let is_ahead = (slot::stored(incoming.wanted())..self.highest).contains(&self.furthest);
        is_ahead && incoming.stream() < incoming.latest && incoming.has_unread()
    }

    /// Notes the `number` of a fragment that came from the mailbox.
    pub fn handle_number(&mut self, now: Instant, number: u64, incoming: &Incoming) {
        if number > self.furthest {
            self.furthest = number;
            if self.reads_ahead(incoming) {
                self.handle_news(now);
            }
        }
    }

    /// Notes that a fragment came from the mailbox. The end of its answer may have overtaken it.
    pub fn handle_fragment(&mut self, now: Instant) {
        self.is_unchecked |= self.checked.is_none_or(|checked| now - checked > BATCH * 5);
    }

    /// Handles the end of the answer to a fetch. If it `is_unclear` about who is live, it counts as no check.
    pub fn handle_fetched(&mut self, now: Instant, highest: u64, is_unclear: bool, incoming: &Incoming) {
        self.unanswered = false;
        if is_unclear {
            self.owe();
        } else if self.recheck != Recheck::Due {
            (self.owes_fetch, self.is_unchecked) = (false, false);
            (self.recheck, self.checked) = (Recheck::NotNeeded, Some(now));
        }
        if highest > self.highest {
            self.highest = highest;
            if self.is_behind(incoming) {
                self.handle_news(now);
            }
        }
    }

    /// Notes that the slot `at` is empty, in an answer with this `highest` number.
    pub fn handle_empty(&mut self, at: Slot, highest: u64) {
        self.empty_at = (at, highest);
    }

    /// Handles a fragment with the number `at` that failed to decrypt. If it is wanted, the next fetch goes to another
    /// copy. Returns the error, once all have been tried.
    pub fn handle_damage(&mut self, at: u64, incoming: &Incoming) -> Option<Event> {
        if slot::stored(incoming.wanted()) != at {
            return None;
        }
        (self.copy, self.damaged) = (self.copy.wrapping_add(1), self.damaged.saturating_add(1));
        self.copy_since = None;
        let error = ControlError::Damaged { seq: incoming.next_seq() };
        (self.damaged == DAMAGED_ANSWERS).then_some(Event::ControlFailed(error))
    }

    /// For how long the present copy has been asked for.
    pub fn time_on_copy(&self, now: Instant) -> Span {
        now - self.copy_since.unwrap_or(now)
    }

    /// Whether the owner has been told that no copy of the next fragment opens.
    pub fn is_damaged(&self) -> bool {
        self.damaged >= DAMAGED_ANSWERS
    }

    /// Handles the expiry of the next fragment. The owner is told once, unless the sender `will_resend` it.
    pub fn handle_expiry(&mut self, will_resend: bool, incoming: &Incoming, events: &mut Events) {
        if self.has_given_up(incoming) {
            return;
        }
        self.expiry = Expiry::Found(incoming.wanted());
        if !will_resend {
            self.expiry = Expiry::Reported(incoming.wanted());
            self.report_expiry(incoming.wanted(), incoming.next_seq(), events);
        }
    }

    /// Tells the owner, once, that the message `seq` has lost its fragment in the slot `at`.
    pub fn report_expiry(&mut self, at: Slot, seq: u64, events: &mut Events) {
        if slot::stored(at) > self.reported {
            self.reported = slot::stored(at);
            events.push_back(Event::ControlFailed(ControlError::Expired { seq }));
        }
    }

    /// Whether the owner has been told that the next fragment is gone.
    pub fn has_given_up(&self, incoming: &Incoming) -> bool {
        self.expiry == Expiry::Reported(incoming.wanted())
    }

    /// Fetches if the owner `insists` or there is another reason to, or after a while if that `is_advised`. Returns when
    /// to look again.
    pub fn fetch(
        &mut self,
        now: Instant,
        incoming: &Incoming,
        (insists, is_advised): (bool, bool),
        post: &mut Post,
    ) -> Instant {
        let is_urgent = insists || self.owes_fetch || self.is_unchecked || self.is_behind(incoming);
        if !is_urgent && !is_advised {
            self.timer = None;
            return Instant::NEVER;
        }
        if std::mem::replace(&mut self.is_patient, !is_urgent) && is_urgent {
            self.timer.take_if(|timer| !timer.was_tried());
        }
        let from =
            if self.reads_ahead(incoming) { self.furthest + 1 } else { slot::stored(incoming.wanted()) };
        let timer =
            self.timer.get_or_insert(Backoff::starting(if is_urgent { now } else { now + WAIT_FOR_RESEND }));
        if timer.is_due(now) {
            let fetch = Request::Fetch { from, copy: self.copy };
            self.copy_since.get_or_insert(now);
            // Each proxy counts the copies from its own nearest, so all are asked for at one before the next is tried.
            let has_tried_all = self.damaged >= DAMAGED_ANSWERS && self.copy.is_multiple_of(DAMAGED_ANSWERS);
            let [first, longest] = post.mail(now, fetch, self.unanswered || has_tried_all);
            let is_slow = self.is_ringing && !self.unanswered;
            timer.tried(now, [first, if is_slow { longest.max(RINGING_POLL) } else { longest }]);
            self.unanswered = true;
            if self.recheck == Recheck::Due {
                self.recheck = Recheck::Sent;
            }
        }
        timer.at
    }
}
