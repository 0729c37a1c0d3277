//! The relay's input: datagrams are read a batch at a time, and then their payloads are switched.
//!
//! Each stage first finds whose state its items need, so that it can [prefetch](wire::prefetch) that a few items ahead.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use forward::parts::Parts;
use ice::Source;
use trunk::{Endpoint, Payloads, Peer};
use wire::prefetch::{Pipeline, Way};
use wire::{Header, Instant};

use crate::{ISOLATED_AFTER, Relay};

/// The most datagrams in a batch. Their payloads and their senders' flows stay in the core's own cache between the stages.
const BATCH: usize = 64;

/// How many of the guests' datagrams that were put off are read with each new datagram. With one their queue could stand.
const GUESTS_FOR_EACH: usize = 2;

const READING: Pipeline = Pipeline { way: Way::In, depth: Endpoint::PREFETCH_DEPTH, stride: 1 };
const PASSING: Pipeline = Pipeline { way: Way::Out, ..READING };
const SWITCHING: Pipeline = Pipeline { way: Way::Out, depth: Endpoint::PREFETCH_DEPTH, stride: 3 };

/// The payloads that have been read, and not yet switched.
#[derive(Default)]
pub(crate) struct Input {
    payloads: Payloads,
    /// How many of them have been switched after all, because a trunk's event came after them.
    switched: usize,
    /// The sender of each of the others, and whether it is the last of its datagram.
    senders: Vec<(Peer, bool)>,
    /// The slot of the local party that each is for.
    receivers: Vec<Option<usize>>,
}

