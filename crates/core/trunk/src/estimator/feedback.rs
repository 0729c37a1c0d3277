//! Turns acknowledgements into feedback for the bandwidth estimator: delay, bytes sent and bytes delivered.

use wire::{Instant, Span};

/// The least delay may rise by one part in this many (100 ppm), to allow for clock drift.
const DRIFT: u64 = 10_000;

/// What happened to the datagrams that were sent since the previous feedback.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Feedback {
    /// They were all sent after this.
    pub since: Instant,
    /// When the newest of them was sent.
    pub sent_at: Instant,
    /// Its one-way delay above the least seen. `None` if a machine at either end has delayed it by an unknown time.
    pub extra_delay: Option<Span>,
    /// How many there were.
    pub datagrams: u32,
    /// Their size, with every header.
    pub bytes_sent: u32,
    /// What has newly arrived. After reordering it can be more than was sent.
    pub bytes_delivered: u32,
    /// The path's reordering window. A datagram may look lost for this long and still arrive.
    pub reordering: Span,
    /// The relay at one end or the other is overloaded, so the link is sent no padding.
    pub is_strained: bool,
}

/// Running totals up to the newest datagram that has been acknowledged. They wrap.
#[derive(Clone, Copy, Default)]
pub struct Acknowledged {
    pub datagrams: u32,
    pub bytes_sent: u32,
    pub bytes_delivered: u32,
}

/// Turns one session's acknowledgements into feedback.
#[derive(Default)]
pub struct Sampler {
    last: Option<(Instant, Acknowledged)>,
    /// The least one-way delay in µs, which includes the offset between the two clocks.
    least_delay: Option<(i64, Instant)>,
}

impl Sampler {
    /// Adds an acknowledgement. Its newest datagram left at `sent_at`, and `arrived` is by the peer's clock.
    pub fn sample(
        &mut self,
        sent_at: Instant,
        arrived: Option<i64>,
        totals: Acknowledged,
        reordering: Span,
    ) -> Option<Feedback> {
        let extra_delay = arrived.map(|arrived| {
            let delay = arrived - sent_at.0 as i64;
            let drifted = |(least, at): (i64, Instant)| least + ((sent_at - at).0 / DRIFT) as i64;
            let least = self.least_delay.map_or(delay, drifted);
            if delay <= least {
                self.least_delay = Some((delay, sent_at));
            }
            Span((delay - least).max(0) as u64)
        });
        let (since, before) = self.last.replace((sent_at, totals))?;
        Some(Feedback {
            since,
            sent_at,
            extra_delay,
            reordering,
            is_strained: false,
            datagrams: totals.datagrams.wrapping_sub(before.datagrams),
            bytes_sent: totals.bytes_sent.wrapping_sub(before.bytes_sent),
            bytes_delivered: totals.bytes_delivered.wrapping_sub(before.bytes_delivered),
        })
    }

    /// Leaves out what was sent since the last feedback, because an outage says nothing about the rate.
    pub fn skip(&mut self) {
        self.last = None;
    }
}
