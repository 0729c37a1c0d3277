//! Forward error correction (FEC): when to send parity, and the byte budget that it shares with retransmissions.
//!
//! Retransmission itself is in `session/retransmit.rs`.

mod decoder;
mod encoder;

pub use decoder::Decoder;
pub use encoder::Encoder;
use reed_solomon_erasure::galois_8;
use wire::{Instant, Rate, Span};

use crate::measure::Meter;

/// The most bundles in one block: as many as a parity datagram has space to list.
const MAX_MEMBERS: usize = 32;
/// The most parity datagrams for one block.
const MAX_ROWS: usize = 18;

/// How long before its deadline a packet should arrive. A call needs 99% of its packets within 300 ms, which is 100 ms
/// before the deadline. The rest allows for a last leg that is longer than the relay assumes.
const TARGET_SLACK: Span = Span::from_millis(112);
/// With less slack than this, a packet takes over 300 ms even if it is not lost.
const LEAST_TIMELY_SLACK: Span = Span::from_millis(90);
/// The shares of packets that one hop may deliver after that target, and may lose. A path of four such hops stays
/// within the 1% that a call can bear.
const TOLERABLE_LATE: f32 = 0.002_5;
const TOLERABLE_LOST: f32 = 0.000_3;
/// The least loss rate assumed when loss is bursty, because the measured rate falls to zero between bursts.
const LEAST_IN_BURSTS: f32 = 0.05;
/// Parity against bursts is expensive, and is left out if retransmissions alone can handle this loss rate.
const RESENDS_OUTLAST_BURSTS: f32 = 0.004;
/// With less time than this, a block would close before it had two members.
const LEAST_SLACK: Span = Span::from_millis(10);

/// A Cauchy matrix, every square part of which can be inverted: any `n` rows restore any `n` members.
/// Unlike a code of fixed shape, it needs no set-up when blocks differ in size.
fn coefficient(row: u8, member: usize) -> u8 {
    galois_8::div(1, (MAX_MEMBERS as u8 + row) ^ member as u8)
}

/// How much parity a bundle needs, and how soon.
#[derive(Clone, Copy, Debug)]
pub struct ParityNeed {
    /// The acceptable probability of loss after FEC.
    pub residual: f32,
    /// How long after the bundle its parity may be sent.
    pub slack: Span,
    /// Loss is bursty, so blocks are sized by the burst length that they survive, and not by probability.
    pub in_bursts: bool,
}

impl ParityNeed {
    /// The need of a bundle that will arrive `time_left` before its deadline if it is not lost, where each
    /// retransmission takes a further `round`. `None` if retransmissions are enough, or nothing can help.
    pub fn of(loss: f32, in_bursts: bool, time_left: Span, round: Span) -> Option<Self> {
        let loss = if in_bursts { loss.max(LEAST_IN_BURSTS) } else { loss };
        if loss < TOLERABLE_LATE || time_left < LEAST_SLACK {
            return None;
        }
        let resends_fail = |within: Span| {
            let resends = (within.0 / round.0).min(8);
            (0..resends).fold(1.0, |chance, _| chance * loss)
        };
        let mut need =
            Self { residual: TOLERABLE_LOST / resends_fail(time_left), slack: time_left, in_bursts };
        if time_left > LEAST_TIMELY_SLACK {
            need.slack = (time_left - TARGET_SLACK).max(LEAST_SLACK);
            need.residual = need.residual.min(TOLERABLE_LATE / resends_fail(need.slack));
        }
        (need.residual < if in_bursts { RESENDS_OUTLAST_BURSTS } else { loss }).then_some(need)
    }
}

/// The byte budget for retransmissions, parity and probes. Sending new data adds to it, as in a retry budget.
pub struct Budget {
    bytes: i64,
    /// The most that may be saved, and that retransmissions may overdraw.
    limit: i64,
    topped_up: Instant,
    fresh: Meter<500>,
    /// One end of the trunk is overloaded, so the budget is small.
    is_strained: bool,
}

impl Budget {
    /// Per hundred fresh bytes: enough for a third of all datagrams to be lost.
    const PERCENT: usize = 55;
    /// More for a bundle that has parity against bursts, which alone takes 53, and 86 for speech.
    const PERCENT_IN_BURSTS: usize = 65;
    /// While either end is overloaded. Savings shrink likewise.
    const PERCENT_IF_STRAINED: usize = 10;
    /// On top comes the trunk's own rate of new data, within these bounds. The small blocks of a trunk with one call
    /// need more parity, and one with none must still repair signals.
    const ALLOWANCE: (Rate, Rate) = (Rate::from_kbps(32), Rate::from_kbps(512));
    const ALLOWANCE_IF_STRAINED: Rate = Rate::from_kbps(2);
    /// The budget holds this long at the trunk's rate, enough for a long burst or a key frame's parity.
    const SAVINGS: Span = Span::from_millis(150);
    const LEAST_SAVINGS: u64 = 12_000;

    pub fn new(now: Instant) -> Self {
        let limit = Self::LEAST_SAVINGS as i64;
        Self { bytes: limit, limit, topped_up: now, fresh: Meter::default(), is_strained: false }
    }

    pub fn earn(&mut self, now: Instant, fresh: usize, in_bursts: bool) {
        let percent = match (self.is_strained, in_bursts) {
            (true, _) => Self::PERCENT_IF_STRAINED,
            (_, true) => Self::PERCENT_IN_BURSTS,
            _ => Self::PERCENT,
        };
        self.bytes += (fresh * percent / 100) as i64;
        self.fresh.add(now, fresh);
    }

    /// Adds the allowance, and caps the budget for a trunk that sends at `rate`.
    pub fn top_up(&mut self, now: Instant, rate: Rate, is_strained: bool) {
        let (savings, (least, most)) = (rate.bytes_in(Self::SAVINGS), Self::ALLOWANCE);
        let (allowance, limit) = match is_strained {
            true => (Self::ALLOWANCE_IF_STRAINED, 1 + savings * Self::PERCENT_IF_STRAINED as u64 / 100),
            false => (self.fresh.rate(now).clamp(least, most), savings.max(Self::LEAST_SAVINGS)),
        };
        let allowance = allowance.bytes_in(now - self.topped_up);
        (self.limit, self.is_strained) = (limit as i64, is_strained);
        self.bytes = (self.bytes + allowance as i64).min(self.limit);
        if allowance > 0 {
            self.topped_up = now;
        }
    }

    /// Pays for a probe. None is ever refused, since a failure must be found, so they take only what has been saved.
    pub fn spend_on_probe(&mut self, bytes: usize) {
        self.bytes -= (bytes as i64).min(self.bytes.max(0));
    }

    pub fn allows_parity(&self) -> bool {
        self.bytes > 0
    }

    /// A retransmission is certainly needed, so it may overdraw the budget. Parity waits until that is repaid.
    pub fn allows_resend(&self) -> bool {
        self.bytes > -self.limit
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as i64;
    }
}
