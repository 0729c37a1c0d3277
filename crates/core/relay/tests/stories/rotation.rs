//! Keys are removed and clocks are stepped. Admitted calls go on, and what is no longer good starts none.

use attack::{Handle, UNIX_START, World, address};
use wire::access::{Reason, Refusal, State};
use wire::{Directory, Issuer, RelayId, Secret, Span, VideoRate};

use crate::webrtc::{call, lost};
use crate::{attach, ms, three_sites};

const NEXT_KEY: Secret = Secret([77; 32]);

fn relays(world: &World) -> Vec<RelayId> {
    world.directory.relays().collect()
}

/// As the runbook says. Each is `configured` as it starts.
fn restart_each(world: &mut World, configure: impl Fn(&mut meshline_relay::Relay)) {
    for relay in relays(world) {
        let now = world.now;
        world.relay(relay).drain(now);
        while !world.relay(relay).is_drained() {
            world.run(ms(50));
        }
        world.kill(address(relay));
        world.start(relay);
        configure(world.relay(relay));
        world.run(Span::from_secs(8));
    }
}

fn set_secrets(world: &mut World, secrets: &[Secret]) {
    relays(world).into_iter().for_each(|relay| world.relay(relay).set_fleet_secrets(secrets.into()));
}

fn connects(world: &mut World, parties: [Handle; 2]) -> bool {
    world.run(Span::from_secs(8));
    parties.iter().all(|&party| world.browser(party).heard[0] > 0)
}

#[test]
fn a_webrtc_call_outlives_its_fleet_secret_and_a_restart_of_every_relay() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    set_secrets(&mut world, &[NEXT_KEY, attack::FLEET_SECRET]);
    world.run(Span::from_secs(60));
    set_secrets(&mut world, &[NEXT_KEY]);
    restart_each(&mut world, |relay| relay.set_fleet_secrets(vec![NEXT_KEY]));
    assert_eq!(lost(&mut world, parties), [0, 0]);

    let latecomers = world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it));
    assert!(!connects(&mut world, latecomers), "the old secret started a call");
}

#[test]
fn a_party_that_rings_beyond_its_expiry_outlives_its_fleet_secret_and_a_restart_of_every_relay() {
    let mut world = three_sites(100.0);
    let [ringing, _] = world.mint(VideoRate::NONE, [0, 1]);
    let party = world.join(&ringing, VideoRate::NONE);
    world.run(Span::from_secs(5));
    set_secrets(&mut world, &[NEXT_KEY, attack::FLEET_SECRET]);
    world.run(Span::from_secs(60));
    set_secrets(&mut world, &[NEXT_KEY]);
    for relay in relays(&world) {
        world.kill(address(relay));
        world.start(relay);
        world.relay(relay).set_fleet_secrets(vec![NEXT_KEY]);
        world.run(Span::from_secs(8));
    }
    assert!(!world.phone(party).is_refused);
}

/// An edge can't tell such a credential from one whose password a thief has worked out with the old secret.
#[test]
#[should_panic(expected = "a credential is good until it expires")]
fn known_issue_a_webrtc_credential_is_void_once_its_fleet_secret_is_removed() {
    let mut world = three_sites(100.0);
    let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
    set_secrets(&mut world, &[NEXT_KEY]);
    let parties = credentials.map(|it| world.browse(&it));
    assert!(connects(&mut world, parties), "a credential is good until it expires");
}

/// The call has outlived its token, and has had no message that would have its state saved.
#[test]
fn a_party_resumes_from_its_state_after_the_fleet_secret_has_been_rotated() {
    let (mut world, none) = (three_sites(100.0), VideoRate::NONE);
    let [for_a, for_b] = world.mint(none, [1, 0]);
    let a = world.join_with(&for_a, none, caller::Options { durable: true, ..Default::default() });
    world.join(&for_b, none);
    world.run(Span::from_secs(3));
    set_secrets(&mut world, &[NEXT_KEY, attack::FLEET_SECRET]);
    world.run(Span::from_secs(90));
    set_secrets(&mut world, &[NEXT_KEY]);

    let saved = world.phone(a).saved.take().unwrap();
    world.kill(a);
    let a = world.resume(&for_a, none, saved);
    world.run(Span::from_secs(3));
    assert!(world.phone(a).has_heard(), "the call was lost");
}

