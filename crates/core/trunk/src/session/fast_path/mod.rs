//! The fast path of an access trunk, like TCP's header prediction (RFC 1323, 4.2.4).
//!
//! In a call's usual second, each end sends one packet of audio in each datagram, none is lost or reordered, and each
//! acknowledges the other's. A session that is in that state moves what this needs into one flat [`FastPath`].
//!
//! It only counts, measures and keeps copies. It decides nothing: at the first datagram, payload or timer that is not
//! the usual one, it is folded back into the session, which then does what it would have done without it.
//! `handover` has both moves, and the conditions for the first.

mod handover;
#[cfg(test)]
mod tests;
mod unacked;

use std::net::SocketAddr;

use wire::prefetch::Pass;
use wire::{IP_UDP_OVERHEAD, Instant, Kind, Outbox, Span, TrafficClass};

use self::unacked::Unacked;
use super::acks::ROUTINE_STEP;
use super::compression::{Lone, routine_ack, write_short};
use super::receive::NOTABLE_QUEUE;
use super::retransmit::LEAST_LOSS_MARGIN;
use super::{Rejected, Shared, Side};
use crate::cipher::Key;
use crate::format::{Ack, Pressure, Reader};
use crate::measure::{FrozenClock, Meter, RoundTrip};
use crate::short_header::{AckForm, Context, STAMP_REACH, ShortHeader, TICK};
use crate::{AccessId, LinkId, Payload, Payloads, Quality};

/// The session gets a datagram this often, to bring its slower measurements up to date.
const REFRESH: Span = Span::from_secs(2);

/// It gets the trunk back if nothing is sent for this long, since it may have to probe.
const LONGEST_PAUSE: Span = Span::from_millis(50);

const ACK_DELAY: Span = Side::Edge.ack_delay();

/// The working state of an access trunk on its fast path. Each direction reads `state` and one key, which lie together.
#[repr(C, align(64))]
pub struct FastPath {
    opener: Key,
    state: State,
    sealer: Key,
    bundles: [u8; unacked::BYTES],
}

struct State {
    id: AccessId,
    address: SocketAddr,
    alias: u16,
    until: Instant,
    /// How many of the peer's datagrams this end had missed before.
    missed: u16,
    /// The newest datagram received, when it came, and when the one before it did.
    newest: u64,
    heard: [Instant; 2],
    heard_promptly: Instant,
    /// The newest that has been acknowledged, and when the next must be.
    acked: u64,
    ack_due: Instant,
    unacked: Unacked,
    last_sent: Instant,
    /// When the newest datagram that the peer has acknowledged was sent, and when it said so.
    confirmed: Instant,
    answered_at: Instant,
    bytes_sent: usize,
    clock: FrozenClock,
    rtt: RoundTrip,
    meter: Meter<200>,
    steady_meter: Meter<500>,
}

impl FastPath {
    pub fn id(&self) -> AccessId {
        self.state.id
    }

    /// Takes a datagram with a short header, and appends its payload to `into`. Returns `None`, and changes nothing, if
    /// it is not the usual one.
    #[inline]
    pub fn receive(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        into: &mut Payloads,
        shared: &Shared,
    ) -> Option<Result<(), Rejected>> {
        let it = &self.state;
        let known =
            Context { number: it.newest, stamp: it.clock.newest_stamp(), acked: it.unacked.first - 1 };
        let header = ShortHeader::read(datagram, known).ok()?;
        let acked = match header.ack {
            AckForm::Brief(acked) => acked,
            AckForm::None => known.acked,
            AckForm::Full => return None,
        };
        let held_up = it.clock.held_up(now, header.stamp)?;
        let is_usual = header.number == it.newest + 1
            && header.number <= it.acked + ROUTINE_STEP
            && acked < it.unacked.next_number()
            && held_up < NOTABLE_QUEUE
            && from == it.address
            && now < it.until
            && self.opener.covers(header.number)
            && !shared.stall.is_overloaded(now)
            && shared.stall.woke <= it.confirmed;
        is_usual.then(|| self.open(now, (header, acked, held_up), datagram, into, shared))
    }

    #[inline]
    fn open(
        &mut self,
        now: Instant,
        (header, acked, held_up): (ShortHeader, u64, Span),
        datagram: &mut [u8],
        into: &mut Payloads,
        shared: &Shared,
    ) -> Result<(), Rejected> {
        let it = &mut self.state;
        let mut fields = Reader(self.opener.open(header.framing(), datagram).ok_or(Rejected::Replayed)?);
        let [ack_delay] = if header.ack == AckForm::None { [0] } else { fields.array()? };
        let (ack_delay, lone) = (TICK * u64::from(ack_delay), Lone::read(&header, &mut fields)?);

        (it.newest, it.heard) = (header.number, [now, it.heard[0]]);
        it.heard_promptly = it.heard_promptly.max(now - held_up);
        it.ack_due = it.ack_due.min(now + ACK_DELAY);
        let sent = it.clock.heard(now, header.stamp);
        if let Some(at) = it.unacked.acknowledge(acked) {
            (it.confirmed, it.answered_at) = (at, now);
            it.clock.answered(at, ack_delay);
            it.rtt.sample(now, at, now - at - ack_delay, shared.stall.is_recent(now));
        }
        lone.deliver(header.stamp.0 as u32, sent, fields.0, into);
        Ok(())
    }

