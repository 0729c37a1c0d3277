//! The send buffer: packs payloads into bundles, and keeps them for retransmission until acknowledged or expired.

use std::collections::VecDeque;

use wire::prefetch::{Pass, USUAL_PACKET};
use wire::{Instant, TrafficClass};

use crate::format::{MAX_PAYLOAD_AGE, PAYLOAD_HEADER, payload_header, unbundle};
use crate::{Payload, Payloads};

/// A packet of audio with its headers is no longer than this, and few of video are as short.
const LONGEST_SPEECH: usize = 256;

/// The payloads of one datagram.
pub struct Bundle {
    start: u64,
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

/// The bundles of one session, in a ring buffer. Each is identified by a running index, which wraps.
#[derive(Default)]
pub struct Store {
    bytes: VecDeque<u8>,
    bytes_dropped: u64,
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
                start: self.bytes_dropped + self.bytes.len() as u64,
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
        let open = self.bundles.back_mut().expect("there is an open bundle");
        open.len += (PAYLOAD_HEADER + len) as u16;
        (open.first_deadline, open.last_deadline) = (
            open.first_deadline.min(deadline),
            open.last_deadline.max(deadline).min(open.begun + MAX_PAYLOAD_AGE),
        );
        open.class = open.class.min(payload.class);
        open.only_link_state &= payload.link_state;
        open.only_speech &= is_speech;
        for part in [&payload_header(len, payload.sent_at, now), payload.head, payload.body] {
            self.bytes.extend(part);
        }
        begins
    }

    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_ends(&self.bundles, 1);
        if pass.sends() {
            pass.fetch_ends(&self.bytes, USUAL_PACKET);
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

    /// A bundle's bytes, which may lie across the end of the ring.
    pub fn bytes(&self, bundle: &Bundle) -> [&[u8]; 2] {
        let start = (bundle.start - self.bytes_dropped) as usize;
        let end = start + usize::from(bundle.len);
        let (front, back) = self.bytes.as_slices();
        let split = front.len();
        [&front[start.min(split)..end.min(split)], &back[start.max(split) - split..end.max(split) - split]]
    }

    /// Returns the payloads of every unsettled, unexpired bundle that was begun at or after `since`. Unsent bundles are
    /// still sent: the peer may only have stalled, and the owner may have no capacity for a second copy.
    pub fn reclaim(&mut self, now: Instant, since: Instant, into: &mut Payloads) {
        let mut joined = Vec::new();
        for bundle in self
            .bundles
            .iter()
            .filter(|bundle| bundle.begun >= since && !bundle.settled && now <= bundle.last_deadline)
        {
            joined.clear();
            self.bytes(bundle).iter().for_each(|part| joined.extend_from_slice(part));
            unbundle(&joined, now.0 as u32, now.into())
                .for_each(|(sent_at, payload)| into.push(sent_at, payload));
        }
        self.bundles.iter_mut().for_each(|bundle| bundle.settled |= bundle.begun >= since);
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
            self.bytes.drain(..usize::from(oldest.len));
            self.bytes_dropped += u64::from(oldest.len);
            self.bundles.pop_front();
            self.first = self.first.wrapping_add(1);
            self.unsent -= usize::from(!is_sent);
        }
    }
}
