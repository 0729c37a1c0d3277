//! The library's callers and stock WebRTC clients, adapted to the benchmark's `Phone` trait.

use std::net::SocketAddr;

use anyhow::Result;
use caller::{Caller, Event, Options, Stream};
use daemon::secrets;
use emulation::{Client, WebRtcClient};
use trunk::{AccessId, Endpoint, Health, Payloads, Peer, Settings};
use wire::{Credential, Instant, Invitation, Outbox, SiteId, VideoRate};

use crate::fleet::{EXPIRY, Fleet};
use crate::network::Network;
use crate::phones::{Exchange, Phone, Phones};
use crate::{Media, now, seed};

pub struct Party {
    client: Client,
    is_admitted: bool,
}

impl Party {
    pub fn new(client: Client) -> Self {
        Self { client, is_admitted: false }
    }
}

/// A caller's trunk to its standby, and nothing else of the caller.
pub struct Standby {
    trunks: Endpoint,
    id: AccessId,
}

/// Calls from the fleet's first site to its last, which may be the same.
pub fn crew(network: &Network, fleet: &Fleet, media: Media) -> Result<Phones<Party>> {
    let join = |credential: Credential| {
        let caller = Caller::new(now(), &credential, Options::default(), secrets::random().0);
        Party::new(Client::Library(caller))
    };
    Phones::new(network, exchange(fleet, media, join))
}

/// The same calls between WebRTC clients.
pub fn webrtc_crew(network: &Network, fleet: &Fleet, media: Media) -> Result<Phones<Party>> {
    let join = |credential: Credential| {
        let client = WebRtcClient::new(now(), &credential, "", credential.party == wire::Party::A, seed());
        Party::new(Client::WebRtc(Box::new(client)))
    };
    Phones::new(network, exchange(fleet, media, join))
}

/// Callers that take their first edge for a standby: they show a token, and then only probe.
pub fn standbys(network: &Network, fleet: &Fleet) -> Result<Phones<Standby>> {
    let dial = |Credential { token, edges, .. }| {
        let mut trunks = Endpoint::for_caller(now(), Settings::default(), secrets::random().0);
        Standby { id: trunks.dial(now(), edges[0].address, edges[0].key, token.as_bytes()), trunks }
    };
    Phones::new(network, exchange(fleet, Media::Audio, dial))
}

pub fn exchange<P: 'static>(
    fleet: &Fleet,
    media: Media,
    phone: impl Fn(Credential) -> P + Send + 'static,
) -> Exchange<P> {
    let (issuer, ice_key, directory) = (fleet.issuer.clone(), fleet.ice_key, fleet.directory.clone());
    let video = if media == Media::Video { VideoRate::USUAL } else { VideoRate::NONE };
    let homes = [SiteId(0), SiteId(directory.sites.len() as u8 - 1)];
    Box::new(move || {
        let call = String::from(secrets::random());
        let invitation = Invitation {
            call,
            video: [video; 2],
            homes,
            since: EXPIRY,
            expires: EXPIRY,
            secret: secrets::random(),
        };
        issuer.mint(&directory, &invitation).map(|credential| phone(credential.with_ice(&ice_key, &issuer)))
    })
}

impl Phone for Standby {
    fn is_up(&self) -> bool {
        self.trunks.health(Peer::Access(self.id)) < Health::Silent
    }

    fn say(&mut self, _: Instant, _: Media, _: &[u8], _: &mut Outbox) {}

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], _: impl FnMut(&[u8])) {
        self.trunks.handle_datagram(now, from, datagram, &mut Payloads::default());
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        self.trunks.advance(now, out);
        self.trunks.deadline()
    }
}

impl Phone for Party {
    fn is_up(&self) -> bool {
        self.is_admitted
    }

    fn say(&mut self, now: Instant, media: Media, packet: &[u8], _: &mut Outbox) {
        let stream = if media == Media::Video { Stream::Video } else { Stream::Audio };
        self.client.send_media(now, stream, packet);
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        self.client.handle_datagram(now, from, datagram);
        while let Some(event) = self.client.poll_event() {
            match event {
                Event::Admitted(_) => self.is_admitted = true,
                Event::Ended(_) => self.is_admitted = false,
                Event::Media { payload, .. } => hear(&payload),
                _ => {}
            }
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        self.client.advance(now, out);
        self.client.deadline()
    }
}
