//! What one user can take from the others.

use std::net::SocketAddr;
use std::sync::Arc;

use meshline_turn::{Commons, Rules, Server, password};
use stun_types::message::{BINDING, MessageClass};
use turn_types::message::{CREATE_PERMISSION, REFRESH};
use wire::{RelayId, Span};

use crate::client::{CHANNEL, User};
use crate::world::{LONDON, PARIS, SHARED_SECRET, UNIX_START, World, ip};

fn allocate(world: &mut World, name: &str, server: RelayId, number: u8) -> Result<User, u16> {
    let mut user = User::new(server, number);
    user.username = format!("{}:{name}", UNIX_START + 600);
    user.password = password(SHARED_SECRET, &user.username);
    user.allocate(world, &[]).map(|_| user)
}

/// An RTP packet that is too large to be speech.
fn video() -> [u8; 1_000] {
    let mut packet = [0; 1_000];
    packet[0] = 0x80;
    packet
}

fn peer(port: u16) -> SocketAddr {
    ([203, 0, 113, 1], port).into()
}

#[test]
fn one_user_can_not_reserve_a_link_with_a_packet_to_each_of_many_pairs() {
    let mut world = World::new(30.0, Rules::default());
    let [mut near, far] = [(LONDON, 10), (PARIS, 20)].map(|(server, first)| {
        (first..first + 7).map(|n| allocate(&mut world, "eve", server, n).unwrap()).collect::<Vec<_>>()
    });
    near.iter_mut().for_each(|user| user.permit(&mut world, far[0].relayed).unwrap());
    for _ in 0..3 {
        for user in &mut near {
            for other in &far {
                user.send(&mut world, other.relayed, &video());
                world.run(Span::from_millis(20));
            }
        }
    }

    let [mut a, mut b] = [(LONDON, 1), (PARIS, 2)].map(|(server, n)| User::allocated(&mut world, server, n));
    a.bind(&mut world, CHANNEL, b.relayed).unwrap();
    b.bind(&mut world, CHANNEL, a.relayed).unwrap();
    for burst in [1, 200] {
        for _ in 0..burst {
            a.send_on_channel(&mut world, &video());
            world.run(Span::from_millis(7));
        }
        assert_eq!(b.collect(&mut world).len(), burst);
    }
    assert_eq!(world.host(LONDON).server.counters().calls_refused, 0);
}

#[test]
fn a_users_calls_are_limited_over_all_its_allocations_and_come_back_when_they_end() {
    let mut world = World::new(100.0, Rules { calls_per_user: 2, ..Rules::default() });
    let far = allocate(&mut world, "bob", PARIS, 1).unwrap().relayed;
    let mut users = [2, 3, 4].map(|n| allocate(&mut world, "eve", LONDON, n).unwrap());
    assert_eq!(users.each_mut().map(|user| user.bind(&mut world, CHANNEL, far)), [Ok(()), Ok(()), Err(508)]);
    assert_eq!(User::allocated(&mut world, LONDON, 5).bind(&mut world, CHANNEL, far), Ok(()));

    users[0].refresh(&mut world, 0).unwrap();
    world.run(Span::from_secs(3));
    assert_eq!(users[2].bind(&mut world, CHANNEL, far), Ok(()));
}

#[test]
fn quotas_hold_over_all_the_workers_of_a_server() {
    let rules = Rules { allocations_per_user: 2, allocations: Some(3), ..Rules::default() };
    let (commons, mut world) = (Arc::new(Commons::new(&rules, 1)), World::lone(rules));
    let mut workers = Vec::new();
    let outcomes = [("eve", 1), ("eve", 2), ("eve", 3), ("ada", 4), ("bob", 5)].map(|(name, number)| {
        let (now, host) = (world.now, world.host(LONDON));
        let worker = Server::new(now, UNIX_START, host.settings.clone(), commons.clone(), [number; 32]);
        workers.push(std::mem::replace(&mut host.server, worker));
        allocate(&mut world, name, LONDON, number).err()
    });
    assert_eq!(outcomes, [None, None, Some(486), None, Some(508)]);
}

