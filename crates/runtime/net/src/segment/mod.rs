//! This host's Ethernet segment, for floating addresses.
//!
//! A floating address is never an address of the host, so the kernel answers no ARP request for it and never picks it as a
//! source. A routing rule gives its UDP to the sockets (`delivery`), and the relay itself says where it is (`discovery`).
//! Probes pass as raw frames, since the kernel would not send to a router what is meant for this host or its neighbour.

mod delivery;
mod discovery;
mod filter;

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use parking_lot::Mutex;
use socket2::{Domain, Type};

pub use self::discovery::Question;
use crate::frame::{self, LONGEST_FRAME};
use crate::host::device::{Device, Mac};
use crate::host::netlink;
use crate::host::routes::NextHop;
use crate::socket::{Plain, set_option};
use crate::{BUFFER_BYTES, checked};

/// From `linux/if_packet.h`.
const PACKET_IGNORE_OUTGOING: libc::c_int = 23;

/// The bits of `CAP_NET_ADMIN` and `CAP_NET_RAW`, from `linux/capability.h`.
const RIGHTS: u64 = 1 << 12 | 1 << 13;

/// The device that has the relay's address.
pub struct Segment {
    socket: socket2::Socket,
    /// As it was last found. Sending and receiving never wait for this lock.
    device: Mutex<Device>,
    /// The relay's address in each family that it has.
    own: Vec<IpAddr>,
    port: u16,
    /// It is never read. It keeps the kernel from refusing the port, and is a member of the addresses' multicast groups.
    sink: UdpSocket,
    /// It sends from the relay's first address, and is the sink of the next port. That is not the probes' port, since a switch may
    /// apply a filter for those within the segment too.
    direct: UdpSocket,
}

/// The MAC addresses of this host and of the routers that have answered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Macs {
    own: Mac,
    routers: BTreeMap<IpAddr, Mac>,
}

impl Macs {
    /// How many routers have answered.
    pub fn routers(&self) -> usize {
        self.routers.len()
    }

    /// That of one of them.
    pub fn router(&self, ip: IpAddr) -> Option<Mac> {
        self.routers.get(&ip).copied()
    }

    /// Whether one of them has this `mac`.
    pub fn has_router(&self, mac: Mac) -> bool {
        self.routers.values().any(|&it| it == mac)
    }
}

/// What a frame has brought.
pub enum Heard<'a> {
    /// The payload of a datagram for the port.
    Datagram(&'a [u8]),
    /// A neighbour asks who has an address.
    Question(Question),
    /// The machine with this MAC address says that an address is its own.
    Owner(IpAddr, Mac),
    /// None of those.
    Nothing,
}

/// Whether this process has the capabilities that a [`Segment`] needs.
pub fn has_rights_for_segment() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bits = status.lines().find_map(|it| u64::from_str_radix(it.strip_prefix("CapEff:")?.trim(), 16).ok());
    bits.is_some_and(|bits| bits & RIGHTS == RIGHTS)
}

impl Segment {
    /// Opens the device that has the first of the relay's `own` addresses, for datagrams at this `port`.
    pub fn open(own: Vec<IpAddr>, port: u16) -> io::Result<Self> {
        let device = Device::with_address(own[0])?;
        let wildcard: IpAddr = match own.iter().any(IpAddr::is_ipv6) {
            true => Ipv6Addr::UNSPECIFIED.into(),
            false => Ipv4Addr::UNSPECIFIED.into(),
        };
        let sink = UdpSocket::bind((wildcard, port))?;
        socket2::SockRef::from(&sink).attach_filter(&filter::nothing())?;
        // It has no protocol until it is bound, so that no frame slips in before the filter.
        let socket = socket2::Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        socket.attach_filter(&filter::for_port(port, &own))?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        set_option(socket.as_fd(), libc::SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)?;
        bind(&socket, &device)?;
        let direct = UdpSocket::bind((own[0], port + 1)).or_else(|_| UdpSocket::bind((own[0], 0)))?;
        socket2::SockRef::from(&direct).attach_filter(&filter::nothing())?;
        direct.set_nonblocking(true)?;
        Ok(Self { socket, device: device.into(), own, port, sink, direct })
    }

    /// Moves to the device that has the relay's address now. `ifdown` deletes a VLAN, a bond or a bridge, and `ifup` makes another.
    pub fn follow_device(&self) -> io::Result<()> {
        let device = Device::with_address(self.own[0])?;
        bind(&self.socket, &device)?;
        let former = std::mem::replace(&mut *self.device.lock(), device.clone());
        if former.name() == device.name() { Ok(()) } else { delivery::set(former.name(), &[], &[]) }
    }

    fn device(&self) -> Device {
        self.device.lock().clone()
    }

    /// Whether the relay's address has a default route by this device, in each of its families.
    pub fn default_routes(&self) -> io::Result<Vec<bool>> {
        self.own.iter().map(|&own| netlink::has_default_route(self.device().index, own)).collect()
    }

    /// The gateways of the default routes by this device, in the relay's families.
    pub fn gateways(&self) -> io::Result<Vec<IpAddr>> {
        let mut all = netlink::default_gateways(self.device().index)?;
        all.retain(|&it| self.source_for(it).is_some());
        Ok(all)
    }

    /// Brings the `macs` of these `routers` up to date. The kernel is asked to find those that it lacks, and until then they
    /// stay as they were: it forgets them all when a cable is pulled.
    pub fn resolve(&self, routers: &[IpAddr], macs: &mut Macs) -> io::Result<()> {
        let device = self.device();
        macs.own = device.mac()?;
        for &router in routers {
            macs.routers.extend(netlink::neighbour(device.index, router)?.map(|mac| (router, mac)));
        }
        Ok(())
    }

