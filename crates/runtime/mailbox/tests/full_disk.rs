//! redb on a disk that fills. It is a program of its own, since the limit binds the whole process.

mod common;

use common::*;
use meshline_mailbox::{Config, Mailbox};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use wire::mail::{Rejection, Reply, Request};

#[tokio::test]
async fn a_full_file_says_so_keeps_what_it_has_and_carries_on_when_there_is_space() {
    let dir = tempfile::tempdir().unwrap();
    let mailbox = Mailbox::open(&Config::redb(dir.path().join("mail.redb"))).unwrap();
    // With the signal caught, a write past the limit fails as it would on a full disk.
    let _caught = signal(SignalKind::from_raw(nix::libc::SIGXFSZ)).unwrap();
    let (usual, most) = getrlimit(Resource::RLIMIT_FSIZE).unwrap();
    setrlimit(Resource::RLIMIT_FSIZE, 2 << 20, most).unwrap();

    let mut stored = Vec::new();
    for wave in 0..40 {
        let senders = (100 * wave..100 * (wave + 1)).map(sender);
        let puts = senders.clone().map(|sender| (mailbox.clone(), sender, Request::put(largest(1))));
        for (sender, answer) in senders.zip(insist_on_all(puts).await) {
            match answer[..] {
                [Reply::Carried(1, _)] => stored.push(sender),
                _ => assert_eq!(answer, [Reply::Rejected(1, Rejection::DiskFull)]),
            }
        }
    }
    assert!((100..2_000).contains(&stored.len()), "{} fragments fitted", stored.len());
    let all_are_there = async || {
        let fetches = stored.iter().map(|sender| (mailbox.clone(), sender.other(), Request::fetch(1)));
        insist_on_all(fetches).await.iter().all(|answer| answer[0] == Reply::MessageFragment(largest(1)))
    };
    assert!(all_are_there().await);
    // With no byte writable, a repeat's retention can't be renewed.
    setrlimit(Resource::RLIMIT_FSIZE, 0, most).unwrap();
    let repeat = insist(&mailbox, stored[0], Request::put(largest(1))).await;
    setrlimit(Resource::RLIMIT_FSIZE, usual, most).unwrap();
    assert_eq!(repeat, [Reply::Rejected(1, Rejection::DiskFull)]);

    let puts = (0..4_000).map(|call| (mailbox.clone(), sender(call), Request::put(fragment(2, "after"))));
    assert!(insist_on_all(puts).await.iter().all(|answer| *answer == [fragment(2, "after").carried()]));
    assert!(all_are_there().await);
}
