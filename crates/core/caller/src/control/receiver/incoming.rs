//! The receiver of call control: delivers each of the other party's messages exactly once, and in order.
//!
//! It reads one stream at a time. It is for its owner to say when a stream is finished.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use wire::Instant;
use wire::access::Refusal;

use super::window::Window;
use crate::control::cursor::Position;
use crate::control::farewell::{Cause, Farewell};
use crate::control::former;
use crate::control::fragment::{Cursor, MessageFragment, MessageId, MessageStreamId, Receipt, Role};
use crate::control::sender::outgoing::WINDOW_FRAGMENTS;
use crate::control::slot::{self, Slot};
use crate::event::{ControlError, Event, Events};

/// Fragments that may wait for the owner, and as many that wait for a gap. More are dropped, to be sent or fetched again.
const HELD_FRAGMENTS: u64 = 2 * WINDOW_FRAGMENTS;

/// For how many earlier incarnations of the sender the last message is remembered.
pub const MARKS_KEPT: usize = 16;

/// A cursor, and what is needed to recognize a message that comes again in a later stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub cursor: Cursor,
    /// The last message of each incarnation before that of `cursor.last`, the latest last.
    pub earlier: Vec<MessageId>,
}

impl From<Cursor> for Progress {
    fn from(cursor: Cursor) -> Self {
        Self { cursor, ..Self::default() }
    }
}

impl Progress {
    /// Closes the gap, if the message that comes next is sure to be the first that was missing. The streams up to
    /// `counted_through` number their messages as one.
    fn fill_gap(&mut self, MessageId(mark, seq): MessageId, counted_through: Slot) {
        let (is_writers_next, last) = (seq == self.last_by(mark) + 1, self.cursor.last);
        self.cursor.gap.take_if(|gap| {
            let is_next =
                is_writers_next || seq == last.1 + 1 && slot::stream_of(gap.slot) <= counted_through;
            gap.last == last && is_next && (mark == last.0 || slot::is_mark(slot::writer(gap.slot), mark))
        });
    }

    fn marks(&self) -> impl Iterator<Item = MessageId> {
        self.earlier.iter().copied().chain([self.cursor.last]).filter(|id| id.1 > 0)
    }

    /// The number of the last message that was handed over, among those that the incarnation `mark` wrote.
    pub fn last_by(&self, mark: MessageStreamId) -> u64 {
        self.marks().filter(|id| id.0 == mark).map(|id| id.1).max().unwrap_or(0)
    }

    /// Records a message as the last that was handed over, and returns false if it had been already.
    fn add(&mut self, id: MessageId) -> bool {
        if id.1 <= self.last_by(id.0) {
            return false;
        }
        self.earlier.push(std::mem::replace(&mut self.cursor.last, id));
        self.earlier.retain(|it| it.0 != id.0 && it.1 > 0);
        self.earlier.drain(..self.earlier.len().saturating_sub(MARKS_KEPT));
        true
    }

    /// Records a message that was handed over before the last, which stays the last.
    fn add_earlier(&mut self, id: MessageId) {
        if id.1 > self.last_by(id.0) {
            self.earlier.retain(|it| it.0 != id.0);
            self.earlier.push(id);
            self.earlier.drain(..self.earlier.len().saturating_sub(MARKS_KEPT));
        }
    }

    /// Adds what `other` knows.
    fn merge(&mut self, other: &Self) {
        if other.cursor.slot >= self.cursor.slot {
            let MessageId(mark, seq) = other.cursor.last;
            let is_ahead = seq > self.last_by(mark);
            for id in other.marks() {
                if is_ahead || id.0 == self.cursor.last.0 {
                    self.add(id);
                } else {
                    self.add_earlier(id);
                }
            }
        } else if other.marks().any(|id| id.1 > self.last_by(id.0)) {
            let later = std::mem::replace(self, other.clone());
            self.merge(&later);
        }
        (self.cursor.slot, self.cursor.gap) =
            (self.cursor.slot, self.cursor.gap).max((other.cursor.slot, other.cursor.gap));
        self.cursor.closed |= other.cursor.closed;
    }
}

/// An event that the owner has yet to deal with.
struct Unhandled {
    mark: MessageStreamId,
    is_message: bool,
    /// The slot of its last fragment.
    end: Slot,
    may_be_repeat: bool,
    /// When it may be taken at the earliest, once that is settled.
    due: Option<Instant>,
    fragments: u64,
    /// How far the receiver will then have come.
    then: Progress,
}

