//! A minimal TURN client (RFC 8656) that can put a call through two servers, coturn's or Meshline's.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use stun_types::attribute::{AttributeWrite, Nonce, Realm, Username};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, LongTermKeyCredentials, Message, MessageClass, MessageWrite,
    MessageWriteExt, MessageWriteVec, Method,
};
use turn_types::attribute::{ChannelNumber, RequestedTransport, XorPeerAddress, XorRelayedAddress};
use turn_types::channel::ChannelData;
use turn_types::message::{ALLOCATE, CHANNEL_BIND};
use wire::{Instant, Outbox, Span};

use crate::fleet::{EXPIRY, TURN_PORT, TURN_SECRET};
use crate::network::Network;
use crate::parties::{Phone, State};
use crate::phones::Phones;
use crate::srtp::{self, Srtp};
use crate::talk::Said;
use crate::{seed, two_of};

/// The first that a client may bind.
const CHANNEL: u16 = 0x4000;

/// A request is sent again after this long: a server near its limit drops some.
const RETRY: Span = Span::from_millis(300);

/// Calls whose parties are at two of the network's servers.
pub fn crew(network: &Network) -> Result<Phones<Client>> {
    let all: Vec<_> = (0..network.servers()).map(|number| address(network, number)).collect();
    let place = move |_| {
        let servers = two_of(all.len() as u8).map(|number| all[usize::from(number)]);
        let relayed = Arc::<[OnceLock<SocketAddr>; 2]>::default();
        [0, 1].map(|party| Client {
            server: servers[party],
            srtp: Srtp::new(seed()),
            setup: Some(Box::new(Setup::new(party, relayed.clone()))),
        })
    };
    Phones::new(network, Box::new(place))
}

/// Where the server of this `number` listens.
pub fn address(network: &Network, number: u8) -> SocketAddr {
    (network.server_ip(number), TURN_PORT).into()
}

/// Whether there is a STUN server at this address of the same host.
pub fn answers(server: SocketAddr) -> bool {
    let ask = || {
        let socket = UdpSocket::bind((server.ip(), 0))?;
        socket.set_read_timeout(Some(Duration::from(RETRY)))?;
        socket.send_to(&Message::builder_request(BINDING, MessageWriteVec::new()).finish(), server)?;
        socket.recv(&mut [0; 512])
    };
    ask().is_ok()
}

/// A client of one server.
pub struct Client {
    server: SocketAddr,
    srtp: Srtp,
    /// `None` once it has its channel.
    setup: Option<Box<Setup>>,
}

impl Phone for Client {
    fn state(&self) -> State {
        if self.setup.is_none() { State::Up } else { State::Joining }
    }

    fn is_stock(&self) -> bool {
        true
    }

    fn say(&mut self, _: Instant, said: Said, out: &mut Outbox) {
        if self.setup.is_none() {
            out.write(self.server, |bytes| {
                bytes.extend_from_slice([CHANNEL, 0].map(u16::to_be_bytes).as_flattened());
                let start = bytes.len();
                self.srtp.seal(said, bytes);
                let len = (bytes.len() - start) as u16;
                bytes[start - 2..start].copy_from_slice(&len.to_be_bytes());
            });
        }
    }

    fn receive(&mut self, _: Instant, _: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        if let Ok(packet) = ChannelData::parse(datagram) {
            hear(srtp::open(packet.data()).unwrap_or_default());
        } else {
            // A client that is refused never comes up, and its call shows as lost.
            self.setup.take_if(|setup| setup.handle_answer(datagram).unwrap_or(false));
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        let Some(setup) = &mut self.setup else { return Instant::NEVER };
        if now >= setup.send_at {
            setup.send_at = now + RETRY;
            setup.request = setup.request.take().or_else(|| setup.next_request()?.ok());
            setup.request.iter().for_each(|request| out.push(self.server, request));
        }
        setup.send_at
    }
}

/// A client while it gets its allocation, and then a channel to the other party's.
struct Setup {
    party: usize,
    /// The relayed address of each party, once it has one.
    relayed: Arc<[OnceLock<SocketAddr>; 2]>,
    name: String,
    /// From the server's challenge, if it has made one.
    challenge: Option<(Realm, Nonce)>,
    /// The request that has not been answered yet.
    request: Option<Vec<u8>>,
    send_at: Instant,
}

impl Setup {
    fn new(party: usize, relayed: Arc<[OnceLock<SocketAddr>; 2]>) -> Self {
        let name = format!("{EXPIRY}:{}", String::from(daemon::secrets::random()));
        Self { party, relayed, name, challenge: None, request: None, send_at: Instant::default() }
    }

    /// `None` while it must wait for the other party.
    fn next_request(&self) -> Option<Result<Vec<u8>>> {
        if self.relayed[self.party].get().is_none() {
            return Some(self.request(ALLOCATE, &[&RequestedTransport::new(RequestedTransport::UDP)], None));
        }
        let peer = *self.relayed[1 - self.party].get()?;
        Some(self.request(CHANNEL_BIND, &[&ChannelNumber::new(CHANNEL)], Some(peer)))
    }

    /// Says whether the channel is now bound.
    fn handle_answer(&mut self, datagram: &[u8]) -> Result<bool> {
        let (answer, request) = (Message::from_bytes(datagram)?, self.request.as_deref().unwrap_or_default());
        ensure!(answer.transaction_id() == Message::from_bytes(request)?.transaction_id(), "a stale answer");
        if !answer.has_class(MessageClass::Success) {
            self.challenge = Some((answer.attribute()?, answer.attribute()?));
        } else if answer.has_method(ALLOCATE) {
            let relayed = answer.attribute::<XorRelayedAddress>()?.addr(answer.transaction_id());
            self.relayed[self.party].get_or_init(|| relayed);
        } else {
            return Ok(true);
        }
        (self.request, self.send_at) = (None, Instant::default());
        Ok(false)
    }

    fn request(
        &self,
        method: Method,
        attributes: &[&dyn AttributeWrite],
        peer: Option<SocketAddr>,
    ) -> Result<Vec<u8>> {
        let mut request = Message::builder_request(method, MessageWriteVec::new());
        attributes.iter().for_each(|&attribute| request.push_attribute_unchecked(attribute));
        if let Some(peer) = peer {
            request.push_attribute_unchecked(&XorPeerAddress::new(peer, request.transaction_id()));
        }
        if let Some((realm, nonce)) = &self.challenge {
            for attribute in [&Username::new(&self.name)? as &dyn AttributeWrite, realm, nonce] {
                request.push_attribute_unchecked(attribute);
            }
            let password = turn::password(TURN_SECRET, &self.name);
            let credentials = LongTermKeyCredentials::new(self.name.clone(), password, realm.realm().into());
            request.add_message_integrity(&credentials.into(), IntegrityAlgorithm::Sha1)?;
        }
        Ok(request.finish())
    }
}
