//! TURN over TCP and TLS: splits each connection's byte stream into messages for one of the workers.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader};
use tokio::sync::{Notify, oneshot, watch};
use turn::Client;
use wire::Instant;

use super::{TurnConfig, WorkerHandle};
use crate::Problem;
use crate::clock::Clock;
use crate::tcp::{self, Accepted, Acceptor, Arrival, Expiry, Frame, Protocol, Service, Threads, Tls};

/// The most packets that wait for a client, however young they are: 400 ms of a user's whole rate.
const WAITING_PACKETS: usize = 1_024;

/// The most answers. They have their own places, since a client does not repeat a request over TCP (RFC 8489, section 6.2.2).
const WAITING_ANSWERS: usize = 64;

/// A worker's messages from connections, each with the earliest that it can have arrived. An empty one ends its connection.
pub(super) type Inlet = tcp::Inlet<(Instant, Client), (Client, Connection)>;

/// A message, and when it expires.
type Expiring = (Vec<u8>, Instant);

/// What waits to be written to a connection. A key frame fits, and a packet stays only until it is late.
#[derive(Default)]
struct Backlog {
    /// The answers, and the packets.
    queues: Mutex<[VecDeque<Expiring>; 2]>,
    has_grown: Notify,
}

impl Backlog {
    fn lock(&self) -> MutexGuard<'_, [VecDeque<Expiring>; 2]> {
        self.queues.lock().expect("no thread panics while it holds this")
    }

    fn pop(&self) -> Option<Expiring> {
        self.lock().iter_mut().find_map(VecDeque::pop_front)
    }

    async fn next(&self) -> Expiring {
        loop {
            match self.pop() {
                Some(message) => return message,
                None => self.has_grown.notified().await,
            }
        }
    }
}

/// The worker's handle to a connection. Dropping it closes the connection.
pub(super) struct Connection {
    backlog: Arc<Backlog>,
    _hold: oneshot::Sender<()>,
    /// It had no allocation at the last sweep.
    pub was_idle: bool,
}

/// How many messages a connection has dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Drops {
    pub late: u64,
    pub overflows: u64,
}

impl Drops {
    pub fn counters(&self) -> turn::Counters {
        turn::Counters { overflows: self.overflows, late_dropped: self.late, ..Default::default() }
    }
}

impl Connection {
    /// With what there is to write to it, and a signal of its being dropped.
    fn new() -> (Self, Arc<Backlog>, oneshot::Receiver<()>) {
        let (backlog, (hold, let_go)) = (Arc::<Backlog>::default(), oneshot::channel());
        (Self { backlog: backlog.clone(), _hold: hold, was_idle: false }, backlog, let_go)
    }

    /// Queues a message if there is room. One that never `expires` is an answer.
    pub fn send(&self, now: Instant, parts: &[&[u8]], expires: Instant, drops: &mut Drops) {
        let (message, is_packet) = (parts.concat(), expires != Instant::NEVER);
        let queue = &mut self.backlog.lock()[usize::from(is_packet)];
        while queue.pop_front_if(|(_, expires)| now >= *expires).is_some() {
            drops.late += 1;
        }
        if queue.len() == if is_packet { WAITING_PACKETS } else { WAITING_ANSWERS } {
            return drops.overflows += 1;
        }
        queue.push_back((message, expires));
        self.backlog.has_grown.notify_one();
    }
}

/// Listens, and serves the connections on new `threads`.
pub(super) fn start(
    config: &TurnConfig,
    proxies: &[ipnet::IpNet],
    (workers, threads): (Arc<[WorkerHandle]>, &Threads),
    tls: watch::Receiver<Tls>,
    clock: Clock,
) -> Result<Service, Problem> {
    let others = config.also_listen.iter().map(|&address| tcp::bind("turn.also_listen", address));
    let listeners = [tcp::bind("turn.listen", config.listen)].into_iter().chain(others);
    let (acceptor, service) = Acceptor::new(Protocol::Turn);
    tcp::listen("turn-accept", listeners.collect::<Result<_, _>>()?, proxies, tls, vec![service.clone()])?;
    let numbers = |thread: usize| (thread as u64..).step_by(threads.count);
    let serve = |thread| serve(acceptor.another(), numbers(thread), workers.clone(), clock);
    threads.spawn("turn-streams", serve).map(|()| service)
}

