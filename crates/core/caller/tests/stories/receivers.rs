//! A receiver is started again without its latest state, while the earlier one still runs or has just been killed.
//!
//! `MESHLINE_RECEIVERS=FIRST..END` chooses other seeds.

use std::collections::BTreeSet;

use meshline_caller::{ControlError, Event};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::mail::{Assurance, Rejection};

use crate::world::{A, B, Weather, World, ms};

/// Returns the messages that the earlier and the later receiver were each handed.
fn play(seed: u64) -> [BTreeSet<Vec<u8>>; 2] {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::new(2, true, seed);
    world.apps.iter_mut().for_each(|app| app.talks = false);
    (world.apps[B].pace, world.apps[B].durable) = (Some(ms(random.random_range(0..3))), random.random());
    let mut world = world.joined();
    let (jitter, loss) = (ms(random.random_range(0..100)), [0.0, 0.03, 0.2][random.random_range(0..3)]);
    world.weather = Weather { delay: ms(20), jitter, loss, duplication: 0.05 };
    let (old, restart, mut sent) = (world.apps[B].disk.clone(), random.random_range(5..25), 0_u8);
    for step in 0..30 {
        match random.random_range(0..20) {
            0 => world.apps[B].offline ^= true,
            1 => world.store.down ^= true,
            _ => {
                for _ in 0..[1, 1, 4][random.random_range(0..3)] {
                    sent += 1;
                    world.send(A, &[sent]);
                }
            }
        }
        if step == restart {
            let mut earlier = world.apps[B].pause();
            earlier.offline = false;
            earlier.caller.take_if(|_| random.random());
            let later = &mut world.apps[B];
            (later.pace, later.durable) = (earlier.pace, earlier.durable);
            later.disk = old.clone().filter(|_| random.random());
            world.replaced.push(earlier);
            world.join(B);
        }
        world.run(ms(random.random_range(0..300)));
    }
    (world.apps[B].offline, world.store.down, world.weather.loss) = (false, false, 0.0);
    world.run(ms(40_000));
    let had = [&world.replaced[0], &world.apps[B]].map(|app| BTreeSet::from_iter(app.messages()));
    assert_eq!(
        (had[0].union(&had[1]).count(), world.apps[A].acked()),
        (sent.into(), sent.into()),
        "seed {seed}"
    );
    had
}

#[test]
fn only_the_last_message_that_the_earlier_receiver_was_handed_can_come_again() {
    let chosen = std::env::var("MESHLINE_RECEIVERS").unwrap_or("0..500".into());
    let (first, end) = chosen.split_once("..").expect("the seeds are given as FIRST..END");
    let (mut repeated, mut broken) = (0, Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let [earlier, later] = play(seed);
        let twice: Vec<_> = earlier.intersection(&later).collect();
        repeated += twice.len();
        if twice.iter().any(|&message| Some(message) != earlier.last()) {
            broken.push((seed, twice.len()));
        }
    }
    println!("{repeated} messages came again");
    assert!(broken.is_empty(), "{} seeds, with the count of their repeats: {broken:?}", broken.len());
}

/// B is offline while one file loses its record, and is then given A's messages. B joins again without state, and so takes
/// an earlier stream than its first process has. That comes back `millis` later. Returns the messages that each was handed.
fn come_back_to_a_record_that_was_lost(millis: u64, jitter: u64) -> [BTreeSet<Vec<u8>>; 2] {
    let mut world = World::with_mailbox(Assurance::OneCopy, millis);
    world.apps.iter_mut().for_each(|app| (app.talks, app.pace) = (false, Some(ms(0))));
    for _ in 0..3 {
        world.join(B);
        world.run(ms(1_000));
    }
    let mut earlier = world.apps[B].pause();
    earlier.offline = true;
    world.replaced.push(earlier);
    (world.store.fragments, world.store.records) = Default::default();
    world.join(A);
    (0..20).for_each(|number| world.send(A, &[number]));
    world.run(ms(4_000));
    world.apps[A].caller = None;
    (world.apps[B].pace, world.weather.jitter) = (Some(ms(0)), ms(jitter));
    world.join(B);
    world.run(ms(millis));
    world.replaced[0].offline = false;
    world.run(ms(20_000));
    [&world.replaced[0], &world.apps[B]].map(|app| BTreeSet::from_iter(app.messages()))
}

