//! Header compression on an access trunk: when a datagram may have a [`ShortHeader`], and how it is expanded.
//!
//! The sender compresses only against what the peer has acknowledged, so loss never breaks the shared state. The
//! receiver expands it to a full header, and the rest of the session sees no difference.

use wire::{Instant, Kind, Malformed, Span, Timestamp};

use super::acks::ROUTINE_RUN;
use super::receive::Opened;
use super::{Rejected, Session, Side};
use crate::Payloads;
use crate::cipher::Framing;
use crate::format::{Ack, BodyKind, PAYLOAD_HEADER, PayloadHeader, Pressure, Reader, SessionHeader};
use crate::short_header::{AckForm, Context, MOST_IN_FLIGHT, STAMP_REACH, ShortHeader, TICK};

/// The payload's age at the stamp takes 11 bits, in this unit, and is rounded up. Its error bound takes the other five.
const AGE_UNIT: Span = Span(256);
const AGE_BITS: u32 = 11;

/// A session's state for header compression.
#[derive(Default)]
pub struct Compression {
    /// The session's name in short headers. Without one there are none.
    pub alias: Option<u16>,
    /// The newest datagram that arrived with one. An edge sends none before, since the caller may have declined the alias.
    pub(super) last_heard: Option<u64>,
    /// How many of our datagrams the peer had missed, at its last full acknowledgement.
    pub(super) missed: u16,
}

impl Session {
    /// Writes a datagram with a short header, if the peer is sure to expand it, and returns how to seal it.
    pub(super) fn write_short(
        &self,
        now: Instant,
        header: &SessionHeader,
        body: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<Framing> {
        let is_usual = header.body_kind == BodyKind::NEW_BUNDLE && header.token.is_none() && !header.ack_now;
        let alias = self.compression.alias.filter(|_| is_usual && self.is_in_step(now))?;
        let (stamp, lone) = (ShortHeader::stamp_at(now), Lone::of(now, body)?);
        // The delay must end at the rounded stamp, or the peer's bound on the clock offset would be wrong.
        let ack = match header.ack {
            Some(ack) => Some(Ack { ack_delay: Span(ack.ack_delay.0.checked_sub((now - stamp).0)?), ..ack }),
            None => None,
        };
        // The peer can expand a brief number only if it had few in flight, which its short header shows.
        let is_routine = |&newest: &u64| newest == self.receipts.newest() && self.receipts.is_routine();
        let form = AckForm::of(ack.as_ref(), self.compression.last_heard.filter(is_routine));
        let short =
            ShortHeader { kind: lone.kind, alias, number: self.flight.next_number(), stamp, ack: form };
        write_short(&short, ack.as_ref(), lone, body, out);
        Some(short.framing())
    }

    /// Decrypts a datagram that has a short header.
    pub(super) fn open_short<'a>(&mut self, datagram: &'a mut [u8]) -> Result<Opened<'a>, Rejected> {
        let short = ShortHeader::read(datagram, self.context())?;
        let ShortHeader { number, stamp, ack, .. } = short;
        // A copy that is over half a second old is expanded wrongly, so a failure here does not show a forgery.
        let mut fields = Reader(self.opener.open(short.framing(), datagram).ok_or(Rejected::Replayed)?);
        self.compression.last_heard = self.compression.last_heard.max(Some(number));

