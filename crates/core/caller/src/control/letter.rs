//! What control messages travel as: numbered letters, inside a note or in an envelope for the mailbox.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use wire::{Party, Secret, mail};

use super::slot;

/// The largest control message. An SDP offer fits.
pub const MAX_MESSAGE: usize = 16 * 1_024;

/// The most of a message that one letter holds, leaving room for its own fields and the envelope.
pub const MAX_TEXT: usize = mail::MAX_LETTER - 50;

/// Names one run of letters, numbered from 1. A party draws it at random and keeps it with its state,
/// so one that restarts without its state is not mistaken for one that repeats itself.
pub type LineId = u32;

/// One piece of a line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub number: u64,
    /// The message that it is part of; for a goodbye, the last message.
    pub seq: u64,
    /// Names the life that wrote it, which tells it from a letter written in its place after a rollback.
    pub mark: u32,
    pub role: Role,
    pub text: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The message goes on in the next letter.
    Continues,
    Completes,
    /// The party has hung up, or was refused: then the text is the refusal. No letter follows.
    Goodbye,
}

impl Letter {
    /// An upper bound on what it adds to a note.
    pub fn size(&self) -> usize {
        self.text.len() + 20
    }
}

/// A place in a line, between two messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub line: LineId,
    /// These three are those of the letter just before it.
    pub number: u64,
    pub seq: u64,
    pub mark: u32,
    /// That letter was the goodbye.
    pub closed: bool,
}

impl Cursor {
    pub fn start(line: LineId) -> Self {
        Self { line, ..Self::default() }
    }

    /// The place after `letter`, in the same line.
    pub fn after(self, letter: &Letter) -> Self {
        let &Letter { number, seq, mark, role, .. } = letter;
        Self { number, seq, mark, closed: role == Role::Goodbye, ..self }
    }
}

/// What one party sends the other directly. Each states all the facts, so any may be lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct Note {
    /// The receiver's salt, as the sender knows it.
    pub echo: Option<u64>,
    /// The sender is waiting for its own to be echoed.
    pub wants_echo: bool,
    /// The sender's line, and how far it has had receipts.
    pub delivered: Cursor,
    /// The numbers of the first letter that the sender still has, and of its last.
    pub holds: (u64, u64),
    pub receipt: Option<Receipt>,
    pub letters: Vec<Letter>,
    /// The base of the sender's line, once it knows it.
    #[serde(deserialize_with = "slot::base_or_zero")]
    pub base: Option<u64>,
}

/// How far a receiver has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// Everything up to here was delivered, and will be remembered.
    pub cursor: Cursor,
    /// Letters up to this one have arrived. It is no promise, since a crash forgets them.
    pub arrived: u64,
}

/// Seals letters for the mailbox.
///
/// The nonce is the letter's slot, so a sender that restarts writes the same bytes and the store sees no
/// conflict. GCM-SIV makes it safe that a sender with old state uses the slot for other text.
pub struct Envelopes {
    pub root: Secret,
    pub party: Party,
}

impl Envelopes {
    pub fn seal(&self, line: LineId, base: u64, letter: &Letter) -> mail::Letter {
        let (number, mut body) = (base + letter.number, wire::encode(&(line, letter)));
        let sealed = self.key(self.party).seal_in_place_append_tag(nonce(number), Aad::empty(), &mut body);
        sealed.expect("a letter is far below the cipher's limit");
        mail::Letter { number, body }
    }

    pub fn open(&self, mut letter: mail::Letter) -> Option<(LineId, Letter)> {
        let key = self.key(self.party.other());
        wire::decode(key.open_in_place(nonce(letter.number), Aad::empty(), &mut letter.body).ok()?).ok()
    }

    /// Made when needed, since most calls never use the mailbox.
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
    use crate::seal::MAX_PLAIN;

    /// At the policed rate, a line needs years to come this far.
    const FAR: u64 = u32::MAX as u64;

    fn largest() -> Letter {
        Letter { number: FAR, seq: FAR, mark: u32::MAX, role: Role::Completes, text: vec![9; MAX_TEXT] }
    }

    #[test]
    fn the_largest_letter_fits_an_envelope_and_a_note() {
        let envelopes = Envelopes { root: Secret([1; 32]), party: Party::A };
        assert!(envelopes.seal(LineId::MAX, 0, &largest()).body.len() <= mail::MAX_LETTER);
        assert!(wire::encode(&largest()).len() <= largest().size());

        let cursor = Cursor::start(LineId::MAX).after(&largest());
        let note = Note {
            echo: Some(u64::MAX),
            wants_echo: true,
            delivered: cursor,
            holds: (FAR, FAR),
            receipt: Some(Receipt { cursor, arrived: FAR }),
            letters: vec![largest()],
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
        assert_eq!(b.open(mail::Letter { number: 1, ..sealed.clone() }), None);
        assert_eq!(b.open(sealed), Some((5, largest())));
    }
}
