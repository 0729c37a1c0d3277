//! The short header: the wire format of a caller's usual datagram, which holds one audio packet and an acknowledgement.
//!
//! Full headers would add 29 bytes, and this adds 9. As in ROHC (RFC 5795), this one has only the low bits of what the
//! receiver nearly knows. `session/compression.rs` decides when that is enough.
//!
//! ```text
//! first · alias:2 · number, acked and stamp:3 │ [ack delay:1, or a full ack] · age and error:2 · payload │ tag:16
//! ```

use wire::{Instant, Kind, Malformed, Purpose, Span};

use crate::cipher::Framing;
use crate::format::{Ack, Pressure, Reader};

/// The length of the cleartext part.
pub const SHORT_HEADER: usize = 6;

/// The unit of the stamp and of a brief acknowledgement's delay.
pub const TICK: Span = Span(128);

const NUMBER_BITS: u32 = 6;
const ACKED_BITS: u32 = 5;
const STAMP_BITS: u32 = 13;

/// A short header needs fewer unacknowledged datagrams than this, so that `number` and `acked` are unambiguous.
pub const MOST_IN_FLIGHT: u64 = 24;
const _: () = assert!(MOST_IN_FLIGHT < 1 << ACKED_BITS);

/// It also needs an acknowledged datagram that was sent less than this long ago, so that `stamp` is unambiguous.
pub const STAMP_REACH: Span = Span(TICK.0 << (STAMP_BITS - 1));

const HAS_ACK: u8 = 1 << 2;
const IS_BRIEF: u8 = 1 << 3;
const KIND_SHIFT: u8 = 4;

/// The cleartext fields of a short header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortHeader {
    /// The payload's first byte.
    pub kind: Kind,
    /// The name that the edge gave the session, in place of its ID.
    pub alias: u16,
    pub number: u64,
    /// The sender's clock, rounded down to a [`TICK`].
    pub stamp: Instant,
    pub ack: AckForm,
}

/// The kind of acknowledgement that follows a short header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AckForm {
    None,
    Full,
    /// "This is the newest datagram, and there is nothing to report." Only its delay follows.
    Brief(u64),
}

/// What the receiver of a short header knows, from which it restores the high bits.
#[derive(Clone, Copy)]
pub struct Context {
    /// The highest number and the latest stamp that it has received.
    pub number: u64,
    pub stamp: Instant,
    /// The highest of its own numbers that has been acknowledged.
    pub acked: u64,
}

impl AckForm {
    /// The shortest form of `ack`. It can be brief only if the datagrams up to this `newest` leave nothing to report.
    #[inline]
    pub fn of(ack: Option<&Ack>, newest: Option<u64>) -> Self {
        let Some(ack) = ack else { return Self::None };
        let is_plain = ack.reordering == Span::ZERO && ack.pressure == Pressure::None && !ack.delays_acks;
        newest.filter(|_| is_plain && ack.ack_delay < TICK * 256).map_or(Self::Full, Self::Brief)
    }
}

impl ShortHeader {
    /// The stamp of one that is written `now`.
    pub fn stamp_at(now: Instant) -> Instant {
        Instant(now.0 / TICK.0 * TICK.0)
    }

    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let (ack, acked) = match self.ack {
            AckForm::None => (0, 0),
            AckForm::Full => (HAS_ACK, 0),
            AckForm::Brief(newest) => (HAS_ACK | IS_BRIEF, newest),
        };
        out.push(Purpose::SHORT_HEADER | ack | (self.kind as u8) << KIND_SHIFT);
        out.extend_from_slice(&self.alias.to_le_bytes());
        let fields = [(self.stamp.0 / TICK.0, STAMP_BITS), (acked, ACKED_BITS), (self.number, NUMBER_BITS)];
        let packed = fields.iter().fold(0, |packed, &(field, bits)| packed << bits | (field % (1 << bits)));
        out.extend_from_slice(&packed.to_le_bytes()[..3]);
    }

    /// The whole `number` and `stamp` are in the nonce, so a wrong guess of either fails authentication.
    pub fn framing(&self) -> Framing {
        Framing { cleartext: SHORT_HEADER, number: self.number, implicit: self.stamp.0 as u32 }
    }

    #[inline]
    pub fn read(datagram: &[u8], known: Context) -> Result<Self, Malformed> {
        let [first, alias @ .., a, b, c] = Reader(datagram).array::<SHORT_HEADER>()?;
        let packed = u64::from(u32::from_le_bytes([a, b, c, 0]));
        let least_number = (known.number + MOST_IN_FLIGHT + 1).saturating_sub(1 << NUMBER_BITS);
        let least_stamp = (known.stamp.0 / TICK.0 + 1).wrapping_sub(STAMP_REACH.0 / TICK.0);
        let stamp = at_least(least_stamp, packed >> (NUMBER_BITS + ACKED_BITS), STAMP_BITS);
        Ok(Self {
            kind: Kind::from_byte(first >> KIND_SHIFT & 3).ok_or(Malformed)?,
            alias: u16::from_le_bytes(alias),
            number: at_least(least_number, packed, NUMBER_BITS),
            stamp: Instant(stamp.wrapping_mul(TICK.0)),
            ack: match (first & HAS_ACK, first & IS_BRIEF) {
                (0, _) => AckForm::None,
                (_, 0) => AckForm::Full,
                _ => AckForm::Brief(at_least(known.acked, packed >> NUMBER_BITS, ACKED_BITS)),
            },
        })
    }
}

/// Whether `datagram` has a short header, and one packet of audio.
pub fn is_lone_audio(datagram: &[u8]) -> bool {
    alias_of(datagram).is_some() && datagram[0] >> KIND_SHIFT & 3 == Kind::Audio as u8
}

/// The session's alias, if `datagram` has a short header.
pub fn alias_of(datagram: &[u8]) -> Option<u16> {
    let &[_, alias @ ..] = datagram.first_chunk::<3>()?;
    Purpose::has_short_header(datagram).then(|| u16::from_le_bytes(alias))
}

/// Whether `datagram` may hold media, or repair it, as far as its cleartext shows.
pub fn may_hold_media(datagram: &[u8]) -> bool {
    match datagram.first().filter(|_| Purpose::has_short_header(datagram)) {
        Some(first) => Kind::from_byte(first >> KIND_SHIFT & 3).is_some_and(Kind::is_media),
        None => Purpose::of(datagram) == Purpose::Traffic,
    }
}

/// The first number from `least` on whose low `bits` are those of `low`.
fn at_least(least: u64, low: u64, bits: u32) -> u64 {
    least.wrapping_add(low.wrapping_sub(least) % (1 << bits))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_header_within_the_senders_limits_is_restored_exactly(
            (number, ahead) in (0..1_u64 << 40, 0..=MOST_IN_FLIGHT),
            (acked, newly_acked) in (0..1_u64 << 40, 0..=MOST_IN_FLIGHT),
            (stamp, later) in (0..1_u64 << 33, 0..STAMP_REACH.0),
        ) {
            let header = ShortHeader {
                kind: Kind::Signal,
                alias: 0xabcd,
                number: number + ahead,
                stamp: Instant((stamp + later) / TICK.0 * TICK.0),
                ack: AckForm::Brief(acked + newly_acked),
            };
            let mut bytes = Vec::new();
            header.write(&mut bytes);
            prop_assert_eq!(alias_of(&bytes), Some(0xabcd));
            prop_assert_eq!(ShortHeader::read(&bytes, Context { number, stamp: Instant(stamp), acked }), Ok(header));
        }
    }
}