pub struct Incoming {
    /// The latest stream that the other party is known to have begun.
    pub latest: Slot,
    /// The last slot that it says it has written.
    offered: Slot,
    /// Fragments after `read`, by slot.
    held: BTreeMap<Slot, MessageFragment>,
    /// Every fragment from `read` to this slot has arrived.
    arrived: Slot,
    /// Messages up to here have been turned into events.
    read: Progress,
    /// Messages up to here have been handled by the owner.
    pub handled: Progress,
    /// Messages up to here are recorded as handled: on disk, if the owner has one.
    pub saved: Progress,
    /// Absent if the owner does not confirm events.
    unhandled: Option<VecDeque<Unhandled>>,
    unhandled_fragments: u64,
    /// Absent if the owner does not confirm events.
    pub window: Option<Window>,
    /// Fragments from notes, with their streams, while an earlier incarnation may still be given them.
    early: Vec<(Slot, MessageFragment)>,
    /// The messages that the sender's records have named as dealt with. `read` may have no room for them.
    recalled: Vec<MessageId>,
    /// The owner has been told that messages were already delivered.
    has_skipped: bool,
    /// What the goodbye gave as the reason.
    pub refusal: Option<Refusal>,
    /// The goodbye, if it answers this party's own.
    pub answer: Option<Farewell>,
    /// The message that it has named as the last.
    pub expected: MessageId,
    /// Its turn has come. The cursor is closed only once the owner is told, which it is not while messages are missing.
    has_read_goodbye: bool,
    /// The highest number that the mailbox may have acknowledged. No other message follows [`Event::PeerHungUp`].
    pub acknowledged_through: u64,
    /// Up to this stream, the sender's record has shown that it never lost its state.
    pub counted_through: Slot,
    /// The mailbox may have lost what it had acknowledged, which leaves no gap to see.
    pub may_have_lost: bool,
}

impl Incoming {
    pub fn new(saved: Progress, confirms: bool, durable: bool) -> Self {
        Self {
            window: confirms.then(Window::default),
            early: Vec::new(),
            recalled: Vec::new(),
            latest: slot::stream_of(saved.cursor.slot),
            offered: 0,
            held: BTreeMap::new(),
            arrived: saved.cursor.slot,
            read: saved.clone(),
            handled: saved.clone(),
            saved,
            unhandled: (confirms || durable).then(VecDeque::new),
            unhandled_fragments: 0,
            has_skipped: false,
            refusal: None,
            answer: None,
            expected: MessageId::default(),
            has_read_goodbye: false,
            acknowledged_through: 0,
            counted_through: 0,
            may_have_lost: false,
        }
    }

    /// The stream that is being read.
    pub fn stream(&self) -> Slot {
        slot::stream_of(self.read.cursor.slot)
    }

    /// The slot of the next fragment.
    pub fn wanted(&self) -> Slot {
        self.arrived + 1
    }

    /// The number of the next message, unless its sender has restarted without its state.
    pub fn next_seq(&self) -> u64 {
        self.read.cursor.last.1 + 1
    }

    /// Whether this message is known to have been handed over.
    fn has_had(&self, MessageId(mark, seq): MessageId) -> bool {
        seq <= self.read.last_by(mark) || self.recalled.iter().any(|it| it.0 == mark && it.1 >= seq)
    }

    /// Notes that the other party has written up to `slot`.
    pub fn handle_offer(&mut self, slot: Slot) {
        self.offered = self.offered.max(slot);
        self.latest = self.latest.max(slot::stream_of(slot));
    }

    /// Whether a fragment that the sender has offered is missing.
    pub fn lacks_offered(&self) -> bool {
        self.offered > self.arrived
    }

    /// Skips what another incarnation of this party has dealt with.
    pub fn adopt(&mut self, progress: &Progress, events: &mut Events) {
        let before = self.read.cursor;
        self.read.merge(progress);
        let Cursor { closed, last, .. } = self.read.cursor;
        // Two incarnations may each have gone on from the same message, and then nothing says which did so first.
        let is_later = last.0 == slot::writer(progress.cursor.slot)
            || last.0 == before.last.0
            || progress.last_by(before.last.0) >= before.last.1;
        if last != before.last && (!std::mem::replace(&mut self.has_skipped, true) || is_later) {
            events.push_back(Event::ControlFailed(ControlError::AlreadyDelivered { seq: last.1 }));
        }
        if self.read.cursor != before {
            self.moved((closed && !before.closed).then_some(Event::PeerHungUp), 0, events);
        }
    }

