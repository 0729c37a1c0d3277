//! When a session may take its fast path, and how its state moves there and back.

use wire::{IP_UDP_OVERHEAD, Instant, Kind, Span, TrafficClass};

use super::unacked::{self, Unacked, audio_in};
use super::{ACK_DELAY, FastPath, LONGEST_PAUSE, REFRESH, State};
use crate::format::{DATAGRAM_OVERHEAD, Pressure, TAG};
use crate::session::loss_detection::AckRequest;
use crate::session::retransmit::LEAST_LOSS_MARGIN;
use crate::session::store::Packing;
use crate::session::{Outflow, Session};
use crate::short_header::SHORT_HEADER;
use crate::{AccessId, LinkId, Payload};

impl Outflow {
    /// Whether it has no video to pace, and nothing left to send or repair.
    fn is_quiet(&self) -> bool {
        self.last_mile.is_none()
            && self.store.unsent() == 0
            && self.lost.is_empty()
            && self.held.is_empty()
            && self.encoder.as_ref().is_none_or(|encoder| encoder.deadline() == Instant::NEVER)
    }
}

impl Session {
    /// Moves to the fast path, if the datagram that has just come leaves the session in its usual state.
    pub fn take_fast_path(&mut self, now: Instant, id: AccessId) -> Option<Box<FastPath>> {
        let (outflow, alias) = (self.outflow.as_deref()?, self.compression.alias?);
        if !(outflow.is_quiet() && self.is_talking_in_step(now) && self.is_untroubled(now)) {
            return None;
        }
        let (mut unacked, mut bundles) = (Unacked::new(self.flight.unanswered().start), [0; unacked::BYTES]);
        for (at, index) in self.flight.routine()? {
            let bundle =
                outflow.store.get(index?).filter(|it| it.class == TrafficClass::Audio && !it.settled)?;
            let mut payloads = audio_in(outflow.store.bytes(bundle), at, bundle.last_deadline);
            let is_audio = |payload: &Payload| payload.body.first() == Some(&(Kind::Audio as u8));
            (bundle.number == unacked.next_number()
                && payloads.all(|it| is_audio(&it) && unacked.push(at, &it, &mut bundles)))
            .then_some(())?;
            unacked.note_sent(at);
        }
        unacked.has_headroom().then_some(())?;
        let (newest, until) = (self.receipts.newest(), now + REFRESH);
        let (opener, sealer) = (self.opener.key(newest).clone(), self.sealer.key(unacked.first).clone());
        let state = State {
            id,
            address: self.address,
            side: self.side,
            session: self.id,
            alias,
            until,
            missed: self.receipts.missed(),
            peer_missed: self.compression.missed,
            newest,
            last_short: newest,
            heard: self.receipts.last_arrivals(),
            heard_promptly: self.heard_promptly,
            acked: self.receipts.acked(),
            ack_due: self.receipts.deadline(),
            unacked,
            last_sent: self.last_sent,
            spoke: self.last_sent,
            grace: self.liveness.least_grace(self.side).max(LEAST_LOSS_MARGIN),
            confirmed: self.flight.confirmed,
            answered_at: self.flight.answered_at,
            bytes_sent: 0,
            clock: self.clock.freeze(now, until)?,
            rtt: self.rtt,
            meter: self.meter,
            steady_meter: self.steady_meter,
        };
        let (fast_path, outflow) = (FastPath { opener, state, sealer, bundles }, self.outflow.as_mut()?);
        Some(match outflow.spare.take() {
            Some(mut spare) => {
                *spare = fast_path;
                spare
            }
            None => Box::new(fast_path),
        })
    }

    /// Whether both ends send audio, with short headers.
    fn is_talking_in_step(&self, now: Instant) -> bool {
        now < self.spoke + ACK_DELAY
            && self.compression.last_heard == Some(self.receipts.newest())
            && self.receipts.has_nothing_to_report(now)
            && self.flight.unanswered().count() < unacked::MOST as usize
            && self.is_in_step(now)
            && (self.flight.ack_delay, self.flight.reordering) == (ACK_DELAY, Span::ZERO)
    }

    /// Whether no loss, delay, overload or change of address needs watching.
    fn is_untroubled(&self, now: Instant) -> bool {
        self.link == LinkId::LOCAL
            && (self.challenge.is_none() && self.echo.is_none() && self.disowned.is_none())
            && (!self.is_strained && self.peers_pressure <= Pressure::Behind)
            && (self.loss_to_cover() == 0.0 && !self.loss.needs_samples() && !self.flight.bursts.is_so(now))
            && self.liveness.is_calm(self.side, LEAST_LOSS_MARGIN, LONGEST_PAUSE)
    }

    /// Takes the state back, and leaves the session as if it had sent and received all that the fast path has.
    pub fn leave_fast_path(&mut self, fast_path: Box<FastPath>) {
        let (it, outflow) =
            (&fast_path.state, self.outflow.as_mut().expect("it had one when it took the fast path"));
        self.receipts.catch_up(it.newest, it.heard, it.acked, it.ack_due);
        self.compression.last_heard = Some(it.last_short);
        self.clock.thaw(it.heard[0], &it.clock);
        (self.heard, self.heard_promptly, self.last_sent) = (it.heard[0], it.heard_promptly, it.last_sent);
        (self.rtt, self.meter, self.steady_meter) = (it.rtt, it.meter, it.steady_meter);

        self.flight.catch_up(it.unacked.first, it.confirmed, it.answered_at);
        let count = (it.unacked.first as u16).wrapping_sub(self.compression.missed);
        self.loss.sample(it.answered_at, it.unacked.first, count);
        self.liveness.note_answer(it.answered_at, it.confirmed, it.rtt.usual - it.rtt.path);
        self.liveness.note_sent(it.spoke, AckRequest::Soon);
        outflow.budget.earn(it.last_sent, it.bytes_sent, false);
        outflow.store.clear();
        (outflow.flushed, self.spoke) = (it.spoke, it.spoke);
        for (at, payloads, was_sent) in it.unacked.datagrams(&fast_path.bundles) {
            for payload in payloads {
                outflow.store.push(at, &payload, Packing::in_order(unacked::BYTES));
                self.spoke = at;
            }
            if outflow.store.unsent() == 0 {
                self.flight.record(at, DATAGRAM_OVERHEAD + IP_UDP_OVERHEAD, None, AckRequest::Never);
            } else if was_sent {
                let (index, bundle) = outflow.store.take_unsent(self.flight.next_number());
                let size = usize::from(bundle.len) + SHORT_HEADER + TAG + IP_UDP_OVERHEAD;
                self.flight.record(at, size, Some(index), AckRequest::Soon);
            }
        }
        (self.needed, self.worked) = (self.spoke, Some(self.spoke.max(self.heard)));
        outflow.spare = Some(fast_path);
    }
}
