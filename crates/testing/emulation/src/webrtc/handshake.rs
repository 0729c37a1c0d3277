//! The four flights of a DTLS 1.3 handshake, with their timing and none of their content.

use wire::{Instant, Span};

/// The first byte of a handshake record.
const RECORD: u8 = 22;

/// The client's hello, the server's answer, the client's finish, and the server's acknowledgement.
const FLIGHT_BYTES: [usize; 4] = [300, 900, 600, 40];

/// The wait before a flight is repeated doubles from the first of these to the second.
const RETRANSMISSION: [Span; 2] = [Span::from_millis(50), Span::from_secs(3)];

pub struct Handshake {
    /// The number of the last flight that has come, from 1, or 0.
    received: u8,
    /// When its own next flight is due, and the wait after that.
    due: Instant,
    wait: Span,
    records: u32,
}

impl Handshake {
    pub fn new(is_client: bool) -> Self {
        let due = if is_client { Instant(0) } else { Instant::NEVER };
        Self { received: 0, due, wait: RETRANSMISSION[0], records: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.received >= 2
    }

    /// The number of the last flight that has come, from 1, or 0.
    pub fn last_flight(&self) -> u8 {
        self.received
    }

    pub fn handle(&mut self, now: Instant, datagram: &[u8]) {
        if let &[RECORD, flight @ 1..=4, ..] = datagram
            && flight >= self.received
        {
            (self.received, self.wait) = (flight, RETRANSMISSION[0]);
            self.due = if flight < 4 { now } else { Instant::NEVER };
        }
    }

    /// Its next flight, if that is due.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<u8>> {
        if now < self.due {
            return None;
        }
        self.records += 1;
        let mut record = [&[RECORD, self.received + 1][..], &self.records.to_be_bytes()].concat();
        record.resize(FLIGHT_BYTES[usize::from(self.received)], 0);
        // The last flight is sent only in answer.
        self.due = if self.received < 3 { now + self.wait } else { Instant::NEVER };
        self.wait = RETRANSMISSION[1].min(self.wait * 2);
        Some(record)
    }

    pub fn deadline(&self) -> Instant {
        self.due
    }
}
