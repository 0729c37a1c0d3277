//! The daemon's part in serving TURN: it runs one shipped [`Server`] for each lane, gives it its sockets, and carries its
//! batches to the lanes and back.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use emulation::tcp::{Event, Listener, Segment};
use emulation::{Clock, Dice, Fleet};
use floating::{Lease, Term, Write};
use turn::{Client, Commons, Rules, Server, Settings, Sockets};
use wire::{Batch, Directory, Instant, RelayId, Secret, WallClock, mix};

use super::thread::Thread;
use crate::engine::{Envelope, Sack};
use crate::layout::Address;

/// Datagrams, each with where it leaves from and where it goes.
pub type Sent = Batch<(SocketAddrV4, SocketAddr)>;

/// What waits in the kernel for a worker, besides datagrams.
enum Input {
    Message(Instant, Client, Vec<u8>),
    Closed(Client),
}

/// The host's sockets. They run on the observer's clock, and go on while the process is paused.
struct Kernel {
    now: Instant,
    clock: Clock,
    /// The host's own address, and that of the worker that runs.
    host: Ipv4Addr,
    own: Ipv4Addr,
    listener: u16,
    datagrams: Sack,
    tcp: Listener<SocketAddr>,
    /// The number of each connection, and of the latest.
    numbers: BTreeMap<SocketAddr, u64>,
    accepted: u64,
    inputs: Vec<Input>,
    /// From one worker for the others: the port that each is for, and where it came from.
    passed: Batch<(u16, SocketAddr)>,
    sent: Sent,
}

/// A relay's TURN server.
pub struct Turn {
    /// One for each lane at the host's own address, and then as many for each floating address that it holds or has held.
    workers: Vec<Server>,
    /// The address of each of those groups, until its term ends.
    addresses: Vec<Option<Ipv4Addr>>,
    kernel: Kernel,
    settings: Settings,
    commons: Arc<Commons>,
    wall_clock: WallClock,
}

impl Turn {
    /// The server of a relay that starts `now`, with the rules that `meshline fleet --turn` gives it.
    pub fn start(
        (now, clock, unix_time): (Instant, Clock, u64),
        relay: RelayId,
        (fleet, directory): (&Fleet, Arc<Directory>),
        dice: &mut Dice,
    ) -> Self {
        let (rules, lanes) = (Rules { signed_names: true, ..Rules::default() }, directory.lanes(relay));
        let commons = Arc::new(Commons::new(&rules, dice.bits()));
        let (fleet_secrets, shared_secrets) = (vec![fleet.fleet_secret()], vec![fleet.turn_secret().into()]);
        let settings = Settings { relay, directory, fleet_secrets, shared_secrets, rules };
        let worker = |number| {
            let mut server =
                Server::new(clock.read(now), unix_time, settings.clone(), commons.clone(), dice.seed());
            server.set_place(number, lanes);
            server
        };
        let (datagrams, tcp, numbers, inputs, passed, sent) = Default::default();
        let (host, listener) = (*SocketAddrV4::from(Address::Relay(relay)).ip(), fleet.turn_port);
        let kernel = Kernel {
            now,
            clock,
            host,
            own: host,
            listener,
            datagrams,
            tcp,
            numbers,
            accepted: 0,
            inputs,
            passed,
            sent,
        };
        let (workers, wall_clock) =
            ((0..lanes).map(worker).collect(), WallClock::read(clock.read(now), unix_time));
        Self { workers, addresses: vec![Some(host)], kernel, settings, commons, wall_clock }
    }

    fn lanes(&self) -> usize {
        self.workers.len() / self.addresses.len()
    }

    /// The workers at an `address`.
    fn workers_at(&mut self, address: IpAddr) -> &mut [Server] {
        let (lanes, place) =
            (self.lanes(), self.addresses.iter().position(|it| it.is_some_and(|it| it == address)));
        place.map_or(&mut [], |place| &mut self.workers[place * lanes..][..lanes])
    }

