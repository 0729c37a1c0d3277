//! The gate destroys no sound copy, and the cell comes back from those that it has.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::FileExt;
use std::process::{Child, Stdio};
use std::thread::{scope, sleep};

use super::damage::{ROTTEN, committed_database, flip_its_key_in};
use super::*;

pub fn rig() -> Rig {
    let etcd = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/troubled-etcd");
    Rig::serving(|config| Config { etcd: etcd.into(), election_ms: 200, ..config })
}

pub fn file(rig: &Rig, place: usize, name: &str) -> PathBuf {
    rig.cell.config(place).data_dir.join(name)
}

fn order(rig: &Rig, place: usize, name: &str) -> PathBuf {
    rig.cell.config(place).data_dir.with_extension(name)
}

pub fn log(rig: &Rig, place: usize) -> String {
    fs::read_to_string(order(rig, place, "log")).unwrap()
}

/// Has the etcd at `address` carry out a `request`.
pub fn post(address: SocketAddr, request: &str, json: &str) -> Option<()> {
    answer_to(address, request, json).filter(|answer| answer.contains("revision")).map(drop)
}

/// What the etcd at `address` answers to a `request`.
pub fn answer_to(address: SocketAddr, request: &str, json: &str) -> Option<String> {
    let (mut etcd, mut answer) = (TcpStream::connect(address).ok()?, String::new());
    let request = format!("POST /v3/kv/{request} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{json}", json.len());
    etcd.write_all(request.as_bytes()).ok()?;
    etcd.read_to_string(&mut answer).ok().map(|_| answer)
}

