//! DTLS with the records' real headers, since a TURN server can tell a handshake's stages only by those.

use wire::{Instant, mix};

use crate::webrtc::handshake::Handshake;

/// Content types, and the first byte of a protected record of DTLS 1.3 in epoch 0.
const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const UNIFIED: u8 = 0x2c;

/// Types of handshake message.
const CLIENT_HELLO: u8 = 1;
const SERVER_HELLO: u8 = 2;
const CERTIFICATE: u8 = 11;

/// The body of a hello, or of a short protected message.
const SHORT: usize = 40;

/// Browsers of today use both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Version {
    /// RFC 6347. Each end sends a protected record before the other is connected, and an alert shows as one.
    V12,
    /// RFC 9147. The client is connected by the server's first flight, and all that follows the hellos looks alike.
    V13,
}

/// One end. The last byte of each datagram is the number of its flight, and the other bytes of a body are noise.
pub struct Dtls {
    version: Version,
    handshake: Handshake,
    records: u16,
    noise: u64,
}

impl Dtls {
    pub fn new(version: Version, is_client: bool, seed: u64) -> Self {
        Self { version, handshake: Handshake::new(is_client), records: 0, noise: seed }
    }

    pub fn is_connected(&self) -> bool {
        self.handshake.last_flight() >= if self.version == Version::V12 { 3 } else { 2 }
    }

    /// Takes any packet from the far end.
    pub fn handle(&mut self, now: Instant, packet: &[u8]) {
        if let &[20..=63, .., flight] = packet {
            self.handshake.handle(now, &[HANDSHAKE, flight]);
        }
    }

    /// Its next flight, if that is due.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<u8>> {
        let (bytes, flight) = (self.handshake.poll(now)?.len(), self.handshake.last_flight() + 1);
        let records = match (self.version, flight) {
            (_, 1) => vec![self.plain(CLIENT_HELLO, bytes)],
            (Version::V12, 2) => vec![self.plain(SERVER_HELLO, bytes)],
            (Version::V12, 3) => vec![self.plain(CERTIFICATE, bytes), self.finished()],
            (Version::V12, _) => vec![self.finished()],
            (Version::V13, 2) => vec![self.plain(SERVER_HELLO, SHORT), self.unified(2, bytes)],
            (Version::V13, 3) => vec![self.unified(2, bytes)],
            (Version::V13, _) => vec![self.unified(3, bytes)],
        };
        Some(ending_in(flight, records.concat()))
    }

    /// The alert with which a connection is closed.
    pub fn close(&mut self) -> Vec<u8> {
        ending_in(
            0,
            if self.version == Version::V12 { self.record(ALERT, 1, 26) } else { self.unified(3, 19) },
        )
    }

    pub fn deadline(&self) -> Instant {
        self.handshake.deadline()
    }

    fn plain(&mut self, message: u8, bytes: usize) -> Vec<u8> {
        let mut record = self.record(HANDSHAKE, 0, bytes);
        let start = record.len() - bytes;
        record[start] = message;
        record
    }

    fn finished(&mut self) -> Vec<u8> {
        [self.record(CHANGE_CIPHER_SPEC, 0, 1), self.record(HANDSHAKE, 1, SHORT)].concat()
    }

    fn record(&mut self, kind: u8, epoch: u8, bytes: usize) -> Vec<u8> {
        self.after(&[kind, 0xfe, 0xfd, 0, epoch, 0, 0, 0, 0], bytes)
    }

    fn unified(&mut self, epoch: u8, bytes: usize) -> Vec<u8> {
        self.after(&[UNIFIED | epoch], bytes)
    }

    /// A record that has this `head`, then the end of its number, its length and a body of so many `bytes`.
    fn after(&mut self, head: &[u8], bytes: usize) -> Vec<u8> {
        self.records = self.records.wrapping_add(1);
        let mut record = [head, &self.records.to_be_bytes(), &(bytes as u16).to_be_bytes()].concat();
        record.extend((0..bytes).map(|at| mix(self.noise, u64::from(self.records) << 16 | at as u64) as u8));
        record
    }
}

fn ending_in(flight: u8, mut datagram: Vec<u8>) -> Vec<u8> {
    datagram.last_mut().into_iter().for_each(|last| *last = flight);
    datagram
}
