//! What any TURN server must do.

use std::net::{Ipv6Addr, SocketAddr};

use meshline_turn::Rules;
use stun_types::AddressFamily;
use stun_types::attribute::XorMappedAddress;
use stun_types::message::{BINDING, Message, MessageClass};
use turn_types::attribute::{
    DontFragment, EvenPort, RequestedAddressFamily, RequestedTransport, ReservationToken,
};
use turn_types::message::ALLOCATE;
use wire::{RelayId, Span};

use crate::client::{CHANNEL, User};
use crate::world::{LONDON, PARIS, UNIX_START, World, ip};

fn address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

fn peer() -> SocketAddr {
    address("203.0.113.9:6000")
}

#[test]
fn a_binding_tells_a_client_its_address() {
    let (mut world, mut user) = (World::lone(Rules::default()), User::new(LONDON, 1));
    let answer = user.ask(&mut world, BINDING, &[], &[]).unwrap();
    let answer = Message::from_bytes(&answer).unwrap();
    assert_eq!(
        answer.attribute::<XorMappedAddress>().unwrap().addr(answer.transaction_id()),
        user.client.address
    );
}

#[test]
fn a_repeated_allocate_gets_the_same_answer_and_a_wrong_one_its_error() {
    let (mut world, mut user) = (World::lone(Rules::default()), User::new(LONDON, 1));
    assert_eq!(user.refresh(&mut world, 600), Err(437));
    assert_eq!(user.ask(&mut world, ALLOCATE, &[], &[]), Err(400));
    assert_eq!(user.allocate(&mut world, &[&RequestedTransport::new(RequestedTransport::TCP)]), Err(442));
    assert_eq!(user.allocate(&mut world, &[&RequestedAddressFamily::new(AddressFamily::IPV6)]), Err(440));
    assert_eq!(user.allocate(&mut world, &[&DontFragment::new()]), Err(420));

    let request = user.write(MessageClass::Request, ALLOCATE, &[&RequestedTransport::new(17)], &[]);
    let answer = user.exchange(&mut world, &request).unwrap();
    assert_eq!(user.exchange(&mut world, &request), Ok(answer));
    assert_eq!(user.allocate(&mut world, &[]), Err(437));
    assert_eq!([1, 9_999, 0].map(|asked| user.refresh(&mut world, asked)), [Ok(600), Ok(3_600), Ok(0)]);
    assert!(world.host(LONDON).wires.open.is_empty());
}

#[test]
fn data_passes_while_there_is_a_permission_and_an_allocation() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let exchange = |world: &mut World, user: &mut User| {
        user.send(world, peer(), b"out");
        user.send_on_channel(world, b"out");
        world.arrive(peer(), user.relayed, b"back".into());
        let heard: Vec<_> = user.collect(world).iter().map(|packet| packet.peer).collect();
        assert!(world.outside.iter().all(|sent| *sent == (user.relayed, peer(), b"out".into())));
        (std::mem::take(&mut world.outside).len(), heard)
    };
    assert_eq!(exchange(&mut world, &mut user), (0, vec![]));
    user.permit(&mut world, SocketAddr::new(peer().ip(), 0)).unwrap();
    assert_eq!(exchange(&mut world, &mut user), (1, vec![Some(peer())]));
    user.bind(&mut world, CHANNEL, peer()).unwrap();
    assert_eq!(exchange(&mut world, &mut user), (2, vec![None]));

    assert_eq!(user.bind(&mut world, CHANNEL + 1, peer()), Err(400));
    assert_eq!(user.bind(&mut world, CHANNEL, address("203.0.113.9:6001")), Err(400));
    assert_eq!(user.bind(&mut world, 0x3FFF, address("203.0.113.9:6001")), Err(400));

    // A live channel keeps its permission, which is all that aiortc and werift renew.
    world.now += Span::from_secs(590);
    assert_eq!(exchange(&mut world, &mut user), (2, vec![None]));
    user.refresh(&mut world, 600).unwrap();
    world.now += Span::from_secs(10);
    assert_eq!(exchange(&mut world, &mut user), (0, vec![]));

    user.permit(&mut world, peer()).unwrap();
    world.now += Span::from_secs(290);
    assert_eq!(exchange(&mut world, &mut user), (1, vec![Some(peer())]));
    world.now += Span::from_secs(10);
    assert_eq!(exchange(&mut world, &mut user), (0, vec![]));
    world.now += Span::from_secs(300);
    world.run(Span::ZERO);
    assert!(world.host(LONDON).wires.open.is_empty());
}

