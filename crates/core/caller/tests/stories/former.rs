//! Mail and checkpoints that the library's former version, of `84367a9`, has left. These stories write what that did.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use meshline_caller::{Checkpoint, ControlError, Event};
use serde::Serialize;
use wire::mail::Assurance;
use wire::{CallId, Leg, Party, Secret};

use crate::world::{A, B, Weather, World, ms};

#[derive(Serialize)]
struct Fragment {
    number: u64,
    seq: u64,
    mark: u32,
    role: Role,
    text: Vec<u8>,
}

#[derive(Clone, Copy, Serialize)]
enum Role {
    Continues,
    Completes,
    Goodbye,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Cursor {
    stream: u32,
    number: u64,
    seq: u64,
    mark: u32,
    closed: bool,
}

/// One of a party that has sent nothing.
#[derive(Serialize)]
struct Saved {
    leg: Leg,
    ticket: Option<()>,
    sent: Sent,
    received: Vec<Cursor>,
    refusal: Option<()>,
    base: Option<u64>,
    bases: Vec<()>,
}

#[derive(Default, Serialize)]
struct Sent {
    written: Cursor,
    acked: Cursor,
    delivered: Cursor,
    fragments: Vec<Fragment>,
}

const STREAM: u32 = 0x9E37_79B9;

/// Where the stream of a party that has restarted without its state begins, at the least.
const SECOND_BASE: u64 = 1 << 32;

fn secret(world: &World, label: &[u8]) -> Secret {
    world.apps[A].credential.secret.derive(b"meshline call story").derive(label)
}

fn nonce(end: u64) -> Nonce {
    Nonce::try_assume_unique_for_key(&u128::from(end).to_be_bytes()[4..]).unwrap()
}

/// Puts a fragment of `party` in the mailbox, `base` beyond its number.
fn store(world: &mut World, party: usize, base: u64, fragment: Fragment) {
    store_as(world, party, (STREAM, base), fragment);
}

fn store_as(world: &mut World, party: usize, (stream, base): (u32, u64), fragment: Fragment) {
    let secret = secret(world, &[&b"mail"[..], &[party as u8]].concat());
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &secret.0).unwrap());
    let (at, mut body) = (base + fragment.number, wire::encode(&(stream, fragment)));
    key.seal_in_place_append_tag(nonce(at), Aad::empty(), &mut body).unwrap();
    world.store.fragments[party].insert(at, body);
}

fn message(number: u64) -> Fragment {
    Fragment { number, seq: number, mark: 7, role: Role::Completes, text: vec![number as u8] }
}

/// Party B comes for its mail, and returns what it was handed.
fn collect(world: &mut World) -> Vec<Vec<u8>> {
    world.join(B);
    world.run(ms(20_000));
    world.hang_up(B);
    world.run(ms(70_000));
    assert_eq!(world.apps[B].ended().map(|it| it.settled), Some(false), "it can't know that it has all");
    world.apps[B].messages()
}

#[test]
fn mail_that_the_former_version_left_is_delivered() {
    let mut world = World::new(1, true, 1);
    (1..=40).for_each(|number| store(&mut world, A, 0, message(number)));
    store(&mut world, A, 0, Fragment { role: Role::Continues, ..message(41) });
    store(&mut world, A, 0, Fragment { seq: 41, ..message(42) });
    store(&mut world, A, 0, Fragment { seq: 41, role: Role::Goodbye, text: Vec::new(), ..message(43) });
    let all: Vec<_> = (1..=40).map(|it| vec![it]).chain([vec![41, 42]]).collect();
    assert_eq!(collect(&mut world), all);
    assert!(world.apps[B].saw(&Event::PeerHungUp));
}

/// Party A leaves mail, is upgraded, and leaves more.
fn upgraded_sender() -> World {
    let mut world = World::new(1, true, 1);
    (1..=3).for_each(|number| store(&mut world, A, 0, message(number)));
    world.join(A);
    world.send(A, b"upgraded");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world
}

#[test]
fn it_comes_once_and_before_what_its_sender_left_after_an_upgrade() {
    let mut world = upgraded_sender();
    world.apps[A].caller = None;
    world.join(B);
    world.run(ms(5_000));
    assert_eq!(collect(&mut world), [&[1][..], &[2], &[3], b"upgraded"]);
}

#[test]
fn it_is_not_passed_over_if_its_upgraded_sender_is_heard_before_the_mailbox() {
    assert_eq!(collect(&mut upgraded_sender()).len(), 4, "an acknowledged message is delivered");
}

