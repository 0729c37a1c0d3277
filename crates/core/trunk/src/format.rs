//! The wire format of a datagram, as drawn in `docs/design/trunk.md`. Numbers are little-endian.

use wire::{Instant, Malformed, Purpose, RelayId, SiteId, Span, Timestamp};

use crate::short_header::alias_of;

/// The cap on a payload's age when its header is written, and on how long it is then stored for retransmission.
/// At its last sending it thus appears at most 4 s old, within the 4.2 s that a 16-bit send time can express.
pub const MAX_PAYLOAD_AGE: Span = Span::from_secs(2);

/// The length of the cleartext header: the first byte, the session ID and the datagram number.
pub const CLEARTEXT_HEADER: usize = 9;
/// The length of the sender's timestamp, the first encrypted field.
const STAMP: usize = 4;
/// The length of AES-GCM's tag.
pub const TAG: usize = 16;
/// The length of an empty datagram: header, timestamp and tag.
pub const DATAGRAM_OVERHEAD: usize = CLEARTEXT_HEADER + STAMP + TAG;
/// The longest bundle whose parity still fits in a datagram. Parity is as long as the longest bundle that it covers,
/// plus a list of the numbers of all those bundles.
pub const MAX_BUNDLE: usize = 1_300;
/// The length of a payload's header, which is one 32-bit number:
///
/// ```text
/// bits 0-10: length + 1 | bits 11-15: error bound | bits 16-31: send time
/// ```
///
/// The send time has an error bound because clocks are not synchronised. Each hop converts the time to its own clock
/// by an estimated offset, and adds that estimate's error (see [`Timestamp`]).
pub const PAYLOAD_HEADER: usize = 4;
/// Send times are in ticks of 2^6 µs, so sixteen bits reach back 4.2 s.
const TICK_BITS: u32 = 6;
/// The length leaves five bits for the error.
const LENGTH_BITS: u32 = 11;
const _: () = assert!(MAX_BUNDLE < 1 << LENGTH_BITS);
/// The error bound is this unit times the square of its field: fine for small values, and up to 3.8 s.
const ERROR_UNIT: Span = Span::from_millis(4);

/// Begins a relay's notice of how far its wall clock is ahead of its timestamps. Four bytes of µs follow.
pub const WALL_STEP: u8 = 1;

const ACK_NOW: u8 = 1 << 2;
const HAS_ACK: u8 = 1 << 3;
const HAS_TOKEN: u8 = 1 << 4;
const BODY_KIND_SHIFT: u8 = 5;

/// The session ID of a datagram, or the session's alias if it has a short header. Aliases are below all IDs.
///
/// Each is the same in both directions and unique at its relay, and a caller sends it before it receives it. A program
/// with many callers on one socket can therefore demultiplex by relay address and this number.
pub fn session_of(datagram: &[u8]) -> Option<u32> {
    alias_of(datagram).map(u32::from).or_else(|| Some(u32::from_le_bytes(*datagram.get(1..)?.first_chunk()?)))
}

/// A ping that any relay answers, and the expected pong. They test an address without moving a session to it.
pub fn ping_and_pong(nonce: u32) -> [Vec<u8>; 2] {
    [Unsealed::Ping, Unsealed::Pong].map(|unsealed| unsealed.write(nonce))
}

/// What a relay answers in place of that pong while many hellos wait.
pub fn busy_pong(nonce: u32) -> Vec<u8> {
    Unsealed::Busy.write(nonce)
}

/// Whether this is such a ping. It belongs to no session, so it may be sent to any of a relay's addresses.
pub fn is_ping(datagram: &[u8]) -> bool {
    Purpose::of(datagram) == Purpose::Handshake && matches!(Unsealed::read(datagram), Ok((Unsealed::Ping, _)))
}

/// Expands a truncated datagram number: the number nearest to `near` that has these low bits, as in QUIC.
pub fn widen(low: u32, near: u64) -> u64 {
    near.checked_add_signed(low.wrapping_sub(near as u32).cast_signed().into()).unwrap_or(low.into())
}

/// Reads fields from the front of a byte slice.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(Malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.take(N)?.try_into().map_err(|_| Malformed)
    }

    /// Reads a varint: seven bits per byte, lowest first, and 35 bits at most.
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let [byte] = self.array()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed)
    }
}