impl Relay {
    /// Takes one datagram that has only just reached the host. It is decrypted in place.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        self.handle_waited(now, now, from, datagram);
    }

    /// Takes one that may have waited since it `arrived`. A trunk's datagrams carry their time of sending, but SRTP
    /// does not, and a packet that waited through a pause must not be taken for fresh.
    pub fn handle_waited(&mut self, now: Instant, arrived: Instant, from: SocketAddr, datagram: &mut [u8]) {
        self.read(now, arrived, self.parts.webrtc.agent.source(from), datagram);
        self.switch_all(now);
    }

    /// Takes many such datagrams, which at a busy edge is much quicker than one by one.
    pub fn handle_datagrams<'a>(
        &mut self,
        now: Instant,
        datagrams: impl Iterator<Item = (Instant, SocketAddr, &'a mut [u8])>,
    ) {
        let mut datagrams = datagrams.peekable();
        while datagrams.peek().is_some() {
            let look_up =
                |(arrived, from, datagram)| (arrived, self.parts.webrtc.agent.source(from), datagram);
            let mut batch: ArrayVec<_, BATCH> = datagrams.by_ref().take(BATCH).map(look_up).collect();
            let [mut senders, mut receivers] = [const { ArrayVec::<_, BATCH>::new_const() }; 2];
            if !self.parts.flows.is_empty() {
                let parties: ArrayVec<_, BATCH> =
                    batch.iter().map(|(_, from, it)| self.parties_of(*from, it)).collect();
                senders.extend(first_of_runs(parties.iter().map(|it| it[0])));
                receivers.extend(first_of_runs(parties.iter().map(|it| it[1])));
            }
            let checks: ArrayVec<_, BATCH> =
                batch.iter().map(|(_, from, it)| ice::is_stun(it).then_some(*from)).collect();
            for (index, (arrived, from, datagram)) in batch.iter_mut().enumerate() {
                READING.step(&checks, index, |pass, from| {
                    _ = self.parts.webrtc.agent.prefetch_for(pass, from, true)
                });
                READING.step(&senders, index, |pass, slot| self.parts.prefetch(pass, slot));
                PASSING.step(&receivers, index, |pass, slot| self.parts.prefetch(pass, slot));
                self.read(now, *arrived, *from, datagram);
            }
            self.switch_all(now);
        }
    }

    /// The slot of the party that a datagram claims to be from, unless it will be dropped unread. A WebRTC party's
    /// packet is switched as it is read, so there is also the slot of the other party, if that is here.
    fn parties_of(&self, from: Source, datagram: &[u8]) -> [Option<usize>; 2] {
        let Parts { webrtc, neighbours, flows, load, .. } = &self.parts;
        let (slot, leg) = webrtc.agent.flow_of(from).unzip();
        let sender = slot.or_else(|| neighbours.endpoint.slot_of(datagram));
        let sender = sender.filter(|&slot| !load.cpu_overload.suspension.has_caller(slot));
        [sender, sender.and(leg).and_then(|leg| flows.slot_of(&leg.other()))]
    }

    /// The slot of the local party that a payload is for.
    fn receiver_of(&self, sender: Peer, payload: &[u8]) -> Option<usize> {
        let (flows, me) = (&self.parts.flows, self.parts.view.me);
        let leg = match sender {
            Peer::Relay(_) => Header::peek_caller(payload)?,
            Peer::Access(id) => flows.at(id).filter(|flow| flow.far_edge() == Some(me))?.leg.other(),
        };
        flows.slot_of(&leg).filter(|_| !self.parts.load.cpu_overload.suspension.has_call(leg.call))
    }

    fn read(&mut self, now: Instant, arrived: Instant, from: Source, datagram: &mut [u8]) {
        for _ in 0..GUESTS_FOR_EACH {
            let Some((arrived, from, mut held)) = self.parts.load.cpu_overload.guest_queue.pop(now - arrived)
            else {
                break;
            };
            let from = self.parts.webrtc.agent.source(from);
            if !self.parts.turns_away(now, arrived, from, &held) {
                self.take_in(now, arrived, from, &mut held);
            }
        }
        if !self.parts.puts_off(now, arrived, from, datagram)
            && !self.parts.turns_away(now, arrived, from, datagram)
        {
            self.take_in(now, arrived, from, datagram);
        }
    }

    fn take_in(&mut self, now: Instant, arrived: Instant, from: Source, datagram: &mut [u8]) {
        if self.parts.webrtc.agent.accepts(from, datagram) {
            if !self.parts.view.is_catching_up {
                self.switch_all(now);
                self.handle_webrtc_datagram(now, arrived, from, datagram);
            }
            return;
        }
        let (endpoint, before) = (&mut self.parts.neighbours.endpoint, self.input.payloads.len());
        let was_isolated = now >= endpoint.last_heard() + ISOLATED_AFTER;
        let peer = endpoint.handle_datagram(now, from.address, datagram, &mut self.input.payloads);
        let (is_back, count) =
            (was_isolated && endpoint.last_heard() >= now, self.input.payloads.len() - before);
        let is_usual = peer.is_some() && !is_back && !endpoint.has_events();
        if !is_usual {
            // What this datagram has changed must not affect the payloads before it.
            self.switch_payloads(now);
            if is_back {
                self.leader.start_over(now, &self.parts.control());
            }
            self.handle_trunk_events(now);
        }
        match peer {
            Some(peer) => self.input.senders.extend((0..count).map(|nth| (peer, nth + 1 == count))),
            None => self.parts.webrtc.agent.handle_stray(now, arrived, from.address, datagram),
        }
        if !is_usual {
            self.switch_all(now);
            self.handle_signals(now);
        }
    }

    fn switch_all(&mut self, now: Instant) {
        if !self.input.payloads.is_empty() {
            self.switch_payloads(now);
            self.input.payloads.clear();
            self.input.switched = 0;
        }
    }

    /// Switches the payloads whose senders are known.
    fn switch_payloads(&mut self, now: Instant) {
        let mut input = std::mem::take(&mut self.input);
        let Input { payloads, switched, senders, receivers } = &mut input;
        let waiting = || senders.iter().zip(payloads.since(*switched));
        receivers.clear();
        if !self.parts.flows.is_empty() {
            receivers
                .extend(first_of_runs(waiting().map(|(&(peer, _), (_, it))| self.receiver_of(peer, it))));
        }
        for (index, (&(peer, is_last), (sent_at, payload))) in waiting().enumerate() {
            SWITCHING.step(receivers, index, |pass, slot| self.parts.prefetch(pass, slot));
            match peer {
                Peer::Relay(via) => self.parts.switch().receive(now, via, sent_at, payload),
                Peer::Access(id) => self.edge.on_payload(now, &mut self.parts, id, sent_at, payload),
            }
            if is_last && !self.parts.out.inbox.is_empty() || index + 1 == senders.len() {
                self.handle_signals(now);
            }
        }
        *switched += senders.drain(..).len();
        self.input = input;
    }
}

/// Blanks each slot that repeats the one before it, as with the packets of a video frame.
fn first_of_runs(slots: impl Iterator<Item = Option<usize>>) -> impl Iterator<Item = Option<usize>> {
    let mut last = None;
    slots.map(move |slot| slot.filter(|_| std::mem::replace(&mut last, slot) != slot))
}
