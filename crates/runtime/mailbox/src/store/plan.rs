//! Cold start: which nodes start first when all three wait at the gate.
//!
//! An acknowledged write is on two disks, so with one disk old or empty the highest log still has it. That node is the
//! host. It invites one guest. Since the third stays out, nobody can be elected without the host's vote, and Raft gives
//! no vote to a shorter log.
//!
//! That holds among logs of one history. A cell that is founded anew, or restored from backups, begins another history,
//! and a disk from the old one may have the highest log. But every start adds a member under a new identifier, so such
//! a log lacks a member that the others have. It then counts as empty.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::node::Start;
use super::wal::{Log, NO_MEMBERSHIP};

/// The highest index of a log that has no fragments: three founders, a leader's first entry, a node's address and the
/// cell's history all come first.
pub const LAST_INDEX_WITHOUT_FRAGMENTS: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    /// The host's index in the cell.
    pub host: usize,
    pub host_start: Start,
    /// The guest's index.
    pub guest: usize,
    pub guest_start: Start,
    /// Whether the host's disk is the only one left, and may lack what the other two had acknowledged.
    pub is_alone: bool,
}

/// What a waiting node says of its disk.
#[derive(Clone, Copy)]
pub struct Disk<'a> {
    pub log: Option<&'a Log>,
    /// The last history that its log has served in.
    pub history: u64,
    pub fitness: Fitness,
}

/// How well etcd can start from a disk, best first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Fitness {
    Fit,
    /// Its database is ahead of its log, so it can start only as the host, and the other two must give their disks up.
    NeedsPadding,
    /// etcd has exited by itself so many times. Such disks take turns as the host, since the cause may be outside them.
    Failed(u32),
}

/// The logs that a start may rest on. Any other counts as an empty disk, though it is kept if the host's continues it.
pub fn candidates(mut disks: [Disk<'_>; 3]) -> [Option<&Log>; 3] {
    let others = |place: usize| [(place + 1) % 3, (place + 2) % 3];
    // One disk does not outrank two of another founding, however late its history.
    let clusters =
        disks.map(|disk| disk.log.filter(|log| may_hold_fragments(log)).map_or(0, |log| log.cluster));
    for (place, disk) in disks.iter_mut().enumerate() {
        let [one, other] = others(place).map(|other| clusters[other]);
        disk.log.take_if(|_| one == other && one != 0 && ![0, one].contains(&clusters[place]));
    }
    let used = disks.iter().filter(|disk| disk.log.is_some_and(may_hold_fragments));
    let latest = used.map(|disk| disk.history).max().unwrap_or(0);
    let mut logs = disks.map(|disk| disk.log.filter(|_| disk.history >= latest));

    // A disk stands down for a fitter one that has all of it.
    let (present, unfit) = (logs, disks.iter().filter(|disk| disk.fitness != Fitness::Fit).count());
    for (place, disk) in disks.iter().enumerate() {
        let Some(log) = present[place] else { continue };
        // Two databases with more mail than their logs are no accident, so that mail is kept.
        if disk.fitness == Fitness::NeedsPadding && log.has_all_mail_from.is_none() && unfit > 1 {
            continue;
        }
        // Its last entry may have been acknowledged, and another log may only seem to be the second disk that has it.
        let can_stand_in = |other: &Log| {
            let end =
                if other.has_all_mail_from.is_none() { other.index.max(other.applied) } else { other.index };
            other.voters.contains(&other.member) && other.term >= log.term && end >= log.index
        };
        let is_fitter = |other: usize| disks[other].fitness < disk.fitness;
        if others(place).into_iter().any(|other| is_fitter(other) && present[other].is_some_and(can_stand_in))
        {
            logs[place] = None;
        }
    }
    logs
}

/// The plan for these three disks, after `failures` failed attempts. The host depends on the disks alone, so all three
/// gates agree on it. If there is no plan, the error tells the operator what to do.
///
/// `votes` says at which addresses the host's log has a voter.
pub fn plan(
    logs: [Option<&Log>; 3],
    rejoining: [bool; 3],
    votes: [bool; 3],
    failures: u32,
) -> Result<Plan, &'static str> {
    if !logs.iter().flatten().any(|log| may_hold_fragments(log)) {
        let start = Start::Found(rand::random());
        return Ok(Plan { host: 0, host_start: start, guest: 1, guest_start: start, is_alone: false });
    }
    let logs = of_one_history(logs)?;
    let host = highest(logs)?;
    let Log { voters, learners, .. } = logs[host].expect("the host has a log");

    // The guest is the second highest, unless it was in the middle of rejoining and has no vote.
    let is_among =
        |place: usize, members: &BTreeSet<u64>| logs[place].is_some_and(|log| members.contains(&log.member));
    let mut guests = [(host + 1) % 3, (host + 2) % 3];
    // A log with the same voters as the host's surely shares its history. Any other only probably does.
    let is_abreast = |place: usize| logs[place].is_some_and(|log| log.voters == *voters);
    guests.sort_by_key(|&place| {
        Reverse((is_among(place, voters), !rejoining[place], is_abreast(place), rank(logs, place)))
    });
    // Alternate after each failure: a disk can be unfit to start from, and a rejoin's marker can be lost with its disk.
    // But one that is known to have no vote can elect nobody.
    let in_turn = [failures, failures + 1].map(|turn| guests[turn as usize % 2]);
    let guest = in_turn.into_iter().find(|&place| votes[place]).unwrap_or(in_turn[0]);
    // Raft takes logs that end alike for the same, whatever their databases have.
    let is_apart = |place: usize| logs[place].is_some_and(|log| log.is_at_odds() || log.is_padded);
    let is_member = is_among(guest, voters) || is_among(guest, learners);
    let guest_start = if is_member && !is_apart(guest) && !is_apart(host) {
        Start::Resume
    } else if voters.len() + learners.len() == 2 {
        Start::Blank { without: Some(3 - host - guest) }
    } else {
        Start::Blank { without: None }
    };
    // While a cell has two voters, each has every acknowledged write.
    let is_alone = logs.iter().flatten().count() == 1 && voters.len() > 2;
    Ok(Plan { host, host_start: Start::Resume, guest, guest_start, is_alone })
}

