//! The library's callers, and the crews that call through Meshline's edges.

use std::net::SocketAddr;

use anyhow::Result;
use caller::{Caller, Event, Options, Stream};
use daemon::secrets;
use trunk::{AccessId, Endpoint, Health, Payloads, Peer, Settings};
use wire::prefetch::Pass;
use wire::{Credential, Instant, Outbox, SiteId};

use crate::browser::Browser;
use crate::fleet::Fleet;
use crate::network::Network;
use crate::parties::{Moves, Phone, State};
use crate::phones::{Exchange, Phones};
use crate::talk::{Said, Track};
use crate::{now, two_of};

/// A party with the client library.
pub struct Library {
    pub caller: Caller,
    state: State,
    /// The name of its edge.
    pub edge: String,
    /// The control messages that it has been handed, for its owner to take.
    pub messages: Vec<Vec<u8>>,
    pub moves: Moves,
}

/// A caller's trunk to its standby, and nothing else of the caller.
pub struct Standby {
    trunks: Endpoint,
    id: AccessId,
}

/// Calls between the library's callers.
pub fn crew(network: &Network, fleet: &Fleet) -> Result<Phones<Library>> {
    Phones::new(network, exchange(fleet, |credential| Library::join(&credential)))
}

/// The same between WebRTC clients.
pub fn webrtc_crew(network: &Network, fleet: &Fleet) -> Result<Phones<Browser>> {
    Phones::new(network, exchange(fleet, |credential| Browser::join(&credential)))
}

/// Callers that take their first edge for a standby: they show a token, and then only probe.
pub fn standbys(network: &Network, fleet: &Fleet) -> Result<Phones<Standby>> {
    let dial = |Credential { token, edges, .. }| {
        let mut trunks = Endpoint::for_caller(now(), Settings::default(), secrets::random().0);
        Standby { id: trunks.dial(now(), edges[0].address, edges[0].key, token.as_bytes()), trunks }
    };
    Phones::new(network, exchange(fleet, dial))
}

/// Each call is between two of the fleet's sites, if it has so many.
fn exchange<P: 'static>(fleet: &Fleet, phone: impl Fn(Credential) -> P + Send + 'static) -> Exchange<P> {
    let (backend, sites) = (fleet.backend.clone(), fleet.directory.sites.len() as u8);
    Box::new(move |has_video| {
        backend.mint(secrets::random().into(), two_of(sites).map(SiteId), has_video).map(&phone)
    })
}

impl Phone for Standby {
    fn state(&self) -> State {
        if self.trunks.health(Peer::Access(self.id)) < Health::Silent { State::Up } else { State::Joining }
    }

    fn say(&mut self, _: Instant, _: Said, _: &mut Outbox) {}

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], _: impl FnMut(&[u8])) {
        self.trunks.handle_datagram(now, from, datagram, &mut Payloads::default());
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        self.trunks.advance(now, out);
        self.trunks.deadline()
    }
}

impl Library {
    pub fn join(credential: &Credential) -> Self {
        let caller = Caller::new(now(), credential, Options::default(), secrets::random().0);
        Self {
            caller,
            state: State::Joining,
            edge: String::new(),
            messages: Vec::new(),
            moves: Moves::default(),
        }
    }
}

impl Phone for Library {
    fn state(&self) -> State {
        self.state
    }

    fn prefetch(&self, pass: Pass) {
        self.caller.prefetch(pass);
    }

    /// A packet that is not taken shows as lost.
    fn say(&mut self, now: Instant, said: Said, _: &mut Outbox) {
        let stream = if said.track == Track::Video { Stream::Video } else { Stream::Audio };
        self.caller.send_media(now, stream, said.bytes).ok();
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        self.caller.handle_datagram(now, from, datagram);
        while let Some(event) = self.caller.poll_event() {
            match event {
                Event::Admitted(placement) => (self.state, self.edge) = (State::Up, placement.edge),
                Event::Route(placement) => self.edge = placement.edge,
                Event::Ended(_) => self.state = State::Over,
                Event::Control { body, .. } => self.messages.push(body),
                Event::Media { payload, .. } => {
                    hear(&payload);
                    self.caller.recycle(payload);
                }
                _ => {}
            }
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        self.caller.advance(now, out);
        self.moves.note(now, self.caller.edge().map(|it| it.address.ip()));
        self.caller.deadline()
    }
}