    /// The same, by the sender's word alone, which a later incarnation may not get.
    pub fn adopt_echo(&mut self, cursor: Cursor, events: &mut Events) {
        let before = self.read.cursor.last;
        self.adopt(&cursor.into(), events);
        if let Some(window) = self.window.as_mut().filter(|_| self.read.cursor.last != before) {
            window.adopt(cursor.slot);
        }
    }

    /// Notes messages that were dealt with before the last one, so that they are known if a later stream has them again.
    pub fn recall(&mut self, passed: &[MessageId]) {
        self.recalled.retain(|id| !passed.contains(id));
        self.recalled.extend(passed);
        self.recalled.drain(..self.recalled.len().saturating_sub(2 * MARKS_KEPT));
        for &id in passed.iter().rev() {
            let Progress { cursor, earlier, .. } = &mut self.read;
            if let Some(known) = earlier.iter_mut().find(|it| it.0 == id.0) {
                known.1 = known.1.max(id.1);
            } else if id.0 != cursor.last.0 && earlier.len() < MARKS_KEPT {
                earlier.insert(0, id);
            }
        }
    }

    /// Goes on to a later `stream`. Those before it must hold nothing more that was acknowledged.
    pub fn begin(&mut self, stream: Slot, events: &mut Events) {
        if stream > self.read.cursor.slot {
            self.read.cursor.slot = stream;
            self.moved(None, 0, events);
        }
    }

    /// Notes that the next fragment has expired, and that its stream is to be left.
    pub fn note_gap(&mut self) {
        self.read.cursor.gap = self.open_gap().or(Some(self.read.cursor.position()));
    }

    /// See [`Cursor::gap`].
    pub fn open_gap(&self) -> Option<Position> {
        self.read.cursor.gap
    }

    /// Notes what the other party's goodbye says, though its turn may not have come.
    pub fn expect(&mut self, farewell: Farewell) {
        self.refusal = self.refusal.or(farewell.cause.refusal());
        self.answer = self.answer.or((farewell.cause == Cause::PeerHungUp).then_some(farewell));
        self.expect_message(farewell.last);
    }

    /// Notes a message that comes before the goodbye. An incarnation without state may hang up again, and not know of it.
    pub fn expect_message(&mut self, last: MessageId) {
        if self.has_had(self.expected) {
            self.expected = last;
        }
    }

    /// Handles a recorded goodbye that comes `after` this slot, if all up to there has been read.
    pub fn close(&mut self, after: Slot, farewell: Farewell, events: &mut Events) {
        // A mailbox that has gone back gives out turns again, so a later stream can have the lower slots.
        let is_due = self.stream() == slot::stream_of(after) && self.read.cursor.slot >= after;
        if is_due && let Some(event) = self.read_goodbye(farewell) {
            self.moved(Some(event), 0, events);
        }
    }

    /// Takes the goodbye that ends the stream that is being read. Returns the event, if every message has come before it.
    fn read_goodbye(&mut self, farewell: Farewell) -> Option<Event> {
        self.expect(farewell);
        self.has_read_goodbye = true;
        // The writer of a later stream may not have known of this goodbye.
        let is_whole = self.stream() == self.latest
            && self.has_had(self.expected)
            && self.open_gap().is_none()
            && !self.may_have_lost;
        (is_whole && !std::mem::replace(&mut self.read.cursor.closed, true)).then_some(Event::PeerHungUp)
    }

    /// Handles a fragment of `stream` from a note or the mailbox, and returns whether it was the next in order.
    pub fn handle_fragment(&mut self, stream: Slot, fragment: MessageFragment) -> bool {
        if fragment.number >= slot::STREAM_SLOTS
            || fragment.number == 0
            || fragment.seq >= slot::LAST_STORED
            || stream >= slot::LAST
        {
            return false;
        }
        let at = slot::at(stream, fragment.number);
        let is_next = at == self.wanted();
        let waiting = match is_next {
            true => self.unhandled_fragments + (self.arrived - self.read.cursor.slot) as u64,
            false => self.held.len() as u64,
        };
        if at <= self.arrived || waiting >= HELD_FRAGMENTS {
            return false;
        }
        self.held.insert(at, fragment);
        self.join_up();
        is_next
    }

