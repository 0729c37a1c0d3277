//! Parties that reach their servers through the kernel.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use emulation::{Dice, Use};
use lab::{Arrival, Batch, Ends, Slot, Socket};

use crate::connections::Connections;
use crate::load::Crew;
use crate::network::{LastMile, Network};
use crate::parties::{Parties, Phone, Uplink};
use crate::talk::{Talk, Tracks};
use crate::{now, seed};

/// Output is sent whenever there are so many datagrams, so that a long round does not become one burst.
const LONGEST_BURST: usize = 32;

/// The share of its datagrams that a lossy last mile loses.
const LOSS: f64 = 0.05;

/// Makes the two phones of a call, given whether it has video.
pub type Exchange<P> = Box<dyn FnMut(bool) -> [P; 2] + Send>;

/// The parties of one thread. They share a socket, and each has an IP address of its own.
pub struct Phones<P> {
    exchange: Exchange<P>,
    socket: Socket,
    parties: Parties<P>,
    output: Output,
}

/// The datagrams that wait for the socket.
struct Output {
    /// The address of party 0.
    first_ip: u32,
    batch: Batch,
    /// They take the place of the socket, if the last mile blocks UDP.
    connections: Option<Connections>,
    /// They choose what is lost, if the last mile is lossy.
    dice: Option<Dice>,
}

impl<P: Phone> Phones<P> {
    pub fn new(network: &Network, exchange: Exchange<P>) -> Result<Self> {
        let (socket, block) = network.party_socket()?;
        let last_mile = network.last_mile;
        let connections = last_mile.has_connections().then(|| Connections::new(last_mile == LastMile::Tls));
        let output = Output {
            first_ip: block.to_bits() + 1,
            batch: Batch::default(),
            connections: connections.transpose()?,
            dice: (last_mile == LastMile::Lossy).then(|| Dice::new(seed(), Use::LastMile, 0)),
        };
        Ok(Self { exchange, socket, parties: Parties::new(), output })
    }
}

impl Output {
    fn loses(&mut self) -> bool {
        self.dice.as_mut().is_some_and(|dice| dice.chance(LOSS))
    }

    /// Sends them if there are at `least` so many. One that the kernel refuses shows as lost.
    fn flush(&mut self, socket: &mut Socket, least: usize) {
        if self.batch.len() >= least {
            socket.send(&self.batch);
            self.batch.clear();
        }
    }
}

impl Uplink for Output {
    fn send(&mut self, party: usize, to: SocketAddr, datagram: &[u8]) {
        let SocketAddr::V4(remote) = to else { unreachable!("the rigs have only IPv4") };
        let local = Ipv4Addr::from_bits(self.first_ip + party as u32);
        if let Some(connections) = &mut self.connections {
            connections.send((party, local), to, datagram).ok();
        } else if !self.loses() {
            self.batch.push(Ends { local, remote }, datagram);
        }
    }
}

/// An output that is flushed as it fills.
struct Flushing<'a>(&'a mut Output, &'a mut Socket);

impl Uplink for Flushing<'_> {
    fn send(&mut self, party: usize, to: SocketAddr, datagram: &[u8]) {
        self.0.send(party, to, datagram);
        self.0.flush(self.1, LONGEST_BURST);
    }
}

impl<P: Phone> Crew for Phones<P> {
    fn place(&mut self, tracks: Tracks) -> Tracks {
        let phones = (self.exchange)(tracks.has_video());
        let is_stock = phones[0].is_stock();
        self.parties.add(phones, &mut self.output);
        if is_stock { tracks.with_reports() } else { tracks }
    }

    fn calls_up(&self) -> usize {
        (0..self.parties.calls()).filter(|&call| self.parties.is_up(call)).count()
    }

    fn round(&mut self, talk: &mut Talk) {
        let Self { socket, parties, output, .. } = self;
        socket.drain(|Arrival { ends, datagrams, .. }| {
            let (now, party) = (now(), ends.local.to_bits().wrapping_sub(output.first_ip) as usize);
            for datagram in datagrams {
                if !output.loses() {
                    parties.receive((now, now), (ends.remote.into(), party), datagram, talk, output);
                }
            }
        });
        for (party, server, mut message) in
            output.connections.as_mut().map(Connections::receive).unwrap_or_default()
        {
            let now = now();
            parties.receive((now, now), (server, party), &mut message, talk, output);
        }
        let (began, uplink) = (now(), &mut Flushing(output, socket));
        parties.speak(began, talk, |parties, party, said| parties.say(now(), party, said, uplink));
        parties.wake(began, uplink);
        output.flush(socket, 1);
    }
}
