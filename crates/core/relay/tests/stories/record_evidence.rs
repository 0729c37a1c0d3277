//! What a record says where no meter is, beside what the party itself had: a stock client's downlink and failovers, and
//! the time across edges whose clocks differ.

use attack::{Handle, World, address, directory, relay};
use meshline_relay::{Blame, CallRecord, ClientReport, Packets, Reported, Unmeasured, merge};
use wire::{Party, SiteId, Span, VideoRate};

use crate::webrtc::edge_of;

/// Two sites of so many `relays`, with this `round_trip_ms` between them.
fn fleet(relays: u8, round_trip_ms: u64) -> World {
    let mut world = World::empty(directory(&[relays; 2], 100.0));
    let extra = Span::from_millis(round_trip_ms / 2 - 10);
    for (near, far) in
        (0..relays).flat_map(|near| (0..relays).map(move |far| (relay(0, near), relay(1, far))))
    {
        world.slow_paths.extend([[near, far], [far, near]].map(|it| (it.map(address), extra)));
    }
    world.directory.clone().relays().for_each(|it| world.start(it));
    world.run(Span::from_secs(8));
    world
}

fn webrtc_call(world: &mut World) -> [Handle; 2] {
    let parties = world.mint_ice(VideoRate::NONE, [0, 1]).map(|it| world.browse(&it));
    world.run(Span::from_secs(6));
    parties
}

fn record(mut world: World, parties: [Handle; 2]) -> CallRecord {
    parties.into_iter().for_each(|it| world.kill(it));
    world.run(Span::from_secs(25));
    let [record] = merge(&world.stretches).try_into().unwrap();
    record
}

/// The packets of audio that the first party has missed, once those under way have come.
fn missed(world: &mut World, [a, b]: [Handle; 2]) -> u64 {
    world.browser(b).said[0] - world.browser(a).heard[0]
}

#[test]
fn a_record_has_the_gap_and_the_loss_of_a_party_whose_edge_is_killed_on_a_path_of_300_ms() {
    let mut unusable = 0;
    for (relays, earlier_calls) in [(2, 0), (2, 1), (2, 2), (3, 0), (3, 1), (3, 2)] {
        let mut world = fleet(relays, 300);
        (0..earlier_calls).for_each(|_| drop(world.mint(VideoRate::NONE, [0, 1])));
        let parties @ [a, _] = webrtc_call(&mut world);
        let (edge, before) = (edge_of(&mut world, a), missed(&mut world, parties));
        world.kill(address(edge));
        world.run(Span::from_secs(4));
        let (lost, gap_ms) = (missed(&mut world, parties) - before, world.browser(a).longest_gap.0 / 1_000);
        let party = &record(world, parties).parties[0];
        let (audio, story) =
            (party.at_edge.audio, format!("it lost {lost} in a gap of {gap_ms} ms: {party:?}"));
        assert!(
            lost.abs_diff(audio.lost.into()) <= 1 && gap_ms.abs_diff(audio.worst_gap_ms.into()) <= 30,
            "{story}"
        );
        assert_eq!(party.not_measured, [Unmeasured::Downlink, Unmeasured::Failover]);
        if gap_ms > 250 {
            assert_eq!(party.blame, Some(Blame::Overlay), "{story}");
            unusable += 1;
        }
    }
    assert!(unusable > 0, "no call had the gap of a round trip");
}

#[test]
fn a_silence_at_a_failover_is_no_gap_if_the_sender_was_muted() {
    for (muted_ms, blames) in [(3_000, [None; 2]), (300, [None, Some(Blame::Unknown)])] {
        let mut world = fleet(2, 300);
        let parties @ [a, b] = webrtc_call(&mut world);
        world.browser(b).is_muted = true;
        world.run(Span::from_secs(2));
        let edge = edge_of(&mut world, a);
        world.kill(address(edge));
        world.run(Span::from_millis(muted_ms));
        world.browser(b).is_muted = false;
        world.run(Span::from_secs(4));
        let party = &record(world, parties).parties[0];
        assert!(blames.contains(&party.blame), "{party:?}");
    }
}

