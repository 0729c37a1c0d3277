//! WebRTC stacks other than libwebrtc: some ignore an unsigned challenge, and some send no checks once connected.

use std::net::SocketAddr;

use attack::{World, address, directory};
use stun_types::attribute::{AttributeType, RawAttribute, Username};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, Message, MessageClass, MessageType, MessageWrite, MessageWriteExt,
    MessageWriteVec, ShortTermCredentials, TransactionId,
};
use wire::{CallId, Credential, IP_UDP_OVERHEAD, IceCredential, VideoRate};

use crate::ms;

const USE_CANDIDATE: AttributeType = AttributeType::new(0x25);
const CONTROLLED: AttributeType = AttributeType::new(0x8029);
const CONTROLLING: AttributeType = AttributeType::new(0x802a);

/// A Binding message, which has a check's attributes if it has a `username`.
fn write(class: MessageClass, id: TransactionId, username: Option<&str>, password: Option<&str>) -> Vec<u8> {
    write_as(CONTROLLING, class, id, username, password)
}

fn write_as(
    role: AttributeType,
    class: MessageClass,
    id: TransactionId,
    username: Option<&str>,
    password: Option<&str>,
) -> Vec<u8> {
    let mut message =
        Message::builder(MessageType::from_class_method(class, BINDING), id, MessageWriteVec::new());
    if let Some(username) = username {
        message.push_attribute_unchecked(&Username::new(username).unwrap());
        message.push_attribute_unchecked(&RawAttribute::new(role, &[7; 8]));
        message.push_attribute_unchecked(&RawAttribute::new(AttributeType::new(0x24), &[7; 4]));
    }
    if let Some(password) = password {
        let credentials = ShortTermCredentials::new(password.into()).into();
        message.add_message_integrity(&credentials, IntegrityAlgorithm::Sha1).unwrap();
    }
    message.add_fingerprint().unwrap();
    message.finish()
}

/// How a stack answers a request, given its credential.
type Answer = fn(&Message, &IceCredential) -> Option<Vec<u8>>;

/// As pion does, if its own password is that of its credential.
fn only_if_signed(request: &Message, ice: &IceCredential) -> Option<Vec<u8>> {
    request.validate_integrity(&ShortTermCredentials::new(ice.pwd.clone()).into()).ok()?;
    assert_eq!(request.attribute::<Username>().unwrap().username(), format!("meshline7:{}", ice.ufrag));
    Some(write(MessageClass::Success, request.transaction_id(), None, Some(&ice.pwd)))
}

fn rejects(request: &Message, _: &IceCredential) -> Option<Vec<u8>> {
    Some(write(MessageClass::Error, request.transaction_id(), None, None))
}

fn grants(request: &Message, _: &IceCredential) -> Option<Vec<u8>> {
    Some(write(MessageClass::Success, request.transaction_id(), None, None))
}

/// Two parties with this `ufrag` of their own check for a second, and send audio for so many `seconds`. Returns how many
/// packets they heard in the last, and the bytes that they were sent less those of their checks.
fn call(ufrag: &str, answer: Answer, seconds: u16) -> (usize, isize) {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let (mut heard, mut surplus, mut connected) = (0, 0, Vec::new());
    for n in 0..seconds * 50 {
        let tap = world.tap.replace(Vec::new()).unwrap_or_default();
        for (credential, port) in credentials.iter().zip(1..) {
            let (own, edge) = (SocketAddr::from(([10, 200, 0, 1], port)), address(credential.edges[0].id));
            let ice = credential.ice.as_ref().unwrap();
            for (.., datagram) in tap.iter().filter(|it| it.1 == own) {
                surplus += (datagram.len() + IP_UDP_OVERHEAD).cast_signed();
                heard +=
                    usize::from(datagram[0] == 0x80 && connected.contains(&own) && n >= (seconds - 1) * 50);
                // werift does not repeat its first check.
                if datagram.starts_with(&[1, 1]) && datagram[8..20] == [0; 12] {
                    connected.push(own);
                }
                let request =
                    Message::from_bytes(datagram).ok().filter(|it| it.has_class(MessageClass::Request));
                request.and_then(|it| answer(&it, ice)).inspect(|echo| world.inject(own, edge, echo));
            }
            if n < 50 && n % 10 == 0 {
                let username = format!("{}:{ufrag}", ice.ufrag);
                let check =
                    write(MessageClass::Request, u128::from(n).into(), Some(&username), Some(&ice.pwd));
                surplus -= (check.len() + IP_UDP_OVERHEAD).cast_signed();
                world.inject(own, edge, &check);
            }
            let timestamp = (u32::from(n) * 960).to_be_bytes();
            world.inject(
                own,
                edge,
                &[&[0x80, 0x80 | 111][..], &n.to_be_bytes(), &timestamp, &[port as u8; 60]].concat(),
            );
        }
        world.run(ms(20));
    }
    (heard, surplus)
}

