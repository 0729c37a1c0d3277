//! What the holder of a good token can take: its class, and no more.

use attack::{Handle, World, directory, relay};
use wire::access::{Down, Up};
use wire::mail::{MAX_FRAGMENT, MessageFragment, Reply, Request};
use wire::{Cell, CellId, Kind, Span, VideoRate};

use crate::{Plot, attach, ms, streams_held, three_sites};

/// Two sites whose link is full, with a plot of this class and with as many honest calls as fit beside it.
fn full_link(video: VideoRate) -> (World, Plot, Vec<[Handle; 2]>) {
    let mut world = World::new(directory(&[1, 1], 2.5));
    let plot = Plot::hatch(&mut world, video, [0, 1]);
    let mut honest = Vec::new();
    for video in [VideoRate::USUAL, VideoRate::NONE] {
        loop {
            let call = world.call(video, [0, 1]);
            if world.phone(call[0]).placement.is_none() {
                break;
            }
            honest.push(call);
        }
    }
    (world, plot, honest)
}

/// Sends so many packets of 1,000 bytes at once. They differ, or the far edge would drop them as repeats.
fn burst(world: &mut World, sender: Handle, kind: Kind, count: u64) {
    for number in 0..count {
        let body = wire::mix(world.now.0, number).to_be_bytes().repeat(125);
        world.rogue(sender).say(kind, &body);
    }
}

/// Party A sends 24 Mbit/s for three seconds, and plays a `trick` every 20 ms. Gives the kbit/s that arrive.
fn flood(
    world: &mut World,
    plot: &Plot,
    kind: Kind,
    mut trick: impl FnMut(&mut World, Handle) -> Handle,
) -> usize {
    let mut sender = plot.parties[0];
    for _ in 0..150 {
        let until = world.now + ms(20);
        sender = trick(world, sender);
        burst(world, sender, kind, 60);
        world.run(until - world.now);
    }
    let kbps = world.rogue(plot.parties[1]).payloads(kind).count() * 8 / 3;
    assert!(kbps > 200, "only {kbps} kbit/s of {kind:?} were carried");
    kbps
}

#[test]
fn a_caller_that_sends_beyond_its_class_harms_only_itself() {
    for (video, kind) in [VideoRate::NONE, VideoRate::USUAL]
        .into_iter()
        .flat_map(|video| [Kind::Audio, Kind::Video, Kind::Control].map(|kind| (video, kind)))
    {
        let (mut world, plot, honest) = full_link(video);
        let kbps = flood(&mut world, &plot, kind, |_, sender| sender);
        assert!(kbps as u64 <= video.wire_rate().0 / 1_000 * 12 / 10 + 460, "{kbps} kbit/s of {kind:?}");
        assert!(world.status(plot.edge(0)).counters.policed > 8_000);
        assert!(honest.iter().all(|&call| world.lost(call) == 0), "{video:?} {kind:?}");
    }
}

/// It saves up its whole allowance, and sends that at once.
#[test]
fn a_caller_that_sends_in_bursts_takes_nothing_from_other_calls() {
    for link_mbps in [6.0, 8.0, 20.0] {
        let mut world = World::new(directory(&[1, 1], link_mbps));
        let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
        let honest = crate::abuse::fill(&mut world);
        honest.iter().flatten().for_each(|&it| world.phone(it).longest_gap = Span::ZERO);
        for _ in 0..10 {
            burst(&mut world, plot.parties[0], Kind::Video, 130);
            world.run(ms(700));
        }
        let carried = world.rogue(plot.parties[1]).payloads(Kind::Video).count();
        assert!(carried > 500, "only {carried} were carried");
        let (lost, gap) = crate::abuse::harm(&mut world, &honest);
        assert!(lost == 0 && gap < ms(100), "{link_mbps} Mbit/s: {lost} lost, and a gap of {gap:?}");
    }
}

#[test]
fn attaching_again_and_again_wins_no_fresh_allowance() {
    for (kind, is_new_session) in [(Kind::Video, false), (Kind::Video, true), (Kind::Control, true)] {
        let mut world = three_sites(100.0);
        let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
        let kbps = flood(&mut world, &plot, kind, |world, sender| {
            if is_new_session {
                world.rogue(sender).tell(&Up::Leave);
                return plot.resume(world, plot.edge(0));
            }
            world.rogue(sender).stand_by();
            world.rogue(sender).attach(Some(plot.tickets[0].clone()), None);
            sender
        });
        assert!(kbps <= if kind == Kind::Video { 2_500 } else { 430 }, "{kbps} kbit/s of {kind:?}");
    }
}

