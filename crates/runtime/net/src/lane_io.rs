//! The one interface through which a lane receives and sends, on sockets or on AF_XDP.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use crate::{DeviceError, Inbox, Sender, Socket, xdp};

/// A datagram that was received: the earliest that it can have reached the host, counted from boot; its sender; and
/// its bytes.
pub type Incoming<'a> = (Duration, SocketAddr, &'a mut [u8]);

/// A datagram to send.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    /// The port that it leaves from: 0 is the lane's own, and the spare ones follow. The lane's own stands in for any
    /// that is missing.
    pub source: u8,
    /// Its receiver.
    pub to: SocketAddr,
    /// Its bytes.
    pub bytes: &'a [u8],
    /// It must not leave after this time, counted from boot, however long the thread is paused.
    /// Such a datagram is a stock client's, whose size no relay chose. So it may also be fragmented. It leaves
    /// from the lane's own port.
    pub expires: Option<Duration>,
}

/// About as many datagrams as a busy lane sends in a turn.
const USUAL_TURN: usize = 256;

/// What became of a batch of output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    /// Datagrams that had expired, or for which there was no room. Waiting for room would delay all the others.
    pub refused: usize,
    /// Datagrams that were given to AF_XDP.
    pub by_xdp: usize,
}

/// A lane's input and output.
///
/// With AF_XDP the socket remains, for all that is unusual: other devices, fragments, and next hops that are not
/// resolved yet.
pub struct LaneIo {
    socket: Socket,
    /// They only send, so all lanes share them.
    spares: Arc<[Socket]>,
    xdp: Option<xdp::Lane>,
    /// AF_XDP knows only the host's own addresses, so the peers of these are served by the socket.
    floating: Vec<IpAddr>,
}

/// One batch of input.
pub struct Received<'a> {
    frames: Option<&'a mut xdp::Input>,
    inbox: &'a mut Inbox,
}

impl Received<'_> {
    /// Whether more may be waiting.
    pub fn is_full(&self) -> bool {
        self.inbox.is_full() || self.frames.as_ref().is_some_and(|frames| frames.is_full())
    }

    /// How many of the datagrams came by AF_XDP.
    pub fn by_xdp(&self) -> usize {
        self.frames.as_ref().map_or(0, |frames| frames.len())
    }

    /// The datagrams. Empty ones are left out.
    pub fn datagrams(&mut self) -> impl Iterator<Item = Incoming<'_>> {
        self.inbox.with_arrivals().chain(self.frames.iter_mut().flat_map(|frames| frames.datagrams()))
    }
}

impl LaneIo {
    /// One for each of the `sockets`, whose ports must be consecutive. With a `device` they use AF_XDP on it.
    pub fn open(
        sockets: Vec<Socket>,
        spares: Vec<Socket>,
        device: Option<&str>,
    ) -> Result<Vec<Self>, DeviceError> {
        let xdp = device.map(|name| xdp::open(name, &sockets, &spares)).transpose()?;
        let (mut xdp, spares) = (xdp.into_iter().flatten(), Arc::<[_]>::from(spares));
        Ok(sockets
            .into_iter()
            .map(|socket| Self { socket, spares: spares.clone(), xdp: xdp.next(), floating: Vec::new() })
            .collect())
    }

    /// Files that are readable while there is input, for a [`Waiter`](crate::Waiter).
    pub fn sources(&self) -> std::io::Result<Vec<OwnedFd>> {
        let rings = self.xdp.iter().flat_map(|xdp| xdp.input.sources());
        rings.chain([self.socket.as_fd()]).map(|source| source.try_clone_to_owned()).collect()
    }

    /// The lane's own socket.
    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// Sets the floating addresses at which it serves.
    pub fn set_floating(&mut self, addresses: Vec<IpAddr>) {
        self.floating = addresses;
    }

    /// The size of the smaller of its socket's two buffers, as Linux counts their contents. AF_XDP's rings hold at least
    /// 1,024 frames.
    pub fn buffer_bytes(&self) -> usize {
        let socket = socket2::SockRef::from(&self.socket);
        socket.recv_buffer_size().unwrap_or(0).min(socket.send_buffer_size().unwrap_or(0))
    }

    /// Reads one batch.
    pub fn receive<'a>(&'a mut self, inbox: &'a mut Inbox) -> Received<'a> {
        self.socket.receive(inbox);
        Received { frames: self.xdp.as_mut().map(|xdp| xdp.input.receive()), inbox }
    }

    /// How many datagrams the kernel has dropped because they were not read in time. It takes system calls.
    pub fn overflows(&self) -> u64 {
        self.socket.overflows() + self.xdp.as_ref().map_or(0, |xdp| xdp.input.overflows())
    }

