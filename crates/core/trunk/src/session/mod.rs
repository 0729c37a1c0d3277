//! One set of keys, and all that passes under it.

mod datagrams;
mod flight;
mod pacing;
mod receipts;
mod receive;
mod silence;
mod store;
mod transmit;

use std::collections::VecDeque;
use std::net::SocketAddr;

use flight::{Answer, Flight};
use receipts::Receipts;
pub use receive::Rejected;
pub use silence::{DOWN_AFTER, Stall, WIDEST_MARGIN};
use silence::{Outlook, Watch};
pub use store::{Bundle, Store};
use wire::prefetch::{Pass, Way};
use wire::{Instant, Purpose, Span};

use crate::cipher::Cipher;
use crate::estimator::Sampler;
use crate::format::HORIZON;
use crate::measure::{Clock, Hop, Loss, Meter, RoundTrip};
use crate::noise::Keys;
use crate::path::{Mtu, Ports, Reassembly};
use crate::repair::{Budget, Decoder, Encoder};
use crate::scheduler::{LastMile, Scheduler};
use crate::{Counters, Health, LinkId, Payload, Peer, Quality, Settings};

/// With no payload either way for this long, a session gives up its buffers.
const REST_AFTER: Span = Span::from_secs(3);

/// A new session makes this many round trips back to back, since the first may have met a pause.
const FIRST_ROUND_TRIPS: u32 = 2;

/// A caller that has sent no media for this long is muted. Its acknowledgements may then wait as long, so that they ride
/// on its probes, unless they have loss or a queue to report (as in QUIC's acknowledgement frequency extension).
const LAZY_ACK_DELAY: Span = Span::from_millis(200);

/// Which end of which kind of trunk this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Of two relays, the lower one `leads` wherever a tie must be broken.
    Relay {
        leads: bool,
    },
    Caller,
    Edge,
}

impl Side {
    /// How long an acknowledgement may wait for a ride. Between relays that wait adds to every gap; on
    /// an access trunk it is just over audio's 20 ms, so that a call needs no datagram but its own.
    fn ack_delay(self) -> Span {
        Span::from_millis(if self.is_relay() { 5 } else { 24 })
    }

    /// The least time between two datagrams that are not full. A payload on a thin trunk never waits.
    fn bundling(self) -> Span {
        Span::from_millis(self.is_relay().into())
    }

    /// How many datagrams the peer can make us remember: seconds of the most that it may send.
    fn capacity(self) -> usize {
        if self.is_relay() { 1 << 20 } else { 1 << 12 }
    }

    fn is_relay(self) -> bool {
        matches!(self, Self::Relay { .. })
    }
}

/// What all of an endpoint's sessions share.
#[derive(Default)]
pub struct Shared {
    pub settings: Settings,
    pub counters: Counters,
    pub stall: Stall,
    pub scheduler: Scheduler,
    ack: Vec<u8>,
    scratch: Vec<u8>,
    halves: Vec<u8>,
}

impl Shared {
    pub fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }

    pub fn prefetch(&self, pass: Pass) {
        if pass.way == Way::Out {
            pass.fetch_end(&self.ack, 1);
            pass.fetch_end(&self.scratch, 1);
        }
    }
}

/// What only a session that sends payloads needs.
struct Outflow {
    store: Store,
    /// When a bundle that was not full last left.
    flushed: Instant,
    /// Bundles that wait to be resent.
    lost: VecDeque<u32>,
    budget: Budget,
    /// Parity that is due waits until then, for room on the way out.
    parity_from: Instant,
    encoder: Option<Box<Encoder>>,
    sampler: Sampler,
    last_mile: Option<Box<LastMile>>,
}

/// An edge's doubt that its caller is really at the address it last wrote from.
struct Challenge {
    token: [u8; 8],
    /// The bytes that may be sent there meanwhile.
    credit: usize,
}

