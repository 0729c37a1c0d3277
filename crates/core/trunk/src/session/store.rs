//! The send buffer: packs payloads into bundles, and keeps them for retransmission until acknowledged or expired.

use std::collections::VecDeque;

use wire::prefetch::{Pass, USUAL_PACKET};
use wire::{Instant, TrafficClass};

use crate::format::{MAX_PAYLOAD_AGE, PAYLOAD_HEADER, unbundle};
use crate::{Payload, Payloads};

/// A packet of audio with its headers is no longer than this, and few of video are as short.
const LONGEST_SPEECH: usize = 256;

/// The payloads of one datagram.
pub struct Bundle {
    /// Where its bytes are in the store.
    start: u32,
    begun: Instant,
    pub len: u16,
    /// The earliest and the latest deadline of its payloads.
    pub first_deadline: Instant,
    pub last_deadline: Instant,
    /// The datagram that first carried it.
    pub number: u64,
    /// Parity may read it until then.
    pub covered_until: Option<Instant>,
    /// The highest class among its payloads.
    pub class: TrafficClass,
    pub only_link_state: bool,
    pub only_speech: bool,
    /// It was acknowledged, or reclaimed by the owner.
    pub settled: bool,
}

impl Bundle {
    fn place(&self) -> std::ops::Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.len)
    }
}

/// The bundles of one session, in a ring buffer. Each is identified by a running index, which wraps.
#[derive(Default)]
pub struct Store {
    /// A ring in which each bundle is in one piece.
    bytes: Box<[u8]>,
    bundles: VecDeque<Bundle>,
    first: u32,
    /// How many of the newest bundles are unsent. The very last is open to more payloads.
    unsent: usize,
}

impl Store {
    /// Adds a payload, and says whether it began a new bundle. Speech may be kept `apart` from the rest. A payload
    /// joins others only up to `most` bytes.
    pub fn push(&mut self, now: Instant, payload: &Payload, apart: bool, most: usize) -> bool {
        let len = payload.head.len() + payload.body.len();
        let deadline = payload.deadline.min(now + MAX_PAYLOAD_AGE);
        let is_speech = len <= LONGEST_SPEECH;
        let fits = |open: &Bundle| {
            !open.settled
                && usize::from(open.len) + PAYLOAD_HEADER + len <= most
                && (!apart || open.only_speech == is_speech)
        };
        let begins = self.unsent == 0 || !self.bundles.back().is_some_and(fits);
        if begins {
            self.unsent += 1;
            self.bundles.push_back(Bundle {
                start: self.end() as u32,
                begun: now,
                len: 0,
                first_deadline: deadline,
                last_deadline: deadline,
                number: 0,
                covered_until: None,
                class: payload.class,
                only_link_state: true,
                only_speech: true,
                settled: false,
            });
        }
        let end = self.make_room(PAYLOAD_HEADER + len);
        payload.write_bundled(now, &mut self.bytes[end..][..PAYLOAD_HEADER + len]);

        let open = self.bundles.back_mut().expect("there is an open bundle");
        open.len += (PAYLOAD_HEADER + len) as u16;
        (open.first_deadline, open.last_deadline) = (
            open.first_deadline.min(deadline),
            open.last_deadline.max(deadline).min(open.begun + MAX_PAYLOAD_AGE),
        );
        open.class = open.class.min(payload.class);
        open.only_link_state &= payload.content == crate::Content::LinkState;
        open.only_speech &= is_speech;
        begins
    }

    /// Where the newest bundle ends.
    fn end(&self) -> usize {
        self.bundles.back().map_or(0, |newest| newest.place().end)
    }

    /// Makes room for `more` bytes at the end of the open bundle, which may move. Returns where that end is.
    fn make_room(&mut self, more: usize) -> usize {
        let (oldest, is_alone) = (self.bundles[0].start as usize, self.bundles.len() == 1);
        let open = self.bundles.back_mut().expect("there is an open bundle");
        let (place, size) = (open.place(), self.bytes.len());
        let has_wrapped = place.start < oldest;
        // The newest bundle never quite reaches the oldest, or the next would not seem to have wrapped.
        if place.end + more < if has_wrapped { oldest } else { size } {
            place.end
        } else if !has_wrapped && place.len() + more < if is_alone { size } else { oldest } {
            open.start = 0;
            self.bytes.copy_within(place.clone(), 0);
            place.len()
        } else {
            self.grow(more)
        }
    }

