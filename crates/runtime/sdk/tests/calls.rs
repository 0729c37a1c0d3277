//! The library, on real sockets and a real disk.

mod fleet;

use std::thread::sleep;
use std::time::Duration;

use fleet::Fleet;
use meshline_sdk::{AllowedVideo, Call, Config, EndReason, Event, MAX_MESSAGE, SendError, Stream, VideoRate};

/// Far longer than anything takes, even on a busy machine.
const PATIENCE: Option<Duration> = Some(Duration::from_secs(30));

fn until<T>(call: &Call, pick: impl Fn(Event) -> Option<T>) -> T {
    std::iter::from_fn(|| call.next_event(PATIENCE)).find_map(pick).expect("the event came")
}

fn next_message(call: &Call) -> (u64, Vec<u8>) {
    until(call, |event| if let Event::Message { seq, body } = event { Some((seq, body)) } else { None })
}

fn admitted(fleet: &Fleet) -> [Call; 2] {
    let calls = fleet.call("call").map(|credential| Call::join(&credential, Config::default()).unwrap());
    calls.iter().for_each(|call| until(call, |event| matches!(event, Event::Admitted(_)).then_some(())));
    calls
}

#[test]
fn the_library_does_not_join_a_call_of_web_pages() {
    let [ours, _] = Fleet::start().call("call");
    let theirs = wire::Issuer::new(&wire::Secret([2; 32])).first(ours.clone(), true);
    assert!(
        Call::join(&theirs, Config::default()).is_err(),
        "nothing is acknowledged that a page can't read"
    );
    assert!(Call::join(&ours, Config::default()).is_ok());
}

#[test]
fn a_call_carries_media_and_messages_and_ends_at_both_ends() {
    let fleet = Fleet::start();
    let [a, b] = admitted(&fleet);
    a.send_media(Stream::Video, &[3; 1_472]).unwrap();
    let packet = b.next_media(PATIENCE).unwrap();
    assert_eq!((packet.stream, packet.payload), (Stream::Video, vec![3; 1_472]));

    // More than the window, so that sending has to wait.
    let ending =
        |call| until(call, |event| if let Event::Ended(it) = event { Some(it.reason) } else { None });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (1..=10).for_each(|seq| assert_eq!(next_message(&b), (seq, vec![seq as u8; MAX_MESSAGE])));
            assert_eq!(ending(&b), EndReason::PeerHungUp);
        });
        (1..=10).for_each(|seq| assert_eq!(a.send_message(&[seq as u8; MAX_MESSAGE]), Ok(seq)));
        a.hang_up();
        assert_eq!(ending(&a), EndReason::HungUp);
    });
    assert_eq!((a.next_event(None), b.next_media(None)), (None, None));
    assert_eq!(b.send_message(b"late"), Err(SendError::Ended));
}

#[test]
fn a_party_begins_as_audio_turns_its_camera_on_and_is_told_its_rate() {
    let (fleet, config) = (Fleet::start(), Config { video: Some(VideoRate::NONE), ..Config::default() });
    let [a, _b] = fleet.call("call").map(|credential| Call::join(&credential, config.clone()).unwrap());
    let rate = || until(&a, |event| if let Event::Rate(allowed) = event { Some(allowed) } else { None });
    assert_eq!(rate(), AllowedVideo::all_of(VideoRate::NONE));
    assert_eq!(a.request_video(VideoRate(1_501)), Err(SendError::OverLimit(VideoRate::USUAL)));
    a.request_video(VideoRate(900)).unwrap();
    until(&a, |event| (event == Event::VideoGranted(VideoRate(900))).then_some(()));
    assert_eq!(rate(), AllowedVideo::all_of(VideoRate(900)));
    assert!(a.quality().is_some_and(|it| it.round_trip >= it.access_round_trip));
}

#[test]
fn media_that_the_app_leaves_waiting_is_dropped_as_late() {
    let fleet = Fleet::start();
    let [a, b] = admitted(&fleet);
    a.send_media(Stream::Audio, b"stale").unwrap();
    sleep(Duration::from_millis(600));
    a.send_media(Stream::Audio, b"fresh").unwrap();
    assert_eq!(b.next_media(PATIENCE).unwrap().payload, b"fresh");
    assert_eq!((b.summary().received, b.summary().late_dropped), (1, 1));
    assert_eq!(b.quality().map(|it| (it.packets_expected, it.packets_lost)), Some((2, 1)));
}

#[test]
fn after_a_restart_only_the_message_in_hand_comes_again() {
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let [for_a, for_b] = fleet.call("call");
    let config = Config { state_file: Some(folder.path().join("b")), ..Config::default() };
    let (a, b) =
        (Call::join(&for_a, Config::default()).unwrap(), Call::join(&for_b, config.clone()).unwrap());
    (1..=3).for_each(|seq| assert_eq!(a.send_message(b"hello"), Ok(seq)));
    b.send_message(b"before").unwrap();
    assert_eq!(next_message(&a), (1, b"before".to_vec()));
    assert_eq!([next_message(&b).0, next_message(&b).0], [1, 2]);
    drop(b);

    let error = Call::join(&for_a, config.clone()).err().unwrap();
    assert!(error.to_string().contains("another call or party"), "{error}");
    let b = Call::join(&for_b, config).unwrap();
    assert_eq!([next_message(&b).0, next_message(&b).0], [2, 3]);
    b.send_message(b"after").unwrap();
    assert_eq!(next_message(&a), (2, b"after".to_vec()));
}

