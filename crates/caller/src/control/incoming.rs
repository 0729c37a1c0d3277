//! The other party's letters: put in order, joined into messages, and delivered once.

use std::collections::{BTreeMap, VecDeque};

use wire::access::Refusal;
use wire::prefetch::Pass;

use super::letter::{Cursor, Letter, LineId, Receipt, Role};
use super::outgoing::WINDOW_LETTERS;
use crate::event::{ControlError, Event, Events};

/// Letters further ahead of the saved cursor than this are dropped, to be sent or fetched again.
const HELD_LETTERS: u64 = 2 * WINDOW_LETTERS;

/// A hostile party could start lines without end, and fill each. An honest one starts a line when it restarts
/// without its state, and leaves few letters stuck in the last.
const MOST_LINES: usize = 1_024;
const MOST_HELD: usize = 8 * HELD_LETTERS as usize;

/// No honest line gets near this number, and sums of those below it don't overflow.
const LAST_NUMBER: u64 = 1 << 48;

/// One line, at its receiver.
struct Line {
    /// Letters after `read`.
    held: BTreeMap<u64, Letter>,
    /// Every letter up to this one has arrived.
    arrived: u64,
    /// The numbers of the first and last letters that the sender says it has.
    offered: (u64, u64),
    /// Messages up to here were turned into events,
    read: Cursor,
    /// up to here the owner has dealt with them,
    handled: Cursor,
    /// and up to here that is on disk.
    saved: Cursor,
    /// What its goodbye gave as the reason.
    refusal: Option<Refusal>,
}

impl Line {
    fn new(at: Cursor) -> Self {
        Self {
            held: BTreeMap::new(),
            arrived: at.number,
            offered: (0, 0),
            read: at,
            handled: at,
            saved: at,
            refusal: None,
        }
    }

    /// Takes the next whole message, or the goodbye, out of `held`.
    fn read(&mut self) -> Option<Event> {
        while self.held.contains_key(&(self.arrived + 1)) {
            self.arrived += 1;
        }
        let last =
            self.held.range(..=self.arrived).map(|(_, it)| it).find(|it| it.role != Role::Continues)?;
        self.read = self.read.after(last);
        let mut body = Vec::new();
        while let Some(letter) = self.held.first_entry().filter(|entry| *entry.key() <= self.read.number) {
            body.append(&mut letter.remove().text);
        }
        if self.read.closed {
            self.refusal = wire::decode(&body).ok();
            return Some(Event::PeerHungUp);
        }
        Some(Event::Control { seq: self.read.seq, body })
    }
}

/// All of the other party's lines. There is more than one only if it restarted without its state.
pub struct Incoming {
    lines: Vec<Line>,
    /// The line of its latest note.
    present: Option<LineId>,
    /// The cursors after the events that a durable owner has yet to deal with.
    unhandled: Option<VecDeque<Cursor>>,
}

impl Incoming {
    pub fn new(saved: &[Cursor], durable: bool) -> Self {
        let lines = saved.iter().copied().map(Line::new).collect();
        Self { lines, present: None, unhandled: durable.then(VecDeque::new) }
    }

    pub fn snapshot(&self) -> Vec<Cursor> {
        self.lines.iter().map(|line| line.handled).collect()
    }

    fn line(&mut self, id: LineId) -> &mut Line {
        let at = self.lines.iter().position(|line| line.read.line == id).unwrap_or_else(|| {
            self.lines.reserve_exact(1);
            self.lines.push(Line::new(Cursor::start(id)));
            self.lines.len() - 1
        });
        &mut self.lines[at]
    }

    fn has_room_for(&self, id: LineId) -> bool {
        self.lines.len() < MOST_LINES || self.lines.iter().any(|line| line.read.line == id)
    }

    /// Takes in what a note says of its sender's line.
    pub fn handle_offer(&mut self, delivered: Cursor, holds: (u64, u64), events: &mut Events) {
        if !self.has_room_for(delivered.line) || delivered.number.max(delivered.seq) > LAST_NUMBER {
            return;
        }
        self.present = Some(delivered.line);
        let line = self.line(delivered.line);
        line.offered = line.offered.max(holds);
        if delivered.number > line.read.number {
            // Only an earlier life of ours can have given that receipt.
            *line = Line {
                held: line.held.split_off(&(delivered.number + 1)),
                offered: holds,
                ..Line::new(delivered)
            };
            events.push_back(Event::ControlFailed(ControlError::AlreadyDelivered { seq: delivered.seq }));
            events.extend(delivered.closed.then_some(Event::PeerHungUp));
            self.deliver(delivered.line, events);
        }
    }

