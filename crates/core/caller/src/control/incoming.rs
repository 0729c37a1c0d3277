//! The other party's lines, of which there is more than one only if it restarted without its state.
//!
//! Each message is delivered once, and a line waits for what earlier lines left in the mailbox.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wire::access::Refusal;
use wire::prefetch::Pass;

use super::letter::{Cursor, Letter, LineId, Note, Receipt, Role};
use super::line::Line;
use super::outgoing::WINDOW_LETTERS;
use super::slot::{self, Base};
use crate::event::{ControlError, Event, Events};

/// Letters further ahead of the saved cursor than this are dropped, to be sent or fetched again.
const HELD_LETTERS: u64 = 2 * WINDOW_LETTERS;

/// A hostile party could start lines without end, and fill each. An honest one starts a line when it restarts
/// without its state, and leaves few letters stuck in the last.
const MOST_LINES: usize = 1_024;
const MOST_HELD: usize = 8 * HELD_LETTERS as usize;

/// Letters that the mailbox has on one shelf, and that have not arrived.
struct Shortfall {
    /// The last slot that is in use there.
    end: u64,
    /// Where to fetch from.
    from: u64,
}

pub struct Incoming {
    lines: Vec<Line>,
    /// The line of its latest note.
    present: Option<LineId>,
    /// The highest slot that it is known to have filled.
    highest: u64,
    /// What is missing up to this slot can't be had, so later lines no longer wait for it.
    forsaken: u64,
    /// A line has appeared, and the mailbox has yet to say whether an earlier one left letters there.
    pub unsure: bool,
    /// The cursors after the events that a durable owner has yet to deal with.
    unhandled: Option<VecDeque<Cursor>>,
}

impl Incoming {
    pub fn new(saved: &[Cursor], bases: &[Base], durable: bool) -> Self {
        // An earlier version saved no bases, and had no other than this.
        let bases = bases.iter().copied().chain(std::iter::repeat(Base::Seen(0)));
        let lines = saved.iter().zip(bases).map(|(&at, base)| Line::new(at, base)).collect();
        Self {
            lines,
            present: None,
            highest: 0,
            forsaken: 0,
            unsure: false,
            unhandled: durable.then(VecDeque::new),
        }
    }

    pub fn snapshot(&self) -> (Vec<Cursor>, Vec<Base>) {
        self.lines.iter().map(|line| (line.handled, line.base)).unzip()
    }

    pub fn knows(&self, id: LineId) -> bool {
        self.lines.iter().any(|line| line.read.line == id)
    }

    /// The line `id`, which is started if it is new and there is room.
    fn line(&mut self, id: LineId) -> Option<&mut Line> {
        if !self.knows(id) && self.lines.len() < MOST_LINES {
            self.lines.reserve_exact(1);
            self.lines.push(Line::new(Cursor::start(id), Base::Unknown));
        }
        self.lines.iter_mut().find(|line| line.read.line == id)
    }

    /// Takes in what a note says of its sender's line.
    pub fn handle_offer(&mut self, &Note { delivered, holds, base, .. }: &Note, events: &mut Events) {
        if delivered.number.max(delivered.seq).max(base.unwrap_or(0)) > slot::LAST {
            return;
        }
        let Some(line) = self.line(delivered.line) else { return };
        line.base.learn(base.map_or(Base::Unknown, Base::Told));
        line.offered = line.offered.max(holds);
        if delivered.number > line.read.number {
            // Only an earlier life of ours can have given that receipt.
            let later = line.held.split_off(&(delivered.number + 1));
            *line = Line { offered: holds, ..Line::new(delivered, line.base) };
            line.hold(later.into_values());
            events.push_back(Event::ControlFailed(ControlError::AlreadyDelivered { seq: delivered.seq }));
            events.extend(delivered.closed.then_some(Event::PeerHungUp));
        }
        self.present = Some(delivered.line);
    }

    /// Takes in a letter, from wherever it came, and says whether it was the next one.
    pub fn handle_letter(&mut self, id: LineId, letter: Letter) -> bool {
        let held: usize = self.lines.iter().map(|line| line.held.len()).sum();
        if held >= MOST_HELD || letter.seq > slot::LAST {
            return false;
        }
        let Some(line) = self.line(id) else { return false };
        let next = letter.number == line.arrived + 1;
        if !(line.arrived + 1..=line.saved.number + HELD_LETTERS).contains(&letter.number) {
            return false;
        }
        line.hold([letter]);
        next
    }

    /// Takes in a letter that was stored in the slot `at`, and says whether that was news.
    pub fn handle_stored(&mut self, at: u64, id: LineId, letter: Letter) -> bool {
        let Some(base) = at.checked_sub(letter.number).filter(|_| at <= slot::LAST) else { return false };
        self.line(id).is_some_and(|line| line.base.learn(Base::Seen(base))) | self.handle_letter(id, letter)
    }

    /// Takes in the mailbox's highest slot, and says whether it was news of letters to fetch.
    pub fn handle_highest(&mut self, highest: u64) -> bool {
        let before = self.highest;
        self.highest = before.max(highest);
        highest > before && self.lacks_stored().is_some()
    }

    /// The letter in the slot `at` has expired, so it can't show whose it was. It is put down to the last line that fits.
    pub fn handle_expiry(&mut self, at: u64) {
        let on_shelf = self.lines.iter_mut().filter(|line| line.shelf() == slot::shelf(at));
        if let Some(line) = on_shelf.max_by_key(|line| line.is_in_mailbox()) {
            line.base = Base::Seen(line.slot(0));
        }
    }

