//! The versions of the directory that a site's relays hold.

use std::collections::BTreeMap;

use wire::{Instant, ShortVersion, SiteId, SiteVersions, Span};

/// For how long a relay's word on its directory is believed.
const BELIEVED_FOR: Span = Span::from_secs(3);

/// Which directories the relays of this site hold.
#[derive(Default)]
pub struct Versions {
    pub next_told: Instant,
    /// By index: this relay's, and those of which siblings have told it, and until when each is believed.
    held: BTreeMap<u8, (ShortVersion, Instant)>,
    /// What link state should say of them. One relay may hold what no other will take, and must not cost their votes.
    pub site: SiteVersions,
    /// The sequence number of each site's LSA, and when it was first seen.
    pub lsas_seen: BTreeMap<SiteId, (u64, Instant)>,
}

impl Versions {
    /// Notes what these relays hold, by their indices.
    pub fn note(&mut self, now: Instant, said: impl IntoIterator<Item = (u8, ShortVersion)>) {
        self.held.retain(|_, &mut (_, until)| now < until);
        self.held.extend(said.into_iter().map(|(index, version)| (index, (version, now + BELIEVED_FOR))));
        let held = || self.held.iter().map(|(&index, &(version, _))| (version, index));
        let (newest, holder) = held().max().unwrap_or_default();
        let others = held().filter(|it| it.1 != holder).map(|it| it.0).max();
        self.site = SiteVersions { newest, alone: others.filter(|&it| it < newest).map(|it| (holder, it)) };
    }
}
