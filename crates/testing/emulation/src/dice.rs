//! Seeded random numbers, with a separate stream for each use so that one draw never shifts another.

use wire::{Span, mix};

/// What a stream of draws is for.
#[derive(Clone, Copy, Debug)]
pub enum Use {
    /// Loss, jitter and damage on one link.
    Link,
    /// Loss at one site's lossy relays.
    Ports,
    /// Who calls whom in one group, and when.
    Calls,
    /// One party's phases and control messages.
    Party,
    /// The victims of faults.
    Victims,
    /// One machine's clock.
    Clock,
    /// The elections of one cell.
    Cell,
    /// A made-up scenario.
    Sweep,
    /// The parties at one site that send no packets.
    Extras,
    /// One stall of a simulated host.
    Stalls,
    /// Which flows one fault stops.
    Flows,
    /// One party's last mile.
    LastMile,
}

/// A stream of draws. It is a counter put through [`mix`]: 16 bytes, so every link and party has its own.
#[derive(Clone, Debug)]
pub struct Dice {
    key: u64,
    count: u64,
}

impl Dice {
    /// The stream that `seed` gives to the `index`th user of a kind.
    pub fn new(seed: u64, kind: Use, index: u64) -> Self {
        Self { key: mix(mix(seed, kind as u64), index), count: 0 }
    }

    /// Another stream, which depends on `index` and not on what has been drawn from this one.
    pub fn fork(&self, index: u64) -> Self {
        Self { key: mix(!self.key, index), count: 0 }
    }

    /// 64 random bits.
    pub fn bits(&mut self) -> u64 {
        self.count += 1;
        mix(self.key, self.count)
    }

    /// A seed for a state machine.
    pub fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.bits() as u8)
    }

    /// A number from 0 up to, but not including, 1.
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1_u64 << 53) as f64
    }

    /// True with this `probability`.
    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.fraction() < probability
    }

    /// A whole number below `limit`, or 0.
    pub fn below(&mut self, limit: usize) -> usize {
        ((u128::from(self.bits()) * limit as u128) >> 64) as usize
    }

    /// One of `items`, unless there are none.
    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.below(items.len())).copied()
    }

    /// Any length of time under `limit`.
    pub fn within(&mut self, limit: Span) -> Span {
        limit.scaled(self.fraction())
    }

    /// The wait for something that happens at random, once in `mean` on average.
    pub fn wait(&mut self, mean: Span) -> Span {
        mean.scaled(-(1.0 - self.fraction()).ln())
    }
}
