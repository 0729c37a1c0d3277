//! A client of ICE is admitted when it first uses a pair, and not when it checks one.

use meshline_turn::Rules;
use stun_types::message::MessageClass;
use wire::Span;

use super::connection::*;
use super::{AUDIO, VIDEO, calls, cameras};
use crate::client::CHANNEL;
use crate::last_mile::rtp;
use crate::world::{LONDON, NEW_YORK, World};

/// Each user has two allocations at each of two servers. Returns how many of the checks of all pairs arrive.
fn check_sixteen_pairs(world: &mut World) -> usize {
    let mut ends =
        [0, 1].map(|side| [FIRST, FIRST, SECOND, SECOND].map(|it| allocate(world, USERS[side], it[side])));
    let [near, far] = &mut ends;
    for a in near {
        for b in &mut *far {
            a.permit(world, b.relayed).unwrap();
            b.permit(world, a.relayed).unwrap();
            check(world, a, b, 1);
            check(world, b, a, 1);
        }
    }
    ends.iter().flatten().map(|it| it.collect(world).len()).sum()
}

fn admitted(world: &World) -> u64 {
    world.hosts.values().map(|it| it.server.counters().calls_admitted).sum::<u64>() / 2
}

#[test]
fn checks_arrive_and_reserve_nothing() {
    let mut world = World::new(100.0, Rules::default());
    assert_eq!((check_sixteen_pairs(&mut world), calls(&world), admitted(&world)), (32, 0, 0));
}

#[test]
fn they_arrive_on_a_full_link_and_go_round_one_that_is_cut() {
    let mut world = World::new(1.0, Rules::default());
    fill(&mut world);
    assert_eq!(check_sixteen_pairs(&mut world), 32);

    let mut world = World::new(100.0, Rules::default());
    world.cut.insert([LONDON.site, NEW_YORK.site]);
    world.run(Span::from_secs(5));
    assert_eq!((check_sixteen_pairs(&mut world), admitted(&world)), (32, 0));
}

/// The overlay takes 35 ms. The ClientHello is too long for one post.
#[test]
fn a_handshake_waits_for_admission_for_one_round_trip_at_most() {
    for client in [0, 1] {
        let mut world = World::new(100.0, Rules::default());
        let call = checked_pair(&mut world, USERS, FIRST, 1);
        let (began, hello) =
            (world.now, [&CLIENT_HELLO[..11], &1_200_u16.to_be_bytes(), &[1; 1_200]].concat());
        let times =
            [(client, &hello[..]), (1 - client, &FINISHED), (client, &FINISHED)].map(|(side, record)| {
                call.parties[side].send_on_channel(&mut world, record);
                let inbox = call.parties[1 - side].client.address;
                while !world.inboxes.get(&inbox).into_iter().flatten().any(|(_, it)| it[4..] == *record) {
                    world.run(Span::from_millis(1));
                    assert!(world.now < began + Span::from_secs(1));
                }
                (world.now - began).0 / 1_000 / 35
            });
        assert_eq!((times, calls(&world)), ([1, 4, 5], 1));
    }
}

#[test]
fn a_refused_call_finishes_no_handshake_and_then_fails_all_its_checks_until_there_is_room() {
    let mut world = World::new(1.0, Rules::default());
    let mut others = fill(&mut world);
    let [mut call, mut spare] = [FIRST, SECOND].map(|servers| checked_pair(&mut world, USERS, servers, 1));
    call.parties[1].send_on_channel(&mut world, &CLIENT_HELLO);
    for side in [0, 1, 0, 1, 0, 1, 0, 1] {
        assert!(!call.carries(&mut world, side, &FINISHED));
    }
    let [a, b] = &mut call.parties;
    check(&mut world, a, b, 1);
    assert_eq!(b.collect(&mut world), []);
    let [c, d] = &mut spare.parties;
    for (session, arrives) in [(1, 0), (2, 1)] {
        check(&mut world, c, d, session);
        assert_eq!(d.collect(&mut world).len(), arrives, "on another pair, in session {session}");
    }

    others[0][0].refresh(&mut world, 0).unwrap();
    world.run(Span::from_secs(6));
    check(&mut world, a, b, 1);
    assert_eq!(b.collect(&mut world).len(), 1);
    assert!(call.connects(&mut world));
}

/// The link has room for one such call, and for more of audio.
#[test]
fn a_call_whose_user_names_state_video_is_admitted_with_that_or_refused() {
    let mut world = World::new(3.0, Rules::default());
    let mut first = checked_pair(&mut world, ["v1500:alice", "v1500:bob"], FIRST, 1);
    assert!(first.connects(&mut world) && cameras(&world) == 2);
    assert_eq!(first.loses(&mut world, [AUDIO, VIDEO], 1), 0);
    assert!(!checked_pair(&mut world, ["v1500:carol", "v1500:dan"], SECOND, 2).connects(&mut world));
    assert!(checked_pair(&mut world, ["carol", "dan"], SECOND, 3).connects(&mut world));
}

