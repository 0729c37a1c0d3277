//! A signed directory, held as a hash tree (a Merkle tree).
//!
//! The text is cut into pieces. Their hashes, joined, are cut in the same way, and so on until one piece is left. So any
//! piece can be checked as it arrives, and two versions share every piece that an edit did not touch.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{Identity, PublicKey};

use crate::fetch::Fetch;
use crate::pieces::{Level, hash};
use crate::{Hash, Head, Refusal, Version};

/// A whole directory whose signature is good.
#[derive(PartialEq, Eq)]
pub struct Signed {
    pub(crate) head: Head,
    /// From the root down, so the last holds the text.
    pub(crate) levels: Vec<Level>,
}

/// A directory, as its differences from another.
#[derive(Serialize, Deserialize)]
struct Patch {
    head: Head,
    pieces: Vec<Vec<u8>>,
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
        self.start_of_file(self.text_len())
    }

    /// The length of its text, in bytes.
    pub fn text_len(&self) -> usize {
        self.leaves().iter().map(|it| it.len()).sum()
    }

    /// The head's line, and the first `len` bytes of the text.
    pub fn start_of_file(&self, len: usize) -> String {
        let mut file = format!("{}\n", self.head).into_bytes();
        let end = file.len() + len;
        file.reserve_exact(len);
        for leaf in self.leaves() {
            file.extend_from_slice(&leaf[..leaf.len().min(end - file.len())]);
        }
        String::from_utf8(file).unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into())
    }

    /// How many bytes at the end of its text are the same in `other`. Pieces that the two share are not read.
    pub fn common_end(&self, other: &Self) -> usize {
        let pairs = self.leaves().iter().rev().zip(other.leaves().iter().rev());
        let shared = pairs.take_while(|(ours, theirs)| Arc::ptr_eq(ours, theirs) || ours == theirs);
        let (count, len) = shared.fold((0, 0), |(count, len), (leaf, _)| (count + 1, len + leaf.len()));
        let [ours, theirs] =
            [self, other].map(|it| it.leaves().iter().rev().skip(count).flat_map(|it| it.iter().rev()));
        len + ours.zip(theirs).take_while(|(ours, theirs)| ours == theirs).count()
    }

    /// Its pieces that `other` lacks, which is all that a holder of `other` has to fetch.
    pub fn pieces_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a [u8]> {
        let beyond = self.levels.iter().flat_map(Level::iter).filter(|(name, _)| other.piece(name).is_none());
        BTreeMap::from_iter(beyond).into_values().map(|piece| &**piece)
    }

    /// Its head and those pieces, to be stored beside the file of `base`.
    pub fn patch_for(&self, base: &Self) -> Vec<u8> {
        let pieces = self.pieces_beyond(base).map(Vec::from).collect();
        wire::encode(&Patch { head: self.head.clone(), pieces })
    }

    /// The directory that such a `patch` makes of the `base` file, if it fits and one of `publishers` signed it. The base
    /// need not be verified, since the patch's head covers each piece that is taken from it.
    pub fn patched(base: &str, patch: &[u8], publishers: &[PublicKey]) -> Option<Self> {
        let Patch { head, pieces } =
            wire::decode(patch).ok().filter(|it: &Patch| it.head.is_signed_by(publishers))?;
        let pieces = pieces.into_iter().map(|it| (hash(&it), it.into())).collect();
        Fetch::with_pieces(head, pieces).descend(&Self::unsigned(Head::split(base).1, 0))
    }

    pub(crate) fn piece(&self, name: &Hash) -> Option<&Arc<[u8]>> {
        self.levels.iter().rev().find_map(|level| level.get(name))
    }

    fn leaves(&self) -> &[Arc<[u8]>] {
        &self.levels.last().expect("even an empty text is a piece").pieces
    }

    fn unsigned(text: &str, serial: u64) -> Self {
        let mut levels = vec![Level::of(text.as_bytes())];
        while levels[0].names.len() > 1 {
            levels.insert(0, Level::of(levels[0].names.as_flattened()));
        }
        let (version, depth) = (Version { serial, digest: hash(text.as_bytes()) }, levels.len() as u8 - 1);
        Self { head: Head { version, root: levels[0].names[0], depth, signature: Vec::new() }, levels }
    }
}

impl fmt::Debug for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "directory {}", self.version())
    }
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
