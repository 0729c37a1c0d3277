//! A TURN client, with no more wit than the stories need.

use std::net::{Ipv4Addr, SocketAddr};

use meshline_turn::{Client, password};
use stun_types::attribute::{AttributeWrite, ErrorCode, Nonce, Realm, Username};
use stun_types::message::{
    IntegrityAlgorithm, LongTermKeyCredentials, Message, MessageClass, MessageIntegrityCredentials,
    MessageType, MessageWrite, MessageWriteExt, MessageWriteVec, Method, TransactionId,
};
use turn_types::attribute::{
    ChannelNumber, Data, Lifetime, RequestedTransport, XorPeerAddress, XorRelayedAddress,
};
use turn_types::channel::ChannelData;
use turn_types::message::{ALLOCATE, CHANNEL_BIND, CREATE_PERMISSION, REFRESH, SEND};
use wire::{Instant, RelayId, Span};

use crate::world::{SHARED_SECRET, UNIX_START, World};

/// A success's bytes, or an error's code.
pub type Outcome = Result<Vec<u8>, u16>;

pub const CHANNEL: u16 = 0x4001;

/// A packet that came from a peer.
#[derive(Debug, PartialEq)]
pub struct Packet {
    pub at: Instant,
    /// None if it came by a channel.
    pub peer: Option<SocketAddr>,
    pub payload: Vec<u8>,
}

#[derive(Clone)]
pub struct User {
    pub client: Client,
    pub server: RelayId,
    pub username: String,
    pub password: String,
    pub nonce: Option<String>,
    pub relayed: SocketAddr,
    pub is_challenge_signed: bool,
    /// The reason phrase of the last error.
    pub phrase: String,
    /// What its ICE user name fragment ends in, unless that is its server's site.
    pub fragment: Option<u8>,
    /// That of its candidate.
    pub priority: u32,
    transactions: u128,
}

impl User {
    /// Its credential lasts ten minutes from the start of the world.
    pub fn new(server: RelayId, number: u8) -> Self {
        let address = (Ipv4Addr::new(192, 0, 2, number), 5_000).into();
        let username = format!("{}:ada", UNIX_START + 600);
        let (client, password) = (Client { address, connection: None }, password(SHARED_SECRET, &username));
        Self {
            client,
            server,
            username,
            password,
            nonce: None,
            relayed: address,
            is_challenge_signed: false,
            phrase: String::new(),
            fragment: None,
            priority: 0,
            transactions: 0,
        }
    }

    pub fn named(self, username: String) -> Self {
        Self { password: password(SHARED_SECRET, &username), username, ..self }
    }

    #[track_caller]
    pub fn allocated(world: &mut World, server: RelayId, number: u8) -> Self {
        let mut user = Self::new(server, number);
        user.allocate(world, &[]).unwrap();
        user
    }

    pub fn allocate(&mut self, world: &mut World, extra: &[&dyn AttributeWrite]) -> Outcome {
        let udp = RequestedTransport::new(RequestedTransport::UDP);
        let bytes = self.ask(world, ALLOCATE, &[extra, &[&udp]].concat(), &[])?;
        let answer = Message::from_bytes(&bytes).unwrap();
        self.relayed = answer.attribute::<XorRelayedAddress>().unwrap().addr(answer.transaction_id());
        Ok(bytes)
    }

    pub fn refresh(&mut self, world: &mut World, seconds: u32) -> Result<u32, u16> {
        let answer = self.ask(world, REFRESH, &[&Lifetime::new(seconds)], &[])?;
        Ok(Message::from_bytes(&answer).unwrap().attribute::<Lifetime>().unwrap().seconds())
    }

    pub fn permit(&mut self, world: &mut World, peer: SocketAddr) -> Result<(), u16> {
        self.ask(world, CREATE_PERMISSION, &[], &[peer]).map(drop)
    }

    pub fn bind(&mut self, world: &mut World, channel: u16, peer: SocketAddr) -> Result<(), u16> {
        self.ask(world, CHANNEL_BIND, &[&ChannelNumber::new(channel)], &[peer]).map(drop)
    }

