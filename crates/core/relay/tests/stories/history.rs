//! Users, round trips and refusals in what relays log, for the library and for WebRTC.

use attack::{Handle, World, address, directory, with_ice};
use meshline_relay::{Line, RefusalRecord, merge, reports};
use wire::access::Reason;
use wire::{CallId, Leg, Party, Span, Trouble, UserId, VideoRate};

use crate::denials::amended;
use crate::ms;
use crate::webrtc::edge_of;

const USERS: [&str; 2] = ["ada", "bob"];

/// A call after 10 s, in which Ada is so far from every relay, one way.
fn call(world: &mut World, is_webrtc: bool, last_mile_ms: u64) -> [Handle; 2] {
    let parties = world.mint(VideoRate::NONE, [0, 1]).map(|it| {
        let credential = with_ice(amended(&it, |claims| claims.sub = Some(USERS[it.party as usize].into())));
        if is_webrtc { world.browse(&credential) } else { world.join(&credential, VideoRate::NONE) }
    });
    for relay in world.directory.clone().relays().map(address) {
        world.slow_paths.extend([[parties[0], relay], [relay, parties[0]]].map(|it| (it, ms(last_mile_ms))));
    }
    world.run(Span::from_secs(10));
    parties
}

fn world() -> World {
    World::new(directory(&[3, 3], 100.0))
}

#[test]
fn a_record_has_each_partys_user_and_own_round_trip() {
    for is_webrtc in [false, true] {
        let mut world = world();
        call(&mut world, is_webrtc, 40).into_iter().for_each(|it| world.kill(it));
        world.run(Span::from_secs(80));
        let [record] = &merge(&world.stretches)[..] else { panic!("{:#?}", world.stretches) };
        assert_eq!(
            [0, 1].map(|it| record.parties[it].user.clone()),
            USERS.map(|it| Some(UserId::named(it).to_string()))
        );
        let [far, near] = [0, 1].map(|it| record.parties[it].round_trips.unwrap());
        assert!((far.last_mile_ms - near.last_mile_ms).abs_diff(80) <= 3, "{far:?} {near:?}");
        assert!(far.overlay_ms > 0 && far.overlay_ms == near.overlay_ms, "{far:?} {near:?}");
        assert_eq!(world.refusals, []);
    }
}

#[test]
fn a_standby_that_logs_for_a_dead_edge_names_the_user() {
    let mut world = world();
    let parties = call(&mut world, true, 0);
    let edge = edge_of(&mut world, parties[0]);
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(5));
    world.kill(address(edge));
    world.run(Span::from_secs(30));
    let orphan = world.stretches.iter().find(|it| it.written_by.is_some()).unwrap();
    assert_eq!(orphan.user, Some(UserId::named("ada").to_string()));
}

#[test]
fn a_refusal_names_its_user_and_its_reason() {
    for is_webrtc in [false, true] {
        let logged = |world: &World| {
            let all =
                world.refusals.iter().map(|(user, trouble)| (user.unwrap(), trouble.refusal().unwrap()));
            std::collections::BTreeSet::from_iter(all)
        };
        let mut slow = world();
        call(&mut slow, is_webrtc, 300);
        assert_eq!(logged(&slow), USERS.map(|it| (UserId::named(it), "slow")).into());

        let mut denying = world();
        let mut next = (*denying.directory).clone();
        next.denied.users.insert(UserId::named("ada"));
        denying.reload(next);
        call(&mut denying, is_webrtc, 0);
        assert_eq!(logged(&denying), [(UserId::named("ada"), "denied")].into());
        assert!(denying.refusals.len() <= 6, "each relay logs it once, however often the party tries");
    }
}

#[test]
fn a_refusal_goes_with_the_call_that_had_its_name_at_that_time() {
    let mut world = world();
    call(&mut world, true, 0).into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(30));
    let first = &world.stretches[0];
    let leg = Leg { call: CallId(u64::from_str_radix(&first.call, 16).unwrap()), party: Party::A };
    let refusals = [5, 3_600, 5, 3_590].map(|before| {
        let full = Trouble::Refused(Reason::Capacity);
        Line::Refusal(RefusalRecord::new(leg, None, full, "a/0".into(), first.admitted - before).unwrap())
    });
    let found = reports(world.stretches.iter().map(|it| Line::Stretch(it.clone().into())).chain(refusals));
    assert_eq!(
        Vec::from_iter(found.iter().map(|it| (it.record.is_some(), it.refusals.len()))),
        [(false, 2), (true, 1)]
    );
}
