//! The caller of a run with no overlay.

use std::collections::VecDeque;
use std::net::SocketAddr;

use caller::{Event, Placement, Stream, Summary};
use scenario::World;
use wire::{Credential, Instant, LIFETIME, Leg, Outbox, Party};

use super::{Header, relay_for};
use crate::Call;

/// Sends each packet to its one relay, and delivers whatever comes back, however late.
pub struct PlainCaller {
    header: Header,
    relay: SocketAddr,
    unsent: Outbox,
    events: VecDeque<Event>,
    /// After a hang-up, it listens until then.
    ends: Instant,
}

impl PlainCaller {
    /// A party that is admitted at once.
    pub fn new(call: &Call, party: Party, credential: &Credential, world: &World) -> Self {
        let (home, to) = (call.homes[party as usize], call.homes[party.other() as usize]);
        let sender = Leg { call: call.id(), party };
        let at_home = credential.edges.iter().map(|edge| edge.id).filter(|edge| edge.site == home);
        let relay = relay_for(sender.call, at_home);
        let edge =
            credential.edges.iter().find(|edge| Some(edge.id) == relay).expect("it names the home site");
        let mut path = [home, to].map(|site| world.name(site).to_owned()).to_vec();
        path.dedup();
        let placement = Placement { edge: edge.name.clone(), standby: None, path, backup: None };
        let mut caller = Self {
            header: Header { sender, stream: Stream::Audio, to, forwarded: false },
            relay: edge.address,
            unsent: Outbox::default(),
            events: [Event::Admitted(placement)].into(),
            ends: Instant::NEVER,
        };
        // So that the relay knows its address before the other party's first packet.
        caller.send_media(Stream::Audio, &[]);
        caller
    }

    pub fn send_media(&mut self, stream: Stream, payload: &[u8]) {
        self.unsent.write(self.relay, |datagram| Header { stream, ..self.header }.write(payload, datagram));
    }

    pub fn hang_up(&mut self, now: Instant) {
        self.ends = now + LIFETIME;
    }

    pub fn handle_datagram(&mut self, now: Instant, _from: SocketAddr, datagram: &[u8]) {
        if let Some((header, payload)) =
            Header::read(datagram).filter(|(it, _)| it.sender == self.header.sender.other())
        {
            self.events.push_back(Event::Media {
                stream: header.stream,
                payload: payload.to_vec(),
                sent_at: now,
            });
        }
    }

    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        self.unsent.iter().for_each(|(to, datagram)| out.push(to, datagram));
        self.unsent.clear();
        if now >= self.ends {
            self.events.push_back(Event::Ended(self.summary()));
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// It drops nothing, so it has nothing to count.
    pub fn summary(&self) -> Summary {
        Summary::default()
    }

    pub fn deadline(&self) -> Instant {
        if self.unsent.is_empty() { self.ends } else { Instant(0) }
    }
}
