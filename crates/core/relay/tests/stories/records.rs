//! What a call's record says, beside what happened to the call.

use attack::{Handle, World, address, directory};
use meshline_relay::{AdmissionRecord, Blame, CallRecord, Ending, Line, Stretch, merge, reports};
use wire::{Credential, Party, RelayId, SiteId, Span, VideoRate};

use crate::webrtc::edge_of;

fn call(sites: &[u8], homes: [u8; 2]) -> (World, [Credential; 2], [Handle; 2]) {
    let mut world = World::new(directory(sites, 100.0));
    let credentials = world.mint(VideoRate::NONE, homes);
    let phones = credentials.each_ref().map(|credential| world.join(credential, VideoRate::NONE));
    world.run(Span::from_secs(5));
    (world, credentials, phones)
}

fn hang_up(world: &mut World, phone: Handle) {
    let now = world.now;
    world.phone(phone).caller.hang_up(now);
    world.run(Span::from_secs(1));
}

/// The one record that the stretches so far make. Their order, and repeats, make no difference.
fn logged(world: &World) -> Option<CallRecord> {
    let mut records = merge(&world.stretches);
    assert_eq!(records, merge(world.stretches.iter().rev().chain(&world.stretches)));
    assert!(records.len() <= 1, "{records:#?}");
    records.pop()
}

fn record(mut world: World) -> CallRecord {
    world.run(Span::from_secs(80));
    logged(&world).unwrap()
}

/// Whether each leg that an edge has counted was hit, and its blame.
fn counted(world: &World) -> Vec<(Party, bool, Option<Blame>)> {
    let last = world.stretches.iter().filter(|it| it.is_last());
    let mut legs = Vec::from_iter(last.map(|it| (it.party, it.verdict().is_hit, it.verdict().blame)));
    legs.sort();
    legs
}

#[test]
fn a_silence_until_the_end_is_blamed_on_a_sender_that_died() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    world.kill(a);
    world.run(Span::from_secs(6));
    hang_up(&mut world, b);
    assert_eq!(counted(&world), [(Party::B, false, Some(Blame::Unknown))]);
    assert_eq!(record(world).blame, Some(Blame::LastMile(Party::A)));
}

#[test]
fn a_denial_is_blamed_on_nobody() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [for_eve, for_bob] = world.mint(VideoRate::NONE, [0, 1]);
    let for_eve = crate::denials::amended(&for_eve, |claims| claims.sub = Some("eve".into()));
    let [_, bob] = [for_eve, for_bob].map(|it| world.join(&it, VideoRate::NONE));
    world.run(Span::from_secs(5));
    let mut next = (*world.directory).clone();
    next.denied.users.insert(wire::UserId::named("eve"));
    world.reload(next);
    world.run(Span::from_secs(6));
    hang_up(&mut world, bob);
    let record = record(world);
    assert_eq!((record.blame, record.is_complete, record.parties[0].ending), (None, true, Ending::Denied));
}

/// Each edge finds its party denied at its own moment, so one party often hears of it from the other's edge.
#[test]
fn both_parties_of_a_denied_call_are_recorded_as_denied() {
    let mut world = World::new(directory(&[2, 1], 100.0));
    let mut next = (*world.directory).clone();
    for _ in 0..6 {
        for credential in world.mint(VideoRate::NONE, [0, 1]) {
            world.join(&credential, VideoRate::NONE);
            next.denied.calls.insert(wire::CallId::named(&credential.call));
        }
    }
    world.run(Span::from_secs(5));
    world.reload(next);
    world.run(Span::from_secs(80));
    let records = merge(&world.stretches);
    let endings = Vec::from_iter(records.iter().flat_map(|it| &it.parties).map(|it| it.ending));
    assert_eq!(endings, [Ending::Denied; 12]);
    assert!(records.iter().all(|it| it.blame.is_none() && it.is_complete), "{records:#?}");
}

#[test]
fn a_silence_until_the_end_is_blamed_on_the_overlay_if_it_began_there() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    let [london, paris] =
        [0, 1].map(|site| Vec::from_iter(world.directory.relays_at(SiteId(site)).map(address)));
    for (&near, &far) in london.iter().flat_map(|near| paris.iter().map(move |far| (near, far))) {
        world.broken_paths.extend([[near, far], [a, far], [near, b]]);
    }
    world.run(Span::from_secs(6));
    hang_up(&mut world, b);
    assert!(counted(&world).contains(&(Party::B, true, Some(Blame::Overlay))));
    world.broken_paths.clear();
    let record = record(world);
    assert_eq!((record.blame, record.is_hit), (Some(Blame::Overlay), true));
}

