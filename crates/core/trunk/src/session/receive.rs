//! A session's receive path: decrypts a datagram, processes its acknowledgement, and delivers its payloads.

use wire::{Instant, Malformed, Span, Timestamp};

use super::compression::Lone;
use super::overload::LONGEST_BUNDLE;
use super::{LAZY_ACK_DELAY, Session, Shared, Side, observed};
use crate::cipher::Framing;
use crate::format::{
    Ack, BodyKind, CLEARTEXT_HEADER, Fragment, Pressure, Reader, SessionHeader, WALL_STEP, unbundle, widen,
};
use crate::repair::Decoder;
use crate::short_header::alias_of;
use crate::{Feedback, InPlace, LinkId, Payloads};

/// Below this loss rate a path is taken to have no bursty loss.
const CLEAN: f32 = 0.005;

/// A relay suspects its own loss at three gaps in what it receives, if they are one in 25 datagrams.
const SUSPECT_GAPS: (u32, u32) = (3, 25);

/// They must have come from two links within this time. One link's loss is no reason to probe every sibling.
const SPREAD_FOR: Span = Span::from_millis(64);

/// A longer delay than this is more than jitter, and the sender should hear of it soon.
pub(super) const NOTABLE_QUEUE: Span = Span::from_millis(60);

/// Why a datagram was dropped.
pub enum Rejected {
    Malformed,
    Forged,
    Replayed,
}

impl From<Malformed> for Rejected {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

/// An authentic datagram, decrypted and parsed.
pub(super) struct Opened<'a> {
    pub number: u64,
    pub header: SessionHeader<'a>,
    pub body: &'a [u8],
    /// After a short header the body is one payload, without its header and first byte.
    pub lone: Option<Lone>,
}

/// What an authentic datagram showed.
pub struct Arrival {
    /// The edge has seen this caller at a new address, and has sent a challenge.
    pub is_challenge: bool,
    /// No datagram with a higher number has arrived.
    pub is_newest: bool,
    /// The feedback from its acknowledgement.
    pub feedback: Option<Feedback>,
    /// It has shown that a queue overflows.
    pub shows_overflow: bool,
    /// Its bundle, if that is new and came whole. Any other's payloads have been copied out.
    pub bundle: Option<InPlace>,
}

/// What a datagram has shown of its path. One that left and arrived together with it shows nothing more.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    /// Its stamp, and that time by our clock.
    stamp: i64,
    sent: Timestamp,
    held_up: Span,
}

impl Session {
    /// Handles a datagram that has `waited` in this host for so long.
    pub fn receive(
        &mut self,
        now: Instant,
        waited: Span,
        datagram: &mut [u8],
        into: &mut Payloads,
        shared: &mut Shared,
    ) -> Result<Arrival, Rejected> {
        let size = datagram.len();
        let opened =
            if alias_of(datagram).is_some() { self.open_short(datagram)? } else { self.open_full(datagram)? };
        self.receive_opened(now, waited, &opened, size, into, shared)
    }