pub struct Session {
    pub id: u32,
    pub address: SocketAddr,
    pub heard: Instant,
    pub link: LinkId,
    /// The least time between probes that its link can afford.
    probe_spacing: Span,
    side: Side,
    sealer: Cipher,
    opener: Cipher,
    receipts: Receipts,
    /// A datagram has come out of turn since the last answer, so other answers may have been lost.
    has_missed: bool,
    flight: Flight,
    mtu: Mtu,
    /// A datagram has come that not every path would carry.
    has_heard_long: bool,
    ports: Ports,
    reassembly: Reassembly,
    watch: Watch,
    pub clock: Clock,
    rtt: RoundTrip,
    loss: Loss,
    /// Six video frames, so that one key frame does not look like a surge.
    meter: Meter<200>,
    /// For the owner, who wants the load without the ripple of key frames that happen to meet.
    steady_meter: Meter<500>,
    /// When a payload last passed, either way.
    worked: Option<Instant>,
    /// When media was last sent.
    spoke: Instant,
    outflow: Option<Box<Outflow>>,
    decoder: Option<Box<Decoder>>,
    challenge: Option<Challenge>,
    echo: Option<[u8; 8]>,
    /// Someone said that the peer did not know the session when this datagram came.
    disowned: Option<u64>,
}

impl Session {
    /// The session of the side that sent the hello, at `asked`, and has now been welcomed.
    pub fn welcomed(mut self, now: Instant, asked: Instant) -> Self {
        // The welcome stands as datagram 0, so that our first acknowledgement times the path for the peer.
        self.receipts.see(now, 0);
        self.receipts.fill(0);
        self.rtt = RoundTrip::at_most(now - asked);
        self.flight.confirmed = asked;
        self
    }

    /// Notes that this side's welcome is being sent for the first time.
    pub fn welcome(&mut self, now: Instant) {
        self.flight.record(now, 0, None, Answer::Never);
    }

    pub fn new(now: Instant, id: u32, side: Side, address: SocketAddr, keys: Keys, margin: Span) -> Self {
        Self {
            id,
            address,
            heard: now,
            link: LinkId::LOCAL,
            probe_spacing: Span::ZERO,
            side,
            sealer: Cipher::new(keys.sending),
            opener: Cipher::new(keys.receiving),
            receipts: Receipts::new(side.capacity()),
            has_missed: false,
            flight: Flight::new(side.ack_delay()),
            // Tunnels are common on a last mile, and rare between data centres.
            mtu: if side.is_relay() { Mtu::assume_full() } else { Mtu::assume_base() },
            has_heard_long: false,
            ports: Ports::default(),
            reassembly: Reassembly::default(),
            watch: Watch::new(now, margin, Span::from_secs(1)),
            clock: Clock::new(if side.is_relay() { Hop::LINK } else { Hop::LAST_MILE }),
            rtt: RoundTrip::at_most(HORIZON),
            loss: Loss::default(),
            meter: Meter::default(),
            steady_meter: Meter::default(),
            worked: None,
            spoke: now,
            outflow: None,
            decoder: None,
            challenge: None,
            echo: None,
            disowned: None,
        }
    }

    /// Takes a payload. Says whether that may have brought the deadline forward.
    pub fn send(&mut self, now: Instant, to: Peer, payload: &Payload) -> bool {
        if payload.class.is_admitted() {
            self.spoke = now;
        }
        !self.submit(now, to, payload) || self.store_payload(now, payload)
    }

    fn store_payload(&mut self, now: Instant, payload: &Payload) -> bool {
        let outflow = self.open_outflow(now);
        let apart = outflow.encoder.as_ref().is_some_and(|encoder| encoder.favours_speech(now));
        outflow.store.push(now, payload, apart) | self.hurry(now, payload.deadline)
    }

