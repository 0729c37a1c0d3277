//! The access legs of one load generator's callers: their socket, and their part of the emulated network.
//!
//! Since the delay is imposed here, a datagram crosses the kernel once between a caller and its edge.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use emulation::Host;
use wire::{Instant, SiteId};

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
}

impl Access {
    pub fn bind(network: Arc<Network>, shared_addresses: bool) -> std::io::Result<Self> {
        let leg =
            || Leg { entrance: Entrance::default(), held: Wheel::new(time::now(), tick(shared_addresses)) };
        let socket = Socket::bind(0)?;
        Ok(Self { network, port: socket.port()?, socket, shared_addresses, up: leg(), down: leg() })
    }
}

impl Legs for Access {
    fn send(&mut self, now: Instant, from: Ipv4Addr, to: SocketAddr, datagram: &[u8]) -> Option<Ends> {
        let (relay, lane) = self.network.addresses.advertiser(to)?;
        let ends = Ends { local: from, remote: self.network.addresses.private(relay, lane) };
        let flow = [SocketAddrV4::new(from, self.port), ends.remote];
        let trip = Trip { sent: now, from: Host::Caller(home_of(from)), to: Host::Relay(relay), flow, ends };
        self.up.entrance.push(trip, datagram);
        Some(ends)
    }

    fn is_sending(&self) -> bool {
        !self.up.entrance.is_empty() || self.up.held.deadline() != Instant::NEVER
    }

    fn let_out(&mut self, pace: &mut Pace) {
        self.up.entrance.enter(&self.network, &mut self.up.held, pace);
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
    }

    fn let_in(&mut self, arrived: &mut Batch<Delivery>, pace: &mut Pace) {
        let Self { network, socket, port, down, .. } = self;
        socket.drain(|Arrival { ends, sent, datagrams }| {
            let sender = network.addresses.private_owner(ends.remote);
            let Some((from, _)) = sender.filter(|&(relay, _)| network.has(relay)) else { return };
            let flow = [ends.remote, SocketAddrV4::new(ends.local, *port)];
            let trip =
                Trip { sent, from: Host::Relay(from), to: Host::Caller(home_of(ends.local)), flow, ends };
            datagrams.for_each(|datagram| down.entrance.push(trip, datagram));
        });
        down.entrance.enter(network, &mut down.held, pace);

        let now = time::now();
        while let Some((due, batch)) = down.held.take(now) {
            for index in 0..batch.len() {
                let (ends, datagram) = batch.get(index);
                let (relay, lane) =
                    network.addresses.private_owner(ends.remote).expect("it was checked above");
                arrived
                    .push(Delivery { ends, from: network.addresses.advertised(relay, lane), due }, datagram);
            }
            down.held.hand_back(batch);
        }
    }
}