pub fn may_hold_fragments(log: &Log) -> bool {
    log.index.max(log.applied) > LAST_INDEX_WITHOUT_FRAGMENTS
}

fn rank(logs: [Option<&Log>; 3], place: usize) -> impl Ord {
    (logs[place].map(|log| (log.term, log.index)), Reverse(place))
}

/// The index of the highest voter's log. While a node is a learner, every acknowledged write is on both of the others.
fn highest(logs: [Option<&Log>; 3]) -> Result<usize, &'static str> {
    let voters = (0..3).filter(|&place| logs[place].is_some_and(|log| log.voters.contains(&log.member)));
    let highest = voters.max_by_key(|&place| rank(logs, place));
    highest.ok_or("both voters' disks are lost: to start an empty cell, stop the third store, empty its data_dir, and start it")
}

/// Discards a log whose history differs from that of the other two. Within one history, the highest log knows every
/// member that there ever was.
fn of_one_history(mut logs: [Option<&Log>; 3]) -> Result<[Option<&Log>; 3], &'static str> {
    loop {
        let host = highest(logs)?;
        let strangers = &logs[host].expect("the host has a log").strangers;
        // A copy that has no membership yet only repeats its lender, so it does not count.
        let has_a_say = |log: &&Log| may_hold_fragments(log) && log.member != NO_MEMBERSHIP;
        let others = [(host + 1) % 3, (host + 2) % 3];
        let is_foreign = others.map(|place| {
            logs[place]
                .filter(has_a_say)
                .map(|log| log.memberships().any(|membership| strangers.contains(&membership)))
        });
        let outvoted = match is_foreign {
            [None | Some(false), None | Some(false)] => return Ok(logs),
            [Some(true), Some(true)] => host,
            [Some(true), Some(false)] => others[0],
            [Some(false), Some(true)] => others[1],
            [Some(true), None] | [None, Some(true)] => {
                return Err("the disks are from different histories of this cell: \
                     stop each store that is out of date, empty its data_dir, and start it");
            }
        };
        logs[outvoted] = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(member: u64, (term, index): (u64, u64), voters: &[u64], learners: &[u64]) -> Log {
        let [voters, learners] = [voters, learners].map(|members| members.iter().copied().collect());
        Log { term, index, member, voters, learners, ..Log::default() }
    }

    fn first_plan(logs: [Option<&Log>; 3]) -> (usize, usize, Start) {
        let plan = plan(
            logs,
            logs.map(|log| log.is_some_and(|log| log.learners.contains(&log.member))),
            [false; 3],
            0,
        )
        .unwrap();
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
        assert!(plan([Some(&learner), None, None], [true, false, false], [false; 3], 0).is_err());
    }

    #[test]
    fn a_log_of_another_history_is_outvoted_however_high_it_is() {
        let [a, b] = [(1, (2, 50)), (2, (2, 40))]
            .map(|(id, at)| Log { strangers: [4].into(), ..log(id, at, &[1, 2, 3], &[]) });
        let former = Log { strangers: [3].into(), ..log(4, (9, 900), &[1, 2, 4], &[]) };
        assert_eq!(first_plan([Some(&former), Some(&a), Some(&b)]), (1, 2, Start::Resume));

        let its_copy = Log { member: NO_MEMBERSHIP, ..former.clone() };
        for third in [None, Some(&its_copy)] {
            assert!(plan([Some(&former), Some(&a), third], [false; 3], [false; 3], 0).is_err());
        }
    }

    #[test]
    fn a_lost_vote_is_offered_first_to_the_node_that_was_not_rejoining() {
        let (voter, removed) = (log(1, (2, 50), &[1, 2], &[]), log(3, (2, 20), &[1, 2, 3], &[]));
        let guests = [0, 1].map(|failures| {
            plan([Some(&voter), None, Some(&removed)], [false, false, true], [false; 3], failures).unwrap()
        });
        let blank_without = |place| Start::Blank { without: Some(place) };
        assert_eq!(
            guests.map(|plan| (plan.guest, plan.guest_start)),
            [(1, blank_without(2)), (2, blank_without(1))]
        );
    }

    #[test]
    fn a_node_without_a_vote_is_not_tried_in_place_of_the_other_voter() {
        let [host, other, learner] = [1, 2, 4].map(|id| log(id, (2, 50), &[1, 2], &[4]));
        for (other, failures) in [(Some(&other), 1), (None, 0), (None, 1)] {
            let plan = plan([Some(&host), other, Some(&learner)], [false; 3], [true, true, false], failures);
            assert_eq!(plan.unwrap().guest, 1);
        }
    }

    /// Which of these logs count, in such histories, if etcd can't start from the `unfit` ones.
    fn counted(logs: [Option<&Log>; 3], histories: [u64; 3], unfit: &[usize]) -> [bool; 3] {
        let fitness = |place: usize| match logs[place] {
            _ if unfit.contains(&place) => Fitness::Failed(1),
            Some(log) if log.is_overtaken() => Fitness::NeedsPadding,
            _ => Fitness::Fit,
        };
        let disk = |place| Disk { log: logs[place], history: histories[place], fitness: fitness(place) };
        candidates([0, 1, 2].map(disk)).map(|log| log.is_some())
    }

    #[test]
    fn a_later_history_outranks_two_disks_only_of_its_own_founding() {
        let [ours, foreign] = [7, 8].map(|cluster| Log { cluster, ..log(1, (2, 50), &[1, 2, 3], &[]) });
        assert_eq!(counted([&foreign, &ours, &ours].map(Some), [9, 5, 5], &[]), [false, true, true]);
        assert_eq!(counted([Some(&ours); 3], [9, 5, 5], &[]), [true, false, false]);
    }

    #[test]
    fn a_flipped_index_stands_down_for_a_fit_disk_though_the_third_is_unfit() {
        let [level, behind] = [50, 49].map(|index| log(2, (2, index), &[1, 2, 3], &[]));
        let flipped = Log { member: 1, applied: 999, has_all_mail_from: Some(1), ..level.clone() };
        assert_eq!(counted([&flipped, &level, &level].map(Some), [1; 3], &[1]), [false, false, true]);
        assert_eq!(counted([&flipped, &level, &behind].map(Some), [1; 3], &[1]), [true, false, true]);
    }

    #[test]
    fn databases_that_are_ahead_stand_down_only_until_the_third_disk_has_failed_to_start() {
        let [a, b, third] = [1, 2, 3].map(|id| log(id, (2, 50), &[1, 2, 3], &[]));
        let [a, b] = [a, b].map(|log| Log { applied: 60, has_all_mail_from: Some(1), ..log });
        assert_eq!(counted([&a, &b, &third].map(Some), [1; 3], &[]), [false, false, true]);
        assert_eq!(counted([&a, &b, &third].map(Some), [1; 3], &[2]), [true, true, false]);
    }

    #[test]
    fn of_disks_that_have_all_failed_the_one_that_was_tried_least_is_next() {
        let logs = [1, 2, 3].map(|id| log(id, (2, 50), &[1, 2, 3], &[]));
        let disks = [0, 1, 2].map(|place| Disk {
            log: Some(&logs[place]),
            history: 1,
            fitness: Fitness::Failed([2, 2, 1][place]),
        });
        assert_eq!(candidates(disks).map(|log| log.is_some()), [false, false, true]);
    }

    #[test]
    fn an_unfit_disk_stands_down_only_for_one_that_has_its_mail() {
        let [unfit, level, close, behind] =
            [(1, 50), (2, 50), (2, 49), (3, 20)].map(|(id, index)| log(id, (2, index), &[1, 2, 3], &[]));
        let counts = |others: [_; 2], which| counted([Some(&unfit), others[0], others[1]], [1; 3], which)[0];
        assert!(!counts([Some(&level), Some(&behind)], &[0]));
        assert!(!counts([Some(&level), None], &[0]));
        assert!(counts([Some(&level), Some(&behind)], &[0, 1]));
        assert!(counts([None, Some(&behind)], &[0]));
        assert!(counts([Some(&behind), Some(&behind)], &[0]));
        for third in [None, Some(&behind)] {
            assert!(counts([Some(&close), third], &[0]), "its last entry may have been acknowledged");
        }
    }

    #[test]
    fn a_cell_is_founded_only_if_no_disk_can_hold_a_fragment() {
        let [barely, used] = [6, 7].map(|index| log(3, (2, index), &[1, 2, 3], &[]));
        assert!(matches!(first_plan([None, None, None]), (0, 1, Start::Found(_))));
        assert!(matches!(first_plan([None, None, Some(&barely)]), (0, 1, Start::Found(_))));
        assert_eq!(first_plan([None, None, Some(&used)]), (2, 0, Start::Blank { without: None }));
    }
}
