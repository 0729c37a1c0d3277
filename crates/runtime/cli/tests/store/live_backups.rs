//! Backups that were copied file by file from running stores, so that a disk's log and database are of different times.

use std::fs;
use std::os::unix::fs::FileExt;

use super::calls::{collect, quick, ring};
use super::damage::{ROTTEN, committed_database, flip_its_key_in};
use super::sound_disks::{answer_to, file, lengthen_log, log, rig};
use super::*;

/// Puts a running store's present `part` of etcd's folder in its backup.
fn back_up_again(rig: &Rig, place: usize, part: &str) {
    let old = rig.old_disk(place).join("member").join(part);
    fs::remove_dir_all(&old).unwrap();
    rig.cell.pause(place);
    run(Command::new("cp").arg("-a").args([file(rig, place, "member").join(part), old]));
    rig.cell.resume(place);
}

/// Backs up all three. The databases at these `places` are ahead of every log, and each has one more call from 10 on.
fn back_up_logs_first(rig: &Rig, places: &[usize]) -> Fragments {
    let fragments = [(1, 1)].into();
    store(&rig.proxy(0, 3), &fragments);
    for place in 0..3 {
        // Each log is longer than the one before.
        store(&rig.proxy(place, 3), &[(3, 1 + place as u64)].into());
        assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0);
        rig.back_up(place);
    }
    for &place in places {
        rig.settle();
        store(&rig.proxy(place, 3), &[(10 + place as u64, 1)].into());
        lengthen_log(rig, place, 100);
        committed_database(rig, place);
        back_up_again(rig, place, "snap");
    }
    fragments
}

/// Each store has the `fragments` and a new one, also after the one at `place` is replaced.
fn assert_sound(rig: &mut Rig, mut fragments: Fragments, place: usize) {
    fragments.insert((2, 1));
    store(&rig.proxy(0, 3), &[(2, 1)].into());
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
    rig.crash(place, Disk::Empty);
    rig.start(place);
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0);
}

#[test]
fn three_databases_that_are_ahead_of_their_logs_give_three_sound_stores() {
    let mut rig = Rig::serving(quick);
    let fragments = back_up_logs_first(&rig, &[2, 1, 0]);
    rig.restart_all([Disk::Old; 3]);
    assert_sound(&mut rig, fragments, 0);
}

#[test]
fn a_database_that_is_ahead_of_every_log_is_kept_aside_if_another_disk_can_host() {
    let mut rig = Rig::serving(quick);
    let fragments = back_up_logs_first(&rig, &[0]);
    rig.restart_all([Disk::Old; 3]);
    let _checks_the_cell = rig.proxy(0, 3);
    wait_until("the disk to be judged", || log(&rig, 0).contains("a disk that was set aside"));
    assert!(file(&rig, 0, "aside/1/member/snap/db").exists(), "it has the only copy of call 10");
    assert_sound(&mut rig, fragments, 1);
}

#[test]
fn one_such_backup_beside_two_sound_disks_is_no_loss() {
    let mut rig = Rig::serving(quick);
    let mut fragments = back_up_logs_first(&rig, &[0]);
    fragments.insert((10, 1));
    let proxy = rig.proxy(0, 3);
    let token = ring(&proxy, 4);
    rig.restart_all([Disk::Old, Disk::Kept, Disk::Kept]);
    wait_until("the disk to go", || log(&rig, 0).contains("so that is deleted"));
    assert_eq!(collect(&proxy, 4, token), (true, wire::mail::Assurance::Replicated));
    assert_eq!(count_lost(&rig.proxy(0, 1), &fragments), 0);
}

/// Leaves the last write on the first store and the third, and stops all. The first one's database claims far more.
fn flip_the_index_beside_a_store_that_lags() -> (Rig, Fragments) {
    let mut rig = Rig::serving(quick);
    let mut fragments: Fragments = [(1, 1)].into();
    store(&rig.proxy(0, 3), &fragments);
    let database = committed_database(&rig, 0);
    rig.crash(1, Disk::Kept);
    store(&rig.proxy(0, 3), &[(2, 1)].into());
    fragments.insert((2, 1));
    [0, 2].into_iter().for_each(|place| rig.crash(place, Disk::Kept));
    flip_the_index(&database);
    (rig, fragments)
}

