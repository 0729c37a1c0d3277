//! The notes that the two parties send each other: when one is due, what it says, and what is learned from it.

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use super::farewell::{Details, Farewell};
use super::fragment::{self, Note, Receipt};
use super::sender::outgoing::Outgoing;
use super::slot::{self, Slot};
use super::{AWAY, Cause, Control, HEARTBEAT, Mailbox, Post, WAIT_FOR_ANSWER};
use crate::backoff::Backoff;
use crate::event::Events;
use crate::seal::Seal;

/// The backoff between notes until the other party has echoed our salt.
const GREETING: [Span; 2] = [Span::from_millis(50), HEARTBEAT];

/// The same while the call rings. The other party will greet us when it joins.
const RINGING: [Span; 2] = [GREETING[0], Span::from_secs(8)];

/// The interval between notes to a party whose media does not come from its latest incarnation.
const CHALLENGE_EVERY: Span = Span::from_millis(200);

/// The least interval between receipts while the app works through a burst. Each covers all before it.
const RECEIPT_EVERY: Span = Span::from_millis(10);

/// What the other party's packets have shown of it.
#[derive(Default)]
pub struct Peer {
    /// It is taken to be there until then.
    pub present_until: Instant,
    /// A packet has come from it, or the call was admitted.
    pub has_joined: bool,
    /// See [`super::WAIT_FOR_ANSWER`].
    pub awaits_answer_until: Instant,
    /// Since when one of its incarnations has been heard without a break, and no other.
    pub alone_since: Instant,
    /// The latest of its streams that a note has come in, and the salt of that note.
    writer: Option<(Slot, u64)>,
    /// How far it had read, by its last note.
    reads: Option<Slot>,
    /// When this party was last paused or cut off, unless the other has [vouched](Vouching) for it since.
    pub unvouched_since: Option<Instant>,
}

/// How a party that was paused or cut off learns that it was not replaced, if the mailbox does not say. It follows a note
/// without fragments. Versions up to 0.2.0 neither write nor read it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouching {
    asks: bool,
    /// Its writer has been neither paused nor cut off since it read the records, so it would know of a later incarnation.
    vouches: bool,
}

/// The note that is due at once. Each kind does the work of those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owed {
    #[default]
    Nothing,
    /// The other party has asked for one. It asks for none in return, or the two would never stop.
    Answer,
    /// There is news.
    Note,
    /// Media has come from an unexpected incarnation, so it asks for an answer.
    Challenge,
}

/// When the next note is due.
#[derive(Default)]
pub struct Notes {
    owed: Owed,
    /// When anything was last sent to the other party.
    spoke: Instant,
    /// When a note was.
    noted: Instant,
    /// When a challenge was last owed.
    challenged: Instant,
    pub greeting: Backoff,
    /// The receipt that a note last repeated.
    echoed: fragment::Cursor,
    /// The other party has asked to be [vouched](Vouching) for.
    owes_vouching: bool,
}

impl Notes {
    pub fn owe(&mut self, kind: Owed) {
        self.owed = self.owed.max(kind);
    }

    pub fn owe_if(&mut self, is_due: bool, kind: Owed) {
        self.owe(if is_due { kind } else { Owed::Nothing });
    }
}

impl Control {
    /// Notes that media was sent to the other party, which counts as a heartbeat unless an answer is needed.
    pub fn spoke(&mut self, now: Instant) {
        if !self.awaits_answer() {
            self.notes.spoke = now;
        }
    }

    /// Whether messages wait for a note from the other party. While that sends media, it sends no note unasked.
    fn awaits_answer(&self) -> bool {
        let Outgoing { written, delivered, .. } = self.sender.outgoing;
        self.sender.outgoing.withheld() > 0
            || self.is_peer_behind()
            || written.number > delivered.number && self.doubted_since().is_some()
    }

    /// Since when this incarnation sends no message, because it may have been replaced.
    fn doubted_since(&self) -> Option<Instant> {
        self.peer.unvouched_since.filter(|_| self.receiver.collecting.may_be_replaced())
    }