/// The record of a WebRTC call in which A's uplink or else its downlink is cut for `cut_ms` in every `period_ms`, for 12 s.
fn with_cuts(is_uplink: bool, cut_ms: u64, period_ms: u64) -> CallRecord {
    let mut world = fleet(2, 20);
    let parties @ [a, _] = webrtc_call(&mut world);
    let way = |it| if is_uplink { [a, address(it)] } else { [address(it), a] };
    let paths = Vec::from_iter(world.directory.relays().map(way));
    for _ in 0..12_000 / period_ms {
        world.broken_paths.extend(&paths);
        world.run(Span::from_millis(cut_ms));
        world.broken_paths.clear();
        world.run(Span::from_millis(period_ms - cut_ms));
    }
    record(world, parties)
}

#[test]
fn harm_on_a_webrtc_partys_downlink_shows_in_its_challenges() {
    let blames = |record: CallRecord| [record.parties[0].blame, record.parties[1].blame];
    let its_own = Some(Blame::LastMile(Party::A));
    assert_eq!(blames(with_cuts(false, 17, 83)), [its_own, None], "a fifth was lost");
    assert_eq!(blames(with_cuts(false, 800, 12_000)), [its_own, None], "all was lost for a while");
    assert_eq!(blames(with_cuts(true, 17, 83)), [None, its_own], "only its uplink lost a fifth");
}

#[test]
fn a_clean_webrtc_call_is_usable_and_says_that_its_downlinks_were_not_measured() {
    let record = with_cuts(false, 0, 12_000);
    assert_eq!(record.blame, None);
    for party in record.parties {
        assert!(party.echoes.answered > 50 && party.echoes.missed == 0, "{party:?}");
        assert_eq!(party.not_measured, [Unmeasured::Downlink]);
    }
}

/// The record of 20 s in which A's downlink is cut for `cut_ms` in every `period_ms`, and the share of audio that A lost.
/// Each second A reports what it `says`, given the second and the truth.
fn with_reports(
    (cut_ms, period_ms): (u64, u64),
    says: impl Fn(u64, Packets) -> Option<(u32, Packets)>,
) -> (CallRecord, f64) {
    let mut world = fleet(2, 20);
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let leg = wire::Claims::peek(&credentials[0].token).unwrap().leg();
    let parties @ [a, _] = credentials.map(|it| world.browse(&it));
    world.run(Span::from_secs(1));
    let (before, mut truth) = (missed(&mut world, parties), Packets::default());
    let paths = Vec::from_iter(world.directory.relays().map(|it| [address(it), a]));
    for ms in 0..20_000 {
        world.broken_paths.clear();
        world.broken_paths.extend(paths.iter().filter(|_| ms % period_ms < cut_ms));
        world.run(Span::from_millis(1));
        if ms % 1_000 == 999 {
            let lost = missed(&mut world, parties).saturating_sub(before) as u32;
            truth = Packets { received: world.browser(a).heard[0] as u32, lost };
            let Some((load, audio)) = says(ms / 1_000, truth) else { continue };
            let (edge, now) = (edge_of(&mut world, a), world.now);
            let report = ClientReport { load, packets: Reported { audio, ..Reported::default() } };
            world.relay(edge).note_page_report(now, leg, report);
        }
    }
    (record(world, parties), share(truth))
}

fn share(Packets { received, lost }: Packets) -> f64 {
    f64::from(lost) / f64::from(received + lost)
}

#[test]
fn a_pages_report_gives_its_downlinks_loss_and_shows_one_too_light_for_challenges() {
    let its_own = Some(Blame::LastMile(Party::A));
    for (cuts, about, blame) in
        [((9, 89), 0.1, its_own), ((20, 1_013), 0.02, its_own), ((20, 5_003), 0.004, None)]
    {
        let (record, lost) = with_reports(cuts, |_, truth| Some((1, truth)));
        let party = &record.parties[0];
        assert!(
            (lost / about - 1.0).abs() < 0.3 && (share(party.reported.unwrap().audio) - lost).abs() < 0.002,
            "{lost} {party:?}"
        );
        assert_eq!((party.blame, record.parties[1].blame, &*party.not_measured), (blame, None, &[][..]));
    }
    assert_ne!(with_reports((20, 1_013), |_, _| None).0.blame, its_own);
}

#[test]
fn the_reports_of_a_pages_loads_add_up_and_one_of_a_part_of_the_call_clears_nobody() {
    let first = std::cell::Cell::new(Packets::default());
    let (record, lost) = with_reports((9, 89), |second, truth| match second {
        ..10 => Some((1, (first.set(truth), truth).1)),
        _ => Some((
            2,
            Packets { received: truth.received - first.get().received, lost: truth.lost - first.get().lost },
        )),
    });
    assert!((share(record.parties[0].reported.unwrap().audio) - lost).abs() < 0.002);
    assert_eq!(record.parties[0].not_measured, []);

    let (record, _) = with_reports((17, 83), |_, _| Some((1, Packets { received: 200, lost: 0 })));
    assert_eq!(record.parties[0].not_measured, [Unmeasured::Downlink]);
    assert_eq!(record.blame, Some(Blame::LastMile(Party::A)));
}

