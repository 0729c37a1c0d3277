//! Many short byte strings in one buffer, so that the packet path allocates nothing.

/// Tagged byte strings, stored end to end in a reusable buffer.
#[derive(Clone, Debug)]
pub struct Batch<Tag> {
    bytes: Vec<u8>,
    /// Each one's tag, start and end.
    places: Vec<(Tag, u32, u32)>,
}

impl<Tag> Default for Batch<Tag> {
    fn default() -> Self {
        Self { bytes: Vec::new(), places: Vec::new() }
    }
}

impl<Tag: Copy> Batch<Tag> {
    /// Makes room for so many more `bytes`.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    /// Adds one.
    pub fn push(&mut self, tag: Tag, item: &[u8]) {
        self.write(tag, |bytes| bytes.extend_from_slice(item));
    }

    /// Adds whatever `append` puts at the end of the buffer, as one item.
    #[inline(always)]
    pub fn write(&mut self, tag: Tag, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len() as u32;
        append(&mut self.bytes);
        self.places.push((tag, start, self.bytes.len().try_into().expect("a batch is under 4 GiB")));
    }

    /// The one that was added when there were `count`.
    pub fn get(&self, count: usize) -> Option<(Tag, &[u8])> {
        self.since(count).next()
    }

    /// All of them, in the order added.
    pub fn iter(&self) -> impl Iterator<Item = (Tag, &[u8])> {
        self.since(0)
    }

    /// Those added since there were `count`.
    pub fn since(&self, count: usize) -> impl Iterator<Item = (Tag, &[u8])> {
        self.places[count..].iter().map(|&(tag, start, end)| (tag, &self.bytes[start as usize..end as usize]))
    }

    /// Makes the first `count` of them the last.
    pub fn rotate(&mut self, count: usize) {
        self.places.rotate_left(count);
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Forgets them, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.places.clear();
    }
}
