//! The lease under which the app is given a message. It fences an incarnation that was replaced without knowing.
//!
//! Two incarnations may both hold a message, and only the later one knows that. So the earlier one's copy must come first:
//!
//! - A message is taken only within [`LEASE`] of a time at which no later incarnation can have had it.
//! - A message that may be a repeat waits for [`LEASE`] after it has come.
//!
//! | proof | it shows that when it was sent |
//! |---|---|
//! | a read or a write of the record, which names this incarnation | no later one had taken over |
//! | a note of the sender, which knows of no later one | none had been sent the message, and none could fetch it unless it was stored |
//!
//! If the mailbox does not answer, a note counts for a stored message too. Or a party with one incarnation would have none of
//! those during an outage.

use wire::{Instant, Span};

use super::sender::check::LEASE;
use super::slot::{self, Slot};
use super::{Control, Owed};

/// A proof that was slow to come is still good for this long, or a distant party could take no message.
const SHORTEST: Span = Span::from_millis(100);

/// The mailbox is taken to be down when a read and its first retry have had no answer.
const SILENT_AFTER: Span = Span::from_secs(1);

/// The interval between notes that ask the sender for a proof.
const ASK_EVERY: Span = Span::from_millis(250);

#[derive(Default)]
pub struct Lease {
    /// Until when the record's proof holds.
    by_record: Instant,
    /// The same for the sender's, and the first number in the mailbox that was beyond its earlier streams and all that it had stored.
    by_note: (Instant, u64),
    /// Since when a stored message has waited for a read, if none has been answered.
    unanswered_since: Option<Instant>,
    /// Present once the app was refused a message: from when proofs are kept up, and when the sender is next asked for one.
    /// They are kept up until it takes that, however seldom it asks.
    renewal: Option<[Instant; 2]>,
}

fn end_of_proof(now: Instant, sent_at: Instant) -> Instant {
    (sent_at + LEASE).max(now + SHORTEST)
}

impl Lease {
    /// Notes that the record has named this incarnation since a request was `sent_at` this time.
    pub fn handle_record(&mut self, now: Instant, sent_at: Instant) {
        (self.by_record, self.unanswered_since) = (self.by_record.max(end_of_proof(now, sent_at)), None);
    }

    /// Notes that the sender is heard, and returns whether it had been asked in vain. The mailbox's answers may then have gone
    /// to another incarnation too, so its silence is timed afresh.
    pub fn end_deafness(&mut self, now: Instant) -> bool {
        let was_deaf =
            self.renewal.is_some_and(|[from, _]| now > (from + LEASE).max(self.by_note.0 + ASK_EVERY));
        self.unanswered_since.take_if(|_| was_deaf).is_some()
    }

    /// Handles a note of the latest `stream`, whose writer may have filled the numbers up to `stored`.
    pub fn handle_note(&mut self, now: Instant, sent_at: Instant, stream: Slot, stored: u64) {
        self.by_note = self
            .by_note
            .max((end_of_proof(now, sent_at), stored.max(slot::stored(stream)).saturating_add(1)));
    }

    fn may_be_stored(&self, slot: Slot) -> bool {
        slot::stored(slot) < self.by_note.1
    }

    /// Whether the message that ends in `slot` may be taken at `time`.
    fn covers(&self, slot: Slot, time: Instant) -> bool {
        let is_mailbox_silent = self.unanswered_since.is_some_and(|since| time >= since + SILENT_AFTER);
        time < self.by_record || time < self.by_note.0 && (!self.may_be_stored(slot) || is_mailbox_silent)
    }
}

impl Control {
    /// Whether the app may be given the oldest message that it has not handled. If that needs a proof, one is asked for.
    pub fn may_take(&mut self, now: Instant) -> bool {
        self.receiver.incoming.delay_repeats(now + LEASE);
        let Some((_, due)) = self.receiver.incoming.next_to_take() else { return true };
        let must_wait = now < due || self.lacks_proof(now);
        if must_wait && self.lease.renewal.is_none() {
            // A proof that is asked for sooner would be too old.
            (self.lease.renewal, self.deadline) = (Some([now + (due - now) / 2; 2]), now);
        }
        !must_wait
    }

    /// Notes that the app has taken that message.
    pub fn taken(&mut self) {
        self.lease.renewal = None;
    }

    fn lacks_proof(&self, time: Instant) -> bool {
        let next = self.receiver.incoming.next_to_take().filter(|_| self.store.keeps_record());
        next.is_some_and(|(slot, due)| !self.is_live() || !self.lease.covers(slot, time.max(due)))
    }

    /// Whether proofs are kept up, and the last is running out.
    pub(super) fn wants_proof(&self, now: Instant) -> bool {
        self.lease.renewal.is_some_and(|[from, _]| now >= from)
            && (self.lacks_proof(now) || self.lacks_proof(now + ASK_EVERY))
    }

    /// Asks the sender for a proof, if it is `present` and that is due. Returns when to look again.
    pub(super) fn renew_lease(&mut self, now: Instant, present: bool) -> Instant {
        let is_wanted = self.wants_proof(now);
        let Some(([from, mut next], (slot, due))) =
            self.lease.renewal.zip(self.receiver.incoming.next_to_take())
        else {
            return Instant::NEVER;
        };
        if is_wanted && self.lease.may_be_stored(slot) {
            self.lease.unanswered_since.get_or_insert(now);
        }
        if now >= next {
            next = now + ASK_EVERY;
            self.lease.renewal = Some([from, next]);
            self.notes.owe_if(is_wanted && present, Owed::Challenge);
        }
        if now < due { due.min(next) } else { next }
    }
}
