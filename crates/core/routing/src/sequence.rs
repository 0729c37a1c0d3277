//! Puts each edge's refreshes back in the order in which they were sent.
//!
//! A refresh lists the grants that it replaces. If it overtook an earlier one that was retransmitted, the legs which
//! the earlier one settles would be counted twice, and the earlier one would then overwrite it. A retransmission may
//! also bring a refresh a second time, which would do the same.

use std::collections::BTreeMap;

use wire::{Instant, LaneId, Span};

use crate::{REFRESH, Refresh};

/// How long to wait for a missing refresh: the RTT of the longest link.
const REORDER_TIMEOUT: Span = Span::from_millis(400);

/// The reordering window. After a larger jump, the missing refreshes are assumed to have gone to another site leader.
const WINDOW: u32 = 4;

/// An edge that has been quiet this long holds nothing here, and will number its refreshes from zero again.
const MEMORY: Span = Span(REFRESH.0 * 5);

#[derive(Debug, Default)]
pub(crate) struct Sequence(BTreeMap<LaneId, FromEdge>);

#[derive(Debug, Default)]
struct FromEdge {
    next: u32,
    /// Which of the numbers before that have been released. The lowest bit is for the latest.
    released: u32,
    /// When a refresh was last released, or the first of the `early` ones arrived.
    since: Instant,
    early: BTreeMap<u32, Refresh>,
}

impl FromEdge {
    /// Whether this `number` has just been released. An edge that starts again begins at zero, or after a pause.
    fn is_duplicate(&self, now: Instant, number: u32) -> bool {
        let place = self.next.wrapping_sub(number).wrapping_sub(1);
        number != 0 && now < self.since + REORDER_TIMEOUT && self.released.unbounded_shr(place) & 1 == 1
    }

    fn pass(&mut self, now: Instant, refresh: Refresh) -> Vec<Refresh> {
        let mut in_order = vec![refresh];
        while let Some(last) = in_order.last()
            && let Some(next) = self.early.remove(&last.number.wrapping_add(1))
        {
            in_order.push(next);
        }
        for next in in_order.iter().map(|it| it.number.wrapping_add(1)) {
            self.released = self.released.unbounded_shl(next.wrapping_sub(self.next)) | 1;
            self.next = next;
        }
        self.since = now;
        in_order
    }
}

impl Sequence {
    /// Takes a refresh, and returns those that can now be recorded, in order.
    pub fn take(&mut self, now: Instant, edge: LaneId, refresh: Refresh) -> Vec<Refresh> {
        let from = self.0.entry(edge).or_default();
        if from.is_duplicate(now, refresh.number) {
            return Vec::new();
        }
        if !(1..=WINDOW).contains(&refresh.number.wrapping_sub(from.next))
            || from.early.len() >= WINDOW as usize
        {
            return from.pass(now, refresh);
        }
        if from.early.is_empty() {
            from.since = now;
        }
        from.early.insert(refresh.number, refresh);
        Vec::new()
    }

    /// Returns the refreshes that have timed out waiting for a missing one.
    pub fn overdue(&mut self, now: Instant) -> Vec<(LaneId, Refresh)> {
        self.0.retain(|_, from| now < from.since + MEMORY);
        let mut overdue = Vec::new();
        for (&edge, from) in self.0.iter_mut().filter(|(_, from)| now >= from.since + REORDER_TIMEOUT) {
            while let Some((_, refresh)) = from.early.pop_first() {
                // Drop a refresh that later ones have overtaken meanwhile.
                if refresh.number >= from.next {
                    overdue.extend(from.pass(now, refresh).into_iter().map(|refresh| (edge, refresh)));
                }
            }
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use wire::SiteId;

    use super::*;

    #[test]
    fn a_refresh_waits_for_the_one_before_it_but_not_for_long() {
        let (mut sequence, edge) = (Sequence::default(), wire::RelayId { site: SiteId(0), index: 0 }.into());
        let mut take = |number| {
            let passed = sequence.take(Instant(0), edge, Refresh { number, ..Refresh::default() });
            passed.iter().map(|refresh| refresh.number).collect::<Vec<_>>()
        };
        assert_eq!([0, 2, 1, 4].map(&mut take), [vec![0], vec![], vec![1, 2], vec![]]);
        assert_eq!(
            [Span::ZERO, REORDER_TIMEOUT].map(|wait| sequence.overdue(Instant(0) + wait).len()),
            [0, 1]
        );
    }

    #[test]
    fn a_refresh_that_comes_twice_is_recorded_once_but_an_edge_may_start_again() {
        let (mut sequence, edge) = (Sequence::default(), wire::RelayId { site: SiteId(0), index: 0 }.into());
        let mut take = |(ms, number)| {
            let now = Instant(0) + Span::from_millis(ms);
            sequence.take(now, edge, Refresh { number, ..Refresh::default() }).len()
        };
        assert_eq!([(0, 0), (0, 1), (0, 2), (100, 1), (100, 2), (100, 3)].map(&mut take), [1, 1, 1, 0, 0, 1]);
        assert_eq!([(200, 0), (200, 1), (200, 2)].map(&mut take), [1; 3]);
        assert_eq!(take((1_200, 1)), 1, "it started again, and its first was lost");
    }
}
