//! Drops the copies of an RTP or DTLS packet that its sender's own uplink has made.
//!
//! A copy has the very bytes of a packet that is sent again because its receiver lost it. But the receiver must ask for
//! that, in RTCP. So a client is handed a packet again only if it may have asked since it was last handed it.
//!
//! DTLS numbers every record anew, even one that it resends (RFC 6347, section 4.1). So a repeat of those is always a copy.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use wire::{Instant, Span};

/// How long a packet is remembered, and the most that are. A later copy is dropped for its age.
const MEMORY: Span = Span::from_secs(1);
const MOST_PACKETS: usize = 512;

/// Reports are at most 7.5 s apart (RFC 3550). After a longer silence the client may be sending them another way.
const REPORTING: Span = Span::from_secs(8);

struct Handed {
    at: Instant,
    ssrc: [u8; 4],
    sequence: u16,
    hash: u64,
    /// The client may have asked for it since.
    is_wanted: bool,
}

/// What one client has lately been handed from one peer.
#[derive(Default)]
pub struct Copies {
    handed: VecDeque<Handed>,
    reports_until: Instant,
    /// The hashes of its packets of DTLS.
    records: VecDeque<(Instant, u64)>,
}

impl Copies {
    /// Takes a packet from the client. SRTP hides what RTCP asks for, so any may ask for anything.
    pub fn on_sent(&mut self, now: Instant, packet: &[u8]) {
        if matches!(packet, [128..=191, 192..=223, ..]) {
            self.handed.iter_mut().for_each(|it| it.is_wanted = true);
            self.reports_until = now + REPORTING;
        }
    }

    /// Whether a `packet` for the client is a copy. If not, it counts as handed over.
    pub fn is_copy(&mut self, now: Instant, packet: &[u8]) -> bool {
        if is_dtls_data(packet) {
            return self.is_repeated_record(now, packet);
        }
        let &[128..=191, 0..192 | 224.., s0, s1, _, _, _, _, a, b, c, d, ..] = packet else { return false };
        let (ssrc, sequence) = ([a, b, c, d], u16::from_be_bytes([s0, s1]));
        let hash = FxBuildHasher.hash_one(packet);
        while self.handed.front().is_some_and(|it| now > it.at + MEMORY) {
            self.handed.pop_front();
        }
        let stream = self.handed.iter().filter(|it| it.ssrc == ssrc);
        let is_repeat = stream.clone().any(|it| !it.is_wanted && (it.sequence, it.hash) == (sequence, hash));
        // Other data may look like RTP, and be repeated on purpose. RTP counts up by one (RFC 3550, A.1).
        let mut steps = stream.clone().zip(stream.skip(1));
        if is_repeat && steps.any(|(last, next)| next.sequence == last.sequence.wrapping_add(1)) {
            return true;
        }
        // If its requests can't be seen here, it may ask for any packet that another has followed.
        if now >= self.reports_until {
            self.handed.iter_mut().for_each(|it| it.is_wanted |= it.ssrc == ssrc);
        }
        if self.handed.len() == MOST_PACKETS {
            self.handed.pop_front();
        }
        self.handed.push_back(Handed { at: now, ssrc, sequence, hash, is_wanted: false });
        false
    }

    fn is_repeated_record(&mut self, now: Instant, packet: &[u8]) -> bool {
        while self.records.pop_front_if(|it| now > it.0 + MEMORY).is_some() {}
        let hash = FxBuildHasher.hash_one(packet);
        if self.records.iter().any(|it| it.1 == hash) {
            return true;
        }
        if self.records.len() == MOST_PACKETS {
            self.records.pop_front();
        }
        self.records.push_back((now, hash));
        false
    }
}

/// Whether `packet` is one whole record of application data, in DTLS 1.0 or 1.2, or one encrypted record of 1.3.
fn is_dtls_data(packet: &[u8]) -> bool {
    // That of 1.3 has one or two bytes of its number, and then its length (RFC 9147, section 4).
    if let [0x24..=0x27, _, high, low, body @ ..] | [0x2c..=0x2f, _, _, high, low, body @ ..] = packet {
        return body.len() == usize::from(u16::from_be_bytes([*high, *low]));
    }
    let Some((&[23, 0xfe, 0xfd | 0xff, .., high, low], body)) = packet.split_first_chunk::<13>() else {
        return false;
    };
    body.len() == usize::from(u16::from_be_bytes([high, low]))
}
