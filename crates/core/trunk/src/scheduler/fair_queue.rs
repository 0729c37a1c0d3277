//! The packets of one class that wait for one link, served by deficit round robin (Shreedhar and Varghese, 1995).
//!
//! As in fq_codel (RFC 8290), a flow has state only while it has packets waiting.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use wire::{FrameDropper, Instant, TrafficClass};

use super::Queued;

/// WebRTC splits a frame into packets that differ by up to this many bytes, with their header extensions.
const EVEN_SPLIT: usize = 32;

#[derive(Default)]
struct Flow {
    packets: VecDeque<Queued>,
    deficit: i32,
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
            flow.deficit = quantum(packet.class);
            self.round.push_back(packet.flow);
        }
        flow.packets.push_back(packet);
    }

    /// Takes the next packet. One that has expired by `now` costs its flow nothing, not even its turn.
    pub fn pop(&mut self, now: Instant) -> Option<Queued> {
        loop {
            let key = *self.round.front()?;
            let flow = self.flows.get_mut(&key).expect("a flow in the round has packets");
            let size = flow.packets[0].payload.len();
            let cost = if now > flow.packets[0].expires { 0 } else { size as i32 };
            if flow.deficit < cost {
                flow.deficit += quantum(flow.packets[0].class);
                self.round.rotate_left(1);
                continue;
            }
            flow.deficit -= cost;
            self.bytes -= size;
            let packet = flow.packets.pop_front();
            // A turn ends with its frame, so that after a stall every stream shows a picture within one round.
            match flow.packets.front().zip(packet.as_ref()) {
                Some((next, sent)) if cost > 0 && !is_same_frame(sent, next) => flow.deficit = 0,
                Some(_) => {}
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
                is_kept
            });
            !flow.packets.is_empty() || self.flows.remove(key).is_none()
        });
    }
}

/// The bytes that a stream may send in one turn. Video is useful only in whole frames, so a turn holds a key frame. In
/// the audio classes that is a key frame at the minimum rate.
fn quantum(class: TrafficClass) -> i32 {
    if class < TrafficClass::Video { 1_500 } else { 32_000 }
}

/// Whether two packets belong to one video frame. A stalled sender sends several frames at once, but each still ends
/// with a shorter packet.
fn is_same_frame(one: &Queued, next: &Queued) -> bool {
    one.sent_at.earliest().0.abs_diff(next.sent_at.earliest().0) <= FrameDropper::SAME_FRAME.0
        && one.payload.len() + EVEN_SPLIT >= next.payload.len()
}
