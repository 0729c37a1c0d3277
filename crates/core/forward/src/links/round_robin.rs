//! Weighted round robin over the gateways of a busy site, in proportion to the capacity that their callers leave.

use wire::{Instant, Rate, RelayId};

use crate::neighbours::Neighbours;

/// Each gateway, its weight, and the bytes assigned to it. It is empty unless one of them is busy.
#[derive(Default)]
pub(super) struct RoundRobin(Vec<(RelayId, f32, f32)>);

impl RoundRobin {
    /// Starts afresh with `gateways`, each of which has this `capacity`.
    pub fn reset(&mut self, now: Instant, gateways: &[RelayId], capacity: Rate, neighbours: &Neighbours) {
        self.0.clear();
        if gateways.iter().any(|&relay| neighbours.load_of(now, relay).is_busy()) {
            let weight = |relay| (capacity - neighbours.load_of(now, relay).callers).0.max(1) as f32;
            self.0.extend(gateways.iter().map(|&relay| (relay, weight(relay), 0.0)));
        }
    }

    pub fn is_active(&self) -> bool {
        !self.0.is_empty()
    }

    /// The gateway whose turn it is, `except` one.
    pub fn pick(&mut self, bytes: usize, except: Option<RelayId>) -> Option<RelayId> {
        let fill = |&(_, weight, assigned): &(RelayId, f32, f32)| (assigned + bytes as f32) / weight;
        let others = self.0.iter_mut().filter(|(relay, ..)| Some(*relay) != except);
        let (relay, _, assigned) = others.min_by(|a, b| fill(a).total_cmp(&fill(b)))?;
        *assigned += bytes as f32;
        Some(*relay)
    }
}
