//! Inbound loss, from gaps in the numbers of the datagrams that arrive. It shows half an RTT before outbound loss does.

use wire::{Instant, Span};

/// The counts cover the present window and the one before.
const WINDOW: Span = Span::from_millis(32);

/// The datagrams that have lately come from a relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrivals {
    /// How many.
    pub count: u32,
    /// How many of them came after a gap. A run of losses is one gap, so an outage or a burst counts for little.
    gaps: u32,
    /// How many came after a later one.
    overtaken: u32,
}

impl Arrivals {
    /// Whether there are at `least` so many gaps that reordering does not explain, and one for each `one_in` datagrams.
    pub fn has_gaps(self, (least, one_in): (u32, u32)) -> bool {
        let gaps = self.gaps.saturating_sub(self.overtaken);
        gaps >= least && gaps * one_in >= self.count
    }
}

impl std::iter::Sum for Arrivals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| Self {
            count: a.count + b.count,
            gaps: a.gaps + b.gaps,
            overtaken: a.overtaken + b.overtaken,
        })
    }
}

#[derive(Default)]
pub struct ArrivalMeter {
    window_ends: Instant,
    windows: [Arrivals; 2],
}

impl ArrivalMeter {
    /// Counts the datagram with this `number`, given the `newest` before it.
    #[inline]
    pub fn note(&mut self, now: Instant, number: u64, newest: u64) {
        if now >= self.window_ends {
            let previous =
                if now < self.window_ends + WINDOW { self.windows[0] } else { Arrivals::default() };
            *self = Self { window_ends: now + WINDOW, windows: [Arrivals::default(), previous] };
        }
        let present = &mut self.windows[0];
        present.count += 1;
        present.gaps += u32::from(number > newest + 1);
        present.overtaken += u32::from(number < newest);
    }

    pub fn read(&self, now: Instant) -> Arrivals {
        let fresh = usize::from(now < self.window_ends) + usize::from(now < self.window_ends + WINDOW);
        self.windows[..fresh].iter().copied().sum()
    }
}