#[test]
fn nor_if_its_receiver_had_read_the_mailbox_before_it_was_left() {
    let mut world = World::new(1, true, 1);
    world.join(B);
    world.run(ms(2_000));
    world.apps[B].lacks_store = true;
    store(&mut world, A, 0, message(1));
    world.join(A);
    world.send(A, b"upgraded");
    world.run(ms(5_000));
    world.apps[B].lacks_store = false;
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [&[1][..], b"upgraded"]);
}

#[test]
fn nor_by_a_slow_app_whose_mailbox_no_longer_acknowledges() {
    for assurance in [Assurance::OneCopy, Assurance::Unknown] {
        let mut world = World::new(1, true, 1);
        (world.store.assurance, world.apps[B].pace) = (assurance, Some(ms(2_000)));
        (1..=3).for_each(|number| store(&mut world, A, 0, message(number)));
        world.join(A);
        world.send(A, b"upgraded");
        world.run(ms(5_000));
        assert_eq!(collect(&mut world), [&[1][..], &[2], &[3], b"upgraded"]);
    }
}

#[test]
fn a_receiver_that_has_come_past_it_does_not_end_settled_after_a_restart() {
    let mut world = World::new(1, true, 1);
    [1, 3].into_iter().for_each(|number| store(&mut world, A, 0, message(number)));
    world = world.joined();
    world.send(A, b"upgraded");
    world.run(ms(5_000));
    world.apps[B].durable = true;
    world.join(B);
    world.run(ms(5_000));
    assert_eq!(collect(&mut world), [&[1][..], b"upgraded"]);
}

#[test]
fn if_it_has_expired_its_receiver_is_told_and_gets_what_came_after_the_upgrade() {
    let mut world = upgraded_sender();
    world.store.fragments[A].insert(2, Vec::new());
    assert_eq!(collect(&mut world), [&[1][..], b"upgraded"]);
    assert!(world.apps[B].saw(&Event::ControlFailed(ControlError::Expired { seq: 2 })));
}

#[test]
fn an_answer_that_is_lost_does_not_end_it() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, message(1));
    store(&mut world, A, SECOND_BASE + 1, Fragment { mark: 8, text: vec![2], ..message(1) });
    world.store.drops_fragments = true;
    world.join(B);
    world.hang_up(B);
    world.run(ms(5_000));
    world.store.drops_fragments = false;
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [[1], [2]]);
}

#[test]
fn the_tail_of_a_message_from_a_former_senders_old_state_is_not_handed_over() {
    for role in [Role::Continues, Role::Completes] {
        let mut world = World::new(1, true, 1);
        store(&mut world, A, 0, message(1));
        store(&mut world, A, 0, Fragment { role, ..message(2) });
        store(&mut world, A, 0, Fragment { seq: 2, mark: 8, ..message(3) });
        let whole = if matches!(role, Role::Completes) { &[[1], [2]][..] } else { &[[1]] };
        assert_eq!(collect(&mut world), whole);
    }
}

/// Party B has had `count` messages of `stream`, and is upgraded with its state.
fn upgrade_receiver(world: &mut World, stream: u32, mark: u32, count: u64) {
    upgrade_with(world, &[(stream, mark, count)]);
}

fn upgrade_with(world: &mut World, streams: &[(u32, u32, u64)]) {
    let leg = Leg { call: CallId::named("story"), party: Party::B };
    let cursor = |&(stream, mark, seq)| Cursor { stream, number: seq, seq, mark, closed: false };
    let received = streams.iter().map(cursor).collect();
    let (ticket, sent, refusal, base, bases) = Default::default();
    let saved = wire::encode(&Saved { leg, ticket, sent, received, refusal, base, bases });
    (world.apps[B].durable, world.apps[B].disk) = (true, Checkpoint::decode_former(&saved));
}

/// The messages that are not stored went directly. The sender may be upgraded too.
#[test]
fn a_receiver_that_is_upgraded_with_its_state_goes_on_where_it_stopped() {
    let all_stored = [&[1, 2, 3, 4, 5, 6][..], &[1, 2, 5, 6], &[5, 6], &[2, 4, 5, 6]];
    for (stored, seed) in all_stored.into_iter().flat_map(|it| (0..20).map(move |seed| (it, seed))) {
        let mut world = World::new(1, true, seed);
        world.weather = Weather { jitter: ms(80), loss: 0.2, duplication: 0.1, ..world.weather };
        stored.iter().for_each(|&number| store(&mut world, A, 0, message(number)));
        upgrade_receiver(&mut world, STREAM, 7, 4);
        let mut all = vec![5, 6];
        if seed % 2 == 0 {
            world.join(A);
            world.send(A, &[7]);
            all.push(7);
        }
        for _ in 0..seed % 5 {
            world.join(B);
            world.run(ms(100 * seed));
        }
        assert_eq!(collect(&mut world).concat(), all, "{stored:?}, seed {seed}");
    }
}

