//! Logs made by hand, in shapes that a real etcd is hard to force into.

use super::*;

fn record(kind: i64, message: impl Message) -> (i64, Vec<u8>) {
    (kind, message.encode_to_vec())
}

fn write(term: u64, index: u64) -> (i64, Vec<u8>) {
    record(Record::ENTRY, Entry { kind: 0, term, index, data: vec![7; 99] })
}

fn change(term: u64, index: u64, kind: i32, member: u64) -> (i64, Vec<u8>) {
    let data = Change { kind, member, ..Change::default() }.encode_to_vec();
    record(Record::ENTRY, Entry { kind: Entry::MEMBERSHIP, term, index, data })
}

/// A disk of member 4, which is rejoining in place of member 3, and whose last `torn` bytes are lost.
fn disk(more: Vec<(i64, Vec<u8>)>, torn: usize) -> tempfile::TempDir {
    let founders = (1..=3).map(|member| change(1, member, Change::ADD_VOTER, member));
    let rejoin = [change(2, 4, Change::REMOVE, 3), change(2, 5, Change::ADD_LEARNER, 4)];
    let state = record(Record::STATE, HardState { term: 2, vote: 1, commit: 5 });
    let records = [record(Record::METADATA, Metadata { member: 4, cluster: 9 })].into_iter().chain(founders);
    let (mut bytes, mut checksum) = (Vec::new(), 0);
    for (kind, data) in records.chain(rejoin).chain([state]).chain(more) {
        bytes.extend(format::chain(&mut checksum, kind, data));
    }
    bytes.truncate(bytes.len() - torn);
    bytes.extend([0; 4_096]);
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("wal")).unwrap();
    fs::write(dir.path().join("wal/0-0.wal"), bytes).unwrap();
    dir
}

fn read(disk: &tempfile::TempDir) -> Wal {
    Wal::read(disk.path()).unwrap().unwrap()
}

#[test]
fn a_later_leader_overwrites_entries_and_their_changes() {
    let wal = read(&disk(vec![change(2, 6, Change::ADD_VOTER, 4), write(2, 7), write(3, 6)], 0));
    assert_eq!(
        wal.log,
        Log {
            term: 3,
            index: 6,
            member: 4,
            voters: [1, 2].into(),
            learners: [4].into(),
            cluster: 9,
            ..Log::default()
        }
    );
}

#[test]
fn a_promotion_is_settled_over_a_torn_tail() {
    let disk = disk(vec![change(2, 6, Change::ADD_VOTER, 4), write(2, 7), write(2, 8)], 20);
    let mut before = read(&disk);
    assert_eq!((before.log.index, before.state.commit, &before.log.voters), (7, 5, &[1, 2, 4].into()));
    before.settle_membership().unwrap();
    let after = read(&disk);
    assert_eq!((after.log, after.state.commit, after.state.vote), (before.log, 6, 1));
}

fn commit(term: u64, commit: u64) -> (i64, Vec<u8>) {
    record(Record::STATE, HardState { term, vote: 2, commit })
}

fn lend(lender: &tempfile::TempDir, borrower: &Wal) -> Option<Vec<Vec<u8>>> {
    Some(read(lender).after(borrower.landmark())?.map(Result::unwrap).collect())
}

#[test]
fn a_copy_replaces_what_was_never_committed_and_brings_only_what_was() {
    let lender = disk(vec![write(2, 6), write(3, 7), write(3, 8), commit(3, 7)], 0);
    let borrower = disk(vec![write(2, 6), write(2, 7), write(2, 8), write(2, 9)], 20);
    let mut wal = read(&borrower);
    wal.extend(lend(&lender, &wal).unwrap()).unwrap();
    wal.assign_member(5).unwrap();
    let Wal { log, state, .. } = read(&borrower);
    assert_eq!((log.term, log.index, log.member, log.cluster), (3, 7, 5, 9));
    assert_eq!((state.term, state.vote, state.commit), (3, 0, 7));
}

#[test]
fn a_copy_leaves_later_entries_that_may_have_been_acknowledged() {
    let (lender, borrower) =
        (disk(vec![write(2, 6), commit(2, 6)], 0), disk(vec![write(2, 6), write(2, 7)], 0));
    let mut wal = read(&borrower);
    wal.extend(lend(&lender, &wal).unwrap()).unwrap();
    let Wal { log, state, .. } = read(&borrower);
    assert_eq!((log.index, state.vote, state.commit), (7, 1, 6));
}

