//! One message of `recvmmsg` or `sendmmsg`, and its ancillary data (cmsg(3), here "notes"), in the kernel's layout.

use std::mem::zeroed;
use std::net::{Ipv4Addr, SocketAddrV4};

use libc::{c_int, in_pktinfo, iovec, mmsghdr, sockaddr_in};
use wire::Span;

/// An aligned buffer for the ancillary data of one message.
pub type Notes = [u64; 16];

/// What the kernel says about a message that it has received.
#[derive(Default)]
pub struct Facts {
    pub local: Option<Ipv4Addr>,
    pub stamp: Option<Span>,
    pub segment: Option<usize>,
    pub overflowed: Option<u32>,
}

impl Facts {
    /// # Safety
    /// `header` must be as `recvmmsg` left it.
    pub unsafe fn noted_in(header: &libc::msghdr) -> Self {
        let mut facts = Self::default();
        // SAFETY: the macros stay inside the notes, and each is read as the type that its manual page gives.
        unsafe {
            let mut next = libc::CMSG_FIRSTHDR(header);
            while let Some(note) = next.as_ref() {
                let data = libc::CMSG_DATA(next);
                match (note.cmsg_level, note.cmsg_type) {
                    (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                        facts.local = Some(ip_of(data.cast::<in_pktinfo>().read().ipi_addr));
                    }
                    (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                        let stamp = data.cast::<libc::timespec>().read();
                        facts.stamp =
                            Some(Span(stamp.tv_sec as u64 * 1_000_000 + stamp.tv_nsec as u64 / 1_000));
                    }
                    (libc::SOL_UDP, libc::UDP_GRO) => {
                        facts.segment = Some(data.cast::<c_int>().read() as usize)
                    }
                    (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => {
                        facts.overflowed = Some(data.cast::<u32>().read())
                    }
                    _ => {}
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        facts
    }
}

/// Tells the kernel which address a message is from, and into what lengths to cut it.
///
/// # Safety
/// `header` must have come from [`header`], with zeroed notes that are still there.
pub unsafe fn note(header: &mut libc::msghdr, from: Ipv4Addr, segment: Option<u16>) {
    /// Appends one note at `at`, and returns the space that it takes.
    unsafe fn write<T>(at: *mut u8, level: c_int, kind: c_int, value: T) -> usize {
        let note = at.cast::<libc::cmsghdr>();
        // SAFETY: `at` is aligned, and both notes together take under half of `Notes`.
        unsafe {
            ((*note).cmsg_level, (*note).cmsg_type) = (level, kind);
            (*note).cmsg_len = libc::CMSG_LEN(size_of::<T>() as _) as _;
            libc::CMSG_DATA(note).cast::<T>().write(value);
            libc::CMSG_SPACE(size_of::<T>() as _) as usize
        }
    }
    let source = address_of(SocketAddrV4::new(from, 0)).sin_addr;
    let source = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: source, ipi_addr: source };
    let notes = header.msg_control.cast::<u8>();
    // SAFETY: the second note starts where the first one's space ends.
    unsafe {
        let used = write(notes, libc::IPPROTO_IP, libc::IP_PKTINFO, source);
        let more = segment.map_or(0, |size| write(notes.add(used), libc::SOL_UDP, libc::UDP_SEGMENT, size));
        header.msg_controllen = (used + more) as _;
    }
}

pub fn header((name, notes): &mut (sockaddr_in, Notes), slices: &mut [iovec]) -> mmsghdr {
    // SAFETY: the structure holds only integers and raw pointers, for which zero is a value.
    let mut header: mmsghdr = unsafe { zeroed() };
    let inner = &mut header.msg_hdr;
    (inner.msg_name, inner.msg_namelen) = (std::ptr::from_mut(name).cast(), size_of::<sockaddr_in>() as _);
    (inner.msg_iov, inner.msg_iovlen) = (slices.as_mut_ptr(), slices.len() as _);
    (inner.msg_control, inner.msg_controllen) = (notes.as_mut_ptr().cast(), size_of::<Notes>() as _);
    header
}

pub fn slice(start: *mut u8, len: usize) -> iovec {
    iovec { iov_base: start.cast(), iov_len: len }
}

pub fn address_of(address: SocketAddrV4) -> sockaddr_in {
    sockaddr_in {
        sin_family: libc::AF_INET as _,
        sin_port: address.port().to_be(),
        sin_addr: libc::in_addr { s_addr: address.ip().to_bits().to_be() },
        sin_zero: [0; _],
    }
}

pub fn ip_of(address: libc::in_addr) -> Ipv4Addr {
    Ipv4Addr::from_bits(u32::from_be(address.s_addr))
}
