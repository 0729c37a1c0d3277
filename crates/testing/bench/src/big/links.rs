//! The links of a relay inside the rig: its socket, and a delay line each way between that and the relay.
//!
//! All that the relay sends and receives is delayed by its distance, so two such relays are the sum of theirs apart.
//! The link to one other relay may be shorter, and have a bottleneck. An edge's links have other threads than the edge,
//! so an edge that is behind adds no jitter to them.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use net::{Inbox, Sender, Socket};
use wire::{Instant, Span};

use super::Progress;
use super::crowd::Harvest;
use super::delay::{Datagrams, Inlet, Outlet, line};
use super::herd::Bottleneck;
use crate::{at, now, sleep_until};

const TURN: Span = Span::from_millis(1);

/// Datagrams that arrive within so many µs stay together.
const STEP: u64 = 250;

/// The datagrams on the usual links, and on the special one.
pub type Outlets = [Outlet<Datagrams<SocketAddr>>; 2];

/// How far a relay is from its socket.
#[derive(Clone)]
pub struct Distances {
    pub usual: Span,
    pub special: Option<Special>,
}

/// A link that is unlike the others.
#[derive(Clone)]
pub struct Special {
    pub peer: IpAddr,
    pub distance: Span,
    /// On the way in, and out.
    pub bottlenecks: Option<[Arc<Bottleneck>; 2]>,
}

/// The beginning of one direction.
pub struct Way {
    distances: Distances,
    /// Its place among the bottlenecks.
    nth: usize,
    inlets: [Inlet<Datagrams<SocketAddr>>; 2],
}

impl Way {
    fn new(distances: Distances, nth: usize) -> (Self, Outlets) {
        let [usual, special] = [line(), line()];
        (Self { distances, nth, inlets: [usual.0, special.0] }, [usual.1, special.1])
    }

    pub fn push(&mut self, now: Instant, peer: SocketAddr, datagram: &[u8]) {
        let Some(link) = self.distances.special.as_ref().filter(|it| it.peer == peer.ip()) else {
            return self.inlets[0].at(now + self.distances.usual).push(peer, datagram);
        };
        let leaves = link.bottlenecks.as_ref().map_or(Some(now), |it| it[self.nth].pass(now, datagram.len()));
        if let Some(leaves) = leaves {
            self.inlets[1].at(leaves + link.distance).push(peer, datagram);
        }
    }

    pub fn flush(&mut self) {
        self.inlets.iter_mut().for_each(Inlet::flush);
    }
}

/// The socket's end of the links.
pub struct Links {
    socket: Socket,
    coming: Way,
    going: Outlets,
}

impl Links {
    /// Returns the relay's ends too: what comes to it, and the way out.
    pub fn open(address: SocketAddr, distances: Distances) -> Result<(Self, Outlets, Way)> {
        let [(coming, come), (go, going)] = [0, 1].map(|nth| Way::new(distances.clone(), nth));
        Ok((Self { socket: Socket::bind(address)?, coming, going }, come, go))
    }

    /// Reads the socket. The delay counts from the kernel's time of arrival.
    pub fn receive(&mut self, inbox: &mut Inbox) {
        while self.socket.receive(inbox) > 0 {
            for (arrived, from, datagram) in inbox.with_arrivals() {
                self.coming.push(Instant(at(arrived).0.next_multiple_of(STEP)), from, datagram);
            }
            if !inbox.is_full() {
                break;
            }
        }
        self.coming.flush();
    }

    /// Sends what has come its distance.
    pub fn send(&mut self, sender: &mut Sender) {
        for outlet in &mut self.going {
            outlet.drain(now(), |_, batch| {
                sender.send(&self.socket, batch.drain().map(|(to, datagram)| (to, &*datagram)));
            });
        }
    }
}

/// Runs `all` these links until the run is over.
pub fn run(mut all: Vec<Links>, progress: &Progress) -> Harvest {
    let (mut inbox, mut sender, mut harvest) = (Inbox::default(), Sender::default(), Harvest::default());
    let mut last_turn = now();
    while !progress.is_over.load(Relaxed) {
        let began = now();
        if progress.is_talking() && progress.start.get().is_some() {
            harvest.link_turns.note(began - last_turn);
        }
        all.iter_mut().for_each(|it| it.send(&mut sender));
        all.iter_mut().for_each(|it| it.receive(&mut inbox));
        last_turn = began;
        sleep_until(began + TURN);
    }
    Harvest { own_losses: all.iter().map(|it| it.socket.overflows()).sum(), ..harvest }
}
