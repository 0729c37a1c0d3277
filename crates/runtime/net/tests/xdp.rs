//! Lanes on AF_XDP, over a veth to another namespace whose ordinary sockets check what they send.
//!
//! Loading a BPF program needs root. Without it each test only checks that the error says what rights are missing.

use std::fs::File;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use meshline_net::{DeviceError, Inbox, LaneIo, Outgoing, Sender, Sent, Socket, Waiter, since_boot};
use nix::sched::{CloneFlags, setns, unshare};

const PATIENCE: Duration = Duration::from_secs(20);

/// For each family: the lanes' address, a neighbour's, and one beyond that neighbour.
const FAMILIES: [[&str; 3]; 2] =
    [["198.18.0.1", "198.18.0.2", "198.19.0.1"], ["[2001:db8::1]", "[2001:db8::2]", "[2001:db8:1::1]"]];

struct World {
    lanes: Vec<LaneIo>,
    far: File,
}

fn shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

fn at(ip: &str, port: u16) -> SocketAddr {
    format!("{ip}:{port}").parse().unwrap()
}

fn open(device: &str, lanes: u16) -> Result<Vec<LaneIo>, DeviceError> {
    let bind = |port| Socket::bind(at("[::]", port)).and_then(Socket::forbid_fragments).unwrap();
    LaneIo::open((7_400..7_400 + lanes).map(bind).collect(), vec![bind(7_500)], Some(device))
}

fn until(what: &str, mut is_so: impl FnMut() -> bool) {
    let limit = since_boot() + PATIENCE;
    while !is_so() {
        assert!(since_boot() < limit, "{what}");
        sleep(Duration::from_millis(10));
    }
}

impl World {
    /// Moves this thread to a new namespace, with so many `lanes` on a device of so many `queues`.
    /// `None` if the test is skipped.
    fn new(lanes: u16, queues: usize) -> Option<Self> {
        let world = Self::if_allowed(lanes, queues);
        if world.is_none() {
            skip::for_lack_of("root, for AF_XDP");
        }
        world
    }

    fn if_allowed(lanes: u16, queues: usize) -> Option<Self> {
        let new_namespace = || {
            unshare(CloneFlags::CLONE_NEWNET).ok().and_then(|()| File::open("/proc/thread-self/ns/net").ok())
        };
        let (far, _) = new_namespace().zip(new_namespace())?;
        let queues = format!("numtxqueues {queues} numrxqueues {queues}");
        shell(&format!(
            "echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
             ip link add near {queues} type veth peer name far {queues} netns /proc/{}/fd/{}
             ip address add 198.18.0.1/24 dev near; ip address add 2001:db8::1/64 dev near
             ip link set near up; ip link set lo up
             ip route add default via 198.18.0.2; ip route add default via 2001:db8::2",
            std::process::id(),
            far.as_raw_fd()
        ));
        let mut world = Self { lanes: Vec::new(), far };
        world.afar(|| {
            shell(
                "echo 0 >/proc/sys/net/ipv6/conf/far/accept_dad
                 ip address add 198.18.0.2/24 dev far; ip address add 2001:db8::2/64 dev far
                 ip address add 198.19.0.1 dev lo; ip address add 2001:db8:1::1 dev lo nodad
                 ip link set far up; ip link set lo up",
            )
        });
        let lacks_rights =
            |error: &DeviceError| assert!(error.remedy().contains("CAP_BPF") && !is_root(), "{error}");
        world.lanes = open("near", lanes).inspect_err(lacks_rights).ok()?;
        for [near, neighbour, _] in FAMILIES {
            let peer = world.peer(neighbour);
            world.await_xdp(&peer);
            peer.send_to(b"hello", at(near, 7_400)).unwrap();
            world.receive(0, 1);
        }
        Some(world)
    }

    fn afar<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let far = &self.far;
        let enter = || setns(far, CloneFlags::CLONE_NEWNET).map(|()| work()).unwrap();
        std::thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    fn peer(&self, ip: &str) -> UdpSocket {
        until("the address came up", || self.afar(|| UdpSocket::bind(at(ip, 0)).is_ok()));
        let socket = self.afar(|| UdpSocket::bind(at(ip, 0)).unwrap());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    }

    fn send(&mut self, lane: usize, source: u8, to: &UdpSocket, bytes: &[u8]) -> Sent {
        let datagram = Outgoing { source, to: to.local_addr().unwrap(), bytes, expires: None };
        self.lanes[lane].send(&mut Sender::default(), [datagram].into_iter())
    }

    /// Sends until the kernel has resolved the next hop, and the lanes know of it.
    fn await_xdp(&mut self, to: &UdpSocket) {
        (0..self.lanes.len())
            .for_each(|lane| until("output used AF_XDP", || self.send(lane, 0, to, b"?").by_xdp == 1));
    }

