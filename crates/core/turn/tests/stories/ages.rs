//! Promise 2 on a last mile that queues, stalls, loses and repeats, for each kind of client.
//!
//! A is on that last mile, and B stands beside its server. Times are milliseconds from the start of the call.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use meshline_turn::Rules;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stun_types::attribute::Nonce;
use stun_types::message::{Message, MessageClass};
use turn_types::attribute::Lifetime;
use turn_types::message::{CREATE_PERMISSION, REFRESH};
use wire::Span;

use crate::client::{CHANNEL, User};
use crate::last_mile::{DATA, Fault, OPUS, REPORTS, Track, VIDEO, draw, rtp, undated_tracks};
use crate::overlay::handover::{HEIR, floating_world, hand_over};
use crate::overlay::{allocate_from_afar, far_user};
use crate::world::{LONDON, NEW_YORK, World};

const LIFETIME_MS: u64 = wire::LIFETIME.0 / 1_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Agent {
    /// It answers nothing.
    None,
    /// It answers its peer's checks, and ignores challenges.
    Pion,
    Browser,
}

#[derive(Clone, Debug)]
struct Story {
    agent: Agent,
    tracks: Vec<Track>,
    /// The delay of each way, and their faults.
    one_way_ms: u64,
    up: Fault,
    down: Fault,
    /// From then on the shell dates all of A's packets to this time, as for a connection that may have a backlog.
    backlog_since: u64,
    length_ms: u64,
    is_tcp: bool,
    /// A refreshes its allocation at this time, and then at half of each lifetime that it is told.
    refreshes_at: u64,
    /// B checks until then. GStreamer does only at the start.
    checked_until: u64,
    /// B sends media until then. After that it only answers A's checks.
    talks_until: u64,
    /// A's server is at a floating address, which moves then.
    moves_at: Option<u64>,
}

/// When each packet that a party got was sent, and its age.
#[derive(Default)]
struct Heard {
    packets: Vec<(u64, u64)>,
    distinct: BTreeSet<Vec<u8>>,
}

struct Outcome {
    /// When A sent each packet.
    sent: Vec<u64>,
    by_a: Heard,
    by_b: Heard,
    /// When A was sent each check or challenge, and how many answers B got to each of its checks.
    requests: Vec<u64>,
    answers: BTreeMap<Vec<u8>, usize>,
    has_allocation: bool,
    /// When A sent each Refresh.
    refreshes: Vec<u64>,
}

impl Heard {
    fn note(&mut self, now: u64, packet: &[u8]) {
        let sent = u64::from_be_bytes(packet[12..20].try_into().unwrap());
        self.packets.push((sent, now - sent));
        self.distinct.insert(packet.into());
    }

    /// Those that were late, of the packets that were sent in this `time`.
    fn late(&self, time: Range<u64>) -> Vec<(u64, u64)> {
        self.packets.iter().copied().filter(|it| time.contains(&it.0) && it.1 > LIFETIME_MS).collect()
    }

    fn count(&self, time: Range<u64>) -> usize {
        self.packets.iter().filter(|it| time.contains(&it.0)).count()
    }
}

impl Outcome {
    /// B got nothing late or twice, and all that A sent in this `time`.
    #[track_caller]
    fn assert_sound(&self, time: Range<u64>, story: &Story) {
        assert_eq!(self.by_b.late(0..u64::MAX), [], "packets were delivered late: {story:?}");
        assert_eq!(self.by_b.packets.len(), self.by_b.distinct.len(), "packets came twice: {story:?}");
        let sent = self.sent.iter().filter(|it| time.contains(it)).count();
        assert!(sent > 0);
        assert_eq!(self.by_b.count(time), sent, "packets that were in time were dropped: {story:?}");
    }
}

/// It is longer than a challenge, as if it were signed.
fn check(now: u64) -> Vec<u8> {
    [&[0, 1, 0, 20, 0x21, 0x12, 0xa4, 0x42][..], &now.to_be_bytes(), &[0; 24]].concat()
}

/// Takes the `answer` to a Refresh, and says how soon the next is due.
fn next_refresh_ms(user: &mut User, answer: &[u8]) -> u64 {
    let answer = Message::from_bytes(answer).unwrap();
    user.nonce = answer.attribute::<Nonce>().ok().map(|it| it.nonce().into()).or(user.nonce.take());
    answer.attribute::<Lifetime>().map_or(1, |it| u64::from(it.seconds()) * 500)
}

impl Story {
    fn new(agent: Agent, tracks: &[Track]) -> Self {
        let (up, down) = (Fault::None, Fault::None);
        Self {
            agent,
            tracks: tracks.into(),
            one_way_ms: 20,
            up,
            down,
            backlog_since: u64::MAX,
            length_ms: 15_000,
            is_tcp: false,
            refreshes_at: u64::MAX,
            checked_until: u64::MAX,
            talks_until: u64::MAX,
            moves_at: None,
        }
    }