const LARGEST_VARINT: u64 = (1 << 35) - 1;

fn varint_len(value: u64) -> usize {
    value.clamp(1, LARGEST_VARINT).ilog2() as usize / 7 + 1
}

pub fn put_varint(out: &mut Vec<u8>, value: u64) {
    let mut rest = value.min(LARGEST_VARINT);
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// The type of a datagram that is not encrypted under a session's keys: handshakes, notices and pings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsealed {
    /// The first Noise message, from the named relay or (`None`) from a caller.
    Hello(Option<RelayId>),
    /// The second Noise message.
    Welcome,
    /// "Unknown session", in reply to the datagram with this number. Anyone can forge it.
    UnknownSession(u32),
    /// "I am overloaded. Repeat your hello with this cookie to get a higher priority."
    Cookie(u64),
    /// An echoed cookie, followed by the whole hello.
    HelloWithCookie(u64),
    /// A reachability check. The session field holds a nonce, which the reply echoes.
    Ping,
    /// The reply to a ping.
    Pong,
    /// The reply in a surge: "I am here, and busy. Send nothing to other sites for now."
    Busy,
}

impl Unsealed {
    /// The protocol version. It is raised only for incompatible changes.
    const VERSION: u8 = 1;

    pub fn write(self, session: u32) -> Vec<u8> {
        let (kind, rest): (u8, &[u8]) = match self {
            Self::Hello(Some(from)) => (1, &[Self::VERSION, from.site.0, from.index]),
            Self::Hello(None) => (2, &[Self::VERSION]),
            Self::Welcome => (3, &[]),
            Self::UnknownSession(number) => (4, &number.to_le_bytes()),
            Self::Cookie(cookie) => (5, &cookie.to_le_bytes()),
            Self::HelloWithCookie(cookie) => (6, &cookie.to_le_bytes()),
            Self::Ping => (7, b"ping"),
            Self::Pong => (8, b"pong"),
            Self::Busy => (9, b"busy"),
        };
        [&[kind << 2 | Purpose::Handshake as u8], &session.to_le_bytes()[..], rest].concat()
    }

    /// Parses the header, and also returns the bytes after it.
    pub fn read(datagram: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let mut reader = Reader(datagram);
        let [first, ..] = reader.array::<5>()?;
        let unsealed = match first >> 2 {
            1 | 2 if reader.array()? != [Self::VERSION] => return Err(Malformed),
            1 => {
                Self::Hello(Some(reader.array().map(|[site, index]| RelayId { site: SiteId(site), index })?))
            }
            2 => Self::Hello(None),
            3 => Self::Welcome,
            4 => Self::UnknownSession(u32::from_le_bytes(reader.array()?)),
            5 => Self::Cookie(u64::from_le_bytes(reader.array()?)),
            6 => Self::HelloWithCookie(u64::from_le_bytes(reader.array()?)),
            7 if reader.0 == b"ping" => Self::Ping,
            8 if reader.0 == b"pong" => Self::Pong,
            9 if reader.0 == b"busy" => Self::Busy,
            _ => return Err(Malformed),
        };
        Ok((unsealed, reader.0))
    }
}

/// The kind of content that follows a datagram's [`SessionHeader`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyKind {
    /// No body, as in a bare acknowledgement or a probe. Padding or a [`WALL_STEP`] may follow.
    Nothing,
    /// A bundle of payloads. It is identified by the number of the datagram that first carried it.
    Bundle {
        /// This datagram's number minus that one's, so 0 unless it is a retransmission.
        resend_offset: u64,
        /// Parity will follow, so the receiver should keep a copy.
        has_parity: bool,
    },
    /// Forward error correction over several bundles.
    Parity,
    /// One of the two fragments of a bundle or parity that exceeds the path MTU.
    Fragment(Fragment),
}

impl BodyKind {
    /// A bundle that is sent for the first time, and has no parity.
    pub const NEW_BUNDLE: Self = Self::Bundle { resend_offset: 0, has_parity: false };

