//! A payload's age is told truly, or else too high. The rig fails any story in which it is too low.

use wire::{Instant, Span};

use crate::rig::*;
use crate::seeds;

/// The most by which anything sent from `since` on was said to be older than it was.
fn worst_excess(rig: &Rig, since: Instant) -> Span {
    let ages = rig.packets.iter().filter(|packet| packet.sent_at >= since).filter_map(|packet| packet.ages);
    ages.map(|(age, told)| told - age).max().expect("something arrived")
}

#[test]
fn ages_stay_true_for_ten_minutes_between_clocks_that_drift() {
    for fast in [NEAR, FAR] {
        let mut rig = Rig::strangers(path(72), Default::default(), 1);
        rig.ends[fast].drift = 80;
        rig.link(NEAR);
        rig.run(ms(2_000));
        rig.start_calls(1, 0);
        rig.run(Span::from_secs(600));
        assert!(worst_excess(&rig, Instant(0)) < ms(2));
    }
}

/// The end that has lost sight of its quickest way out can't tell drift from a way in that slowly grows longer
/// too. So it must err old by what crystals can drift, and may by no more.
#[test]
fn a_delay_in_one_direction_moves_the_clocks_no_further_than_they_can_drift() {
    for seed in seeds() {
        let mut rig = Rig::relays(path(72), seed);
        rig.start_calls(5, 0);
        rig.flattery = ms(1) / 2;
        // An idle trunk's last good sample is seconds old, and the drift since then is not the delay's doing.
        rig.run(ms(1_000));
        let (since, before) = (rig.now, rig.packets.len());
        rig.ends[NEAR].wire.conditions.delay += ms(300);
        rig.run(ms(30_000));
        for packet in &rig.packets[before..] {
            let drift = if packet.from == NEAR { Span::ZERO } else { (packet.sent_at - since) / 10_000 };
            assert!(
                packet.ages.is_none_or(|(age, told)| told < age + drift + ms(1) / 4),
                "{:?}",
                packet.ages
            );
        }
    }
}

/// Sends one payload each way, at each of so many steps.
fn murmur(rig: &mut Rig, steps: u64, step: Span) {
    for _ in 0..steps {
        rig.send(NEAR, 100);
        rig.send(FAR, 100);
        rig.run(step);
    }
}

/// The least delays creep up to it, which takes 50 minutes for 300 ms.
#[test]
fn a_delay_in_one_direction_flatters_nothing_however_long_it_lasts() {
    for (longer, fast) in [(30, NEAR), (100, FAR), (300, NEAR), (450, FAR)] {
        let mut rig = Rig::strangers(path(72), Default::default(), 1);
        (rig.ends[fast].drift, rig.flattery) = (80, ms(1));
        rig.link(NEAR);
        rig.run(ms(4_000));
        rig.ends[NEAR].wire.conditions.delay += ms(longer);
        murmur(&mut rig, 2_000, Span::from_secs(3));
        rig.restart(FAR);
        murmur(&mut rig, 200, Span::from_secs(3));
        assert!(rig.packets.iter().rev().take(300).all(|packet| packet.ages.is_some()));

        rig.set_path(path(72));
        murmur(&mut rig, 10, ms(500));
        let since = rig.now;
        murmur(&mut rig, 10, ms(500));
        assert!(worst_excess(&rig, since) < ms(2), "{longer} ms");
    }
}

#[test]
fn time_spent_waiting_for_a_paused_process_counts_however_long() {
    // The last is when a stamp of 32 bits has come round again.
    for pause in [ms(500), ms(4_200), ms(300_000), Span(1 << 32)] {
        let mut rig = Rig::relays(path(20), 1);
        rig.pause(FAR, pause);
        rig.send(NEAR, 100);
        rig.run(pause + ms(10));
        // Clocks may drift apart by 100 ppm meanwhile.
        assert!(rig.packets[0].ages.is_some_and(|(age, told)| told + pause / 10_000 + ms(1) >= age));
    }
}

#[test]
fn a_pause_at_any_point_of_the_handshake_flatters_nothing_and_is_soon_forgotten() {
    for (seed, paused, at) in seeds().flat_map(|seed| (0..24).map(move |i| (seed, i as usize % 2, i / 2 * 7)))
    {
        let mut rig = Rig::dialling(path(20), seed);
        rig.start_calls(3, 0);
        rig.run(ms(at));
        rig.pause(paused, ms(200 * seed.min(9)));
        rig.run(ms(200 * seed.min(9) + 700));
        let since = rig.now;
        rig.run(ms(500));
        // The way back counts too, on a last mile.
        assert!(worst_excess(&rig, since) < ms(10 + 2), "end {paused} paused at {at} ms");
    }
}

