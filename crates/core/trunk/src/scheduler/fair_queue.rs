//! The packets of one class that wait for one link, served by deficit round robin (Shreedhar and Varghese, 1995).
//!
//! As in fq_codel (RFC 8290), a flow has state only while it has packets waiting.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use wire::{FrameDropper, Instant, Span, TrafficClass};

use super::Queued;
use crate::Content;

/// WebRTC splits a frame into packets that differ by up to this many bytes, with their header extensions.
const EVEN_SPLIT: usize = 32;

/// In a standing queue a frame is begun only with this long to spare. Otherwise the head of each frame would be sent
/// just as it expires, and no frame whole.
const FRAME_TIME: Span = Span::from_millis(60);

#[derive(Default)]
struct Flow {
    packets: VecDeque<Queued>,
    deficit: i32,
    /// It has lost a packet since it was last empty, so its queue is not just a burst.
    has_dropped: bool,
    /// The first packet continues a frame that has begun to leave.
    is_mid_frame: bool,
}

impl Flow {
    /// Makes the first packet expire now, if the queue is a standing one and its frame could not be finished in time.
    fn expire_early(&mut self, now: Instant) {
        let head = &mut self.packets[0];
        if self.has_dropped && !self.is_mid_frame && may_be_video(head) && now + FRAME_TIME > head.expires {
            head.expires = Instant(0);
        }
    }
}

#[derive(Default)]
pub struct FairQueue {
    flows: FxHashMap<u32, Flow>,
    /// The keys of `flows`, in the order of their turns.
    round: VecDeque<u32>,
    bytes: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.round.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, packet: Queued) {
        self.bytes += packet.payload.len();
        let flow = self.flows.entry(packet.flow).or_default();
        if flow.packets.is_empty() {
            flow.deficit = quantum(&packet);
            self.round.push_back(packet.flow);
        }
        flow.packets.push_back(packet);
    }

    /// Takes the next packet. One that has expired by `now` costs its flow nothing, not even its turn.
    pub fn pop(&mut self, now: Instant) -> Option<Queued> {
        loop {
            let key = *self.round.front()?;
            let flow = self.flows.get_mut(&key).expect("a flow in the round has packets");
            flow.expire_early(now);
            let size = flow.packets[0].payload.len();
            let cost = if now > flow.packets[0].expires { 0 } else { size as i32 };
            if flow.deficit < cost {
                flow.deficit += quantum(&flow.packets[0]);
                self.round.rotate_left(1);
                continue;
            }
            flow.deficit -= cost;
            self.bytes -= size;
            let packet = flow.packets.pop_front();
            flow.has_dropped |= cost == 0;
            flow.is_mid_frame = false;
            // A turn ends with its frame, so that after a stall every stream shows a picture within one round.
            match flow.packets.front().zip(packet.as_ref()) {
                Some((next, sent)) if cost > 0 && !is_same_frame(sent, next) => flow.deficit = 0,
                Some(_) => flow.is_mid_frame = cost > 0,
                None => {
                    self.flows.remove(&key);
                    self.round.pop_front();
                }
            }
            return packet;
        }
    }

    /// Shows each packet to `keep`, and removes those that it does not.
    pub fn retain(&mut self, mut keep: impl FnMut(&Queued) -> bool) {
        self.round.retain(|key| {
            let flow = self.flows.get_mut(key).expect("a flow in the round has packets");
            flow.packets.retain(|packet| {
                let is_kept = keep(packet);
                self.bytes -= if is_kept { 0 } else { packet.payload.len() };
                flow.has_dropped |= !is_kept;
                is_kept
            });
            !flow.packets.is_empty() || self.flows.remove(key).is_none()
        });
    }
}

/// The bytes that a stream may send in one turn. Video is useful only in whole frames, so a turn holds a key frame. In
/// the class of audio that is a key frame at the minimum rate.
fn quantum(packet: &Queued) -> i32 {
    if may_be_video(packet) || packet.class >= TrafficClass::Video { 32_000 } else { 1_500 }
}

fn may_be_video(packet: &Queued) -> bool {
    packet.class > TrafficClass::Audio && packet.content == Content::Media
}

/// Whether two packets belong to one video frame. A stalled sender sends several frames at once, but each still ends
/// with a shorter packet.
fn is_same_frame(one: &Queued, next: &Queued) -> bool {
    one.sent_at.earliest().0.abs_diff(next.sent_at.earliest().0) <= FrameDropper::SAME_FRAME.0
        && one.payload.len() + EVEN_SPLIT >= next.payload.len()
}
