//! A session's send path, in order: new bundles, retransmissions, parity, paced video, acknowledgements and probes.

use wire::{Instant, MAX_DATAGRAM, Outbox, Rate, Span, TrafficClass};

use super::{Challenge, DOWN_AFTER, Outflow, REST_AFTER, Session, Shared, Side, observed};
use crate::LinkId;
use crate::format::{BodyKind, DATAGRAM_OVERHEAD, MAX_BUNDLE, SessionHeader};
use crate::repair::{Encoder, ParityNeed};

/// The least time between piggybacked acknowledgements.
const ACK_SPACING: Span = Span::from_millis(2);
/// The space for an acknowledgement beside the longest bundle, a token and a retransmission's `resend_offset` field.
const ACK_SPACE: usize = MAX_DATAGRAM - DATAGRAM_OVERHEAD - MAX_BUNDLE - 8 - 5;
/// The length of a datagram with only a token. It is shorter than any that a caller sends.
const CHALLENGE: usize = DATAGRAM_OVERHEAD + 8;
/// Bundles this close to the longest of their batch are padded to its length, so that UDP GSO can send them together.
const MOST_PADDING: usize = 40;
/// Batches of this many bundles get up to `MOST_PADDING_IF_LONG`, since an audio bundle can be a whole packet short. It
/// adds a twentieth to the bytes, but without it the kernel takes half of the relay's CPU time.
const LONG_BATCH: usize = 4;
const MOST_PADDING_IF_LONG: usize = 200;
/// The interval between probes that prove a link's base RTT, during a session's first `PROVING_DATAGRAMS`.
const PROVING_SPACING: Span = Span::from_millis(50);
const PROVING_DATAGRAMS: u64 = 100;
/// The least interval between the probes of a trunk without media, while its link's queue overflows.
const IDLE_SPACING_IN_OVERFLOW: Span = Span::from_millis(500);
/// The uncertainty of a payload's deadline, which rests on an estimate of the far caller's access latency.
const DEADLINE_ERROR: Span = Span::from_millis(20);
/// How often repair that waits for the budget, or for the scheduler, is looked at again.
const BUDGET_RETRY: Span = Span::from_millis(5);

/// A trunk between relays that sends less than this carries no call, and frees its buffers. Most are so idle.
const BUSY: Rate = Rate::from_kbps(24);

/// What goes in a datagram after its header.
#[derive(Clone, Copy)]
pub(super) enum Load {
    Nothing,
    Bundle {
        index: u32,
        /// The length to pad to, and the most padding allowed. If more is needed, there is none.
        pad_to: (usize, usize),
    },
    /// The parity is in `Shared::scratch`.
    Parity,
    /// So many zeros, which the peer acknowledges and ignores.
    Padding(usize),
}

/// What decides whether a bundle needs parity, besides its deadline.
#[derive(Clone, Copy)]
struct Risk {
    loss: f32,
    in_bursts: bool,
    arrival: Instant,
    /// How long a retransmission takes.
    round: Span,
}

