//! Encryption of one direction of a session.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use wire::Secret;
use wire::prefetch::Pass;

use crate::format::{CLEARTEXT_HEADER, TAG};

/// The key changes every 2^24 datagrams, well within AES-GCM's limit for datagrams of this size (2^28, RFC 9001
/// appendix B). The datagram number selects the key, so a key update needs no signalling.
const EPOCH_BITS: u32 = 24;

/// How one datagram is sealed.
#[derive(Clone, Copy)]
pub struct Framing {
    /// The length of the header, which is authenticated but not encrypted.
    pub cleartext: usize,
    pub number: u64,
    /// A value that the receiver must work out for itself. It is authenticated as part of the nonce.
    pub implicit: u32,
}

impl Framing {
    /// That of a datagram with a full header.
    pub fn full(number: u64) -> Self {
        Self { cleartext: CLEARTEXT_HEADER, number, implicit: 0 }
    }

    /// Noise's layout, but for the first four bytes, where that has zeros.
    pub fn nonce(self) -> Nonce {
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&self.implicit.to_be_bytes());
        bytes[4..].copy_from_slice(&self.number.to_be_bytes());
        Nonce::assume_unique_for_key(bytes)
    }
}

/// AES-256-GCM with the datagram number as nonce, for one epoch. Uses `ring`, whose expanded keys can be prefetched.
#[derive(Clone)]
pub struct Key {
    epoch: u64,
    expanded: LessSafeKey,
}

impl Key {
    /// Whether it is the key for datagram `number`.
    pub fn covers(&self, number: u64) -> bool {
        self.epoch == number >> EPOCH_BITS
    }

    /// Encrypts the datagram that begins at `start` and runs to the end of `out`, and adds its tag.
    #[inline]
    pub fn seal(&self, framing: Framing, out: &mut Vec<u8>, start: usize) {
        let (header, plain) = out[start..].split_at_mut(framing.cleartext);
        let tag = self.expanded.seal_in_place_separate_tag(framing.nonce(), Aad::from(header), plain);
        out.extend_from_slice(tag.expect("a datagram is short enough to seal").as_ref());
    }

    /// Decrypts the bytes after the header, in place. `None` if authentication fails.
    #[inline]
    pub fn open<'a>(&self, framing: Framing, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = datagram.split_at_mut_checked(framing.cleartext)?;
        Some(self.expanded.open_in_place(framing.nonce(), Aad::from(header), sealed).ok()?)
    }

    /// Undoes [`Self::open`]. The same bytes under the same nonce give the same datagram, so nothing is disclosed.
    #[cold]
    pub fn close_again(&self, framing: Framing, datagram: &mut [u8]) {
        let (header, rest) = datagram.split_at_mut(framing.cleartext);
        let (plain, tag) = rest.split_at_mut(rest.len() - TAG);
        let sealed = self.expanded.seal_in_place_separate_tag(framing.nonce(), Aad::from(header), plain);
        tag.copy_from_slice(sealed.expect("a datagram is short enough to seal").as_ref());
    }
}

/// The keys of one direction.
pub struct Cipher {
    secret: Secret,
    /// The key in use. Freed when idle, because it is larger than the rest of an idle trunk.
    key: Option<Box<Key>>,
}

impl Cipher {
    pub fn new(secret: Secret) -> Self {
        Self { secret, key: None }
    }

    /// See [`Key::seal`].
    pub fn seal(&mut self, framing: Framing, out: &mut Vec<u8>, start: usize) {
        self.key(framing.number).seal(framing, out, start);
    }

    /// See [`Key::open`].
    pub fn open<'a>(&mut self, framing: Framing, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        self.key(framing.number).open(framing, datagram)
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        self.key.iter().for_each(|key| pass.fetch(&**key));
    }

    /// Frees the key.
    pub fn rest(&mut self) {
        self.key = None;
    }

    /// The key for datagram `number`.
    pub fn key(&mut self, number: u64) -> &Key {
        self.key.take_if(|key| !key.covers(number));
        self.key.get_or_insert_with(|| expand(&self.secret, number >> EPOCH_BITS))
    }
}

#[cold]
fn expand(secret: &Secret, epoch: u64) -> Box<Key> {
    let key =
        UnboundKey::new(&AES_256_GCM, &secret.derive(&epoch.to_le_bytes()).0).expect("the key has 32 bytes");
    Box::new(Key { epoch, expanded: LessSafeKey::new(key) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_open_in_any_order_across_a_change_of_key_but_only_under_their_own_number() {
        let (mut sender, mut receiver) = (Cipher::new(Secret([1; 32])), Cipher::new(Secret([1; 32])));
        for number in [1 << EPOCH_BITS, (1 << EPOCH_BITS) - 1, 1 << 32] {
            let mut datagram = vec![7; CLEARTEXT_HEADER + 3];
            sender.seal(Framing::full(number), &mut datagram, 0);
            assert_eq!(receiver.open(Framing::full(number + (1 << 32)), &mut datagram.clone()), None);
            assert_eq!(receiver.open(Framing::full(number), &mut datagram), Some(&[7; 3][..]));
        }
    }
}
