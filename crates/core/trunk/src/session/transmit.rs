//! What a session sends, and when: resends, fresh bundles, parity, then acknowledgements and probes.

use wire::{Instant, MAX_DATAGRAM, Outbox, Rate, Span, TrafficClass};

use super::{Challenge, Outflow, REST_AFTER, Session, Shared, Side, outlook};
use crate::format::{FRAME, MAX_BUNDLE};
use crate::repair::{Encoder, ParityNeed};
use crate::{Counters, Repair};

/// The least time between acknowledgements that merely ride along.
const ACK_SPACING: Span = Span::from_millis(2);
/// What a datagram has room for beside the longest bundle, a token and a resend's distance.
const ACK_ROOM: usize = MAX_DATAGRAM - FRAME - MAX_BUNDLE - 8 - 5;
/// A datagram with a token and nothing else. It is shorter than any that a caller sends.
const CHALLENGE: usize = FRAME + 8;
/// Bundles this near the longest of their batch are padded to it, so that one send can segment them all.
const MOST_PADDING: usize = 40;
/// A bundle of audio falls short by up to a packet. In a batch of so many, that much is worth padding: the kernel
/// would otherwise take half of the relay's time, to save a twentieth of the bytes.
const LONG_BATCH: usize = 4;
const MOST_PADDING_IF_LONG: usize = 200;
/// Probes to prove a link's base round trip are this far apart, until the session has sent several windows' worth.
const PROVING_SPACING: Span = Span::from_millis(50);
const PROVING_DATAGRAMS: u64 = 100;
/// When a payload is due is known only this well: it rests on a guess at the far caller's access leg.
const ROUGHLY: Span = Span::from_millis(20);
/// How often repair that waits for the budget, or for the scheduler, is looked at again.
const BUDGET_RETRY: Span = Span::from_millis(5);

/// A trunk between relays that sends less than this carries not even one call, and keeps no buffers. Most trunks are such.
const BUSY: Rate = Rate::from_kbps(24);

/// What goes in a datagram after its label.
#[derive(Clone, Copy)]
pub(super) enum Load {
    Nothing,
    Bundle {
        index: u32,
        /// It is padded to the first, unless that takes more than the second.
        pad_to: (usize, usize),
    },
    /// It is in the shared scratch.
    Parity,
    /// So many zeros, which the peer acknowledges and ignores.
    Padding(usize),
}

impl Session {
    /// Runs what is due. When `closing`, nothing waits for more payloads.
    pub fn advance(&mut self, now: Instant, closing: bool, out: &mut Outbox, shared: &mut Shared) {
        self.probe_spacing = shared.scheduler.probe_spacing(self.link);
        self.review(now, shared);
        self.find_losses(now, shared.settings.repair, &mut shared.counters);
        // Long acknowledgements mean heavy loss. They go first then, since a full queue drops the tail of a batch.
        if self.side.is_relay() && self.receipts.last_ack_len() > ACK_ROOM && self.wants_ack(now) {
            self.emit(now, Load::Nothing, true, out, shared);
        }
        if let Some(outflow) = &mut self.outflow {
            outflow.store.prune(now);
            if self.side.is_relay() && self.meter.rate(now) < BUSY {
                outflow.store.shrink();
            }
            outflow.budget.top_up(now, self.meter.rate(now));
            self.send_bundles(now, closing, out, shared);
            self.send_resends(now, out, shared);
            self.send_parity(now, out, shared);
            self.send_paced(now, out, shared);
        }
        if now >= self.receipts.deadline().min(self.probe_at()) {
            self.emit(now, Load::Nothing, true, out, shared);
        }
        self.probe_mtu_early(now, out, shared);
        // What was just sent may be the witness that a suspicion lacked.
        self.review(now, shared);
        self.rest_if_idle(now);
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self, now: Instant) -> Instant {
        let review = self.watch.review_at(&outlook(self.side, &self.flight, &self.rtt, &self.loss));
        let rest = self.worked.map_or(Instant::NEVER, |worked| worked + REST_AFTER);
        let mut deadline = review.min(rest).min(self.receipts.deadline()).min(self.probe_at());
        if let Some(outflow) = &self.outflow {
            if self.watch.silent_since.is_none() {
                deadline = deadline.min(self.flight.loss_deadline(self.patience()));
                if !outflow.lost.is_empty() {
                    deadline = deadline.min(now + BUDGET_RETRY);
                }
            }
            let parity = outflow.encoder.as_ref().map_or(Instant::NEVER, |encoder| encoder.deadline());
            deadline = deadline.min(parity.max(outflow.parity_from)).min(self.flush_at(now, outflow));
            deadline = deadline.min(self.pacing_deadline(now));
        }
        deadline
    }

