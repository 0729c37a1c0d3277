//! Paths over the site graph.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Malformed, SiteId};

/// A sequence of sites. It is small enough to copy, and to write in every packet.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<SiteId>", into = "Vec<SiteId>")]
pub struct Path {
    len: u8,
    sites: [SiteId; Self::MAX_SITES],
}

impl Path {
    /// Six links go round the world in short hops.
    pub const MAX_SITES: usize = 7;

    /// The path through `sites`, unless there are too many.
    pub fn new(sites: impl IntoIterator<Item = SiteId>) -> Option<Self> {
        let mut path = Self::default();
        for site in sites {
            *path.sites.get_mut(usize::from(path.len))? = site;
            path.len += 1;
        }
        Some(path)
    }

    /// The same from the first `len` of these `bytes`. It is put together in a register, since a load that follows narrower
    /// stores stalls.
    #[inline]
    pub(crate) fn from_bytes(bytes: &[u8], len: u8) -> Option<Self> {
        let sites = bytes.get(..len.into()).filter(|it| it.len() <= Self::MAX_SITES)?;
        let packed = match bytes.first_chunk() {
            Some(&word) => u64::from_le_bytes(word) & ((1 << (8 * len)) - 1),
            None => sites.iter().rfold(0, |packed, &site| packed << 8 | u64::from(site)),
        };
        let [len, numbers @ ..] = (packed << 8 | u64::from(len)).to_le_bytes();
        Some(Self { len, sites: numbers.map(SiteId) })
    }

    /// Its length, its sites' numbers, and zeros.
    #[inline]
    pub(crate) fn to_bytes(self) -> [u8; 1 + Self::MAX_SITES] {
        let [a, b, c, d, e, f, g] = self.sites.map(|site| site.0);
        [self.len, a, b, c, d, e, f, g]
    }

    /// The path that starts and ends at `site`.
    pub fn at(site: SiteId) -> Self {
        Self::new([site]).expect("one site fits")
    }

    /// The sites, first to last.
    pub fn sites(&self) -> &[SiteId] {
        &self.sites[..self.len.into()]
    }

    /// The links, each as (from, to).
    pub fn links(&self) -> impl Iterator<Item = (SiteId, SiteId)> + '_ {
        self.sites().windows(2).map(|pair| (pair[0], pair[1]))
    }

    /// The sites between the two ends.
    pub fn transit(&self) -> &[SiteId] {
        match self.sites() {
            [_, between @ .., _] => between,
            _ => &[],
        }
    }

    /// What is left after the first site.
    pub fn rest(&self) -> Self {
        let mut sites = [SiteId::default(); Self::MAX_SITES];
        sites[..Self::MAX_SITES - 1].copy_from_slice(&self.sites[1..]);
        Self { len: self.len.saturating_sub(1), sites }
    }

    /// The way back.
    pub fn reversed(mut self) -> Self {
        self.sites[..self.len.into()].reverse();
        self
    }
}

impl TryFrom<Vec<SiteId>> for Path {
    type Error = Malformed;
    fn try_from(sites: Vec<SiteId>) -> Result<Self, Malformed> {
        Self::new(sites).ok_or(Malformed)
    }
}

impl From<Path> for Vec<SiteId> {
    fn from(path: Path) -> Self {
        path.sites().to_vec()
    }
}

impl fmt::Debug for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.sites().iter().map(|site| site.0)).finish()
    }
}

/// How one direction of a call crosses the overlay. Both paths include both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Route {
    /// The path in use.
    pub primary: Path,
    /// A disjoint path with reserved bandwidth. A call without one is unprotected.
    pub backup: Option<Path>,
}

impl Route {
    /// The sites on either path, each once.
    pub fn sites(&self) -> impl Iterator<Item = SiteId> + '_ {
        let primary = self.primary.sites();
        let backup = self.backup.iter().flat_map(Path::sites).filter(|site| !primary.contains(site));
        primary.iter().chain(backup).copied()
    }

    /// The same route for the other direction.
    pub fn reversed(self) -> Self {
        Self { primary: self.primary.reversed(), backup: self.backup.map(Path::reversed) }
    }
}
