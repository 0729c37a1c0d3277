//! One queue of a device, and the memory for its frames (the UMEM).
//!
//! The kernel allows a queue only one fill ring and one completion ring, so lanes share those, and lock them once for
//! a batch. Every ring has room for all the frames that can be in it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use memmap2::{MmapMut, MmapRaw};
use parking_lot::Mutex;
use socket2::Socket;

use super::ring::{self, Kind, Ring, RingSocket};
use crate::host::device::Device;

/// The space for one frame, which is the least that the kernel allows.
const FRAME_BYTES: usize = 2_048;

/// The frames that may wait for one lane, on all queues together: about as many small datagrams as its socket holds.
/// One queue's ring never holds fewer than the second number.
const WAITING_FRAMES: (usize, usize) = (16_384, 1_024);

/// The most frames that a lane may have taken from one queue and not given back.
pub const HELD_FRAMES: usize = 256;

/// The frames for each lane's output.
const SENDING_FRAMES: usize = 4_096;

/// The kernel frees a queue a moment after its last process has ended, so a restart tries so often, so far apart.
const BIND_TRIES: (usize, Duration) = (100, Duration::from_millis(20));

pub struct Queue {
    memory: MmapRaw,
    /// The device and the queue's number.
    place: (u32, u32),
    /// The socket with which the memory is registered.
    owner: Socket,
    pub fill: Mutex<Ring<u64>>,
    unused: Mutex<Unused>,
    /// The frames for sending come first in the memory.
    pub sending_frames: usize,
}

/// The frames for sending that no lane has.
struct Unused {
    completion: Ring<u64>,
    /// The most recently used is last, and is likely to be in the cache still.
    free: Vec<u64>,
}

impl Queue {
    /// Opens a queue, with a receiving socket for each of the `lanes`.
    ///
    /// It has frames enough to fill all their rings, so a lane that stops reading takes none from the others.
    pub fn open(device: &Device, number: usize, lanes: usize) -> io::Result<(Arc<Self>, Vec<RingSocket>)> {
        let waiting = (WAITING_FRAMES.0 / device.receive_queues).max(WAITING_FRAMES.1).next_power_of_two();
        let sockets =
            (0..lanes).map(|_| RingSocket::new(Kind::Receive, waiting)).collect::<io::Result<Vec<_>>>()?;
        let sending_frames =
            (0..lanes).filter(|&lane| device.sending_queue(lane) == number).count() * SENDING_FRAMES;
        let frames = sending_frames + lanes * (waiting + HELD_FRAMES);

        let (owner, memory) =
            (sockets[0].socket.try_clone()?, MmapRaw::from(MmapMut::map_anon(frames * FRAME_BYTES)?));
        let (addr, len) = (memory.as_ptr() as u64, memory.len() as u64);
        let region = libc::xdp_umem_reg_v1 { addr, len, chunk_size: FRAME_BYTES as u32, headroom: 0 };
        ring::set_option(&owner, libc::XDP_UMEM_REG, region)?;
        let mut addresses = (0..len).step_by(FRAME_BYTES);
        let completion = Ring::new(&owner, Kind::Completion, sending_frames)?;
        let unused = Unused { completion, free: addresses.by_ref().take(sending_frames).collect() }.into();
        let mut fill = Ring::new(&owner, Kind::Fill, frames - sending_frames)?;
        addresses.for_each(|address| fill.push(address));
        fill.publish();

        let place = (device.index, number as u32);
        bind_when_free(&owner, place)?;
        sockets[1..].iter().try_for_each(|it| ring::bind(&it.socket, place, Some(&owner)))?;
        Ok((Arc::new(Self { memory, place, owner, fill: fill.into(), unused, sending_frames }), sockets))
    }

    /// A socket that sends on this queue.
    pub fn sending_socket(&self) -> io::Result<RingSocket> {
        let sender = RingSocket::new(Kind::Send, self.sending_frames)?;
        ring::bind(&sender.socket, self.place, Some(&self.owner)).map(|()| sender)
    }

    /// Moves up to `count` frames for sending to `taken`.
    pub fn take_unused(&self, count: usize, taken: &mut Vec<u64>) {
        let Unused { completion, free } = &mut *self.unused.lock();
        let before = free.len();
        free.extend(completion.waiting());
        completion.consume(free.len() - before);
        taken.extend(free.drain(free.len().saturating_sub(count)..));
    }

    /// The number of the frame at `address`.
    pub fn frame_number(address: u64) -> usize {
        address as usize / FRAME_BYTES
    }

    /// The bytes of a frame. Only the lane that holds the frame may follow the pointer.
    pub fn frame(&self, address: u64, length: usize) -> *mut [u8] {
        assert!(address as usize + length <= self.memory.len(), "a frame lies in its queue's memory");
        std::ptr::slice_from_raw_parts_mut(self.memory.as_mut_ptr().wrapping_add(address as usize), length)
    }
}

fn bind_when_free(socket: &Socket, place: (u32, u32)) -> io::Result<()> {
    for _ in 0..BIND_TRIES.0 {
        match ring::bind(socket, place, None) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => std::thread::sleep(BIND_TRIES.1),
            result => return result,
        }
    }
    Err(io::Error::from_raw_os_error(libc::EBUSY))
}
