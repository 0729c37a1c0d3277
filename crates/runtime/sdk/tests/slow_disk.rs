//! A disk whose syncs do not return. This replaces the system's calls, so it is a program of its own, with one test.

#![cfg(target_os = "linux")]

mod fleet;

use std::ffi::c_int;
use std::sync::RwLock;
use std::time::{Duration, Instant};

use fleet::Fleet;
use meshline_sdk::{Call, Config, Stream};

/// Every sync waits while this is locked for writing.
static DISK: RwLock<()> = RwLock::new(());

#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    drop(DISK.read());
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    fsync(file)
}

fn is_heard(sender: &Call, receiver: &Call, packet: &[u8], patience: Duration) -> bool {
    let start = Instant::now();
    while start.elapsed() < patience {
        sender.send_media(Stream::Audio, packet).ok();
        if receiver.next_media(Some(Duration::from_millis(20))).is_some_and(|it| it.payload == packet) {
            return true;
        }
    }
    false
}

/// See `journal/bugs/call-control/bug-a-restart-waits-for-the-disk.md`.
#[test]
#[should_panic(expected = "media does not wait for a sync")]
fn known_issue_a_party_that_restarts_is_not_heard_until_its_disk_has_synced() {
    const PATIENCE: Duration = Duration::from_secs(30);
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let [for_a, for_b] = fleet.call("call");
    let config = Config { state_file: Some(folder.path().join("b")), ..Config::default() };
    let a = Call::join(&for_a, Config::default()).unwrap();
    assert!(is_heard(&Call::join(&for_b, config.clone()).unwrap(), &a, b"first", PATIENCE));

    let (heard, news) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let stalled = DISK.write().unwrap();
        scope.spawn(|| {
            let b = Call::join(&for_b, config).unwrap();
            heard.send(is_heard(&b, &a, b"second", PATIENCE)).unwrap();
        });
        let while_stalled = news.recv_timeout(Duration::from_secs(5));
        drop(stalled);
        assert_eq!(while_stalled.or_else(|_| news.recv()), Ok(true), "it is heard once the disk works");
        assert!(while_stalled.is_ok(), "media does not wait for a sync");
    });
}
