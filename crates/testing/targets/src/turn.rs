//! The fuzz target for the TURN server, attacked by clients with and without a credential, and by a stolen relay's posts.

use std::net::{IpAddr, SocketAddr};

use stun_types::attribute::{Nonce, RawAttribute, Realm, Username};
use stun_types::message::{
    IntegrityAlgorithm, LongTermKeyCredentials, Message, MessageClass, MessageType, MessageWrite,
    MessageWriteExt, MessageWriteVec, Method,
};
use turn::{Client, Commons, Rules, Server, Settings, Sockets};
use wire::access::{Down, State, Ticket, Up};
use wire::embedded::{Batch, Envelope, Item, NO_LEG, Packet, Postmark, ToEdge};
use wire::{Kind, RelayId};

use crate::script::{Step, steps};
use attack::{FLEET_SECRET, START, UNIX_START, address, directory, relay};

const SHARED_SECRET: &str = "known to the app";

/// Binding, Allocate, Refresh, Send, CreatePermission and ChannelBind, and two that are not served.
const METHODS: [u16; 8] = [1, 3, 4, 6, 8, 9, 7, 0xfff];

/// XOR-PEER-ADDRESS hides an IPv4 address and its port under this.
const COOKIE: [u8; 6] = [0x21, 0x12, 0x21, 0x12, 0xa4, 0x42];

const PORTS: (u16, u16) = (50_000, 50_003);

#[derive(Default)]
struct Wires {
    nonce: Option<String>,
}

impl Sockets for Wires {
    fn open(&mut self, _: u16) -> bool {
        true
    }

    fn close(&mut self, _: u16) {}

    fn send_to_client(&mut self, _: Client, message: &[u8]) {
        let nonce = Message::from_bytes(message).ok().and_then(|answer| answer.attribute::<Nonce>().ok());
        self.nonce = nonce.map(|nonce| nonce.nonce().to_owned());
    }

    fn relay_to_client(&mut self, client: Client, parts: &[&[u8]], _: wire::Instant) {
        self.send_to_client(client, &parts.concat());
    }

    fn send_to_peer(&mut self, _: u16, peer: SocketAddr, _: &[u8]) {
        let is_private =
            |ip| matches!(ip, IpAddr::V4(ip) if ip.is_private() || ip.is_loopback() || ip.is_link_local());
        assert!(!is_private(peer.ip()), "it was made to send to {peer}");
    }

    fn pass_to_workers(&mut self, _: u16, _: SocketAddr, _: &[u8]) {}
}

/// Any bytes from a client or a peer, any attributes under a good signature, and any change to a post.
pub fn turn(input: &[u8]) {
    let (own, far) = (relay(0, 0), relay(1, 0));
    let settings = Settings {
        relay: own,
        directory: directory(&[1, 1], 100.0).into(),
        fleet_secrets: vec![FLEET_SECRET],
        shared_secrets: vec![SHARED_SECRET.into()],
        rules: Rules { ports: PORTS, ..Rules::default() },
    };
    let (mut now, mut wires) = (START, Wires::default());
    let commons = Commons::new(&settings.rules, 1).into();
    let mut server = Server::new(now, UNIX_START, settings, commons, [1; 32]);
    let peers =
        [address(own).ip(), address(far).ip(), [8, 8, 8, 8].into()].map(|ip| SocketAddr::new(ip, PORTS.0));
    let mut posts = Vec::new();

    for step in steps(input, &peers.map(peer_attribute)) {
        let number = step.verb >> 6;
        let client =
            Client { address: ([192, 0, 2, number], 5_000).into(), connection: (number == 3).then_some(1) };
        match step.verb % 8 {
            0 => now += step.wait() * u64::from(number).pow(6).max(1),
            1 => server.handle_client(now, now, client, &step.bytes, &mut wires),
            2 if step.detail >= 128 => {
                let post = step.pick(&posts).map_or(step.bytes.clone(), |it: &Vec<u8>| step.patch(it));
                let mut batch = Batch::default();
                batch.send(
                    Packet { leg: NO_LEG, kind: Kind::Signal, sent_at: now, error: Default::default() },
                    &[],
                    &post,
                );
                server.handle_edge(now, &mut batch, &mut wires);
            }
            2 => {
                let (port, peer) = (PORTS.0 + u16::from(number), peers[usize::from(step.detail % 3)]);
                server.handle_peer(now, port, peer, &step.bytes, &mut wires);
            }
            3 => server.handle_closed(now, client, &mut wires),
            _ => {
                for _ in 0..2 {
                    let message = write(&step, wires.nonce.take());
                    server.handle_client(now, now, client, &message, &mut wires);
                }
            }
        }
        server.advance(now, &mut wires);
        let mut answers = play_edge(own, &mut server.outboxes()[0], &mut posts);
        server.handle_edge(now, &mut answers, &mut wires);
    }
}

