//! What a pair's call has carried. That decides when the call is over, and whether another pair continues it.

use arrayvec::ArrayVec;
use rtp::Protocol;
use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

/// The longest that a call is kept without a packet.
const IDLE: Span = Span::from_secs(60);

/// An ICE agent checks the pair that it has selected at least every 6 s (RFC 7675, section 5.1). Checks that come less
/// often are of a spare pair.
const CONSENT: Span = Span::from_secs(7);

/// How long a client of ICE keeps a call on which it has not begun to encrypt. DTLS retransmits after a second.
const UNUSED: Span = Span::from_millis(1_500);

/// ICE has found its best pair within this long of the first that works.
const SETTLING: Span = Span::from_secs(2);

/// The most streams that are remembered.
const MOST_STREAMS: usize = 16;

/// One of a pair's two clients, as one of its servers sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Near,
    Far,
}

#[repr(C)]
pub struct Usage {
    /// When it was opened or admitted, and when it was last used.
    began: Instant,
    used: Instant,
    /// When each side last sent anything but STUN.
    data: [Option<Instant>; 2],
    /// It was inherited, and has carried nothing since.
    is_untried: bool,
    /// Its first data was of a handshake, so it is not the continuation of a connection that was up.
    is_new_connection: bool,
    /// That was the handshake's very first record, so the connection has had no other pair.
    is_first_pair: bool,
    /// It has carried more than checks and the start of a handshake.
    is_established: bool,
    /// Its latest packet of DTLS was an alert, as is sent to close a connection.
    is_closing: bool,
    /// The SSRCs of its RTP, either way.
    streams: ArrayVec<u32, MOST_STREAMS>,
}

impl Usage {
    /// A packet of a call with four streams needs only so many of its first bytes.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, streams) + 5 * size_of::<u32>();

    pub fn new(now: Instant) -> Self {
        let (is_new_connection, is_first_pair, is_established, is_closing) = Default::default();
        let (is_untried, data, streams) = Default::default();
        Self {
            began: now,
            used: now,
            is_untried,
            data,
            streams,
            is_new_connection,
            is_first_pair,
            is_established,
            is_closing,
        }
    }

    /// For how long it has carried nothing, if that is more than a pause. A move is no use of it, however soon the next one comes.
    pub fn idle(&self, now: Instant) -> Option<Span> {
        Some(now - self.used).filter(|&it| self.is_untried || it >= CONSENT / 2)
    }

    /// Whether a client of ICE would have checked it since it was last used.
    pub fn has_missed_consent(&self, now: Instant) -> bool {
        now >= self.used + CONSENT
    }

    /// Notes that it continues a call with these `streams`, from a former holder of its address. One that was idle has been so `since` then.
    pub fn resume(&mut self, streams: &[u32], since: Option<Instant>) {
        (self.used, self.is_untried) = (since.unwrap_or(self.used), true);
        (self.streams, self.is_established) = (streams.iter().copied().take(MOST_STREAMS).collect(), true);
        self.began = self.began - SETTLING;
    }

    pub fn on_admitted(&mut self, now: Instant) {
        (self.began, self.used) = (now, now);
    }

    #[inline]
    pub fn on_packet(&mut self, now: Instant, from: Side, packet: &[u8]) {
        self.is_untried = false;
        match Protocol::of(packet) {
            Protocol::Stun => return self.used = if now < self.used + CONSENT { now } else { self.used },
            Protocol::Rtp(header) if !self.streams.contains(&header.ssrc) => {
                self.streams.truncate(MOST_STREAMS - 1);
                self.streams.insert(0, header.ssrc);
            }
            Protocol::Dtls => self.is_closing = is_alert(packet),
            _ => {}
        }
        if !self.is_established {
            if self.data == [None; 2] {
                (self.is_new_connection, self.is_first_pair) =
                    (rtp::is_handshake(packet), is_first_record(packet));
            }
            self.is_established = !is_plain_handshake(packet);
        }
        (self.used, self.data[from as usize]) = (now, Some(now));
    }

    /// When the call is over, if nothing more comes.
    ///
    /// ICE may begin a connection on a pair, and then find a direct path. If the client's `checks_show_use`, such a call ends
    /// soon after they have stopped.
    pub fn end(&self, checks_show_use: bool) -> Instant {
        let was_brief = self.is_new_connection && self.last_data() < self.began + SETTLING;
        match checks_show_use {
            true if !self.is_established => self.last_data() + UNUSED,
            true if was_brief => self.used + CONSENT,
            _ => self.used + IDLE,
        }
    }

    /// When `side` last sent data, if it ever has.
    pub fn last_from(&self, side: Side) -> Option<Instant> {
        self.data[side as usize]
    }

    /// When either side did, or else when the call began.
    pub fn last_data(&self) -> Instant {
        self.data.into_iter().flatten().fold(self.began, Instant::max)
    }

    /// How long ago it was admitted, or else opened.
    pub fn age(&self, now: Instant) -> Span {
        now - self.began
    }

    /// Whether ICE may still be choosing its pair.
    pub fn is_settling(&self, now: Instant) -> bool {
        self.age(now) < SETTLING
    }

    pub fn streams(&self) -> &[u32] {
        &self.streams
    }

    pub fn is_new_connection(&self) -> bool {
        self.is_new_connection
    }

    pub fn is_first_pair(&self) -> bool {
        self.is_first_pair
    }

    /// Whether it has carried a connection that neither client has closed.
    pub fn is_open(&self) -> bool {
        self.is_established && !self.is_closing
    }
}

/// Whether `packet` is only DTLS handshake records of epoch 0. No handshake finishes by those, since Finished is encrypted.
pub fn is_plain_handshake(mut packet: &[u8]) -> bool {
    while let [22, 0xfe, _, 0, 0, _, _, _, _, _, _, high, low, rest @ ..] = packet {
        match rest.get(usize::from(u16::from_be_bytes([*high, *low]))..) {
            Some([]) => return true,
            Some(next) => packet = next,
            None => break,
        }
    }
    false
}

/// Whether `packet` is a ClientHello with the sequence number zero. One that is sent again has a new number (RFC 6347, section 4.2.4).
fn is_first_record(packet: &[u8]) -> bool {
    is_plain_handshake(packet) && matches!(packet[5..], [0, 0, 0, 0, 0, 0, _, _, 1, ..])
}

/// DTLS 1.3 hides a record's type. But only an alert is so short: a header, two bytes, the type and a tag (RFC 9147).
fn is_alert(packet: &[u8]) -> bool {
    matches!(packet, [21, ..]) || (matches!(packet, [0x20..=0x3f, ..]) && packet.len() <= 5 + 2 + 1 + 16)
}
