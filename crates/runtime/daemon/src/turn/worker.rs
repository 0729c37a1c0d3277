//! A lane's part of the TURN server: its share of the clients, which it serves in each turn of its event loop.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};

use floating::{Shard, Write};
use net::{Inbox, Sender, Socket};
use nix::sys::epoll::{EpollEvent, EpollTimeout};
use relay::{MAX_READ_TIME, Relay};
use tokio::sync::mpsc;
use turn::{Client, Counters, MAX_PAYLOAD, Population, Server};
use wire::{Instant, Span};

use super::allocates::{Allocate, Allocates, TIME_IN_A_TURN};
use super::floating::{FloatingServers, Served};
use super::queues::OtherLanes;
use super::sockets::Sockets;
use super::streams::Connection;
use super::{Order, WorkerHandle};
use crate::clock::Clock;
use crate::floating::News;
use crate::lanes::{Busy, Spool, arrivals, thread_time};
use crate::tcp;

/// How much of each kind of input is taken in one turn, so that a flood of one leaves time for the others.
const PORTS_IN_A_TURN: usize = 64;
const DATAGRAMS_PER_PORT: usize = 16;

/// The listener is read no further in a turn once it has had so many datagrams, and most were not of a call.
const FLOOD: u64 = 512;

/// A connection without an allocation is closed after one or two such periods. A client needs three RTTs to allocate.
const GRACE: Span = Span::from_secs(15);

/// A connection without an allocation is also closed once this many newer ones have arrived, so that idle connections
/// can't use up the descriptors. That is a whole relay's clients, as when a sibling has died, or a quarter of the descriptors.
const MOST_NEWCOMERS: u64 = 16_384;

/// What an heir allocates for an allocation with four pairs, and about as much again for a call and its leg at the edge.
const MEMORY_FOR_EACH: usize = 8 << 10;

pub(crate) struct Worker {
    pub(super) server: Server,
    pub(super) sockets: Sockets,
    pub(super) floating: FloatingServers,
    handle: WorkerHandle,
    orders: mpsc::Receiver<Order>,
    lanes: OtherLanes,
    spool: Spool,
    /// When it last looked for its clients' datagrams.
    last_read: Instant,
    allocates: Allocates,
    lag: tcp::Lag,
    /// One byte more than the largest payload, so that an oversized datagram can be detected.
    datagram: Vec<u8>,
    /// This turn has left input unread.
    has_more: bool,
    /// All that it has read from clients on UDP.
    pub received_bytes: u64,
    newcomers: VecDeque<Client>,
    next_sweep: Instant,
    clock: Clock,
}

/// What its lane does with it.
impl Worker {
    pub(super) fn new(
        (server, sockets, floating): (Server, Sockets, FloatingServers),
        (handle, orders): (WorkerHandle, mpsc::Receiver<Order>),
        lanes: OtherLanes,
        clock: Clock,
    ) -> Self {
        let ((spool, allocates, has_more, newcomers), datagram) =
            (Default::default(), vec![0; MAX_PAYLOAD + 1]);
        let next_sweep = clock.now();
        Self {
            server,
            sockets,
            floating,
            handle,
            orders,
            lanes,
            spool,
            last_read: next_sweep,
            allocates,
            lag: Default::default(),
            datagram,
            has_more,
            received_bytes: 0,
            newcomers,
            next_sweep,
            clock,
        }
    }

    /// What shows that it has input, besides its lane's bell.
    pub fn sources(&self) -> [BorrowedFd<'_>; 2] {
        [self.sockets.listener.as_fd(), self.sockets.epoll.0.as_fd()]
    }

    /// When it next needs a turn, if no input comes.
    pub fn deadline(&self) -> Instant {
        self.floating
            .iter()
            .map(|it| it.server.deadline())
            .fold(self.server.deadline(), Ord::min)
            .min(self.next_sweep)
    }

