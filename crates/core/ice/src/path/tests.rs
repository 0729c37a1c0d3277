use stun_types::message::TransactionId;

use super::*;

const UDP: u16 = 2;
const TCP: u16 = 1;

fn at(ms: u64) -> Instant {
    Instant(0) + Span::from_secs(60) + Span::from_millis(ms)
}

/// The port is also the priority.
fn address(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

/// A check at `ms`, and its challenge's echo 20 ms later.
fn validate(paths: &mut Paths, ms: u64, port: u16) {
    let (id, origin) = (TransactionId::from(u128::from(ms)), Origin { generation: 0, priority: port.into() });
    paths.note_check(at(ms), address(port), origin, 100, None).0.last_mile.note_challenge(at(ms), id.into());
    assert!(paths.on_echo(at(ms + 20), address(port), id));
}

/// The port that the edge sends to, after media has come from `port`.
fn after_media(paths: &mut Paths, ms: u64, port: u16) -> u16 {
    paths.on_media(at(ms), address(port), true);
    paths.best(at(ms)).unwrap().address.port()
}

#[test]
fn a_last_mile_counts_with_its_whole_round_trip() {
    let mut paths = Paths::default();
    validate(&mut paths, 0, UDP);
    let (path, ms) = (paths.best(at(20)).unwrap(), Span::from_millis);
    let delays =
        |link| [path.last_mile.uplink_delay(at(20), link), path.last_mile.downlink_delay(at(20), link)];
    assert_eq!([None, Some(ms(12))].map(delays), [[ms(20); 2], [ms(6 + 8); 2]]);
}

/// The packet left just after the last echo did, and met a longer queue.
#[test]
fn a_queue_that_grows_between_two_echoes_counts_for_a_party_that_is_away() {
    let mut paths = Paths::default();
    validate(&mut paths, 0, UDP);
    let path = paths.best(at(20)).unwrap();
    [100_u64, 140].into_iter().for_each(|ms| path.last_mile.note_challenge(at(ms), ms.into()));
    assert!(paths.on_echo(at(320), address(UDP), 100_u128.into()));
    let delay = paths.best(at(350)).unwrap().last_mile.uplink_delay(at(350), Some(Span::from_millis(20)));
    assert!(delay >= at(350) - at(120), "a packet is older than it is taken to be");
}

/// An echo has waited through a cut of 3 s, the next challenge is dropped, and the third is answered at once.
#[test]
fn an_echo_overtakes_no_packet_on_tcp() {
    let connection = std::net::SocketAddrV6::new(std::net::Ipv6Addr::LOCALHOST, TCP, 1, 0).into();
    let queues = [address(UDP), connection].map(|address| {
        let (mut paths, origin) = (Paths::default(), Origin { generation: 0, priority: 1 });
        for (sent, echoed) in [(0_u64, Some(20)), (100, Some(3_120)), (3_150, None), (3_200, Some(3_220))] {
            let id = TransactionId::from(u128::from(sent));
            paths
                .note_check(at(sent), address, origin, 100, None)
                .0
                .last_mile
                .note_challenge(at(sent), id.into());
            assert!(echoed.is_none_or(|ms| paths.on_echo(at(ms), address, id)));
        }
        paths.at(address).unwrap().last_mile.overtaken_queue(at(3_300))
    });
    assert_eq!(queues, [Span::from_secs(3), Span::ZERO]);
}

/// Only the path that the edge sends on is challenged all the time, and the party may send on another.
#[test]
fn one_slow_echo_does_not_silence_a_path_that_is_seldom_challenged() {
    let mut paths = Paths::default();
    validate(&mut paths, 0, UDP);
    paths.best(at(20)).unwrap().last_mile.note_challenge(at(100), 100);
    assert!(paths.on_echo(at(170), address(UDP), 100_u128.into()));
    let delay = paths.best(at(2_000)).unwrap().last_mile.uplink_delay(at(2_000), Some(Span::from_millis(20)));
    assert!(delay <= Span::from_millis(100), "{delay:?}");
}

/// As a host with IPv4 and IPv6 does, whose agent gives both one priority and nominates the second.
#[test]
fn a_party_that_chooses_for_itself_is_heard_on_the_newer_of_two_like_paths() {
    let (mut paths, origin) = (Paths::default(), Origin { generation: 0, priority: 1 });
    let addresses = [address(1), "[2001:db8::1]:1".parse().unwrap()];
    for ms in (0..2_000).step_by(20) {
        for address in addresses {
            let id = TransactionId::from(u128::from(ms));
            paths
                .note_check(at(ms), address, origin, 100, None)
                .0
                .last_mile
                .note_challenge(at(ms), id.into());
            paths.note_proof(at(ms), address);
            assert!(paths.on_echo(at(ms), address, id));
        }
        assert!(paths.on_media(at(ms), addresses[1], false).is_some(), "at {ms} ms");
    }
}

#[test]
fn a_party_is_drawn_to_a_path_that_it_likes_better_and_followed_if_it_leaves_that() {
    let mut paths = Paths::default();
    validate(&mut paths, 0, TCP);
    assert_eq!(after_media(&mut paths, 1_000, TCP), TCP);
    validate(&mut paths, 1_000, UDP);
    let script = [(1_030, TCP), (1_060, UDP), (1_070, TCP), (2_000, UDP)];
    assert_eq!(script.map(|(ms, port)| after_media(&mut paths, ms, port)), [UDP; 4]);
    validate(&mut paths, 3_000, TCP);
    assert_eq!(paths.best(at(3_030)).unwrap().address.port(), UDP);
    assert_eq!(after_media(&mut paths, 4_000, TCP), TCP);
}

#[test]
fn another_interface_is_tried_while_the_one_in_use_owes_an_echo_and_is_used_once_it_answers() {
    let (mut paths, wifi, cellular) = (Paths::default(), 2, 1);
    validate(&mut paths, 0, wifi);
    validate(&mut paths, 100, cellular);
    assert_eq!(after_media(&mut paths, 1_000, wifi), wifi);
    paths.best(at(1_100)).unwrap().last_mile.note_challenge(at(1_100), 1);
    assert_eq!(paths.alternatives(at(1_130)).count(), 0);

    paths.best(at(1_200)).unwrap().last_mile.note_challenge(at(1_200), 2);
    paths.alternatives(at(1_200)).for_each(|path| path.last_mile.note_challenge(at(1_200), 3));
    assert_eq!(paths.best(at(1_270)).unwrap().address.port(), wifi);
    assert!(paths.on_echo(at(1_270), address(cellular), 3_u128.into()));
    assert_eq!(paths.best(at(1_270)).unwrap().address.port(), cellular);
}
