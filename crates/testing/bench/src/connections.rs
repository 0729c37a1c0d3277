//! Parties' TCP and TLS connections, for a last mile that blocks UDP.

use std::collections::hash_map::{Entry, HashMap};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use socket2::{Domain, Socket, Type};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::fleet::{TCP_PORT, TURN_PORT};

const SERVER_NAME: &str = "relay.invalid";

/// The connections that are read in one round.
const READ_AT_ONCE: usize = 256;

/// The relays' certificate, which only these parties trust.
pub static CERTIFICATE: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> =
    LazyLock::new(|| rcgen::generate_simple_self_signed([SERVER_NAME.into()]).expect("the name is valid"));

/// One for each party and server. It is opened by the first datagram.
pub struct Connections {
    tls: Option<Arc<ClientConfig>>,
    all: Vec<Connection>,
    places: HashMap<(usize, SocketAddr), usize>,
    epoll: Epoll,
    buffer: Vec<u8>,
}

struct Connection {
    party: usize,
    /// Where the party would send datagrams. The connection is to that host's shared TCP port.
    server: SocketAddr,
    socket: Socket,
    tls: Option<ClientConnection>,
    /// What has come of the next message, and what the kernel has not yet taken.
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Connections {
    pub fn new(is_tls: bool) -> Result<Self> {
        net::open_more_files().context("raising the limit on open files")?;
        let mut roots = RootCertStore::empty();
        roots.add(CERTIFICATE.cert.der().clone())?;
        let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        let (tls, epoll) = (
            is_tls.then(|| builder.with_no_client_auth().into()),
            Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
        );
        Ok(Self { tls, all: Vec::new(), places: HashMap::new(), epoll, buffer: vec![0; 1 << 16] })
    }

    /// Sends a `datagram` of the `party` at this `ip`. If its connection fails, that shows as loss.
    pub fn send(
        &mut self,
        (party, ip): (usize, Ipv4Addr),
        server: SocketAddr,
        datagram: &[u8],
    ) -> io::Result<()> {
        let place = match self.places.entry((party, server)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let connection = Connection::open(party, ip, server, self.tls.clone())?;
                let interest = EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLET;
                self.epoll.add(&connection.socket, EpollEvent::new(interest, self.all.len() as u64))?;
                self.all.push(connection);
                *new.insert(self.all.len() - 1)
            }
        };
        self.all[place].send(datagram)
    }

    /// The messages that have come, each with its party and its server.
    pub fn receive(&mut self) -> Vec<(usize, SocketAddr, Vec<u8>)> {
        let (mut events, mut messages) = ([EpollEvent::empty(); READ_AT_ONCE], Vec::new());
        let ready = self.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        for event in &events[..ready] {
            let connection = &mut self.all[event.data() as usize];
            connection.read(&mut self.buffer).and_then(|()| connection.flush()).ok();
            while let Some(message) = connection.pop() {
                messages.push((connection.party, connection.server, message));
            }
        }
        messages
    }
}

impl Connection {
    fn open(
        party: usize,
        ip: Ipv4Addr,
        server: SocketAddr,
        tls: Option<Arc<ClientConfig>>,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        socket.bind(&SocketAddr::from((ip, 0)).into())?;
        if let Err(error) = socket.connect(&SocketAddr::new(server.ip(), TCP_PORT).into())
            && error.raw_os_error() != Some(libc::EINPROGRESS)
        {
            return Err(error);
        }
        let name = SERVER_NAME.try_into().expect("it is valid");
        let tls =
            tls.map(|config| ClientConnection::new(config, name)).transpose().map_err(io::Error::other)?;
        Ok(Self { party, server, socket, tls, input: Vec::new(), output: Vec::new() })
    }

    /// TURN pads its messages to four bytes (RFC 8656, section 12.5). ICE's follow their length (RFC 4571).
    fn is_turn(&self) -> bool {
        self.server.port() == TURN_PORT
    }

    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        let frame = match self.is_turn() {
            true => [datagram, &[0; 3][..datagram.len().wrapping_neg() % 4]].concat(),
            false => [&(datagram.len() as u16).to_be_bytes(), datagram].concat(),
        };
        match &mut self.tls {
            Some(tls) => tls.writer().write_all(&frame)?,
            None => self.output.extend(frame),
        }
        self.flush()
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|it| it.wants_write()) {
            tls.write_tls(&mut self.output)?;
        }
        if !self.output.is_empty() {
            let written = self.socket.send_with_flags(&self.output, libc::MSG_NOSIGNAL)?;
            self.output.drain(..written);
        }
        Ok(())
    }

    fn read(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        loop {
            let length = match self.socket.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                outcome => outcome?,
            };
            let mut bytes = &buffer[..length];
            while let Some(tls) = self.tls.as_mut().filter(|_| !bytes.is_empty()) {
                tls.read_tls(&mut bytes)?;
                tls.process_new_packets().map_err(io::Error::other)?;
                // It ends with an error that says that there is no more for now.
                tls.reader().read_to_end(&mut self.input).ok();
            }
            self.input.extend(bytes);
            if length < buffer.len() {
                return Ok(());
            }
        }
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let (start, end) = match self.is_turn() {
            true => (0, turn::framed_length(*self.input.first_chunk()?)?),
            false => (2, 2 + usize::from(u16::from_be_bytes(*self.input.first_chunk()?))),
        };
        let message = self.input.get(start..end)?.to_vec();
        self.input.drain(..end);
        Some(message)
    }
}
