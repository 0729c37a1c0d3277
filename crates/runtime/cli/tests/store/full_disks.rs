//! A cell whose file systems are filled by something else.

use std::fs::{self, File};

use wire::mail::{Claim, Rejection};

use super::*;

fn on_small_disks() -> Rig {
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/small-disk");
    let mut rig = Rig::new(program, |config| config);
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_meshline"), rig.dir.path().join("meshline")).unwrap();
    (0..3).for_each(|place| rig.start(place));
    rig.settle();
    rig
}

fn inside(rig: &Rig, place: usize, name: &str) -> PathBuf {
    let data_dir = &rig.cell.config(place).data_dir;
    data_dir.with_extension("root").join(data_dir.strip_prefix("/").unwrap()).join(name)
}

#[test]
fn a_cell_on_full_file_systems_says_so_hands_out_its_mail_and_recovers() {
    let rig = on_small_disks();
    let inside = |place, name| inside(&rig, place, name);
    let fill = |place| {
        _ = std::io::copy(&mut std::io::repeat(1), &mut File::create(inside(place, "filler")).unwrap());
        wait_until("the store to notice", || !inside(place, "reserve").exists());
    };
    let (proxy, fragments) = (rig.proxy(0, 3), (1..50).map(|call| (call, 1)).collect());
    fill(0);
    store(&proxy, &fragments);

    (1..3).for_each(fill);
    let put = || ask_all(&proxy, [(sender(0), Request::put(fragment(0, 1)))]).remove(0);
    wait_until("a put to be refused", || put() == [Reply::Rejected(1, Rejection::DiskFull)]);
    assert_eq!(count_lost(&proxy, &fragments), 0);
    let record = MessageFragment { number: 0, body: b"a record".into() };
    let write = Request::Put(record.clone(), Some(Claim::new(7, 0)));
    let is_taken = || ask_all(&proxy, [(sender(1).other(), write.clone())]) == [[record.stored()]];
    wait_until("the record of a call that has mail to be taken", is_taken);

    (0..3).for_each(|place| fs::remove_file(inside(place, "filler")).unwrap());
    wait_until("a put to be taken", || put() == [fragment(0, 1).stored()]);
}

#[test]
fn a_file_that_was_first_made_on_a_full_file_system_works_once_there_is_space() {
    let rig = on_small_disks();
    // A file's name goes before its space is free. This keeps the reserve's from coming free after the last filling.
    wait_until("the store to take its reserve", || inside(&rig, 0, "reserve").exists());
    let _reserve = File::open(inside(&rig, 0, "reserve")).unwrap();
    let mut filler = File::create(inside(&rig, 0, "filler")).unwrap();
    let mut fill = || _ = std::io::copy(&mut std::io::repeat(1), &mut filler);
    fill();
    wait_until("the store to give up its reserve", || !inside(&rig, 0, "reserve").exists());
    fill();
    let mailbox = Mailbox::open(&mailbox::Config::redb(inside(&rig, 0, "mail.redb"))).unwrap();
    let put = || ask_all(&mailbox, [(sender(0), Request::put(fragment(0, 1)))]).remove(0);
    assert_eq!(put(), [Reply::Rejected(1, Rejection::DiskFull)]);
    filler.set_len(0).unwrap();
    assert_eq!(put(), [fragment(0, 1).carried()]);
}

#[test]
fn a_store_whose_reserve_is_taken_too_goes_on_serving() {
    goes_on_serving_without_its_reserve(0);
}

fn goes_on_serving_without_its_reserve(place: usize) {
    let mut rig = on_small_disks();
    // The store looks at its disk four times a second.
    std::thread::sleep(Duration::from_secs(5));
    let mut filler = File::create(inside(&rig, place, "filler")).unwrap();
    _ = std::io::copy(&mut std::io::repeat(1), &mut filler);
    wait_until("the store to notice", || !inside(&rig, place, "reserve").exists());
    _ = std::io::copy(&mut std::io::repeat(1), &mut filler);
    let (proxy, fragments) = (rig.proxy(0, 3), (1..500).map(|call| (call, 1)).collect());
    store(&proxy, &fragments);

    rig.crash(1, Disk::Kept);
    let put = || ask_all(&proxy, [(sender(0), Request::put(fragment(0, 1)))]).remove(0);
    wait_until("a put to be refused", || put() == [Reply::Rejected(1, Rejection::DiskFull)]);
    assert_eq!(count_lost(&proxy, &fragments), 0);
}

/// The third store has joined as a learner, so its gate has written its log, as after any restart.
#[test]
fn a_store_that_has_rejoined_hands_out_mail_from_a_disk_that_is_kept_full() {
    goes_on_serving_without_its_reserve(2);
}
