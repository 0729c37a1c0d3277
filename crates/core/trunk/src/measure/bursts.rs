//! Detects bursty loss, which needs different parity from independent loss.

use wire::Instant;

/// Losses this close in number are one run, since parity and acknowledgements lie between bundles.
const NEIGHBOURS: u64 = 2;
/// The cap on the length of a run, so that a single outage does not count as bursty loss.
const LONGEST_RUN: f32 = 6.0;
/// The threshold for bursty loss. Two long runs within about a second reach it, and it holds for up to ten.
const CONVINCED: f32 = 6.5;
const MOST_EVIDENCE: f32 = 15.0;
const FADE_PER_SECOND: f32 = 1.5;

/// Sums by how much runs of lost bundles are longer than chance would make them (Page's test).
#[derive(Default)]
pub struct Bursts {
    last_lost: u64,
    run: f32,
    evidence: f32,
    noted: Instant,
    convinced: bool,
}

impl Bursts {
    /// Notes that the bundle in datagram `number` was lost, while the share lost is `loss`.
    pub fn note(&mut self, now: Instant, number: u64, loss: f32) {
        (self.evidence, self.convinced, self.noted) = (self.evidence(now), self.is_so(now), now);
        if number - self.last_lost > NEIGHBOURS {
            // Only the length beyond what independent loss would give is evidence. The first verdict needs more.
            let by_chance = if self.convinced { 1.5 } else { 1.6 + 6.0 * loss }.max((1.0 - loss).powi(-2));
            let excess = std::mem::take(&mut self.run).min(LONGEST_RUN) - by_chance;
            self.evidence = (self.evidence + excess).clamp(0.0, MOST_EVIDENCE);
            self.convinced |= self.evidence >= CONVINCED;
        }
        (self.last_lost, self.run) = (number, self.run + 1.0);
    }

    pub fn is_so(&self, now: Instant) -> bool {
        self.convinced && self.evidence(now) > 0.0
    }

    fn evidence(&self, now: Instant) -> f32 {
        (self.evidence - FADE_PER_SECOND * (now - self.noted).0 as f32 / 1e6).max(0.0)
    }
}