#[test]
fn the_very_first_payloads_of_a_long_trunk_are_in_time() {
    let mut rig = Rig::strangers(path(290), Default::default(), 1);
    rig.link(NEAR);
    rig.run_until(|rig| rig.health(NEAR) == meshline_trunk::Health::Good);
    rig.start_calls(1, 0);
    rig.run(ms(2_000));
    assert!(worst_excess(&rig, Instant(0)) < ms(150));
}

/// Relays drop what seems 500 ms old, so counting the whole round trip would silence this link for two of them.
#[test]
fn the_first_payloads_after_a_restart_count_on_what_is_remembered_of_a_very_long_path() {
    for restarted in [NEAR, FAR] {
        let mut rig = Rig::relays(path(650), 1);
        rig.restart(restarted);
        rig.link(restarted);
        rig.start_calls(1, 0);
        rig.run(ms(4_000));
        assert!(worst_excess(&rig, Instant(0)) < ms(105));
    }
}

#[test]
fn a_session_that_begins_behind_a_full_queue_flatters_nothing_once_it_has_seen_loss() {
    for seed in seeds() {
        let mut rig = Rig::strangers(path(72), Default::default(), seed);
        rig.ends[NEAR].wire.conditions = Conditions { delay: ms(36 + 100), loss: 0.1, ..path(72) };
        rig.link(NEAR);
        rig.start_calls(10, 0);
        rig.flattery = ms(51);
        rig.run(ms(2_000));
        rig.flattery = ms(3);
        rig.run(ms(10_000));

        rig.set_path(path(72));
        rig.run(ms(5_000));
        let since = rig.now;
        rig.run(ms(1_000));
        assert!(worst_excess(&rig, since) < ms(2));
    }
}

#[test]
fn a_relay_that_restarts_behind_queues_that_lose_nothing_flatters_nothing() {
    for (seed, restarted, queued) in seeds().flat_map(|seed| (0..4).map(move |i| (seed, i % 2, i / 2))) {
        let mut rig = Rig::relays(path(72), seed);
        rig.start_calls(10, 0);
        rig.ends[queued].wire.conditions.delay += ms(50 * (1 + seed % 4));
        rig.restart(restarted);
        rig.run(ms(2_000));
        let since = rig.now;
        rig.run(ms(8_000));
        assert!(worst_excess(&rig, since) < ms(202));
    }
}

#[test]
fn a_queue_that_drains_only_after_the_path_has_grown_longer_is_still_found_out() {
    for longer in [30, 80, 200] {
        let mut rig = Rig::strangers(path(240), Default::default(), 1);
        rig.ends[NEAR].wire.conditions = Conditions { delay: ms(120 + 80), jitter: ms(20), ..path(240) };
        rig.flattery = ms(55);
        rig.link(NEAR);
        rig.start_calls(10, 0);
        rig.run(ms(3_000));
        rig.set_path(path(240 + 2 * longer));
        rig.run(ms(700));
        rig.flattery = ms(3);
        rig.run(ms(10_000));
    }
}

#[test]
fn a_path_that_grows_slow_at_any_point_of_the_handshake_flatters_nothing() {
    for at in (0..240).step_by(6) {
        let mut rig = Rig::strangers(path(72), Default::default(), 1);
        rig.link(NEAR);
        rig.start_calls(3, 0);
        rig.run(ms(at));
        rig.set_path(path(72 + 200));
        rig.run(ms(3_000));
        assert!(worst_excess(&rig, Instant(0)) < ms(300), "at {at} ms");
    }
}

#[test]
fn loss_that_is_alike_both_ways_does_not_make_ages_err_for_long() {
    for (seed, rtt) in seeds().flat_map(|seed| [(seed, 40), (seed, 290)]) {
        let mut rig = Rig::relays(Conditions { loss: 0.02, ..path(rtt) }, seed);
        rig.start_calls(20, 0);
        rig.run(ms(8_000));
        let since = rig.now;
        rig.run(ms(1_000));
        assert!(worst_excess(&rig, since) < ms(2), "{rtt} ms");
    }
}

/// The same path, with a queue that stands at `depth` and wanders by 25 ms above that.
fn queued(path: Conditions, depth: u64) -> Conditions {
    Conditions { delay: path.delay + ms(depth), jitter: ms(25), ..path }
}

#[test]
fn a_first_session_behind_a_standing_queue_of_any_depth_flatters_nothing() {
    for (depth, end, is_link) in
        [10, 30, 100, 500, 1_500].into_iter().flat_map(|depth| (0..4).map(move |i| (depth, i % 2, i < 2)))
    {
        let path = path(if is_link { 72 } else { 10 });
        let mut rig =
            if is_link { Rig::strangers(path, Default::default(), 1) } else { Rig::dialling(path, 1) };
        (rig.ends[end].wire.conditions, rig.ends[end].drift, rig.flattery) =
            (queued(path, depth), 100, ms(1));
        if is_link {
            rig.link(NEAR);
        }
        rig.start_calls(1, 0);
        rig.run(Span::from_secs(120));
        let arrived = rig.packets.iter().filter(|packet| packet.from == end && packet.ages.is_some());
        // Relays give up a handshake that takes 900 ms.
        assert!(arrived.count() > 5_000 || (is_link && depth > 800), "{depth} ms from end {end}");
    }
}