    #[inline]
    fn open_full<'a>(&mut self, datagram: &'a mut [u8]) -> Result<Opened<'a>, Rejected> {
        let [first, _, _, _, _, low @ ..] = Reader(datagram).array::<CLEARTEXT_HEADER>()?;
        let number = widen(u32::from_le_bytes(low), self.receipts.newest());
        let plain = self.opener.open(Framing::full(number), datagram).ok_or(Rejected::Forged)?;
        let (header, body) = SessionHeader::read(first, plain)?;
        Ok(Opened { number, header, body, lone: None })
    }

    /// Handles a decrypted datagram, given its `size` on the wire.
    fn receive_opened(
        &mut self,
        now: Instant,
        waited: Span,
        opened: &Opened,
        size: usize,
        into: &mut Payloads,
        shared: &mut Shared,
    ) -> Result<Arrival, Rejected> {
        let (&Opened { number, ref header, body, lone }, newest) = (opened, self.receipts.newest());
        if !self.receipts.see(now, number) {
            return Err(Rejected::Replayed);
        }
        self.has_heard_long |= size > wire::BASE_DATAGRAM;
        self.credit(size);
        let mut arrival = Arrival {
            is_challenge: false,
            is_newest: number >= newest,
            feedback: None,
            shows_overflow: false,
            bundle: None,
        };
        let is_plain = number == newest + 1 && header.is_of_bundle_alone();
        let is_together = is_plain && (now, waited) == (self.heard, self.receipts.waited);
        let timing = match self.run.filter(|it| is_together && it.stamp as u32 == header.stamp) {
            Some(timing) if self.clock.heard_again(now, timing.stamp) => {
                self.note_requests(now, header, true, timing.held_up);
                self.note_arrival(now, number, newest, shared);
                timing
            }
            _ => self.measure(now, waited, opened, newest, &mut arrival, shared),
        };
        self.run = is_plain.then_some(timing);

        let sent = timing.sent;
        let deliver = |bytes: &[u8]| match (lone, header.body_kind) {
            (Some(lone), _) => lone.deliver(header.stamp, sent, bytes, into),
            (_, BodyKind::Bundle { .. }) => {
                arrival.bundle = Some(InPlace { len: bytes.len(), stamp: header.stamp, sent })
            }
            _ => unbundle(bytes, header.stamp, sent).for_each(|(sent_at, it)| into.push(sent_at, it)),
        };
        if let BodyKind::Fragment(fragment) = header.body_kind {
            self.take_fragment(number, fragment, body, deliver, shared)?;
        } else {
            self.unload(number, header.body_kind, body, deliver, shared)?;
        }
        self.rest_if_idle(now);
        arrival.is_challenge = self.echo.is_some();
        Ok(arrival)
    }

    /// Learns what a datagram's header shows of the peer and the path, given the `newest` before it.
    #[inline(never)]
    fn measure(
        &mut self,
        now: Instant,
        waited: Span,
        &Opened { number, ref header, body, .. }: &Opened,
        newest: u64,
        arrival: &mut Arrival,
        shared: &mut Shared,
    ) -> Timing {
        if number >= newest {
            self.receipts.waited = waited;
        }
        let pause = now - std::mem::replace(&mut self.heard, now);
        let (stamp, overtaken) = self.clock.heard(now, header.stamp, number);
        let peers_step = match (header.body_kind, body) {
            (BodyKind::Nothing, &[WALL_STEP, a, b, c, d]) => Some(u32::from_le_bytes([a, b, c, d])),
            _ => None,
        };
        self.clock.heard_wall_steps(now, shared.wall_step.unwrap_or(0), peers_step, number);
        self.clock.has_wall_clock = shared.has_wall_clock;
        self.receipts.note_overtaken(now, if number < newest { overtaken } else { Span::ZERO });
        self.note_requests(now, header, number == newest + 1, self.clock.held_up(now, stamp));

        // Process the acknowledgement first, since it may give the clock offset that these payloads need.
        let (ack, answered) = (header.ack, self.flight.unanswered().start);
        self.has_missed |= number != newest + 1;
        // A gap after a long pause is more likely an outage, and is not counted.
        self.note_arrival(now, number, if pause < wire::STALL { newest } else { number }, shared);
        arrival.feedback = ack.as_ref().and_then(|ack| self.take_ack(now, waited, ack, stamp, shared));
        if self.flight.unanswered().start > answered
            && (header.ack_now || header.body_kind != BodyKind::Nothing)
        {
            self.liveness.defer(now, self.side);
        }
        let observed = observed(self.side, &self.flight, &self.rtt, &self.loss);
        let held_up = self.clock.held_up(now, stamp);
        let on_the_way = held_up - waited.min(self.liveness.own_wait);
        self.heard_promptly = self.heard_promptly.max(now - on_the_way);
        self.is_unsteady |= held_up >= NOTABLE_QUEUE;
        self.liveness.note_held_up(now, held_up, &observed);
        if self.side.is_relay()
            && self.link != LinkId::LOCAL
            && !self.is_new()
            && !shared.stall.is_recent(now)
        {
            let (queue, rtt) = (self.deep_queue.get_or_insert_default(), self.rtt.floor());
            arrival.shows_overflow = number > newest && queue.note_inbound(now, held_up, rtt);
            if self.flight.unanswered().start > answered
                && ack.is_some_and(|ack| ack.pressure == Pressure::None)
            {
                let delay = self.rtt.latest - rtt - held_up;
                arrival.shows_overflow |= queue.note_outbound(now, self.flight.confirmed, delay, rtt);
            }
        }
        Timing { stamp, sent: self.clock.local(now, stamp), held_up }
    }

    /// Whether it joins two relays of one site. A far relay that is no gateway for this one has no link either.
    fn is_inside_site(&self) -> bool {
        const LONGEST_RTT: Span = Span::from_millis(10);
        self.side.is_relay() && self.link == LinkId::LOCAL && self.rtt.path < LONGEST_RTT
    }

    /// Counts a datagram, if it is from a relay. A gap before it, or many on any trunks, may mean that either relay is lossy.
    fn note_arrival(&mut self, now: Instant, number: u64, newest: u64, shared: &mut Shared) {
        if !self.side.is_relay() {
            return;
        }
        self.arrivals.note(now, number, newest);
        shared.arrivals.note(now, number, newest);
        let is_gap = number > newest + 1;
        if is_gap && shared.last_gap.replace(self.link).is_some_and(|link| link != self.link) {
            shared.gaps_are_spread_until = now + SPREAD_FOR;
        }
        let is_spread = now < shared.gaps_are_spread_until;
        let is_suspect = || is_gap || is_spread && shared.arrivals.read(now).has_gaps(SUSPECT_GAPS);
        if self.is_inside_site() && is_suspect() && !self.is_strained && !shared.stall.is_recent(now) {
            self.local_loss.hint(now);
        }
    }

    fn note_requests(&mut self, now: Instant, header: &SessionHeader, is_next: bool, held_up: Span) {
        if self.side == Side::Edge {
            self.challenge.take_if(|challenge| Some(challenge.token) == header.token);
        } else if header.token.is_some() {
            self.echo = header.token;
        }
        if header.ack_now && !self.has_answered(now - held_up) || self.echo.is_some() {
            self.receipts.owe_at_once(now, header.purpose);
        } else if header.ack_now || header.body_kind != BodyKind::Nothing {
            let is_routine = is_next && held_up < NOTABLE_QUEUE;
            let may_wait = is_routine && self.receipts.delays_acks && self.is_muted(now);
            let delay = match self.receipts.delays_acks {
                _ if may_wait => LAZY_ACK_DELAY,
                true if self.is_thin() => self.probe_spacing.min(LAZY_ACK_DELAY),
                _ if self.is_bundling() => LONGEST_BUNDLE,
                _ => self.side.ack_delay(),
            };
            self.receipts.owe(now + delay, header.purpose);
        }
    }

    /// Delivers the reassembled body, if this `fragment` completes it. Only then is the first fragment acknowledged.
    fn take_fragment(
        &mut self,
        number: u64,
        fragment: Fragment,
        bytes: &[u8],
        deliver: impl FnMut(&[u8]),
        shared: &mut Shared,
    ) -> Result<(), Malformed> {
        self.worked = Some(self.heard);
        if fragment == Fragment::Second {
            self.receipts.fill(number);
        }
        let Some(whole) = self.reassembly.add(number, fragment, bytes)? else { return Ok(()) };
        self.unload(whole.number, whole.body_kind, &whole.bytes, deliver, shared)
    }

    /// Delivers each bundle that the datagram brings or completes, unless it was delivered before.
    fn unload(
        &mut self,
        number: u64,
        body_kind: BodyKind,
        bytes: &[u8],
        mut deliver: impl FnMut(&[u8]),
        shared: &mut Shared,
    ) -> Result<(), Malformed> {
        let (now, is_new) = (self.heard, self.receipts.fill(number));
        let new_decoder = || Box::new(Decoder::new(self.side.capacity() / 16));
        match body_kind {
            BodyKind::Nothing | BodyKind::Fragment(_) => return Ok(()),
            BodyKind::Bundle { resend_offset, has_parity } => {
                let original = number.checked_sub(resend_offset).ok_or(Malformed)?;
                if if resend_offset == 0 { is_new } else { self.receipts.fill(original) } {
                    deliver(bytes);
                    if has_parity {
                        self.decoder.get_or_insert_with(new_decoder).keep(now, original, bytes);
                    } else {
                        self.decoder.take_if(|decoder| decoder.is_idle(now));
                    }
                } else {
                    shared.counters.redundant += 1;
                }
            }
            BodyKind::Parity => {
                self.worked = Some(now);
                self.decoder.get_or_insert_with(new_decoder).parity(
                    now,
                    number,
                    bytes,
                    |original, bundle| {
                        if self.receipts.fill(original) {
                            shared.counters.recovered += 1;
                            deliver(bundle);
                        }
                    },
                )?;
            }
        }
        self.worked = Some(now);
        Ok(())
    }

    /// Records that the peer has received `count` of the first `sent` datagrams, unless their loss `is_excused`.
    fn sample_loss(&mut self, now: Instant, (sent, count): (u64, u16), is_excused: bool, is_behind: bool) {
        match is_excused {
            true => self.loss.skip(now, sent, count),
            false => self.loss.sample(now, sent, count),
        }
        // The socket of a machine that is behind may have overflowed.
        match self.is_inside_site() && !is_excused && !is_behind {
            true => self.local_loss.sample(now, sent, count),
            false => self.local_loss.skip(),
        }
    }

    /// Processes an acknowledgement: updates the datagrams in flight, clock offset, RTT, loss rate and liveness.
    fn take_ack(
        &mut self,
        now: Instant,
        waited: Span,
        ack: &Ack,
        stamp: i64,
        shared: &mut Shared,
    ) -> Option<Feedback> {
        let unanswered = self.flight.unanswered();
        let newest = Some(widen(ack.newest, unanswered.end)).filter(|&newest| newest < unanswered.end)?;
        // Probes are marked too, or MTU discovery would take those of an idle session for lost.
        for range in ack.ranges(newest) {
            let outflow = &mut self.outflow;
            self.flight.acknowledge(range, |index| outflow.iter_mut().for_each(|it| it.store.settle(index)));
        }
        // An edge ends a suspension with an acknowledgement that has nothing new.
        if newest + 1 >= unanswered.start {
            self.peers_pressure = ack.pressure;
        }
        let awaited = self.flight.awaited;
        let several_overdue =
            self.liveness.has_several_overdue(now, &observed(self.side, &self.flight, &self.rtt, &self.loss));
        let sent = self.flight.answer(now, newest)?;
        let (is_behind, is_overloaded) = (ack.pressure >= Pressure::Behind, self.is_peer_overloaded());
        self.review_strain(now, shared.stall);
        let in_turn = !std::mem::take(&mut self.has_missed);
        self.flight.reordering = ack.reordering;
        self.compression.missed = ((newest + 1) as u16).wrapping_sub(ack.count);
        self.flight.ack_delay = match self.side {
            Side::Caller if is_overloaded => LONGEST_BUNDLE,
            Side::Edge | Side::Relay { .. } if ack.delays_acks => LAZY_ACK_DELAY,
            side => side.ack_delay(),
        };
        self.disowned.take_if(|number| *number <= newest);

        let (rtt, arrived) = (now - sent.at - ack.ack_delay, stamp - ack.ack_delay.0 as i64);
        let was_new = self.is_new();
        self.clock.answered(now, sent.at, arrived, rtt);
        if let Some(awaited) = awaited.filter(|awaited| awaited.at <= sent.at)
            && !was_new
            && !shared.stall.is_recent(now)
            && !is_overloaded
        {
            // Only the first unacknowledged datagram matters: later losses did not delay its acknowledgement.
            let has_come = || ack.ranges(newest).any(|run| run.contains(&unanswered.start));
            // Datagrams are reordered after a stall, so on a clean path a gap does not prove loss.
            let is_only_late = is_behind || (has_come() && (in_turn || self.loss.share() < CLEAN));
            let observed = observed(self.side, &self.flight, &self.rtt, &self.loss);
            // One loss on a low-rate trunk delays the acknowledgement by a packet; `detect_mult` allows for that.
            if is_only_late || several_overdue {
                self.liveness.note_lateness(now, &awaited, &observed, is_only_late);
            }
        }

        // A backlog on either machine raises the delay just as a queue does, on every path to that machine.
        let is_machines = is_behind || shared.stall.is_recent(now);
        // An acknowledgement that was held throughout an outage does not show that the outgoing path works again.
        let kept = sent.at < self.silent_since() && ack.ack_delay > self.flight.ack_delay * 2
            || now - waited <= self.liveness.last_known;
        // An overloaded relay allows for its own wait as it is at each moment, so that is kept out of the RTT.
        let rtt = (rtt - waited.min(self.liveness.own_wait)).max(rtt.min(self.rtt.path));
        let is_queued = is_machines || rtt < self.rtt.path + self.liveness.patience;
        let timely =
            self.rtt.sample(now, sent.at, rtt, is_queued) && !(kept && self.liveness.silent_since.is_some());
        let was_silent = self.liveness.silent_since.is_some();
        let is_own_doing = self.mtu.explains_loss(unanswered.start..newest + 1)
            || self.ports.explains_loss(unanswered.start);
        let is_excused =
            was_silent || !timely || sent.at < shared.stall.woke || is_own_doing || is_overloaded;
        self.sample_loss(now, (newest + 1, ack.count), is_excused, is_machines);
        if timely {
            shared.counters.port_changes += u64::from(self.ports.confirm(newest));
            // Full queues drop acknowledgements in runs, so the queueing delay is allowed for a second time.
            let scatter = self.rtt.usual - self.rtt.path;
            self.liveness.note_answer(now, sent.at, scatter);
        } else {
            self.flight.awaited = awaited;
        }
        let outflow = self.outflow.as_mut()?;
        // What a starved machine loses or delays says nothing of the link. A peer that tells its wait has lost nothing.
        let is_masked = is_overloaded && ack.waited.is_none();
        let was_starved = self.side.is_relay() && (sent.at < shared.stall.woke || is_machines && !timely);
        let was_queued = self.deep_queue.as_ref().is_some_and(|it| it.is_rising(now));
        if (was_silent && timely && !was_queued) || is_own_doing || was_starved || is_masked {
            outflow.sampler.skip();
        }
        let arrived = arrival_on_the_link(self.side, now, (sent.at, arrived), ack, shared);
        let feedback = (self.link != LinkId::LOCAL || outflow.last_mile.is_some())
            .then(|| outflow.sampler.sample(sent.at, arrived, self.flight.acknowledged, ack.reordering))??;
        Some(Feedback { is_strained: self.is_strained && self.side.is_relay(), ..feedback })
    }
}

