//! The access legs of one crowd's callers: their socket, and their part of the emulated network.
//!
//! Since the delay is imposed here, a datagram crosses the kernel once between a caller and its edge.

use std::cmp::Reverse;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use stage::Host;
use wire::{Instant, RelayId, SiteId};

use super::{Delivery, Legs, TICK};
use crate::net::{Arrival, Batch, Ends, Network, Pace, Slot, Socket, Wheel};
use crate::time;

/// A caller's IP address, which says where it is: 127.(1+home).x.y.
pub fn caller_ip(home: SiteId, number: u16) -> Ipv4Addr {
    Ipv4Addr::new(127, 1 + home.0, (number >> 8) as u8, number as u8)
}

fn home_of(ip: Ipv4Addr) -> SiteId {
    SiteId(ip.octets()[1].wrapping_sub(1))
}

#[derive(Clone, Copy)]
struct Leaving {
    ends: Ends,
    to: RelayId,
    sent: Instant,
}

pub struct Access {
    network: Arc<Network>,
    socket: Socket,
    shared_addresses: bool,
    /// What callers have sent in this round. It enters the network together, to take each site's lock once.
    leaving: Batch<Leaving>,
    up: Wheel<Batch>,
    down: Wheel<Batch>,
}

impl Access {
    pub fn bind(network: Arc<Network>, shared_addresses: bool) -> std::io::Result<Self> {
        let (up, down) = (Wheel::new(time::now(), TICK), Wheel::new(time::now(), TICK));
        Ok(Self { network, socket: Socket::bind(0)?, shared_addresses, leaving: Batch::default(), up, down })
    }
}

impl Legs for Access {
    fn send(&mut self, now: Instant, from: Ipv4Addr, to: SocketAddr, datagram: &[u8]) -> Option<Ends> {
        let (relay, lane) = self.network.addresses.advertiser(to)?;
        let ends = Ends { local: from, remote: self.network.addresses.private(relay, lane) };
        self.leaving.push(Leaving { ends, to: relay, sent: now }, datagram);
        Some(ends)
    }

    fn is_sending(&self) -> bool {
        self.up.deadline() != Instant::NEVER
    }

    fn let_out(&mut self, pace: &mut Pace) {
        self.leaving.sort_by_key(|leaving, _| home_of(leaving.ends.local));
        let mut next = 0;
        while next < self.leaving.len() {
            let home = home_of(self.leaving.get(next).0.ends.local);
            let mut way = self.network.way_out(home);
            while next < self.leaving.len() && home_of(self.leaving.get(next).0.ends.local) == home {
                let (Leaving { ends, to, sent }, datagram) = self.leaving.get_mut(next);
                for due in way.send(sent, Host::Caller(home), Host::Relay(to), datagram) {
                    self.up.near(due).push(ends, datagram);
                }
                next += 1;
            }
        }
        self.leaving.clear();

        let now = time::now();
        while let Some((due, mut batch)) = self.up.take(now) {
            // At a shared address the datagrams are of different callers, so they may change places.
            batch.sort_by_key(|ends, length| (ends, Reverse(if self.shared_addresses { length } else { 0 })));
            self.socket.send(&batch);
            pace.note(batch.len(), time::now() - due);
            self.up.hand_back(batch);
        }
        pace.lost += self.socket.take_losses();
    }

    fn let_in(&mut self, arrived: &mut Batch<Delivery>) {
        let Self { network, socket, down, .. } = self;
        socket.drain(|Arrival { ends, sent, datagrams }| {
            let sender = network.addresses.private_owner(ends.remote);
            let Some((from, _)) = sender.filter(|&(relay, _)| network.has(relay)) else { return };
            let mut way = network.way_out(from.site);
            for datagram in datagrams {
                for due in way.send(sent, Host::Relay(from), Host::Caller(home_of(ends.local)), datagram) {
                    down.near(due).push(ends, datagram);
                }
            }
        });

        let now = time::now();
        while let Some((due, batch)) = down.take(now) {
            for index in 0..batch.len() {
                let (ends, datagram) = batch.get(index);
                let (relay, lane) =
                    network.addresses.private_owner(ends.remote).expect("it was checked above");
                arrived.push(Delivery { ends, from: network.addresses.advertised(relay, lane), due }, datagram);
            }
            down.hand_back(batch);
        }
    }
}