    /// Starts workers for a floating address. This and the next few take the relay's own time.
    pub fn begin_term(&mut self, now: Instant, term: &Term) {
        let (lanes, address) = (self.lanes(), crate::layout::v4((term.floating.address, 0).into()));
        let is_spent = |&place: &usize| {
            self.addresses[place].is_none()
                && self.workers[place * lanes..][..lanes]
                    .iter_mut()
                    .all(|it| it.outboxes().iter().all(|it| it.is_empty()))
        };
        let place = (0..self.addresses.len()).find(is_spent).unwrap_or(self.addresses.len());
        let commons = Arc::new(self.commons.beside(self.settings.rules.ports));
        let worker = |lane: usize| {
            let seed = Secret([0; 32]).derive(&wire::encode(&(address, now, lane))).0;
            let mut server = Server::new(
                now,
                self.wall_clock.unix_time(now),
                self.settings.clone(),
                commons.clone(),
                seed,
            );
            server.set_place((place * lanes + lane) as u8, lanes as u8);
            server.begin_term(now, term, (lane as u8, lanes as u8));
            server
        };
        let (workers, replaced) =
            (Vec::from_iter((0..lanes).map(worker)), place..self.addresses.len().min(place + 1));
        self.workers.splice(replaced.start * lanes..replaced.end * lanes, workers);
        self.addresses.splice(replaced, [Some(*address.ip())]);
    }

    pub fn end_term(&mut self, now: Instant, address: IpAddr) {
        let (lanes, Self { workers, addresses, kernel, .. }) = (self.lanes(), self);
        for (workers, own) in workers.chunks_mut(lanes).zip(addresses) {
            if own.take_if(|it| *it == address).is_some() {
                workers.iter_mut().for_each(|it| it.end_term(now, kernel));
            }
        }
    }

    pub fn set_lease(&mut self, address: IpAddr, lease: Lease) {
        self.workers_at(address).iter_mut().for_each(|it| it.set_lease(lease));
    }

    pub fn handle_saved(&mut self, address: IpAddr, worker: u8, mark: u64) {
        self.workers_at(address)[usize::from(worker)].handle_saved(mark);
    }

    pub fn poll_write(&mut self) -> Option<Write> {
        self.workers.iter_mut().find_map(Server::poll_write)
    }

    /// A datagram reaches a port that is no lane's.
    pub fn deliver(&mut self, envelope: Envelope, datagram: &[u8]) {
        let kernel = &mut self.kernel;
        if envelope.to.port() != kernel.listener || !Segment::is_marked(datagram) {
            kernel.datagrams.push(0, envelope, datagram);
        } else {
            kernel.tcp.handle(envelope.at.time(), envelope.from.into(), datagram);
            kernel.follow_up(envelope.at.time());
        }
    }

    /// Gives the workers the relay's `directory`, whether that is known to be current, and its lease.
    pub fn follow(&mut self, directory: &Arc<Directory>, is_catching_up: bool, current_until: Instant) {
        if !Arc::ptr_eq(directory, &self.settings.directory) {
            self.settings.directory = directory.clone();
            self.workers.iter_mut().for_each(|it| it.follow(self.settings.clone()));
        }
        for worker in &mut self.workers {
            worker.set_catching_up(is_catching_up);
            worker.set_current_until(current_until);
        }
    }

    /// Makes no more allocations, and says whether the others have ended.
    pub fn drain(&mut self) -> bool {
        self.workers.iter_mut().for_each(Server::drain);
        self.workers.iter().all(|it| it.population().allocations == 0)
    }

    /// Has the workers read their sockets and do what is due. Each shares a core with the lane of its number.
    pub fn feed(&mut self, now: Instant, lanes: &mut [Thread]) {
        let Self { workers, addresses, kernel, .. } = self;
        let (clock, reading, count) = (kernel.clock, kernel.clock.read(now), lanes.len() as u64);
        for ((number, lane), worker) in (0..).zip(&mut *lanes).zip(&mut *workers) {
            worker.follow_lane(reading, number, || lane.relay.spare(reading));
        }
        let worker_of = |Client { address, connection }| {
            let address = crate::layout::v4(address);
            (connection.unwrap_or_else(|| mix(address.ip().to_bits().into(), address.port().into())) % count)
                as usize
        };
        kernel.now = now;
        let mut datagrams = std::mem::take(&mut kernel.datagrams);
        datagrams.drain(|Envelope { at, from, to }, datagram| {
            if to.port() != kernel.listener {
                return kernel.pass_to_workers(to.port(), from.into(), datagram);
            }
            let (client, arrived) =
                (Client { address: from.into(), connection: None }, clock.read(at.time()));
            let Some(place) = addresses.iter().position(|&it| it == Some(*to.ip())) else { return };
            let lane = if place == 0 {
                worker_of(client)
            } else {
                turn::worker_of(client.address, count as u8).into()
            };
            kernel.own = *to.ip();
            workers[place * lanes.len() + lane].handle_client(
                reading,
                arrived.min(reading),
                client,
                datagram,
                kernel,
            );
            lanes[lane].spend_on_callers(now, 1);
        });
        (kernel.datagrams, kernel.own) = (datagrams, kernel.host);
        for input in std::mem::take(&mut kernel.inputs) {
            match input {
                Input::Closed(client) => workers[worker_of(client)].handle_closed(reading, client, kernel),
                Input::Message(at, client, message) => {
                    workers[worker_of(client)].handle_client(
                        reading,
                        clock.read(at).min(reading),
                        client,
                        &message,
                        kernel,
                    );
                    lanes[worker_of(client)].spend_on_callers(now, 1);
                }
            }
        }
        // Only the worker that has the port takes any notice.
        for ((port, from), datagram) in std::mem::take(&mut kernel.passed).iter() {
            workers[..lanes.len()]
                .iter_mut()
                .for_each(|it| it.handle_peer(reading, port, from, datagram, kernel));
        }
        for (number, worker) in workers.iter_mut().enumerate() {
            if let Some(own) = addresses[number / lanes.len()] {
                kernel.own = own;
                worker.advance(reading, kernel);
            }
            lanes.iter_mut().zip(worker.outboxes()).for_each(|(lane, batch)| lane.take_embedded(now, batch));
        }
    }