/// A leader's disk may be the only one that knew of its term. If that is lost, the term can be used again.
#[test]
fn a_copy_replaces_an_entry_that_has_only_the_same_term_and_index() {
    let other = record(Record::ENTRY, Entry { kind: 0, term: 3, index: 6, data: vec![8; 99] });
    let (lender, borrower) = (disk(vec![write(3, 6), commit(3, 6)], 0), disk(vec![other], 0));
    let mut wal = read(&borrower);
    wal.extend(lend(&lender, &wal).unwrap()).unwrap();
    assert_eq!(read(&borrower).landmark(), read(&lender).landmark());
}

#[test]
fn entries_that_a_snapshot_overtook_are_not_lent() {
    let snapshot = record(Record::SNAPSHOT, SnapshotMark { term: 3, index: 6 });
    let lender = disk(vec![write(2, 6), snapshot, write(3, 7), commit(3, 7)], 0);
    fs::create_dir(lender.path().join("snap")).unwrap();
    fs::write(lender.path().join(format!("snap/{:016x}-{:016x}.snap", 3, 6)), "").unwrap();
    assert_eq!(lend(&lender, &read(&disk(vec![], 0))), None);
}

#[test]
fn padding_is_committed_and_nothing_before_it_is_lent() {
    let (host, borrower) = (disk(vec![write(2, 6)], 0), read(&disk(vec![], 0)));
    let mut wal = read(&host);
    wal.log.applied = 9;
    assert!(wal.log.is_overtaken() && lend(&host, &borrower).is_some());
    wal.pad().unwrap();
    let wal = read(&host);
    assert_eq!([wal.log.index, wal.state.commit], [9 + PADDING; 2]);
    assert!(wal.awaits_snapshot() && wal.after(None).is_none() && lend(&host, &borrower).is_none());
}

/// As `etcdutl snapshot restore` leaves it.
#[test]
fn a_log_with_a_snapshot_of_its_founding_is_behind_its_database() {
    let disk = disk(vec![record(Record::SNAPSHOT, SnapshotMark { term: 1, index: 3 })], 0);
    fs::create_dir(disk.path().join("snap")).unwrap();
    fs::write(disk.path().join(format!("snap/{:016x}-{:016x}.snap", 1, 3)), "").unwrap();
    let wal = read(&disk);
    assert!(wal.log.is_overtaken() && crate::store::plan::may_hold_fragments(&wal.log));
    assert!(wal.after(None).is_none() && !Wal::rewind(disk.path()).unwrap());
}

#[test]
fn nothing_is_lent_to_a_log_with_another_history() {
    let other = record(Record::ENTRY, Entry { kind: 0, term: 2, index: 6, data: vec![8; 99] });
    let borrower = read(&disk(vec![other, commit(2, 6)], 0));
    assert_eq!(lend(&disk(vec![write(2, 6), write(2, 7), commit(2, 7)], 0), &borrower), None);
}

#[test]
fn a_log_outlives_a_crash_between_the_renames_of_its_rewriting() {
    let (disk, rewritten) = (disk(vec![write(2, 6)], 0), disk(vec![write(2, 6)], 0));
    read(&rewritten).assign_member(5).unwrap();
    fs::rename(disk.path().join("wal"), disk.path().join("wal.old")).unwrap();
    fs::rename(rewritten.path().join("wal"), disk.path().join("wal.new")).unwrap();
    let Log { index, member, .. } = Wal::read_and_mend(disk.path()).unwrap().expect("a log").log;
    assert_eq!((index, member), (6, 5));
}

#[test]
fn such_a_log_can_be_rewound_too() {
    let disk = disk(vec![write(2, 6)], 0);
    fs::rename(disk.path().join("wal"), disk.path().join("wal.new")).unwrap();
    fs::create_dir(disk.path().join("wal.old")).unwrap();
    assert!(Wal::rewind(disk.path()).unwrap());
}

#[test]
fn a_log_of_two_files_is_still_linked_under_its_new_name() {
    let disk = disk(vec![], 0);
    let mut checksum = read(&disk).checksum;
    let opening = [(Record::CHECKSUM, vec![]), record(Record::METADATA, Metadata { member: 4, cluster: 9 })];
    let frames =
        opening.into_iter().chain([write(2, 6)]).map(|(kind, data)| format::chain(&mut checksum, kind, data));
    fs::write(disk.path().join("wal/1-6.wal"), frames.flatten().collect::<Vec<_>>()).unwrap();
    read(&disk).assign_member(5).unwrap();
    let Log { index, member, .. } = read(&disk).log;
    assert_eq!((index, member), (6, 5));
}

