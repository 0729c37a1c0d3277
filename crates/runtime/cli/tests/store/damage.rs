//! One damaged database decides nothing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::Path;

use wire::mail::Assurance;

use super::calls::{ask, collect, quick, ring, token};
use super::*;

/// Crashes the store at `place` once its database has committed all that was stored before, and gives that file.
fn crash_with_database(rig: &mut Rig, place: usize) -> PathBuf {
    let database = committed_database(rig, place);
    rig.crash(place, Disk::Kept);
    database
}

pub fn committed_database(rig: &Rig, place: usize) -> PathBuf {
    let database = rig.cell.config(place).data_dir.join("member/snap/db");
    // Pages are written before their transaction commits. A later one's pages show that the earlier one has.
    for call in [98, 99] {
        store(&rig.proxy(place, 3), &[(call, 1)].into());
        let (body, bytes) = (fragment(call, 1).body, || std::fs::read(&database).unwrap());
        wait_until("etcd to commit", || bytes().windows(32).any(|bytes| *bytes == body[..32]));
    }
    database
}

pub const ROTTEN: u64 = 0x0123_4567_89ab_cdef;

/// Stores a fragment, flips a bit in the key of its ledger on the first disk, and starts that store again.
fn flip_a_ledgers_key(rig: &mut Rig) {
    store(&rig.proxy(0, 3), &[(ROTTEN, 1)].into());
    flip_its_key(rig);
}

fn flip_its_key(rig: &mut Rig) {
    flip_its_key_in(&crash_with_database(rig, 0));
    rig.start(0);
    rig.settle();
}

pub fn flip_its_key_in(database: &Path) {
    // The key's field number and length come first, and a fragment's key is longer.
    flip_last_bit_of(&[&b"\n\nm"[..], &ROTTEN.to_be_bytes()].concat(), database);
}

fn flip_last_bit_of(key: &[u8], database: &Path) {
    flip_in_last_byte_of(key, 1, database);
}

pub fn flip_in_last_byte_of(key: &[u8], bit: u8, database: &Path) {
    let bytes = std::fs::read(database).unwrap();
    let places: Vec<_> = (key.len()..bytes.len()).filter(|&end| bytes[..end].ends_with(key)).collect();
    assert!(!places.is_empty());
    let file = std::fs::File::options().write(true).open(database).unwrap();
    places.into_iter().for_each(|end| file.write_all_at(&[bytes[end - 1] ^ bit], end as u64 - 1).unwrap());
}

