//! The two edges of the calls in transit. Each lane has a thread, and learns as a real one does that it is busy or behind.
//!
//! They are relays, and no part of the generator: one that is late is a fault to survive.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::Result;
use daemon::{Busy, Spent, thread_time};
use relay::{LaneMessage, MAX_READ_TIME};
use wire::access::Down;
use wire::embedded::{Batch, ToEdge};
use wire::{Instant, Lane, Outbox, RelayId, SiteId, Span};

use super::crowd::Harvest;
use super::delay::{Datagrams, Inlet, Outlet, line};
use super::herd::{self, Legs};
use super::hosted::Hosted;
use super::links::{Distances, Links, Special};
use super::rings::{self, LAST_MILE};
use super::timesheet::Clerk;
use super::transit::LINK;
use super::world::{ENDS, VICTIM, World};
use super::{Fault, Progress};
use crate::{now, sleep_until};

/// The time between two turns. A real lane's is 1 to 4 ms, by its load.
const BEAT: Span = Span::from_millis(2);

/// The way of the library's datagrams to one lane. Each is tagged with its party.
pub type Uplink = Inlet<Datagrams<usize>>;

/// The parties' ends of the other lines to it and from it.
pub struct Access {
    pub embedded_up: Inlet<Batch<ToEdge>>,
    pub embedded_down: Outlet<Batch<Down>>,
    pub library_down: Outlet<Datagrams<usize>>,
    /// When the lane has found the victim silent.
    pub silences: Receiver<Instant>,
}

pub type Ways = (Access, Uplink);

pub struct EdgeLane<'a> {
    world: &'a World<'a>,
    lane: Lane,
    cores: &'a [usize],
    hosted: Hosted,
    embedded_up: Outlet<Batch<ToEdge>>,
    embedded_down: Inlet<Batch<Down>>,
    library_up: Outlet<Datagrams<usize>>,
    library_down: Inlet<Datagrams<usize>>,
    silences: Sender<Instant>,
    /// Messages between the lanes of its edge.
    to_lanes: Vec<Sender<LaneMessage>>,
    from_lanes: Receiver<LaneMessage>,
    clerk: Clerk,
}

/// The lanes of the edge at one `side`.
pub fn host<'a>(world: &'a World, side: usize) -> Result<Vec<(EdgeLane<'a>, Links, Ways)>> {
    let (to_lanes, from_lanes): (Vec<_>, Vec<_>) = (0..world.setting.threads).map(|_| channel()).unzip();
    let host = |(lane, from_lanes): (Lane, _)| {
        let id = RelayId { site: ENDS[side], index: 0 };
        let (hosted, links) = Hosted::new(&world.fleet, id, lane, distances(world, side))?;
        let (embedded, library, silences) = ((line(), line()), (line(), line()), channel());
        let (((embedded_in, embedded_up), (embedded_down, embedded_out)), (up, down)) = (embedded, library);
        let access = Access {
            embedded_up: embedded_in,
            embedded_down: embedded_out,
            library_down: down.1,
            silences: silences.1,
        };
        let edge = EdgeLane {
            world,
            lane,
            cores: world.edge_cores(side, lane),
            hosted,
            embedded_up,
            embedded_down,
            library_up: up.1,
            library_down: down.0,
            silences: silences.0,
            to_lanes: to_lanes.clone(),
            from_lanes,
            clerk: world.edge_sheets[side].clerk(lane.index())?,
        };
        Ok((edge, links, (access, up.0)))
    };
    Lane::all(world.setting.threads).zip(from_lanes).map(host).collect()
}

fn distances(world: &World, side: usize) -> Distances {
    if world.setting.fault != Fault::HalvedLink {
        return Distances { usual: LINK, special: None };
    }
    let bottlenecks = (side == 1).then(|| world.bottlenecks.clone());
    let special = Special { peer: world.fleet.address(VICTIM).ip(), distance: LINK, bottlenecks };
    Distances { usual: LINK + herd::LONGER, special: Some(special) }
}