/// Admits every call in an `outbox`, and brings back what it has for the `own` relay. Its `posts` are noted.
fn play_edge(own: RelayId, outbox: &mut Batch<ToEdge>, posts: &mut Vec<Vec<u8>>) -> Batch<Down> {
    let mut answers = Batch::default();
    outbox.drain(|item| match item {
        Item::Packet(packet, body) if packet.kind == Kind::Signal => {
            assert!(body.len() <= wire::MAX_SEALED, "a post is too long");
            posts.push(body.into());
            if Postmark::split(body).is_some_and(|(postmark, _)| postmark.relay == own) {
                answers.send(packet, &[], body);
            }
        }
        Item::Packet(packet, body) => answers.send(Packet { leg: packet.leg.other(), ..packet }, &[], body),
        Item::Message(envelope) => {
            let Envelope { worker, leg, message: ToEdge::Signal(Up::Attach { epoch, .. }) } = *envelope
            else {
                return;
            };
            let state = State::Admitted {
                ticket: Ticket(Vec::new()),
                path: Vec::new(),
                backup: None,
                video: Default::default(),
                is_late: false,
                is_fallback_site_narrow: false,
                round_trip: wire::Span::ZERO,
            };
            answers.tell(Envelope { worker, leg, message: Down::Status { epoch, revision: 0, state } });
        }
    });
    answers
}

/// A message whose attributes are the step's bytes, read as `type(1) length(1) value`. It is signed if
/// the server has just given a nonce.
fn write(step: &Step, nonce: Option<String>) -> Vec<u8> {
    let class = if step.detail & 8 == 0 { MessageClass::Request } else { MessageClass::Indication };
    let kind = MessageType::from_class_method(class, Method::new(METHODS[usize::from(step.detail % 8)]));
    let mut message = Message::builder(kind, u128::from(step.detail >> 4).into(), MessageWriteVec::new());
    let mut rest = &step.bytes[..];
    while let Some(&[kind, length]) = rest.split_off(..2) {
        let value = rest.split_off(..(usize::from(length & 127) << ((length >> 7) * 3)).min(rest.len()));
        message
            .push_attribute_unchecked(&RawAttribute::new(u16::from(kind).into(), value.unwrap_or_default()));
    }
    if let Some(nonce) = nonce {
        let username = format!("{}:ada", UNIX_START + 600);
        message.push_attribute_unchecked(&Username::new(&username).expect("it is short"));
        message.push_attribute_unchecked(&Realm::new("meshline").expect("it is short"));
        message.push_attribute_unchecked(&Nonce::new(&nonce).expect("it is the server's own"));
        let password = turn::password(SHARED_SECRET, &username);
        let credentials = LongTermKeyCredentials::new(username, password, "meshline".into());
        // It fails if the step has put a signature there already, which is as good a message as any.
        let _ = message.add_message_integrity(&credentials.into(), IntegrityAlgorithm::Sha1);
    }
    message.finish()
}

fn peer_attribute(peer: SocketAddr) -> Vec<u8> {
    let IpAddr::V4(ip) = peer.ip() else { panic!("this world has no IPv6") };
    let plain = peer.port().to_be_bytes().into_iter().chain(ip.octets());
    [0x12, 8, 0, 1].into_iter().chain(plain.zip(COOKIE).map(|(byte, mask)| byte ^ mask)).collect()
}