#[test]
fn the_gap_of_an_edge_that_comes_back_is_blamed_on_the_overlay() {
    let (mut world, credentials, [a, _]) = call(&[1], [0, 0]);
    world.kill(address(credentials[0].edges[0].id));
    world.run(Span::from_secs(1));
    world.start(credentials[0].edges[0].id);
    world.run(Span::from_secs(6));
    hang_up(&mut world, a);
    let record = record(world);
    assert_eq!((record.blame, record.is_hit), (Some(Blame::Overlay), true));
}

#[test]
fn a_party_that_joins_again_does_not_shorten_its_call() {
    let (mut world, credentials, [a, _]) = call(&[2, 2], [0, 1]);
    world.run(Span::from_secs(10));
    world.kill(a);
    let a = world.join(&credentials[0], VideoRate::NONE);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    assert!((19..=21).contains(&record(world).seconds));
}

#[test]
fn a_dead_downlink_is_not_blamed_on_the_overlay_because_the_sender_gave_up_first() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    world.deafen(b);
    world.run(Span::from_secs(1));
    hang_up(&mut world, a);
    world.run(Span::from_secs(5));
    hang_up(&mut world, b);
    let record = record(world);
    assert_ne!(record.blame, Some(Blame::Overlay));
}

#[test]
fn a_party_that_was_offline_for_longer_than_its_edge_waits_is_blamed_for_that() {
    for (seconds, has_uplink) in [(35, false), (55, false), (40, true)] {
        let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
        let relays = Vec::from_iter(world.directory.relays().map(address));
        world.broken_paths.extend(relays.iter().map(|&relay| [relay, a]));
        world.broken_paths.extend(relays.iter().map(|&relay| [a, relay]).filter(|_| !has_uplink));
        world.run(Span::from_secs(seconds));
        world.broken_paths.clear();
        world.run(Span::from_secs(15));
        hang_up(&mut world, a);
        hang_up(&mut world, b);
        assert_eq!(record(world).blame, Some(Blame::LastMile(Party::A)), "after {seconds} s");
    }
}

#[test]
fn a_cut_is_not_forgotten_when_its_party_restarts() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    let [london, paris] =
        [0, 1].map(|site| Vec::from_iter(world.directory.relays_at(SiteId(site)).map(address)));
    for (&near, &far) in london.iter().flat_map(|near| paris.iter().map(move |far| (near, far))) {
        world.broken_paths.extend([[near, far], [a, far], [near, b]]);
    }
    world.run(Span::from_secs(2));
    world.broken_paths.clear();
    world.run(Span::from_secs(15));
    let saved = world.phone(b).caller.checkpoint();
    world.kill(b);
    let b = world.resume(&credentials[1], VideoRate::NONE, saved);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    hang_up(&mut world, b);
    assert_eq!(record(world).parties[1].blame, Some(Blame::Overlay));
}

#[test]
fn a_takeover_logs_nothing_and_the_successor_then_logs_the_dead_edges_media_too() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    world.run(Span::from_secs(7));
    world.kill(address(credentials[0].edges[0].id));
    world.run(Span::from_secs(3));
    assert_eq!(world.stretches, []);
    [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
    assert_eq!(counted(&world), [(Party::A, true, None), (Party::B, true, None)]);
    let Stretch { before, carried, .. } = *world.stretches.iter().find(|it| it.party == Party::A).unwrap();
    assert!(before.from_party.audio.received > 450 && carried.from_party.audio.received > 130);
    let record = record(world);
    assert_eq!((record.is_complete, record.is_hit, record.blame, record.seconds), (true, true, None, 15));
}

#[test]
fn a_drain_loses_no_packet_from_the_record_and_counts_each_leg_once() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    let now = world.now;
    world.relay(credentials[0].edges[0].id).drain(now);
    world.run(Span::from_secs(5));
    assert!(!logged(&world).unwrap().is_complete);
    [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
    assert_eq!(counted(&world), [(Party::A, false, None), (Party::B, false, None)]);
    let party = &record(world).parties[0];
    assert!(party.at_edge.audio.received.abs_diff(party.at_party.unwrap().audio.received) <= 3, "{party:?}");
}

