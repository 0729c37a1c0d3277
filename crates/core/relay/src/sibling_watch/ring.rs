//! Which siblings a relay watches on behalf of a large site.
//!
//! The site's relays form a ring, in the order of their numbers. A relay *on duty* watches round it in both directions,
//! as far as the next relay that is on duty too. So each relay has two watchers, whatever has failed and whichever
//! relays are of an earlier version. Duty begins when any relay needs a sibling watched, and is passed round the ring.

use std::collections::{BTreeMap, BTreeSet};

use wire::{Instant, RelayId, Span};

/// Duty ends this long after it was last asked for. It is renewed when half of that is left.
pub const DUTY: Span = Span::from_secs(20);

/// A neighbour is reminded of it this often, and at once if it has grown by more than this.
const REMINDER: Span = Span::from_secs(2);

/// A sibling that has acknowledged a datagram sent this long after it was asked, and has not answered, never will.
const ANSWER: Span = Span::from_millis(100);

/// What a sibling means for those beyond it.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Works,
    /// Those beyond it may have failed with it, and have no watcher left.
    HasJustFailed,
    HasFailed,
}

#[derive(Default)]
pub struct Ring {
    /// The end of this relay's duty.
    until: Instant,
    /// The siblings that have shown, since they last started, that they go on duty when they are asked.
    members: BTreeSet<RelayId>,
    /// The others that have been asked, and when that was first.
    asked: BTreeMap<RelayId, Instant>,
    /// When each was last told of the duty, and the end that it was told.
    told: BTreeMap<RelayId, (Instant, Instant)>,
}

impl Ring {
    pub fn is_on_duty(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Notes that this relay needs a sibling watched. Returns whether that has begun or renewed the duty.
    pub fn need(&mut self, now: Instant) -> bool {
        let is_due = now + DUTY / 2 >= self.until;
        if is_due {
            self.until = now + DUTY;
        }
        is_due
    }

    /// Notes that a `member` is on duty, which `lasts` for so long.
    pub fn join(&mut self, now: Instant, member: RelayId, lasts: Span) {
        self.members.insert(member);
        self.asked.remove(&member);
        self.until = self.until.max(now + lasts.min(DUTY));
    }

    /// Forgets a `sibling` that has restarted, perhaps as an earlier version.
    pub fn forget(&mut self, sibling: RelayId) {
        self.members.remove(&sibling);
        self.asked.remove(&sibling);
        self.told.remove(&sibling);
    }

    /// For how long the duty lasts, if a `sibling` should be told that now.
    pub fn news_for(&mut self, now: Instant, sibling: RelayId) -> Option<Span> {
        let knows = |&(at, until): &(Instant, Instant)| now < at + REMINDER && self.until <= until + REMINDER;
        if self.told.get(&sibling).is_some_and(knows) {
            return None;
        }
        if !self.members.contains(&sibling) {
            self.asked.entry(sibling).or_insert(now);
        }
        self.told.insert(sibling, (now, self.until));
        Some(self.until - now)
    }

    /// The `siblings` that `me` watches. It reaches one member further for each that has just failed, so it finds a
    /// whole rack's failure in a few steps.
    ///
    /// All count as members until one has `confirmed` later datagrams without answering. If every relay asked every other
    /// as duty began, that burst would itself make them late.
    pub fn wards(
        &self,
        me: RelayId,
        siblings: &[RelayId],
        standing: impl Fn(RelayId) -> Standing,
        confirmed: impl Fn(RelayId) -> Instant,
    ) -> BTreeSet<RelayId> {
        let is_mixed = self.asked.iter().any(|(&sibling, &asked)| confirmed(sibling) >= asked + ANSWER);
        let mut wards = BTreeSet::new();
        let mut reach = |way: &mut dyn Iterator<Item = RelayId>| {
            let mut wanted = 1;
            while wanted > 0
                && let Some(sibling) = way.next()
            {
                wards.insert(sibling);
                match standing(sibling) {
                    Standing::Works => wanted -= usize::from(!is_mixed || self.members.contains(&sibling)),
                    Standing::HasJustFailed => wanted += 1,
                    Standing::HasFailed => {}
                }
            }
        };
        reach(&mut after(me, siblings));
        reach(&mut after(me, siblings).rev());
        wards
    }
}

/// The `siblings`, which are in the order of their numbers, from the one after `me` round to the one before it.
pub fn after(me: RelayId, siblings: &[RelayId]) -> impl DoubleEndedIterator<Item = RelayId> {
    let (lower, higher) = siblings.split_at(siblings.partition_point(|&it| it < me));
    higher.iter().chain(lower).copied()
}

#[cfg(test)]
mod tests {
    use wire::SiteId;

    use super::*;

    /// The wards of relay 0 in a site of twelve.
    fn wards(earlier_version: &[u8], failed: &[u8], how: Standing) -> Vec<u8> {
        let relay = |index| RelayId { site: SiteId(0), index };
        let (mut ring, siblings) = (Ring::default(), Vec::from_iter((1..12).map(relay)));
        for &member in siblings.iter().filter(|it| !earlier_version.contains(&it.index)) {
            ring.join(Instant(0), member, DUTY);
        }
        earlier_version.iter().for_each(|&index| _ = ring.news_for(Instant(0), relay(index)));
        let standing = |it: RelayId| if failed.contains(&it.index) { how } else { Standing::Works };
        ring.wards(relay(0), &siblings, standing, |_| Instant(0) + ANSWER).iter().map(|it| it.index).collect()
    }

    #[test]
    fn a_relay_watches_as_far_as_the_next_that_watches_too() {
        assert_eq!(wards(&[], &[], Standing::Works), [1, 11]);
        assert_eq!(wards(&[1, 2, 11], &[], Standing::Works), [1, 2, 3, 10, 11]);
        assert_eq!(wards(&[], &[1, 2], Standing::HasFailed), [1, 2, 3, 11]);
        assert_eq!(wards(&[], &[1, 2], Standing::HasJustFailed), [1, 2, 3, 4, 5, 11]);
    }

    #[test]
    fn duty_that_is_passed_back_and_forth_ends() {
        let (mut rings, other) = ([Ring::default(), Ring::default()], RelayId::default());
        rings[0].need(Instant(0));
        for (turn, now) in (0..21_000).map(|ms| Instant(ms * 1_000)).enumerate() {
            let from = &mut rings[turn % 2];
            if let Some(lasts) = from.is_on_duty(now).then(|| from.news_for(now, other)).flatten() {
                rings[1 - turn % 2].join(now + Span::from_millis(1), other, lasts);
            }
        }
        let on_duty = |second: u64| rings.each_ref().map(|it| it.is_on_duty(Instant(second * 1_000_000)));
        assert_eq!([on_duty(19), on_duty(21)], [[true; 2], [false; 2]]);
    }
}
