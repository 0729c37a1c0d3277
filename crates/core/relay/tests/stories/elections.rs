//! What a WebRTC party's candidates make of refusals and of restarts.

use attack::{Handle, World, address, directory, identity};
use forward::signal::leg_state::{LegState, Stage};
use forward::signal::{Envelope, Signal};
use ice::{Admission, Lead, Message};
use wire::access::{Epoch, Reason, Refusal};
use wire::{
    Address, Deadline, Directory, Header, IceClaims, Kind, Lane, Leg, Location, Path, Rate, RelayId, Route,
    SiteId, Span, VideoRate,
};

use crate::ms;
use crate::webrtc::{call, edge_of};

/// The longest gap of either party, which has been silent for no longer than that by now.
fn longest_gap(world: &mut World, parties: [Handle; 2]) -> Span {
    let heard = parties.map(|party| world.browser(party).heard[0]);
    world.run(ms(100));
    for (party, heard) in parties.into_iter().zip(heard) {
        assert!(
            world.browser(party).heard[0] > heard && !world.browser(party).is_refused,
            "the call has ended"
        );
    }
    parties.map(|party| world.browser(party).longest_gap).into_iter().max().unwrap()
}

/// What a `rival` tells the party's candidates, and the other party's edge.
fn word_of_rival(rival: RelayId, leg: Leg, admission: Admission) -> [Signal; 2] {
    let epoch = Epoch { incarnation: 7, moves: 1_000 };
    let state = LegState {
        leg,
        location: Location { edge: rival, standby: None },
        epoch,
        stage: if let Admission::Refused(refusal) = admission {
            Stage::Refused(refusal)
        } else {
            Stage::Waiting
        },
        video: VideoRate::NONE,
        peer_video: VideoRate::NONE,
        receivable: None,
        joint_request: None,
        joint_reply: None,
        version: 1,
        last_mile_delay: Span::ZERO,
        acked_version: None,
        wants_answer: true,
        age_errors_ms: (0, 0),
        remote_increase: Some(Default::default()),
        is_webrtc: Some(true),
        deadline: Deadline::USUAL,
    };
    let (successors, repeats_within) = (Vec::new(), Span::ZERO);
    let lead = Lead {
        edge: rival,
        epoch,
        revision: 1,
        successors,
        admission,
        repeats_within,
        has_heir: false,
        home: None,
    };
    [
        Signal::Ice(Message::Lead { leg, lead, hands_over: false, party: None, password: None }),
        Signal::LegState(state),
    ]
}

/// A candidate that was cut off has taken the call for a new one, under a higher epoch, and says so when it is back.
#[test]
fn a_lead_without_a_ticket_takes_nothing_from_an_admitted_call() {
    let refusal = |reason| Admission::Refused(Refusal { reason, retry_after: Span::from_secs(5) });
    for admission in [refusal(Reason::Capacity), refusal(Reason::Unreachable), Admission::Waiting] {
        let mut world = World::new(directory(&[4, 4], 100.0));
        let credentials = world.mint_ice(VideoRate::NONE, [1, 1]);
        let parties = credentials.each_ref().map(|it| world.browse(it));
        world.run(Span::from_secs(3));
        let (edges, relays) = (parties.map(|it| edge_of(&mut world, it)), world.directory.clone());
        let rival = relays.relays_at(SiteId(1)).filter(|it| !edges.contains(it)).last().unwrap();
        let rogue = world.pose(rival, &identity(rival));
        world.run(Span::from_secs(3));
        let leg = IceClaims::parse(&credentials[0].ice.as_ref().unwrap().ufrag).unwrap().leg;
        for signal in word_of_rival(rival, leg, admission) {
            let envelope = wire::encode(&Envelope { from: rival, signal, lane: Lane::default() });
            for to in relays.relays_at(rival.site).filter(|&it| it != rival) {
                let header =
                    Header::new(Kind::Signal, Address::Relay(to.index), Path::new([to.site]).unwrap());
                world.rogue(rogue).pass(to, header, &envelope);
            }
            world.run(ms(100));
        }
        world.run(Span::from_secs(6));
        assert!(longest_gap(&mut world, parties) < ms(200));

        world.kill(rogue);
        let edge = edge_of(&mut world, parties[0]);
        world.kill(address(edge));
        world.run(Span::from_secs(2));
        assert!(longest_gap(&mut world, parties) < Span::from_secs(1));
    }
}