/// However steady it is, so long a round trip is not taken for a last mile's own.
#[test]
fn a_deep_queue_on_a_last_mile_flatters_nothing_even_if_it_never_varies() {
    for (depth, end) in [60, 100, 2_000].into_iter().flat_map(|depth| [(depth, NEAR), (depth, FAR)]) {
        let mut rig = Rig::dialling(path(10), 1);
        rig.ends[end].wire.conditions.delay += ms(depth);
        rig.flattery = ms(1);
        rig.start_calls(1, 0);
        rig.run(Span::from_secs(20));
        assert!(rig.packets.iter().any(|packet| packet.from == end && packet.ages.is_some()), "{depth} ms");
    }
}

#[test]
fn a_full_uplink_does_not_make_what_comes_down_seem_old() {
    let mut rig = Rig::dialling(path(40), 1);
    rig.start_calls(1, 0);
    rig.run(ms(1_000));
    rig.ends[NEAR].wire.conditions = queued(path(40), 1_500);
    rig.run(Span::from_secs(60));
    let down =
        rig.packets.iter().filter(|packet| packet.from == FAR && packet.sent_at > Instant(0) + ms(1_000));
    let excess: Vec<_> = down.filter_map(|packet| packet.ages).map(|(age, told)| told - age).collect();
    // The clocks may have drifted by 6 ms, and the 20 ms of the empty uplink count too.
    assert!(excess.len() > 2_900 && excess.iter().all(|&excess| excess < ms(20 + 7)));
}

#[test]
fn a_last_mile_that_is_slower_one_way_flatters_nothing() {
    for (longer, end) in [10, 40].into_iter().flat_map(|longer| [(longer, NEAR), (longer, FAR)]) {
        let mut rig = Rig::dialling(path(4), 1);
        rig.ends[end].wire.conditions.delay += ms(longer);
        rig.flattery = ms(1);
        rig.start_calls(1, 0);
        rig.run(Span::from_secs(5));
        assert!(worst_excess(&rig, Instant(0) + ms(1_000)) < ms(longer + 5));
    }
}

/// The rig's delays when each direction has grown by so many ms.
fn lengthen(rig: &mut Rig, longer: [u64; 2]) {
    [NEAR, FAR].into_iter().for_each(|end| rig.ends[end].wire.conditions.delay = ms(36 + longer[end]));
}

#[test]
fn ages_stay_true_on_a_route_that_has_grown_longer_in_new_sessions_too() {
    for longer in [[190, 190], [150, 0], [20, 120]] {
        let mut rig = Rig::relays(path(72), 1);
        (rig.ends[NEAR].drift, rig.flattery) = (80, ms(1));
        lengthen(&mut rig, longer);
        for restarted in [FAR, NEAR, FAR] {
            murmur(&mut rig, 2_000, ms(500));
            let since = rig.now;
            murmur(&mut rig, 10, ms(500));
            assert!(worst_excess(&rig, since) < ms(12), "{longer:?}: {:?}", worst_excess(&rig, since));
            rig.restart(restarted);
            rig.link(restarted);
        }
    }
}

#[test]
fn a_longer_route_that_changes_again_flatters_nothing() {
    for (next, restarts) in [[0, 0], [0, 150], [150, 0], [50, 250], [250, 50]]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = Rig::relays(path(72), 1);
        rig.flattery = ms(2);
        lengthen(&mut rig, [150, 150]);
        murmur(&mut rig, 400, ms(100));
        // A new session can't see a change that leaves the RTT as it was.
        if restarts && next[0] + next[1] < 300 {
            rig.restart(FAR);
        }
        lengthen(&mut rig, next);
        murmur(&mut rig, 400, ms(100));
        assert!(rig.packets.iter().rev().take(100).filter(|packet| packet.ages.is_some()).count() > 80);
    }
}

/// Restarts a relay whose link is longer by `before`, and by `after` from so many ms later.
fn restart_as_the_route_changes(before: [u64; 2], later_ms: u64, after: [u64; 2]) {
    for restarted in [NEAR, FAR] {
        let mut rig = Rig::relays(path(72), 1);
        lengthen(&mut rig, before);
        murmur(&mut rig, 400, ms(20));
        rig.restart(restarted);
        rig.link(restarted);
        murmur(&mut rig, later_ms / 20, ms(20));
        lengthen(&mut rig, after);
        murmur(&mut rig, 400, ms(20));
        assert!(rig.packets.iter().rev().take(100).filter(|packet| packet.ages.is_some()).count() > 70);
    }
}

#[test]
fn a_new_session_takes_over_no_rise_of_a_route_that_has_ended() {
    for (later_ms, after) in [(0, [30, 0]), (0, [100, 30]), (0, [200, 0]), (400, [30, 0]), (400, [140, 0])] {
        restart_as_the_route_changes([0, 140], later_ms, after);
    }
}