#[test]
fn a_stack_that_answers_only_signed_requests_connects_if_it_takes_its_credentials_password() {
    assert_eq!([call("meshline7", only_if_signed, 4).0, call("other", only_if_signed, 4).0], [100, 0]);
}

/// A STUN server grants any request, or rejects it for its unknown attributes.
#[test]
fn a_signed_challenge_validates_no_address_that_lacks_the_password_and_amplifies_nothing() {
    for answer in [grants as Answer, rejects, |_, _| None] {
        let (heard, surplus) = call("meshline7", answer, 4);
        assert!(heard == 0 && surplus <= 0, "{heard}, {surplus}");
    }
}

#[test]
fn nor_does_its_rejection_count_once_a_forger_has_asked_for_unsigned_ones() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let [credential, _] = world.mint_ice(VideoRate::NONE, [0, 1]);
    let (victim, edge, ice) =
        (([10, 200, 0, 1], 1).into(), address(credential.edges[0].id), credential.ice.unwrap());
    world.tap = Some(Vec::new());
    for ufrag in ["meshline7", "other"] {
        let username = format!("{}:{ufrag}", ice.ufrag);
        world.inject(
            victim,
            edge,
            &write(MessageClass::Request, 1_u128.into(), Some(&username), Some(&ice.pwd)),
        );
        world.run(ms(50));
    }
    let (.., signed) = world.tap.take().unwrap().into_iter().find(|it| it.1 == victim).unwrap();
    world.inject(victim, edge, &rejects(&Message::from_bytes(&signed).unwrap(), &ice).unwrap());
    world.run(ms(500));
    assert_eq!(world.total(|status| status.callers + status.standbys), 0);
}

/// As GStreamer does.
#[test]
fn a_party_that_sends_media_and_no_more_checks_keeps_its_consent() {
    assert_eq!(call("other", rejects, 70).0, 100);
}

/// A party that checks only while it rings, for 16 s, then sends a frame a second and a record every 140 ms. Its uplink holds
/// what it sends in the ticks of a `stall`, each of 20 ms. Gives the ticks of what never came to the browser.
fn lost_beside_a_still_screen(stall: std::ops::Range<u16>) -> Vec<u16> {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let [other, credential] = world.mint_ice(VideoRate::USUAL, [0, 1]);
    let (browser, edge, ice) = (world.browse(&other), credential.edges[0].address, credential.ice.unwrap());
    world.browser(browser).is_judged = false;
    let (mut held, mut missing) = (Vec::new(), std::collections::BTreeMap::new());
    for n in 0..1_700_u16 {
        for (_, to, datagram) in world.tap.replace(Vec::new()).unwrap_or_default() {
            let request =
                Message::from_bytes(&datagram).ok().filter(|it| it.has_class(MessageClass::Request));
            held.extend(request.filter(|_| to == LISTENER).and_then(|it| rejects(&it, &ice)));
            missing.retain(|it, _| to != browser || *it != datagram);
        }
        let frame =
            [&[0x80, 0xe0][..], &(n / 50).to_be_bytes(), &(u32::from(n) * 1_800).to_be_bytes(), &[7; 900]];
        if n <= 800 && (n < 5 || n % 100 == 0) {
            let username = format!("{}:other", ice.ufrag);
            held.push(write(MessageClass::Request, u128::from(n).into(), Some(&username), Some(&ice.pwd)));
        } else if (810..1_690).contains(&n) && (n % 50 == 0 || n % 7 == 0) {
            held.push(if n % 50 == 0 { frame.concat() } else { record(n) });
            missing.insert(held.last().unwrap().clone(), n);
        }
        if !stall.contains(&n) {
            held.drain(..).for_each(|it| world.inject(LISTENER, edge, &it));
        }
        world.run(ms(20));
    }
    missing.into_values().collect()
}

#[test]
fn a_party_that_checks_only_while_idle_loses_no_data_beside_a_still_screen_unless_that_is_late() {
    // A stream begins as old as the last echo, so its first frame may be lost.
    assert!(lost_beside_a_still_screen(0..0).iter().all(|&it| it == 850));
    let lost = lost_beside_a_still_screen(1_001..1_080);
    assert!((1_001..1_060).step_by(7).all(|it| lost.contains(&it)), "packets were delivered late: {lost:?}");
}

