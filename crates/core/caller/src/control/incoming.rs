//! The receiver of call control: delivers each of the other party's messages exactly once, and in order.
//!
//! The other party has more than one message stream only if it restarted without its state. A stream then waits for
//! what earlier streams left in the mailbox.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wire::access::Refusal;
use wire::prefetch::Pass;

use super::fragment::{Cursor, MessageFragment, MessageStreamId, Note, Receipt, Role};
use super::outgoing::WINDOW_FRAGMENTS;
use super::slot::{self, Base};
use super::stream::MessageStream;
use crate::event::{ControlError, Event, Events};

/// Fragments further ahead of the saved cursor than this are dropped, to be sent or fetched again.
const HELD_FRAGMENTS: u64 = 2 * WINDOW_FRAGMENTS;

/// Limits against a hostile party, which could start and fill streams without end. An honest one starts a stream only
/// when it restarts without its state, and leaves few fragments stuck in the last.
const MOST_STREAMS: usize = 1_024;
const MOST_HELD: usize = 8 * HELD_FRAGMENTS as usize;

/// Fragments in one sequence range that are in the mailbox, but have not arrived.
struct Shortfall {
    /// The last slot that is in use there.
    end: u64,
    /// Where to fetch from.
    from: u64,
}

pub struct Incoming {
    streams: Vec<MessageStream>,
    /// The stream of the other party's latest note.
    present: Option<MessageStreamId>,
    /// The highest slot that the other party is known to have filled.
    highest: u64,
    /// What is missing up to this slot cannot be fetched, so later streams no longer wait for it.
    forsaken: u64,
    /// A new stream has appeared, and the mailbox has yet to say whether an earlier one left fragments there.
    pub unsure: bool,
    /// The cursors after the events that a durable owner has yet to deal with.
    unhandled: Option<VecDeque<Cursor>>,
}

impl Incoming {
    pub fn new(saved: &[Cursor], bases: &[Base], durable: bool) -> Self {
        let streams = saved.iter().zip(bases).map(|(&at, &base)| MessageStream::new(at, base)).collect();
        Self {
            streams,
            present: None,
            highest: 0,
            forsaken: 0,
            unsure: false,
            unhandled: durable.then(VecDeque::new),
        }
    }

    pub fn snapshot(&self) -> (Vec<Cursor>, Vec<Base>) {
        self.streams.iter().map(|stream| (stream.handled, stream.base)).unzip()
    }

    pub fn knows(&self, id: MessageStreamId) -> bool {
        self.streams.iter().any(|stream| stream.read.stream == id)
    }

    /// The stream `id`, which is created if it is new and the limit allows.
    fn stream(&mut self, id: MessageStreamId) -> Option<&mut MessageStream> {
        if !self.knows(id) && self.streams.len() < MOST_STREAMS {
            self.streams.reserve_exact(1);
            self.streams.push(MessageStream::new(Cursor::start(id), Base::Unknown));
        }
        self.streams.iter_mut().find(|stream| stream.read.stream == id)
    }

    /// Handles what a note says about its sender's stream.
    pub fn handle_offer(&mut self, &Note { delivered, holds, base, .. }: &Note, events: &mut Events) {
        if delivered.number.max(delivered.seq).max(base.unwrap_or(0)) > slot::LAST {
            return;
        }
        let Some(stream) = self.stream(delivered.stream) else { return };
        stream.base.learn(base.map_or(Base::Unknown, Base::Told));
        stream.offered = stream.offered.max(holds);
        if delivered.number > stream.read.number {
            // Only an earlier incarnation of ours can have given that receipt.
            let later = stream.held.split_off(&(delivered.number + 1));
            *stream = MessageStream { offered: holds, ..MessageStream::new(delivered, stream.base) };
            stream.hold(later.into_values());
            events.push_back(Event::ControlFailed(ControlError::AlreadyDelivered { seq: delivered.seq }));
            events.extend(delivered.closed.then_some(Event::PeerHungUp));
        }
        self.present = Some(delivered.stream);
    }

    /// Handles a fragment from a note or the mailbox, and returns whether it was the next in order.
    pub fn handle_fragment(&mut self, id: MessageStreamId, fragment: MessageFragment) -> bool {
        let held: usize = self.streams.iter().map(|stream| stream.held.len()).sum();
        if held >= MOST_HELD || fragment.seq > slot::LAST {
            return false;
        }
        let Some(stream) = self.stream(id) else { return false };
        let next = fragment.number == stream.arrived + 1;
        if !(stream.arrived + 1..=stream.saved.number + HELD_FRAGMENTS).contains(&fragment.number) {
            return false;
        }
        stream.hold([fragment]);
        next
    }

