//! A database that only seems to be later than the other two is copied to neither.

use super::damage::{committed_database, flip_in_last_byte_of};
use super::sound_disks::{answer_to, file, leave_mail, lengthen_log, log, post, rig};
use super::*;

/// Whether the store at `place` has the write of [`outvote`]. It must serve.
fn has_odd_write(rig: &Rig, place: usize) -> bool {
    let read = || answer_to(rig.cell.config(place).listen.client, "range", r#"{"key":"aA=="}"#);
    let date = std::cell::OnceCell::new();
    wait_until("a read", || read().filter(|it| it.contains("value")).is_some_and(|it| date.set(it).is_ok()));
    date.get().unwrap().contains(r#""value":"MQ==""#)
}

/// Has the first store alone take a write, for a flipped bit that no checksum covers, and waits until it has found that out.
fn outvote(rig: &mut Rig) {
    let etcd = rig.cell.config(0).listen.client;
    // The key is `e marker`, and the value `marker-of-one-database-0`.
    let marker = r#""key":"ZSBtYXJrZXI=","value":"bWFya2VyLW9mLW9uZS1kYXRhYmFzZS0w""#;
    wait_until("the marker", || post(etcd, "put", &format!("{{{marker}}}")).is_some());
    let database = committed_database(rig, 0);
    rig.cell.pause(0);
    flip_in_last_byte_of(b"marker-of-one-database-0", 1, &database);
    rig.cell.resume(0);
    let txn = format!(
        r#"{{"compare":[{{{marker},"result":"EQUAL","target":"VALUE"}}],
        "success":[{{"request_put":{{"key":"cQ=="}}}}], "failure":[{{"request_put":{{"key":"aA==","value":"MQ=="}}}}]}}"#
    );
    wait_until("the write", || post(etcd, "txn", &txn).is_some());
    // A store compares at once when it starts.
    wait_until("it to be applied", || has_odd_write(rig, 0));
    committed_database(rig, 0);
    rig.crash(0, Disk::Kept);
    rig.start(0);
    wait_until("its verdict", || log(rig, 0).contains("so it stays"));
    assert_eq!([0, 1, 2].map(|place| has_odd_write(rig, place)), [true, false, false]);
}

fn assert_is_not_passed_on(rig: &Rig, fragments: &Fragments) {
    assert_eq!([0, 1, 2].map(|place| has_odd_write(rig, place)), [true, false, false]);
    assert!(!log(rig, 1).contains("so it is replaced"), "the sound database stays");
    assert_eq!(count_lost(&rig.proxy(2, 1), fragments), 0);
}

#[test]
fn an_outvoted_database_is_no_source_of_a_snapshot_even_after_a_cold_start() {
    let mut rig = rig();
    let fragments = leave_mail(&rig);
    outvote(&mut rig);
    // Too long to be copied.
    lengthen_log(&rig, 1, 10_500);
    rig.crash(2, Disk::Empty);
    rig.start(2);
    rig.settle();
    assert_is_not_passed_on(&rig, &fragments);

    rig.restart_all([Disk::Kept, Disk::Kept, Disk::Empty]);
    assert_is_not_passed_on(&rig, &fragments);

    // The operator does as its log says.
    rig.crash(0, Disk::Empty);
    rig.start(0);
    rig.settle();
    assert!(!has_odd_write(&rig, 0) && !file(&rig, 0, "member/outvoted").exists());
}

/// etcd's leader sends a snapshot by itself, to a follower that was paused.
#[test]
fn an_outvoted_store_gives_up_the_lead() {
    let mut rig = rig();
    let fragments = leave_mail(&rig);
    outvote(&mut rig);
    while !log(&rig, 0).contains("so another is to lead") {
        if let leader @ 1.. = rig.settle() {
            rig.crash(leader, Disk::Kept);
            rig.start(leader);
        } else {
            wait_until("it to give up the lead", || !rig.cell.store_status(0).leader);
        }
    }
    rig.settle();
    wait_until("another to lead", || (1..3).any(|place| rig.cell.store_status(place).leader));
    let away = if rig.cell.store_status(1).leader { 2 } else { 1 };
    rig.cell.pause(away);
    // More than its socket buffers hold, and then more than the leader keeps of its log.
    let large = format!(r#"{{"key":"cQ==","value":"{}"}}"#, "AAAA".repeat(40_000));
    let etcd = rig.cell.config(3 - away).listen.client;
    (0..80).for_each(|_| wait_until("a write", || post(etcd, "put", &large).is_some()));
    lengthen_log(&rig, 3 - away, 10_500);
    rig.cell.resume(away);
    rig.settle();
    let has_snapshot = |note: String| note.split(' ').next().and_then(|it| it.parse().ok()) > Some(0_u64);
    wait_until("a snapshot", || {
        std::fs::read_to_string(file(&rig, away, "member/copied")).is_ok_and(has_snapshot)
    });
    wait_until("a sound copy", || !has_odd_write(&rig, away));
    assert!(!log(&rig, 3 - away).contains("so it is replaced"), "the sound database stays");
    assert_eq!(count_lost(&rig.proxy(away, 1), &fragments), 0);
}