impl Session {
    /// Runs the session's timers and sends what is ready. When `closing`, the open bundle is sent at once.
    pub fn advance(&mut self, now: Instant, closing: bool, out: &mut Outbox, shared: &mut Shared) {
        self.run = None;
        self.probe_spacing = shared.scheduler.probe_spacing(self.link);
        (self.liveness.patience, self.overload) = Default::default();
        if self.is_idle_link(now) && now >= self.needed + DOWN_AFTER {
            let (patience, overload) = (shared.stall.patience(now), shared.stall.overload(now));
            self.liveness.patience =
                if self.liveness.is_being_checked(&self.flight) { overload } else { patience };
            self.overload = overload;
        }
        self.review_strain(now, shared.stall);
        self.review(now, shared);
        self.find_losses(now, &mut shared.counters);
        // Long acknowledgements mean heavy loss. They go first then, since a full queue drops the tail of a batch.
        if self.side.is_relay() && self.receipts.last_ack_len() > ACK_SPACE && self.wants_ack(now) {
            self.emit(now, Load::Nothing, true, out, shared);
        }
        if let Some(outflow) = &mut self.outflow {
            outflow.store.prune(now);
            if self.side.is_relay() && self.meter.rate(now) < BUSY {
                outflow.store.shrink();
            }
            outflow.budget.top_up(now, self.meter.rate(now), self.is_strained);
            self.release(now);
            self.send_bundles(now, closing, out, shared);
            self.retransmit(now, out, shared);
            self.send_parity(now, out, shared);
            self.send_paced(now, out, shared);
        }
        if now >= self.ack_or_probe_at(now) {
            self.emit(now, Load::Nothing, true, out, shared);
        }
        self.probe_mtu_early(now, out, shared);
        // What was just sent may complete the detect multiplier.
        self.review(now, shared);
        self.rest_if_idle(now);
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self, now: Instant) -> Instant {
        let review = self.liveness.review_at(&observed(self.side, &self.flight, &self.rtt, &self.loss));
        let rest = self.worked.map_or(Instant::NEVER, |worked| worked + REST_AFTER);
        let mut deadline = review.min(rest).min(self.ack_or_probe_at(now));
        if let Some(outflow) = &self.outflow {
            if self.liveness.silent_since.is_none() {
                deadline = deadline.min(self.flight.loss_deadline(self.loss_timeout()));
                if !outflow.lost.is_empty() {
                    deadline = deadline.min(now + BUDGET_RETRY);
                }
            }
            let parity = outflow.encoder.as_ref().map_or(Instant::NEVER, |encoder| encoder.deadline());
            deadline = deadline.min(parity.max(outflow.parity_from)).min(self.flush_at(now, outflow));
            deadline = deadline.min(if self.can_release(now) { now } else { self.pacing_deadline(now) });
        }
        deadline
    }

    fn review(&mut self, now: Instant, shared: &mut Shared) {
        let observed = observed(self.side, &self.flight, &self.rtt, &self.loss);
        shared.counters.silences += u64::from(self.liveness.review(now, &observed, shared.stall));
    }

    fn ack_or_probe_at(&self, now: Instant) -> Instant {
        self.bare_datagram_at(now, self.receipts.deadline().min(self.probe_at(now)))
    }

    fn probe_at(&self, now: Instant) -> Instant {
        if self.is_new() && self.flight.awaited.is_none() && self.side != Side::Edge {
            return self.heard;
        }
        let mut wanted =
            self.liveness.probe_at(self.side, false).min(self.sample_at(now).max(self.sample_turn));
        if now >= self.spoke + DOWN_AFTER && self.overflow(now).is_some() {
            wanted = wanted.max(self.liveness.probed_at + IDLE_SPACING_IN_OVERFLOW);
        }
        wanted = wanted.max(self.suspended_probe_at(now));
        wanted.max(self.liveness.probed_at + self.probe_spacing.max(self.overload)).max(self.probe_turn)
    }

    /// When a measurement of the path wants a probe, if the routine ones are too few for it.
    fn sample_at(&self, now: Instant) -> Instant {
        // On a last mile a longer RTT is most likely a queue, which probes would lengthen.
        let needs_samples = self.loss.needs_samples() || (self.side.is_relay() && self.rtt.needs_samples());
        let needs_samples = needs_samples || self.overflow(now).is_some();
        let wanted = if needs_samples { self.liveness.probe_at(self.side, true) } else { Instant::NEVER };
        let spacing = self
            .local_loss
            .probe_spacing(now)
            .filter(|_| self.liveness.silent_since.is_none() && !self.is_strained);
        let wanted = spacing.map_or(wanted, |spacing| wanted.min(self.liveness.ack_requested_at + spacing));
        // A link may be idle until a failover needs it. An access trunk measures with its call's packets.
        if self.side.is_relay() && self.flight.next_number() < PROVING_DATAGRAMS && !self.clock.is_proven() {
            return wanted.min(self.liveness.probed_at + PROVING_SPACING);
        }
        wanted
    }

    /// Whether it crosses a link between relays, and has lately sent no media.
    fn is_idle_link(&self, now: Instant) -> bool {
        self.side.is_relay() && self.link != LinkId::LOCAL && now >= self.spoke + DOWN_AFTER
    }