#[test]
fn a_receiver_whose_record_was_lost_takes_no_message_until_it_has_written_that_again() {
    let (mut shared, mut broken) = (0, Vec::new());
    for (millis, jitter) in (0..1_000).step_by(10).flat_map(|millis| [(millis, 0), (millis, 100)]) {
        let [earlier, later] = come_back_to_a_record_that_was_lost(millis, jitter);
        assert_eq!(earlier.union(&later).count(), 20);
        shared += usize::from(!earlier.is_empty() && !later.is_empty());
        broken.extend((earlier.intersection(&later).count() > 1).then_some((millis, jitter)));
    }
    assert!(shared > 50, "both processes were at work only {shared} times");
    assert!(broken.is_empty(), "more than one message came again {} times: {broken:?}", broken.len());
}

#[test]
fn a_receiver_stays_for_a_backlog_that_takes_longer_than_it_lingers() {
    let mut world = World::new(2, true, 1);
    world.apps[B].pace = Some(ms(1));
    let mut world = world.joined();
    world.apps[B].caller = None;
    (0..1_000_u16).for_each(|number| world.send(A, &number.to_be_bytes()));
    world.run(ms(20_000));
    assert_eq!(world.apps[A].acked(), 1_000);
    world.apps[A].caller = None;
    world.join(B);
    world.run(ms(120_000));
    assert_eq!(world.apps[B].messages().len(), 1_000);
}

/// No incarnation of A gets to save that its messages are acknowledged, so each stores them all again.
#[test]
fn copies_that_a_senders_restarts_left_in_the_mailbox_hold_up_no_later_message() {
    for restarts in 1..4 {
        let mut world = World::new(1, true, 1);
        (world.apps[A].durable, world.apps[B].pace) = (true, Some(ms(1)));
        world.join(A);
        (0..100).for_each(|number| world.send(A, &[number]));
        for _ in 0..restarts {
            let stored = world.store.fragments[A].len();
            while world.store.fragments[A].len() == stored {
                world.run(ms(1));
            }
            world.apps[A].is_disk_full = true;
            world.run(ms(3_000));
            world.apps[A].is_disk_full = false;
            world.join(A);
        }
        world.send(A, &[100]);
        world.run(ms(3_000));
        assert_eq!(world.store.fragments[A].len(), 100 * (restarts + 1) + 1);
        world.join(B);
        world.run(ms(30_000));
        assert_eq!(world.apps[B].messages().concat(), Vec::from_iter(0..=100));
        let handed = world.apps[B].events.iter().filter(|it| matches!(it.1, Event::Control { .. }));
        let times: Vec<_> = handed.map(|it| it.0).collect();
        let pause = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(pause < ms(600), "a pause of {pause:?} after {restarts} restarts");
    }
}

/// Each party sends a message every so many `millis`. Writes take over a second.
fn talk_on_with_a_slow_store(durable: bool, millis: u64) {
    let mut world = World::new(2, true, 1);
    world.apps.iter_mut().for_each(|app| (app.pace, app.durable) = (Some(ms(1)), durable));
    (world.weather.delay, world.store_queue) = (ms(60), ms(900));
    let mut world = world.joined();
    for number in 0..250_u8 {
        world.apps[B].offline = (10..20).contains(&number);
        [A, B].into_iter().for_each(|party| world.send(party, &[number]));
        world.run(ms(millis));
    }
    for app in &world.apps {
        let (received, acked) = (app.messages().len(), app.acked());
        assert!(
            received >= 249 && acked >= 245,
            "it is behind: {received} received and {acked} acknowledged"
        );
    }
}

/// Each stored message takes a write, and those are slower than the sender.
#[test]
fn a_receiver_catches_up_with_a_sender_that_talks_on_though_the_store_is_slow() {
    talk_on_with_a_slow_store(false, 500);
}