#[test]
fn a_node_that_has_lost_a_ledger_decides_neither_a_fence_nor_a_put() {
    let mut rig = Rig::serving(quick);
    flip_a_ledgers_key(&mut rig);
    let proxy = rig.proxy(0, 3);
    // The proxy turns to its nearest node as soon as it has heard from it.
    for _ in 0..20 {
        let fence = ask(&proxy, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
        assert!(matches!(fence[..], [Reply::Fetched { highest: 1, .. }]), "{fence:?}");
    }
    store(&proxy, &[(ROTTEN, 2)].into());
    rig.crash(0, Disk::Kept);
    assert_eq!(count_lost(&proxy, &[(ROTTEN, 1), (ROTTEN, 2)].into()), 0);
}

#[test]
fn a_node_that_has_lost_a_ledger_does_not_refuse_a_put_by_itself() {
    let mut rig = Rig::serving(quick);
    let replace_record = |proxy: &Mailbox, after: u64| {
        let body = [&[wire::mail::OPEN][..], &after.to_le_bytes()].concat();
        let record = MessageFragment { number: wire::mail::RECORD, body };
        let put = Request::Put(record.clone(), Some(wire::mail::Claim::new(1, after)));
        assert_eq!(ask(proxy, sender(ROTTEN), token(), put), [record.stored()]);
    };
    replace_record(&rig.proxy(0, 3), 0);
    flip_its_key(&mut rig);
    let proxy = rig.proxy(0, 3);
    (1..10).for_each(|version| replace_record(&proxy, version));
}

/// etcd still finds the entry by its index in memory, and gives it with the wrong key.
#[test]
fn a_ledgers_key_that_is_damaged_under_a_running_node_decides_neither_a_fence_nor_a_put() {
    let rig = Rig::serving(quick);
    let proxy = rig.proxy(0, 3);
    store(&proxy, &[(ROTTEN, 1)].into());
    flip_its_key_in(&committed_database(&rig, 0));
    let fence = ask(&proxy, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
    assert!(matches!(fence[..], [Reply::Fetched { highest: 1, .. }]), "{fence:?}");
    store(&proxy, &[(ROTTEN, 2)].into());
}

#[test]
fn a_database_that_differs_from_the_other_two_is_replaced() {
    let mut rig = Rig::serving(quick);
    flip_a_ledgers_key(&mut rig);
    // This proxy knows only the damaged node, and so takes its word.
    let proxy = rig.proxy(0, 1);
    let fence = || ask(&proxy, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
    wait_until("the ledger to be back", || matches!(fence()[..], [Reply::Fetched { highest: 1, .. }]));
    let log = |place| std::fs::read_to_string(rig.cell.config(place).data_dir.with_extension("log")).unwrap();
    assert_eq!([0, 1, 2].map(|place| log(place).contains("differs")), [true, false, false]);
}

/// The damaged node finds no write's condition met.
#[test]
fn a_database_with_a_damaged_stamp_is_replaced() {
    let mut rig = Rig::serving(quick);
    let proxy = rig.proxy(1, 3);
    store(&proxy, &[(1, 1)].into());
    let database = committed_database(&rig, 0);
    rig.crash(0, Disk::Kept);
    let bytes = std::fs::read(&database).unwrap();
    let stamps: BTreeSet<_> = bytes.windows(11).filter(|key| key.starts_with(b"\n\tw")).collect();
    stamps.into_iter().for_each(|key| flip_last_bit_of(key, &database));
    rig.start(0);
    rig.settle();
    (2..5).for_each(|call| store(&proxy, &[(call, 1)].into()));
    let only_it = rig.proxy(0, 1);
    wait_until("it to have the later mail", || !fetch(&only_it, &[(4, 1)].into()).0.is_empty());
}

#[test]
fn a_database_whose_revisions_are_out_of_step_is_replaced() {
    let mut rig = Rig::serving(quick);
    flip_a_ledgers_key(&mut rig);
    // Writes `q` on each node that has that ledger.
    let txn = r#"{"compare":[{"key":"bQEjRWeJq83vAA==","result":"GREATER","target":"MOD","mod_revision":0}],
        "success":[{"request_put":{"key":"cQ=="}}]}"#;
    let post = |txn: &str| {
        let (mut etcd, mut answer) =
            (TcpStream::connect(rig.cell.config(1).listen.client).unwrap(), String::new());
        write!(etcd, "POST /v3/kv/txn HTTP/1.0\r\nContent-Length: {}\r\n\r\n{txn}", txn.len()).unwrap();
        etcd.read_to_string(&mut answer).is_ok() && answer.contains("succeeded")
    };
    // The first leaves the damaged node at a revision for which no compaction has left a hash.
    wait_until("the writes", || post(r#"{"success":[{"request_put":{"key":"cQ=="}}]}"#) && post(txn));
    let only_it = rig.proxy(0, 1);
    let fence = || ask(&only_it, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
    wait_until("the ledger to be back", || matches!(fence()[..], [Reply::Fetched { highest: 1, .. }]));
}

/// Both what etcd and what the store would go by are damaged: any lease, and each countdown.
#[test]
fn a_damaged_lifetime_on_the_leader_expires_no_mail_on_the_others() {
    let (mut rig, fragments) = (Rig::serving(quick), [(1, 1)].into());
    // With its margins this makes a lease of 66 s, which one bit turns into 2 s.
    let limits = mailbox::Limits { retention_s: 59, ..Default::default() };
    store(
        &Mailbox::open(&mailbox::Config { limits, ..mailbox::Config::etcd(rig.cell.endpoints(0)) }).unwrap(),
        &fragments,
    );
    let database = crash_with_database(&mut rig, 0);
    let mut bytes = std::fs::read(&database).unwrap();
    let places: Vec<_> = (1..bytes.len()).filter(|&at| bytes[at - 1..=at] == [0x10, 66]).collect();
    // A lease's record is its identifier, which takes up to nine bytes, and then its time.
    let places: Vec<_> =
        places.into_iter().filter(|&at| at > 11 && bytes[at - 11..at - 7].contains(&0x08)).collect();
    places.into_iter().for_each(|at| bytes[at] ^= 64);
    // No time is left, and even the checksum is right.
    let spent = [&[0; 16][..], &0x42709aea_u32.to_le_bytes()].concat();
    for key in (0..bytes.len() - 64).filter(|&at| bytes[at..].starts_with(b"\n\tg")).collect::<Vec<_>>() {
        // The key is followed by two revisions, a version and the value.
        if let Some(value) = (key + 17..key + 24).find(|&at| bytes[at..].starts_with(&[0x2a, 20])) {
            bytes[value + 2..value + 22].copy_from_slice(&spent);
        }
    }
    assert!(bytes != std::fs::read(&database).unwrap(), "nothing was damaged");
    std::fs::write(&database, bytes).unwrap();
    rig.start(0);
    while let leader @ 1.. = rig.settle() {
        rig.crash(leader, Disk::Kept);
        rig.start(leader);
    }
    let (proxy, began) = (rig.proxy(1, 3), Instant::now());
    while began.elapsed() < Duration::from_secs(20) {
        assert_eq!(count_lost(&proxy, &fragments), 0, "one damaged disk loses no acknowledged fragment");
    }
}

#[test]
fn a_garbled_database_under_the_highest_log_does_not_keep_the_cell_down() {
    let (mut rig, fragments) = (Rig::serving(quick), [(1, 1)].into());
    let (proxy, before) = (rig.proxy(0, 3), token());
    store(&proxy, &fragments);
    // The others go first, so that no log is higher than the first one's.
    rig.crash(2, Disk::Kept);
    store(&rig.proxy(0, 1), &[(2, 1)].into());
    rig.crash(1, Disk::Kept);
    rig.crash(0, Disk::Kept);
    std::fs::write(rig.cell.config(0).data_dir.join("member/snap/db"), [7; 65_536]).unwrap();
    (0..3).for_each(|place| rig.start(place));
    rig.settle();
    assert_eq!([1, 2].map(|call| collect(&proxy, call, before)), [(true, Assurance::Replicated); 2]);
}

/// A log learns only from its next entry that its last is committed.
#[test]
fn the_last_write_in_a_damaged_stores_log_is_kept_though_its_second_disk_has_gone_back() {
    let mut rig = Rig::serving(quick);
    let leader = rig.settle();
    let [old, lagging] = [1, 2].map(|places| (leader + places) % 3);
    let proxy = rig.proxy(leader, 3);
    ring(&proxy, 0);
    // The compaction that follows is an entry too.
    std::thread::sleep(Duration::from_millis(2_500));
    rig.back_up(old);
    rig.crash(lagging, Disk::Kept);
    let token = ring(&proxy, 1);
    rig.crash(leader, Disk::Kept);
    rig.crash(old, Disk::Old);
    std::fs::write(rig.cell.config(leader).data_dir.join("member/snap/db"), [7; 65_536]).unwrap();
    (0..3).for_each(|place| rig.start(place));
    assert_eq!(collect(&proxy, 1, token), (true, Assurance::Replicated));
}

#[test]
fn one_stores_backup_can_be_restored_at_all_three() {
    let mut rig = Rig::serving(quick);
    let token = ring(&rig.proxy(0, 3), 1);
    collect(&rig.proxy(1, 1), 1, token);
    rig.back_up(1);
    for place in [0, 2] {
        run(Command::new("cp").arg("-a").args([rig.old_disk(1), rig.old_disk(place)]));
    }
    rig.restart_all([Disk::Old; 3]);
    assert_eq!(collect(&rig.proxy(0, 3), 1, token), (true, Assurance::Unknown));
}