    /// Takes a note that was `sent_at` this time as the other party's word that it knew of no later incarnation then.
    fn handle_word(
        &mut self,
        now: Instant,
        sent @ (sent_at, _): (Instant, bool),
        note: &Note,
        vouching: Vouching,
    ) {
        let stream = slot::stream_of(note.written);
        if stream > 0 && stream == self.receiver.incoming.latest && self.is_live() {
            if self.lease.end_deafness(now) {
                self.sender.check.hurry();
            }
            self.lease.handle_note(now, sent, stream, note.stored);
            self.peer.unvouched_since.take_if(|since| vouching.vouches && sent_at >= *since);
            self.notes.owes_vouching |= vouching.asks;
        }
    }

    /// Whether the other party has yet to come to our stream, and can do so only when it finds that in our record.
    pub(super) fn is_peer_behind(&self) -> bool {
        let Some((reads, stream)) = self.peer.reads.zip(self.sender.outgoing.stream) else { return false };
        reads < stream && !slot::is_first_after(reads, stream) && self.store.keeps_record()
    }

    /// Notes new media from the incarnation with this `salt`, or media that can't be opened. Parties that talk send no
    /// heartbeats, so any but the latest gets a note. That tells an earlier one that it is superseded, and the answer tells
    /// us of a later one.
    pub fn heard_media(&mut self, now: Instant, salt: Option<u64>) {
        let is_suspect = salt.is_none_or(|salt| {
            self.peer.writer.is_some_and(|it| it != (self.receiver.incoming.latest, salt))
        });
        if is_suspect && now >= self.notes.challenged + CHALLENGE_EVERY {
            (self.notes.challenged, self.deadline) = (now, now);
            self.notes.owe(Owed::Challenge);
        }
    }

    /// Handles a note, with when it was `sent` at the earliest, and whether it has come within the deadline for media.
    pub fn handle_note(
        &mut self,
        now: Instant,
        sent: (Instant, bool),
        plain: &[u8],
        seal: &mut Seal,
        events: &mut Events,
    ) {
        let Ok(note) = wire::decode::<Note>(plain) else { return };
        if note.written.max(note.receipt.latest) >= slot::LAST || !note.delivered.is_sane() {
            return;
        }
        seal.handle_echo(note.echo);
        self.notes.owe_if(!note.fragments.is_empty(), Owed::Note);
        self.notes.owe_if(note.wants_echo, Owed::Answer);
        self.deadline = now;
        self.succession.handle_word(note.receipt.latest, self.sender.outgoing.stream);
        if self.is_superseded() {
            return;
        }

        let (stream, handled) = (slot::stream_of(note.written), self.receiver.incoming.handled.cursor);
        self.meet_writer(now, note.written, seal);
        let trailer =
            note.fragments.is_empty().then(|| wire::decode::<(Note, Details, Vouching)>(plain).ok());
        self.handle_word(now, sent, &note, trailer.flatten().map(|it| it.2).unwrap_or_default());
        if Some(note.receipt.latest) == self.sender.outgoing.stream && stream > self.receiver.accepted_at {
            self.receiver.accepted_at = note.written;
        }
        let goodbye = note.fragments.last().filter(|it| it.role == fragment::Role::Goodbye);
        let details = || wire::decode::<(Note, Details)>(plain).map(|it| it.1).unwrap_or_default();
        let leaving = note.leaving.map(|refusal| Farewell::of(refusal, details()));
        let leaving = leaving.or(goodbye.map(|it| Farewell::decode(&it.text)));
        let speaks_for_party = self.speaks_for_party(now, stream, seal);
        if let Some(farewell) = leaving.filter(|_| speaks_for_party || note.delivered.closed) {
            self.receiver.incoming.expect(farewell);
        }
        self.receiver.incoming.adopt_echo(self.goodbyes.vet(note.delivered, leaving.is_some()), events);
        self.receiver.peer_stored = self.receiver.peer_stored.max(note.stored);
        if stream == self.receiver.incoming.latest {
            // An incarnation that has not taken over does not know what is stored.
            let stored = self.may_be_stored();
            self.receiver
                .incoming
                .window
                .iter_mut()
                .for_each(|it| it.handle_echo(note.delivered.slot, stored));
        }
        self.begin_latest(events);
        if leaving.is_none() && note.fragments.is_empty() {
            self.goodbyes.handle_open_stream(stream);
        }
        if stream == self.receiver.incoming.latest && stream > 0 {
            for fragment in note.fragments {
                if !self.is_sole_receiver() {
                    self.receiver.incoming.set_aside(stream, fragment);
                } else if self.receiver.incoming.handle_fragment(stream, fragment) {
                    self.receiver.collecting.handle_direct();
                }
            }
        } else {
            // The answer tells an incarnation that it is not the latest.
            self.notes.owe_if(stream > 0, Owed::Note);
        }

        let is_held_up = self.review_hold_up(now, handled);
        // All that is offered has come without the goodbye, which its writer can't save.
        let is_unsaved = !self.receiver.incoming.has_unread() && !self.receiver.incoming.is_closed();
        if let Some(farewell) =
            leaving.filter(|_| speaks_for_party && (stream == 0 || is_held_up || is_unsaved))
        {
            self.goodbyes.announce(stream, farewell.cause.refusal());
        }

        self.handle_noted_receipt(now, (stream, note.receipt), note.wants_echo, events);
        self.deliver(now, handled, events);
    }