    /// Asks, and asks once more if it is challenged.
    pub fn ask(
        &mut self,
        world: &mut World,
        method: Method,
        attributes: &[&dyn AttributeWrite],
        peers: &[SocketAddr],
    ) -> Outcome {
        let mut attempt = || {
            let request = self.write(MessageClass::Request, method, attributes, peers);
            self.exchange(world, &request)
        };
        attempt().or_else(|code| if matches!(code, 401 | 438) { attempt() } else { Err(code) })
    }

    pub fn write(
        &mut self,
        class: MessageClass,
        method: Method,
        attributes: &[&dyn AttributeWrite],
        peers: &[SocketAddr],
    ) -> Vec<u8> {
        self.transactions += 1;
        let transaction = TransactionId::from(self.transactions);
        let kind = MessageType::from_class_method(class, method);
        let mut message = Message::builder(kind, transaction, MessageWriteVec::new());
        attributes.iter().for_each(|&attribute| message.push_attribute_unchecked(attribute));
        peers
            .iter()
            .for_each(|&peer| message.push_attribute_unchecked(&XorPeerAddress::new(peer, transaction)));
        if let Some(nonce) = self.nonce.as_ref().filter(|_| class == MessageClass::Request) {
            message.push_attribute_unchecked(&Username::new(&self.username).unwrap());
            message.push_attribute_unchecked(&Realm::new("meshline").unwrap());
            message.push_attribute_unchecked(&Nonce::new(nonce).unwrap());
            message.add_message_integrity(&self.credentials(), IntegrityAlgorithm::Sha1).unwrap();
        }
        message.finish()
    }

    pub fn exchange(&mut self, world: &mut World, request: &[u8]) -> Outcome {
        world.client_sends(self.client, self.server, request);
        let is_answer = |(_, bytes): &mut (Instant, Vec<u8>)| bytes.get(4..20) == Some(&request[4..20]);
        let answer = (0..2_000).find_map(|_| {
            world.run(Span::from_millis(1));
            world.inboxes.entry(self.client.address).or_default().extract_if(.., is_answer).next()
        });
        let (_, bytes) = answer.expect("an answer within 2 s");
        let answer = Message::from_bytes(&bytes).unwrap();
        match answer.attribute::<Nonce>() {
            Ok(nonce) => {
                self.is_challenge_signed = answer.validate_integrity(&self.credentials()).is_ok();
                self.nonce = Some(nonce.nonce().into());
            }
            Err(_) if self.nonce.is_some() => drop(answer.validate_integrity(&self.credentials()).unwrap()),
            Err(_) => {}
        }
        self.phrase = answer.attribute::<ErrorCode>().map(|it| it.reason().to_owned()).unwrap_or_default();
        answer.attribute::<ErrorCode>().map_or(Ok(bytes.clone()), |error| Err(error.code()))
    }

    pub fn send(&mut self, world: &mut World, peer: SocketAddr, payload: &[u8]) {
        let indication = self.write(MessageClass::Indication, SEND, &[&Data::new(payload)], &[peer]);
        world.client_sends(self.client, self.server, &indication);
    }

    pub fn send_on_channel(&self, world: &mut World, payload: &[u8]) {
        let head = [CHANNEL, payload.len() as u16].map(u16::to_be_bytes);
        world.client_sends(self.client, self.server, &[head.as_flattened(), payload].concat());
    }

    /// What has come since it last looked, after time for what is on its way.
    pub fn collect(&self, world: &mut World) -> Vec<Packet> {
        self.collect_after(world, Span::from_secs(1))
    }

    pub fn collect_after(&self, world: &mut World, wait: Span) -> Vec<Packet> {
        world.run(wait);
        let read = |(at, bytes): (Instant, Vec<u8>)| {
            if let Ok(data) = ChannelData::parse(&bytes) {
                return Packet { at, peer: None, payload: data.data().into() };
            }
            let message = Message::from_bytes(&bytes).unwrap();
            let peer = message.attribute::<XorPeerAddress>().unwrap().addr(message.transaction_id());
            Packet { at, peer: Some(peer), payload: message.attribute::<Data>().unwrap().data().into() }
        };
        world.inboxes.remove(&self.client.address).unwrap_or_default().into_iter().map(read).collect()
    }

    fn credentials(&self) -> MessageIntegrityCredentials {
        LongTermKeyCredentials::new(self.username.clone(), self.password.clone(), "meshline".into()).into()
    }
}