    fn review(&mut self, now: Instant, shared: &mut Shared) {
        let outlook = outlook(self.side, &self.flight, &self.rtt, &self.loss);
        shared.counters.silences += u64::from(self.watch.review(now, &outlook, shared.stall));
    }

    fn probe_at(&self) -> Instant {
        if self.is_new() && self.flight.awaited.is_none() && self.side != Side::Edge {
            return self.heard;
        }
        let mut wanted = self.watch.probe_at(self.side, self.loss.is_in_doubt() || self.rtt.is_in_doubt());
        // A link may carry nothing until a failure needs it. An access trunk has its call's packets to measure by.
        if self.side.is_relay() && self.flight.next_number() < PROVING_DATAGRAMS && !self.clock.is_proven() {
            wanted = wanted.min(self.watch.probed_at + PROVING_SPACING);
        }
        wanted.max(self.watch.probed_at + self.probe_spacing)
    }

    /// How long an answer may take before its bundle is taken for lost.
    pub(super) fn patience(&self) -> Span {
        // The greater of the two, as in RFC 9002. Otherwise all that a deep queue holds would be sent again.
        self.rtt.usual.max(self.rtt.latest)
            + self.flight.ack_delay
            + (self.rtt.spread * 4).max(Span::from_millis(4))
    }

    /// How long a datagram takes to reach the peer, any queue being put down to the way out.
    fn one_way(&self) -> Span {
        self.rtt.usual - self.rtt.path / 2
    }

    fn wants_ack(&self, now: Instant) -> bool {
        now >= self.receipts.deadline() || self.receipts.has_news(now, ACK_SPACING)
    }

    pub(super) fn may_send(&self) -> bool {
        self.challenge.is_none()
    }