#[test]
fn an_edge_that_was_paused_or_cut_off_adds_no_leg_and_no_harm() {
    for (is_paused, seconds) in [(true, 3), (true, 40), (false, 3), (false, 40)] {
        let (mut world, credentials, [a, b]) = call(&[3, 3], [0, 1]);
        let edge = address(credentials[0].edges[0].id);
        let others = Vec::from_iter(world.directory.relays().map(address).chain([a]));
        others.iter().filter(|&&it| it != edge && !is_paused).for_each(|&it| world.sever(edge, it, true));
        is_paused.then(|| world.pause(edge));
        world.run(Span::from_secs(seconds));
        others.iter().for_each(|&it| world.sever(edge, it, false));
        world.wake(edge);
        world.run(Span::from_secs(5));
        [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
        world.run(Span::from_secs(40));
        assert_eq!(
            counted(&world),
            [(Party::A, true, None), (Party::B, true, None)],
            "{is_paused} {seconds}"
        );
        let record = record(world);
        assert_eq!((record.is_complete, record.blame), (true, None), "{record:#?}");
    }
}

#[test]
fn a_step_of_the_edges_clocks_is_no_part_of_a_calls_length() {
    for (step, sites) in [(60, 0..2), (-60, 0..2), (60, 0..1), (-60, 1..2)] {
        let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
        let (now, date) = (world.now, world.unix_time().saturating_add_signed(step));
        for relay in sites.flat_map(|site| [0, 1].map(|index| attack::relay(site, index))) {
            world.relay(relay).set_wall_clock(now, date);
        }
        world.run(Span::from_secs(3));
        [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
        let record = record(world);
        assert!(record.seconds.abs_diff(8) <= 1 && record.blame.is_none(), "{step}: {record:#?}");
    }
}

#[test]
fn a_name_that_is_used_again_much_later_is_another_call() {
    let (mut world, _, [a, b]) = call(&[2, 2], [0, 1]);
    [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
    let later = |it: &Stretch| {
        let [admitted, began, ended] = [it.admitted, it.began, it.ended].map(|time| time + 400);
        Stretch { admitted, began, ended, ..it.clone() }
    };
    let again = Vec::from_iter(world.stretches.iter().map(later));
    assert_eq!(
        Vec::from_iter(merge(again.iter().chain(&world.stretches)).iter().map(|it| it.seconds)),
        [5, 5]
    );
}

#[test]
fn harm_that_only_a_party_saw_is_not_forgotten_when_it_restarts() {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    world.deafen(b);
    world.run(Span::from_secs(1));
    world.wake(b);
    world.run(Span::from_secs(2));
    let saved = wire::decode(&wire::encode(&world.phone(b).caller.checkpoint())).unwrap();
    world.kill(b);
    let b = world.resume(&credentials[1], VideoRate::NONE, saved);
    world.run(Span::from_secs(5));
    hang_up(&mut world, a);
    hang_up(&mut world, b);
    let party = &record(world).parties[1];
    assert!(party.blame.is_some() && party.at_party.unwrap().audio.worst_gap_ms >= 500, "{party:?}");
}

/// A WebRTC call between these `homes`, and its parties' edges.
fn webrtc_call(homes: [u8; 2]) -> (World, [Credential; 2], [Handle; 2], [RelayId; 2]) {
    let mut world = World::new(directory(&[3, 3], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, homes);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(6));
    parties.into_iter().for_each(|it| world.browser(it).is_judged = false);
    let edges = parties.map(|it| edge_of(&mut world, it));
    (world, credentials, parties, edges)
}

#[test]
fn a_webrtc_party_that_was_away_and_leaves_last_does_not_shorten_its_call() {
    let (mut world, credentials, [a, b], _) = webrtc_call([0, 1]);
    world.kill(a);
    world.run(Span::from_secs(25));
    let a = world.browse(&credentials[0]);
    world.browser(a).is_judged = false;
    world.run(Span::from_secs(12));
    for party in [b, a] {
        world.kill(party);
        world.run(Span::from_secs(1));
    }
    world.run(Span::from_secs(25));
    let record = logged(&world).unwrap();
    assert_eq!(
        (record.seconds.abs_diff(43) <= 1 && !record.is_hit, record.blame),
        (true, Some(Blame::LastMile(Party::A))),
        "{record:#?}"
    );
}

#[test]
fn a_webrtc_call_that_ended_just_before_an_edge_died_has_a_whole_record() {
    for (homes, dying, is_restarted) in [([0, 1], 0, false), ([0, 1], 1, true), ([0, 0], 0, false)] {
        let (mut world, _, [a, b], edges) = webrtc_call(homes);
        world.kill(a);
        world.run(Span::from_secs(3));
        world.kill(b);
        world.run(Span::from_secs(5));
        world.kill(address(edges[dying]));
        is_restarted.then(|| world.start(edges[dying]));
        world.run(Span::from_secs(25));
        assert_eq!(counted(&world), [(Party::A, false, None), (Party::B, false, None)], "{homes:?} {dying}");
        let record = record(world);
        assert_eq!((record.is_complete, record.blame), (true, None));
        assert!((3..=7).contains(&record.seconds), "{record:#?}");
    }
}

#[test]
fn an_edge_that_dies_after_its_standby_has_given_a_party_up_and_before_it_has_leaves_a_record() {
    let (mut world, _, parties, [edge, _]) = webrtc_call([0, 0]);
    let others = Vec::from_iter(world.directory.relays().filter(|&it| it != edge).map(address));
    others.iter().for_each(|&relay| parties.into_iter().for_each(|it| world.sever(it, relay, true)));
    world.run(Span::from_secs(3));
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(19));
    assert_eq!(world.stretches, []);
    world.kill(address(edge));
    assert!(record(world).is_complete);
}

#[test]
fn the_record_has_what_a_webrtc_party_lost_with_its_edge_and_weighs_that_against_the_whole_call() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let [a, b] = world.mint_ice(VideoRate::NONE, [0, 1]).map(|it| world.browse(&it));
    world.run(Span::from_secs(28));
    let (edge, before) = (edge_of(&mut world, a), world.browser(b).said[0] - world.browser(a).heard[0]);
    world.kill(address(edge));
    world.run(Span::from_secs(3));
    let lost = world.browser(b).said[0] - world.browser(a).heard[0] - before;
    let gap = (lost as u32 + 1) * 20;
    [a, b].into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    let audio = logged(&world).unwrap().parties[0].at_edge.audio;
    assert!(lost >= 2 && lost.abs_diff(audio.lost.into()) <= 1, "{lost} were lost: {audio:?}");
    assert!(gap.abs_diff(audio.worst_gap_ms) <= 20, "the gap was {gap} ms: {audio:?}");
    // Only 3 s of the call's 1,500 packets were counted.
    for (lost, blame) in [(12, None), (20, Some(Blame::Overlay))] {
        world
            .stretches
            .iter_mut()
            .filter(|it| it.has_lost_edge)
            .for_each(|it| it.before.for_party.audio.lost = lost);
        assert_eq!(logged(&world).unwrap().blame, blame);
    }
}

#[test]
fn a_standbys_line_says_that_the_edge_before_had_failed() {
    let (mut world, _, [a, b], [edge, _]) = webrtc_call([0, 1]);
    world.pause(address(edge));
    world.run(Span::from_secs(4));
    world.wake(address(edge));
    world.run(Span::from_secs(10));
    let successor = edge_of(&mut world, a);
    [a, b, address(successor)].into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    let causes = world.stretches.iter().filter(|it| it.written_by.is_some()).map(|it| it.cause);
    assert_eq!(Vec::from_iter(causes), [meshline_relay::Cause::EdgeFailed]);
}

#[test]
fn harm_that_the_senders_stretch_would_explain_is_of_unknown_cause_without_it() {
    let (mut world, _, [a, b], _) = webrtc_call([0, 1]);
    let path = [b, world.browser(b).client.edge().unwrap()];
    for _ in 0..10 {
        world.broken_paths.insert(path);
        world.run(Span::from_millis(40));
        world.broken_paths.clear();
        world.run(Span::from_millis(200));
    }
    [a, b].into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    assert_eq!(logged(&world).unwrap().blame, Some(Blame::LastMile(Party::B)));
    world.stretches.retain(|it| it.party == Party::A);
    assert_eq!(logged(&world).map(|it| (it.is_complete, it.blame)), Some((false, Some(Blame::Unknown))));
}

#[test]
fn a_webrtc_call_is_as_long_as_its_parties_were_there_and_a_page_hangs_up() {
    let (mut world, credentials, [a, b], [edge, _]) = webrtc_call([0, 1]);
    let (now, call) = (world.now, wire::CallId::named(&credentials[0].call));
    world.relay(edge).note_page_goodbye(now, wire::Leg { call, party: Party::A });
    world.kill(a);
    world.run(Span::from_secs(3));
    world.kill(b);
    let record = record(world);
    assert_eq!(Vec::from_iter(record.parties.iter().map(|it| it.ending)), [Ending::HungUp, Ending::Vanished]);
    assert_eq!((record.seconds.abs_diff(6) <= 1, record.is_hit, record.blame), (true, false, None));
}

#[test]
fn a_user_who_is_denied_after_her_page_has_hung_up_was_not_denied_that_call() {
    let (mut world, credentials, parties, [edge, _]) = webrtc_call([0, 1]);
    let (now, call) = (world.now, wire::CallId::named(&credentials[0].call));
    world.relay(edge).note_page_goodbye(now, wire::Leg { call, party: Party::A });
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(10));
    let mut next = (*world.directory).clone();
    next.denied.calls.insert(call);
    world.reload(next);
    assert_eq!(record(world).parties[0].ending, Ending::HungUp);
}