/// One relay of a site dies on a long route, and another lives on to see it grow shorter.
#[test]
fn a_new_session_takes_over_the_rise_of_a_live_trunk_and_not_of_a_dead_one() {
    let (mut rig, mut directory) = (Rig::strangers(path(72), Default::default(), 1), directory());
    let (dead, live) = (wire::RelayId { index: 1, ..relay_id(FAR) }, relay_id(FAR));
    let relays = &mut directory.sites.get_mut(&live.site).unwrap().relays;
    let key = |id: wire::RelayId| identity(FAR + usize::from(id.index));
    relays.insert(dead.index, wire::Member::new(address(FAR), &key(dead), wire::Rate::from_mbps(1e3)));
    rig.set_directory(directory.clone());
    let run_as = |rig: &mut Rig, id, seed| {
        rig.ends[NEAR].peer = Some(meshline_trunk::Peer::Relay(id));
        let (endpoint, now) = rig.at(FAR);
        let (directory, secret) = (directory.clone().into(), secret_seed(seed));
        *endpoint =
            meshline_trunk::Endpoint::for_relay(now, id, &key(id), directory, Default::default(), secret);
        rig.link(FAR);
        murmur(rig, 400, ms(20));
    };
    run_as(&mut rig, dead, 7);
    lengthen(&mut rig, [190, 190]);
    murmur(&mut rig, 400, ms(20));
    run_as(&mut rig, live, 8);
    lengthen(&mut rig, [150, 150]);
    murmur(&mut rig, 400, ms(20));
    let before = worst_excess(&rig, rig.now - ms(2_000));
    rig.pause(FAR, ms(3_000));
    murmur(&mut rig, 100, ms(20));
    run_as(&mut rig, live, 9);
    let after = worst_excess(&rig, rig.now - ms(2_000));
    assert!(before < ms(12) && after < ms(12), "{before:?}, then {after:?}");
}

/// The relays' wall clocks are wrong, so the new session sees just what it would if nothing had changed.
#[test]
fn a_route_that_changes_between_two_sessions_and_keeps_its_rtt_flatters_nothing() {
    for restarted in [NEAR, FAR] {
        with_wrong_clocks(
            |rig| {
                rig.link(NEAR);
                rig.run(Span::from_secs(10));
                lengthen(rig, [0, 140]);
                murmur(rig, 400, ms(20));
                rig.restart(restarted);
            },
            |rig| {
                rig.link(restarted);
                lengthen(rig, [140, 0]);
            },
        );
    }
}

/// Plays a story whose wall clocks disagree. The rig fails on any age that is too low.
fn with_wrong_clocks(start: impl Fn(&mut Rig), rest: impl Fn(&mut Rig)) {
    let mut rig = Rig::strangers(path(72), Default::default(), 1);
    rig.flattery = ms(1);
    start(&mut rig);
    [NEAR, FAR].into_iter().for_each(|end| rig.at(end).0.use_wall_clock());
    rest(&mut rig);
    murmur(&mut rig, 400, ms(20));
    assert!(rig.packets.iter().rev().take(100).filter(|packet| packet.ages.is_some()).count() > 70);
}

/// The link takes 125 ms each way, and light in a fibre takes 85.
#[test]
fn a_clock_that_is_far_out_costs_what_light_leaves_open_until_it_is_set_right() {
    let (mut rig, mut directory) = (Rig::strangers(path(250), Default::default(), 1), directory());
    for (site, position) in directory.sites.values_mut().zip([(51.5, -0.1), (-33.9, 151.2)]) {
        site.position = position;
    }
    rig.set_directory(directory);
    rig.ends[FAR].lead = rig.ends[NEAR].lead + ms(5_000);
    [NEAR, FAR].into_iter().for_each(|end| rig.at(end).0.use_wall_clock());
    rig.link(NEAR);
    rig.run(Span::from_secs(10));
    for (ahead_ms, excess_ms) in [(5_000, 40), (0, 0)] {
        set_wall_clock(&mut rig, FAR, ahead_ms);
        murmur(&mut rig, 200, ms(20));
        let excess = ms(excess_ms)..ms(excess_ms + 5);
        let worst = worst_excess(&rig, rig.now - ms(1_000));
        assert!(excess.contains(&worst), "{worst:?} with {ahead_ms} ms");
        assert!(
            [NEAR, FAR].iter().all(|&end| excess.contains(&rig.quality(end).age_error)),
            "routing knows of it"
        );
    }
}