/// When a datagram that was `sent` then reached the peer's host, given when the peer `read` it, by its own clock. That is
/// unknown if either machine may have delayed it by an unknown time.
fn arrival_on_the_link(
    side: Side,
    now: Instant,
    (sent, read): (Instant, i64),
    ack: &Ack,
    shared: &Shared,
) -> Option<i64> {
    // The delay is one way, so this end's backlog is no part of it, though a stall between its clock and its send is.
    // A relay sits out a stall and the burst that follows. An overload lasts too long for that.
    let is_own_delay = match shared.stall.is_overloaded(now) {
        true => shared.late_sends.may_include(sent),
        false => shared.stall.is_recent(now),
    };
    match ack.waited {
        _ if side.is_relay() && is_own_delay => None,
        Some(waited) => Some(read - waited.0 as i64),
        None => Some(read).filter(|_| ack.pressure == Pressure::None),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use wire::{LIFETIME, Outbox, Secret};

    use super::*;
    use crate::Payload;
    use crate::cipher::Cipher;
    use crate::noise::Keys;
    use crate::short_header::ShortHeader;

    /// Small numbers make lengths, counts and distances that get past the first checks.
    fn field() -> impl Strategy<Value = u8> {
        prop_oneof![6 => Just(0), 6 => 0..4_u8, 1 => any::<u8>()]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2_000))]

        /// Any caller with a token has keys, and can seal whatever it likes.
        #[test]
        fn no_authentic_nonsense_panics_a_session(
            datagrams in vec((any::<u8>(), prop_oneof![0..60_u32, any::<u32>()], vec(field(), 0..60), 0..40_000_u64), 1..60),
        ) {
            let (mut now, key, mut shared) = (Instant(0), Secret([1; 32]), Shared::default());
            let keys = Keys { sending: Secret([2; 32]), receiving: key };
            let mut session = Session::new(now, 0, Side::Relay { leads: true }, ([0; 4], 0).into(), keys, Span(0));
            for (first, number, plain, wait) in datagrams {
                now += Span(wait);
                session.store_payload(now, &Payload { sent_at: now.into(), deadline: now + LIFETIME, class: wire::TrafficClass::Audio, flow: 0, content: crate::Content::Media, head: &[], body: &plain });
                session.advance(now, false, &mut Outbox::default(), &mut shared);
                let mut datagram = [&[first, 0, 0, 0, 0], &number.to_le_bytes()[..], &plain].concat();
                let mut framing = Framing::full(widen(number, session.receipts.newest()));
                if alias_of(&datagram).is_some() {
                    let header = ShortHeader::read(&datagram, session.context()).unwrap();
                    framing = header.framing();
                }
                Cipher::new(key).seal(framing, &mut datagram, 0);
                let outcome = session.receive(now, Span::ZERO, &mut datagram, &mut Payloads::default(), &mut shared);
                prop_assert!(!matches!(outcome, Err(Rejected::Forged)));
            }
        }
    }
}
