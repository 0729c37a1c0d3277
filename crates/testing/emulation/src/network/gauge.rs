//! Counters for the traffic that passes a queue.

use check::Meter;
use wire::{Instant, MAX_DATAGRAM, Rate, Span};

use super::stream::Poured;

/// The moment from which a run is counted, once it is known.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Zero(pub Option<Instant>);

impl Zero {
    /// The scenario's time, unless the world is still starting.
    pub fn since(self, now: Instant) -> Option<Span> {
        self.0.filter(|&zero| now >= zero).map(|zero| now - zero)
    }
}

/// A [`Meter`] that starts at time 0.
#[derive(Debug, Default)]
pub(super) struct Gauge {
    zero: Zero,
    pub meter: Meter,
}

impl Gauge {
    pub fn begin(&mut self, zero: Instant) {
        self.zero = Zero(Some(zero));
    }

    /// Counts a datagram that must `wait`, or that found the queue full. It counts as carried when it leaves.
    pub fn count(&mut self, now: Instant, bytes: u64, wait: Option<Span>) -> Option<Span> {
        match (self.zero.since(now), wait) {
            (Some(since), Some(wait)) => self.meter.carried(since + wait, bytes),
            (Some(since), None) => self.meter.overflowed(since, 1, bytes),
            (None, _) => {}
        }
        wait
    }

    /// Counts what a stream brought in the time just before `now`, and returns the bytes that were carried.
    pub fn count_stream(&mut self, now: Instant, Poured { offered, spilled }: Poured) -> u64 {
        let (carried, spilled) = ((offered - spilled) as u64, spilled as u64);
        if let Some(since) = self.zero.since(now - Span(1)).filter(|_| offered > 0.0) {
            self.meter.carried(since, carried);
            if spilled > 0 {
                self.meter.overflowed(since, spilled.div_ceil(MAX_DATAGRAM as u64), spilled);
            }
        }
        carried
    }

    pub fn blocked(&mut self, now: Instant, bytes: u64) {
        if let Some(since) = self.zero.since(now) {
            self.meter.blocked(since, bytes);
        }
    }
}

/// As fine as the windows of the report.
const SLICE: Span = Span::from_millis(100);

/// A second's worth: long enough to smooth out video's large frames.
const SLICES: usize = 10;

/// What a link carries "at that moment".
#[derive(Debug, Default)]
pub(super) struct Load {
    /// A ring of (slice number, bytes), with one more place for the slice that is not over.
    slices: [(u64, u64); SLICES + 1],
}

impl Load {
    pub fn add(&mut self, now: Instant, bytes: u64) {
        let number = now.0 / SLICE.0;
        let slice = &mut self.slices[number as usize % (SLICES + 1)];
        *slice = (number, bytes + if slice.0 == number { slice.1 } else { 0 });
    }

    pub fn rate(&self, now: Instant) -> Rate {
        let current = now.0 / SLICE.0;
        let recent = current.saturating_sub(SLICES as u64)..current;
        let bytes = self.slices.iter().filter(|slice| recent.contains(&slice.0)).map(|slice| slice.1).sum();
        Rate::of(bytes, SLICE * SLICES as u64)
    }
}