    fn play(&self) -> Outcome {
        let mut world = match self.moves_at {
            Some(_) => floating_world(Rules::default()),
            None => World::new(100.0, Rules::default()),
        };
        let mut a = User::new(LONDON, 1);
        a.client.connection = self.is_tcp.then_some(1);
        let a = allocate_from_afar(&mut world, a, 2 * self.one_way_ms);
        let b = User::allocated(&mut world, NEW_YORK, 2);
        self.play_between(world, [a, b])
    }

    fn play_between(&self, mut world: World, [mut a, mut b]: [User; 2]) -> Outcome {
        a.bind(&mut world, CHANNEL, b.relayed).unwrap();
        b.bind(&mut world, CHANNEL, a.relayed).unwrap();
        let (sent, by_a, by_b, requests, answers, refreshes) = Default::default();
        let mut outcome = Outcome { sent, by_a, by_b, requests, answers, has_allocation: true, refreshes };
        let (began, mut sequences) = (world.now, vec![65_000_u16; self.tracks.len()]);
        let [mut up, mut down] = [&self.up, &self.down].map(|fault| Way::new(fault, self.one_way_ms));
        let mut refreshes_at = self.refreshes_at;
        for now in 0..self.length_ms + LIFETIME_MS {
            if self.moves_at == Some(now) {
                hand_over(&mut world);
                a.server = HEIR;
            }
            if now == refreshes_at {
                up.push(now, a.write(MessageClass::Request, REFRESH, &[], &[]));
                outcome.refreshes.push(now);
            }
            if self.agent != Agent::None && now % 2_000 == 0 {
                up.push(now, check(now));
                if now < self.checked_until {
                    b.send_on_channel(&mut world, &check(now));
                }
            }
            if now % 20 == 0 && now < self.talks_until {
                b.send_on_channel(&mut world, &rtp(now, 99, (now / 20) as u16, now * 48, 60));
            }
            for ((ssrc, track), sequence) in (0..).zip(&self.tracks).zip(&mut sequences) {
                if let Some(packet) = track.packet(now, ssrc, sequence) {
                    up.push(now, packet);
                    outcome.sent.push(now);
                }
            }
            for (_, message) in world.inboxes.remove(&a.client.address).unwrap_or_default() {
                if message[0] == 1 {
                    down.push(now, message);
                    continue;
                }
                outcome.requests.extend((message[4] == 0).then_some(now));
                down.push(now, message[4..].into());
            }
            while let Some(packet) = down.pop(now) {
                match (packet[0], packet.len() > rtp::CHALLENGE_BYTES) {
                    (0, true) => up.push(now, [&[1, 1, 0, 0], &packet[4..20]].concat()),
                    (0, false) if self.agent == Agent::Browser => {
                        up.push(now, [&[1, 0x11, 0, 0], &packet[4..20]].concat())
                    }
                    (0, false) => {}
                    (1, _) if packet[1] == 1 => {}
                    (1, _) => refreshes_at = now + next_refresh_ms(&mut a, &packet),
                    _ => outcome.by_a.note(now, &packet),
                }
            }
            while let Some(packet) = up.pop(now) {
                let head = [CHANNEL, packet.len() as u16].map(u16::to_be_bytes);
                let (message, earliest) = (
                    if packet[..2] == [0, 4] { packet } else { [head.as_flattened(), &packet].concat() },
                    began + Span::from_millis(now.min(self.backlog_since)),
                );
                let (present, host) = (world.now, world.host(a.server));
                host.server.handle_client(present, earliest, a.client, &message, &mut host.wires);
            }
            self.listen(now, &mut world, &b, &mut outcome);
            world.run(Span::from_millis(1));
        }
        Outcome { has_allocation: world.host(a.server).server.serves(a.client), ..outcome }
    }

    /// B takes what has come.
    fn listen(&self, now: u64, world: &mut World, b: &User, outcome: &mut Outcome) {
        for (_, message) in world.inboxes.remove(&b.client.address).unwrap_or_default() {
            match message[4] {
                0 if now >= self.talks_until => {
                    b.send_on_channel(world, &[&[1, 1, 0, 0], &message[8..24]].concat())
                }
                0 => {}
                1 => *outcome.answers.entry(message).or_default() += 1,
                _ => outcome.by_b.note(now, &message[4..]),
            }
        }
    }

    /// Plays it. Nothing of A's is late or comes twice, and all is heard from a second after the faults.
    #[track_caller]
    fn assert_sound(&self) -> Outcome {
        let (outcome, end) = (self.play(), self.up.end().max(self.down.end()));
        outcome.assert_sound(end + 1_000..self.length_ms, self);
        outcome
    }
}

