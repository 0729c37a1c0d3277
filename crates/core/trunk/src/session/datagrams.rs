//! Builds datagrams: fragments them to fit the path MTU, encrypts them, and records them as sent.

use wire::{IP_UDP_OVERHEAD, Instant, Outbox, Purpose, Span, TrafficClass};

use super::loss_detection::AckRequest;
use super::transmit::Load;
use super::{Outflow, Session, Shared, Side};
use crate::cipher::Framing;
use crate::format::{BodyKind, SessionHeader, WALL_STEP};
use crate::path::split;
use crate::{Counters, LinkId};

/// How often a relay whose wall clock was stepped says so, on a trunk that sends anything.
const WALL_STEP_EVERY: Span = Span::from_secs(1);

/// A datagram that has yet to be given its number.
#[derive(Clone, Copy)]
struct Draft<'a> {
    header: SessionHeader<'a>,
    /// The stored bundle that it carries, which is retransmitted unless this datagram is acknowledged.
    bundle: Option<u32>,
    /// Its body's bytes, unless they are that bundle's.
    bytes: Option<&'a [u8]>,
    padding: usize,
}

impl<'a> Draft<'a> {
    fn body(&self, outflow: Option<&'a Outflow>) -> &'a [u8] {
        let stored = || Some(outflow?.store.bytes(outflow?.store.get(self.bundle?)?));
        self.bytes.or_else(stored).unwrap_or_default()
    }
}

impl Session {
    /// Sends `load`. The `header` is what the datagram would have without it, and without a token.
    #[inline(never)]
    pub(super) fn seal(
        &mut self,
        now: Instant,
        load: Load,
        header: SessionHeader,
        out: &mut Outbox,
        shared: &mut Shared,
    ) {
        self.seal_inline(now, load, header, out, shared);
    }

    /// Sends a bundle and nothing else, as in all but the last datagram of a run. The compiler leaves out the other cases.
    pub(super) fn seal_alone(
        &mut self,
        now: Instant,
        index: u32,
        pad_to: (usize, usize),
        out: &mut Outbox,
        shared: &mut Shared,
    ) {
        let header = SessionHeader::of_bundle(now.0 as u32, None);
        self.seal_inline(now, Load::Bundle { index, pad_to }, header, out, shared);
    }

    #[inline(always)]
    fn seal_inline(
        &mut self,
        now: Instant,
        load: Load,
        header: SessionHeader,
        out: &mut Outbox,
        shared: &mut Shared,
    ) {
        let (number, before) = (self.flight.next_number(), self.flight.bytes_sent);
        let is_split = self.write_to_fit(now, load, header, out, shared);
        self.charge(now, load, number, self.flight.bytes_sent.wrapping_sub(before) as usize, shared);
        if is_split {
            shared.counters.split += 1;
            self.probe_mtu(now, out, shared);
        }
        if let Some(step) = shared.wall_step.filter(|_| self.side.is_relay() && now >= self.next_wall_step) {
            self.next_wall_step = now + WALL_STEP_EVERY;
            let [a, b, c, d] = step.to_le_bytes();
            self.write_aside(now, &[WALL_STEP, a, b, c, d], 0, out, shared);
        }
    }

    /// Writes `load` whole or in halves, and says whether it was split.
    #[inline(always)]
    fn write_to_fit(
        &mut self,
        now: Instant,
        load: Load,
        header: SessionHeader,
        out: &mut Outbox,
        shared: &mut Shared,
    ) -> bool {
        let Shared { scratch, halves, counters, .. } = shared;
        let token = self.challenge.as_ref().map(|challenge| challenge.token).or(self.echo.take());
        let header = SessionHeader { token, ..header };
        let (mut draft, body_len) = self.draft(load, header, scratch);
        let len = draft.header.datagram_len() + body_len;
        let is_resend = matches!(draft.header.body_kind, BodyKind::Bundle { resend_offset: 1.., .. });
        let most = if is_resend { self.mtu.size_for_resend() } else { self.mtu.size() };
        if len <= most {
            draft.padding = draft.padding.min(most - len);
            self.write_inline(now, draft, out, counters);
        } else {
            self.write_halves(now, draft, halves, out, counters);
        }
        len > most
    }

