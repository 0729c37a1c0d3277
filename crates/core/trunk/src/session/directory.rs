//! Tells a neighbouring relay which directory this one holds.
//!
//! A relay counts the neighbours that answer towards its lease. So the answer itself names the version: a path that
//! carries only the smallest datagrams can then not keep a trunk alive and hide a new directory.

use wire::{Instant, ShortVersion};

use crate::format::DIRECTORY;

/// The body that names a version: [`DIRECTORY`], four bytes of digest, and the serial without its high zero bytes.
#[derive(Clone, Copy)]
pub struct DirectoryNotice {
    bytes: [u8; 13],
    len: usize,
}

impl DirectoryNotice {
    pub fn new(ShortVersion(serial, digest): ShortVersion) -> Self {
        let mut bytes = [DIRECTORY; 13];
        bytes[1..5].copy_from_slice(&digest.to_le_bytes());
        bytes[5..].copy_from_slice(&serial.to_le_bytes());
        Self { bytes, len: bytes.len() - serial.leading_zeros() as usize / 8 }
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// What the peer has said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeldDirectory {
    /// The newest version that it has named. A running relay never goes back to an older one.
    pub version: ShortVersion,
    /// When its last notice would have come, had that waited in no queue.
    pub at: Instant,
}

impl HeldDirectory {
    /// Reads the `body` of a datagram without payloads, if that is a notice.
    pub(super) fn read(body: &[u8], at: Instant) -> Option<Self> {
        let (digest, low) = body.strip_prefix(&[DIRECTORY])?.split_first_chunk()?;
        let mut serial = [0; 8];
        serial.get_mut(..low.len())?.copy_from_slice(low);
        Some(Self { version: ShortVersion(u64::from_le_bytes(serial), u32::from_le_bytes(*digest)), at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_read_back_and_is_short_for_a_usual_serial() {
        for (serial, len) in [(0, 5), (7, 6), (256, 7), (u64::MAX, 13)] {
            let notice = DirectoryNotice::new(ShortVersion(serial, 0x0102_0300));
            let held = HeldDirectory::read(notice.bytes(), Instant(0)).unwrap();
            assert_eq!((held.version, notice.bytes().len()), (ShortVersion(serial, 0x0102_0300), len));
        }
        for other in [&[][..], &[0; 9], &[DIRECTORY; 4], &[DIRECTORY; 14]] {
            assert_eq!(HeldDirectory::read(other, Instant(0)), None);
        }
    }
}
