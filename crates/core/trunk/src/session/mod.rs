//! A session: the state of a trunk under one set of keys.
//!
//! `transmit` and `receive` are its two data paths. `liveness` detects a dead peer. `acks` records what has arrived,
//! `loss_detection` finds what was lost, and `retransmit` sends that again from the `store`. `overload` has what
//! changes when either end is short of CPU time. `fast_path` stands in for all this while a call is untroubled.

mod acks;
mod compression;
mod datagrams;
mod fast_path;
mod late_sends;
mod liveness;
mod loss_detection;
mod overload;
mod pacing;
mod probe_budget;
mod receive;
mod retransmit;
mod stopped;
mod store;
#[cfg(test)]
mod tests;
mod transmit;

use std::collections::VecDeque;
use std::net::SocketAddr;

use acks::Receipts;
use compression::Compression;
pub use fast_path::FastPath;
pub use liveness::{DOWN_AFTER, Stall, WIDEST_MARGIN};
use liveness::{Liveness, Observed};
use loss_detection::{AckRequest, Flight};
pub use receive::Rejected;
use store::Packing;
pub use store::{Bundle, Store};
use wire::prefetch::Pass;
use wire::{Instant, MAX_DATAGRAM, Purpose, Span, TrafficClass};

use crate::cipher::Cipher;
use crate::estimator::Sampler;
use crate::format::{MAX_BUNDLE, MAX_PAYLOAD_AGE, Pressure};
use crate::measure::{ArrivalMeter, Clock, DeepQueue, Hop, LocalLoss, Loss, Meter, Overflow, RoundTrip};
use crate::noise::Keys;
use crate::path::{Mtu, Ports, Reassembly};
use crate::repair::{Budget, Decoder, Encoder};
use crate::scheduler::{LastMile, Scheduler};
use crate::{Counters, Health, LinkId, Payload, Peer, Quality, Queued, Settings};

/// With no payload either way for this long, a session gives up its buffers.
const REST_AFTER: Span = Span::from_secs(3);

/// A new session measures this many RTTs back to back, since the first may include a stall.
const FIRST_ROUND_TRIPS: u32 = 2;

/// A caller that has sent no media for this long is muted. It may then delay acknowledgements by as long, to piggyback
/// them on its probes, unless it has loss or a queue to report (as in QUIC's acknowledgement frequency extension).
const LAZY_ACK_DELAY: Span = Span::from_millis(200);

/// So may a relay whose link can afford probes no more often than this.
const THIN: Span = Span::from_millis(25);

/// Which end of which kind of trunk this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Of two relays, the one with the lower ID `leads` whenever a tie must be broken.
    Relay {
        leads: bool,
    },
    Caller,
    Edge,
}

impl Side {
    /// The maximum acknowledgement delay. Between relays it adds to the failure detection time. On an access trunk it
    /// is just over audio's 20 ms, so that acknowledgements piggyback on the call's own datagrams.
    const fn ack_delay(self) -> Span {
        Span::from_millis(if self.is_relay() { 5 } else { 24 })
    }

    /// The least time between two datagrams that are not full. A payload on a low-rate trunk never waits.
    fn bundling(self) -> Span {
        Span::from_millis(self.is_relay().into())
    }

    /// The size of the replay window, in datagrams: some seconds at the peer's highest rate.
    fn capacity(self) -> usize {
        if self.is_relay() { 1 << 20 } else { 1 << 12 }
    }

    pub const fn is_relay(self) -> bool {
        matches!(self, Self::Relay { .. })
    }
}

/// What all of an endpoint's sessions share.
#[derive(Default)]
pub struct Shared {
    pub settings: Settings,
    pub counters: Counters,
    pub stall: Stall,
    pub late_sends: late_sends::LateSends,
    pub scheduler: Scheduler,
    /// How far this relay's wall clock is ahead of its timestamps, once it has been stepped.
    pub wall_step: Option<u32>,
    /// Its timestamps began as that clock's, and so did those of other relays.
    pub has_wall_clock: bool,
    probe_budget: probe_budget::ProbeBudget,
    sample_budget: probe_budget::SampleBudget,
    local_sample_budget: probe_budget::SampleBudget,
    /// What has come from all other relays together.
    arrivals: ArrivalMeter,
    /// The link of the last gap in that, and until when gaps count as coming from several links.
    last_gap: Option<LinkId>,
    gaps_are_spread_until: Instant,
    runs: Vec<u8>,
    scratch: Vec<u8>,
    halves: Vec<u8>,
}

