//! A node catches up over a path on which that takes many election timeouts.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{sleep, spawn};

use super::*;

/// 400 kB a second on each connection, so a megabyte takes 2.5 s.
const TIME_PER_BYTE: Duration = Duration::from_nanos(2_500);
/// A host allows six of these for its election: 1.2 s.
const ELECTION_MS: u64 = 200;

/// The paths between the nodes' etcd, and between their gates.
#[derive(Default)]
struct Paths {
    are_slow: AtomicBool,
    /// The bytes that have crossed slowly.
    crossed: AtomicUsize,
}

impl Paths {
    fn hold_up(&self, length: usize) -> bool {
        if self.are_slow.load(Relaxed) {
            sleep(TIME_PER_BYTE * length as u32);
            self.crossed.fetch_add(length, Relaxed);
        }
        true
    }
}

/// Who copies the log to a node that lacks it.
#[derive(Clone, Copy)]
enum Copier {
    StartupGate,
    Etcd,
    /// As for a log that no longer goes back to its first entry: etcd must begin, and a gate can go on.
    EtcdThenGate,
}

/// The other gates can borrow from this one only to continue a log.
fn lending_no_whole_log(mut config: Config) -> Config {
    let known = TcpListener::bind(config.listen.gate).unwrap();
    config.listen.gate.set_port(config.listen.gate.port() + 100);
    let pass = move |borrower: TcpStream| {
        let mut lender = BufReader::new(TcpStream::connect(config.listen.gate)?);
        let (mut report, mut landmark) = (String::new(), String::new());
        lender.read_line(&mut report)?;
        (&borrower).write_all(report.as_bytes())?;
        if BufReader::new(&borrower).read_line(&mut landmark)? > 0 && landmark != "null\n" {
            lender.get_mut().write_all(landmark.as_bytes())?;
            io::copy(&mut lender, &mut &borrower)?;
        }
        io::Result::Ok(())
    };
    spawn(move || known.incoming().flatten().for_each(|borrower| _ = spawn(move || pass(borrower))));
    config
}

fn rig(copier: Copier) -> (Rig, Arc<Paths>) {
    let paths = Arc::new(Paths::default());
    let divert = |address: &mut SocketAddr| {
        let paths = paths.clone();
        links::divert(address, move |length| paths.hold_up(length));
    };
    let rig = Rig::serving(|mut config| {
        divert(&mut config.listen.peer);
        match copier {
            Copier::StartupGate => divert(&mut config.listen.gate),
            Copier::Etcd => config = mid_rejoin::lending_nothing(config),
            Copier::EtcdThenGate => config = lending_no_whole_log(config),
        }
        Config { election_ms: ELECTION_MS, ..config }
    });
    (rig, paths)
}

#[test]
fn a_host_waits_for_a_guest_that_is_still_copying() {
    wait_for_a_guest(Copier::StartupGate);
}

#[test]
fn a_host_waits_for_a_guest_that_etcd_is_still_copying_to() {
    wait_for_a_guest(Copier::Etcd);
}

fn wait_for_a_guest(copier: Copier) {
    let (mut rig, paths) = rig(copier);
    let (host, fragments) = (rig.settle(), (0..1_000).map(|call| (call, 1)).collect());
    store(&rig.proxy(host, 1), &fragments);
    (0..3).for_each(|place| rig.crash(place, if place == host { Disk::Kept } else { Disk::Empty }));
    paths.are_slow.store(true, Relaxed);
    (0..3).for_each(|place| rig.start(place));

    // A busy machine may need several tries for the election, so only what follows it is judged.
    wait_until("the copy to begin", || paths.crossed.load(Relaxed) > 100_000);
    let log = || std::fs::read_to_string(rig.cell.config(host).data_dir.with_extension("log")).unwrap();
    let before = log().len();
    wait_until("the host to serve", || log()[before..].contains("serving"));
    let meanwhile = log()[before..].split("serving").next().unwrap().to_owned();
    assert!(!meanwhile.contains("at the gate"), "the host gave up:\n{meanwhile}");
    paths.are_slow.store(false, Relaxed);
    assert_eq!(count_lost(&rig.proxy(host, 3), &fragments), 0);
}

#[test]
fn a_node_that_rejoins_over_a_slow_path_restores_redundancy() {
    restore_redundancy(Copier::StartupGate);
}

/// Its disk is not kept, so the whole log crosses the path.
#[test]
fn a_node_that_no_gate_lends_to_restores_redundancy() {
    restore_redundancy(Copier::Etcd);
}

