//! What relays do for web pages, beside passing on their requests.

use attack::{World, address, directory};
use wire::{Claims, Directory, Drained, Span, VideoRate};

use crate::{ms, three_sites};

#[test]
fn a_page_that_came_in_time_is_admitted_after_its_credential_has_expired_while_it_may_wait() {
    for (may_wait_s, is_heard) in [(600, true), (5, false)] {
        let mut world = three_sites(100.0);
        let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
        let now = world.now;
        for credential in &credentials {
            let claims = Claims::peek(&credential.token).unwrap();
            let relays: Vec<_> = world.directory.relays().collect();
            relays.into_iter().for_each(|relay| world.relay(relay).set_wall_clock(now, claims.exp));
            let until = now + Span::from_secs(may_wait_s);
            world.relay(credential.edges[0].id).let_page_wait(now, claims.leg(), until);
        }
        world.run(Span::from_secs(6));
        let parties = credentials.map(|it| world.browse(&it));
        world.run(Span::from_secs(8));
        assert_eq!(parties.map(|party| world.browser(party).heard[0] > 0), [is_heard; 2]);
    }
}

/// A credential from before the site grew may name any of them.
#[test]
fn a_note_looks_for_a_page_at_every_relay_of_its_home_that_would_take_its_socket() {
    let mut world = World::new(directory(&[8, 1], 100.0));
    let [credential, _] = world.mint(VideoRate::NONE, [1, 0]);
    let (claims, now) = (Claims::peek(&credential.token).unwrap(), world.now);
    world.relay(credential.edges[0].id).handle_page_note(now, &claims, None, b"hello");
    world.run(ms(200));
    assert!(world.directory.relays_at(claims.peer_home).all(|it| world.page_relays.contains(&address(it))));
}

#[test]
fn a_relay_that_is_cut_off_tells_its_pages() {
    let mut world = three_sites(100.0);
    let [credential, _] = world.mint(VideoRate::NONE, [0, 1]);
    let (edge, leg) = (credential.edges[0].id, Claims::peek(&credential.token).unwrap().leg());
    for is_cut_off in [true, false] {
        let others: Vec<_> = world.directory.relays().filter(|&it| it != edge).collect();
        others.into_iter().for_each(|other| world.sever(address(edge), address(other), is_cut_off));
        world.run(Span::from_secs(15));
        let now = world.now;
        assert_eq!(world.relay(edge).page_status(now, leg).is_cut_off, is_cut_off);
    }
}

#[test]
fn a_relay_that_can_start_no_call_tells_only_the_pages_whose_calls_it_does_not_carry() {
    for is_drained in [true, false] {
        let mut world = three_sites(100.0);
        let ([admitted, _], [party, _]) = crate::webrtc::call(&mut world, VideoRate::NONE);
        let [new, _] = world.mint_ice(VideoRate::NONE, [1, 0]);
        let (edge, now) = (crate::webrtc::edge_of(&mut world, party), world.now);
        let legs = [admitted, new].map(|it| Claims::peek(&it.token).unwrap().leg());
        let told = |world: &mut World| legs.map(|leg| world.relay(edge).page_status(now, leg).is_cut_off);
        assert_eq!(told(&mut world), [false, false]);
        if is_drained {
            let drained = Drained { relays: [edge].into(), ..Drained::default() };
            world.reload(Directory { drained, ..(*world.directory).clone() });
        } else {
            world.relay(edge).set_current_until(now);
        }
        assert_eq!(told(&mut world), [false, true]);
    }
}

#[test]
fn notes_reach_a_page_whose_home_has_been_removed() {
    for homes in [[0, 2], [2, 2]] {
        let mut world = three_sites(100.0);
        let [own, other] = world.mint(VideoRate::NONE, homes);
        world.reload(directory(&[2, 2], 100.0));
        let [from, to] = [&own, &other].map(|it| it.edges.iter().rfind(|it| it.id.site.0 != 2).unwrap().id);
        let (claims, now) = (Claims::peek(&own.token).unwrap(), world.now);
        world.relay(from).handle_page_note(now, &claims, (homes[0] != homes[1]).then_some(to), b"hello");
        world.run(ms(200));
        assert!(world.page_relays.contains(&address(to)), "{homes:?}");
    }
}

/// After an ICE restart libwebrtc goes on sending from its former socket, until data comes to the new one.
#[test]
fn a_page_on_a_new_network_is_drawn_to_its_new_path_though_the_other_party_sends_nothing() {
    let mut world = three_sites(100.0);
    let ([credential, _], [former, other]) = crate::webrtc::call(&mut world, VideoRate::NONE);
    world.browser(other).is_muted = true;
    world.run(Span::from_secs(2));
    world.kill(former);
    world.run(ms(400));
    let party = world.browse(&credential);
    world.browser(party).is_muted = true;
    let mut nudges_within = |span| {
        world.tap = Some(Vec::new());
        world.run(span);
        world.tap.take().unwrap().iter().filter(|(_, to, it)| *to == party && *it == [15; 4]).count()
    };
    assert!(nudges_within(ms(400)) > 0);
    nudges_within(Span::from_secs(3));
    assert_eq!(nudges_within(Span::from_secs(1)), 0);
}
