//! Puts video back in order at the last edge.
//!
//! The strands of a braid differ by a millisecond or two, so packets are sometimes reordered. libwebrtc sends a NACK at
//! once. After three in a minute it adds an RTT to its video jitter buffer, and delays the audio to match. A packet
//! that leaves a gap therefore waits briefly for the one before it.

use wire::{Few, Instant, Span};

/// How long a gap is waited for. A packet that was really lost delays those behind it by this much.
pub const LONGEST_HOLD: Span = Span::from_millis(10);

/// The most SSRCs tracked: three video layers and their retransmissions, and a few more.
const MOST_STREAMS: usize = 8;

/// More than this many packets at once are a replay, which is in no order.
const MOST_HELD: usize = 32;

#[derive(Default)]
pub struct Resequencer {
    streams: Few<Stream, 2>,
}

struct Stream {
    ssrc: u32,
    /// The next sequence number expected.
    next: u16,
    /// Later packets, in order.
    held: Vec<Held>,
}

struct Held {
    sequence: u16,
    until: Instant,
    /// When it would be late. It is held that long only if the relay pauses.
    expires: Instant,
    packet: Vec<u8>,
}

impl Resequencer {
    /// Passes `packet` to `send`, now or in its turn, with the time when it `expires`.
    pub fn push(
        &mut self,
        now: Instant,
        packet: &[u8],
        expires: Instant,
        mut send: impl FnMut(&[u8], Instant),
    ) {
        let Some((stream, sequence)) = rtp::position(packet).and_then(|it| Some((self.stream(it)?, it.1)))
        else {
            return send(packet, expires);
        };
        let ahead = |sequence: u16| sequence.wrapping_sub(stream.next).cast_signed();
        if ahead(sequence) > 0 {
            let place = stream.held.partition_point(|held| ahead(held.sequence) < ahead(sequence));
            stream.held.insert(
                place,
                Held { sequence, until: now + LONGEST_HOLD, expires, packet: packet.to_vec() },
            );
        } else {
            stream.next = stream.next.wrapping_add((ahead(sequence) == 0).into());
            send(packet, expires);
        }
        if !stream.held.is_empty() {
            stream.release(now, send);
        }
    }

    /// Passes to `send` what has waited long enough.
    pub fn release(&mut self, now: Instant, mut send: impl FnMut(&[u8], Instant)) {
        self.streams.iter_mut().for_each(|stream| stream.release(now, &mut send));
    }

    #[inline]
    pub fn deadline(&self) -> Instant {
        self.streams.iter().map(Stream::deadline).min().unwrap_or(Instant::NEVER)
    }

    /// A new stream takes the place of one that holds nothing, if there are too many.
    #[inline]
    fn stream(&mut self, (ssrc, sequence): (u32, u16)) -> Option<&mut Stream> {
        if let Some(index) = self.streams.iter().position(|stream| stream.ssrc == ssrc) {
            return Some(&mut self.streams[index]);
        }
        if self.streams.len() == MOST_STREAMS {
            self.streams.remove(self.streams.iter().position(|stream| stream.held.is_empty())?);
        }
        self.streams.push(Stream { ssrc, next: sequence, held: Vec::new() });
        self.streams.last_mut()
    }
}

impl Stream {
    fn release(&mut self, now: Instant, mut send: impl FnMut(&[u8], Instant)) {
        while let Some(first) = self.held.first()
            && (first.sequence == self.next || now >= self.deadline() || self.held.len() > MOST_HELD)
        {
            let Held { sequence, expires, packet, .. } = self.held.remove(0);
            self.next = sequence.wrapping_add(1);
            send(&packet, expires);
        }
    }

    fn deadline(&self) -> Instant {
        self.held.iter().map(|held| held.until).min().unwrap_or(Instant::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each packet leaves, given the millisecond at which each arrives and its number.
    fn departures(arrivals: &[(u64, u16)]) -> Vec<(u64, u16)> {
        let (mut resequencer, mut sent) = (Resequencer::default(), Vec::new());
        for ms in 0..50 {
            let mut send = |packet: &[u8], _| sent.push((ms, rtp::position(packet).unwrap().1));
            resequencer.release(Instant(ms * 1_000), &mut send);
            for (_, sequence) in arrivals.iter().filter(|&&(at, _)| at == ms) {
                let packet = [&[0x80, 96][..], &sequence.to_be_bytes(), &[0; 8]].concat();
                resequencer.push(Instant(ms * 1_000), &packet, Instant::NEVER, &mut send);
            }
        }
        sent
    }

    #[test]
    fn a_packet_that_overtakes_waits_for_those_before_it() {
        let sent = departures(&[(0, 65_534), (1, 1), (2, 0), (3, 65_535), (4, 2)]);
        assert_eq!(sent, [(0, 65_534), (3, 65_535), (3, 0), (3, 1), (4, 2)]);
    }

    #[test]
    fn a_loss_delays_the_rest_once_and_a_late_packet_goes_at_once() {
        let sent = departures(&[(0, 1), (1, 4), (5, 3), (20, 5), (30, 2), (31, 6)]);
        assert_eq!(sent, [(0, 1), (11, 3), (11, 4), (20, 5), (30, 2), (31, 6)]);
    }
}
