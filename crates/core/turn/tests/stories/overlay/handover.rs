//! Allocations on a floating address, and their move to its heir. The lease and the copying are played by the world.

use std::collections::BTreeMap;
use std::sync::Arc;

use floating::{Key, Lease, Record, Term};
use meshline_turn::{Commons, Rules, Server};
use stun_types::message::MessageClass;
use turn_types::attribute::{Lifetime, RequestedTransport};
use turn_types::message::{ALLOCATE, REFRESH};
use wire::{Instant, RelayId, Span, UserId};

mod ports;
mod twins;

use super::{AUDIO, Conversation, VIDEO, calls, cameras};
use crate::client::{CHANNEL, User};
use crate::world::{LONDON, NEW_YORK, UNIX_START, World, floating_address};

pub const HEIR: RelayId = RelayId { index: 1, ..LONDON };

const fn ms(millis: u64) -> Span {
    Span::from_millis(millis)
}

/// What the world knows of one relay's term.
pub struct Tenure {
    /// Its end moves on with time, from when it begins.
    pub lease: Lease,
    pub records: BTreeMap<Key, Record>,
    /// The last write, and whether the heir acknowledges it.
    pub mark: u64,
    pub is_saving: bool,
    /// It has no lease until then, though the address has not left.
    pub lapsed_until: Instant,
}

impl Tenure {
    pub fn attend(&mut self, now: Instant, server: &mut Server) {
        while let Some(write) = server.poll_write() {
            let record =
                write.record.map(|it| Record { key: write.key, written: now, moves: 1, bytes: it.into() });
            match record {
                Some(record) => self.records.insert(write.key, record),
                None => self.records.remove(&write.key),
            };
            self.mark = write.mark;
        }
        if self.is_saving {
            server.handle_saved(self.mark);
        }
        let until =
            if now >= self.lease.from.max(self.lapsed_until) { now + floating::LEASE } else { Instant(0) };
        server.set_lease(Lease { until, ..self.lease });
    }
}

/// Has `relay` serve the floating address of its site's first relay, in place of its own.
fn begin_term(world: &mut World, relay: RelayId, records: BTreeMap<Key, Record>) {
    begin_term_as(world, relay, records, (0, 1));
}

/// The same, as one worker of several. The others have yet to begin.
fn begin_term_as(world: &mut World, relay: RelayId, records: BTreeMap<Key, Record>, place: (u8, u8)) {
    let (now, number) = (world.now, world.now.0);
    let host = world.host(relay);
    let (settings, commons) = (host.settings.clone(), Commons::new(&host.settings.rules, 1));
    let floating = floating_address(RelayId { index: 0, ..relay }).into();
    host.server = Server::new(now, UNIX_START, settings, commons.into(), [number as u8; 32]);
    host.server.begin_term(
        now,
        &Term { floating, number, is_failover: true, records: records.values().cloned().collect() },
        place,
    );
    let heir = Some(RelayId { index: 1 - relay.index, ..relay });
    let lease = Lease { term: number, from: now + floating::LEASE, until: now, heir, trusts_floors: true };
    host.tenure = Some(Tenure { lease, records, mark: 0, is_saving: true, lapsed_until: Instant(0) });
}

pub fn floating_world(rules: Rules) -> World {
    let mut world = World::with_floating_addresses(rules);
    [LONDON, NEW_YORK].into_iter().for_each(|relay| begin_term(&mut world, relay, BTreeMap::new()));
    world.run(ms(50));
    world
}

fn records(world: &mut World, relay: RelayId) -> BTreeMap<Key, Record> {
    world.host(relay).tenure.as_ref().unwrap().records.clone()
}

fn recorded_allocations(world: &mut World, relay: RelayId) -> usize {
    records(world, relay).keys().filter(|it| matches!(it, Key::Allocation(_))).count()
}

/// London's first relay dies, and its heir notices a lease later.
fn crash(world: &mut World, call: &mut Conversation) {
    let records = records(world, LONDON);
    world.hosts.remove(&LONDON);
    world.run(floating::LEASE);
    begin_term(world, HEIR, records);
    call.parties.iter_mut().filter(|it| it.server == LONDON).for_each(|it| it.server = HEIR);
}

/// London's first relay hands its address over, as in an upgrade.
pub fn hand_over(world: &mut World) {
    let records = records(world, LONDON);
    begin_term(world, HEIR, records);
    let (now, host) = (world.now, world.host(LONDON));
    host.server.end_term(now, &mut host.wires);
}

