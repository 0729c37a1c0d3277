//! Tokens, tickets and packets that are forged, stale, or somebody else's.

use attack::{APP_KEY, FLEET_SECRET, UNIX_START, address, relay};
use wire::access::{Reason, Refusal, State, Ticket};
use wire::{Claims, Issuer, Kind, Secret, Span, VideoRate};

use crate::{Plot, attach, ms, streams_held, three_sites};

#[test]
fn a_forged_token_is_counted_and_gets_no_answer() {
    let mut world = three_sites(100.0);
    let [honest, _] = world.mint(VideoRate::NONE, [0, 1]);
    let claims = Claims::peek(&honest.token).unwrap();
    let richer = Issuer::new(&APP_KEY).sign(&Claims { video_kbps: VideoRate::USUAL, ..claims.clone() });
    let [_, body, signature] = honest.token.split('.').collect::<Vec<_>>()[..] else { panic!() };
    let forgeries = [
        Issuer::new(&Secret([1; 32])).sign(&claims),
        format!("{}.{signature}", richer.rsplit_once('.').unwrap().0),
        // Its header is {"alg":"none"}.
        format!("eyJhbGciOiJub25lIn0.{body}."),
        Issuer::new(&FLEET_SECRET).sign(&claims),
        Issuer::new(&APP_KEY).sign(&Claims { call: format!("{}x", Claims::FLEET_CALLS), ..claims.clone() }),
        String::new(),
    ];
    world.tap = Some(Vec::new());
    for (before, token) in (0..).zip(forgeries) {
        let forger = world.intrude(relay(0, 0), &token);
        assert_eq!(world.status(relay(0, 0)).counters.bad_tokens, before + 1, "{token}");
        assert!(world.tap.iter().flatten().all(|(_, to, _)| *to != forger));
    }
    assert_eq!(world.total(|status| status.standbys), 0);
}

#[test]
fn an_expired_token_joins_nothing_but_its_admitted_call_may_still_move() {
    let mut world = three_sites(100.0);
    let (plot, [late, _]) =
        (Plot::hatch(&mut world, VideoRate::NONE, [0, 1]), world.mint(VideoRate::NONE, [0, 1]));
    world.run(Span::from_secs(62));

    let latecomer = attach(&mut world, relay(0, 0), &late.token, None);
    let state = world.rogue(latecomer).state();
    assert!(matches!(state, Some(State::Refused(Refusal { reason: Reason::Expired, .. }))));
    assert_eq!(world.status(relay(0, 0)).counters.bad_tokens, 1);

    let moved = plot.resume(&mut world, plot.edge(1));
    assert!(world.rogue(moved).ticket().is_some());
}

#[test]
fn the_store_is_told_how_long_ago_the_first_token_of_a_call_expired() {
    let mut fleet = attack::directory(&[1, 1], 100.0);
    fleet.cells.insert(wire::CellId(0), wire::Cell { proxies: vec![relay(1, 0)] });
    let mut world = attack::World::new(fleet);
    let [first, _] = world.mint(VideoRate::NONE, [0, 1]);
    for first_exp in [Some(UNIX_START - 2 * 86_400), None] {
        let since = Some(UNIX_START - 9 * 86_400 - 600);
        let claims = Claims { since, first_exp, ..Claims::peek(&first.token).unwrap() };
        let late = attach(&mut world, relay(0, 0), &Issuer::new(&APP_KEY).sign(&claims), None);
        world
            .rogue(late)
            .tell(&wire::access::Up::Mail { attempt: 0, request: wire::mail::Request::fetch(1) });
        world.run(ms(500));
    }
    let days: Vec<_> = world.mail.iter().map(|(_, job)| job.validity.unwrap().overdue_s / 86_400).collect();
    assert_eq!(days, [2, 9]);
}

/// Such a step ends no admitted call, since it may be the mistake. But it may also have put the clock right.
#[test]
fn the_store_is_told_how_late_it_is_by_a_clock_that_was_stepped_forward() {
    let mut fleet = attack::directory(&[1, 1], 100.0);
    fleet.cells.insert(wire::CellId(0), wire::Cell { proxies: vec![relay(1, 0)] });
    let mut world = attack::World::new(fleet);
    let ([first, _], now) = (world.mint(VideoRate::NONE, [0, 1]), world.now);
    world.relay(relay(0, 0)).set_wall_clock(now, UNIX_START + 2 * 86_400);
    let (first_exp, exp) = (Some(UNIX_START), UNIX_START + 3 * 86_400);
    let claims = Claims { first_exp, exp, ..Claims::peek(&first.token).unwrap() };
    let late = attach(&mut world, relay(0, 0), &Issuer::new(&APP_KEY).sign(&claims), None);
    world.rogue(late).tell(&wire::access::Up::Mail { attempt: 0, request: wire::mail::Request::fetch(1) });
    world.run(ms(500));
    let days: Vec<_> = world.mail.iter().map(|(_, job)| job.validity.unwrap().overdue_s / 86_400).collect();
    assert_eq!(days, [2]);
}

