//! The queue by which a lane gets what its connections have read.
//!
//! Frames are appended to chunks, which are used again. So a frame allocates nothing, and the lane can prefetch for a whole
//! chunk. The queue is deep for media, since a lane that is behind can shed only what it sees waiting.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use net::Bell;
use tokio::sync::Semaphore;
use wire::{Instant, Span};

use crate::clock::since_boot;

/// How much may wait, in short packets of media: 300 ms of a thousand parties' audio. When it is full connections wait, each
/// in its turn, and TCP's flow control slows their clients.
const ROOM: usize = 16_384;

/// A longer packet counts once more for so many bytes.
const BYTES_IN_A_UNIT: usize = 1_024;

/// What anything but media counts for at least. It may be slow to serve, and a flood of it must not delay calls for long.
const DEAR: usize = 16;

/// A chunk is full once it holds so much.
const CHUNK: usize = 64;

/// A thread's timers and its beat explain a shorter lag.
const LEAST_LAG: Span = Span::from_millis(10);

/// So many emptied chunks are kept.
const MOST_SPARE: usize = 8;

/// Frames, each with a `Tag` that says whose it is, and the connections that have been `Opened` meanwhile. Take those first.
pub(crate) struct Chunk<Tag, Opened> {
    /// When the first of them was queued, counted from boot.
    pub queued: Duration,
    /// How far its connection's thread was behind then.
    pub lag: Span,
    pub opened: Vec<Opened>,
    bytes: Vec<u8>,
    frames: Vec<(Tag, usize)>,
    units: usize,
}

impl<Tag: Copy, Opened> Chunk<Tag, Opened> {
    pub fn frames(&mut self) -> impl Iterator<Item = (Tag, &mut [u8])> {
        let mut rest = &mut self.bytes[..];
        self.frames.iter().filter_map(move |&(tag, length)| Some((tag, rest.split_off_mut(..length)?)))
    }

    /// Whether about half of its frames or more are media.
    pub fn is_mostly_media(&self) -> bool {
        self.units < self.frames.len() * DEAR / 2
    }

    /// How many frames it has.
    pub fn len(&self) -> usize {
        self.frames.len()
    }
}

struct Chunks<Tag, Opened> {
    waiting: VecDeque<Chunk<Tag, Opened>>,
    spare: Vec<Chunk<Tag, Opened>>,
}

pub(crate) struct Inlet<Tag, Opened> {
    chunks: Mutex<Chunks<Tag, Opened>>,
    room: Semaphore,
    bell: Arc<Bell>,
}

impl<Tag: Copy, Opened> Inlet<Tag, Opened> {
    /// That of a lane whose thread is woken by `bell`.
    pub fn new(bell: Arc<Bell>) -> Arc<Self> {
        let chunks = Chunks { waiting: VecDeque::new(), spare: Vec::new() };
        Arc::new(Self { chunks: chunks.into(), room: Semaphore::new(ROOM), bell })
    }

    /// Tells the lane of a new connection.
    pub async fn open(&self, opened: Opened) {
        self.add(DEAR, |chunk| chunk.opened.push(opened)).await;
    }

    /// Queues a `frame`, when there is room for it.
    pub async fn deliver(&self, tag: Tag, frame: &[u8], is_media: bool) {
        let units = (1 + frame.len() / BYTES_IN_A_UNIT).max(if is_media { 0 } else { DEAR });
        self.add(units, |chunk| {
            chunk.bytes.extend_from_slice(frame);
            chunk.frames.push((tag, frame.len()));
        })
        .await;
    }

    async fn add(&self, units: usize, write: impl FnOnce(&mut Chunk<Tag, Opened>)) {
        self.room.acquire_many(units as u32).await.expect("it is never closed").forget();
        let mut chunks = self.lock();
        let Chunks { waiting, spare } = &mut *chunks;
        let mut chunk = waiting.pop_back_if(|it| it.units < CHUNK).unwrap_or_else(|| {
            let (opened, bytes, frames) =
                spare.pop().map(|it| (it.opened, it.bytes, it.frames)).unwrap_or_default();
            Chunk { queued: since_boot(), lag: super::threads::lag(), opened, bytes, frames, units: 0 }
        });
        write(&mut chunk);
        chunk.units += units;
        waiting.push_back(chunk);
        drop(chunks);
        self.bell.ring();
    }

