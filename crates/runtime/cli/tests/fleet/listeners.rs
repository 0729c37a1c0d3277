//! What a stranger can do at a relay's TCP ports.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use daemon::{Certificate, Config};
use socket2::{Domain, Socket, Type};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::deployment::{Deployment, PATIENCE, eventually, ipv4, succeed};
use crate::turn::write_keys;

const RELAY: &str = "london/0";

fn start(options: &str) -> (Deployment, Config) {
    let mut fleet = Deployment::plan(&["london"], ipv4, options);
    write_keys(&fleet, "first");
    let tls = Certificate { cert: "turn.crt".into(), key: "turn.key".into() };
    fleet.configure(RELAY, |config| config.turn.iter_mut().for_each(|turn| turn.tls = Some(tls.clone())));
    fleet.start();
    let config = Config::read(&fleet.file(RELAY, "relay.toml")).unwrap();
    (fleet, config)
}

fn client_hello() -> Vec<u8> {
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    let (mut client, mut hello) =
        (ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap(), Vec::new());
    client.write_tls(&mut hello).unwrap();
    hello
}

/// A connection from the address 127.1.0.`host`.
fn connect_from(host: u8, server: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((Ipv4Addr::new(127, 1, 0, host), 0)).into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.connect(&server.into()).map(|()| socket.into())
}

/// Whether the server answers `hello` on such a connection.
fn is_answered(hello: &[u8], host: u8, server: SocketAddr) -> bool {
    connect_from(host, server)
        .and_then(|mut it| it.write_all(hello).and_then(|()| it.read_exact(&mut [0])))
        .is_ok()
}

/// The processor time that a relay's threads have used, in nanoseconds, of those whose name starts so.
fn cpu_ns(fleet: &Deployment, prefix: &str) -> u64 {
    let threads = fs::read_dir(format!("/proc/{}/task", fleet.pid(RELAY))).unwrap().flatten();
    let used = threads.filter_map(|thread| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|name| name.starts_with(prefix))?;
        read("schedstat")?.split(' ').next()?.parse::<u64>().ok()
    });
    used.sum()
}

#[test]
fn one_address_gets_only_so_many_tls_handshakes() {
    let (_fleet, config) = start("--turn --unsigned-names");
    let (server, hello, began) = (config.turn.unwrap().listen, client_hello(), Instant::now());
    let answered = (0..1_500).filter(|_| is_answered(&hello, 1, server)).count();
    let allowed = 201.0 + 100.0 * began.elapsed().as_secs_f64();
    assert!((200..=allowed as usize).contains(&answered), "{answered} were answered, of {allowed} allowed");
    assert!(is_answered(&hello, 2, server));
}

#[test]
fn tls_handshakes_from_many_addresses_leave_the_media_thread_idle() {
    let (fleet, config) = start("--turn --unsigned-names");
    let (server, hello) = (config.turn.unwrap().listen, client_hello());
    assert!((0..1_000).all(|n| is_answered(&hello, 1 + (n % 200) as u8, server)));
    let (media, all) = (cpu_ns(&fleet, "turn-streams"), cpu_ns(&fleet, "turn"));
    assert!(media < all / 20, "the thread that carries TCP media used {media} ns of {all}");
}

#[test]
fn unfinished_admin_requests_can_not_use_up_the_descriptors() {
    let (fleet, config) = start("");
    let unfinished = |_| {
        let mut stream = TcpStream::connect(config.admin.listen).unwrap();
        stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: ").ok();
        stream
    };
    let _held: Vec<_> = (0..500).map(unfinished).collect();
    assert!(fleet.admin(RELAY).is_ready());
    let descriptors = fs::read_dir(format!("/proc/{}/fd", fleet.pid(RELAY))).unwrap().count();
    assert!(descriptors < 200, "{descriptors} descriptors");
}

#[test]
fn an_admin_request_with_a_huge_header_is_not_buffered() {
    let (_fleet, config) = start("");
    let (mut stream, mut answer) = (TcpStream::connect(config.admin.listen).unwrap(), [0; 12]);
    write!(stream, "GET /healthz HTTP/1.1\r\nPadding: {}\r\n\r\n", "x".repeat(100_000)).ok();
    stream.read_exact(&mut answer).ok();
    assert_ne!(&answer, b"HTTP/1.1 200");
}

pub fn limit_files(fleet: &Deployment, most: u32) {
    succeed(
        Command::new("prlimit").args([format!("--pid={}", fleet.pid(RELAY)), format!("--nofile={most}:")]),
    );
}

/// The IP address that STUN over TCP reports to 127.1.0.`host`, if its connection begins with this `header`.
fn mapped_ip(server: SocketAddr, host: u8, header: &str) -> Option<[u8; 4]> {
    const COOKIE: [u8; 4] = [0x21, 0x12, 0xa4, 0x42];
    let (mut stream, mut answer) = (connect_from(host, server).unwrap(), [0; 32]);
    stream.write_all(&[header.as_bytes(), &[0, 1, 0, 0], &COOKIE, &[7; 12]].concat()).unwrap();
    stream.read_exact(&mut answer).ok()?;
    Some(std::array::from_fn(|at| answer[28 + at] ^ COOKIE[at]))
}

#[test]
fn only_a_listed_proxy_names_its_clients_and_each_of_those_has_its_own_limit() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "--turn");
    fleet.configure(RELAY, |config| config.proxy_protocol_from = vec!["127.1.0.1/32".parse().unwrap()]);
    fleet.start();
    let server = Config::read(&fleet.file(RELAY, "relay.toml")).unwrap().turn.unwrap().listen;
    let header = |[a, b, c, d]: [u8; 4]| format!("PROXY TCP4 {a}.{b}.{c}.{d} 192.0.2.1 5000 443\r\n");
    for client in (0..1_000_u16).map(u16::to_be_bytes).map(|[high, low]| [198, 18, high, low]) {
        assert_eq!(mapped_ip(server, 1, &header(client)), Some(client));
    }
    assert_eq!([mapped_ip(server, 1, ""), mapped_ip(server, 2, &header([198, 18, 0, 1]))], [None; 2]);
    assert_eq!(mapped_ip(server, 2, ""), Some([127, 1, 0, 2]));
    eventually("the log names the remedy", || fleet.log(RELAY).contains("proxy_protocol_from"));
}

#[test]
fn a_reload_that_failed_for_want_of_descriptors_is_tried_again() {
    let (fleet, _) = start("");
    limit_files(&fleet, 3);
    fleet.configure(RELAY, |config| config.seeds.clear());
    eventually("the reload fails", || fleet.log(RELAY).contains("Too many open files"));
    limit_files(&fleet, 256);
    eventually("it is tried again", || fleet.report(RELAY).reloads.accepted > 0);
}