#[test]
fn the_record_has_the_gap_of_a_webrtc_party_that_left_a_site_whose_other_relay_runs() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let mut credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
    credentials[0].edges.remove(1);
    credentials[0].ice.as_mut().unwrap().candidates.remove(1);
    let [a, b] = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(8));
    [a, b].into_iter().for_each(|it| world.browser(it).is_judged = false);
    world.kill(address(credentials[0].edges[0].id));
    world.run(Span::from_secs(5));
    assert_eq!(edge_of(&mut world, a).site, SiteId(0));
    assert!(world.browser(a).longest_gap >= Span::from_millis(200));
    [a, b].into_iter().for_each(|it| world.kill(it));
    let record = record(world);
    assert!(record.parties[0].at_edge.audio.worst_gap_ms >= 200, "{record:#?}");
}

/// Some stacks answer the standby and go on sending to the dead edge. Others have long stopped checking the standby.
#[test]
fn a_webrtc_call_that_dies_with_its_edge_is_hit_and_unusable() {
    for answers_standby in [true, false] {
        let (mut world, _, [a, b], [edge, _]) = webrtc_call([0, 1]);
        let others = Vec::from_iter(world.directory.relays().filter(|&it| it != edge).map(address));
        if !answers_standby {
            others.iter().for_each(|&it| world.sever(a, it, true));
            world.run(Span::from_secs(25));
        }
        world.browser(a).is_muted = true;
        world.kill(address(edge));
        world.run(Span::from_secs(10));
        [a, b].into_iter().for_each(|it| world.kill(it));
        world.run(Span::from_secs(25));
        let legs = counted(&world);
        assert!(legs.iter().any(|it| it.1) && legs.iter().all(|it| it.1 == it.2.is_some()), "{legs:?}");
        let record = record(world);
        assert_eq!((record.is_hit, record.blame), (true, Some(Blame::Overlay)), "{record:#?}");
    }
}