    fn join_up(&mut self) {
        while self.held.contains_key(&self.wanted()) {
            self.arrived += 1;
        }
    }

    /// Keeps a fragment aside until [`Self::take_early`].
    pub fn set_aside(&mut self, stream: Slot, fragment: MessageFragment) {
        if self.early.len() < WINDOW_FRAGMENTS as usize {
            self.early.push((stream, fragment));
        }
    }

    /// Those of an earlier stream are dropped, since only its writer knew which of them had been delivered.
    pub fn take_early(&mut self) {
        let latest = self.latest;
        for (stream, fragment) in std::mem::take(&mut self.early).into_iter().filter(|it| it.0 == latest) {
            self.handle_fragment(stream, fragment);
        }
    }

    /// The last fragment of the next message or goodbye, if all of it has arrived.
    fn next_whole(&self) -> Option<(&Slot, &MessageFragment)> {
        let (end, last) = self.held.range(..=self.arrived).find(|(_, it)| it.role != Role::Continues)?;
        // In the former version's stream, one incarnation's fragments may follow another's in the middle of a message.
        let is_one_writer = || {
            self.held.values().next().is_some_and(|it| former::begins_message(it, self.read.cursor.last))
                && self.held.range(..=end).all(|(_, it)| it.mark == last.mark)
        };
        (!former::contains(*end) || is_one_writer()).then_some((end, last))
    }

    /// Whether the next message has arrived and can't be handed over, so that nothing after it in its stream ever will be.
    pub fn is_barred(&self) -> bool {
        !self.has_unread() && self.held.range(..=self.arrived).any(|(_, it)| it.role != Role::Continues)
    }

    pub fn has_unread(&self) -> bool {
        self.next_whole().is_some()
    }

    /// Whether a message has come that is not yet dealt with and saved.
    pub fn is_reading(&self) -> bool {
        self.read.cursor.last != self.saved.cursor.last
            || self.next_whole().is_some_and(|(_, it)| it.role == Role::Completes)
    }

    /// Whether the next message waits only for word that an earlier one's receipt has come.
    pub fn awaits_echo(&self) -> bool {
        let oldest = self.window.as_ref().and_then(Window::waits_for);
        oldest.is_some_and(|at| at <= self.saved.cursor.slot) && self.has_unread() || !self.early.is_empty()
    }

    /// Whether a message waits behind the one that the owner has in hand.
    pub fn has_queue(&self) -> bool {
        self.window.is_some() && self.unhandled.as_ref().is_some_and(|it| it.len() > 1)
    }

    /// Whether the owner is working through several messages.
    pub fn has_backlog(&self) -> bool {
        self.window.is_some() && self.unhandled.as_ref().is_some_and(|it| it.len() > 2)
    }

    /// Emits an event for each message that is complete and next in order, unless an earlier stream brought it.
    pub fn deliver(&mut self, events: &mut Events) {
        while let Some((&end, last)) = self.next_whole() {
            let (id, role) = (MessageId(last.mark, last.seq), last.role);
            let is_new = role == Role::Completes && !self.has_had(id);
            if is_new && self.is_beyond_goodbye(end) {
                // It gets no receipt either.
                self.held.split_off(&end);
                self.arrived = end - 1;
                return;
            }
            let may_be_repeat = match self.window.as_mut().filter(|_| is_new) {
                Some(window) if window.waits_for().is_some() => return,
                Some(window) => window.add(end, id.0),
                None => false,
            };
            if is_new {
                self.read.fill_gap(id, self.counted_through);
            }
            let body: Vec<_> = self.held.range(..=end).flat_map(|(_, it)| &it.text).copied().collect();
            let fragments = (end - std::mem::replace(&mut self.read.cursor.slot, end)) as u64;
            let event = if role == Role::Completes {
                (is_new && self.read.add(id)).then_some(Event::Control { seq: id.1, body })
            } else {
                self.read_goodbye(Farewell::decode(&body))
            };
            self.moved(event, fragments, events);
            if let Some(last) = self.unhandled.as_mut().and_then(VecDeque::back_mut) {
                last.may_be_repeat |= may_be_repeat;
            }
        }
    }