/// A message can be handed over before the first save. An incarnation that left no state would seem never to have
/// printed it.
#[test]
fn a_party_has_state_to_resume_from_before_it_hears_anything() {
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let [for_a, _] = fleet.call("call");
    let config = |name| Config { state_file: Some(folder.path().join(name)), ..Config::default() };
    let _first = Call::join(&for_a, config("a")).unwrap();
    std::fs::copy(folder.path().join("a"), folder.path().join("as-if-killed")).unwrap();
    assert!(Call::join(&for_a, config("as-if-killed")).unwrap().resumed_from().is_some());
}

#[test]
fn without_a_state_file_no_message_is_receipted_before_the_app_has_dealt_with_it() {
    let fleet = Fleet::start();
    let [for_a, for_b] = fleet.call("call");
    let join = |credential| Call::join(credential, Config::default()).unwrap();
    let (a, b) = (join(&for_a), join(&for_b));
    (1..=5).for_each(|seq| assert_eq!(a.send_message(b"hello"), Ok(seq)));
    assert_eq!([next_message(&b).0, next_message(&b).0], [1, 2]);
    until(&a, |event| (event == Event::Delivered(1)).then_some(()));
    drop(b);

    let b = join(&for_b);
    assert_eq!([(); 4].map(|()| next_message(&b).0), [2, 3, 4, 5]);
}

#[test]
fn a_state_file_that_was_cut_short_is_refused() {
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let ([for_a, for_b], path) = (fleet.call("call"), folder.path().join("b"));
    let config = Config { state_file: Some(path.clone()), ..Config::default() };
    let (a, b) =
        (Call::join(&for_a, Config::default()).unwrap(), Call::join(&for_b, config.clone()).unwrap());
    (1..=20).for_each(|seq| assert_eq!(a.send_message(b"hello"), Ok(seq)));
    (1..=20).for_each(|seq| assert_eq!(next_message(&b).0, seq));
    drop(b);

    let sound = std::fs::read(&path).unwrap();
    std::fs::write(&path, &sound[..sound.len() / 2]).unwrap();
    let error = Call::join(&for_b, config.clone()).err().unwrap();
    assert!(error.to_string().contains("cut short"), "{error}");
    std::fs::write(&path, sound).unwrap();
    assert_eq!(next_message(&Call::join(&for_b, config).unwrap()).0, 20);
}

#[test]
fn a_state_file_of_the_librarys_former_version_is_read() {
    // Party A wrote this with the library of `84367a9`, after six messages.
    const FILE: &[u8] = b"meshline call state\n\
        \xd6\x00\x00\x00\xaf\x71\x09\x97\x8a\x38\x4a\x31\x01\x07\xd2\x01\x02\x0b\xcb\xc5\xb9\x85\xb4\xa5\
        \xda\xe1\xbc\x01\x00\x00\x04\xbc\x01\x05\x0d\xd3\x8a\xd9\x8a\x08\x06\x06\x89\xbd\xe2\xe1\x07\x00\
        \x05\x09\xd3\x8a\xd9\x8a\x08\x00\x00\x00\x00\x05\x09\xd3\x8a\xd9\x8a\x08\x00\x00\x00\x00\x06\x05\
        \x17\x01\x01\xd3\x8a\xd9\x8a\x08\x01\x0e\x72\x65\x73\x74\x61\x72\x74\x73\x2d\x32\x61\x20\x31\x20\
        \x05\x17\x02\x02\xd3\x8a\xd9\x8a\x08\x01\x0e\x72\x65\x73\x74\x61\x72\x74\x73\x2d\x32\x61\x20\x32\
        \x20\x05\x17\x03\x03\xd3\x8a\xd9\x8a\x08\x01\x0e\x72\x65\x73\x74\x61\x72\x74\x73\x2d\x32\x61\x20\
        \x33\x20\x05\x17\x04\x04\x89\xbd\xe2\xe1\x07\x01\x0e\x72\x65\x73\x74\x61\x72\x74\x73\x2d\x32\x61\
        \x20\x34\x20\x05\x17\x05\x05\x89\xbd\xe2\xe1\x07\x01\x0e\x72\x65\x73\x74\x61\x72\x74\x73\x2d\x32\
        \x61\x20\x35\x20\x05\x17\x06\x06\x89\xbd\xe2\xe1\x07\x01\x0e\x72\x65\x73\x74\x61\x72\x74\x73\x2d\
        \x32\x61\x20\x36\x20\x00\x00\x01\x00\x00";
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let ([for_a, for_b], path) = (fleet.call("bb2a3fb6602727d7562e45bb"), folder.path().join("a"));
    std::fs::write(&path, FILE).unwrap();
    let a = Call::join(&for_a, Config { state_file: Some(path), ..Config::default() }).unwrap();
    assert_eq!(a.resumed_from().map(|it| it.sent()), Some(6));
    assert_eq!(a.send_message(b"again"), Err(SendError::StaleState));
    let b = Call::join(&for_b, Config::default()).unwrap();
    b.send_message(b"hello").unwrap();
    assert_eq!(next_message(&a), (1, b"hello".to_vec()));
}

#[test]
fn receipts_wake_a_sender_whose_window_is_full_while_the_cell_is_down() {
    let fleet = Fleet::with_proxies(Vec::new());
    let config = Config { is_first_join: true, ..Config::default() };
    let [a, b] = fleet.call("call").map(|credential| Call::join(&credential, config.clone()).unwrap());
    assert!(a.is_admitted_within(PATIENCE));
    std::thread::scope(|scope| {
        scope.spawn(|| (0..9).try_for_each(|_| a.send_message(&[7; MAX_MESSAGE]).map(drop)));
        let events = std::iter::from_fn(|| b.next_event(PATIENCE));
        let count = events.filter(|event| matches!(event, Event::Message { .. })).take(9).count();
        a.hang_up();
        assert_eq!(count, 9);
    });
}
