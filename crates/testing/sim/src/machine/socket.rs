//! A lane's socket: the datagrams that wait to be read, in a buffer that can overflow.

use crate::engine::{Envelope, Sack, Tick};

/// What Linux grants a lane where `net.core.rmem_max` is 4 MiB.
const BUFFER_BYTES: usize = 8 << 20;

/// Memory for so many bytes of datagrams is kept from tick to tick.
const USUAL_BATCH: usize = 8 << 10;

/// How a socket's buffer fills.
#[derive(Clone, Copy, Debug, Default)]
pub enum Buffer {
    /// Only the datagrams' own bytes count, so that it holds several times as many as a real one.
    #[default]
    Ample,
    /// As in Linux, but with only this share of the room.
    Linux(f64),
}

impl Buffer {
    fn room(self) -> usize {
        match self {
            Self::Ample => BUFFER_BYTES,
            Self::Linux(share) => (BUFFER_BYTES as f64 * share) as usize,
        }
    }

    /// Linux counts all the memory that holds a datagram, its `truesize`. These were read from `SO_MEMINFO`.
    fn taken_by(self, datagram: &[u8]) -> usize {
        match (self, datagram.len()) {
            (Self::Ample, bytes) => bytes,
            (_, ..200) => 832,
            (_, ..650) => 1_280,
            _ => 2_304,
        }
    }
}

#[derive(Default)]
pub struct Socket {
    buffer: Buffer,
    waiting: Sack,
    taken: usize,
    /// The datagrams that found it full.
    overflows: u64,
}

impl Socket {
    pub fn new(buffer: Buffer) -> Self {
        Self { buffer, ..Self::default() }
    }

    /// Queues a datagram, and says whether there was room.
    pub fn deliver(&mut self, envelope: Envelope, datagram: &[u8]) -> bool {
        let has_room = self.taken < self.buffer.room();
        if has_room {
            self.taken += self.buffer.taken_by(datagram);
            self.waiting.push(0, envelope, datagram);
        }
        self.overflows += u64::from(!has_room);
        has_room
    }

    /// Hands over the oldest datagrams, so many at `most`.
    pub fn read(&mut self, most: usize, mut take: impl FnMut(Envelope, &mut [u8])) {
        self.waiting.drain_oldest(most, |envelope, datagram| {
            self.taken -= self.buffer.taken_by(datagram);
            take(envelope, datagram);
        });
        if self.is_empty() {
            self.waiting.trim(USUAL_BATCH);
        }
    }

    /// When each datagram arrived, oldest first.
    pub fn arrivals(&self) -> impl Iterator<Item = Tick> {
        self.waiting.arrivals()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}
