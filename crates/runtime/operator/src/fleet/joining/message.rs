//! The two messages of a join: JSON, sealed with AES-256-GCM under a key that is derived from the token.
//!
//! The answer holds the fleet's secrets, so its key also depends on an ephemeral X25519 exchange (RFC 7748). A token
//! that leaks later does not open a recording of it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wire::{PublicKey, Secret};

/// What a host asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Application {
    /// Where others will reach it.
    pub address: SocketAddr,
    /// The rest of its line in the list of hosts: its site, and then any options.
    pub words: Vec<String>,
    /// Its keys for handshakes and for link state.
    pub keys: [PublicKey; 2],
    /// Its folder for the files that the relay writes.
    pub state: Option<PathBuf>,
    /// Whether it may take the place of a relay that is listed at that address with other keys.
    pub replaces: bool,
    /// Whether its own files show that a published directory has listed those keys.
    #[serde(default)]
    pub was_published: bool,
    /// Whether it is to leave when it stops, or has been silent for long.
    #[serde(default)]
    pub is_ephemeral: bool,
    /// What the registrar has just given it, to show that this request is no recording.
    #[serde(default)]
    pub challenge: Vec<u8>,
    /// The public half of its ephemeral key.
    pub ephemeral: PublicKey,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    /// The relay's name, and the files of its folder by name.
    Admitted {
        name: String,
        files: BTreeMap<String, String>,
        is_published: bool,
    },
    Refused {
        what: String,
        remedy: String,
    },
}

/// A key for one join.
pub(super) struct Ephemeral(PrivateKey);

impl Ephemeral {
    pub fn new() -> Self {
        Self(PrivateKey::generate(&X25519).expect("the operating system has randomness"))
    }

    pub fn public(&self) -> PublicKey {
        let public = self.0.compute_public_key().expect("the key is valid");
        PublicKey(public.as_ref().try_into().expect("it has 32 bytes"))
    }

    /// What the answer is sealed with, unless `theirs` is no valid key.
    pub fn mix(&self, token: &Secret, theirs: PublicKey) -> Option<Secret> {
        agree(&self.0, UnparsedPublicKey::new(&X25519, theirs.0), (), |shared| Ok(token.derive(shared))).ok()
    }

    /// Opens an answer, which begins with the registrar's ephemeral key.
    pub fn open(&self, token: &Secret, request: &[u8], answer: &[u8]) -> Option<Answer> {
        let (theirs, sealed) = answer.split_first_chunk()?;
        open(&self.mix(token, PublicKey(*theirs))?, request, sealed)
    }
}

/// Seals `message` under a fresh nonce, which leads the result. An answer is sealed `in_reply_to` its request, so that
/// it can be taken for no other, nor for a request.
pub fn seal(token: &Secret, in_reply_to: &[u8], mut message: Vec<u8>) -> Vec<u8> {
    let nonce = key(token).seal_in_place_append_tag(Aad::from(in_reply_to), &mut message);
    [&nonce.expect("the operating system has randomness").as_ref()[..], &message].concat()
}

/// The inverse of [`seal`], for a message in JSON.
pub(super) fn open<T: DeserializeOwned>(token: &Secret, in_reply_to: &[u8], sealed: &[u8]) -> Option<T> {
    let (nonce, rest) = sealed.split_first_chunk::<NONCE_LEN>()?;
    let mut rest = rest.to_vec();
    let message = key(token).open_in_place(Nonce::from(nonce), Aad::from(in_reply_to), &mut rest).ok()?;
    serde_json::from_slice(message).ok()
}

fn key(token: &Secret) -> RandomizedNonceKey {
    RandomizedNonceKey::new(&AES_256_GCM, &token.derive(b"meshline join").0).expect("the key has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::joining::Registrar;

    const TOKEN: Secret = Secret([5; 32]);

    /// One whose fleet confirms nothing.
    fn registrar(folder: &tempfile::TempDir) -> Registrar {
        Registrar {
            list: folder.path().join("hosts"),
            out: folder.path().join("fleet"),
            options: Default::default(),
            token: super::super::Token::Fixed(TOKEN),
            publish: |_, _| Ok(None),
            log: |_| {},
        }
    }

    /// The request of a new host whose address ends in this `number`, and the key for its answer.
    fn request(number: u8, is_ephemeral: bool) -> (Vec<u8>, Ephemeral) {
        let own = Ephemeral::new();
        let application = Application {
            address: ([192, 0, 2, number], 7_400).into(),
            words: vec!["london".into()],
            keys: [own.public(); 2],
            state: None,
            replaces: false,
            is_ephemeral,
            was_published: false,
            challenge: Vec::new(),
            ephemeral: own.public(),
        };
        (seal(&TOKEN, &[], serde_json::to_vec(&application).unwrap()), own)
    }

    #[test]
    fn the_token_alone_opens_no_recorded_answer() {
        let (folder, (request, own)) = (tempfile::tempdir().unwrap(), request(1, false));
        let answer = registrar(&folder).answer(&request).unwrap();
        assert!((0..64).all(|start| open::<Answer>(&TOKEN, &request, &answer[start..]).is_none()));
        assert!(Ephemeral::new().open(&TOKEN, &request, &answer).is_none());
        assert!(matches!(own.open(&TOKEN, &request, &answer), Some(Answer::Admitted { .. })));
    }

    #[test]
    fn of_two_hosts_at_one_address_only_the_one_that_is_listed_is_admitted() {
        let folder = tempfile::tempdir().unwrap();
        let (registrar, hosts) = (registrar(&folder), [request(2, true), request(2, true)]);
        registrar.answer(&request(1, false).0).unwrap();
        let (answers, _) = registrar.answer_all(&[&hosts[0].0, &hosts[1].0], &[], None);
        let open = |at: usize| hosts[at].1.open(&TOKEN, &hosts[at].0, answers[at].as_ref().unwrap()).unwrap();
        assert!(matches!([0, 1].map(open), [Answer::Refused { .. }, Answer::Admitted { .. }]));
    }
}
