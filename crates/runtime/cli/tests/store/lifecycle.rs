//! A store's first start, its last, and the worst that can happen in between.

use std::net::TcpStream;
use std::process::Stdio;

use super::*;

#[test]
fn etcd_dies_with_its_gate() {
    let mut rig = Rig::serving(|config| config);
    rig.crash(0, Disk::Kept);
    let config = rig.cell.config(0);
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshline"));
    command.args(["store", "--config"]).arg(config.data_dir.with_extension("toml")).stderr(Stdio::null());
    let mut gate = command.spawn().unwrap();
    let settled = rig.cell.settle(AGES);
    gate.kill().unwrap();
    gate.wait().unwrap();
    settled.unwrap();

    wait_until("etcd to die with its gate", || TcpStream::connect(config.listen.client).is_err());
}

#[test]
fn one_disk_of_three_is_enough_if_it_has_everything() {
    let (mut rig, fragments) = (Rig::serving(|config| config), (0..500).map(|call| (call, 1)).collect());
    let leader = rig.settle();
    store(&rig.proxy(leader, 1), &fragments);
    (0..3).for_each(|place| rig.crash(place, if place == leader { Disk::Kept } else { Disk::Empty }));
    (0..3).for_each(|place| rig.start(place));
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

#[test]
fn a_witness_tells_three_lost_disks_from_a_new_cell() {
    let mut rig =
        Rig::serving(|config| Config { witness: Some(config.data_dir.with_extension("served")), ..config });
    (0..3).for_each(|place| rig.crash(place, Disk::Empty));
    (0..3).for_each(|place| rig.start(place));
    let refusal = rig.cell.settle(Duration::from_secs(6)).unwrap_err();
    assert!(refusal.to_string().contains("delete the witness files"), "{refusal}");

    (0..3).for_each(|place| std::fs::remove_file(rig.cell.config(place).witness.as_ref().unwrap()).unwrap());
    rig.settle();
}

#[test]
fn logs_that_cannot_be_read_are_not_taken_for_a_new_cell() {
    let (mut rig, fragments) = (Rig::serving(|config| config), [(1, 1)].into());
    store(&rig.proxy(0, 3), &fragments);
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    let files = [0, 1, 2].map(|place| {
        let folder = rig.cell.config(place).data_dir.join("member/wal");
        (folder.join("0000000000000000-0000000000000000.wal"), folder.join("stray.wal"))
    });
    files.iter().for_each(|(log, stray)| std::fs::hard_link(log, stray).unwrap());
    (0..3).for_each(|place| rig.start(place));
    let refusal = || rig.cell.settle(Duration::from_millis(100)).expect_err("an empty cell was founded");
    wait_until("the gates to say why they wait", || refusal().to_string().contains("fragments may be only"));

    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    files.iter().for_each(|(_, stray)| std::fs::remove_file(stray).unwrap());
    (0..3).for_each(|place| rig.start(place));
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

#[test]
fn a_disk_that_etcd_cannot_start_from_is_replaced() {
    let (mut rig, fragments) =
        (Rig::serving(|config| Config { election_ms: 200, ..config }), [(1, 1)].into());
    store(&rig.proxy(2, 1), &fragments);
    rig.crash(2, Disk::Kept);
    std::fs::write(rig.cell.config(2).data_dir.join("member/snap/db"), [7; 65_536]).unwrap();
    rig.start(2);
    rig.settle();
    assert_eq!(count_lost(&rig.proxy(2, 1), &fragments), 0);
}

/// The two cells have the same terms and indexes in their logs.
#[test]
fn a_disk_from_before_the_cell_was_founded_anew_is_not_built_on() {
    let mut rig = Rig::serving(|config| Config { election_ms: 200, ..config });
    let [former, fragments]: [Fragments; 2] =
        [0..200, 200..2_000].map(|calls| calls.map(|call| (call, 1)).collect());
    store(&rig.proxy(1, 1), &former);
    rig.back_up(1);
    rig.restart_all([Disk::Empty; 3]);
    store(&rig.proxy(0, 3), &fragments);
    rig.crash(1, Disk::Old);
    rig.start(1);
    rig.settle();
    assert_eq!(
        [&former, &fragments].map(|fragments| count_lost(&rig.proxy(1, 1), fragments)),
        [former.len(), 0]
    );
}

/// Its log is the longest of the three, and holds none of the fragments that the cell has acknowledged.
#[test]
fn a_disk_from_before_the_cell_was_founded_anew_does_not_host_it() {
    let mut rig = Rig::serving(|config| Config { election_ms: 200, ..config });
    let [former, fragments]: [Fragments; 2] =
        [0..2_000, 2_000..2_100].map(|calls| calls.map(|call| (call, 1)).collect());
    // Each of these starts takes an election, so the former cell's term is the higher too.
    for _ in 0..3 {
        rig.restart_all([Disk::Kept; 3]);
    }
    store(&rig.proxy(1, 1), &former);
    rig.back_up(1);
    rig.restart_all([Disk::Empty; 3]);
    store(&rig.proxy(0, 3), &fragments);
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Kept]);
    assert_eq!(
        [&former, &fragments].map(|fragments| count_lost(&rig.proxy(1, 1), fragments)),
        [former.len(), 0]
    );
}

