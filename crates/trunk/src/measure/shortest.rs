//! The shortest round trip known on a path: the only time at which its two ways are taken to be equally long.
//!
//! When a round trip has grown, the clocks show for a while which way did. But they drift, and after some minutes
//! a queue that stands one way looks just like a path that is longer both ways. So a session never forgets.

use wire::{Instant, Span};

use super::inflow::CLOSE;

/// Paths do change for good, so a round trip is passed on only until it has not been seen for this long.
/// No fault lasts so long, and a session that begins later still is no worse off than the first.
const HANDED_DOWN_FOR: Span = Span::from_secs(86_400);

const NEARLY: Span = Span(CLOSE as u64);

#[derive(Default)]
pub struct Shortest {
    known: Option<Span>,
    /// What new sessions are told, and when a round trip was last nearly so short.
    handed_down: Option<(Span, Instant)>,
}

impl Shortest {
    /// Takes word of a round trip that another session knew.
    pub fn recall(&mut self, now: Instant, round_trip: Span) {
        self.lower(round_trip);
        self.handed_down = Some(match self.handed_down {
            Some((old, seen)) if old + NEARLY < round_trip && now - seen < HANDED_DOWN_FOR => (old, seen),
            Some((old, _)) if round_trip <= old + NEARLY => (old.min(round_trip), now),
            _ => (round_trip, now),
        });
    }

    /// Notes the sum of the `least` delays each way, and what the `latest` round trip took.
    pub fn note(&mut self, now: Instant, least: Span, latest: Span) {
        self.lower(least);
        // A clock that has slipped makes the sum too low, which must not spread to other sessions.
        if latest <= least + NEARLY {
            self.recall(now, least);
        }
    }

    pub fn known(&self) -> Option<Span> {
        self.known
    }

    pub fn handed_down(&self) -> Option<Span> {
        self.handed_down.map(|(round_trip, _)| round_trip)
    }

    fn lower(&mut self, round_trip: Span) {
        self.known = Some(self.known.map_or(round_trip, |known| known.min(round_trip)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Span {
        Span::from_millis(millis)
    }

    #[test]
    fn a_round_trip_is_never_forgotten_but_is_handed_down_for_only_a_day() {
        let (mut shortest, start) = (Shortest::default(), Instant(5));
        shortest.recall(start, ms(70));
        shortest.note(start + HANDED_DOWN_FOR - ms(1), ms(170), ms(171));
        assert_eq!(shortest.handed_down(), Some(ms(70)));
        shortest.note(start + HANDED_DOWN_FOR, ms(170), ms(171));
        assert_eq!((shortest.known(), shortest.handed_down()), (Some(ms(70)), Some(ms(170))));
    }

    #[test]
    fn what_no_round_trip_came_near_is_not_handed_down() {
        let mut shortest = Shortest::default();
        shortest.note(Instant(5), ms(70), ms(71));
        shortest.note(Instant(6), ms(0), ms(71));
        assert_eq!((shortest.known(), shortest.handed_down()), (Some(ms(0)), Some(ms(70))));
    }
}
