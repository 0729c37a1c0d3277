//! Datagrams on their way, inside the rig.

use std::collections::VecDeque;

use wire::Instant;

/// They come out in the order in which they went in, each with its `Tag`.
pub struct Delay<Tag> {
    waiting: VecDeque<(Instant, Batch<Tag>)>,
    /// Empty ones, whose memory is used again.
    spare: Vec<Batch<Tag>>,
}

/// The datagrams that are due at one time.
struct Batch<Tag> {
    bytes: Vec<u8>,
    lengths: Vec<(Tag, usize)>,
}

impl<Tag> Default for Delay<Tag> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), spare: Vec::new() }
    }
}

impl<Tag> Delay<Tag> {
    pub fn push(&mut self, due: Instant, tag: Tag, datagram: &[u8]) {
        if self.waiting.back().is_none_or(|last| last.0 != due) {
            let batch = self.spare.pop().unwrap_or(Batch { bytes: Vec::new(), lengths: Vec::new() });
            self.waiting.push_back((due, batch));
        }
        let (_, Batch { bytes, lengths }) = self.waiting.back_mut().expect("there is one now");
        bytes.extend_from_slice(datagram);
        lengths.push((tag, datagram.len()));
    }

    /// Gives `take` each batch that is due by `now`, with its time. Says whether there was any.
    pub fn drain(
        &mut self,
        now: Instant,
        mut take: impl FnMut(Instant, &mut dyn Iterator<Item = (Tag, &mut [u8])>),
    ) -> bool {
        let before = self.waiting.len();
        while let Some((due, mut batch)) = self.waiting.pop_front_if(|it| it.0 <= now) {
            let mut rest = &mut batch.bytes[..];
            take(
                due,
                &mut batch.lengths.drain(..).filter_map(|(tag, len)| Some((tag, rest.split_off_mut(..len)?))),
            );
            batch.bytes.clear();
            self.spare.push(batch);
        }
        self.waiting.len() < before
    }
}