/// A party checks every 2 s, and sends only a record every 20 ms, with an RTT of 100 ms. After its first 5 s, so many echoes
/// `in_a_row` are lost, at most once a second. Gives how many records never came to the browser.
fn lost_with_echoes(in_a_row: u8) -> usize {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let [other, credential] = world.mint_ice(VideoRate::USUAL, [0, 1]);
    let (browser, edge, ice) = (world.browse(&other), credential.edges[0].address, credential.ice.unwrap());
    world.browser(browser).is_judged = false;
    world.slow_paths.insert([LISTENER, edge], ms(100));
    let (mut missing, mut to_lose, mut lost_echoes) = (Vec::new(), 0, 0);
    for n in 0..1_700_u16 {
        if n >= 250 && n % 50 == 25 {
            to_lose = in_a_row;
        }
        for (from, to, datagram) in world.tap.replace(Vec::new()).unwrap_or_default() {
            let request =
                Message::from_bytes(&datagram).ok().filter(|it| it.has_class(MessageClass::Request));
            match request.filter(|_| [from, to] == [edge, LISTENER]).and_then(|it| rejects(&it, &ice)) {
                Some(_) if to_lose > 0 => (to_lose, lost_echoes) = (to_lose - 1, lost_echoes + 1),
                Some(echo) => world.inject(LISTENER, edge, &echo),
                None => missing.retain(|it| to != browser || *it != datagram),
            }
        }
        if n < 5 || n % 100 == 0 {
            let username = format!("{}:other", ice.ufrag);
            let check = write(MessageClass::Request, u128::from(n).into(), Some(&username), Some(&ice.pwd));
            world.inject(LISTENER, edge, &check);
        }
        if (150..1_680).contains(&n) {
            world.inject(LISTENER, edge, &record(n));
            missing.extend((n >= 250).then(|| record(n)));
        }
        world.run(ms(20));
    }
    assert!(lost_echoes >= 2 * in_a_row);
    missing.len()
}

#[test]
fn a_lost_echo_costs_a_data_channel_nothing() {
    assert_eq!([0, 1].map(lost_with_echoes), [0, 0], "packets that were in time were dropped");
}

#[test]
#[should_panic(expected = "packets that were in time were dropped")]
fn known_issue_two_lost_echoes_in_a_row_cost_timely_data() {
    assert_eq!(lost_with_echoes(2), 0, "packets that were in time were dropped");
}

/// Party B of a call with a browser. It checks one candidate a few times, and sends no media.
struct Listener {
    world: World,
    credential: Credential,
    speaker: attack::Handle,
    answer: Answer,
    /// The bytes that it was sent, less those that it sent unasked.
    surplus: isize,
    nominations: usize,
}

const LISTENER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 200, 1, 1)), 1);

/// A receiver report.
const RTCP: [u8; 32] = {
    let mut report = [9; 32];
    (report[0], report[1]) = (0x81, 201);
    report
};

/// A record of DTLS 1.2 with application data.
fn record(number: u16) -> Vec<u8> {
    [&[23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0][..], &number.to_be_bytes(), &[0, 40], &[7; 40]].concat()
}

impl Listener {
    fn join(ufrag: &str, role: AttributeType, answer: Answer) -> Self {
        let mut world = World::new(directory(&[1, 1], 100.0));
        let [other, credential] = world.mint_ice(VideoRate::NONE, [0, 1]);
        let (speaker, ice) = (world.browse(&other), credential.ice.clone().unwrap());
        world.tap = Some(Vec::new());
        let mut listener = Self { world, credential, speaker, answer, surplus: 0, nominations: 0 };
        for number in 0..3_u128 {
            let username = format!("{}:{ufrag}", ice.ufrag);
            let check = write_as(role, MessageClass::Request, number.into(), Some(&username), Some(&ice.pwd));
            listener.send(&check);
            listener.listen(1_100);
        }
        listener
    }

    fn send(&mut self, datagram: &[u8]) {
        self.surplus -= (datagram.len() + IP_UDP_OVERHEAD).cast_signed();
        self.answer_with(datagram);
    }

    fn answer_with(&mut self, datagram: &[u8]) {
        self.world.inject(LISTENER, address(self.credential.edges[0].id), datagram);
    }

