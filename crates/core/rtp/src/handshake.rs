//! Drops late copies of a DTLS handshake's packets.
//!
//! werift and a sidecar retransmit the very same bytes, which must pass for as long as they may be needed. They are not
//! once both ends have sent what only a finished handshake allows.

use std::collections::VecDeque;

use crate::duplicates::digest;
use crate::{Protocol, is_channel_data};

/// So many packets are kept. A handshake with large certificates has about ten in each direction.
const MOST_PACKETS: usize = 32;

/// The handshakes that one client has been sent.
#[derive(Default)]
pub struct Handshake {
    /// Those of their latest packets, newest first.
    #[expect(clippy::box_collection, reason = "it is rare, and each packet reads what lies beside it")]
    digests: Option<Box<VecDeque<u64>>>,
    /// Since the newest, the client has sent media or data, and has been sent some.
    has_sent: bool,
    has_received: bool,
}

impl Handshake {
    /// Notes a `packet` from the client.
    #[inline]
    pub fn on_sent(&mut self, packet: &[u8]) {
        self.has_sent = self.has_sent || needs_keys(packet);
    }

    /// Notes a `packet` for the client, and says whether it is a copy from a handshake that has finished.
    #[inline]
    pub fn is_copy(&mut self, packet: &[u8]) -> bool {
        if needs_keys(packet) {
            self.has_received = true;
        } else if matches!(packet, [20..=22, 0xfe, ..]) || crate::is_dtls_data(packet) {
            let (digest, digests) = (digest(packet), self.digests.get_or_insert_default());
            if digests.contains(&digest) {
                return self.has_sent && self.has_received;
            }
            digests.truncate(MOST_PACKETS - 1);
            digests.push_front(digest);
            (self.has_sent, self.has_received) = (false, false);
        }
        false
    }
}

#[inline]
fn needs_keys(packet: &[u8]) -> bool {
    Protocol::of(packet).is_media() || is_channel_data(packet)
}
