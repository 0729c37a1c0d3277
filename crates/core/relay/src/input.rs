//! The relay's input, which passes three stages a batch at a time, as in vector packet processing:
//!
//! 1. Each datagram is read: by its trunk, or by the media record of its WebRTC party.
//! 2. The packets that those records have passed are switched.
//! 3. The trunks' payloads are switched.
//!
//! So each stage's code stays in the instruction cache. A stage first finds whose state its items need, so that it can
//! [prefetch](wire::prefetch) that a few items ahead.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use forward::parts::Parts;
use ice::{Media, Source};
use trunk::{Endpoint, Payloads, Peer};
use wire::prefetch::{Pipeline, Way, find_page};
use wire::{Header, Instant, Timestamp};

use crate::{ISOLATED_AFTER, Relay};

/// The most datagrams in a batch. Their payloads and their senders' flows stay in the core's own cache between the stages.
const BATCH: usize = 64;

/// How many of the guests' datagrams that were put off are read with each new datagram. With one their queue could stand.
const GUESTS_FOR_EACH: usize = 2;

const READING: Pipeline = Pipeline { way: Way::In, depth: Endpoint::PREFETCH_DEPTH, stride: 1 };
const ORIGINATING: Pipeline = Pipeline { way: Way::In, depth: 2, stride: 2 };
const PASSING: Pipeline = Pipeline { way: Way::Out, depth: 3, stride: 1 };
const SWITCHING: Pipeline = Pipeline { way: Way::Out, depth: Endpoint::PREFETCH_DEPTH, stride: 3 };

/// Whose state a datagram needs.
#[derive(Clone, Copy, PartialEq)]
enum Sender {
    /// That of the trunk in this slot.
    Caller(u32),
    Stock(ice::Sender),
}

/// The payloads that have been read, and not yet switched.
#[derive(Default)]
pub(crate) struct Input<'a> {
    waiting: Vec<Waiting<'a>>,
    /// Those that could not be left in their datagrams.
    copies: Payloads,
    /// The slot of the local party that each is for.
    receivers: Vec<Option<usize>>,
}

struct Waiting<'a> {
    sender: Peer,
    place: Place<'a>,
    /// It is the last of its datagram.
    is_last: bool,
}

#[derive(Clone, Copy)]
enum Place<'a> {
    Datagram(Timestamp, &'a [u8]),
    Copies(usize),
}

impl<'a> Input<'a> {
    /// Lets go of the datagrams, and keeps the memory for others.
    fn recycle<'b>(mut self) -> Input<'b> {
        self.waiting.clear();
        self.copies.clear();
        // Collecting in place reuses the allocation.
        let waiting = self.waiting.into_iter().map(|_| unreachable!("it is empty")).collect();
        Input { waiting, copies: self.copies, receivers: self.receivers }
    }

    fn add(&mut self, sender: Peer, places: impl Iterator<Item = Place<'a>>) {
        self.waiting.extend(places.map(|place| Waiting { sender, place, is_last: false }));
        self.waiting.last_mut().into_iter().for_each(|it| it.is_last = true);
    }
}

impl<'a> Place<'a> {
    #[inline]
    fn payload(self, copies: &'a Payloads) -> (Timestamp, &'a [u8]) {
        match self {
            Self::Datagram(sent_at, payload) => (sent_at, payload),
            Self::Copies(index) => copies.get(index).expect("a copy is kept while it waits"),
        }
    }
}

