//! A thread that runs the TURN server, for its share of the clients.

use std::collections::VecDeque;
use std::os::fd::AsFd;

use net::{Bell, Inbox, Sender, Socket, Waiter};
use nix::sys::epoll::{EpollEvent, EpollTimeout};
use tokio::sync::mpsc;
use turn::{Client, Counters, MAX_PAYLOAD, Server};
use wire::access::Down;
use wire::embedded::ToEdge;
use wire::{Instant, Span};

use super::load::WorkerLoad;
use super::queues::Queues;
use super::sockets::Sockets;
use super::streams::Connection;
use super::{Order, WorkerHandle};
use crate::Problem;
use crate::clock::Clock;
use crate::lanes::{Beat, Busy, Spool, arrivals, thread_time};

/// How much of each kind of input is taken in one turn, so that a flood of one leaves time for the others.
const ORDERS_IN_A_TURN: usize = 256;
const PORTS_IN_A_TURN: usize = 64;
const DATAGRAMS_PER_PORT: usize = 16;
const BATCHES_IN_A_TURN: usize = 16;

/// Input that waits this long is moved from the socket to the spool. A shorter wait may be only a lane's turn on the core.
const SPOOLED_FROM: Span = Span::from_millis(15);

/// A connection without an allocation is closed after one or two such periods. A client needs three RTTs to allocate.
const GRACE: Span = Span::from_secs(15);

/// A connection without an allocation is also closed once this many newer ones have arrived, so that idle connections
/// can't use up the descriptors.
const MOST_NEWCOMERS: usize = 1_024;

pub(super) struct Worker {
    pub server: Server,
    pub sockets: Sockets,
    lanes: Queues<Down, ToEdge>,
    spool: Spool,
    /// How many packets for the overlay it had read at its last report of its load, and how many others it has since.
    reported_packets: u64,
    other_datagrams: u64,
    newcomers: VecDeque<Client>,
    next_sweep: Instant,
    clock: Clock,
}

/// I/O buffers, reused at each turn.
#[derive(Default)]
struct Buffers {
    inbox: Inbox,
    sender: Sender,
    datagram: Vec<u8>,
}

impl Worker {
    pub fn start(
        server: Server,
        sockets: Sockets,
        lanes: Queues<Down, ToEdge>,
        clock: Clock,
        handle: WorkerHandle,
        orders: mpsc::Receiver<Order>,
    ) -> Result<(), Problem> {
        let (newcomers, now) = (VecDeque::new(), clock.now());
        let worker = Self {
            server,
            sockets,
            lanes,
            spool: Spool::default(),
            reported_packets: 0,
            other_datagrams: 0,
            newcomers,
            next_sweep: now,
            clock,
        };
        let thread = std::thread::Builder::new().name("turn".into());
        thread.spawn(move || worker.run(&handle, orders)).map(drop).map_err(Problem::exhausted)
    }

    fn run(mut self, handle: &WorkerHandle, mut orders: mpsc::Receiver<Order>) -> ! {
        let WorkerHandle { bell, turns, load, .. } = handle;
        let (listener, epoll) = (self.sockets.listener.clone(), self.sockets.epoll.clone());
        let mut waiter = Waiter::new([bell.as_fd(), listener.as_fd(), epoll.0.as_fd()]);
        // One byte more than the largest payload, so that an oversized datagram can be detected.
        let mut buffers = Buffers { datagram: vec![0; MAX_PAYLOAD + 1], ..Buffers::default() };
        let (mut beat, mut next_beat, mut busy) = (Beat::default(), None, Busy::default());
        loop {
            turns.count();
            let dozed = self.clock.now();
            let due = next_beat.unwrap_or_else(|| self.deadline(dozed, load));
            if next_beat.is_some() {
                std::thread::sleep((due - dozed).into());
            }
            waiter.wait((due - self.clock.now()).into());
            let began = self.clock.now();
            if let Some(share) =
                busy.note(began, if due > dozed { began - dozed } else { Span::ZERO }, thread_time)
            {
                self.report_busy(share, load);
            }
            self.server.set_current_until(handle.current_until());
            let mut received = 0;
            if waiter.has_input(0) {
                received += self.obey(bell, &mut orders) + self.read_lanes();
            }
            if waiter.has_input(1) || !self.spool.is_empty() {
                received += self.read_clients(&listener, &mut buffers.inbox, load);
            } else {
                load.set_wait(Span::ZERO);
            }
            if waiter.has_input(2) {
                received += self.read_peers(&mut buffers.datagram);
            }
            self.advance(&mut buffers.sender);
            next_beat = beat.next(began, received).filter(|_| self.spool.is_empty());
        }
    }

    fn deadline(&self, now: Instant, load: &WorkerLoad) -> Instant {
        let next_report = if load.busy() > 0.0 { now + relay::BUSY_EVERY } else { Instant::NEVER };
        if self.spool.is_empty() { self.server.deadline().min(self.next_sweep).min(next_report) } else { now }
    }

    /// Like each of the readers below, it returns how many inputs it took.
    fn obey(&mut self, bell: &Bell, orders: &mut mpsc::Receiver<Order>) -> usize {
        bell.hush();
        let waiting = std::iter::from_fn(|| orders.try_recv().ok()).take(ORDERS_IN_A_TURN);
        let obeyed = waiting.map(|order| order(self, self.clock.now())).count();
        if !orders.is_empty() {
            bell.ring();
        }
        obeyed
    }