impl Shared {
    pub fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }
}

/// The sending state, allocated only while a session sends payloads.
struct Outflow {
    store: Store,
    /// When a bundle that was not full last left.
    flushed: Instant,
    /// Bundles that wait to be retransmitted.
    lost: VecDeque<u32>,
    budget: Budget,
    /// When to retry parity that the scheduler held back.
    parity_from: Instant,
    encoder: Option<Box<Encoder>>,
    sampler: Sampler,
    last_mile: Option<Box<LastMile>>,
    /// Audio that waits for a blocked last mile.
    held: VecDeque<Queued>,
    /// The memory of its last fast path, for the next.
    spare: Option<Box<FastPath>>,
}

/// An edge's validation of a caller's new address, like QUIC's path validation (RFC 9000, section 8.2).
struct Challenge {
    token: [u8; 8],
    /// The bytes that may be sent to that address until it is validated.
    credit: usize,
}

pub struct Session {
    pub id: u32,
    pub address: SocketAddr,
    pub heard: Instant,
    /// When the peer's newest datagram would have been heard, had it met no queue.
    heard_promptly: Instant,
    /// Some datagram has met a notable queue.
    pub is_unsteady: bool,
    last_sent: Instant,
    /// When the peer is next told of a step of the wall clock.
    next_wall_step: Instant,
    pub link: LinkId,
    /// The least time between probes that its link can afford.
    probe_spacing: Span,
    /// When the relay can afford its next probe, if it is idle.
    probe_turn: Instant,
    /// The same for a probe that only measures.
    sample_turn: Instant,
    /// The least time between its probes that the host can afford, if it is idle. See [`Stall::overload`].
    overload: Span,
    /// What the peer's newest acknowledgement said of its CPU time.
    peers_pressure: Pressure,
    /// Until then, this edge tells its caller that its media is dropped.
    pub suspended_until: Instant,
    /// One end or the other is overloaded. Loss and delay are then no fault of the path, and repair would add to them.
    is_strained: bool,
    /// What this end's own overload adds to the liveness margin.
    own_patience: Span,
    /// When this end first told the peer of its present overload.
    told_overload: Option<Instant>,
    /// When it was last given a payload that is worth a quick replay: not link state, best effort or a mere notice.
    needed: Instant,
    side: Side,
    sealer: Cipher,
    opener: Cipher,
    pub compression: Compression,
    receipts: Receipts,
    /// That of the newest datagram, if it had a bundle alone and the session has not run since.
    run: Option<receive::Timing>,
    /// A datagram has arrived out of sequence since the last acknowledgement, so others may have been lost.
    has_missed: bool,
    flight: Flight,
    mtu: Mtu,
    /// When it found a black hole that it has not yet reported.
    black_hole: Option<Instant>,
    /// A datagram longer than the base MTU has arrived.
    has_heard_long: bool,
    ports: Ports,
    reassembly: Reassembly,
    liveness: Liveness,
    pub clock: Clock,
    rtt: RoundTrip,
    /// Only a trunk over a link has one.
    deep_queue: Option<Box<DeepQueue>>,
    loss: Loss,
    local_loss: LocalLoss,
    pub arrivals: ArrivalMeter,
    /// The sending rate over six video frames, so that one key frame does not look like a surge.
    meter: Meter<200>,
    /// The sending rate for the owner, smoothed further to hide key frames that coincide.
    steady_meter: Meter<500>,
    /// When a payload last passed, either way.
    worked: Option<Instant>,
    /// When media was last sent.
    spoke: Instant,
    outflow: Option<Box<Outflow>>,
    decoder: Option<Box<Decoder>>,
    challenge: Option<Challenge>,
    echo: Option<[u8; 8]>,
    /// The datagram number in an unauthenticated notice that the peer does not know this session.
    disowned: Option<u64>,
}

