//! What the other party hears when party A's edges, or its own network, fail.

use wire::SiteId;

use crate::edge::Mood;
use crate::world::{A, B, World, ms};

#[test]
fn one_edge_after_another_dies_and_returns_empty_and_nothing_sent_is_lost() {
    for relays in [2, 3] {
        let mut world = World::talking(relays);
        for _ in 0..6 {
            let edge = world.edge();
            world.edges.remove(&edge);
            world.run(ms(2_000));
            world.start_relay(edge);
            world.run(ms(2_500));
        }
        assert!(world.apps[B].longest_gap() < ms(130), "{:?}", world.apps[B].longest_gap());
        assert_eq!(world.apps[B].missed(), 0);
    }
}

#[test]
fn an_edge_that_restarts_in_an_instant_is_survived_too() {
    let mut world = World::talking(2);
    for _ in 0..3 {
        world.start_relay(world.edge());
        world.run(ms(4_000));
    }
    assert!(world.apps[B].longest_gap() < ms(130), "{:?}", world.apps[B].longest_gap());
    assert_eq!(world.apps[B].missed(), 0);
}

#[test]
fn a_dead_standby_is_replaced_before_it_is_needed() {
    let mut world = World::talking(3);
    world.edges.remove(&world.ranked(1));
    world.run(ms(2_500));
    assert_eq!(world.apps[A].seat(), (world.name(world.ranked(0)), world.name(world.ranked(2))));
}

#[test]
fn a_party_that_only_listens_fails_over_too() {
    let mut world = World::talking(3);
    world.apps[A].talks = false;
    world.run(ms(1_000));
    world.edges.remove(&world.edge());
    world.run(ms(200));
    assert_eq!(world.edge(), world.ranked(1));
}

#[test]
fn when_a_sites_only_relay_dies_the_call_moves_to_the_next_site_and_later_goes_home() {
    let mut world = World::talking(1);
    let home = world.edge();
    world.edges.remove(&home);
    world.run(ms(3_000));
    assert_eq!(world.edge().site, SiteId(2));
    world.start_relay(home);
    world.run(ms(4_000));
    assert_eq!(world.edge().site, SiteId(2));
    world.run(ms(10_000));
    assert_eq!(world.edge(), home);
    assert!(world.apps[B].longest_gap() < ms(150), "{:?}", world.apps[B].longest_gap());
    assert_eq!(world.apps[B].missed(), 0);
}

#[test]
fn when_a_whole_site_dies_media_is_back_in_a_third_of_a_second() {
    let mut world = World::talking(4);
    world.edges.retain(|id, _| id.site != SiteId(0));
    world.run(ms(3_000));
    assert!(world.apps[B].longest_gap() < ms(330), "{:?}", world.apps[B].longest_gap());
    assert_eq!(world.apps[B].missed(), 0);
    world.run(ms(5_000));
    assert!(world.apps[A].seat().1.starts_with("site2"), "{:?}", world.apps[A].seat());
}

#[test]
fn a_rolling_restart_loses_nothing_either_way() {
    for (relays, pause) in [(1, 500), (2, 0), (2, 1_500), (3, 0)] {
        let mut world = World::talking(relays);
        let all: Vec<_> = world.edges.keys().copied().collect();
        for &id in all.iter().chain(&all) {
            world.relay(id).mood = Mood::Elsewhere;
            let began = world.now;
            while world.relay(id).clients() > 0 {
                assert!(world.now - began < ms(4_000), "{id:?} of {relays} is not left");
                world.run(ms(100));
            }
            world.edges.remove(&id);
            world.run(ms(300));
            world.start_relay(id);
            world.run(ms(pause));
        }
        for app in &world.apps {
            assert_eq!(app.missed(), 0);
            assert!(app.longest_gap() <= ms(50), "{:?} with {relays}", app.longest_gap());
        }
    }
}

#[test]
fn a_lossy_edge_is_left_for_good() {
    let mut world = World::talking(3);
    world.lossy.insert(world.edge(), 0.33);
    world.run(ms(20_000));
    assert_eq!(world.apps[A].moves(), 1);
}

/// It can also be left for a silence, which is not remembered. A few seeds in a hundred show it.
#[test]
#[should_panic(expected = "it went back")]
fn known_issue_a_lossy_edge_is_left_for_good_whatever_the_seed() {
    for seed in 2..400 {
        let mut world = World::new(3, true, seed).joined();
        world.lossy.insert(world.edge(), 0.33);
        world.run(ms(20_000));
        assert!(world.apps[A].moves() <= 1, "it went back, on seed {seed}");
    }
}