        let ack = match ack {
            AckForm::None => None,
            AckForm::Full => Some(Ack::read(&mut fields)?),
            AckForm::Brief(newest) => {
                let [delay] = fields.array()?;
                // One that was overtaken may be older than the last, and then `newest` is wrong.
                (number > self.receipts.newest())
                    .then(|| routine_ack(newest, self.compression.missed, TICK * u64::from(delay)))
            }
        };
        let (header, lone) =
            (SessionHeader::of_bundle(stamp.0 as u32, ack), Lone::read(&short, &mut fields)?);
        Ok(Opened { number, header, body: fields.0, lone: Some(lone) })
    }

    pub(super) fn context(&self) -> Context {
        let (number, stamp) = (self.receipts.newest(), Instant(self.clock.newest_stamp().into()));
        Context { number, stamp, acked: self.flight.unanswered().start.saturating_sub(1) }
    }

    /// Whether the peer has acknowledged a datagram that is recent enough to compress against.
    pub(super) fn is_in_step(&self, now: Instant) -> bool {
        let unanswered = self.flight.unanswered();
        (self.side == Side::Caller || self.compression.last_heard.is_some())
            && !self.is_new()
            && self.liveness.silent_since.is_none()
            && unanswered.end - unanswered.start < MOST_IN_FLIGHT
            && now - self.flight.confirmed < STAMP_REACH
    }
}

/// What a brief acknowledgement stands for, from an end that had `missed` so many datagrams before.
pub(super) fn routine_ack(newest: u64, missed: u16, ack_delay: Span) -> Ack<'static> {
    Ack {
        newest: newest as u32,
        ack_delay,
        count: (newest as u16).wrapping_add(1).wrapping_sub(missed),
        reordering: Span::ZERO,
        pressure: Pressure::None,
        waited: None,
        delays_acks: false,
        runs: &[ROUTINE_RUN],
    }
}

/// Writes all that is sealed of a datagram with a short `header`.
#[inline]
pub(super) fn write_short(
    header: &ShortHeader,
    ack: Option<&Ack>,
    lone: Lone,
    bundle: &[u8],
    out: &mut Vec<u8>,
) {
    header.write(out);
    match (header.ack, ack) {
        (AckForm::Brief(_), Some(ack)) => out.push((ack.ack_delay.0 / TICK.0) as u8),
        (_, Some(ack)) => ack.write(out),
        (_, None) => {}
    }
    out.extend_from_slice(&lone.age.to_le_bytes());
    out.extend_from_slice(&bundle[PAYLOAD_HEADER + 1..]);
}

/// What a short header keeps of its one payload's header and first byte.
#[derive(Clone, Copy)]
pub(super) struct Lone {
    pub kind: Kind,
    /// Its age at the stamp, and the error of that.
    age: u16,
}

impl Lone {
    /// That of the payload in `bundle`, if it is alone there and young enough.
    ///
    /// Video gains little, and a frame whose headers differ in length could not be sent as one batch (UDP GSO).
    #[inline]
    pub fn of(now: Instant, bundle: &[u8]) -> Option<Self> {
        let &[header @ .., kind] = bundle.first_chunk::<{ PAYLOAD_HEADER + 1 }>()?;
        let (header, kind) = (PayloadHeader::from_bytes(header)?, Kind::from_byte(kind)?);
        let is_alone = PAYLOAD_HEADER + header.len == bundle.len();
        let age = (header.age(now.0 as u32) - (now - ShortHeader::stamp_at(now))).0.div_ceil(AGE_UNIT.0);
        (is_alone && kind != Kind::Video && age < 1 << AGE_BITS)
            .then(|| Self { kind, age: age as u16 | u16::from(header.error) << AGE_BITS })
    }

    pub fn read(header: &ShortHeader, fields: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { kind: header.kind, age: u16::from_le_bytes(fields.array()?) })
    }

    /// Appends the payload to `into`, given the `rest` of it. The sender's `stamp` is `sent` by our clock.
    #[inline]
    pub fn deliver(self, stamp: u32, sent: Timestamp, rest: &[u8], into: &mut Payloads) {
        let at = stamp.wrapping_sub(AGE_UNIT.0 as u32 * u32::from(self.age % (1 << AGE_BITS)));
        let header = PayloadHeader { len: 1 + rest.len(), error: (self.age >> AGE_BITS) as u8, at };
        into.write(header.sent_at(stamp, sent), |payload| {
            payload.push(self.kind as u8);
            payload.extend_from_slice(rest);
        });
    }
}
