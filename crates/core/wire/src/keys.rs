//! Keys, and how they are written in files: 32 bytes in unpadded URL-safe Base64.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use aws_lc_rs::{agreement, hmac};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

/// 32 secret bytes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Secret(pub [u8; 32]);

/// The public half of an X25519 or an Ed25519 key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey(pub [u8; 32]);

impl Secret {
    /// Derives an independent secret for one `purpose` (HMAC-SHA-256).
    pub fn derive(&self, purpose: &[u8]) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose);
        Self(tag.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// The Ed25519 key that has this secret as its seed.
    pub(crate) fn signer(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl PublicKey {
    /// Whether the owner of this Ed25519 key signed `message`.
    pub fn signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature).is_ok()
    }

    pub(crate) fn of_signer(signer: &Ed25519KeyPair) -> Self {
        Self(signer.public_key().as_ref().try_into().expect("Ed25519 keys have 32 bytes"))
    }
}

macro_rules! written_in_base64 {
    ($name:ident) => {
        impl FromStr for $name {
            type Err = &'static str;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim()).ok().and_then(|b| b.try_into().ok());
                bytes
                    .map(Self)
                    .ok_or("a key is 43 characters of URL-safe Base64, as `meshline keygen` writes")
            }
        }

        impl TryFrom<String> for $name {
            type Error = &'static str;
            fn try_from(text: String) -> Result<Self, Self::Error> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(key: $name) -> Self {
                BASE64_URL_SAFE_NO_PAD.encode(key.0)
            }
        }
    };
}

written_in_base64!(Secret);
written_in_base64!(PublicKey);

/// A relay's private keys, both drawn from the one secret in its key file.
#[derive(Clone, Debug)]
pub struct Identity {
    exchange: Secret,
    signing: Secret,
}

impl Identity {
    /// The identity that `secret` stands for.
    pub fn new(secret: &Secret) -> Self {
        Self { exchange: secret.derive(b"meshline exchange"), signing: secret.derive(b"meshline signing") }
    }

    /// The X25519 private key, for handshakes.
    pub fn exchange_secret(&self) -> &Secret {
        &self.exchange
    }

    /// Its public half, as the directory lists it.
    pub fn exchange_key(&self) -> PublicKey {
        let public = agreement::PrivateKey::from_private_key(&agreement::X25519, &self.exchange.0)
            .ok()
            .and_then(|private| private.compute_public_key().ok());
        PublicKey(public.and_then(|key| key.as_ref().try_into().ok()).expect("any 32 bytes are a key"))
    }

    /// The Ed25519 public key, as the directory lists it.
    pub fn signing_key(&self) -> PublicKey {
        PublicKey::of_signer(&self.signing.signer())
    }

    /// Signs `message`, for [`PublicKey::signed`].
    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.signing.signer().sign(message).as_ref().to_vec()
    }
}