    /// It has read all of its calls' packets that arrived before this time.
    pub fn read_until(&self) -> Instant {
        self.spool.oldest().unwrap_or(self.last_read)
    }

    /// Whether input waits, which its lane must not sleep on.
    pub fn has_more(&self) -> bool {
        self.has_more || !self.spool.is_empty() || !self.allocates.is_empty() || !self.orders.is_empty()
    }

    /// Reads its input, runs its timers, and gives the lane's `relay` what is for the overlay. Returns the number of inputs.
    pub fn receive(&mut self, relay: &mut Relay, inbox: &mut Inbox, busy: &mut Busy) -> usize {
        let until = self.handle.current_until();
        self.servers().for_each(|it| it.set_current_until(until));
        let now = self.clock.now();
        self.server.follow_lane(now, self.sockets.number, || relay.spare(now));
        self.has_more = false;
        let received = self.obey(busy)
            + self.read_connections(relay, busy)
            + self.read_clients(relay, inbox, busy)
            + self.read_peers(busy);
        if relay.suspends_calls() {
            self.allocates.drop_all();
        }
        self.serve_allocates(busy);
        let now = self.clock.now();
        self.server.advance(now, &mut self.sockets);
        self.floating.iter_mut().for_each(|it| it.server.advance(now, &mut it.sockets));
        while let Some((client, why)) = self.servers().find_map(Server::poll_complaint) {
            tracing::warn!(%client, "refused a TURN credential, since {}", why.advice());
        }
        self.lanes.flush(self.clock, &mut self.server, relay);
        self.floating.flush(|server| self.lanes.flush(self.clock, server, relay));
        received + self.lanes.feed_relay(self.clock, relay)
    }

    /// Sends its clients what the overlay has brought. Returns how many items came from other lanes.
    pub fn send(&mut self, relay: &mut Relay, sender: &mut Sender) -> usize {
        let Self { server, sockets, floating, clock, .. } = self;
        let received = self.lanes.drain_relay(relay, |slot, batch| match floating.in_slot(slot) {
            Some(it) => it.server.handle_edge(clock.now(), batch, &mut it.sockets),
            None if slot == 0 => server.handle_edge(clock.now(), batch, sockets),
            None => batch.drain(|_| ()),
        });
        for Served { floating, sockets: Sockets { listener, to_clients, drops, .. }, .. } in
            floating.iter_mut()
        {
            let datagrams = to_clients.with_expiry().map(|(_, to, it, at)| (to, it, clock.since_boot_at(at)));
            drops.late += sender.send_from(listener, floating.ips(), datagrams) as u64;
            to_clients.clear();
        }
        let Sockets { listener, to_clients, drops, .. } = sockets;
        if !to_clients.is_empty() {
            let answers = to_clients.with_expiry().filter(|&(.., expires)| expires == Instant::NEVER);
            sender.send(listener, answers.map(|(_, to, it, _)| (to, it)));
            let packets = to_clients.with_expiry().filter(|&(.., expires)| expires != Instant::NEVER);
            let packets = packets.map(|(_, to, it, at)| (to, it, clock.since_boot_at(at)));
            drops.late += sender.send_in_time(listener, packets) as u64;
            to_clients.clear();
        }
        self.sweep();
        received
    }

    /// About how many more bytes it would need at once, if it inherited as much at floating addresses as it has there.
    pub fn memory_for_takeover(&self) -> usize {
        let each = self.floating.iter().map(|it| it.server.population());
        each.map(|it| (it.allocations + it.calls) as usize * MEMORY_FOR_EACH).sum()
    }

    pub fn listener(&self) -> &Socket {
        &self.sockets.listener
    }