    /// Takes in a letter, from wherever it came, and says whether it was the next one.
    pub fn handle_letter(&mut self, id: LineId, letter: Letter, events: &mut Events) -> bool {
        let held: usize = self.lines.iter().map(|line| line.held.len()).sum();
        if !self.has_room_for(id) || held >= MOST_HELD || letter.seq > LAST_NUMBER {
            return false;
        }
        let line = self.line(id);
        let next = letter.number == line.arrived + 1;
        if !(line.arrived + 1..=line.saved.number + HELD_LETTERS).contains(&letter.number) {
            return false;
        }
        line.held.insert(letter.number, letter);
        self.deliver(id, events);
        next
    }

    fn deliver(&mut self, id: LineId, events: &mut Events) {
        while let Some(event) = self.line(id).read() {
            events.push_back(event);
            let cursor = self.line(id).read;
            match &mut self.unhandled {
                Some(unhandled) => unhandled.push_back(cursor),
                None => (self.line(id).handled, self.line(id).saved) = (cursor, cursor),
            }
        }
    }

    /// The owner has dealt with the oldest message that it had not dealt with.
    pub fn handled(&mut self) {
        if let Some(cursor) = self.unhandled.as_mut().and_then(VecDeque::pop_front) {
            advance(&mut self.line(cursor.line).handled, cursor);
        }
    }

    /// These cursors are on disk. Says whether that is news.
    pub fn saved(&mut self, cursors: &[Cursor]) -> bool {
        cursors.iter().filter(|&&cursor| advance(&mut self.line(cursor.line).saved, cursor)).count() > 0
    }

    pub fn receipt(&self) -> Option<Receipt> {
        let line = self.lines.iter().find(|line| Some(line.read.line) == self.present)?;
        Some(Receipt { cursor: line.saved, arrived: line.arrived })
    }

    /// The number of the next letter of each line.
    pub fn wanted(&self) -> impl ExactSizeIterator<Item = u64> {
        self.lines.iter().map(|line| line.arrived + 1)
    }

    /// Whether a letter that the sender has offered is missing.
    pub fn lacks_offered(&self) -> bool {
        self.lines.iter().any(|line| Some(line.read.line) == self.present && line.offered.1 > line.arrived)
    }

    /// Whether a letter is missing, given that the mailbox's highest is `highest`.
    pub fn lacks_stored(&self, highest: u64) -> bool {
        let has_gap = |line: &Line| line.held.last_key_value().is_some_and(|(&last, _)| last > line.arrived);
        highest > 0
            && (self.lines.iter().all(|line| line.arrived < highest) || self.lines.iter().any(has_gap))
    }

    /// The message whose letter `number` is awaited, unless the sender is `present` and can send it again.
    pub fn awaiting(&self, number: u64, present: bool) -> Option<u64> {
        match self.lines.iter().find(|line| line.arrived + 1 == number) {
            Some(line) if present && (line.offered.0..=line.offered.1).contains(&number) => None,
            Some(line) => Some(line.read.seq + 1),
            None => (self.lines.is_empty() && number == 1).then_some(1),
        }
    }

    /// Whether the mailbox is known to hold no goodbye, given that its highest letter is `highest`.
    pub fn is_open(&self, highest: u64) -> bool {
        let seen = |line: &Line| line.arrived >= highest || line.held.contains_key(&highest);
        let parting =
            |line: &Line| line.held.last_key_value().is_some_and(|(_, it)| it.role == Role::Goodbye);
        (highest == 0 || self.lines.iter().any(seen)) && !self.is_closed() && !self.lines.iter().any(parting)
    }

    /// Whether the goodbye was read.
    pub fn is_closed(&self) -> bool {
        self.lines.iter().any(|line| line.read.closed)
    }

    /// The refusal that the other party left on, if it did.
    pub fn refusal(&self) -> Option<Refusal> {
        self.lines.iter().find_map(|line| line.refusal)
    }

    pub fn prefetch(&self, pass: Pass) {
        self.lines.iter().for_each(|line| pass.fetch(line));
    }

    /// Whether all that was read has been dealt with and saved.
    pub fn is_saved(&self) -> bool {
        self.lines.iter().all(|line| line.saved == line.read)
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
    fn a_hostile_party_can_not_start_lines_or_leave_letters_without_end() {
        for (lines, letters) in [(2_000, 1), (20, 2_000)] {
            let mut incoming = Incoming::new(&[], false);
            for (line, number) in
                (0..lines).flat_map(|line| (2..letters + 2).map(move |number| (line, number)))
            {
                let letter = Letter { number, seq: 1, mark: 0, role: Role::Continues, text: Vec::new() };
                incoming.handle_letter(line, letter, &mut Events::new());
            }
            let held: usize = incoming.lines.iter().map(|line| line.held.len()).sum();
            assert!(incoming.lines.len() <= MOST_LINES && held <= MOST_HELD);
        }
    }
}
