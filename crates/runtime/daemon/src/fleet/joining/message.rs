//! The two messages of a join: JSON, sealed with AES-256-GCM under a key that is derived from the token.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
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
    /// What the registrar has just given it, to show that this request is no recording.
    #[serde(default)]
    pub challenge: Vec<u8>,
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