#[test]
fn a_call_outlives_its_issuer_and_a_restart_of_every_relay() {
    let mut world = three_sites(100.0);
    let call = world.call(VideoRate::NONE, [1, 0]);
    let issuers = vec![Issuer::new(&NEXT_KEY).public_key()];
    world.reload(Directory { issuers, ..Directory::clone(&world.directory) });
    restart_each(&mut world, |_| {});
    assert_eq!(world.lost(call), 0);

    let latecomers = world.mint(VideoRate::NONE, [1, 0]).map(|it| world.join(&it, VideoRate::NONE));
    world.run(Span::from_secs(5));
    assert_eq!(world.total(|status| status.callers), 2, "the old issuer started a call");
    assert!(latecomers.iter().all(|&party| !world.phone(party).has_heard()));
}

#[test]
fn a_webrtc_call_outlives_its_issuer_and_its_secret_and_a_restart_of_every_relay() {
    for secret in [attack::FLEET_SECRET, NEXT_KEY] {
        let mut world = three_sites(100.0);
        let (_, parties) = call(&mut world, VideoRate::NONE);
        let issuers = vec![Issuer::new(&NEXT_KEY).public_key()];
        world.reload(Directory { issuers, ..Directory::clone(&world.directory) });
        set_secrets(&mut world, &[secret, attack::FLEET_SECRET]);
        world.run(Span::from_secs(60));
        set_secrets(&mut world, &[secret]);
        restart_each(&mut world, |relay| relay.set_fleet_secrets(vec![secret]));
        assert_eq!(lost(&mut world, parties), [0, 0]);

        for (issuer, is_listed) in [(attack::APP_KEY, false), (NEXT_KEY, true)] {
            let (key, issuer) = (wire::IceKey::of_fleet(&secret), Issuer::new(&issuer));
            let parties =
                world.mint(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it.with_ice(&key, &issuer)));
            assert_eq!(connects(&mut world, parties), is_listed);
        }
    }
}

/// The other candidates have restarted since, and so know the signature only as a former issuer's.
#[test]
fn a_webrtc_call_whose_issuer_was_removed_moves_when_its_edge_dies() {
    for (is_restarted, party) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut world = three_sites(100.0);
        let (credentials, parties) = call(&mut world, VideoRate::NONE);
        let issuers = vec![Issuer::new(&NEXT_KEY).public_key()];
        world.reload(Directory { issuers, ..Directory::clone(&world.directory) });
        for edge in credentials[party].edges[1..].iter().filter(|_| is_restarted) {
            if credentials.iter().all(|it| it.edges[0].id != edge.id) {
                world.kill(edge.address);
                world.start(edge.id);
            }
        }
        world.run(Span::from_secs(40));
        world.kill(credentials[party].edges[0].address);
        world.run(Span::from_secs(1));
        let before = parties.map(|it| world.browser(it).heard[0]);
        world.run(Span::from_secs(40));
        for (party, before) in parties.into_iter().zip(before) {
            let browser = world.browser(party);
            assert!(browser.longest_gap < ms(1_000) && browser.heard[0] >= before + 1_990, "{is_restarted}");
        }
    }
}

