//! A datagram that waits until its party next runs.
//!
//! With thousands of parties to a thread, most of a packet's cost is fetching its party's state from memory. A party
//! that reads its input when it next sends needs that once for two packets. It is told the true time of arrival, so it
//! delivers and records the same; only what it does in answer is up to a packet's interval late.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use wire::{Instant, Purpose};

/// A packet of audio with all its headers is no longer than this.
const LONGEST: usize = 200;

pub struct Unread {
    pub arrived: Instant,
    pub from: SocketAddr,
    pub datagram: ArrayVec<u8, LONGEST>,
}

impl Unread {
    /// None unless `datagram` could be audio.
    pub fn new(arrived: Instant, from: SocketAddr, datagram: &[u8]) -> Option<Self> {
        let datagram = datagram.try_into().ok().filter(|_| Purpose::of(datagram) == Purpose::Traffic)?;
        Some(Self { arrived, from, datagram })
    }
}
