//! What a trunk carries for its owner.

use wire::Instant;

/// Something to send. `head` and `body` arrive joined, and together are at most [`wire::MAX_PARCEL`].
#[derive(Clone, Copy, Debug)]
pub struct Parcel<'a> {
    /// When its content came to be. The far end is told, in its own clock.
    pub born: Instant,
    /// The last moment at which it is of use at the far end of this hop.
    pub due: Instant,
    /// Whether it is link state, which matters only to [`wire::Purpose`].
    pub link_state: bool,
    /// Its first part.
    pub head: &'a [u8],
    /// The rest.
    pub body: &'a [u8],
}

/// Parcels end to end, each with its time of birth, in memory that is used again and again.
#[derive(Clone, Debug, Default)]
pub struct Parcels {
    bytes: Vec<u8>,
    ends: Vec<(Instant, usize)>,
}

impl Parcels {
    /// Adds one.
    pub fn push(&mut self, born: Instant, parcel: &[u8]) {
        self.bytes.extend_from_slice(parcel);
        self.ends.push((born, self.bytes.len()));
    }

    /// The parcels, in the order added.
    pub fn iter(&self) -> impl Iterator<Item = (Instant, &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |&(born, end)| (born, &self.bytes[std::mem::replace(&mut start, end)..end]))
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Forgets them, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }
}