    fn is_muted(&self, now: Instant) -> bool {
        self.side == Side::Caller && now >= self.spoke + LAZY_ACK_DELAY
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
            })
        })
    }

    pub fn prefetch(&self, pass: Pass) {
        match pass.way {
            Way::In => self.opener.prefetch(pass),
            Way::Out => self.sealer.prefetch(pass),
        }
        self.receipts.prefetch(pass);
        self.flight.prefetch(pass);
        if let Some(outflow) = self.outflow.as_deref()
            && let Some(pass) = pass.follow(outflow)
        {
            outflow.store.prefetch(pass);
        }
    }

    pub fn store(&mut self) -> Option<&mut Store> {
        self.outflow.as_mut().map(|outflow| &mut outflow.store)
    }

    pub fn set_idle_probe(&mut self, every: Span) {
        self.watch.set_idle_probe(every);
    }

    pub fn probe(&mut self, now: Instant) {
        let outlook = outlook(self.side, &self.flight, &self.rtt, &self.loss);
        self.watch.start_run(now, &outlook);
    }

    /// The share of loss to send parity against. The callers of a dark site all come over one link at once,
    /// and would fill it if they took it for lossy until they knew better.
    fn loss_to_cover(&self) -> f32 {
        if self.side.is_relay() || self.loss.proven() > 0.0 { self.loss.feared() } else { 0.0 }
    }

    /// Sends to `address` from now on, but only challenges until the caller there has echoed `token`.
    pub fn roam(&mut self, address: SocketAddr, token: [u8; 8], received: usize) {
        self.address = address;
        self.challenge = Some(Challenge { token, credit: 0 });
        self.credit(received);
        self.receipts.owe(self.heard, Purpose::Probe);
    }

    /// Takes word that the peer did not know the session when datagram `number` came. Says whether
    /// that is plausible; it is forgotten if that datagram or a later one is acknowledged after all.
    pub fn disown(&mut self, now: Instant, number: u32) -> bool {
        let number = crate::format::widen(number, self.flight.next_number());
        let plausible = self.flight.unanswered().contains(&number);
        if plausible && self.disowned.replace(number).is_none() {
            self.probe(now);
            self.watch.note_disowned();
        }
        plausible
    }

    pub fn is_disowned(&self) -> bool {
        self.disowned.is_some()
    }

    pub fn health(&self, now: Instant) -> Health {
        match self.watch.silent_since {
            Some(since) if now - since >= DOWN_AFTER => Health::Down,
            Some(_) => Health::Silent,
            None if self.loss.is_lossy() => Health::Lossy,
            None => Health::Good,
        }
    }

    /// When it fell silent; never, if it is not.
    pub fn silent_since(&self) -> Instant {
        self.watch.silent_since.unwrap_or(Instant::NEVER)
    }

    /// Takes the path to be no longer than the last session found it: a handshake may have been kept waiting.
    pub fn inherit(&mut self, old: &Self) {
        self.rtt = RoundTrip::at_most(self.rtt.path.min(old.rtt.path));
    }

    /// Whether it has yet to make its first few round trips.
    fn is_new(&self) -> bool {
        self.clock.samples < FIRST_ROUND_TRIPS
    }

    pub fn quality(&self, now: Instant, health: Health, since: Instant) -> Quality {
        Quality {
            health,
            since,
            silent_since: self.silent_since(),
            false_alarm: self.watch.false_alarm.get(now),
            rtt: self.rtt.path,
            loss: self.loss.proven(),
            sent: self.steady_meter.rate(now),
            queueing_delay: self.rtt.queueing_delay(),
            heard: self.heard,
            confirmed: self.flight.confirmed,
        }
    }

    #[cfg(feature = "forgery")]
    pub fn forge(&mut self, first: u8, number: u64, plain: &[u8]) -> Vec<u8> {
        let mut datagram = [&[first], &self.id.to_le_bytes()[..], &number.to_le_bytes()[..4], plain].concat();
        self.sealer.seal(number, &mut datagram, 0);
        datagram
    }

    /// An unproven address may be a victim's, so it is sent no more than came from it.
    fn credit(&mut self, received: usize) {
        if let Some(challenge) = &mut self.challenge {
            challenge.credit += received;
        }
    }

    /// Frees what only a working session needs.
    fn rest_if_idle(&mut self, now: Instant) {
        if self.worked.take_if(|worked| now - *worked >= REST_AFTER).is_some() {
            (self.outflow, self.decoder, self.reassembly) = (None, None, Reassembly::default());
            self.flight.rest();
        }
        if self.worked.is_none() {
            self.sealer.rest();
            self.opener.rest();
        }
    }
}

/// Takes the parts, not the session, so that the watch can be changed while it is held.
fn outlook<'a>(side: Side, flight: &'a Flight, rtt: &RoundTrip, loss: &Loss) -> Outlook<'a> {
    Outlook { side, flight, rtt: rtt.usual, loss: loss.share() }
}