/// The bounds widen by 24 ms while the link is unsteady, so the rise that is measured afterwards is that much short.
#[test]
fn a_new_session_takes_over_a_rise_that_was_measured_late() {
    let mut rig = Rig::relays(path(72), 1);
    rig.set_path(Conditions { jitter: ms(30), ..path(72 + 380) });
    murmur(&mut rig, 1_200, ms(100));
    rig.set_path(path(72 + 380));
    murmur(&mut rig, 100, ms(100));
    rig.restart(FAR);
    rig.link(FAR);
    murmur(&mut rig, 120, ms(100));
    assert!(worst_excess(&rig, rig.now - ms(2_000)) < ms(20));
}

/// A session that begins on the longer route has loose bounds, which no later fall contradicts.
#[test]
fn a_route_that_was_long_at_first_then_longer_and_then_short_flatters_nothing() {
    for (longest, half_back) in [([140, 100], [0, 100]), ([100, 140], [100, 0])] {
        let mut rig = Rig::relays(path(72), 1);
        rig.flattery = ms(2);
        murmur(&mut rig, 50, ms(100));
        lengthen(&mut rig, [100, 100]);
        rig.restart(FAR);
        rig.link(FAR);
        for longer in [[100, 100], longest, half_back, [0, 0]] {
            lengthen(&mut rig, longer);
            murmur(&mut rig, 500, ms(20));
        }
        assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(2));
    }
}

#[test]
fn wall_clocks_that_agree_show_which_way_a_link_has_always_been_slower() {
    for longer in [[40, 0], [0, 40], [200, 0], [0, 0]] {
        let mut rig = Rig::strangers(path(72), Default::default(), 1);
        (rig.ends[FAR].lead, rig.flattery) = (rig.ends[NEAR].lead + Span(7 << 32), ms(1));
        lengthen(&mut rig, longer);
        rig.link(NEAR);
        rig.run(ms(1));
        rig.start_calls(1, 0);
        rig.run(Span::from_secs(5));
        let (skew, since) = (ms(longer[0] + longer[1]) / 2, rig.now - ms(1_000));
        assert!(worst_excess(&rig, since) < skew + ms(2), "{longer:?}");
        for end in [NEAR, FAR] {
            // Routing must know of it, and so must a caller that crosses the link to its edge.
            assert!(rig.quality(end).age_error.0.abs_diff(ms(longer[end]).0 / 2) < 2_000, "{longer:?}");
            let (endpoint, now) = rig.at(end);
            let even = endpoint.even_rtt_to(now, relay_id(1 - end).site).unwrap();
            assert!(even.proven().0.abs_diff(ms(72).0) < 2_000, "{longer:?}: {even:?}");
        }
    }
}

/// The link takes 125 ms each way, and light takes 57. So neither way takes over 193, unless the positions are wrong.
#[test]
#[should_panic(expected = "110 ms at end 0")]
fn known_issue_a_wrong_wall_clock_makes_packets_older_than_light_allows() {
    for (wrong_ms, longer_ms) in [(110, 0), (50, 40)] {
        for end in [NEAR, FAR] {
            let mut rig = Rig::strangers(path(250), Default::default(), 1);
            rig.ends[end].lead = rig.ends[1 - end].lead + ms(wrong_ms);
            rig.ends[1 - end].wire.conditions.delay += ms(longer_ms);
            rig.ends[end].wire.conditions.delay -= ms(longer_ms);
            let mut directory = directory();
            for (site, position) in directory.sites.values_mut().zip([(51.5, -0.1), (-33.9, 151.2)]) {
                site.position = position;
            }
            rig.set_directory(directory);
            rig.link(NEAR);
            rig.run(Span::from_secs(10));
            murmur(&mut rig, 100, ms(20));
            let on_link = |packet: &Packet| {
                packet.ages.map(|(age, told)| told + rig.ends[packet.from].wire.conditions.delay - age)
            };
            let oldest = rig.packets.iter().filter_map(on_link).max();
            assert!(oldest.unwrap() < ms(198), "{wrong_ms} ms at end {end}: {oldest:?}");
        }
    }
}

/// The wall clocks are right, and the link takes 20 ms one way and 230 back. By the second position, light takes 57.
#[test]
fn wrong_positions_do_not_flatter_a_link_that_is_much_slower_one_way() {
    for far_position in [(40.4, -3.7), (-33.9, 151.2)] {
        let (mut rig, mut directory) = (Rig::strangers(path(40), Default::default(), 1), directory());
        rig.ends[FAR].lead = rig.ends[NEAR].lead;
        rig.ends[FAR].wire.conditions.delay = ms(230);
        for (site, position) in directory.sites.values_mut().zip([(51.5, -0.1), far_position]) {
            site.position = position;
        }
        rig.set_directory(directory);
        rig.link(NEAR);
        rig.run(Span::from_secs(10));
        murmur(&mut rig, 100, ms(20));
        assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(107));
    }
}

