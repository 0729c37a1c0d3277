//! The send buffer: packs payloads into bundles, and keeps them for retransmission until acknowledged or expired.

use std::collections::VecDeque;

use wire::prefetch::{Pass, USUAL_PACKET};
use wire::{Instant, TrafficClass};

use crate::format::{MAX_PAYLOAD_AGE, PAYLOAD_HEADER, unbundle};
use crate::{Content, Payload, Payloads};

/// A packet of audio with its headers is no longer than this, and few of video are as short.
const LONGEST_SPEECH: usize = 256;

/// Less room than this is not worth filling.
const LEAST_GAP: usize = 64;

/// A store's ring doubles up to this size, and beyond it another block is begun. Doubling would copy megabytes onto
/// unmapped pages just when a lane inherits a sibling's traffic. See `journal/decisions/speed/a-store-of-blocks.md`.
const BLOCK: usize = 32 << 10;

/// So many are kept for use again, which is about what one acknowledgement frees on a busy trunk.
const SPARE_BLOCKS: usize = 8;

/// How payloads are put into bundles.
#[derive(Clone, Copy)]
pub struct Packing {
    /// A payload joins others only up to so many bytes.
    pub most: usize,
    /// Speech has bundles of its own.
    pub keeps_speech_apart: bool,
    /// Speech fills the room that earlier unsent bundles have left, though no stream is reordered. Mixed traffic then has
    /// fewer bundles, and they are so alike that UDP GSO takes them as one run.
    pub fills_gaps: bool,
}

impl Packing {
    /// Each payload joins the last, up to `most` bytes.
    pub fn in_order(most: usize) -> Self {
        Self { most, keeps_speech_apart: false, fills_gaps: false }
    }
}

/// The payloads of one datagram.
pub struct Bundle {
    /// Which of the store's blocks has its bytes, and where.
    block: u16,
    start: u32,
    begun: Instant,
    pub len: u16,
    /// The bytes after those that are kept for it, once it is no longer the newest.
    room: u16,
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

/// The memory of a store. Each bundle is in one piece.
#[derive(Default)]
struct Blocks {
    /// It is a ring while there is no other.
    newest: Box<[u8]>,
    /// Its running number, which wraps.
    number: u16,
    /// The full ones before it, each of which goes with its last bundle.
    older: VecDeque<Box<[u8]>>,
    spare: Vec<Box<[u8]>>,
}

impl Blocks {
    /// The place among the older ones of the block that has this `bundle`. That of the newest is beyond their end.
    fn position(&self, bundle: &Bundle) -> usize {
        self.older.len() - usize::from(self.number.wrapping_sub(bundle.block))
    }

    fn of(&self, bundle: &Bundle) -> &[u8] {
        self.older.get(self.position(bundle)).unwrap_or(&self.newest)
    }

    fn of_mut(&mut self, bundle: &Bundle) -> &mut [u8] {
        let position = self.position(bundle);
        self.older.get_mut(position).unwrap_or(&mut self.newest)
    }