/// One way of the last mile.
struct Way<'a> {
    fault: &'a Fault,
    delay_ms: u64,
    count: u64,
    packets: BTreeMap<(u64, u64), Vec<u8>>,
}

impl<'a> Way<'a> {
    fn new(fault: &'a Fault, delay_ms: u64) -> Self {
        Self { fault, delay_ms, count: 0, packets: BTreeMap::new() }
    }

    fn push(&mut self, now: u64, packet: Vec<u8>) {
        self.count += 1;
        for exit in self.fault.exits(now, &packet) {
            self.packets.insert((exit + self.delay_ms, self.count), packet.clone());
        }
    }

    fn pop(&mut self, now: u64) -> Option<Vec<u8>> {
        self.packets.first_entry().filter(|it| it.key().0 <= now).map(|it| it.remove())
    }
}

const AGENTS: [Agent; 3] = [Agent::None, Agent::Pion, Agent::Browser];

#[test]
fn a_browser_that_lost_its_first_challenges_is_challenged_again() {
    let (up, down) = (Fault::Loss(30..1_400), Fault::Queue(4_000..15_000));
    let outcome = Story { up, down, ..Story::new(Agent::Browser, &[OPUS]) }.play();
    assert_eq!((outcome.by_a.count(2_000..4_000), outcome.by_a.late(10_000..15_000)), (100, vec![]));

    let (up, down) = (Fault::Loss(5_000..15_000), Fault::Loss(0..1_400));
    let outcome = Story { up, down, ..Story::new(Agent::Browser, &[OPUS]) }.play();
    assert_eq!(
        [2_000..4_000, 5_800..14_000].map(|time| outcome.by_a.count(time)),
        [100, 0],
        "it has vanished"
    );
}

/// Its peer's next check comes at 6 s.
#[test]
fn a_client_that_ignores_challenges_is_sent_nothing_soon_after_it_has_missed_a_check_and_until_it_is_back() {
    for tracks in [&[OPUS][..], &[]] {
        let (up, down) = (Fault::Loss(5_000..18_100), Fault::Loss(5_000..18_100));
        let outcome = Story { up, down, length_ms: 22_000, ..Story::new(Agent::Pion, tracks) }.play();
        assert_eq!([0..4_900, 18_500..22_000].map(|time| outcome.by_a.count(time)), [245, 175]);
        let outcome =
            Story { up: Fault::Loss(5_000..40_000), length_ms: 30_000, ..Story::new(Agent::Pion, tracks) }
                .play();
        assert_eq!(outcome.by_a.count(6_800..30_000), 0, "a newcomer is sent another's call");
    }
}

/// Its RTT is 10 ms, but its Allocate is lost once. The overlay takes 36 ms, and the other last mile counts 300.
#[test]
fn a_call_that_was_admitted_after_a_retransmitted_allocate_is_heard() {
    for agent in AGENTS {
        let mut world = World::new(100.0, Rules::default());
        let mut users =
            [(LONDON, 1, 260), (NEW_YORK, 2, 300)].map(|it| far_user(&mut world, it.0, it.1, it.2));
        for (n, round_trip_ms) in [(0, 10), (1, 300)] {
            let peer = (users[1 - n].relayed.ip(), 0).into();
            let request = users[n].write(MessageClass::Request, CREATE_PERMISSION, &[], &[peer]);
            assert_eq!(users[n].exchange(&mut world, &request), Err(438));
            world.run(Span::from_millis(round_trip_ms));
            users[n].permit(&mut world, peer).unwrap();
        }
        let story = Story { one_way_ms: 5, length_ms: 5_000, ..Story::new(agent, &[OPUS]) };
        let outcome = story.play_between(world, users);
        outcome.assert_sound(0..5_000, &story);
        assert_eq!(outcome.by_a.count(0..5_000), 250);
    }
}

#[test]
fn a_backlog_that_comes_in_bursts_is_not_delivered_late() {
    for (agent, apart) in AGENTS.into_iter().flat_map(|it| [(it, 80), (it, 140)]) {
        Story { up: Fault::Stall(5_000..6_500, apart), ..Story::new(agent, &[OPUS]) }.assert_sound();
        Story { up: Fault::Stall(5_000..6_500, apart), ..Story::new(agent, &[VIDEO]) }.assert_sound();
    }
}

#[test]
fn nor_is_one_of_two_audio_tracks() {
    for agent in AGENTS {
        Story { up: Fault::Stall(5_000..6_500, 0), ..Story::new(agent, &[OPUS, OPUS]) }.assert_sound();
    }
}