/// A candidate has taken the call for a new one, and was admitted. Its last leg state comes after that of the winner.
#[test]
fn a_rival_that_has_lost_the_election_does_not_draw_the_other_partys_media_back() {
    let mut world = World::new(directory(&[4, 4], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, [1, 1]);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(3));
    let (edges, relays) = (parties.map(|it| edge_of(&mut world, it)), world.directory.clone());
    let rival = relays.relays_at(SiteId(1)).filter(|it| !edges.contains(it)).last().unwrap();
    let rogue = world.pose(rival, &identity(rival));
    world.run(Span::from_secs(3));
    let leg = IceClaims::parse(&credentials[0].ice.as_ref().unwrap().ufrag).unwrap().leg;
    let [lead, Signal::LegState(state)] = word_of_rival(rival, leg, Admission::Waiting) else { panic!() };
    let path = Path::new([rival.site]).unwrap();
    let admitted = LegState { stage: Stage::Admitted(Route { primary: path, backup: None }), ..state };
    for (to, signal) in
        [(edges[1], Signal::LegState(admitted)), (edges[0], lead), (edges[1], Signal::LegState(admitted))]
    {
        let envelope = wire::encode(&Envelope { from: rival, signal, lane: Lane::default() });
        world.rogue(rogue).pass(to, Header::new(Kind::Signal, Address::Relay(to.index), path), &envelope);
        world.run(ms(40));
    }
    world.run(Span::from_secs(12));
    assert!(longest_gap(&mut world, parties) < ms(200));
}

#[test]
fn a_new_dial_is_refused_by_no_candidate_for_an_earlier_one_and_has_a_standby() {
    for pause_ms in (0..2_400).step_by(130) {
        let mut world = World::new(directory(&[3, 3], 3.0));
        call(&mut world, VideoRate::USUAL);
        let (credentials, refused) = call(&mut world, VideoRate::USUAL);
        assert!(refused.iter().all(|&party| world.browser(party).is_refused));
        refused.into_iter().for_each(|party| world.kill(party));
        world.reload(Directory { link_rate: Rate::from_mbps(100.0), ..Directory::clone(&world.directory) });
        world.run(ms(1_200 + pause_ms));

        let parties = credentials.each_ref().map(|it| world.browse(it));
        world.run(Span::from_secs(4));
        assert!(parties.iter().all(|&party| !world.browser(party).is_refused), "after {pause_ms} ms");
        let edge = edge_of(&mut world, parties[0]);
        world.kill(address(edge));
        world.run(Span::from_secs(2));
        assert!(longest_gap(&mut world, parties) < ms(200), "after {pause_ms} ms");
    }
}

/// Parties reach every relay throughout. Those of a site that is cut off hear each other, so none knows that it is.
#[test]
fn no_party_is_left_with_two_edges_after_a_cut() {
    for is_whole_site in [false, true] {
        let mut world = World::new(directory(&[2, 2, 2], 100.0));
        let relays = Vec::from_iter(world.directory.relays());
        let (inside, outside) = relays.split_at(1 + usize::from(is_whole_site));
        let sever = |world: &mut World, is_severed| {
            for (&one, &other) in inside.iter().flat_map(|one| outside.iter().map(move |other| (one, other)))
            {
                world.sever(address(one), address(other), is_severed);
            }
        };
        let dial = |world: &mut World| {
            let calls = (0..8).flat_map(|_| {
                let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
                world.run(ms(130));
                credentials.each_ref().map(|it| world.browse(it))
            });
            Vec::from_iter(calls)
        };
        let mut parties = dial(&mut world);
        world.run(Span::from_secs(3));
        sever(&mut world, true);
        parties.extend(dial(&mut world));
        world.run(Span::from_secs(if is_whole_site { 8 } else { 2 }));
        sever(&mut world, false);
        world.run(Span::from_secs(25));
        parties.retain(|&it| !world.browser(it).is_refused);
        assert!(parties.len() >= 24, "{} parties were admitted", parties.len());
        assert_eq!(
            world.total(|status| status.callers),
            parties.len() as u64,
            "with a whole site: {is_whole_site}"
        );
    }
}

/// The next sites are a mesh with it, or have so many relays that few have a trunk to it.
#[test]
fn calls_go_on_within_a_second_when_all_relays_of_their_site_restart_at_once() {
    for sizes in [[3, 1, 3], [3, 3, 3], [18, 1, 18]] {
        let mut world = World::new(directory(&sizes, 1_000.0));
        let calls: Vec<_> = (0..12)
            .map(|nth| {
                let credentials = world.mint_ice(VideoRate::NONE, [1, nth % 2]);
                world.run(ms(170));
                credentials.each_ref().map(|it| world.browse(it))
            })
            .collect();
        world.run(Span::from_secs(8));
        world.directory.clone().relays_at(SiteId(1)).for_each(|relay| world.restart(relay, true));
        world.run(Span::from_secs(7));
        let longest = calls.into_iter().map(|parties| longest_gap(&mut world, parties)).max().unwrap();
        assert!(longest < Span::from_secs(1), "{longest:?} with {sizes:?}");
    }
}
