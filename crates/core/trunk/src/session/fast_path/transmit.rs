//! The fast path's output: audio, and an acknowledgement that no audio came in time to carry.

use wire::{IP_UDP_OVERHEAD, Instant, Kind, Outbox, TrafficClass};

use super::{ACK_DELAY, FastPath, State};
use crate::cipher::Framing;
use crate::format::{Ack, BodyKind, Pressure, SessionHeader};
use crate::session::Shared;
use crate::session::compression::{Lone, routine_ack, write_short};
use crate::short_header::{AckForm, STAMP_REACH, ShortHeader};
use crate::{LinkId, Payload};

impl FastPath {
    /// Keeps a payload for [`Self::advance`]. Returns false, and changes nothing, if it is not the usual one.
    #[inline]
    pub fn send(&mut self, now: Instant, payload: &Payload) -> bool {
        matches!(payload.class, TrafficClass::Audio | TrafficClass::AudioProtection)
            && payload.head.first() == Some(&(Kind::Audio as u8))
            && self.state.unacked.push(now, payload, &mut self.bundles)
    }

    /// Whether a payload waits for [`Self::advance`].
    pub fn has_unsent(&self) -> bool {
        self.state.unacked.has_unsent
    }

    /// Sends what is due, and returns its next deadline. `None` means that the session must have the trunk back.
    #[inline]
    pub fn advance(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) -> Option<Instant> {
        if self.has_unsent() || (self.state.ack_due..self.expiry()).contains(&now) {
            self.transmit(now, out, shared)?;
        }
        Some(self.deadline()).filter(|&deadline| deadline > now)
    }

    /// Returns `None`, and changes nothing, if the session must send it.
    #[inline]
    fn transmit(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) -> Option<()> {
        let it = &mut self.state;
        let (number, bundle) = (it.unacked.next_number(), it.unacked.next_bundle(&self.bundles)?);
        let is_usual = now - it.confirmed < STAMP_REACH
            && self.sealer.covers(number)
            && !shared.stall.is_overloaded(now);
        let lone = is_usual.then(|| Lone::of(now, bundle))?;
        let stamp = if lone.is_some() { ShortHeader::stamp_at(now) } else { now };
        let pressure = if shared.stall.is_recent(now) { Pressure::Behind } else { Pressure::None };
        let ack = it.take_ack(stamp)?.map(|ack| Ack { pressure, ..ack });

        let mut size = 0;
        out.write(it.address, |bytes| {
            let start = bytes.len();
            let framing = if let Some(lone) = lone {
                let form = AckForm::of(ack.as_ref(), Some(it.acked).filter(|_| it.last_short == it.newest));
                let header = ShortHeader { kind: lone.kind, alias: it.alias, number, stamp, ack: form };
                write_short(&header, ack.as_ref(), lone, bundle, bytes);
                header.framing()
            } else {
                let body_kind = if bundle.is_empty() { BodyKind::Nothing } else { BodyKind::NEW_BUNDLE };
                SessionHeader { body_kind, ..SessionHeader::of_bundle(now.0 as u32, ack) }
                    .write(it.session, number, bytes);
                bytes.extend_from_slice(bundle);
                Framing::full(number)
            };
            self.sealer.seal(framing, bytes, start);
            size = bytes.len() - start + IP_UDP_OVERHEAD;
        });
        shared.scheduler.charge_overhead(now, LinkId::LOCAL, size - bundle.len());
        shared.counters.sent += 1;
        it.spoke = if bundle.is_empty() { it.spoke } else { now };
        it.unacked.note_sent(now);
        (it.last_sent, it.bytes_sent) = (now, it.bytes_sent + size);
        it.meter.add(now, size);
        it.steady_meter.add(now, size);
        Some(())
    }
}

impl State {
    /// The acknowledgement for a datagram with this `stamp`, if there is news. `None` if only the session can tell.
    #[inline]
    fn take_ack(&mut self, stamp: Instant) -> Option<Option<Ack<'static>>> {
        // Its delay ends at the stamp, so a datagram that came after that waits for the next.
        let skipped = self.heard.iter().position(|&heard| heard <= stamp)?;
        let acked = self.newest - skipped as u64;
        Some((acked > self.acked).then(|| {
            self.acked = acked;
            self.ack_due = if skipped == 0 { Instant::NEVER } else { self.heard[0] + ACK_DELAY };
            routine_ack(acked, self.missed, stamp - self.heard[skipped])
        }))
    }
}