    /// Handles a fragment that was stored in the slot `at`, and returns whether that made progress.
    pub fn handle_stored(&mut self, at: u64, id: MessageStreamId, fragment: MessageFragment) -> bool {
        let Some(base) = at.checked_sub(fragment.number).filter(|_| at <= slot::LAST) else { return false };
        self.stream(id).is_some_and(|stream| stream.base.learn(Base::Seen(base)))
            | self.handle_fragment(id, fragment)
    }

    /// Records the mailbox's highest slot, and returns whether it shows new fragments to fetch.
    pub fn handle_highest(&mut self, highest: u64) -> bool {
        let before = self.highest;
        self.highest = before.max(highest);
        highest > before && self.lacks_stored().is_some()
    }

    /// Handles the expiry of the slot `at`. Its stream cannot be read from it, so the last one that fits is assumed.
    pub fn handle_expiry(&mut self, at: u64) {
        let on_seq_range = self.streams.iter_mut().filter(|stream| stream.seq_range() == slot::seq_range(at));
        if let Some(stream) = on_seq_range.max_by_key(|stream| stream.is_in_mailbox()) {
            stream.base = Base::Seen(stream.slot(0));
        }
    }

    /// Tests whether a stream may come after one that has fragments to collect. While the mailbox `is_unread`, any
    /// stream whose base is unknown may.
    fn follows_uncollected(&self, is_unread: bool) -> impl Fn(&MessageStream) -> bool + use<> {
        let awaited = self.shortfalls().into_iter().map(|it| it.end).find(|&end| end > self.forsaken);
        move |stream| {
            awaited.is_some_and(|end| stream.age() >= end) || is_unread && stream.base == Base::Unknown
        }
    }

    /// Whether the goodbye was read, and cannot have overtaken what an earlier stream has stored.
    pub fn is_complete(&self, is_mailbox_unread: bool) -> bool {
        let mut closed = self.streams.iter().filter(|stream| stream.read.closed);
        closed.next().is_some_and(|stream| !self.follows_uncollected(is_mailbox_unread)(stream))
    }

    /// Emits an event for each message that is complete and next in order.
    pub fn deliver(&mut self, events: &mut Events) {
        let must_wait = self.follows_uncollected(self.unsure);
        self.streams.sort_by_key(MessageStream::age);
        for stream in self.streams.iter_mut().take_while(|stream| !must_wait(stream)) {
            while let Some(event) = stream.read() {
                events.push_back(event);
                match &mut self.unhandled {
                    Some(unhandled) => unhandled.push_back(stream.read),
                    None => (stream.handled, stream.saved) = (stream.read, stream.read),
                }
            }
        }
    }

    /// The stream of the oldest message that a durable owner has not handled.
    pub fn stream_in_hand(&self) -> Option<MessageStreamId> {
        Some(self.unhandled.as_ref()?.front()?.stream)
    }

    /// Marks the oldest unhandled message as handled by the owner.
    pub fn handled(&mut self) {
        if let Some(cursor) = self.unhandled.as_mut().and_then(VecDeque::pop_front)
            && let Some(stream) = self.stream(cursor.stream)
        {
            advance(&mut stream.handled, cursor);
        }
    }

    /// Records that these cursors are on disk, and returns whether any of them advanced.
    pub fn saved(&mut self, cursors: &[Cursor]) -> bool {
        let is_news = |&&cursor: &&Cursor| {
            self.stream(cursor.stream).is_some_and(|stream| advance(&mut stream.saved, cursor))
        };
        cursors.iter().filter(is_news).count() > 0
    }

    pub fn receipt(&self) -> Option<Receipt> {
        let stream = self.streams.iter().find(|stream| Some(stream.read.stream) == self.present)?;
        Some(Receipt { cursor: stream.saved, arrived: stream.arrived })
    }

    /// The slot of the next fragment of each stream.
    pub fn wanted(&self) -> impl ExactSizeIterator<Item = u64> {
        self.streams.iter().map(MessageStream::wanted)
    }

    /// Whether a fragment that the sender has offered is missing.
    pub fn lacks_offered(&self) -> bool {
        self.streams
            .iter()
            .any(|stream| Some(stream.read.stream) == self.present && stream.offered.1 > stream.arrived)
    }

