//! A minimal TURN client (RFC 8656) that can put a call through two servers, coturn's or Meshline's.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stun_types::attribute::{AttributeWrite, Nonce, Realm, Username};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, LongTermKeyCredentials, Message, MessageClass, MessageWrite,
    MessageWriteExt, MessageWriteVec, Method,
};
use turn_types::attribute::{ChannelNumber, RequestedTransport, XorPeerAddress, XorRelayedAddress};
use turn_types::channel::ChannelData;
use turn_types::message::{ALLOCATE, CHANNEL_BIND};
use wire::{Instant, Outbox};

use crate::Media;
use crate::fleet::{EXPIRY, TURN_SECRET};
use crate::phones::{Phone, Phones};

/// The first that a client may bind.
const CHANNEL: u16 = 0x4000;

/// Each packet begins as RTP does, since a server may tell video from audio by that.
const RTP_HEADER: [u8; 12] = [0x80, 96, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1];

/// A request is sent this often, so far apart: a server near its limit drops some.
const TRIES: (usize, Duration) = (10, Duration::from_millis(300));

/// Calls with one party at each of the `servers`.
pub fn crew(servers: [SocketAddr; 2]) -> Result<Phones<Client>> {
    let place = move |sockets: [&UdpSocket; 2]| {
        let mut users = [0, 1].map(|party| User::new(sockets[party], servers[party]));
        let relayed = [users[0].allocate()?, users[1].allocate()?];
        for party in 0..2 {
            users[party].ask(CHANNEL_BIND, &[&ChannelNumber::new(CHANNEL)], Some(relayed[1 - party]))?;
        }
        Ok(servers.map(Client))
    };
    Phones::new(Box::new(place), 1)
}

/// Whether there is a STUN server at this address.
pub fn answers(server: SocketAddr) -> bool {
    UdpSocket::bind("127.0.0.1:0")
        .is_ok_and(|socket| User::new(&socket, server).ask(BINDING, &[], None).is_ok())
}

/// A client of the server at this address, once it has its channel.
pub struct Client(SocketAddr);

impl Phone for Client {
    fn is_up(&self) -> bool {
        true
    }

    fn say(&mut self, _: Instant, _: Media, packet: &[u8], out: &mut Outbox) {
        let head = [CHANNEL, (RTP_HEADER.len() + packet.len()) as u16].map(u16::to_be_bytes);
        out.write(self.0, |bytes| {
            [head.as_flattened(), &RTP_HEADER, packet].iter().for_each(|part| bytes.extend_from_slice(part))
        });
    }

    fn receive(&mut self, _: Instant, _: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        if let Ok(packet) = ChannelData::parse(datagram) {
            hear(packet.data().strip_prefix(&RTP_HEADER).unwrap_or_default());
        }
    }

    fn advance(&mut self, _: Instant, _: &mut Outbox) -> Instant {
        Instant::NEVER
    }
}

/// A client while it sets up its allocation.
struct User<'a> {
    socket: &'a UdpSocket,
    server: SocketAddr,
    name: String,
    /// From the server's challenge, if it has made one.
    challenge: Option<(Realm, Nonce)>,
}

impl<'a> User<'a> {
    fn new(socket: &'a UdpSocket, server: SocketAddr) -> Self {
        let name = format!("{EXPIRY}:{}", String::from(daemon::secrets::random()));
        Self { socket, server, name, challenge: None }
    }

    fn allocate(&mut self) -> Result<SocketAddr> {
        let answer = self.ask(ALLOCATE, &[&RequestedTransport::new(RequestedTransport::UDP)], None)?;
        let answer = Message::from_bytes(&answer)?;
        let relayed = answer.attribute::<XorRelayedAddress>().context("no relayed address was given")?;
        Ok(relayed.addr(answer.transaction_id()))
    }

    /// Makes a request, which may name a `peer`, and returns the answer that grants it.
    fn ask(
        &mut self,
        method: Method,
        attributes: &[&dyn AttributeWrite],
        peer: Option<SocketAddr>,
    ) -> Result<Vec<u8>> {
        loop {
            let bytes = self.exchange(&self.request(method, attributes, peer)?)?;
            let answer = Message::from_bytes(&bytes)?;
            if answer.has_class(MessageClass::Success) {
                return Ok(bytes);
            }
            ensure!(self.challenge.is_none(), "{} did not grant {method}", self.server);
            self.challenge = Some((answer.attribute()?, answer.attribute()?));
        }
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

    fn exchange(&self, request: &[u8]) -> Result<Vec<u8>> {
        let (transaction, mut answer) = (Message::from_bytes(request)?.transaction_id(), [0; 512]);
        self.socket.set_read_timeout(Some(TRIES.1))?;
        for _ in 0..TRIES.0 {
            self.socket.send_to(request, self.server)?;
            while let Ok(len) = self.socket.recv(&mut answer) {
                if Message::from_bytes(&answer[..len]).is_ok_and(|it| it.transaction_id() == transaction) {
                    return Ok(answer[..len].to_vec());
                }
            }
        }
        bail!("{} did not answer", self.server)
    }
}
