//! The gate destroys no sound copy, and the cell comes back from those that it has.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::thread::{scope, sleep};

use super::*;

fn rig(longest_outage_s: u64) -> Rig {
    let etcd = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/troubled-etcd");
    Rig::serving(|config| Config { etcd: etcd.into(), election_ms: 200, longest_outage_s, ..config })
}

fn file(rig: &Rig, place: usize, name: &str) -> PathBuf {
    rig.cell.config(place).data_dir.join(name)
}

fn order(rig: &Rig, place: usize, name: &str) -> PathBuf {
    rig.cell.config(place).data_dir.with_extension(name)
}

fn log(rig: &Rig, place: usize) -> String {
    fs::read_to_string(order(rig, place, "log")).unwrap()
}

/// Has the cell commit so many writes, through the node at `place`.
fn lengthen_log(rig: &Rig, place: usize, entries: usize) {
    let address = rig.cell.config(place).listen.client;
    let write = || {
        let (mut etcd, mut answer) = (TcpStream::connect(address).ok()?, String::new());
        etcd.write_all(b"POST /v3/kv/put HTTP/1.0\r\nContent-Length: 14\r\n\r\n{\"key\":\"cQ==\"}").ok()?;
        etcd.read_to_string(&mut answer).ok().filter(|_| answer.contains("revision"))
    };
    let share = || (0..entries.div_ceil(32)).for_each(|_| wait_until("a write", || write().is_some()));
    scope(|scope| (0..32).for_each(|_| _ = scope.spawn(share)));
}

/// Stores a fragment on all three disks, with a snapshot after it.
fn leave_mail(rig: &Rig) -> Fragments {
    let fragments = [(1, 1)].into();
    store(&rig.proxy(0, 3), &fragments);
    lengthen_log(rig, 0, 400);
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
    fragments
}

/// Cuts the power for so many `seconds`, and marks each disk for [`kept`].
fn cut_power(rig: &mut Rig, seconds: u64) {
    for place in (0..3).rev() {
        rig.crash(place, Disk::Kept);
        File::create(file(rig, place, "member/kept")).unwrap();
    }
    sleep(Duration::from_secs(seconds));
}

fn kept(rig: &Rig) -> [bool; 3] {
    [0, 1, 2].map(|place| file(rig, place, "member/kept").exists())
}

fn start_all(rig: &mut Rig) {
    (0..3).for_each(|place| rig.start(place));
}

#[test]
fn a_slow_etcd_after_a_long_power_cut_costs_no_disk() {
    let mut rig = rig(2);
    let fragments = leave_mail(&rig);
    cut_power(&mut rig, 3);
    (0..3).for_each(|place| _ = File::create(order(&rig, place, "slow")).unwrap());
    start_all(&mut rig);
    rig.settle();
    assert_eq!((kept(&rig), count_lost(&rig.proxy(0, 3), &fragments)), ([true; 3], 0));
}

#[test]
fn a_garbled_host_after_a_long_power_cut_costs_only_its_own_disk() {
    let mut rig = rig(2);
    let fragments = leave_mail(&rig);
    cut_power(&mut rig, 3);
    fs::write(file(&rig, 0, "member/snap/db"), [7; 65_536]).unwrap();
    start_all(&mut rig);
    rig.settle();
    assert_eq!((kept(&rig), count_lost(&rig.proxy(0, 3), &fragments)), ([false, true, true], 0));
}

#[test]
fn an_etcd_that_is_killed_again_and_again_keeps_its_disk() {
    let mut rig = rig(600);
    leave_mail(&rig);
    cut_power(&mut rig, 0);
    File::create(order(&rig, 0, "killed")).unwrap();
    start_all(&mut rig);
    wait_until("four exits", || log(&rig, 0).matches("etcd exited").count() > 3);
    fs::remove_file(order(&rig, 0, "killed")).unwrap();
    rig.settle();
    assert_eq!(kept(&rig), [true; 3]);
}

/// The disk is from a later founding at the same addresses. Its mail is then got back as the manual says.
#[test]
fn a_younger_cells_disk_is_outvoted_and_kept_aside() {
    let mut rig = rig(600);
    let (ours, theirs) = (leave_mail(&rig), [(2, 1)].into());
    (1..3).for_each(|place| rig.back_up(place));
    sleep(Duration::from_secs(1));
    rig.restart_all([Disk::Empty; 3]);
    store(&rig.proxy(0, 1), &theirs);
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Old]);
    assert_eq!(count_lost(&rig.proxy(0, 3), &ours), 0);
    wait_until("the disk to be judged", || log(&rig, 0).contains("may hold mail that the cell lacks"));

    for place in 0..3 {
        rig.crash(place, Disk::Kept);
        fs::rename(&rig.cell.config(place).data_dir, order(&rig, place, "before")).unwrap();
    }
    fs::rename(order(&rig, 0, "before").join("aside/1"), &rig.cell.config(0).data_dir).unwrap();
    start_all(&mut rig);
    assert_eq!(count_lost(&rig.proxy(0, 3), &theirs), 0);
}