#[test]
fn a_drain_does_not_end_the_record_of_parties_that_are_away_and_loses_none_of_those_that_have_left() {
    for is_back in [false, true] {
        let (mut world, _, parties, [edge, other]) = webrtc_call([0, 0]);
        assert_eq!(edge, other);
        parties.into_iter().for_each(|it| world.pause(it));
        let now = world.now;
        world.relay(edge).drain(now);
        world.run(Span::from_secs(4));
        let now = world.now;
        let last = world.relay(edge).take_last_stretches(now);
        world.stretches.extend(last);
        world.kill(address(edge));
        assert!(!logged(&world).unwrap().is_complete);
        if is_back {
            parties.into_iter().for_each(|it| world.wake(it));
            world.run(Span::from_secs(30));
            assert!(!logged(&world).unwrap().is_complete);
        }
        parties.into_iter().for_each(|it| world.kill(it));
        let record = record(world);
        assert!(record.is_complete && record.parties[0].at_edge.audio.received > 250, "{record:#?}");
        assert!(record.seconds.abs_diff(if is_back { 40 } else { 5 }) <= 2, "{record:#?}");
    }
}

#[test]
fn no_webrtc_call_has_a_complete_record_while_it_goes_on() {
    for fault in ["away", "paused", "cut off", "cut off and drained", "site cut off"] {
        let (mut world, _, [a, b], [edge, _]) = webrtc_call([0, 1]);
        let relays = Vec::from_iter(world.directory.relays());
        let is_inside = |it: &RelayId| *it == edge || fault == "site cut off" && it.site == edge.site;
        let (inside, outside): (Vec<_>, Vec<_>) = relays.into_iter().partition(is_inside);
        match fault {
            "away" => world.kill(a),
            "paused" => world.pause(address(edge)),
            _ => {
                for near in inside.into_iter().map(address) {
                    let others = outside.iter().copied().map(address).chain([a, b]);
                    others.for_each(|far| world.sever(near, far, true));
                }
            }
        }
        world.run(Span::from_secs(5));
        if fault == "cut off and drained" {
            let now = world.now;
            world.relay(edge).drain(now);
            world.run(Span::from_secs(4));
            assert!(counted(&world).is_empty());
        }
        world.run(Span::from_secs(15));
        world.wake(address(edge));
        world.run(Span::from_secs(20));
        assert!(logged(&world).is_none_or(|it| !it.is_complete), "{fault}");
    }
}