#[test]
fn private_peers_are_forbidden_however_they_are_written() {
    let (allow_peers, deny_peers) =
        (vec!["10.1.0.0/16".parse().unwrap()], vec!["203.0.114.0/24".parse().unwrap()]);
    let mut world = World::lone(Rules { allow_peers, deny_peers, ..Rules::default() });
    let mut user = User::allocated(&mut world, LONDON, 1);
    let forbidden = "0.0.0.0 127.0.0.1 10.0.0.1 172.31.0.1 192.168.1.1 169.254.169.254 100.64.0.1 224.0.0.1 168.63.129.16 \
        255.255.255.255 203.0.114.1 [::] [::1] [fe80::1] [fd00::1] [ff02::1] [::ffff:127.0.0.1] [::ffff:10.1.0.1] \
        [::ffff:203.0.113.9] [::127.0.0.1] [64:ff9b::a00:1] [2002:a00:1::] [2001::1]";
    for peer in forbidden.split_whitespace().map(|ip| address(&format!("{ip}:6000"))) {
        assert_eq!(
            [user.permit(&mut world, peer), user.bind(&mut world, CHANNEL, peer)],
            [Err(403); 2],
            "{peer}"
        );
        user.send(&mut world, peer, b"hello");
    }
    assert_eq!(user.permit(&mut world, address("[2a00::1]:6000")), Err(443));
    assert_eq!(user.permit(&mut world, address("10.1.0.1:6000")), Ok(()));

    // A permission for a relay's address opens its relayed ports alone, and its lanes to WebRTC.
    let lane = SocketAddr::new(ip(PARIS), 7_400);
    user.permit(&mut world, lane).unwrap();
    user.send(&mut world, lane, b"hello");
    assert_eq!(world.host(LONDON).server.counters().sent_direct, 0);
}

#[test]
fn a_lane_is_reached_with_webrtc_alone_and_a_relays_other_ports_get_no_channel() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let [before, lane, after] = [7_399, 7_400, 7_401].map(|port| SocketAddr::new(ip(PARIS), port));
    assert_eq!(
        [before, after, lane].map(|it| user.bind(&mut world, CHANNEL, it)),
        [Err(403), Err(403), Ok(())]
    );
    // A trunk's hellos, with and without a cookie, and its ping. Then a check, DTLS and RTP.
    let sent = [4, 8, 24, 28, 0, 22, 0x80].map(|first| {
        user.send_on_channel(&mut world, &[&[first, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[0; 12]].concat());
        world.host(LONDON).server.counters().sent_direct
    });
    assert_eq!(sent, [0, 0, 0, 0, 1, 2, 3]);
    world.arrive(after, user.relayed, b"from another port".into());
    world.arrive(lane, user.relayed, b"from the edge".into());
    assert_eq!(
        user.collect(&mut world).into_iter().map(|it| it.payload).collect::<Vec<_>>(),
        [b"from the edge"]
    );
}

#[test]
fn an_allocation_at_a_relays_second_address_reaches_peers_of_ipv6_and_the_overlay() {
    let mut world = World::new(100.0, Rules::default());
    let second =
        |relay: RelayId| Ipv6Addr::new(0x2a00, 0, 0, 0, 0, 0, relay.site.0.into(), relay.index.into());
    for host in world.hosts.values_mut() {
        for (&site, relays) in std::sync::Arc::make_mut(&mut host.settings.directory).sites.iter_mut() {
            relays.relays.iter_mut().for_each(|(&index, it)| it.ipv6 = Some(second(RelayId { site, index })));
        }
        host.server.follow(host.settings.clone());
    }
    let [mut a, mut b] = [(LONDON, 1), (PARIS, 2)].map(|(server, number)| {
        let mut user = User::new(server, number);
        user.allocate(&mut world, &[&RequestedAddressFamily::new(AddressFamily::IPV6)]).unwrap();
        assert_eq!(user.relayed.ip(), second(server));
        user
    });
    let outside = address("[2a01::1]:6000");
    assert_eq!([peer(), outside].map(|it| a.permit(&mut world, it)), [Err(443), Ok(())]);
    a.send(&mut world, outside, b"out");
    world.arrive(outside, a.relayed, b"in".into());
    b.bind(&mut world, CHANNEL, a.relayed).unwrap();
    a.permit(&mut world, b.relayed).unwrap();
    b.send_on_channel(&mut world, b"over");
    let heard: Vec<_> = a.collect(&mut world).into_iter().map(|it| (it.peer.unwrap(), it.payload)).collect();
    assert_eq!(heard, [(outside, b"in".into()), (b.relayed, b"over".into())]);
    assert_eq!((world.outside.len(), world.outside[0].1), (1, outside));
}