    pub fn handle_news(&mut self, news: &News) {
        let now = self.clock.now();
        match *news {
            News::Listed(ref all) => {
                self.floating.list(all);
                self.sockets.listener.set_untracked(self.floating.listed.clone());
            }
            News::Began(ref term, lease) => self.floating.begin(self.clock, term, lease, &self.sockets),
            News::Lease(address, lease) => {
                self.floating.at(address).into_iter().for_each(|it| it.server.set_lease(lease))
            }
            News::Saved { address, term, shard: Shard::Turn(_), mark } => {
                if let Some(it) = self.floating.at(address).filter(|it| it.term == term) {
                    it.server.handle_saved(mark);
                }
            }
            News::Saved { .. } => {}
            News::Ended(address) => self.floating.end(now, address),
        }
    }

    /// Adds to `writes` the changes that its servers have for their heirs.
    pub fn take_writes(&mut self, writes: &mut Vec<Write>) {
        self.floating.take_writes(writes);
    }

    /// Like each of the readers below, it returns how many inputs it took, and excuses the time of those that are not of a call.
    fn obey(&mut self, busy: &mut Busy) -> usize {
        let (began, mut obeyed) = (self.clock.now(), 0);
        while self.clock.now() < began + MAX_READ_TIME
            && let Ok(order) = self.orders.try_recv()
        {
            order(self, self.clock.now());
            obeyed += 1;
        }
        busy.excuse(if obeyed > 0 { self.clock.now() - began } else { Span::ZERO });
        obeyed
    }

    /// Calls' packets that are left unread are the lane's backlog, as on UDP. Only their wait in the inlet counts for that,
    /// since one connection may have a backlog of its own.
    fn read_connections(&mut self, relay: &mut Relay, busy: &mut Busy) -> usize {
        let (clock, inlet) = (self.clock, self.handle.inlet.clone());
        let (began, before, mut received) = (clock.now(), self.total(of_calls), 0);
        let mut lag = Span::ZERO;
        let unread = loop {
            let taken = inlet.take(|chunk| {
                chunk.opened.drain(..).for_each(|(client, connection)| self.connect(client, connection));
                let now = clock.now();
                let wait = now - clock.at(chunk.queued);
                let gate = relay.embedded_gate(now).map(|gate| move |call, kind, _| gate(call, kind, wait));
                let messages = chunk.frames().filter(|it| !it.1.is_empty());
                let messages = messages.map(|((arrived, client), it)| (arrived, client, &*it));
                self.server.handle_messages(now, messages, gate.as_ref(), &mut self.sockets);
                chunk.frames().filter(|it| it.1.is_empty()).for_each(|((_, it), _)| self.disconnect(now, it));
                (received, lag) = (received + chunk.len() as u64, lag.max(chunk.lag));
                wait
            });
            match taken {
                Some((_, true)) if clock.now() < began + MAX_READ_TIME => {}
                Some((wait, true)) => break Some(wait),
                _ => break None,
            }
        };
        let others = received.saturating_sub(self.total(of_calls) - before);
        busy.excuse((clock.now() - began) * others / received.max(1));
        self.has_more |= unread.is_some();
        let is_of_calls = others < received / 2;
        if is_of_calls {
            self.lag.note(began, lag);
        }
        let backlog = unread.filter(|_| is_of_calls).max(self.lag.standing(began));
        backlog.into_iter().for_each(|wait| relay.note_embedded_backlog(wait));
        received as usize
    }