fn restore_redundancy(copier: Copier) {
    let (mut rig, paths) = rig(copier);
    let leader = rig.settle();
    let [far, near] = [(leader + 1) % 3, (leader + 2) % 3];
    store(&rig.proxy(leader, 1), &(0..1_500).map(|call| (call, 1)).collect());
    rig.crash(far, Disk::Kept);
    paths.are_slow.store(true, Relaxed);
    rig.start(far);
    wait_until("it to serve", || rig.cell.store_status(far).serving);
    rig.crash(near, Disk::Kept);
    store(&rig.proxy(leader, 1), &[(0, 2)].into());
}

#[test]
fn a_node_that_etcd_stops_catching_up_borrows_the_rest() {
    let (mut rig, paths) = rig(Copier::EtcdThenGate);
    let (leader, fragments) = (rig.settle(), (0..3_000).map(|call| (call, 1)).collect());
    let [far, near] = [(leader + 1) % 3, (leader + 2) % 3];
    store(&rig.proxy(leader, 1), &fragments);
    rig.crash(far, Disk::Empty);
    let log = rig.cell.config(far).data_dir.with_extension("log");
    std::fs::remove_file(&log).unwrap();
    paths.are_slow.store(true, Relaxed);
    rig.start(far);
    wait_until("it to serve", || rig.cell.store_status(far).serving);

    let log = std::fs::read_to_string(log).unwrap();
    let has_borrowed = |(_, since): (_, &str)| since.contains("copied what the log lacked");
    // etcd 3.4 always gets stuck here. A later one may catch up by itself.
    let may_catch_up = !is_etcd_3_4();
    assert!(log.split_once("stopped catching up").map_or(may_catch_up, has_borrowed), "{log}");
    paths.are_slow.store(false, Relaxed);
    rig.crash(near, Disk::Kept);
    store(&rig.proxy(leader, 1), &[(0, 2)].into());
    // Its log must be good enough to start the cell from.
    [leader, far]
        .into_iter()
        .for_each(|place| rig.crash(place, if place == far { Disk::Kept } else { Disk::Empty }));
    (0..3).for_each(|place| rig.start(place));
    assert_eq!(count_lost(&rig.proxy(far, 1), &(&fragments | &[(0, 2)].into())), 0);
}

/// How many fragments the log at `place` has. Each is eight bytes, over and over.
fn fragments_logged(rig: &Rig, place: usize) -> usize {
    let file = sound_disks::file(rig, place, "member/wal/0000000000000000-0000000000000000.wal");
    let log = std::fs::read(file).unwrap();
    let (mut rest, mut count) = (&log[..], 0);
    while let Some(piece) = rest.first_chunk::<1_024>().filter(|it| **it != [0; 1_024]) {
        let is_fragment = piece[8..] == piece[..1_016];
        count += usize::from(is_fragment);
        rest = &rest[if is_fragment { 1_024 } else { 1 }..];
    }
    count
}

/// The bytes that cross until a follower, back with `disk`, stands in for the other. It had 1.5 MB, and missed 0.5.
///
/// On a busy machine some puts are made twice, and the log then has both. Those bytes are left out.
fn cost_of_rejoining(disk: Disk) -> usize {
    let (mut rig, paths) = rig(Copier::StartupGate);
    let leader = rig.settle();
    let (proxy, [far, near]) = (rig.proxy(leader, 1), [(leader + 1) % 3, (leader + 2) % 3]);
    store(&proxy, &(0..1_400).map(|call| (call, 1)).collect());
    store(&rig.proxy(far, 1), &[(0, 2)].into());
    rig.back_up(far);
    rig.crash(far, disk);
    let before = if disk == Disk::Empty { 1_401 } else { fragments_logged(&rig, leader) };
    store(&proxy, &(0..450).map(|call| (call, 3)).collect());
    let repeats = fragments_logged(&rig, leader) - before - 450;
    assert!(repeats < 450, "the proxy repeated {repeats} puts");
    paths.are_slow.store(true, Relaxed);
    rig.start(far);
    wait_until("it to serve", || rig.cell.store_status(far).serving);
    rig.crash(near, Disk::Kept);
    store(&proxy, &[(0, 4)].into());
    let crossed = paths.crossed.load(Relaxed) - 1_024 * repeats;
    println!("{disk:?} disk: {crossed} bytes");
    assert_eq!(
        count_lost(&rig.proxy(far, 1), &(0..450).flat_map(|call| [(call, 1), (call, 3)]).collect()),
        0
    );
    crossed
}

#[test]
fn a_node_with_an_old_disk_copies_only_what_it_lacks() {
    assert!(cost_of_rejoining(Disk::Old) < 1_400_000);
}

#[test]
fn a_node_with_an_empty_disk_copies_each_fragment_once() {
    assert!(cost_of_rejoining(Disk::Empty) < 2_500_000);
}