#[test]
fn a_call_outlives_its_server_with_its_video_and_its_reservation() {
    for (far, gap_ms) in [(NEW_YORK, 180), (LONDON, 110)] {
        let mut world = floating_world(Rules::default());
        let mut call = Conversation::open(&mut world, [LONDON, far], 1).unwrap();
        assert_eq!(call.parties[0].relayed.ip(), floating_address(LONDON));
        call.talk(&mut world, &[AUDIO, VIDEO], 3);
        crash(&mut world, &mut call);
        call.talk(&mut world, &[AUDIO, VIDEO], 3);
        assert_eq!((calls(&world), cameras(&world)), (1, 2));
        let [audio, video] = call.fates(&mut world, [AUDIO, VIDEO]);
        assert!(audio.longest_gap_ms < gap_ms && video.longest_gap_ms < gap_ms && audio.lost <= 5);
        assert_eq!(world.host(HEIR).server.counters().calls_admitted, 0, "it was admitted again");
    }
}

#[test]
fn a_call_outlives_its_server_long_after_its_first_ticket_and_goes_on_being_refreshed() {
    let mut world = floating_world(Rules::default());
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    for _ in 0..310 {
        call.say(&mut world, AUDIO);
        world.run(ms(1_000));
    }
    crash(&mut world, &mut call);
    world.run(ms(1_000));
    call.parties.iter().for_each(|it| drop(it.collect(&mut world)));
    call.sent.clear();
    call.talk(&mut world, &[AUDIO], 1);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);
    assert_eq!(world.host(HEIR).relay.status(Instant(0)).counters.bad_tickets, 0);
    let [near, far] = &mut call.parties;
    assert_eq!(
        (near.refresh(&mut world, 600), near.bind(&mut world, CHANNEL, far.relayed)),
        (Ok(600), Ok(()))
    );
}

#[test]
fn a_move_does_not_put_off_the_end_of_an_idle_call_and_is_recorded_as_a_failure() {
    let mut world = floating_world(Rules::default());
    let mut call = Conversation::open(&mut world, [LONDON, LONDON], 1).unwrap();
    call.talk(&mut world, &[AUDIO], 1);
    world.run(ms(40_000));
    let records = records(&mut world, LONDON);
    world.host(LONDON).tenure.as_mut().unwrap().lease.from = Instant::NEVER;
    begin_term(&mut world, HEIR, records);
    let ends = [19_000, 2_000].map(|millis| {
        world.run(ms(millis));
        world.host(HEIR).server.population().calls
    });
    assert_eq!(ends, [2, 0]);
    let at_heir = world.stretches.iter().filter(|it| it.epoch.moves == 1);
    assert_eq!(Vec::from_iter(at_heir.map(|it| it.cause)), [relay::Cause::EdgeFailed; 2]);
}

#[test]
fn nor_does_a_move_every_two_seconds() {
    let mut world = floating_world(Rules::default());
    let mut call = Conversation::open(&mut world, [LONDON, LONDON], 1).unwrap();
    call.talk(&mut world, &[AUDIO], 1);
    for [holder, heir] in [[LONDON, HEIR], [HEIR, LONDON]].repeat(17) {
        let records = records(&mut world, holder);
        let (now, host) = (world.now, world.host(holder));
        host.server.end_term(now, &mut host.wires);
        world.run(ms(1));
        begin_term(&mut world, heir, records);
        world.run(ms(2_000));
    }
    assert_eq!(world.host(LONDON).server.population().calls, 0);
}

#[test]
fn a_drained_holder_gives_its_call_up_without_ending_it() {
    let mut world = floating_world(Rules::default());
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    call.talk(&mut world, &[AUDIO], 2);
    hand_over(&mut world);
    call.parties[0].server = HEIR;
    assert!(world.host(LONDON).wires.open.is_empty());
    call.talk(&mut world, &[AUDIO], 12);
    assert_eq!(calls(&world), 1);
    let [fate] = call.fates(&mut world, [AUDIO]);
    assert!(fate.longest_gap_ms <= 80 && fate.lossy_for_ms < 2_100);
}

