//! The head of a directory: the part that is signed, and the first line of its file.

use std::fmt;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use wire::PublicKey;

use crate::Hash;

/// The least by which an overruling raises the serial: more changes than a relay can have missed while it was listed as a
/// voter. As a time it is only a second.
pub const LEAP: u64 = 1_000_000;

/// The highest serial that a relay takes, at a time in microseconds since 1970. It rises, so every directory can be followed.
/// It is far above any honest serial, so a wrong clock keeps none out.
pub fn highest_serial(unix_micros: u64) -> u64 {
    (1_u64 << 63).saturating_add(unix_micros)
}

/// How a head begins in a file. To TOML it is a comment.
const PREFIX: &str = "# meshline-directory ";

/// Which directory this is. The greater is the newer.
///
/// Two directories may have been given one serial. Their digests then decide, so that every relay picks the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The publisher's number for it, as in a DNS zone.
    pub serial: u64,
    /// The SHA-256 of its text.
    pub digest: Hash,
}

impl Version {
    /// All of it, as in a head.
    pub fn in_full(&self) -> String {
        format!("serial={} sha256={}", self.serial, base64(&self.digest))
    }

    /// Reads what [`Self::in_full`] wrote.
    pub fn parse(text: &str) -> Option<Self> {
        let (serial, digest) = text.strip_prefix("serial=")?.split_once(" sha256=")?;
        let digest = BASE64_URL_SAFE_NO_PAD.decode(digest).ok()?.try_into().ok()?;
        Some(Self { serial: serial.parse().ok()?, digest })
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.serial, &base64(&self.digest)[..8])
    }
}

/// What a publisher signs, and its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The serial, and the hash of the whole text.
    pub version: Version,
    /// The name of the piece at the top of the hash tree.
    pub root: Hash,
    /// How many levels of hashes are above the text.
    pub depth: u8,
    /// Ed25519, over the first line of the file up to ` signature=`.
    pub signature: Vec<u8>,
}

/// Why a file is not a directory that may be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Its first line is not a head.
    #[error("it is not signed")]
    Unsigned,
    /// The signature is not that of a trusted publisher.
    #[error("it was not signed by one of the fleet's publishers")]
    Forged,
    /// The text is not the one that was signed.
    #[error("it was changed after it was signed")]
    Altered,
}

impl Head {
    /// Splits a file into its head, if it has one that can be read, and its text. Nothing is verified.
    pub fn split(file: &str) -> (Option<Self>, &str) {
        match file.strip_prefix(PREFIX).and_then(|rest| rest.split_once('\n')) {
            Some((line, text)) => (Self::parse(line), text),
            None => (None, file),
        }
    }

    /// Whether one of `publishers` signed it.
    pub fn is_signed_by(&self, publishers: &[PublicKey]) -> bool {
        publishers.iter().any(|key| key.signed(self.statement().as_bytes(), &self.signature))
    }

    /// What the signature covers.
    pub(crate) fn statement(&self) -> String {
        format!("{PREFIX}{} root={} depth={}", self.version.in_full(), base64(&self.root), self.depth)
    }

    fn parse(line: &str) -> Option<Self> {
        // An editor may have changed the ends of the lines.
        let mut words = line.split_ascii_whitespace();
        let mut field = |name: &str| words.next()?.strip_prefix(name);
        let bytes = |text| BASE64_URL_SAFE_NO_PAD.decode(text).ok();
        let serial = field("serial=")?.parse().ok()?;
        Some(Self {
            version: Version { serial, digest: bytes(field("sha256=")?)?.try_into().ok()? },
            root: bytes(field("root=")?)?.try_into().ok()?,
            depth: field("depth=")?.parse().ok()?,
            signature: bytes(field("signature=")?)?,
        })
    }
}

impl fmt::Display for Head {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} signature={}", self.statement(), base64(&self.signature))
    }
}

fn base64(bytes: &[u8]) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}
