//! Frames that wait their turn, at a link's gate or at the relay's own way out.

use std::collections::BTreeMap;

use wire::Instant;

pub(super) struct Line<T> {
    /// Each with its size, by its place and then in order of joining.
    waiting: BTreeMap<(Instant, u64), (T, u64)>,
    joined: u64,
    bytes: u64,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), joined: 0, bytes: 0 }
    }
}

impl<T> Line<T> {
    /// Adds a frame of so many `bytes`, ahead of all that have a later `place`.
    pub fn join(&mut self, place: Instant, frame: T, bytes: u64) {
        (self.joined, self.bytes) = (self.joined + 1, self.bytes + bytes);
        self.waiting.insert((place, self.joined), (frame, bytes));
    }

    pub fn first(&self) -> Option<&T> {
        self.waiting.values().next().map(|(frame, _)| frame)
    }

    /// The place of the first frame; never, if none waits.
    pub fn first_place(&self) -> Instant {
        self.waiting.keys().next().map_or(Instant::NEVER, |&(place, _)| place)
    }

    /// Takes the first frame, if it `is_due`.
    pub fn pop_if(&mut self, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
        let (frame, bytes) = self.waiting.first_entry().filter(|first| is_due(&first.get().0))?.remove();
        self.bytes -= bytes;
        Some(frame)
    }

    /// Takes every frame that `is_meant`, wherever it stands.
    pub fn take_all(&mut self, is_meant: impl Fn(&T) -> bool) -> Vec<T> {
        let taken = self.waiting.extract_if(.., |_, (frame, _)| is_meant(frame));
        taken.inspect(|(_, (_, bytes))| self.bytes -= bytes).map(|(_, (frame, _))| frame).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}