    /// Whether the writer of `stream`, whose note has just come, may end the call. One that has no stream may have been
    /// replaced without knowing, so any other that is known must be away.
    fn speaks_for_party(&self, now: Instant, stream: Slot, seal: &Seal) -> bool {
        let latest = self.receiver.incoming.latest;
        match stream {
            0 => latest == 0 && !seal.has_met_several() || now >= self.peer.alone_since + AWAY,
            _ => stream == latest,
        }
    }

    /// Handles the receipt in a note of the other party's `stream`.
    fn handle_noted_receipt(
        &mut self,
        now: Instant,
        (stream, receipt): (Slot, Receipt),
        wants_echo: bool,
        events: &mut Events,
    ) {
        let Receipt { cursor, arrived, earlier, is_late, .. } = receipt;
        self.peer.reads = arrived.max(cursor.slot).into();
        if self.succession.has_forgotten(arrived) {
            self.report_old_state(now, events);
        }
        let before = self.sender.outgoing.delivered;
        self.handle_receipt(now, (stream, cursor), &[earlier], is_late, events);
        if self.sender.outgoing.delivered != before || wants_echo {
            self.sender.expect_receipts(now, arrived > cursor.slot && !wants_echo);
        }
        if let Some(arrived) = self.sender.outgoing.number_of(arrived) {
            self.sender.direct.handle_progress(
                now,
                &self.sender.outgoing,
                arrived,
                self.sender.outgoing.delivered != before,
            );
        }
        if wants_echo
            && arrived > cursor.slot
            && slot::stored(cursor.slot) <= self.sender.outgoing.put_through
        {
            self.sender.direct.handle_recording(now, cursor.slot);
        }
    }

    /// Whether the other party's messages wait for something, now that a note has come. They had been `handled` so far.
    fn review_hold_up(&mut self, now: Instant, handled: fragment::Cursor) -> bool {
        let awaits_record = self.receiver.was_held_up && slot::stored(handled.slot) <= self.may_be_stored();
        if !self.receiver.was_held_up || self.receiver.waiting.0 != handled {
            self.receiver.waiting = (handled, now);
        }
        // An echo that is this late waits for the sender's record.
        awaits_record
            || self.store.keeps_record()
                && self.receiver.incoming.awaits_echo()
                && now >= self.receiver.waiting.1 + HEARTBEAT
            || self.is_waiting_for_stream()
            || self.receiver.collecting.is_unchecked
            || self.receiver.incoming.lacks_offered()
    }

    /// Notes that the incarnation whose note was just opened has written up to `slot`.
    fn meet_writer(&mut self, now: Instant, slot: Slot, seal: &Seal) {
        self.meet_stream(now, slot);
        if slot::stream_of(slot) == self.receiver.incoming.latest && slot > 0 {
            self.peer.writer = seal.peer_salt().map(|salt| (self.receiver.incoming.latest, salt));
        }
    }

