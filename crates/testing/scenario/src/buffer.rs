//! What a bottleneck does with traffic above its rate: the keys `queue` and `queue_ms`.

use serde::{Deserialize, Serialize};
use wire::{Rate, Span};

use crate::error::{Key, Mistake};

/// The depth of each relay's outgoing queue, and of any other for which the scenario gives none.
pub const QUEUE: Span = Span::from_millis(100);

/// A policer's bucket holds at least one Ethernet packet, from the scenario format.
const LEAST_BUCKET: u64 = 1_500;

/// A queueing discipline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Discipline {
    /// First in, first out. What does not fit is dropped.
    TailDrop,
    /// The same, with CoDel (RFC 8289) at its head.
    Codel,
    /// A token bucket, in which nothing waits.
    Policer,
}

/// The queue or the token bucket before a bottleneck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buffer {
    /// How it drops.
    pub discipline: Discipline,
    /// Its size, as a time at the rate in force.
    pub depth: Span,
}

/// The parts of a [`Buffer`] that one table of a scenario sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferKeys {
    /// `queue`.
    pub discipline: Option<Discipline>,
    /// `queue_ms`.
    pub depth: Option<Span>,
}

impl Default for Buffer {
    fn default() -> Self {
        Self { discipline: Discipline::TailDrop, depth: QUEUE }
    }
}

impl Buffer {
    /// This buffer, changed by those `keys` that were given.
    pub fn with(self, keys: BufferKeys) -> Self {
        Self {
            discipline: keys.discipline.unwrap_or(self.discipline),
            depth: keys.depth.unwrap_or(self.depth),
        }
    }

    /// The bytes that it holds at `rate`.
    pub fn bytes(self, rate: Rate) -> u64 {
        let least = if self.discipline == Discipline::Policer { LEAST_BUCKET } else { 0 };
        rate.bytes_in(self.depth).max(least)
    }
}

impl BufferKeys {
    pub(crate) fn resolve(
        table: &Key,
        queue: Option<Discipline>,
        millis: Option<f64>,
    ) -> Result<Self, Mistake> {
        Ok(Self { discipline: queue, depth: millis.map(|n| table.at("queue_ms").millis(n)).transpose()? })
    }
}