fn flip_the_index(database: &std::path::Path) {
    const KEY: &[u8] = b"consistent_index";
    let bytes = fs::read(database).unwrap();
    let database = fs::File::options().write(true).open(database).unwrap();
    for at in (0..bytes.len()).filter(|&at| bytes[at..].starts_with(KEY)).map(|at| at + KEY.len() + 5) {
        database.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    }
}

/// The log is too long to be copied. The first two databases claim more than it has, and nothing shows that the third is garbled.
#[test]
fn no_disk_is_set_aside_for_a_host_that_can_not_start() {
    let (mut rig, fragments) = (Rig::serving(quick), [(1, 1)].into());
    lengthen_log(&rig, 0, 10_500);
    store(&rig.proxy(0, 3), &fragments);
    let databases = [0, 1].map(|place| committed_database(&rig, place));
    (0..3).rev().for_each(|place| rig.crash(place, Disk::Kept));
    databases.iter().for_each(|database| flip_the_index(database));
    fs::write(file(&rig, 2, "member/snap/db"), [7; 65_536]).unwrap();
    rig.restart_all([Disk::Kept; 3]);
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

#[test]
fn a_flipped_index_beside_an_empty_disk_costs_no_mail_and_shows_no_loss() {
    let (mut rig, fragments) = flip_the_index_beside_a_store_that_lags();
    rig.restart_all([Disk::Kept, Disk::Kept, Disk::Empty]);
    assert!((0..3).all(|place| !log(&rig, place).contains("disks were lost")));
    assert_eq!(count_lost(&rig.proxy(1, 3), &fragments), 0);
}

#[test]
fn the_log_of_a_store_with_a_flipped_index_is_asked_for_again() {
    let (mut rig, fragments) = flip_the_index_beside_a_store_that_lags();
    let visits = |rig: &Rig, place| log(rig, place).matches("waiting at the gate").count();
    let (before, told) = ([0, 1].map(|place| visits(&rig, place)), log(&rig, 1).len());
    rig.start(0);
    wait_until("the first store to read its log", || visits(&rig, 0) > before[0]);
    // It can't lend the log while this is taken for its first file, and it watches only the last.
    let obstacle = file(&rig, 0, "member/wal").join("0.wal");
    fs::create_dir(&obstacle).unwrap();
    rig.crash(2, Disk::Empty);
    (1..3).for_each(|place| rig.start(place));
    wait_until("the second store to ask for it", || visits(&rig, 1) > before[1] + 1);
    assert!(!log(&rig, 1)[told..].contains("copied what the log lacked"));
    fs::remove_dir(obstacle).unwrap();
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(1, 3), &fragments), 0);
}

#[test]
fn logs_that_name_a_later_snapshot_than_their_databases_have_are_replayed() {
    let mut rig = rig();
    lengthen_log(&rig, 0, 400);
    (0..3).for_each(|place| rig.back_up(place));
    let fragments = [(1, 1)].into();
    store(&rig.proxy(0, 3), &fragments);
    lengthen_log(&rig, 0, 700);
    (0..3).for_each(|place| back_up_again(&rig, place, "wal"));
    rig.restart_all([Disk::Old; 3]);
    assert_sound(&mut rig, fragments, 0);
}