#[test]
fn one_token_holds_bandwidth_only_at_the_few_edges_that_its_credential_could_name() {
    let mut world = World::new(directory(&[12, 1, 2, 2], 1_000.0));
    let plot = Plot::hatch(&mut world, VideoRate::USUAL, [0, 1]);
    let everywhere: Vec<_> = world.directory.relays().collect();
    for has_ticket in [true, false] {
        for &edge in &everywhere {
            attach(&mut world, edge, &plot.credentials[0].token, has_ticket.then(|| plot.tickets[0].clone()));
        }
        world.run(Span::from_secs(7));
        assert!(streams_held(&world) <= 8.0 + 2.0, "{} streams", streams_held(&world));
    }
    assert!(world.total(|status| status.counters.strays) >= 2 * 9);
}

#[test]
fn a_call_that_has_to_move_to_an_edge_outside_its_circle_is_still_carried() {
    let mut world = three_sites(100.0);
    let plot = Plot::hatch(&mut world, VideoRate::NONE, [0, 1]);
    let moved = plot.resume(&mut world, relay(2, 0));
    world.rogue(moved).say(Kind::Audio, b"there");
    world.run(ms(100));
    world.rogue(plot.parties[1]).say(Kind::Audio, b"and back");
    world.run(ms(100));
    assert_eq!(
        [plot.parties[1], moved].map(|party| world.rogue(party).payloads(Kind::Audio).count()),
        [1, 1]
    );
}

#[test]
fn a_bogus_standby_is_ignored_or_costs_a_few_hops() {
    let mut world = three_sites(100.0);
    let plot = Plot::hatch(&mut world, VideoRate::NONE, [0, 1]);
    let ([a, b], call) = (plot.parties, wire::CallId::named(&plot.credentials[0].call));
    for (standby, believed) in [(relay(9, 9), None), (relay(2, 0), Some("madrid/0".into()))] {
        world.rogue(a).attach(None, Some(standby));
        world.run(ms(100));
        let now = world.now;
        assert_eq!(world.relay(plot.edge(0)).call(now, call)[0].standby, believed);
    }
    // Neither relay now has the caller, so each turns its packets to the other.
    world.rogue(a).tell(&Up::Leave);
    world.run(ms(100));
    (0..20).for_each(|_| world.rogue(b).say(Kind::Audio, &[0; 100]));
    world.run(ms(400));
    assert!((20..=20 * 2).contains(&world.total(|status| status.counters.stranded)));
}

#[test]
fn small_fetches_can_not_draw_a_flood_of_fragments_across_the_overlay() {
    let (mut fleet, proxy) = (directory(&[1, 1], 100.0), relay(1, 0));
    fleet.cells.insert(CellId(0), Cell { proxies: vec![proxy] });
    let mut world = World::new(fleet);
    let greedy = Plot::hatch(&mut world, VideoRate::NONE, [0, 1]).parties[0];
    for _ in 0..1_000 {
        world.rogue(greedy).tell(&Up::Mail { attempt: 0, request: Request::fetch(1) });
        world.run(ms(10));
        for (_, job) in std::mem::take(&mut world.mail) {
            let (now, fragment) =
                (world.now, |number| MessageFragment { number, body: vec![0; MAX_FRAGMENT] });
            (1..=32).for_each(|n| {
                world.relay(proxy).handle_mail(now, job.reply_to, Reply::MessageFragment(fragment(n)))
            });
        }
    }
    let fragments = world.rogue(greedy).messages().filter(|down| matches!(down, Down::Mail(_))).count();
    let kbps = fragments * MAX_FRAGMENT * 8 / 10_000;
    assert!((400..900).contains(&kbps), "{kbps} kbit/s");
}

#[test]
fn attaching_again_and_again_piles_up_no_grants() {
    for is_at_home in [true, false] {
        let mut world = three_sites(1_000.0);
        let plot = Plot::hatch(&mut world, VideoRate::USUAL, [1, 2]);
        let caller = plot.resume(&mut world, relay(is_at_home.into(), 0));
        world.kill(plot.parties[0]);
        world.run(Span::from_secs(32));
        let (before, mut most) = (streams_held(&world), 0.0_f64);
        for turn in 0..200 {
            world.rogue(caller).stand_by();
            world.rogue(caller).attach((turn % 2 == 0).then(|| plot.tickets[0].clone()), None);
            world.run(ms(20));
            most = most.max(streams_held(&world));
        }
        assert!(most <= 2.0 * before, "{most} streams, where there were {before}");
    }
}