    /// Three bits that tell its kind.
    pub fn code(self) -> u8 {
        match self {
            Self::Nothing => 0,
            Self::Parity => 1,
            Self::Fragment(Fragment::First) => 2,
            Self::Fragment(Fragment::Second) => 3,
            Self::Bundle { resend_offset, has_parity } => {
                4 | u8::from(resend_offset > 0) << 1 | u8::from(has_parity)
            }
        }
    }

    /// Writes the fields that the three-bit code does not hold.
    pub fn write_fields(self, out: &mut Vec<u8>) {
        if let Self::Bundle { resend_offset: resend_offset @ 1.., .. } = self {
            put_varint(out, resend_offset);
        }
    }

    pub fn read(code: u8, fields: &mut Reader) -> Result<Self, Malformed> {
        Ok(match code {
            0 => Self::Nothing,
            1 => Self::Parity,
            2 => Self::Fragment(Fragment::First),
            3 => Self::Fragment(Fragment::Second),
            4..=5 => Self::Bundle { resend_offset: 0, has_parity: code == 5 },
            6..=7 => Self::Bundle { resend_offset: fields.varint()?, has_parity: code == 7 },
            _ => return Err(Malformed),
        })
    }
}

/// The header fields of a datagram within a session, except for its session ID and number.
#[derive(Clone, Copy, Debug)]
pub struct SessionHeader<'a> {
    pub purpose: Purpose,
    /// Requests an immediate acknowledgement.
    pub ack_now: bool,
    /// The low bits of the sender's clock.
    pub stamp: u32,
    /// For address validation: an edge's challenge to a caller at a new address, or the caller's echo of it.
    pub token: Option<[u8; 8]>,
    pub ack: Option<Ack<'a>>,
    pub body_kind: BodyKind,
}

impl<'a> SessionHeader<'a> {
    /// That of a datagram with a new bundle, and nothing else but an `ack`.
    pub fn of_bundle(stamp: u32, ack: Option<Ack<'a>>) -> Self {
        Self {
            purpose: Purpose::Traffic,
            ack_now: false,
            stamp,
            token: None,
            ack,
            body_kind: BodyKind::NEW_BUNDLE,
        }
    }

    /// Whether it has a bundle that is sent for the first time, and neither asks nor tells anything.
    pub fn is_of_bundle_alone(&self) -> bool {
        let is_new = matches!(self.body_kind, BodyKind::Bundle { resend_offset: 0, .. });
        is_new && !self.ack_now && self.token.is_none() && self.ack.is_none()
    }

    #[inline(always)]
    pub fn write(&self, session: u32, number: u64, out: &mut Vec<u8>) {
        let flag = |set: bool, bit: u8| if set { bit } else { 0 };
        let flags = flag(self.ack_now, ACK_NOW)
            | flag(self.ack.is_some(), HAS_ACK)
            | flag(self.token.is_some(), HAS_TOKEN);
        let mut fixed = [self.purpose as u8 | flags | self.body_kind.code() << BODY_KIND_SHIFT; 13];
        for (place, field) in fixed[1..].chunks_exact_mut(4).zip([session, number as u32, self.stamp]) {
            place.copy_from_slice(&field.to_le_bytes());
        }
        out.extend_from_slice(&fixed);
        self.token.inspect(|token| out.extend_from_slice(token));
        self.ack.inspect(|ack| ack.write(out));
        self.body_kind.write_fields(out);
    }

    /// The length of a datagram with this header and no body.
    #[inline(always)]
    pub fn datagram_len(&self) -> usize {
        let resend_offset = match self.body_kind {
            BodyKind::Bundle { resend_offset: resend_offset @ 1.., .. } => varint_len(resend_offset),
            _ => 0,
        };
        DATAGRAM_OVERHEAD
            + self.token.map_or(0, |token| token.len())
            + self.ack.map_or(0, |ack| ack.encoded_len())
            + resend_offset
    }

    /// Parses a decrypted datagram into its header and its body.
    #[inline(always)]
    pub fn read(first: u8, plain: &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let mut reader = Reader(plain);
        let stamp = u32::from_le_bytes(reader.array()?);
        let token = (first & HAS_TOKEN != 0).then(|| reader.array()).transpose()?;
        let ack = (first & HAS_ACK != 0).then(|| Ack::read(&mut reader)).transpose()?;
        let body_kind = BodyKind::read(first >> BODY_KIND_SHIFT, &mut reader)?;
        let (purpose, ack_now) = (Purpose::of(&[first]), first & ACK_NOW != 0);
        Ok((Self { purpose, ack_now, stamp, token, ack, body_kind }, reader.0))
    }
}