/// The link takes 250 ms each way. No measurement can tell this from right clocks, and a link that takes 450 ms one way.
#[test]
#[should_panic(expected = "a path that is in time carries media")]
fn known_issue_a_wall_clock_that_is_a_little_wrong_silences_a_long_link() {
    let oldest = |wrong_ms| {
        let mut rig = Rig::strangers(path(500), Default::default(), 1);
        rig.ends[FAR].lead = rig.ends[NEAR].lead + ms(wrong_ms);
        rig.link(NEAR);
        rig.run(Span::from_secs(10));
        let since = rig.now;
        murmur(&mut rig, 100, ms(20));
        ms(250) + worst_excess(&rig, since)
    };
    assert!([0, 1, 300, 5_000].into_iter().all(|wrong_ms| oldest(wrong_ms) < ms(255)));
    assert!(oldest(200) < wire::LIFETIME, "a path that is in time carries media");
}

/// Sets the wall clock of one `end` so that it is `ahead_ms` of the other's timestamps.
fn set_wall_clock(rig: &mut Rig, end: usize, ahead_ms: u64) {
    let step = (rig.ends[1 - end].lead + ms(ahead_ms)).0.wrapping_sub(rig.ends[end].lead.0);
    rig.at(end).0.set_wall_step(step as u32);
}

/// The link takes 250 ms each way. The step costs no packet and no session, and a peer that restarts learns of it too.
/// But its relays read just what they would if the link were uneven, and a right clock were set wrong.
#[test]
#[should_panic(expected = "ages are true once the clock is right")]
fn known_issue_a_wall_clock_that_is_set_right_does_not_end_the_silence_of_a_long_link() {
    for (ahead, wrong) in [(NEAR, NEAR), (NEAR, FAR), (FAR, NEAR), (FAR, FAR)] {
        let mut rig = Rig::strangers(path(500), Default::default(), 1);
        rig.ends[ahead].lead = rig.ends[1 - ahead].lead + ms(200);
        rig.link(NEAR);
        rig.run(Span::from_secs(10));
        murmur(&mut rig, 100, ms(20));
        assert!(worst_excess(&rig, rig.now - ms(1_000)) > ms(195));
        set_wall_clock(&mut rig, wrong, 0);
        murmur(&mut rig, 100, ms(20));
        assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(5), "ages are true once the clock is right");
        assert!([NEAR, FAR].iter().all(|&end| rig.quality(end).age_error < ms(5)));
        rig.run(ms(300));
        assert!(rig.packets.iter().all(|packet| packet.ages.is_some()));

        let lead = rig.ends[1 - wrong].lead;
        rig.restart(1 - wrong);
        rig.ends[1 - wrong].lead = lead;
        rig.link(1 - wrong);
        rig.run(Span::from_secs(10));
        murmur(&mut rig, 100, ms(20));
        assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(5), "{ahead}, {wrong}");
    }
}

/// The same link. The relay is started again, so that its timestamps begin as its wall clock is now.
#[test]
fn a_wall_clock_that_is_set_right_and_a_restart_end_the_silence_of_a_long_link() {
    for (ahead, wrong) in [(NEAR, NEAR), (NEAR, FAR), (FAR, NEAR), (FAR, FAR)] {
        let mut rig = Rig::strangers(path(500), Default::default(), 1);
        rig.ends[ahead].lead = rig.ends[1 - ahead].lead + ms(200);
        rig.link(NEAR);
        rig.run(Span::from_secs(10));
        set_wall_clock(&mut rig, wrong, 0);
        murmur(&mut rig, 100, ms(20));
        rig.run(ms(300));
        assert!(rig.packets.iter().all(|packet| packet.ages.is_some()));

        rig.ends[wrong].lead = rig.ends[1 - wrong].lead + Span(1 << 32) - Span::from_secs(1_000);
        rig.restart(wrong);
        rig.link(wrong);
        rig.run(Span::from_secs(10));
        murmur(&mut rig, 100, ms(20));
        assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(5), "{ahead}, {wrong}");
        assert!([NEAR, FAR].iter().all(|&end| rig.quality(end).age_error < ms(5)));
    }
}

/// One clock was far out when its relay started, or was right then and is far out now. The rig fails on any age that is too low.
#[test]
fn wall_clocks_that_agree_before_or_after_a_step_show_which_way_a_link_is_slower() {
    for (longer, end) in [([200, 0], NEAR), ([200, 0], FAR), ([0, 200], NEAR), ([0, 200], FAR)] {
        for (first_ms, later_ms) in [(5_000, 0), (0, 5_000)] {
            let mut rig = Rig::strangers(path(72), Default::default(), 1);
            (rig.ends[end].lead, rig.flattery) = (rig.ends[1 - end].lead + ms(first_ms), ms(1));
            lengthen(&mut rig, longer);
            rig.link(NEAR);
            rig.run(Span::from_secs(10));
            set_wall_clock(&mut rig, end, later_ms);
            rig.run(Span::from_secs(3));
            murmur(&mut rig, 100, ms(20));
            assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(102));
        }
    }
}