#[test]
fn stated_video_counts_against_each_users_quota() {
    let mut world = World::new(100.0, Rules { video_calls_per_user: 1, ..Rules::default() });
    for session in [1, 2] {
        assert!(checked_pair(&mut world, ["v1500:alice", "v1500:bob"], FIRST, session).connects(&mut world));
        assert_eq!((calls(&world), cameras(&world)), (session.into(), 2));
    }
}

#[test]
fn a_call_that_goes_direct_in_its_handshake_holds_nothing_two_seconds_later() {
    let mut world = World::new(100.0, Rules::default());
    let mut call = checked_pair(&mut world, USERS, FIRST, 1);
    call.parties[1].send_on_channel(&mut world, &CLIENT_HELLO);
    let [a, b] = &mut call.parties;
    let held = [0; 4].map(|_| {
        check(&mut world, a, b, 1);
        world.run(Span::from_millis(500));
        calls(&world)
    });
    assert_eq!((held[0], held[3]), (1, 0));
}

/// Neither sends data after the handshake. An agent checks its selected pair every 5 s, and a spare one every 25.
#[test]
fn checks_keep_the_call_of_a_selected_pair_and_not_that_of_a_spare() {
    for (interval, held) in [(5, 1), (25, 0)] {
        let mut world = World::new(100.0, Rules::default());
        let mut call = checked_pair(&mut world, USERS, FIRST, 1);
        assert!(call.connects(&mut world));
        let [a, b] = &mut call.parties;
        for second in 1..=80 {
            world.run(Span::from_secs(1));
            (second % interval == 0).then(|| check(&mut world, a, b, 1));
            assert!(second < 9 || calls(&world) == held, "after {second} s");
        }
    }
}

/// Such a server opens a call for each pair that its client names, and reads no post.
#[test]
fn beside_a_server_of_an_earlier_release_checks_take_the_call_that_it_opens() {
    let mut world = World::new(100.0, Rules::default());
    world.without_posts = Some(NEW_YORK);
    let [mut a, mut b] = [0, 1].map(|side| allocate(&mut world, USERS[side], FIRST[side]));
    a.permit(&mut world, b.relayed).unwrap();
    check(&mut world, &mut a, &b, 1);
    b.bind(&mut world, CHANNEL, a.relayed).unwrap();
    a.bind(&mut world, CHANNEL, b.relayed).unwrap();
    world.run(Span::from_secs(3));
    check(&mut world, &mut a, &b, 1);
    assert_eq!(b.collect(&mut world).len(), 1);
    let mut call = super::Conversation { parties: [a, b], sent: Vec::new() };
    assert!(call.connects(&mut world));
    assert_eq!((call.loses(&mut world, [AUDIO], 1), admitted(&world)), (0, 1));
}

#[test]
fn a_first_key_frame_waits_whole_for_video_that_no_user_name_states() {
    let (mut world, mut call) = connected(100.0);
    for _ in 0..75 {
        call.say(&mut world, VIDEO);
        world.run(Span::from_micros(10));
    }
    assert_eq!(call.loses(&mut world, [VIDEO], 0), 0);
}

/// The link has room for 1.5 Mbit/s of video and no more, and frames of eight packets come at 2.4.
#[test]
fn video_that_is_refused_more_loses_whole_frames_and_not_a_part_of_each() {
    let (mut world, call) = connected(2.2);
    let (sender, receiver) = (&call.parties[0], &call.parties[1]);
    for frame in 0..240_u16 {
        for packet in 0..8 {
            let ticks = u64::from(frame) * 2_970;
            sender.send_on_channel(&mut world, &rtp(frame.into(), 7, frame * 8 + packet, ticks, 1_200));
        }
        world.run(Span::from_millis(33));
    }
    let mut counts = [0; 240];
    for packet in receiver.collect(&mut world).iter().filter(|it| it.payload.len() == 1_200) {
        counts[usize::from(packet.payload[19])] += 1;
    }
    let [whole, partial] =
        [8..9, 1..8].map(|it| counts[120..].iter().filter(|count| it.contains(*count)).count());
    assert!(whole >= 70 && partial == 0, "of 120 frames {whole} came whole, and {partial} in part");
}

/// As `turnutils_uclient` sends. Its first packets pass as audio, and use up that reservation's burst.
#[test]
fn data_that_starts_at_its_full_rate_loses_nothing() {
    for every_ms in [5, 2] {
        let (mut world, call) = super::far_call(100.0);
        for number in 0..500_u16 {
            call.parties[0]
                .send_on_channel(&mut world, &[&[0x70][..], &number.to_be_bytes(), &[0; 997]].concat());
            world.run(Span::from_millis(every_ms));
        }
        assert_eq!(call.parties[1].collect(&mut world).len(), 500, "every {every_ms} ms");
    }
}

