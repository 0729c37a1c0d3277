//! Good tokens that are not honoured: those that are denied, far too old, or for another fleet.

use std::net::SocketAddr;

use attack::{APP_KEY, Handle, UNIX_START, World, address, directory, relay};
use wire::access::{LONGEST_CALL_S, Reason, Refusal, State};
use wire::{CallId, Claims, Credential, Denied, Directory, Issuer, Kind, Span, UserId, VideoRate};

use crate::webrtc::{answers, edge_of, next_audio};
use crate::{Plot, attach, ms, streams_held, three_sites};

fn deny(world: &mut World, denied: Denied) {
    world.reload(Directory { denied, ..(*world.directory).clone() });
    world.run(ms(1_100));
}

fn calls(names: &[&str]) -> Denied {
    Denied { calls: names.iter().map(|name| CallId::named(name)).collect(), ..Denied::default() }
}

pub fn amended(credential: &Credential, change: impl FnOnce(&mut Claims)) -> Credential {
    let mut claims = Claims::peek(&credential.token).unwrap();
    change(&mut claims);
    Credential { token: Issuer::new(&APP_KEY).sign(&claims), ..credential.clone() }
}

/// Whether a packet that one hand-made party sends now reaches any of the other's sessions.
fn passes(world: &mut World, from: Handle, to: &[Handle]) -> bool {
    let heard = |world: &mut World| to.iter().map(|&to| world.rogue(to).payloads(Kind::Audio).count()).sum();
    let before: usize = heard(world);
    let body = world.now.0.to_le_bytes().repeat(5);
    world.rogue(from).say(Kind::Audio, &body);
    world.run(ms(200));
    heard(world) > before
}

fn reason(world: &mut World, party: Handle) -> Option<Reason> {
    if let State::Refused(Refusal { reason, .. }) = world.rogue(party).state()? { Some(reason) } else { None }
}

#[test]
fn a_call_that_is_denied_ends_and_its_ticket_resumes_it_nowhere() {
    let mut world = three_sites(100.0);
    let (plot, bystanders) =
        (Plot::hatch(&mut world, VideoRate::USUAL, [0, 2]), world.call(VideoRate::NONE, [0, 0]));
    let ([a, b], honest) = (plot.parties, world.mint(VideoRate::USUAL, [0, 1]));
    let phones = honest.each_ref().map(|credential| world.join(credential, VideoRate::USUAL));
    world.run(ms(500));
    assert!(passes(&mut world, a, &[b]) && world.phone(phones[0]).has_heard());

    deny(&mut world, calls(&[&plot.credentials[0].call, &honest[0].call]));
    assert!(phones.iter().all(|&phone| world.phone(phone).is_refused));
    assert!(!passes(&mut world, a, &[b]) && !passes(&mut world, b, &[a]));
    let moved = plot.resume(&mut world, plot.edge(1));
    assert_eq!([a, b, moved].map(|party| reason(&mut world, party)), [Some(Reason::Denied); 3]);
    world.run(Span::from_secs(5));
    assert_eq!((streams_held(&world), world.lost(bystanders)), (0.0, 0));
}