    /// The one-way delay to the peer, assuming that any queue is in the outgoing direction.
    pub(super) fn one_way(&self) -> Span {
        self.rtt.usual - self.rtt.path / 2
    }

    fn wants_ack(&self, now: Instant) -> bool {
        now >= self.receipts.deadline()
            || self.receipts.has_news(now, ACK_SPACING)
            || self.has_untold_overload()
    }

    pub(super) fn may_send(&self) -> bool {
        self.challenge.is_none()
    }

    /// Flushes the open bundle if waiting for more payloads could make one miss its `deadline`. Returns whether it did.
    pub(super) fn hurry(&mut self, now: Instant, deadline: Instant) -> bool {
        let (arrival, wait) = (now + self.one_way(), self.side.bundling());
        let is_pressing = wait > Span::ZERO
            && arrival < deadline + DEADLINE_ERROR
            && deadline < arrival + wait + DEADLINE_ERROR;
        let outflow = self.outflow.as_mut().filter(|_| is_pressing);
        outflow.map(|outflow| outflow.flushed = Instant(0)).is_some()
    }

    fn flush_at(&self, now: Instant, outflow: &Outflow) -> Instant {
        match outflow.store.unsent() {
            0 => Instant::NEVER,
            _ if !self.may_send() => Instant::NEVER,
            1 => self.bundle_closes(now, outflow.flushed),
            _ => outflow.flushed,
        }
    }

    pub(super) fn send_bundles(
        &mut self,
        now: Instant,
        closing: bool,
        out: &mut Outbox,
        shared: &mut Shared,
    ) {
        let closes = self.outflow.as_ref().map_or(now, |outflow| self.bundle_closes(now, outflow.flushed));
        let Some(outflow) = &mut self.outflow else { return };
        let flush = closing || now >= closes;
        let count = outflow.store.unsent().saturating_sub(usize::from(!flush));
        let longest = if count > 1 && self.side.is_relay() { outflow.store.longest_unsent() } else { 0 };
        let pad_to = (longest, if count < LONG_BATCH { MOST_PADDING } else { MOST_PADDING_IF_LONG });
        if flush && count > 0 {
            outflow.flushed = now;
        }
        if count == 0 || !self.may_send() {
            return;
        }
        let risk = self.risk(now);
        for left in (0..count).rev() {
            let Some(index) = self.take_bundle(now, risk) else { break };
            // The acknowledgement goes in the last one, where a different size does not break the GSO batch.
            match left == 0 || self.is_new() {
                true => self.emit(now, Load::Bundle { index, pad_to }, left == 0, out, shared),
                false => self.seal_alone(now, index, pad_to, out, shared),
            }
        }
    }

    /// What the bundles that leave now are exposed to, if parity can be sent for them.
    fn risk(&self, now: Instant) -> Option<Risk> {
        let may_cover = !self.is_strained && self.liveness.silent_since.is_none();
        (may_cover && self.has_capacity_for_parity(now)).then(|| Risk {
            loss: self.loss_to_cover(),
            in_bursts: self.flight.bursts.is_so(now),
            arrival: now + self.one_way(),
            round: self.loss_timeout() + self.flight.reordering,
        })
    }

    /// Takes the next unsent bundle, and has parity cover it if it needs that.
    fn take_bundle(&mut self, now: Instant, risk: Option<Risk>) -> Option<u32> {
        let (number, outflow) = (self.flight.next_number(), self.outflow.as_mut()?);
        let (index, bundle) = outflow.store.take_unsent(number);
        let (fresh, mut in_bursts) = (usize::from(bundle.len) + DATAGRAM_OVERHEAD, false);
        if let Some(risk) = risk
            && !bundle.only_link_state
            && bundle.class != TrafficClass::BestEffort
            && let Some(need) =
                ParityNeed::of(risk.loss, risk.in_bursts, bundle.first_deadline - risk.arrival, risk.round)
        {
            bundle.covered_until = Some(now + Encoder::REACH);
            outflow.encoder.get_or_insert_default().add(now, number, index, bundle, need);
            in_bursts = need.in_bursts;
        }
        outflow.budget.earn(now, fresh, in_bursts);
        Some(index)
    }

