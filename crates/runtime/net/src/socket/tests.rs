//! Real sockets on loopback, with and without the kernel's offloads.

use std::time::{Duration, Instant};

use super::*;
use crate::{Waiter, since_boot};

fn bound(address: &str) -> (Socket, SocketAddr) {
    let socket = Socket::bind(address.parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// Runs of equal sizes, broken by shorter and longer datagrams.
fn uneven() -> Vec<Vec<u8>> {
    let sizes = [[1_400; 50].as_slice(), &[700, 1_400, 1, 30, 30, 31], &[100; 70]].concat();
    sizes.iter().enumerate().map(|(n, &size)| vec![n as u8; size]).collect()
}

fn collect(socket: &Socket, count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let (mut inbox, mut all, start) = (Inbox::default(), Vec::new(), Instant::now());
    while all.len() < count && start.elapsed() < Duration::from_secs(5) {
        Waiter::new([socket.as_fd()]).wait(Duration::from_millis(100));
        socket.receive(&mut inbox);
        all.extend(inbox.datagrams().map(|(from, bytes)| (from, bytes.to_vec())));
    }
    all
}

fn assert_carries(from: &Socket, seen_as: SocketAddr, (to, address): &(Socket, SocketAddr)) {
    let sent = uneven();
    assert_eq!(Sender::default().send(from, sent.iter().map(|bytes| (*address, &bytes[..]))), 0);
    let expected: Vec<_> = sent.into_iter().map(|bytes| (seen_as, bytes)).collect();
    assert_eq!(collect(to, expected.len()), expected);
}

#[test]
fn fragments_can_be_forbidden_in_both_families() {
    use libc::{IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, IPPROTO_IP, IPPROTO_IPV6, IPV6_MTU_DISCOVER};

    let option = |socket: &Socket, level, name| {
        let (mut value, mut len) = (0, size_of::<libc::c_int>() as libc::socklen_t);
        // SAFETY: the kernel writes at most `len` bytes, which is the size of `value`.
        unsafe {
            libc::getsockopt(socket.socket.as_raw_fd(), level, name, (&raw mut value).cast(), &mut len)
        };
        value
    };
    let socket = Socket::bind("[::]:0".parse().unwrap()).and_then(Socket::forbid_fragments).unwrap();
    let options =
        [option(&socket, IPPROTO_IP, IP_MTU_DISCOVER), option(&socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER)];
    assert_eq!(options, [IP_PMTUDISC_PROBE, libc::IPV6_PMTUDISC_PROBE]);
}

#[test]
fn datagrams_keep_their_bounds_and_order_with_and_without_offload() {
    for loopback in ["127.0.0.1:0", "[::1]:0"] {
        for (gso, gro) in [(true, true), (true, false), (false, true)] {
            let ((from, address), to) = (bound(loopback), bound(loopback));
            from.segments.fetch_and(gso, std::sync::atomic::Ordering::Relaxed);
            setsockopt(&to.0, sockopt::UdpGroSegment, &gro).ok();
            assert_carries(&from, address, &to);
        }
    }
}

#[test]
fn a_run_that_the_kernel_refuses_goes_one_by_one() {
    let (from, address) = bound("127.0.0.1:0");
    // Linux refuses to segment for a socket whose checksums are off.
    let (fd, on) = (from.socket.as_raw_fd(), 1_i32);
    // SAFETY: the option's value is the four bytes of `on`.
    let failed =
        unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_NO_CHECK, (&raw const on).cast(), 4) };
    assert_eq!(failed, 0);
    assert_carries(&from, address, &bound("127.0.0.1:0"));
}

#[test]
fn a_dual_stack_socket_knows_ipv4_peers_by_their_plain_address() {
    let ((both, wildcard), four) = (bound("[::]:0"), bound("127.0.0.1:0"));
    let as_four = SocketAddr::from(([127, 0, 0, 1], wildcard.port()));
    assert_carries(&both, as_four, &four);
    assert_carries(&four.0, four.1, &(both, as_four));
}

#[test]
fn a_bad_destination_costs_only_its_own_datagrams() {
    let ((from, _), (to, address), (_, closed)) =
        (bound("127.0.0.1:0"), bound("127.0.0.1:0"), bound("127.0.0.1:0"));
    let wrong_family = "[::1]:9".parse().unwrap();
    let mixed = [address, closed, wrong_family].into_iter().cycle().take(300).map(|to| (to, &b"x"[..]));
    assert_eq!(Sender::default().send(&from, mixed), 100);
    assert_eq!(collect(&to, 100).len(), 100);
}

#[test]
fn input_that_overflows_is_counted() {
    let ((from, _), (to, address)) = (bound("127.0.0.1:0"), bound("127.0.0.1:0"));
    socket2::SockRef::from(&to).set_recv_buffer_size(1).unwrap();
    assert_eq!(to.overflows(), 0);
    Sender::default().send(&from, (1..100).map(|size| (address, &[0; 100][..size])));
    assert!(to.overflows() > 0);
}

#[test]
fn a_datagram_is_dated_by_its_arrival_however_late_it_is_read() {
    let ((from, _), (to, address), mut inbox) =
        (bound("127.0.0.1:0"), bound("127.0.0.1:0"), Inbox::default());
    // The kernel takes a moment to begin stamping.
    std::thread::sleep(Duration::from_millis(200));
    let before = since_boot();
    Sender::default().send(&from, [(address, &b"x"[..])]);
    Waiter::new([to.as_fd()]).wait(Duration::from_secs(5));
    let after = since_boot();
    std::thread::sleep(Duration::from_millis(200));
    to.receive(&mut inbox);
    let (arrived, ..) = inbox.with_arrivals().next().unwrap();
    assert!(before - Duration::from_millis(150) < arrived && arrived <= after);
}

#[test]
fn only_datagrams_that_have_not_expired_are_sent() {
    let ((from, _), (to, address)) = (bound("127.0.0.1:0"), bound("127.0.0.1:0"));
    let (past, future) = (since_boot(), since_boot() + Duration::from_secs(60));
    let datagrams = [(b"a", past), (b"b", future), (b"c", past), (b"d", future)];
    assert_eq!(Sender::default().send_in_time(&from, datagrams.map(|(it, at)| (address, &it[..], at))), 2);
    assert_eq!(collect(&to, 2).into_iter().flat_map(|(_, it)| it).collect::<Vec<_>>(), b"bd");
}

/// All of 127/8 is this host's, and the kernel prefers 127.0.0.1.
#[test]
fn a_wildcard_socket_can_answer_each_peer_from_the_address_that_it_asked() {
    for wildcard in ["0.0.0.0:0", "[::]:0"] {
        let (server, address) = bound(wildcard);
        server.source_switch().unwrap()().unwrap();
        let clients =
            [2, 3].map(|last| (bound("127.0.0.1:0"), SocketAddr::from(([127, 0, 0, last], address.port()))));
        for ((client, _), asked) in &clients {
            Sender::default().send(client, [(*asked, &b"hello"[..])]);
        }
        assert_eq!(collect(&server, 2).len(), 2);
        clients.iter().for_each(|(client, asked)| assert_carries(&server, *asked, client));
    }
}
