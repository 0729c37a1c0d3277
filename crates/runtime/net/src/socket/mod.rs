//! UDP in batches: one system call moves many datagrams, and nothing is allocated on the way.

mod address;
mod arrival;
mod inbox;
mod sender;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;

pub use inbox::Inbox;
use nix::sys::socket::{setsockopt, sockopt};
pub use sender::Sender;
use socket2::{Domain, Type};

use self::arrival::Readings;

/// Requested size of each socket buffer: 64 ms at 1 Gbit/s, which outlasts a short scheduling delay.
pub const BUFFER_BYTES: usize = 8 << 20;

/// A non-blocking UDP socket. It is not connected, so the kernel reports no ICMP errors on it.
#[derive(Debug)]
pub struct Socket {
    socket: UdpSocket,
    /// Whether the kernel and the card can cut one buffer into datagrams (GSO).
    segments: AtomicBool,
    /// When it was last known to be empty.
    emptied: Mutex<Readings>,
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
        let segments = setsockopt(&socket, sockopt::UdpGsoSegment, &0).is_ok().into();
        Ok(Self { socket: socket.into(), segments, emptied })
    }

    /// Sets "don't fragment", for a sender that discovers the path MTU itself. The kernel then also ignores ICMP's
    /// reports of the MTU, which anyone can forge.
    pub fn forbid_fragments(self) -> io::Result<Self> {
        // An IPv6 socket serves IPv4 too, and has an option for each.
        if self.local_addr()?.is_ipv6() {
            self.set_option(libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE)?;
        }
        self.set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
        Ok(self)
    }

    /// Shrinks the receive buffer to its minimum, for a socket that is never read.
    pub fn send_only(self) -> io::Result<Self> {
        socket2::SockRef::from(&self).set_recv_buffer_size(0)?;
        Ok(self)
    }

    fn set_option(&self, level: libc::c_int, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
        let (fd, len) = (self.socket.as_raw_fd(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the kernel reads `len` bytes, which is the size of `value`.
        let result = unsafe { libc::setsockopt(fd, level, name, (&raw const value).cast(), len) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Where it listens.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Reads one batch into `inbox`, replacing the last, and returns how many buffers were filled.
    pub fn receive(&self, inbox: &mut Inbox) -> usize {
        inbox.fill(self.as_fd(), &mut self.emptied.lock().expect("no thread panics while it holds this"))
    }

    /// How much of [`BUFFER_BYTES`] the kernel granted for receiving (`net.core.rmem_max`).
    pub fn receive_buffer(&self) -> usize {
        // Linux reports double, to cover its own bookkeeping.
        socket2::SockRef::from(self).recv_buffer_size().map_or(0, |bytes| bytes / 2)
    }

    /// How often the kernel has dropped input because this socket was not read in time.
    pub fn overflows(&self) -> u64 {
        let mut table = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let (fd, mut len) = (self.socket.as_raw_fd(), size_of_val(&table) as libc::socklen_t);
        // SAFETY: the kernel writes at most `len` bytes, which is the size of `table`.
        unsafe {
            libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, table.as_mut_ptr().cast(), &mut len)
        };
        table[libc::SK_MEMINFO_DROPS as usize].into()
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// A control message (`cmsg`) that holds the segment size for GSO.
#[derive(Clone, Copy)]
#[repr(C)]
struct Control<T> {
    header: libc::cmsghdr,
    size: T,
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
// SAFETY: integers only.
unsafe impl Plain for Control<u16> {}
