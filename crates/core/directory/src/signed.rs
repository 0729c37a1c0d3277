//! A signed directory, held as a hash tree (a Merkle tree).
//!
//! The text is cut into pieces. Their hashes, joined, are cut in the same way, and so on until one piece is left. So any
//! piece can be checked as it arrives, and two versions share every piece that an edit did not touch.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use wire::{Identity, PublicKey};

use crate::pieces::{hash, split};
use crate::{Hash, Head, Refusal, Version};

/// Pieces by name.
pub(crate) type Pieces = BTreeMap<Hash, Arc<[u8]>>;

/// A whole directory whose signature is good.
#[derive(PartialEq, Eq)]
pub struct Signed {
    pub(crate) head: Head,
    pub(crate) pieces: Pieces,
}

impl Signed {
    /// Signs `text` under this `serial`.
    pub fn new(text: &str, serial: u64, publisher: &Identity) -> Self {
        let mut this = Self::unsigned(text, serial);
        this.head.signature = publisher.sign(this.head.statement().as_bytes());
        this
    }

    /// Reads a file, which one of `publishers` must have signed.
    pub fn open(file: &str, publishers: &[PublicKey]) -> Result<Self, Refusal> {
        let (Some(head), text) = Head::split(file) else { return Err(Refusal::Unsigned) };
        if !head.is_signed_by(publishers) {
            return Err(Refusal::Forged);
        }
        let found = Self::unsigned(text, head.version.serial);
        if found.head.statement() != head.statement() {
            return Err(Refusal::Altered);
        }
        Ok(Self { head, ..found })
    }

    /// Its head.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// Its version.
    pub fn version(&self) -> Version {
        self.head.version
    }

    /// The file: the head on one line, and then the text.
    pub fn file(&self) -> String {
        let join = |names: Vec<u8>| join(names.as_chunks().0, &self.pieces);
        let text = (0..=self.head.depth).fold(self.head.root.to_vec(), |level, _| join(level));
        format!("{}\n{}", self.head, String::from_utf8_lossy(&text))
    }

    /// Its pieces that `other` lacks, which is all that a holder of `other` has to fetch.
    pub fn pieces_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a [u8]> {
        self.pieces.iter().filter(|(name, _)| !other.pieces.contains_key(*name)).map(|(_, piece)| &**piece)
    }

    fn unsigned(text: &str, serial: u64) -> Self {
        let mut pieces = Pieces::new();
        let mut add_level = |bytes: &[u8]| {
            let named: Vec<_> = split(bytes).into_iter().map(|piece| (hash(piece), piece.into())).collect();
            let names: Vec<Hash> = named.iter().map(|&(name, _)| name).collect();
            pieces.extend(named);
            names
        };
        let (mut level, mut depth) = (add_level(text.as_bytes()), 0);
        while level.len() > 1 {
            (level, depth) = (add_level(level.as_flattened()), depth + 1);
        }
        let version = Version { serial, digest: hash(text.as_bytes()) };
        Self { head: Head { version, root: level[0], depth, signature: Vec::new() }, pieces }
    }
}

impl fmt::Debug for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "directory {}", self.version())
    }
}

/// The level of a tree that `names` lists.
pub(crate) fn join(names: &[Hash], pieces: &Pieces) -> Vec<u8> {
    names.iter().map(|name| &*pieces[name]).collect::<Vec<_>>().concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After an edit the cuts fall into step again by chance, so no number of pieces is the most for every text.
    #[test]
    fn a_small_edit_of_the_largest_directory_is_a_few_pieces() {
        let edit = |seed| {
            let line = |at| format!("# {:016x}{:016x}{at:011}\n", wire::mix(seed, at), wire::mix(at, seed));
            let mut text: String = (0..41_000).map(line).collect();
            let before = Signed::unsigned(&text, 1);
            let at = (wire::mix(seed, seed) % 100_000) as usize;
            text.replace_range(at..at + 6, "999");
            Signed::unsigned(&text, 2).pieces_beyond(&before).count()
        };
        let counts: Vec<_> = (0..100).map(edit).collect();
        assert!(counts.iter().filter(|&&count| count > 10).count() <= 2, "{counts:?}");
        assert!(counts.iter().all(|&count| count <= 16), "{counts:?}");
        assert!(counts.iter().sum::<usize>() <= 5 * counts.len(), "{counts:?}");
    }
}