/// How short of CPU time the sender of an acknowledgement is. Each step includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    #[default]
    None,
    /// It has stalled or has a backlog, so the newest datagram may have waited to be read.
    Behind,
    /// The backlog stands. What it misses says nothing of the path, as with ECN, and repair would add to its work.
    Overloaded,
    /// It has no time for this caller's media, and drops it.
    Suspended,
}

/// A selective acknowledgement.
#[derive(Clone, Copy, Debug)]
pub struct Ack<'a> {
    /// The low bits of the highest datagram number received.
    pub newest: u32,
    /// The acknowledgement delay: from the arrival of `newest` to the sending of this acknowledgement.
    pub ack_delay: Span,
    /// The low bits of the count of datagrams received, which gives the loss before repair.
    pub count: u16,
    /// The longest recent reordering delay.
    pub reordering: Span,
    pub pressure: Pressure,
    /// How long `newest` waited to be read, which is no part of `ack_delay`. An overloaded relay says so unless it
    /// may have dropped datagrams unread. Its peer can then still measure the link. Relays before 0.3.1 never say.
    pub waited: Option<Span>,
    /// The receiver has nothing to send, so it may delay its next acknowledgement for longer.
    pub delays_acks: bool,
    /// Run lengths as varints, from `newest` downwards: received or repaired, then missing, and so on.
    pub runs: &'a [u8],
}

impl<'a> Ack<'a> {
    /// `ack_delay` is in units of 4 µs, so that the usual wait takes two bytes.
    pub const ACK_DELAY_UNIT: u64 = 4;
    /// These share a byte with `reordering`, which is in milliseconds.
    const BEHIND: u8 = 1 << 7;
    const DELAYS_ACKS: u8 = 1 << 6;
    /// That byte is full. The runs end with datagrams that were received, so their number is odd, and one more varint
    /// holds further flags. A reader that does not know this takes it for a run of missing ones, which says nothing.
    const OVERLOADED: u8 = 1;
    const SUSPENDED: u8 = 2;
    /// Two bytes come before the flags: `waited`, and a zero. To such a reader they are missing ones, and no received ones.
    const HAS_WAIT: u8 = 4;
    const WAIT_UNIT: Span = Span::from_millis(2);

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.newest.to_le_bytes());
        put_varint(out, self.ack_delay.0 / Self::ACK_DELAY_UNIT);
        out.extend_from_slice(&self.count.to_le_bytes());
        let flags = if self.pressure >= Pressure::Behind { Self::BEHIND } else { 0 }
            | if self.delays_acks { Self::DELAYS_ACKS } else { 0 };
        out.push(self.reordering.0.div_ceil(1_000).min(u64::from(Self::DELAYS_ACKS - 1)) as u8 | flags);
        let (trailer, len) = self.trailer();
        put_varint(out, (self.runs.len() + len) as u64);
        out.extend_from_slice(self.runs);
        out.extend_from_slice(&trailer[..len]);
    }

    /// The varints that follow the runs, each of one byte, and how many they are.
    fn trailer(&self) -> ([u8; 3], usize) {
        let flags = match self.pressure {
            Pressure::None => return ([0; 3], 0),
            Pressure::Behind => 0,
            Pressure::Overloaded => Self::OVERLOADED,
            Pressure::Suspended => Self::OVERLOADED | Self::SUSPENDED,
        };
        match self.waited {
            Some(waited) => ([(waited.0 / Self::WAIT_UNIT.0).min(0x7f) as u8, 0, flags | Self::HAS_WAIT], 3),
            None => ([flags, 0, 0], usize::from(flags != 0)),
        }
    }

    /// How much [`Self::write`] writes.
    pub fn encoded_len(&self) -> usize {
        let varints = self.runs.len() + self.trailer().1;
        7 + varint_len(self.ack_delay.0 / Self::ACK_DELAY_UNIT) + varint_len(varints as u64) + varints
    }

    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let newest = u32::from_le_bytes(reader.array()?);
        let ack_delay = Span(reader.varint()? * Self::ACK_DELAY_UNIT);
        let count = u16::from_le_bytes(reader.array()?);
        let [byte] = reader.array()?;
        let reordering = Span::from_millis((byte % Self::DELAYS_ACKS).into());
        let (is_behind, delays_acks) = (byte & Self::BEHIND != 0, byte & Self::DELAYS_ACKS != 0);
        let len = reader.varint()?;
        let varints = reader.take(len as usize)?;
        let has_flags = is_behind && varints.iter().filter(|&&byte| byte < 0x80).count() % 2 == 0;
        let (flags, runs) = varints.split_last().filter(|_| has_flags).unwrap_or((&0, varints));
        let pressure = match flags {
            _ if !is_behind => Pressure::None,
            flags if flags & Self::SUSPENDED != 0 => Pressure::Suspended,
            flags if flags & Self::OVERLOADED != 0 => Pressure::Overloaded,
            _ => Pressure::Behind,
        };
        let (runs, waited) = match runs {
            _ if flags & Self::HAS_WAIT == 0 => (runs, None),
            &[ref runs @ .., waited, 0] => (runs, Some(Self::WAIT_UNIT * waited.into())),
            _ => return Err(Malformed),
        };
        Ok(Self { newest, ack_delay, count, reordering, pressure, waited, delays_acks, runs })
    }

    /// The ranges of numbers that need no retransmission, highest first, given the full value of `newest`.
    pub fn ranges(&self, newest: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
        let (mut reader, mut end) = (Reader(self.runs), newest + 1);
        std::iter::from_fn(move || {
            let range = end.saturating_sub(reader.varint().ok()?)..end;
            end = range.start.saturating_sub(reader.varint().unwrap_or(0));
            Some(range)
        })
    }
}

