//! The fast path's input: the next datagram in sequence, if it has nothing but payloads and a routine acknowledgement.

use std::net::SocketAddr;

use wire::{BASE_DATAGRAM, Instant, Malformed, Purpose, Span};

use super::{ACK_DELAY, FastPath, State};
use crate::Payloads;
use crate::cipher::Framing;
use crate::format::{Ack, BodyKind, CLEARTEXT_HEADER, Pressure, Reader, SessionHeader, unbundle, widen};
use crate::session::acks::ROUTINE_STEP;
use crate::session::compression::{Lone, routine_ack};
use crate::session::receive::NOTABLE_QUEUE;
use crate::session::{Rejected, Shared};
use crate::short_header::{AckForm, Context, ShortHeader, TICK, alias_of};

/// A routine acknowledgement: all up to `newest` have come.
#[derive(Clone, Copy)]
struct Receipt {
    newest: u64,
    delay: Span,
    is_behind: bool,
}

/// A datagram of the usual kind, decrypted.
struct Usual<'a> {
    stamp: Instant,
    receipt: Option<Receipt>,
    /// A bundle, or with `lone` the rest of one payload. A bare acknowledgement has neither.
    body: Option<&'a [u8]>,
    lone: Option<Lone>,
}

impl FastPath {
    /// Takes a datagram, and appends its payloads to `into`. Returns `None`, and changes nothing, if it is not the usual one.
    #[inline]
    pub fn receive(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        into: &mut Payloads,
        shared: &Shared,
    ) -> Option<Result<(), Rejected>> {
        let it = &mut self.state;
        let ((framing, short), first) = (it.read_header(datagram).ok()?, datagram[0]);
        let is_expected = framing.number == it.newest + 1
            && framing.number <= it.acked + ROUTINE_STEP
            && datagram.len() <= BASE_DATAGRAM
            && from == it.address
            && now < it.until
            && self.opener.covers(framing.number)
            && !shared.stall.is_overloaded(now)
            && shared.stall.woke <= it.confirmed;
        if !is_expected {
            return None;
        }
        let Some(plain) = self.opener.open(framing, datagram) else {
            return Some(Err(if short.is_some() { Rejected::Replayed } else { Rejected::Forged }));
        };
        let usual = short.map_or_else(|| it.read_full(first, plain), |header| it.read_short(&header, plain));
        let taken = usual.and_then(|usual| it.take(now, &usual, into, shared));
        if taken.is_none() {
            self.opener.close_again(framing, datagram);
        }
        taken.map(Ok)
    }
}

impl State {
    #[inline]
    fn read_header(&self, datagram: &[u8]) -> Result<(Framing, Option<ShortHeader>), Malformed> {
        if alias_of(datagram).is_none() {
            let [_, _, _, _, _, low @ ..] = Reader(datagram).array::<CLEARTEXT_HEADER>()?;
            return Ok((Framing::full(widen(u32::from_le_bytes(low), self.newest)), None));
        }
        let known =
            Context { number: self.newest, stamp: self.clock.newest_stamp(), acked: self.unacked.first - 1 };
        ShortHeader::read(datagram, known).map(|header| (header.framing(), Some(header)))
    }

    #[inline]
    fn read_short<'a>(&self, header: &ShortHeader, plain: &'a [u8]) -> Option<Usual<'a>> {
        let mut fields = Reader(plain);
        let receipt = match header.ack {
            AckForm::None => None,
            AckForm::Full => Some(self.receipt_in(&Ack::read(&mut fields).ok()?)?),
            AckForm::Brief(newest) => {
                let [delay] = fields.array().ok()?;
                Some(Receipt { newest, delay: TICK * u64::from(delay), is_behind: false })
            }
        };
        let lone = Some(Lone::read(header, &mut fields).ok()?);
        Some(Usual { stamp: header.stamp, receipt, body: Some(fields.0), lone })
    }

    fn read_full<'a>(&self, first: u8, plain: &'a [u8]) -> Option<Usual<'a>> {
        let (header, body) = SessionHeader::read(first, plain).ok()?;
        (header.purpose == Purpose::Traffic && !header.ack_now && header.token.is_none()).then_some(())?;
        let body = match header.body_kind {
            BodyKind::NEW_BUNDLE => Some(body),
            BodyKind::Nothing if body.is_empty() => None,
            _ => return None,
        };
        let receipt = match header.ack {
            Some(ack) => Some(self.receipt_in(&ack)?),
            None => None,
        };
        Some(Usual { stamp: Instant(header.stamp.into()), receipt, body, lone: None })
    }

    /// What a full acknowledgement says, unless it has something to report.
    fn receipt_in(&self, ack: &Ack) -> Option<Receipt> {
        let newest = widen(ack.newest, self.unacked.first);
        let is_routine = ack.count == routine_ack(newest, self.peer_missed, ack.ack_delay).count
            && ack.ranges(newest).next().is_some_and(|run| run.start <= self.unacked.first)
            && (ack.reordering == Span::ZERO && ack.pressure <= Pressure::Behind && !ack.delays_acks);
        is_routine.then_some(Receipt {
            newest,
            delay: ack.ack_delay,
            is_behind: ack.pressure == Pressure::Behind,
        })
    }

    /// Returns `None`, and changes nothing, if its time or its acknowledgement is not as expected.
    #[inline]
    fn take(&mut self, now: Instant, usual: &Usual, into: &mut Payloads, shared: &Shared) -> Option<()> {
        let held_up = self.clock.held_up(now, usual.stamp).filter(|&held_up| held_up < NOTABLE_QUEUE)?;
        usual.receipt.is_none_or(|it| it.newest < self.unacked.next_number()).then_some(())?;

        (self.newest, self.heard) = (self.newest + 1, [now, self.heard[0]]);
        self.heard_promptly = self.heard_promptly.max(now - held_up);
        let (stamp, sent) = (usual.stamp.0 as u32, self.clock.heard(now, usual.stamp));
        if let Some(Receipt { newest, delay, is_behind }) = usual.receipt
            && let Some(at) = self.unacked.acknowledge(newest)
        {
            (self.confirmed, self.answered_at) = (at, now);
            self.clock.answered(at, delay);
            self.rtt.sample(now, at, now - at - delay, is_behind || shared.stall.is_recent(now));
        }
        let Some(body) = usual.body else { return Some(()) };
        self.ack_due = self.ack_due.min(now + ACK_DELAY);
        if let Some(lone) = usual.lone {
            self.last_short = self.newest;
            lone.deliver(stamp, sent, body, into);
        } else {
            unbundle(body, stamp, sent).for_each(|(sent_at, payload)| into.push(sent_at, payload));
        }
        Some(())
    }
}