#[test]
fn edges_vouch_for_the_token_of_a_page_only_if_its_call_is_admitted() {
    let mut world = three_sites(100.0);
    let ([admitted, _], _) = call(&mut world, VideoRate::NONE);
    let [unused, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
    let is_vouched_for = |world: &mut World, credential: &wire::Credential, token: &str| {
        let (leg, now) = (wire::Claims::peek(token).unwrap().leg(), world.now);
        world.relay(credential.edges[0].id).note_page_token(now, leg, credential.token.as_bytes());
        let mut ask = || {
            world.run(ms(200));
            let now = world.now;
            world.relay(credential.edges[1].id).is_page_vouched_for(now, leg, token.as_bytes())
        };
        ask() || ask()
    };
    let forged = format!("{}.{}", admitted.token.rsplit_once('.').unwrap().0, "A".repeat(86));
    assert!(!is_vouched_for(&mut world, &admitted, &forged));
    assert!(!is_vouched_for(&mut world, &unused, &unused.token));
    assert!(is_vouched_for(&mut world, &admitted, &admitted.token));
}

/// A page goes on asking every candidate for its status, and to stand by, after both browsers have gone.
#[test]
fn only_the_edge_gives_a_page_a_voucher_and_no_standby_outlasts_the_call() {
    let mut world = three_sites(100.0);
    let ([page, _], parties) = call(&mut world, VideoRate::NONE);
    let claims = wire::Claims::peek(&page.token).unwrap();
    let ask_for = |world: &mut World, seconds| {
        let mut totals = (0, 0);
        for _ in 0..seconds {
            world.run(Span::from_secs(1));
            totals = (0, 0);
            for edge in &page.edges {
                let (now, relay) = (world.now, world.relay(edge.id));
                relay.stand_by_for_page(now, &claims);
                totals.0 += relay.note_page_token(now, claims.leg(), page.token.as_bytes()).iter().count();
                totals.1 += usize::from(relay.page_status(now, claims.leg()).is_admitted);
            }
        }
        totals
    };
    assert_eq!(ask_for(&mut world, 20), (1, page.edges.len()));
    parties.into_iter().for_each(|it| world.kill(it));
    assert_eq!(ask_for(&mut world, 100), (0, 0));
}

/// A page in Chromium has one socket, at its edge. Each relay that it turns to is restarted in its turn.
#[test]
fn the_token_of_a_page_outlives_the_only_relay_that_it_was_shown_to() {
    let mut world = three_sites(100.0);
    let ([page, _], _) = call(&mut world, VideoRate::NONE);
    let (leg, token) = (wire::Claims::peek(&page.token).unwrap().leg(), page.token.as_bytes());
    let edge_of = |world: &mut World| {
        let now = world.now;
        let mut edges = page.edges.iter().map(|it| it.id);
        edges.find(|&it| world.relay(it).page_status(now, leg).route.is_some()).unwrap()
    };
    for _ in 0..3 {
        let (edge, now) = (edge_of(&mut world), world.now);
        world.relay(edge).note_page_token(now, leg, token);
        world.run(Span::from_secs(10));
        world.start(edge);
        world.run(Span::from_secs(1));
        let next = edge_of(&mut world);
        let mut ask = || {
            world.run(ms(200));
            let now = world.now;
            world.relay(next).is_page_vouched_for(now, leg, token)
        };
        assert!(ask() || ask(), "an admitted call outlives its issuer");
    }
}

#[test]
fn the_voucher_of_an_admitted_page_outlives_all_relays_for_as_long_as_a_ticket() {
    let mut world = three_sites(100.0);
    let ([page, other], _) = call(&mut world, VideoRate::NONE);
    let [unused, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
    let [voucher, none] = [&page, &unused].map(|it| {
        let (leg, now) = (wire::Claims::peek(&it.token).unwrap().leg(), world.now);
        world.relay(it.edges[0].id).note_page_token(now, leg, it.token.as_bytes())
    });
    assert_eq!(none, None);
    relays(&world).into_iter().for_each(|relay| world.start(relay));
    let mut is_honoured = |token: &str, after_s| {
        let now = world.now + Span::from_secs(after_s);
        world.relay(page.edges[1].id).honours_page_voucher(now, token.as_bytes(), voucher.unwrap())
    };
    assert!(is_honoured(&page.token, 290));
    assert!(!is_honoured(&page.token, 310) && !is_honoured(&other.token, 0));
}

fn step_clocks(world: &mut World, to: u64) {
    let now = world.now;
    relays(world).into_iter().for_each(|relay| world.relay(relay).set_wall_clock(now, to));
    world.run(Span::from_secs(6));
}

#[test]
fn a_step_of_the_clock_is_believed_for_new_calls_and_ends_no_admitted_one() {
    let mut world = three_sites(100.0);
    let (library, (_, webrtc)) = (world.call(VideoRate::NONE, [1, 0]), call(&mut world, VideoRate::NONE));
    let [unused, _] = world.mint(VideoRate::NONE, [0, 1]);
    step_clocks(&mut world, UNIX_START + 7 * 86_400);
    let latecomer = attach(&mut world, unused.edges[0].id, &unused.token, None);
    let state = world.rogue(latecomer).state();
    assert!(matches!(state, Some(State::Refused(Refusal { reason: Reason::Expired, .. }))), "{state:?}");
    world.run(Span::from_secs(20));

    step_clocks(&mut world, UNIX_START);
    let next = world.call(VideoRate::NONE, [0, 1]);
    assert_eq!((world.lost(library), world.lost(next), lost(&mut world, webrtc)), (0, 0, [0, 0]));
}

/// The relays first read their clocks late in a second, and then as the next begins.
#[test]
fn a_credential_starts_no_call_from_the_moment_that_it_expires() {
    for (wait_ms, is_good) in [(58_500, true), (59_010, false)] {
        let mut world = three_sites(100.0);
        let (library, webrtc) =
            (world.mint(VideoRate::NONE, [0, 0]), world.mint_ice(VideoRate::NONE, [0, 0]));
        let (now, expires) = (world.now, wire::Claims::peek(&library[0].token).unwrap().exp);
        relays(&world).into_iter().for_each(|relay| world.relay(relay).set_wall_clock(now, expires - 59));
        world.run(ms(wait_ms));
        let [party, _] = library.map(|it| world.join(&it, VideoRate::NONE));
        let parties = webrtc.map(|it| world.browse(&it));
        assert_eq!([connects(&mut world, parties), world.phone(party).has_heard()], [is_good; 2]);
    }
}

fn remove_issuer(world: &mut World) {
    let issuers = vec![Issuer::new(&NEXT_KEY).public_key()];
    world.reload(Directory { issuers, ..Directory::clone(&world.directory) });
    world.run(Span::from_secs(2));
}

fn is_heard(world: &mut World, call: [Handle; 2]) -> bool {
    world.run(Span::from_secs(12));
    let before = call.map(|party| world.phone(party).heard.len());
    world.run(Span::from_secs(1));
    call.into_iter().zip(before).all(|(party, before)| world.phone(party).heard.len() >= before + 49)
}

#[test]
fn a_call_outlives_its_issuer_and_a_restart_of_all_relays_together() {
    let mut world = three_sites(100.0);
    let call = world.call(VideoRate::NONE, [1, 0]);
    remove_issuer(&mut world);
    relays(&world).into_iter().for_each(|relay| world.start(relay));
    assert!(is_heard(&mut world, call));
}

#[test]
fn a_call_outlives_an_issuer_that_is_removed_while_a_party_is_away() {
    let mut world = three_sites(100.0);
    let call = world.call(VideoRate::NONE, [1, 0]);
    world.pause(call[0]);
    remove_issuer(&mut world);
    world.run(Span::from_secs(38));
    world.wake(call[0]);
    assert!(is_heard(&mut world, call));
}

#[test]
fn a_voucher_is_good_only_for_its_own_token_and_for_five_minutes() {
    let mut world = three_sites(100.0);
    let ([other, _], plot) =
        (world.mint(VideoRate::NONE, [1, 0]), crate::Plot::hatch(&mut world, VideoRate::NONE, [1, 0]));
    remove_issuer(&mut world);
    let voucher = |down| if let wire::access::Down::Vouched(it) = down { Some(it) } else { None };
    let voucher = world.rogue(plot.parties[0]).messages().find_map(voucher).unwrap();
    let opens = |world: &mut World, token: &str| {
        relays(world).into_iter().for_each(|relay| world.start(relay));
        world.run(Span::from_secs(5));
        let caller = world.greet(plot.edge(0), &voucher.before(token.as_bytes()));
        world.run(ms(100));
        world.rogue(caller).is_connected()
    };
    assert_eq!([&plot.credentials[0].token, &other.token].map(|it| opens(&mut world, it)), [true, false]);
    world.run(Span::from_secs(300));
    assert!(!opens(&mut world, &plot.credentials[0].token));
}

#[test]
fn sessions_that_were_opened_before_an_issuers_removal_start_no_call_after_it() {
    let mut world = three_sites(100.0);
    let parties = world.mint(VideoRate::NONE, [1, 0]).map(|it| world.intrude(it.edges[0].id, &it.token));
    parties.into_iter().for_each(|party| world.rogue(party).stand_by());
    remove_issuer(&mut world);
    assert_eq!(world.total(|status| status.standbys), 2);
    parties.into_iter().for_each(|party| world.rogue(party).attach(None, None));
    world.run(Span::from_secs(1));
    assert_eq!(world.total(|status| status.counters.admitted), 0);
}

#[test]
fn no_edge_vouches_for_a_party_that_only_rang_and_hung_up() {
    let mut world = three_sites(100.0);
    let [credential, _] = world.mint(VideoRate::NONE, [1, 0]);
    let party = world.intrude(credential.edges[0].id, &credential.token);
    world.rogue(party).tell(&wire::access::Up::Attach {
        epoch: wire::access::Epoch { incarnation: 1, moves: 0 },
        hung_up: true,
        is_goodbye: false,
        standby: None,
        ticket: None,
        video: Default::default(),
        last_mile: None,
        reception: None,
        is_failover: false,
    });
    remove_issuer(&mut world);
    assert_eq!(world.total(|status| status.callers), 1);
    assert!(!world.rogue(party).messages().any(|it| matches!(it, wire::access::Down::Vouched(_))));
    for _ in 0..2 {
        let again = world.intrude(credential.edges[1].id, &credential.token);
        world.run(ms(200));
        assert!(!world.rogue(again).is_connected());
    }
}

/// The link is full, so a leg whose ticket has lapsed waits for its own old reservation to end.
#[test]
fn a_ticket_is_dated_by_the_clock_of_its_writer() {
    let mut world = World::new(attack::directory(&[2, 2], 3.0));
    let call = world.call(VideoRate::USUAL, [0, 1]);
    let edge = world.phone(call[0]).placement.clone().unwrap().edge;
    let (edge, now) = (world.directory.relay_named(&edge).unwrap(), world.now);
    for relay in relays(&world) {
        let time = UNIX_START + (now - attack::START).0 / 1_000_000;
        world.relay(relay).set_wall_clock(now, if relay == edge { time } else { time + 100 });
    }
    world.run(Span::from_secs(3));
    world.kill(address(edge));
    for _ in 0..50 {
        world.run(ms(100));
        assert_eq!(world.phone(call[0]).allowed, VideoRate::USUAL);
    }
}

#[test]
fn the_removal_of_another_issuer_draws_no_voucher() {
    let mut world = three_sites(100.0);
    let plot = crate::Plot::hatch(&mut world, VideoRate::NONE, [1, 0]);
    let own = world.directory.issuers.clone();
    for issuers in [[&own[..], &[Issuer::new(&NEXT_KEY).public_key()]].concat(), own] {
        world.reload(Directory { issuers, ..Directory::clone(&world.directory) });
        world.run(Span::from_secs(2));
    }
    assert!(!world.rogue(plot.parties[0]).messages().any(|it| matches!(it, wire::access::Down::Vouched(_))));
}

#[test]
fn a_party_that_was_away_at_its_issuers_removal_outlives_a_restart_of_all_relays() {
    restart_after_a_removal_that_a_party_missed(true);
}

#[test]
#[should_panic(expected = "the call goes on")]
fn known_issue_a_party_that_was_away_at_its_issuers_removal_needs_its_edges_disk() {
    restart_after_a_removal_that_a_party_missed(false);
}

/// However often they restart, they remember it for only two minutes.
#[test]
fn relays_that_have_restarted_vouch_for_the_token_of_an_admitted_page() {
    let mut world = three_sites(100.0);
    let (credentials, parties) = call(&mut world, VideoRate::NONE);
    let token = credentials[0].token.as_bytes();
    let (leg, now) = (wire::Claims::peek(&credentials[0].token).unwrap().leg(), world.now);
    let is_edge = |&id: &wire::RelayId| world.relay(id).note_page_token(now, leg, token).is_some();
    let edge = credentials[0].edges.iter().map(|it| it.id).find(is_edge).unwrap();
    remove_issuer(&mut world);
    parties.iter().for_each(|&it| world.kill(it));
    for is_known in [true, true, false] {
        restart_all(&mut world, true);
        let now = world.now;
        assert_eq!(world.relay(edge).is_page_vouched_for(now, leg, token), is_known);
        world.run(Span::from_secs(75));
    }
    let now = world.now;
    assert_eq!(world.relay(edge).admissions(now), []);
}

fn restart_after_a_removal_that_a_party_missed(have_disks: bool) {
    let mut world = three_sites(100.0);
    let call = world.call(VideoRate::NONE, [1, 0]);
    world.pause(call[0]);
    remove_issuer(&mut world);
    restart_all(&mut world, have_disks);
    world.wake(call[0]);
    assert!(is_heard(&mut world, call), "the call goes on");
}

/// A call's issuer is removed, and it hangs up. Both parties then start from earlier copies of their state.
fn is_revived(wait_s: u64, meanwhile: fn(&mut World, &[wire::Credential; 2])) -> bool {
    let (mut world, none) = (three_sites(100.0), VideoRate::NONE);
    let credentials = world.mint(none, [1, 0]);
    let call = credentials.each_ref().map(|it| world.join(it, none));
    world.run(Span::from_secs(2));
    remove_issuer(&mut world);
    let (copies, now) = (call.map(|it| world.phone(it).caller.checkpoint()), world.now);
    world.phone(call[0]).caller.hang_up(now);
    world.run(Span::from_secs(wait_s));
    meanwhile(&mut world, &credentials);
    let again = credentials.iter().zip(copies).map(|(it, copy)| world.resume(it, none, copy));
    let again: Vec<_> = again.collect();
    world.run(Span::from_secs(12));
    again.iter().any(|&it| world.phone(it).placement.is_some())
}

#[test]
fn a_call_that_was_lost_comes_back_without_its_issuer() {
    let (mut world, none) = (three_sites(100.0), VideoRate::NONE);
    let credentials = world.mint(none, [1, 0]);
    let call = credentials.each_ref().map(|it| world.join(it, none));
    world.run(Span::from_secs(2));
    remove_issuer(&mut world);
    let of_b = world.phone(call[1]).caller.checkpoint();
    world.kill(call[1]);
    world.run(Span::from_secs(70));
    let saved = [world.phone(call[0]).caller.checkpoint(), of_b];
    let again = credentials.iter().zip(saved).map(|(it, saved)| world.resume(it, none, saved));
    let again: Vec<_> = again.collect();
    world.run(Span::from_secs(12));
    assert!(again.iter().all(|&it| world.phone(it).placement.is_some()));
}

#[test]
fn a_voucher_does_not_bring_back_a_call_that_has_hung_up() {
    assert!(!is_revived(5, |_, _| {}) && !is_revived(75, |_, _| {}));
    assert!(!is_revived(75, |world, parties| parties.iter().for_each(|it| world.kill(it.edges[0].address))));
}

#[test]
fn nor_does_it_at_edges_that_were_down_when_the_call_hung_up() {
    let (mut world, none) = (three_sites(100.0), VideoRate::NONE);
    let credentials = world.mint(none, [1, 0]);
    let call = credentials.each_ref().map(|it| world.join(it, none));
    world.run(Span::from_secs(2));
    remove_issuer(&mut world);
    let copies = call.map(|it| world.phone(it).caller.checkpoint());
    let is_edge = |&id: &RelayId| credentials.iter().any(|it| it.edges[0].address == address(id));
    let (edges, others): (Vec<_>, Vec<_>) = relays(&world).into_iter().partition(is_edge);
    others.iter().for_each(|&id| world.kill(address(id)));
    world.run(Span::from_secs(3));
    let now = world.now;
    world.phone(call[0]).caller.hang_up(now);
    world.run(Span::from_secs(75));
    others.iter().for_each(|&id| world.start(id));
    world.run(Span::from_secs(10));
    edges.iter().for_each(|&id| world.kill(address(id)));
    world.run(Span::from_secs(5));
    let again = Vec::from_iter(credentials.iter().zip(copies).map(|(it, copy)| world.resume(it, none, copy)));
    world.run(Span::from_secs(62));
    for party in again {
        assert!(world.phone(party).is_refused && world.phone(party).placement.is_none());
    }
}

/// Their tickets are too old, and their tokens have expired. Or else the call has hung up, and its issuer was removed.
#[test]
fn parties_that_resume_in_vain_are_told_that_they_are_refused() {
    for has_hung_up in [false, true] {
        let (mut world, none) = (three_sites(100.0), VideoRate::NONE);
        let credentials = world.mint(none, [1, 0]);
        let call = credentials.each_ref().map(|it| world.join(it, none));
        world.run(Span::from_secs(2));
        if has_hung_up {
            remove_issuer(&mut world);
        }
        let (copies, now) = (call.map(|it| world.phone(it).caller.checkpoint()), world.now);
        match has_hung_up {
            true => world.phone(call[0]).caller.hang_up(now),
            false => call.iter().for_each(|&it| world.kill(it)),
        }
        world.run(Span::from_secs(if has_hung_up { 75 } else { 310 }));
        let again = credentials.iter().zip(copies).map(|(it, copy)| world.resume(it, none, copy));
        let again: Vec<_> = again.collect();
        world.run(Span::from_secs(62));
        for party in again {
            assert!(world.phone(party).is_refused && world.phone(party).placement.is_none(), "{has_hung_up}");
        }
    }
}

/// Restarts every relay, with what it has saved if it `has_its_disk`.
fn restart_all(world: &mut World, has_its_disk: bool) {
    relays(world).into_iter().for_each(|id| world.restart(id, has_its_disk));
}

#[test]
fn nor_does_it_if_every_relay_has_restarted_since() {
    assert!(!is_revived(75, |world, _| restart_all(world, true)), "its tokens are void");
}

#[test]
fn nor_does_it_at_edges_that_have_lost_their_disks_while_another_remembers() {
    assert!(!is_revived(75, |world, parties| {
        parties.iter().for_each(|it| world.restart(it.edges[0].id, false));
        world.run(Span::from_secs(3));
    }));
    assert!(!is_revived(75, |world, parties| {
        parties.iter().for_each(|it| world.restart(it.edges[1].id, false));
        world.run(Span::from_secs(3));
        parties.iter().for_each(|it| world.kill(it.edges[0].address));
    }));
}

#[test]
fn relays_that_have_also_lost_their_disks_take_it_for_five_minutes_at_most() {
    assert!(is_revived(75, |world, _| restart_all(world, false)));
    assert!(!is_revived(305, |world, _| restart_all(world, false)));
}

#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_the_ticket_of_a_party_that_was_offline_at_a_step_of_the_clocks_has_lapsed() {
    for ahead_s in [0, 100] {
        let mut world = World::new(attack::directory(&[3, 2], 3.0));
        let leader = relays(&world).into_iter().find(|&it| world.status(it).leader).unwrap();
        let mut minted = std::iter::repeat_with(|| world.mint(VideoRate::USUAL, [0, 1]));
        let credentials = minted.find(|it| it[0].edges[0].id != leader).unwrap();
        let call = credentials.each_ref().map(|it| world.join(it, VideoRate::USUAL));
        world.run(Span::from_secs(3));
        let (edge, now, time) = (credentials[0].edges[0].id, world.now, world.unix_time());
        world.pause(call[0]);
        relays(&world).into_iter().for_each(|relay| world.relay(relay).set_wall_clock(now, time + ahead_s));
        world.run(Span::from_secs(1));
        world.kill(address(edge));
        world.wake(call[0]);
        for _ in 0..50 {
            world.run(ms(100));
            let is_whole = world.phone(call[0]).allowed == VideoRate::USUAL;
            assert!(is_whole || ahead_s > 0, "without the step it keeps its video");
            assert!(is_whole, "an admitted call was degraded");
        }
    }
}

#[test]
fn a_webrtc_call_outlives_its_home_site_and_its_fleet_secret_and_a_restart_of_every_relay() {
    let mut world = three_sites(100.0);
    let (_, parties) = call(&mut world, VideoRate::NONE);
    let (home, mut next) = (wire::SiteId(1), (*world.directory).clone());
    let gone = Vec::from_iter(next.relays_at(home));
    gone.into_iter().for_each(|relay| world.kill(address(relay)));
    world.run(Span::from_secs(3));
    next.sites.remove(&home);
    next.sites.values_mut().for_each(|site| site.neighbours.retain(|&it| it != home));
    world.reload(next);
    set_secrets(&mut world, &[NEXT_KEY, attack::FLEET_SECRET]);
    world.run(Span::from_secs(60));
    set_secrets(&mut world, &[NEXT_KEY]);
    for _ in 0..2 {
        restart_each(&mut world, |relay| relay.set_fleet_secrets(vec![NEXT_KEY]));
    }
    let before = parties.map(|it| world.browser(it).heard[0]);
    world.run(Span::from_secs(1));
    assert!((0..2).all(|it| world.browser(parties[it]).heard[0] > before[it] + 40), "the call is lost");
}

#[test]
fn a_webrtc_call_that_has_outlasted_its_credential_outlives_a_restart_of_all_its_candidates() {
    restart_under_an_old_webrtc_call(true);
}

/// No relay can then tell it from a party that comes too late.
#[test]
#[should_panic(expected = "an admitted call goes on")]
fn known_issue_a_webrtc_call_that_has_outlasted_its_credential_dies_with_all_its_candidates_disks() {
    restart_under_an_old_webrtc_call(false);
}

fn restart_under_an_old_webrtc_call(have_disks: bool) {
    for age_s in [5, 65] {
        let mut world = three_sites(100.0);
        let (_, [a, _]) = call(&mut world, VideoRate::NONE);
        world.run(Span::from_secs(age_s));
        restart_all(&mut world, have_disks);
        world.run(Span::from_secs(15));
        let before = world.browser(a).heard[0];
        world.run(Span::from_secs(1));
        let is_heard = world.browser(a).heard[0] > before;
        assert!(is_heard || age_s > 60, "the control has failed");
        assert!(is_heard, "an admitted call goes on");
    }
}

/// Its edge had no way to vouch for it there, and has died. A voucher is otherwise shown only when no relay answers.
#[test]
fn a_caller_shows_its_voucher_to_a_relay_that_has_found_its_token_void() {
    let mut world = World::new(attack::directory(&[2, 2], 100.0));
    let credentials = world.mint(VideoRate::NONE, [1, 0]);
    let call = credentials.each_ref().map(|it| world.join(it, VideoRate::NONE));
    world.run(Span::from_secs(2));
    remove_issuer(&mut world);
    let (saved, [edge, standby]) =
        (world.phone(call[0]).caller.checkpoint(), [0, 1].map(|it| credentials[0].edges[it].id));
    world.kill(call[0]);
    world.kill(address(edge));
    relays(&world).into_iter().filter(|&it| it != edge).for_each(|it| world.start(it));
    for _ in 0..3 {
        world.run(Span::from_secs(6));
        world.intrude(standby, &credentials[0].token);
    }
    let again = world.resume(&credentials[0], VideoRate::NONE, saved);
    assert!(is_heard(&mut world, [again, call[1]]));
}

/// Any answer would keep the caller from its last resort.
#[test]
fn a_relay_does_not_answer_a_removed_issuers_token_until_it_has_seen_a_voucher_or_a_blank() {
    let mut world = three_sites(100.0);
    let [credential, _] = world.mint(VideoRate::NONE, [1, 0]);
    remove_issuer(&mut world);
    let token = credential.token.as_bytes();
    let answers = [token, token, token, &wire::access::Voucher::BLANK.before(token)].map(|greeting| {
        world.run(Span::from_secs(6));
        let caller = world.greet(credential.edges[0].id, greeting);
        world.run(ms(100));
        world.rogue(caller).is_connected()
    });
    assert_eq!(answers, [false, false, false, true]);
}
