//! The datagrams of a modelled connection.

use std::hash::Hasher;

use rustc_hash::FxHasher;
use wire::Span;

/// mark(1) number(4) next expected(4) later ones received(8) wait(4) checksum(3): as much as TCP adds beyond UDP.
const HEADER: usize = 24;
const CHECKSUM: usize = 3;

/// First bytes, with which no message of TURN begins.
pub(super) const DATA: u8 = 0xf0;
pub(super) const ACK: u8 = 0xf4;
pub(super) const RESET: u8 = 0xf8;

/// One datagram of a connection.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    pub(super) mark: u8,
    /// Its place in the stream, if it has a message.
    pub(crate) number: u32,
    pub(super) next_expected: u32,
    pub(super) later: u64,
    /// How long ago its message was written.
    pub(crate) wait: Span,
    pub(crate) message: &'a [u8],
}

impl<'a> Segment<'a> {
    pub(super) const RESET: Self =
        Self { mark: RESET, number: 0, next_expected: 0, later: 0, wait: Span::ZERO, message: &[] };

    /// Whether `datagram` claims to be one. Any other is UDP.
    pub fn is_marked(datagram: &[u8]) -> bool {
        matches!(datagram, [DATA | ACK | RESET, ..])
    }

    /// Nothing, if `datagram` is no segment or was damaged on its way.
    pub fn read(datagram: &'a [u8]) -> Option<Self> {
        let (header, message) =
            datagram.split_first_chunk::<HEADER>().filter(|_| Self::is_marked(datagram))?;
        let (fields, sum) = header.split_at(HEADER - CHECKSUM);
        let field =
            |at: usize, bytes| fields[at..at + bytes].iter().fold(0, |sum, &it| sum << 8 | u64::from(it));
        (sum == checksum(fields, message)).then(|| Self {
            mark: fields[0],
            number: field(1, 4) as u32,
            next_expected: field(5, 4) as u32,
            later: field(9, 8),
            wait: Span(field(17, 4)),
            message,
        })
    }

    /// Whether it opens a connection. That is an empty first message.
    pub fn is_syn(&self) -> bool {
        self.mark == DATA && self.number == 0 && self.message.is_empty()
    }

    pub(super) fn write(&self) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(HEADER + self.message.len());
        datagram.push(self.mark);
        datagram.extend(self.number.to_be_bytes());
        datagram.extend(self.next_expected.to_be_bytes());
        datagram.extend(self.later.to_be_bytes());
        datagram.extend((self.wait.0 as u32).to_be_bytes());
        datagram.extend(checksum(&datagram, self.message));
        datagram.extend(self.message);
        datagram
    }
}

fn checksum(fields: &[u8], message: &[u8]) -> [u8; CHECKSUM] {
    let mut hasher = FxHasher::default();
    hasher.write(fields);
    hasher.write(message);
    *hasher.finish().to_be_bytes().first_chunk().expect("it has eight bytes")
}
