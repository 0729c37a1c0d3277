//! One allocation, as libwebrtc keeps it: its requests, its permissions and its channels (RFC 8656).

use std::net::SocketAddr;
use std::sync::Arc;

use stun_types::attribute::{ErrorCode, Nonce, Realm, Username};
use stun_types::message::{
    IntegrityAlgorithm, IntegrityKey, LongTermKeyCredentials, Message, MessageClass, MessageType,
    MessageWrite, MessageWriteExt, MessageWriteVec, TransactionId,
};
use turn_types::attribute::{ChannelNumber, Lifetime, RequestedTransport, XorPeerAddress, XorRelayedAddress};
use turn_types::message::{ALLOCATE, CHANNEL_BIND, CREATE_PERMISSION, REFRESH};
use wire::{Instant, Outbox, Span, mix};

use super::IceServers;
use super::framing::{self, Named};
use super::via::Via;
use crate::tcp::{Connection, Segment};

/// A request is sent so often, with a wait that doubles from the first of these to the second.
const SENDS: u8 = 9;
const RETRANSMISSION: [Span; 2] = [Span::from_millis(250), Span::from_secs(8)];

/// Whatever has a lifetime is refreshed this long before it ends, or halfway if that is later.
const MARGIN: Span = Span::from_secs(60);
const PERMISSION_LIFETIME: Span = Span::from_secs(300);

const FIRST_CHANNEL: u16 = 0x4000;

/// What a request asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ask {
    Allocate,
    Refresh,
    Release,
    Permit(SocketAddr),
    Bind(SocketAddr),
}

struct Request {
    ask: Ask,
    id: TransactionId,
    /// When it is next sent, and how often it has been.
    due: Instant,
    sends: u8,
}

struct Peer {
    address: SocketAddr,
    channel: Channel,
    is_refused: bool,
}

#[derive(PartialEq, Eq)]
enum Channel {
    None,
    Asked,
    Bound,
}

/// What the server's last challenge gave.
struct Challenge {
    realm: Realm,
    nonce: Nonce,
    key: IntegrityKey,
}

pub struct Allocation {
    pub via: Via,
    /// Its relayed address, once it has one.
    pub relayed: Option<SocketAddr>,
    account: Arc<IceServers>,
    tcp: Option<Connection>,
    challenge: Option<Challenge>,
    requests: Vec<Request>,
    /// Each has the channel of its index.
    peers: Vec<Peer>,
    has_failed: bool,
    last_id: u64,
}

impl Allocation {
    pub fn new(now: Instant, via: Via, is_tcp: bool, account: Arc<IceServers>, seed: u64) -> Self {
        let mut allocation = Self {
            via,
            relayed: None,
            account,
            tcp: is_tcp.then(|| Connection::dial(now)),
            challenge: None,
            requests: Vec::new(),
            peers: Vec::new(),
            has_failed: false,
            last_id: seed,
        };
        allocation.ask(Ask::Allocate, now);
        allocation
    }

    /// Whether it was refused, or has been lost.
    pub fn has_failed(&self) -> bool {
        self.has_failed || self.tcp.as_ref().is_some_and(Connection::is_closed)
    }

    /// Whether the server has refused a permission or a channel for `peer`.
    pub fn refuses(&self, peer: SocketAddr) -> bool {
        self.peers.iter().any(|it| it.address == peer && it.is_refused)
    }

    pub fn permit(&mut self, now: Instant, peer: SocketAddr) {
        self.peers.push(Peer { address: peer, channel: Channel::None, is_refused: false });
        self.ask(Ask::Permit(peer), now);
    }

    /// Stops refreshing what it has for `peer`.
    pub fn forget(&mut self, peer: SocketAddr) {
        self.requests.retain(|it| ![Ask::Permit(peer), Ask::Bind(peer)].contains(&it.ask));
    }

