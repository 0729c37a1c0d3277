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
