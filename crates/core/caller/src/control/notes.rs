//! The notes that the two parties send each other: when one is due, what it says, and what is learned from it.

use wire::{Instant, Span};

use super::fragment::{self, Note, Receipt};
use super::incoming::Progress;
use super::outgoing::Outgoing;
use super::slot::{self, Slot};
use super::{Cause, Control, HEARTBEAT, Mailbox, Post};
use crate::event::Events;
use crate::seal::Seal;

/// The backoff between notes until the other party has echoed our salt.
const GREETING: [Span; 2] = [Span::from_millis(50), HEARTBEAT];

/// The same while the call rings. The other party will greet us when it joins.
const RINGING: [Span; 2] = [GREETING[0], Span::from_secs(8)];

/// The interval between notes to a party whose media does not come from its latest incarnation.
const CHALLENGE_EVERY: Span = Span::from_millis(200);

impl Control {
    /// Notes that media was sent to the other party, which counts as a heartbeat unless an answer is needed.
    pub fn spoke(&mut self, now: Instant) {
        if !self.awaits_answer() {
            self.spoke = now;
        }
    }

    /// Whether messages wait for a note from the other party. While that sends media, it sends no note unasked.
    fn awaits_answer(&self) -> bool {
        self.outgoing.withheld() > 0 || self.is_peer_behind()
    }

    /// Whether the other party has yet to come to our stream, and can do so only when it finds that in our record.
    pub(super) fn is_peer_behind(&self) -> bool {
        let Some((reads, stream)) = self.peer_reads.zip(self.outgoing.stream) else { return false };
        reads < stream && !slot::is_first_after(reads, stream) && self.keeps_record()
    }

    /// Notes new media from the incarnation with this `salt`, or media that can't be opened. Parties that talk send no
    /// heartbeats, so any but the latest gets a note. That tells an earlier one that it is superseded, and the answer tells
    /// us of a later one.
    pub fn heard_media(&mut self, now: Instant, salt: Option<u64>) {
        let is_suspect =
            salt.is_none_or(|salt| self.peer_writer.is_some_and(|it| it != (self.incoming.latest, salt)));
        if is_suspect && now >= self.challenged + CHALLENGE_EVERY {
            (self.challenged, self.owes_challenge) = (now, true);
            self.owe_note(now);
        }
    }

    pub fn handle_note(&mut self, now: Instant, plain: &[u8], seal: &mut Seal, events: &mut Events) {
        let Ok(note) = wire::decode::<Note>(plain) else { return };
        if note.written.max(note.receipt.latest) >= slot::LAST || !note.delivered.is_sane() {
            return;
        }
        seal.handle_echo(note.echo);
        self.owes_note |= !note.fragments.is_empty();
        self.owes_answer |= note.wants_echo;
        self.deadline = now;
        self.succession.handle_word(note.receipt.latest, self.outgoing.stream);
        if self.is_superseded() {
            return;
        }

        let (stream, handled) = (slot::stream_of(note.written), self.incoming.handled.cursor);
        self.meet_writer(now, note.written, seal);
        if Some(note.receipt.latest) == self.outgoing.stream {
            self.accepted_in = self.accepted_in.max(stream);
        }
        self.incoming.adopt(&Progress { cursor: note.delivered, earlier: Vec::new() }, events);
        self.peer_stored = self.peer_stored.max(note.stored);
        if stream == self.incoming.latest {
            // An incarnation that has not taken over does not know what is stored.
            self.incoming.echoed(note.delivered.slot, self.may_be_stored());
        }
        self.begin_latest(events);
        let goodbye = note.fragments.last().filter(|it| it.role == fragment::Role::Goodbye);
        let leaving = note.leaving.or(goodbye.map(|it| wire::decode(&it.text).ok()));
        if leaving.is_none() && note.fragments.is_empty() {
            self.closing.handle_open_stream(stream);
        }
        if stream == self.incoming.latest && stream > 0 {
            for fragment in note.fragments {
                if !self.is_sole_receiver() {
                    self.incoming.set_aside(stream, fragment);
                } else if self.incoming.handle_fragment(stream, fragment) {
                    self.collecting.handle_direct();
                }
            }
        } else {
            // The answer tells an incarnation that it is not the latest.
            self.owes_note |= stream > 0;
        }

        let is_held_up = self.review_hold_up(now, handled);
        let is_told = stream == 0 || stream == self.incoming.latest && is_held_up;
        if let Some(refusal) = leaving.filter(|_| is_told) {
            self.closing.announce(stream, refusal);
        }

        self.peer_reads = note.receipt.arrived.max(note.receipt.cursor.slot).into();
        if self.succession.has_forgotten(note.receipt.arrived) {
            self.report_old_state(now, events);
        }
        let before = self.outgoing.delivered;
        let Receipt { cursor, arrived, earlier, is_late, .. } = note.receipt;
        self.handle_receipt(now, (stream, cursor), &[earlier], is_late, events);
        if let Some(arrived) = self.outgoing.number_of(note.receipt.arrived) {
            self.direct.handle_progress(now, &self.outgoing, arrived, self.outgoing.delivered != before);
        }
        if note.wants_echo && arrived > cursor.slot && slot::stored(cursor.slot) <= self.outgoing.put_through
        {
            self.direct.handle_recording(now, cursor.slot);
        }
        self.deliver(now, handled, events);
    }

