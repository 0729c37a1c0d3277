//! A relay's network port: its egress queue, and any loss that a fault adds.

use check::Meter;
use scenario::{Buffer, Scenario, Severance};
use wire::{IP_UDP_OVERHEAD, Instant, Rate, RelayId, Span};

use super::gauge::Gauge;
use super::noise::Luck;
use super::{Change, Harm, Queue};
use crate::{Dice, Use};

/// The relays that faults have made lossy or have isolated.
#[derive(Debug)]
pub struct LossyRelays {
    troubles: Vec<(usize, RelayId, f64, Luck)>,
    severed: Vec<(usize, RelayId, Severance)>,
    dice: Dice,
}

impl LossyRelays {
    /// None so far. Each `owner` gets dice of its own.
    pub fn new(scenario: &Scenario, owner: u64) -> Self {
        Self { troubles: Vec::new(), severed: Vec::new(), dice: Dice::new(scenario.seed, Use::Ports, owner) }
    }

    /// Begins or undoes a fault, if it is on a relay.
    pub fn apply(&mut self, change: &Change) {
        match *change {
            Change::Begin(fault, Harm::Relay(relay, share), _) => {
                self.troubles.push((fault, relay, share, Luck::new(self.dice.fork(fault as u64))));
            }
            Change::Begin(fault, Harm::Sever(relay, how), _) => self.severed.push((fault, relay, how)),
            Change::Begin(..) => {}
            Change::Undo(fault) => {
                self.troubles.retain(|trouble| trouble.0 != fault);
                self.severed.retain(|cut| cut.0 != fault);
            }
        }
    }

    pub(super) fn is_isolated(&self, relay: RelayId) -> bool {
        self.troubles.iter().any(|&(_, lossy, share, _)| lossy == relay && share >= 1.0)
    }

    pub(super) fn is_severed(&self, from: RelayId, to: RelayId) -> bool {
        self.severed.iter().any(|&(_, victim, how)| how.loses(victim, from, to))
    }

    /// Whether a datagram to or from `relay` is lost.
    pub fn loses(&mut self, now: Instant, relay: RelayId) -> bool {
        self.troubles
            .iter_mut()
            .any(|(_, lossy, share, luck)| *lossy == relay && luck.next(now).chance(*share))
    }
}

/// One relay's egress queue.
#[derive(Debug)]
pub struct Port {
    queue: Queue,
    gauge: Gauge,
}

impl Port {
    /// The port of `relay`.
    pub fn new(scenario: &Scenario, relay: RelayId) -> Self {
        Self {
            queue: Queue::new(scenario.world.site(relay.site).relay_rate, Buffer::default()),
            gauge: Gauge::default(),
        }
    }

    /// Says when time 0 is. Nothing before it is counted.
    pub fn begin(&mut self, zero: Instant) {
        self.gauge.begin(zero);
    }

    /// How long a datagram takes to get out, unless the queue is full.
    pub fn send(&mut self, now: Instant, datagram: &[u8]) -> Option<Span> {
        let bytes = (datagram.len() + IP_UDP_OVERHEAD) as u64;
        self.gauge.count(now, bytes, self.queue.pass(now, bytes))
    }

    /// Counts what has been sent as a rate, which is `stream` from now on. Returns its bytes.
    pub(super) fn tally(&mut self, now: Instant, stream: Rate) -> u64 {
        self.queue.set_stream(now, stream);
        self.gauge.count_stream(now, self.queue.take_poured(now))
    }

    /// What it has carried.
    pub fn meter(&self) -> &Meter {
        &self.gauge.meter
    }
}