    /// Keeps a payload for [`Self::transmit`]. Returns false, and changes nothing, if it is not the usual one.
    #[inline]
    pub fn send(&mut self, now: Instant, payload: &Payload) -> bool {
        payload.class == TrafficClass::Audio
            && payload.head.first() == Some(&(Kind::Audio as u8))
            && self.state.unacked.push(now, payload, &mut self.bundles)
    }

    /// Whether a payload waits for [`Self::transmit`].
    pub fn has_unsent(&self) -> bool {
        self.state.unacked.has_unsent
    }

    /// Sends the payload that waits, if there is one. Returns false, and changes nothing, if the session must.
    #[inline]
    pub fn transmit(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) -> bool {
        let it = &mut self.state;
        let Some(bundle) = it.unacked.unsent(&self.bundles) else { return true };
        let is_usual = now - it.confirmed < STAMP_REACH
            && self.sealer.covers(it.unacked.next_number())
            && !shared.stall.is_overloaded(now);
        let stamp = ShortHeader::stamp_at(now);
        let Some(lone) = Lone::of(now, bundle).filter(|_| is_usual) else { return false };

        // An acknowledgement's delay ends at the stamp, so a datagram that came after that waits for the next.
        let Some(skipped) = it.heard.iter().position(|&heard| heard <= stamp) else { return false };
        let acked = it.newest - skipped as u64;
        let pressure = if shared.stall.is_recent(now) { Pressure::Behind } else { Pressure::None };
        let ack = Ack { pressure, ..routine_ack(acked, it.missed, stamp - it.heard[skipped]) };
        let ack = Some(ack).filter(|_| acked > it.acked);
        if ack.is_some() {
            (it.acked, it.ack_due) =
                (acked, if skipped == 0 { Instant::NEVER } else { it.heard[0] + ACK_DELAY });
        }

        let (number, form) = (it.unacked.next_number(), AckForm::of(ack.as_ref(), Some(acked)));
        let (header, mut size) =
            (ShortHeader { kind: lone.kind, alias: it.alias, number, stamp, ack: form }, 0);
        out.write(it.address, |bytes| {
            let start = bytes.len();
            write_short(&header, ack.as_ref(), lone, bundle, bytes);
            self.sealer.seal(header.framing(), bytes, start);
            size = bytes.len() - start + IP_UDP_OVERHEAD;
        });
        shared.scheduler.charge_overhead(now, LinkId::LOCAL, size - bundle.len());
        shared.counters.sent += 1;
        it.unacked.note_sent(now);
        (it.last_sent, it.bytes_sent) = (now, it.bytes_sent + size);
        it.meter.add(now, size);
        it.steady_meter.add(now, size);
        true
    }

    /// When the session must have the trunk back, if nothing happens first. None of its own timers would be earlier.
    #[inline]
    pub fn deadline(&self) -> Instant {
        let it = &self.state;
        let overdue = it.unacked.oldest() + it.rtt.usual + ACK_DELAY + LEAST_LOSS_MARGIN;
        it.ack_due.min(overdue).min(it.last_sent + LONGEST_PAUSE)
    }

    /// [`Quality::rtt`] and [`Quality::last_rtt`].
    pub fn round_trips(&self) -> (Span, Span) {
        (self.state.rtt.path, self.state.rtt.latest)
    }

    /// Brings up to date the `quality` that the session gives.
    pub fn update(&self, now: Instant, quality: Quality) -> Quality {
        let it = &self.state;
        Quality {
            rtt: it.rtt.path,
            last_rtt: it.rtt.latest,
            queueing_delay: it.rtt.queueing_delay(),
            scatter: it.rtt.scatter(),
            sent: it.steady_meter.rate(now),
            heard: it.heard[0],
            heard_promptly: it.heard_promptly,
            confirmed: it.confirmed,
            awaited: it.unacked.oldest(),
            ..quality
        }
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        if pass.receives() {
            pass.fetch(&self.opener);
        }
        if let Some(pass) = pass.follow(&self.state).filter(|pass| pass.sends()) {
            self.state.unacked.prefetch(pass, &self.bundles);
        }
        if pass.sends() {
            pass.fetch(&self.sealer);
        }
    }
}