#[test]
fn it_is_handed_nothing_beyond_a_gap() {
    for seed in 0..20 {
        let mut world = World::new(1, true, seed);
        store(&mut world, A, 0, Fragment { seq: 5, ..message(6) });
        upgrade_receiver(&mut world, STREAM, 7, 4);
        (world.weather.jitter, world.weather.loss) = (ms(80), 0.2);
        world.join(A);
        world.send(A, &[7]);
        world.run(ms(3_000));
        assert_eq!(collect(&mut world), [[7]]);
    }
}

#[test]
fn it_is_not_held_up_by_mail_that_it_has_had_and_that_has_expired() {
    for (expired, seed) in [1, 2].into_iter().flat_map(|it| (0..20).map(move |seed| (it, seed))) {
        let mut world = World::new(1, true, seed);
        world.store.fragments[A].insert(expired, Vec::new());
        let all = if seed < 4 { &[7][..] } else { &[5, 7] };
        all.iter().filter(|&&it| it == 5).for_each(|_| store(&mut world, A, 0, message(5)));
        upgrade_receiver(&mut world, STREAM, 7, 4);
        (world.weather.jitter, world.weather.loss) = (ms(80), 0.1);
        world.join(A);
        world.send(A, &[7]);
        world.run(ms(3_000));
        assert_eq!(collect(&mut world).concat(), all, "{expired}, seed {seed}");
    }
}

#[test]
fn it_skips_nothing_of_another_stream_with_the_same_numbers() {
    let mut world = World::new(1, true, 1);
    (1..=3).for_each(|number| store(&mut world, A, 0, message(number)));
    upgrade_receiver(&mut world, STREAM + 1, 6, 2);
    assert_eq!(collect(&mut world), [[1], [2], [3]]);
}

#[test]
fn it_is_told_to_give_up_that_state_once_the_record_knows_its_place_and_can_then_send() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, Fragment { mark: 6, ..message(1) });
    store(&mut world, A, 0, message(3));
    upgrade_receiver(&mut world, STREAM, 7, 4);
    world.join(B);
    let is_told = |_| {
        world.run(ms(5));
        world.apps[B].saw(&Event::ControlFailed(ControlError::StaleState))
    };
    assert!((0..400).any(is_told));
    world.apps[B].disk = None;
    store(&mut world, A, 0, message(5));
    world = world.joined();
    world.send(B, b"upgraded");
    world.run(ms(5_000));
    assert_eq!([A, B].map(|it| world.apps[it].messages().concat()), [&b"upgraded"[..], &[5]]);
}

/// The mailbox holds the same if party B had answered before these came.
#[test]
fn a_receiver_that_is_upgraded_without_its_state_is_handed_all_the_former_mail_and_ends_unsettled() {
    let mut world = World::new(1, true, 1);
    (1..=3).for_each(|number| store(&mut world, A, 0, message(number)));
    // Party B had these before its upgrade, and answered.
    store(&mut world, B, 0, message(1));
    assert_eq!(collect(&mut world), [[1], [2], [3]]);
}

#[test]
fn but_each_of_those_messages_is_marked_as_a_possible_repeat() {
    let mut world = upgraded_sender();
    world.apps[B].pace = Some(ms(1));
    assert_eq!(collect(&mut world).len(), 4);
    assert_eq!(world.apps[B].doubtful, [[1], [2], [3]]);
}

#[test]
fn mail_that_a_former_sender_left_after_a_restart_is_delivered() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, message(1));
    store(&mut world, A, SECOND_BASE + 1, Fragment { mark: 8, ..message(1) });
    assert_eq!(collect(&mut world).len(), 2, "an acknowledged message is delivered");
}

