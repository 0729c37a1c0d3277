//! A stock WebRTC client that costs little for each packet.
//!
//! The scenarios' model of one does its ICE and its handshake. Its media never touches that model, unless it comes from
//! another edge than before.

use std::net::SocketAddr;

use caller::Event;
use emulation::WebRtcClient;
use wire::{Credential, Instant, Outbox, Party};

use crate::parties::{Moves, Phone, State};
use crate::srtp::{self, Srtp};
use crate::talk::Said;
use crate::{now, seed};

pub struct Browser {
    client: Box<WebRtcClient>,
    srtp: Srtp,
    /// What the client last said: the edge that it sends to, its deadline, and where its call stands.
    pub edge: Option<SocketAddr>,
    deadline: Instant,
    state: State,
    pub moves: Box<Moves>,
}

impl Browser {
    pub fn join(credential: &Credential) -> Self {
        Self::of(WebRtcClient::new(now(), credential, "", credential.party == Party::A, seed()))
    }

    pub fn of(client: WebRtcClient) -> Self {
        let (client, srtp) = (client.into(), Srtp::new(seed()));
        Self { client, srtp, edge: None, deadline: Instant(0), state: State::Joining, moves: Box::default() }
    }
}

impl Phone for Browser {
    fn state(&self) -> State {
        self.state
    }

    fn is_stock(&self) -> bool {
        true
    }

    fn say(&mut self, _: Instant, said: Said, out: &mut Outbox) {
        if let Some(edge) = self.edge.filter(|_| self.state != State::Over) {
            out.write(edge, |packet| self.srtp.seal(said, packet));
        }
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], hear: impl FnMut(&[u8])) {
        let is_media = srtp::open(datagram).map(hear).is_some();
        if !is_media || Some(from) != self.edge {
            self.client.handle_datagram(now, from, datagram);
            self.deadline = Instant(0);
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        if now >= self.deadline {
            self.client.advance(now, out);
            while let Some(event) = self.client.poll_event() {
                match event {
                    Event::Admitted(_) => self.state = State::Up,
                    Event::Ended(_) => self.state = State::Over,
                    _ => {}
                }
            }
            (self.edge, self.deadline) = (self.client.edge(), self.client.deadline());
            self.moves.note(now, self.edge.map(|it| it.ip()));
        }
        self.deadline
    }
}