/// The most of a handshake that counts as its round trip. The rest may be a pause, and a trunk whose round trip seems longer
/// than it remembers its datagrams is never found silent. Half of this is still over a packet's lifetime.
const LONGEST_HANDSHAKE: Span = Span::from_secs(1);

impl Session {
    /// Completes the initiator's session: its hello was sent at `hello_sent`, and the welcome has arrived `now`.
    pub fn welcomed(mut self, now: Instant, hello_sent: Instant) -> Self {
        // The welcome counts as datagram 0, so that our first acknowledgement gives the peer an RTT sample.
        self.receipts.see(now, 0);
        self.receipts.fill(0);
        self.rtt = RoundTrip::at_most((now - hello_sent).min(LONGEST_HANDSHAKE));
        self.flight.confirmed = hello_sent;
        self
    }

    /// Notes that this side's welcome is being sent for the first time.
    pub fn welcome(&mut self, now: Instant) {
        self.flight.record(now, 0, None, AckRequest::Never);
    }

    pub fn new(now: Instant, id: u32, side: Side, address: SocketAddr, keys: Keys, margin: Span) -> Self {
        Self {
            id,
            address,
            heard: now,
            heard_promptly: now,
            is_unsteady: false,
            last_sent: now,
            next_wall_step: now,
            link: LinkId::LOCAL,
            probe_spacing: Span::ZERO,
            probe_turn: Instant(0),
            sample_turn: Instant(0),
            overload: Span::ZERO,
            peers_pressure: Pressure::None,
            suspended_until: Instant(0),
            is_strained: false,
            own_patience: Span::ZERO,
            told_overload: None,
            needed: Instant(0),
            side,
            sealer: Cipher::new(keys.sending),
            opener: Cipher::new(keys.receiving),
            compression: Compression::default(),
            receipts: Receipts::new(side.capacity()),
            run: None,
            has_missed: false,
            flight: Flight::new(side.ack_delay()),
            // Tunnels are common on a last mile, and rare between data centres.
            mtu: if side.is_relay() { Mtu::assume_full() } else { Mtu::assume_base() },
            black_hole: None,
            has_heard_long: false,
            ports: Ports::default(),
            reassembly: Reassembly::default(),
            liveness: Liveness::new(now, margin, Span::from_secs(1)),
            clock: Clock::new(if side.is_relay() { Hop::LINK } else { Hop::LAST_MILE }),
            rtt: RoundTrip::at_most(MAX_PAYLOAD_AGE),
            deep_queue: None,
            loss: Loss::new(side.is_relay()),
            local_loss: LocalLoss::default(),
            arrivals: ArrivalMeter::default(),
            meter: Meter::default(),
            steady_meter: Meter::default(),
            worked: None,
            spoke: if side.is_relay() { Instant(0) } else { now },
            outflow: None,
            decoder: None,
            challenge: None,
            echo: None,
            disowned: None,
        }
    }

    /// Accepts a payload. Returns whether the session's deadline may now be earlier.
    pub fn send(&mut self, now: Instant, to: Peer, payload: &Payload) -> bool {
        if payload.class.is_admitted() && self.was_last_suspended() {
            return false;
        } else if payload.class.is_admitted() {
            self.end_gap(now);
            (self.spoke, self.probe_turn, self.sample_turn) = (now, Instant(0), Instant(0));
        }
        if payload.content != crate::Content::LinkState
            && payload.class != TrafficClass::BestEffort
            && payload.deadline > now
        {
            (self.needed, self.liveness.patience, self.overload) = (now, self.least_patience(), Span::ZERO);
        }
        !self.submit(now, to, payload) || self.store_payload(now, payload)
    }

