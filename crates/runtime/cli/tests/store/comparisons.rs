//! The stores compare their databases without harm to the cell.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mailbox::store::inquire;

use super::calls::quick;
use super::damage::{ROTTEN, committed_database, flip_its_key_in};
use super::sound_disks::{file, leave_behind, log, outrun};
use super::*;

/// A cell whose client ports carry no long message while the flag is up.
fn with_brittle_links() -> (Rig, Arc<AtomicBool>) {
    let are_brittle = Arc::new(AtomicBool::new(false));
    let rig = Rig::serving(|mut config| {
        let are_brittle = are_brittle.clone();
        links::divert(&mut config.listen.client, move |length| length < 10_000 || !are_brittle.load(Relaxed));
        config
    });
    (rig, are_brittle)
}

/// Waits until the store at `place` says `what`, which it must before it gives up its database.
fn keeps_its_database_and_says(rig: &Rig, place: usize, what: &str) {
    let is_replaced = || log(rig, place).contains("so it is replaced");
    wait_until(what, || is_replaced() || log(rig, place).contains(what));
    assert!(!is_replaced(), "a sound database stays");
}

/// Flips a bit in a ledger of the store that neither leads nor is `away`, and gives its place.
fn damage_the_follower(rig: &Rig, away: usize) -> usize {
    let follows = |&place: &usize| place != away && !rig.cell.store_status(place).leader;
    wait_until("a leader", || (0..3).filter(follows).count() == 1);
    let follower = (0..3).find(follows).unwrap();
    flip_its_key_in(&committed_database(rig, follower));
    follower
}

#[test]
fn an_audit_that_fails_does_not_evict_a_sound_copy() {
    let ((rig, are_brittle), fragments) = (with_brittle_links(), [(ROTTEN, 1)].into());
    store(&rig.proxy(0, 3), &fragments);
    let away = leave_behind(&rig, 1);
    let damaged = damage_the_follower(&rig, away);
    are_brittle.store(true, Relaxed);
    rig.cell.resume(away);
    keeps_its_database_and_says(&rig, away, "could not be read to the end");
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
    are_brittle.store(false, Relaxed);
    judges_and_keeps_its_copy(&rig, away, damaged);
}

#[test]
fn an_audit_that_fails_does_not_evict_the_only_sound_database() {
    let (mut rig, are_brittle) = with_brittle_links();
    store(&rig.proxy(0, 3), &(100..1_100).chain([ROTTEN]).map(|call| (call, 1)).collect());
    rig.crash(0, Disk::Kept);
    for place in 1..3 {
        // A running etcd can move the page between the search for the key and its flip.
        let database = committed_database(&rig, place);
        rig.cell.pause(place);
        flip_its_key_in(&database);
        rig.cell.resume(place);
    }
    are_brittle.store(true, Relaxed);
    rig.start(0);
    keeps_its_database_and_says(&rig, 0, "could not be read to the end");
    are_brittle.store(false, Relaxed);
    keeps_its_database_and_says(&rig, 0, "so it stays");
}

#[test]
fn a_store_that_was_paused_amid_a_comparison_judges_its_snapshot_at_once() {
    // While this names a gate, whatever is asked once that store serves is held up, and then lost.
    let trap = Arc::new(Mutex::new(None::<String>));
    let mut rig = Rig::serving(|mut config| {
        let trap = trap.clone();
        links::divert(&mut config.listen.client, move |_| {
            let gate = || trap.lock().unwrap().clone();
            let is_caught = gate().is_some_and(|gate| inquire(&gate).is_ok_and(|it| it.serving));
            wait_until("the trap to open", || !is_caught || gate().is_none());
            !is_caught
        });
        config
    });
    store(&rig.proxy(0, 3), &[(ROTTEN, 1)].into());
    let away = (rig.settle() + 1) % 3;
    rig.crash(away, Disk::Kept);
    *trap.lock().unwrap() = Some(rig.cell.config(away).listen.gate.to_string());
    rig.start(away);
    rig.settle();
    rig.cell.pause(away);
    let paused = Instant::now();
    *trap.lock().unwrap() = None;
    outrun(&rig, away);
    let damaged = damage_the_follower(&rig, away);
    // A rest of three times the pause would outlast the test's patience.
    std::thread::sleep((AGES / 3 + Duration::from_secs(2)).saturating_sub(paused.elapsed()));
    rig.cell.resume(away);
    judges_and_keeps_its_copy(&rig, away, damaged);
}

/// Waits until the store that was `away` has compared its snapshot to the end, which must not cost it its database.
fn judges_and_keeps_its_copy(rig: &Rig, away: usize, damaged: usize) {
    let says = |place, what| log(rig, place).contains(what);
    // The damaged store compares too. If it is the first to give way, the other finds all three alike, and logs nothing.
    let finds_them_alike = || says(damaged, "so it is replaced") && has_vouched_for_a_snapshot(rig, away);
    wait_until("its verdict", || {
        says(away, "so it is replaced") || says(away, "so this copy stays") || finds_them_alike()
    });
    assert!(!says(away, "so it is replaced"), "a sound database stays");
}

/// Whether the store at `place` has noted that its own comparison, after a snapshot, found all three alike.
fn has_vouched_for_a_snapshot(rig: &Rig, place: usize) -> bool {
    let note = std::fs::read_to_string(file(rig, place, "member/copied")).unwrap_or_default();
    let numbers: Vec<u64> = note.split_whitespace().map_while(|it| it.parse().ok()).collect();
    matches!(numbers[..], [received, compared, ..] if received > 0 && received == compared)
}

/// How often the etcd at `place` has stopped its writes to make a hash.
fn stalls(rig: &Rig, place: usize) -> u64 {
    let (mut etcd, mut page) =
        (TcpStream::connect(rig.cell.config(place).listen.client).unwrap(), String::new());
    etcd.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").and_then(|()| etcd.read_to_string(&mut page)).unwrap();
    let count = page.lines().find_map(|line| line.strip_prefix("etcd_mvcc_hash_rev_duration_seconds_count "));
    count.unwrap().parse().unwrap()
}

#[test]
fn a_comparison_holds_up_no_write() {
    let mut rig = Rig::serving(quick);
    store(&rig.proxy(0, 3), &[(1, 1)].into());
    rig.crash(2, Disk::Empty);
    rig.start(2);
    wait_until("a comparison", || file(&rig, 2, "member/copied").exists());
    let keeps_hashes = !is_etcd_3_4();
    assert_eq!([0, 1, 2].map(|place| stalls(&rig, place) == 0), [keeps_hashes; 3]);
}