/// Party A restarts with its state, and then twice without. Its second stream has a gap.
#[test]
fn the_streams_of_a_former_sender_come_once_and_in_order_whatever_is_lost_or_restarted() {
    for seed in 0..40 {
        let mut world = World::new(1, true, seed);
        world.weather = Weather { jitter: ms(80), loss: 0.2, duplication: 0.1, ..world.weather };
        let (second, third) = (SECOND_BASE + 12, 2 * SECOND_BASE + 15);
        let first = (1..=12).map(|number| (0, 7 + u32::from(number > 5), number));
        let later = [(second, 9, 1), (second, 9, 3), (third, 10, 1), (third, 10, 2)];
        for (text, (base, mark, number)) in first.chain(later).enumerate() {
            store(&mut world, A, base, Fragment { mark, text: vec![text as u8], ..message(number) });
        }
        let mut all: Vec<_> = (0..=12).chain([14, 15]).collect();
        world.apps[B].durable = true;
        world.join(B);
        if seed % 2 == 0 {
            world.join(A);
            world.send(A, &[16]);
            all.push(16);
        }
        for _ in 0..10 {
            world.run(ms(300 + 30 * seed));
            world.join(B);
        }
        world.run(ms(20_000));
        assert_eq!(collect(&mut world).concat(), all, "seed {seed}");
    }
}

#[test]
fn a_former_stream_waits_for_its_first_fragment() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, message(1));
    store(&mut world, A, SECOND_BASE + 1, Fragment { mark: 8, text: vec![3], ..message(2) });
    world.join(B);
    world.run(ms(5_000));
    store(&mut world, A, SECOND_BASE + 1, Fragment { mark: 8, text: vec![2], ..message(1) });
    assert_eq!(collect(&mut world), [[1], [2], [3]]);
}

/// The mailbox holds the same if the sender's state was old, and the last fragment is the tail of a message.
#[test]
fn former_mail_is_collected_up_to_a_fragment_that_may_be_a_tail_and_ends_unsettled() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, Fragment { role: Role::Continues, ..message(1) });
    store(&mut world, A, 0, Fragment { seq: 1, ..message(2) });
    store(&mut world, A, 0, Fragment { seq: 2, mark: 8, ..message(3) });
    assert_eq!(collect(&mut world), [[1, 2]]);
}

/// The mailbox holds the same if the second message was lost on its way there, and no party has had it.
#[test]
fn former_mail_is_collected_up_to_a_gap_and_ends_unsettled() {
    let mut world = World::new(1, true, 1);
    [1, 3].into_iter().for_each(|number| store(&mut world, A, 0, message(number)));
    assert_eq!(collect(&mut world), [[1]]);
}

/// A call between pages, or of the former version with another secret, had the same name and left mail both ways.
fn name_used_before() -> World {
    let mut world = World::new(1, true, 1);
    for party in [A, B] {
        world.store.fragments[party].extend((1..=3).map(|at| (at, vec![9; 40])));
    }
    world
}

#[test]
fn another_calls_mail_with_low_numbers_holds_up_no_message() {
    // Party B is there first, or comes after one or two incarnations of party A.
    let had = [0, 1, 2].map(|earlier| {
        let mut world = name_used_before();
        if earlier == 0 {
            world.join(B);
            world.run(ms(2_000));
        } else {
            // Nothing is acknowledged for an absent party that has mail and no record.
            world.store.fragments[B].clear();
        }
        for _ in 0..earlier.max(1) {
            world.join(A);
            world.run(ms(2_000));
        }
        world.send(A, b"hello");
        world.run(ms(5_000));
        assert_eq!(world.apps[A].acked(), 1);
        if earlier > 0 {
            world.apps[A].caller = None;
            world.join(B);
        }
        world.run(ms(20_000));
        world.apps[B].messages().len()
    });
    assert_eq!(had, [1; 3], "an acknowledged message is delivered");
}

#[test]
fn nor_does_it_hold_up_a_hang_up() {
    let mut world = name_used_before();
    world.join(B);
    world.run(ms(2_000));
    world.hang_up(B);
    world.run(ms(5_000));
    assert_eq!(world.apps[B].ended().map(|it| it.settled), Some(false));
}

/// The ledger outlasts its fragments, and then nothing shows whose they were.
#[test]
fn another_calls_mail_that_has_expired_holds_up_no_message() {
    let mut world = World::new(1, true, 1);
    world.store.fragments[A].extend((1..=3).map(|at| (at, Vec::new())));
    for _ in 0..2 {
        world.join(A);
        world.run(ms(2_000));
    }
    world.send(A, b"hello");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world.apps[A].caller = None;
    assert_eq!(collect(&mut world), [b"hello"]);
}