#[test]
fn it_catches_up_with_a_sender_that_has_a_state_file_if_that_is_slower_than_the_store() {
    talk_on_with_a_slow_store(true, 1_500);
}

/// The price of recording each receipt of a backlog.
#[test]
#[should_panic(expected = "it is behind")]
fn known_issue_a_receiver_stays_behind_a_sender_with_a_state_file_and_more_than_one_message_a_write() {
    talk_on_with_a_slow_store(true, 500);
}

/// The tests on real time wait for as long as messages keep coming, so this one holds the pace.
#[test]
fn a_message_takes_no_more_than_a_round_trip_a_sync_at_each_end_and_a_write() {
    for (durable, millis) in [(false, 100), (true, 210)] {
        let mut world = World::new(2, true, 1);
        world.apps.iter_mut().for_each(|app| (app.pace, app.durable) = (Some(ms(0)), durable));
        let mut world = world.joined();
        (0..200).for_each(|number| world.send(A, &[number]));
        world.run(ms(202 * millis));
        assert_eq!((world.apps[B].messages().len(), world.apps[A].acked()), (200, 200));
    }
}

/// The price of handing over one message at a time. The round trip here is 100 ms.
#[test]
#[should_panic(expected = "messages are delivered as fast as they are sent")]
fn known_issue_a_receiver_falls_behind_a_sender_of_more_than_one_message_a_round_trip() {
    let mut world = World::new(2, true, 1);
    world.apps.iter_mut().for_each(|app| (app.pace, app.durable) = (Some(ms(0)), true));
    let mut world = world.joined();
    for number in 0..150 {
        world.send(A, &[number]);
        world.run(ms(1_000 / 15));
    }
    world.run(ms(2_000));
    assert_eq!(world.apps[B].messages().len(), 150, "messages are delivered as fast as they are sent");
}

/// Two seeds whose incarnations have different marks, with the same tag.
fn seeds_with_one_tag() -> [[u8; 32]; 2] {
    let mut seen = std::collections::BTreeMap::new();
    let pair = (0..=u16::MAX).find_map(|number| {
        let seed = std::array::from_fn(|at| number.to_be_bytes()[at % 2]);
        let drawn = wire::Secret(seed).derive(b"life").0;
        Some([seen.insert([drawn[10], drawn[11]], seed)?, seed])
    });
    pair.unwrap()
}

/// A loses its state as one file loses its disk, and comes back with the same tag. Its next message is to be delivered.
fn come_back_with_the_same_tag(meets_a_party_without_state: bool) -> World {
    let mut world = World::with_mailbox(Assurance::OneCopy, 1);
    let [first, second] = seeds_with_one_tag();
    world.apps[B].durable = true;
    world.apps[A].start(world.now, world.options.clone(), first);
    world.join(B);
    world.send(A, b"first");
    world.run(ms(2_000));
    let disk = world.apps[B].disk.clone();
    (world.store.fragments, world.store.records) = Default::default();
    world.apps[A].start(world.now, world.options.clone(), second);
    if meets_a_party_without_state {
        world.apps[B].disk = None;
        world.join(B);
        world.run(ms(2_000));
        world.apps[B].disk = disk;
        world.join(B);
    }
    world.apps[A].events.clear();
    world.send(A, b"second");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world
}

#[test]
fn an_incarnation_with_the_tag_of_an_earlier_one_takes_a_later_stream() {
    assert_eq!(come_back_with_the_same_tag(false).apps[B].messages(), [&b"first"[..], b"second"]);
}

#[test]
fn two_incarnations_with_one_tag_share_no_stream_if_nobody_remembers_the_first() {
    let messages = come_back_with_the_same_tag(true).apps[B].messages();
    assert!(messages.contains(&b"second".to_vec()), "an acknowledged message is delivered");
}