/// Either clock is stepped either way, on a link that loses a fifth. Once they agree again, even wrongly, ages are true.
#[test]
fn no_series_of_steps_outlasts_the_last_or_makes_an_age_too_low() {
    for seed in seeds() {
        let mut rig = Rig::strangers(path(500), Default::default(), seed);
        rig.ends[FAR].lead = rig.ends[NEAR].lead;
        rig.link(NEAR);
        rig.run(Span::from_secs(10));
        rig.ends.iter_mut().for_each(|end| end.wire.conditions.loss = 0.2);
        for (round, step_ms) in [200, -200, 1_000, -120, 0, 3_600_000, -2_147_483, 30].into_iter().enumerate()
        {
            let first = (round + seed as usize) % 2;
            for end in [first, 1 - first] {
                rig.at(end).0.set_wall_step((step_ms * 1_000_i64) as u32);
                murmur(&mut rig, 500, ms(20));
            }
            assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(5), "{step_ms} ms, seed {seed}");
        }
    }
}

/// One way is 200 ms longer. A clock that began right, or was set right, is stepped so that the link seems more even.
#[test]
fn a_clock_that_is_set_a_little_wrong_does_not_flatter_an_uneven_link() {
    for (slow, stepped) in [(NEAR, NEAR), (NEAR, FAR), (FAR, NEAR), (FAR, FAR)] {
        for first_ms in [0, 5_000] {
            let mut rig = Rig::strangers(path(72), Default::default(), 1);
            (rig.ends[stepped].lead, rig.flattery) = (rig.ends[1 - stepped].lead + ms(first_ms), ms(1));
            rig.ends[slow].wire.conditions.delay += ms(200);
            rig.link(NEAR);
            rig.run(Span::from_secs(10));
            set_wall_clock(&mut rig, stepped, 0);
            rig.run(Span::from_secs(3));
            for wrong_ms in [0, 100, 5_000, 200, 30] {
                let wrong_ms = if slow == stepped { wrong_ms } else { -wrong_ms };
                rig.at(stepped).0.set_wall_step(((wrong_ms - first_ms as i64) * 1_000) as u32);
                murmur(&mut rig, 200, ms(20));
                assert!(worst_excess(&rig, rig.now - ms(1_000)) < ms(202));
                assert!(rig.quality(slow).age_error > ms(98), "routing knows of it");
                let (endpoint, now) = rig.at(slow);
                assert!(endpoint.even_rtt_to(now, relay_id(1 - slow).site).unwrap().proven() < ms(74));
            }
        }
    }
}

/// A clock gains 5 ms a minute, and is stepped right each minute. The link takes 50 ms one way.
#[test]
fn a_clock_that_is_kept_right_by_steps_overstates_ages_by_the_links_delay_at_most() {
    for fast in [NEAR, FAR] {
        let mut rig = Rig::strangers(path(100), Default::default(), 1);
        (rig.ends[fast].lead, rig.ends[fast].drift) = (rig.ends[1 - fast].lead, 80);
        rig.link(NEAR);
        for minute in 0..40 {
            murmur(&mut rig, 60, ms(1_000));
            let excess = worst_excess(&rig, rig.now - ms(10_000));
            assert!(excess < ms(55), "{excess:?} in minute {minute}");
            let gained = (rig.now.0 * 80 / 1_000_000) as u32;
            rig.at(fast).0.set_wall_step(gained.wrapping_neg());
        }
    }
}

/// One way is 200 ms longer. A clock is kept right by steps until the link has disproved how it began, and
/// after a `pause` it is set so far `behind`.
fn step_wrongly_after_many_right_steps(pause: Span, behind: Span) {
    let mut rig = Rig::strangers(path(72), Default::default(), 1);
    (rig.ends[FAR].lead, rig.ends[FAR].drift, rig.flattery) = (rig.ends[NEAR].lead, 80, ms(10));
    rig.ends[NEAR].wire.conditions.delay += ms(200);
    rig.link(NEAR);
    rig.run(Span::from_secs(10));
    let set = |rig: &mut Rig, behind: Span| {
        let gained = rig.now.0 * 80 / 1_000_000;
        rig.at(FAR).0.set_wall_step(((gained + behind.0) as u32).wrapping_neg());
    };
    for _ in 0..60 {
        murmur(&mut rig, 60, ms(1_000));
        set(&mut rig, Span::ZERO);
    }
    murmur(&mut rig, 200, pause / 200);
    // From here on it is this story, and not the rig, that looks for ages that are too low.
    rig.flattery = ms(1_000);
    set(&mut rig, behind);
    murmur(&mut rig, 200, ms(20));
    let ages = rig.packets.iter().filter_map(|packet| packet.ages);
    let worst = ages.map(|(age, told)| age - told).max().unwrap();
    assert!(worst <= ms(10), "a clock that was right is forgotten: {worst:?} too low");
}

#[test]
fn a_wrong_step_after_many_right_ones_does_not_flatter_an_uneven_link() {
    for (pause_s, behind_ms) in [(4, 100), (60, 30), (60, 200)] {
        step_wrongly_after_many_right_steps(Span::from_secs(pause_s), ms(behind_ms));
    }
}

