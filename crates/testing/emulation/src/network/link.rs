//! An emulated link: one direction between two sites.

use check::Meter;
use scenario::{Buffer, Capacity, Degradation, LinkHarm, Scenario};
use wire::{IP_UDP_OVERHEAD, Instant, Rate, SiteId, Span, mix};

use super::gauge::{Gauge, Load};
use super::noise::{Jitter, Loss, Luck};
use super::{Change, Flow, Queue};
use crate::{Dice, Use};

/// How long a reordered datagram is held, which lets others pass it even on a link with few calls.
const HELD_BACK: Span = Span::from_millis(10);

/// When a datagram arrives: never, once or twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrivals {
    at: Instant,
    copies: u8,
}

impl Arrivals {
    /// It was lost.
    pub const NEVER: Self = Self { at: Instant(0), copies: 0 };

    /// It arrives once.
    pub fn once(at: Instant) -> Self {
        Self { at, copies: 1 }
    }

    /// The same, after a further `delay`.
    pub fn later(self, delay: Span) -> Self {
        Self { at: self.at + delay, ..self }
    }
}

impl Iterator for Arrivals {
    type Item = Instant;
    fn next(&mut self) -> Option<Instant> {
        self.copies = self.copies.checked_sub(1)?;
        Some(self.at)
    }
}

/// A fault in force on a link.
#[derive(Debug)]
struct Trouble {
    fault: usize,
    /// Congestion to a share of the load was turned into a rate when it began.
    harm: LinkHarm,
    /// When it is due to be undone.
    until: Instant,
    loss: Loss,
}

/// A queue, then a wire that delays, loses and damages what it carries.
#[derive(Debug)]
pub struct Link {
    ends: [SiteId; 2],
    seed: u64,
    unharmed: scenario::Link,
    troubles: Vec<Trouble>,
    queue: Queue,
    jitter: Jitter,
    luck: Luck,
    /// Each fault's bursts are a fork of these.
    bursts: Dice,
    gauge: Gauge,
    load: Load,
    /// What is sent into it as a rate.
    stream: Rate,
    /// What each `congest` fault left of its capacity.
    fell_to: Vec<(usize, Rate)>,
}

impl Link {
    /// The link from one site to another, unharmed.
    pub fn new(scenario: &Scenario, from: SiteId, to: SiteId) -> Self {
        let unharmed = *scenario.world.link(from, to);
        let dice = Dice::new(scenario.seed, Use::Link, u64::from(from.0) << 8 | u64::from(to.0));
        let [jitter, luck, bursts] = [0, 1, 2].map(|index| dice.fork(index));
        Self {
            ends: [from, to],
            seed: scenario.seed,
            unharmed,
            troubles: Vec::new(),
            queue: Queue::new(unharmed.rate, unharmed.buffer),
            jitter: Jitter::new(jitter),
            luck: Luck::new(luck),
            bursts,
            gauge: Gauge::default(),
            load: Load::default(),
            stream: Rate::ZERO,
            fell_to: Vec::new(),
        }
    }

    /// Says when time 0 is. Nothing before it is counted.
    pub fn begin(&mut self, zero: Instant) {
        self.gauge.begin(zero);
    }

    /// What it has carried.
    pub fn meter(&self) -> &Meter {
        &self.gauge.meter
    }

    /// The capacity that the fault with this number left it, if that fault congested it.
    pub fn fell_to(&self, fault: usize) -> Option<Rate> {
        self.fell_to.iter().find(|fell| fell.0 == fault).map(|fell| fell.1)
    }

    /// Begins or undoes a fault, if it is on this link.
    pub fn apply(&mut self, now: Instant, change: &Change) {
        match *change {
            Change::Begin(fault, ref harm, until) => {
                let Some(mut harm) = harm.to_link(self.ends[0], self.ends[1]) else { return };
                if let LinkHarm::Congest(capacity, _) = &mut harm {
                    let rate = match *capacity {
                        Capacity::Rate(rate) => rate,
                        Capacity::LoadShare(share) => self.load.rate(now).scaled(share),
                    };
                    *capacity = Capacity::Rate(rate);
                    self.fell_to.push((fault, rate));
                }
                let loss = Loss::new(now, self.bursts.fork(fault as u64));
                self.troubles.push(Trouble { fault, harm, until, loss });
            }
            Change::Undo(fault) => self.troubles.retain(|trouble| trouble.fault != fault),
        }
        let rate_from = |at: Instant| (at, self.bottleneck(|trouble| trouble.until > at).0);
        let mut coming: Vec<_> = self.troubles.iter().map(|trouble| rate_from(trouble.until)).collect();
        coming.sort_unstable();
        let (rate, buffer) = self.bottleneck(|_| true);
        self.set_stream(now, self.stream);
        self.queue.change(now, rate, buffer, coming);
    }

