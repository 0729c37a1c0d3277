//! Credentials, and what strangers can make a server do.

use std::net::SocketAddr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use caller::Caller;
use meshline_turn::{Client, Rules, Terms, password, renew};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use stun_types::attribute::{AttributeType, AttributeWrite, RawAttribute};
use stun_types::message::{BINDING, MessageClass, Method};
use turn_types::message::ALLOCATE;
use wire::{Claims, Identity, Invitation, Issuer, Outbox, Secret, Span, VideoRate};

use crate::client::User;
use crate::world::{APP_KEY, FLEET_SECRET, LONDON, SHARED_SECRET, UNIX_START, World};

#[test]
fn the_password_is_the_one_that_other_tools_make() {
    // printf 1800000000:ada | openssl dgst -binary -sha1 -hmac secret | base64
    assert_eq!(password("secret", "1800000000:ada"), "4wtHCF5ULQJy4kJcUFBQm8T2hcs=");
}

#[test]
fn only_a_true_and_current_credential_allocates() {
    let mut world = World::lone(Rules::default());
    let mut number = 0;
    let mut outcome = |username: String, secret| {
        number += 1;
        let mut user = User::new(LONDON, number);
        (user.password, user.username) = (password(secret, &username), username);
        user.allocate(&mut world, &[]).map(drop)
    };
    assert_eq!(outcome(format!("{}:ada", UNIX_START + 5), SHARED_SECRET), Ok(()));
    assert_eq!(outcome(format!("{}", UNIX_START + 5), SHARED_SECRET), Ok(()));
    assert_eq!(outcome(format!("{}:ada", UNIX_START + 5), "a guess"), Err(401));
    assert_eq!(outcome(format!("{}:ada", UNIX_START - 1), SHARED_SECRET), Err(401));
    assert_eq!(outcome("ada".into(), SHARED_SECRET), Err(401));
}

#[test]
fn a_signed_name_that_a_relay_has_renewed_allocates_until_then_and_for_a_day_at_most() {
    let (mut world, issuer) = (World::lone(Rules::default()), Identity::new(&Secret([1; 32])));
    let host = world.host(LONDON);
    std::sync::Arc::make_mut(&mut host.settings.directory).issuers = vec![issuer.signing_key()];
    host.settings.rules.signed_names = true;
    host.server.follow(host.settings.clone());
    let mut number = 0;
    let mut outcome = |expired_s: u64, until, is_password_renewed: bool| {
        let terms = Terms::until(UNIX_START - expired_s);
        let signature = issuer.sign(format!("meshline turn {terms}:ada").as_bytes());
        let name = format!("{terms}.{}:ada", BASE64_URL_SAFE_NO_PAD.encode(signature));
        number += 1;
        let mut user = User::new(LONDON, number);
        user.username = renew(&name, ("ada", terms), until).unwrap();
        user.password = password(SHARED_SECRET, if is_password_renewed { &user.username } else { &name });
        user.allocate(&mut world, &[]).map(drop)
    };
    assert_eq!(outcome(600, UNIX_START + 60, true), Ok(()));
    assert_eq!(outcome(600, UNIX_START + 60, false), Err(401));
    assert_eq!(outcome(600, UNIX_START - 1, true), Err(401));
    assert_eq!(outcome(86_401, UNIX_START + 60, true), Err(401));
}

#[test]
fn a_signature_that_was_found_good_vouches_for_no_other_name_and_goes_with_its_issuer() {
    let (mut world, issuer) = (World::lone(Rules::default()), Identity::new(&Secret([1; 32])));
    let expiry = UNIX_START + 600;
    let signature =
        BASE64_URL_SAFE_NO_PAD.encode(issuer.sign(format!("meshline turn {expiry}:ada").as_bytes()));
    let steps = [(1, expiry, true), (2, expiry, true), (3, expiry + 1, true), (4, expiry, false)];
    let outcomes = steps.map(|(number, expiry, is_listed)| {
        let host = world.host(LONDON);
        let issuers = is_listed.then(|| issuer.signing_key()).into_iter().collect();
        std::sync::Arc::make_mut(&mut host.settings.directory).issuers = issuers;
        host.settings.rules.signed_names = true;
        host.server.follow(host.settings.clone());
        User::new(LONDON, number)
            .named(format!("{expiry}.{signature}:ada"))
            .allocate(&mut world, &[])
            .map(drop)
    });
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(401), Err(401)]);
}

#[test]
fn a_request_that_was_overheard_is_no_good_from_another_address() {
    let mut world = World::lone(Rules::default());
    let mut thief = User::allocated(&mut world, LONDON, 1);
    thief.client.address.set_port(5_001);
    let request = thief.write(MessageClass::Request, ALLOCATE, &[], &[]);
    assert_eq!(thief.exchange(&mut world, &request), Err(438));
}