    /// Turns into events the messages that are whole, and that nothing must come before.
    pub fn deliver(&mut self, events: &mut Events) {
        let awaited = self.shortfalls().into_iter().map(|it| it.end).find(|&end| end > self.forsaken);
        let must_wait = |line: &Line| {
            awaited.is_some_and(|end| line.age() >= end) || self.unsure && line.base == Base::Unknown
        };
        self.lines.sort_by_key(Line::age);
        for line in self.lines.iter_mut().take_while(|line| !must_wait(line)) {
            while let Some(event) = line.read() {
                events.push_back(event);
                match &mut self.unhandled {
                    Some(unhandled) => unhandled.push_back(line.read),
                    None => (line.handled, line.saved) = (line.read, line.read),
                }
            }
        }
    }

    /// The line of the oldest message that a durable owner has not dealt with.
    pub fn line_in_hand(&self) -> Option<LineId> {
        Some(self.unhandled.as_ref()?.front()?.line)
    }

    /// The owner has dealt with the oldest message that it had not dealt with.
    pub fn handled(&mut self) {
        if let Some(cursor) = self.unhandled.as_mut().and_then(VecDeque::pop_front)
            && let Some(line) = self.line(cursor.line)
        {
            advance(&mut line.handled, cursor);
        }
    }

    /// These cursors are on disk. Says whether that is news.
    pub fn saved(&mut self, cursors: &[Cursor]) -> bool {
        let is_news =
            |&&cursor: &&Cursor| self.line(cursor.line).is_some_and(|line| advance(&mut line.saved, cursor));
        cursors.iter().filter(is_news).count() > 0
    }

    pub fn receipt(&self) -> Option<Receipt> {
        let line = self.lines.iter().find(|line| Some(line.read.line) == self.present)?;
        Some(Receipt { cursor: line.saved, arrived: line.arrived })
    }

    /// The slot of the next letter of each line.
    pub fn wanted(&self) -> impl ExactSizeIterator<Item = u64> {
        self.lines.iter().map(Line::wanted)
    }

    /// Whether a letter that the sender has offered is missing.
    pub fn lacks_offered(&self) -> bool {
        self.lines.iter().any(|line| Some(line.read.line) == self.present && line.offered.1 > line.arrived)
    }

    /// What the mailbox is known to have and we have not, from the oldest shelf.
    fn shortfalls(&self) -> Vec<Shortfall> {
        let ends = self.lines.iter().map(|line| slot::end_before(line.slot(0))).chain([self.highest]);
        let ends: BTreeSet<_> = ends.filter(|&end| end > 0).collect();
        let mut shelves = BTreeMap::<_, Vec<_>>::new();
        for line in self.lines.iter().filter(|line| line.is_in_mailbox()) {
            shelves.entry(line.shelf()).or_default().push(line);
        }
        let shortfall = |end| {
            // Its last letter will show whose shelf it is. Only an earlier version lets lines share one.
            let Some(lines) = shelves.get(&slot::shelf(end)) else {
                return Some(Shortfall { end, from: end });
            };
            let reaches_end = lines.iter().any(|line| line.wanted() > end);
            let short = lines.iter().filter(|line| line.wanted() <= end && (!reaches_end || line.has_gap()));
            Some(Shortfall { end, from: short.map(|line| line.wanted()).min()? })
        };
        ends.into_iter().filter_map(shortfall).collect()
    }

    /// The slot to fetch from, if letters are known to be missing. The latest shelf may still fill, so it is never passed over.
    pub fn lacks_stored(&self) -> Option<u64> {
        self.shortfalls().iter().find(|it| it.end > self.forsaken || it.end == self.highest).map(|it| it.from)
    }

    /// Stops waiting for the oldest shelf that falls short. Says whether there is another to turn to.
    pub fn forsake(&mut self) -> bool {
        let ends: Vec<_> =
            self.shortfalls().iter().map(|it| it.end).filter(|&end| end > self.forsaken).collect();
        self.forsaken = ends.first().copied().unwrap_or(self.forsaken);
        ends.len() > 1
    }

    /// The message whose letter in the slot `at` is awaited, unless the sender is `present` and can send it again.
    pub fn awaiting(&self, at: u64, present: bool) -> Option<u64> {
        let is_offered = |line: &Line| (line.offered.0..=line.offered.1).contains(&(line.arrived + 1));
        match self.lines.iter().find(|line| line.wanted() == at) {
            Some(line) if present && Some(line.read.line) == self.present && is_offered(line) => None,
            Some(line) => Some(line.read.seq + 1),
            None => self.lines.iter().all(|line| line.shelf() != slot::shelf(at)).then_some(1),
        }
    }

    /// Whether the mailbox is known to hold no goodbye, given that its highest slot is `highest`.
    pub fn is_open(&self, highest: u64) -> bool {
        let parting =
            |line: &Line| line.held.last_key_value().is_some_and(|(_, it)| it.role == Role::Goodbye);
        let is_seen = highest == 0 || self.lines.iter().any(|line| line.has(highest));
        is_seen && !self.is_closed() && !self.lines.iter().any(parting)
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
            let mut incoming = Incoming::new(&[], &[], false);
            for (line, number) in
                (0..lines).flat_map(|line| (2..letters + 2).map(move |number| (line, number)))
            {
                let letter = Letter { number, seq: 1, mark: 0, role: Role::Continues, text: Vec::new() };
                incoming.handle_letter(line, letter);
            }
            let held: usize = incoming.lines.iter().map(|line| line.held.len()).sum();
            assert!(incoming.lines.len() <= MOST_LINES && held <= MOST_HELD);
        }
    }
}