    /// Follows up a change of `read`. It counts as handled once `event` and those before it are.
    fn moved(&mut self, event: Option<Event>, fragments: u64, events: &mut Events) {
        let at = self.read.cursor.slot;
        while self.held.first_key_value().is_some_and(|(&first, _)| first <= at) {
            self.held.pop_first();
        }
        (self.arrived, self.latest) = (self.arrived.max(at), self.latest.max(self.stream()));
        self.join_up();
        match &mut self.unhandled {
            Some(unhandled) if event.is_some() => {
                let mark = self.read.cursor.last.0;
                unhandled.push_back(Unhandled {
                    mark,
                    is_message: matches!(event, Some(Event::Control { .. })),
                    may_be_repeat: false,
                    end: at,
                    due: None,
                    fragments,
                    then: self.read.clone(),
                });
                self.unhandled_fragments += fragments;
            }
            unhandled => {
                let last = unhandled.as_mut().and_then(VecDeque::back_mut);
                last.map_or(&mut self.handled, |last| &mut last.then).clone_from(&self.read);
            }
        }
        events.extend(event);
    }

    /// Who wrote the oldest message that the owner has not handled.
    pub fn stream_in_hand(&self) -> Option<MessageStreamId> {
        Some(self.unhandled.as_ref()?.front()?.mark)
    }

    /// Whether an earlier incarnation may have handed that message over too.
    pub fn may_be_repeat(&self) -> bool {
        self.unhandled.as_ref().and_then(VecDeque::front).is_some_and(|it| it.may_be_repeat)
    }

    /// Marks that message, since a later incarnation may have had it.
    pub fn mark_next(&mut self) {
        self.unhandled.iter_mut().flatten().take(1).for_each(|it| it.may_be_repeat = true);
    }

    /// Holds back `until` then the messages that have come since the last call, and may be repeats.
    pub fn delay_repeats(&mut self, until: Instant) {
        // After a loss of records any message may be a repeat. Only the first can be in an earlier incarnation's hands.
        let in_hand = self.unhandled.as_ref().map_or(0, VecDeque::len) as u64;
        let is_fenced =
            self.window.as_ref().is_some_and(|it| it.limits.earlier_size < u16::MAX || it.handed <= in_hand);
        for it in self.unhandled.iter_mut().flatten().rev().take_while(|it| it.due.is_none()) {
            it.due = Some(if it.may_be_repeat && is_fenced { until } else { Instant::default() });
        }
    }

    /// If the oldest event that the owner has not handled is a message: its slot, and when it may be taken at the earliest.
    pub fn next_to_take(&self) -> Option<(Slot, Instant)> {
        let next = self.unhandled.as_ref()?.front().filter(|it| it.is_message)?;
        Some((next.end, next.due.unwrap_or_default()))
    }

    /// Whether the other party has had one stream only, as far as its messages show.
    pub fn has_one_stream(&self) -> bool {
        slot::turn(self.latest) <= slot::FOUND_FIRST
            && self.read.marks().all(|id| id.0 == slot::writer(self.latest))
    }

    /// Marks the oldest unhandled message as handled by the owner.
    pub fn handled(&mut self) {
        if let Some(Unhandled { fragments, then, .. }) = self.unhandled.as_mut().and_then(VecDeque::pop_front)
        {
            (self.handled, self.unhandled_fragments) = (then, self.unhandled_fragments - fragments);
        }
    }

    /// Records that `progress` is saved, and returns whether that is news.
    pub fn save(&mut self, progress: &Progress) -> bool {
        let before = self.saved.cursor;
        self.saved.merge(progress);
        self.saved.cursor != before
    }

    /// What is saved, together with what an earlier record knew, which a new one must not forget.
    pub fn latest_saved(&self, recorded: Option<&Progress>) -> Progress {
        let mut progress = self.saved.clone();
        recorded.into_iter().for_each(|recorded| progress.merge(recorded));
        progress
    }

    pub fn receipt(&self, is_late: bool) -> Receipt {
        let earlier = self.saved.earlier.last().copied().unwrap_or_default();
        Receipt { cursor: self.saved.cursor, arrived: self.arrived, latest: self.latest, earlier, is_late }
    }

    /// Whether the goodbye was read.
    pub fn is_closed(&self) -> bool {
        self.read.cursor.closed || self.has_read_goodbye
    }

    /// Whether a message that ends `at` this slot is too late to be handed over.
    pub fn is_beyond_goodbye(&self, at: Slot) -> bool {
        self.read.cursor.closed && slot::stored(at) > self.acknowledged_through
    }

