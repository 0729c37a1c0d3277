//! Self-describing test payloads, which a receiver can verify without trusting anything else.
//!
//! A payload is a label, then filler that follows from the whole label. A changed byte in either
//! makes the two disagree.

use wire::{Party, mix};

/// call(4) number(4) length(2) party(1) channel(1)
const LABEL: usize = 12;

/// The shortest payload: a label, and 32 bits by which to check it.
pub const MIN_PAYLOAD: usize = LABEL + 4;

/// Who sent a payload, and which of theirs it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub call: u32,
    pub party: Party,
    /// A stream's index, or [`CONTROL`].
    pub channel: u8,
    pub number: u32,
}

/// The channel of control messages.
pub(crate) const CONTROL: u8 = 2;

impl Label {
    /// Replaces `payload` with `len` bytes that bear this label.
    pub fn write(self, len: usize, payload: &mut Vec<u8>) {
        assert!((MIN_PAYLOAD..=u16::MAX.into()).contains(&len), "a payload can't have {len} bytes");
        payload.clear();
        payload.extend(self.call.to_le_bytes());
        payload.extend(self.number.to_le_bytes());
        payload.extend((len as u16).to_le_bytes());
        payload.extend([self.party as u8, self.channel]);
        payload.resize(len.next_multiple_of(8) + LABEL, 0);
        for (word, filler) in payload[LABEL..].as_chunks_mut().0.iter_mut().zip(self.filler(len)) {
            *word = filler;
        }
        payload.truncate(len);
    }

    /// The label on `payload`, unless a byte of it has changed.
    pub fn read(payload: &[u8]) -> Option<Self> {
        let (&[c0, c1, c2, c3, n0, n1, n2, n3, l0, l1, party, channel], rest) =
            payload.split_first_chunk()?;
        let label = Self {
            call: u32::from_le_bytes([c0, c1, c2, c3]),
            party: *[Party::A, Party::B].get(usize::from(party))?,
            channel,
            number: u32::from_le_bytes([n0, n1, n2, n3]),
        };
        let (words, tail) = rest.as_chunks();
        let mut filler = label.filler(payload.len());
        let intact = payload.len() >= MIN_PAYLOAD
            && usize::from(u16::from_le_bytes([l0, l1])) == payload.len()
            && words.iter().zip(&mut filler).fold(true, |same, (word, filler)| same & (*word == filler))
            && filler.next()?.iter().zip(tail).all(|(filler, byte)| filler == byte);
        intact.then_some(label)
    }

    /// An arithmetic series, which is as good as noise against accidents and costs next to nothing.
    fn filler(self, len: usize) -> impl Iterator<Item = [u8; 8]> {
        let whose = u64::from(self.call) << 32 | u64::from(self.number);
        let seed = mix(mix(whose, len as u64), (self.party as u64) << 8 | u64::from(self.channel));
        (1..=u64::MAX).map(move |index| seed.wrapping_mul(index).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_changed_or_missing_byte_is_noticed(
            call: u32, number: u32, len in MIN_PAYLOAD..1_300, at: prop::sample::Index, flip in 1..=u8::MAX,
        ) {
            let label = Label { call, party: Party::B, channel: 1, number };
            let mut payload = Vec::new();
            label.write(len, &mut payload);
            prop_assert_eq!((payload.len(), Label::read(&payload)), (len, Some(label)));
            prop_assert_eq!(Label::read(&payload[..at.index(len)]), None);
            payload[at.index(len)] ^= flip;
            prop_assert_eq!(Label::read(&payload), None);
        }
    }
}
