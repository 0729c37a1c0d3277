//! A minimal network model. Links have a delay, a rate and a queue, and no random loss.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use scenario::{INSIDE_SITE, QUEUE};
use wire::{Bucket, IP_UDP_OVERHEAD, Instant, Rate, Span};

/// One way, in milliseconds. From London to Madrid it is 20 through Paris, and 40 direct. Further sites repeat these.
const DELAYS: [[u64; 5]; 5] =
    [[0, 10, 40, 30, 25], [10, 0, 10, 25, 30], [40, 10, 0, 25, 45], [30, 25, 25, 0, 35], [25, 30, 45, 35, 0]];

/// Source, destination and bytes.
pub type Datagram = (SocketAddr, SocketAddr, Vec<u8>);

#[derive(Default)]
pub struct Network {
    in_flight: BTreeMap<(Instant, u64), Datagram>,
    queues: BTreeMap<(usize, usize), Bucket>,
    serial: u64,
}

impl Network {
    pub fn send(&mut self, now: Instant, link_rate: Rate, extra: Span, datagram: Datagram) {
        let (from, to) = (site_of(datagram.0), site_of(datagram.1));
        let mut arrival =
            now + INSIDE_SITE + extra + Span::from_millis(DELAYS[from % DELAYS.len()][to % DELAYS.len()]);
        if from != to {
            let queue = self.queues.entry((from, to)).or_default();
            if !queue.take(now, datagram.2.len() + IP_UDP_OVERHEAD, link_rate, QUEUE) {
                return;
            }
            arrival += queue.debt(now);
        }
        self.serial += 1;
        self.in_flight.insert((arrival, self.serial), datagram);
    }

    pub fn deadline(&self) -> Instant {
        self.in_flight.first_key_value().map_or(Instant::NEVER, |(&(at, _), _)| at)
    }

    pub fn poll(&mut self, now: Instant) -> Option<Datagram> {
        self.in_flight.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}

fn site_of(address: SocketAddr) -> usize {
    let IpAddr::V4(ip) = address.ip() else { panic!("this world has no IPv6") };
    ip.octets()[2].into()
}
