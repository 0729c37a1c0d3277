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
//! | a prompt note of the sender, which knows of no later one | none had been sent the message, and none could fetch it unless it was stored |
//!
//! A party with one incarnation must go on during an outage. So while the mailbox does not answer, and no relay has seen
//! another incarnation, a *witness* will do: any note of the sender. That is no proof, so the message is marked as a possible
//! repeat. The relays' word alone will not do, since a cut that hides the mailbox and the sender can hide a later incarnation
//! from them too.

use wire::{Instant, Span};

use super::sender::check::LEASE;
use super::slot::{self, Slot};
use super::{Control, Owed, Post};

/// A proof that was slow to come is still good for this long, or a distant party could take no message.
const SHORTEST: Span = Span::from_millis(100);

/// The mailbox is taken to be down when a read and its first retry have had no answer.
const SILENT_AFTER: Span = Span::from_secs(1);

/// The record is read this long after word of a rival, by when any write of that one has been taken or given up.
const CLEARED_AFTER: Span = Span::from_secs(4);

/// The interval between notes that ask the sender for a proof.
const ASK_EVERY: Span = Span::from_millis(250);

#[derive(Default)]
pub struct Lease {
    /// Until when the record's proof holds.
    by_record: Instant,
    /// The same for the sender's, and the first number in the mailbox that was beyond its earlier streams and all that it had stored.
    by_note: (Instant, u64),
    /// The same for a witness.
    by_witness: Instant,
    /// When the last note of the sender came.
    noted_at: Instant,
    /// Since when a read has been awaited, if none has been answered.
    unanswered_since: Option<Instant>,
    /// When to read the record, so that a rival that has gone without taking over stops no message in a later outage.
    clears_at: Option<Instant>,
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
            self.renewal.is_some_and(|[from, _]| now > from.max(self.noted_at + ASK_EVERY) + LEASE);
        self.unanswered_since.take_if(|_| was_deaf).is_some()
    }

    /// Handles a note of the latest `stream`, whose writer may have filled the numbers up to `stored`.
    pub fn handle_note(
        &mut self,
        now: Instant,
        (sent_at, is_prompt): (Instant, bool),
        stream: Slot,
        stored: u64,
    ) {
        let until = end_of_proof(now, sent_at);
        (self.by_witness, self.noted_at) = (self.by_witness.max(until), now);
        if is_prompt {
            self.by_note = self.by_note.max((until, stored.max(slot::stored(stream)).saturating_add(1)));
        }
    }

    /// Notes a relay's word of an incarnation that may be taking over.
    pub fn handle_rival(&mut self, now: Instant) {
        self.clears_at = Some(now + CLEARED_AFTER);
    }

    /// Whether such a read, or one that a message has waited for, is still unanswered. It is tried until it is, so that an outage ends.
    pub fn awaits_read(&self) -> bool {
        self.unanswered_since.is_some()
    }

    /// Whether the sender's notes are no proof for the message that ends in `slot`: they are late, or it may be stored.
    fn needs_read(&self, slot: Slot) -> bool {
        self.by_note.0 <= self.noted_at || self.may_be_stored(slot)
    }

    /// Whether no later incarnation can have had that message by `time`.
    fn proves(&self, slot: Slot, time: Instant) -> bool {
        time < self.by_record || time < self.by_note.0 && !self.may_be_stored(slot)
    }

    fn may_be_stored(&self, slot: Slot) -> bool {
        slot::stored(slot) < self.by_note.1
    }
}

impl Control {
    /// Whether the app may be given the oldest message that it has not handled. If that needs a proof, one is asked for.
    pub fn may_take(&mut self, now: Instant) -> bool {
        self.receiver.incoming.delay_repeats(now + LEASE);
        let Some((slot, due)) = self.receiver.incoming.next_to_take() else { return true };
        let must_wait = now < due || self.lacks_proof(now);
        if !must_wait && self.store.keeps_record() && !self.lease.proves(slot, now) {
            self.receiver.incoming.mark_next();
        }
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

    /// Whether the message that ends in `slot` may be taken at `time`.
    fn is_covered(&self, slot: Slot, time: Instant) -> bool {
        let Lease { by_witness, unanswered_since, .. } = self.lease;
        let is_mailbox_silent = unanswered_since.is_some_and(|since| time >= since + SILENT_AFTER);
        self.lease.proves(slot, time) || time < by_witness && is_mailbox_silent && !self.is_contested()
    }

    /// Whether a relay has seen an incarnation that may have taken over since the record was last read.
    pub(super) fn is_contested(&self) -> bool {
        self.succession.has_rival_since(self.lease.by_record)
    }

    fn lacks_proof(&self, time: Instant) -> bool {
        let next = self.receiver.incoming.next_to_take().filter(|_| self.store.keeps_record());
        next.is_some_and(|(slot, due)| !self.is_live() || !self.is_covered(slot, time.max(due)))
    }

    /// Whether proofs are kept up, and the last is running out.
    pub(super) fn wants_proof(&self, now: Instant) -> bool {
        self.lease.renewal.is_some_and(|[from, _]| now >= from)
            && (self.lacks_proof(now) || self.lacks_proof(now + ASK_EVERY))
    }

    /// Asks the relays for rivals, and the sender for a proof if it is `present`, when that is due. Returns when to look again.
    pub(super) fn renew_lease(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        if self.lease.clears_at.take_if(|at| now >= *at).is_some() && self.is_live() {
            self.lease.unanswered_since.get_or_insert(now);
        }
        let is_wanted = self.wants_proof(now);
        let Some(([from, mut next], (slot, due))) =
            self.lease.renewal.zip(self.receiver.incoming.next_to_take())
        else {
            return self.lease.clears_at.unwrap_or(Instant::NEVER);
        };
        if is_wanted && (self.lease.needs_read(slot) || !present) {
            self.lease.unanswered_since.get_or_insert(now);
        }
        if now >= next {
            next = now + ASK_EVERY;
            self.lease.renewal = Some([from, next]);
            self.notes.owe_if(is_wanted && present, Owed::Challenge);
            if is_wanted && self.lease.unanswered_since.is_some_and(|since| since < now) {
                post.attachment.ask_for_rivals(now);
            }
        }
        if now < due { due.min(next) } else { next }
    }
}
