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
    /// How many datagrams wait, and how many of the oldest the lane has moved to a queue of its own.
    count: usize,
    spooled: usize,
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
            self.count += 1;
            self.waiting.push(0, envelope, datagram);
        }
        self.overflows += u64::from(!has_room);
        has_room
    }

    /// Hands over the oldest datagrams, so many at `most`.
    pub fn read(&mut self, most: usize, mut take: impl FnMut(Envelope, &mut [u8])) {
        self.waiting.drain_oldest(most, |envelope, datagram| {
            self.taken -= if self.spooled > 0 { 0 } else { self.buffer.taken_by(datagram) };
            (self.count, self.spooled) = (self.count - 1, self.spooled.saturating_sub(1));
            take(envelope, datagram);
        });
        if self.is_empty() {
            self.waiting.trim(USUAL_BATCH);
        }
    }

    /// Frees the buffer, as the daemon does when it is behind: it moves all that waits to a queue of its own.
    pub fn spool(&mut self) {
        (self.taken, self.spooled) = (0, self.count);
    }

    pub fn overflows(&self) -> u64 {
        self.overflows
    }

    /// When each datagram arrived, oldest first.
    pub fn arrivals(&self) -> impl Iterator<Item = Tick> {
        self.waiting.arrivals()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_ten_thousand_packets_of_audio_and_takes_more_once_they_are_read() {
        let address = "10.0.0.1:1".parse().unwrap();
        let (mut socket, envelope) =
            (Socket::new(Buffer::Linux(1.0)), Envelope { at: Tick(0), from: address, to: address });
        let offer = |socket: &mut Socket| (0..12_000).filter(|_| socket.deliver(envelope, &[0; 150])).count();
        assert_eq!((offer(&mut socket), socket.overflows), (10_083, 1_917));
        socket.read(32, |_, _| ());
        assert_eq!(offer(&mut socket), 32);
    }
}
