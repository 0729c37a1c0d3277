//! The counts of all voices together.

use hdrhistogram::Histogram;
use wire::Span;

/// What became of the packets that were sent in some window of time.
#[derive(Clone, Debug)]
pub struct Tally {
    /// The packets that all calls together should send in a second.
    pub nominal_rate: f64,
    /// How many were sent. A generator that falls behind leaves some out.
    pub sent: u64,
    /// How many arrived whole, once, where they should.
    pub heard: u64,
    /// Packets of any time that were damaged, repeated or of another call.
    pub wrong: u64,
    /// Packets of any time that were delivered after their lifetime.
    pub late: u64,
    /// How late the generator was with the latest of them.
    pub lag: Span,
    pub(super) delays: Histogram<u64>,
}

impl Default for Tally {
    fn default() -> Self {
        let delays = Histogram::new(2).expect("two figures are allowed");
        Self { nominal_rate: 0.0, sent: 0, heard: 0, wrong: 0, late: 0, lag: Span::ZERO, delays }
    }
}

impl Tally {
    /// The share that did not arrive.
    pub fn loss(&self) -> f64 {
        1.0 - self.heard as f64 / self.sent.max(1) as f64
    }

    /// The delay from sender to receiver that this `share` of them did not exceed.
    pub fn delay(&self, share: f64) -> Span {
        Span(self.delays.value_at_quantile(share))
    }

    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            nominal_rate: self.nominal_rate + other.nominal_rate,
            sent: self.sent + other.sent,
            heard: self.heard + other.heard,
            wrong: self.wrong + other.wrong,
            late: self.late + other.late,
            lag: self.lag.max(other.lag),
            delays: self.delays + other.delays,
        }
    }
}
