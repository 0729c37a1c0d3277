//! coturn, and a minimal TURN client (RFC 8656) that can put a call through two servers.
//!
//! It is measured at its cheapest: channels, one relay thread, no log, and nothing encrypted.

use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stun_types::attribute::AttributeWrite;
use stun_types::message::{
    BINDING, Message, MessageClass, MessageWrite, MessageWriteExt, MessageWriteVec, Method,
};
use turn_types::attribute::{ChannelNumber, RequestedTransport, XorPeerAddress, XorRelayedAddress};
use turn_types::channel::ChannelData;
use turn_types::message::{ALLOCATE, CHANNEL_BIND};
use wire::{Instant, Outbox};

use crate::Media;
use crate::phones::{Phone, Phones};
use crate::process::Process;

/// The first that a client may bind.
const CHANNEL: u16 = 0x4000;

/// A request is sent this often, so far apart: a server near its limit drops some.
const TRIES: (usize, Duration) = (10, Duration::from_millis(300));

const OPTIONS: &str = "-n --no-auth --no-cli --no-tcp --no-tls --no-dtls --allow-loopback-peers --relay-threads=1 \
                       --min-port=16384 --max-port=32767 --no-stdout-log --simple-log --log-file=/dev/null \
                       --pidfile= --userdb=:memory:";

pub fn start(address: SocketAddr) -> Result<Process> {
    let (ip, port) = (address.ip().to_string(), address.port().to_string());
    let mut command = Command::new("turnserver");
    command.args(OPTIONS.split_whitespace()).args(["-L", &ip, "-E", &ip, "-p", &port]);
    let mut process = Process::start(&mut command).context("install the package coturn")?;
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    process.wait_until(|| ask(&socket, address, BINDING, &[], None).is_ok())?;
    Ok(process)
}

/// Calls with one party at each of the `servers`.
pub fn crew(servers: [SocketAddr; 2]) -> Result<Phones<Client>> {
    let place = move |sockets: [&UdpSocket; 2]| {
        let relayed = [allocate(sockets[0], servers[0])?, allocate(sockets[1], servers[1])?];
        for party in 0..2 {
            let (channel, peer) = (ChannelNumber::new(CHANNEL), Some(relayed[1 - party]));
            ask(sockets[party], servers[party], CHANNEL_BIND, &[&channel], peer)?;
        }
        Ok(servers.map(Client))
    };
    Phones::new(Box::new(place), 1)
}

/// A client of the server at this address.
pub struct Client(SocketAddr);

impl Phone for Client {
    fn is_up(&self) -> bool {
        true
    }

    fn say(&mut self, _: Instant, _: Media, packet: &[u8], out: &mut Outbox) {
        let head = [CHANNEL, packet.len() as u16].map(u16::to_be_bytes);
        out.write(self.0, |bytes| {
            [head.as_flattened(), packet].iter().for_each(|part| bytes.extend_from_slice(part))
        });
    }

    fn receive(&mut self, _: Instant, _: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        if let Ok(packet) = ChannelData::parse(datagram) {
            hear(packet.data());
        }
    }

    fn advance(&mut self, _: Instant, _: &mut Outbox) -> Instant {
        Instant::NEVER
    }
}

fn allocate(socket: &UdpSocket, server: SocketAddr) -> Result<SocketAddr> {
    let answer = ask(socket, server, ALLOCATE, &[&RequestedTransport::new(RequestedTransport::UDP)], None)?;
    let answer = Message::from_bytes(&answer)?;
    let relayed = answer.attribute::<XorRelayedAddress>().context("coturn gave no relayed address")?;
    Ok(relayed.addr(answer.transaction_id()))
}

/// Makes a request, which may name a `peer`, and gives the answer that grants it.
fn ask(
    socket: &UdpSocket,
    server: SocketAddr,
    method: Method,
    attributes: &[&dyn AttributeWrite],
    peer: Option<SocketAddr>,
) -> Result<Vec<u8>> {
    let mut request = Message::builder_request(method, MessageWriteVec::new());
    let transaction = request.transaction_id();
    attributes.iter().for_each(|&attribute| request.push_attribute_unchecked(attribute));
    if let Some(peer) = peer {
        request.push_attribute_unchecked(&XorPeerAddress::new(peer, transaction));
    }
    let grants =
        |answer: Message| answer.transaction_id() == transaction && answer.has_class(MessageClass::Success);
    let (request, mut answer) = (request.finish(), [0; 512]);
    socket.set_read_timeout(Some(TRIES.1))?;
    for _ in 0..TRIES.0 {
        socket.send_to(&request, server)?;
        while let Ok(len) = socket.recv(&mut answer) {
            if Message::from_bytes(&answer[..len]).is_ok_and(grants) {
                return Ok(answer[..len].to_vec());
            }
        }
    }
    bail!("coturn at {server} did not grant {method}")
}
