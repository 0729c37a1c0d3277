//! The daemon's part in serving TURN: it runs one shipped [`Server`] for each lane, gives it its sockets, and carries its
//! batches to the lanes and back.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use emulation::tcp::{Event, Listener, Segment};
use emulation::{Clock, Dice, Fleet};
use turn::{Client, Commons, Rules, Server, Settings, Sockets};
use wire::{Batch, Directory, Instant, RelayId, mix};

use super::thread::Thread;
use crate::engine::{Envelope, Sack};

/// Datagrams, each with the port that it leaves from and where it goes.
pub type Sent = Batch<(u16, SocketAddr)>;

/// What waits in the kernel for a worker, besides datagrams.
enum Input {
    Message(Instant, Client, Vec<u8>),
    Closed(Client),
}

/// The host's sockets. They run on the observer's clock, and go on while the process is paused.
struct Kernel {
    now: Instant,
    clock: Clock,
    listener: u16,
    datagrams: Sack,
    tcp: Listener<SocketAddr>,
    /// The number of each connection, and of the latest.
    numbers: BTreeMap<SocketAddr, u64>,
    accepted: u64,
    inputs: Vec<Input>,
    /// From one worker for the others: the port that each is for, and where it came from.
    passed: Sent,
    sent: Sent,
}

/// A relay's TURN server.
pub struct Turn {
    workers: Vec<Server>,
    kernel: Kernel,
    settings: Settings,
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
        let listener = fleet.turn_port;
        let kernel =
            Kernel { now, clock, listener, datagrams, tcp, numbers, accepted: 0, inputs, passed, sent };
        Self { workers: (0..lanes).map(worker).collect(), kernel, settings }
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
        let Self { workers, kernel, .. } = self;
        let (clock, reading, count) = (kernel.clock, kernel.clock.read(now), workers.len() as u64);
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
            workers[worker_of(client)].handle_client(reading, arrived.min(reading), client, datagram, kernel);
            lanes[worker_of(client)].spend_on_callers(now, 1);
        });
        kernel.datagrams = datagrams;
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
            workers.iter_mut().for_each(|it| it.handle_peer(reading, port, from, datagram, kernel));
        }
        for worker in workers {
            worker.advance(reading, kernel);
            lanes.iter_mut().zip(worker.outboxes()).for_each(|(lane, batch)| lane.take_embedded(now, batch));
        }
    }

    /// Gives the workers what the lanes have for them, and says when they next need to run.
    pub fn collect(&mut self, now: Instant, lanes: &mut [Thread]) -> Instant {
        let Self { workers, kernel, .. } = self;
        for (number, worker) in workers.iter_mut().enumerate() {
            let batches = lanes.iter_mut().filter_map(|it| it.relay.embedded_outboxes().get_mut(number));
            let mut items = 0;
            for batch in batches.filter(|it| !it.is_empty()) {
                items += batch.len() as u64;
                worker.handle_edge(kernel.clock.read(now), batch, kernel);
            }
            lanes[number].spend_on_callers(now, items);
        }
        let deadlines = workers.iter().map(|it| kernel.clock.when(it.deadline()));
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
                Event::Segment(segment) => self.sent.push((self.listener, address), &segment),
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
            self.sent
                .write((self.listener, client.address), |it| parts.iter().for_each(|part| it.extend(*part)));
        }
    }

    fn send_to_peer(&mut self, port: u16, peer: SocketAddr, datagram: &[u8]) {
        self.sent.push((port, peer), datagram);
    }

    fn pass_to_workers(&mut self, port: u16, from: SocketAddr, datagram: &[u8]) {
        self.passed.push((port, from), datagram);
    }
}
