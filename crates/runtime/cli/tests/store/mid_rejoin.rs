//! A voter is lost while the third node is still a learner, so that the cell has no redundant vote.
//! Each of these once left a cell down for good.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use super::*;

fn rig(election_ms: u64, adjust: fn(Config) -> Config) -> Rig {
    let etcd = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/rigged-etcd");
    Rig::serving(|config| adjust(Config { etcd: etcd.into(), election_ms, ..config }))
}

/// The other gates get this one's report and no more. So etcd does all the copying, as it does for a long log.
pub fn lending_nothing(mut config: Config) -> Config {
    let known = TcpListener::bind(config.listen.gate).unwrap();
    config.listen.gate.set_port(config.listen.gate.port() + 100);
    let pass_report = move |mut reader: TcpStream| {
        let mut report = String::new();
        BufReader::new(TcpStream::connect(config.listen.gate)?).read_line(&mut report)?;
        reader.write_all(report.as_bytes())
    };
    std::thread::spawn(move || known.incoming().flatten().for_each(|reader| _ = pass_report(reader)));
    config
}

/// Has the store at `place` rejoin, and freezes its gate as etcd starts. So etcd catches up and follows
/// the leader, but nobody asks for its vote.
fn hold_as_learner(rig: &mut Rig, place: usize) {
    rig.crash(place, Disk::Kept);
    let order = rig.cell.config(place).data_dir.with_extension("freeze");
    std::fs::write(&order, "").unwrap();
    rig.start(place);
    wait_until("etcd to start", || !order.exists());
}

/// etcd answers no client until it has found its cell's leader.
fn ask_version(etcd: SocketAddr) -> std::io::Result<()> {
    let mut stream = TcpStream::connect(etcd)?;
    stream.set_read_timeout(Some(AGES))?;
    stream.write_all(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")?;
    stream.read_exact(&mut [0])
}

/// A learner never stands for election, so it goes on naming a leader that is long dead.
#[test]
fn a_learner_whose_leader_died_comes_to_the_gate() {
    let (mut rig, fragments) = (rig(500, |config| config), [(1, 1)].into());
    let leader = rig.settle();
    let learner = (leader + 1) % 3;
    store(&rig.proxy(leader, 1), &fragments);
    hold_as_learner(&mut rig, learner);
    wait_until("the learner to answer", || ask_version(rig.cell.config(learner).listen.client).is_ok());
    rig.crash(leader, Disk::Kept);
    rig.cell.resume(learner);
    rig.start(leader);
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

/// A host that has just started names the members of its last snapshot, until it has replayed its log.
#[test]
fn a_blank_guest_gets_its_membership_from_a_host_that_is_still_replaying() {
    // These take about 490 entries. So 4 MB lie between the one snapshot and the guest's change of membership.
    lose_a_disk_that_had_changed_memberships(rig(1_000, lending_nothing), 10_000);
}

#[test]
fn a_blank_guest_finds_its_membership_in_the_log_that_it_copied() {
    lose_a_disk_that_had_changed_memberships(rig(200, |config| config), 100);
}

fn lose_a_disk_that_had_changed_memberships(mut rig: Rig, count: u64) {
    let fragments = (0..count).map(|call| (call, 1)).collect();
    let host = rig.settle();
    let [guest, learner] = [(host + 1) % 3, (host + 2) % 3];
    store(&rig.proxy(host, 1), &fragments);
    rig.crash(guest, Disk::Kept);
    rig.start(guest);
    rig.settle();
    hold_as_learner(&mut rig, learner);
    (0..3).for_each(|place| rig.crash(place, if place == guest { Disk::Empty } else { Disk::Kept }));
    (0..3).for_each(|place| rig.start(place));
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}
