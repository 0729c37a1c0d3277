//! Header compression on an access trunk: when a datagram may have a [`ShortHeader`], and how it is expanded.
//!
//! The sender compresses only against what the peer has acknowledged, so loss never breaks the shared state. The
//! receiver expands it to a full header, and the rest of the session sees no difference.

use wire::{Instant, Kind, Span};

use super::acks::ROUTINE_RUN;
use super::receive::Opened;
use super::{Rejected, Session, Side};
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
    last_heard: Option<u64>,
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
        let stamp = Instant(now.0 / TICK.0 * TICK.0);
        let (kind, age) = lone_payload(now, stamp, body)?;
        // The delay must end at the rounded stamp, or the peer's bound on the clock offset would be wrong.
        let ack = match header.ack {
            Some(ack) => Some(Ack { ack_delay: Span(ack.ack_delay.0.checked_sub((now - stamp).0)?), ..ack }),
            None => None,
        };
        let brief_delay = ack.and_then(|ack| self.brief_delay(&ack));
        let form = match (ack, brief_delay) {
            (None, _) => AckForm::None,
            (Some(_), None) => AckForm::Full,
            (Some(_), Some(_)) => AckForm::Brief(self.receipts.newest()),
        };
        let short = ShortHeader { kind, alias, number: self.flight.next_number(), stamp, ack: form };
        short.write(out);
        match brief_delay {
            Some(delay) => out.push(delay),
            None => ack.iter().for_each(|ack| ack.write(out)),
        }
        out.extend_from_slice(&age.to_le_bytes());
        out.extend_from_slice(&body[PAYLOAD_HEADER + 1..]);
        Some(short.framing())
    }

    /// Decrypts a datagram that has a short header.
    pub(super) fn open_short<'a>(&mut self, datagram: &'a mut [u8]) -> Result<Opened<'a>, Rejected> {
        let short = ShortHeader::read(datagram, self.context())?;
        let ShortHeader { kind, number, stamp, ack, .. } = short;
        // A copy that is over half a second old is expanded wrongly, so a failure here does not show a forgery.
        let mut fields = Reader(self.opener.open(short.framing(), datagram).ok_or(Rejected::Replayed)?);
        self.compression.last_heard = self.compression.last_heard.max(Some(number));

        let ack = match ack {
            AckForm::None => None,
            AckForm::Full => Some(Ack::read(&mut fields)?),
            AckForm::Brief(newest) => {
                let [delay] = fields.array()?;
                // One that was overtaken may be older than the last, and then `newest` is wrong.
                (number > self.receipts.newest()).then(|| self.routine_ack(newest, TICK * u64::from(delay)))
            }
        };
        let age = u16::from_le_bytes(fields.array()?);
        let at = (stamp.0 as u32).wrapping_sub(AGE_UNIT.0 as u32 * u32::from(age % (1 << AGE_BITS)));
        let lone = PayloadHeader { len: 1 + fields.0.len(), error: (age >> AGE_BITS) as u8, at };
        let header = SessionHeader::of_bundle(stamp.0 as u32, ack);
        Ok(Opened { number, header, body: fields.0, lone: Some((lone, kind)) })
    }

    pub(super) fn context(&self) -> Context {
        let (number, stamp) = (self.receipts.newest(), Instant(self.clock.newest_stamp().into()));
        Context { number, stamp, acked: self.flight.unanswered().start.saturating_sub(1) }
    }

    /// Whether the peer has acknowledged a datagram that is recent enough to compress against.
    fn is_in_step(&self, now: Instant) -> bool {
        let unanswered = self.flight.unanswered();
        (self.side == Side::Caller || self.compression.last_heard.is_some())
            && !self.is_new()
            && self.liveness.silent_since.is_none()
            && unanswered.end - unanswered.start < MOST_IN_FLIGHT
            && now - self.flight.confirmed < STAMP_REACH
    }

    /// The delay of `ack` in ticks, if it says no more than [`Self::routine_ack`] would.
    fn brief_delay(&self, ack: &Ack) -> Option<u8> {
        // The peer can expand the number only if it had few in flight, which its short header shows.
        let is_routine = self.compression.last_heard == Some(self.receipts.newest())
            && self.receipts.is_routine()
            && ack.reordering == Span::ZERO
            && ack.pressure == Pressure::None
            && !ack.delays_acks;
        u8::try_from(ack.ack_delay.0 / TICK.0).ok().filter(|_| is_routine)
    }

    /// What a brief acknowledgement stands for.
    fn routine_ack(&self, newest: u64, ack_delay: Span) -> Ack<'static> {
        Ack {
            newest: newest as u32,
            ack_delay,
            count: (newest as u16).wrapping_add(1).wrapping_sub(self.compression.missed),
            reordering: Span::ZERO,
            pressure: Pressure::None,
            delays_acks: false,
            runs: &[ROUTINE_RUN],
        }
    }
}

/// The kind of the payload in `bundle`, and its age and error, if it is alone there and young enough.
///
/// Video gains little, and a frame whose headers differ in length could not be sent as one batch (UDP GSO).
fn lone_payload(now: Instant, stamp: Instant, bundle: &[u8]) -> Option<(Kind, u16)> {
    let &[header @ .., kind] = bundle.first_chunk::<{ PAYLOAD_HEADER + 1 }>()?;
    let (header, kind) = (PayloadHeader::from_bytes(header)?, Kind::from_byte(kind)?);
    let is_alone = PAYLOAD_HEADER + header.len == bundle.len();
    let age = (header.age(now.0 as u32) - (now - stamp)).0.div_ceil(AGE_UNIT.0);
    (is_alone && kind != Kind::Video && age < 1 << AGE_BITS)
        .then(|| (kind, age as u16 | u16::from(header.error) << AGE_BITS))
}
