//! A synthetic packet, from which its receiver can tell whose it is, how old, and whether it is whole.

use std::sync::LazyLock;

use wire::{Instant, mix};

use super::Track;

pub const LONGEST: usize = 1_200;
const HEAD: usize = 32;

/// The rest of each packet is a stretch of this, which its head chooses.
static NOISE: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..256 + LONGEST as u64).map(|at| mix(at, 0) as u8).collect());

#[derive(Clone, Copy)]
pub struct Head {
    /// Its sender's random name.
    pub name: u64,
    pub track: Track,
    /// Counts the track's packets.
    pub number: u32,
    /// Its place in its frame, and how many packets that has.
    pub place: u8,
    pub of: u8,
    pub sent: Instant,
}

impl Head {
    /// Makes `packet` one of `len` bytes.
    pub fn write(self, len: usize, packet: &mut Vec<u8>) {
        let words = self.words(len);
        packet.clear();
        packet.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
        packet.extend_from_slice(&noise(words)[..len - HEAD]);
    }

    /// The head of `packet`, if that is whole.
    pub fn read(packet: &[u8]) -> Option<Self> {
        let (head, rest) = packet.split_first_chunk::<HEAD>()?;
        let words: [_; 4] = std::array::from_fn(|at| u64::from_le_bytes(head.as_chunks().0[at]));
        let ([name, fields, sent, _], [.., track, place, of, _]) = (words, words[1].to_le_bytes());
        let track = *Track::ALL.get(usize::from(track))?;
        let head = Self { name, track, number: fields as u32, place, of, sent: Instant(sent) };
        (words == head.words(packet.len()) && noise(words).starts_with(rest)).then_some(head)
    }

    /// The last is a checksum of the others, and of the packet's length.
    fn words(self, len: usize) -> [u64; 4] {
        let [a, b, c, d] = self.number.to_le_bytes();
        let fields = u64::from_le_bytes([a, b, c, d, self.track as u8, self.place, self.of, 0]);
        [self.name, fields, self.sent.0, mix(self.name ^ fields, self.sent.0 ^ (len as u64) << 48)]
    }
}

fn noise([.., checksum]: [u64; 4]) -> &'static [u8] {
    &NOISE[usize::from(checksum as u8)..]
}
