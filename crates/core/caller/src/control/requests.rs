//! What call control asks of the mailbox: when it writes its record, stores fragments, and fetches.

use wire::{Instant, Span};

use super::closing::Closing;
use super::fragment::{Cursor, MessageId};
use super::sender::outgoing::Outgoing;
use super::sender::storing;
use super::slot::{self, Slot};
use super::store_client::record::{Goodbye, Record};
use super::{Control, Mailbox, Post};

/// How long the next write of the record waits for the app to deal with the message that the last one let through.
const WAIT_FOR_APP: Span = Span::from_millis(100);

impl Control {
    /// This party's record, if the mailbox is taken to hold one with this incarnation's stream.
    pub(super) fn own_record(&self) -> Option<&Record> {
        let is_ours = |it: &&Record| {
            it.mark == self.sender.outgoing.mark && Some(it.stream) == self.sender.outgoing.stream
        };
        self.store.recorder.stored.as_ref().filter(is_ours).filter(|_| self.is_live())
    }

    /// Whether the mailbox has gone back, and no longer names this incarnation. Another may be taking the messages, until
    /// this one has written the record again.
    pub(super) fn has_lost_record(&self) -> bool {
        self.store.keeps_record() && self.succession.was_recorded() && self.own_record().is_none()
    }

    /// The slot up to which the next message need not wait for the record.
    pub(super) fn recorded_slot(&self) -> Slot {
        self.own_record().map_or(0, |record| record.received.cursor.slot)
    }

    /// Whether the record names the last message that was dealt with, if it can be relied on for that.
    pub(super) fn is_cursor_recorded(&self) -> bool {
        let recorded = self.store.recorder.stored.as_ref().map(|record| record.received.cursor.last);
        !self.store.keeps_record() || recorded == Some(self.receiver.incoming.saved.cursor.last)
    }

    /// The number of the last message before `cursor`, if this state's lineage wrote it, and otherwise 0.
    fn own_seq(&self, Cursor { last: MessageId(mark, seq), .. }: Cursor) -> u64 {
        if self.succession.lineage.contains(&mark) { seq } else { 0 }
    }

    /// Whether there is a receipt that only the record can keep from a checkpoint that goes back. The receiver can't,
    /// since it may lose its state too.
    fn has_receipt_to_record(&self) -> bool {
        let recorded = self.own_record().map(|record| record.delivered.last);
        self.durable && self.store.keeps_record() && recorded != Some(self.sender.outgoing.receipt.last)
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
        let is_untold = self.own_seq(self.sender.outgoing.receipt) > self.sender.outgoing.told();
        is_untold && self.store.findings.closed_stream > self.sender.receipted_in && self.store.keeps_record()
    }

    /// See [`Record::is_reading`].
    fn is_reading(&self) -> bool {
        let is_ending = self.goodbyes.cause.is_some() || self.is_peer_closed() || self.peer_has_hung_up();
        // One that has left may have ended settled, and will take no message that comes since.
        let may_read = self.closing != Closing::Left || self.store.recorder.may_say_reading();
        is_ending && may_read && self.store.keeps_record() && self.receiver.incoming.is_reading()
    }