#[test]
fn an_allocation_ends_after_a_day_however_often_it_is_refreshed() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let is_refreshed = |_: &u32| {
        let granted = user.refresh(&mut world, 3_600);
        world.now += Span::from_secs(1_800);
        granted.is_ok()
    };
    assert!((48..=49).contains(&(0..100).take_while(is_refreshed).count()));
    assert_eq!(world.host(LONDON).server.population().allocations, 0);
}

/// Eve floods from 16 allocations, at 128 Mbit/s in all. Returns her Mbit/s, and how many of Ada's 200 packets left.
fn flood(world: &mut World) -> (usize, usize) {
    let mut users: Vec<_> = (10..26).map(|n| allocate(world, "eve", LONDON, n).unwrap()).collect();
    users.iter_mut().for_each(|user| user.bind(world, CHANNEL, peer(1)).unwrap());
    let mut ada = User::allocated(world, LONDON, 1);
    ada.bind(world, CHANNEL, peer(2)).unwrap();
    for ms in 0..2_000 {
        users.iter().for_each(|user| user.send_on_channel(world, &[0; 972]));
        if ms % 10 == 0 {
            ada.send_on_channel(world, &[0; 972]);
        }
        world.run(Span::from_millis(1));
    }
    let [eve, ada] = [1, 2].map(|port| world.outside.iter().filter(|(_, to, _)| *to == peer(port)).count());
    ((eve * 8).div_ceil(2_000), ada)
}

#[test]
fn a_user_has_one_rate_for_all_its_allocations() {
    assert_eq!(flood(&mut World::lone(Rules::default())), (25, 200), "20 Mbit/s, and half a second's burst");
}

#[test]
fn a_user_that_fills_the_direct_rate_neither_harms_others_nor_locks_them_out() {
    let mut world = World::lone(Rules { direct_mbps: 10.0, ..Rules::default() });
    let (eve_mbps, delivered) = flood(&mut world);
    assert!((10..=13).contains(&eve_mbps), "{eve_mbps} Mbit/s");
    assert_eq!(delivered, 200);
    assert_eq!(allocate(&mut world, "bob", LONDON, 2).map(drop), Ok(()));
}

#[test]
fn a_refusal_is_recorded_once_with_its_user_unless_the_credential_is_forged() {
    use wire::{Trouble, UserId, access::Reason};
    let mut world = World::lone(Rules { allocations_per_user: 1, ..Rules::default() });
    let host = world.host(LONDON);
    Arc::make_mut(&mut host.settings.directory).denied.users.insert(UserId::named("eve"));
    host.server.follow(host.settings.clone());
    let tries = [("ada", 1), ("ada", 2), ("ada", 3), ("eve", 4), ("eve", 5)];
    let codes = tries.map(|(name, number)| allocate(&mut world, name, LONDON, number).err());
    assert_eq!(codes, [None, Some(486), Some(486), Some(401), Some(401)]);
    for (name, secret, number) in [("late", SHARED_SECRET, 6), ("stranger", "a guess", 7)] {
        let mut user = User::new(LONDON, number);
        user.username = format!("{}:{name}", UNIX_START - 600);
        user.password = password(secret, &user.username);
        assert_eq!(user.allocate(&mut world, &[]).err(), Some(401));
    }
    world.run(Span::from_millis(10));
    let expected = [
        ("ada", Trouble::OverQuota),
        ("eve", Trouble::Refused(Reason::Denied)),
        ("late", Trouble::Refused(Reason::Expired)),
    ];
    assert_eq!(world.refusals, expected.map(|(name, trouble)| (Some(UserId::named(name)), trouble)));
}

#[test]
fn a_user_who_is_denied_loses_every_allocation_and_gets_no_other() {
    let mut world = World::lone(Rules::default());
    let mut users =
        [("eve", 1), ("eve", 2), ("bob", 3)].map(|(name, n)| allocate(&mut world, name, LONDON, n).unwrap());
    let host = world.host(LONDON);
    std::sync::Arc::make_mut(&mut host.settings.directory).denied.users.insert(wire::UserId::named("eve"));
    host.server.follow(host.settings.clone());
    world.run(Span::from_millis(10));

    assert_eq!(world.host(LONDON).server.population().allocations, 1);
    assert_eq!(users.each_mut().map(|user| user.refresh(&mut world, 600)), [Err(401), Err(401), Ok(600)]);
    assert_eq!(allocate(&mut world, "eve", LONDON, 4).err(), Some(401));
}

