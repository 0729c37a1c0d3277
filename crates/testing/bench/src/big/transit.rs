//! Parties whose calls cross the victim. Each thread runs one lane of both their edges too.
//!
//! Most parties are embedded in their edge, so they need no cipher and no socket. The library's callers reach it over a
//! last mile in memory. Admission, detection and replay are all the shipped code.

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::Result;
use relay::LaneMessage;
use wire::access::{self, Down, Epoch, Up, VideoRequest};
use wire::embedded::{Batch, Envelope, Item, Packet, ToEdge};
use wire::{CallId, Deadline, Instant, Kind, Lane, Leg, RelayId, Span, mix};

use super::Fault;
use super::crowd::{CallKind, Ground};
use super::delay::Delay;
use super::herd::{self, Legs};
use super::hosted::{Buffers, Hosted};
use super::party::Party;
use super::rings::{self, LAST_MILE};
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

/// A thread's means of passing messages between the lanes of each edge. They come with the edge's side.
pub struct Post {
    to_lanes: Vec<Sender<(usize, LaneMessage)>>,
    own: Receiver<(usize, LaneMessage)>,
}

impl Post {
    /// One for each thread.
    pub fn new(threads: u8) -> Vec<Self> {
        let (to_lanes, all): (Vec<_>, Vec<_>) = (0..threads).map(|_| channel()).unzip();
        all.into_iter().map(|own| Self { to_lanes: to_lanes.clone(), own }).collect()
    }
}

/// Party A of each call is at side 0, and party B at side 1.
pub struct BehindEdges<'a> {
    world: &'a World<'a>,
    lane: Lane,
    edges: [Hosted; 2],
    buffers: Buffers,
    post: Post,
    embedded: [Batch<ToEdge>; 2],
    up: Uplinks,
    /// Datagrams for the library's callers, each with its party.
    down: Delay<usize>,
}

/// Datagrams from the library's callers to each side's edge, each with its party.
struct Uplinks {
    /// When one that is sent now arrives.
    due: Instant,
    sides: [Delay<usize>; 2],
}

impl Uplink for Uplinks {
    fn send(&mut self, party: usize, _: SocketAddr, datagram: &[u8]) {
        self.sides[party % 2].push(self.due, party, datagram);
    }
}

impl<'a> BehindEdges<'a> {
    pub fn new(world: &'a World, lane: Lane, post: Post) -> Result<Self> {
        let is_herd = world.setting.fault == Fault::HalvedLink;
        let longer = if is_herd { herd::LONGER } else { Span::ZERO };
        let host = |site| Hosted::new(&world.fleet, RelayId { site, index: 0 }, lane, LINK + longer);
        let [mut west, mut east] = [host(ENDS[0])?, host(ENDS[1])?];
        if is_herd {
            west.set_link(world.fleet.address(VICTIM).ip(), LINK, None);
            east.set_link(world.fleet.address(VICTIM).ip(), LINK, Some(&world.bottlenecks));
        }
        let (buffers, embedded, sides, down) = Default::default();
        let up = Uplinks { due: now(), sides };
        Ok(Self { world, lane, edges: [west, east], buffers, post, embedded, up, down })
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
            self.embedded[side].tell(Envelope { worker: 0, leg: leg_of(self.lane, party), message });
        }
    }

    fn run_edge(&mut self, side: usize, parties: &mut Parties<Party>, talk: &mut Talk) {
        let (edge, lane) = (&mut self.edges[side], self.lane);
        edge.receive(&mut self.buffers);
        self.up.sides[side].drain(now(), |due, all| {
            let from = |party| SocketAddr::from((rings::address(lane, party), 5_000));
            edge.relay.handle_datagrams(now(), all.map(|(party, datagram)| (due, from(party), datagram)));
        });
        edge.relay.handle_embedded_batch(now(), &mut self.embedded[side]);
        let due = now() + LAST_MILE.into();
        edge.advance(&mut self.buffers, |to, datagram| match to {
            SocketAddr::V4(to) if !to.ip().is_loopback() => {
                self.down.push(due, rings::party_at(*to.ip()).1, datagram);
                true
            }
            _ => false,
        });
        edge.send(&mut self.buffers);
        let now = now();
        for batch in edge.relay.embedded_outboxes() {
            batch.drain(|item| {
                let party = call_of(item.leg()) * 2 + side;
                match item {
                    Item::Packet(_, body) => {
                        talk.hear_unfiltered(now, party, body.get(SEAL.len()..).unwrap_or_default())
                    }
                    Item::Message(it) => note_status(parties.get_mut(party), it.message),
                }
            });
        }
        while let Some(message) = edge.relay.poll_lane_message() {
            // That lane's thread may have finished.
            self.post.to_lanes[usize::from(message.to)].send((side, message)).ok();
        }
    }
}

impl Ground for BehindEdges<'_> {
    fn place(&mut self, parties: &mut Parties<Party>, kind: CallKind) -> (usize, CallId) {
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
        let (began, lane, directory) = (now(), self.lane, &self.world.fleet.directory);
        let edges = ENDS.map(|site| directory.sites[&site].relays[&0].lane_address(lane.index()));
        self.up.due = began + LAST_MILE.into();
        self.down.drain(began, |arrived, all| {
            for (party, datagram) in all {
                parties.receive((began, arrived), (edges[party % 2], party), datagram, talk, &mut self.up);
            }
        });
        if are_talking {
            parties.speak(began, talk, |parties, party, said| match parties.get_mut(party) {
                Party::Embedded(_) => {
                    let kind = if said.track == Track::Video { Kind::Video } else { Kind::Audio };
                    let packet =
                        Packet { leg: leg_of(lane, party), kind, sent_at: began, error: Default::default() };
                    self.embedded[party % 2].send(packet, &SEAL, said.bytes);
                }
                _ => parties.say(began, party, said, &mut self.up),
            });
        }
        parties.wake(began, &mut self.up);
        for (side, message) in self.post.own.try_iter() {
            self.edges[side].relay.handle_lane_message(now(), message);
        }
        (0..2).for_each(|side| self.run_edge(side, parties, talk));
    }

    /// The run checks that the victim forwarded nearly all packets.
    fn is_hit(&self, _: &Party) -> bool {
        true
    }

    /// It counts as noticed when both edges have.
    fn failover(&self, _: &Party, call: CallId, fault: Instant) -> (Option<Instant>, Option<usize>) {
        let victim = self.world.fleet.directory.relay_name(VICTIM);
        let [west, east] = self.edges.each_ref().map(|edge| {
            edge.silences.iter().find(|(at, peer)| *at >= fault && *peer == victim).map(|it| it.0)
        });
        (west.max(east), self.world.lane_of(RelayId { index: 1, ..VICTIM }, call))
    }

    fn legs(&self) -> Legs {
        let (mut legs, directory) = (Legs::default(), &self.world.fleet.directory);
        let (ways, east) = ([VICTIM.site, herd::ROUND[0], herd::ROUND[1]], directory.site_name(ENDS[1]));
        for leg in self.edges.iter().flat_map(|edge| edge.relay.legs(now())) {
            let is_by = |site| {
                let link = [directory.site_name(site), east];
                leg.path.iter().any(|hop| link.contains(&&*hop.from) && link.contains(&&*hop.to))
            };
            if let Some(way) = ways.into_iter().position(is_by) {
                legs.by_way[way] += 1;
                *legs.by_moves.entry(leg.reroutes.into()).or_default() += 1;
            }
        }
        legs
    }

    fn losses(&self) -> u64 {
        self.edges.iter().map(Hosted::overflows).sum()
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
