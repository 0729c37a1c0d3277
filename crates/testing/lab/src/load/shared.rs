//! Access legs for a host with thousands of callers, which share one socket and reach only their own host's relays.
//!
//! What a caller sends to another host's relay goes in a bundle to the load generator there, which sends it on from an
//! address that it keeps for that caller, as a NAT would. Rented machines pass some 70,000 datagrams a second to each
//! other, so the callers that fled one stalled lane would otherwise fill the network that is under test.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::Arc;

use check::Totals;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use wire::{IP_UDP_OVERHEAD, Instant, Span};

use crate::loadgen::{Delivery, Legs};
use crate::net::{Arrival, Batch, Ends, Pace, Slot, Socket};
use crate::time;

/// Bundles leave this often, which is less than any real last mile adds.
const BUNDLE_EVERY: Span = Span::from_millis(4);
const LONGEST_BUNDLE: usize = 16_000;

/// Before each datagram in a bundle: whether it is for the caller, the caller's address, the relay's port, and its length.
const HEADER: usize = 9;

/// Other hosts' callers get the addresses from here on. This host's own are below it, in a world of up to 200 sites.
const FIRST_VISITOR: u32 = Ipv4Addr::new(127, 208, 0, 1).to_bits();

/// Where one load generator takes bundles. It exchanges them with those at the same port of the other hosts.
#[derive(Clone)]
pub struct Ferry {
    pub here: Ipv4Addr,
    pub port: u16,
    pub hosts: Arc<[IpAddr]>,
}

pub struct SharedSocket {
    socket: Socket,
    to_relays: Batch,
    ferry: Ferry,
    between_hosts: UdpSocket,
    bundles: BTreeMap<Ipv4Addr, Vec<u8>>,
    next_bundles: Instant,
    /// Other hosts' callers, each as its host and its address there, in the order of their addresses here.
    visitors: Vec<[Ipv4Addr; 2]>,
    visitors_addresses: FxHashMap<[Ipv4Addr; 2], Ipv4Addr>,
    /// Since the last round: bytes sent, and bundles that the kernel would not take.
    bytes: u64,
    refused: u64,
    zero: Instant,
    totals: Arc<Mutex<Totals>>,
}

impl SharedSocket {
    /// What callers send is added to `totals`.
    pub fn new(ferry: Ferry, zero: Instant, totals: &Arc<Mutex<Totals>>) -> io::Result<Self> {
        let between_hosts = UdpSocket::bind((ferry.here, ferry.port))?;
        between_hosts.set_nonblocking(true)?;
        socket2::SockRef::from(&between_hosts).set_recv_buffer_size(net::BUFFER_BYTES)?;
        socket2::SockRef::from(&between_hosts).set_send_buffer_size(net::BUFFER_BYTES)?;
        Ok(Self {
            socket: Socket::bind(0)?,
            to_relays: Batch::default(),
            ferry,
            between_hosts,
            bundles: BTreeMap::new(),
            next_bundles: Instant(0),
            visitors: Vec::new(),
            visitors_addresses: FxHashMap::default(),
            bytes: 0,
            refused: 0,
            zero,
            totals: totals.clone(),
        })
    }

    fn send_bundles(&mut self) {
        for (&host, bundle) in &mut self.bundles {
            let mut rest = &bundle[..];
            while !rest.is_empty() {
                let ends = unbundle(rest).scan(0, |end, (.., datagram)| {
                    *end += HEADER + datagram.len();
                    Some(*end)
                });
                let end = ends.take_while(|&end| end <= LONGEST_BUNDLE).last().unwrap_or(rest.len());
                let sent = self.between_hosts.send_to(&rest[..end], (host, self.ferry.port));
                (self.refused, rest) = (self.refused + u64::from(sent.is_err()), &rest[end..]);
            }
            bundle.clear();
        }
    }

    fn take_bundle(&mut self, host: Ipv4Addr, bundle: &[u8], arrived: &mut Batch<Delivery>) {
        let due = time::now();
        for (is_for_caller, caller, port, datagram) in unbundle(bundle) {
            if is_for_caller {
                let remote = SocketAddrV4::new(host, port);
                let ends = Ends { local: caller, remote };
                arrived.push(Delivery { ends, from: remote.into(), due }, datagram);
            } else {
                let local = *self.visitors_addresses.entry([host, caller]).or_insert_with(|| {
                    self.visitors.push([host, caller]);
                    Ipv4Addr::from_bits(FIRST_VISITOR + self.visitors.len() as u32 - 1)
                });
                self.to_relays
                    .push(Ends { local, remote: SocketAddrV4::new(self.ferry.here, port) }, datagram);
            }
        }
    }
}