#[test]
fn an_allocation_outlives_its_credential_its_nonce_and_its_secret() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let (first_nonce, host) = (user.nonce.clone(), world.host(LONDON));
    host.settings.shared_secrets = vec!["the next".into()];
    host.server.follow(host.settings.clone());
    assert_eq!(User::new(LONDON, 2).allocate(&mut world, &[]), Err(401));
    for _ in 0..8 {
        world.now += Span::from_secs(500);
        assert_eq!(user.refresh(&mut world, 600), Ok(600));
    }
    assert_ne!(user.nonce, first_nonce);

    user.username = format!("{}:eve", UNIX_START * 2);
    user.password = password("the next", &user.username);
    assert_eq!(user.refresh(&mut world, 0), Err(441));
}

/// A thief has the shared secret. It mints a name without a signature, with its own, and with that of another name.
#[test]
fn no_allocation_that_a_thief_minted_outlives_a_demand_for_signatures() {
    let mut world = World::lone(Rules::default());
    let ([issuer, thief], expiry) = ([1, 2].map(|it| Identity::new(&Secret([it; 32]))), UNIX_START + 600);
    let sign = |key: &Identity, name| {
        BASE64_URL_SAFE_NO_PAD.encode(key.sign(format!("meshline turn {expiry}:{name}").as_bytes()))
    };
    let names = [
        format!("{expiry}.{}:ada", sign(&issuer, "ada")),
        format!("{expiry}:eve"),
        format!("{expiry}.{}:eve", sign(&thief, "eve")),
        format!("{expiry}.{}:eve", sign(&issuer, "ada")),
        format!("{}.{}:ada", expiry + 1, sign(&issuer, "ada")),
    ];
    let follow = |world: &mut World, issuer: &Identity, signed_names| {
        let host = world.host(LONDON);
        std::sync::Arc::make_mut(&mut host.settings.directory).issuers = vec![issuer.signing_key()];
        host.settings.rules.signed_names = signed_names;
        host.server.follow(host.settings.clone());
        world.run(Span::from_millis(10));
    };
    let mut number = 0;
    let mut allocate = |world: &mut World| {
        names.clone().map(|name| {
            number += 1;
            let mut user = User::new(LONDON, number);
            (user.password, user.username) = (password(SHARED_SECRET, &name), name);
            user.allocate(world, &[]).map(|_| user)
        })
    };
    follow(&mut world, &issuer, false);
    let [mut honest, ..] = allocate(&mut world).map(Result::unwrap);

    follow(&mut world, &issuer, true);
    assert_eq!(world.host(LONDON).server.population().allocations, 1);
    assert_eq!(allocate(&mut world).map(Result::err), [None, Some(401), Some(401), Some(401), Some(401)]);

    // An allocation outlives its issuer.
    follow(&mut world, &Identity::new(&Secret([3; 32])), true);
    assert_eq!(honest.refresh(&mut world, 600), Ok(600));
    assert_eq!(allocate(&mut world).map(Result::err), [Some(401); 5]);

    // But not that issuer's denial.
    let denied = &mut std::sync::Arc::make_mut(&mut world.host(LONDON).settings.directory).denied;
    denied.users.insert(wire::UserId::of_issuer(issuer.signing_key()));
    follow(&mut world, &Identity::new(&Secret([3; 32])), true);
    assert_eq!(world.host(LONDON).server.population().allocations, 0);
}

#[test]
fn a_forged_flood_draws_few_replies_and_locks_nobody_else_out() {
    let mut world = World::lone(Rules::default());
    let mut victim = User::new(LONDON, 1);
    for port in 0..20_000 {
        let request = victim.write(MessageClass::Request, [ALLOCATE, BINDING][port % 2], &[], &[]);
        let forged =
            Client { address: SocketAddr::new(victim.client.address.ip(), port as u16), connection: None };
        world.client_sends(forged, LONDON, &request);
        world.now += Span::from_micros(50);
    }
    let replies = &world.host(LONDON).wires.to_clients;
    assert!((299..=301).contains(&replies.len()), "a burst of 200, and 100 for the second");
    assert!(replies.iter().all(|(_, reply)| reply.len() <= 80));
    User::allocated(&mut world, LONDON, 2);
}