    #[cold]
    fn write_halves(
        &mut self,
        now: Instant,
        draft: Draft,
        halves: &mut Vec<u8>,
        out: &mut Outbox,
        counters: &mut Counters,
    ) {
        let [(first, head), (second, tail)] =
            split(draft.header.body_kind, draft.body(self.outflow.as_deref()), halves);
        let header = SessionHeader { body_kind: BodyKind::Fragment(first), ack_now: false, ..draft.header };
        self.write(now, Draft { header, bytes: Some(head), padding: 0, ..draft }, out, counters);
        let header =
            SessionHeader { body_kind: BodyKind::Fragment(second), token: None, ack: None, ..draft.header };
        self.write(now, Draft { header, bundle: None, bytes: Some(tail), padding: 0 }, out, counters);
    }

    /// Charges the scheduler for datagram `number`, except for new payloads, which were charged when scheduled.
    #[inline(always)]
    fn charge(&self, now: Instant, load: Load, number: u64, size: usize, shared: &mut Shared) {
        let (scheduler, link) = (&mut shared.scheduler, self.link);
        if self.side == Side::Edge && link != LinkId::LOCAL {
            scheduler.note_sent_to_caller(now, link, size);
        }
        match load {
            Load::Nothing => scheduler.charge_bare(now, link, size),
            Load::Parity => scheduler.charge(now, link, TrafficClass::VideoProtection, size),
            Load::Padding(_) => scheduler.charge_padding(now, link, size),
            Load::Bundle { index, .. } => match self.outflow.as_ref().and_then(|it| it.store.get(index)) {
                Some(bundle) if bundle.number != number => {
                    scheduler.charge(now, link, bundle.class.protection(), size)
                }
                bundle => scheduler.charge_overhead(now, link, size - bundle.map_or(0, |it| it.len.into())),
            },
        }
    }

    /// Drafts the datagram for `load`, and also returns the length of its body.
    #[inline(always)]
    fn draft<'a>(&self, load: Load, header: SessionHeader<'a>, parity: &'a [u8]) -> (Draft<'a>, usize) {
        let bare = Draft { header, bundle: None, bytes: None, padding: 0 };
        match load {
            Load::Nothing => (bare, 0),
            Load::Parity => {
                let header =
                    SessionHeader { purpose: Purpose::Traffic, body_kind: BodyKind::Parity, ..header };
                (Draft { header, bytes: Some(parity), ..bare }, parity.len())
            }
            Load::Padding(padding) => {
                let body_kind = BodyKind::NEW_BUNDLE;
                (
                    Draft {
                        header: SessionHeader { purpose: Purpose::Traffic, body_kind, ..header },
                        padding,
                        ..bare
                    },
                    0,
                )
            }
            Load::Bundle { index, pad_to: (pad_to, most) } => {
                let bundle = self.outflow.as_ref().and_then(|outflow| outflow.store.get(index));
                let bundle = bundle.expect("a bundle is stored while it is sent");
                let purpose = if bundle.only_link_state { Purpose::LinkState } else { Purpose::Traffic };
                let resend_offset = self.flight.next_number() - bundle.number;
                let body_kind =
                    BodyKind::Bundle { resend_offset, has_parity: bundle.covered_until.is_some() };
                let padding = pad_to.checked_sub(bundle.len.into()).filter(|&padding| padding <= most);
                let header = SessionHeader { purpose, body_kind, ..header };
                (
                    Draft { header, bundle: Some(index), bytes: None, padding: padding.unwrap_or(0) },
                    bundle.len.into(),
                )
            }
        }
    }

    /// Discovers the MTU to a standby before a failover, when fragments would double the datagrams just as a whole
    /// edge's callers arrive. A caller probes if it has sent video to any edge, and the edge then probes back.
    pub(super) fn probe_mtu_early(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        let expects_video = self.has_heard_long || (self.side == Side::Caller && shared.counters.split > 0);
        if expects_video && self.mtu.is_untried() && self.challenge.is_none() {
            self.probe_mtu(now, out, shared);
        }
    }

