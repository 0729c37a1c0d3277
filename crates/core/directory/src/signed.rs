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