impl Relay {
    /// Takes one datagram that has only just reached the host. It is decrypted in place.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        self.handle_waited(now, now, from, datagram);
    }

    /// Takes one that may have waited since it `arrived`. A trunk's datagrams carry their time of sending, but SRTP
    /// does not, and a packet that waited through a pause must not be taken for fresh.
    pub fn handle_waited(&mut self, now: Instant, arrived: Instant, from: SocketAddr, datagram: &mut [u8]) {
        let mut input = std::mem::take(&mut self.input);
        let passed = self.read(now, arrived, self.parts.webrtc.agent.source(from), datagram, &mut input);
        self.switch_media(now, passed.as_slice());
        self.switch_payloads(now, &mut input);
        self.input = input.recycle();
    }

    /// Takes many such datagrams, which at a busy edge is much quicker than one by one.
    pub fn handle_datagrams<'a>(
        &mut self,
        now: Instant,
        datagrams: impl Iterator<Item = (Instant, SocketAddr, &'a mut [u8])>,
    ) {
        let mut batch = ArrayVec::<_, BATCH>::new();
        // `for_each` goes through nested iterators much faster than `next` does.
        datagrams.for_each(|(arrived, from, datagram)| {
            batch.push((arrived, self.parts.webrtc.agent.source(from), datagram));
            if batch.is_full() {
                self.read_batch(now, &mut batch);
                batch.clear();
            }
        });
        self.read_batch(now, &mut batch);
    }

    fn read_batch(&mut self, now: Instant, batch: &mut [(Instant, Source, &mut [u8])]) {
        let mut senders = ArrayVec::<_, BATCH>::new();
        if !self.parts.flows.is_empty() {
            senders.extend(first_of_runs(batch.iter().map(|(_, from, it)| self.sender_of(*from, it))));
        }
        for sender in senders.iter().flatten() {
            if let &Sender::Stock(party) = sender {
                self.parts.webrtc.agent.find_pages_of(party);
            }
        }
        let (mut passed, mut input) = (ArrayVec::<_, BATCH>::new(), std::mem::take(&mut self.input));
        for (index, (arrived, from, datagram)) in batch.iter_mut().enumerate() {
            READING.step(&senders, index, |pass, sender| match sender {
                Sender::Caller(slot) => self.parts.prefetch(pass, slot as usize),
                Sender::Stock(party) => self.parts.webrtc.agent.prefetch_sender(pass, party),
            });
            passed.extend(self.read(now, *arrived, *from, datagram, &mut input));
        }
        self.switch_media(now, &passed);
        self.switch_payloads(now, &mut input);
        self.input = input.recycle();
    }

    /// The party that a datagram claims to be from, unless it will be dropped unread.
    #[inline]
    fn sender_of(&self, from: Source, datagram: &[u8]) -> Option<Sender> {
        let Parts { webrtc, neighbours, load, .. } = &self.parts;
        let is_suspended = |slot| load.cpu_overload.suspension.has_caller(slot);
        if let Some(party) = webrtc.agent.sender_of(from, datagram) {
            let is_dropped =
                load.cpu_overload.is_on() && webrtc.agent.flow_of(from).is_some_and(|it| is_suspended(it.0));
            return (!is_dropped).then_some(Sender::Stock(party));
        }
        neighbours
            .endpoint
            .slot_of(datagram)
            .filter(|&slot| !is_suspended(slot))
            .map(|slot| Sender::Caller(slot as u32))
    }

    /// Switches the packets of WebRTC parties that their records have `passed`.
    fn switch_media(&mut self, now: Instant, passed: &[(Media, &[u8])]) {
        let [mut senders, mut receivers] = [const { ArrayVec::<_, BATCH>::new_const() }; 2];
        if passed.len() > 1 {
            senders.extend(first_of_runs(passed.iter().map(|(it, _)| Some(it.flow as usize))));
            receivers.extend(first_of_runs(
                passed.iter().map(|(it, _)| self.parts.flows.likely_slot_of(&it.leg.other())),
            ));
        }
        senders.iter().flatten().filter_map(|&slot| self.parts.flows.in_slot(slot)).for_each(find_page);
        self.parts.find_pages(&receivers);
        for (index, &(media, packet)) in passed.iter().enumerate() {
            ORIGINATING.step(&senders, index, |pass, slot| _ = self.parts.flows.prefetch(pass, slot));
            PASSING.step(&receivers, index, |pass, slot| self.parts.prefetch(pass, slot));
            self.edge.on_webrtc_media(now, &mut self.parts, media, packet);
        }
        if !passed.is_empty() {
            self.handle_signals(now);
        }
    }

    /// The slot of the local party that a payload is for.
    fn receiver_of(&self, sender: Peer, payload: &[u8]) -> Option<usize> {
        let (flows, me) = (&self.parts.flows, self.parts.view.me);
        let leg = match sender {
            Peer::Relay(_) => Header::peek_caller(payload)?,
            Peer::Access(id) => flows.at(id).filter(|flow| flow.far_edge() == Some(me))?.leg.other(),
        };
        flows.likely_slot_of(&leg).filter(|_| !self.parts.load.cpu_overload.suspension.has_call(leg.call))
    }

    /// Reads a datagram, and returns it if it is a WebRTC party's packet that is to be switched.
    #[inline(always)]
    fn read<'a>(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: Source,
        datagram: &'a mut [u8],
        input: &mut Input<'a>,
    ) -> Option<(Media, &'a [u8])> {
        for _ in 0..GUESTS_FOR_EACH {
            let Some(held) = self.parts.load.cpu_overload.guest_queue.pop(now - arrived) else { break };
            self.read_held(now, held, input);
        }
        if self.parts.puts_off(now, arrived, from, datagram)
            || self.parts.turns_away(now, arrived, from, datagram)
        {
            return None;
        }
        self.take_in(now, arrived, from, datagram, input)
    }

    /// Reads and switches a guest's datagram that was put off.
    #[inline(never)]
    fn read_held(
        &mut self,
        now: Instant,
        (arrived, from, mut held): (Instant, SocketAddr, Vec<u8>),
        input: &mut Input,
    ) {
        let from = self.parts.webrtc.agent.source(from);
        if !self.parts.turns_away(now, arrived, from, &held) {
            self.switch_payloads(now, input);
            let mut own = std::mem::take(input).recycle();
            let passed = self.take_in(now, arrived, from, &mut held, &mut own);
            self.switch_media(now, passed.as_slice());
            self.switch_payloads(now, &mut own);
            *input = own.recycle();
        }
    }

    #[inline(always)]
    fn take_in<'a>(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: Source,
        datagram: &'a mut [u8],
        input: &mut Input<'a>,
    ) -> Option<(Media, &'a [u8])> {
        if !self.parts.webrtc.agent.accepts(from, datagram) {
            self.take_in_by_trunk(now, arrived, from, datagram, input);
            return None;
        } else if self.parts.view.is_catching_up {
            return None;
        }
        let media = self.parts.webrtc.agent.handle_datagram(now, arrived, from, datagram);
        if media.is_none() || self.parts.webrtc.agent.has_actions() {
            self.handle_signals(now);
        }
        Some((media?, datagram))
    }

    #[inline(never)]
    fn take_in_by_trunk<'a>(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: Source,
        datagram: &'a mut [u8],
        input: &mut Input<'a>,
    ) {
        let (endpoint, before) = (&mut self.parts.neighbours.endpoint, input.copies.len());
        let was_isolated = now >= endpoint.last_heard() + ISOLATED_AFTER;
        let received = endpoint.handle_in_place(now, arrived, from.address, datagram, &mut input.copies);
        let is_back = was_isolated && endpoint.last_heard() >= now;
        let is_usual = received.is_some() && !is_back && !endpoint.has_events();
        if !is_usual {
            // What this datagram has changed must not affect the payloads before it.
            self.switch_payloads(now, input);
            if is_back {
                self.leader.start_over(now, &self.parts.control());
            }
            self.handle_trunk_events(now);
        }
        match received {
            Some((peer, Some(bundle))) => {
                input.add(peer, bundle.payloads(datagram).map(|(sent_at, it)| Place::Datagram(sent_at, it)))
            }
            Some((peer, None)) => input.add(peer, (before..input.copies.len()).map(Place::Copies)),
            None => self.parts.webrtc.agent.handle_stray(now, arrived, from.address, datagram),
        }
        if !is_usual {
            self.switch_payloads(now, input);
            self.handle_signals(now);
        }
    }

    fn switch_payloads(&mut self, now: Instant, Input { waiting, copies, receivers }: &mut Input) {
        receivers.clear();
        if !self.parts.flows.is_empty() && waiting.len() > 1 {
            let receiver = |it: &Waiting| self.receiver_of(it.sender, it.place.payload(copies).1);
            receivers.extend(first_of_runs(waiting.iter().map(receiver)));
        }
        self.parts.find_pages(receivers);
        for (index, &Waiting { sender, place, is_last }) in waiting.iter().enumerate() {
            SWITCHING.step(receivers, index, |pass, slot| self.parts.prefetch(pass, slot));
            let (sent_at, payload) = place.payload(copies);
            match sender {
                Peer::Relay(via) => self.parts.switch().receive(now, via, sent_at, payload),
                Peer::Access(id) => self.edge.on_payload(now, &mut self.parts, id, sent_at, payload),
            }
            if is_last && !self.parts.out.inbox.is_empty() || index + 1 == waiting.len() {
                self.handle_signals(now);
            }
        }
        waiting.clear();
    }
}

/// Blanks each slot that repeats the one before it, as with the packets of a video frame.
fn first_of_runs<T: Copy + PartialEq>(
    slots: impl Iterator<Item = Option<T>>,
) -> impl Iterator<Item = Option<T>> {
    let mut last = None;
    slots.map(move |slot| slot.filter(|_| std::mem::replace(&mut last, slot) != slot))
}