/// The fields of a payload's header.
#[derive(Clone, Copy)]
pub struct PayloadHeader {
    pub len: usize,
    /// The square root of the error bound, in `ERROR_UNIT`s.
    pub error: u8,
    /// The low bits of the send time. It is a reading of the sender's clock and not an age, so a bundle's bytes stay
    /// valid when it is retransmitted or rebuilt.
    pub at: u32,
}

impl PayloadHeader {
    /// The length is stored plus one, because zero means padding.
    pub fn to_bytes(self) -> [u8; PAYLOAD_HEADER] {
        ((self.len as u32 + 1) | u32::from(self.error) << LENGTH_BITS | self.at >> TICK_BITS << 16)
            .to_le_bytes()
    }

    /// `None` for padding.
    pub fn from_bytes(bytes: [u8; PAYLOAD_HEADER]) -> Option<Self> {
        let header = u32::from_le_bytes(bytes);
        let len = (header as usize % (1 << LENGTH_BITS)).checked_sub(1)?;
        Some(Self { len, error: (header as u16 >> LENGTH_BITS) as u8, at: header >> 16 << TICK_BITS })
    }

    /// The payload's age when the sender's clock reads `stamp`.
    pub fn age(self, stamp: u32) -> Span {
        Span((stamp.wrapping_sub(self.at >> TICK_BITS << TICK_BITS) % (1 << (16 + TICK_BITS))).into())
    }

    /// The payload's send time by our clock. The sender's `stamp` is `sent` by our clock.
    pub fn sent_at(self, stamp: u32, sent: Timestamp) -> Timestamp {
        Timestamp { at: sent.at - self.age(stamp), error: sent.error + error_of(self.error.into()) }
    }
}

/// Encodes a payload's header.
///
/// Rounding the error bound moves the estimate but not the earliest time, which decides whether a packet is late.
#[inline]
pub fn payload_header(len: usize, sent_at: Timestamp, now: Instant) -> [u8; PAYLOAD_HEADER] {
    let below = u64::from(((sent_at.error.0 / ERROR_UNIT.0).min(30 * 30) as u16).isqrt());
    let root = below + u64::from(sent_at.error - error_of(below) > error_of(below + 1) - sent_at.error);
    let at = (sent_at.earliest() + error_of(root)).clamp(now - MAX_PAYLOAD_AGE, now);
    PayloadHeader { len, error: root as u8, at: at.0 as u32 }.to_bytes()
}

fn error_of(root: u64) -> Span {
    ERROR_UNIT * (root * root)
}