    /// Has the open bundle leave at once, if the wait for more could make a payload that is due at `deadline` then late.
    pub(super) fn hurry(&mut self, now: Instant, deadline: Instant) -> bool {
        let (arrival, wait) = (now + self.one_way(), self.side.bundling());
        let is_pressing =
            wait > Span::ZERO && arrival < deadline + ROUGHLY && deadline < arrival + wait + ROUGHLY;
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

    fn find_losses(&mut self, now: Instant, repair: Repair, counters: &mut Counters) {
        // On a silent trunk everything looks lost. It is for the owner to reclaim, or for later.
        while self.watch.silent_since.is_none()
            && let Some(index) = self.flight.poll_lost(now, self.patience(), self.loss.share(), &mut self.mtu)
        {
            if let (Some(outflow), Repair::Resend | Repair::Mixed) = (&mut self.outflow, repair) {
                outflow.lost.push_back(index);
            }
        }
        counters.mtu_black_holes += u64::from(self.mtu.detect_black_hole(self.flight.next_number()));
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
        for left in (0..count).rev() {
            let Some(index) = self.take_bundle(now, shared.settings.repair) else { break };
            // The acknowledgement rides last, where a datagram of another size does not break the run.
            self.emit(now, Load::Bundle { index, pad_to }, left == 0, out, shared);
        }
    }

    /// Takes the next unsent bundle, and has parity cover it if it needs that.
    fn take_bundle(&mut self, now: Instant, repair: Repair) -> Option<u32> {
        let (number, loss, arrival) = (self.flight.next_number(), self.loss_to_cover(), now + self.one_way());
        let round = (repair == Repair::Mixed).then(|| self.patience() + self.flight.reordering);
        let (may_send, bursts) = (self.may_send(), self.flight.bursts.is_so(now));
        let has_room = self.has_room_for_parity(now);
        let outflow = self.outflow.as_mut().filter(|_| may_send)?;
        let (index, bundle) = outflow.store.take_unsent(number);
        let (fresh, mut in_bursts) = (usize::from(bundle.len) + FRAME, false);
        if matches!(repair, Repair::Fec | Repair::Mixed)
            && has_room
            && !bundle.only_link_state
            && self.watch.silent_since.is_none()
            && let Some(need) = ParityNeed::of(loss, bursts, bundle.first_deadline - arrival, round)
        {
            bundle.covered_until = Some(now + Encoder::REACH);
            outflow.encoder.get_or_insert_default().add(now, number, index, bundle, need);
            in_bursts = need.in_bursts;
        }
        outflow.budget.earn(fresh, in_bursts);
        Some(index)
    }

    /// Sends so many bytes of padding, to find out whether the link has room for them.
    pub fn pad(&mut self, now: Instant, bytes: usize, out: &mut Outbox, shared: &mut Shared) {
        self.open_outflow(now);
        self.emit(now, Load::Padding(bytes), false, out, shared);
    }

    fn send_resends(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        let (arrival, is_silent) = (now + self.one_way(), self.watch.silent_since.is_some());
        // Those before this one wait for the scheduler, which may still have room for audio behind them.
        let mut next = 0;
        while let Some(&index) = self.outflow.as_ref().and_then(|outflow| outflow.lost.get(next))
            && let (may_send, Some(outflow)) =
                (self.may_send() && self.has_room_for_resend(now), &mut self.outflow)
        {
            let wanted =
                outflow.store.get(index).filter(|bundle| !bundle.settled && arrival <= bundle.last_deadline);
            let Some(bundle) = wanted else {
                outflow.lost.remove(next);
                continue;
            };
            if is_silent || !may_send || !outflow.budget.allows_resend() {
                break;
            }
            if !shared.scheduler.allows_repair(now, self.link, bundle.class.protection()) {
                next += 1;
                continue;
            }
            outflow.budget.spend(usize::from(bundle.len) + FRAME);
            outflow.lost.remove(next);
            shared.counters.resent += 1;
            self.emit(now, Load::Bundle { index, pad_to: (0, 0) }, true, out, shared);
        }
    }

    fn send_parity(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        while let Some(outflow) = &mut self.outflow
            && let Some(encoder) = outflow.encoder.as_mut().filter(|encoder| now >= encoder.deadline())
        {
            if !shared.scheduler.allows_repair(now, self.link, TrafficClass::VideoProtection) {
                outflow.parity_from = now + BUDGET_RETRY;
                return;
            }
            let Some(row) = encoder.poll(now, self.loss.feared()) else { return };
            shared.scratch.clear();
            let may_send = self.challenge.is_none() && outflow.budget.allows_parity();
            if may_send && row.write(&outflow.store, &mut shared.scratch).is_some() {
                outflow.budget.spend(shared.scratch.len() + FRAME);
                shared.counters.parity += 1;
                self.emit(now, Load::Parity, false, out, shared);
            }
        }
    }

    /// Sends one datagram. If it `has_room`, an acknowledgement and a probe that are due ride in it.
    fn emit(&mut self, now: Instant, load: Load, has_room: bool, out: &mut Outbox, shared: &mut Shared) {
        let is_bare = matches!(load, Load::Nothing);
        let purpose = self.receipts.purpose();
        // The peer of a new session may need the acknowledgement to tell its payloads' ages.
        let must_ack = is_bare || (self.is_new() && !matches!(load, Load::Parity));

        shared.ack.clear();
        if must_ack || (has_room && self.wants_ack(now)) {
            let (is_behind, mtu) = (shared.stall.is_recent(now), self.mtu.size());
            self.receipts.write_ack(
                now,
                (is_behind, self.is_muted(now)),
                mtu,
                &mut shared.scratch,
                &mut shared.ack,
            );
        }
        let urgent = has_room && now >= self.probe_at();
        if let Some(Challenge { credit, .. }) = self.challenge {
            if CHALLENGE + shared.ack.len() > credit {
                shared.ack.clear();
            }
            // One that has not been paid for is as good as lost on the way.
            let out = if CHALLENGE <= credit { out } else { &mut Outbox::default() };
            return self.seal(now, load, purpose, urgent, out, shared);
        }
        if is_bare || shared.ack.len() <= ACK_ROOM {
            return self.seal(now, load, purpose, urgent, out, shared);
        }
        // A long one follows on its own. It can't go first: a fresh bundle has been given its number.
        let ack = std::mem::take(&mut shared.ack);
        self.seal(now, load, purpose, urgent, out, shared);
        shared.ack = ack;
        self.seal(now, Load::Nothing, purpose, false, out, shared);
    }
}