#[test]
fn a_refresh_that_is_read_in_the_same_turn_as_a_denial_revives_nothing() {
    let mut world = World::lone(Rules::default());
    let mut eve = allocate(&mut world, "eve", LONDON, 1).unwrap();
    let host = world.host(LONDON);
    std::sync::Arc::make_mut(&mut host.settings.directory).denied.users.insert(wire::UserId::named("eve"));
    host.server.follow(host.settings.clone());
    assert_eq!(eve.refresh(&mut world, 600), Err(401));
    assert_eq!(world.host(LONDON).server.population().allocations, 0);
}

/// Each worker reads the clock before it takes the lock that they share, so the times under that lock are not in order.
#[test]
fn a_worker_whose_clock_reading_is_a_moment_behind_the_others_does_no_harm() {
    let mut world = World::lone(Rules::default());
    let users = [("ada", 1), ("bob", 2)].map(|(name, number)| {
        let mut user = allocate(&mut world, name, LONDON, number).unwrap();
        user.bind(&mut world, CHANNEL, peer(9)).unwrap();
        user
    });
    let second = wire::Instant((world.now.0 / 1_000_000 + 1) * 1_000_000);
    let (before, host) = (second - Span(1), world.host(LONDON));
    for (user, now) in [(&users[0], before), (&users[1], second), (&users[0], before)] {
        let message = [&CHANNEL.to_be_bytes()[..], &[0, 4], b"data"].concat();
        host.server.handle_client(now, now, user.client, &message, &mut host.wires);
    }
    assert_eq!(host.server.counters().sent_direct, 3);
}

/// Each call that opens sends signals across the link, ahead of media and with no reservation.
#[test]
fn a_user_that_releases_its_calls_can_open_only_so_many_more() {
    let mut world = World::new(100.0, Rules::default());
    let far: Vec<_> = (20..52).map(|n| allocate(&mut world, "bob", PARIS, n).unwrap().relayed).collect();
    let (mut eve, began, mut opened) = (allocate(&mut world, "eve", LONDON, 1).unwrap(), world.now, 0);
    for _ in 0..100 {
        let request = eve.write(MessageClass::Request, CREATE_PERMISSION, &[], &far);
        world.client_sends(eve.client, LONDON, &request);
        far.iter().for_each(|&peer| eve.send(&mut world, peer, b"data"));
        opened += world.host(LONDON).server.population().calls;
        eve.refresh(&mut world, 0).unwrap();
        eve.allocate(&mut world, &[]).unwrap();
    }
    assert!(world.now - began < Span::from_secs(1));
    assert!((256..=272).contains(&opened), "{opened} calls were opened");
    world.run(Span::from_secs(1));
    let [mut a, b] = [(LONDON, 2), (PARIS, 3)].map(|(server, n)| User::allocated(&mut world, server, n));
    assert_eq!([&mut a, &mut eve].map(|it| it.bind(&mut world, CHANNEL, b.relayed)), [Ok(()); 2]);
}

/// A port that is released rests for ten seconds at least.
#[test]
fn a_user_that_releases_its_allocations_can_not_use_up_the_ports() {
    let mut world = World::lone(Rules { ports: (50_000, 50_999), ..Rules::default() });
    let mut eve = allocate(&mut world, "eve", LONDON, 1).unwrap();
    let mut outcomes = Vec::new();
    for _ in 0..2_000 {
        eve.refresh(&mut world, 0).ok();
        outcomes.push(eve.allocate(&mut world, &[]).err());
    }
    for number in 2..50 {
        assert_eq!(allocate(&mut world, "ada", LONDON, number).err(), None, "another user is refused");
    }
    assert!(outcomes.contains(&Some(486)));
    eve.refresh(&mut world, 0).ok();
    world.run(Span::from_secs(1));
    assert_eq!(eve.allocate(&mut world, &[]).err(), None);
}