    /// Waits for `count` datagrams. Returns all that have come, and how many did so by AF_XDP.
    fn receive(&mut self, lane: usize, count: usize) -> (Vec<(Duration, SocketAddr, Vec<u8>)>, usize) {
        let (io, limit) = (&mut self.lanes[lane], since_boot() + PATIENCE);
        let (sources, mut inbox, mut all, mut by_xdp) =
            (io.sources().unwrap(), Inbox::default(), Vec::new(), 0);
        loop {
            let mut batch = io.receive(&mut inbox);
            by_xdp += batch.by_xdp();
            all.extend(batch.datagrams().map(|(arrived, from, bytes)| (arrived, from, bytes.to_vec())));
            if !batch.is_full() {
                if all.len() >= count {
                    return (all, by_xdp);
                }
                Waiter::new(sources.iter().map(AsFd::as_fd)).wait(PATIENCE);
                assert!(since_boot() < limit, "{} of {count} came", all.len());
            }
        }
    }
}

/// Whether this is the host's root, and not that of a user namespace.
fn is_root() -> bool {
    // SAFETY: the call has no arguments.
    let user = unsafe { libc::geteuid() };
    user == 0 && std::fs::read_to_string("/proc/self/uid_map").unwrap().contains("4294967295")
}

fn next(socket: &UdpSocket) -> (SocketAddr, Vec<u8>) {
    let mut bytes = [0; 2_000];
    socket.recv_from(&mut bytes).map(|(length, from)| (from, bytes[..length].to_vec())).unwrap()
}

#[test]
fn every_lane_talks_with_every_peer_whichever_queue_its_frames_come_on() {
    for (lanes, queues) in [(3, 4), (3, 1)] {
        let Some(mut world) = World::new(lanes, queues) else { return };
        for (round, [near, neighbour, remote]) in (0..48).zip(FAMILIES.into_iter().cycle()) {
            let (peer, lane) = (world.peer(if round % 4 < 2 { neighbour } else { remote }), round % 3);
            let bytes: Vec<_> = (0..1 + round * 29).map(|at| (at * round + 200) as u8).collect();
            peer.send_to(&bytes, at(near, 7_400 + lane as u16)).unwrap();
            let (came, by_xdp) = world.receive(lane, 1);
            assert_eq!((came[0].1, &came[0].2, by_xdp), (peer.local_addr().unwrap(), &bytes, 1));

            // The peer's kernel drops a frame whose MAC address or checksums are wrong.
            for (source, port) in [(0, 7_400 + lane as u16), (1, 7_500)] {
                assert_eq!(world.send(lane, source, &peer, &bytes), Sent { refused: 0, by_xdp: 1 });
                assert_eq!(next(&peer), (at(near, port), bytes.clone()));
            }
        }
    }
}

#[test]
fn fragments_and_other_traffic_go_through_the_kernel() {
    let Some(mut world) = World::new(1, 1) else { return };
    for [near, neighbour, _] in FAMILIES {
        let peer = world.peer(neighbour);
        peer.send_to(&[7; 4_000], at(near, 7_400)).unwrap();
        let (came, by_xdp) = world.receive(0, 1);
        assert_eq!((&came[0].2[..], by_xdp), (&[7; 4_000][..], 0));
        assert_eq!(world.send(0, 0, &peer, &[7; 1_480]), Sent { refused: 1, by_xdp: 0 });

        for port in [7_399, 7_401] {
            let other = UdpSocket::bind(at(near, port)).unwrap();
            other.set_read_timeout(Some(PATIENCE)).unwrap();
            peer.send_to(b"another program's", at(near, port)).unwrap();
            assert_eq!(next(&other).1, b"another program's");
            assert_eq!(world.send(0, 0, &other, b"on this host"), Sent::default());
            assert_eq!(next(&other).1, b"on this host");
        }
    }

    // A frame for the lane's port at another host's address is not the lane's, until this host is given that address.
    let peer = world.peer("198.18.0.2");
    world.afar(|| shell("ip route add 198.18.9.9 via 198.18.0.1"));
    for to in ["198.18.9.9", "198.18.0.1"] {
        peer.send_to(to.as_bytes(), at(to, 7_400)).unwrap();
    }
    assert_eq!(world.receive(0, 1).0[0].2, b"198.18.0.1");
    shell("ip address add 198.18.9.9 dev near");
    until("the new address used AF_XDP", || {
        peer.send_to(b"hello", at("198.18.9.9", 7_400)).unwrap();
        world.receive(0, 1).1 == 1
    });
}

#[test]
fn output_follows_the_routes_and_a_gateway_that_changes_its_mac_address_silently() {
    let Some(mut world) = World::new(1, 1) else { return };
    let remote = world.peer("198.19.0.1");
    shell("ip route add prohibit 198.19.0.0/16");
    until("the route was obeyed", || world.send(0, 0, &remote, b"?") == Sent { refused: 1, by_xdp: 0 });
    shell("ip route del prohibit 198.19.0.0/16");
    world.await_xdp(&remote);

    // Otherwise the gateway's own ARP requests would give its address away.
    world.afar(|| shell("ip neighbour change 198.18.0.1 dev far nud permanent"));
    shell(
        "cd /proc/sys/net/ipv4/neigh/near; echo 1 >delay_first_probe_time; echo 100 >retrans_time_ms
         ip neighbour replace 198.18.0.2 dev near lladdr 02:00:00:00:00:99 nud stale",
    );
    let remote = world.peer("198.19.0.1");
    remote.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    sleep(Duration::from_millis(300));
    until("the gateway was found again", || {
        world.send(0, 0, &remote, b"?").by_xdp == 1 && remote.recv(&mut [0]).is_ok()
    });
}