#[test]
fn no_token_is_good_for_a_call_between_allocations() {
    let is_honoured = |issuer: &Issuer, call: &str| {
        let mut world = World::lone(Rules::default());
        let (homes, expires) = ([LONDON.site; 2], UNIX_START + 60);
        let invitation = Invitation {
            call: call.into(),
            video: [VideoRate::NONE; 2],
            homes,
            since: 0,
            expires,
            secret: APP_KEY,
        };
        let [credential, _] = issuer.mint(&world.host(LONDON).settings.directory, &invitation);
        let mut hellos = Outbox::default();
        Caller::new(world.now, &credential, Default::default(), [1; 32]).advance(world.now, &mut hellos);
        hellos
            .iter()
            .for_each(|(to, hello)| world.arrive(User::new(LONDON, 1).client.address, to, hello.into()));
        world.run(Span::from_millis(100));
        world.hosts[&LONDON].relay.status(world.now).counters.bad_tokens == 0
    };
    let verdicts = [Issuer::new(&APP_KEY), Issuer::new(&FLEET_SECRET)]
        .map(|issuer| ["a call", Claims::FLEET_CALLS].map(|call| is_honoured(&issuer, call)));
    assert_eq!(verdicts, [[true, false], [false, false]]);
}

/// The attributes of STUN and TURN, and their neighbours, with any bytes in them.
fn attributes() -> impl Strategy<Value = Vec<(u16, Vec<u8>)>> {
    let kind = prop_oneof![0..0x24_u16, 0x8000..0x8004_u16, Just(0x8028)];
    let value = (
        vec(prop_oneof![0..3_u8, any::<u8>()], 36),
        prop::sample::select(&[0, 1, 3, 4, 8, 16, 20, 32, 36][..]),
    );
    vec((kind, value.prop_map(|(bytes, length)| bytes[..length].to_vec())), 0..5)
}

#[test]
fn no_message_upsets_the_server_whether_or_not_it_is_signed() {
    let mut world = World::lone(Rules::default());
    let mut bystander = User::allocated(&mut world, LONDON, 1);
    let user = User::allocated(&mut world, LONDON, 2);
    let world = std::cell::RefCell::new(world);
    let cases =
        (0..12_u16, any::<bool>(), attributes(), vec((any::<usize>(), any::<u8>()), 0..2), any::<bool>());
    let mut runner =
        TestRunner::new(ProptestConfig { cases: 20_000, source_file: Some(file!()), ..Default::default() });
    let outcome = runner.run(&cases, |(method, is_request, attributes, damage, is_signed)| {
        let (mut user, world) = (user.clone(), &mut *world.borrow_mut());
        let is_ending = |kind: &u16| [0x0008, 0x001C, 0x8028].contains(kind);
        user.nonce = user.nonce.filter(|_| is_signed && !attributes.iter().any(|(kind, _)| is_ending(kind)));
        let raw: Vec<_> = attributes
            .iter()
            .map(|(kind, value)| RawAttribute::new(AttributeType::new(*kind), value))
            .collect();
        let raw: Vec<_> = raw.iter().map(|attribute| attribute as &dyn AttributeWrite).collect();
        let class = if is_request { MessageClass::Request } else { MessageClass::Indication };
        let mut message = user.write(class, Method::new(method), &raw, &[]);
        for (at, byte) in damage {
            let at = at % message.len();
            message[at] = byte;
        }
        world.client_sends(user.client, LONDON, &message);
        world.host(LONDON).wires.to_clients.clear();
        Ok(())
    });
    outcome.unwrap();
    assert_eq!(bystander.refresh(&mut world.borrow_mut(), 700), Ok(700));
}

#[test]
fn an_allocation_keeps_its_realm_through_a_reload() {
    let mut world = World::lone(Rules::default());
    let mut user = User::allocated(&mut world, LONDON, 1);
    let host = world.host(LONDON);
    host.settings.rules.realm = "other".into();
    host.server.follow(host.settings.clone());
    user.nonce = Some("stale".into());
    let refresh = user.write(MessageClass::Request, turn_types::message::REFRESH, &[], &[]);
    world.client_sends(user.client, LONDON, &refresh);
    let (_, challenge) = world.host(LONDON).wires.to_clients.pop().unwrap();
    let challenge = stun_types::message::Message::from_bytes(&challenge).unwrap();
    assert_eq!(challenge.attribute::<stun_types::attribute::Realm>().unwrap().realm(), "meshline");
    assert_eq!(user.refresh(&mut world, 600), Ok(600));
}

#[test]
fn a_request_over_tcp_is_answered_once_its_server_has_caught_up() {
    let mut world = World::lone(Rules::default());
    world.host(LONDON).server.set_catching_up(true);
    let mut user = User::new(LONDON, 1);
    user.client.connection = Some(1);
    let request = user.write(MessageClass::Request, ALLOCATE, &[], &[]);
    world.client_sends(user.client, LONDON, &request);
    world.run(Span::from_secs(1));
    assert!(world.inboxes.is_empty());
    world.host(LONDON).server.set_catching_up(false);
    world.run(Span::from_millis(1));
    assert_eq!(world.inboxes[&user.client.address].len(), 1);
}
