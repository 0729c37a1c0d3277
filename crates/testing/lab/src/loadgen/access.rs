//! The access legs of one load generator's callers: their socket, and their part of the emulated network.
//!
//! Since the delay is imposed here, a datagram crosses the kernel once between a caller and its edge.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use emulation::Host;
use emulation::tcp::Segment;
use wire::{Instant, SiteId};

use super::streams::Streams;
use super::{Delivery, Legs, tick};
use crate::net::{Arrival, Batch, Ends, Entrance, Network, Pace, Socket, Trip, Wheel};
use crate::time;

/// A caller's IP address, which says where it is: 127.(1+home).x.y.
pub fn caller_ip(home: SiteId, number: u16) -> Ipv4Addr {
    Ipv4Addr::new(127, 1 + home.0, (number >> 8) as u8, number as u8)
}

fn home_of(ip: Ipv4Addr) -> SiteId {
    SiteId(ip.octets()[1].wrapping_sub(1))
}

/// One direction of the legs.
struct Leg {
    entrance: Entrance,
    held: Wheel<Batch>,
}

pub struct Access {
    network: Arc<Network>,
    socket: Socket,
    port: u16,
    shared_addresses: bool,
    up: Leg,
    down: Leg,
    /// The way up for segments of TCP, which ends in the `streams`.
    up_by_tcp: Leg,
    streams: Streams,
}

impl Access {
    pub fn bind(network: Arc<Network>, shared_addresses: bool) -> std::io::Result<Self> {
        let leg =
            || Leg { entrance: Entrance::default(), held: Wheel::new(time::now(), tick(shared_addresses)) };
        let socket = Socket::bind(0)?;
        let (up, down, up_by_tcp, streams) = (leg(), leg(), leg(), Streams::new()?);
        Ok(Self { network, port: socket.port()?, socket, shared_addresses, up, down, up_by_tcp, streams })
    }
}

/// The trip of what was `sent` to a caller at `port`, if that was by a lane or a TURN server of this lab.
fn way_down(network: &Network, port: u16, sent: Instant, ends: Ends) -> Option<Trip> {
    let lane = network.addresses.private_owner(ends.remote).map(|(relay, _)| relay);
    let from = lane.or_else(|| network.addresses.turn_owner(ends.remote)).filter(|&it| network.has(it))?;
    let flow = [ends.remote, SocketAddrV4::new(ends.local, port)];
    Some(Trip { sent, from: Host::Relay(from), to: Host::Caller(home_of(ends.local)), flow, ends })
}

impl Legs for Access {
    fn send(&mut self, now: Instant, from: Ipv4Addr, to: SocketAddr, datagram: &[u8]) -> Option<Ends> {
        let (SocketAddr::V4(known), addresses) = (to, &self.network.addresses) else { return None };
        let relay = self.network.relay_at(*known.ip())?;
        let (port, is_tcp) = match addresses.lane_at(to.port()) {
            Some(lane) => (addresses.private(relay, lane).port(), false),
            None if to.port() == addresses.turn_port() => {
                (addresses.turn(relay).port(), Segment::is_marked(datagram))
            }
            None => return None,
        };
        let ends = Ends { local: from, remote: SocketAddrV4::new(*known.ip(), port) };
        let flow = [SocketAddrV4::new(from, self.port), ends.remote];
        let trip = Trip { sent: now, from: Host::Caller(home_of(from)), to: Host::Relay(relay), flow, ends };
        (if is_tcp { &mut self.up_by_tcp } else { &mut self.up }).entrance.push(trip, datagram);
        Some(ends)
    }

    fn is_sending(&self) -> bool {
        [&self.up, &self.up_by_tcp]
            .iter()
            .any(|up| !up.entrance.is_empty() || up.held.deadline() != Instant::NEVER)
    }

    fn let_out(&mut self, pace: &mut Pace) {
        self.up.entrance.enter(&self.network, &mut self.up.held);
        let now = time::now();
        while let Some((due, mut batch)) = self.up.held.take(now) {
            batch.sort_by_key(|ends, _| ends.key());
            if self.shared_addresses {
                // Packets of audio in one tick are of different callers, so they may change places.
                batch.lengthen_runs(trunk::is_lone_audio);
            }
            self.socket.send(&batch);
            pace.note(batch.len(), time::now() - due);
            self.up.held.hand_back(batch);
        }
        pace.lost += self.socket.take_losses();

        let Self { network, port, down, up_by_tcp, streams, .. } = self;
        up_by_tcp.entrance.enter(network, &mut up_by_tcp.held);
        while let Some((due, batch)) = up_by_tcp.held.take(now) {
            (0..batch.len())
                .map(|index| batch.get(index))
                .for_each(|(ends, it)| streams.handle(now, ends, it));
            pace.note(batch.len(), time::now() - due);
            up_by_tcp.held.hand_back(batch);
        }
        let is_down = |server| {
            network.addresses.turn_owner(server).is_some_and(|it| network.crashed.lock().contains(&it))
        };
        pace.lost += streams.turn(now, is_down, |ends, segment| {
            way_down(network, *port, now, ends).into_iter().for_each(|trip| down.entrance.push(trip, segment))
        });
    }

    fn let_in(&mut self, arrived: &mut Batch<Delivery>) {
        let Self { network, socket, port, down, .. } = self;
        socket.drain(|Arrival { ends, sent, datagrams }| {
            let Some(trip) = way_down(network, *port, sent, ends) else { return };
            datagrams.for_each(|datagram| down.entrance.push(trip, datagram));
        });
        down.entrance.enter(network, &mut down.held);

        let now = time::now();
        while let Some((due, batch)) = down.held.take(now) {
            for index in 0..batch.len() {
                let (ends, datagram) = batch.get(index);
                let (addresses, lane) = (&network.addresses, network.addresses.private_owner(ends.remote));
                let port = lane.map_or(addresses.turn_port(), |(_, lane)| addresses.switch_port(lane));
                let from = (*ends.remote.ip(), port).into();
                arrived.push(Delivery { ends, from, due }, datagram);
            }
            down.held.hand_back(batch);
        }
    }
}