#[test]
fn a_drained_relay_keeps_its_allocations_and_makes_no_more() {
    let mut world = World::lone(Rules::default());
    User::allocated(&mut world, LONDON, 1);
    for (sites, refusal) in [(vec![LONDON.site], Some(508)), (Vec::new(), None)] {
        let host = world.host(LONDON);
        std::sync::Arc::make_mut(&mut host.settings.directory).drained.sites = sites.into_iter().collect();
        host.server.follow(host.settings.clone());
        assert_eq!(User::new(LONDON, 2).allocate(&mut world, &[]).err(), refusal);
    }
    assert_eq!(world.host(LONDON).server.population().allocations, 2);
}

/// Each request names 64 relayed ports, and costs as much as a hundred packets.
#[test]
fn a_users_requests_are_served_at_a_bounded_rate_which_is_not_another_users() {
    for connection in [None, Some(1)] {
        let mut world = World::lone(Rules::default());
        let mut eve = User::new(LONDON, 1).named(format!("{}:eve", UNIX_START + 600));
        eve.client.connection = connection;
        eve.allocate(&mut world, &[]).unwrap();
        let peers = Vec::from_iter((50_000..50_064).map(|port| SocketAddr::new(ip(PARIS), port)));
        let request = eve.write(MessageClass::Request, CREATE_PERMISSION, &[], &peers);
        for _ in 0..1_000 {
            (0..5).for_each(|_| world.client_sends(eve.client, LONDON, &request));
            world.run(Span::from_millis(1));
        }
        let answers = world.inboxes.remove(&eve.client.address).unwrap();
        let served = answers.iter().filter(|(_, it)| it[1] == 8).count();
        assert!((500..600).contains(&served), "{served} of 5,000 were served");
        assert_eq!(answers.len(), if connection.is_some() { 5_000 } else { served });
        assert_eq!(User::allocated(&mut world, LONDON, 2).permit(&mut world, peers[0]), Ok(()));
    }
}

#[test]
fn so_are_those_without_a_credential_from_its_address_which_do_not_lock_it_out() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    world.now += Span::from_secs(500);
    let request = User::new(LONDON, 1).write(MessageClass::Request, BINDING, &[], &[]);
    (0..5_000).for_each(|_| world.client_sends(user.client, LONDON, &request));
    assert_eq!(world.host(LONDON).server.counters().bindings, 200);
    user.nonce = Some("stale".into());
    let refresh = user.write(MessageClass::Request, REFRESH, &[], &[]);
    assert_eq!((user.exchange(&mut world, &refresh), user.refresh(&mut world, 600)), (Err(438), Ok(600)));
}

#[test]
fn by_default_only_its_ports_limit_a_servers_allocations() {
    let mut world = World::lone(Rules::default());
    for number in 0..4_200_u16 {
        let mut user = User::new(LONDON, 0).named(format!("{}:{number}", UNIX_START + 600));
        user.client.address.set_ip([10, 0, (number >> 8) as u8, number as u8].into());
        assert_eq!(user.allocate(&mut world, &[]).err(), None);
    }
}

#[test]
fn the_reason_for_a_401_is_reported_once_a_minute() {
    use meshline_turn::Complaint::{Expired, Unsigned, Wrong};
    let mut world = World::lone(Rules { signed_names: true, ..Rules::default() });
    let (unsigned, mut wrong) = (User::new(LONDON, 1), User::new(LONDON, 2));
    wrong.password = "wrong".into();
    let mut users = [wrong, User::new(LONDON, 3).named("7:ada".into()), unsigned];
    for (wait_s, expected) in
        [(0, &[Wrong, Expired, Unsigned][..]), (1, &[]), (60, &[Wrong, Expired, Unsigned])]
    {
        world.run(Span::from_secs(wait_s));
        users.iter_mut().for_each(|it| assert_eq!(it.allocate(&mut world, &[]), Err(401)));
        let complaints = std::iter::from_fn(|| world.host(LONDON).server.poll_complaint());
        assert_eq!(Vec::from_iter(complaints.map(|it| it.1)), expected);
    }
}
