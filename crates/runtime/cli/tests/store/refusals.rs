//! etcd 3.7 refuses writes after a snapshot, until it has applied another entry. That must hold up nobody.

use nix::sys::signal::{Signal, kill};

use super::sound_disks::{answer_to, file, leave_behind, leave_mail, rig};
use super::*;

fn ask(rig: &Rig, place: usize, request: &str, json: &str) -> String {
    answer_to(rig.cell.config(place).listen.client, request, json).unwrap_or_default()
}

fn refuses_a_write(rig: &Rig, place: usize) -> bool {
    ask(rig, place, "put", r#"{"key":"cQ=="}"#).contains("too many requests")
}

/// Whether the node at `place` has no revision but its latest, so that no compaction is due.
fn is_compacted(rig: &Rig, place: usize) -> bool {
    let read =
        |revision: u64| ask(rig, place, "range", &format!(r#"{{"key":"cQ==","revision":{revision}}}"#));
    let latest = || read(0).split_once(r#""revision":""#)?.1.split('"').next()?.parse::<u64>().ok();
    latest().is_some_and(|latest| read(latest - 1).contains("has been compacted"))
}

/// Has the follower so many `places` after the leader catch up by a snapshot, and gives it. All three gates are left
/// paused, since a comparison by any of them would add an entry.
fn send_a_snapshot(rig: &Rig, places: usize, fragments: &Fragments) -> usize {
    // A comparison's request could wait in the paused etcd, and become an entry after the snapshot.
    wait_until("the first comparisons", || (0..3).all(|place| file(rig, place, "member/copied").exists()));
    let away = leave_behind(rig, places);
    wait_until("the last compaction, which is an entry too", || is_compacted(rig, (away + 1) % 3));
    let etcd = |place| rig.cell.etcd(place).unwrap();
    for place in 0..3 {
        let gate = nix::unistd::getpgid(Some(etcd(place))).unwrap();
        kill(gate, Signal::SIGSTOP).unwrap();
    }
    kill(etcd(away), Signal::SIGCONT).unwrap();
    assert_eq!(count_lost(&rig.proxy(away, 1), fragments), 0);
    away
}

/// A cell in which the store that `prepare` names has just refused a write, and what else was prepared.
///
/// A stray entry, such as an election's, ends the refusal before a test can begin. Another cell is then prepared.
fn refusing<T>(prepare: impl Fn(&mut Rig, &Fragments) -> (usize, T)) -> (Rig, T) {
    for _ in 0..8 {
        let mut rig = rig();
        let fragments = leave_mail(&rig);
        let (away, prepared) = prepare(&mut rig, &fragments);
        // The refusal is known only of etcd 3.7.
        if is_etcd_3_4() || refuses_a_write(&rig, away) {
            return (rig, prepared);
        }
        println!("store {away} did not refuse a write");
    }
    panic!("no store refused a write after its snapshot");
}

#[test]
fn a_proxy_passes_over_a_store_that_refuses_writes() {
    let (_rig, proxy) = refusing(|rig, fragments| {
        let away = send_a_snapshot(rig, 1, fragments);
        let proxy = rig.proxy(away, 3);
        (0..20).for_each(|_| assert_eq!(count_lost(&proxy, fragments), 0));
        (away, proxy)
    });
    store(&proxy, &[(1, 2)].into());
}

#[test]
fn a_store_rejoins_beside_one_that_refuses_writes() {
    let (mut rig, before) = refusing(|rig, fragments| {
        let away = send_a_snapshot(rig, 2, fragments);
        // This one asks it first. It is a follower, since an election would add an entry.
        let before = (away + 2) % 3;
        rig.crash(before, Disk::Kept);
        // It needs the other gates, which can compare nothing while it is down.
        (0..3).for_each(|place| rig.cell.resume(place));
        wait_until("both to serve", || (0..3).all(|it| it == before || rig.cell.store_status(it).serving));
        (away, before)
    });
    rig.start(before);
    rig.settle();
}
