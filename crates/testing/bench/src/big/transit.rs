//! Parties whose calls cross the victim. A thread's calls are those of one lane at each of the two [edges](super::ends).
//!
//! Most parties are embedded in their edge, so they need no cipher and no socket. The library's callers reach it over a
//! last mile in memory. Admission, detection and replay are all the shipped code.

use std::net::SocketAddr;

use wire::access::{self, Down, Epoch, Up, VideoRequest};
use wire::embedded::{Envelope, Item, Packet, ToEdge};
use wire::prefetch::Way;
use wire::{CallId, Deadline, Instant, Kind, Lane, Leg, RelayId, Span, mix};

use super::crowd::{CallKind, Ground};
use super::delay::Inlet;
use super::ends::{self, Access};
use super::party::Party;
use super::rings::LAST_MILE;
use super::world::{ENDS, VICTIM, World};
use crate::callers::Library;
use crate::fleet::video_rate;
use crate::now;
use crate::parties::{Parties, State, Uplink};
use crate::talk::{Talk, Track};

/// The delay of each of the two links, one way.
pub const LINK: Span = Span::from_millis(35);

/// Stands for what a caller's seal adds to a packet.
const SEAL: [u8; 24] = [0; _];

/// So many parties are prefetched together.
const BATCH: usize = 32;

/// Party A of each call is at side 0, and party B at side 1.
pub struct BehindEdges<'a> {
    world: &'a World<'a>,
    lane: Lane,
    edges: [Access; 2],
    up: Uplinks,
    /// Whether each call is the library's. An embedded party has no state that is worth fetching.
    is_library: Vec<bool>,
    /// When each edge has found the victim silent.
    silences: [Vec<Instant>; 2],
    /// The parties that a batch is for.
    listeners: Vec<u32>,
}

/// Datagrams from the library's callers to each side's edge, each with its party.
struct Uplinks {
    /// When one that is sent now arrives.
    due: Instant,
    sides: [ends::Uplink; 2],
}

impl Uplink for Uplinks {
    fn send(&mut self, party: usize, _: SocketAddr, datagram: &[u8]) {
        self.sides[party % 2].at(self.due).push(party, datagram);
    }
}

impl<'a> BehindEdges<'a> {
    pub fn new(world: &'a World, lane: Lane, [west, east]: [ends::Ways; 2]) -> Self {
        let up = Uplinks { due: now(), sides: [west.1, east.1] };
        Self {
            world,
            lane,
            edges: [west.0, east.0],
            up,
            is_library: Vec::new(),
            silences: Default::default(),
            listeners: Vec::new(),
        }
    }

    fn embed(&mut self, party: usize, has_video: bool) {
        let (side, video) = (party % 2, video_rate(has_video));
        let (homes, deadline) = ([ENDS[side], ENDS[1 - side]], Deadline::USUAL);
        let join = ToEdge::Join { video_limit: video, homes, last_mile: Span::ZERO, deadline, user: None };
        let attach = Up::Attach {
            epoch: Epoch { incarnation: 1, moves: 0 },
            standby: None,
            ticket: None,
            hung_up: false,
            is_goodbye: false,
            last_mile: None,
            video: VideoRequest { video, ..VideoRequest::default() },
            reception: None,
            is_failover: false,
        };
        for message in [join, ToEdge::Signal(attach)] {
            let envelope = Envelope { worker: 0, leg: leg_of(self.lane, party), message };
            self.edges[side].embedded_up.at(now()).tell(envelope);
        }
    }

    /// Hands the parties at one `side` what has come `by` then. A packet is heard when it came, and not when it is checked.
    fn hear(&mut self, side: usize, by: Instant, parties: &mut Parties<Party>, talk: &mut Talk) {
        let Self { edges, listeners, up, .. } = self;
        let from = self.world.fleet.directory.sites[&ENDS[side]].relays[&0].lane_address(self.lane.index());
        edges[side].library_down.drain(by, |arrived, batch| {
            listeners.clear();
            listeners.extend(batch.tags().map(|party| party as u32));
            let mut datagrams = batch.drain();
            for listeners in listeners.chunks(BATCH) {
                talk.prefetch(listeners);
                parties.prefetch(Way::In, listeners);
                let times = (now(), arrived);
                for (party, datagram) in datagrams.by_ref().take(BATCH) {
                    parties.receive(times, (from, party), datagram, talk, up);
                }
            }
        });
        edges[side].embedded_down.drain(by, |arrived, batch| {
            let party_of = |item: &Item<Down>| call_of(item.leg()) * 2 + side;
            batch.drain_with(|items| {
                let items: Vec<_> = items.collect();
                listeners.clear();
                listeners.extend(items.iter().map(|it| party_of(it) as u32));
                talk.prefetch(listeners);
                for item in items {
                    match (party_of(&item), item) {
                        (party, Item::Packet(_, body)) => {
                            talk.hear_unfiltered(arrived, party, body.get(SEAL.len()..).unwrap_or_default())
                        }
                        (party, Item::Message(it)) => note_status(parties.get_mut(party), it.message),
                    }
                }
            });
        });
        self.silences[side].extend(self.edges[side].silences.try_iter());
    }
}

