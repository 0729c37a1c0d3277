//! The wire format of control messages: numbered fragments, sent in a note or sealed in an envelope for the mailbox.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use wire::{Party, Secret, mail};

/// The largest control message. An SDP offer fits.
pub const MAX_MESSAGE: usize = 16 * 1_024;

/// The most message bytes in one fragment, leaving space for its own fields and the envelope.
pub const MAX_TEXT: usize = mail::MAX_FRAGMENT - 50;

/// Identifies a message stream: one sequence of fragments, numbered from 1. A party picks it at random and saves it
/// with its state, so a restart without state is not mistaken for a retransmission.
pub type MessageStreamId = u32;

/// One piece of a message stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageFragment {
    pub number: u64,
    /// The message that it is part of; for a goodbye, the last message.
    pub seq: u64,
    /// The incarnation that wrote it, to tell it from a fragment with the same number written after a rollback.
    pub mark: u32,
    pub role: Role,
    pub text: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The message goes on in the next fragment.
    Continues,
    Completes,
    /// The party has hung up, or was refused: then the text is the refusal. No fragment follows.
    Goodbye,
}

impl MessageFragment {
    /// An upper bound on what it adds to a note.
    pub fn size(&self) -> usize {
        self.text.len() + 22
    }
}

/// A position in a message stream, between two messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub stream: MessageStreamId,
    /// These three are those of the fragment just before it.
    pub number: u64,
    pub seq: u64,
    pub mark: u32,
    /// That fragment was the goodbye.
    pub closed: bool,
}

impl Cursor {
    pub fn start(stream: MessageStreamId) -> Self {
        Self { stream, ..Self::default() }
    }

    /// The position after `fragment`, in the same stream.
    pub fn after(self, fragment: &MessageFragment) -> Self {
        let &MessageFragment { number, seq, mark, role, .. } = fragment;
        Self { number, seq, mark, closed: role == Role::Goodbye, ..self }
    }
}

/// The control packet that one party sends the other directly. Each carries the full state, so any may be lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct Note {
    /// The receiver's salt, as the sender knows it.
    pub echo: Option<u64>,
    /// The sender is waiting for its own to be echoed.
    pub wants_echo: bool,
    /// The sender's message stream, and how far it has had receipts.
    pub delivered: Cursor,
    /// The numbers of the first fragment that the sender still has, and of its last.
    pub holds: (u64, u64),
    pub receipt: Option<Receipt>,
    pub fragments: Vec<MessageFragment>,
    /// The base of the sender's message stream, once it is known.
    pub base: Option<u64>,
}

/// An acknowledgement: how far the receiver has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// Everything up to here was delivered, and will be remembered.
    pub cursor: Cursor,
    /// Fragments up to this one have arrived. It is no promise, since a crash forgets them.
    pub arrived: u64,
}

/// Seals fragments for the mailbox.
///
/// The nonce is the fragment's slot, so a sender that restarts writes the same bytes and the store sees no
/// conflict. GCM-SIV makes it safe that a sender with old state uses the slot for other text.
pub struct Envelopes {
    pub root: Secret,
    pub party: Party,
}

impl Envelopes {
    pub fn seal(
        &self,
        stream: MessageStreamId,
        base: u64,
        fragment: &MessageFragment,
    ) -> mail::MessageFragment {
        let (number, mut body) = (base + fragment.number, wire::encode(&(stream, fragment)));
        let sealed = self.key(self.party).seal_in_place_append_tag(nonce(number), Aad::empty(), &mut body);
        sealed.expect("a fragment is far below the cipher's limit");
        mail::MessageFragment { number, body }
    }

    pub fn open(&self, mut fragment: mail::MessageFragment) -> Option<(MessageStreamId, MessageFragment)> {
        let key = self.key(self.party.other());
        wire::decode(key.open_in_place(nonce(fragment.number), Aad::empty(), &mut fragment.body).ok()?).ok()
    }

    /// Derives the key on demand, since most calls never use the mailbox.
    fn key(&self, sender: Party) -> LessSafeKey {
        let secret = self.root.derive(&[b"mail".as_slice(), &[sender as u8]].concat());
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &secret.0).expect("the key has 256 bits"))
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::slot;
    use crate::seal::MAX_PLAIN;

    /// At the policed rate, a stream needs years to reach this number.
    const FAR: u64 = u32::MAX as u64;

    fn largest() -> MessageFragment {
        MessageFragment {
            number: FAR,
            seq: FAR,
            mark: u32::MAX,
            role: Role::Completes,
            text: vec![9; MAX_TEXT],
        }
    }

    #[test]
    fn the_largest_fragment_fits_an_envelope_and_a_note() {
        let envelopes = Envelopes { root: Secret([1; 32]), party: Party::A };
        assert!(envelopes.seal(MessageStreamId::MAX, 0, &largest()).body.len() <= mail::MAX_FRAGMENT);
        assert!(wire::encode(&largest()).len() <= largest().size());

        let cursor = Cursor::start(MessageStreamId::MAX).after(&largest());
        let note = Note {
            echo: Some(u64::MAX),
            wants_echo: true,
            delivered: cursor,
            holds: (FAR, FAR),
            receipt: Some(Receipt { cursor, arrived: FAR }),
            fragments: vec![largest()],
            base: Some(slot::LAST),
        };
        assert!(wire::encode(&note).len() <= MAX_PLAIN);
    }

    #[test]
    fn an_envelope_opens_only_for_the_other_party_and_under_its_own_number() {
        let [a, b] = [Party::A, Party::B].map(|party| Envelopes { root: Secret([1; 32]), party });
        let sealed = a.seal(5, 0, &largest());
        assert_eq!(sealed, a.seal(5, 0, &largest()));
        assert_eq!(a.open(sealed.clone()), None);
        assert_eq!(b.open(mail::MessageFragment { number: 1, ..sealed.clone() }), None);
        assert_eq!(b.open(sealed), Some((5, largest())));
    }
}