#[test]
fn nor_is_video_whose_steps_are_like_those_of_opus() {
    let tracks = [OPUS, Track { every_ms: 32, bytes: 400, ..VIDEO }];
    for agent in AGENTS {
        let (up, down) = (Fault::Stall(5_000..6_500, 0), Fault::Stall(5_000..6_500, 0));
        Story { up, down, ..Story::new(agent, &tracks) }.assert_sound();
    }
}

#[test]
fn a_packet_that_is_resent_after_its_stream_has_stopped_comes_once() {
    let tracks = [OPUS, Track { muted: 5_000..20_000, ..VIDEO }];
    for agent in AGENTS {
        Story { up: Fault::Resends(5_000..12_000), ..Story::new(agent, &tracks) }.assert_sound();
    }
}

#[test]
fn a_straggler_or_a_copy_is_dated_whatever_its_rate_and_however_many_streams_there_are() {
    let wideband = Track { hertz: 16_000, every_ms: 60, ..OPUS };
    for tracks in
        [vec![wideband], vec![Track { bytes: 820, ..OPUS }], vec![Track { every_ms: 60, ..OPUS }; 10]]
    {
        for up in [Fault::Stragglers(3_000..9_000, 550), Fault::Copies(3_000..9_000, 2_500)] {
            Story { up, ..Story::new(Agent::Browser, &tracks) }.assert_sound();
        }
    }
}

#[test]
fn a_queue_on_the_downlink_is_not_taken_for_the_uplinks_at_any_rate() {
    for (hertz, every_ms) in [(48_000, 20), (24_000, 20), (44_100, 20), (16_000, 60), (46_000, 20)] {
        for agent in [Agent::Browser, Agent::Pion] {
            let story = Story::new(agent, &[Track { hertz, every_ms, ..OPUS }]);
            let outcome =
                Story { down: Fault::Queue(4_000..25_000), length_ms: 30_000, ..story }.assert_sound();
            assert_eq!(outcome.by_a.late(10_000..30_000), [], "{hertz} Hz, {agent:?}");
            assert_eq!(outcome.by_a.count(26_000..30_000), 200);
        }
    }
}

#[test]
fn a_client_that_ignores_challenges_is_asked_with_its_peers_check_only_when_it_seems_to_wait() {
    let story = Story::new(Agent::Pion, &[Track { muted: 4_100..6_300, stand_still: true, ..OPUS }]);
    let outcome = story.play();
    outcome.assert_sound(6_400..15_000, &story);
    assert!(outcome.answers.values().all(|&count| count == 1), "B got answers that it was not owed");
    let calm = Story::new(Agent::Pion, &[OPUS]).assert_sound();
    // Eight checks of its peer's, twelve challenges at the start, and one every 2 s.
    assert!(calm.requests.len() <= 8 + 12 + 7 && outcome.requests.len() <= calm.requests.len() + 1);
}

/// A shared screen counts each frame as 40 ms, but comes to send only one a second.
#[test]
fn so_is_one_whose_video_comes_to_lag_for_good() {
    let story = Story::new(Agent::Pion, &[Track { every_ms: 40, lags_from: 4_000, ..VIDEO }]);
    Story { length_ms: 30_000, ..story.clone() }.play().assert_sound(6_000..30_000, &story);
}

/// A client without ICE sends only video, at five frames a second, in these `groups`.
fn slow_video(groups: &'static [u64]) -> Story {
    Story { length_ms: 28_000, ..Story::new(Agent::None, &[Track { every_ms: 200, groups, ..VIDEO }]) }
}

#[test]
fn slow_video_with_long_runs_of_b_frames_is_not_lost() {
    for story in [&[3], &[6], &[8], &[16]].map(|it| slow_video(it)) {
        story.play().assert_sound(0..28_000, &story);
    }
}

/// The fault begins at each place in a group. All is heard again from the first group after it.
#[test]
fn nor_does_it_come_late_from_a_stall_or_a_queue() {
    for start in (9_600..11_200).step_by(200) {
        let (short, long) = (start..start + 1_500, start..start + 10_000);
        for up in [
            Fault::Loss(start..start + 200),
            Fault::Stall(short.clone(), 0),
            Fault::Stall(short, 140),
            Fault::Queue(long.clone()),
            Fault::SlowQueue(long, 300),
        ] {
            let story = Story { up, ..slow_video(&[8]) };
            story.play().assert_sound((story.up.end() + 200).next_multiple_of(1_600)..28_000, &story);
        }
    }
}