#[test]
fn one_token_keeps_one_session_at_a_relay_and_a_long_dead_one_keeps_none() {
    let mut world = three_sites(100.0);
    let [live, _] = world.mint(VideoRate::NONE, [0, 1]);
    let claims =
        Claims { call: "old".into(), exp: UNIX_START - 2 * 86_400, ..Claims::peek(&live.token).unwrap() };
    for token in [live.token, Issuer::new(&APP_KEY).sign(&claims)] {
        (0..50).for_each(|_| _ = world.intrude(relay(0, 0), &token));
        world.run(Span::from_secs(6));
        assert_eq!(world.status(relay(0, 0)).standbys, 1);
    }
}

#[test]
fn a_handshake_that_is_replayed_with_its_token_does_not_unseat_the_caller() {
    let mut world = three_sites(100.0);
    world.tap = Some(Vec::new());
    let call = world.call(VideoRate::NONE, [0, 1]);
    let overheard: Vec<_> =
        world.tap.take().unwrap().into_iter().filter(|(from, ..)| *from == call[0]).collect();
    let before = world.total(|status| status.trunk_counters.replayed);

    overheard.iter().for_each(|(_, to, datagram)| world.inject(address(relay(0, 99)), *to, datagram));
    world.run(Span::from_secs(6));
    assert_eq!(world.total(|status| status.trunk_counters.replayed) - before, overheard.len() as u64);
    assert_eq!(world.lost(call), 0);
}

#[test]
fn a_ticket_that_is_forged_or_is_another_legs_admits_nobody() {
    let mut world = three_sites(100.0);
    let plot = Plot::hatch(&mut world, VideoRate::NONE, [0, 1]);
    let [thief, _] = world.mint(VideoRate::NONE, [0, 1]);
    let mut altered = plot.tickets[0].clone();
    altered.0[12] ^= 1;
    let tries = [
        (&thief.token, plot.tickets[0].clone()),
        (&thief.token, Ticket(Vec::new())),
        (&plot.credentials[0].token, plot.tickets[1].clone()),
        (&plot.credentials[0].token, altered),
    ];
    for (before, (token, ticket)) in (0..).zip(tries) {
        let caller = attach(&mut world, plot.edge(1), token, Some(ticket));
        assert_eq!(world.rogue(caller).state(), Some(State::Waiting));
        assert_eq!(world.status(plot.edge(1)).counters.bad_tickets, before + 1);
    }
    assert_eq!(world.total(|status| status.counters.resumed), 0);
}

#[test]
fn tickets_that_were_hoarded_do_not_get_a_call_onto_a_full_link() {
    let mut world = attack::World::new(attack::directory(&[2, 2], 3.0));
    let hoarded = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    hoarded.parties.iter().for_each(|&party| world.kill(party));
    world.run(Span::from_secs(310));
    Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);

    let parties = [0, 1].map(|party| {
        let credential = &hoarded.credentials[party];
        attach(&mut world, credential.edges[0].id, &credential.token, Some(hoarded.tickets[party].clone()))
    });
    world.run(ms(2_500));
    assert_eq!(streams_held(&world), 2.0);
    assert!(parties.iter().all(|&party| matches!(world.rogue(party).state(), Some(State::Refused(_)))));
    assert_eq!(world.total(|status| status.counters.bad_tickets), 2);
}

/// Both parties come back with tickets of over five minutes. Only some have new tokens, or a relay with a lease.
#[test]
fn an_old_ticket_starts_no_call_that_its_token_or_its_edge_could_not() {
    let (expired, no_lease) = (Some(Reason::Expired), Some(Reason::Unreachable));
    for (is_minted_again, has_lease, refusal) in [
        ([true, true], true, None),
        ([false, false], true, expired),
        ([true, false], true, expired),
        ([false, true], true, expired),
        ([true, true], false, no_lease),
    ] {
        let mut world = attack::World::new(attack::directory(&[1, 1], 100.0));
        let plot = Plot::hatch(&mut world, VideoRate::NONE, [0, 1]);
        plot.parties.iter().for_each(|&party| world.kill(party));
        world.run(Span::from_secs(310));
        let (now, exp) = (world.now, world.unix_time() + 60);
        if !has_lease {
            world.relay(relay(1, 0)).set_current_until(now);
        }
        let parties = [0, 1].map(|party| {
            let renew = |it: &mut Claims| it.exp = if is_minted_again[party] { exp } else { it.exp };
            let credential = crate::denials::amended(&plot.credentials[party], renew);
            attach(&mut world, credential.edges[0].id, &credential.token, Some(plot.tickets[party].clone()))
        });
        world.run(ms(2_500));
        let answers = parties.map(|party| match world.rogue(party).state() {
            Some(State::Refused(refusal)) => Some(refusal.reason),
            Some(State::Admitted { .. }) => None,
            state => panic!("no answer: {state:?}"),
        });
        assert_eq!(answers, [refusal; 2], "{is_minted_again:?}");
        assert_eq!(world.total(|status| status.counters.admitted), if refusal.is_none() { 4 } else { 2 });
    }
}

