//! A caller whose home is Paris, and who stays at London: what it holds there, and when it is told to go home.

use attack::{Handle, World, address, directory, identity, relay};
use wire::access::{Down, State};
use wire::{Address, Header, Kind, Path, Rate, RelayId, Span, VideoRate};

use crate::abuse::pair;
use crate::{Plot, attach, ms};

/// Their places among the signals, and among those that stay inside a site.
const LOCAL: u8 = 1;
const CROWDED: u8 = 10;

const HOME: RelayId = relay(1, 0);
const EDGE: RelayId = relay(0, 0);

/// Its call is to Madrid, and began at home. It heeds no advice.
fn guest() -> (World, Handle) {
    let mut world = World::new(directory(&[3, 1, 3], 100.0));
    let plot = Plot::hatch(&mut world, VideoRate::USUAL, [1, 2]);
    world.kill(plot.parties[0]);
    let guest = plot.resume(&mut world, EDGE);
    world.run(Span::from_secs(10));
    assert!(world.rogue(guest).ticket().is_some());
    (world, guest)
}

/// Lets time pass, while London and Paris lose so many tenths of what they send each other.
fn run(world: &mut World, span: Span, tenths: u64) {
    let until = world.now + span;
    while world.now < until {
        for (is_severed, millis) in [(true, tenths), (false, 11 - tenths)] {
            (0..3).for_each(|index| world.sever(address(HOME), address(relay(0, index)), is_severed));
            world.run(ms(millis));
        }
    }
}

/// How often the guest is told to go home, in the 10 s after `author` has once told its edge that London is crowded.
fn send_offs(author: RelayId, tenths: u64) -> usize {
    let (mut world, guest) = guest();
    let rogue = world.pose(author, &identity(author));
    run(&mut world, Span::from_secs(3), tenths);
    let header = Header::new(Kind::Signal, Address::Relay(EDGE.index), Path::new([EDGE.site]).unwrap());
    world.rogue(rogue).pass(EDGE, header, &wire::encode(&pair(author, (LOCAL, CROWDED))));
    run(&mut world, Span::from_secs(10), tenths);
    assert!(world.rogue(guest).ticket().is_some());
    world.rogue(guest).messages().filter(|it| matches!(it, Down::GoHome)).count()
}

#[test]
fn a_guest_is_sent_home_only_while_the_site_says_that_it_is_crowded() {
    let told = send_offs(relay(0, 2), 0);
    assert!((1..=3).contains(&told), "{told}");
    assert_eq!(send_offs(relay(2, 2), 0), 0, "another site has no say");
}

/// Its idle session there would not show the loss, and its media would stop.
#[test]
fn a_guest_is_not_sent_home_over_a_lossy_link() {
    assert_eq!(send_offs(relay(0, 2), 3), 0);
}

/// The edge sends one stream to the caller and one for it, wherever the caller is.
#[test]
fn a_guest_holds_as_much_of_a_sites_relays_as_a_caller_who_is_at_home_there() {
    let held = |world: &mut World| -> f64 {
        let ledgers = (0..3).flat_map(|index| world.status(relay(0, index)).ledgers);
        ledgers.filter(|ledger| ledger.to.is_none()).map(|ledger| ledger.primary_mbps).sum()
    };
    let mut at_home = World::new(directory(&[3, 1, 3], 100.0));
    Plot::hatch(&mut at_home, VideoRate::USUAL, [0, 2]);
    at_home.run(Span::from_secs(10));
    assert!(held(&mut at_home) >= 1.99 * VideoRate::USUAL.wire_rate().as_mbps());
    assert_eq!(held(&mut guest().0), held(&mut at_home));
}

/// London is over half full. It loses a third of what it exchanges with both other sites, for 4 s.
#[test]
fn a_loss_that_is_over_does_not_refuse_a_party_that_was_waiting_alone() {
    let mut fleet = directory(&[1, 1, 1], 100.0);
    fleet.sites.get_mut(&EDGE.site).unwrap().relays.get_mut(&0).unwrap().rate = Rate::from_mbps(14.0);
    let mut world = World::new(fleet);
    for far in [1, 2, 1] {
        Plot::hatch(&mut world, VideoRate::USUAL, [0, far]);
    }
    let [guest, native, early] = [1, 0, 0].map(|home| world.mint(VideoRate::NONE, [home, 2]));
    let waiting = [&guest, &native, &early].map(|it| attach(&mut world, EDGE, &it[0].token, None));
    let lose = |world: &mut World, millis: usize| {
        for (is_severed, span) in [(true, 4), (false, 7)].repeat(millis / 11) {
            (1..=2).for_each(|site| world.sever(address(EDGE), address(relay(site, 0)), is_severed));
            world.run(ms(span));
        }
    };
    lose(&mut world, 3_000);
    attach(&mut world, relay(2, 0), &early[1].token, None);
    lose(&mut world, 1_000);
    world.run(Span::from_secs(15));
    for call in [guest, native] {
        attach(&mut world, relay(2, 0), &call[1].token, None);
    }
    world.run(Span::from_secs(2));
    assert_eq!(waiting.map(|it| world.rogue(it).ticket().is_some()), [true, true, false]);
}

/// Its callers then bear a stall of their edge, and don't flee to a site that they would overfill.
#[test]
fn a_caller_is_told_if_the_relays_of_its_fallback_site_are_too_small() {
    for mbps in [5.0, 100.0] {
        let mut fleet = directory(&[1, 1], 100.0);
        fleet.sites.get_mut(&EDGE.site).unwrap().relays.get_mut(&0).unwrap().rate = Rate::from_mbps(mbps);
        let mut world = World::new(fleet);
        let plot = Plot::hatch(&mut world, VideoRate::USUAL, [1, 1]);
        world.run(Span::from_secs(2));
        let is_told = world.rogue(plot.parties[0]).messages().any(|it| {
            matches!(it, Down::Status { state: State::Admitted { is_fallback_site_narrow: true, .. }, .. })
        });
        assert_eq!(is_told, mbps < 100.0);
    }
}