/// The first frame after either is seconds ahead of the one before it, like a stray one. The stall begins at each place
/// in its group, and in the next.
#[test]
fn ordinary_video_does_not_come_late_from_a_stall_just_after_a_mute_or_a_step() {
    for every_ms in [33, 50, 100] {
        let (video, back) =
            (Track { every_ms, groups: &[4], ..VIDEO }, 6_600_u64.next_multiple_of(every_ms * 4));
        let muted =
            |ms: u64| Track { muted: back - ms.next_multiple_of(every_ms * 4)..back, ..video.clone() };
        for track in [muted(1_000), muted(3_000), Track { step: (back, 3_000), ..video.clone() }] {
            for start in (1..8).map(|frame| back + frame * every_ms) {
                let story = Story::new(Agent::None, std::slice::from_ref(&track));
                let story = Story { up: Fault::Stall(start..start + 1_500, 0), length_ms: 14_000, ..story };
                story.play().assert_sound(start + 2_000..14_000, &story);
            }
        }
    }
}

#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_b_frames_are_lost_at_two_frames_a_second() {
    Story::new(Agent::None, &[Track { every_ms: 500, groups: &[3], ..VIDEO }]).assert_sound();
}

#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_a_short_run_of_b_frames_is_lost_after_a_long_one() {
    slow_video(&[8, 4]).assert_sound();
}

#[test]
#[should_panic(expected = "packets were delivered late")]
fn known_issue_long_runs_of_b_frames_hide_a_queue_in_faster_video() {
    let story = Story::new(Agent::None, &[Track { every_ms: 100, groups: &[16], ..VIDEO }]);
    Story { up: Fault::Stall(6_400..7_900, 0), ..story }.assert_sound();
}

#[test]
fn a_stream_that_flows_shows_that_anothers_timestamps_only_stood_still() {
    let paused = |track| Track { muted: 4_000..7_000, stand_still: true, ..track };
    let story = Story::new(Agent::None, &[paused(OPUS), VIDEO]);
    story.play().assert_sound(7_020..15_000, &story);
    Story::new(Agent::None, &[OPUS, paused(VIDEO)]).assert_sound();
}

#[test]
fn a_client_without_ice_whose_timestamps_stood_still_keeps_its_allocation_and_is_heard_after_a_refresh() {
    for hertz in [8_000, 48_000] {
        let story =
            Story::new(Agent::None, &[Track { hertz, muted: 2_000..3_000, stand_still: true, ..OPUS }]);
        let story = Story { refreshes_at: 20_000, length_ms: 30_000, ..story };
        let outcome = story.play();
        outcome.assert_sound(20_100..30_000, &story);
        assert_eq!(outcome.by_a.count(0..30_000), 1_500);
    }
}

/// These send the very packets of clients behind a queue, and can't be asked. So this bounds a limit.
#[test]
fn so_is_one_with_a_slow_clock_or_thin_video_which_is_then_timed_often_enough_to_stay_heard() {
    let slow = Track { hertz: 45_715, every_ms: 21, ..OPUS };
    let thin_video = Track { hertz: 90_000, muted: 2_000..3_000, stand_still: true, ..OPUS };
    for track in [slow, thin_video] {
        let story = Story { refreshes_at: 20_000, length_ms: 50_000, ..Story::new(Agent::None, &[track]) };
        let outcome = story.play();
        [0..2_000, 20_100..50_000].into_iter().for_each(|time| outcome.assert_sound(time, &story));
    }
}

/// It refreshes in the queue, and from then on every 5 s.
#[test]
fn it_keeps_it_behind_a_long_queue_too_which_no_refresh_hides() {
    let story = Story { refreshes_at: 18_000, length_ms: 33_000, ..Story::new(Agent::None, &[OPUS]) };
    assert!(Story { up: Fault::Queue(2_000..30_000), ..story }.assert_sound().has_allocation);
}

/// Firefox gives up an allocation whose lifetime is 10 s. This Refresh comes after 3 s of late packets with no answer.
#[test]
fn a_client_of_ice_that_refreshes_while_unheard_is_told_the_usual_lifetime() {
    for agent in AGENTS {
        let (up, down) = (Fault::Queue(2_000..20_000), Fault::Loss(12_000..16_000));
        let story = Story { up, down, refreshes_at: 15_200, length_ms: 30_000, ..Story::new(agent, &[OPUS]) };
        let outcome = story.assert_sound();
        let is_hurried = outcome.refreshes.iter().any(|&it| it > 20_000);
        assert_eq!(is_hurried, agent == Agent::None, "{agent:?} refreshed at {:?}", outcome.refreshes);
    }
}

#[test]
fn a_queue_on_its_downlink_costs_a_client_that_ignores_challenges_nothing_that_it_sends() {
    let story = Story {
        down: Fault::Queue(4_000..25_000),
        length_ms: 30_000,
        ..Story::new(Agent::Pion, &[OPUS, VIDEO])
    };
    story.play().assert_sound(1_000..30_000, &story);
}

