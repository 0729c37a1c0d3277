//! AF_XDP sockets, and the rings that they share with the kernel.

use std::io;
use std::marker::PhantomData;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};

use memmap2::{MmapOptions, MmapRaw};
use socket2::{Socket, Type};

use super::checked;

/// The four rings of AF_XDP.
#[derive(Clone, Copy)]
pub enum Kind {
    /// Empty frames, for the kernel to receive into.
    Fill,
    /// Frames that were received.
    Receive,
    /// Frames to send.
    Send,
    /// Frames that were sent, and may be used again.
    Completion,
}

/// This process's end of a ring. It is either the producer or the consumer.
pub struct Ring<T> {
    memory: MmapRaw,
    offsets: libc::xdp_ring_offset,
    mask: u32,
    /// This end's index. The kernel sees it only when it is published.
    next: u32,
    entries: PhantomData<T>,
}

impl<T: Copy> Ring<T> {
    /// Gives `socket` a ring with room for at `least` so many entries.
    pub fn new(socket: &Socket, kind: Kind, least: usize) -> io::Result<Self> {
        // SAFETY: the offsets are integers only.
        let all: libc::xdp_mmap_offsets = unsafe { get_option(socket, libc::XDP_MMAP_OFFSETS) }?;
        let (option, page, offsets) = match kind {
            Kind::Fill => (libc::XDP_UMEM_FILL_RING, libc::XDP_UMEM_PGOFF_FILL_RING, all.fr),
            Kind::Receive => (libc::XDP_RX_RING, libc::XDP_PGOFF_RX_RING as u64, all.rx),
            Kind::Send => (libc::XDP_TX_RING, libc::XDP_PGOFF_TX_RING as u64, all.tx),
            Kind::Completion => {
                (libc::XDP_UMEM_COMPLETION_RING, libc::XDP_UMEM_PGOFF_COMPLETION_RING, all.cr)
            }
        };
        let size = least.next_power_of_two();
        set_option(socket, option, size as u32)?;
        let bytes = offsets.desc as usize + size * size_of::<T>();
        let memory = MmapOptions::new().offset(page).len(bytes).populate().map_raw(socket)?;
        Ok(Self { memory, offsets, mask: size as u32 - 1, next: 0, entries: PhantomData })
    }

    fn index(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: the kernel gave this offset for an aligned index in the mapping, and accesses it atomically too.
        unsafe { AtomicU32::from_ptr(self.memory.as_mut_ptr().add(offset as usize).cast()) }
    }

    fn entry(&self, index: u32) -> *mut T {
        self.memory
            .as_mut_ptr()
            .wrapping_add(self.offsets.desc as usize)
            .cast::<T>()
            .wrapping_add((index & self.mask) as usize)
    }

    /// As the producer, adds an entry. There must be room.
    pub fn push(&mut self, entry: T) {
        // SAFETY: the masked index is within the mapping.
        unsafe { self.entry(self.next).write(entry) };
        self.next = self.next.wrapping_add(1);
    }

    /// As the producer, lets the kernel see what was pushed.
    pub fn publish(&mut self) {
        self.index(self.offsets.producer).store(self.next, Release);
    }

    /// As the producer, the entries that the kernel has not taken yet.
    pub fn untaken(&self) -> impl ExactSizeIterator<Item = T> {
        let first = self.index(self.offsets.consumer).load(Acquire);
        // SAFETY: the masked index is within the mapping, and only this end writes entries.
        (0..self.next.wrapping_sub(first)).map(move |at| unsafe { self.entry(first.wrapping_add(at)).read() })
    }

    /// As the consumer, the entries that are waiting.
    pub fn waiting(&self) -> impl ExactSizeIterator<Item = T> {
        let count = self.index(self.offsets.producer).load(Acquire).wrapping_sub(self.next);
        // SAFETY: the masked index is within the mapping, and the kernel has finished with entries before its index.
        (0..count).map(|at| unsafe { self.entry(self.next.wrapping_add(at)).read() })
    }

    /// As the consumer, removes the first `count` that are waiting.
    pub fn consume(&mut self, count: usize) {
        self.next = self.next.wrapping_add(count as u32);
        self.index(self.offsets.consumer).store(self.next, Release);
    }
}

/// A socket that only receives or only sends, with its ring.
pub struct RingSocket {
    pub socket: Socket,
    pub ring: Ring<libc::xdp_desc>,
}

impl RingSocket {
    pub fn new(kind: Kind, entries: usize) -> io::Result<Self> {
        let socket = Socket::new(libc::AF_XDP.into(), Type::RAW, None)?;
        Ok(Self { ring: Ring::new(&socket, kind, entries)?, socket })
    }
}

/// Binds `socket` to a queue of a device. It uses the frames of `owner`, or else its own.
pub fn bind(socket: &Socket, (device, queue): (u32, u32), owner: Option<&Socket>) -> io::Result<()> {
    let address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as _,
        sxdp_flags: if owner.is_some() { libc::XDP_SHARED_UMEM } else { libc::XDP_COPY },
        sxdp_ifindex: device,
        sxdp_queue_id: queue,
        sxdp_shared_umem_fd: owner.map_or(0, |owner| owner.as_raw_fd() as u32),
    };
    // SAFETY: the kernel reads the address, whose length it is given.
    checked(unsafe {
        libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as _)
    })
    .map(drop)
}

pub fn set_option<T>(socket: &Socket, name: libc::c_int, value: T) -> io::Result<()> {
    let (value, length) = ((&raw const value).cast(), size_of::<T>() as _);
    // SAFETY: the kernel reads the value, whose length it is given.
    checked(unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_XDP, name, value, length) }).map(drop)
}

/// # Safety
/// `T` must be made of integers.
pub unsafe fn get_option<T>(socket: &Socket, name: libc::c_int) -> io::Result<T> {
    // SAFETY: any bytes are a valid `T`, and the kernel writes at most `length` of them.
    unsafe {
        let (mut value, mut length) = (std::mem::zeroed::<T>(), size_of::<T>() as _);
        checked(libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_XDP,
            name,
            (&raw mut value).cast(),
            &mut length,
        ))?;
        Ok(value)
    }
}
