//! UDP in batches: one system call moves many datagrams, and nothing is allocated on the way.

mod address;
mod arrival;
mod fragments;
mod inbox;
mod offload;
mod rtp_filter;
mod sender;
mod source;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, OnceLock};

pub(crate) use address::RawAddress;
pub use fragments::allow_fragments;
pub use inbox::Inbox;
use nix::sys::socket::{setsockopt, sockopt};
pub use rtp_filter::RtpSource;
pub use sender::Sender;
use socket2::{Domain, Type};

use self::arrival::Readings;
use self::fragments::Fragments;
use self::offload::WithoutOffload;
use self::rtp_filter::RtpFilter;
use self::source::Sources;

/// Requested size of each socket buffer: 64 ms at 1 Gbit/s, which outlasts a short scheduling delay.
pub const BUFFER_BYTES: usize = 8 << 20;

/// A non-blocking UDP socket. It is not connected, so the kernel reports no ICMP errors on it.
#[derive(Debug)]
pub struct Socket {
    socket: UdpSocket,
    /// Whether the kernel and the card can cut one buffer into datagrams (GSO).
    segments: AtomicBool,
    /// Without a rule, the host's default holds for all datagrams.
    fragments: Option<Fragments>,
    /// When it was last known to be empty.
    emptied: Mutex<Readings>,
    /// There are none until the kernel tells where datagrams were sent to.
    sources: OnceLock<parking_lot::Mutex<Sources>>,
    filter: parking_lot::Mutex<RtpFilter>,
}

impl Socket {
    /// Listens at `address`. `[::]` serves IPv4 as well.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::open(address, false)
    }

    /// Listens at `address` together with other sockets. The kernel gives each its share of the peers, by a hash.
    pub fn bind_shared(address: SocketAddr) -> io::Result<Self> {
        Self::open(address, true)
    }

    fn open(address: SocketAddr, is_shared: bool) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(is_shared)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        let emptied = Mutex::new(Readings::now());
        socket.bind(&address.into())?;
        // A kernel without GRO delivers one datagram at a time, which is only slower.
        setsockopt(&socket, sockopt::UdpGroSegment, &true).ok();
        WithoutOffload::follow();
        let segments = setsockopt(&socket, sockopt::UdpGsoSegment, &0).is_ok().into();
        let (sources, filter) = Default::default();
        Ok(Self { socket: socket.into(), segments, fragments: None, emptied, sources, filter })
    }

    /// A switch by which any thread can make this socket answer each peer from the address to which it sends. That costs
    /// a lookup for each datagram, and only a host with several addresses needs it.
    pub fn source_switch(&self) -> io::Result<impl FnOnce() -> io::Result<()> + Send + use<>> {
        let (socket, is_ipv6) = (self.socket.try_clone()?, self.local_addr()?.is_ipv6());
        Ok(move || match is_ipv6 {
            true => Ok(setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?),
            false => Ok(setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?),
        })
    }

    /// Shrinks the receive buffer to its minimum, for a socket that is never read.
    pub fn send_only(self) -> io::Result<Self> {
        socket2::SockRef::from(&self).set_recv_buffer_size(0)?;
        Ok(self)
    }

    fn set_option(&self, level: libc::c_int, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
        set_option(self.as_fd(), level, name, value)
    }

    /// Lets a wildcard socket receive at floating addresses, and send from them. That needs `CAP_NET_RAW` if they
    /// `are_foreign` to the host.
    pub fn allow_floating(&self, are_foreign: bool) -> io::Result<()> {
        self.set_option(libc::IPPROTO_IP, libc::IP_TRANSPARENT, are_foreign.into())?;
        self.source_switch()?()
    }

    /// The address of this host to which `peer` has last sent, if the socket keeps track of that.
    pub fn asked_by(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.sources.get()?.lock().get(peer)
    }

    /// Answers `peer` from this `source`, until it sends to another.
    pub fn answer_from(&self, peer: SocketAddr, source: IpAddr) {
        self.sources.get_or_init(Default::default).lock().note(peer, source);
    }

    /// Keeps no track of the peers that send to these `addresses`. [`Sender::send_from`] answers them.
    pub fn set_untracked(&self, addresses: Vec<IpAddr>) {
        self.sources.get_or_init(Default::default).lock().untracked = addresses;
    }

    /// Where it listens.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Reads one batch into `inbox`, replacing the last, and returns how many buffers were filled.
    pub fn receive(&self, inbox: &mut Inbox) -> usize {
        let filled =
            inbox.fill(self.as_fd(), &mut self.emptied.lock().expect("no thread panics while it holds this"));
        let mut asked = inbox.asked_addresses().peekable();
        if asked.peek().is_some() {
            let mut sources = self.sources.get_or_init(Default::default).lock();
            asked.for_each(|(peer, own)| sources.note(peer, own));
        }
        filled
    }

    /// How much of [`BUFFER_BYTES`] the kernel granted for receiving (`net.core.rmem_max`).
    pub fn receive_buffer(&self) -> usize {
        // Linux reports double, to cover its own bookkeeping.
        socket2::SockRef::from(self).recv_buffer_size().map_or(0, |bytes| bytes / 2)
    }

    /// How often the kernel has dropped input because this socket was not read in time.
    pub fn overflows(&self) -> u64 {
        self.filter.lock().count(&self.socket).0
    }

    /// Has the kernel drop most RTP from these `sources`, in place of the last. If they are too many, it drops that of some.
    /// A packet is [long](RtpSource::only_long) if it has more bytes than `short`, which must be the same each time.
    pub fn drop_rtp_from(&self, sources: Vec<RtpSource>, short: usize) {
        self.filter.lock().set(&self.socket, sources, short);
    }

    /// How often it has done that.
    pub fn filtered(&self) -> u64 {
        self.filter.lock().count(&self.socket).1
    }
}

