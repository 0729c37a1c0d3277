//! Slow last miles, and tokens that ask for a longer deadline. Each party checks the age of all that it is given.

use attack::{Handle, World, address, directory, with_ice};
use caller::Event;
use meshline_relay::{Blame, merge};
use wire::access::Reason;
use wire::{CallId, Credential, Party, VideoRate};

use crate::denials::amended;
use crate::ms;

/// One way, to a geostationary satellite and down again.
const SATELLITE_MS: u64 = 300;

fn mint(deadlines_ms: [u64; 2]) -> (World, [Credential; 2]) {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let credentials = world.mint(VideoRate::NONE, [0, 1]).map(|it| {
        with_ice(amended(&it, |claims| claims.deadline = deadlines_ms[it.party as usize].try_into().unwrap()))
    });
    (world, credentials)
}

fn set_last_mile(world: &mut World, party: Handle, [up_ms, down_ms]: [u64; 2]) {
    for relay in world.directory.clone().relays().map(address) {
        world.slow_paths.extend([([party, relay], ms(up_ms)), ([relay, party], ms(down_ms))]);
    }
}

/// A call of the library whose party A is behind a satellite, after 10 s.
fn call(deadlines_ms: [u64; 2]) -> (World, [Handle; 2]) {
    let (mut world, credentials) = mint(deadlines_ms);
    let phones = credentials.map(|it| world.join(&it, VideoRate::NONE));
    set_last_mile(&mut world, phones[0], [SATELLITE_MS; 2]);
    world.run(ms(10_000));
    (world, phones)
}

#[test]
fn both_parties_are_told_how_slow_their_call_is_unless_both_tokens_allow_for_it() {
    for deadlines_ms in [[400, 400], [800, 400], [400, 800], [600, 600]] {
        let (mut world, phones) = call(deadlines_ms);
        for phone in phones {
            let [Event::Refused(refusal)] = world.phone(phone).answers[..] else {
                panic!("{deadlines_ms:?}")
            };
            assert!(matches!(refusal.reason, Reason::Slow { age_ms: 600..620 }), "{refusal:?}");
        }
    }
}

#[test]
fn a_browsers_refusal_is_counted_and_stays_in_its_trace() {
    let (mut world, credentials) = mint([400; 2]);
    let browsers = credentials.each_ref().map(|it| world.browse(it));
    set_last_mile(&mut world, browsers[0], [SATELLITE_MS; 2]);
    world.run(ms(30_000));
    let (now, call, directory) = (world.now, CallId::named(&credentials[0].call), world.directory.clone());
    let troubles: Vec<_> = directory.relays().flat_map(|it| world.relay(it).troubles(now, call)).collect();
    assert!(troubles.len() == 2 && troubles.iter().all(|it| it.trouble.contains("slow: 6")), "{troubles:?}");
    assert_eq!(world.total(|status| status.counters.refused_slow), 2);
}

/// How many packets B and A hear in 2 s, after each step by which one way of A's last mile has grown slower.
fn heard_as_a_queue_grows(
    world: &mut World,
    [a, b]: [Handle; 2],
    way: usize,
    count: impl Fn(&mut World, Handle) -> usize,
) -> [usize; 3] {
    let mut delays = [SATELLITE_MS; 2];
    [300, 400, 820].map(|goal| {
        while delays[way] < goal {
            delays[way] += 1;
            set_last_mile(world, a, delays);
            world.run(ms(20));
        }
        world.run(ms(2_000));
        let before = count(world, [b, a][way]);
        world.run(ms(2_000));
        count(world, [b, a][way]) - before
    })
}

#[test]
fn the_library_carries_a_call_by_satellite_and_delivers_nothing_after_its_deadline() {
    for way in [0, 1] {
        let (mut world, phones) = call([800; 2]);
        let heard = heard_as_a_queue_grows(&mut world, phones, way, |world, it| world.phone(it).heard.len());
        assert_eq!(heard, [100, 100, 0], "{way}");
    }
}

#[test]
fn so_does_the_edge_of_a_browser() {
    for way in [0, 1] {
        let (mut world, credentials) = mint([800; 2]);
        let browsers = credentials.map(|it| world.browse(&it));
        set_last_mile(&mut world, browsers[0], [SATELLITE_MS; 2]);
        world.run(ms(10_000));
        let count = |world: &mut World, it| world.browser(it).heard[0] as usize;
        assert_eq!(heard_as_a_queue_grows(&mut world, browsers, way, count), [100, 100, 0], "{way}");
    }
}

#[test]
fn a_browser_hears_a_satellite_through_an_edge_that_needs_a_lease() {
    for (listeners_ms, last_mile_ms) in [(800, SATELLITE_MS), (400, 110)] {
        let mut world = World::new(directory(&[3, 3], 100.0));
        let [a, b] = world.mint(VideoRate::NONE, [0, 1]);
        let within =
            |it, millis: u64| with_ice(amended(&it, |claims| claims.deadline = millis.try_into().unwrap()));
        let [a, b] = [within(a, 800), within(b, listeners_ms)].map(|it| world.browse(&it));
        set_last_mile(&mut world, a, [last_mile_ms; 2]);
        world.run(ms(10_000));
        let before = world.browser(b).heard[0];
        world.run(ms(2_000));
        assert_eq!(world.browser(b).heard[0] - before, 100, "{listeners_ms}");
    }
}

#[test]
fn its_record_goes_by_its_deadline_and_still_shows_a_stall_within_that() {
    for (stall_ms, blame) in [(0, None), (300, Some(Blame::LastMile(Party::A)))] {
        let (mut world, [a, b]) = call([1_200; 2]);
        for delay in (SATELLITE_MS..=SATELLITE_MS + stall_ms).rev() {
            set_last_mile(&mut world, a, [delay, SATELLITE_MS]);
            world.run(ms(1));
        }
        world.run(ms(5_000));
        let now = world.now;
        world.phone(b).caller.hang_up(now);
        world.run(ms(10_000));
        let record = merge(&world.stretches).pop().unwrap();
        assert_eq!((record.deadline.millis(), record.blame), (1_200, blame), "{record:#?}");
        assert!(record.parties.iter().all(|it| it.at_party.is_some_and(|it| it.audio.lost == 0)));
    }
}