    /// Frees those before that of the `oldest` bundle.
    fn keep_from(&mut self, oldest: Option<&Bundle>) {
        if !self.older.is_empty() {
            let done = oldest.map_or(self.older.len(), |it| self.position(it));
            self.spare.extend(self.older.drain(..done).take(SPARE_BLOCKS - self.spare.len()));
        }
    }
}

/// The bundles of one session. Each is identified by a running index, which wraps.
#[derive(Default)]
pub struct Store {
    blocks: Blocks,
    bundles: VecDeque<Bundle>,
    first: u32,
    /// How many of the newest bundles are unsent. The very last is open to more payloads.
    unsent: usize,
    /// How many of the bundles just before the last may still be filled.
    gaps: usize,
    /// A Bloom filter of the flows that have payloads after the first of those.
    overtaken: u128,
}

impl Store {
    /// Adds a payload, and says whether it began a new bundle.
    #[inline]
    pub fn push(&mut self, now: Instant, payload: &Payload, packing: Packing) -> bool {
        let size = payload.bundled_len();
        let deadline = payload.deadline.min(now + MAX_PAYLOAD_AGE);
        let is_speech = size <= PAYLOAD_HEADER + LONGEST_SPEECH;
        let takes = |it: &Bundle| !it.settled && (!packing.keeps_speech_apart || it.only_speech == is_speech);
        let (flow, mut begins) = (1 << (payload.flow % u128::BITS), false);
        let may_fill = self.gaps > 0 && is_speech && payload.content == Content::Media;
        let gap = may_fill.then(|| self.find_gap(flow, |it| takes(it) && size <= it.room.into())).flatten();
        let bundle = if let Some(position) = gap {
            self.bundles[position].room -= size as u16;
            &mut self.bundles[position]
        } else {
            let fits = |open: &Bundle| takes(open) && usize::from(open.len) + size <= packing.most;
            begins = self.unsent == 0 || !self.bundles.back().is_some_and(fits);
            if begins {
                self.begin(now, deadline, payload.class, packing);
            }
            self.overtaken |= flow;
            self.make_room(size);
            self.bundles.back_mut().expect("there is an open bundle")
        };
        payload.write_bundled(now, &mut self.blocks.of_mut(bundle)[bundle.place().end..][..size]);
        bundle.len += size as u16;
        (bundle.first_deadline, bundle.last_deadline) = (
            bundle.first_deadline.min(deadline),
            bundle.last_deadline.max(deadline).min(bundle.begun + MAX_PAYLOAD_AGE),
        );
        bundle.class = bundle.class.min(payload.class);
        bundle.only_link_state &= payload.content == Content::LinkState;
        bundle.only_speech &= is_speech;
        begins
    }

    /// The position of the first unsent bundle, before the open one, that `takes` a payload of this `flow`. One that
    /// does not is given up, so the search costs each bundle one step.
    fn find_gap(&mut self, flow: u128, takes: impl Fn(&Bundle) -> bool) -> Option<usize> {
        if self.overtaken & flow != 0 {
            if self.overtaken.count_ones() > u128::BITS / 2 {
                self.gaps = 0;
            }
            return None;
        }
        while self.gaps > 0 {
            let position = self.bundles.len() - 1 - self.gaps;
            if takes(&self.bundles[position]) {
                return Some(position);
            }
            self.gaps -= 1;
        }
        None
    }

    /// Begins a bundle. The one before it keeps its room, if that is to be filled.
    fn begin(&mut self, now: Instant, deadline: Instant, class: TrafficClass, packing: Packing) {
        let open = self.bundles.back().filter(|_| packing.fills_gaps && self.unsent > 0);
        let room = open.map(|it| packing.most.saturating_sub(it.len.into())).filter(|&it| it >= LEAST_GAP);
        let mut start = self.end();
        if let Some(room) = room {
            start = self.make_room(room) + room;
            self.bundles.back_mut().expect("there is an open bundle").room = room as u16;
        }
        if self.gaps == 0 {
            self.overtaken = 0;
        }
        self.gaps += usize::from(self.gaps > 0 || room.is_some());
        self.unsent += 1;
        self.bundles.push_back(Bundle {
            block: self.blocks.number,
            start: start as u32,
            begun: now,
            len: 0,
            room: 0,
            first_deadline: deadline,
            last_deadline: deadline,
            number: 0,
            covered_until: None,
            class,
            only_link_state: true,
            only_speech: true,
            settled: false,
        });
    }

    /// Where the newest bundle ends.
    fn end(&self) -> usize {
        self.bundles.back().map_or(0, |newest| newest.place().end)
    }

