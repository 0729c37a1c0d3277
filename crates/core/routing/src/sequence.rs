//! Puts each edge's claims back in the order in which they were made.
//!
//! A claim says which grants it replaces. If it overtook an earlier one that a hop had to send again, the legs
//! which that one settles would be counted twice, and that one would then undo it.

use std::collections::BTreeMap;

use wire::{Instant, RelayId, Span};

use crate::{REFRESH, Refresh};

/// A missing claim is waited for this long: a round trip of the longest link.
const PATIENCE: Span = Span::from_millis(400);

/// A claim that is further ahead than this follows ones that went to another site leader.
const WINDOW: u32 = 4;

/// An edge that has been quiet this long holds nothing here, and will count from zero again.
const MEMORY: Span = Span(REFRESH.0 * 5);

#[derive(Debug, Default)]
pub(crate) struct Sequence(BTreeMap<RelayId, FromEdge>);

#[derive(Debug, Default)]
struct FromEdge {
    next: u32,
    /// When a claim was last passed on, or the first of the `early` ones came.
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
    /// Takes a claim, and gives those that can now be recorded.
    pub fn take(&mut self, now: Instant, edge: RelayId, refresh: Refresh) -> Vec<Refresh> {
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

    /// Gives the claims that have waited long enough for a missing one.
    pub fn overdue(&mut self, now: Instant) -> Vec<(RelayId, Refresh)> {
        self.0.retain(|_, from| now < from.since + MEMORY);
        let mut overdue = Vec::new();
        for (&edge, from) in self.0.iter_mut().filter(|(_, from)| now >= from.since + PATIENCE) {
            while let Some((_, refresh)) = from.early.pop_first() {
                // One that later ones have overtaken meanwhile is of no more use.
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
    fn a_claim_waits_for_the_one_before_it_but_not_for_long() {
        let (mut sequence, edge) = (Sequence::default(), RelayId { site: SiteId(0), index: 0 });
        let mut take = |number| {
            let passed = sequence.take(Instant(0), edge, Refresh { number, ..Refresh::default() });
            passed.iter().map(|refresh| refresh.number).collect::<Vec<_>>()
        };
        assert_eq!([0, 2, 1, 4].map(&mut take), [vec![0], vec![], vec![1, 2], vec![]]);
        assert_eq!([Span::ZERO, PATIENCE].map(|wait| sequence.overdue(Instant(0) + wait).len()), [0, 1]);
    }
}