#[test]
fn timestamps_that_step_ahead_hide_neither_a_queue_nor_a_backlog() {
    for (agent, step) in [Agent::Pion, Agent::Browser]
        .into_iter()
        .flat_map(|it| [300, 700, 1_000, 60_000].map(|step| (it, step)))
    {
        for up in [Fault::SlowQueue(4_000..13_000, 300), Fault::Stall(7_900..9_500, 0)] {
            Story { up, ..Story::new(agent, &[Track { step: (8_000, step), ..OPUS }]) }.assert_sound();
        }
    }
}

/// No queue that drains can make timestamps gain more than its length.
#[test]
fn a_step_beyond_the_queue_hides_none_without_ice_either_and_costs_the_downlink_nothing() {
    for agent in AGENTS {
        let story = Story::new(agent, &[Track { step: (8_000, 1_000), ..OPUS }]);
        let outcome = Story { up: Fault::SlowQueue(4_000..13_000, 300), ..story.clone() }.assert_sound();
        assert_eq!(outcome.by_a.count(0..15_000), 750, "{agent:?}");
        story.play().assert_sound(0..15_000, &story);
    }
}

#[test]
fn nor_does_one_that_is_first_in_a_stall_hide_that_from_a_client_of_ice() {
    for agent in [Agent::Pion, Agent::Browser] {
        let story = Story::new(agent, &[Track { step: (8_000, 5_000), ..OPUS }]);
        Story { up: Fault::Stall(8_000..9_500, 0), ..story }.assert_sound();
    }
}

/// A gateway changes its source, after a short gap or a hold.
#[test]
fn a_pause_before_a_step_ahead_costs_nothing() {
    for (agent, end) in AGENTS.into_iter().flat_map(|it| [4_100, 4_600, 6_000].map(|end| (it, end))) {
        let story = Story::new(agent, &[Track { muted: 4_000..end, step: (end, 60_000), ..OPUS }]);
        Story { one_way_ms: 90, length_ms: 8_000, ..story }.assert_sound();
    }
}

#[test]
fn a_fast_clock_hides_no_queue_that_grows_as_fast_and_costs_the_downlink_nothing() {
    for (agent, gain) in [Agent::Pion, Agent::Browser].into_iter().flat_map(|it| [(it, 20), (it, 80)]) {
        let story = Story { length_ms: 48_000, ..Story::new(agent, &[Track { gain, ..OPUS }]) };
        let outcome = Story { up: Fault::SlowQueue(4_000..45_000, gain), ..story.clone() }.assert_sound();
        assert_eq!(outcome.by_a.count(0..48_000), 2_400, "{agent:?}");
        let outcome = Story { down: Fault::Queue(6_000..25_000), ..story }.assert_sound();
        assert_eq!(outcome.by_a.late(12_000..48_000), [], "{agent:?}");
    }
}

/// It gains too little to be told from jitter.
#[test]
fn nor_does_one_that_is_a_little_fast_wear_a_standing_queue_down() {
    let story = Story { length_ms: 203_000, ..Story::new(Agent::Pion, &[Track { gain: 4, ..OPUS }]) };
    Story { up: Fault::SlowQueue(4_000..200_000, 300), ..story }.assert_sound();
}

/// Its peer has checked only once. Its timestamps stand still, and its next answers are lost.
#[test]
fn a_check_whose_answers_were_lost_can_be_used_again() {
    for lost_until in [5_100, 6_000, 12_000] {
        let story = Story::new(Agent::Pion, &[Track { muted: 4_000..5_000, stand_still: true, ..OPUS }]);
        let story =
            Story { up: Fault::AnswerLoss(4_000..lost_until), checked_until: 1, length_ms: 20_000, ..story };
        story.play().assert_sound(lost_until + 4_000..20_000, &story);
    }
}

/// Its peer only listens, and has not checked since the start. No check is repeated until that has answered one of A's.
#[test]
fn a_client_whose_peer_is_silent_is_heard_again_after_a_long_queue() {
    let story = Story::new(Agent::Pion, &[Track { muted: 22_000..23_000, stand_still: true, ..OPUS }]);
    let story = Story {
        up: Fault::Queue(2_000..25_000),
        checked_until: 1,
        talks_until: 1,
        length_ms: 30_000,
        ..story
    };
    story.play().assert_sound(27_000..30_000, &story);
}

#[test]
fn an_allocation_on_tcp_is_ended_if_nothing_can_show_that_its_packets_are_in_time() {
    let story = Story::new(Agent::None, &[Track { muted: 2_000..3_000, stand_still: true, ..OPUS }]);
    let story = Story { is_tcp: true, ..story };
    assert!(Story { length_ms: 12_000, ..story.clone() }.play().has_allocation);
    let outcome = story.play();
    assert_eq!((outcome.by_b.count(3_000..15_000), outcome.has_allocation), (0, false));
}