    /// Gives the workers what the lanes have for them, and says when they next need to run.
    pub fn collect(&mut self, now: Instant, lanes: &mut [Thread]) -> Instant {
        let (count, Self { workers, addresses, kernel, .. }) = (lanes.len(), self);
        for (number, worker) in workers.iter_mut().enumerate() {
            kernel.own = addresses[number / count].unwrap_or(kernel.host);
            let batches = lanes.iter_mut().filter_map(|it| it.relay.embedded_outboxes().get_mut(number));
            let mut items = 0;
            for batch in batches.filter(|it| !it.is_empty()) {
                items += batch.len() as u64;
                worker.handle_edge(kernel.clock.read(now), batch, kernel);
            }
            lanes[number % count].spend_on_callers(now, items);
        }
        let serving = workers.chunks(count).zip(addresses).filter(|it| it.1.is_some()).flat_map(|it| it.0);
        let deadlines = serving.map(|it| kernel.clock.when(it.deadline()));
        deadlines.fold(if kernel.passed.is_empty() { Instant::NEVER } else { now }, Ord::min)
    }

    /// Runs the timers of TCP, and says when they next need to be.
    pub fn advance_connections(&mut self, now: Instant) -> Instant {
        self.kernel.tcp.advance(now);
        self.kernel.follow_up(now);
        self.kernel.tcp.deadline()
    }

    /// What has left its sockets.
    pub fn sent(&mut self) -> &mut Sent {
        &mut self.kernel.sent
    }
}

impl Kernel {
    /// Acts on what has happened to the connections.
    fn follow_up(&mut self, now: Instant) {
        while let Some((address, event)) = self.tcp.poll_event() {
            self.accepted += u64::from(matches!(event, Event::Opened));
            let client = Client { address, connection: self.numbers.get(&address).copied() };
            match event {
                Event::Opened => _ = self.numbers.insert(address, self.accepted),
                Event::Segment(segment) => {
                    self.sent.push((SocketAddrV4::new(self.host, self.listener), address), &segment)
                }
                Event::Message(message) => self.inputs.push(Input::Message(now, client, message)),
                Event::Closed => {
                    self.numbers.remove(&address);
                    self.inputs.push(Input::Closed(client));
                }
            }
        }
    }
}

impl Sockets for Kernel {
    fn open(&mut self, _: u16) -> bool {
        true
    }

    fn close(&mut self, _: u16) {}

    fn send_to_client(&mut self, client: Client, message: &[u8]) {
        self.relay_to_client(client, &[message], Instant::NEVER);
    }

    fn relay_to_client(&mut self, client: Client, parts: &[&[u8]], expires: Instant) {
        let (now, expires) = (self.now, self.clock.when(expires));
        if client.connection.is_some() {
            self.tcp.write(now, client.address, parts.concat(), expires);
            self.follow_up(now);
        } else if now < expires {
            self.sent.write((SocketAddrV4::new(self.own, self.listener), client.address), |it| {
                parts.iter().for_each(|part| it.extend(*part))
            });
        }
    }

    fn send_to_peer(&mut self, port: u16, peer: SocketAddr, datagram: &[u8]) {
        self.sent.push((SocketAddrV4::new(self.own, port), peer), datagram);
    }

    fn pass_to_workers(&mut self, port: u16, from: SocketAddr, datagram: &[u8]) {
        self.passed.push((port, from), datagram);
    }
}
