//! The delays of the packets that were sent just after a fault, by when they were sent.

use std::ops::Range;

use wire::{LIFETIME, Span};

/// The resolution of the time of sending, and how many such steps are kept.
const STEP: Span = Span::from_millis(5);
const STEPS: usize = 400;

/// A count for each millisecond of delay. The last is for all that came too late.
const COUNTS: usize = (LIFETIME.0 / 1_000) as usize + 1;

#[derive(Clone)]
pub struct Delays(Vec<[u32; COUNTS]>);

impl Default for Delays {
    fn default() -> Self {
        Self(vec![[0; COUNTS]; STEPS])
    }
}

impl Delays {
    /// Counts a packet that was `sent` so long after the fault.
    pub fn note(&mut self, sent: Span, delay: Span) {
        if let Some(counts) = self.0.get_mut(step(sent)) {
            counts[((delay.0 / 1_000) as usize).min(COUNTS - 1)] += 1;
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()).for_each(|(own, it)| *own += it);
    }

    /// The delay that so many `percent` did not exceed, of the packets that were `sent` then and arrived.
    pub fn percentile(&self, sent: Range<Span>, percent: u64) -> Option<Span> {
        let steps = self.0.get(step(sent.start)..=step(sent.end).min(STEPS - 1))?;
        let count = |millis: usize| steps.iter().map(|it| u64::from(it[millis])).sum::<u64>();
        let (all, mut so_far) = ((0..COUNTS).map(count).sum::<u64>(), 0);
        let is_reached = |&millis: &usize| {
            so_far += count(millis);
            so_far > 0 && so_far * 100 >= all * percent
        };
        (0..COUNTS).find(is_reached).map(|millis| Span::from_millis(millis as u64))
    }
}

fn step(sent: Span) -> usize {
    (sent.0 / STEP.0) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_of_the_packets_that_were_sent_in_its_time() {
        let (mut delays, mut all, ms) = (Delays::default(), Delays::default(), Span::from_millis);
        (1..=100).for_each(|delay| delays.note(ms(12), ms(delay)));
        delays.note(ms(500), ms(900));
        all.add(&delays);
        assert_eq!([50, 99].map(|it| all.percentile(ms(0)..ms(100), it)), [Some(ms(50)), Some(ms(99))]);
        assert_eq!(all.percentile(ms(200)..ms(9_000), 50), Some(LIFETIME));
        assert_eq!(all.percentile(ms(20)..ms(100), 50), None);
    }
}