/// A's first message is delivered, the cell loses its disks, and A comes back without state. Returns what B has had.
fn come_back_to_an_emptied_cell(second: [u8; 32]) -> Vec<Vec<u8>> {
    let mut world = World::new(1, true, 1);
    world.apps[A].start(world.now, world.options.clone(), seeds_with_one_tag()[0]);
    world.join(B);
    world.send(A, b"first");
    world.run(ms(2_000));
    world.store = Default::default();
    world.store.assurance = wire::mail::Assurance::Unknown;
    world.apps[A].start(world.now, world.options.clone(), second);
    world.apps[A].events.clear();
    world.send(A, b"second");
    world.run(ms(15_000));
    assert_eq!(world.apps[A].acked(), 1);
    world.apps[B].messages()
}

#[test]
fn two_incarnations_with_one_tag_share_no_stream_if_the_mailbox_forgets_the_first() {
    let both = [&b"first"[..], b"second"];
    assert_eq!(come_back_to_an_emptied_cell([77; 32]), both, "with another tag all is well");
    assert_eq!(
        come_back_to_an_emptied_cell(seeds_with_one_tag()[1]),
        both,
        "an acknowledged message is delivered"
    );
}

/// An earlier version named streams by tags alone. These are A's and B's state files and mail, as it left them.
/// B has had "direct". A's first incarnation has stored "stored", and its second has only saved "saved".
const TAGGED: [[&str; 2]; 2] = [
    [
        "010a6200020ba5dea6c3e6c38dbcc4010001010109290302010000030e81808080c1e80800c1e8d8e00d0101050e0103\
         ecb9bc9a0901057361766564020102020d030a8080808091a408000000000002c1e8d8e00decb9bc9a0981808080ecb9\
         0c01912400",
        "01010248034600b3ad1d10a42961f8b43866b6116f55a6fd61097eb1934913dc8593b334a8b80213432c9e740774ab10\
         bb4fa78c4692b6df4d55f710d2720a531438526ea6b6273613af037decb9bc9a090182808080c1e8082281f0dad68348\
         353c05c89e72bc30609dc2f431e79b1fc984fed8651b218b273ff632",
    ],
    [
        "010a4c00020ba5dea6c3e6c38dbcc4010101010109140000000000030a8080808091a4080000000000000211030e8180\
         8080c1e80800c1e8d8e00d0100000191a490ce0e8080808091a40801c16800",
        "010102380136003bedc3ead791dedc693d8fbc7b247b1634c5b452d27c5adead0944a52d15e4d68145da9f8fd3b8c632\
         2a13062b2a1d45b34184271391a490ce0e00",
    ],
];