/// Has the cell commit so many writes, through the node at `place`.
pub fn lengthen_log(rig: &Rig, place: usize, entries: usize) {
    let address = rig.cell.config(place).listen.client;
    let write = || post(address, "put", r#"{"key":"cQ=="}"#);
    let share = || (0..entries.div_ceil(32)).for_each(|_| wait_until("a write", || write().is_some()));
    scope(|scope| (0..32).for_each(|_| _ = scope.spawn(share)));
}

/// Stores a fragment on all three disks, with a snapshot after it.
pub fn leave_mail(rig: &Rig) -> Fragments {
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
    let mut rig = rig();
    let fragments = leave_mail(&rig);
    cut_power(&mut rig, 3);
    (0..3).for_each(|place| _ = File::create(order(&rig, place, "slow")).unwrap());
    start_all(&mut rig);
    rig.settle();
    assert_eq!((kept(&rig), count_lost(&rig.proxy(0, 3), &fragments)), ([true; 3], 0));
}

#[test]
fn a_garbled_host_after_a_long_power_cut_costs_only_its_own_disk() {
    let mut rig = rig();
    let fragments = leave_mail(&rig);
    cut_power(&mut rig, 3);
    fs::write(file(&rig, 0, "member/snap/db"), [7; 65_536]).unwrap();
    start_all(&mut rig);
    rig.settle();
    assert_eq!((kept(&rig), count_lost(&rig.proxy(0, 3), &fragments)), ([false, true, true], 0));
}

#[test]
fn an_etcd_that_is_killed_again_and_again_keeps_its_disk() {
    let mut rig = rig();
    leave_mail(&rig);
    cut_power(&mut rig, 0);
    File::create(order(&rig, 0, "killed")).unwrap();
    start_all(&mut rig);
    wait_until("four exits", || log(&rig, 0).matches("etcd exited").count() > 3);
    fs::remove_file(order(&rig, 0, "killed")).unwrap();
    rig.settle();
    assert_eq!(kept(&rig), [true; 3]);
}

/// The third store has no vote, so the cell needs this one, whose peer port is taken.
#[test]
fn an_etcd_that_can_not_start_for_a_while_sets_one_disk_aside_at_most() {
    let mut rig = rig();
    let fragments = leave_mail(&rig);
    rig.crash(2, Disk::Kept);
    File::create(order(&rig, 2, "killed")).unwrap();
    rig.start(2);
    wait_until("it to lose its vote", || log(&rig, 2).contains("etcd exited"));
    cut_power(&mut rig, 0);
    let taken = std::net::TcpListener::bind(rig.cell.config(0).listen.peer).unwrap();
    fs::remove_file(order(&rig, 2, "killed")).unwrap();
    start_all(&mut rig);
    wait_until("five exits", || log(&rig, 0).matches("etcd exited").count() >= 5);
    assert!(file(&rig, 0, "aside/1").exists() && !file(&rig, 0, "aside/2").exists());
    drop(taken);
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

/// The disk is from a later founding at the same addresses. Its mail is then got back as the manual says.
#[test]
fn a_younger_cells_disk_is_outvoted_and_kept_aside() {
    let mut rig = rig();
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
fn while_etcd_starts_from_no_disk_none_is_changed_and_the_operator_is_asked() {
    let mut rig = rig();
    let fragments = leave_mail(&rig);
    cut_power(&mut rig, 0);
    let taken =
        [0, 1, 2].map(|place| std::net::TcpListener::bind(rig.cell.config(place).listen.peer).unwrap());
    start_all(&mut rig);
    wait_until("a store to ask", || (0..3).any(|place| log(&rig, place).contains("so no disk is changed")));
    wait_until("many tries", || {
        (0..3).map(|place| log(&rig, place).matches("etcd exited").count()).sum::<usize>() > 9
    });
    assert_eq!(kept(&rig), [true; 3]);
    drop(taken);
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

#[test]
fn no_empty_cell_is_founded_beside_a_disk_that_was_set_aside() {
    let mut rig = rig();
    leave_mail(&rig);
    rig.back_up(1);
    (0..3).for_each(|place| rig.crash(place, Disk::Empty));
    fs::create_dir_all(file(&rig, 1, "aside")).unwrap();
    fs::rename(rig.old_disk(1), file(&rig, 1, "aside/1")).unwrap();
    start_all(&mut rig);
    let says = |place| log(&rig, place).contains("mail may be only on a disk that was set aside");
    wait_until("all to say so", || (0..3).all(says));
    fs::rename(file(&rig, 1, "aside/1"), rig.old_disk(1)).unwrap();
    rig.settle();
}

#[test]
fn a_store_with_no_room_waits_and_deletes_only_what_the_cell_has() {
    let mut rig = rig();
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

/// Flips a bit of the first fragment of `call` in the database of a running node.
fn flip(rig: &Rig, place: usize, call: u64) {
    let (path, body) = (file(rig, place, "member/snap/db"), fragment(call, 1).body);
    let database = File::options().read(true).write(true).open(&path).unwrap();
    wait_until("the node to have the damage", || {
        let bytes = fs::read(&path).unwrap();
        for (at, _) in bytes.windows(body.len()).enumerate().filter(|(_, bytes)| *bytes == body) {
            // During the search etcd may have reused a free page that had an old copy.
            let mut present = vec![0; body.len()];
            if database.read_exact_at(&mut present, at as u64).is_ok() && present == body {
                database.write_all_at(&[body[0] ^ 1], at as u64).unwrap();
            }
        }
        count_lost(&rig.proxy(place, 1), &[(call, 1)].into()) == 1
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
    flip(rig, leader, 1);
    [leader, away, 3 - leader - away]
}

#[test]
fn a_store_that_was_off_for_long_does_not_copy_the_leaders_damage() {
    let mut rig = rig();
    let [_, away, _] = damage_the_leader(&mut rig, |rig, away| rig.crash(away, Disk::Kept));
    rig.start(away);
    assert_eq!(count_lost(&rig.proxy(away, 1), &[(1, 1)].into()), 0);
}

fn pause_for_long(rig: &mut Rig, away: usize) {
    rig.cell.pause(away);
    // More than its socket buffers hold.
    store(&rig.proxy((away + 1) % 3, 2), &(2..8_000).map(|call| (call, 1)).collect());
}

/// etcd sends the snapshot by itself, so the gate can only notice it afterwards. The third store has other damage, so
/// neither is the better.
#[test]
fn a_snapshot_and_its_sender_do_not_outvote_the_sound_copy() {
    let mut rig = rig();
    let [damaged, away, sound] = damage_the_leader(&mut rig, pause_for_long);
    flip(&rig, sound, 2);
    rig.cell.resume(away);
    wait_until("the copy to stand back", || log(&rig, away).contains("so this one copies neither"));
    assert_eq!(count_lost(&rig.proxy(sound, 1), &[(1, 1)].into()), 0);
    assert_eq!(count_lost(&rig.proxy(damaged, 1), &[(2, 1)].into()), 0);

    rig.crash(damaged, Disk::Empty);
    rig.start(damaged);
    rig.settle();
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &[(1, 1)].into()), 0));
    assert!(!log(&rig, sound).contains("disks were lost"), "a store that has stood back is no lost disk");
}

/// Pauses the follower so many `places` after the leader, for longer than that keeps its log, and gives it.
pub fn leave_behind(rig: &Rig, places: usize) -> usize {
    let away = (rig.settle() + places) % 3;
    rig.cell.pause(away);
    outrun(rig, away);
    away
}

/// Writes so much that the store which is `away` will be sent a snapshot.
pub fn outrun(rig: &Rig, away: usize) {
    // More than its socket buffers hold.
    store(&rig.proxy((away + 1) % 3, 2), &(2..8_000).map(|call| (call, 1)).collect());
    lengthen_log(rig, (away + 1) % 3, 10_500);
}

#[test]
fn a_sound_copy_does_not_give_way_to_a_damaged_ledger() {
    let (rig, fragments) = (rig(), [(ROTTEN, 1)].into());
    store(&rig.proxy(0, 3), &fragments);
    let away = leave_behind(&rig, 1);
    let follows = |&place: &usize| place != away && !rig.cell.store_status(place).leader;
    wait_until("a leader", || (0..3).filter(follows).count() == 1);
    let damaged = (0..3).find(follows).unwrap();
    flip_its_key_in(&committed_database(&rig, damaged));
    rig.cell.resume(away);
    let says = |place, what| log(&rig, place).contains(what);
    wait_until("a verdict", || {
        says(away, "so this copy stays")
            || [away, damaged].iter().any(|&place| says(place, "so it is replaced"))
    });
    assert!(!says(away, "so it is replaced"), "a sound copy stays");
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

#[test]
fn a_copy_of_a_damaged_leader_is_replaced_by_one_of_the_sound_store() {
    let mut rig = rig();
    let [damaged, away, sound] = damage_the_leader(&mut rig, pause_for_long);
    rig.cell.resume(away);
    // An election on a busy machine may have the sound store send the first snapshot.
    // Either of two stores may be the first to find that the copy is like the sound one, and only that one says so.
    let is_sound =
        || log(&rig, away).contains("so this copy stays") || log(&rig, damaged).contains("so it is replaced");
    wait_until("the first copy to go", || is_sound() || log(&rig, away).contains("starts afresh"));
    wait_until("the second to serve", || is_sound() || rig.cell.store_status(away).serving);
    wait_until("a sound copy", is_sound);
    for place in [away, sound] {
        assert_eq!(count_lost(&rig.proxy(place, 1), &[(1, 1)].into()), 0);
    }
    assert!(!log(&rig, sound).contains("so it is replaced"));
}

#[test]
fn the_mark_of_a_loss_that_was_recorded_is_not_another_loss() {
    let mut rig = rig();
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
fn a_cell_far_beyond_its_quota_comes_back_and_takes_the_records_that_let_its_mail_out() {
    let mut rig = rig();
    store(&rig.proxy(0, 3), &(0..14_000).map(|call| (call, 1)).collect());
    wait_until("it to pass the quota below", || rig.cell.store_status(0).used_bytes > 17 << 20);
    cut_power(&mut rig, 3);
    let configs = [0, 1, 2].map(|place| Config { quota_mib: 1, ..rig.cell.config(place).clone() });
    rig.cell = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), configs);
    start_all(&mut rig);
    rig.settle();
    let proxy = rig.proxy(0, 3);
    assert_eq!(count_lost(&proxy, &[(1, 1)].into()), 0);
    let answer = |asker, request: &Request| ask_all(&proxy, [(asker, request.clone())]).concat();
    let (mail, full) = (Request::put(fragment(1, 2)), wire::mail::Rejection::DiskFull);
    wait_until("mail to be refused", || answer(sender(1), &mail) == [Reply::Rejected(2, full)]);
    let record = MessageFragment { number: 0, body: b"a record".into() };
    let write = Request::Put(record.clone(), Some(wire::mail::Claim::new(7, 0)));
    wait_until("the receiver's record to be taken", || {
        answer(sender(1).other(), &write) == [record.stored()]
    });
}

/// Whole disks are restored, which only a proxy notices, and a former folder is then put back. The cell's log has become
/// longer than its own.
#[test]
fn a_folder_from_before_a_restore_is_kept_aside() {
    let mut rig = rig();
    leave_mail(&rig);
    (0..3).for_each(|place| rig.back_up(place));
    let proxy = rig.proxy(0, 3);
    store(&proxy, &[(2, 1)].into());
    lengthen_log(&rig, 0, 32);
    assert_eq!(count_lost(&rig.proxy(0, 1), &[(2, 1)].into()), 0);
    rig.crash(0, Disk::Kept);
    fs::rename(file(&rig, 0, "member"), order(&rig, 0, "former")).unwrap();
    rig.restart_all([Disk::Old; 3]);
    assert_eq!(count_lost(&proxy, &[(2, 1)].into()), 1);
    // A later term, and a log that is too long to be copied.
    rig.restart_all([Disk::Kept; 3]);
    lengthen_log(&rig, 0, 10_500);
    rig.crash(0, Disk::Kept);
    fs::remove_dir_all(file(&rig, 0, "member")).unwrap();
    fs::rename(order(&rig, 0, "former"), file(&rig, 0, "member")).unwrap();
    rig.start(0);
    wait_until("the disk to be judged", || log(&rig, 0).contains("a disk that was set aside"));
    assert!(is_in(&file(&rig, 0, "aside"), &fragment(2, 1).body), "the last copy is kept");
    assert!(!log(&rig, 0).contains("so that is deleted"), "the last copy is kept");
}

/// The log is too long to be copied, and each of the other two databases has damage of its own.
#[test]
#[should_panic(expected = "a store with an empty disk rejoins")]
fn known_issue_a_store_that_needs_a_snapshot_stays_out_beside_two_damaged_databases() {
    let mut rig = rig();
    store(&rig.proxy(0, 3), &[(1, 1), (2, 1)].into());
    rig.crash(2, Disk::Empty);
    lengthen_log(&rig, 0, 10_500);
    (0..2).for_each(|place| flip(&rig, place, 1 + place as u64));
    rig.start(2);
    let serves = || rig.cell.store_status(2).serving;
    wait_until("it to decide", || serves() || log(&rig, 2).contains("so this one copies neither"));
    assert!(serves(), "a store with an empty disk rejoins");
}

/// One round of [`random_faults_cost_no_sound_copy`]. It has one bad disk at most, and ends with all three started.
fn break_things(rig: &mut Rig, fragments: &mut Fragments, round: u64, mut draw: impl FnMut(u64) -> usize) {
    let on_all = (1_000 + round, 1);
    store(&rig.proxy(0, 3), &[on_all].into());
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &[on_all].into()), 0));
    fragments.insert(on_all);
    if draw(2) == 0 {
        let (laggard, on_two) = (draw(3), (1_000 + round, 2));
        rig.crash(laggard, Disk::Kept);
        lengthen_log(rig, (laggard + 1) % 3, [32, 400, 400, 6_000][draw(4)]);
        store(&rig.proxy(laggard, 3), &[on_two].into());
        fragments.insert(on_two);
    }
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    let (bad, fault) = (draw(3), ["none", "empty", "old", "garbled", "foreign"][draw(5)]);
    match fault {
        "empty" => rig.crash(bad, Disk::Empty),
        "old" => rig.crash(bad, Disk::Old),
        "garbled" => fs::write(file(rig, bad, "member/snap/db"), [7; 65_536]).unwrap(),
        "foreign" => {
            rig.crash(bad, Disk::Empty);
            run(Command::new("cp").arg("-a").args([&rig.dir.path().join("foreign"), &file(rig, bad, "")]));
        }
        _ => {}
    }
    let outage = Duration::from_secs(3 * draw(2) as u64);
    println!("round {round}: disk {bad}: {fault}; off for {outage:?}");
    sleep(outage);
    start_all(rig);
    for _ in 0..draw(5) {
        sleep(Duration::from_millis(draw(2_000) as u64));
        let (place, trouble) = (draw(3), ["crash", "pause", "slow", "killed"][draw(4)]);
        println!("  store {place}: {trouble}");
        if trouble == "pause" {
            rig.cell.pause(place);
            sleep(Duration::from_millis(draw(2_000) as u64));
        }
        rig.crash(place, Disk::Kept);
        // The folder is searched while its store is stopped.
        let has_it = is_in(&file(rig, place, ""), &fragment(on_all.0, on_all.1).body);
        assert!(has_it || place == bad && fault != "none", "a sound disk has lost an acknowledged fragment");
        File::create(order(rig, place, trouble)).unwrap();
        rig.start(place);
        sleep(Duration::from_millis(draw(1_000) as u64));
        fs::remove_file(order(rig, place, trouble)).unwrap();
    }
}

/// Holds up every sync of the process `etcd`, until the tracer that it gives is killed. That takes `strace`, and the right to trace.
fn hold_syncs(etcd: &str) -> Option<Child> {
    let mut strace = Command::new("strace");
    strace.args(
        "-f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=600s -p".split(' '),
    );
    let (mut strace, mut said) = (strace.arg(etcd).stderr(Stdio::piped()).spawn().ok()?, String::new());
    BufReader::new(strace.stderr.as_mut().unwrap()).read_line(&mut said).unwrap();
    if said.contains("attached") {
        Some(strace)
    } else {
        strace.kill().and_then(|()| strace.wait()).ok().and(None)
    }
}

/// Hangs the disk at `place`, or else its whole etcd, while a fragment is stored. Then that goes on, or is killed.
fn hang_disk(rig: &mut Rig, place: usize, is_killed: bool, fragment: (u64, u64)) {
    let etcd = etcd_process(rig, place);
    let strace = hold_syncs(&etcd);
    println!("  store {place}: hung; only its syncs: {}; killed: {is_killed}", strace.is_some());
    if strace.is_none() {
        run(Command::new("sh").args(["-c", "kill -STOP $0", &etcd]));
    }
    let proxy = rig.proxy(place, 3);
    let stored = scope(|scope| scope.spawn(|| store(&proxy, &[fragment].into())).join());
    if is_killed {
        rig.cell.pause(place);
    }
    strace.into_iter().for_each(|mut strace| _ = strace.kill().and_then(|()| strace.wait()));
    stored.expect("the other two stores acknowledge");
    if is_killed {
        rig.crash(place, Disk::Kept);
        rig.start(place);
    }
    rig.cell.resume(place);
}

fn etcd_process(rig: &Rig, place: usize) -> String {
    let flag = format!("--data-dir={}\0", rig.cell.config(place).data_dir.display());
    let is_it = |process: &fs::DirEntry| {
        fs::read_to_string(process.path().join("cmdline")).is_ok_and(|it| it.contains(&flag))
    };
    fs::read_dir("/proc").unwrap().flatten().find(is_it).unwrap().file_name().into_string().unwrap()
}

/// Whether any file at or under `path` holds these bytes.
fn is_in(path: &std::path::Path, bytes: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(folder) => folder.flatten().any(|entry| is_in(&entry.path(), bytes)),
        Err(_) if path.ends_with("db") || path.extension() == Some("wal".as_ref()) => {
            let file = fs::read(path).unwrap();
            (0..file.len()).any(|at| file[at] == bytes[0] && file[at..].starts_with(bytes))
        }
        Err(_) => false,
    }
}