    fn store_payload(&mut self, now: Instant, payload: &Payload) -> bool {
        // A bundle that was split would start MTU discovery, which a call without video does not need.
        let most = MAX_BUNDLE - if self.side.is_relay() { 0 } else { MAX_DATAGRAM - self.mtu.size() };
        let (fills_gaps, outflow) = (self.side.is_relay(), self.open_outflow(now));
        let keeps_speech_apart = outflow.encoder.as_ref().is_some_and(|encoder| encoder.favours_speech(now));
        outflow.store.push(now, payload, Packing { most, keeps_speech_apart, fills_gaps })
            | self.hurry(now, payload.deadline)
            | self.complete_bundle(now, payload.class)
    }

    fn is_muted(&self, now: Instant) -> bool {
        self.side == Side::Caller && now >= self.spoke + LAZY_ACK_DELAY
    }

    /// Whether its link is so narrow that prompt acknowledgements would take much of it.
    fn is_thin(&self) -> bool {
        self.side.is_relay() && self.probe_spacing >= THIN
    }

    fn open_outflow(&mut self, now: Instant) -> &mut Outflow {
        self.worked = Some(now);
        self.outflow.get_or_insert_with(|| {
            Box::new(Outflow {
                store: Store::default(),
                flushed: Instant(0),
                lost: VecDeque::new(),
                budget: Budget::new(now),
                parity_from: now,
                encoder: None,
                sampler: Sampler::default(),
                last_mile: None,
                held: VecDeque::new(),
                spare: None,
            })
        })
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        if pass.receives() {
            self.opener.prefetch(pass);
        }
        if pass.sends() {
            self.sealer.prefetch(pass);
        }
        self.receipts.prefetch(pass);
        self.flight.prefetch(pass);
        if let Some(outflow) = self.outflow.as_deref()
            && let Some(pass) = pass.follow(outflow)
        {
            outflow.store.prefetch(pass);
            outflow.last_mile.iter().for_each(|last_mile| pass.fetch(&**last_mile));
        }
    }

    pub fn store(&mut self) -> Option<&mut Store> {
        self.outflow.as_mut().map(|outflow| &mut outflow.store)
    }

    pub fn set_idle_probe(&mut self, every: Span) {
        self.liveness.set_idle_probe(every);
    }

    pub fn probe(&mut self, now: Instant) {
        let observed = observed(self.side, &self.flight, &self.rtt, &self.loss);
        self.liveness.start_run(now, &observed);
        self.liveness.patience = self.overload.max(self.least_patience());
    }

    pub fn note_suspected(&mut self) {
        self.liveness.note_suspected();
    }

    /// The loss rate to send parity against. An access trunk sends none until it has seen loss: a failed site's callers
    /// all arrive over one link at once, and their parity would fill it.
    fn loss_to_cover(&self) -> f32 {
        if self.side.is_relay() || self.loss.proven() > 0.0 { self.loss.pessimistic() } else { 0.0 }
    }

    /// Sends to `address` from now on, but only challenges until the caller there has echoed `token`.
    pub fn roam(&mut self, address: SocketAddr, token: [u8; 8], received: usize) {
        self.address = address;
        self.challenge = Some(Challenge { token, credit: 0 });
        self.credit(received);
        self.receipts.owe_at_once(self.heard, Purpose::Probe);
    }

    /// Handles a notice that the peer did not know the session when datagram `number` arrived. Returns whether that is
    /// plausible. The notice is discarded if that datagram or a later one is acknowledged.
    pub fn disown(&mut self, now: Instant, number: u32) -> bool {
        let number = crate::format::widen(number, self.flight.next_number());
        let plausible = self.flight.unanswered().contains(&number);
        if plausible && self.disowned.replace(number).is_none() {
            self.probe(now);
            self.liveness.note_disowned();
        }
        plausible
    }

    pub fn is_disowned(&self) -> bool {
        self.disowned.is_some()
    }

    pub fn health(&self, now: Instant) -> Health {
        match self.liveness.silent_since {
            Some(since) if now - since >= DOWN_AFTER => Health::Down,
            Some(_) => Health::Silent,
            None if self.loss.is_lossy() || self.local_loss.is_lossy() => Health::Lossy,
            None => Health::Good,
        }
    }