    /// Lets so many ms pass. Returns how many packets of media it was sent.
    fn listen(&mut self, millis: u64) -> usize {
        let mut heard = 0;
        for _ in 0..millis / 20 {
            self.world.run(ms(20));
            for (.., datagram) in
                self.world.tap.replace(Vec::new()).unwrap().iter().filter(|it| it.1 == LISTENER)
            {
                self.surplus += (datagram.len() + IP_UDP_OVERHEAD).cast_signed();
                heard += usize::from(matches!(datagram[0], 0x80 | 23) && datagram.len() > 20);
                let Some(request) =
                    Message::from_bytes(datagram).ok().filter(|it| it.has_class(MessageClass::Request))
                else {
                    continue;
                };
                self.nominations +=
                    usize::from(request.has_attribute(USE_CANDIDATE) && request.has_attribute(CONTROLLING));
                (self.answer)(&request, self.credential.ice.as_ref().unwrap())
                    .inspect(|echo| self.answer_with(echo));
            }
        }
        heard
    }

    /// The browser, which has had no handshake, sends so many `packets` of audio. Returns how many reach this party.
    fn hear(&mut self, packets: u64) -> usize {
        let edge = address(attack::relay(0, 0));
        let mut say = |_| {
            let number = (self.world.now.0 / 20_000) as u32;
            let (sequence, timestamp) =
                ((number as u16).to_be_bytes(), number.wrapping_mul(960).to_be_bytes());
            self.world.inject(
                self.speaker,
                edge,
                &[&[0x80, 111][..], &sequence, &timestamp, &[1; 60]].concat(),
            );
            self.listen(20)
        };
        (0..packets).map(&mut say).sum::<usize>() + self.listen(40)
    }

    /// So many times it waits for 25 s, and sends a keepalive.
    fn idle(&mut self, times: usize) {
        for _ in 0..times {
            self.listen(25_000);
            self.send(&write(MessageClass::Indication, 9_u128.into(), None, None));
        }
    }

    fn troubles(&mut self) -> Vec<String> {
        let (now, call) = (self.world.now, CallId::named(&self.credential.call));
        self.world
            .relay(self.credential.edges[0].id)
            .troubles(now, call)
            .into_iter()
            .map(|it| it.trouble)
            .collect()
    }
}

/// werift's data channels work only if one end stays controlled.
#[test]
fn a_controlled_party_with_signed_challenges_keeps_its_role_and_is_nominated() {
    let mut controlled = Listener::join("meshline7", CONTROLLED, only_if_signed);
    assert!(controlled.nominations > 0 && controlled.hear(10) == 10);
    assert_eq!(Listener::join("meshline7", CONTROLLING, only_if_signed).nominations, 0);
}

#[test]
fn a_forged_check_of_a_controlled_party_draws_no_nomination_or_media_and_amplifies_nothing() {
    for answer in [grants as Answer, rejects, |_, _| None] {
        let mut victim = Listener::join("meshline7", CONTROLLED, answer);
        assert_eq!((victim.hear(50), victim.nominations), (0, 0));
        assert!(victim.surplus <= 0, "{}", victim.surplus);
    }
}

#[test]
fn forged_keepalives_and_reports_validate_no_address_and_keep_none_valid() {
    for was_there in [false, true] {
        let mut victim = Listener::join("other", CONTROLLING, if was_there { rejects } else { grants });
        victim.answer = grants;
        for _ in 0..32 {
            victim.send(&write(MessageClass::Indication, 9_u128.into(), None, None));
            victim.send(&RTCP);
            victim.listen(1_000);
        }
        assert_eq!(victim.hear(50), 0);
        assert!(was_there || victim.surplus <= 0);
    }
}

/// As GStreamer does in a call with only a data channel.
#[test]
fn a_party_that_sends_only_keepalives_is_served_if_it_signs_its_echoes_or_once_it_sends_data() {
    for (ufrag, answer) in [("meshline7", only_if_signed as Answer), ("other", rejects)] {
        let mut listener = Listener::join(ufrag, CONTROLLING, answer);
        listener.send(&record(1));
        listener.idle(4);
        if ufrag == "other" {
            listener.send(&record(2));
        }
        assert_eq!(listener.hear(50), 50);
        assert_eq!((listener.world.total(|it| it.ice_counters.malformed), listener.troubles()), (0, vec![]));
    }
}