#[test]
fn only_an_empty_disk_is_left_to_a_snapshot_because_the_log_is_long() {
    let writes = |last| (6..=last).map(|index| write(2, index)).chain([commit(2, last)]).collect();
    let (borrower, reach) = (read(&disk(vec![], 0)), REACH as u64);
    let whole = |last| read(&disk(writes(last), 0)).after(None).map(Iterator::count);
    assert_eq!([reach, reach + 1].map(whole), [Some(REACH), None]);
    assert_eq!(lend(&disk(writes(2 * reach + 5), 0), &borrower).unwrap().len(), 2 * REACH);
}

#[test]
fn a_learner_that_etcd_refuses_is_no_member() {
    let add = |index, member, peer: &str| {
        let context = format!(r#"{{"peerURLs":["http://{peer}"]}}"#);
        let data = Change { kind: Change::ADD_LEARNER, member, context }.encode_to_vec();
        record(Record::ENTRY, Entry { kind: Entry::MEMBERSHIP, term: 2, index, data })
    };
    let remove = |index, member| change(2, index, Change::REMOVE, member);
    let promote = change(2, 8, Change::ADD_VOTER, 5);
    for (why, changes, learners) in [
        ("removed", vec![remove(6, 4), add(7, 4, "c:1")], vec![]),
        ("a second learner", vec![add(6, 5, "c:1")], vec![4]),
        ("a voter", vec![remove(6, 4), add(7, 2, "c:1")], vec![]),
        ("in use", vec![remove(6, 4), add(7, 5, "c:1"), promote, add(9, 6, "c:1")], vec![]),
        ("new", vec![remove(6, 4), add(7, 4, "c:1"), add(8, 5, "c:1")], vec![5]),
    ] {
        let wal = read(&disk(changes, 0));
        assert_eq!(Vec::from_iter(wal.log.learners.clone()), learners, "{why}");
        assert!(matches!(wal.membership_at("c:1"), None | Some(5)), "{why}");
    }
}

#[test]
fn a_log_is_of_another_cell_if_they_share_one_machine_at_most() {
    let is_foreign = |peers: &[&str]| {
        let addresses = (1..).zip(peers.iter().map(|peer| peer.to_string())).collect();
        Wal { addresses, ..Wal::default() }.is_foreign(["a", "b", "c"])
    };
    let logs = [&["a", "b", "c"][..], &["a", "b"], &["a", "b", "z"], &[], &["a", "y", "z"], &["y", "z"]];
    assert_eq!(logs.map(is_foreign), [false, false, false, false, true, true]);
}

#[test]
fn a_longer_log_does_not_descend_from_one_whose_entry_it_has_replaced() {
    let committed = || record(Record::STATE, HardState { term: 3, vote: 1, commit: 6 });
    let earlier = read(&disk(vec![write(2, 6), committed()], 0));
    let later = |term| read(&disk(vec![write(term, 6), write(3, 7), committed()], 0));
    assert_eq!([2, 3].map(|term| later(term).descends_from(&earlier)), [true, false]);
}

/// `etcdutl snapshot restore` gives a database such a log.
#[test]
fn a_short_log_with_a_snapshot_may_stand_for_mail() {
    let holds_mail = |more| {
        let (disk, dir) = (disk(more, 0), tempfile::tempdir().unwrap());
        let [config, ..] = crate::store::Config::local(dir.path());
        fs::create_dir_all(config.member_dir().join("snap")).unwrap();
        fs::rename(disk.path().join("wal"), config.member_dir().join("wal")).unwrap();
        let snapshot = SnapshotFile::default().encode_to_vec();
        fs::write(config.member_dir().join(format!("snap/{:016x}-{:016x}.snap", 1, 3)), snapshot).unwrap();
        assert!(Wal::read(&config.member_dir()).is_ok());
        config.may_hold_mail()
    };
    assert!(!holds_mail(vec![record(Record::SNAPSHOT, SnapshotMark::default())]));
    assert!(holds_mail(vec![record(Record::SNAPSHOT, SnapshotMark { index: 3, term: 1 })]));
}
