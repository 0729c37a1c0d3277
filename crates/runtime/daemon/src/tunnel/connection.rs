//! One tunnelled connection, from its first datagram until it is idle.
//!
//! A connection is authenticated when its lane finds a party there of the call that it named. It then stays open while
//! the relay sends it more than handshake messages, unless that call has left it for many others.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use wire::framing::{Deframer, SendQueue, read_preface};
use wire::{CallId, Instant, Purpose};

use super::port::Output;
use super::{Entrance, Shared};
use crate::tcp::{self, Arrival, Expiry, Frame, Stream};

/// Authentication timeout. Authentication takes two RTTs, and the hello may wait in the accept queue.
const LONGEST_PROOF: Duration = Duration::from_secs(10);

/// Least interval between reads before authentication, so that new clients together can't keep the thread busy.
const NEWCOMER_PACE: Duration = Duration::from_millis(20);

/// Idle timeout: a connection is closed after one or two such periods without use. By then the relay has forgotten the
/// session, whether native or ICE.
const IDLE: Duration = Duration::from_secs(30);

pub(super) struct Connection {
    /// The address by which the lane knows this connection.
    address: SocketAddr,
    arrival: Arrival,
    expiry: Expiry,
    shared: Arc<Shared>,
    /// The call that it has named.
    call: Arc<OnceLock<CallId>>,
    is_proven: watch::Sender<bool>,
    was_used: AtomicBool,
}

impl Connection {
    pub fn new(address: SocketAddr, arrival: Arrival, expiry: Expiry, shared: Arc<Shared>) -> Self {
        Self {
            address,
            arrival,
            expiry,
            shared,
            call: Arc::default(),
            is_proven: watch::Sender::new(false),
            was_used: false.into(),
        }
    }

    /// Runs the connection until it is authenticated, and then moves it to a task in the set of clients.
    pub async fn serve(self, client: IpAddr, stream: Box<dyn Stream>) {
        let (shared, call, mut proof) = (self.shared.clone(), self.call.clone(), self.is_proven.subscribe());
        let mut running = Box::pin(async move { self.run(stream).await });
        tokio::select! {
            _ = &mut running => {}
            () = sleep(LONGEST_PROOF) => {}
            Ok(()) = proof.changed() => {
                let call = *call.get().expect("that is what was proven");
                shared.clients.lock().expect("no thread panics while it holds this").spawn(call, client, running);
            }
        }
    }

    async fn run(&self, stream: Box<dyn Stream>) -> io::Result<()> {
        let (stream, writer) = tokio::io::split(stream);
        let (mut reader, mut queue) =
            (Reader { stream, deframer: Deframer::default(), bytes: [0; _] }, SendQueue::default());
        let mut first = Vec::new();
        reader.next(&mut first).await?;
        let preface = read_preface(&first);
        let call = preface.or_else(|| ice::call_of_check(&first)).ok_or(io::ErrorKind::InvalidData)?;
        self.call.get_or_init(|| call);
        let lane = &self.shared.lanes[usize::from(call.lane(self.shared.lanes.len() as u8))];
        let (output, is_dismissed) = lane.open(self.address, (call, self.is_proven.clone())).await;
        match preface {
            Some(_) => queue.push(self.shared.clock.now(), &first),
            None => lane.deliver(self.shared.clock.now(), self.address, &first, false).await,
        }
        tokio::select! {
            ended = self.read(&mut reader, lane) => ended,
            ended = self.write(writer, output, queue, lane) => ended,
            _ = is_dismissed => Ok(()),
            () = self.fall_idle() => Ok(()),
        }
    }

    async fn read(&self, reader: &mut Reader<impl AsyncRead + Unpin>, lane: &Entrance) -> io::Result<()> {
        let (mut proof, mut is_proven, mut datagram) = (self.is_proven.subscribe(), false, Vec::new());
        loop {
            reader.next(&mut datagram).await?;
            tcp::count(Frame::Other);
            lane.deliver(self.shared.clock.at(self.arrival.get()), self.address, &datagram, is_proven).await;
            is_proven = is_proven || *proof.borrow_and_update();
            if !is_proven {
                timeout(NEWCOMER_PACE, proof.changed()).await.ok();
            }
        }
    }

    async fn write(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        mut output: mpsc::Receiver<Output>,
        mut queue: SendQueue,
        lane: &Entrance,
    ) -> io::Result<()> {
        let mut is_proven = false;
        loop {
            while let Ok(next) = output.try_recv() {
                self.enqueue(&mut queue, next);
            }
            let next = queue.pop_with_expiry(self.shared.clock.now());
            lane.note_dropped(queue.take_dropped() + self.expiry.take_expired());
            if let Some((frame, expires)) = next {
                let expires = (expires != Instant::NEVER).then(|| self.shared.clock.since_boot_at(expires));
                self.expiry.write(&mut stream, &frame, expires).await?;
                is_proven = is_proven || *self.is_proven.borrow();
                tcp::count(if is_proven { Frame::ToParty } else { Frame::Other });
            } else {
                self.enqueue(&mut queue, output.recv().await.ok_or(io::ErrorKind::BrokenPipe)?);
            }
        }
    }

    fn enqueue(&self, queue: &mut SendQueue, (sent, datagram, expires): Output) {
        // The answer to an ICE check also counts: its first byte does not read as a handshake.
        if Purpose::of(&datagram) != Purpose::Handshake {
            self.was_used.store(true, Relaxed);
        }
        queue.push_until(sent, &datagram, expires);
    }

    async fn fall_idle(&self) {
        sleep(IDLE).await;
        while self.was_used.swap(false, Relaxed) {
            sleep(IDLE).await;
        }
    }
}

struct Reader<S> {
    stream: S,
    deframer: Deframer,
    bytes: [u8; 2_048],
}

impl<S: AsyncRead + Unpin> Reader<S> {
    /// Replaces what is in `into` with the next datagram. This is cancel-safe.
    async fn next(&mut self, into: &mut Vec<u8>) -> io::Result<()> {
        loop {
            if let Some(datagram) = self.deframer.pop().map_err(io::Error::other)? {
                (*datagram).clone_into(into);
                return Ok(());
            }
            match self.stream.read(&mut self.bytes).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.deframer.push(&self.bytes[..length]),
            }
        }
    }
}