#[test]
fn an_idle_party_with_only_a_data_channel_is_sent_one_record_and_more_once_it_answers() {
    let mut listener = Listener::join("other", CONTROLLING, rejects);
    listener.send(&record(1));
    listener.idle(2);
    assert_eq!(listener.hear(10), 0);
    let tell = |listener: &mut Listener, number| {
        listener.world.inject(listener.speaker, address(attack::relay(0, 0)), &record(number));
        listener.listen(200)
    };
    assert_eq!([1, 2].map(|number| tell(&mut listener, number)), [1, 0]);
    listener.idle(1);
    assert_eq!(tell(&mut listener, 3), 0);
    listener.send(&record(2));
    assert_eq!([4, 5].map(|number| tell(&mut listener, number)), [1, 1]);
}

/// The next owner answers challenges, and sends keepalives and data of its own, whose numbers reach the party's.
#[test]
fn the_next_owner_of_such_a_partys_address_is_sent_nothing_after_20_s() {
    for first in [None, Some(1), Some(1_000)] {
        let mut listener = Listener::join("other", CONTROLLING, rejects);
        listener.idle(1);
        [100, 200].into_iter().for_each(|number| listener.send(&record(number)));
        let mut hear_for_5_s = |step: u16| {
            listener.send(&write(MessageClass::Indication, 9_u128.into(), None, None));
            first.inspect(|first| listener.send(&record(first + step * 50)));
            listener.hear(250) > 0
        };
        assert_eq!(
            [0, 1, 2, 3, 4, 5, 6].map(&mut hear_for_5_s),
            [true, true, true, true, false, false, false]
        );
        assert!(listener.troubles().last().is_some_and(|it| it.contains("has not lately proved")));
    }
}

/// Any ICE agent that comes to have the address sends those echoes.
#[test]
fn unsigned_echoes_without_keepalives_do_not_keep_a_party_but_signed_ones_do() {
    for (ufrag, answer, heard) in [("other", rejects as Answer, 0), ("meshline7", only_if_signed, 50)] {
        let mut listener = Listener::join(ufrag, CONTROLLING, answer);
        listener.listen(75_000);
        assert_eq!(listener.hear(50), heard);
    }
}

#[test]
fn after_an_outage_a_listener_without_checks_is_known_by_its_reports_and_not_by_echoes() {
    let mut listener = Listener::join("other", CONTROLLING, rejects);
    listener.send(&RTCP);
    listener.answer = |_, _| None;
    listener.hear(100);
    listener.answer = rejects;
    listener.send(&write(MessageClass::Indication, 9_u128.into(), None, None));
    listener.send(&[&RTCP[..4], &[8; 28]].concat());
    assert_eq!(listener.hear(50), 0);
    listener.send(&[&RTCP[..8], &[8; 24]].concat());
    assert_eq!(listener.hear(50), 50);
}

#[test]
fn after_an_outage_a_party_with_only_a_data_channel_is_known_by_its_next_record() {
    let mut listener = Listener::join("other", CONTROLLING, rejects);
    listener.send(&record(7));
    assert_eq!(listener.hear(10), 10);
    listener.answer = |_, _| None;
    listener.hear(100);
    listener.answer = rejects;
    listener.idle(1);
    let mut hear_after = |number| {
        listener.send(&record(number));
        listener.hear(50)
    };
    assert_eq!([7, 500, 20].map(&mut hear_after), [0, 0, 50]);
}

#[test]
fn a_party_that_can_not_be_served_is_counted_and_its_trace_says_why() {
    let says = |listener: &mut Listener, words: &str| {
        listener.listen(20);
        let troubles = listener.troubles();
        assert!(troubles.last().is_some_and(|it| it.contains(words)), "{words}: {troubles:?}");
    };
    let mut listener = Listener::join("other", CONTROLLING, |_, _| None);
    says(&mut listener, "answers no challenge");
    assert_eq!(listener.world.total(|it| it.ice_counters.checks_without_echo), 1);

    let mut listener = Listener::join("other", CONTROLLING, rejects);
    listener.send(&[0x80; 1_501]);
    says(&mut listener, "1,500 bytes");
    let check = |ice: &IceCredential, password: &str| {
        write(MessageClass::Request, 7_u128.into(), Some(&format!("{}:other", ice.ufrag)), Some(password))
    };
    listener.send(&check(listener.credential.ice.as_ref().unwrap(), "the other party's"));
    says(&mut listener, "password");
    [_, listener.credential] = listener.world.mint_ice(VideoRate::NONE, [0, 1]);
    let ice = listener.credential.ice.clone().unwrap();
    listener.send(&check(&ice, &ice.pwd));
    says(&mut listener, "another call uses its address");
}