    fn read_lanes(&mut self) -> usize {
        self.lanes.receive(|batch| self.server.handle_edge(self.clock.now(), batch, &mut self.sockets))
    }

    /// The time that a datagram has waited counts against its lifetime. If some are left unread, the lanes are told.
    fn read_clients(&mut self, listener: &Socket, inbox: &mut Inbox, load: &WorkerLoad) -> usize {
        let (clock, before) = (self.clock, overlay_packets(self.server.counters()));
        let (mut received, mut wait) = (0, Span::ZERO);
        for _ in 0..BATCHES_IN_A_TURN {
            let mut spooled = self.spool.pop();
            if spooled.is_none() {
                listener.receive(inbox);
            }
            let now = clock.now();
            let count =
                |&(arrived, ..): &(Instant, _, &mut [u8])| (received, wait) = (received + 1, now - arrived);
            match &mut spooled {
                Some(batch) => {
                    self.server.handle_datagrams(now, batch.datagrams().inspect(count), &mut self.sockets)
                }
                None => self.server.handle_datagrams(
                    now,
                    arrivals(inbox.with_arrivals(), clock).inspect(count),
                    &mut self.sockets,
                ),
            }
            if spooled.is_none() && !inbox.is_full() {
                wait = Span::ZERO;
                break;
            }
        }
        let others = (received as u64).saturating_sub(overlay_packets(self.server.counters()) - before);
        self.other_datagrams += others;
        // To queue a flood would only make the clients' packets late.
        let is_behind = wait > Span::ZERO && others <= received as u64 / 2;
        load.set_wait(if is_behind { wait } else { Span::ZERO });
        if is_behind && wait >= SPOOLED_FROM {
            self.spool.fill(clock, |spool| {
                listener.receive(inbox);
                spool.push(arrivals(inbox.with_arrivals(), clock));
                inbox.is_full()
            });
        }
        received
    }

    /// Tells the lanes what part of the `share` of its time that it was busy went to the overlay's packets.
    fn report_busy(&mut self, share: f64, load: &WorkerLoad) {
        let total = overlay_packets(self.server.counters());
        let (packets, others) = (
            total - std::mem::replace(&mut self.reported_packets, total),
            std::mem::take(&mut self.other_datagrams),
        );
        load.set_busy(share * packets as f64 / (packets + others).max(1) as f64);
    }

    pub fn counters(&self) -> Counters {
        let overflows = self.sockets.listener.overflows() + self.sockets.drops.overflows;
        self.server.counters()
            + Counters { overflows, late_dropped: self.sockets.drops.late, ..Counters::default() }
    }

    fn read_peers(&mut self, buffer: &mut [u8]) -> usize {
        let mut events = [EpollEvent::empty(); PORTS_IN_A_TURN];
        let ready = self.sockets.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        let now = self.clock.now();
        for place @ (port, _) in events[..ready].iter().map(Sockets::place_of) {
            let mut count = 0;
            while count < DATAGRAMS_PER_PORT
                && let Some((length, peer)) = self.sockets.receive(place, buffer)
            {
                count += 1;
                self.server.handle_peer(now, port, peer, &buffer[..length], &mut self.sockets);
            }
            self.other_datagrams += count as u64;
            if count == DATAGRAMS_PER_PORT {
                self.sockets.note_backlog(place);
            }
        }
        ready
    }

    fn advance(&mut self, sender: &mut Sender) {
        let now = self.clock.now();
        self.server.advance(now, &mut self.sockets);
        self.lanes.send(self.server.outboxes());
        let Sockets { listener, to_clients, .. } = &self.sockets;
        let answers = to_clients.with_expiry().filter(|&(.., expires)| expires == Instant::NEVER);
        sender.send(listener, answers.map(|(_, to, it, _)| (to, it)));
        let packets = to_clients.with_expiry().filter(|&(.., expires)| expires != Instant::NEVER);
        let packets = packets.map(|(_, to, it, at)| (to, it, self.clock.since_boot_at(at)));
        self.sockets.drops.late += sender.send_in_time(listener, packets) as u64;
        self.sockets.to_clients.clear();
        if now >= self.next_sweep {
            self.next_sweep = now + GRACE;
            self.sockets.connections.retain(|&client, connection| {
                let is_idle = !self.server.serves(client);
                !(std::mem::replace(&mut connection.was_idle, is_idle) && is_idle)
            });
        }
    }

    pub fn connect(&mut self, client: Client, connection: Connection) {
        self.sockets.connections.insert(client, connection);
        self.newcomers.push_back(client);
        if self.newcomers.len() * self.sockets.workers.len() > MOST_NEWCOMERS
            && let Some(oldest) = self.newcomers.pop_front().filter(|&oldest| !self.server.serves(oldest))
        {
            self.sockets.connections.remove(&oldest);
        }
    }

    pub fn disconnect(&mut self, now: Instant, client: Client) {
        self.sockets.connections.remove(&client);
        self.server.handle_closed(now, client, &mut self.sockets);
    }
}

/// The packets from clients that were for the overlay, whether or not they were in time.
fn overlay_packets(counters: Counters) -> u64 {
    counters.sent_overlay + counters.late_dropped
}
