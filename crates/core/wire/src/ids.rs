//! Identifiers of sites, relays, calls and their parties.

use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// A site's number in the directory. It is written there, so it survives reloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u8);

impl SiteId {
    /// The index into a table with an entry for each site.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One relay: `london/2` is number 2 at London.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelayId {
    /// Where it stands.
    pub site: SiteId,
    /// Its number there.
    pub index: u8,
}

impl RelayId {
    /// The relay's weight in rendezvous hashing: for any `key`, the heaviest relay is picked.
    pub fn weight(self, key: u64) -> u64 {
        mix(key, u64::from(self.site.0) << 8 | u64::from(self.index))
    }
}

/// A group of stores that holds the control messages of some calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId(pub u16);

/// A call, as the overlay knows it: a digest of the name that the app gave it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

impl CallId {
    /// The call that the app named `name`.
    pub fn named(name: &str) -> Self {
        let hash = digest(&SHA256, name.as_bytes());
        Self(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a digest has 32 bytes")))
    }

    /// The key that picks its [lane](crate::Lane) at each relay.
    pub fn lane_key(self) -> u16 {
        self.0 as u16
    }

    /// The number of the lane that carries it, at a relay that has so many `lanes`.
    pub fn lane(self, lanes: u8) -> u8 {
        crate::Lane::of(self.lane_key(), lanes).index()
    }

    /// The call's hash bucket for load shedding, from 0 to 99. The lowest leave a congested link first.
    pub fn hash_bucket(self) -> u8 {
        (((self.0 >> 32) * 100) >> 32) as u8
    }
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// One end of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Party {
    /// The party whose edge requests the call's reservation.
    A,
    /// The other one.
    B,
}

impl Party {
    /// The far end.
    pub fn other(self) -> Self {
        match self {
            Self::A => Self::B,
            Self::B => Self::A,
        }
    }
}

/// One party of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Leg {
    /// The call.
    pub call: CallId,
    /// The party.
    pub party: Party,
}

impl Leg {
    /// The same call's other leg.
    pub fn other(self) -> Self {
        Self { party: self.party.other(), ..self }
    }
}

/// The relays that a caller is attached to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The relay that the caller sends through.
    pub edge: RelayId,
    /// The relay that it will fail over to. Either can deliver to it.
    pub standby: Option<RelayId>,
}

impl Location {
    /// The same two relays with their roles exchanged, if there are two.
    pub fn turned(self) -> Option<Self> {
        Some(Self { edge: self.standby?, standby: Some(self.edge) })
    }
}

/// Hashes two numbers into one (the finaliser of SplitMix64). It is not cryptographic.
#[inline]
pub fn mix(a: u64, b: u64) -> u64 {
    let mut x = a ^ b.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
