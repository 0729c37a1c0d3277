//! A large site's relays watch their neighbours for each other: what that costs, and what it must still notice.

use attack::{Handle, World, address, directory, relay};
use wire::{CallId, RelayId, SiteId, Span, VideoRate};

use crate::ms;
use crate::webrtc::edge_of;

const RELAYS: u8 = 12;
const EDGE: RelayId = relay(0, 5);

/// Its neighbours. They are no later candidates of any party, since one that has lost an edge takes its turn in the end.
const WATCHERS: [RelayId; 2] = [relay(0, 6), relay(0, 4)];

/// A call within the site, between browsers, for each of these `pairs` of edge and standby.
fn site(relays: u8, pairs: impl Iterator<Item = [RelayId; 2]>) -> (World, Vec<Handle>) {
    let mut world = World::new(directory(&[relays, 2], 100.0));
    let (directory, mut parties) = (world.directory.clone(), Vec::new());
    for pair in pairs {
        let is_wanted = |name: &String| {
            let candidates = Vec::from_iter(directory.ranked(SiteId(0), CallId::named(name)).take(4));
            candidates[..2] == pair && candidates[2..].iter().all(|it| !WATCHERS.contains(it))
        };
        let name = (0..).map(|number| format!("call {number}")).find(is_wanted).unwrap();
        parties.extend(
            world.mint_named(name, VideoRate::NONE, [0, 0]).map(|it| world.browse(&attack::with_ice(it))),
        );
    }
    world.run(Span::from_secs(5));
    (world, parties)
}

/// Each other relay is the standby of one call of the [`EDGE`].
fn one_edge(relays: u8) -> (World, Vec<Handle>) {
    let standbys = (0..relays).map(|index| relay(0, index)).filter(|&it| it != EDGE);
    let (mut world, parties) = site(relays, standbys.map(|standby| [EDGE, standby]));
    assert!(parties.iter().all(|&party| edge_of(&mut world, party) == EDGE));
    (world, parties)
}

fn longest_gap(world: &mut World, parties: &[Handle]) -> Span {
    parties.iter().map(|&party| world.browser(party).longest_gap).max().unwrap()
}

/// The most probes and answers that any relay sends in the next second.
fn most_probes(world: &mut World) -> u64 {
    let relays = Vec::from_iter(world.directory.relays_at(SiteId(0)));
    let sent = |world: &mut World| {
        Vec::from_iter(relays.iter().map(|&it| world.status(it).trunk_counters.relay_probes))
    };
    let before = sent(world);
    world.run(Span::from_secs(1));
    sent(world).iter().zip(before).map(|(after, before)| after - before).max().unwrap()
}

fn takeovers(world: &World) -> u64 {
    world.total(|status| status.ice_counters.takeovers)
}

#[test]
fn probes_do_not_grow_with_the_site_and_end_with_its_calls() {
    for relays in [RELAYS, 2 * RELAYS] {
        let (mut world, parties) = one_edge(relays);
        let probes = most_probes(&mut world);
        assert!((200..350).contains(&probes), "{probes} probes a second in a site of {relays}");
        if relays == RELAYS {
            parties.iter().for_each(|&party| world.kill(party));
            world.run(Span::from_secs(120));
            assert!(most_probes(&mut world) < 60);
        }
    }
}

#[test]
fn standbys_that_do_not_probe_their_edge_take_over_as_soon_as_those_that_do() {
    let faults: [fn(&mut World); 2] = [|it| it.kill(address(EDGE)), |it| it.pause(address(EDGE))];
    for (phase, fault) in (0..20).step_by(5).zip(faults.into_iter().cycle()) {
        let (mut world, parties) = one_edge(RELAYS);
        let before = takeovers(&world);
        world.run(ms(phase));
        fault(&mut world);
        // A round of probes, the trunk's verdict, and the party's echo.
        world.run(ms(20 + 30 + 3));
        assert_eq!(takeovers(&world) - before, parties.len() as u64, "after {phase} ms");
        world.run(Span::from_secs(1));
        assert!(longest_gap(&mut world, &parties) <= ms(100));
    }
}

#[test]
fn an_edge_that_dies_with_its_watchers_and_theirs_is_noticed() {
    let (mut world, parties) = site(RELAYS, [[EDGE, relay(0, 11)]].into_iter());
    (2..=8).for_each(|index| world.kill(address(relay(0, index))));
    world.run(Span::from_secs(2));
    assert!(parties.iter().all(|&party| edge_of(&mut world, party) == relay(0, 11)));
    assert!(longest_gap(&mut world, &parties) < ms(200));
}

#[test]
fn an_edge_is_still_watched_when_its_neighbours_are_long_dead_or_have_restarted() {
    for restarts in [false, true] {
        let (mut world, parties) = site(RELAYS, [[EDGE, relay(0, 11)]].into_iter());
        for neighbour in WATCHERS {
            if restarts {
                world.start(neighbour)
            } else {
                world.kill(address(neighbour))
            }
            world.run(ms(if restarts { 200 } else { 3_000 }));
        }
        world.kill(address(EDGE));
        world.run(Span::from_secs(1));
        assert!(parties.iter().all(|&party| edge_of(&mut world, party) == relay(0, 11)));
        assert!(longest_gap(&mut world, &parties) <= ms(100));
    }
}

/// The first of them is also the witness of all its leases.
#[test]
fn an_edge_keeps_its_parties_when_only_its_watchers_lose_it() {
    let faults: [fn(&mut World, Handle); 3] = [
        |world, watcher| world.sever(address(EDGE), watcher, true),
        |world, watcher| world.deafen(watcher),
        |world, watcher| world.kill(watcher),
    ];
    for fault in faults {
        let standbys = [0, 1, 2, 9, 10].map(|index| [EDGE, relay(0, index)]);
        let (mut world, parties) = site(RELAYS, standbys.into_iter());
        let before = takeovers(&world);
        WATCHERS.into_iter().for_each(|it| fault(&mut world, address(it)));
        world.run(Span::from_secs(3));
        assert_eq!(takeovers(&world), before);
        assert!(longest_gap(&mut world, &parties) <= ms(45));
    }
}

/// The signals that the site's relays read while its network is late twice a second, and while each relay stalls as often.
#[test]
fn late_hosts_cause_few_reports() {
    let (mut world, _) = site(RELAYS, [[EDGE, relay(0, 11)]].into_iter());
    let relays = Vec::from_iter(world.directory.relays_at(SiteId(0)).map(address));
    let mut signals_in = |story: &dyn Fn(&mut World)| {
        let read = |world: &World| world.total(|it| it.counters.signals - it.counters.call_signals);
        (0..6).for_each(|_| story(&mut world));
        let before = read(&world);
        (0..6).for_each(|_| story(&mut world));
        read(&world) - before
    };
    let calm = signals_in(&|world| world.run(ms(600)));
    let late = signals_in(&|world| {
        world.slow_paths.extend(relays.iter().flat_map(|&a| relays.iter().map(move |&b| ([a, b], ms(25)))));
        world.run(ms(100));
        world.slow_paths.clear();
        world.run(ms(500));
    });
    let stalling = signals_in(&|world| {
        for &late in &relays {
            world.slow_paths.extend(relays.iter().map(|&to| ([late, to], ms(35))));
            world.run(ms(50));
            world.slow_paths.clear();
        }
    });
    // A report of each by both neighbours would be 1,600 signals.
    assert!(late < calm + 200 && stalling < calm + 400, "{calm} when calm, {late} and {stalling}");
}