    /// When the session went silent, or `Instant::NEVER` if it is not silent.
    pub fn silent_since(&self) -> Instant {
        self.liveness.silent_since.unwrap_or(Instant::NEVER)
    }

    /// Caps the RTT at the previous session's, since the handshake may have waited in a queue.
    pub fn inherit(&mut self, old: &Self) {
        self.rtt = RoundTrip::at_most(self.rtt.path.min(old.rtt.path));
    }

    fn overflow(&self, now: Instant) -> Option<Overflow> {
        self.deep_queue.as_ref()?.overflow(now)
    }

    /// Whether the session has yet to measure its first RTTs.
    fn is_new(&self) -> bool {
        self.clock.samples < FIRST_ROUND_TRIPS
    }

    /// [`Quality::rtt`] and [`Quality::last_rtt`].
    pub fn round_trips(&self) -> (Span, Span) {
        (self.rtt.path, self.rtt.latest)
    }

    /// Whether the peer has been heard `within` this time, and no acknowledgement is late.
    pub fn is_punctual(&self, now: Instant, within: Span) -> bool {
        now < self.heard + within
            && now < self.flight.oldest_awaited() + self.rtt.path + self.flight.ack_delay
    }

    pub fn confirmed(&self) -> Instant {
        self.flight.confirmed
    }

    pub fn quality(&self, now: Instant, health: Health, since: Instant) -> Quality {
        Quality {
            health,
            since,
            silent_since: self.silent_since(),
            false_alarm: self.liveness.false_alarm.get(now),
            rtt: self.rtt.path,
            age_error: self.clock.age_error(now),
            loss: self.loss.proven(),
            longest_carried: self.mtu.longest_carried(now),
            is_losing_much: self.loss.needs_samples(),
            sent: self.steady_meter.rate(now),
            queueing_delay: self.rtt.queueing_delay(),
            last_rtt: self.rtt.latest,
            scatter: self.rtt.scatter(),
            in_flight: self.flight.bytes_in_flight(),
            ack_delay: self.flight.ack_delay,
            is_delay_rising: self.deep_queue.as_ref().is_some_and(|it| it.is_rising(now)),
            overflow: self.overflow(now),
            is_overloaded: self.is_peer_overloaded(),
            is_suspended: self.is_suspended(),
            heard: self.heard,
            heard_promptly: self.heard_promptly,
            confirmed: self.confirmed(),
            awaited: self.flight.oldest_awaited(),
        }
    }

    #[cfg(feature = "forgery")]
    pub fn forge(&mut self, first: u8, number: u64, plain: &[u8]) -> Vec<u8> {
        let mut datagram = [&[first], &self.id.to_le_bytes()[..], &number.to_le_bytes()[..4], plain].concat();
        self.sealer.seal(crate::cipher::Framing::full(number), &mut datagram, 0);
        datagram
    }

    /// Anti-amplification limit: an unvalidated address may be a victim's, so it gets no more bytes than it sent.
    fn credit(&mut self, received: usize) {
        if let Some(challenge) = &mut self.challenge {
            challenge.credit += received;
        }
    }

    /// Frees what only a working session needs.
    #[inline]
    fn rest_if_idle(&mut self, now: Instant) {
        if self.worked.take_if(|worked| now - *worked >= REST_AFTER).is_some() {
            (self.outflow, self.decoder, self.reassembly) = (None, None, Reassembly::default());
            self.flight.rest();
        }
        // A trunk that is probed many times a second would otherwise derive its keys for each probe.
        if self.worked.is_none() && self.steady_meter.rate(now) < wire::Rate::from_kbps(10) {
            self.sealer.rest();
            self.opener.rest();
        }
    }
}

/// Borrows only these fields, so that the session's `liveness` can be changed while the result is held.
fn observed<'a>(side: Side, flight: &'a Flight, rtt: &RoundTrip, loss: &Loss) -> Observed<'a> {
    Observed { side, flight, rtt: rtt.usual, loss: loss.share() }
}
