//! Finds out whether the host's firewall drops what comes for a floating address. Probes can't show that, since they pass it by.
//!
//! Twice a second a relay sends each sibling two *knocks* at TURN's port, by the same way: one to the sibling's own address, and one to
//! the floating address. If only the first kind arrives, the address is *blocked* there. So an heir knows before it is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, UdpSocket};
use std::time::{Duration, Instant};

use net::{Macs, Segment};

use super::upkeep::Wanted;

const KNOCK_EVERY: Duration = Duration::from_millis(450);

/// An address is blocked once so many knocks in a row have come only to the host's own.
const MISSED: u32 = 5;

/// Behind a hook an address can't be judged once it has left. Its verdict stands for this long, and twice as long each time after.
const REMEMBERED: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: u32 = 6;

/// The most that is read from a socket in one round, since anyone can forge a sibling's address.
const MOST_READ: usize = 256;

/// The start of a STUN Binding indication, which a server of any version ignores (RFC 8489).
const INDICATION: [u8; 8] = [0, 0x11, 0, 0, 0x21, 0x12, 0xa4, 0x42];

pub(super) struct Firewall {
    /// TURN's port, and the host's address in each family.
    port: u16,
    own: Vec<IpAddr>,
    /// A hook moves the addresses. Such a network may forward by IP address alone, so only a holder can be knocked at.
    is_routed: bool,
    /// For each address here and each sibling's, the socket that gets those knocks.
    sockets: BTreeMap<(IpAddr, IpAddr), UdpSocket>,
    missed: BTreeMap<IpAddr, u32>,
    /// For each address that has left while it was blocked: until when that stands, and how often it has happened before.
    verdicts: BTreeMap<IpAddr, (Instant, u32)>,
    next: Instant,
}

impl Firewall {
    pub fn new(port: u16, own: Vec<IpAddr>, is_routed: bool) -> Self {
        Self {
            port,
            own,
            is_routed,
            sockets: BTreeMap::new(),
            missed: BTreeMap::new(),
            verdicts: BTreeMap::new(),
            next: Instant::now(),
        }
    }

    /// The addresses that are blocked at this host.
    pub fn blocked(&self) -> Vec<IpAddr> {
        let standing = self.verdicts.iter().filter(|it| self.next < it.1.0).map(|it| *it.0);
        self.missed.iter().filter(|it| *it.1 >= MISSED).map(|it| *it.0).chain(standing).collect()
    }

    /// Reads the siblings' knocks and sends its own, if that is due.
    pub fn check(&mut self, segment: &Segment, (macs, routers): (&Macs, &[IpAddr]), wanted: &Wanted) {
        if Instant::now() >= self.next {
            self.next = Instant::now() + KNOCK_EVERY;
            self.open(segment, wanted);
            self.read(wanted);
            self.knock(segment, (macs, routers), wanted);
        }
    }

    fn own_for(&self, ip: IpAddr) -> Option<IpAddr> {
        self.own.iter().copied().find(|it| it.is_ipv4() == ip.is_ipv4())
    }

    fn open(&mut self, segment: &Segment, wanted: &Wanted) {
        let ends = |&(floating, sibling)| {
            [Some(floating), self.own_for(floating)].into_iter().flatten().map(move |it| (it, sibling))
        };
        let needed = BTreeSet::from_iter(wanted.shared.iter().flat_map(ends));
        self.sockets.retain(|it, _| needed.contains(it));
        for (local, sibling) in needed {
            if !self.sockets.contains_key(&(local, sibling))
                && let Ok(socket) = segment.intercept((local, self.port).into(), sibling)
            {
                self.sockets.insert((local, sibling), socket);
            }
        }
    }

    fn read(&mut self, wanted: &Wanted) {
        let judged = if self.is_routed { &wanted.held } else { &wanted.addresses };
        let mut passed = Vec::new();
        for (&(local, sibling), socket) in &self.sockets {
            let mut bytes = [0; 20];
            for _ in 0..MOST_READ {
                if socket.recv(&mut bytes).is_err() {
                    break;
                }
                match judged
                    .iter()
                    .find(|&&it| knock(it) == bytes && self.sockets.contains_key(&(it, sibling)))
                {
                    Some(&address) if address == local => passed.push(address),
                    Some(&address) => *self.missed.entry(address).or_default() += 1,
                    None => {}
                }
            }
        }
        for (&address, _) in self.missed.iter().filter(|it| *it.1 >= MISSED && !judged.contains(it.0)) {
            let count = self.verdicts.get(&address).map_or(0, |it| (it.1 + 1).min(MOST_DOUBLINGS));
            self.verdicts.insert(address, (self.next + REMEMBERED * (1 << count), count));
        }
        self.verdicts.retain(|it, _| !passed.contains(it) && wanted.addresses.contains(it));
        self.missed.retain(|it, _| !passed.contains(it) && judged.contains(it));
    }

    fn knock(&self, segment: &Segment, (macs, routers): (&Macs, &[IpAddr]), wanted: &Wanted) {
        let mut neighbours = BTreeMap::new();
        for &(floating, sibling) in &wanted.shared {
            let mac = match self.is_routed {
                true => routers
                    .iter()
                    .filter(|it| it.is_ipv4() == floating.is_ipv4())
                    .find_map(|&it| macs.router(it)),
                // A router may answer for a sibling (proxy ARP).
                false => *neighbours
                    .entry(sibling)
                    .or_insert_with(|| segment.neighbour(sibling).filter(|&it| !macs.has_router(it))),
            };
            for (mac, to) in mac.into_iter().flat_map(|mac| [(mac, floating), (mac, sibling)]) {
                segment.send_by(macs, mac, (to, self.port).into(), &knock(floating));
            }
        }
    }
}

/// The knock that is about an `address`, which is its transaction ID.
fn knock(address: IpAddr) -> [u8; 20] {
    let octets = match address {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    };
    std::array::from_fn(|at| INDICATION.get(at).copied().unwrap_or_else(|| octets[at - 4]))
}