    /// Whether the other party's messages wait for something, now that a note has come. They had been `handled` so far.
    fn review_hold_up(&mut self, now: Instant, handled: fragment::Cursor) -> bool {
        let awaits_record = self.was_held_up && slot::stored(handled.slot) <= self.may_be_stored();
        if !self.was_held_up || self.waiting.0 != handled {
            self.waiting = (handled, now);
        }
        // An echo that is this late waits for the sender's record.
        awaits_record
            || self.keeps_record() && self.incoming.awaits_echo() && now >= self.waiting.1 + HEARTBEAT
            || self.is_waiting_for_stream()
            || self.collecting.is_unchecked
            || self.incoming.lacks_offered()
    }

    /// Notes that the incarnation whose note was just opened has written up to `slot`.
    fn meet_writer(&mut self, now: Instant, slot: Slot, seal: &Seal) {
        self.meet_stream(now, slot);
        if slot::stream_of(slot) == self.incoming.latest && slot > 0 {
            self.peer_writer = seal.peer_salt().map(|salt| (self.incoming.latest, salt));
        }
    }

    /// The receipt that notes repeat. That lets the receiver go on, so a crash must not forget it.
    fn echo(&self) -> fragment::Cursor {
        let recorded = self.recorder.stored.as_ref().map(|record| record.delivered);
        // A message of an earlier stream may be stored again in this one, and be fetched with only the record to go by.
        let is_ours = self.outgoing.number_of(self.saved_receipt.slot).is_some();
        // A copy of the state may hold both that message and the next, and only the record outlasts both parties' disks.
        let is_enough = is_ours && self.saved_receipt.last == self.outgoing.last_alone;
        let kept = recorded.max(is_enough.then_some(self.saved_receipt)).unwrap_or_default();
        let latest = self.outgoing.receipt;
        if self.durable && kept.last != latest.last { kept } else { latest }
    }

    pub(super) fn send_notes(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        let limit = match self.mailbox {
            _ if !present || !self.is_live() || self.collecting.is_in_doubt => 0,
            Mailbox::Always if self.may_store() => self.safe(),
            _ => self.outgoing.released(),
        };
        let limit = limit.min(self.direct.limit());
        while self.direct.has_fragments(&self.outgoing, limit) && post.opens_at(now) <= now {
            let fragments = self.direct.take_fragments(now, &self.outgoing, limit);
            self.send_note(now, fragments, post);
        }
        let next_note = |this: &Self, post: &Post| match post.seal.is_known() {
            true => this.spoke + HEARTBEAT,
            false => this.greeting.at,
        };
        self.owes_note |= now >= next_note(self, post) || self.durable && self.echo().last != self.echoed;
        if (self.owes_note || self.owes_answer) && post.paces_until(now) <= now {
            self.send_note(now, Vec::new(), post);
        }
        let waiting = self.owes_note || self.owes_answer || self.direct.has_fragments(&self.outgoing, limit);
        if waiting { post.opens_at(now) } else { next_note(self, post) }
    }

    fn send_note(&mut self, now: Instant, fragments: Vec<fragment::MessageFragment>, post: &mut Post) {
        let Outgoing { written, saved, .. } = self.outgoing;
        let mut note = Note {
            leaving: self
                .closing
                .cause
                .map(Cause::refusal)
                .filter(|_| fragments.is_empty() && written.closed && saved == written.number),
            echo: post.seal.peer_salt(),
            wants_echo: std::mem::take(&mut self.owes_challenge)
                || !post.seal.is_known()
                || self.incoming.awaits_echo() && (self.owes_note || !fragments.is_empty())
                || self.awaits_answer() && now >= self.spoke + HEARTBEAT,
            written: self.outgoing.stream.map_or(0, |stream| slot::at(stream, self.outgoing.released())),
            delivered: self.echo(),
            receipt: self.incoming.receipt(self.closing.is_late),
            reserved: false,
            fragments,
            stored: self.outgoing.put_through,
            origin: self.succession.lineage[0] ^ self.outgoing.mark,
        };
        let is_shortened = note.shorten();
        post.note(now, &note);
        if !post.seal.is_known() {
            self.greeting.tried(now, if post.attachment.admission.is_waiting() { RINGING } else { GREETING });
        }
        (self.spoke, self.echoed) = (now, note.delivered.last);
        (self.owes_note, self.owes_answer) = (is_shortened, false);
    }
}
