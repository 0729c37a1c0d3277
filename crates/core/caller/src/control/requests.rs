//! What call control asks of the mailbox: when it writes its record, stores fragments, and fetches.

use wire::{Instant, Span};

use super::closing::Stage;
use super::fragment::{Cursor, MessageId};
use super::outgoing::Outgoing;
use super::record::{Goodbye, Record};
use super::slot::{self, Slot};
use super::{Control, Mailbox, Post, storing};

/// How long the next write of the record waits for the app to deal with the message that the last one let through.
const WAIT_FOR_APP: Span = Span::from_millis(100);

impl Control {
    /// This party's record, if the mailbox is taken to hold one with this incarnation's stream.
    pub(super) fn own_record(&self) -> Option<&Record> {
        let is_ours = |it: &&Record| it.mark == self.outgoing.mark && Some(it.stream) == self.outgoing.stream;
        self.recorder.stored.as_ref().filter(is_ours).filter(|_| self.is_live())
    }

    /// Whether the mailbox has gone back, and no longer names this incarnation. Another may be taking the messages, until
    /// this one has written the record again.
    pub(super) fn has_lost_record(&self) -> bool {
        self.keeps_record() && self.succession.was_recorded() && self.own_record().is_none()
    }

    /// The slot up to which the next message need not wait for the record.
    pub(super) fn recorded_slot(&self) -> Slot {
        self.own_record().map_or(0, |record| record.received.cursor.slot)
    }

    /// Whether the record names the last message that was dealt with, if it can be relied on for that.
    pub(super) fn is_cursor_recorded(&self) -> bool {
        let recorded = self.recorder.stored.as_ref().map(|record| record.received.cursor.last);
        !self.keeps_record() || recorded == Some(self.incoming.saved.cursor.last)
    }

    /// The number of the last message before `cursor`, if this state's lineage wrote it, and otherwise 0.
    fn own_seq(&self, Cursor { last: MessageId(mark, seq), .. }: Cursor) -> u64 {
        if self.succession.lineage.contains(&mark) { seq } else { 0 }
    }

    /// Whether there is a receipt that only the record can keep from a checkpoint that goes back. The receiver can't,
    /// since it may lose its state too.
    fn has_receipt_to_record(&self) -> bool {
        let recorded = self.own_record().map(|record| record.delivered.last);
        self.durable && self.keeps_record() && recorded != Some(self.outgoing.receipt.last)
    }

    /// The last message whose acknowledgement need not wait for the record to have its receipt.
    pub(super) fn recorded_receipt(&self) -> u64 {
        if !self.has_receipt_to_record() {
            return u64::MAX;
        }
        self.own_record().map_or(0, |record| self.own_seq(record.delivered))
    }

    /// Whether the furthest receipt is only from an incarnation that was replaced by one which has hung up. That one may
    /// have ended settled before the message came, so the app is told of no more acknowledgements until it gives one too.
    pub(super) fn may_be_after_the_end(&self) -> bool {
        let is_untold = self.own_seq(self.outgoing.receipt) > self.outgoing.told();
        is_untold && self.findings.closed_stream > self.receipted_in && self.keeps_record()
    }

    /// See [`Record::is_reading`].
    fn is_reading(&self) -> bool {
        let is_ending = self.closing.cause.is_some() || self.is_peer_closed() || self.peer_has_hung_up();
        // One that has left may have ended settled, and will take no message that comes since.
        let may_read = self.closing.stage != Stage::Left || self.recorder.may_say_reading();
        is_ending && may_read && self.keeps_record() && self.incoming.is_reading()
    }

    /// Whether the record lacks something that another incarnation, of either party, could need.
    fn is_record_behind(&self) -> bool {
        let Some(record) = self.own_record() else { return true };
        let goodbye = self.own_goodbye(record.stream);
        let (recorded, delivered) = (record.delivered.slot, self.outgoing.receipt.slot);
        let stored = slot::among(self.outgoing.put_through, [record.stream, recorded]);
        let passes_stored = recorded < delivered.min(stored);
        // With no message in the stream, its beginning is its end, and takes no receipt to reach.
        let passes_end =
            goodbye.is_some_and(|it| it.after > record.stream.max(recorded) && it.after <= delivered);
        let stored = slot::among(
            self.collecting.highest.max(self.may_be_stored()),
            [self.incoming.saved.cursor.slot, record.received.cursor.slot],
        );
        // No echo may come once either party is leaving.
        let is_ending = self.is_peer_closed() || self.closing.stage == Stage::WindingDown;
        let took_stored = record.received.cursor.last != self.incoming.saved.cursor.last
            && (goodbye.is_some() || is_ending && self.was_held_up || record.received.cursor.slot < stored);
        let said = |it: Goodbye| (it.after, it.cause(), it.is_late);
        record.goodbye.map(said) != goodbye.map(said)
            || record.is_reading != self.is_reading()
            || passes_stored
            || passes_end
            || took_stored
            || self.former.owes_verdict && record.received.cursor.slot < self.incoming.saved.cursor.slot
            || self.has_receipt_to_record()
    }

