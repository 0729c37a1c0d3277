//! Parties whose edge is the victim. Both parties of each call are there, and all reach it by rings.

use std::net::SocketAddr;

use wire::prefetch::Way;
use wire::{CallId, Instant, Lane};

use super::crowd::{CallKind, Ground};
use super::party::Party;
use super::rings::{self, Reader, Writer};
use super::world::{VICTIM, World};
use crate::browser::Browser;
use crate::callers::Library;
use crate::parties::{Parties, Uplink};
use crate::talk::Talk;
use crate::{at, now};

pub struct AtEdge<'a> {
    world: &'a World<'a>,
    /// From each lane at the victim's site that has any of this thread's calls.
    down: Vec<(SocketAddr, Reader)>,
    up: Up,
    /// The parties that the next batch is for.
    listeners: Vec<u32>,
}

struct Up {
    thread: Lane,
    rings: Vec<(SocketAddr, Writer)>,
}

impl<'a> AtEdge<'a> {
    pub fn new(world: &'a World, thread: Lane) -> Self {
        let (mut down, mut up) = (Vec::new(), Vec::new());
        for (id, rings) in world.site().zip(&world.rings) {
            let member = world.fleet.directory.member(id).expect("it is listed");
            for pair in rings.pairs(member.lanes).filter(|pair| pair.thread == thread) {
                let address = member.lane_address(pair.lane.index());
                down.push((address, Reader::new(pair.down)));
                up.push((address, Writer::new(pair.up)));
            }
        }
        Self { world, down, up: Up { thread, rings: up }, listeners: Vec::new() }
    }
}

impl Uplink for Up {
    fn send(&mut self, party: usize, to: SocketAddr, datagram: &[u8]) {
        if let Some((_, ring)) = self.rings.iter_mut().find(|it| it.0 == to) {
            ring.push(net::since_boot(), rings::address(self.thread, party), datagram);
        }
    }
}

impl Ground for AtEdge<'_> {
    fn place(&mut self, parties: &mut Parties<Party>, kind: CallKind) -> (usize, CallId) {
        let join = |credential| match kind.is_library {
            true => Party::Library(Library::join(&credential).into()),
            false => Party::Browser(Browser::join(&credential)),
        };
        let (id, credentials) = self.world.mint(self.up.thread, [VICTIM.site; 2], kind.has_video);
        (parties.add(credentials.map(join), &mut self.up), id)
    }

    fn turn(&mut self, parties: &mut Parties<Party>, talk: &mut Talk, are_talking: bool) {
        let until = net::since_boot();
        for (from, ring) in &mut self.down {
            loop {
                self.listeners.clear();
                self.listeners.extend(ring.peek(until).map(|ip| rings::party_at(ip).1 as u32));
                talk.prefetch(&self.listeners);
                parties.prefetch(Way::In, &self.listeners);
                let now = now();
                let has_more = ring.read(until, |arrived, ip, datagram| {
                    let ends = (*from, rings::party_at(ip).1);
                    parties.receive((now, at(arrived)), ends, datagram, talk, &mut self.up);
                });
                if !has_more {
                    break;
                }
            }
        }
        let now = now();
        if are_talking {
            parties.speak(now, talk, |parties, party, said| parties.say(now, party, said, &mut self.up));
        }
        parties.wake(now, &mut self.up);
    }

    fn is_hit(&self, party: &Party) -> bool {
        let fleet = &self.world.fleet;
        match party {
            Party::Library(it) => fleet.directory.relay_named(&it.edge) == Some(VICTIM),
            Party::Browser(it) => it.edge.is_some_and(|edge| edge.ip() == fleet.address(VICTIM).ip()),
            Party::Embedded(_) | Party::Gone => false,
        }
    }

    fn failover(&self, party: &Party, call: CallId, fault: Instant) -> (Option<Instant>, Option<usize>) {
        let Some(moves) = party.moves() else { return (None, None) };
        let edge = self.world.site().find(|&it| Some(self.world.fleet.address(it).ip()) == moves.edge);
        (moves.since(fault).next(), edge.and_then(|it| self.world.lane_of(it, call)))
    }

    fn losses(&self) -> u64 {
        self.down.iter().map(|(_, ring)| ring.dropped()).sum()
    }
}