    /// From now on so much is sent into it steadily, beside the datagrams.
    pub fn set_stream(&mut self, now: Instant, rate: Rate) {
        self.stream = rate;
        self.queue.set_stream(now, if self.is_cut() { Rate::ZERO } else { rate });
    }

    /// Counts what the stream has brought.
    pub(super) fn tally(&mut self, now: Instant) {
        let carried = self.gauge.count_stream(now, self.queue.take_poured(now));
        self.load.add(now - Span(1), carried);
    }

    pub(super) fn backlog(&self, now: Instant) -> Span {
        self.queue.backlog(now)
    }

    /// Sends a datagram across, and perhaps damages it on the way.
    pub fn carry(&mut self, now: Instant, flow: Flow, datagram: &mut [u8]) -> Arrivals {
        let bytes = (datagram.len() + IP_UDP_OVERHEAD) as u64;
        if self.blocks(flow, bytes) {
            self.gauge.blocked(now, bytes);
            return Arrivals::NEVER;
        }
        let Some(wait) = self.gauge.count(now, bytes, self.queue.pass(now, bytes)) else {
            return Arrivals::NEVER;
        };
        self.load.add(now, bytes);

        let (leaves, mut dice) = (now + wait, self.luck.next(now));
        let mut lost = dice.chance(self.unharmed.loss);
        let (mut delay, mut jitter, mut copies) = (self.unharmed.delay, self.unharmed.jitter, 1);
        for trouble in &mut self.troubles {
            let LinkHarm::Degrade(worse) = &trouble.harm else { continue };
            lost |= trouble.loss.loses(leaves, worse.loss, worse.burst, &mut dice);
            jitter = jitter.max(worse.jitter);
            delay += worse.add_delay + HELD_BACK * dice.chance(worse.reorder).into();
            copies = copies.max(1 + u8::from(dice.chance(worse.duplicate)));
            if dice.chance(worse.corrupt) && !datagram.is_empty() {
                datagram[dice.below(datagram.len())] ^= 1 << dice.below(8);
            }
        }
        let at = self.jitter.shake(leaves, jitter) + delay;
        if lost { Arrivals::NEVER } else { Arrivals { at, copies } }
    }

    /// How long a crossing takes now, for traffic that repairs its own losses. `None` while it is cut.
    pub fn delay(&self, now: Instant) -> Option<Span> {
        let added = self.troubles.iter().map(|trouble| match trouble.harm {
            LinkHarm::Degrade(worse) => worse.add_delay,
            _ => Span::ZERO,
        });
        (!self.is_cut()).then(|| self.unharmed.delay + self.queue.wait(now) + added.sum())
    }

    /// Whether a fault stops this flow, or datagrams of this size, before they reach the queue.
    fn blocks(&self, flow: Flow, bytes: u64) -> bool {
        self.troubles.iter().any(|trouble| match trouble.harm {
            LinkHarm::Cut { .. } => true,
            LinkHarm::Degrade(Degradation { mtu, dead_flows, .. }) => {
                let [from, to] = flow.map(|end| u64::from(end.ip().to_bits()) << 16 | u64::from(end.port()));
                let hash = mix(mix(trouble.fault as u64, from), to);
                mtu.is_some_and(|mtu| bytes > mtu.into())
                    || Dice::new(self.seed, Use::Flows, hash).chance(dead_flows)
            }
            LinkHarm::Congest(..) => false,
        })
    }

    /// The rate and the buffer of the worst congestion among the faults that `count`, or else the link's own.
    fn bottleneck(&self, counts: impl Fn(&Trouble) -> bool) -> (Rate, Buffer) {
        let scenario::Link { rate: usual, buffer, .. } = self.unharmed;
        let congestion =
            self.troubles.iter().filter(|it| counts(it)).filter_map(|trouble| match trouble.harm {
                LinkHarm::Congest(Capacity::Rate(rate), keys) => Some((rate.min(usual), buffer.with(keys))),
                _ => None,
            });
        congestion.min_by_key(|&(rate, _)| rate).unwrap_or((usual, buffer))
    }

    fn is_cut(&self) -> bool {
        self.troubles.iter().any(|trouble| matches!(trouble.harm, LinkHarm::Cut { .. }))
    }
}
