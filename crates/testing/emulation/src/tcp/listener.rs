//! The ends of modelled connections at a server's host.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wire::Instant;

use super::segment::RESET;
use super::{Connection, Segment};

/// What happens to one connection.
pub enum Event {
    /// A client has dialled.
    Opened,
    /// This segment must be sent to it.
    Segment(Vec<u8>),
    /// This message has come from it.
    Message(Vec<u8>),
    /// It has closed the connection.
    Closed,
}

/// Connections, each known by its client's address `A`.
pub struct Listener<A> {
    connections: BTreeMap<A, Connection>,
    alarms: BTreeSet<(Instant, A)>,
    events: VecDeque<(A, Event)>,
}

impl<A> Default for Listener<A> {
    fn default() -> Self {
        Self { connections: BTreeMap::new(), alarms: BTreeSet::new(), events: VecDeque::new() }
    }
}

impl<A: Copy + Ord> Listener<A> {
    /// Takes a datagram from a `client`. One of an unknown connection is answered with a reset.
    pub fn handle(&mut self, now: Instant, client: A, datagram: &[u8]) {
        let Some(segment) = Segment::read(datagram) else { return };
        let is_known = self.connections.contains_key(&client);
        if !is_known && segment.is_syn() {
            self.connections.insert(client, Connection::default());
            self.events.push_back((client, Event::Opened));
        } else if !is_known && segment.mark != RESET {
            self.close(client);
        }
        self.with(now, client, |it| it.handle(now, segment));
    }

    /// See [`Connection::write`].
    pub fn write(&mut self, now: Instant, client: A, message: Vec<u8>, expires: Instant) {
        self.with(now, client, |it| it.write(now, message, expires));
    }

    /// Resets a connection.
    pub fn close(&mut self, client: A) {
        self.events.push_back((client, Event::Segment(Segment::RESET.write())));
        if let Some(connection) = self.connections.remove(&client) {
            self.alarms.remove(&(connection.deadline(), client));
        }
    }

    /// Runs the timers that are due.
    pub fn advance(&mut self, now: Instant) {
        while let Some(&(_, client)) = self.alarms.first().filter(|it| it.0 <= now) {
            self.with(now, client, |_| ());
        }
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        self.alarms.first().map_or(Instant::NEVER, |it| it.0)
    }

    /// The next thing that has happened.
    pub fn poll_event(&mut self) -> Option<(A, Event)> {
        self.events.pop_front()
    }

    fn with(&mut self, now: Instant, client: A, act: impl FnOnce(&mut Connection)) {
        let Some(connection) = self.connections.get_mut(&client) else { return };
        self.alarms.remove(&(connection.deadline(), client));
        act(connection);
        connection.advance(now, |segment| self.events.push_back((client, Event::Segment(segment.into()))));
        self.events.extend(std::iter::from_fn(|| connection.read()).map(|it| (client, Event::Message(it))));
        if connection.is_closed() {
            self.connections.remove(&client);
            self.events.push_back((client, Event::Closed));
        } else if connection.deadline() != Instant::NEVER {
            self.alarms.insert((connection.deadline(), client));
        }
    }
}