impl Legs for SharedSocket {
    fn send(&mut self, _: Instant, from: Ipv4Addr, to: SocketAddr, datagram: &[u8]) -> Option<Ends> {
        let SocketAddr::V4(remote) = to else { return None };
        let ends = Ends { local: from, remote };
        if *remote.ip() == self.ferry.here {
            self.to_relays.push(ends, datagram);
        } else {
            bundle(self.bundles.entry(*remote.ip()).or_default(), (false, from, remote.port(), datagram));
        }
        self.bytes += (datagram.len() + IP_UDP_OVERHEAD) as u64;
        Some(ends)
    }

    fn is_sending(&self) -> bool {
        self.bundles.values().any(|bundle| !bundle.is_empty())
    }

    fn let_out(&mut self, pace: &mut Pace) {
        self.to_relays.sort_by_key(|ends, _| ends.key());
        // Packets of audio in one round are of different callers, so they may change places.
        self.to_relays.lengthen_runs(trunk::is_lone_audio);
        self.socket.send(&self.to_relays);
        self.to_relays.clear();
        let now = time::now();
        if now >= self.next_bundles {
            self.next_bundles = now + BUNDLE_EVERY;
            self.send_bundles();
        }
        pace.lost += self.socket.take_losses() + std::mem::take(&mut self.refused);
        self.totals.lock().sent(now - self.zero, std::mem::take(&mut self.bytes));
    }

    fn let_in(&mut self, arrived: &mut Batch<Delivery>) {
        let Self { socket, visitors, bundles, .. } = self;
        socket.drain(|Arrival { ends, sent, datagrams }| {
            let visitor =
                ends.local.to_bits().checked_sub(FIRST_VISITOR).and_then(|it| visitors.get(it as usize));
            for datagram in datagrams {
                match visitor {
                    Some(&[host, caller]) => {
                        bundle(bundles.entry(host).or_default(), (true, caller, ends.remote.port(), datagram))
                    }
                    None => {
                        _ = arrived.push(Delivery { ends, from: ends.remote.into(), due: sent }, datagram)
                    }
                }
            }
        });
        let mut buffer = [0; LONGEST_BUNDLE];
        while let Ok((length, SocketAddr::V4(from))) = self.between_hosts.recv_from(&mut buffer) {
            if from.port() == self.ferry.port && self.ferry.hosts.contains(&IpAddr::V4(*from.ip())) {
                self.take_bundle(*from.ip(), &buffer[..length], arrived);
            }
        }
    }
}

/// What a [`HEADER`] says, and its datagram.
type Bundled<'a> = (bool, Ipv4Addr, u16, &'a [u8]);

fn bundle(bundle: &mut Vec<u8>, (is_for_caller, caller, port, datagram): Bundled) {
    let length = (datagram.len() as u16).to_be_bytes();
    for part in [&[is_for_caller.into()][..], &caller.octets(), &port.to_be_bytes(), &length, datagram] {
        bundle.extend_from_slice(part);
    }
}

fn unbundle(mut bundle: &[u8]) -> impl Iterator<Item = Bundled<'_>> {
    std::iter::from_fn(move || {
        let (&[way, a, b, c, d, port_high, port_low, high, low], rest) =
            bundle.split_first_chunk::<HEADER>()?;
        let datagram;
        (datagram, bundle) = rest.split_at_checked(u16::from_be_bytes([high, low]).into())?;
        Some((way != 0, Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([port_high, port_low]), datagram))
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_caller_talks_to_another_hosts_relay_through_the_generator_there() {
        let hosts = [1, 2].map(|host| Ipv4Addr::new(127, 0, 40, host));
        let relay = UdpSocket::bind((hosts[1], 0)).unwrap();
        relay.set_nonblocking(true).unwrap();
        // No other socket is given this port on every address while that one has it.
        let reserved = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (port, list) = (reserved.local_addr().unwrap().port(), Arc::from(hosts.map(IpAddr::V4)));
        let ferry = |here| Ferry { here, port, hosts: Arc::clone(&list) };
        let mut legs = hosts.map(|it| SharedSocket::new(ferry(it), time::now(), &Arc::default()).unwrap());

        let (caller, address) = (Ipv4Addr::new(127, 1, 0, 0), relay.local_addr().unwrap());
        (0..20).for_each(|number| _ = legs[0].send(time::now(), caller, address, &[number; 1_000]));
        let (mut arrived, mut pace, mut buffer) = (Batch::default(), Pace::default(), [0; 2_000]);
        let limit = time::now() + Span::from_secs(60);
        while arrived.len() < 20 && time::now() < limit {
            for legs in &mut legs {
                legs.let_in(&mut arrived);
                legs.let_out(&mut pace);
            }
            while let Ok((length, from)) = relay.recv_from(&mut buffer) {
                relay.send_to(&buffer[..length], from).unwrap();
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        let heard = (0..arrived.len()).map(|it| arrived.get(it));
        let heard = BTreeMap::from_iter(heard.map(|(by, bytes)| (bytes.to_vec(), (by.ends.local, by.from))));
        assert_eq!(heard, (0..20).map(|number| (vec![number; 1_000], (caller, address))).collect());
    }
}