#[test]
fn both_webrtc_parties_are_away_and_come_back() {
    let (mut world, credentials, parties, _) = webrtc_call([0, 1]);
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    let parties = credentials.map(|it| world.browse(&it));
    world.run(Span::from_secs(5));
    assert!(world.browser(parties[0]).heard[0] > 0);
    parties.into_iter().for_each(|it| world.kill(it));
    let record = record(world);
    assert_eq!((record.seconds.abs_diff(36) <= 1, record.blame), (true, Some(Blame::LastMile(Party::A))));
}

#[test]
fn a_webrtc_call_that_is_dialled_again_is_neither_hit_nor_blamed() {
    for wait_ms in [1_000, 1_500, 2_000, 2_500, 3_000, 8_000, 30_000] {
        let (mut world, credentials, parties, _) = webrtc_call([0, 1]);
        parties.into_iter().for_each(|it| world.kill(it));
        world.run(Span::from_millis(wait_ms));
        let again = world.mint_named(credentials[0].call.clone(), VideoRate::NONE, [0, 1]);
        let parties = again.map(|it| world.browse(&attack::with_ice(it)));
        world.run(Span::from_secs(5));
        assert!(world.browser(parties[0]).heard[0] > 0);
        parties.into_iter().for_each(|it| world.kill(it));
        let record = record(world);
        assert_eq!((record.is_hit, record.blame), (false, None), "after {wait_ms} ms: {record:?}");
    }
}

