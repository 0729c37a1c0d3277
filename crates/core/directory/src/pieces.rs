//! Content-defined chunking, as in LBFS: an edit changes only the pieces around it, even if it shifts all that follows.

use std::sync::LazyLock;

use aws_lc_rs::digest::{SHA256, digest};

/// A SHA-256 hash, which names a piece.
pub type Hash = [u8; 32];

/// The longest piece, which with its headers fits the smallest datagram that every path carries.
pub(crate) const MAX_PIECE: usize = 1_024;
const MIN_PIECE: usize = MAX_PIECE / 2;

/// How many bytes the rolling hash depends on.
const WINDOW: usize = 64;

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// Cuts `bytes` into one piece or more. The cuts are part of the format, since signatures depend on them.
pub(crate) fn split(mut bytes: &[u8]) -> Vec<&[u8]> {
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