/// The payloads in a bundle, each with its [send time](PayloadHeader::sent_at).
pub fn unbundle(bundle: &[u8], stamp: u32, sent: Timestamp) -> impl Iterator<Item = (Timestamp, &[u8])> {
    let mut reader = Reader(bundle);
    std::iter::from_fn(move || {
        let header = PayloadHeader::from_bytes(reader.array().ok()?)?;
        Some((header.sent_at(stamp, sent), reader.take(header.len).ok()?))
    })
}

/// Which of the two fragments of a split datagram this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fragment {
    First,
    Second,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_widen_across_the_wrap_in_both_directions() {
        assert_eq!(widen(2, (1 << 32) - 5), (1 << 32) + 2);
        assert_eq!(widen(u32::MAX, (1 << 32) + 2), (1 << 32) - 1);
        assert_eq!(widen(u32::MAX, 0), u64::from(u32::MAX));
    }

    #[test]
    fn pressure_changes_no_range_for_a_reader_that_takes_its_flags_for_a_run() {
        let (ack_delay, reordering, runs) = (Span::ZERO, Span::ZERO, &[3, 0x82, 1, 4]);
        for pressure in [Pressure::None, Pressure::Behind, Pressure::Overloaded, Pressure::Suspended] {
            let (waited, delays_acks) = (None, false);
            let ack =
                Ack { newest: 200, ack_delay, count: 7, reordering, pressure, waited, delays_acks, runs };
            let mut bytes = Vec::new();
            ack.write(&mut bytes);
            let read = Ack::read(&mut Reader(&bytes)).unwrap();
            assert_eq!((read.pressure, read.runs, bytes.len()), (pressure, ack.runs, ack.encoded_len()));
            assert!(Ack { runs: &bytes[9..], ..read }.ranges(200).eq([198..201, 64..68]));
        }
    }

    #[test]
    fn a_wait_changes_neither_the_ranges_nor_the_pressure_for_a_reader_that_does_not_know_of_it() {
        let (ack_delay, reordering, runs, delays_acks) = (Span::ZERO, Span::ZERO, &[3, 0x82, 1, 4], false);
        for (pressure, old_flags) in [(Pressure::Behind, 0), (Pressure::Overloaded, Ack::OVERLOADED)] {
            for waited in [0, 2, 198].map(|it| Some(Span::from_millis(it))) {
                let ack =
                    Ack { newest: 200, ack_delay, count: 7, reordering, pressure, waited, delays_acks, runs };
                let mut bytes = Vec::new();
                ack.write(&mut bytes);
                let read = Ack::read(&mut Reader(&bytes)).unwrap();
                assert_eq!((read.pressure, read.waited, read.runs), (pressure, waited, ack.runs));
                assert_eq!((bytes.len(), bytes[bytes.len() - 1] & 3), (ack.encoded_len(), old_flags));
                let old = Ack { runs: &bytes[9..], ..read };
                assert!(old.ranges(200).filter(|it| !it.is_empty()).eq([198..201, 64..68]));
            }
        }
    }

    #[test]
    fn an_age_is_rounded_up_and_survives_the_wrap_of_the_stamp() {
        let sent_at = Instant((1 << 32) - 1_001);
        let bundle = [&payload_header(2, sent_at.into(), sent_at)[..], b"hi", &[0; 9]].concat();
        let payloads: Vec<_> = unbundle(&bundle, 5_000, Instant(10_000).into()).collect();
        assert_eq!(payloads, [(Instant(10_000 - 6_024).into(), &b"hi"[..])]);
    }

    #[test]
    fn rounding_an_error_keeps_the_earliest_time_and_nearly_keeps_the_estimate() {
        let now = Instant(90_000_000);
        for error in (0..3_800).map(Span::from_millis) {
            let sent_at = Timestamp { at: now - Span::from_millis(150), error };
            let bundle = payload_header(0, sent_at, now);
            let (read, _) = unbundle(&bundle, now.0 as u32, now.into()).next().unwrap();
            assert!(read.earliest() <= sent_at.earliest() && sent_at.earliest() - read.earliest() < Span(64));
            assert!(read.at.0.abs_diff(sent_at.at.0) <= 7_000 + error.0 / 5, "{sent_at:?} became {read:?}");
        }
    }
}
