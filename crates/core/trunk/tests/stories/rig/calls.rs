//! The calls that cross the hop, and the check and the tally of what arrives.

use std::cmp::Reverse;

use ::wire::{Instant, Kind, LIFETIME, Span, TrafficClass, mix};
use meshline_trunk::Payload;

use super::{FAR, NEAR, Rig, ms};

/// The access leg before the hop, and the one after it.
const ACCESS: Span = ms(10);
/// What the layers above add to a payload.
const HEADERS: usize = 40;

/// A payload that was sent, and what became of it.
pub struct Packet {
    pub from: usize,
    pub sent_at: Instant,
    pub payload: usize,
    /// Its age on arrival: in truth, and as the trunk told it.
    pub ages: Option<(Span, Span)>,
}

/// The fate of some packets.
#[derive(Debug)]
pub struct Tally {
    /// The shares that never came in time, and that took 300 ms or more.
    pub lost: f64,
    pub late: f64,
    /// From mouth to ear.
    pub p99: Span,
    pub payload: u64,
}

/// The next packet of a stream: when, from which end, and for video, which frame.
pub(super) type Due = Reverse<(Instant, usize, Option<u64>)>;

impl Rig {
    /// Starts so many two-way calls, of which `video` have video too.
    pub fn start_calls(&mut self, calls: u64, video: u64) {
        self.start_streams(NEAR, calls, video);
        self.start_streams(FAR, calls, video);
    }

    pub fn start_streams(&mut self, from: usize, calls: u64, video: u64) {
        for call in 0..calls {
            let luck = mix(mix(self.seed, self.now.0), call * 2 + from as u64);
            self.streams.push(Reverse((self.now + Span(luck % 20_000), from, None)));
            if call < video {
                self.streams.push(Reverse((self.now + Span(luck % 33_333), from, Some(luck >> 40))));
            }
        }
    }

    pub fn stop_calls(&mut self) {
        self.streams.clear();
    }

    /// Hands one payload to a trunk.
    pub fn send(&mut self, from: usize, payload: usize) -> bool {
        self.send_as(from, payload, if payload > 100 { TrafficClass::Video } else { TrafficClass::Audio })
    }

    pub fn send_as(&mut self, from: usize, payload: usize, class: TrafficClass) -> bool {
        let (id, peer) = (self.packets.len() as u64, self.ends[from].peer);
        self.packets.push(Packet { from, sent_at: self.now - ACCESS, payload, ages: None });
        let head = if self.marks_audio { id << 8 | Kind::Audio as u64 } else { id };
        let (endpoint, now) = self.at(from);
        let (sent_at, body) = (now - ACCESS, &[id as u8; 1_300][..payload + HEADERS - 8]);
        let payload = Payload {
            sent_at: sent_at.into(),
            deadline: sent_at + LIFETIME - ACCESS,
            class,
            flow: 0,
            content: meshline_trunk::Content::Media,
            head: &head.to_le_bytes(),
            body,
        };
        peer.is_some_and(|peer| endpoint.send(now, peer, payload))
    }

    /// Stops the calls, lets their packets land, and tallies those sent from `since` on.
    pub fn finish(&mut self, since: Instant) -> Tally {
        self.stop_calls();
        self.run(LIFETIME);
        let packets = || self.packets.iter().filter(|packet| packet.sent_at + ACCESS >= since);
        let mut delays: Vec<_> = packets().filter_map(|packet| Some(packet.ages?.0 + ACCESS)).collect();
        delays.retain(|&delay| delay <= LIFETIME);
        delays.sort_unstable();
        let sent = packets().count() as f64;
        Tally {
            lost: 1.0 - delays.len() as f64 / sent,
            late: delays.iter().filter(|&&delay| delay >= ms(300)).count() as f64 / sent,
            p99: delays.get(delays.len() * 99 / 100).copied().unwrap_or_default(),
            payload: packets().map(|packet| packet.payload as u64).sum(),
        }
    }

    /// Sends the next audio packet or video frame: 1.5 Mbit/s, with every sixtieth frame five times the size.
    pub(super) fn speak(&mut self) {
        let Some(Reverse((at, from, frame))) = self.streams.pop() else { return };
        let (mut bytes, period) = match frame {
            None => (100, ms(20)),
            Some(frame) => (if frame % 60 == 0 { 5 * 5_860 } else { 5_860 }, Span(33_333)),
        };
        self.streams.push(Reverse((at + period, from, frame.map(|frame| frame + 1))));
        while bytes > 0 && self.now >= self.ends[from].paused_until {
            self.send(from, bytes.min(1_200));
            bytes -= bytes.min(1_200);
        }
    }

    pub(super) fn check(&mut self, told: Span, payload: &[u8]) {
        let (id, body) = payload.split_first_chunk().expect("a payload begins with its number");
        let id = u64::from_le_bytes(*id) >> if self.marks_audio { 8 } else { 0 };
        let packet = &mut self.packets[id as usize];
        assert!(
            payload.len() == packet.payload + HEADERS && body.iter().all(|&byte| byte == id as u8),
            "damaged"
        );
        let age = self.now - packet.sent_at;
        // A clock that reads under a minute can't express a much earlier send time.
        assert!(told + self.flattery >= age.min(Span::from_secs(10)), "{age:?} old, but said to be {told:?}");
        assert_eq!(packet.ages.replace((age, told)), None, "delivered twice");
    }
}