    /// Whether the record lacks something that another incarnation, of either party, could need.
    fn is_record_behind(&self) -> bool {
        let Some(record) = self.own_record() else { return true };
        let goodbye = self.own_goodbye(record.stream);
        let (recorded, delivered) = (record.delivered.slot, self.sender.outgoing.receipt.slot);
        let stored = slot::among(self.sender.outgoing.put_through, [record.stream, recorded]);
        let passes_stored = recorded < delivered.min(stored);
        // With no message in the stream, its beginning is its end, and takes no receipt to reach.
        let passes_end =
            goodbye.is_some_and(|it| it.after > record.stream.max(recorded) && it.after <= delivered);
        let stored = slot::among(
            self.receiver.collecting.highest.max(self.may_be_stored()),
            [self.receiver.incoming.saved.cursor.slot, record.received.cursor.slot],
        );
        // No echo may come once either party is leaving.
        let is_ending = self.is_peer_closed() || self.closing == Closing::WindingDown;
        let took_stored = record.received.cursor.last != self.receiver.incoming.saved.cursor.last
            && (goodbye.is_some()
                || is_ending && self.receiver.was_held_up
                || record.received.cursor.slot < stored);
        let said = |it: Goodbye| (it.after, it.farewell(), it.is_late, it.has_left);
        record.goodbye.map(said) != goodbye.map(said)
            || record.is_reading != self.is_reading()
            || passes_stored
            || passes_end
            || took_stored
            || record.received.cursor.gap != self.receiver.incoming.saved.cursor.gap
                && record.received.cursor.slot < self.receiver.incoming.saved.cursor.slot
            || self.former.owes_verdict
                && record.received.cursor.slot < self.receiver.incoming.saved.cursor.slot
            || self.has_receipt_to_record()
    }

    fn keep_record(&mut self, now: Instant, post: &mut Post) -> Instant {
        // A mailbox that has gone back gives versions out again, so a write from before a pause could replace a successor's.
        let is_unsure = self.succession.was_recorded() && self.receiver.collecting.may_be_replaced();
        if self.store.findings.is_ours_foreign || !self.succession.is_saved || is_unsure {
            return Instant::NEVER;
        }
        if let Some(until) = self.succession.awaits_word(now) {
            post.attachment.ask_for_rivals(now);
            return until;
        }
        if self.goodbyes.cause.is_some() {
            self.store.recorder.make_way_for_goodbye(now);
        }
        if self.store.recorder.is_idle() {
            if !self.is_record_behind() && now < self.renewal() {
                return self.renewal();
            }
            if now < self.sender.gathers_receipts_until() && self.own_record().is_some() {
                return self.sender.gathers_receipts_until();
            }
            // Or the message after that would wait for two writes.
            let until = self.store.findings.recorded_at + WAIT_FOR_APP;
            if self.receiver.was_held_up && !self.receiver.incoming.is_saved() && now < until {
                return until;
            }
            let stream = self.sender.outgoing.stream.filter(|_| self.is_live());
            let stream =
                stream.unwrap_or_else(|| self.succession.bid(now, self.store.recorder.has_predecessor()));
            let origin = self.succession.lineage[0];
            let earlier = self.store.recorder.stored.as_ref().map_or(0, |it| it.writer.extra_window);
            self.store.recorder.write(Record {
                stream,
                mark: self.sender.outgoing.mark,
                origin,
                replaced: self.store.recorder.stored.as_ref().map_or(Vec::new(), |it| it.replaced_by(origin)),
                is_stale: self.sender.outgoing.stale,
                is_reading: self.is_reading(),
                writer: self.succession.writer(earlier.max(self.receiver.window - 1)),
                goodbye: self.own_goodbye(stream),
                delivered: self.sender.outgoing.receipt,
                passed: self
                    .store
                    .recorder
                    .stored
                    .as_ref()
                    .map_or(Vec::new(), |it| it.passed_by(self.sender.outgoing.receipt.last)),
                received: self
                    .receiver
                    .incoming
                    .latest_saved(self.store.recorder.stored.as_ref().map(|it| &it.received)),
            });
        }
        self.store.recorder.send(
            now,
            self.receiver.collecting.highest.max(self.receiver.peer_stored) > 0,
            post,
        )
    }

    /// Whether fragments can go to the mailbox, and somebody may come for them.
    pub(super) fn may_store(&self) -> bool {
        self.own_record().is_some() && !self.receiver.incoming.is_closed() && !self.goodbyes.is_denied()
    }

    /// The number up to which every fragment is acknowledged or stored.
    pub(super) fn safe(&self) -> u64 {
        self.sender.outgoing.safe(self.own_record().map_or(Cursor::default(), |record| record.delivered))
    }