    /// Sends a `packet` without waiting for anything. The first that is not STUN asks for a channel.
    pub fn send(&mut self, now: Instant, peer: SocketAddr, packet: &[u8], out: &mut Outbox) {
        let index = self.index_of(peer);
        let message = match index.map(|index| (index, &self.peers[index].channel)) {
            Some((index, Channel::Bound)) => {
                framing::on_channel(FIRST_CHANNEL + index as u16, packet, self.tcp.is_some())
            }
            Some((index, Channel::None)) if !matches!(packet, [0..=3, ..]) => {
                self.peers[index].channel = Channel::Asked;
                self.ask(Ask::Bind(peer), now);
                self.advance(now, out);
                framing::in_indication(self.next_id(), peer, packet)
            }
            _ => framing::in_indication(self.next_id(), peer, packet),
        };
        self.write(now, message, out);
    }

    /// Takes a datagram from the server, and adds the peers' packets that it brings to `packets`.
    pub fn handle(&mut self, now: Instant, datagram: &[u8], packets: &mut Outbox) {
        let Some(tcp) = &mut self.tcp else { return self.read(now, datagram, packets) };
        Segment::read(datagram).into_iter().for_each(|segment| tcp.handle(now, segment));
        while let Some(message) = self.tcp.as_mut().and_then(Connection::read) {
            self.read(now, &message, packets);
        }
    }

    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        while let Some(index) = self.requests.iter().position(|it| now >= it.due) {
            let request = &mut self.requests[index];
            let (ask, id) = (request.ask, request.id);
            if request.sends == SENDS {
                self.requests.remove(index);
                self.fail(ask);
                continue;
            }
            request.due = now + RETRANSMISSION[1].min(RETRANSMISSION[0] * (1 << request.sends));
            request.sends += 1;
            self.write(now, self.request(ask, id), out);
        }
        self.flush(now, out);
    }

    pub fn deadline(&self) -> Instant {
        let requests = self.requests.iter().map(|it| it.due);
        requests.chain(self.tcp.as_ref().map(Connection::deadline)).min().unwrap_or(Instant::NEVER)
    }

    /// Gives it back, and waits for no answer.
    pub fn release(&mut self, now: Instant, out: &mut Outbox) {
        if self.relayed.is_some() && !self.has_failed() {
            let id = self.next_id();
            self.write(now, self.request(Ask::Release, id), out);
        }
        if let Some(tcp) = self.tcp.as_mut().filter(|it| !it.is_closed()) {
            out.push(self.via.into(), &tcp.close());
        }
    }

    fn read(&mut self, now: Instant, message: &[u8], packets: &mut Outbox) {
        match framing::unwrap(message) {
            Some((Named::Address(peer), packet)) => packets.push(peer, packet),
            Some((Named::Channel(channel), packet)) => {
                let peer = self.peers.get(usize::from(channel.wrapping_sub(FIRST_CHANNEL)));
                peer.into_iter().for_each(|peer| packets.push(peer.address, packet));
            }
            None => Message::from_bytes(message).into_iter().for_each(|it| self.on_response(now, &it)),
        }
    }

    fn on_response(&mut self, now: Instant, response: &Message) {
        let is_signed = |it: &Challenge| response.validate_integrity_with_key(&it.key).is_ok();
        let is_success = response.has_class(MessageClass::Success);
        let index = self.requests.iter().position(|it| it.id == response.transaction_id());
        let index = index.filter(|_| !is_success || self.challenge.as_ref().is_some_and(is_signed));
        let Some(Request { ask, .. }) = index.map(|index| self.requests.remove(index)) else { return };
        if is_success {
            return self.on_success(now, ask, response);
        }
        let is_challenge = match response.attribute::<ErrorCode>().map(|it| it.code()) {
            Ok(ErrorCode::UNAUTHORIZED) => self.challenge.is_none(),
            Ok(ErrorCode::STALE_NONCE) => ask != Ask::Allocate,
            _ => false,
        };
        match (response.attribute::<Realm>(), response.attribute::<Nonce>()) {
            (Ok(realm), Ok(nonce)) if is_challenge => {
                let IceServers { username, password, .. } = &*self.account;
                let key =
                    LongTermKeyCredentials::new(username.clone(), password.clone(), realm.realm().into());
                self.challenge =
                    Some(Challenge { realm, nonce, key: key.make_key(IntegrityAlgorithm::Sha1) });
                self.ask(ask, now);
            }
            _ => self.fail(ask),
        }
    }

    fn on_success(&mut self, now: Instant, ask: Ask, response: &Message) {
        let renewal = |lifetime: Span| now + (lifetime - MARGIN).max(lifetime / 2);
        if let Ask::Permit(peer) | Ask::Bind(peer) = ask {
            // A channel refreshes its permission too.
            if let Some(index) = self.index_of(peer).filter(|_| ask == Ask::Bind(peer)) {
                self.peers[index].channel = Channel::Bound;
                self.forget(peer);
            }
            return self.ask(ask, renewal(PERMISSION_LIFETIME));
        }
        let relayed = response.attribute::<XorRelayedAddress>().map(|it| it.addr(response.transaction_id()));
        self.relayed = self.relayed.or(relayed.ok());
        match response.attribute::<Lifetime>().map(|it| it.seconds()) {
            Ok(seconds @ 1..) if self.relayed.is_some() => {
                self.ask(Ask::Refresh, renewal(Span::from_secs(seconds.into())))
            }
            _ => self.has_failed = true,
        }
    }

    fn fail(&mut self, ask: Ask) {
        match ask {
            Ask::Permit(peer) | Ask::Bind(peer) => {
                self.peers.iter_mut().for_each(|it| it.is_refused |= it.address == peer)
            }
            _ => self.has_failed = true,
        }
    }

    fn ask(&mut self, ask: Ask, due: Instant) {
        let id = self.next_id();
        self.requests.push(Request { ask, id, due, sends: 0 });
    }

    fn request(&self, ask: Ask, id: TransactionId) -> Vec<u8> {
        let method = match ask {
            Ask::Allocate => ALLOCATE,
            Ask::Refresh | Ask::Release => REFRESH,
            Ask::Permit(_) => CREATE_PERMISSION,
            Ask::Bind(_) => CHANNEL_BIND,
        };
        let kind = MessageType::from_class_method(MessageClass::Request, method);
        let mut request = Message::builder(kind, id, MessageWriteVec::new());
        match ask {
            Ask::Allocate => {
                request.push_attribute_unchecked(&RequestedTransport::new(RequestedTransport::UDP))
            }
            Ask::Refresh => {}
            Ask::Release => request.push_attribute_unchecked(&Lifetime::new(0)),
            Ask::Permit(peer) => request.push_attribute_unchecked(&XorPeerAddress::new(peer, id)),
            Ask::Bind(peer) => {
                let index = self.index_of(peer).expect("only a known peer is given a channel");
                request.push_attribute_unchecked(&ChannelNumber::new(FIRST_CHANNEL + index as u16));
                request.push_attribute_unchecked(&XorPeerAddress::new(peer, id));
            }
        }
        if let Some(Challenge { realm, nonce, key }) = &self.challenge {
            request
                .push_attribute_unchecked(&Username::new(&self.account.username).expect("a name is short"));
            request.push_attribute_unchecked(realm);
            request.push_attribute_unchecked(nonce);
            request.add_message_integrity_with_key(key, IntegrityAlgorithm::Sha1).expect("it is signed once");
        }
        request.finish()
    }

    fn write(&mut self, now: Instant, message: Vec<u8>, out: &mut Outbox) {
        match &mut self.tcp {
            Some(tcp) => tcp.write(now, message, Instant::NEVER),
            None => out.push(self.via.into(), &message),
        }
        self.flush(now, out);
    }

    fn flush(&mut self, now: Instant, out: &mut Outbox) {
        self.tcp.iter_mut().for_each(|tcp| tcp.advance(now, |segment| out.push(self.via.into(), segment)));
    }

    fn index_of(&self, peer: SocketAddr) -> Option<usize> {
        self.peers.iter().position(|it| it.address == peer)
    }

    fn next_id(&mut self) -> TransactionId {
        self.last_id = mix(self.last_id, 0);
        u128::from(self.last_id).into()
    }
}