    fn keep_record(&mut self, now: Instant, post: &mut Post) -> Instant {
        if self.findings.is_ours_foreign || !self.succession.is_saved {
            return Instant::NEVER;
        }
        if self.closing.cause.is_some() {
            self.recorder.make_way_for_goodbye(now);
        }
        if self.recorder.is_idle() {
            if !self.is_record_behind() && now < self.renewal() {
                return self.renewal();
            }
            // Or the message after that would wait for two writes.
            let until = self.findings.recorded_at + WAIT_FOR_APP;
            if self.was_held_up && !self.incoming.is_saved() && now < until {
                return until;
            }
            let stream = self.outgoing.stream.filter(|_| self.is_live());
            let stream = stream.unwrap_or_else(|| self.succession.bid(self.recorder.has_predecessor()));
            let origin = self.succession.lineage[0];
            self.recorder.write(Record {
                stream,
                mark: self.outgoing.mark,
                origin,
                replaced: self.recorder.stored.as_ref().map_or(Vec::new(), |it| it.replaced_by(origin)),
                is_stale: self.outgoing.stale,
                is_reading: self.is_reading(),
                goodbye: self.own_goodbye(stream),
                delivered: self.outgoing.receipt,
                passed: self
                    .recorder
                    .stored
                    .as_ref()
                    .map_or(Vec::new(), |it| it.passed_by(self.outgoing.receipt.last)),
                received: self.incoming.latest_saved(self.recorder.stored.as_ref().map(|it| &it.received)),
            });
        }
        self.recorder.send(now, post)
    }

    /// Whether this party can keep a record. Messages need one, to be neither repeated nor overtaken.
    pub(super) fn keeps_record(&self) -> bool {
        self.mailbox != Mailbox::Absent && !self.findings.is_ours_foreign
    }

    /// Whether fragments can go to the mailbox, and somebody may come for them.
    pub(super) fn may_store(&self) -> bool {
        self.own_record().is_some() && !self.incoming.is_closed() && !self.closing.is_denied()
    }

    /// The number up to which every fragment is acknowledged or stored.
    pub(super) fn safe(&self) -> u64 {
        self.outgoing.safe(self.own_record().map_or(Cursor::default(), |record| record.delivered))
    }

    /// Sends what is due to the mailbox, and returns when more will be.
    pub(super) fn use_mailbox(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        if self.mailbox == Mailbox::Absent {
            return Instant::NEVER;
        }
        let mut deadline = Instant::NEVER;
        if let Some(stream) = self.outgoing.stream.filter(|_| self.may_store()) {
            // What may be stored waits for the receiver's record, so a store that does not answer is not tried in haste.
            let Outgoing { checked, acked, written, .. } = self.outgoing;
            let is_answering = checked > acked.seq || checked >= written.seq;
            let is_only_way = self.mailbox == Mailbox::Always || !present;
            if is_only_way || self.direct.is_stalled() && is_answering {
                let only_retries = !is_only_way && self.direct.is_receiver_recording(now);
                deadline = storing::put(now, &mut self.outgoing, only_retries, post);
            }
            if self.safe() > self.outgoing.acked.number {
                deadline = deadline.min(self.fence.send(now, stream, self.safe(), post));
            }
        }
        // While the other party is away, the fence does the work of the check.
        if self.keeps_record() && (present || self.outgoing.has_untold()) {
            deadline = deadline.min(self.check.send(now, &self.outgoing, post));
        }
        if self.outgoing.awaits_audit() {
            deadline = deadline.min(self.audit.send(now, &self.outgoing, post));
        }
        let is_closed = self.findings.is_ours_foreign && self.closing.cause.is_some()
            || self.own_record().is_some_and(|record| record.goodbye.is_some());
        let is_done = self.findings.is_drained && self.incoming.is_closed();
        let insists = !is_done && (!present || self.incoming.stream() < self.incoming.latest)
            || is_closed && !self.findings.is_drained
            || self.closing.stage == Stage::WindingDown && !self.findings.is_dry;
        // The other party waits for our record to name our stream, and a store that has gone back no longer does.
        let is_advised = self.incoming.lacks_offered() || self.is_peer_behind();
        deadline = deadline.min(self.keep_record(now, post));
        deadline.min(self.collecting.fetch(now, &self.incoming, (insists, is_advised), post))
    }

    /// Whether the mailbox can do no more for this party's messages and its goodbye.
    pub(super) fn has_stored_all(&self) -> bool {
        let withheld = if self.has_closed() { 0 } else { self.outgoing.withheld() };
        let last = self.outgoing.written.number - withheld;
        self.fence.passed.max(self.outgoing.acked.number) >= last
            && self.outgoing.unrestored() == 0
            && !self.findings.may_lack_ours
            || self.findings.is_ours_foreign
            || self.is_peer_closed()
            || self.closing.is_denied()
    }

    /// Whether there is no more to wait for from the mailbox, and the record says all that it should.
    pub(super) fn has_collected_all(&self) -> bool {
        let is_recorded =
            self.findings.is_ours_foreign || !self.is_record_behind() && !self.recorder.may_say_reading();
        let is_empty = if self.has_closed() { self.findings.is_drained } else { self.findings.is_dry };
        is_recorded && (is_empty || self.has_given_up())
    }
}
