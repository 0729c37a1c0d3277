//! Making up for loss: what to spend on it, and when parity is worth sending.

mod decoder;
mod encoder;

pub use decoder::Decoder;
pub use encoder::Encoder;
use reed_solomon_erasure::galois_8;
use wire::{Instant, Rate, Span};

/// The most bundles in one block of parity: as many as a datagram has room to name.
const MAX_MEMBERS: usize = 32;
/// The most parity datagrams for one block.
const MAX_ROWS: usize = 18;

/// A call needs 99% of its packets within 300 ms, which is 100 ms before they are due. The last leg may be
/// longer than a relay takes it to be, so it aims earlier.
const COMFORT: Span = Span::from_millis(112);
/// With less than this to spare, a packet takes over 300 ms even if it is not lost.
const PAST_COMFORT: Span = Span::from_millis(90);
/// The shares that one hop may deliver after that, and not at all. A path of four such hops stays
/// within the 1% that a call can bear.
const TOLERABLE_LATE: f32 = 0.002_5;
const TOLERABLE_LOST: f32 = 0.000_3;
/// Between bursts the measured loss falls to nothing, and the next one is no less likely.
const LEAST_IN_BURSTS: f32 = 0.05;
/// Parity against bursts is dear, and is left out if resends can make up for this share.
const RESENDS_OUTLAST_BURSTS: f32 = 0.004;
/// With less time than this, a block would close before it had two members.
const LEAST_SLACK: Span = Span::from_millis(10);

/// A Cauchy matrix, every square part of which can be inverted: any `n` rows restore any `n` members.
/// Unlike a code of fixed shape, it needs no set-up when blocks differ in size.
fn coefficient(row: u8, member: usize) -> u8 {
    galois_8::div(1, (MAX_MEMBERS as u8 + row) ^ member as u8)
}

/// What a bundle needs of parity.
#[derive(Clone, Copy, Debug)]
pub struct ParityNeed {
    /// The chance of loss that may be left after it.
    pub residual: f32,
    /// How much later than the bundle it may be sent.
    pub slack: Span,
    /// Loss comes in bursts, so what counts is not the chance but how long a burst a block can outlast.
    pub in_bursts: bool,
}

impl ParityNeed {
    /// For a bundle that will arrive with `spare` time left, if it is not lost, where each resend
    /// takes a further `round`. It is `None` if resends are enough, or nothing can help.
    pub fn of(loss: f32, in_bursts: bool, spare: Span, round: Option<Span>) -> Option<Self> {
        let loss = if in_bursts { loss.max(LEAST_IN_BURSTS) } else { loss };
        if loss < TOLERABLE_LATE || spare < LEAST_SLACK {
            return None;
        }
        let resends_fail = |within: Span| {
            let resends = round.map_or(0, |round| (within.0 / round.0).min(8));
            (0..resends).fold(1.0, |chance, _| chance * loss)
        };
        let mut need = Self { residual: TOLERABLE_LOST / resends_fail(spare), slack: spare, in_bursts };
        if spare > PAST_COMFORT {
            need.slack = (spare - COMFORT).max(LEAST_SLACK);
            need.residual = need.residual.min(TOLERABLE_LATE / resends_fail(need.slack));
        }
        (need.residual < if in_bursts { RESENDS_OUTLAST_BURSTS } else { loss }).then_some(need)
    }
}

/// The bytes that resends and parity may use. They are earned by sending fresh ones.
pub struct Budget {
    bytes: i64,
    /// The most that may be saved, and that resends may borrow.
    limit: i64,
    topped_up: Instant,
}

impl Budget {
    /// Per hundred fresh bytes: enough for a third of all datagrams to be lost.
    const PERCENT: usize = 55;
    /// More for a bundle that has parity against bursts, which alone takes 53, and 86 for speech.
    const PERCENT_IN_BURSTS: usize = 65;
    /// Granted whatever is sent, so that a trunk with one call or none can repair too.
    const ALLOWANCE: Rate = Rate::from_kbps(512);
    /// It saves up for a long burst or a key frame's parity, and for at least a few full datagrams.
    const SAVINGS: Span = Span::from_millis(150);
    const LEAST_SAVINGS: u64 = 12_000;

    pub fn new(now: Instant) -> Self {
        let limit = Self::LEAST_SAVINGS as i64;
        Self { bytes: limit, limit, topped_up: now }
    }

    pub fn earn(&mut self, fresh: usize, in_bursts: bool) {
        let percent = if in_bursts { Self::PERCENT_IN_BURSTS } else { Self::PERCENT };
        self.bytes += (fresh * percent / 100) as i64;
    }

    /// Adds the allowance, and takes away what may not be saved by a trunk that sends at `rate`.
    pub fn top_up(&mut self, now: Instant, rate: Rate) {
        let allowance = Self::ALLOWANCE.bytes_in(now - self.topped_up);
        self.limit = rate.bytes_in(Self::SAVINGS).max(Self::LEAST_SAVINGS) as i64;
        self.bytes = (self.bytes + allowance as i64).min(self.limit);
        if allowance > 0 {
            self.topped_up = now;
        }
    }

    pub fn allows_parity(&self) -> bool {
        self.bytes > 0
    }

    /// A resend is known to be needed, so it may borrow, and parity waits until that is paid back.
    pub fn allows_resend(&self) -> bool {
        self.bytes > -self.limit
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as i64;
    }
}