    /// Gives the lane the oldest chunk, if there is one. Returns what it makes of that, and whether more chunks were waiting.
    pub fn take<T>(&self, read: impl FnOnce(&mut Chunk<Tag, Opened>) -> T) -> Option<(T, bool)> {
        let mut chunks = self.lock();
        let (mut chunk, has_more) = (chunks.waiting.pop_front()?, !chunks.waiting.is_empty());
        drop(chunks);
        let outcome = read(&mut chunk);
        self.room.add_permits(chunk.units);
        chunk.opened.clear();
        chunk.bytes.clear();
        chunk.frames.clear();
        let spare = &mut self.lock().spare;
        spare.extend((spare.len() < MOST_SPARE).then_some(chunk));
        Some((outcome, has_more))
    }

    fn lock(&self) -> MutexGuard<'_, Chunks<Tag, Opened>> {
        self.chunks.lock().expect("no thread panics while it holds this")
    }
}

/// What a lane has lately heard of how far the threads of its connections are behind.
///
/// They need twice its own time for a call, so they are the first to lack it. Their lag counts as its backlog, or it would take
/// that for its clients' queues, and challenge them all.
#[derive(Default)]
pub(crate) struct Lag {
    lag: Span,
    until: Instant,
}

impl Lag {
    /// Takes the `lag` of a chunk. It holds for as long again, since such a thread's chunks come in bursts.
    pub fn note(&mut self, now: Instant, lag: Span) {
        if lag >= self.lag || now >= self.until {
            *self = Self { lag, until: now + lag };
        }
    }

    pub fn standing(&self, now: Instant) -> Option<Span> {
        (self.lag >= LEAST_LAG && now < self.until).then_some(self.lag)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    fn inlet() -> Arc<Inlet<usize, usize>> {
        Inlet::new(Bell::new().unwrap().into())
    }

    #[tokio::test]
    async fn frames_come_whole_and_in_order_and_never_before_their_connection() {
        let (inlet, frame) = (inlet(), |nth: usize| vec![nth as u8; nth * 37 % 3_000]);
        let (mut opened, mut heard) = (0, 0);
        let mut read = |chunk: &mut Chunk<_, _>| {
            opened += chunk.opened.len();
            for (tag, bytes) in chunk.frames() {
                assert_eq!((tag, &*bytes, tag / 10 < opened), (heard, &frame(heard)[..], true));
                heard += 1;
            }
        };
        for nth in 0..2_000 {
            if nth % 10 == 0 {
                inlet.open(nth / 10).await;
            }
            inlet.deliver(nth, &frame(nth), nth % 7 != 0).await;
            if nth % 23 == 0 {
                inlet.take(&mut read);
            }
        }
        while inlet.take(&mut read).is_some() {}
        assert_eq!((opened, heard), (200, 2_000));
    }

    #[test]
    fn a_lag_stands_between_a_threads_bursts_and_ends_with_them() {
        let (mut lag, ms) = (Lag::default(), Span::from_millis);
        let turns = [(0, Some(3)), (4, Some(40)), (8, None), (20, Some(0)), (44, None), (48, Some(15))];
        let standing = turns.map(|(at, noted)| {
            noted.into_iter().for_each(|it| lag.note(Instant(0) + ms(at), ms(it)));
            lag.standing(Instant(0) + ms(at))
        });
        assert_eq!(standing, [None, Some(40), Some(40), Some(40), None, Some(15)].map(|it| it.map(ms)));
    }

    #[test]
    fn it_is_deep_for_media_and_shallow_for_all_else_and_has_its_room_back_once_read() {
        let inlet = inlet();
        let held = [true, false, true].map(|is_media| {
            let fits = |_: &_| unconstrained(inlet.deliver(0, &[0; 100], is_media)).now_or_never().is_some();
            let count = (0..2 * ROOM).take_while(fits).count();
            while inlet.take(|_| ()).is_some() {}
            count
        });
        assert_eq!(held, [ROOM, ROOM / DEAR, ROOM]);
    }
}