    /// Sends an MTU probe, if one is due: padding that is longer than the path is known to carry. Audio-only calls
    /// never need one.
    fn probe_mtu(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        let Some(size) = self.mtu.poll_probe(now, self.flight.next_number(), self.loss_timeout()) else {
            return;
        };
        self.write_aside(now, &[], size, out, shared);
    }

    /// Sends a datagram that asks for no answer, and has only these `bytes`, padded to `size`.
    fn write_aside(
        &mut self,
        now: Instant,
        bytes: &[u8],
        size: usize,
        out: &mut Outbox,
        shared: &mut Shared,
    ) {
        let (purpose, stamp, body_kind) = (Purpose::Probe, now.0 as u32, BodyKind::Nothing);
        let header = SessionHeader { purpose, ack_now: false, stamp, token: None, ack: None, body_kind };
        let len = header.datagram_len() + bytes.len();
        let padding = size.saturating_sub(len);
        self.write(
            now,
            Draft { header, bundle: None, bytes: Some(bytes), padding },
            out,
            &mut shared.counters,
        );
        shared.scheduler.charge_overhead(now, self.link, len + padding + IP_UDP_OVERHEAD);
    }

    #[inline(never)]
    fn write(&mut self, now: Instant, draft: Draft, out: &mut Outbox, counters: &mut Counters) {
        self.write_inline(now, draft, out, counters);
    }

    #[inline(always)]
    fn write_inline(&mut self, now: Instant, draft: Draft, out: &mut Outbox, counters: &mut Counters) {
        let number = self.flight.next_number();
        // Only relays search ports. A caller's NAT admits only the edge's own port, and a caller has other edges.
        let port = self.ports.choose(number, self.side.is_relay() && self.liveness.silent_since.is_some());
        let mut size = 0;
        out.write_from(
            port,
            self.address,
            #[inline(always)]
            |bytes| {
                let start = bytes.len();
                let body = draft.body(self.outflow.as_deref());
                let may_be_short = draft.padding == 0 && self.compression.alias.is_some();
                let short = may_be_short.then(|| self.write_short(now, &draft.header, body, bytes));
                let framing = short.flatten().unwrap_or_else(|| {
                    draft.header.write(self.id, number, bytes);
                    bytes.extend_from_slice(body);
                    bytes.resize(bytes.len() + draft.padding, 0);
                    Framing::full(number)
                });
                self.sealer.seal(framing, bytes, start);
                size = bytes.len() - start;
            },
        );
        self.record(now, &draft, size, counters);
    }

    #[inline(always)]
    fn record(&mut self, now: Instant, draft: &Draft, size: usize, counters: &mut Counters) {
        let SessionHeader { purpose, ack_now, body_kind, .. } = draft.header;
        let answer = match body_kind {
            _ if ack_now => AckRequest::AtOnce,
            BodyKind::Nothing => AckRequest::Never,
            _ => AckRequest::Soon,
        };
        self.flight.record(now, size + IP_UDP_OVERHEAD, draft.bundle, answer);
        self.liveness.note_sent(now, answer);
        self.last_sent = now;
        self.meter.add(now, size + IP_UDP_OVERHEAD);
        self.steady_meter.add(now, size + IP_UDP_OVERHEAD);
        if let Some(last_mile) = self.last_mile_mut() {
            last_mile.charge(now, size + IP_UDP_OVERHEAD);
        }
        if let Some(challenge) = &mut self.challenge {
            challenge.credit = challenge.credit.saturating_sub(size);
        }
        counters.sent += 1;
        counters.probes += u64::from(purpose == Purpose::Probe);
        counters.link_state += u64::from(purpose == Purpose::LinkState);
        if purpose == Purpose::Probe && self.side.is_relay() {
            counters.relay_probes += 1;
            counters.relay_probe_bytes += (size + IP_UDP_OVERHEAD) as u64;
        }
    }
}