    /// Whether a sound mailbox has nothing of the other party, and nothing else shows that it has joined. No receipt can come yet.
    fn is_ringing(&self) -> bool {
        let findings = &self.store.findings;
        findings.is_peer_vacant && findings.is_replicated() && !self.peer.has_joined
    }

    /// Sends what is due to the mailbox, and returns when more will be.
    pub(super) fn use_mailbox(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        if self.store.mailbox == Mailbox::Absent {
            return Instant::NEVER;
        }
        let (mut deadline, is_ringing) = (Instant::NEVER, self.is_ringing());
        if let Some(stream) = self.sender.outgoing.stream.filter(|_| self.may_store()) {
            // What may be stored waits for the receiver's record, so a store that does not answer is not tried in haste.
            let Outgoing { checked, acked, written, .. } = self.sender.outgoing;
            let is_answering = checked > acked.seq || checked >= written.seq;
            let is_only_way = self.store.mailbox == Mailbox::Always || !present || is_ringing;
            if is_only_way || self.sender.direct.is_stalled() && is_answering {
                let only_retries = !is_only_way && self.sender.direct.is_receiver_recording(now);
                deadline = storing::put(now, &mut self.sender.outgoing, only_retries, post);
            }
            if self.safe() > self.sender.outgoing.acked.number {
                deadline = deadline.min(self.sender.fence.send(now, stream, self.safe(), post));
            }
        }
        // While the other party is away, the fence does the work of the check.
        let wants_proof = self.wants_proof(now) || self.lease.awaits_read();
        if self.store.keeps_record() && (present || self.sender.outgoing.has_untold() || wants_proof) {
            deadline = deadline.min(self.sender.check.send(now, &self.sender.outgoing, wants_proof, post));
        }
        if self.sender.outgoing.awaits_audit() {
            deadline = deadline.min(self.sender.audit.send(now, &self.sender.outgoing, post));
        }
        let is_closed = self.store.findings.is_ours_foreign && self.goodbyes.cause.is_some()
            || self.own_record().is_some_and(|record| record.goodbye.is_some());
        let is_done = self.store.findings.saw_empty_after_goodbye && self.receiver.incoming.is_closed();
        let insists = !is_done
            && (!present || self.receiver.incoming.stream() < self.receiver.incoming.latest)
            || is_closed && !self.store.findings.saw_empty_after_goodbye
            || self.closing == Closing::WindingDown && !self.store.findings.saw_empty_mailbox;
        // The other party waits for our record to name our stream, and a store that has gone back no longer does.
        let is_advised = self.receiver.incoming.lacks_offered() || self.is_peer_behind();
        self.receiver.collecting.set_ringing(now, is_ringing && self.closing == Closing::Open);
        deadline = deadline.min(self.keep_record(now, post));
        deadline.min(self.receiver.collecting.fetch(
            now,
            &self.receiver.incoming,
            (insists, is_advised),
            post,
        ))
    }

    /// Whether the mailbox can do no more for this party's messages and its goodbye.
    pub(super) fn has_stored_all(&self) -> bool {
        let withheld = if self.has_closed() { 0 } else { self.sender.outgoing.withheld() };
        let last = self.sender.outgoing.written.number - withheld;
        self.sender.fence.passed.max(self.sender.outgoing.acked.number) >= last
            && self.sender.outgoing.unrestored() == 0
            && !self.store.findings.may_lack_ours
            || self.store.findings.is_ours_foreign
            || self.is_peer_closed()
            || self.goodbyes.is_denied()
    }

    /// Whether there is no more to wait for from the mailbox, and the record says all that it should.
    pub(super) fn has_collected_all(&self) -> bool {
        let is_recorded = self.store.findings.is_ours_foreign
            || !self.is_record_behind() && !self.store.recorder.may_say_reading();
        let is_empty = if self.has_closed() {
            self.store.findings.saw_empty_after_goodbye && self.succession.rivals_lease.is_none()
        } else {
            self.store.findings.saw_empty_mailbox
        };
        is_recorded && (is_empty || self.has_given_up())
    }
}
