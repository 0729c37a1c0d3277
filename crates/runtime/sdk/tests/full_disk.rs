//! A state file on a disk that fills. It is a program of its own, since the limit binds the whole process.

#![cfg(unix)]

mod fleet;

use std::time::Duration;

use fleet::Fleet;
use meshline_sdk::{Call, Config, Event};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigHandler, Signal, signal};

/// Far longer than anything takes, even on a busy machine.
const PATIENCE: Duration = Duration::from_secs(30);
/// Long enough for a message that has arrived to be handed over.
const A_WHILE: Duration = Duration::from_millis(300);

/// Does `work` while no file can be written.
fn with_full_disk<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: no handler is installed. With the signal ignored, a write fails as it would on a full disk.
    unsafe { signal(Signal::SIGXFSZ, SigHandler::SigIgn) }.unwrap();
    let (usual, most) = getrlimit(Resource::RLIMIT_FSIZE).unwrap();
    setrlimit(Resource::RLIMIT_FSIZE, 0, most).unwrap();
    let outcome = work();
    setrlimit(Resource::RLIMIT_FSIZE, usual, most).unwrap();
    outcome
}

fn events(call: &Call, timeout: Duration) -> impl Iterator<Item = Event> {
    std::iter::from_fn(move || call.next_event(Some(timeout)))
}

fn numbers(events: impl Iterator<Item = Event>) -> impl Iterator<Item = u64> {
    events.filter_map(|event| if let Event::Message { seq, .. } = event { Some(seq) } else { None })
}

/// The messages that come until a while after the failure is reported.
fn taken_while_failing(call: &Call) -> Vec<u64> {
    let before = events(call, PATIENCE).take_while(|event| !matches!(event, Event::SaveFailed(_)));
    numbers(before.chain(events(call, A_WHILE))).collect()
}

#[test]
fn no_message_is_handed_over_while_the_last_could_not_be_recorded() {
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let [for_a, for_b] = fleet.call("call");
    let config = Config { state_file: Some(folder.path().join("b")), ..Config::default() };
    let a = Call::join(&for_a, Config::default()).unwrap();
    (1..=5).for_each(|seq| assert_eq!(a.send_message(b"hello"), Ok(seq)));

    // At first there is not even a state to resume from.
    let b = with_full_disk(|| {
        let b = Call::join(&for_b, config.clone()).unwrap();
        assert!(events(&a, PATIENCE).any(|event| matches!(event, Event::Admitted(_))));
        assert_eq!(taken_while_failing(&b), [0; 0]);
        b
    });
    assert!(numbers(events(&b, PATIENCE)).take(2).eq([1, 2]));

    with_full_disk(|| {
        assert_eq!(taken_while_failing(&b), [0; 0]);
        drop(b);
    });
    let b = Call::join(&for_b, config).unwrap();
    assert!(numbers(events(&b, PATIENCE)).take(4).eq([2, 3, 4, 5]), "only the one in hand comes again");
}