/// The cell loses every disk and goes back to a backup. A later one, of the history that it left, then turns up.
#[test]
fn a_disk_from_before_the_cell_was_restored_does_not_host_it() {
    let mut rig = Rig::serving(|config| Config { election_ms: 200, ..config });
    let [former, fragments]: [Fragments; 2] =
        [0..100, 100..200].map(|calls| calls.map(|call| (call, 1)).collect());
    rig.back_up(0);
    for _ in 0..3 {
        rig.restart_all([Disk::Kept; 3]);
    }
    store(&rig.proxy(1, 1), &former);
    rig.back_up(1);
    rig.restart_all([Disk::Old, Disk::Empty, Disk::Empty]);
    store(&rig.proxy(0, 3), &fragments);
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Kept]);
    assert_eq!(
        [&former, &fragments].map(|fragments| count_lost(&rig.proxy(1, 1), fragments)),
        [former.len(), 0]
    );
}

/// The highest log must not be taken for another history's because the memberships that both others have are gone from
/// it.
#[test]
fn members_that_were_removed_before_a_snapshot_are_not_strangers() {
    let etcd = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/rigged-etcd"));
    let mut rig = Rig::serving(|config| Config { election_ms: 200, etcd: etcd.clone(), ..config });
    store(&rig.proxy(0, 3), &[(0, 1)].into());
    [1, 2].into_iter().for_each(|place| rig.back_up(place));
    rig.crash(2, Disk::Kept);
    rig.start(2);
    rig.settle();
    let (proxy, mut fragments) = (rig.proxy(0, 1), Fragments::new());
    let snapshots = rig.cell.config(0).data_dir.join("member/snap");
    while !std::fs::read_dir(&snapshots)
        .unwrap()
        .any(|file| file.unwrap().path().extension() == Some("snap".as_ref()))
    {
        let more = (1..=64).map(|call| (call + fragments.len() as u64, 1)).collect();
        store(&proxy, &more);
        fragments.extend(more);
    }
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Old]);
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

/// etcd has no checksum in its database, so the node starts and answers as if nothing had happened.
#[test]
fn what_is_damaged_on_the_nearest_disk_is_read_from_another() {
    let mut rig = Rig::serving(|config| Config { election_ms: 200, ..config });
    let (in_body, in_key, in_ledger) = ((1, 1), (2, 1), (3, 0x7654_3210));
    store(&rig.proxy(0, 1), &[in_body, in_key, in_ledger].into());
    let database = rig.cell.config(0).data_dir.join("member/snap/db");
    let targets = [
        fragment(in_body.0, in_body.1).body,
        [&in_key.0.to_be_bytes()[..], &[Party::A as u8], &in_key.1.to_be_bytes()].concat(),
        wire::encode(&vec![(in_ledger.1, in_ledger.1)])[1..].to_vec(),
    ];
    let ends = |bytes: &[u8], target: &[u8]| -> Vec<usize> {
        (target.len()..bytes.len()).filter(|&end| bytes[..end].ends_with(target)).collect()
    };
    wait_until("etcd to write its database", || {
        let bytes = std::fs::read(&database).unwrap();
        targets.iter().all(|target| !ends(&bytes, target).is_empty())
    });
    // Pages are written before their transaction commits, and a crash in between would have etcd replay its log over
    // the damage. Transactions are serial, so a later one's pages show that these were committed.
    store(&rig.proxy(0, 1), &[(4, 1)].into());
    wait_until("etcd to commit", || {
        !ends(&std::fs::read(&database).unwrap(), &fragment(4, 1).body).is_empty()
    });
    rig.crash(0, Disk::Kept);
    let mut bytes = std::fs::read(&database).unwrap();
    let places: Vec<_> = targets.iter().flat_map(|target| ends(&bytes, target)).collect();
    places.into_iter().for_each(|end| bytes[end - 1] ^= 2);
    std::fs::write(&database, bytes).unwrap();
    rig.start(0);
    rig.settle();

    let proxy = rig.proxy(0, 3);
    wait_until("the proxy to turn to the damaged node", || !fetch(&proxy, &[in_body].into()).1.is_empty());
    let ask = |(call, from), copy| {
        ask_all(&proxy, [(sender(call).other(), Request::Fetch { from, copy })]).concat()
    };
    let source = |wanted, copy| match ask(wanted, copy).pop() {
        Some(Reply::Fetched { records, .. }) => records.source,
        _ => None,
    };
    wait_until("answers to name the damaged copy and a sound one", || {
        source(in_body, 0)
            .zip(source(in_body, 1))
            .is_some_and(|(a, b)| a.node != b.node && a.digest != b.digest)
    });
    for ((call, number), copy) in [(in_body, 1), (in_key, 0), (in_ledger, 0)] {
        let mut replies = ask((call, number), copy);
        if let Some(Reply::Fetched { records, .. }) = replies.last_mut() {
            assert_eq!(records.source.take().map(|it| it.digest), Some(fragment(call, number).digest()));
        }
        let end = Reply::Fetched {
            from: number,
            highest: number,
            expired: false,
            own_highest: 0,
            found: true,
            assurance: Default::default(),
            records: Default::default(),
        };
        assert_eq!(replies, [Reply::MessageFragment(fragment(call, number)), end]);
    }
}

#[test]
fn a_version_of_etcd_that_was_not_tested_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let etcd = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/untested-etcd").into();
    let [config, ..] = Config::local(dir.path());
    let refusal = mailbox::store::run(Config { etcd, ..config }).unwrap_err().to_string();
    assert!(refusal.contains("is 3.5.16, and the store is known to be safe only with"), "{refusal}");
}
