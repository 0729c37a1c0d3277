//! The parties' addresses and timers, whichever protocol the parties use.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use lab::{Arrival, Batch, Ends, Slot, Socket, Wheel};
use wire::{Instant, Outbox, Span};

use crate::load::Crew;
use crate::network::Network;
use crate::talk::Talk;
use crate::{Media, now};

/// The resolution of the parties' timers.
const ALARM_TICK: Span = Span::from_millis(1);

/// Output is sent whenever there are so many datagrams, so that a long round does not become one burst.
const LONGEST_BURST: usize = 32;

/// One party's end of a protocol.
pub trait Phone: Send + 'static {
    fn is_up(&self) -> bool;

    fn say(&mut self, now: Instant, media: Media, packet: &[u8], out: &mut Outbox);

    /// Takes a datagram, and gives `hear` the packets in it.
    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], hear: impl FnMut(&[u8]));

    /// Does what is due, and says when to come again.
    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant;
}

/// Makes the two phones of a call.
pub type Exchange<P> = Box<dyn FnMut() -> [P; 2] + Send>;

/// The parties of one thread. They share a socket, and each has an IP address of its own.
pub struct Phones<P> {
    exchange: Exchange<P>,
    socket: Socket,
    parties: Parties<P>,
}

struct Parties<P> {
    /// By voice, each with the time of its entry in `alarms`.
    phones: Vec<(P, Instant)>,
    alarms: Wheel<Vec<(Instant, usize)>>,
    /// The address of voice 0.
    first_ip: u32,
    outbox: Outbox,
    output: Batch,
}

impl<P: Phone> Phones<P> {
    pub fn new(network: &Network, exchange: Exchange<P>) -> Result<Self> {
        let ((socket, block), (phones, outbox, output)) = (network.party_socket()?, Default::default());
        let (alarms, first_ip) = (Wheel::new(now(), ALARM_TICK), block.to_bits() + 1);
        Ok(Self { exchange, socket, parties: Parties { phones, alarms, first_ip, outbox, output } })
    }
}

impl<P: Phone> Parties<P> {
    fn run(&mut self, now: Instant, voice: usize) {
        let (phone, alarm) = &mut self.phones[voice];
        let deadline = phone.advance(now, &mut self.outbox);
        if deadline < *alarm {
            *alarm = deadline;
            self.alarms.at(deadline).push((deadline, voice));
        }
        let local = Ipv4Addr::from_bits(self.first_ip + voice as u32);
        for (to, datagram) in self.outbox.iter() {
            let SocketAddr::V4(remote) = to else { unreachable!("the rigs have only IPv4") };
            self.output.push(Ends { local, remote }, datagram);
        }
        self.outbox.clear();
    }

    /// Sends the output if there are at `least` so many datagrams. One that the kernel refuses shows as lost.
    fn flush(&mut self, socket: &mut Socket, least: usize) {
        if self.output.len() >= least {
            socket.send(&self.output);
            self.output.clear();
        }
    }
}

impl<P: Phone> Crew for Phones<P> {
    fn place(&mut self) {
        for phone in (self.exchange)() {
            self.parties.phones.push((phone, Instant::NEVER));
            self.parties.run(now(), self.parties.phones.len() - 1);
        }
    }

    fn calls_up(&self) -> usize {
        self.parties.phones.chunks(2).filter(|call| call.iter().all(|(phone, _)| phone.is_up())).count()
    }

    fn round(&mut self, talk: &mut Talk) {
        let Self { socket, parties, .. } = self;
        socket.drain(|Arrival { ends, datagrams, .. }| {
            let (now, voice) = (now(), ends.local.to_bits().wrapping_sub(parties.first_ip) as usize);
            let Some((phone, _)) = parties.phones.get_mut(voice) else { return };
            for datagram in datagrams {
                phone.receive(now, ends.remote.into(), datagram, |packet| talk.hear(now, voice, packet));
            }
            parties.run(now, voice);
        });
        let (began, media) = (now(), talk.media);
        talk.speak(began, |voice, packet| {
            let now = now();
            parties.phones[voice].0.say(now, media, packet, &mut parties.outbox);
            parties.run(now, voice);
            parties.flush(socket, LONGEST_BURST);
        });
        while let Some((_, due)) = parties.alarms.take(began) {
            for &(at, voice) in &due {
                if parties.phones[voice].1 == at {
                    parties.phones[voice].1 = Instant::NEVER;
                    parties.run(now(), voice);
                    parties.flush(socket, LONGEST_BURST);
                }
            }
            parties.alarms.hand_back(due);
        }
        parties.flush(socket, 1);
    }
}