/// Short and long outages with a long log, bad or hung disks, and starts that are slow or broken off. `STORE_SEED` and
/// `STORE_ROUNDS` pick another run, or a longer one.
#[test]
fn random_faults_cost_no_sound_copy() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (seed, rounds) = (setting("STORE_SEED", 1), setting("STORE_ROUNDS", 3));
    let mut state = seed;
    let mut draw = |below| {
        state = mix(state, seed);
        (state % below) as usize
    };
    let mut rig = rig();
    leave_mail(&rig);
    rig.crash(0, Disk::Kept);
    fs::rename(file(&rig, 0, ""), rig.dir.path().join("foreign")).unwrap();
    (1..3).for_each(|place| rig.crash(place, Disk::Empty));
    start_all(&mut rig);
    rig.settle();
    lengthen_log(&rig, 0, 10_500);
    (0..3).for_each(|place| rig.back_up(place));
    let mut fragments = Fragments::new();
    for round in 0..rounds {
        break_things(&mut rig, &mut fragments, round, &mut draw);
        rig.settle();
        // Mail is kept for ten minutes, and a long run takes more.
        fragments.retain(|&(call, _)| call + 5 > 1_000 + round);
        (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
        rig.back_up(draw(3));
        if let hung @ ..6 = mix(seed, round) as usize % 12 {
            rig.settle();
            hang_disk(&mut rig, hung % 3, hung < 3, (1_000 + round, 3));
            fragments.insert((1_000 + round, 3));
            rig.settle();
            (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), &fragments), 0));
        }
    }
}
