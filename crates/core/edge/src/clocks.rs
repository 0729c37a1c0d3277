//! The wall clocks that date tickets. A ticket's age is judged by its writer's clock, so siblings tell each other theirs.

use std::collections::BTreeMap;

use wire::{Instant, RelayId, Span, WallClock};

use super::{Context, Edge};
use forward::parts::Parts;
use forward::signal::{Audit, Signal};

/// How often the siblings are told the time, unless it is stepped.
const TELL_EVERY: Span = Span::from_secs(5);

/// What is known of the siblings' clocks.
#[derive(Default)]
pub(super) struct Clocks {
    siblings: BTreeMap<RelayId, WallClock>,
    next_telling: Instant,
}

impl Edge {
    /// Takes a new reading. After a step, each caller gets a ticket with the new date.
    pub fn set_wall_clock(&mut self, now: Instant, parts: &mut Parts, unix_time: u64) {
        let is_step = unix_time.abs_diff(self.edge_state.wall_clock.unix_time(now)) > 1;
        self.edge_state.wall_clock.set(now, unix_time);
        if is_step {
            self.renew_tickets();
        }
        let clocks = &mut self.edge_state.clocks;
        if parts.view.lane.is_first() && (is_step || now >= clocks.next_telling) {
            clocks.next_telling = now + TELL_EVERY;
            for &sibling in
                parts.neighbours.siblings.iter().filter(|&&it| parts.neighbours.tier(now, it).answers())
            {
                parts.out.tell_neighbour(sibling, Signal::Audit(Audit::Clock(unix_time)));
            }
        }
    }

    /// Notes the time by the clock of a `sibling`. A stolen one could as well forge its tickets.
    pub fn on_clock(&mut self, now: Instant, sibling: RelayId, unix_time: u64) {
        self.edge_state.clocks.siblings.insert(sibling, WallClock::read(now, unix_time.min(u64::MAX / 2)));
    }
}

impl Context<'_> {
    /// The time by the clock of a ticket's `writer`, or by our own if that is not known.
    pub fn unix_time_at(&self, writer: Option<RelayId>) -> u64 {
        let clock = writer.and_then(|writer| self.edge_state.clocks.siblings.get(&writer));
        clock.unwrap_or(&self.edge_state.wall_clock).unix_time(self.now)
    }
}
