//! Host stalls, which hold up a relay, a load generator or a site's network without telling it.

use emulation::{Dice, Use};
use scenario::{Scenario, Stall, Stalled};
use wire::{Instant, Span, mix};

/// Stalls are between the longest and this share of it, and each doubling is as likely as the last.
const SHORTEST: f64 = 0.2;

/// After a whole machine has stopped, its threads get a core again in any order, within about this long.
const WAKING: Span = Span::from_millis(4);

/// The stalls of one thing. They follow from the seed and the time alone, so they may be asked for in any order.
#[derive(Clone, Debug)]
pub struct Stalls {
    seed: u64,
    name: u64,
    kinds: Vec<(u64, Stall)>,
}

impl Stalls {
    /// Those of the thing that has this `number` among its `kind`.
    pub fn new(scenario: &Scenario, kind: Stalled, number: u64) -> Self {
        let is_meant = |(_, stall): &(u64, Stall)| stall.of == kind || stall.of == Stalled::Everything;
        let kinds = (0..).zip(scenario.stalls.iter().copied()).filter(is_meant).collect();
        Self { seed: scenario.seed, name: mix(kind as u64, number), kinds }
    }

    /// When something that should happen `at` this time does.
    pub fn delay(&self, at: Instant) -> Instant {
        self.kinds.iter().fold(at, |at, &(index, stall)| {
            let period = at.0 / stall.every.0;
            let dice = |name| Dice::new(self.seed, Use::Stalls, mix(mix(index, period), name));
            let is_shared = stall.of == Stalled::Everything;
            let mut chance = dice(if is_shared { 0 } else { self.name });
            let start = Instant(period * stall.every.0) + chance.within(stall.every - stall.longest);
            if at < start || at >= start + stall.longest {
                return at;
            }
            let waking = if is_shared { dice(self.name).within(WAKING) } else { Span::ZERO };
            at.max(
                start + (stall.longest.scaled(SHORTEST.powf(chance.fraction())) + waking).min(stall.longest),
            )
        })
    }
}
