//! Who starts first when all three nodes wait at the gate.
//!
//! An acknowledged write is on two disks, so with one disk old or empty the highest log still has it.
//! That node is the host. It invites one guest, and since the third stays out nobody can be elected
//! without the host's vote, which goes to no shorter log.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::node::Start;
use super::wal::Log;

/// Three founders, a leader's first entry, a node's address and a lease come before any letter.
const LAST_INDEX_WITHOUT_LETTERS: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    /// The host's place in the cell.
    pub host: usize,
    pub host_start: Start,
    /// The guest's.
    pub guest: usize,
    pub guest_start: Start,
}

/// The plan for these three disks, after `failures` that came to nothing. The host depends on the
/// disks alone, so all three gates agree on it. There is none if only a learner's disk is left.
pub fn plan(logs: [Option<&Log>; 3], rejoining: [bool; 3], failures: u32) -> Option<Plan> {
    if logs.iter().flatten().all(|log| log.index <= LAST_INDEX_WITHOUT_LETTERS) {
        return Some(Plan { host: 0, host_start: Start::Found, guest: 1, guest_start: Start::Found });
    }
    let rank = |place: usize| (logs[place].map(|log| (log.term, log.index)), Reverse(place));
    // While a node is a learner, every acknowledged write is on both of the others.
    let is_voter = |log: &Log| log.voters.contains(&log.member);
    let host = (0..3).filter(|&place| logs[place].is_some_and(is_voter)).max_by_key(|&place| rank(place))?;
    let Log { voters, learners, .. } = logs[host]?;

    // The guest is the second highest, unless it was in the middle of rejoining and has no vote.
    let is_among =
        |place: usize, members: &BTreeSet<u64>| logs[place].is_some_and(|log| members.contains(&log.member));
    let mut guests = [(host + 1) % 3, (host + 2) % 3];
    guests.sort_by_key(|&place| Reverse((is_among(place, voters), !rejoining[place], rank(place))));
    // A disk can be unfit to start from, and the mark of a rejoin can be lost with its disk. So take turns.
    let guest = guests[failures as usize % 2];
    let guest_start = if is_among(guest, voters) || is_among(guest, learners) {
        Start::Resume
    } else if voters.len() + learners.len() == 2 {
        Start::Blank { without: Some(3 - host - guest) }
    } else {
        Start::Blank { without: None }
    };
    Some(Plan { host, host_start: Start::Resume, guest, guest_start })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(member: u64, (term, index): (u64, u64), voters: &[u64], learners: &[u64]) -> Log {
        let [voters, learners] = [voters, learners].map(|members| members.iter().copied().collect());
        Log { term, index, member, voters, learners }
    }

    fn first_plan(logs: [Option<&Log>; 3]) -> (usize, usize, Start) {
        let plan =
            plan(logs, logs.map(|log| log.is_some_and(|log| log.learners.contains(&log.member))), 0).unwrap();
        (plan.host, plan.guest, plan.guest_start)
    }

    #[test]
    fn the_two_highest_logs_start_and_term_counts_before_index() {
        let [a, b, c] =
            [(1, (2, 90)), (2, (3, 40)), (3, (3, 50))].map(|(id, at)| log(id, at, &[1, 2, 3], &[]));
        assert_eq!(first_plan([Some(&a), Some(&b), Some(&c)]), (2, 1, Start::Resume));
        assert_eq!(first_plan([Some(&a), Some(&b), None]), (1, 0, Start::Resume));
        assert_eq!(first_plan([None, Some(&b), None]), (1, 0, Start::Blank { without: None }));
    }

    #[test]
    fn a_learner_is_neither_host_nor_guest() {
        let (voter, learner) = (log(1, (2, 50), &[1, 2], &[4]), log(4, (2, 51), &[1, 2], &[4]));
        assert_eq!(first_plan([Some(&learner), Some(&voter), None]), (1, 2, Start::Blank { without: None }));
        assert_eq!(plan([Some(&learner), None, None], [true, false, false], 0), None);
    }

    #[test]
    fn a_lost_vote_is_offered_first_to_the_node_that_was_not_rejoining() {
        let (voter, removed) = (log(1, (2, 50), &[1, 2], &[]), log(3, (2, 20), &[1, 2, 3], &[]));
        let guests = [0, 1].map(|failures| {
            plan([Some(&voter), None, Some(&removed)], [false, false, true], failures).unwrap()
        });
        let blank_without = |place| Start::Blank { without: Some(place) };
        assert_eq!(
            guests.map(|plan| (plan.guest, plan.guest_start)),
            [(1, blank_without(2)), (2, blank_without(1))]
        );
    }

    #[test]
    fn a_cell_is_founded_only_if_no_disk_can_hold_a_letter() {
        let [barely, used] = [6, 7].map(|index| log(3, (2, index), &[1, 2, 3], &[]));
        assert_eq!(first_plan([None, None, None]), (0, 1, Start::Found));
        assert_eq!(first_plan([None, None, Some(&barely)]), (0, 1, Start::Found));
        assert_eq!(first_plan([None, None, Some(&used)]), (2, 0, Start::Blank { without: None }));
    }
}
