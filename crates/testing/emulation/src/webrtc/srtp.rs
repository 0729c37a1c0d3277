//! Packets that look like SRTP from outside. The tag has no key, so that the judge sees any from another call.

use std::hash::Hasher;

use caller::Stream;
use rustc_hash::FxHasher;
use wire::Instant;

const HEADER: usize = 12;
const TAG: usize = 10;

/// Those that libwebrtc gives to Opus and VP8.
const AUDIO_TYPE: u8 = 111;
const VIDEO_TYPE: u8 = 96;

/// The rates of their timestamps.
const CLOCK_KHZ: [u64; 2] = [48, 90];

/// Sequence numbers that are remembered, as by libwebrtc.
const WINDOW: usize = 1_024;

pub enum Opened<'a> {
    New(Stream, &'a [u8]),
    Repeat,
}

/// Each array has audio, then video.
pub struct Srtp {
    ssrcs: [u32; 2],
    sequences: [u16; 2],
    /// For each place in the window, one more than the lap of the number that was last seen there.
    seen: [Vec<u8>; 2],
}

impl Srtp {
    pub fn new(seed: u64) -> Self {
        let ssrcs = [seed as u32, (seed >> 32) as u32];
        Self { ssrcs, sequences: ssrcs.map(|ssrc| ssrc as u16), seen: Default::default() }
    }

    /// Appends a packet with this `payload` to `out`.
    pub fn seal(&mut self, now: Instant, stream: Stream, payload: &[u8], out: &mut Vec<u8>) {
        let (start, sequence) = (out.len(), &mut self.sequences[stream as usize]);
        *sequence = sequence.wrapping_add(1);
        out.extend([0x80, if stream == Stream::Audio { AUDIO_TYPE } else { VIDEO_TYPE }]);
        out.extend(sequence.to_be_bytes());
        out.extend(((now.0 * CLOCK_KHZ[stream as usize] / 1_000) as u32).to_be_bytes());
        out.extend(self.ssrcs[stream as usize].to_be_bytes());
        out.extend(payload);
        let tag = tag(&out[start..]);
        out.extend(tag);
    }

    /// Forgets which numbers have come.
    pub fn forget(&mut self) {
        self.seen = Default::default();
    }

    /// Nothing, if `packet` is not SRTP or was damaged on its way.
    pub fn open<'a>(&mut self, packet: &'a [u8]) -> Option<Opened<'a>> {
        let (signed, _) = packet.split_last_chunk::<TAG>().filter(|(signed, end)| **end == tag(signed))?;
        let (&[_, kind, high, low, ..], payload) = signed.split_first_chunk::<HEADER>()?;
        let stream = if kind == AUDIO_TYPE { Stream::Audio } else { Stream::Video };
        let (seen, sequence) =
            (&mut self.seen[stream as usize], usize::from(u16::from_be_bytes([high, low])));
        seen.resize(WINDOW, 0);
        let lap = 1 + (sequence / WINDOW) as u8;
        let is_repeat = std::mem::replace(&mut seen[sequence % WINDOW], lap) == lap;
        Some(if is_repeat { Opened::Repeat } else { Opened::New(stream, payload) })
    }
}

/// What `packet` carries, if it is SRTP.
pub fn payload(packet: &[u8]) -> Option<&[u8]> {
    packet.get(HEADER..packet.len().checked_sub(TAG)?)
}

fn tag(signed: &[u8]) -> [u8; TAG] {
    let mut hasher = FxHasher::default();
    hasher.write(signed);
    let digest = hasher.finish().to_le_bytes();
    std::array::from_fn(|index| digest[index % digest.len()])
}