pub(crate) fn set_option(
    socket: BorrowedFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (fd, len) = (socket.as_raw_fd(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes, which is the size of `value`.
    crate::checked(unsafe { libc::setsockopt(fd, level, name, (&raw const value).cast(), len) }).map(drop)
}

/// How often the kernel has dropped input because a `socket` was not read in time.
pub fn overflows(socket: &UdpSocket) -> u64 {
    memory_info(socket)[libc::SK_MEMINFO_DROPS as usize].into()
}

fn memory_info(socket: &UdpSocket) -> [u32; libc::SK_MEMINFO_DROPS as usize + 1] {
    let mut table = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (fd, mut len) = (socket.as_raw_fd(), size_of_val(&table) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes, which is the size of `table`.
    unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, table.as_mut_ptr().cast(), &mut len) };
    table
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// The control messages (`cmsg`) of a run that is sent: its segment size for GSO, and its source.
#[derive(Clone, Copy, Default)]
struct Controls {
    words: [u64; 8],
    len: usize,
}

impl Controls {
    fn push<T: Copy>(&mut self, level: libc::c_int, kind: libc::c_int, value: T) {
        // SAFETY: the assertion keeps the message within `words`, and `len` stays a multiple of a header's alignment.
        unsafe {
            let space = libc::CMSG_SPACE(size_of::<T>() as _) as usize;
            assert!(self.len + space <= size_of_val(&self.words));
            let header = self.words.as_mut_ptr().byte_add(self.len).cast::<libc::cmsghdr>();
            ((*header).cmsg_level, (*header).cmsg_type) = (level, kind);
            (*header).cmsg_len = libc::CMSG_LEN(size_of::<T>() as _) as _;
            libc::CMSG_DATA(header).cast::<T>().write_unaligned(value);
            self.len += space;
        }
    }
}

/// Marks the C structures for which all zeros is the usual starting value.
///
/// # Safety
/// Every field must be an integer or a raw pointer.
pub(crate) unsafe trait Plain: Sized {
    fn zeroed() -> Self {
        // SAFETY: zero is a valid integer and a valid raw pointer.
        unsafe { std::mem::zeroed() }
    }
}

// SAFETY: integers and raw pointers only.
unsafe impl Plain for libc::mmsghdr {}
// SAFETY: a raw pointer and an integer.
unsafe impl Plain for libc::iovec {}