    /// The time that a datagram has waited counts against its lifetime. Calls' packets that are left unread are the lane's
    /// backlog. A stranger's flood is not. Its time counts as sleep, as does that of a refused call's checks, so that neither
    /// sheds or refuses a call.
    fn read_clients(&mut self, relay: &mut Relay, inbox: &mut Inbox, busy: &mut Busy) -> usize {
        let (clock, began, before) = (self.clock, self.clock.now(), self.total(of_calls));
        let (mut received, mut bytes, mut wait, strangers) = (0, 0, Span::ZERO, self.sent_by_strangers());
        loop {
            let mut spooled = self.spool.pop();
            self.last_read = clock.now();
            if spooled.is_none() && self.sockets.listener.receive(inbox) == 0 && received == 0 {
                relay.note_embedded_wait(Span::ZERO);
                return 0;
            }
            let read = clock.now();
            let mut count = |(arrived, _, datagram): &(Instant, _, &mut [u8])| {
                (received, bytes, wait) = (received + 1, bytes + datagram.len(), wait.max(read - *arrived))
            };
            let gate = relay.embedded_gate(read);
            if let Some(batch) = &mut spooled {
                let (to, mut allocates) = (batch.to, std::mem::take(&mut self.allocates));
                if let Some((server, sockets)) = self.server_at(to) {
                    let all = batch.datagrams().inspect(count);
                    server.handle_datagrams(
                        read,
                        all.filter(|it| allocates.passes(to, it)),
                        gate.as_ref(),
                        sockets,
                    );
                }
                self.allocates = allocates;
            } else {
                let own =
                    arrivals(inbox.sent_to(|to| !self.floating.is_listed(to)), clock).inspect(&mut count);
                self.server.handle_datagrams(
                    read,
                    own.filter(|it| self.allocates.passes(None, it)),
                    gate.as_ref(),
                    &mut self.sockets,
                );
                for Served { floating, server, sockets, .. } in self.floating.iter_mut() {
                    let its = arrivals(inbox.sent_to(|to| is_at(*floating, to)), clock).inspect(&mut count);
                    server.handle_datagrams(
                        read,
                        its.filter(|it| self.allocates.passes(Some(floating.address), it)),
                        gate.as_ref(),
                        sockets,
                    );
                }
            }
            drop(gate);
            let (now, others) = (clock.now(), received - (self.total(of_calls) - before).min(received));
            let (is_empty, is_flood) = (spooled.is_none() && !inbox.is_full(), others > received / 2);
            if !is_empty && now < began + MAX_READ_TIME && !(is_flood && received >= FLOOD) {
                continue;
            }
            self.has_more |= !is_empty;
            let is_of_clients = !is_empty && self.sent_by_strangers() - strangers <= received / 2;
            relay.note_embedded_wait(if is_of_clients { wait } else { Span::ZERO });
            self.received_bytes += bytes as u64;
            busy.excuse((now - began) * others / received.max(1));
            if !is_flood && !is_empty {
                relay.note_embedded_backlog(wait);
                self.spool.fill(|spool| {
                    self.sockets.listener.receive(inbox);
                    spool.push(arrivals(inbox.sent_to(|to| !self.floating.is_listed(to)), clock));
                    for &Served { floating, .. } in self.floating.iter() {
                        let its = arrivals(inbox.sent_to(|to| is_at(floating, to)), clock);
                        spool.push_for(Some(floating.address), its);
                    }
                    inbox.is_full()
                });
            }
            return received as usize;
        }
    }

    fn serve_allocates(&mut self, busy: &mut Busy) {
        if self.allocates.is_empty() {
            return;
        }
        let (clock, before, until) = (self.clock, thread_time(), self.clock.now() + TIME_IN_A_TURN);
        while clock.now() < until
            && let Some(Allocate { to, from, arrived, bytes }) = self.allocates.pop()
        {
            if let Some((server, sockets)) = self.server_at(to) {
                server.handle_client(
                    clock.now(),
                    arrived,
                    Client { address: from, connection: None },
                    &bytes,
                    sockets,
                );
            }
        }
        busy.excuse(thread_time() - before);
    }