impl EdgeLane<'_> {
    /// Runs until the run is over.
    pub fn run(mut self, progress: &Progress) -> Harvest {
        // Otherwise it only waits longer for a core.
        lab::confine(self.cores).ok();
        let (mut outbox, mut busy, mut spent) = (Outbox::default(), Busy::default(), Spent::default());
        let victim = self.world.fleet.directory.relay_name(VICTIM);
        while !progress.is_over.load(Relaxed) {
            let began = now();
            let is_behind = self.receive(began);
            if self.hosted.relay.handshake_deadline() <= now() {
                let before = thread_time();
                self.hosted.relay.answer_hellos(now());
                busy.excuse(thread_time() - before);
            }
            self.send(&mut outbox);
            if self.hosted.has_found_silent(&victim) {
                self.silences.send(now()).ok();
            }
            let (relay, worked) = (&mut self.hosted.relay, now());
            let due = if is_behind { worked } else { relay.firm_deadline().min(began + BEAT) };
            sleep_until(due);
            let woke = now();
            let slept = if due > worked { woke - worked } else { Span::ZERO };
            spent.sleeping += std::time::Duration::from(slept);
            self.clerk.note(&spent, || relay.pulse(woke));
            busy.note(woke, slept, thread_time).into_iter().for_each(|share| relay.note_busy(share));
        }
        Harvest { legs: self.legs(), ..Harvest::default() }
    }

    /// Hands the relay its input, the oldest first, for as long as a lane may read. Says whether any is left.
    fn receive(&mut self, began: Instant) -> bool {
        for message in self.from_lanes.try_iter() {
            self.hosted.relay.handle_lane_message(now(), message);
        }
        loop {
            let read = now();
            let embedded = self.embedded_up.due(read);
            let all = [self.hosted.oldest(read), self.library_up.due(read), embedded];
            let Some(oldest) = all.into_iter().flatten().min() else { return false };
            if read >= began + MAX_READ_TIME {
                self.hosted.relay.note_backlog(read);
                embedded.into_iter().for_each(|due| self.hosted.relay.note_embedded_backlog(read - due));
                return true;
            }
            self.hosted.receive(oldest);
            let relay = &mut self.hosted.relay;
            self.embedded_up.take(oldest, |_, batch| relay.handle_embedded_batch(now(), batch));
            self.library_up.take(oldest, |due, batch| {
                let from = |party| SocketAddr::from((rings::address(self.lane, party), 5_000));
                relay.handle_datagrams(now(), batch.drain().map(|(party, it)| (due, from(party), it)));
            });
        }
    }

    fn send(&mut self, outbox: &mut Outbox) {
        let mut due = None;
        self.hosted.advance(outbox, |to, datagram| match to {
            SocketAddr::V4(to) if !to.ip().is_loopback() => {
                let due = *due.get_or_insert_with(|| now() + LAST_MILE.into());
                self.library_down.at(due).push(rings::party_at(*to.ip()).1, datagram);
                true
            }
            _ => false,
        });
        self.library_down.flush();
        for batch in self.hosted.relay.embedded_outboxes().iter_mut().filter(|it| !it.is_empty()) {
            std::mem::swap(self.embedded_down.at(now()), batch);
            self.embedded_down.flush();
        }
        while let Some(message) = self.hosted.relay.poll_lane_message() {
            // That lane's thread may have finished.
            self.to_lanes[usize::from(message.to)].send(message).ok();
        }
    }

    /// The ways that its calls take between sites.
    fn legs(&self) -> Legs {
        let (mut legs, directory) = (Legs::default(), &self.world.fleet.directory);
        let (ways, east) = ([VICTIM.site, herd::ROUND[0], herd::ROUND[1]], directory.site_name(ENDS[1]));
        for leg in self.hosted.relay.legs(now()) {
            let is_by = |site: SiteId| {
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
}