    /// Sends the `datagrams`. Those to one peer keep their order, if they leave from one port and all or none expire.
    pub fn send<'a>(&mut self, sender: &mut Sender, datagrams: impl Iterator<Item = Outgoing<'a>>) -> Sent {
        let ports = self.spares.len() as u8;
        let is_spare = |it: Outgoing| it.source <= ports && it.expires.is_none();
        let known = |it: Outgoing<'a>| Outgoing { source: if is_spare(it) { it.source } else { 0 }, ..it };
        let Some(xdp) = &mut self.xdp else {
            return Sent { refused: self.send_by_sockets(sender, datagrams.map(known)), by_xdp: 0 };
        };
        let (mut unrouted, mut floating) = (Vec::new(), Vec::new());
        let is_direct = |datagram: &Outgoing<'a>| {
            let floats = !self.floating.is_empty()
                && self.socket.asked_by(datagram.to).is_some_and(|it| self.floating.contains(&it));
            floating.extend(floats.then_some(*datagram));
            !floats
        };
        let sent =
            xdp.output.send(datagrams.map(known).filter(is_direct), |datagram| unrouted.push(datagram));
        unrouted.append(&mut floating);
        Sent { refused: sent.refused + self.send_by_sockets(sender, unrouted.into_iter()), ..sent }
    }

    /// Whether the device was too busy to take all the output. Call [`Self::send`] again soon, even with nothing new.
    pub fn has_unsent(&self) -> bool {
        self.xdp.as_ref().is_some_and(|xdp| xdp.output.is_blocked())
    }

    fn send_by_sockets<'a>(
        &self,
        sender: &mut Sender,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
    ) -> usize {
        let (mut expiring, mut by_spares) = (Vec::with_capacity(USUAL_TURN), Vec::new());
        let lasting = datagrams.filter_map(|it| {
            match it {
                Outgoing { source: 0, to, bytes, expires: None } => return Some((to, bytes)),
                Outgoing { source: 0, to, bytes, expires: Some(at) } => expiring.push((to, bytes, at)),
                _ => by_spares.push(it),
            }
            None
        });
        let mut refused = sender.send(&self.socket, lasting);
        by_spares.sort_by_key(|it| it.source);
        for group in by_spares.chunk_by(|one, next| one.source == next.source) {
            let socket = &self.spares[usize::from(group[0].source) - 1];
            refused += sender.send(socket, group.iter().map(|it| (it.to, it.bytes)));
        }
        refused + sender.send_in_time(&self.socket, expiring)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::UdpSocket;

    use super::*;

    /// How many distinct source ports a peer sees, if a datagram is sent from each of eight.
    fn ports_seen(spares: usize) -> usize {
        let bind = |_| Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let mut io = LaneIo::open(vec![bind(0)], (0..spares).map(bind).collect(), None).unwrap().remove(0);
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let hello =
            |source| Outgoing { source, to: peer.local_addr().unwrap(), bytes: b"hello", expires: None };
        assert_eq!(io.send(&mut Sender::default(), (0..8).map(hello)), Sent::default());
        (0..8).map(|_| peer.recv_from(&mut [0; 8]).unwrap().1).collect::<BTreeSet<_>>().len()
    }

    /// A router answers it with Packet Too Big (RFC 4443, section 3.2). It needs the right to make a network namespace.
    #[test]
    fn on_ipv6_a_stock_clients_packet_is_fragmented_once_a_router_has_refused_it() {
        use socket2::{Domain, Protocol, Type};
        if nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).is_err() {
            return skip::for_lack_of("a network namespace");
        }
        assert!(
            std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success()
        );
        let loopback: SocketAddr = "[::1]:0".parse().unwrap();
        let socket = Socket::bind(loopback).and_then(Socket::forbid_fragments).unwrap();
        let peer = UdpSocket::bind(loopback).unwrap();
        let (from, to) = (socket.local_addr().unwrap(), peer.local_addr().unwrap());
        let mut io = LaneIo::open(vec![socket], Vec::new(), None).unwrap().remove(0);
        let ip = std::net::Ipv6Addr::LOCALHOST.octets();
        let udp = [from.port(), to.port(), 1_408, 0].map(u16::to_be_bytes);
        let too_big =
            [&[2, 0, 0, 0, 0, 0, 5, 0][..], &[0x60, 0, 0, 0, 5, 128, 17, 64], &ip, &ip, udp.as_flattened()];
        let router = socket2::Socket::new(Domain::IPV6, Type::RAW, Some(Protocol::ICMPV6)).unwrap();
        let fragmented = [(); 2].map(|()| {
            let expires = Some(crate::since_boot() + Duration::from_secs(60));
            let long = Outgoing { source: 0, to, bytes: &[7; 1_400], expires };
            assert_eq!(io.send(&mut Sender::default(), [long; 3].into_iter()).refused, 0);
            let counters = std::fs::read_to_string("/proc/thread-self/net/snmp6").unwrap();
            router.send_to(&too_big.concat(), &loopback.into()).unwrap();
            std::thread::sleep(Duration::from_millis(200));
            counters.lines().find_map(|it| it.strip_prefix("Ip6FragOKs")).unwrap().trim().to_owned()
        });
        assert_eq!(fragmented, ["0", "3"]);
    }

    /// It needs the right to make a network namespace.
    #[test]
    fn a_stock_clients_packet_is_fragmented_and_a_trunks_is_not() {
        if nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).is_err() {
            return skip::for_lack_of("a network namespace");
        }
        let narrow = std::process::Command::new("ip").args("link set lo up mtu 1420".split(' ')).status();
        assert!(narrow.unwrap().success());
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let socket = Socket::bind(address.parse().unwrap()).and_then(Socket::forbid_fragments).unwrap();
            let mut io = LaneIo::open(vec![socket], Vec::new(), None).unwrap().remove(0);
            let peer = UdpSocket::bind(address).unwrap();
            peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            let refused = [Some(crate::since_boot() + Duration::from_secs(60)), None].map(|expires| {
                let long =
                    Outgoing { source: 0, to: peer.local_addr().unwrap(), bytes: &[7; 1_400], expires };
                io.send(&mut Sender::default(), [long; 3].into_iter()).refused
            });
            assert_eq!(refused, [0, 3]);
            assert_eq!([(); 3].map(|()| peer.recv(&mut [0; 2_000]).unwrap()), [1_400; 3]);
        }
    }

    #[test]
    fn each_spare_is_a_port_of_its_own_and_the_listening_one_stands_in_for_any_that_is_missing() {
        assert_eq!([7, 2, 0].map(ports_seen), [8, 3, 1]);
    }
}
