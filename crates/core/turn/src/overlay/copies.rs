//! Drops the copies of an RTP or DTLS packet that its sender's own uplink has made.
//!
//! A packet that is sent again after a NACK is dropped too, if it has the very same bytes and its receiver has been handed
//! it once: the server can't tell it from a copy. Browsers resend video on a stream of its own (RFC 4588), which passes.
//!
//! DTLS numbers every record anew, even one that it resends (RFC 6347, section 4.1).

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use wire::{Instant, Span};

/// How long a packet is remembered, and the most that are. A later copy is dropped for its age.
const MEMORY: Span = Span::from_secs(1);
const MOST_PACKETS: usize = 512;

struct Handed {
    at: Instant,
    hash: u64,
    /// Its SSRC and sequence number, if it looks like RTP.
    position: Option<(u32, u16)>,
}

/// What one client has lately been handed from one peer.
#[derive(Default)]
pub struct Copies {
    handed: VecDeque<Handed>,
}

impl Copies {
    /// Whether a `packet` for the client is a copy. If not, it counts as handed over.
    pub fn is_copy(&mut self, now: Instant, packet: &[u8]) -> bool {
        let position = match rtp::Header::of(packet) {
            Some(header) => Some((header.ssrc, header.sequence)),
            _ if rtp::is_dtls_data(packet) => None,
            _ => return false,
        };
        while self.handed.pop_front_if(|it| now > it.at + MEMORY).is_some() {}
        let hash = FxBuildHasher.hash_one(packet);
        if self.handed.iter().any(|it| it.hash == hash) && position.is_none_or(|it| self.counts_up(it.0)) {
            return true;
        }
        if self.handed.len() == MOST_PACKETS {
            self.handed.pop_front();
        }
        self.handed.push_back(Handed { at: now, hash, position });
        false
    }

    /// Whether a stream's numbers go up by one, as RTP's do (RFC 3550, A.1). Other data may look like RTP, and be repeated
    /// on purpose.
    fn counts_up(&self, ssrc: u32) -> bool {
        let stream = self.handed.iter().filter_map(|it| it.position).filter(|it| it.0 == ssrc);
        stream.clone().zip(stream.skip(1)).any(|(last, next)| next.1 == last.1.wrapping_add(1))
    }
}
