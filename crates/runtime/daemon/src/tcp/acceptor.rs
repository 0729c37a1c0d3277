//! Accepts TCP and TLS connections on a thread of its own, and hands each to the service whose protocol it speaks.
//!
//! A TLS handshake costs the server a signature, but an attacker only a replayed ClientHello. So a flood may delay new
//! connections here, but takes no time from the threads that serve the established ones.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::future::select_all;
use ipnet::IpNet;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

use super::arrival::{Arrival, Dating, Heartbeat};
use super::rate_limit::RateLimit;
use super::rewound::Rewound;
use super::socket::{Expiry, Socket};
use super::{BoundedTasks, accept, proxy_protocol};
use crate::Problem;
use crate::clock::Clock;

/// Most connections that have not yet sent anything, or are still in their TLS handshake.
const MOST_HANDSHAKES: usize = 4_096;

/// Most connections that wait for their service. Its threads sleep between turns, and must find many when they wake.
const MOST_READY: usize = 4_096;

/// Handshake timeout. A handshake takes two RTTs, and this leaves time for a few TCP retransmissions.
const LONGEST_HANDSHAKE: Duration = Duration::from_secs(10);

/// Limit on unsent bytes in the kernel, for services that have no priority queue for audio: about one key frame.
const UNSENT_BYTES: u32 = 32 * 1_024;

/// The first byte of a TLS handshake. No other protocol here starts with it, so one port serves both TLS and plain TCP.
const TLS_HELLO: u8 = 22;

/// The certificate for new connections, if there is one. A reload replaces it.
pub(crate) type Tls = Option<Arc<ServerConfig>>;

/// A client's first bytes, after its TLS handshake if it made one.
type Head = [u8; 8];

/// The application protocol of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protocol {
    /// STUN and TURN (RFC 8656).
    Turn,
    /// HTTP/1.1.
    Http,
    /// Length-prefixed datagrams (RFC 4571), from the caller library or from ICE.
    Framed,
}

impl Protocol {
    /// Identifies the protocol from the first bytes. An RFC 4571 length prefix starts with a byte below 6, and shifts
    /// any STUN magic cookie by two bytes, so it matches neither of the others.
    fn of(head: Head) -> Self {
        match head {
            _ if ice::is_stun(&head) => Self::Turn,
            [b'A'..=b'Z', ..] => Self::Http,
            _ => Self::Framed,
        }
    }
}

/// A connection, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// A connection whose client has sent its first bytes, after any TLS handshake.
pub(crate) struct Accepted {
    pub from: SocketAddr,
    pub stream: Box<dyn Stream>,
    /// The date of what the stream last gave. HTTP is not dated.
    pub arrival: Arrival,
    pub expiry: Expiry,
}

/// The listener's end of a service: where [`listen`] sends the connections of one protocol.
#[derive(Clone)]
pub(crate) struct Service {
    protocol: Protocol,
    hand_over: mpsc::Sender<Ready>,
}

/// The service's end: where one of its threads receives those connections.
pub(crate) struct Acceptor {
    /// This lock is fair, so the threads take connections in turn.
    ready: Arc<Mutex<mpsc::Receiver<Ready>>>,
    heartbeat: Heartbeat,
}

impl Acceptor {
    pub fn new(protocol: Protocol) -> (Self, Service) {
        // Any more stay in their handshake tasks, where they count against that limit.
        let (hand_over, ready) = mpsc::channel(MOST_READY);
        (
            Self { ready: Arc::new(ready.into()), heartbeat: Heartbeat::default() },
            Service { protocol, hand_over },
        )
    }

    /// One more of the same service, for another thread.
    pub fn another(&self) -> Self {
        Self { ready: self.ready.clone(), heartbeat: Heartbeat::default() }
    }

    /// The next connection, registered with the runtime that awaits it. `None` once no listener is left.
    pub async fn next(&mut self) -> Option<Accepted> {
        loop {
            let ready = self.ready.lock().await.recv().await?;
            if let Ok(accepted) = ready.move_here(&mut self.heartbeat) {
                return Some(accepted);
            }
        }
    }
}

/// Accepts from `listeners`, which come from [`super::bind`], on a new thread with this `name`. A connection that
/// is for none of the `services` is closed. Those of the `proxies` count as from the clients that they name.
pub(crate) fn listen(
    name: &str,
    listeners: Vec<TcpListener>,
    proxies: &[IpNet],
    tls: watch::Receiver<Tls>,
    services: Vec<Service>,
) -> Result<(), Problem> {
    crate::watchdog::spawn(name, || {
        let listeners = listeners.into_iter().map(TryInto::try_into).collect::<io::Result<_>>()?;
        Ok(accept_all(listeners, proxies.to_vec(), tls, services.into()))
    })
}