    /// Sends `bytes` of padding, to probe the link's bandwidth.
    pub fn pad(&mut self, now: Instant, bytes: usize, out: &mut Outbox, shared: &mut Shared) {
        self.open_outflow(now);
        self.emit(now, Load::Padding(bytes), false, out, shared);
    }

    fn send_parity(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        while let Some(outflow) = &mut self.outflow
            && let Some(encoder) = outflow.encoder.as_mut().filter(|encoder| now >= encoder.deadline())
        {
            if !shared.scheduler.allows_repair(now, self.link, TrafficClass::VideoProtection) {
                outflow.parity_from = now + BUDGET_RETRY;
                return;
            }
            let Some(row) = encoder.poll(now, self.loss.pessimistic()) else { return };
            shared.scratch.clear();
            let may_send = self.challenge.is_none() && outflow.budget.allows_parity();
            if may_send && row.write(&outflow.store, &mut shared.scratch).is_some() {
                outflow.budget.spend(shared.scratch.len() + DATAGRAM_OVERHEAD);
                shared.counters.parity += 1;
                self.emit(now, Load::Parity, false, out, shared);
            }
        }
    }

    /// Sends one datagram. If `may_piggyback`, it also carries an acknowledgement and a probe request that are due.
    pub(super) fn emit(
        &mut self,
        now: Instant,
        load: Load,
        may_piggyback: bool,
        out: &mut Outbox,
        shared: &mut Shared,
    ) {
        let is_bare = matches!(load, Load::Nothing);
        let purpose = self.receipts.purpose();
        // The peer of a new session may need the acknowledgement for its clock offset.
        let must_ack = is_bare || (self.is_new() && !matches!(load, Load::Parity));

        let mut runs = std::mem::take(&mut shared.runs);
        let ack = (must_ack || (may_piggyback && self.wants_ack(now))).then(|| {
            let pressure = self.tell_pressure(now, shared.stall);
            let waited = self.wait_to_tell(pressure, shared.stall);
            let delays_acks = self.is_muted(now) || self.is_thin() || self.wants_bundling();
            self.receipts.take_ack(now, (pressure, waited), delays_acks, self.mtu.size(), &mut runs)
        });
        let ack_len = ack.map_or(0, |_| self.receipts.last_ack_len());
        let ack_now = may_piggyback && (now >= self.probe_at(now) || self.is_blocked(now));
        if let Some(outflow) = self.outflow.as_mut().filter(|_| ack_now && is_bare) {
            outflow.budget.spend_on_probe(DATAGRAM_OVERHEAD + ack_len);
        }
        if ack_now && self.is_idle_link(now) {
            self.probe_turn = shared.probe_budget.spend(now, shared.stall.patience(now));
            if now < self.liveness.probe_at(self.side, false) {
                self.sample_turn = shared.sample_budget.spend(now, shared.stall.patience(now));
            }
        } else if ack_now && is_bare && self.local_loss.probe_spacing(now).is_some() {
            // A late host discards these samples, so its doubt would never end, and its probes would keep it late.
            let spacing = super::probe_budget::LOCAL_SAMPLE_SPACING + shared.stall.patience(now);
            self.sample_turn = shared.local_sample_budget.spend(now, spacing);
        }
        let header = SessionHeader {
            purpose,
            ack_now,
            stamp: now.0 as u32,
            token: None,
            ack,
            body_kind: BodyKind::Nothing,
        };
        if let Some(Challenge { credit, .. }) = self.challenge {
            // A challenge beyond the anti-amplification limit is discarded, as if the network had lost it.
            let out = if CHALLENGE <= credit { out } else { &mut Outbox::default() };
            let ack = ack.filter(|_| CHALLENGE + ack_len <= credit);
            self.seal(now, load, SessionHeader { ack, ..header }, out, shared);
        } else if is_bare || ack_len <= ACK_SPACE {
            self.seal(now, load, header, out, shared);
        } else {
            // A long acknowledgement follows in its own datagram. It can't go first: the bundle already has its number.
            self.seal(now, load, SessionHeader { ack: None, ..header }, out, shared);
            self.seal(now, Load::Nothing, SessionHeader { ack_now: false, ..header }, out, shared);
        }
        shared.runs = runs;
    }
}