#[test]
fn a_gap_at_the_senders_edge_is_the_senders_unless_the_receiver_was_reloaded_or_lost_far_more() {
    let [a, b] = [Party::A, Party::B].map(|it| Some(Blame::LastMile(it)));
    let unknown = Some(Blame::Unknown);
    // In each of its gaps the sender either makes a new handshake, as for a reload, or has an outage.
    let (handshake, outage) = (true, false);
    for (loads, own_loss, gaps, blame) in [
        (1, 0, &[outage][..], b),
        (1, 10, &[outage], b),
        (1, 150, &[outage], a),
        (2, 0, &[handshake], a),
        (2, 0, &[outage], b),
        (0, 0, &[outage], b),
        (0, 0, &[handshake], unknown),
        (0, 0, &[handshake, handshake], unknown),
        (0, 0, &[handshake, outage], b),
        (1, 0, &[handshake], unknown),
    ] {
        let mut world = fleet(2, 20);
        let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
        let leg = wire::Claims::peek(&credentials[0].token).unwrap().leg();
        let parties @ [page, sender] = credentials.map(|it| world.browse(&it));
        world.run(Span::from_secs(10));
        for (number, &is_handshake) in (0..).zip(gaps) {
            let edge = address(edge_of(&mut world, sender));
            world.broken_paths.extend(world.directory.clone().relays().map(|it| [sender, address(it)]));
            world.run(Span::from_millis(300));
            world.broken_paths.clear();
            if is_handshake {
                world.inject(sender, edge, &[22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, number, 0, 1, 1]);
            }
            world.run(Span::from_secs(20));
        }
        let (edge, now, heard) = (edge_of(&mut world, page), world.now, world.browser(page).heard[0] as u32);
        for load in 0..loads {
            let audio = Packets { received: (heard - own_loss) / loads, lost: (15 + own_loss) / loads };
            let packets = Reported { audio, ..Reported::default() };
            world.relay(edge).note_page_report(now, leg, ClientReport { load, packets });
        }
        let party = &record(world, parties).parties[0];
        assert_eq!(party.blame, blame, "{loads} loads, {own_loss} lost, and gaps {gaps:?}");
        assert_eq!(party.not_measured.contains(&Unmeasured::Handshake), blame == unknown);
    }
}

#[test]
fn a_call_whose_slow_video_lost_a_few_packets_in_a_long_silence_is_not_recorded_as_usable() {
    for (is_lost, blame) in [(false, None), (true, Some(Blame::Unknown))] {
        let mut world = fleet(2, 20);
        let parties @ [_, sender] = world.mint_ice(VideoRate(1_000), [0, 1]).map(|it| world.browse(&it));
        let film = |world: &mut World, packets: usize, ms: u64| {
            world.browser(sender).video_packets = packets;
            world.run(Span::from_millis(ms));
        };
        film(&mut world, 1, 8_000);
        let uplinks = Vec::from_iter(world.directory.relays().map(|it| [sender, address(it)]));
        for _ in 0..3 {
            film(&mut world, 0, 180);
            world.broken_paths.extend(uplinks.iter().filter(|_| is_lost));
            film(&mut world, 1, 20);
            world.broken_paths.clear();
        }
        film(&mut world, 1, 8_000);
        let party = &record(world, parties).parties[0];
        assert!(party.at_edge.video.received > 500 && party.at_edge.harm() < 1.0, "{party:?}");
        assert_eq!(
            (party.blame, party.not_measured.contains(&Unmeasured::Freeze)),
            (blame, is_lost),
            "{party:?}"
        );
    }
}

#[test]
fn a_page_that_lies_blames_only_itself_and_for_no_more_than_it_was_sent() {
    let (record, _) =
        with_reports((0, 1), |second, _| Some((second as u32, Packets { received: 1, lost: u32::MAX })));
    let [a, b] = [&record.parties[0], &record.parties[1]];
    assert_eq!((a.blame, b.blame, b.reported), (Some(Blame::LastMile(Party::A)), None, None));
    assert!(a.reported.unwrap().audio.lost <= a.at_edge.audio.received && a.at_edge.audio.lost == 0);
}