#[test]
fn one_damaged_copy_does_not_make_the_former_versions_mail_another_calls() {
    for (incarnations, base) in [(1, 0), (2, 0), (1, SECOND_BASE + 1)] {
        let mut world = World::new(1, true, 1);
        store(&mut world, A, base, message(1));
        world.store.damaged.push((0, base % SECOND_BASE + 1));
        for _ in 0..incarnations {
            world.join(A);
            world.run(ms(2_000));
        }
        world.send(A, b"upgraded");
        world.run(ms(5_000));
        world.apps[A].caller = None;
        assert_eq!(collect(&mut world), [&[1][..], b"upgraded"]);
    }
}

/// It is killed before it has a stream. The mail under its name is its own from before an upgrade, or another call's.
#[test]
fn mail_with_low_numbers_does_not_make_a_new_state_look_old() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, message(1));
    (world.apps[A].durable, world.apps[A].offline) = (true, true);
    world.join(A);
    world.send(A, b"upgraded");
    world.run(ms(100));
    world.apps[A].offline = false;
    world.join(A);
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world.apps[A].caller = None;
    assert_eq!(collect(&mut world), [&[1][..], b"upgraded"]);
}

/// Party B has had two streams, and the sender resumed in the second. It gives up its state as soon as it is told to.
#[test]
fn a_former_state_is_not_given_up_before_its_last_stream_is_passed() {
    for seed in 0..20 {
        let mut world = World::new(1, true, seed);
        (world.weather.jitter, world.weather.loss) = (ms(80), 0.1);
        store(&mut world, A, 0, message(1));
        for (number, mark) in [(1, 8), (2, 9), (3, 9)] {
            store_as(&mut world, A, (STREAM + 1, SECOND_BASE + 1), Fragment { mark, ..message(number) });
        }
        upgrade_with(&mut world, &[(STREAM, 7, 1), (STREAM + 1, 9, 2)]);
        world.join(B);
        let is_told = |_| {
            world.run(ms(5));
            world.apps[B].saw(&Event::ControlFailed(ControlError::StaleState))
        };
        assert!((0..4_000).any(is_told));
        world.apps[B].disk = None;
        let mut had = collect(&mut world).concat();
        // The last message may always come again.
        had.dedup();
        assert_eq!(had, [3], "seed {seed}");
    }
}

#[test]
fn much_former_mail_that_can_not_be_read_on_holds_up_no_later_stream() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, Fragment { role: Role::Continues, ..message(1) });
    store(&mut world, A, 0, Fragment { seq: 1, ..message(2) });
    (3..2_100).for_each(|at| store(&mut world, A, 0, Fragment { seq: at - 1, mark: 8, ..message(at) }));
    world.join(A);
    world.send(A, b"upgraded");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world.apps[A].caller = None;
    assert_eq!(collect(&mut world), [&[1, 2][..], b"upgraded"]);
}

/// The former version began its stream beyond that mail.
#[test]
fn another_calls_mail_before_the_former_versions_holds_up_no_message() {
    let mut world = World::new(1, true, 1);
    world.store.fragments[A].extend((1..=3).map(|at| (at, vec![9; 40])));
    store(&mut world, A, SECOND_BASE + 3, message(1));
    world.join(A);
    world.send(A, b"upgraded");
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world.apps[A].caller = None;
    assert_eq!(collect(&mut world), [&[1][..], b"upgraded"]);
}

#[test]
fn one_damaged_copy_that_arrives_twice_is_not_taken_for_two() {
    for seed in 0..10 {
        let mut world = World::new(1, true, seed);
        (world.weather.jitter, world.weather.duplication) = (ms(20), 0.5);
        store(&mut world, A, 0, message(1));
        world.store.damaged.push((0, 1));
        world.join(A);
        world.send(A, b"upgraded");
        world.run(ms(5_000));
        world.apps[A].caller = None;
        assert_eq!(collect(&mut world), [&[1][..], b"upgraded"], "seed {seed}");
    }
}

/// Another call's mail fills more than one answer, and the former version began its stream beyond it.
fn behind_much_of_another_calls_mail(seed: u64, is_upgraded: bool) -> World {
    let mut world = World::new(1, true, seed);
    world.store.fragments[A].extend((1..=40).map(|at| (at, vec![9; 40])));
    store(&mut world, A, SECOND_BASE + 40, message(1));
    if is_upgraded {
        world.join(A);
        world.send(A, &[2]);
        world.run(ms(5_000));
        assert_eq!(world.apps[A].acked(), 1);
        world.apps[A].caller = None;
    }
    world
}