    /// Takes datagrams only from these `siblings` and from this host, since no firewall of the host protects the port.
    pub fn listen_to(&self, siblings: impl IntoIterator<Item = IpAddr>) -> io::Result<()> {
        let sources = Vec::from_iter(siblings.into_iter().chain(self.own.iter().copied()));
        self.socket.attach_filter(&filter::for_port(self.port, &sources))
    }

    /// Has the kernel give sockets the UDP that comes for these `addresses` and no others, and what this host itself sends
    /// to those that are `held`. It mends whatever another program has removed.
    pub fn deliver(&self, addresses: &[IpAddr], held: &[IpAddr]) -> io::Result<()> {
        let device = self.device();
        for address in addresses {
            if let IpAddr::V6(ip) = *address {
                // It fails if the socket is a member already.
                self.sink.join_multicast_v6(&discovery::solicited_node(ip), device.index).ok();
            }
        }
        // A rule that can't be copied may not be needed, so it is no reason to give the addresses up.
        for error in self.own.iter().filter_map(|&own| delivery::copy_rules(own, addresses).err()) {
            tracing::debug!(%error, "cannot copy the host's routing rules");
        }
        delivery::set(device.name(), addresses, held)
    }

    /// Sends a datagram `to` the port at that address, by this `router`. It is dropped if that has not been resolved.
    pub fn send(&self, macs: &Macs, router: IpAddr, to: IpAddr, payload: &[u8]) {
        macs.router(router)
            .into_iter()
            .for_each(|mac| self.send_by(macs, mac, (to, self.port).into(), payload));
    }

    /// Sends a datagram to the neighbour with this `mac`, whatever its destination.
    pub fn send_by(&self, macs: &Macs, mac: Mac, to: SocketAddr, payload: &[u8]) {
        let Some(source) = self.source_for(to.ip()) else { return };
        let (hop, mut bytes) = (NextHop { mac, own_mac: macs.own, source }, [0; LONGEST_FRAME]);
        let length = frame::write(&mut bytes, &hop, self.port, to, payload);
        self.write(&bytes[..length]);
    }

    /// Sends a datagram to the next port at a sibling's address, by the host's own routes.
    pub fn send_directly(&self, to: IpAddr, payload: &[u8]) {
        self.direct.send_to(payload, (to, self.port + 1)).ok();
    }

    /// The MAC address of a neighbour. If the kernel does not know it, it is told to find out.
    pub fn neighbour(&self, ip: IpAddr) -> Option<Mac> {
        netlink::neighbour(self.device().index, ip).ok()?
    }

    /// A socket that gets only what comes to a `local` address from the port at a `sibling`. It shares its port with the server that
    /// listens there, so it shows whether the host's firewall lets that server's clients through.
    pub fn intercept(&self, local: SocketAddr, sibling: IpAddr) -> io::Result<UdpSocket> {
        let socket = socket2::Socket::new(Domain::for_address(local), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        set_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_TRANSPARENT, 1)?;
        socket.bind(&local.into())?;
        socket.connect(&SocketAddr::new(sibling, self.port).into()).map(|()| socket.into())
    }

    /// Tells the whole segment that an `address` is now at this host.
    pub fn announce(&self, macs: &Macs, address: IpAddr) {
        self.write(&discovery::announcement(macs.own, address));
        let routers =
            macs.routers.iter().filter_map(|(&ip, &mac)| discovery::greeting((macs.own, address), (mac, ip)));
        routers.for_each(|it| self.write(&it));
    }

    /// Asks whether a machine other than a relay has an `address`.
    pub fn inquire(&self, macs: &Macs, address: IpAddr) {
        self.source_for(address).inspect(|&own| self.write(&discovery::inquiry(macs.own, own, address)));
    }

    /// Tells one who has asked that the address is at this host.
    pub fn answer(&self, macs: &Macs, question: &Question) {
        self.write(&question.answer(macs.own));
    }

    /// Reads one frame into the `buffer`, if any is waiting.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<Heard<'a>> {
        let length = (&self.socket).read(buffer).ok()?;
        let bytes = &buffer[..length];
        Some(match Question::parse(bytes) {
            Some(question) => Heard::Question(question),
            None if frame::is_udp(bytes) => {
                frame::parse(bytes, 0).map_or(Heard::Nothing, |(_, payload)| Heard::Datagram(&bytes[payload]))
            }
            None => discovery::owner(bytes).map_or(Heard::Nothing, |(ip, mac)| Heard::Owner(ip, mac)),
        })
    }

    fn source_for(&self, to: IpAddr) -> Option<IpAddr> {
        self.own.iter().copied().find(|own| own.is_ipv4() == to.is_ipv4())
    }

    /// A frame that the device has no room for is lost, like any other.
    fn write(&self, frame: &[u8]) {
        self.socket.send(frame).ok();
    }
}

/// Binds a packet `socket` for all protocols. One for a single protocol would come after the IP stack, which would then have to
/// clone every packet. It does nothing if the socket is bound to this `device` already.
fn bind(socket: &socket2::Socket, device: &Device) -> io::Result<()> {
    let mut place = libc::sockaddr_ll::zeroed();
    (place.sll_family, place.sll_protocol) = (libc::AF_PACKET as _, (libc::ETH_P_ALL as u16).to_be());
    place.sll_ifindex = device.index as _;
    // SAFETY: the kernel reads `place`, whose size is given.
    checked(unsafe { libc::bind(socket.as_raw_fd(), (&raw const place).cast(), size_of_val(&place) as _) })
        .map(drop)
}

impl AsFd for Segment {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

// SAFETY: integers only.
unsafe impl Plain for libc::sockaddr_ll {}
