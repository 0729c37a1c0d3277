//! How a link's gateways divide it.
//!
//! Their loads are uneven: in a small site each carries its own callers. With equal shares, one would hold back
//! admitted calls while another filled its share with spare frames. So a gateway that is short says what it needs,
//! the others answer with their own needs, and each works out the same division. While none is short, nothing is said.

use wire::{Instant, Rate, RelayId, Span};

use super::Neighbours;

/// A need is what has come in about this long, and what it takes to clear the backlog in as long.
const HORIZON: Span = Span::from_millis(50);

/// A gateway that stays short says so this often for each of its siblings, so that a wide link costs it no more.
const ASK_EVERY: Span = Span::from_millis(5);

#[derive(Default)]
pub(super) struct Shares {
    /// What the other gateways last said that they need.
    theirs: Vec<(RelayId, Rate)>,
    /// What they all know that this one needs, and what it has told them since, and when.
    known: Rate,
    told: Option<(Instant, Rate)>,
    next_ask: Instant,
    /// The bytes that it has taken on, fading, and as of when.
    taken: u64,
    faded: Instant,
}

impl Shares {
    pub fn note_taken(&mut self, now: Instant, bytes: u64) {
        self.fade(now);
        self.taken += bytes;
    }

    pub fn note_need(&mut self, sibling: RelayId, need: Rate) {
        self.theirs.retain(|&(other, _)| other != sibling);
        self.theirs.push((sibling, need));
    }

    /// Whether it is time to ask so many `siblings` again.
    pub fn may_ask(&mut self, now: Instant, siblings: usize) -> bool {
        let is_due = siblings > 0 && self.told.is_none() && now >= self.next_ask;
        if is_due {
            self.next_ask = now + ASK_EVERY * siblings as u64;
        }
        is_due
    }

    /// This gateway's need, which its siblings are about to be told.
    pub fn declare(&mut self, now: Instant, backlog: u64) -> Rate {
        self.fade(now);
        let need = Rate::of(self.taken + backlog, HORIZON);
        self.known = self.known.min(need);
        self.told = Some((now, need));
        need
    }

    /// This gateway's share of `capacity`. It grows only once all `siblings` have acknowledged that it should,
    /// so gateways that are held up and can't hear each other never take the same room.
    pub fn divide(&mut self, capacity: Rate, siblings: &[RelayId], neighbours: &Neighbours) -> Rate {
        let all_know = |&mut (at, _): &mut (Instant, Rate)| {
            siblings
                .iter()
                .all(|&sibling| neighbours.quality(sibling).is_none_or(|trunk| trunk.confirmed >= at))
        };
        if let Some((_, need)) = self.told.take_if(all_know) {
            self.known = need;
        }
        let theirs = self.theirs.iter().filter(|(sibling, _)| siblings.contains(sibling));
        share(capacity, self.known, theirs.map(|&(_, need)| need).sum(), siblings.len())
    }

    fn fade(&mut self, now: Instant) {
        // In steps, so that a frame costs no division.
        const STEPS: u64 = 16;
        let steps = (now - self.faded).0 / (HORIZON.0 / STEPS);
        if steps > 0 {
            self.faded += HORIZON / STEPS * steps;
            self.taken = (0..steps.min(8 * STEPS)).fold(self.taken, |taken, _| taken - taken / STEPS);
        }
    }
}

/// Each gets what it needs and an equal part of the rest. If there is too little, all wait equally long.
fn share(capacity: Rate, mine: Rate, theirs: Rate, siblings: usize) -> Rate {
    let all = mine + theirs;
    if all <= capacity {
        mine + (capacity - all) / (siblings as u64 + 1)
    } else {
        capacity.scaled(mine.0 as f64 / all.0 as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_add_up_to_the_link_whatever_is_needed() {
        let shares = |needs: [u64; 3]| {
            needs.map(|mine| share(Rate(900), Rate(mine), Rate(needs.iter().sum::<u64>() - mine), 2).0)
        };
        assert_eq!(shares([0, 0, 0]), [300, 300, 300]);
        assert_eq!(shares([500, 100, 0]), [600, 200, 100]);
        assert_eq!(shares([1_800, 900, 900]), [450, 225, 225]);
    }
}