/// Gives the root of the mail's tree in a backup the contents of its last leaf, as when etcd has reused that page.
fn tear(rig: &Rig, place: usize) {
    const PAGE: usize = 4_096;
    let path = rig.old_disk(place).join("member/snap/db");
    let mut bytes = fs::read(&path).unwrap();
    for start in (2 * PAGE..bytes.len()).step_by(PAGE) {
        if bytes[start + 8..start + 10] == [1, 0] {
            let last = start + 16 * usize::from(bytes[start + 10]);
            let leaf = PAGE * usize::from_ne_bytes(bytes[last + 8..last + 16].try_into().unwrap());
            bytes.copy_within(leaf + 8..leaf + PAGE, start + 8);
        }
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn torn_databases_are_made_again_from_logs_that_are_whole() {
    let mut rig = Rig::serving(quick);
    let fragments: Fragments = (20..40).map(|call| (call, 1)).collect();
    store(&rig.proxy(0, 3), &fragments);
    lengthen_log(&rig, 0, 200);
    for place in 0..3 {
        committed_database(&rig, place);
        rig.back_up(place);
        tear(&rig, place);
    }
    rig.restart_all([Disk::Old; 3]);
    assert_sound(&mut rig, fragments, 0);
}

/// The other two have the same damage, so they agree.
#[test]
fn a_database_with_more_mail_does_not_give_way_to_the_other_two() {
    let mut rig = Rig::serving(|config| Config { election_ms: 100, ..config });
    let fragments = [(ROTTEN, 1)].into();
    store(&rig.proxy(0, 3), &fragments);
    let databases = [1, 2].map(|place| committed_database(&rig, place));
    // A running etcd may reuse a page between the search and the flip.
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    databases.iter().for_each(|database| flip_its_key_in(database));
    rig.restart_all([Disk::Kept; 3]);
    wait_until("a verdict", || {
        ["so it stays", "so it is replaced"].iter().any(|it| log(&rig, 0).contains(it))
    });
    assert!(!log(&rig, 0).contains("so it is replaced"), "the only good database stays");
    assert_eq!(count_lost(&rig.proxy(0, 1), &fragments), 0);
}

/// Gives the stopped store at `place` the index that its database had so many `entries` before its last leaf.
fn set_index_back(rig: &Rig, place: usize, entries: u64) {
    set_back(rig, place, b"consistent_index", entries);
}

/// Lowers each number in that database which follows this `name`.
fn set_back(rig: &Rig, place: usize, name: &[u8], by: u64) {
    let path = file(rig, place, "member/snap/db");
    let mut bytes = fs::read(&path).unwrap();
    for at in name.len()..bytes.len() {
        if bytes[..at].ends_with(name) {
            let index = bytes[at..].first_chunk_mut().unwrap();
            *index = u64::from_be_bytes(*index).saturating_sub(by).to_be_bytes();
        }
    }
    fs::write(path, bytes).unwrap();
}

/// Flips a `bit` of the eighth byte of this `text`, in the database of the stopped store at `place`.
fn flip_in(rig: &Rig, place: usize, text: &[u8], bit: u8) {
    let path = file(rig, place, "member/snap/db");
    let mut bytes = fs::read(&path).unwrap();
    while let Some(at) = bytes.windows(text.len()).position(|it| it == text) {
        bytes[at + 7] ^= bit;
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_database_that_has_lost_its_index_is_replaced() {
    let (mut rig, fragments) = (Rig::serving(quick), [(ROTTEN, 1)].into());
    store(&rig.proxy(0, 3), &fragments);
    assert_eq!(count_lost(&rig.proxy(1, 1), &fragments), 0);
    rig.cell.stop(1);
    flip_in(&rig, 1, b"consistent_index", 32);
    rig.start(1);
    rig.settle();
    assert!(log(&rig, 1).contains("starts afresh"), "it would apply its log twice");
    assert_sound(&mut rig, fragments, 0);
}

#[test]
fn last_leaves_that_are_newer_than_their_indexes_leave_no_databases_that_differ() {
    for entries in [[0, 6, 12], [4, 8, 12]] {
        let mut rig = Rig::serving(quick);
        wait_until("the first comparisons", || {
            (0..3).all(|place| file(&rig, place, "member/copied").exists())
        });
        let (proxy, fragments): (_, Fragments) = (rig.proxy(0, 3), (10..50).map(|call| (call, 1)).collect());
        fragments.iter().for_each(|&it| store(&proxy, &[it].into()));
        (0..3).for_each(|place| rig.cell.stop(place));
        (0..3).for_each(|place| set_index_back(&rig, place, entries[place]));
        rig.restart_all([Disk::Kept; 3]);
        store(&proxy, &[(3, 1)].into());
        let mail = |place| {
            let all = r#"{"key":"bQ==","range_end":"bg=="}"#;
            let answer = answer_to(rig.cell.config(place).listen.client, "range", all)?;
            Some(answer.split_once("kvs")?.1.to_owned())
        };
        wait_until("the three to be alike", || mail(0).is_some() && mail(0) == mail(1) && mail(1) == mail(2));
        assert_sound(&mut rig, fragments, 0);
    }
}

#[test]
fn a_host_that_applies_entries_twice_vouches_for_no_earlier_call() {
    let mut rig = Rig::serving(quick);
    let proxy = rig.proxy(0, 3);
    let token = ring(&proxy, 4);
    (10..30).for_each(|call| store(&proxy, &[(call, 1)].into()));
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &[(29, 1)].into()), 0));
    (0..3).for_each(|place| rig.cell.stop(place));
    (0..3).for_each(|place| set_index_back(&rig, place, 12));
    rig.restart_all([Disk::Kept; 3]);
    assert!((0..3).all(|place| log(&rig, place).contains("newer than its index")));
    assert!((0..3).any(|place| log(&rig, place).contains("the cell may have lost mail")));
    assert_eq!(collect(&proxy, 4, token), (true, wire::mail::Assurance::Unknown));
}

/// Stores these `numbers` of call 10 one by one, so that each put names the revision of the one before.
fn store_in_turn(rig: &Rig, numbers: std::ops::Range<u64>) -> Fragments {
    let (proxy, fragments): (_, Fragments) = (rig.proxy(0, 3), numbers.map(|number| (10, number)).collect());
    fragments.iter().for_each(|&it| store(&proxy, &[it].into()));
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
    fragments
}

/// Stops all three, with databases from before the last fragments. `meanwhile` comes just before those are copied.
fn leave_databases_behind(rig: &mut Rig, meanwhile: impl Fn(&mut Rig)) -> Fragments {
    let earlier = store_in_turn(rig, 1..21);
    meanwhile(rig);
    // etcd commits ten times a second.
    std::thread::sleep(Duration::from_secs(1));
    for place in 0..3 {
        rig.cell.pause(place);
        fs::copy(file(rig, place, "member/snap/db"), file(rig, place, "earlier-db")).unwrap();
        rig.cell.resume(place);
    }
    let later = store_in_turn(rig, 21..25);
    for place in 0..3 {
        rig.crash(place, Disk::Kept);
        fs::rename(file(rig, place, "earlier-db"), file(rig, place, "member/snap/db")).unwrap();
    }
    &earlier | &later
}

#[test]
fn a_database_with_a_wrong_index_leaves_the_start_to_an_old_disk_that_can_copy_its_log() {
    let mut rig = Rig::serving(quick);
    rig.back_up(1);
    lengthen_log(&rig, 0, 10_500);
    let fragments = leave_databases_behind(&mut rig, |_| {});
    set_index_back(&rig, 0, 12);
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Empty]);
    assert!((0..3).all(|place| !log(&rig, place).contains("disks were lost")));
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
}