    /// The receipt that notes repeat. That lets the receiver go on, so a crash must not forget it.
    fn echo(&self) -> fragment::Cursor {
        let recorded = self.store.recorder.stored.as_ref().map(|record| record.delivered);
        if self.durable {
            // A late answer can make the record seem to have gone back, but the receiver has acted on the last echo.
            self.sender.lasting_receipt(recorded).max(self.notes.echoed)
        } else {
            self.sender.outgoing.receipt
        }
    }

    pub(super) fn send_notes(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        let limit = match self.store.mailbox {
            _ if !present || !self.is_live() || self.doubted_since().is_some() => 0,
            Mailbox::Always if self.may_store() => self.safe(),
            _ => self.sender.outgoing.released(),
        };
        let limit = limit.min(self.sender.direct.limit());
        while self.sender.direct.has_fragments(&self.sender.outgoing, limit) && post.opens_at(now) <= now {
            let fragments = self.sender.direct.take_fragments(now, &self.sender.outgoing, limit);
            self.send_note(now, fragments, post);
        }
        let next_note = |this: &Self, post: &Post| match post.seal.is_known() {
            true => this.notes.spoke + HEARTBEAT,
            false => this.notes.greeting.at,
        };
        let is_due =
            now >= next_note(self, post) || self.durable && self.echo().last != self.notes.echoed.last;
        self.notes.owe_if(is_due, Owed::Note);
        self.notes.owe_if(self.notes.owes_vouching, Owed::Answer);
        let gap = if self.receiver.incoming.has_backlog() { RECEIPT_EVERY } else { Span::ZERO };
        if self.notes.owed != Owed::Nothing && post.paces_until(now).max(self.notes.noted + gap) <= now {
            self.send_note(now, Vec::new(), post);
        }
        if self.sender.direct.has_fragments(&self.sender.outgoing, limit) {
            post.opens_at(now)
        } else if self.notes.owed != Owed::Nothing {
            post.opens_at(now).max(self.notes.noted + gap)
        } else {
            next_note(self, post)
        }
    }

    fn send_note(&mut self, now: Instant, fragments: Vec<fragment::MessageFragment>, post: &mut Post) {
        let Outgoing { written, saved, .. } = self.sender.outgoing;
        let is_lasting = saved == written.number || self.own_record().is_some_and(|it| it.goodbye.is_some());
        let mut note = Note {
            leaving: self
                .goodbyes
                .cause
                .map(Cause::refusal)
                .filter(|_| fragments.is_empty() && written.closed && is_lasting),
            echo: post.seal.peer_salt(),
            wants_echo: self.notes.owed == Owed::Challenge
                || !post.seal.is_known()
                || self.receiver.incoming.awaits_echo()
                    && (self.notes.owed == Owed::Note || !fragments.is_empty())
                || self.awaits_answer() && now >= self.notes.spoke + HEARTBEAT,
            written: self
                .sender
                .outgoing
                .stream
                .map_or(0, |stream| slot::at(stream, self.sender.outgoing.released())),
            delivered: self.echo(),
            receipt: self.receiver.incoming.receipt(self.goodbyes.is_late),
            reserved: false,
            fragments,
            stored: self.sender.outgoing.put_through,
            origin: self.succession.lineage[0] ^ self.sender.outgoing.mark,
        };
        self.notes.echoed = note.delivered;
        let is_shortened = note.shorten();
        let vouching = Vouching {
            asks: note.fragments.is_empty()
                && self.doubted_since().is_some_and(|since| now >= since + WAIT_FOR_ANSWER),
            vouches: note.fragments.is_empty()
                && std::mem::take(&mut self.notes.owes_vouching)
                && self.store.findings.is_read
                && !self.receiver.collecting.may_be_replaced(),
        };
        post.note(now, &note, note.leaving.and(self.farewell()).map(Farewell::details), vouching);
        if !post.seal.is_known() {
            self.notes
                .greeting
                .tried(now, if post.attachment.admission.is_waiting() { RINGING } else { GREETING });
        }
        (self.notes.spoke, self.notes.noted) = (now, now);
        self.notes.owed = if is_shortened { Owed::Note } else { Owed::Nothing };
    }
}
