//! TURN over TCP and TLS: splits each connection's byte stream into messages for one of the workers.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader};
use tokio::sync::{mpsc, oneshot, watch};
use turn::Client;
use wire::Instant;

use super::{TurnConfig, WorkerHandle};
use crate::Problem;
use crate::clock::Clock;
use crate::tcp::{self, Accepted, Acceptor, Arrival, Expiry, Protocol, Service, Tls};

/// Length of a client's send queue: a key frame, or 300 ms of video. When it is full, new messages are dropped.
const WAITING_MESSAGES: usize = 64;

/// Further places that only answers may take, since a client does not repeat a request over TCP (RFC 8489, section 6.2.2).
const WAITING_ANSWERS: usize = 64;

/// A message, and when it expires.
type Expiring = (Vec<u8>, Instant);

/// The worker's handle to a connection. Dropping it closes the connection.
pub(super) struct Connection {
    messages: mpsc::Sender<Expiring>,
    _hold: oneshot::Sender<()>,
    /// It had no allocation at the last sweep.
    pub was_idle: bool,
}

impl Connection {
    /// With what there is to write to it, and a signal of its being dropped.
    fn new() -> (Self, mpsc::Receiver<Expiring>, oneshot::Receiver<()>) {
        let ((messages, to_write), (hold, let_go)) =
            (mpsc::channel(WAITING_MESSAGES + WAITING_ANSWERS), oneshot::channel());
        (Self { messages, _hold: hold, was_idle: false }, to_write, let_go)
    }

    /// Says whether there was room.
    pub fn send(&self, parts: &[&[u8]], expires: Instant) -> bool {
        let has_room = expires == Instant::NEVER || self.messages.capacity() > WAITING_ANSWERS;
        has_room && self.messages.try_reserve().map(|place| place.send((parts.concat(), expires))).is_ok()
    }
}

/// Listens, and serves the connections on a new thread.
pub(super) fn start(
    config: &TurnConfig,
    proxies: &[ipnet::IpNet],
    workers: Arc<[WorkerHandle]>,
    tls: watch::Receiver<Tls>,
    clock: Clock,
) -> Result<Service, Problem> {
    let others = config.also_listen.iter().map(|&address| tcp::bind("turn.also_listen", address));
    let listeners = [tcp::bind("turn.listen", config.listen)].into_iter().chain(others);
    let (acceptor, service) = Acceptor::new(Protocol::Turn);
    tcp::listen("turn-accept", listeners.collect::<Result<_, _>>()?, proxies, tls, vec![service.clone()])?;
    crate::watchdog::spawn("turn-streams", || Ok(serve(acceptor, workers, clock))).map(|()| service)
}

async fn serve(mut acceptor: Acceptor, workers: Arc<[WorkerHandle]>, clock: Clock) {
    for (number, worker_handle) in (0..).zip(workers.iter().cycle()) {
        let Some(Accepted { from, stream, arrival, expiry }) = acceptor.next().await else { return };
        let client = Client { address: from, connection: Some(number) };
        let (connection, to_write, let_go) = Connection::new();
        worker_handle.tell(move |worker, _| worker.connect(client, connection)).await;
        let worker_handle = worker_handle.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = converse(stream, (clock, arrival, expiry), client, &worker_handle, to_write) => {}
                _ = let_go => {}
            }
            worker_handle.tell(move |worker, now| worker.disconnect(now, client)).await;
        });
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite,
    (clock, arrival, expiry): (Clock, Arrival, Expiry),
    client: Client,
    worker_handle: &WorkerHandle,
    mut to_write: mpsc::Receiver<Expiring>,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(stream);
    let write = async {
        while let Some((message, expires)) = to_write.recv().await {
            let expires = (expires != Instant::NEVER).then(|| clock.since_boot_at(expires));
            expiry.write(&mut writer, &message, expires).await?;
            if let count @ 1.. = expiry.take_expired() {
                worker_handle.tell(move |worker, _| worker.expired += count).await;
            }
        }
        Ok(())
    };
    tokio::select! {
        ended = read(BufReader::new(reader), || clock.at(arrival.get()), client, worker_handle) => ended,
        ended = write => ended,
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    arrived: impl Fn() -> Instant,
    client: Client,
    worker_handle: &WorkerHandle,
) -> io::Result<()> {
    loop {
        let mut head = [0; 4];
        reader.read_exact(&mut head).await?;
        let mut message = head.to_vec();
        message.resize(turn::framed_length(head).ok_or(io::ErrorKind::InvalidData)?, 0);
        reader.read_exact(&mut message[head.len()..]).await?;
        let arrived = arrived();
        worker_handle
            .tell(move |worker, now| {
                worker.server.handle_client(now, arrived, client, &message, &mut worker.sockets)
            })
            .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_queued_behind_any_amount_of_media() {
        let (connection, mut to_write, _) = Connection::new();
        assert_eq!((0..1_000).filter(|_| connection.send(&[b"media"], Instant(1))).count(), WAITING_MESSAGES);
        connection.send(&[b"answer"], Instant::NEVER);
        let queued: Vec<_> = std::iter::from_fn(|| to_write.try_recv().ok()).collect();
        assert_eq!((queued.len(), &queued.last().unwrap().0[..]), (WAITING_MESSAGES + 1, &b"answer"[..]));
    }
}