#[test]
fn a_lane_that_stops_reading_knows_how_long_and_how_much_it_lost_and_costs_the_others_nothing() {
    let Some(mut world) = World::new(2, 16) else { return };
    let (peer, before, sent) = (world.peer("198.18.0.2"), since_boot(), 4_000);
    for number in 0..sent {
        peer.send_to(&u32::to_be_bytes(number), at("198.18.0.1", 7_400)).unwrap();
        if number % 20 == 19 {
            peer.send_to(b"hello", at("198.18.0.1", 7_401)).unwrap();
            assert_eq!(world.receive(1, 1).1, 1);
        }
    }
    let kept = 1_024;
    until("the overflow was counted", || world.lanes[0].overflows() == u64::from(sent - kept));
    let after = since_boot();
    sleep(Duration::from_millis(200));

    let (came, _) = world.receive(0, kept as usize);
    assert!(came.iter().map(|it| it.2.clone()).eq((0..kept).map(|number| number.to_be_bytes().to_vec())));
    assert!(came.iter().all(|(arrived, ..)| (before..=after).contains(arrived)));
    assert_eq!(world.lanes[1].overflows(), 0);
}

#[test]
fn arrivals_are_dated_by_the_lanes_own_clock() {
    let Some(mut world) = World::new(1, 1) else { return };
    let (peer, before) = (world.peer("198.18.0.2"), since_boot());
    peer.send_to(b"hello", at("198.18.0.1", 7_400)).unwrap();
    let (came, by_xdp) = world.receive(0, 1);
    assert!(by_xdp == 1 && (before..=since_boot()).contains(&came[0].0), "sent at {before:?}: {came:?}");
}

/// Only a new process can enter one, so the test above is run again.
#[test]
fn arrivals_are_dated_rightly_in_a_time_namespace() {
    if !is_root() || !Command::new("unshare").args(["--time", "true"]).status().is_ok_and(|it| it.success()) {
        return skip::for_lack_of("root, and time namespaces");
    }
    let (tests, name) = (std::env::current_exe().unwrap(), "arrivals_are_dated_by_the_lanes_own_clock");
    for seconds in [100, -5] {
        let mut command = Command::new("unshare");
        command.args(["--time", "--fork", &format!("--boottime={seconds}")]);
        let output = command.arg(&tests).args(["--exact", name]).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}

#[test]
fn frames_are_used_again_without_end() {
    let Some(mut world) = World::new(2, 1) else { return };
    let peer = world.peer("198.18.0.2");
    for round in 0..800_usize {
        let (lane, bytes) = (round % 2, round.to_be_bytes());
        (0..50).for_each(|_| drop(peer.send_to(&bytes, at("198.18.0.1", 7_400 + lane as u16))));
        for (.., came) in world.receive(lane, 50).0 {
            assert_eq!(world.send(lane, 0, &peer, &came), Sent { refused: 0, by_xdp: 1 });
            assert_eq!(next(&peer).1, bytes);
        }
    }
}

#[test]
fn a_datagram_that_expires_while_its_lane_is_paused_does_not_leave() {
    let Some(mut world) = World::new(1, 1) else { return };
    let (peer, life) = (world.peer("198.18.0.2"), Duration::from_millis(300));
    let (to, now) = (peer.local_addr().unwrap(), since_boot());
    let all = [(b"a", Some(now)), (b"b", Some(now + life)), (b"c", Some(now + PATIENCE)), (b"d", None)];
    let all = all.map(|(bytes, expires)| Outgoing { source: 0, to, bytes, expires });
    // The pause comes when the others are in the ring already.
    let paused =
        all.into_iter().inspect(|it| sleep(if it.bytes == b"d" { life * 2 } else { Duration::ZERO }));
    assert_eq!(world.lanes[0].send(&mut Sender::default(), paused).refused, 2);
    assert_eq!([next(&peer).1, next(&peer).1].concat(), b"cd");
}

#[test]
fn a_device_serves_one_relay_at_a_time_and_an_error_says_what_to_do() {
    let Some(mut world) = World::new(1, 2) else { return };
    let remedy = |device| {
        let socket = Socket::bind(at("0.0.0.0", 0)).unwrap();
        LaneIo::open(vec![socket], Vec::new(), Some(device)).err().unwrap().remedy()
    };
    assert!(remedy("near").contains("stop the other program"));
    assert!(["lo", "eth9", ""].iter().all(|name| remedy(name).contains("name an Ethernet device")));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: the call takes only numbers. Made directly, it changes the user of this thread alone.
            unsafe { libc::syscall(libc::SYS_setresuid, 65_534, 65_534, 65_534) };
            assert!(remedy("near").contains("CAP_BPF"));
        });
    });

    world.lanes.clear();
    world.lanes = open("near", 1).unwrap();
    world.await_xdp(&world.peer("198.18.0.2"));
}