#[test]
fn it_is_not_while_its_client_answers_or_is_cut_off() {
    for (agent, up) in
        [(Agent::Pion, Fault::Queue(2_000..30_000)), (Agent::None, Fault::Stall(2_000..15_000, 0))]
    {
        assert!(Story { up, length_ms: 33_000, ..Story::new(agent, &[OPUS]) }.assert_sound().has_allocation);
    }
}

#[test]
fn timestamps_show_that_a_connection_has_caught_up_where_the_shell_can_not() {
    for agent in AGENTS {
        let story = Story { backlog_since: 5_000, ..Story::new(agent, &[VIDEO]) };
        Story { up: Fault::Stall(5_000..8_000, 140), ..story }.assert_sound();
    }
}

#[test]
#[should_panic(expected = "packets were delivered late")]
fn known_issue_the_last_frame_of_a_stream_straggles_beside_audio() {
    let tracks = [OPUS, Track { every_ms: 40, muted: 5_240..20_000, ..VIDEO }];
    Story { up: Fault::Stragglers(5_000..6_000, 1_000), ..Story::new(Agent::Browser, &tracks) }
        .assert_sound();
}

/// It looks just like the first frame of video whose timestamps stood still, so this bounds a limit.
#[test]
fn of_the_frames_that_straggle_beside_audio_only_the_last_of_a_stream_can_come_late() {
    for (muted, most) in [(5_240, 1), (5_280, 0)] {
        let tracks = [OPUS, Track { every_ms: 40, muted: muted..20_000, ..VIDEO }];
        let story =
            Story { up: Fault::Stragglers(3_000..6_000, 1_000), ..Story::new(Agent::Browser, &tracks) };
        let late = story.play().by_b.late(0..u64::MAX);
        assert!(
            late.len() <= most && late.iter().all(|it| it.0 == muted - 40),
            "packets were delivered late: {late:?}"
        );
    }
}

#[test]
fn a_browsers_reports_and_data_are_not_delivered_late_after_a_stall_however_short() {
    for (tracks, end) in undated_tracks().flat_map(|it| [5_360, 5_450, 6_500].map(|end| (it.clone(), end))) {
        Story { up: Fault::Stall(5_000..end, 0), length_ms: 9_000, ..Story::new(Agent::Browser, &tracks) }
            .assert_sound();
    }
}

/// It is asked only by its peer, here every 2 s. So without steady RTP this bounds a limit.
#[test]
fn nor_are_those_of_a_client_that_ignores_challenges_beside_steady_rtp_or_behind_an_answer() {
    for data in [DATA, REPORTS] {
        for (media, end) in [(OPUS, 5_360), (OPUS, 6_500), (VIDEO, 5_450)] {
            let story = Story::new(Agent::Pion, &[data.clone(), media]);
            Story { up: Fault::Stall(5_000..end, 0), length_ms: 9_000, ..story }.assert_sound();
        }
        let story = Story { up: Fault::Stall(5_000..7_500, 0), ..Story::new(Agent::Pion, &[data]) };
        assert_eq!(story.play().by_b.late(6_060..u64::MAX), []);
    }
}

#[test]
fn data_that_follows_a_mute_or_goes_beside_a_still_screen_is_not_lost() {
    for (agent, media) in AGENTS.into_iter().flat_map(|it| {
        [(it, Track { muted: 4_100..9_000, ..OPUS }), (it, Track { every_ms: 1_000, ..VIDEO })]
    }) {
        Story::new(agent, &[Track { every_ms: 130, ..DATA }, media]).assert_sound();
    }
}

/// Ages count as 336 ms.
#[test]
fn with_no_fault_no_report_or_data_is_lost_even_on_a_long_last_mile() {
    for (tracks, agent) in undated_tracks().flat_map(|it| AGENTS.map(|agent| (it.clone(), agent))) {
        let mut world = World::new(100.0, Rules::default());
        let users = [(LONDON, 1), (NEW_YORK, 2)].map(|it| far_user(&mut world, it.0, it.1, 150));
        let story = Story { one_way_ms: 75, length_ms: 8_000, ..Story::new(agent, &tracks) };
        story.play_between(world, users).assert_sound(1_000..8_000, &story);
    }
}

fn random_story(seed: u64) -> Story {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (tracks, [up, down]) = draw(random);
    let story = Story::new(*AGENTS.choose(random).unwrap(), &tracks);
    Story { up, down, one_way_ms: random.random_range(1..70), length_ms: 18_000, ..story }
}

/// `SEEDS=100..5000` runs others.
#[test]
fn whatever_the_streams_and_the_last_mile_nothing_comes_late_or_twice_and_media_is_back_within_a_second() {
    assert_all_sound(random_story);
}