    /// Makes room for `more` bytes at the end of the open bundle, which may move. Returns where that end is.
    fn make_room(&mut self, more: usize) -> usize {
        let oldest = if self.blocks.older.is_empty() { self.bundles[0].start as usize } else { 0 };
        let is_alone = self.bundles.len() == 1;
        let open = self.bundles.back_mut().expect("there is an open bundle");
        let (place, size) = (open.place(), self.blocks.newest.len());
        let has_wrapped = place.start < oldest;
        // The newest bundle never quite reaches the oldest, or the next would not seem to have wrapped.
        if place.end + more < if has_wrapped { oldest } else { size } {
            place.end
        } else if !has_wrapped && place.len() + more < if is_alone { size } else { oldest } {
            open.start = 0;
            self.blocks.newest.copy_within(place.clone(), 0);
            place.len()
        } else if size < BLOCK {
            self.grow(more)
        } else {
            self.begin_block()
        }
    }

    /// Moves the open bundle to a new block, and returns its end there.
    #[cold]
    fn begin_block(&mut self) -> usize {
        let Blocks { newest, number, older, spare } = &mut self.blocks;
        let open = self.bundles.back_mut().expect("there is an open bundle");
        let full = std::mem::replace(newest, spare.pop().unwrap_or_else(|| vec![0; BLOCK].into()));
        newest[..open.len.into()].copy_from_slice(&full[open.place()]);
        older.push_back(full);
        *number = number.wrapping_add(1);
        (open.block, open.start) = (*number, 0);
        open.len.into()
    }