impl Ground for BehindEdges<'_> {
    fn place(&mut self, parties: &mut Parties<Party>, kind: CallKind) -> (usize, CallId) {
        self.is_library.push(kind.is_library);
        if kind.is_library {
            let (id, credentials) = self.world.mint(self.lane, ENDS, kind.has_video);
            let callers = credentials.map(|it| Party::Library(Library::join(&it).into()));
            return (parties.add(callers, &mut self.up), id);
        }
        let call = parties.add([(); 2].map(|()| Party::Embedded(State::Joining)), &mut self.up);
        (0..2).for_each(|side| self.embed(call * 2 + side, kind.has_video));
        (call, leg_of(self.lane, call * 2).call)
    }

    fn turn(&mut self, parties: &mut Parties<Party>, talk: &mut Talk, are_talking: bool) {
        let (began, lane) = (now(), self.lane);
        self.up.due = began + LAST_MILE.into();
        if are_talking {
            let is_library = |party: usize| self.is_library[party / 2];
            let prefetch = |parties: &Parties<Party>, batch: &[u32]| {
                let (mut own, mut count) = ([0; BATCH], 0);
                for (place, &party) in own.iter_mut().zip(batch.iter().filter(|&&it| is_library(it as usize)))
                {
                    (*place, count) = (party, count + 1);
                }
                parties.prefetch(Way::Out, &own[..count]);
            };
            talk.speak_to(began, parties, prefetch, |parties, party, said| {
                if is_library(party) {
                    return parties.say(began, party, said, &mut self.up);
                }
                let kind = if said.track == Track::Video { Kind::Video } else { Kind::Audio };
                let packet =
                    Packet { leg: leg_of(lane, party), kind, sent_at: began, error: Default::default() };
                self.edges[party % 2].embedded_up.at(began).send(packet, &SEAL, said.bytes);
            });
        }
        self.edges.iter_mut().for_each(|it| it.embedded_up.flush());
        (0..2).for_each(|side| self.hear(side, began, parties, talk));
        parties.wake(began, &mut self.up);
        self.up.sides.iter_mut().for_each(Inlet::flush);
    }

    /// The run checks that the victim forwarded nearly all packets.
    fn is_hit(&self, _: &Party) -> bool {
        true
    }

    /// It counts as noticed when both edges have.
    fn failover(&self, _: &Party, call: CallId, fault: Instant) -> (Option<Instant>, Option<usize>) {
        let [west, east] = self.silences.each_ref().map(|all| all.iter().copied().find(|&at| at >= fault));
        (west.max(east), self.world.lane_of(RelayId { index: 1, ..VICTIM }, call))
    }
}

fn note_status(party: &mut Party, message: Down) {
    match (party, message) {
        (Party::Embedded(own), Down::Status { state: access::State::Admitted { .. }, .. }) => {
            *own = State::Up
        }
        (Party::Embedded(own), Down::Status { state: access::State::Refused(_), .. }) => *own = State::Over,
        _ => {}
    }
}

/// An embedded party's leg. The call's id holds its number in this `lane`, so that a packet needs no lookup.
fn leg_of(lane: Lane, party: usize) -> Leg {
    let (call, keys) = (party as u64 / 2, lane.keys());
    let random = mix(call, lane.index().into());
    let key = u64::from(*keys.start()) + random % keys.len() as u64;
    Leg {
        call: CallId(random >> 40 << 40 | call << 16 | key),
        party: [wire::Party::A, wire::Party::B][party % 2],
    }
}

fn call_of(leg: Leg) -> usize {
    (leg.call.0 >> 16 & 0xff_ffff) as usize
}