    /// What is known to be in the mailbox but has not arrived, oldest sequence range first.
    fn shortfalls(&self) -> Vec<Shortfall> {
        let ends = self.streams.iter().map(|stream| slot::end_before(stream.slot(0))).chain([self.highest]);
        let ends: BTreeSet<_> = ends.filter(|&end| end > 0).collect();
        let mut seq_ranges = BTreeMap::<_, Vec<_>>::new();
        for stream in self.streams.iter().filter(|stream| stream.is_in_mailbox()) {
            seq_ranges.entry(stream.seq_range()).or_default().push(stream);
        }
        let shortfall = |end| {
            // The range's last fragment will show which stream owns it.
            let Some(streams) = seq_ranges.get(&slot::seq_range(end)) else {
                return Some(Shortfall { end, from: end });
            };
            let reaches_end = streams.iter().any(|stream| stream.wanted() > end);
            let short =
                streams.iter().filter(|stream| stream.wanted() <= end && (!reaches_end || stream.has_gap()));
            Some(Shortfall { end, from: short.map(|stream| stream.wanted()).min()? })
        };
        ends.into_iter().filter_map(shortfall).collect()
    }

    /// The slot to fetch from, if fragments are known to be missing. The latest sequence range may still fill, so it is
    /// never skipped.
    pub fn lacks_stored(&self) -> Option<u64> {
        self.shortfalls().iter().find(|it| it.end > self.forsaken || it.end == self.highest).map(|it| it.from)
    }

    /// Stops waiting for the oldest incomplete sequence range. Returns whether another one is incomplete.
    pub fn forsake(&mut self) -> bool {
        let ends: Vec<_> =
            self.shortfalls().iter().map(|it| it.end).filter(|&end| end > self.forsaken).collect();
        self.forsaken = ends.first().copied().unwrap_or(self.forsaken);
        ends.len() > 1
    }

    /// The message whose fragment in the slot `at` is awaited, unless the sender is `present` and can send it again.
    pub fn awaiting(&self, at: u64, present: bool) -> Option<u64> {
        let is_offered =
            |stream: &MessageStream| (stream.offered.0..=stream.offered.1).contains(&(stream.arrived + 1));
        match self.streams.iter().find(|stream| stream.wanted() == at) {
            Some(stream) if present && Some(stream.read.stream) == self.present && is_offered(stream) => None,
            Some(stream) => Some(stream.read.seq + 1),
            None => self.streams.iter().all(|stream| stream.seq_range() != slot::seq_range(at)).then_some(1),
        }
    }

    /// Whether the mailbox is known to hold no goodbye, given that its highest slot is `highest`.
    pub fn is_open(&self, highest: u64) -> bool {
        let parting = |stream: &MessageStream| {
            stream.held.last_key_value().is_some_and(|(_, it)| it.role == Role::Goodbye)
        };
        let is_seen = highest == 0 || self.streams.iter().any(|stream| stream.has(highest));
        is_seen && !self.is_closed() && !self.streams.iter().any(parting)
    }

    /// Whether the goodbye was read.
    pub fn is_closed(&self) -> bool {
        self.streams.iter().any(|stream| stream.read.closed)
    }

    /// The refusal that the other party left on, if it did.
    pub fn refusal(&self) -> Option<Refusal> {
        self.streams.iter().find_map(|stream| stream.refusal)
    }

    pub fn prefetch(&self, pass: Pass) {
        self.streams.iter().for_each(|stream| pass.fetch(stream));
    }

    /// Whether all that was read has been dealt with and saved.
    pub fn is_saved(&self) -> bool {
        self.streams.iter().all(|stream| stream.saved == stream.read)
    }
}

fn advance(cursor: &mut Cursor, to: Cursor) -> bool {
    let later = to.number > cursor.number;
    if later {
        *cursor = to;
    }
    later
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hostile_party_can_not_start_streams_or_leave_fragments_without_end() {
        for (streams, fragments) in [(2_000, 1), (20, 2_000)] {
            let mut incoming = Incoming::new(&[], &[], false);
            for (stream, number) in
                (0..streams).flat_map(|stream| (2..fragments + 2).map(move |number| (stream, number)))
            {
                let fragment =
                    MessageFragment { number, seq: 1, mark: 0, role: Role::Continues, text: Vec::new() };
                incoming.handle_fragment(stream, fragment);
            }
            let held: usize = incoming.streams.iter().map(|stream| stream.held.len()).sum();
            assert!(incoming.streams.len() <= MOST_STREAMS && held <= MOST_HELD);
        }
    }
}