#[test]
fn a_ticket_that_is_renewed_on_a_full_link_is_good_for_no_reservation() {
    let mut world = attack::World::new(attack::directory(&[2, 2], 3.0));
    let hoarded = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    hoarded.parties.iter().for_each(|&party| world.kill(party));
    world.run(Span::from_secs(100));
    Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);

    let token = &hoarded.credentials[0].token;
    let shown = attach(&mut world, hoarded.edge(0), token, Some(hoarded.tickets[0].clone()));
    world.run(ms(100));
    let renewed = world.rogue(shown).ticket().expect("the call goes on, below those that are admitted");
    world.kill(shown);
    attach(&mut world, hoarded.edge(1), token, Some(renewed));
    for _ in 0..25 {
        world.run(ms(100));
        assert_eq!(streams_held(&world), 2.0);
    }
}

#[test]
fn an_old_ticket_still_lets_a_party_back_into_a_call_that_goes_on() {
    let mut world = three_sites(100.0);
    let plot = Plot::hatch(&mut world, VideoRate::NONE, [0, 1]);
    world.run(Span::from_secs(310));
    world.kill(address(plot.edge(0)));
    world.run(ms(100));
    let moved = plot.resume(&mut world, plot.edge(1));
    world.run(ms(30));
    assert!(world.rogue(moved).ticket().is_some());
}

#[test]
fn a_packet_of_one_call_that_is_put_into_another_is_dropped_and_counted() {
    let mut world = three_sites(100.0);
    let [speaker, spy] = world.mint(VideoRate::NONE, [0, 1]);
    let [mole, listener] = world.mint(VideoRate::NONE, [0, 1]);
    world.join(&speaker, VideoRate::NONE);
    let listener = world.join(&listener, VideoRate::NONE);
    let [spy, mole] = [spy, mole].map(|it| attach(&mut world, it.edges[0].id, &it.token, None));
    world.run(ms(1_000));

    let stolen: Vec<_> = world.rogue(spy).payloads(Kind::Audio).take(20).map(<[u8]>::to_vec).collect();
    stolen.iter().for_each(|packet| world.rogue(mole).say(Kind::Audio, packet));
    world.run(ms(100));
    let summary = world.phone(listener).caller.summary();
    // The call is so young that each came by the backup too.
    assert_eq!((summary.received, summary.unreadable_dropped), (0, 2 * 20));
}

#[test]
fn a_flood_of_handshakes_from_one_host_delays_no_other_caller() {
    let (mut world, edge) = (three_sites(100.0), relay(0, 0));
    let [honest, _] = world.mint(VideoRate::NONE, [0, 1]);
    let mut sessions = 0_u32..;
    let mut flood = |world: &mut attack::World| {
        for session in sessions.by_ref().take(1_000) {
            let hello = [&[2 << 2], &session.to_le_bytes()[..], &[1], &[9; 48]].concat();
            world.inject(address(relay(0, 99)), address(edge), &hello);
        }
    };
    for _ in 0..20 {
        flood(&mut world);
        let caller = world.intrude(edge, &honest.token);
        assert!(world.rogue(caller).is_connected());
    }
    assert!(world.status(edge).trunk_counters.turned_away > 10_000);
}

#[test]
fn a_party_that_joined_in_time_may_wait_at_another_edge_for_ten_minutes_after_its_token_expires() {
    let mut world = three_sites(100.0);
    let ([ringing, _], [other, _]) =
        (world.mint(VideoRate::NONE, [0, 1]), world.mint(VideoRate::NONE, [0, 1]));
    let first = attach(&mut world, relay(0, 0), &ringing.token, None);
    let proof = world.rogue(first).messages().find_map(|down| match down {
        wire::access::Down::Joined(proof) => Some(proof),
        _ => None,
    });
    let is_let_in = |world: &mut attack::World, token| {
        let moved = attach(world, relay(0, 1), token, proof.clone());
        matches!(world.rogue(moved).state(), Some(State::Waiting))
    };
    world.run(Span::from_secs(62));
    assert!(is_let_in(&mut world, &ringing.token) && !is_let_in(&mut world, &other.token));
    world.run(Span::from_secs(600));
    assert!(!is_let_in(&mut world, &ringing.token));
}

#[test]
#[should_panic(expected = "it rings on")]
fn known_issue_a_ringing_party_that_restarts_after_its_token_has_expired_is_refused() {
    let mut world = three_sites(100.0);
    let [ringing, _] = world.mint(VideoRate::NONE, [0, 1]);
    let first = world.join(&ringing, VideoRate::NONE);
    world.run(Span::from_secs(62));
    assert!(!world.phone(first).is_refused);
    let saved = world.phone(first).caller.checkpoint();
    world.kill(first);
    let second = world.resume(&ringing, VideoRate::NONE, saved);
    world.run(Span::from_secs(5));
    assert!(!world.phone(second).is_refused, "it rings on");
}
