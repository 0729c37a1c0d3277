//! The route to one edge: its transport race, and the connections that the race opens.

use std::net::SocketAddr;

use wire::{EdgeHint, Instant, Span};

use super::Sockets;
use super::race::{Race, Transport};
use super::tls::Connection;

/// Timeout of a connection attempt. It takes three RTTs, and TCP retransmits a lost SYN after one second.
const LONGEST_ATTEMPT: Span = Span::from_secs(4);

/// The least time between attempts at one address. A relay takes about this long to restart.
const BETWEEN_ATTEMPTS: Span = Span::from_secs(1);

pub struct Route {
    /// The one address by which the caller knows the edge.
    pub edge: SocketAddr,
    pub race: Race,
    /// The last connection to win a race. It is still read after a return to UDP, until the edge closes it.
    connection: Option<Connection>,
    attempts: Vec<ConnectionAttempt>,
    /// The last datagram. It is resent when another transport wins, so that a hello need not wait for its
    /// retransmission.
    last_datagram: Vec<u8>,
}

struct ConnectionAttempt {
    address: SocketAddr,
    began: Instant,
    /// None if it has failed.
    connection: Option<Connection>,
}

impl Route {
    pub fn new(edge: &EdgeHint, prefers_ipv6: bool) -> Self {
        let race = Race::new(edge, prefers_ipv6);
        Self { edge: edge.address, race, connection: None, attempts: Vec::new(), last_datagram: Vec::new() }
    }

    /// Sends one of the caller's datagrams.
    pub fn send(&mut self, now: Instant, sockets: &Sockets, datagram: &[u8]) {
        self.race.on_sent(now);
        datagram.clone_into(&mut self.last_datagram);
        self.send_last(now, sockets);
    }

    fn send_last(&mut self, now: Instant, sockets: &Sockets) {
        let datagram = &self.last_datagram;
        match self.race.current {
            Transport::Tls(_) => self.connection.iter_mut().for_each(|it| it.queue.push(now, datagram)),
            Transport::Udp(to) if sockets.send(to, datagram) => {}
            // The device has no route in this family, so there is nothing to wait for.
            Transport::Udp(to) => {
                if self.race.udp.iter().any(|&other| other != to && sockets.send(other, datagram)) {
                    self.race.restart(!to.is_ipv6());
                }
            }
        }
    }

    /// Tries a transport. If it works, [`Self::on_answer`] follows.
    pub fn attempt(&mut self, now: Instant, sockets: &Sockets, transport: Transport) {
        match transport {
            Transport::Udp(address) => _ = sockets.send(address, &sockets.ping),
            Transport::Tls(address) => self.connect(now, sockets, address),
        }
    }

    fn connect(&mut self, now: Instant, sockets: &Sockets, address: SocketAddr) {
        self.attempts.retain(|it| {
            now < it.began + if it.connection.is_some() { LONGEST_ATTEMPT } else { BETWEEN_ATTEMPTS }
        });
        if self.attempts.iter().all(|it| it.address != address) {
            let connection = Connection::open(address, &sockets.preface, sockets.poll.registry()).ok();
            self.attempts.push(ConnectionAttempt { address, began: now, connection });
        }
    }

    pub fn on_answer(&mut self, now: Instant, sockets: &Sockets, by: Transport) {
        if self.race.on_answer(now, by) {
            self.send_last(now, sockets);
        }
    }

    /// Reads each connection once, and gives `take` the edge's datagrams. Says whether there may be more.
    pub fn receive(
        &mut self,
        now: Instant,
        sockets: &Sockets,
        buffer: &mut [u8],
        mut take: impl FnMut(&mut [u8]),
    ) -> bool {
        let has_more = self.receive_answers(now, sockets, buffer);
        let Some(connection) = &mut self.connection else { return has_more };
        let by = Transport::Tls(connection.address);
        let outcome = connection.receive(buffer, |datagram| {
            self.race.on_heard(by);
            take(datagram);
        });
        outcome.inspect_err(|_| self.close(now)).unwrap_or(false) || has_more
    }

    /// Reads the pending connections. One wins when the edge echoes its preface, which a captive portal would not.
    fn receive_answers(&mut self, now: Instant, sockets: &Sockets, buffer: &mut [u8]) -> bool {
        let (mut has_more, mut winner) = (false, None);
        for attempt in &mut self.attempts {
            let (Some(connection), mut is_echoed) = (&mut attempt.connection, false) else { continue };
            match connection.receive(buffer, |datagram| is_echoed |= *datagram == sockets.preface) {
                Ok(_) if is_echoed => winner = attempt.connection.take(),
                Ok(more) => has_more |= more,
                Err(_) => attempt.connection = None,
            }
        }
        if let Some(winner) = winner.filter(|_| self.race.is_racing()) {
            let by = Transport::Tls(self.connection.insert(winner).address);
            self.on_answer(now, sockets, by);
        }
        has_more
    }

    /// Writes what the connections will take.
    pub fn flush(&mut self, now: Instant) {
        if !self.race.is_racing() {
            self.attempts.clear();
        }
        for attempt in &mut self.attempts {
            attempt.connection.take_if(|connection| connection.flush(now).is_err());
        }
        if self.connection.as_mut().is_some_and(|connection| connection.flush(now).is_err()) {
            self.close(now);
        }
    }

    fn close(&mut self, now: Instant) {
        self.connection = None;
        self.race.on_closed(now);
    }
}
