//! Samples of a stream's last seconds. They tell a stream that has begun again from copies of what it has sent.

use std::collections::VecDeque;

use wire::{Instant, Span};

use crate::duplicates::digest;
use crate::packet::Header;

/// No sender resends a packet after this long, so one that is older has been overtaken, even if the numbers have wrapped.
pub const OLDEST_RESENT: Span = Span::from_secs(10);

/// The time between two samples.
const INTERVAL: Span = Span::from_millis(250);

const MOST: usize = (OLDEST_RESENT.0 / INTERVAL.0) as usize + 1;

#[derive(Clone, Copy)]
struct Sample {
    timestamp: u32,
    sequence: u16,
    digest: u16,
}

#[derive(Clone, Default)]
pub struct History {
    samples: VecDeque<Sample>,
    next: Instant,
}

impl History {
    /// Notes a `packet` that nothing has overtaken.
    pub fn note(&mut self, arrived: Instant, Header { timestamp, sequence, .. }: Header, packet: &[u8]) {
        if arrived >= self.next {
            self.next = arrived + INTERVAL;
            self.samples.truncate(MOST - 1);
            self.samples.reserve_exact(MOST - self.samples.len());
            self.samples.push_front(Sample { timestamp, sequence, digest: digest(packet) as u16 });
        }
    }

    /// When it next takes a sample.
    pub fn next(&self) -> Instant {
        self.next
    }

    /// Whether a `packet` can't be one of those seconds. It has the number of a sample but other bytes, or is before one
    /// by its number and over so many `ticks` after it by its timestamp.
    pub fn excludes(&self, header: Header, packet: &[u8], ticks: u64) -> bool {
        self.samples.iter().any(|it| match it.sequence.wrapping_sub(header.sequence).cast_signed() {
            0 => it.digest != digest(packet) as u16,
            1.. => u64::try_from(header.timestamp.wrapping_sub(it.timestamp).cast_signed())
                .is_ok_and(|it| it > ticks),
            _ => false,
        })
    }
}