/// No goodbye can say so, since the denied party's app is dead.
#[test]
fn the_other_party_is_told_of_a_denial_by_its_edge() {
    for is_page in [false, true] {
        let mut world = three_sites(100.0);
        let [for_eve, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let for_eve = amended(&for_eve, |claims| claims.sub = Some("eve".into()));
        let leg = Claims::peek(&for_bob.token).unwrap().leg();
        let [eve, bob] = [for_eve, for_bob.clone()].map(|it| match is_page {
            true => world.browse(&attack::with_ice(it)),
            false => world.join(&it, VideoRate::NONE),
        });
        world.run(Span::from_secs(3));
        world.kill(eve);
        let is_told = |world: &mut World| {
            let (now, edges) = (world.now, for_bob.edges.iter());
            let mut refusals = edges.filter_map(|edge| world.relay(edge.id).page_status(now, leg).refusal);
            if is_page { refusals.any(|it| it.reason == Reason::Denied) } else { world.phone(bob).is_refused }
        };
        world.run(Span::from_secs(5));
        assert!(!is_told(&mut world));
        deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
        world.run(ms(300));
        assert!(is_told(&mut world), "a page: {is_page}");
    }
}

#[test]
fn a_webrtc_user_is_denied() {
    let mut world = three_sites(100.0);
    let [for_eve, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let for_eve = amended(&for_eve, |claims| claims.sub = Some("eve".into()));
    let [_, bob] = [for_eve, for_bob].map(|it| world.browse(&attack::with_ice(it)));
    world.run(Span::from_secs(3));
    deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
    let before = world.browser(bob).heard;
    assert!(before[0] > 0);
    world.run(ms(500));
    assert_eq!(world.browser(bob).heard, before, "a denied user's media stops within a second");
}

#[test]
fn a_user_who_is_denied_is_cut_off_at_edge_and_standby_and_joins_no_new_call() {
    let mut world = three_sites(100.0);
    let as_eve = |credential: &Credential| amended(credential, |claims| claims.sub = Some("eve".into()));
    let [for_eve, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let (for_eve, [edge, standby]) = (as_eve(&for_eve), [0, 1].map(|rank| for_eve.edges[rank].id));
    let eve = [edge, standby].map(|relay| world.intrude(relay, &for_eve.token));
    world.rogue(eve[0]).attach(None, Some(standby));
    world.rogue(eve[1]).stand_by();
    let bob = attach(&mut world, for_bob.edges[0].id, &for_bob.token, None);
    world.run(ms(500));
    assert!(passes(&mut world, bob, &eve));

    deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
    assert!(!passes(&mut world, bob, &eve) && !passes(&mut world, eve[0], &[bob]));
    let next = as_eve(&world.mint(VideoRate::NONE, [0, 1])[0]);
    let again = attach(&mut world, next.edges[0].id, &next.token, None);
    assert_eq!(reason(&mut world, again), Some(Reason::Denied));
}

#[test]
fn a_webrtc_call_that_is_denied_ends() {
    let mut world = three_sites(100.0);
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(3));
    deny(&mut world, calls(&[&credentials[0].call]));
    let heard = |world: &mut World| parties.map(|party| world.browser(party).heard[0]);
    let before = heard(&mut world);
    world.run(Span::from_secs(10));
    assert!(before[0] > 0 && heard(&mut world) == before);
    assert_eq!(world.total(|status| status.callers), 0);
}

#[test]
fn a_call_ends_a_day_after_its_tokens_expire_though_it_never_moves() {
    let mut world = three_sites(100.0);
    let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    let [a, b] = [0, 1].map(|party| {
        let old = amended(&plot.credentials[party], |claims| claims.exp = UNIX_START + 6 - LONGEST_CALL_S);
        attach(&mut world, old.edges[0].id, &old.token, Some(plot.tickets[party].clone()))
    });
    world.run(ms(500));
    assert!(passes(&mut world, a, &[b]));
    world.run(Span::from_secs(4));
    assert!(!passes(&mut world, a, &[b]));
    assert_eq!(reason(&mut world, a), Some(Reason::Expired));
    world.run(Span::from_secs(5));
    assert_eq!(streams_held(&world), 0.0);
}

#[test]
fn a_token_for_another_fleet_with_the_same_issuer_gets_no_answer() {
    let mut world = World::new(Directory { audience: Some("ours".into()), ..directory(&[1, 1], 100.0) });
    let [ours, _] = world.mint(VideoRate::NONE, [0, 1]);
    for (audience, is_honoured) in [(Some("ours"), true), (Some("theirs"), false), (None, false)] {
        let token = amended(&ours, |claims| claims.aud = audience.map(Into::into)).token;
        let caller = world.intrude(relay(0, 0), &token);
        assert_eq!(world.rogue(caller).is_connected(), is_honoured, "{audience:?}");
    }
}

/// The backend mints the party's credential again: for another user, or now with a user.
#[test]
fn a_webrtc_user_who_came_with_a_second_credential_is_denied() {
    for first in [Some("ada"), None] {
        let mut world = three_sites(100.0);
        let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let of =
            |user: Option<&str>| attack::with_ice(amended(&credential, |it| it.sub = user.map(Into::into)));
        let (earlier, bob) = (world.browse(&of(first)), world.browse(&attack::with_ice(for_bob)));
        world.run(Span::from_secs(3));
        world.kill(earlier);
        let eve = world.browse(&of(Some("eve")));
        world.run(Span::from_secs(5));
        let heard = |world: &mut World| [eve, bob].map(|it| world.browser(it).heard[0]);
        assert!(heard(&mut world)[0] > 0, "the second credential does not work");

        deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
        let before = heard(&mut world);
        world.run(ms(500));
        assert_eq!(heard(&mut world), before, "a denied user's media stops within a second");
    }
}

/// She shows a credential that names her among others that don't, and after her denial comes back with one of those.
#[test]
fn a_denied_webrtc_user_does_not_return_with_another_credential_that_she_has_shown() {
    for others in [0, 18] {
        let mut world = three_sites(100.0);
        let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let of = |user: Option<String>| attack::with_ice(amended(&credential, |it| it.sub = user.clone()));
        let (mut party, bob) = (world.browse(&of(None)), world.browse(&attack::with_ice(for_bob)));
        let mut come_as = |world: &mut World, user: Option<String>, seconds| {
            world.kill(party);
            party = world.browse(&of(user));
            world.run(Span::from_secs(seconds));
            let before = world.browser(bob).heard[0];
            world.run(ms(500));
            world.browser(party).heard[0] > 0 || world.browser(bob).heard[0] > before
        };
        world.run(Span::from_secs(3));
        assert!(come_as(&mut world, Some("eve".into()), 5));
        (0..others).for_each(|n| _ = come_as(&mut world, Some(format!("user {n}")), 1));
        assert!(come_as(&mut world, None, 5));

        deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
        assert!(!come_as(&mut world, None, 12), "she is back");
        if others == 0 {
            assert!(come_as(&mut world, Some("ada".into()), 10), "her place can be given to another");
        } else {
            deny(&mut world, Denied::default());
            assert!(come_as(&mut world, None, 10), "the denial can be undone");
        }
    }
}

/// The leg has gone from Eve to Ada, who has her own credential.
#[test]
fn a_users_denial_does_not_touch_her_successor() {
    let mut world = three_sites(100.0);
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
    let (eve, _) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
    world.run(Span::from_secs(3));
    world.kill(eve);
    let ada = world.browse(&of("ada"));
    world.run(Span::from_secs(5));
    deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
    let before = world.browser(ada).heard[0];
    world.run(Span::from_secs(2));
    assert!(world.browser(ada).heard[0] - before > 90);
}

#[test]
fn a_users_denial_does_not_refuse_the_successor_who_comes_just_after_it() {
    for home in [0, 2] {
        let mut world = three_sites(100.0);
        let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let for_bob = attack::with_ice(for_bob);
        let eve = world.browse(&attack::with_ice(amended(&credential, |it| it.sub = Some("eve".into()))));
        let bob = world.browse(&for_bob);
        world.run(Span::from_secs(3));
        deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
        [eve, bob].into_iter().for_each(|it| world.kill(it));
        let [elsewhere, _] = world.mint(VideoRate::NONE, [home, 1]);
        let elsewhere = Credential { call: credential.call.clone(), ..elsewhere };
        let ada = world.browse(&attack::with_ice(amended(&elsewhere, |it| {
            (it.call, it.sub) = (credential.call.clone(), Some("ada".into()));
        })));
        world.run(Span::from_secs(3));
        assert!(!world.browser(ada).is_refused, "from site {home}");
    }
}

/// Relays end Eve's leg within a second of her denial, and keep her session for four more.
#[test]
fn the_end_of_a_denied_users_session_does_not_end_her_successors() {
    for wait_ms in [0, 300, 600, 1_100] {
        let mut world = three_sites(100.0);
        let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
        let (eve, bob) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
        world.browser(bob).is_judged = false;
        world.run(Span::from_secs(3));
        world.kill(eve);
        let denied = Denied { users: [UserId::named("eve")].into(), ..Denied::default() };
        world.reload(Directory { denied, ..(*world.directory).clone() });
        world.run(ms(wait_ms));
        let ada = world.browse(&of("ada"));
        world.run(Span::from_secs(8));
        let before = world.browser(ada).heard[0];
        world.run(Span::from_secs(2));
        assert!(!world.browser(ada).is_refused && world.browser(ada).heard[0] > before + 90, "{wait_ms}");
    }
}

#[test]
fn a_denial_that_is_undone_at_once_does_not_keep_a_later_user_from_the_leg() {
    let mut world = three_sites(100.0);
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
    let (eve, _) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
    world.run(Span::from_secs(3));
    let denied = Denied { users: [UserId::named("eve")].into(), ..Denied::default() };
    world.reload(Directory { denied, ..(*world.directory).clone() });
    deny(&mut world, Denied::default());
    world.kill(eve);
    let ada = world.browse(&of("ada"));
    world.run(Span::from_secs(5));
    assert!(world.browser(ada).heard[0] > 100);
}

/// Eve has not left, so each relay has last had a check from either of the two.
#[test]
fn a_denial_gives_a_leg_to_the_other_user_who_is_checking_for_it() {
    for wait_ms in [3_000, 3_700, 4_400, 5_100] {
        let mut world = three_sites(100.0);
        let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
        let (eve, bob) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
        world.run(Span::from_secs(3));
        let ada = world.browse(&of("ada"));
        world.run(ms(wait_ms));
        deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
        let heard = |world: &mut World| [eve, bob, ada].map(|it| world.browser(it).heard[0]);
        let before = heard(&mut world);
        world.run(Span::from_secs(3));
        let after = heard(&mut world);
        assert!(after[0] == before[0] && after[2] > before[2] + 90, "{wait_ms}: {before:?}, {after:?}");
    }
}

/// Ada's edge announces her address before her first check has reached the standbys, which knew only Eve's.
#[test]
fn a_successor_is_not_taken_for_the_denied_user_where_she_was_first_only_heard_of() {
    let mut world = three_sites(100.0);
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
    let (eve, _) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
    world.run(Span::from_secs(3));
    let edge = edge_of(&mut world, eve);
    let others: Vec<_> = world.directory.relays().filter(|&it| it != edge).collect();
    world.kill(eve);
    let ada = world.browse(&of("ada"));
    for (is_severed, seconds) in [(true, 1), (false, 8)] {
        others.iter().for_each(|&it| world.sever(ada, address(it), is_severed));
        world.run(Span::from_secs(seconds));
    }
    deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
    for relay in others {
        assert!(answers(&mut world, relay, &of("ada").ice.unwrap()) > 0, "{relay:?} bars her");
    }
}

/// Ada has only listened, and has just left. Eve sends no more checks, but goes on with her audio and answers challenges.
#[test]
fn a_denied_users_audio_does_not_pass_for_her_successors_at_a_new_address() {
    for moves_at in [None, Some(0), Some(100)] {
        let mut world = three_sites(100.0);
        let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
        let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
        let (eve, bob) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
        world.browser(bob).is_judged = false;
        world.run(Span::from_secs(3));
        let (edge, mut packet) = (address(edge_of(&mut world, eve)), next_audio(&mut world, eve));
        world.kill(eve);
        let ada = world.browse(&of("ada"));
        world.browser(ada).is_muted = true;
        world.run(Span::from_secs(3));
        world.kill(ada);
        let (first, mut at) = (u16::from_be_bytes([packet[2] ^ 0x40, packet[3]]), eve);
        for tick in 0..200_u16 {
            if moves_at == Some(tick) {
                at = SocketAddr::new(eve.ip(), eve.port() + 1);
            }
            if tick == 25 {
                let denied = Denied { users: [UserId::named("eve")].into(), ..Denied::default() };
                world.reload(Directory { denied, ..(*world.directory).clone() });
            }
            world.tap = Some(Vec::new());
            packet[2..4].copy_from_slice(&first.wrapping_add(tick + 1).to_be_bytes());
            world.inject(at, edge, &packet);
            world.run(ms(20));
            for (from, to, datagram) in world.tap.take().unwrap() {
                let is_media = datagram[0] >> 6 == 2 && [at, bob].contains(&to);
                assert!(!is_media || tick < 75, "{moves_at:?}: she is still in the call");
                if to == at && datagram[..2] == [0, 1] {
                    world.inject(at, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
                }
            }
        }
    }
}

/// Eve checks only her edge, and Ada all candidates. Eve changes her port, and after her denial sends to the standby.
#[test]
fn a_denied_user_does_not_stay_at_a_standby_that_has_only_heard_of_her_address() {
    let mut world = three_sites(100.0);
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let of = |user: &str| amended(&credential, |it| it.sub = Some(user.into()));
    let [edge, standby] = [0, 1].map(|rank| credential.edges[rank].address);
    let eve =
        world.browse(&attack::with_ice(Credential { edges: credential.edges[..1].to_vec(), ..of("eve") }));
    let bob = world.browse(&attack::with_ice(for_bob));
    world.run(Span::from_secs(5));
    let ada = world.browse(&attack::with_ice(of("ada")));
    (world.browser(ada).is_muted, world.browser(bob).is_judged) = (true, false);
    world.run(Span::from_secs(3));
    world.kill(ada);
    world.run(Span::from_secs(1));
    let (mut packet, at) = (next_audio(&mut world, eve), SocketAddr::new(eve.ip(), eve.port() + 1));
    let (first, mut is_known) = (u16::from_be_bytes([packet[2] ^ 0x40, packet[3]]), false);
    world.kill(eve);
    for tick in 0..300_u16 {
        if tick == 50 {
            assert!(is_known, "the standby has heard of her address");
            let denied = Denied { users: [UserId::named("eve")].into(), ..Denied::default() };
            world.reload(Directory { denied, ..(*world.directory).clone() });
        }
        world.tap = Some(Vec::new());
        packet[2..4].copy_from_slice(&first.wrapping_add(tick + 1).to_be_bytes());
        world.inject(at, if tick < 50 { edge } else { standby }, &packet);
        world.run(ms(20));
        for (from, to, datagram) in world.tap.take().unwrap() {
            let is_media = datagram[0] >> 6 == 2 && [at, bob].contains(&to);
            assert!(!is_media || tick < 100, "she is still in the call");
            if to == at && datagram[..2] == [0, 1] {
                is_known |= from == standby;
                world.inject(at, from, &[&[1, 0x11, 0, 0], &datagram[4..20]].concat());
            }
        }
    }
}

#[test]
fn a_waiting_webrtc_party_is_judged_by_the_credential_that_it_now_uses() {
    let mut world = three_sites(100.0);
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let soon = world.unix_time() + 5;
    let first = world.browse(&attack::with_ice(amended(&credential, |it| it.exp = soon)));
    world.run(Span::from_secs(3));
    world.kill(first);
    let party = world.browse(&attack::with_ice(credential));
    world.run(Span::from_secs(6));
    let edge = crate::webrtc::edge_of(&mut world, party);
    world.kill(attack::address(edge));
    world.run(Span::from_secs(2));
    world.browse(&attack::with_ice(for_bob));
    world.run(Span::from_secs(5));
    assert!(!world.browser(party).is_refused && world.browser(party).heard[0] > 0);
}

/// The backend mints the leg again, and its page connects anew at the same edge.
#[test]
fn a_webrtc_party_gets_the_video_of_the_credential_that_it_now_uses() {
    let mut world = World::new(attack::directory(&[1, 1], 100.0));
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let with_video = amended(&credential, |it| it.video_kbps = VideoRate::USUAL);
    let call = CallId::named(&credential.call);
    let [first, bob] = [credential, for_bob.clone()].map(|it| world.browse(&attack::with_ice(it)));
    world.run(Span::from_secs(3));
    world.kill(first);
    world.kill(bob);
    let [party, _] = [with_video, for_bob].map(|it| world.browse(&attack::with_ice(it)));
    world.browser(party).video_packets = 2;
    world.run(Span::from_secs(8));
    let (edge, now) = (edge_of(&mut world, party), world.now);
    let legs = world.relay(edge).call(now, call);
    assert!(legs.iter().any(|leg| leg.video_kbps >= VideoRate(1_000)), "{legs:?}");
}

/// No relay can tell her from the credential's rightful holder.
#[test]
fn a_denied_webrtc_user_whose_credential_does_not_name_her_is_stopped_by_a_denial_of_her_call() {
    let mut world = three_sites(100.0);
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let of = |user: Option<&str>| attack::with_ice(amended(&credential, |it| it.sub = user.map(Into::into)));
    for user in [None, Some("eve")] {
        let party = world.browse(&of(user));
        world.run(Span::from_secs(3));
        world.kill(party);
    }
    world.run(Span::from_secs(25));
    deny(&mut world, Denied { users: [UserId::named("eve")].into(), ..Denied::default() });
    let (party, _) = (world.browse(&of(None)), world.browse(&attack::with_ice(for_bob)));
    world.run(Span::from_secs(5));
    assert!(world.browser(party).heard[0] > 0);
    deny(&mut world, Denied { calls: [wire::CallId::named(&credential.call)].into(), ..Denied::default() });
    world.run(Span::from_secs(1));
    let before = world.browser(party).heard[0];
    world.run(Span::from_secs(5));
    assert_eq!(world.browser(party).heard[0], before);
}

#[test]
fn the_record_of_a_webrtc_party_names_the_user_of_the_credential_that_it_now_uses() {
    let mut world = World::new(attack::directory(&[1, 1], 100.0));
    let [credential, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let of = |user: &str| attack::with_ice(amended(&credential, |it| it.sub = Some(user.into())));
    let (eve, bob) = (world.browse(&of("eve")), world.browse(&attack::with_ice(for_bob)));
    world.run(Span::from_secs(3));
    world.kill(eve);
    let ada = world.browse(&of("ada"));
    world.run(Span::from_secs(5));
    [ada, bob].into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(60));
    let last = world.stretches.iter().rfind(|it| it.user.is_some()).unwrap();
    assert_eq!(last.user, Some(UserId::named("ada").to_string()));
}
