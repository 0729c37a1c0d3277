//! The fast path's send buffer: the few datagrams that await an acknowledgement, each with a bundle of one payload.

use std::ops::Range;

use wire::prefetch::Pass;
use wire::{Instant, Span, TrafficClass};

use crate::Payload;
use crate::format::{MAX_PAYLOAD_AGE, unbundle};

/// The most datagrams in flight, which is 160 ms of audio. A brief acknowledgement covers them all.
pub const MOST: u64 = 8;
const _: () = assert!(MOST <= crate::session::acks::ROUTINE_RUN as u64);

/// The size of the ring that holds their bundles.
pub const BYTES: usize = 1_024;

#[derive(Clone, Copy, Default)]
struct Sent {
    at: Instant,
    /// The time from then to its deadline, in µs.
    lifetime: u32,
    start: u16,
    end: u16,
}

impl Sent {
    fn place(self) -> Range<usize> {
        self.start.into()..self.end.into()
    }
}

#[derive(Default)]
pub struct Unacked {
    /// The number of the oldest, and how many have been sent.
    pub first: u64,
    count: u8,
    /// One more waits to be sent.
    pub has_unsent: bool,
    sent: [Sent; MOST as usize],
}

impl Unacked {
    pub fn new(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    pub fn next_number(&self) -> u64 {
        self.first + u64::from(self.count)
    }

    /// When the oldest was sent.
    pub fn oldest(&self) -> Instant {
        if self.count == 0 { Instant::NEVER } else { self.get(self.first).at }
    }

    /// Whether two more payloads like the last would fit. With less room, jitter would soon end the fast path.
    pub fn has_headroom(&self) -> bool {
        let (wanted, len) = (usize::from(self.count) + 2, self.get(self.next_number() - 1).place().len());
        wanted <= MOST as usize && wanted * len <= BYTES
    }

    /// Stores the payload of the next datagram, and says whether there was room.
    #[inline]
    pub fn push(&mut self, now: Instant, payload: &Payload, ring: &mut [u8; BYTES]) -> bool {
        let has_room = !self.has_unsent && u64::from(self.count) < MOST;
        let Some(place) = self.place_for(payload.bundled_len()).filter(|_| has_room) else { return false };
        let lifetime = (payload.deadline - now).min(MAX_PAYLOAD_AGE).0 as u32;
        *self.next_mut() = Sent { at: now, lifetime, start: place.start as u16, end: place.end as u16 };
        payload.write_bundled(now, &mut ring[place]);
        self.has_unsent = true;
        true
    }

    pub fn unsent<'a>(&self, ring: &'a [u8; BYTES]) -> Option<&'a [u8]> {
        self.has_unsent.then(|| &ring[self.get(self.next_number()).place()])
    }

    pub fn note_sent(&mut self, now: Instant) {
        let sent = self.next_mut();
        (sent.lifetime, sent.at) = ((Span(sent.lifetime.into()) - (now - sent.at)).0 as u32, now);
        (self.count, self.has_unsent) = (self.count + 1, false);
    }

    /// Forgets all up to `newest`, which must have been sent. Returns when that was, unless it was forgotten already.
    pub fn acknowledge(&mut self, newest: u64) -> Option<Instant> {
        self.count -= newest.checked_sub(self.first)? as u8 + 1;
        self.first = newest + 1;
        Some(self.get(newest).at)
    }

    /// The payloads in order, each with when it was sent or stored, and whether it was sent.
    pub fn payloads<'a>(&self, ring: &'a [u8; BYTES]) -> impl Iterator<Item = (Instant, Payload<'a>, bool)> {
        (self.first..self.next_number() + u64::from(self.has_unsent)).filter_map(move |number| {
            let sent = self.get(number);
            let payload = audio_in(&ring[sent.place()], sent.at, sent.at + Span(sent.lifetime.into()))?;
            Some((sent.at, payload, number < self.next_number()))
        })
    }

    /// Prefetches the place of a payload that is as long as the last.
    #[inline]
    pub fn prefetch(&self, pass: Pass, ring: &[u8; BYTES]) {
        if let Some(place) = self.place_for(self.get(self.next_number() - 1).place().len()) {
            pass.fetch(&ring[place]);
        }
    }

    #[inline]
    fn place_for(&self, len: usize) -> Option<Range<usize>> {
        let (oldest, end) =
            (self.get(self.first).place().start, self.get(self.next_number() - 1).place().end);
        let (start, limit) = match self.count {
            0 => (0, BYTES),
            _ if end <= oldest => (end, oldest),
            _ if end + len <= BYTES => (end, BYTES),
            _ => (0, oldest),
        };
        (start + len <= limit).then_some(start..start + len)
    }

    fn get(&self, number: u64) -> Sent {
        self.sent[(number % MOST) as usize]
    }

    fn next_mut(&mut self) -> &mut Sent {
        &mut self.sent[(self.next_number() % MOST) as usize]
    }
}

/// The one packet of audio in a `bundle` that was sent `at` this time.
pub fn audio_in(bundle: &[u8], at: Instant, deadline: Instant) -> Option<Payload<'_>> {
    let (sent_at, body) = unbundle(bundle, at.0 as u32, at.into()).next()?;
    let payload = Payload {
        sent_at,
        deadline,
        class: TrafficClass::Audio,
        flow: 0,
        content: crate::Content::Media,
        head: &[],
        body,
    };
    (payload.bundled_len() == bundle.len()).then_some(payload)
}