/// The step is 48 ms, which a clock could have gained in that time.
#[test]
fn nor_does_a_wrong_step_that_is_as_small_as_drift() {
    step_wrongly_after_many_right_steps(Span::from_secs(400), ms(16));
}

/// One clock gains and is stepped each minute, to within 3 ms. The other gains less and is stepped every ten, by 18 ms.
#[test]
fn two_clocks_that_are_kept_nearly_right_by_steps_overstate_ages_by_the_links_delay_at_most() {
    for fast in [NEAR, FAR] {
        let mut rig = Rig::strangers(path(100), Default::default(), 1);
        rig.ends[fast].lead = rig.ends[1 - fast].lead;
        (rig.ends[fast].drift, rig.ends[1 - fast].drift, rig.flattery) = (80, 30, ms(1));
        rig.link(NEAR);
        for minute in 0..60_u32 {
            murmur(&mut rig, 60, ms(1_000));
            let excess = worst_excess(&rig, rig.now - ms(10_000));
            assert!(excess < ms(55), "{excess:?} in minute {minute}");
            let gained = [80, 30].map(|drift| (rig.now.0 * drift / 1_000_000) as u32);
            rig.at(fast).0.set_wall_step((minute % 2 * 6_000).wrapping_sub(gained[0] + 3_000));
            if minute % 10 == 9 {
                rig.at(1 - fast).0.set_wall_step(gained[1].wrapping_neg());
            }
        }
    }
}

/// One way is 200 ms longer, and the clock was right only between two steps, before this session began.
#[test]
fn a_disproved_clock_that_was_right_only_before_this_session_flatters_nothing() {
    let start = |rig: &mut Rig| {
        rig.ends[NEAR].lead = rig.ends[FAR].lead + ms(5_000);
        rig.ends[NEAR].wire.conditions.delay += ms(200);
        [0, 300].into_iter().for_each(|ahead_ms| set_wall_clock(rig, NEAR, ahead_ms));
    };
    with_wrong_clocks(start, |rig| rig.link(NEAR));
}

/// One way is 200 ms longer, and the clock was right only between two steps, before this session began.
#[test]
fn a_clock_that_was_right_only_before_this_session_flatters_by_its_error_at_most() {
    let mut rig = Rig::strangers(path(72), Default::default(), 1);
    (rig.ends[NEAR].lead, rig.flattery) = (rig.ends[FAR].lead + ms(5_000), ms(101));
    rig.ends[NEAR].wire.conditions.delay += ms(200);
    [0, 100].into_iter().for_each(|ahead_ms| set_wall_clock(&mut rig, NEAR, ahead_ms));
    [NEAR, FAR].into_iter().for_each(|end| rig.at(end).0.use_wall_clock());
    rig.link(NEAR);
    rig.run(Span::from_secs(10));
    murmur(&mut rig, 200, ms(20));
}

/// The link's delay allows that it is right, so this bounds a limit.
#[test]
fn one_that_is_only_a_little_wrong_flatters_an_uneven_link_by_its_error_at_most() {
    for wrong_ms in [10, 50, 100] {
        let mut rig = Rig::strangers(path(72), Default::default(), 1);
        (rig.ends[NEAR].lead, rig.flattery) = (rig.ends[FAR].lead + ms(5_000), ms(wrong_ms + 1));
        rig.ends[NEAR].wire.conditions.delay += ms(200);
        [0, wrong_ms].into_iter().for_each(|ahead_ms| set_wall_clock(&mut rig, NEAR, ahead_ms));
        rig.link(NEAR);
        rig.run(Span::from_secs(10));
        murmur(&mut rig, 200, ms(20));
        assert!(rig.packets.iter().filter(|packet| packet.ages.is_some()).count() > 150);
    }
}

/// No measurement can tell this from a link that takes 56 ms each way.
#[test]
fn no_age_is_too_low_on_a_link_that_has_always_been_slower_one_way_beside_a_disproved_clock() {
    with_wrong_clocks(|rig| lengthen(rig, [40, 0]), |rig| rig.link(NEAR));
}

/// Clocks may drift by more than such a round trip while an idle trunk's acknowledgement waits. That is no contradiction.
#[test]
fn the_first_payload_on_an_idle_trunk_within_a_site_has_its_true_age() {
    for from in [NEAR, FAR] {
        let mut rig = Rig::relays(Conditions { delay: Span(20), ..Conditions::default() }, 1);
        let since = rig.now;
        for idle in 1..=40 {
            rig.run(ms(100 * idle));
            rig.send(from, 100);
        }
        rig.run(ms(10));
        assert!(rig.packets.iter().all(|packet| packet.ages.is_some()));
        assert!(worst_excess(&rig, since) < ms(2), "{:?}", worst_excess(&rig, since));
    }
}
