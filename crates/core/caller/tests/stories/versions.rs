//! The other party has the library's former version, of `84367a9`. These stories write what that does.

use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use meshline_caller::Event;
use serde::Serialize;
use wire::{Kind, Party, Secret};

use crate::world::{A, B, World, ms};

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

#[derive(Default, Serialize)]
struct Cursor {
    stream: u32,
    number: u64,
    seq: u64,
    mark: u32,
    closed: bool,
}

/// One without a receipt.
#[derive(Default, Serialize)]
struct Note {
    echo: Option<u64>,
    wants_echo: bool,
    delivered: Cursor,
    holds: (u64, u64),
    receipt: Option<()>,
    fragments: Vec<Fragment>,
    base: Option<u64>,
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
    let secret = secret(world, &[&b"mail"[..], &[party as u8]].concat());
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &secret.0).unwrap());
    let (at, mut body) = (base + fragment.number, wire::encode(&(STREAM, fragment)));
    key.seal_in_place_append_tag(nonce(at), Aad::empty(), &mut body).unwrap();
    world.store.fragments[party].insert(at, body);
}

fn message(number: u64) -> Fragment {
    Fragment { number, seq: number, mark: 7, role: Role::Completes, text: vec![number as u8] }
}

/// Party B greets party A, which has an edge.
fn greet(world: &mut World) {
    let (salt, head) = (5_u64.to_be_bytes(), 1_u32 << 31);
    let secret = secret(world, &[&b"life\x01"[..], &salt].concat());
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &secret.0[..16]).unwrap());
    let delivered = Cursor { stream: STREAM, ..Cursor::default() };
    let mut note = wire::encode(&Note { wants_echo: true, delivered, holds: (1, 0), ..Note::default() });
    let nonce = nonce((Kind::Control as u64) << 32 | u64::from(head));
    key.seal_in_place_append_tag(nonce, Aad::from([0; 8]), &mut note).unwrap();
    world.inject(Party::A, [&[Kind::Control as u8][..], &head.to_be_bytes(), &salt, &note].concat());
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
#[should_panic(expected = "an acknowledged message is delivered")]
fn known_issue_it_is_passed_over_if_its_upgraded_sender_is_heard_before_the_mailbox() {
    assert_eq!(collect(&mut upgraded_sender()).len(), 4, "an acknowledged message is delivered");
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

#[test]
fn the_mailbox_acknowledges_nothing_for_a_party_whose_notes_can_not_be_read() {
    let mut world = World::new(1, true, 1);
    world.join(A);
    world.run(ms(1_000));
    greet(&mut world);
    world.run(ms(200));
    world.send(A, b"hello");
    world.run(ms(10_000));
    assert_eq!(world.apps[A].acked(), 0);

    // It is upgraded, and goes away again.
    world.join(B);
    world.run(ms(5_000));
    world.apps[B].caller = None;
    world.send(A, b"again");
    world.run(ms(10_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages().len()), (2, 1));
}

/// Party A rings with a token that has `since`. Party B comes with the former version, and hangs up.
fn rung_before_an_upgrade() -> World {
    let mut world = World::new(1, true, 1);
    world.join(A);
    world.send(A, b"ring");
    world.run(ms(5_000));
    greet(&mut world);
    store(&mut world, B, 0, Fragment { seq: 0, role: Role::Goodbye, text: Vec::new(), ..message(1) });
    world.run(ms(5_000));
    world
}

#[test]
fn what_the_former_version_could_not_read_waits_for_an_upgrade() {
    let mut world = rung_before_an_upgrade();
    world.join(B);
    world.run(ms(5_000));
    assert_eq!(world.apps[B].messages(), [b"ring"]);
}

#[test]
#[should_panic(expected = "only what can be read is acknowledged")]
fn known_issue_a_token_with_since_acknowledges_mail_for_a_party_that_comes_with_the_former_version() {
    assert_eq!(rung_before_an_upgrade().apps[A].acked(), 0, "only what can be read is acknowledged");
}

/// The former version left no trace of what it had handed over, and its state file is refused.
#[test]
#[should_panic(expected = "at most one message comes again")]
fn known_issue_a_receiver_that_is_upgraded_is_handed_the_former_versions_mail_again() {
    let mut world = World::new(1, true, 1);
    (1..=3).for_each(|number| store(&mut world, A, 0, message(number)));
    // Party B had these before its upgrade, and answered.
    store(&mut world, B, 0, message(1));
    assert!(collect(&mut world).len() <= 1, "at most one message comes again");
}

#[test]
#[should_panic(expected = "an acknowledged message is delivered")]
fn known_issue_mail_that_a_former_sender_left_after_a_restart_is_not_delivered() {
    let mut world = World::new(1, true, 1);
    store(&mut world, A, 0, message(1));
    store(&mut world, A, SECOND_BASE + 1, Fragment { mark: 8, ..message(1) });
    assert_eq!(collect(&mut world).len(), 2, "an acknowledged message is delivered");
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