#[test]
fn state_files_and_mail_that_name_streams_by_tags_are_still_read() {
    let bytes = |hex: &str| -> Vec<u8> {
        (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
    };
    for has_state in [true, false] {
        let mut world = World::new(1, true, 2);
        for (party, [disk, mail]) in TAGGED.into_iter().enumerate() {
            let app = &mut world.apps[party];
            (app.durable, app.disk) = (true, Some(wire::decode(&bytes(disk)).unwrap()));
            (world.store.records[party], world.store.fragments[party]) = wire::decode(&bytes(mail)).unwrap();
        }
        world.apps[B].disk.take_if(|_| !has_state);
        let mut world = world.joined();
        world.send(A, b"new");
        world.send(B, b"back");
        world.run(ms(5_000));
        assert_eq!(world.apps[B].messages(), [&b"stored"[..], b"saved", b"new"]);
        assert_eq!(world.apps[A].messages(), [b"back"]);
        assert_eq!([A, B].map(|party| world.apps[party].acked()), [4, 1]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mailbox {
    Cell,
    File,
    /// All goes through it, and B is cut off from it between A's last start and its own. So only A's record has receipts.
    FileThatOnlyAReaches,
}

/// `settled` incarnations of A have a message delivered each, and then `writers` more each write one and are killed.
/// The next sends them all, and is killed too. B works through them while yet another carries them over, and after `taken`
/// goes back to its state from before them, or has none.
fn go_back_among_the_messages_of(settled: u8, writers: u8, taken: u8, mailbox: Mailbox) -> World {
    let mut world = World::new(1, true, 1);
    if mailbox != Mailbox::Cell {
        world.store.assurance = Assurance::OneCopy;
    }
    world.options.always_store = mailbox == Mailbox::FileThatOnlyAReaches;
    world.weather.delay = ms(0);
    world.apps.iter_mut().for_each(|app| (app.talks, app.pace) = (false, Some(ms(0))));
    (world.apps[A].durable, world.apps[B].durable) = (true, settled > 0);
    let mut world = world.joined();
    for number in 1..=settled + writers {
        world.apps[A].offline = number > settled;
        world.send(A, &[number]);
        world.run(ms(if number > settled { 100 } else { 1_000 }));
        world.join(A);
    }
    let (old, end) = (world.apps[B].disk.clone(), world.now + ms(20_000));
    world.apps[A].offline = false;
    for (count, party) in [(2, A), (taken, B)] {
        while world.apps[B].messages().len() < usize::from(settled + count) && world.now < end {
            world.run(ms(1));
        }
        if party == B {
            world.apps[B].disk.clone_from(&old);
        }
        world.apps[B].lacks_store = party == A && mailbox == Mailbox::FileThatOnlyAReaches;
        world.join(party);
    }
    world.run(ms(20_000));
    world
}

fn check_that_only_the_last_comes_again(settled: u8, writers: u8) {
    let mailboxes = [Mailbox::Cell, Mailbox::File, Mailbox::FileThatOnlyAReaches];
    for (mailbox, taken) in mailboxes.into_iter().flat_map(|it| (3..=writers).map(move |taken| (it, taken))) {
        let world = go_back_among_the_messages_of(settled, writers, taken, mailbox);
        let mut had = world.apps[B].messages().concat();
        had.dedup_by(|again, last| *again == *last && *last == settled + taken);
        assert_eq!(had, Vec::from_iter(1..=settled + writers), "{mailbox:?}: B went back after {taken}");
        assert_eq!(world.apps[A].acked(), u64::from(settled + writers), "{mailbox:?}: {taken}");
    }
}

#[test]
fn messages_of_as_many_incarnations_as_can_be_carried_over_do_not_come_again() {
    check_that_only_the_last_comes_again(0, 15);
}

#[test]
fn nor_do_they_to_a_receiver_that_remembers_as_many_writers_as_it_can() {
    check_that_only_the_last_comes_again(20, 6);
}

#[test]
fn a_sender_that_would_carry_over_those_of_more_gets_an_error() {
    let world = go_back_among_the_messages_of(0, 16, 3, Mailbox::Cell);
    assert!(world.apps[A].saw(&Event::ControlFailed(ControlError::StaleState)));
    assert_eq!((world.apps[B].messages().len(), world.apps[A].acked()), (0, 0));
}

/// A's first incarnation has a message delivered, and its second writes one that does not leave. Then A is restarted
/// more often than a checkpoint can name, while B is away and a cell is full, or one file is down.
fn restart_many_times(mailbox: Mailbox) -> (u64, Vec<u8>) {
    let mut world = World::new(1, true, 1);
    if mailbox == Mailbox::File {
        world.store.assurance = Assurance::OneCopy;
    }
    world.apps.iter_mut().for_each(|app| (app.talks, app.durable) = (false, true));
    world.join(B);
    for number in [1, 2] {
        world.join(A);
        world.run(ms(3_000));
        world.apps[A].offline = number == 2;
        world.apps[A].caller.as_mut().unwrap().send_control(world.now, &[number]).unwrap();
        world.run(ms(3_000));
    }
    (world.apps[A].offline, world.apps[B].caller) = (false, None);
    world.store.rejects = (mailbox == Mailbox::Cell).then_some(Rejection::DiskFull);
    world.store.down = mailbox == Mailbox::File;
    for _ in 0..70 {
        world.join(A);
        world.run(ms(1_000));
    }
    (world.store.rejects, world.store.down) = (None, false);
    world.join(B);
    world.run(ms(20_000));
    (world.apps[A].acked(), world.apps[B].messages().concat())
}

#[test]
fn a_message_whose_writer_is_many_restarts_ago_is_not_taken_for_delivered() {
    assert_eq!([Mailbox::File, Mailbox::Cell].map(restart_many_times), [(2, vec![1, 2]), (2, vec![1, 2])]);
}