    fn read_peers(&mut self, busy: &mut Busy) -> usize {
        let mut events = [EpollEvent::empty(); PORTS_IN_A_TURN];
        let ready @ 1.. = self.sockets.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0) else {
            return 0;
        };
        let (now, before, mut received) = (self.clock.now(), self.total(|it| it.delivered), 0);
        for (slot, place @ (port, _)) in events[..ready].iter().map(Sockets::place_of) {
            let (server, sockets) = match self.floating.in_slot(slot) {
                Some(it) => (&mut it.server, &mut it.sockets),
                None if slot == 0 => (&mut self.server, &mut self.sockets),
                None => continue,
            };
            let mut count = 0;
            while count < DATAGRAMS_PER_PORT
                && let Some((length, peer)) = sockets.receive(place, &mut self.datagram)
            {
                count += 1;
                server.handle_peer(now, port, peer, &self.datagram[..length], sockets);
            }
            received += count as u64;
            if count == DATAGRAMS_PER_PORT {
                self.has_more = true;
                sockets.note_backlog(place);
            }
        }
        self.has_more |= ready == PORTS_IN_A_TURN;
        let others = received.saturating_sub(self.total(|it| it.delivered) - before);
        busy.excuse((self.clock.now() - now) * others / received.max(1));
        received as usize
    }

    /// How many messages have come that anybody could send.
    fn sent_by_strangers(&self) -> u64 {
        self.total(of_strangers) + self.allocates.count
    }

    /// The sum of one figure over its servers.
    fn total(&self, figure: impl Fn(Counters) -> u64) -> u64 {
        figure(self.server.counters())
            + self.floating.iter().map(|it| figure(it.server.counters())).sum::<u64>()
    }

    fn sweep(&mut self) {
        let now = self.clock.now();
        if now >= self.next_sweep {
            self.next_sweep = now + GRACE;
            self.sockets.connections.retain(|&client, connection| {
                let is_idle = !self.server.serves(client);
                !(std::mem::replace(&mut connection.was_idle, is_idle) && is_idle)
            });
        }
    }
}

/// What other threads order it to do.
impl Worker {
    pub(super) fn counters(&self) -> Counters {
        let of_listener = Counters {
            overflows: self.sockets.listener.overflows() + self.allocates.dropped,
            ..Counters::default()
        };
        self.server.counters() + self.sockets.drops.counters() + self.floating.counters() + of_listener
    }

    pub(super) fn population(&self) -> Population {
        self.floating.iter().fold(self.server.population(), |sum, it| sum + it.server.population())
    }

    pub fn servers(&mut self) -> impl Iterator<Item = &mut Server> {
        [&mut self.server].into_iter().chain(self.floating.iter_mut().map(|it| &mut it.server))
    }

    /// The server at this floating address, or else the one at the host's own.
    pub(super) fn server_at(&mut self, address: Option<IpAddr>) -> Option<(&mut Server, &mut Sockets)> {
        match address {
            Some(address) => self.floating.at(address).map(|it| (&mut it.server, &mut it.sockets)),
            None => Some((&mut self.server, &mut self.sockets)),
        }
    }

    pub(super) fn follow(&mut self, plan: turn::Settings) {
        self.servers().for_each(|it| it.follow(plan.clone()));
        self.floating.plan = plan;
    }

    fn connect(&mut self, client: Client, connection: Connection) {
        self.sockets.connections.insert(client, connection);
        self.newcomers.push_back(client);
        let most = MOST_NEWCOMERS.min(net::files_for_clients() / 4) as usize;
        if self.newcomers.len() * self.sockets.workers.len() > most
            && let Some(oldest) = self.newcomers.pop_front().filter(|&oldest| !self.server.serves(oldest))
        {
            self.sockets.connections.remove(&oldest);
        }
    }

    fn disconnect(&mut self, now: Instant, client: Client) {
        self.sockets.connections.remove(&client);
        self.server.handle_closed(now, client, &mut self.sockets);
    }
}

/// The messages that needed no credential.
fn of_strangers(it: Counters) -> u64 {
    it.bindings + it.challenges + it.rationed + it.bad_credentials + it.malformed + it.unpermitted
}

/// The packets that clients have sent to their peers, whether or not they were in time.
fn of_calls(counters: Counters) -> u64 {
    counters.sent_overlay
        + counters.sent_unreserved
        + counters.sent_direct
        + counters.late_dropped
        + counters.shed
}

fn is_at(floating: wire::Floating, to: Option<IpAddr>) -> bool {
    floating.ips().any(|it| Some(it) == to)
}