#[test]
fn a_request_is_answered_only_once_the_heir_has_it_and_never_without_the_lease() {
    let mut world = floating_world(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let mut is_answered_until = |world: &mut World, change: &dyn Fn(&mut Tenure, bool)| {
        change(world.host(LONDON).tenure.as_mut().unwrap(), false);
        world.run(ms(1));
        let request = user.write(MessageClass::Request, REFRESH, &[], &[]);
        world.client_sends(user.client, LONDON, &request);
        [true, true].map(|is_mended| {
            world.run(ms(100));
            change(world.host(LONDON).tenure.as_mut().unwrap(), is_mended);
            world.inboxes.remove(&user.client.address).is_some_and(|it| !it.is_empty())
        })
    };
    assert_eq!(is_answered_until(&mut world, &|it, is_mended| it.is_saving = is_mended), [false, true]);
    let lease =
        |it: &mut Tenure, is_mended| it.lease.from = if is_mended { Instant(0) } else { Instant::NEVER };
    assert_eq!(is_answered_until(&mut world, &lease), [false, true]);
}

#[test]
fn packets_that_come_while_the_lease_has_run_out_are_sent_when_it_is_back() {
    let mut world = floating_world(Rules::default());
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    call.talk(&mut world, &[AUDIO, VIDEO], 2);
    world.host(LONDON).tenure.as_mut().unwrap().lapsed_until = world.now + ms(120);
    call.talk(&mut world, &[AUDIO, VIDEO], 1);
    let [audio, video] = call.fates(&mut world, [AUDIO, VIDEO]);
    assert!((audio.lost, video.lost) == (0, 0) && audio.longest_gap_ms >= 100);
}

/// The client repeats its request. RFC 8656 has it take this answer for success.
#[test]
fn a_deletion_whose_answer_dies_with_the_holder_is_answered_with_437_by_the_heir() {
    let mut world = floating_world(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    world.host(LONDON).tenure.as_mut().unwrap().is_saving = false;
    let request = user.write(MessageClass::Request, REFRESH, &[&Lifetime::new(0)], &[]);
    world.client_sends(user.client, LONDON, &request);
    assert_eq!(user.collect(&mut world), []);
    let records = records(&mut world, LONDON);
    world.hosts.remove(&LONDON);
    begin_term(&mut world, HEIR, records);
    world.run(ms(50));
    user.server = HEIR;
    assert_eq!((user.exchange(&mut world, &request), user.refresh(&mut world, 0)), (Err(437), Err(437)));
}

/// werift can't repeat a Refresh.
#[test]
fn the_heir_takes_the_former_holders_nonce_for_a_refresh() {
    let mut world = floating_world(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    hand_over(&mut world);
    world.run(ms(50));
    user.server = HEIR;
    let request = user.write(MessageClass::Request, REFRESH, &[], &[]);
    assert_eq!(user.exchange(&mut world, &request).err(), None);
}

/// pion repeats no Allocate that is answered with 438.
#[test]
fn the_heir_takes_the_former_holders_nonce_for_an_allocation_from_the_same_address_and_the_call_goes_on() {
    let mut world = floating_world(Rules::default());
    let (mut user, udp) = (User::new(LONDON, 1), RequestedTransport::new(RequestedTransport::UDP));
    let allocate = |world: &mut World, user: &mut User| {
        let request = user.write(MessageClass::Request, ALLOCATE, &[&udp], &[]);
        user.exchange(world, &request).map(drop)
    };
    assert_eq!(allocate(&mut world, &mut user), Err(401));
    world.hosts.remove(&LONDON);
    begin_term(&mut world, HEIR, BTreeMap::new());
    world.run(ms(50));
    user.server = HEIR;
    let mut stranger = User::new(HEIR, 3);
    stranger.nonce.clone_from(&user.nonce);
    assert_eq!(allocate(&mut world, &mut stranger), Err(438));
    let nonce = user.nonce.clone();
    user.allocate(&mut world, &[]).unwrap();
    assert_eq!(user.nonce, nonce, "it was challenged again");

    let mut call =
        Conversation { parties: [user, User::allocated(&mut world, NEW_YORK, 2)], sent: Vec::new() };
    let [near, far] = &mut call.parties;
    near.permit(&mut world, far.relayed).unwrap();
    assert_eq!(
        (far.bind(&mut world, CHANNEL, near.relayed), near.bind(&mut world, CHANNEL, far.relayed)),
        (Ok(()), Ok(()))
    );
    call.talk(&mut world, &[AUDIO], 1);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);
}

#[test]
fn a_flood_of_requests_is_copied_at_a_bounded_rate_and_its_client_is_served_afterwards() {
    let mut world = floating_world(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let request = user.write(MessageClass::Request, REFRESH, &[], &[]);
    (0..10_000).for_each(|_| world.client_sends(user.client, LONDON, &request));
    world.run(ms(100));
    let tenure = world.host(LONDON).tenure.as_ref().unwrap();
    let bytes = tenure.mark as usize * tenure.records.values().next().unwrap().bytes.len();
    assert!((250_000..260_000).contains(&bytes), "{bytes} bytes");
    assert_eq!(user.refresh(&mut world, 600), Ok(600));
}

#[test]
fn an_allocation_with_thirty_calls_has_all_its_requests_answered() {
    let mut world = floating_world(Rules::default());
    let mut hub = User::allocated(&mut world, LONDON, 1);
    let peers = Vec::from_iter((2..32).map(|it| User::allocated(&mut world, NEW_YORK, it).relayed));
    for _ in 0..4 {
        for (channel, &peer) in (CHANNEL..).zip(&peers) {
            assert_eq!(hub.bind(&mut world, channel, peer), Ok(()));
        }
    }
    assert_eq!(calls(&world), 30);
}

#[test]
fn the_heir_carries_on_no_allocation_that_was_released_has_expired_or_is_denied() {
    let mut world = floating_world(Rules::default());
    let named = |number, name| User::new(LONDON, number).named(format!("{}:{name}", UNIX_START + 600));
    let mut users = [named(1, "ada"), named(2, "bob"), named(3, "eve"), named(4, "ian")];
    users.iter_mut().for_each(|it| drop(it.allocate(&mut world, &[]).unwrap()));
    [0, 1, 2].into_iter().for_each(|it| assert_eq!(users[it].refresh(&mut world, 3_600), Ok(3_600)));
    assert_eq!(users[1].refresh(&mut world, 0), Ok(0));
    let mut records = records(&mut world, LONDON);
    records.values_mut().for_each(|it| it.written = it.written - Span::from_secs(601));

    // The secret that made their passwords has gone too, which ends no allocation.
    let settings = &mut world.host(HEIR).settings;
    Arc::make_mut(&mut settings.directory).denied.users.insert(UserId::named("eve"));
    settings.shared_secrets = vec!["another".into()];
    begin_term(&mut world, HEIR, records);
    world.run(ms(50));
    users.iter_mut().for_each(|it| it.server = HEIR);
    let refreshed = users.map(|mut it| it.refresh(&mut world, 600).is_ok());
    assert_eq!(refreshed, [true, false, false, false]);
    assert_eq!((recorded_allocations(&mut world, HEIR), world.host(HEIR).wires.open.len()), (1, 1));
}

#[test]
fn a_pair_that_is_named_before_a_move_is_called_after_it() {
    let mut world = floating_world(Rules::default());
    let parties =
        [(LONDON, 1), (NEW_YORK, 2)].map(|(server, number)| User::allocated(&mut world, server, number));
    let mut call = Conversation { parties, sent: Vec::new() };
    crash(&mut world, &mut call);
    world.run(ms(50));
    let [near, far] = &mut call.parties;
    assert_eq!(
        (far.bind(&mut world, CHANNEL, near.relayed), near.bind(&mut world, CHANNEL, far.relayed)),
        (Ok(()), Ok(()))
    );
    call.talk(&mut world, &[AUDIO], 1);
    assert_eq!(call.fates(&mut world, [AUDIO])[0].lost, 0);
}

#[test]
fn a_holder_with_no_lease_ends_no_call_that_may_have_moved() {
    let mut world = floating_world(Rules::default());
    let mut call = Conversation::open(&mut world, [LONDON, NEW_YORK], 1).unwrap();
    call.talk(&mut world, &[AUDIO], 1);
    let records = records(&mut world, LONDON);
    world.host(LONDON).tenure.as_mut().unwrap().lease.from = Instant::NEVER;
    begin_term(&mut world, HEIR, records);
    call.parties[0].server = HEIR;
    for _ in 0..700 {
        call.say(&mut world, AUDIO);
        world.run(ms(100));
    }
    assert!(call.fates(&mut world, [AUDIO])[0].lossy_for_ms < 1_200);
}

proptest::proptest! {
    #[test]
    fn a_record_that_is_malformed_is_deleted(bytes: Vec<u8>) {
        let mut world = World::lone(Rules::default());
        let (key, bytes) = (Key::Allocation(50_000), [&[1][..], &bytes].concat().into());
        begin_term(&mut world, LONDON, [(key, Record { key, written: Instant(0), moves: 1, bytes })].into());
        world.run(ms(1));
        assert_eq!(recorded_allocations(&mut world, LONDON), 0);
    }
}