/// TCP turns a loss or a straggler into a stall. After one, the shell may never see that the client has caught up.
fn story_on_tcp(seed: u64) -> Story {
    let story = random_story(seed);
    let [up, down] = [&story.up, &story.down].map(|it| it.on_tcp(2 * story.one_way_ms));
    let backlog_since = if let (Fault::Stall(time, _), 0) = (&up, seed % 2) { time.start } else { u64::MAX };
    Story { is_tcp: true, up, down, backlog_since, ..story }
}

#[test]
fn so_it_is_on_tcp() {
    assert_all_sound(story_on_tcp);
}

fn assert_all_sound(story: fn(u64) -> Story) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| story(seed).assert_sound()).is_err();
    let failed: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_a_browser_on_tcp_loses_packets_long_after_both_ways_have_stalled() {
    story_on_tcp(196).assert_sound();
}

#[test]
fn an_answer_at_the_end_of_one_burst_does_not_make_the_next_seem_younger() {
    story_on_tcp(439).assert_sound();
}

#[test]
fn a_clock_of_1_khz_hides_no_queue_of_a_client_of_ice() {
    for agent in [Agent::Pion, Agent::Browser] {
        let story = Story::new(agent, &[Track { hertz: 1_000, ..OPUS }]);
        story.play().assert_sound(0..15_000, &story);
        for up in [
            Fault::Queue(4_000..12_000),
            Fault::SlowQueue(4_000..12_000, 300),
            Fault::Stall(4_000..5_500, 140),
        ] {
            Story { up, ..story.clone() }.assert_sound();
        }
    }
}

#[test]
fn a_rare_clock_rate_hides_no_queue() {
    for (hertz, agent) in [1_000, 96_000, 192_000].into_iter().flat_map(|it| AGENTS.map(|agent| (it, agent)))
    {
        let story = Story::new(agent, &[Track { hertz, ..OPUS }]);
        Story { up: Fault::Queue(4_000..12_000), ..story }.assert_sound();
    }
}

/// The second stream is real-time text.
#[test]
fn a_clock_of_1_khz_loses_nothing_on_a_long_last_mile() {
    for (every_ms, one_way_ms) in [(20, 140), (300, 60)] {
        for agent in AGENTS {
            let story =
                Story { one_way_ms, ..Story::new(agent, &[Track { hertz: 1_000, every_ms, ..OPUS }]) };
            story.play().assert_sound(5_000..15_000, &story);
        }
    }
}

#[test]
fn a_queue_or_a_stall_still_counts_after_a_move() {
    for agent in AGENTS {
        for tracks in [&[OPUS][..], &[VIDEO, OPUS], &[VIDEO]] {
            for up in [
                Fault::SlowQueue(4_000..11_000, 500),
                Fault::Stall(7_600..9_100, 0),
                Fault::Stall(6_100..9_100, 0),
            ] {
                Story { up, moves_at: Some(8_110), ..Story::new(agent, tracks) }.assert_sound();
            }
        }
    }
}

#[test]
fn with_no_queue_a_move_costs_a_client_only_what_was_on_its_way() {
    for agent in AGENTS {
        for tracks in [&[OPUS][..], &[VIDEO, OPUS], &[VIDEO]] {
            let story = Story { moves_at: Some(8_110), ..Story::new(agent, tracks) };
            story.play().assert_sound(8_110..15_000, &story);
        }
    }
}

/// It has gone at 5 s, and is missed by 6.8 s. Or it goes just after the move, and has answered nothing at the heir.
#[test]
fn a_client_that_has_vanished_is_sent_nothing_after_a_move_either() {
    for (agent, moves_at) in
        [Agent::Pion, Agent::Browser].into_iter().flat_map(|it| [(it, 9_000), (it, 4_900)])
    {
        let story =
            Story { up: Fault::Loss(5_000..40_000), moves_at: Some(moves_at), ..Story::new(agent, &[OPUS]) };
        assert_eq!(story.play().by_a.count(6_800..15_000), 0, "a newcomer is sent another's call: {story:?}");
    }
}

#[test]
fn one_that_is_back_before_the_move_is_sent_its_call() {
    let story =
        Story { up: Fault::Loss(3_000..6_900), moves_at: Some(8_110), ..Story::new(Agent::Pion, &[]) };
    assert_eq!(story.play().by_a.count(8_200..10_000), 90);
}

/// werift can't repeat a Refresh. This one comes after 3 s of late packets with no answer.
#[test]
fn a_client_of_ice_is_not_asked_to_repeat_a_refresh() {
    let (up, down) = (Fault::Queue(2_000..20_000), Fault::Loss(10_000..15_300));
    let story =
        Story { up, down, refreshes_at: 15_200, length_ms: 18_000, ..Story::new(Agent::Pion, &[OPUS]) };
    assert_eq!(story.play().refreshes, [15_200]);
}
