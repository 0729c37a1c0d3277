//! The parties of one thread and their timers, whichever protocol they use and however they reach their servers.

use std::net::{IpAddr, SocketAddr};

use lab::Wheel;
use wire::prefetch::{Pass, Way};
use wire::{Instant, Outbox, Span};

use crate::now;
use crate::talk::{Said, Talk};

/// The resolution of the parties' timers.
const ALARM_TICK: Span = Span::from_millis(1);

/// The pointers that lead from the list of parties to a caller's keys.
const DEEPEST: u8 = 6;

/// Where a party's call stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Joining,
    Up,
    /// It was refused, or has ended.
    Over,
}

/// A party's changes of edge.
#[derive(Default)]
pub struct Moves {
    pub edge: Option<IpAddr>,
    times: Vec<Instant>,
}

impl Moves {
    pub fn since(&self, then: Instant) -> impl Iterator<Item = Instant> {
        self.times.iter().copied().filter(move |&at| at >= then)
    }

    pub fn note(&mut self, now: Instant, edge: Option<IpAddr>) {
        if edge.is_some() && self.edge != edge {
            self.times.extend(std::mem::replace(&mut self.edge, edge).map(|_| now));
        }
    }
}

/// One party's end of a protocol.
pub trait Phone: Send + 'static {
    fn state(&self) -> State;

    /// Whether it is a stock WebRTC client, which sends RTCP.
    fn is_stock(&self) -> bool {
        false
    }

    /// Prefetches what it points to, if its next packet will need that.
    fn prefetch(&self, _: Pass) {}

    fn say(&mut self, now: Instant, said: Said, out: &mut Outbox);

    /// Takes a datagram, and gives `hear` the packets in it.
    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], hear: impl FnMut(&[u8]));

    /// Does what is due, and says when to come again.
    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant;
}

/// The way from the parties to their servers.
pub trait Uplink {
    fn send(&mut self, party: usize, to: SocketAddr, datagram: &[u8]);
}

pub struct Parties<P> {
    /// Each with the time of its entry in `alarms`.
    phones: Vec<(P, Instant)>,
    alarms: Wheel<Vec<(Instant, usize)>>,
    outbox: Outbox,
}

impl<P: Phone> Parties<P> {
    pub fn new() -> Self {
        Self { phones: Vec::new(), alarms: Wheel::new(now(), ALARM_TICK), outbox: Outbox::default() }
    }

    /// Adds the two parties of the next call, and returns its number.
    pub fn add(&mut self, call: [P; 2], uplink: &mut impl Uplink) -> usize {
        for phone in call {
            self.phones.push((phone, Instant::NEVER));
            self.run(now(), self.phones.len() - 1, uplink);
        }
        self.calls() - 1
    }

    pub fn calls(&self) -> usize {
        self.phones.len() / 2
    }

    pub fn of_call(&self, call: usize) -> [&P; 2] {
        [0, 1].map(|side| &self.phones[call * 2 + side].0)
    }

    pub fn is_up(&self, call: usize) -> bool {
        self.of_call(call).iter().all(|phone| phone.state() == State::Up)
    }

    pub fn get_mut(&mut self, party: usize) -> &mut P {
        &mut self.phones[party].0
    }

    /// With thousands of parties, waiting for memory would be most of a packet's cost.
    pub fn prefetch(&self, way: Way, batch: &[u32]) {
        for pass in Pass::all(way, DEEPEST) {
            for phone in batch.iter().filter_map(|&party| self.phones.get(party as usize)) {
                pass.follow(phone).into_iter().for_each(|pass| phone.0.prefetch(pass));
            }
        }
    }

    /// Hands `say` each packet that `talk` has due, with its party.
    pub fn speak(&mut self, now: Instant, talk: &mut Talk, say: impl FnMut(&mut Self, usize, Said)) {
        talk.speak_to(now, self, |parties, batch| parties.prefetch(Way::Out, batch), say);
    }

    pub fn say(&mut self, now: Instant, party: usize, said: Said, uplink: &mut impl Uplink) {
        self.phones[party].0.say(now, said, &mut self.outbox);
        self.run(now, party, uplink);
    }

    /// Hands `party` a `datagram` that `arrived` then, and `talk` the packets in it.
    pub fn receive(
        &mut self,
        (now, arrived): (Instant, Instant),
        (from, party): (SocketAddr, usize),
        datagram: &mut [u8],
        talk: &mut Talk,
        uplink: &mut impl Uplink,
    ) {
        if let Some((phone, _)) = self.phones.get_mut(party) {
            phone.receive(now, from, datagram, |packet| talk.hear(arrived, party, packet));
            self.run(now, party, uplink);
        }
    }

    /// Runs the parties whose timers were due by then.
    pub fn wake(&mut self, by: Instant, uplink: &mut impl Uplink) {
        while let Some((_, due)) = self.alarms.take(by) {
            for &(at, party) in &due {
                if self.phones[party].1 == at {
                    self.phones[party].1 = Instant::NEVER;
                    self.run(now(), party, uplink);
                }
            }
            self.alarms.hand_back(due);
        }
    }

    fn run(&mut self, now: Instant, party: usize, uplink: &mut impl Uplink) {
        let (phone, alarm) = &mut self.phones[party];
        let deadline = phone.advance(now, &mut self.outbox);
        if deadline < *alarm {
            *alarm = deadline;
            self.alarms.at(deadline).push((deadline, party));
        }
        self.outbox.iter().for_each(|(to, datagram)| uplink.send(party, to, datagram));
        self.outbox.clear();
    }
}