#[test]
fn a_webrtc_party_that_hears_nothing_more_and_talks_on_is_not_recorded_as_usable() {
    let mut world = fleet(2, 20);
    let parties @ [a, _] = webrtc_call(&mut world);
    world.deafen(a);
    world.run(Span::from_secs(6));
    assert!(record(world, parties).parties[0].blame.is_some());
}

#[test]
fn a_move_to_an_edge_whose_clock_is_wrong_is_no_part_of_a_calls_length() {
    for (fault, error_s) in
        ["killed", "drained", "site dark", "site drained"].into_iter().flat_map(|it| [(it, 40), (it, -40)])
    {
        let mut world = World::new(directory(&[2, 2, 2], 100.0));
        let homes = if fault == "site dark" { [0, 2] } else { [0, 0] };
        let credentials = world.mint(VideoRate::NONE, homes);
        let edge = credentials[0].edges[0].id;
        let is_wrong =
            |it: &wire::RelayId| if fault.starts_with("site") { it.site == SiteId(1) } else { *it != edge };
        let phones = credentials.each_ref().map(|it| world.join(it, VideoRate::NONE));
        world.run(Span::from_secs(1));
        for relay in world.directory.clone().relays() {
            let (now, date) = (world.now, world.unix_time());
            world
                .relay(relay)
                .set_wall_clock(now, date.saturating_add_signed(if is_wrong(&relay) { error_s } else { 0 }));
        }
        world.run(Span::from_secs(7));
        let (now, site) = (world.now, [0, 1].map(|index| relay(0, index)));
        match fault {
            "killed" => world.kill(address(edge)),
            "drained" => world.relay(edge).drain(now),
            "site dark" => site.into_iter().for_each(|it| world.kill(address(it))),
            _ => site.into_iter().for_each(|it| world.relay(it).drain(now)),
        }
        world.run(Span::from_secs(50));
        let now = world.now;
        phones.into_iter().for_each(|it| world.phone(it).caller.hang_up(now));
        world.run(Span::from_secs(2));
        let [record] = merge(&world.stretches).try_into().unwrap();
        assert!(
            record.parties[0].moves > 0 && record.seconds.abs_diff(58) <= 2,
            "{fault} {error_s}: {record:#?}"
        );
    }
}

#[test]
fn a_length_that_goes_by_two_relays_dates_is_marked() {
    for is_admitted_again in [false, true] {
        let mut world = World::new(directory(&[2, 2], 100.0));
        let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
        let mut parties = credentials.each_ref().map(|it| world.browse(it));
        world.run(Span::from_secs(10));
        if is_admitted_again {
            parties.into_iter().for_each(|it| world.kill(it));
            for relay in world.directory.clone().relays() {
                let (now, date) = (world.now, world.unix_time());
                world.relay(relay).set_wall_clock(now, date + 40);
            }
            world.run(Span::from_secs(30));
            parties = credentials.each_ref().map(|it| world.browse(it));
            world.run(Span::from_secs(10));
        }
        let record = record(world, parties);
        assert_eq!(record.is_length_by_dates, is_admitted_again, "{record:#?}");
    }
}

#[test]
fn a_reloaded_page_is_not_blamed_for_an_outage_that_took_the_sender_to_another_edge() {
    let mut world = fleet(2, 20);
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let leg = wire::Claims::peek(&credentials[0].token).unwrap().leg();
    let parties @ [page, sender] = credentials.map(|it| world.browse(&it));
    world.run(Span::from_secs(10));
    let first = edge_of(&mut world, sender);
    world.inject(sender, address(first), &[22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1]);
    world.run(Span::from_secs(10));
    world.broken_paths.extend(world.directory.clone().relays().map(|it| [sender, address(it)]));
    world.run(Span::from_millis(900));
    world.broken_paths.clear();
    world.broken_paths.extend([[sender, address(first)]]);
    world.run(Span::from_secs(20));
    assert_ne!(edge_of(&mut world, sender), first);
    let (edge, now, heard) = (edge_of(&mut world, page), world.now, world.browser(page).heard[0] as u32);
    for load in 0..2 {
        let audio = Packets { received: heard / 2, lost: 25 };
        let packets = Reported { audio, ..Reported::default() };
        world.relay(edge).note_page_report(now, leg, ClientReport { load, packets });
    }
    let blame = record(world, parties).parties[0].blame;
    assert!(blame.is_some_and(|it| it != Blame::LastMile(Party::A)), "{blame:?}");
}
