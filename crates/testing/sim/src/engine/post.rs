//! The channels by which islands send each other datagrams.

use wire::Span;

use super::calendar::{Calendar, Envelope, Sack, TICK, Tick};

/// A one-way channel between two islands.
#[derive(Clone, Copy, Debug)]
pub struct Ferry {
    /// The sender's number.
    pub from: usize,
    /// The receiver's.
    pub to: usize,
    /// Its minimum delay, which is the receiver's lookahead.
    pub takes: Span,
}

impl Ferry {
    /// That time in whole ticks. With less than one, neither island could ever run first.
    pub(super) fn ticks(&self) -> u64 {
        (self.takes.0 / TICK.0).max(1)
    }
}

/// One island's datagrams: those on their way to it, and those that it has yet to hand over.
#[derive(Debug)]
pub struct Post {
    pub(super) calendar: Calendar,
    island: usize,
    now: Tick,
    /// For each island, the ticks that the ferry there takes, and what waits for it.
    quays: Vec<(Option<u64>, Sack)>,
    loaded: Vec<usize>,
}

impl Post {
    /// The post of one of so many `islands`, from which `ferries` leave.
    pub(super) fn new(island: usize, islands: usize, ferries: &[Ferry]) -> Self {
        let mut quays: Vec<_> = (0..islands).map(|_| (None, Sack::default())).collect();
        ferries.iter().for_each(|ferry| quays[ferry.to].0 = Some(ferry.ticks()));
        Self { calendar: Calendar::default(), island, now: Tick(0), quays, loaded: Vec::new() }
    }

    /// Sends a datagram to `island`, which may be this one. It takes at least a tick.
    pub fn send(&mut self, island: usize, envelope: Envelope, datagram: &[u8]) {
        let after = |ticks| Envelope { at: envelope.at.max(Tick(self.now.0 + ticks)), ..envelope };
        if island == self.island {
            return self.calendar.file(island as u32, after(1), datagram);
        }
        let (takes, sack) = &mut self.quays[island];
        if sack.is_empty() {
            self.loaded.push(island);
        }
        sack.push(self.island as u32, after(takes.expect("a ferry goes there")), datagram);
    }

    /// Begins the next tick, and gives what arrives in it.
    pub(super) fn turn(&mut self) -> (Tick, Sack) {
        self.now = self.calendar.today();
        (self.now, self.calendar.turn())
    }

    /// Has `take` empty each sack that waits for another island.
    pub(super) fn hand_over(&mut self, mut take: impl FnMut(usize, &mut Sack)) {
        self.loaded.drain(..).for_each(|to| take(to, &mut self.quays[to].1));
    }
}