async fn accept_all(
    listeners: Vec<tokio::net::TcpListener>,
    proxies: Vec<IpNet>,
    tls: watch::Receiver<Tls>,
    services: Arc<[Service]>,
) {
    let (clock, mut rate_limit) = (Clock::start(), RateLimit::new());
    let [mut handshakes, mut headers] = [MOST_HANDSHAKES; 2].map(BoundedTasks::new);
    let (name_client, mut named) = mpsc::channel(1);
    loop {
        let (stream, from) = tokio::select! {
            Some(proxied) = named.recv() => proxied,
            ((mut stream, from), ..) = select_all(listeners.iter().map(|it| Box::pin(accept(it)))) => {
                if !net::is_for_clients(&stream) {
                    // So that strangers who hold connections open can't keep everyone else out.
                    handshakes.evict();
                    continue;
                } else if proxies.iter().any(|proxy| proxy.contains(&from.ip())) {
                    let name_client = name_client.clone();
                    headers.spawn(from.ip(), async move {
                        let client = timeout(LONGEST_HANDSHAKE, proxy_protocol::client_of(&mut stream, from)).await.ok()??;
                        name_client.send((stream, client)).await.ok()
                    });
                    continue;
                }
                (stream, from)
            }
        };
        if rate_limit.admit(clock.now(), from.ip().into()) {
            let (tls, services) = (tls.borrow().clone(), services.clone());
            handshakes.spawn(from.ip(), async move {
                let ready = timeout(LONGEST_HANDSHAKE, handshake(stream, from, tls)).await.ok()?.ok()?;
                let service = services.iter().find(|service| service.protocol == Protocol::of(ready.head))?;
                service.hand_over.send(ready).await.ok()
            });
        }
    }
}

async fn handshake(stream: TcpStream, from: SocketAddr, tls: Tls) -> io::Result<Ready> {
    stream.set_nodelay(true)?;
    let (mut first, mut head) = ([0], Head::default());
    stream.peek(&mut first).await?;
    let mut transport = match tls.filter(|_| first == [TLS_HELLO]) {
        Some(tls) => Transport::Tls(TlsAcceptor::from(tls).accept(Socket::new(stream)).await?.into()),
        None => Transport::Plain(Socket::new(stream)),
    };
    match &mut transport {
        Transport::Plain(stream) => stream.read_exact(&mut head).await?,
        Transport::Tls(stream) => stream.read_exact(&mut head).await?,
    };
    if proxy_protocol::begins(&head) {
        static TOLD: Once = Once::new();
        TOLD.call_once(|| tracing::warn!(%from, "ignored a PROXY header; if that proxy is yours, list it in `proxy_protocol_from`"));
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(Ready { from, head, transport })
}

struct Ready {
    from: SocketAddr,
    head: Head,
    transport: Transport,
}

enum Transport {
    Plain(Socket),
    Tls(Box<TlsStream<Socket>>),
}

impl Ready {
    /// Moves the socket to the current runtime, and puts the first bytes back.
    fn move_here(self, heartbeat: &mut Heartbeat) -> io::Result<Accepted> {
        let arrival = Arrival::default();
        let dating =
            (Protocol::of(self.head) != Protocol::Http).then(|| Dating::new(heartbeat, arrival.clone()));
        let is_framed = Protocol::of(self.head) == Protocol::Framed;
        let unsent_bytes = if is_framed { wire::framing::UNSENT_BYTES } else { UNSENT_BYTES };
        let expiry = Expiry::new(matches!(self.transport, Transport::Tls(_)));
        let stream: Box<dyn Stream> = match self.transport {
            Transport::Plain(mut socket) => {
                socket.move_here(unsent_bytes, dating, expiry.clone())?;
                Box::new(Rewound::new(&self.head, socket))
            }
            Transport::Tls(mut stream) => {
                stream.get_mut().0.move_here(unsent_bytes, dating, expiry.clone())?;
                Box::new(Rewound::new(&self.head, *stream))
            }
        };
        Ok(Accepted { from: self.from, stream, arrival, expiry })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_is_handed_over_while_its_service_sleeps() {
        let (_acceptor, service) = Acceptor::new(Protocol::Turn);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for _ in 0..100 {
            let from = listener.local_addr().unwrap();
            let transport = Transport::Plain(Socket::new(TcpStream::connect(from).await.unwrap()));
            assert!(service.hand_over.try_send(Ready { from, head: Head::default(), transport }).is_ok());
        }
    }

    #[tokio::test]
    async fn the_threads_of_a_service_take_connections_in_turn() {
        let (acceptor, service) = Acceptor::new(Protocol::Turn);
        let (took, mut takers) = mpsc::unbounded_channel();
        for number in 0..3 {
            let (mut acceptor, took) = (acceptor.another(), took.clone());
            tokio::spawn(
                async move { while acceptor.next().await.is_some() && took.send(number).is_ok() {} },
            );
        }
        let (listener, mut counts) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), [0; 3]);
        for _ in 0..6 {
            let from = listener.local_addr().unwrap();
            let transport = Transport::Plain(Socket::new(TcpStream::connect(from).await.unwrap()));
            assert!(service.hand_over.send(Ready { from, head: Head::default(), transport }).await.is_ok());
            counts[takers.recv().await.unwrap()] += 1;
        }
        assert_eq!(counts, [2; 3]);
    }
}
