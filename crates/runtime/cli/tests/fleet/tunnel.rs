//! Calls over a relay's TCP port, and what a stranger can make it hold there.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use wire::CallId;
use wire::framing::preface;

use crate::conversation::Conversation;
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4};

const RELAY: &str = "london/0";

/// Tests need not be root, so this stands for 443.
const PORT: u16 = 7443;

fn start() -> (Deployment, SocketAddr) {
    let mut fleet =
        Deployment::plan(&[&format!("london tcp={PORT}")[..]; 2], ipv4, "--lanes 3 --turn --unsigned-names");
    fleet.start();
    let directory = fleet.listing().directory;
    let ip = directory.member(directory.relay_named(RELAY).unwrap()).unwrap().address.ip();
    (fleet, (ip, PORT).into())
}

/// A call whose parties send their UDP to a port where nothing listens.
fn call_without_udp(fleet: &Deployment) -> Conversation {
    let mut credentials = fleet.mint("london", "london");
    credentials.iter_mut().flat_map(|it| &mut it.edges).for_each(|edge| edge.address.set_port(9));
    Conversation::start(credentials)
}

fn frame(datagram: &[u8]) -> Vec<u8> {
    [&(datagram.len() as u16).to_be_bytes(), datagram].concat()
}

/// Connects from 127.1.0.`host`, and sends these bytes.
fn send(host: u8, server: SocketAddr, bytes: &[u8]) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((Ipv4Addr::new(127, 1, 0, host), 0)).into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.connect(&server.into()).unwrap();
    let mut stream = TcpStream::from(socket);
    stream.write_all(bytes).unwrap();
    stream
}

/// A connection that names a call, and proves nothing.
fn stranger(host: u8, server: SocketAddr) -> TcpStream {
    let mut stream = send(host, server, &frame(&preface(CallId(1))));
    stream.read_exact(&mut [0; 18]).unwrap();
    stream
}

fn descriptors(fleet: &Deployment) -> usize {
    fs::read_dir(format!("/proc/{}/fd", fleet.pid(RELAY))).unwrap().count()
}

#[test]
fn strangers_hold_only_so_many_connections_for_so_long_and_push_out_no_call() {
    net::open_more_files().unwrap();
    let (fleet, server) = start();
    let call = call_without_udp(&fleet);
    let before = descriptors(&fleet);
    let held: Vec<_> = (0..2_000).map(|n| stranger(1 + (n % 200) as u8, server)).collect();
    assert!(descriptors(&fleet) < before + 1_100, "{} descriptors", descriptors(&fleet));

    let newer = call_without_udp(&fleet);
    eventually("the strangers are sent away", || descriptors(&fleet) < before + 10);
    assert_eq!([call, newer].map(|call| call.finish().lost), [0, 0]);
    assert!(fleet.report(RELAY).traffic.received_over_tcp > 0);
    drop(held);
}

#[test]
fn one_credential_holds_only_a_few_connections() {
    let (fleet, server) = start();
    let (call, before) = (call_without_udp(&fleet), descriptors(&fleet));
    let check =
        emulation::Signer::new(fleet.mint("london", "london")[0].ice.as_ref().unwrap(), 1).check(1, false);
    // Half of them also echo their challenge, as a party would.
    let connect = |host: u8| {
        let (mut stream, mut challenge) = (send(host, server, &frame(&check)), [0; 22]);
        stream.read_exact(&mut challenge).unwrap();
        if host.is_multiple_of(2) {
            stream.write_all(&frame(&[&[1, 0x11, 0, 0], &challenge[6..]].concat())).unwrap();
            std::thread::sleep(Duration::from_millis(25));
        }
        stream
    };
    let (held, began): (Vec<_>, _) = ((1..=200).map(connect).collect(), Instant::now());
    eventually("most are closed", || descriptors(&fleet) < before + 25);
    assert!(began.elapsed() < Duration::from_secs(25), "they were only closed as idle");
    assert_eq!(call.finish().lost, 0);
    drop(held);
}

#[test]
fn a_stranger_is_read_slowly_and_nonsense_not_at_all() {
    let (fleet, server) = start();
    let (mut stream, began) = (stranger(1, server), Instant::now());
    stream.write_all(&frame(&[1; 40]).repeat(1_000)).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    let read = fleet.report(RELAY).traffic.received_over_tcp;
    assert!((1..=1 + began.elapsed().as_millis() as u64 / 20).contains(&read), "{read} were read");

    for nonsense in [frame(b"neither a preface nor a check"), vec![0xff; 8]] {
        let (mut stream, began) = (send(1, server, &nonsense), Instant::now());
        assert!(!stream.read(&mut [0]).is_ok_and(|length| length > 0));
        assert!(began.elapsed() < Duration::from_secs(5));
    }
}

#[test]
fn turn_shares_the_port() {
    let (_fleet, server) = start();
    let binding_request = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[7; 12]].concat();
    let mut answer = [0; 20];
    send(1, server, &binding_request).read_exact(&mut answer).unwrap();
    assert_eq!((&answer[..2], &answer[4..]), (&[1, 1][..], &binding_request[4..]));
}