fn harm_before_a_rejoin_without_state(seconds_before: u64) -> Option<Blame> {
    let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
    world.deafen(b);
    world.run(Span::from_secs(1));
    world.wake(b);
    world.run(Span::from_secs(seconds_before));
    world.kill(b);
    let b = world.join(&credentials[1], VideoRate::NONE);
    world.run(Span::from_secs(5));
    [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
    record(world).parties[1].blame
}

#[test]
fn a_party_that_joins_again_without_state_keeps_the_harm_that_it_had_reported() {
    assert_eq!(harm_before_a_rejoin_without_state(11), Some(Blame::LastMile(Party::B)));
}

#[test]
fn a_party_that_joins_again_without_state_keeps_its_latest_harm() {
    assert_eq!(harm_before_a_rejoin_without_state(2), Some(Blame::LastMile(Party::B)));
}

/// Two candidates can each be a WebRTC party's first edge for a moment, under incarnations of their own.
#[test]
fn an_edge_that_lost_a_party_in_its_first_second_does_not_give_its_ending() {
    let (mut world, _, phones) = call(&[2, 2], [0, 1]);
    hang_up(&mut world, phones[0]);
    world.run(Span::from_secs(4));
    let real = world.stretches.iter().find(|it| it.written_by.is_none()).unwrap();
    for (incarnation, later) in [(0, 0), (!0, 0), (0, 1)] {
        let mut rival = real.clone();
        (rival.epoch.incarnation, rival.ended, rival.ending) =
            (incarnation, real.began + later, Ending::Moved);
        rival.began += later;
        let record = merge(world.stretches.iter().chain([&rival])).pop().unwrap();
        assert!(record.is_complete, "{record:#?}");
    }
}

/// The blame of a clean call between stock clients, after an `edit` of both parties' stretches.
fn blame_after(edit: impl Fn(&mut Stretch, &mut Stretch)) -> Option<Blame> {
    let (mut world, _, phones) = call(&[2, 2], [0, 1]);
    hang_up(&mut world, phones[0]);
    world.run(Span::from_secs(4));
    let [mut a, mut b] = world.stretches.try_into().unwrap();
    (a.at_party, b.at_party) = (None, None);
    edit(&mut a, &mut b);
    merge([&a, &b]).pop().unwrap().blame
}

#[test]
fn a_call_is_not_known_to_be_usable_if_media_was_sent_after_a_partys_last_stretch() {
    for (more, blame) in [(0, None), (29, Some(Blame::Unknown))] {
        let edit = |a: &mut Stretch, b: &mut Stretch| {
            a.ending = Ending::Interrupted;
            b.carried.from_party.audio.received = a.carried.for_party.audio.received + more;
        };
        assert_eq!(blame_after(edit), blame);
    }
}

/// These are the counts of a real call, which had lost 7 of its 693 packets.
#[test]
fn the_estimate_of_a_failovers_loss_decides_no_verdict_at_the_bar() {
    let edit = |a: &mut Stretch, b: &mut Stretch| {
        let audio = &mut a.carried.for_party.audio;
        (a.has_lost_edge, a.ended, audio.received, audio.lost) = (true, a.admitted + 15, 439, 6);
        a.timing.iter_mut().for_each(|it| it.lasted_ms = 15_000);
        b.carried.from_party.audio.received = 693;
    };
    assert!(blame_after(edit).is_some(), "an unusable call was recorded as usable");
}

#[test]
fn video_that_is_lost_with_an_edge_is_weighed_against_all_that_was_sent() {
    for (sent, blame) in [(424, Some(Blame::Overlay)), (1_044, None)] {
        let edit = |a: &mut Stretch, b: &mut Stretch| {
            let video = &mut a.carried.for_party.video;
            (a.has_lost_edge, video.received, video.lost) = (true, 418, 6);
            b.carried.from_party.video.received = sent;
        };
        assert_eq!(blame_after(edit), blame);
    }
}

#[test]
fn a_call_is_not_complete_if_a_party_was_admitted_after_its_last_stretch() {
    let (mut world, credentials, phones) = call(&[2, 2], [0, 1]);
    hang_up(&mut world, phones[0]);
    world.run(Span::from_secs(4));
    let leg = wire::Leg { call: wire::CallId::named(&credentials[0].call), party: Party::A };
    for (at, blame) in [(world.stretches[0].admitted, None), (world.unix_time() + 40, Some(Blame::Unknown))] {
        let admission = Line::Admission(AdmissionRecord::new(leg, None, "london/0".into(), at));
        let lines = world.stretches.iter().map(|it| Line::Stretch(it.clone().into())).chain([admission]);
        let record = reports(lines).pop().unwrap().record.unwrap();
        assert_eq!((record.is_complete, record.blame, record.parties.len()), (blame.is_none(), blame, 2));
    }
}

#[test]
fn what_came_for_a_party_while_it_was_down_is_lost_and_a_quick_restart_or_a_mute_loses_nothing() {
    for (down_ms, has_state, muted, lost) in [
        (15_000, true, None, 750),
        (8_000, false, None, 400),
        (2_000, true, Some(1), 100),
        (8_000, true, Some(0), 0),
        (0, true, None, 0),
        (0, true, Some(1), 0),
    ] {
        for before_ms in [2_100, 2_500, 2_900] {
            let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
            muted.into_iter().for_each(|it: usize| world.phone([a, b][it]).is_muted = true);
            world.run(Span::from_millis(before_ms));
            let saved = world.phone(b).caller.checkpoint();
            world.kill(b);
            world.run(Span::from_millis(down_ms));
            let b = match has_state {
                true => world.resume(&credentials[1], VideoRate::NONE, saved),
                false => world.join(&credentials[1], VideoRate::NONE),
            };
            world.run(Span::from_secs(8));
            [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
            let (legs, record) = (counted(&world), record(world));
            let (audio, blame) =
                (record.parties[1].received().audio, (lost > 0).then_some(Blame::LastMile(Party::B)));
            // A has a gap for as long as B is down, unless B was muted.
            let gap = (down_ms > 0 && muted != Some(1)).then_some(Blame::LastMile(Party::B));
            let blames = [record.parties[0].blame, record.parties[1].blame, legs[1].2];
            assert_eq!(blames, [gap, blame, blame], "{down_ms} ms, {muted:?}: {record:?}");
            assert!(audio.lost.abs_diff(lost) <= 10, "{lost} were lost: {audio:?}");
        }
    }
}

#[test]
fn what_a_party_heard_before_it_went_down_is_not_lost_if_the_other_mutes_meanwhile() {
    // A mutes so long before B goes down, for so long after that, and then talks for so long before B is back.
    for (early_ms, muted_ms, talk_ms) in
        [(0, 4_000, 60), (0, 600, 60), (300, 400, 400), (1_500, 200, 600), (0, 2_000, 1_000)]
    {
        for before_ms in (2_100..3_100).step_by(200) {
            let (mut world, credentials, [a, b]) = call(&[2, 2], [0, 1]);
            world.run(Span::from_millis(before_ms));
            world.phone(a).is_muted = true;
            world.run(Span::from_millis(early_ms));
            let saved = world.phone(b).caller.checkpoint();
            world.kill(b);
            world.run(Span::from_millis(muted_ms));
            world.phone(a).is_muted = false;
            world.run(Span::from_millis(talk_ms));
            let b = world.resume(&credentials[1], VideoRate::NONE, saved);
            world.run(Span::from_secs(8));
            [a, b].into_iter().for_each(|it| hang_up(&mut world, it));
            let (audio, lost) = (record(world).parties[1].received().audio, talk_ms as u32 / 20);
            assert!(
                audio.lost.abs_diff(lost) <= 5,
                "{before_ms}, {muted_ms} ms: {lost} were lost: {audio:?}"
            );
        }
    }
}

#[test]
fn an_uplinks_outage_that_moves_a_webrtc_party_is_blamed_on_its_last_mile() {
    for (relays, outage_ms) in [(2, 400), (3, 400), (2, 1_500), (1, 400), (1, 1_500)] {
        let mut world = World::new(directory(&[relays, 2], 100.0));
        let [a, b] = world.mint_ice(VideoRate::NONE, [0, 1]).map(|it| world.browse(&it));
        world.run(Span::from_secs(10));
        [a, b].into_iter().for_each(|it| world.browser(it).is_judged = false);
        let edge = address(edge_of(&mut world, a));
        world.broken_paths.extend(Vec::from_iter(world.directory.relays().map(|it| [a, address(it)])));
        world.run(Span::from_millis(outage_ms));
        // Another relay is the first to hear it again.
        world.broken_paths.retain(|it| it[1] == edge);
        for _ in 0..300 {
            if world.browser(a).client.edge().is_none_or(|it| it == edge) {
                world.run(Span::from_millis(10));
            }
        }
        world.broken_paths.clear();
        world.run(Span::from_secs(10));
        [a, b].into_iter().for_each(|it| world.kill(it));
        let record = record(world);
        assert_eq!(
            record.parties[1].blame,
            Some(Blame::LastMile(Party::A)),
            "{relays} {outage_ms}: {record:?}"
        );
    }
}

#[test]
fn loss_in_a_call_that_was_mostly_muted_is_not_weighed_against_its_length_when_an_edge_has_failed() {
    for (sent, blame) in [(300, Some(Blame::Overlay)), (3_000, None)] {
        let edit = |a: &mut Stretch, b: &mut Stretch| {
            let audio = &mut a.carried.for_party.audio;
            (a.has_lost_edge, audio.received, audio.lost) = (true, 280, 20);
            (a.ended, b.ended) = (a.ended + 60, b.ended + 60);
            a.timing.iter_mut().chain(&mut b.timing).for_each(|it| it.lasted_ms += 60_000);
            b.carried.from_party.audio.received = sent;
        };
        assert_eq!(blame_after(edit), blame);
    }
}
