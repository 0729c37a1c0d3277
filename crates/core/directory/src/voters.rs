//! The relays whose disks count, and when enough of them have answered a relay that may have missed a change.
//!
//! A relay that has just started may have an old disk, so its answer shows nothing by itself. As in Viewstamped
//! Replication (Liskov and Cowling, 2012), only the answers of relays that have caught up make a quorum. If those are
//! too few, every voter must answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{RelayId, SiteId};

/// The sets of voters that a directory names. There are several while one replaces another, and each then needs its own
/// quorum (joint consensus: Ongaro and Ousterhout, 2014).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voters {
    /// Those that will remain.
    pub present: BTreeSet<RelayId>,
    /// Those of earlier directories, until a change of voters is known to be confirmed.
    pub former: BTreeSet<BTreeSet<RelayId>>,
}

/// For each site: how many of its voters have not answered, and how many have not answered as relays that have caught up.
/// Relays that wait pass it on, since in a large fleet none of them hears every voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing(BTreeMap<SiteId, (u8, u8)>);

impl Voters {
    /// Every set.
    pub fn sets(&self) -> impl Iterator<Item = &BTreeSet<RelayId>> {
        self.former.iter().chain([&self.present])
    }

    /// The relays that are in any.
    pub fn all(&self) -> BTreeSet<RelayId> {
        self.sets().flatten().copied().collect()
    }

    /// Whether every majority of each set includes a relay that `counts`.
    pub(crate) fn half(&self, counts: impl Fn(RelayId) -> bool) -> bool {
        self.sets().all(|set| set.iter().filter(|&&id| counts(id)).count() * 2 >= set.len())
    }

    /// Who is missing, given whether each relay has answered, and if so whether it has caught up.
    pub(crate) fn missing(&self, answer: impl Fn(RelayId) -> Option<bool>) -> Missing {
        let mut sites = BTreeMap::<_, (u8, u8)>::new();
        for id in self.all() {
            let ((silent, unsure), answer) = (sites.entry(id.site).or_default(), answer(id));
            *silent = silent.saturating_add(answer.is_none().into());
            *unsure = unsure.saturating_add((answer != Some(true)).into());
        }
        Missing(sites)
    }

    /// Whether a confirmed change that is still on any disk must be known to one of the relays that have answered.
    pub(crate) fn can_do_without(&self, missing: &Missing) -> bool {
        let has_half = |set: &BTreeSet<RelayId>| {
            let unsure = |(&site, &(_, unsure)): (&SiteId, &(u8, u8))| {
                let here = set.range(RelayId { site, index: 0 }..=RelayId { site, index: u8::MAX });
                here.count().min(unsure.into())
            };
            missing.0.iter().map(unsure).sum::<usize>() * 2 <= set.len()
        };
        missing.0.values().all(|&(silent, _)| silent == 0) || self.sets().all(has_half)
    }
}

impl Missing {
    /// Adds what a neighbour with the same directory has heard.
    pub(crate) fn merge(&mut self, other: &Self) {
        for (site, (silent, unsure)) in &mut self.0 {
            if let Some(theirs) = other.0.get(site) {
                (*silent, *unsure) = (theirs.0.min(*silent), theirs.1.min(*unsure));
            }
        }
    }
}
