//! A sidecar's process: the real core, with sockets and a folder in memory.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use sidecar::{Error, Request, Saved, Settings, Side, Sidecar, Sockets};
use wire::Instant;

use crate::network::Datagram;

/// It has every port of one IP address.
pub struct SidecarHost {
    /// The core.
    pub sidecar: Sidecar,
    /// Until then it does nothing, and its input waits.
    pub stalled_until: Instant,
    ports: Ports,
    input: Vec<(Instant, Datagram)>,
    folder: BTreeMap<usize, Saved>,
}

struct Ports {
    ip: IpAddr,
    open: BTreeMap<(usize, Side), u16>,
    output: Vec<Datagram>,
}

impl SidecarHost {
    pub(crate) fn new(ip: IpAddr, seed: [u8; 32]) -> Self {
        let (stalled_until, input, folder, open, output) = Default::default();
        let sidecar = Sidecar::new(Settings { ips: [ip; 2], most_parties: 100 }, seed);
        Self { sidecar, stalled_until, ports: Ports { ip, open, output }, input, folder }
    }

    /// See [`Sidecar::put`].
    pub fn put(&mut self, now: Instant, name: &str, request: Request) -> Result<(), Error> {
        self.sidecar.put(now, name, request, &mut self.ports)
    }

    /// Starts again at once, with its folder or with an empty one.
    pub fn restart(&mut self, now: Instant, has_folder: bool) {
        let seed = wire::Secret([3; 32]).derive(&now.0.to_le_bytes()).0;
        let old = std::mem::replace(self, Self::new(self.ports.ip, seed));
        for saved in old.folder.into_values().filter(|_| has_folder) {
            self.sidecar.restore(now, saved, &mut self.ports).expect("what it has saved is valid");
        }
    }

    /// How many sockets it has.
    pub fn open_ports(&self) -> usize {
        self.ports.open.len()
    }

    pub(crate) fn receive(&mut self, now: Instant, datagram: Datagram) {
        self.input.push((now, datagram));
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.input.first().map_or(self.sidecar.deadline(), |&(arrived, _)| arrived).max(self.stalled_until)
    }

    pub(crate) fn advance(&mut self, now: Instant) {
        if now < self.stalled_until {
            return;
        }
        for (arrived, (from, to, datagram)) in std::mem::take(&mut self.input) {
            if let Some((&socket, _)) = self.ports.open.iter().find(|&(_, &port)| port == to.port()) {
                self.sidecar.handle_datagram((now, arrived), socket, from, &datagram, &mut self.ports);
            }
        }
        while self.sidecar.deadline() <= now {
            self.sidecar.advance(now, &mut self.ports);
        }
        while let Some((slot, saved)) = self.sidecar.poll_change() {
            self.folder.remove(&slot);
            self.folder.extend(saved.map(|it| (slot, it)));
        }
    }

    pub(crate) fn take_output(&mut self) -> Vec<Datagram> {
        std::mem::take(&mut self.ports.output)
    }
}

impl Sockets for Ports {
    /// Gives out the first port that is free, and so reuses each as soon as it can.
    fn open(&mut self, slot: usize, side: Side, port: u16) -> Result<u16, String> {
        let mut choice = if port == 0 { 6_000..=u16::MAX } else { port..=port };
        let port = choice.find(|port| !self.open.values().any(|it| it == port)).ok_or("it is taken")?;
        self.open.insert((slot, side), port);
        Ok(port)
    }

    fn swap(&mut self, slots: [usize; 2]) {
        let [one, other] = slots.map(|slot| (slot, Side::Server));
        self.open.extend([(one, self.open[&other]), (other, self.open[&one])]);
    }

    fn close(&mut self, slot: usize) {
        self.open.retain(|&(own, _), _| own != slot);
    }

    fn send(&mut self, slot: usize, side: Side, to: SocketAddr, datagram: &[u8], _: Instant) {
        self.output.push(((self.ip, self.open[&(slot, side)]).into(), to, datagram.to_vec()));
    }
}
