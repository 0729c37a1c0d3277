//! TCP and TLS connections, cut into messages for the worker.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use turn::Client;

use super::{Door, TurnConfig};
use crate::Problem;

/// What may wait for a slow client: a key frame, or 300 ms of video. Beyond that, new messages are dropped.
const WAITING_MESSAGES: usize = 64;

/// And what the kernel may hold unsent, where it would only grow old.
const UNSENT_BYTES: u32 = 32 * 1_024;

/// The first byte of a TLS handshake, which no TURN message starts with. So one port can serve both.
const TLS_HELLO: u8 = 22;

/// The pause after a failed accept, which means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

type Tls = Option<Arc<ServerConfig>>;

/// The worker's hold on a connection. Dropping it hangs up.
pub(super) struct Connection {
    messages: mpsc::Sender<Vec<u8>>,
    _hold: oneshot::Sender<()>,
    /// It had no allocation at the last sweep.
    pub was_idle: bool,
}

impl Connection {
    pub fn send(&self, message: &[u8]) {
        if let Ok(place) = self.messages.try_reserve() {
            place.send(message.to_vec());
        }
    }
}

/// Listens, on a new thread.
pub(super) fn start(config: &TurnConfig, door: Door, tls: watch::Receiver<Tls>) -> Result<(), Problem> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Problem::exhausted)?;
    let listen = |(key, &address)| {
        let _inside = runtime.enter();
        let listener = std::net::TcpListener::bind(address).and_then(|listener| {
            listener.set_nonblocking(true)?;
            TcpListener::from_std(listener)
        });
        listener.map_err(|error| Problem::listening(key, address, &error))
    };
    let others = config.also_listen.iter().map(|address| ("turn.also_listen", address));
    match [("turn.listen", &config.listen)].into_iter().chain(others).map(listen).collect() {
        Ok(listeners) => {
            let thread = std::thread::Builder::new().name("turn-streams".into());
            thread
                .spawn(move || runtime.block_on(accept(listeners, door, tls)))
                .map(drop)
                .map_err(Problem::exhausted)
        }
        Err(problem) => {
            runtime.shutdown_background();
            Err(problem)
        }
    }
}

async fn accept(listeners: Vec<TcpListener>, door: Door, tls: watch::Receiver<Tls>) {
    for number in 0.. {
        let Ok((stream, from)) = select_all(listeners.iter().map(|it| Box::pin(it.accept()))).await.0 else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let client = Client {
            address: SocketAddr::new(from.ip().to_canonical(), from.port()),
            connection: Some(number),
        };
        let ((messages, to_write), (hold, let_go)) = (mpsc::channel(WAITING_MESSAGES), oneshot::channel());
        let connection = Connection { messages, _hold: hold, was_idle: false };
        door.tell(move |worker, _| worker.connect(client, connection)).await;
        let (door, tls) = (door.clone(), tls.borrow().clone());
        tokio::spawn(async move {
            tokio::select! {
                _ = serve(stream, tls, client, &door, to_write) => {}
                _ = let_go => {}
            }
            door.tell(move |worker, now| worker.disconnect(now, client)).await;
        });
    }
}

async fn serve(
    stream: TcpStream,
    tls: Tls,
    client: Client,
    door: &Door,
    to_write: mpsc::Receiver<Vec<u8>>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
    let mut first = [0];
    stream.peek(&mut first).await?;
    match tls.filter(|_| first == [TLS_HELLO]) {
        Some(tls) => converse(TlsAcceptor::from(tls).accept(stream).await?, client, door, to_write).await,
        None => converse(stream, client, door, to_write).await,
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite,
    client: Client,
    door: &Door,
    mut to_write: mpsc::Receiver<Vec<u8>>,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(stream);
    let write = async {
        while let Some(message) = to_write.recv().await {
            writer.write_all(&message).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = read(BufReader::new(reader), client, door) => ended,
        ended = write => ended,
    }
}

async fn read(mut reader: impl AsyncRead + Unpin, client: Client, door: &Door) -> io::Result<()> {
    loop {
        let mut head = [0; 4];
        reader.read_exact(&mut head).await?;
        let mut message = head.to_vec();
        message.resize(turn::framed_length(head).ok_or(io::ErrorKind::InvalidData)?, 0);
        reader.read_exact(&mut message[head.len()..]).await?;
        door.tell(move |worker, now| {
            worker.server.handle_client(now, now, client, &message, &mut worker.sockets)
        })
        .await;
    }
}