/// The party that binds first is in London and in New York by turns, so each direction fills with the first parties' video.
#[test]
fn a_call_without_ice_is_admitted_with_the_video_of_both_names_or_refused() {
    let mut world = World::new(10.0, Rules::default());
    let mut admitted = 0;
    for number in 0..12 {
        let servers = if number % 2 == 0 { FIRST } else { [FIRST[1], FIRST[0]] };
        let [mut a, mut b] = servers.map(|it| allocate(&mut world, &format!("v1000:user {number}"), it));
        if a.bind(&mut world, CHANNEL, b.relayed)
            .and_then(|()| b.bind(&mut world, CHANNEL, a.relayed))
            .is_err()
        {
            break;
        }
        admitted += 1;
        assert_eq!(super::cameras(&world), 2 * admitted, "a call was admitted without its video");
    }
    assert!((3..12).contains(&admitted), "{admitted} were admitted");
}

/// The site's leader dies. Before its successor can grant anything, the site is cut off for two seconds.
#[test]
fn a_channel_is_not_granted_while_its_call_may_yet_be_refused() {
    let mut world = World::new(1.0, Rules::default());
    let leader = SECOND
        .into_iter()
        .chain(FIRST)
        .find(|it| it.site == LONDON.site && world.hosts[it].relay.status(world.now).leader)
        .unwrap();
    let other = wire::RelayId { index: 1 - leader.index, ..leader };
    let [mut a, b] =
        [(USERS[0], other), (USERS[1], crate::world::PARIS)].map(|it| allocate(&mut world, it.0, it.1));
    world.hosts.remove(&leader);
    let number = turn_types::attribute::ChannelNumber::new(CHANNEL);
    let request = a.write(MessageClass::Request, turn_types::message::CHANNEL_BIND, &[&number], &[b.relayed]);
    let asked = world.now;
    world.client_sends(a.client, a.server, &request);
    world.run(Span::from_millis(500));
    world.cut.extend([[LONDON.site, b.server.site], [LONDON.site, NEW_YORK.site]]);
    world.run(Span::from_secs(2));
    world.cut.clear();
    while world.inboxes.get(&a.client.address).is_none_or(Vec::is_empty) {
        world.run(Span::from_millis(10));
    }
    let (wait, admitted) = (world.now - asked, world.host(a.server).server.counters().calls_admitted);
    assert!(admitted == 1, "{admitted} were admitted after {wait:?}");
}

#[test]
fn a_relay_that_stops_waits_for_an_allocation_in_use_and_not_for_a_spare_one() {
    let needs = |world: &World| [0, 30].map(|it| world.hosts[&LONDON].server.is_needed(Span::from_secs(it)));
    let mut world = World::new(100.0, Rules::default());
    assert_eq!(needs(&world), [false, false]);
    let mut on_tcp = crate::client::User::new(LONDON, 1);
    on_tcp.client.connection = Some(1);
    on_tcp.allocate(&mut world, &[]).unwrap();
    let call = checked_pair(&mut world, USERS, FIRST, 1);
    assert_eq!(needs(&world), [true, false]);
    assert!(call.carries(&mut world, 1, &DATA));
    assert_eq!(needs(&world), [true, true], "it may only listen");
}

/// Its video has been released, and the link has filled. The second party has only listened.
#[test]
fn a_channel_that_is_bound_late_ends_no_call() {
    let mut world = World::new(3.0, Rules::default());
    let [mut a, mut b] = [0, 1].map(|it| allocate(&mut world, &format!("v1000:{}", USERS[it]), FIRST[it]));
    a.permit(&mut world, b.relayed).unwrap();
    b.permit(&mut world, a.relayed).unwrap();
    a.send(&mut world, b.relayed, &DATA);
    world.run(Span::from_secs(20));
    fill(&mut world);
    assert_eq!([a.bind(&mut world, CHANNEL, b.relayed), b.bind(&mut world, CHANNEL, a.relayed)], [Ok(()); 2]);
    b.collect(&mut world);
    a.send_on_channel(&mut world, &CLOSE);
    assert_eq!(b.collect(&mut world).len(), 1);
}

/// The link had no room for video when the caller began to talk.
#[test]
fn a_listener_that_binds_a_channel_in_a_young_call_goes_on_hearing() {
    let mut world = World::new(3.0, Rules::default());
    let mut a = allocate(&mut world, USERS[0], FIRST[0]);
    let mut b = allocate(&mut world, &format!("v1000:{}", USERS[1]), FIRST[1]);
    a.permit(&mut world, b.relayed).unwrap();
    b.permit(&mut world, a.relayed).unwrap();
    a.send(&mut world, b.relayed, &DATA);
    world.run(Span::from_secs(1));
    fill(&mut world);
    assert_eq!(b.collect(&mut world).len(), 1);
    assert_eq!(b.bind(&mut world, CHANNEL, a.relayed), Ok(()));
    a.send(&mut world, b.relayed, &CLOSE);
    assert_eq!(b.collect(&mut world).len(), 1);
}
