//! A TLS connection that carries datagrams to an edge, and never blocks.
//!
//! TLS is here only to pass firewalls, so any certificate will do. The session inside proves who the edge is, by the
//! key in the credential, and is encrypted just as it is over UDP.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, SignatureScheme};
use socket2::SockRef;
use wire::Instant;
use wire::framing::{Deframer, SendQueue};

pub struct Connection {
    pub address: SocketAddr,
    socket: Socket,
    tls: ClientConnection,
    pub queue: SendQueue,
    deframer: Deframer,
}

impl Connection {
    /// Starts to connect, and to send `first`. It wakes the poll of this `registry`.
    pub fn open(address: SocketAddr, first: &[u8], registry: &Registry) -> io::Result<Self> {
        let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()));
        let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
        let config = builder.dangerous().with_custom_certificate_verifier(Arc::new(AnyCertificate));
        let tls = ClientConnection::new(config.with_no_client_auth().into(), address.ip().into());
        let (tls, socket) = (tls.map_err(io::Error::other)?, Socket::connect(address, registry)?);
        let mut queue = SendQueue::default();
        queue.push(Instant::NEVER, first);
        Ok(Self { address, socket, tls, queue, deframer: Deframer::default() })
    }

    /// Reads once, and gives `take` each datagram. Says whether there may be more.
    pub fn receive(&mut self, buffer: &mut [u8], mut take: impl FnMut(&mut [u8])) -> io::Result<bool> {
        match self.tls.reader().read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(length) => self.deframer.push(&buffer[..length]),
            Err(error) if is_not_ready(&error) => match self.tls.read_tls(&mut self.socket.0) {
                Ok(_) => _ = self.tls.process_new_packets().map_err(io::Error::other)?,
                Err(error) if is_not_ready(&error) => return Ok(false),
                Err(error) => return Err(error),
            },
            Err(error) => return Err(error),
        }
        while let Some(datagram) = self.deframer.pop().map_err(io::Error::other)? {
            take(datagram);
        }
        Ok(true)
    }

    /// Writes what the socket will take. Datagrams leave the queue one at a time, so that audio can overtake the rest.
    pub fn flush(&mut self, now: Instant) -> io::Result<()> {
        loop {
            while self.tls.wants_write() {
                if let Err(error) = self.tls.write_tls(&mut self.socket) {
                    return if is_not_ready(&error) { Ok(()) } else { Err(error) };
                }
            }
            if self.tls.is_handshaking() {
                return Ok(());
            }
            let Some(frame) = self.queue.pop(now) else { return Ok(()) };
            self.tls.writer().write_all(&frame)?;
        }
    }
}

/// Some systems say "not connected" while they are still connecting.
fn is_not_ready(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}

/// A TCP socket with a short send queue, so that media does not age in the kernel.
struct Socket(TcpStream);

impl Socket {
    fn connect(address: SocketAddr, registry: &Registry) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        registry.register(&mut stream, Token(0), Interest::READABLE | Interest::WRITABLE)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true).ok();
        #[cfg(any(target_os = "linux", target_os = "android"))]
        socket.set_tcp_notsent_lowat(wire::framing::UNSENT_BYTES).ok();
        // The send buffer counts bytes in flight too, so it must be larger: 2.6 Mbit/s at an RTT of 100 ms.
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        socket.set_send_buffer_size(32 << 10).ok();
        Ok(Self(stream))
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Without `MSG_EOR`, Linux would add up to 64 KiB to its last buffer before it applied the limit.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        return SockRef::from(&self.0).send_with_flags(bytes, nix::libc::MSG_EOR | nix::libc::MSG_NOSIGNAL);
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug)]
struct AnyCertificate;

type Verdict<T> = Result<T, rustls::Error>;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        default_provider().signature_verification_algorithms.supported_schemes()
    }
}