    #[cold]
    fn grow(&mut self, more: usize) -> usize {
        let size = (self.bytes.len() + more + 1).next_power_of_two();
        let (old, mut end) = (std::mem::replace(&mut self.bytes, vec![0; size].into()), 0);
        for bundle in &mut self.bundles {
            let bytes = &old[bundle.place()];
            bundle.start = end as u32;
            self.bytes[bundle.place()].copy_from_slice(bytes);
            end += bytes.len();
        }
        end
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_ends(&self.bundles, 1);
        if pass.sends() {
            pass.fetch_end(&self.bytes[..self.end()], USUAL_PACKET);
        }
    }

    pub fn unsent(&self) -> usize {
        self.unsent
    }

    /// The length of the longest bundle that waits to be sent.
    pub fn longest_unsent(&self) -> usize {
        self.bundles.iter().rev().take(self.unsent).map(|bundle| bundle.len.into()).max().unwrap_or(0)
    }

    /// Takes the oldest unsent bundle, to go in the datagram with this `number`.
    pub fn take_unsent(&mut self, number: u64) -> (u32, &mut Bundle) {
        let position = self.bundles.len() - self.unsent;
        self.unsent -= 1;
        let bundle = &mut self.bundles[position];
        bundle.number = number;
        (self.first.wrapping_add(position as u32), bundle)
    }

    pub fn get(&self, index: u32) -> Option<&Bundle> {
        self.bundles.get(index.wrapping_sub(self.first) as usize)
    }

    pub fn settle(&mut self, index: u32) {
        if let Some(bundle) = self.bundles.get_mut(index.wrapping_sub(self.first) as usize) {
            bundle.settled = true;
        }
    }

    pub fn bytes(&self, bundle: &Bundle) -> &[u8] {
        &self.bytes[bundle.place()]
    }

    /// Returns the payloads of every unsettled, unexpired bundle that was begun at or after `since`. Unsent bundles are
    /// still sent: the peer may only have stalled, and the owner may have no capacity for a second copy.
    pub fn reclaim(&mut self, now: Instant, since: Instant, into: &mut Payloads) {
        for bundle in self
            .bundles
            .iter()
            .filter(|bundle| bundle.begun >= since && !bundle.settled && now <= bundle.last_deadline)
        {
            unbundle(self.bytes(bundle), now.0 as u32, now.into())
                .for_each(|(sent_at, payload)| into.push(sent_at, payload));
        }
        self.bundles.iter_mut().for_each(|bundle| bundle.settled |= bundle.begun >= since);
    }

    /// Forgets all bundles, and keeps its memory.
    pub fn clear(&mut self) {
        (self.first, self.unsent) = (self.first.wrapping_add(self.bundles.len() as u32), 0);
        self.bundles.clear();
    }

    /// Gives back its memory, if it holds nothing.
    pub fn shrink(&mut self) {
        if self.bundles.is_empty() {
            (self.bytes, self.bundles) = Default::default();
        }
    }

    /// Drops the oldest bundles that neither retransmission nor parity needs any more.
    pub fn prune(&mut self, now: Instant) {
        while let Some(oldest) = self.bundles.front() {
            let is_sent = self.bundles.len() > self.unsent;
            // An expired bundle is still sent once, unless its age can no longer be encoded.
            let done = if is_sent {
                oldest.settled || now > oldest.last_deadline
            } else {
                now > oldest.begun + MAX_PAYLOAD_AGE
            };
            if !done || oldest.covered_until.is_some_and(|until| now < until) {
                break;
            }
            self.bundles.pop_front();
            self.first = self.first.wrapping_add(1);
            self.unsent -= usize::from(!is_sent);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::format::MAX_BUNDLE;

    proptest! {
        #[test]
        fn payloads_stay_whole_as_the_ring_wraps_and_grows(steps in vec((0..400_usize, 0..3_u8), 1..300)) {
            let (now, mut store, mut kept) = (Instant(5_000_000), Store::default(), VecDeque::new());
            let payloads = |store: &Store, bundle: &Bundle| -> Vec<_> {
                unbundle(store.bytes(bundle), 0, now.into()).map(|(_, payload)| payload.to_vec()).collect()
            };
            for (number, (len, action)) in (0..).zip(steps) {
                let (class, body) = (TrafficClass::Audio, &vec![number as u8; len]);
                let payload = Payload { sent_at: now.into(), deadline: now, class, flow: 0, content: crate::Content::Media, head: &[], body };
                store.push(now, &payload, false, MAX_BUNDLE);
                kept.push_back(body.clone());
                while action > 0 && store.unsent() > 0 {
                    store.take_unsent(number);
                }
                for _ in 0..if action == 2 { store.bundles.len().min(2) } else { 0 } {
                    kept.drain(..payloads(&store, &store.bundles[0]).len());
                    store.settle(store.first);
                    store.prune(now);
                }
                prop_assert!(store.bundles.iter().flat_map(|it| payloads(&store, it)).eq(kept.iter().cloned()));
            }
        }
    }
}
