//! One lane of a relay, inside the rig: the shipped state machine, at a distance from its socket.
//!
//! All that it sends and receives is delayed by that distance, so two hosted relays are the sum of theirs apart.
//! The link to one other relay may be shorter, and have a bottleneck.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use daemon::secrets;
use net::{Inbox, Sender, Socket};
use relay::{Event, Notice, Policy, Relay, Setup};
use wire::{Instant, Lane, Outbox, RelayId, Span};

use super::delay::Delay;
use super::herd::Bottleneck;
use crate::fleet::Fleet;
use crate::now;

/// Shared by the hosted relays of one thread.
#[derive(Default)]
pub struct Buffers {
    inbox: Inbox,
    outbox: Outbox,
    sender: Sender,
}

pub struct Hosted {
    pub relay: Relay,
    /// When it has found a trunk silent, and whose.
    pub silences: Vec<(Instant, String)>,
    socket: Socket,
    coming: Way,
    going: Way,
}

/// One direction of its links.
#[derive(Default)]
struct Way {
    distance: Span,
    /// The relay whose link is another, its distance, and its bottleneck.
    special: Option<(IpAddr, Span, Option<Arc<Bottleneck>>)>,
    /// The datagrams on the usual links, and on that one.
    delays: [Delay<SocketAddr>; 2],
}

impl Way {
    fn push(&mut self, now: Instant, peer: SocketAddr, datagram: &[u8]) {
        let Some((_, distance, bottleneck)) = self.special.as_ref().filter(|it| it.0 == peer.ip()) else {
            return self.delays[0].push(now + self.distance, peer, datagram);
        };
        if let Some(leaves) = bottleneck.as_ref().map_or(Some(now), |it| it.pass(now, datagram.len())) {
            self.delays[1].push(leaves + *distance, peer, datagram);
        }
    }
}

impl Hosted {
    /// It is never told how busy it is, so it refuses no call for lack of time.
    pub fn new(fleet: &Fleet, id: RelayId, lane: Lane, distance: Span) -> Result<Self> {
        let setup = Setup {
            id,
            lane,
            identity: fleet.identity(id),
            directory: fleet.directory.clone(),
            fleet_secrets: vec![fleet.shared_secret()],
            policy: Policy { most_busy: f64::INFINITY, ..Policy::default() },
            unix_time: SystemTime::UNIX_EPOCH.elapsed()?.as_secs(),
            seed: secrets::random().0,
        };
        let address = fleet.directory.member(id).context("no such relay")?.lane_address(lane.index());
        let (socket, [coming, going]) =
            (Socket::bind(address)?, [(); 2].map(|()| Way { distance, ..Way::default() }));
        Ok(Self { relay: Relay::new(now(), setup), silences: Vec::new(), socket, coming, going })
    }

    /// Gives the link to one `relay` its own `distance`, and bottlenecks on the way in and out.
    pub fn set_link(&mut self, relay: IpAddr, distance: Span, bottlenecks: Option<&[Arc<Bottleneck>; 2]>) {
        for (nth, way) in [&mut self.coming, &mut self.going].into_iter().enumerate() {
            way.special = Some((relay, distance, bottlenecks.map(|it| it[nth].clone())));
        }
    }

    /// Hands the relay what has come from other relays, and says whether there was any.
    pub fn receive(&mut self, Buffers { inbox, .. }: &mut Buffers) -> bool {
        while self.socket.receive(inbox) > 0 {
            let now = now();
            inbox.datagrams().for_each(|(from, datagram)| self.coming.push(now, from, datagram));
            if !inbox.is_full() {
                break;
            }
        }
        let read = self.coming.delays.each_mut().map(|delay| {
            delay.drain(now(), |due, all| {
                self.relay.handle_datagrams(now(), all.map(|(from, datagram)| (due, from, datagram)));
            })
        });
        read.contains(&true)
    }

    /// Advances the relay. Each of its datagrams goes to other relays, unless `divert` says that it has taken it.
    pub fn advance(&mut self, buffers: &mut Buffers, mut divert: impl FnMut(SocketAddr, &[u8]) -> bool) {
        self.relay.advance(now(), &mut buffers.outbox);
        let sent = now();
        for (to, datagram) in buffers.outbox.iter().filter(|&(to, datagram)| !divert(to, datagram)) {
            self.going.push(sent, to, datagram);
        }
        buffers.outbox.clear();
        while let Some(event) = self.relay.poll_event() {
            if let Event::Notice(Notice::Trunk { peer, health }) = event
                && health == "silent"
            {
                self.silences.push((now(), peer));
            }
        }
    }

    /// How many datagrams the kernel has dropped because they were not read in time.
    pub fn overflows(&self) -> u64 {
        self.socket.overflows()
    }

    /// Sends what has come its distance.
    pub fn send(&mut self, Buffers { sender, .. }: &mut Buffers) {
        for delay in &mut self.going.delays {
            delay.drain(now(), |_, all| {
                _ = sender.send(&self.socket, all.map(|(to, datagram)| (to, &*datagram)))
            });
        }
    }
}