/// Gives its connections these `numbers`, which no other thread has.
async fn serve(
    mut acceptor: Acceptor,
    numbers: impl Iterator<Item = u64>,
    workers: Arc<[WorkerHandle]>,
    clock: Clock,
) {
    for number in numbers {
        let worker_handle = &workers[(number % workers.len() as u64) as usize];
        let Some(Accepted { from, stream, arrival, expiry }) = acceptor.next().await else { return };
        let client = Client { address: from, connection: Some(number) };
        let (connection, to_write, let_go) = Connection::new();
        worker_handle.inlet.open((client, connection)).await;
        let worker_handle = worker_handle.clone();
        tokio::spawn(crate::panics::expendable(async move {
            tokio::select! {
                _ = converse(stream, (clock, arrival, expiry), client, &worker_handle, to_write) => {}
                _ = let_go => {}
            }
            worker_handle.inlet.deliver((clock.now(), client), &[], false).await;
        }));
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite,
    (clock, arrival, expiry): (Clock, Arrival, Expiry),
    client: Client,
    worker_handle: &WorkerHandle,
    to_write: Arc<Backlog>,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(stream);
    let write = async {
        loop {
            let (message, expires) = to_write.next().await;
            let expires = (expires != Instant::NEVER).then(|| clock.since_boot_at(expires));
            expiry.write(&mut writer, &message, expires).await?;
            tcp::count(frame_of(&message));
            if let count @ 1.. = expiry.take_expired() {
                worker_handle.tell(move |worker, _| worker.sockets.drops.late += count).await;
            }
        }
    };
    tokio::select! {
        ended = read(BufReader::new(reader), || clock.at(arrival.get()), client, worker_handle) => ended,
        ended = write => ended,
    }
}

/// Whether a message to a client counts as the work of a call. Media comes on a channel, or else in a Data indication that is
/// known by holding no STUN message. The ICE checks of calls that are refused must not make the relay look full.
fn frame_of(message: &[u8]) -> Frame {
    const MAGIC_COOKIE: [u8; 4] = [0x21, 0x12, 0xa4, 0x42];
    match message {
        [0x40..=0x7f, ..] => Frame::ToParty,
        [0x00, 0x17, _, _, _, _, _, _, rest @ ..] if !rest.windows(4).any(|it| it == MAGIC_COOKIE) => {
            Frame::ToParty
        }
        _ => Frame::Other,
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    arrived: impl Fn() -> Instant,
    client: Client,
    worker_handle: &WorkerHandle,
) -> io::Result<()> {
    let mut message = Vec::new();
    loop {
        let mut head = [0; 4];
        reader.read_exact(&mut head).await?;
        message.clear();
        message.extend_from_slice(&head);
        message.resize(turn::framed_length(head).ok_or(io::ErrorKind::InvalidData)?, 0);
        reader.read_exact(&mut message[head.len()..]).await?;
        tcp::count(Frame::Other);
        let is_channel_data = head[0] >> 6 == 1;
        worker_handle.inlet.deliver((arrived(), client), &message, is_channel_data).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_queued_beside_any_amount_of_media() {
        let ((connection, to_write, _), drops) = (Connection::new(), &mut Drops::default());
        (0..2_000).for_each(|_| connection.send(Instant(0), &[b"media"], Instant(1), drops));
        connection.send(Instant(0), &[b"answer"], Instant::NEVER, drops);
        let queued: Vec<_> = std::iter::from_fn(|| to_write.pop()).collect();
        assert_eq!((queued.len(), &queued[0].0[..]), (WAITING_PACKETS + 1, &b"answer"[..]));
        assert_eq!(*drops, Drops { late: 0, overflows: 2_000 - WAITING_PACKETS as u64 });
    }

    #[test]
    fn media_counts_as_a_calls_work_and_checks_and_answers_do_not() {
        let header = |kind: [u8; 2]| [&kind[..], &[0, 0, 0x21, 0x12, 0xa4, 0x42], &[7; 12]].concat();
        let indication =
            |data: &[u8]| [&header([0, 0x17])[..], &[0, 0x13, 0, data.len() as u8], data].concat();
        let (media, check) = ([0x80; 20], header([0, 1]));
        let on_channel = [&[0x40, 0, 0, 20], &media[..]].concat();
        let messages = [on_channel, indication(&media), indication(&check), header([1, 3])];
        assert_eq!(messages.map(|it| frame_of(&it) == Frame::ToParty), [true, true, false, false]);
    }

    #[test]
    fn a_key_frame_waits_whole_until_it_is_late() {
        let ((connection, to_write, _), drops) = (Connection::new(), &mut Drops::default());
        for (frame, now) in [0, 300, 400].into_iter().enumerate() {
            (0..200)
                .for_each(|_| connection.send(Instant(now), &[&[frame as u8]], Instant(now + 400), drops));
        }
        let frames: Vec<_> = std::iter::from_fn(|| to_write.pop()).map(|it| it.0[0]).collect();
        assert_eq!((frames, *drops), ([[1; 200], [2; 200]].concat(), Drops { late: 200, overflows: 0 }));
    }
}
