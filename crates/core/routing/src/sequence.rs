//! Puts each edge's refreshes back in the order in which they were sent.
//!
//! A refresh lists the grants that it replaces. If it overtook an earlier one that was retransmitted, the legs which
//! the earlier one settles would be counted twice, and the earlier one would then overwrite it.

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
    /// When a refresh was last released, or the first of the `early` ones arrived.
    since: Instant,
    early: BTreeMap<u32, Refresh>,
}

impl FromEdge {
    fn pass(&mut self, now: Instant, refresh: Refresh) -> Vec<Refresh> {
        let mut in_order = vec![refresh];
        while let Some(last) = in_order.last()
            && let Some(next) = self.early.remove(&last.number.wrapping_add(1))
        {
            in_order.push(next);
        }
        (self.next, self.since) = (in_order[in_order.len() - 1].number.wrapping_add(1), now);
        in_order
    }
}

impl Sequence {
    /// Takes a refresh, and returns those that can now be recorded, in order.
    pub fn take(&mut self, now: Instant, edge: LaneId, refresh: Refresh) -> Vec<Refresh> {
        let from = self.0.entry(edge).or_default();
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
}
