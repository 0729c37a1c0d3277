//! Delay lines between the rig's threads. They carry batches, each of which comes out when it is due.

use std::sync::mpsc::{Receiver, Sender, channel};

use wire::Instant;

/// A line for batches of type `B`, which come out in the order in which they went in.
pub fn line<B: Default>() -> (Inlet<B>, Outlet<B>) {
    let ((full, waiting), (emptied, spare)) = (channel(), channel());
    (Inlet { open: None, full, spare }, Outlet { next: None, waiting, emptied })
}

pub struct Inlet<B> {
    /// The batch that is being filled, and when it is due.
    open: Option<(Instant, B)>,
    full: Sender<(Instant, B)>,
    /// Empty ones, whose memory is used again.
    spare: Receiver<B>,
}

impl<B: Default> Inlet<B> {
    /// The batch that will be `due` then. The outlet has it after the next [`Self::flush`], at the latest.
    pub fn at(&mut self, due: Instant) -> &mut B {
        if self.open.as_ref().is_some_and(|it| it.0 != due) {
            self.flush();
        }
        &mut self.open.get_or_insert_with(|| (due, self.spare.try_recv().unwrap_or_default())).1
    }

    pub fn flush(&mut self) {
        // The outlet's thread may have finished.
        self.open.take().and_then(|it| self.full.send(it).ok());
    }
}

pub struct Outlet<B> {
    next: Option<(Instant, B)>,
    waiting: Receiver<(Instant, B)>,
    emptied: Sender<B>,
}

impl<B> Outlet<B> {
    /// When the next batch was due, if that was by `now`.
    pub fn due(&mut self, now: Instant) -> Option<Instant> {
        if self.next.is_none() {
            self.next = self.waiting.try_recv().ok();
        }
        self.next.as_ref().map(|it| it.0).filter(|&due| due <= now)
    }

    /// Lets `empty` empty the next batch, if that is due by `now`. Says whether it was.
    pub fn take(&mut self, now: Instant, empty: impl FnOnce(Instant, &mut B)) -> bool {
        let Some((due, mut batch)) = self.due(now).and_then(|_| self.next.take()) else { return false };
        empty(due, &mut batch);
        self.emptied.send(batch).ok();
        true
    }

    /// The same for all that are due.
    pub fn drain(&mut self, now: Instant, mut empty: impl FnMut(Instant, &mut B)) {
        while self.take(now, &mut empty) {}
    }
}

/// A batch of datagrams, each with its `Tag`.
pub struct Datagrams<Tag> {
    bytes: Vec<u8>,
    lengths: Vec<(Tag, usize)>,
}

impl<Tag> Default for Datagrams<Tag> {
    fn default() -> Self {
        Self { bytes: Vec::new(), lengths: Vec::new() }
    }
}

impl<Tag: Copy> Datagrams<Tag> {
    pub fn push(&mut self, tag: Tag, datagram: &[u8]) {
        if self.lengths.is_empty() {
            self.bytes.clear();
        }
        self.bytes.extend_from_slice(datagram);
        self.lengths.push((tag, datagram.len()));
    }

    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.lengths.iter().map(|it| it.0)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (Tag, &mut [u8])> {
        let mut rest = &mut self.bytes[..];
        self.lengths.drain(..).filter_map(move |(tag, len)| Some((tag, rest.split_off_mut(..len)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_come_whole_in_order_and_not_before_their_time_in_memory_that_is_used_again() {
        let ((mut inlet, mut outlet), mut next) = (line::<Datagrams<u64>>(), 0_u64);
        for now in 0..100 {
            (now * 3..now * 3 + 3).for_each(|nth| inlet.at(Instant(now + 10)).push(nth, &nth.to_le_bytes()));
            inlet.flush();
            outlet.drain(Instant(now), |due, batch| {
                for (tag, bytes) in batch.drain() {
                    assert_eq!((due, tag, &*bytes), (Instant(now), next, &next.to_le_bytes()[..]));
                    next += 1;
                }
            });
        }
        assert_eq!(next, 90 * 3);
    }
}
