//! An incarnation that no edge has accepted, and how it collects its party's mail if its token has expired.
//!
//! Such a run may collect, and finish what its party said in time. What was said from outside counts only once an edge has let
//! the party in.
//!
//! To collect is to take over, and it can't carry the call on. So it must not replace an incarnation that can. That one holds
//! its record as a lease: it writes it again for as long as mail waits.

use wire::{Instant, Span};

use super::store_client::record::Record;
use super::{Checkpoint, Closing, Control, Mailbox, MessageStreamId, Post, slot};
use crate::ending::LOST_AFTER;
use crate::event::{Event, Events};

/// The most that counts of the time between two answers. While the mailbox is down, nobody can collect from it.
const LONGEST_GAP: Span = Span::from_secs(3);

/// While mail waits, the live incarnation writes its record at least this often.
const RENEW_AFTER: Span = Span::from_secs(20);

/// What such an incarnation has said, and has seen of its party's record.
pub struct Outside {
    /// Its own mark, and [`Checkpoint::outsiders`].
    writers: Vec<MessageStreamId>,
    /// Its state has a goodbye, which was said in time.
    was_closed: bool,
    /// The party's goodbye was said from outside.
    pub has_hung_up: bool,
    /// The record's version, and when it was last read.
    last: Option<(Option<u64>, Instant)>,
    /// For how long it has been seen not to change.
    pub watched: Span,
    /// It has said that its writer is reading the last messages.
    has_seen_reader: bool,
}

impl Outside {
    pub fn new(checkpoint: &Checkpoint, mark: MessageStreamId) -> Self {
        Self {
            writers: [&checkpoint.outsiders[..], &[mark]].concat(),
            was_closed: checkpoint.sent.closed,
            has_hung_up: checkpoint.has_hung_up_outside,
            last: None,
            watched: Span::ZERO,
            has_seen_reader: false,
        }
    }

    /// Keeps a later run from taking what was said from outside for said in time.
    pub fn qualify(&self, checkpoint: &mut Checkpoint) {
        let has_written =
            |&mark: &MessageStreamId| checkpoint.sent.fragments.iter().any(|it| it.mark == mark);
        checkpoint.outsiders = self.writers.iter().copied().filter(has_written).collect();
        if self.has_hung_up {
            checkpoint.has_hung_up_outside = checkpoint.sent.closed && checkpoint.refusal.is_none();
            (checkpoint.sent.closed, checkpoint.refusal) = (false, None);
        }
    }

    pub fn handle_read(&mut self, now: Instant, version: Option<u64>, is_reading: bool) {
        self.has_seen_reader |= is_reading;
        if let Some((before, then)) = self.last.replace((version, now)) {
            let gap = (now - then).min(LONGEST_GAP);
            self.watched = if version == before { self.watched + gap } else { Span::ZERO };
        }
    }
}

impl Control {
    pub fn is_outside(&self) -> bool {
        self.outside.is_some()
    }

    /// Whether it only finishes a goodbye that was said in time.
    pub fn was_closed_in_time(&self) -> bool {
        self.outside.as_ref().is_some_and(|it| it.was_closed)
    }

    /// Begins to take part, since an edge has accepted the token, or else `only_by_ticket`.
    pub fn let_in(&mut self, now: Instant, only_by_ticket: bool, events: &mut Events) {
        if let Some(outside) = self.outside.take() {
            self.on_trial = only_by_ticket.then_some(outside);
            let is_news = !std::mem::replace(&mut self.was_let_in, true);
            events.extend(
                (self.durable && (is_news || self.sender.outgoing.written.number > 0)).then_some(Event::Save),
            );
            self.deadline = now;
            self.receiver.collecting.owe();
        }
    }

    /// Puts an incarnation that is on trial outside again, if the first `record` shows that the call goes on from a later
    /// state. It could send no message, and its party could not join again without that state.
    pub(super) fn end_trial(&mut self, record: &Record) {
        let is_old = record.goodbye.is_none()
            && !self.succession.lineage.contains(&record.mark)
            && self.succession.is_outdated_by(record, false);
        self.outside = self.outside.take().or(self.on_trial.take().filter(|_| is_old));
    }

    /// Reads the mailbox, and returns when to do so again.
    pub(super) fn look_in_mailbox(&mut self, now: Instant, post: &mut Post) -> Instant {
        if self.store.mailbox == Mailbox::Absent {
            return Instant::NEVER;
        }
        self.receiver.collecting.fetch(now, &self.receiver.incoming, (true, false), post)
    }

    /// Whether this incarnation is to take over and collect. Absent until that is known.
    pub fn may_collect(&self) -> Option<bool> {
        let outside = self.outside.as_ref()?;
        if !self.store.findings.is_read {
            return (self.store.mailbox == Mailbox::Absent).then_some(false);
        }
        let record = self.store.recorder.stored.as_ref();
        let has_joined = record.is_some() || self.was_let_in || self.succession.inherited > 0;
        let is_successor = record.is_none_or(|it| self.succession.has_latest_state_of(it));
        let is_over = self.is_peer_closed()
            || record.is_some_and(|it| it.goodbye.is_some())
            || is_successor && outside.was_closed;
        let has_mail = self.receiver.incoming.has_unread()
            || self.receiver.collecting.is_behind(&self.receiver.incoming)
            || record.is_some_and(|it| it.is_reading);
        if !has_joined || is_over && (is_successor || !outside.has_seen_reader) {
            return Some(has_joined);
        } else if !has_mail {
            return Some(false);
        }
        // An incarnation that has not renewed its record for this long has lost the call.
        (is_successor || outside.watched > LOST_AFTER + LONGEST_GAP).then_some(true)
    }

    /// Takes part, without what was said from outside.
    pub fn collect_only(&mut self, now: Instant, events: &mut Events) {
        let Some(outside) = self.outside.take() else { return };
        self.goodbyes.unheard_hang_up = None;
        if outside.has_hung_up {
            self.goodbyes.cause =
                self.store.recorder.stored.as_ref().and_then(|it| Some(it.goodbye?.cause()));
            self.closing = Closing::WindingDown;
        }
        self.restart_outgoing(now, |writer| !outside.writers.contains(&writer), events);
        self.receiver.collecting.owe();
    }

    /// When the record must be written again, so that no such incarnation takes this one for gone.
    pub(super) fn renewal(&self) -> Instant {
        let recorded = self.store.recorder.stored.as_ref().map_or(0, |it| it.received.cursor.slot);
        let has_mail = slot::stored(recorded)
            < self.receiver.collecting.highest.max(self.receiver.peer_stored)
            || self.store.recorder.may_say_reading();
        if has_mail { self.store.findings.recorded_at + RENEW_AFTER } else { Instant::NEVER }
    }
}