    #[cold]
    fn grow(&mut self, more: usize) -> usize {
        let ring = &mut self.blocks.newest;
        let size = (ring.len() + more + 1).next_power_of_two();
        let (old, mut end) = (std::mem::replace(ring, vec![0; size].into()), 0);
        for bundle in &mut self.bundles {
            let bytes = &old[bundle.place()];
            bundle.start = end as u32;
            ring[bundle.place()].copy_from_slice(bytes);
            end += bytes.len() + usize::from(bundle.room);
        }
        end
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_ends(&self.bundles, 1);
        if pass.sends() {
            pass.fetch_end(&self.blocks.newest[..self.end()], USUAL_PACKET);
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
        self.gaps = self.gaps.min(self.unsent.saturating_sub(1));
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
        &self.blocks.of(bundle)[bundle.place()]
    }

    /// Returns the payloads of every unsettled, unexpired bundle that `is_wanted`. Unsent bundles are
    /// still sent: the peer may only have stalled, and the owner may have no capacity for a second copy.
    pub fn reclaim(&mut self, now: Instant, is_wanted: &impl Fn(Instant, bool) -> bool, into: &mut Payloads) {
        let is_wanted = |bundle: &Bundle| is_wanted(bundle.begun, bundle.only_speech);
        let wanted = self.bundles.iter().filter(|it| !it.settled && now <= it.last_deadline && is_wanted(it));
        // A busy trunk's are many megabytes, and fresh memory is dear.
        into.reserve(wanted.clone().map(|it| usize::from(it.len)).sum());
        for bundle in wanted {
            unbundle(self.bytes(bundle), now.0 as u32, now.into())
                .for_each(|(sent_at, payload)| into.push(sent_at, payload));
        }
        self.bundles.iter_mut().for_each(|bundle| bundle.settled |= is_wanted(bundle));
    }

    /// Forgets all bundles, and keeps its memory.
    pub fn clear(&mut self) {
        (self.first, self.unsent) = (self.first.wrapping_add(self.bundles.len() as u32), 0);
        self.bundles.clear();
        self.blocks.keep_from(None);
        self.gaps = 0;
    }

    /// Gives back its memory, if it holds nothing.
    pub fn shrink(&mut self) {
        if self.bundles.is_empty() {
            (self.blocks, self.bundles) = Default::default();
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
            self.gaps = self.gaps.min(self.unsent.saturating_sub(1));
        }
        self.blocks.keep_from(self.bundles.front());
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
                let payload = Payload { sent_at: now.into(), deadline: now, class, flow: 0, content: Content::Media, head: &[], body };
                store.push(now, &payload, Packing::in_order(MAX_BUNDLE));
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

        #[test]
        fn filling_gaps_loses_nothing_and_reorders_no_stream(
            steps in vec((prop_oneof![8..256_usize, 8..1_290_usize], 0..200_u32, 0..40_u8), 1..400),
        ) {
            let (mut store, mut pushed, mut sent) = (Store::default(), Vec::new(), Vec::new());
            let mut take = |store: &mut Store, leave: usize| {
                while store.unsent() > leave {
                    let index = store.take_unsent(0).0;
                    let bytes = store.bytes(store.get(index).unwrap());
                    assert!(bytes.len() <= MAX_BUNDLE);
                    sent.extend(unbundle(bytes, 0, NOW.into()).map(|(_, payload)| payload.to_vec()));
                    store.settle(index.wrapping_sub(3));
                }
                store.prune(NOW);
            };
            for (number, (len, flow, action)) in (0_u32..).zip(steps) {
                let mut body = [flow.to_be_bytes(), number.to_be_bytes()].concat();
                body.resize(len, number as u8);
                push_filling(&mut store, flow, &body);
                pushed.push(body);
                if action < 3 {
                    take(&mut store, action.into());
                }
            }
            take(&mut store, 0);
            // The sort is stable, so each flow keeps its order.
            [&mut pushed, &mut sent].into_iter().for_each(|all| all.sort_by_key(|it| it[..4].to_vec()));
            prop_assert_eq!(pushed, sent);
        }
    }

    const NOW: Instant = Instant(5_000_000);

    fn push_filling(store: &mut Store, flow: u32, body: &[u8]) {
        let (class, content) = (TrafficClass::Audio, Content::Media);
        let payload = Payload { sent_at: NOW.into(), deadline: NOW, class, flow, content, head: &[], body };
        store.push(NOW, &payload, Packing { fills_gaps: true, ..Packing::in_order(MAX_BUNDLE) });
    }

    #[test]
    fn a_long_flight_takes_little_more_memory_than_its_bytes_and_gives_it_back() {
        let (mut store, mut heard) = (Store::default(), 0_u32);
        // Its number wraps on the way.
        store.blocks.number = u16::MAX - 9;
        let body = |number: u32| number.to_le_bytes().repeat(10 + number as usize % 250);
        let mut acknowledge = |store: &mut Store, leave: usize| {
            while store.bundles.len() > leave {
                for (_, payload) in unbundle(store.bytes(&store.bundles[0]), 0, NOW.into()) {
                    assert_eq!(payload, body(heard));
                    heard += 1;
                }
                store.settle(store.first);
                store.prune(NOW);
            }
        };
        for (number, flight) in (0..30_000).map(|it| (it, [15, 3_000, 3][it as usize / 10_000])) {
            push_filling(&mut store, 0, &body(number));
            while store.unsent() > 1 {
                store.take_unsent(0);
            }
            acknowledge(&mut store, flight);
            assert!(store.blocks.older.len() * BLOCK <= store.bundles.len() * MAX_BUNDLE * 11 / 10 + BLOCK);
        }
        store.take_unsent(0);
        acknowledge(&mut store, 0);
        assert_eq!((heard, store.blocks.older.len(), store.blocks.newest.len()), (30_000, 0, BLOCK));
    }

    #[test]
    fn audio_between_frames_of_video_makes_no_short_bundles() {
        let mut store = Store::default();
        for frame in 0..8 {
            (0..4).for_each(|nth| push_filling(&mut store, 20 + frame * 4 + nth, &[0; 140]));
            [1_240, 1_240, 1_240].into_iter().for_each(|len| push_filling(&mut store, frame, &vec![0; len]));
        }
        let short = store.bundles.iter().filter(|it| it.len < 1_100).count();
        assert_eq!((store.unsent(), short), (28, 1));
    }
}
