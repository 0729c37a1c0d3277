//! coturn, and the least of a TURN client (RFC 8656) that can put a call through two of them.
//!
//! It is measured at its cheapest: channels, one relay thread, no log, and nothing encrypted.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use wire::{Instant, Outbox};

use crate::Media;
use crate::phones::{Phone, Phones};
use crate::process::Process;

const COOKIE: u32 = 0x2112_a442;
const BINDING: u16 = 0x0001;
const ALLOCATE: u16 = 0x0003;
const CHANNEL_BIND: u16 = 0x0009;
const SUCCESS: u16 = 0x0100;
const CHANNEL_NUMBER: u16 = 0x000c;
const XOR_PEER_ADDRESS: u16 = 0x0012;
const XOR_RELAYED_ADDRESS: u16 = 0x0016;
const REQUESTED_TRANSPORT: u16 = 0x0019;
const UDP: u8 = 17;
const CHANNEL: [u8; 2] = [0x40, 0];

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
    process.wait_until(|| ask(&socket, address, BINDING, &[]).is_ok())?;
    Ok(process)
}

/// Calls with one party at each of the `servers`.
pub fn crew(servers: [SocketAddr; 2]) -> Result<Phones<Client>> {
    let place = move |sockets: [&UdpSocket; 2]| {
        let relayed = [allocate(sockets[0], servers[0])?, allocate(sockets[1], servers[1])?];
        for party in 0..2 {
            let (channel, peer) = ([CHANNEL, [0; 2]].concat(), xor_address(relayed[1 - party]));
            ask(
                sockets[party],
                servers[party],
                CHANNEL_BIND,
                &[(CHANNEL_NUMBER, &channel), (XOR_PEER_ADDRESS, &peer)],
            )?;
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
        let parts = [&CHANNEL, &(packet.len() as u16).to_be_bytes(), packet];
        out.write(self.0, |bytes| parts.iter().for_each(|part| bytes.extend_from_slice(part)));
    }

    fn receive(&mut self, _: Instant, _: SocketAddr, datagram: &mut [u8], mut hear: impl FnMut(&[u8])) {
        if let Some((len, padded)) = datagram.strip_prefix(&CHANNEL).and_then(|rest| rest.split_first_chunk())
        {
            hear(padded.get(..u16::from_be_bytes(*len).into()).unwrap_or_default());
        }
    }

    fn advance(&mut self, _: Instant, _: &mut Outbox) -> Instant {
        Instant::NEVER
    }
}

fn allocate(socket: &UdpSocket, server: SocketAddr) -> Result<SocketAddrV4> {
    let attributes = ask(socket, server, ALLOCATE, &[(REQUESTED_TRANSPORT, &[UDP, 0, 0, 0])])?;
    let mut rest = &attributes[..];
    while let Some((&[a, b, c, d], after)) = rest.split_first_chunk() {
        if let (XOR_RELAYED_ADDRESS, &[_, _, p, q, w, x, y, z, ..]) = (u16::from_be_bytes([a, b]), after) {
            return Ok(masked(SocketAddrV4::new([w, x, y, z].into(), u16::from_be_bytes([p, q]))));
        }
        rest = after.get(usize::from(u16::from_be_bytes([c, d])).next_multiple_of(4)..).unwrap_or_default();
    }
    bail!("coturn gave no relayed address")
}

/// Puts STUN's mask on an address, or takes it off.
fn masked(address: SocketAddrV4) -> SocketAddrV4 {
    SocketAddrV4::new(
        Ipv4Addr::from_bits(address.ip().to_bits() ^ COOKIE),
        address.port() ^ (COOKIE >> 16) as u16,
    )
}

fn xor_address(address: SocketAddrV4) -> Vec<u8> {
    let address = masked(address);
    [&[0, 1], &address.port().to_be_bytes(), &address.ip().octets()[..]].concat()
}

/// Makes a request whose attributes need no padding, and gives those of the answer.
fn ask(socket: &UdpSocket, server: SocketAddr, method: u16, attributes: &[(u16, &[u8])]) -> Result<Vec<u8>> {
    let head = |kind: u16, len: usize| [kind.to_be_bytes(), (len as u16).to_be_bytes()].concat();
    let attributes = attributes.iter().flat_map(|&(kind, value)| [head(kind, value.len()), value.to_vec()]);
    let body: Vec<u8> = attributes.flatten().collect();
    let id = [&COOKIE.to_be_bytes(), &daemon::secrets::random().0[..12]].concat();
    let (request, mut answer) = ([&head(method, body.len())[..], &id, &body].concat(), [0; 512]);
    socket.set_read_timeout(Some(TRIES.1))?;
    for _ in 0..TRIES.0 {
        socket.send_to(&request, server)?;
        while let Ok(len) = socket.recv(&mut answer) {
            if let Some(attributes) = answer[..len].get(4..).and_then(|rest| rest.strip_prefix(&id[..]))
                && answer.starts_with(&(method | SUCCESS).to_be_bytes())
            {
                return Ok(attributes.to_vec());
            }
        }
    }
    bail!("coturn at {server} did not grant request {method}")
}