    /// Prefetches what a packet of media reads.
    pub fn prefetch(&self, pass: wire::prefetch::Pass) {
        pass.fetch(&self.latest);
        pass.fetch(&self.refusal);
        pass.fetch(&self.read.cursor.closed);
        pass.fetch(&self.has_read_goodbye);
    }

    /// Whether all that was read has been dealt with and saved.
    pub fn is_saved(&self) -> bool {
        let [saved, read] = [&self.saved, &self.read].map(|it| (it.cursor.slot, it.cursor.closed));
        saved == read && self.stream_in_hand().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::store_client::record::Record;

    #[test]
    fn news_of_an_earlier_writer_leaves_the_last_message_the_last() {
        let cursor = Cursor { slot: slot::stream(3, 7) + 5, closed: false, last: MessageId(7, 5), gap: None };
        let (mut incoming, mut events) =
            (Incoming::new(Progress::default(), false, false), Events::default());
        incoming.adopt(&cursor.into(), &mut events);
        incoming.adopt(&Progress { earlier: vec![MessageId(6, 3)], ..cursor.into() }, &mut events);
        assert_eq!(events, [Event::ControlFailed(ControlError::AlreadyDelivered { seq: 5 })]);
        assert_eq!((incoming.read.cursor, incoming.read.last_by(6)), (cursor, 3));
    }

    /// A replaced incarnation dealt with message 2 after a later one had left its stream. The sender knows of the first's
    /// receipt, and the record of the second's cursor.
    #[test]
    fn already_delivered_names_no_earlier_message_after_a_later() {
        let (mut incoming, mut events) =
            (Incoming::new(Progress::default(), false, false), Events::default());
        for (slot, last) in [(slot::stream(3, 4) + 1, MessageId(4, 2)), (slot::stream(5, 7), MessageId(1, 1))]
        {
            let cursor = Cursor { slot, closed: false, last, gap: None };
            incoming.adopt(&cursor.into(), &mut events);
        }
        assert_eq!(events.len(), 1, "`AlreadyDelivered` does not go back");
    }

    /// A receiver's own record mostly has these too, so no story needs the sender's.
    #[test]
    fn a_receiver_takes_no_message_again_that_its_senders_record_has_passed() {
        let writers = 1..MARKS_KEPT as u32;
        let mut record = Record {
            stream: slot::stream(3, 99),
            mark: 99,
            goodbye: None,
            delivered: Cursor::default(),
            received: Progress::default(),
            origin: 99,
            is_stale: false,
            replaced: Vec::new(),
            passed: Vec::new(),
            is_reading: false,
            writer: Default::default(),
        };
        for last in writers.clone().map(|mark| MessageId(mark, mark.into())) {
            (record.passed, record.delivered.last) = (record.passed_by(last), last);
        }
        for remembered in [0, MARKS_KEPT as u32] {
            let earlier = (0..remembered).map(|mark| MessageId(100 + mark, 1)).collect();
            let cursor = Cursor { slot: record.stream, ..record.delivered };
            let (mut incoming, mut events) =
                (Incoming::new(Progress { earlier, ..cursor.into() }, false, false), Events::default());
            incoming.recall(&record.passed);
            for mark in writers.clone().chain([writers.end]) {
                let (number, role, text) = (mark.into(), Role::Completes, Vec::new());
                incoming.handle_fragment(
                    record.stream,
                    MessageFragment { number, seq: number, mark, role, text },
                );
            }
            incoming.deliver(&mut events);
            assert_eq!(events, [Event::Control { seq: writers.end.into(), body: Vec::new() }]);
        }
    }

    #[test]
    fn a_hostile_party_can_not_start_streams_or_leave_fragments_without_end() {
        for (streams, first, fragments) in [(5_000, 2, 1), (20, 2, 2_000), (1, 1, 10_000)] {
            let mut incoming = Incoming::new(Progress::default(), false, false);
            for (turn, number) in
                (0..streams).flat_map(|turn| (first..first + fragments).map(move |number| (turn, number)))
            {
                let fragment =
                    MessageFragment { number, seq: 1, mark: 0, role: Role::Continues, text: Vec::new() };
                incoming.handle_fragment(slot::stream(turn, 0), fragment);
            }
            assert!(incoming.held.len() as u64 <= 2 * HELD_FRAGMENTS);
        }
    }
}