#[test]
fn a_user_may_come_before_the_expiry_and_has_the_same_quota() {
    let mut world = World::lone(Rules { allocations_per_user: 1, ..Rules::default() });
    let names = [
        format!("ada:{}", UNIX_START - 1),
        format!("ada:{}", UNIX_START + 9),
        format!("{}:ada", UNIX_START + 9),
    ];
    let mut numbers = 1..;
    let codes =
        names.map(|it| User::new(LONDON, numbers.next().unwrap()).named(it).allocate(&mut world, &[]).err());
    assert_eq!(codes, [Some(401), None, Some(486)]);
}

#[test]
fn a_name_for_the_fleet_only_reaches_its_allocations_and_allowed_peers_alone() {
    let allow_peers = vec!["203.0.114.0/24".parse().unwrap()];
    let mut world = World::lone(Rules { allow_peers, ..Rules::default() });
    let user = User::new(LONDON, 1);
    let mut user = user.clone().named(user.username.replace(':', "f:"));
    user.allocate(&mut world, &[]).unwrap();
    assert_eq!([user.permit(&mut world, peer()), user.bind(&mut world, CHANNEL, peer())], [Err(403); 2]);
    user.send(&mut world, peer(), b"hello");
    world.arrive(peer(), user.relayed, b"hello".into());
    assert_eq!((user.collect(&mut world).len(), world.outside.len()), (0, 0));

    let others = [SocketAddr::new(ip(PARIS), 0), address("203.0.114.1:6000")];
    assert_eq!(others.map(|it| user.permit(&mut world, it)), [Ok(()); 2]);
    assert_eq!(User::allocated(&mut world, LONDON, 2).permit(&mut world, peer()), Ok(()));
}

#[test]
fn a_relays_private_address_is_not_reached_though_it_is_in_a_public_range() {
    let (mut world, lane) = (World::lone(Rules::default()), address("93.184.0.9:7400"));
    let host = world.host(LONDON);
    let sites = &mut std::sync::Arc::make_mut(&mut host.settings.directory).sites;
    sites.values_mut().flat_map(|site| site.relays.values_mut()).for_each(|it| it.private = Some(lane.ip()));
    host.server.follow(host.settings.clone());
    let mut user = User::allocated(&mut world, LONDON, 1);
    user.permit(&mut world, lane).unwrap();
    user.send(&mut world, lane, b"hello");
    assert_eq!(world.host(LONDON).server.counters().sent_direct, 0);
}

#[test]
fn each_limit_gives_its_standard_error() {
    let mut world = World::lone(Rules { allocations: Some(3), allocations_per_user: 2, ..Rules::default() });
    let mut first = User::allocated(&mut world, LONDON, 1);
    User::allocated(&mut world, LONDON, 2);
    assert_eq!(User::new(LONDON, 3).allocate(&mut world, &[]), Err(486));
    first.refresh(&mut world, 0).unwrap();
    let mut third = User::allocated(&mut world, LONDON, 3);

    let outcomes: Vec<_> =
        (0..65).map(|n| third.permit(&mut world, address(&format!("203.0.113.{n}:1")))).collect();
    assert_eq!(outcomes[63..], [Ok(()), Err(508)]);

    let host = world.host(LONDON);
    (host.settings.rules.allocations, host.settings.rules.allocations_per_user) = (Some(2), 3);
    host.server.follow(host.settings.clone());
    assert_eq!(first.allocate(&mut world, &[]), Err(508));
}

#[test]
fn direct_traffic_is_held_to_its_rate_and_newcomers_are_refused_at_the_limit() {
    let mut world = World::lone(Rules { direct_mbps: 1.0, ..Rules::default() });
    let mut user = User::allocated(&mut world, LONDON, 1);
    user.permit(&mut world, peer()).unwrap();
    for _ in 0..2_000 {
        user.send(&mut world, peer(), &[0; 972]);
        world.run(Span::from_millis(1));
    }
    assert!((310..=315).contains(&world.outside.len()), "two seconds' worth, and half a second's burst");
    assert_eq!(User::new(LONDON, 2).allocate(&mut world, &[]), Err(508));
}

#[test]
fn the_port_above_an_even_one_is_kept_for_a_while_and_given_once() {
    let mut world = World::lone(Rules::default());
    let [(first, token), (_, unused)] = [1, 2].map(|number| {
        let mut user = User::new(LONDON, number);
        let answer = user.allocate(&mut world, &[&EvenPort::new(true)]).unwrap();
        (user.relayed.port(), Message::from_bytes(&answer).unwrap().attribute::<ReservationToken>().unwrap())
    });
    let mut rtcp = User::new(LONDON, 3);
    assert_eq!(rtcp.allocate(&mut world, &[&ReservationToken::new(token.token() ^ 1 << 40)]), Err(508));
    rtcp.allocate(&mut world, &[&token]).unwrap();
    assert_eq!((first % 2, rtcp.relayed.port()), (0, first + 1));
    assert_eq!(User::new(LONDON, 4).allocate(&mut world, &[&token]), Err(508));

    world.run(Span::from_secs(30));
    assert_eq!(world.host(LONDON).wires.open.len(), 3);
    assert_eq!(User::new(LONDON, 4).allocate(&mut world, &[&unused]), Err(508));
}

