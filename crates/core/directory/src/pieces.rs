//! Content-defined chunking, as in LBFS: an edit changes only the pieces around it, even if it shifts all that follows.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::digest::{SHA256, digest};

/// A SHA-256 hash, which names a piece.
pub type Hash = [u8; 32];

/// The longest piece, which with its headers fits the smallest datagram that every path carries.
pub(crate) const MAX_PIECE: usize = 1_024;
const MIN_PIECE: usize = MAX_PIECE / 2;

/// How many bytes the rolling hash depends on.
const WINDOW: usize = 64;

/// One level of a hash tree: its pieces and their names, in order.
#[derive(PartialEq, Eq)]
pub(crate) struct Level {
    pub names: Vec<Hash>,
    pub pieces: Vec<Arc<[u8]>>,
    /// The first 32 bits of each name, and then its place, sorted. Each new directory needs one, and a map takes
    /// milliseconds to build.
    index: Vec<u64>,
}

impl Level {
    pub fn new(names: Vec<Hash>, pieces: Vec<Arc<[u8]>>) -> Self {
        let mut index = Vec::from_iter(names.iter().zip(0..).map(|(name, place)| prefix(name) << 32 | place));
        index.sort_unstable();
        Self { names, pieces, index }
    }

    pub fn of(bytes: &[u8]) -> Self {
        let (names, pieces) = split(bytes).into_iter().map(|piece| (hash(piece), Arc::from(piece))).unzip();
        Self::new(names, pieces)
    }

    pub fn get(&self, name: &Hash) -> Option<&Arc<[u8]>> {
        let entries = &self.index[self.index.partition_point(|entry| entry >> 32 < prefix(name))..];
        let alike = entries.iter().take_while(|&entry| entry >> 32 == prefix(name));
        let place = alike.map(|&entry| entry as u32 as usize).find(|&place| self.names[place] == *name)?;
        Some(&self.pieces[place])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Hash, &Arc<[u8]>)> {
        self.names.iter().zip(&self.pieces)
    }
}

fn prefix(name: &Hash) -> u64 {
    u32::from_be_bytes(*name.first_chunk().expect("32 bytes")).into()
}

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// Cuts `bytes` into one piece or more. The cuts are part of the format, since signatures depend on them.
fn split(mut bytes: &[u8]) -> Vec<&[u8]> {
    let mut pieces = Vec::new();
    while bytes.len() > MAX_PIECE {
        let (piece, rest) = bytes.split_at(cut(bytes));
        pieces.push(piece);
        bytes = rest;
    }
    pieces.push(bytes);
    pieces
}

/// The length, of those allowed, at which a rolling hash (Gear, as in FastCDC) is lowest.
fn cut(bytes: &[u8]) -> usize {
    static GEAR: LazyLock<[u64; 256]> =
        LazyLock::new(|| std::array::from_fn(|byte| wire::mix(0, byte as u64)));
    let (gear, mut hash, mut lowest) = (&*GEAR, 0_u64, (u64::MAX, MIN_PIECE + 1));
    for (at, &byte) in bytes[..MAX_PIECE].iter().enumerate().skip(MIN_PIECE - WINDOW) {
        hash = (hash << 1).wrapping_add(gear[usize::from(byte)]);
        if hash < lowest.0 && at >= MIN_PIECE {
            lowest = (hash, at + 1);
        }
    }
    lowest.1
}
