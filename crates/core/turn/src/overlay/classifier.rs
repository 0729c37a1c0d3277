//! Classifies packets as audio or video. SRTP hides a packet's content but not its size or SSRC, and a payload type
//! means nothing without the SDP, so a flow is video if it is too big to be speech.

use stun_types::message::MessageHeader;
use wire::{Bucket, Instant, Kind, Rate, Span};

/// What a packet costs the overlay beyond its own bytes, at most.
const OVERHEAD: usize = 105;

/// No speech packet is larger: this is 60 ms of Opus at 64 kbit/s with redundancy. A key frame's are 1,200.
const LARGEST_AUDIO: usize = 700;

/// No speech is faster, with every header: G.711 costs 111 kbit/s. The burst lets a DTLS handshake by.
const FASTEST_AUDIO: Rate = Rate::from_kbps(160);
const BURST: Span = Span::from_millis(400);

/// Audio comes in a burst after any stall. So an RTP flow of small packets is video only if it stays too fast this long.
const LONGEST_BURST: Span = Span::from_secs(1);

/// How long a flow is remembered, and stays video, after the last sign of it. A still screen sends little.
pub const MEMORY: Span = Span::from_secs(15);

/// The most flows tracked: audio, three video layers and their retransmissions, feedback, data, and a few more.
const MOST_FLOWS: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Name {
    Rtp {
        ssrc: u32,
    },
    /// RTCP and ICE checks. They are a separate flow so that a busy data channel can't get them shed.
    Upkeep,
    Other,
}

impl Name {
    /// By RFC 7983 and RFC 5761, which is how the client itself tells them apart.
    fn of(packet: &[u8]) -> Self {
        match *packet {
            [128..=191, 192..=223, ..] => Self::Upkeep,
            [128..=191, _, _, _, _, _, _, _, a, b, c, d, ..] => {
                Self::Rtp { ssrc: u32::from_be_bytes([a, b, c, d]) }
            }
            [0..=3, ..] if MessageHeader::from_bytes(packet).is_ok() => Self::Upkeep,
            _ => Self::Other,
        }
    }
}

struct Flow {
    name: Name,
    seen: Instant,
    pace: Bucket,
    /// When it last kept well within the pace of speech.
    calm: Instant,
    video_until: Instant,
}

#[derive(Default)]
pub struct Classifier {
    flows: Vec<Flow>,
}

impl Classifier {
    pub fn classify(&mut self, now: Instant, packet: &[u8]) -> Kind {
        let flow = self.flow(now, Name::of(packet));
        let is_large = matches!(flow.name, Name::Rtp { .. }) && packet.len() > LARGEST_AUDIO;
        if flow.pace.debt(now) <= BURST / 2 {
            flow.calm = now;
        }
        let is_fast = !flow.pace.take(now, packet.len() + OVERHEAD, FASTEST_AUDIO, BURST);
        let is_burst = matches!(flow.name, Name::Rtp { .. }) && now < flow.calm + LONGEST_BURST;
        if is_large || (is_fast && !is_burst) {
            flow.video_until = now + MEMORY;
        }
        flow.seen = now;
        if is_fast || now < flow.video_until { Kind::Video } else { Kind::Audio }
    }

    fn flow(&mut self, now: Instant, name: Name) -> &mut Flow {
        if let Some(at) = self.flows.iter().position(|flow| flow.name == name) {
            return &mut self.flows[at];
        }
        self.flows.retain(|flow| now - flow.seen < MEMORY);
        if self.flows.len() >= MOST_FLOWS && matches!(name, Name::Rtp { .. }) {
            return self.flow(now, Name::Other);
        }
        self.flows.push_mut(Flow { name, seen: now, pace: Bucket::default(), calm: now, video_until: now })
    }
}