#[test]
fn former_mail_behind_much_of_another_calls_is_delivered() {
    assert_eq!(collect(&mut behind_much_of_another_calls_mail(1, false)), [[1]]);
}

#[test]
fn nor_is_it_passed_over_if_answers_are_lost_or_late() {
    for (is_upgraded, seed) in [true, false].into_iter().flat_map(|it| (0..40).map(move |seed| (it, seed))) {
        let mut world = behind_much_of_another_calls_mail(seed, is_upgraded);
        let jitter = ms(if seed % 2 == 0 { 20 } else { 300 });
        world.weather = Weather { jitter, loss: 0.2, duplication: 0.1, ..world.weather };
        let all = if is_upgraded { &[1, 2][..] } else { &[1] };
        assert_eq!(collect(&mut world).concat(), all, "seed {seed}");
    }
}

/// Party A has left `count` messages, and one more after its upgrade. One copy of the last of the former is damaged.
fn with_one_damaged_copy(count: u64, seed: u64, names_no_copy: bool) -> World {
    let mut world = World::new(1, true, seed);
    // Without names, only the times of the answers tell copies apart.
    world.store.names_no_copy = names_no_copy;
    (1..=count).for_each(|number| store(&mut world, A, 0, message(number)));
    world.store.damaged.push((0, count));
    world.join(A);
    world.send(A, &[count as u8 + 1]);
    world.run(ms(5_000));
    assert_eq!(world.apps[A].acked(), 1);
    world.apps[A].caller = None;
    world
}

/// Party B comes for its mail in weather that clears after five seconds.
fn collect_in(mut world: World, weather: Weather) -> Vec<u8> {
    let fair = std::mem::replace(&mut world.weather, weather);
    world.join(B);
    world.run(ms(5_000));
    world.weather = fair;
    world.run(ms(30_000));
    world.apps[B].messages().concat()
}

/// That copy is asked for again before the first answer has come.
fn is_read_from_a_slow_mailbox(count: u8) {
    for (millis, names_no_copy) in (100..2_500).step_by(100).flat_map(|it| [(it, true), (it, false)]) {
        let world = with_one_damaged_copy(count.into(), 1, names_no_copy);
        let weather = Weather { delay: ms(millis), ..world.weather };
        assert_eq!(collect_in(world, weather), Vec::from_iter(1..=count + 1), "{millis} ms each way");
    }
}

#[test]
fn one_damaged_copy_in_a_slow_mailbox_is_not_taken_for_two() {
    is_read_from_a_slow_mailbox(1);
}

#[test]
fn nor_for_all_three() {
    is_read_from_a_slow_mailbox(2);
}

#[test]
fn one_damaged_copy_whose_answers_are_many_seconds_apart_is_not_taken_for_three() {
    [1, 2].into_iter().for_each(is_read_though_answers_are_many_seconds_apart);
}

fn is_read_though_answers_are_many_seconds_apart(count: u8) {
    for seed in 0..100 {
        let mut world = with_one_damaged_copy(count.into(), seed, false);
        let fair = world.weather;
        world.weather = Weather { jitter: ms(20_000), duplication: 0.5, ..fair };
        world.join(B);
        world.run(ms(40_000));
        world.weather = fair;
        world.run(ms(30_000));
        assert_eq!(
            world.apps[B].messages().concat(),
            Vec::from_iter(1..=count + 1),
            "an acknowledged message is delivered: seed {seed}"
        );
    }
}

#[test]
fn one_damaged_copy_that_comes_again_seconds_later_is_not_taken_for_two() {
    for (seed, names_no_copy) in (0..100).flat_map(|it| [(it, true), (it, false)]) {
        let world = with_one_damaged_copy(1, seed, names_no_copy);
        let weather = Weather { jitter: ms(2_000), duplication: 0.5, ..world.weather };
        assert_eq!(collect_in(world, weather), [1, 2], "an acknowledged message is delivered: seed {seed}");
    }
}

#[test]
fn two_damaged_copies_do_not_make_the_former_versions_mail_another_calls() {
    for names_no_copy in [true, false] {
        let mut world = with_one_damaged_copy(1, 1, names_no_copy);
        world.store.damaged.push((1, 1));
        assert_eq!(collect(&mut world).concat(), [1, 2]);
    }
}
