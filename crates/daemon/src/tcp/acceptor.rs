//! Accepts TCP and TLS connections on a thread of its own, and hands over those that are ready to use.
//!
//! A TLS handshake costs the server a signature, and a stranger only a replayed hello. So a flood may delay
//! new connections here, but takes no time from the thread that serves the established ones.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

use super::rate_limit::RateLimit;
use super::{BoundedTasks, accept};
use crate::Problem;
use crate::clock::Clock;

/// Connections that have not yet said anything, or are still in their TLS handshake.
const MOST_HANDSHAKES: usize = 1_024;

/// A handshake takes two round trips. This leaves time for TCP to resend a few times.
const LONGEST_HANDSHAKE: Duration = Duration::from_secs(10);

/// What the kernel may hold unsent for a connection, where media would only grow old.
const UNSENT_BYTES: u32 = 32 * 1_024;

/// The first byte of a TLS handshake, which no STUN or HTTP message starts with. So one port can serve both.
const TLS_HELLO: u8 = 22;

/// The certificate for new connections, if there is one. A reload replaces it.
pub(crate) type Tls = Option<Arc<ServerConfig>>;

/// A connection, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// A connection whose client has spoken, and has finished its TLS handshake if it began one.
pub(crate) struct Accepted {
    pub from: SocketAddr,
    pub stream: Box<dyn Stream>,
}

/// The serving thread's end of an acceptor.
pub(crate) struct Acceptor {
    ready: mpsc::Receiver<(SocketAddr, Ready)>,
}

impl Acceptor {
    /// Accepts from `listeners`, which come from [`super::bind`], on a new thread with this `name`.
    pub fn start(
        name: &str,
        listeners: Vec<TcpListener>,
        tls: watch::Receiver<Tls>,
    ) -> Result<Self, Problem> {
        // Connections wait their turn in their tasks, where they count against the limit.
        let (hand_over, ready) = mpsc::channel(1);
        let start = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let listeners = {
                let _inside = runtime.enter();
                listeners.into_iter().map(TryInto::try_into).collect::<io::Result<_>>()?
            };
            let thread = std::thread::Builder::new().name(name.into());
            thread.spawn(move || runtime.block_on(listen(listeners, tls, hand_over)))
        };
        start().map(|_| Self { ready }).map_err(Problem::exhausted)
    }

    /// The next connection, which belongs to the runtime that awaits this. None if the acceptor's thread has died.
    pub async fn next(&mut self) -> Option<Accepted> {
        loop {
            let (from, ready) = self.ready.recv().await?;
            if let Ok(stream) = ready.move_here() {
                return Some(Accepted { from, stream });
            }
        }
    }
}

async fn listen(
    listeners: Vec<tokio::net::TcpListener>,
    tls: watch::Receiver<Tls>,
    hand_over: mpsc::Sender<(SocketAddr, Ready)>,
) {
    let (clock, mut rate_limit) = (Clock::start(), RateLimit::new());
    let mut handshakes = BoundedTasks::new(MOST_HANDSHAKES);
    loop {
        let (stream, from) = select_all(listeners.iter().map(|it| Box::pin(accept(it)))).await.0;
        if rate_limit.admit(clock.now(), from.ip().into()) {
            let (tls, hand_over) = (tls.borrow().clone(), hand_over.clone());
            handshakes.spawn(from.ip(), async move {
                if let Ok(Ok(ready)) = timeout(LONGEST_HANDSHAKE, handshake(stream, tls)).await {
                    hand_over.send((from, ready)).await.ok();
                }
            });
        }
    }
}

async fn handshake(stream: TcpStream, tls: Tls) -> io::Result<Ready> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
    let mut first = [0];
    stream.peek(&mut first).await?;
    Ok(match tls.filter(|_| first == [TLS_HELLO]) {
        Some(tls) => Ready::Tls(TlsAcceptor::from(tls).accept(stream).await?.into()),
        None => Ready::Plain(stream),
    })
}

enum Ready {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

impl Ready {
    /// Registers the socket with the current runtime. Otherwise the acceptor's thread would go on polling it.
    fn move_here(self) -> io::Result<Box<dyn Stream>> {
        let register = |socket: &TcpStream| TcpStream::from_std(SockRef::from(socket).try_clone()?.into());
        Ok(match self {
            Self::Plain(socket) => Box::new(register(&socket)?),
            Self::Tls(mut stream) => {
                *stream.get_mut().0 = register(stream.get_ref().0)?;
                stream
            }
        })
    }
}
