//! One flipped bit in one database's list of members.

use std::os::unix::fs::FileExt;

use super::calls::quick;
use super::damage::{committed_database, flip_in_last_byte_of};
use super::sound_disks::lengthen_log;
use super::*;

/// A cell with one fragment, whose log is too long for etcd to go through its founding again.
fn used_cell() -> (Rig, Fragments) {
    let (rig, fragments) = (Rig::serving(quick), [(1, 1)].into());
    store(&rig.proxy(0, 3), &fragments);
    lengthen_log(&rig, 0, 5_100);
    (rig, fragments)
}

fn assert_all_have(rig: &Rig, fragments: &Fragments) {
    rig.settle();
    (0..3).for_each(|place| assert_eq!(count_lost(&rig.proxy(place, 1), fragments), 0));
}

#[test]
fn a_list_that_is_cut_short_does_not_keep_the_cell_down() {
    let (mut rig, fragments) = used_cell();
    // One of the three is left alone in its own list.
    for damaged in 0..3 {
        let database = committed_database(&rig, damaged);
        (1..=3).for_each(|step| rig.crash((damaged + step) % 3, Disk::Kept));
        flip_in_last_byte_of(&[&b"members"[..], &[0; 24], &[2, 0, 3]].concat(), 2, &database);
        (0..3).for_each(|place| rig.start(place));
        assert_all_have(&rig, &fragments);
    }
}

#[test]
fn a_store_whose_list_has_wrong_identifiers_rejoins() {
    let (mut rig, fragments) = used_cell();
    let database = committed_database(&rig, 0);
    rig.crash(0, Disk::Kept);
    let bytes = std::fs::read(&database).unwrap();
    // Either of the others may lead. Its address follows the last digit of its identifier.
    let file = std::fs::File::options().write(true).open(&database).unwrap();
    for node in &rig.cell.config(0).nodes[1..] {
        let address = format!(r#","peerURLs":["http://{}"]"#, node.peer);
        let digits: Vec<_> =
            (0..bytes.len()).filter(|&at| bytes[at + 1..].starts_with(address.as_bytes())).collect();
        assert!(!digits.is_empty());
        digits.into_iter().for_each(|at| file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap());
    }
    rig.start(0);
    assert_all_have(&rig, &fragments);
}