/// In the second cell, no ledger is among what would be applied twice.
#[test]
fn a_host_whose_index_is_behind_loses_no_mail_and_the_other_disks_are_kept() {
    for other_writes in [0, 100] {
        let mut rig = Rig::serving(quick);
        let fragments = leave_databases_behind(&mut rig, |rig| lengthen_log(rig, 0, other_writes));
        (0..3).for_each(|place| set_index_back(&rig, place, 12));
        rig.restart_all([Disk::Kept; 3]);
        (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
        let said = |what| (0..3).filter(|&place| log(&rig, place).contains(what)).count();
        wait_until("both disks to be judged", || said("a disk that was set aside") == 2);
        assert_eq!(said("so that is deleted"), 0);
    }
}

/// The members change after the database's last write, so that alone does not say where it is in the log.
#[test]
fn a_flipped_index_on_the_only_disk_costs_no_mail() {
    let mut rig = Rig::serving(quick);
    let fragments = leave_databases_behind(&mut rig, |rig| {
        rig.crash(2, Disk::Kept);
        rig.start(2);
        rig.settle();
    });
    flip_the_index(&file(&rig, 0, "member/snap/db"));
    rig.restart_all([Disk::Kept, Disk::Empty, Disk::Empty]);
    assert_sound(&mut rig, fragments, 0);
}

/// Takes the key `c2` off the end of the first store's last leaf, as a split can. Returns whether that has earlier writes.
fn split_last_leaf(rig: &Rig) -> bool {
    let path = file(rig, 0, "member/snap/db");
    let (mut bytes, mut is_split) = (fs::read(&path).unwrap(), false);
    for (number, page) in bytes.chunks_mut(4_096).enumerate() {
        let field = |at: usize| u32::from_ne_bytes(*page[at..].first_chunk().unwrap()) as usize;
        let (is_leaf, last) = (field(0) == number && page[8..10] == [2, 0], 16 * usize::from(page[10]));
        if is_leaf
            && page[10] > 2
            && page
                .get(last + field(last + 4) + field(last + 8)..)
                .is_some_and(|it| it.starts_with(b"\n\x02c2"))
        {
            (page[10], is_split) = (page[10] - 1, true);
        }
    }
    fs::write(path, bytes).unwrap();
    is_split
}

#[test]
fn a_transaction_that_the_last_leaf_has_half_of_is_applied_whole() {
    let prepare = |_| {
        let mut rig = Rig::serving(quick);
        let fragments = leave_databases_behind(&mut rig, |rig| {
            wait_until("the first comparisons", || (0..3).all(|it| file(rig, it, "member/copied").exists()));
            let both = r#"{"success":[{"request_put":{"key":"YzE="}},{"request_put":{"key":"YzI="}}]}"#;
            answer_to(rig.cell.config(0).listen.client, "txn", both).unwrap();
        });
        split_last_leaf(&rig).then_some((rig, fragments))
    };
    let (mut rig, fragments) = (0..8).find_map(prepare).expect("a transaction seldom begins a leaf");
    set_index_back(&rig, 0, 12);
    set_back(&rig, 0, b"CompactRev", 12);
    rig.restart_all([Disk::Kept, Disk::Empty, Disk::Empty]);
    assert_sound(&mut rig, fragments, 0);
    let second = answer_to(rig.cell.config(1).listen.client, "range", r#"{"key":"YzI="}"#);
    assert!(second.unwrap().contains("kvs"));
}

/// Each has another flip in bytes that nothing reads, so none is shown to be worse.
#[test]
fn three_databases_that_all_differ_are_shown() {
    let mut rig = Rig::serving(quick);
    let proxy = rig.proxy(0, 3);
    store(&proxy, &[(1, 1)].into());
    let unused = r#"{"key":"Y2M=","value":"dW51c2VkIGJ5dGVz"}"#;
    answer_to(rig.cell.config(0).listen.client, "put", unused).unwrap();
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &[(1, 1)].into()), 0));
    (0..3).for_each(|place| rig.cell.stop(place));
    for place in 0..3 {
        flip_in(&rig, place, b"unused bytes", 1 << place);
    }
    rig.restart_all([Disk::Kept; 3]);
    store(&proxy, &[(2, 1)].into());
    // Far longer than a proxy takes to see that all three serve.
    std::thread::sleep(Duration::from_secs(3));
    wait_until("the difference to be shown", || proxy.stores_out() == 1);
}
