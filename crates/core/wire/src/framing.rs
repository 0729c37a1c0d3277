//! Datagrams over TCP, for networks that block UDP. Each goes behind its length in two bytes (RFC 4571).

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::{CallId, Instant, Malformed, Span};

/// The longest datagram in a frame: one Ethernet MTU.
const LONGEST_DATAGRAM: usize = 1_500;

/// The bytes that give a frame's length.
const PREFIX: usize = 2;

/// Datagrams up to this long count as audio, acknowledgements or checks: 20 ms at 128 kbit/s, and headers.
const SHORT: usize = 400;

/// A datagram that has waited this long is dropped. The other half of its lifetime is for the rest of its way.
const LONGEST_WAIT: Span = Span(crate::LIFETIME.0 / 2);

/// The most bytes queued for one connection: `LONGEST_WAIT` at 5 Mbit/s.
const MOST_WAITING_BYTES: usize = 128 << 10;

/// What the kernel should hold unsent (`TCP_NOTSENT_LOWAT`), since audio can't overtake there: two long datagrams.
pub const UNSENT_BYTES: u32 = 2 * crate::MAX_DATAGRAM as u32;

/// The first datagram on the caller library's connection. It tells the relay which lane to use, and is echoed.
pub fn preface(call: CallId) -> Vec<u8> {
    [*b"meshline", call.0.to_be_bytes()].concat()
}

/// The call that a [`preface`] names.
pub fn read_preface(datagram: &[u8]) -> Option<CallId> {
    Some(CallId(u64::from_be_bytes(datagram.strip_prefix(b"meshline")?.try_into().ok()?)))
}

/// Cuts a stream of bytes into datagrams.
#[derive(Default)]
pub struct Deframer {
    bytes: Vec<u8>,
    taken: usize,
}

impl Deframer {
    /// Takes the next bytes of the stream.
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.drain(..std::mem::take(&mut self.taken));
        self.bytes.extend_from_slice(bytes);
    }

    /// The next datagram, if all of it has come. After an error the stream is of no more use.
    pub fn pop(&mut self) -> Result<Option<&mut [u8]>, Malformed> {
        let Some((prefix, rest)) = self.bytes[self.taken..].split_first_chunk_mut() else { return Ok(None) };
        let length = usize::from(u16::from_be_bytes(*prefix));
        if length > LONGEST_DATAGRAM {
            return Err(Malformed);
        }
        Ok(rest.get_mut(..length).inspect(|_| self.taken += PREFIX + length))
    }
}

/// Whether `address` stands for a TCP connection. A relay numbers those in the IPv6 flow label, which no UDP peer has.
pub fn is_tunnelled(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.flowinfo() != 0)
}

/// The send queue of one TCP connection. TCP neither drops nor reorders, so this queue does: short datagrams go first,
/// and late ones are dropped. Datagrams are encrypted, so their length is the only sign of their class.
#[derive(Default)]
pub struct SendQueue {
    /// Short frames, then long ones, each with when it was sent and when it expires.
    frames: [VecDeque<([Instant; 2], Vec<u8>)>; 2],
    bytes: usize,
    dropped: u64,
}

impl SendQueue {
    /// How many datagrams it has dropped since this was last asked.
    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.dropped)
    }

    /// Queues a datagram that was `sent` at this time. If the queue is full, the oldest are dropped, long ones first.
    pub fn push(&mut self, sent: Instant, datagram: &[u8]) {
        self.push_until(sent, datagram, Instant::NEVER);
    }

    /// The same for one that `expires`, perhaps before it has waited for long.
    pub fn push_until(&mut self, sent: Instant, datagram: &[u8], expires: Instant) {
        let frame = [&(datagram.len() as u16).to_be_bytes(), datagram].concat();
        self.bytes += frame.len();
        self.frames[usize::from(datagram.len() > SHORT)].push_back(([sent, expires], frame));
        while self.bytes > MOST_WAITING_BYTES {
            let dropped = self.frames.iter_mut().rev().find_map(VecDeque::pop_front);
            self.bytes -= dropped.map_or(0, |(_, frame)| frame.len());
            self.dropped += 1;
        }
    }

    /// The next frame to write.
    pub fn pop(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.pop_with_expiry(now).map(|(frame, _)| frame)
    }

    /// The same, with the expiry that it was queued with.
    pub fn pop_with_expiry(&mut self, now: Instant) -> Option<(Vec<u8>, Instant)> {
        loop {
            let ([sent, expires], frame) = self.frames.iter_mut().find_map(VecDeque::pop_front)?;
            self.bytes -= frame.len();
            if now < expires.min(sent + LONGEST_WAIT) {
                return Some((frame, expires));
            }
            self.dropped += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);

    #[test]
    fn datagrams_come_out_whole_however_the_stream_is_cut() {
        let datagrams = [vec![], vec![1; 80], preface(CallId(7)), vec![2; LONGEST_DATAGRAM]];
        let mut queue = SendQueue::default();
        datagrams.iter().for_each(|datagram| queue.push(START, datagram));
        let stream: Vec<_> = std::iter::from_fn(|| queue.pop(START)).flatten().collect();
        for cut in [1, 3, 100, stream.len()] {
            let (mut deframer, mut heard) = (Deframer::default(), Vec::new());
            for bytes in stream.chunks(cut) {
                deframer.push(bytes);
                heard.extend(std::iter::from_fn(|| deframer.pop().unwrap().map(|it| it.to_vec())));
            }
            assert_eq!(heard, datagrams);
        }
        assert_eq!(read_preface(&datagrams[2]), Some(CallId(7)));
    }

    #[test]
    fn a_frame_that_is_too_long_is_refused_before_it_is_held() {
        let mut deframer = Deframer::default();
        deframer.push(&[0xff, 0xff]);
        assert_eq!(deframer.pop(), Err(Malformed));
    }

    #[test]
    fn a_datagram_is_not_written_once_it_has_expired() {
        let (mut queue, soon) = (SendQueue::default(), START + Span::from_millis(5));
        queue.push_until(START, &[1], soon);
        queue.push_until(START, &[2], soon + Span(1));
        assert_eq!(queue.pop(soon).unwrap()[PREFIX], 2);
    }

    #[test]
    fn audio_overtakes_a_backlog_of_video_which_is_bounded_and_never_goes_late() {
        let mut queue = SendQueue::default();
        queue.push(START, &[1; 100]);
        (0..1_000).for_each(|_| queue.push(START, &[2; 1_200]));
        queue.push(START, &[3; 100]);
        assert!(queue.bytes <= MOST_WAITING_BYTES);
        assert_eq!([(); 3].map(|()| queue.pop(START).unwrap()[PREFIX]), [1, 3, 2]);
        assert_eq!((queue.pop(START + LONGEST_WAIT), queue.bytes), (None, 0));
    }
}