#[test]
fn when_every_edge_is_lossy_the_caller_does_not_run_in_circles() {
    let mut world = World::talking(3);
    world.lossy = world.edges.keys().map(|&id| (id, 0.2)).collect();
    world.run(ms(30_000));
    assert!(world.apps[A].moves() <= 30, "{}", world.apps[A].moves());
    assert!(world.apps[B].longest_gap() < ms(400), "{:?}", world.apps[B].longest_gap());
}

#[test]
fn a_caller_that_was_offline_is_heard_again_at_once() {
    for (outage, allowance) in [(300, 200), (8_000, 200), (20_000, 200), (45_000, 1_000)] {
        let mut world = World::talking(2);
        world.apps[A].offline = true;
        world.run(ms(outage));
        world.apps[A].offline = false;
        world.run(ms(3_000));
        for app in &world.apps {
            assert!(app.longest_gap() < ms(outage + allowance), "{:?} for {outage}", app.longest_gap());
            assert!(world.now - app.media.last().unwrap().0 <= ms(20));
        }
        assert_eq!(world.edge().site, SiteId(0), "after {outage}");
    }
}

#[test]
fn a_caller_that_was_offline_loses_nothing_more_at_the_edge_that_it_had() {
    let mut world = World::talking(2);
    world.apps[A].offline = true;
    world.run(ms(5_000));
    world.apps[A].offline = false;
    let first = world.apps[A].spoken;
    world.run(ms(1_000));
    assert!(world.apps[B].media.iter().any(|(_, payload)| *payload == first.to_be_bytes()));
    assert_eq!(world.apps[A].moves(), 0);
}

#[test]
fn a_caller_whose_edge_died_while_it_was_offline_is_back_as_quickly() {
    for (relays, restarts, outage) in
        [(1, true, 4_000), (1, false, 4_130), (2, true, 5_070), (2, false, 5_190)]
    {
        let mut world = World::talking(relays);
        let edge = world.edge();
        world.apps[A].offline = true;
        world.edges.remove(&edge);
        world.run(ms(outage));
        if restarts {
            world.start_relay(edge);
        }
        world.apps[A].offline = false;
        let back = world.now;
        world.run(ms(1_000));
        let heard = world.apps[B].media.iter().map(|&(at, _)| at).find(|&at| at > back).unwrap();
        assert!(heard - back < ms(250), "{:?} with {relays} and {restarts}", heard - back);
    }
}

#[test]
fn a_sibling_that_was_lossy_is_still_a_better_standby_than_another_site() {
    let mut world = World::talking(2);
    world.lossy.insert(world.ranked(0), 0.33);
    world.run(ms(4_000));
    world.lossy.clear();
    world.run(ms(2_000));
    assert_eq!(world.apps[A].seat(), (world.name(world.ranked(1)), world.name(world.ranked(0))));
}

#[test]
fn a_stall_or_a_full_uplink_of_its_own_moves_a_caller_nowhere() {
    for relays in [1, 3] {
        let mut world = World::talking(relays);
        // With no sibling to ask, the first stall of a flawless network is taken for the edge's death.
        world.apps[A].offline = relays == 1;
        world.run(ms(400));
        world.apps[A].offline = false;
        world.run(ms(12_000));
        let moves = world.apps[A].moves();
        for millis in [60, 90, 150, 400, 1_500] {
            world.apps[A].offline = true;
            world.run(ms(millis));
            world.apps[A].offline = false;
            world.run(ms(2_003));
        }
        for step in (0..60).chain((0..60).rev()) {
            world.uplink_queue = ms(step * 15);
            world.run(ms(20));
        }
        world.run(ms(2_000));
        assert_eq!(world.apps[A].moves(), moves, "with {relays}");
    }
}

#[test]
fn a_caller_that_changes_address_keeps_its_call() {
    let mut world = World::talking(2);
    world.apps[A].address = ([21, 0, 9, 9], 9).into();
    world.run(ms(2_000));
    assert!(world.apps.iter().all(|app| app.longest_gap() < ms(150)));
    assert_eq!(world.apps[B].missed(), 0);
}

/// Each round trip that is saved is time in which a busy standby may catch up.
#[test]
fn the_standbys_second_opinion_is_there_by_the_time_that_the_edge_is_silent() {
    let mut world = World::talking(2);
    world.weather.delay = ms(15);
    world.run(ms(30_000));
    world.edges.remove(&world.edge());
    world.run(ms(1_000));
    assert!(world.apps[B].longest_gap() < ms(80), "{:?}", world.apps[B].longest_gap());
}