/// Chromium names none.
#[test]
fn a_request_that_names_no_family_gets_the_relays_own() {
    let mut world = World::lone(Rules::default());
    let host = world.host(LONDON);
    let site = std::sync::Arc::make_mut(&mut host.settings.directory).sites.get_mut(&LONDON.site).unwrap();
    site.relays.get_mut(&0).unwrap().address = "[2001:db8::1]:7400".parse().unwrap();
    host.server.follow(host.settings.clone());
    assert!(User::allocated(&mut world, LONDON, 1).relayed.is_ipv6());
    let ipv4 = RequestedAddressFamily::new(AddressFamily::IPV4);
    assert_eq!(User::new(LONDON, 2).allocate(&mut world, &[&ipv4]), Err(440));
}

#[test]
fn a_second_address_is_declined_by_name() {
    let mut world = World::lone(Rules::default());
    let also_ipv6 = turn_types::attribute::AdditionalAddressFamily::new(AddressFamily::IPV6);
    let answer = User::new(LONDON, 1).allocate(&mut world, &[&also_ipv6]).unwrap();
    let answer = stun_types::message::Message::from_bytes(&answer).unwrap();
    let declined = answer.attribute::<turn_types::attribute::AddressErrorCode>().unwrap();
    assert_eq!((declined.family(), declined.error().code()), (AddressFamily::IPV6, 440));
}

/// werift ignores an unsigned answer to a signed request.
#[test]
fn a_stale_nonce_is_reported_with_a_signature_but_only_to_the_allocations_owner() {
    let mut world = World::lone(Rules::default());
    let owner = User::allocated(&mut world, LONDON, 1);
    let is_signed = [&owner.password, "a guess"].map(|password| {
        let mut user = owner.clone();
        (user.nonce, user.password) = (Some("stale".into()), password.into());
        let request =
            user.write(stun_types::message::MessageClass::Request, turn_types::message::REFRESH, &[], &[]);
        user.password.clone_from(&owner.password);
        assert_eq!(user.exchange(&mut world, &request), Err(438));
        user.is_challenge_signed
    });
    assert_eq!(is_signed, [true, false]);
}

/// werift repeats a request with its old signature and fingerprint, and holds its media until that is answered.
#[test]
fn a_spoilt_retry_after_a_stale_nonce_is_refused_at_once_and_changes_nothing() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let release = |user: &mut User| {
        let lifetime = turn_types::attribute::Lifetime::new(0);
        user.write(MessageClass::Request, turn_types::message::REFRESH, &[&lifetime], &[])
    };
    let spoilt = |user: &mut User| {
        let mut request = [&release(user)[..], &[0x80, 0x28, 0, 4, 1, 2, 3, 4]].concat();
        let length = request.len() as u16 - 20;
        request[2..4].copy_from_slice(&length.to_be_bytes());
        request
    };
    let is_ignored = |user: &mut User, world: &mut World| {
        world.client_sends(user.client, LONDON, &spoilt(user));
        user.collect(world).is_empty()
    };
    assert!(is_ignored(&mut user, &mut world));
    user.nonce = Some("stale".into());
    let request = release(&mut user);
    assert_eq!(user.exchange(&mut world, &request), Err(438));
    let request = spoilt(&mut user);
    assert_eq!(user.exchange(&mut world, &request), Err(400));
    assert!(is_ignored(&mut user, &mut world));
    assert_eq!(user.refresh(&mut world, 600), Ok(600));
}

/// werift renews both every 500 s, and would not repeat a Refresh before its allocation had expired.
#[test]
fn a_client_that_renews_its_channel_never_has_a_refresh_challenged() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let mut nonces = std::collections::BTreeSet::new();
    for _ in 0..30 {
        let nonce = user.nonce.clone();
        assert_eq!((user.refresh(&mut world, 600), &user.nonce), (Ok(600), &nonce));
        assert_eq!(user.bind(&mut world, CHANNEL, peer()), Ok(()));
        nonces.insert(nonce);
        world.now += Span::from_secs(500);
    }
    assert!(nonces.len() > 4, "a nonce lasts under an hour: {nonces:?}");
}
