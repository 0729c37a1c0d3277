//! Fluid traffic: it is given as a rate, and shares a queue with datagrams.

use wire::{Instant, Rate, Span, mix};

/// The datagrams' own rate is taken over this long, which is short beside the time that a queue takes to fill.
const WINDOW: Span = Span::from_millis(10);

/// What a stream has brought to a queue, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Poured {
    pub offered: f64,
    pub spilled: f64,
}

/// A steady inflow.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Stream {
    pub rate: Rate,
    /// Until when it has been added to the queue.
    pub settled: Instant,
    pub poured: Poured,
    /// When the present window of datagrams began, their bytes in it, and their rate in the one before.
    datagrams: (Instant, u64, Rate),
}

impl Stream {
    /// Notes a datagram, and says whether a queue that is full and drains at `drain` would drop it.
    /// It has the same chance as any part of the stream.
    pub fn crowds_out(&mut self, now: Instant, bytes: u64, drain: Rate) -> bool {
        let (since, so_far, rate) = &mut self.datagrams;
        if now >= *since + WINDOW {
            (*rate, *since, *so_far) = (Rate::of(*so_far, now - *since), now, 0);
        }
        *so_far += bytes;
        mix(now.0, *so_far) % (self.rate + *rate).0.max(1) >= drain.0
    }
}
