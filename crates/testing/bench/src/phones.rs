//! Parties that reach their servers through the kernel.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use lab::{Arrival, Batch, Ends, Slot, Socket};

use crate::load::Crew;
use crate::network::Network;
use crate::now;
use crate::parties::{Parties, Phone, Uplink};
use crate::talk::{Talk, Tracks};

/// Output is sent whenever there are so many datagrams, so that a long round does not become one burst.
const LONGEST_BURST: usize = 32;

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
}

impl<P: Phone> Phones<P> {
    pub fn new(network: &Network, exchange: Exchange<P>) -> Result<Self> {
        let (socket, block) = network.party_socket()?;
        let output = Output { first_ip: block.to_bits() + 1, batch: Batch::default() };
        Ok(Self { exchange, socket, parties: Parties::new(), output })
    }
}

impl Output {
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
        self.batch.push(Ends { local: Ipv4Addr::from_bits(self.first_ip + party as u32), remote }, datagram);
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
                parties.receive((now, now), (ends.remote.into(), party), datagram, talk, output);
            }
        });
        let (began, uplink) = (now(), &mut Flushing(output, socket));
        parties.speak(began, talk, |parties, party, said| parties.say(now(), party, said, uplink));
        parties.wake(began, uplink);
        output.flush(socket, 1);
    }
}
