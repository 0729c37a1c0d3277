//! Encryption of one direction of a session.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use wire::Secret;
use wire::prefetch::Pass;

use crate::format::CLEARTEXT_HEADER;

/// The key changes every 2^24 datagrams, well within AES-GCM's limit for datagrams of this size (2^28, RFC 9001
/// appendix B). The datagram number selects the key, so a key update needs no signalling.
const EPOCH_BITS: u32 = 24;

/// AES-256-GCM with the datagram number as nonce. Uses `ring`, because its expanded keys can be prefetched.
pub struct Cipher {
    secret: Secret,
    /// The expanded key and its epoch. Freed when idle, because it is larger than the rest of an idle trunk.
    expanded: Option<Box<(u64, LessSafeKey)>>,
}

impl Cipher {
    pub fn new(secret: Secret) -> Self {
        Self { secret, expanded: None }
    }

    /// Encrypts the datagram that begins at `start` and runs to the end of `out`, and adds its tag.
    pub fn seal(&mut self, number: u64, out: &mut Vec<u8>, start: usize) {
        let (header, plain) = out[start..].split_at_mut(CLEARTEXT_HEADER);
        let tag = self.key(number).seal_in_place_separate_tag(nonce(number), Aad::from(header), plain);
        out.extend_from_slice(tag.expect("a datagram is short enough to seal").as_ref());
    }

    /// Decrypts the bytes after the header, in place. `None` if authentication fails.
    pub fn open<'a>(&mut self, number: u64, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = datagram.split_at_mut_checked(CLEARTEXT_HEADER)?;
        Some(self.key(number).open_in_place(nonce(number), Aad::from(header), sealed).ok()?)
    }

    pub fn prefetch(&self, pass: Pass) {
        self.expanded.iter().for_each(|key| pass.fetch(&**key));
    }

    /// Frees the expanded key.
    pub fn rest(&mut self) {
        self.expanded = None;
    }

    fn key(&mut self, number: u64) -> &LessSafeKey {
        let epoch = number >> EPOCH_BITS;
        self.expanded.take_if(|expanded| expanded.0 != epoch);
        let expand = || {
            let secret = self.secret.derive(&epoch.to_le_bytes());
            let key = UnboundKey::new(&AES_256_GCM, &secret.0).expect("the key has 32 bytes");
            Box::new((epoch, LessSafeKey::new(key)))
        };
        &self.expanded.get_or_insert_with(expand).1
    }
}

/// Noise's layout: four zeros, then the number, big-endian.
pub fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_open_in_any_order_across_a_change_of_key_but_only_under_their_own_number() {
        let (mut sender, mut receiver) = (Cipher::new(Secret([1; 32])), Cipher::new(Secret([1; 32])));
        for number in [1 << EPOCH_BITS, (1 << EPOCH_BITS) - 1, 1 << 32] {
            let mut datagram = vec![7; CLEARTEXT_HEADER + 3];
            sender.seal(number, &mut datagram, 0);
            assert_eq!(receiver.open(number + (1 << 32), &mut datagram.clone()), None);
            assert_eq!(receiver.open(number, &mut datagram), Some(&[7; 3][..]));
        }
    }
}
