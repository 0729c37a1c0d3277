//! The fast path's send buffer: the few datagrams that await an acknowledgement, each with its bundle.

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
    /// Where its bundle is. That of a bare acknowledgement is empty.
    start: u16,
    end: u16,
}

impl Sent {
    fn deadline(self) -> Instant {
        self.at + Span(self.lifetime.into())
    }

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

    /// When the oldest bundle was sent.
    #[inline]
    pub fn oldest(&self) -> Instant {
        self.oldest_bundle().map_or(Instant::NEVER, |sent| sent.at)
    }

    /// Whether two more payloads like the last would fit. With less room, jitter would soon end the fast path.
    pub fn has_headroom(&self) -> bool {
        let (wanted, len) = (usize::from(self.count) + 2, self.get(self.next_number() - 1).place().len());
        wanted <= MOST as usize && wanted * len <= BYTES
    }

    /// Adds a payload to the next datagram, and says whether there was room.
    #[inline]
    pub fn push(&mut self, now: Instant, payload: &Payload, ring: &mut [u8; BYTES]) -> bool {
        let open = Some(self.get(self.next_number())).filter(|_| self.has_unsent);
        let before = open.map_or(0, |open| open.place().len());
        let has_room = |place: &Range<usize>| {
            u64::from(self.count) < MOST && open.is_none_or(|it| it.place().start == place.start)
        };
        let Some(place) = self.place_for(before + payload.bundled_len()).filter(has_room) else {
            return false;
        };
        let deadline = open.map_or(payload.deadline, |open| open.deadline().max(payload.deadline));
        let lifetime = (deadline - now).min(MAX_PAYLOAD_AGE).0 as u32;
        *self.next_mut() = Sent { at: now, lifetime, start: place.start as u16, end: place.end as u16 };
        payload.write_bundled(now, &mut ring[place.start + before..place.end]);
        self.has_unsent = true;
        true
    }

    /// The bundle of the next datagram, which is empty if no payload waits. `None` if no more may be in flight.
    #[inline]
    pub fn next_bundle<'a>(&self, ring: &'a [u8; BYTES]) -> Option<&'a [u8]> {
        let place = if self.has_unsent { self.get(self.next_number()).place() } else { 0..0 };
        (u64::from(self.count) < MOST).then(|| &ring[place])
    }

    #[inline]
    pub fn note_sent(&mut self, now: Instant) {
        if !self.has_unsent {
            let end = self.get(self.next_number() - 1).end;
            *self.next_mut() = Sent { at: now, lifetime: 0, start: end, end };
        }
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

    /// The datagrams in order: when each was sent or stored, its payloads, and whether it was sent.
    pub fn datagrams<'a>(
        &self,
        ring: &'a [u8; BYTES],
    ) -> impl Iterator<Item = (Instant, impl Iterator<Item = Payload<'a>>, bool)> {
        (self.first..self.next_number() + u64::from(self.has_unsent)).map(move |number| {
            let sent = self.get(number);
            let payloads = audio_in(&ring[sent.place()], sent.at, sent.deadline());
            (sent.at, payloads, number < self.next_number())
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
        let end = self.get(self.next_number() - 1).place().end;
        let (start, limit) = match self.oldest_bundle().map(|oldest| oldest.place().start) {
            None => (0, BYTES),
            Some(oldest) if end <= oldest => (end, oldest),
            Some(_) if end + len <= BYTES => (end, BYTES),
            Some(oldest) => (0, oldest),
        };
        (start + len <= limit).then_some(start..start + len)
    }

    #[inline]
    fn oldest_bundle(&self) -> Option<Sent> {
        (self.first..self.next_number()).map(|number| self.get(number)).find(|sent| sent.start < sent.end)
    }

    fn get(&self, number: u64) -> Sent {
        self.sent[(number % MOST) as usize]
    }

    fn next_mut(&mut self) -> &mut Sent {
        &mut self.sent[(self.next_number() % MOST) as usize]
    }
}

/// The packets of audio in a `bundle` that was sent `at` this time.
pub fn audio_in(bundle: &[u8], at: Instant, deadline: Instant) -> impl Iterator<Item = Payload<'_>> {
    unbundle(bundle, at.0 as u32, at.into()).map(move |(sent_at, body)| Payload {
        sent_at,
        deadline,
        class: TrafficClass::Audio,
        flow: 0,
        content: crate::Content::Media,
        head: &[],
        body,
    })
}