#[test]
fn a_store_with_no_room_waits_and_deletes_only_what_the_cell_has() {
    let mut rig = rig(600);
    let fragments = leave_mail(&rig);
    rig.crash(2, Disk::Kept);
    // Nothing can be shown of a database without its log.
    for number in 1..=4 {
        fs::create_dir_all(file(&rig, 2, &format!("aside/{number}/member/snap"))).unwrap();
    }
    fs::rename(file(&rig, 2, "member/wal"), order(&rig, 2, "wal")).unwrap();
    rig.start(2);
    wait_until("the store to say why it waits", || log(&rig, 2).contains("there is no room"));
    assert!(file(&rig, 2, "member/snap/db").exists());
    fs::remove_dir_all(file(&rig, 2, "aside/1")).unwrap();
    rig.settle();
    assert!(file(&rig, 2, "aside/5/member/snap/db").exists());

    rig.crash(1, Disk::Kept);
    fs::write(file(&rig, 1, "member/snap/db"), [7; 65_536]).unwrap();
    rig.start(1);
    wait_until("the damaged disk to go", || log(&rig, 1).contains("so that is deleted"));
    assert!(!file(&rig, 1, "aside/1").exists());
    assert_eq!(count_lost(&rig.proxy(1, 1), &fragments), 0);
}

/// Flips a bit of the first fragment in the database of a running node.
fn flip(rig: &Rig, place: usize) {
    let (path, body) = (file(rig, place, "member/snap/db"), fragment(1, 1).body);
    let database = File::options().write(true).open(&path).unwrap();
    wait_until("the node to have the damage", || {
        let bytes = fs::read(&path).unwrap();
        for (at, _) in bytes.windows(body.len()).enumerate().filter(|(_, bytes)| *bytes == body) {
            database.write_all_at(&[body[0] ^ 1], at as u64).unwrap();
        }
        count_lost(&rig.proxy(place, 1), &[(1, 1)].into()) == 1
    });
}

/// A follower is away for longer than the leader keeps its log, and a bit flips on the leader. Gives that, and both others.
fn damage_the_leader(rig: &mut Rig, leave: impl Fn(&mut Rig, usize)) -> [usize; 3] {
    leave_mail(rig);
    let away = (rig.settle() + 1) % 3;
    leave(rig, away);
    lengthen_log(rig, (away + 1) % 3, 10_500);
    let leads = |&place: &usize| place != away && rig.cell.store_status(place).leader;
    wait_until("a leader", || (0..3).any(|place| leads(&place)));
    let leader = (0..3).find(leads).unwrap();
    flip(rig, leader);
    [leader, away, 3 - leader - away]
}

#[test]
fn a_store_that_was_off_for_long_does_not_copy_the_leaders_damage() {
    let mut rig = rig(600);
    let [_, away, _] = damage_the_leader(&mut rig, |rig, away| rig.crash(away, Disk::Kept));
    rig.start(away);
    assert_eq!(count_lost(&rig.proxy(away, 1), &[(1, 1)].into()), 0);
}

/// etcd sends the snapshot by itself, so the gate can only notice it afterwards.
#[test]
fn a_snapshot_and_its_sender_do_not_outvote_the_sound_copy() {
    let mut rig = rig(600);
    let [damaged, away, sound] = damage_the_leader(&mut rig, |rig, away| {
        rig.cell.pause(away);
        // More than its socket buffers hold.
        store(&rig.proxy((away + 1) % 3, 2), &(2..8_000).map(|call| (call, 1)).collect());
    });
    rig.cell.resume(away);
    wait_until("the copy to stand back", || log(&rig, away).contains("so this one copies neither"));
    assert_eq!(count_lost(&rig.proxy(sound, 1), &[(1, 1)].into()), 0);

    rig.crash(damaged, Disk::Empty);
    rig.start(damaged);
    rig.settle();
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &[(1, 1)].into()), 0));
}

#[test]
fn the_mark_of_a_loss_that_was_recorded_is_not_another_loss() {
    let mut rig = rig(600);
    leave_mail(&rig);
    rig.back_up(2);
    File::create(rig.old_disk(2).join("lost")).unwrap();
    rig.restart_all([Disk::Kept, Disk::Empty, Disk::Empty]);
    let losses = |rig: &Rig| [0, 1, 2].map(|place| log(rig, place).matches("disks were lost").count());
    let before = losses(&rig);
    rig.restart_all([Disk::Kept, Disk::Kept, Disk::Old]);
    assert_eq!(losses(&rig), before);
}

#[test]
fn a_cell_beyond_its_quota_comes_back_from_a_long_power_cut() {
    let mut rig = rig(2);
    store(&rig.proxy(0, 3), &(0..14_000).map(|call| (call, 1)).collect());
    wait_until("it to pass the quota below", || rig.cell.store_status(0).used_bytes > 17 << 20);
    cut_power(&mut rig, 3);
    let configs = [0, 1, 2].map(|place| Config { quota_mib: 1, ..rig.cell.config(place).clone() });
    rig.cell = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), configs);
    start_all(&mut rig);
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(0, 3), &[(1, 1)].into()), 0);
}
