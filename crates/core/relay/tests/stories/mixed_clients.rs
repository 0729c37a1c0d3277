//! A stock WebRTC client and the library can't read each other's media, so a call between them is refused.

use caller::Event;
use wire::access::Reason;
use wire::{Span, VideoRate};

use crate::{ms, streams_held, three_sites};

#[test]
fn a_call_between_a_browser_and_the_library_is_refused_and_both_are_told_why() {
    for (browsers_party, is_browser_first) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut world = three_sites(100.0);
        let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
        let early = is_browser_first.then(|| world.browse(&credentials[browsers_party]));
        world.run(ms(1_000));
        let phone = world.join(&credentials[1 - browsers_party], VideoRate::NONE);
        world.run(ms(if is_browser_first { 0 } else { 1_000 }));
        let browser = early.unwrap_or_else(|| world.browse(&credentials[browsers_party]));
        world.tap = Some(Vec::new());
        world.run(Span::from_secs(5));

        assert_eq!(world.total(|status| status.counters.admitted), 0);
        assert_eq!(streams_held(&world), 0.0);
        let answers = &world.phone(phone).answers;
        assert!(
            matches!(answers[..], [Event::Refused(it)] if it.reason == Reason::Incompatible),
            "{answers:?}"
        );
        assert!(world.browser(browser).is_refused);
        let says_why = |datagram: &[u8]| datagram.windows(12).any(|it| it == b"incompatible");
        assert!(world.tap.take().unwrap().iter().any(|it| it.1 == browser && says_why(&it.2)));
    }
}

#[test]
fn a_browser_can_not_take_a_partys_place_in_a_call_of_the_library() {
    let mut world = three_sites(100.0);
    let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
    let [gone, _] = credentials.each_ref().map(|it| world.join(it, VideoRate::NONE));
    world.run(Span::from_secs(2));
    world.kill(gone);
    let browser = world.browse(&credentials[0]);
    world.run(Span::from_secs(5));
    assert!(world.browser(browser).is_refused);
}

#[test]
fn libraries_are_admitted_to_a_call_that_browsers_have_just_left() {
    for (browsers, first) in [(0..2, 0), (0..2, 1), (0..1, 1), (1..2, 0)] {
        for (wait_ms, apart_ms) in [(0, 0), (0, 6_000), (1_000, 0), (1_000, 1_500), (2_500, 300)] {
            let mut world = three_sites(100.0);
            let credentials = world.mint_ice(VideoRate::NONE, [1, 0]);
            let gone: Vec<_> = credentials[browsers.clone()].iter().map(|it| world.browse(it)).collect();
            world.run(Span::from_secs(3));
            gone.into_iter().for_each(|it| world.kill(it));
            let phones = [(first, wait_ms), (1 - first, apart_ms)].map(|(party, after_ms)| {
                world.run(ms(after_ms));
                world.join(&credentials[party], VideoRate::NONE)
            });
            world.run(Span::from_secs(8));

            let story = format!("{browsers:?}, {first} after {wait_ms} ms, the other {apart_ms} ms later");
            for phone in phones {
                let phone = world.phone(phone);
                assert!(phone.placement.is_some() && !phone.is_refused, "{story}: {:?}", phone.answers);
                assert!(phone.heard.len() >= 50, "{story}: it heard {}", phone.heard.len());
            }
        }
    }
}
