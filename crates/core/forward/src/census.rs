//! A census of the calls that pass through this relay. Transit keeps no state per call, so it runs only on request.

use rustc_hash::{FxHashMap, FxHashSet};
use wire::{Address, CallId, Header, SiteId, UserId};

use crate::Sighting;

type Seen = (CallId, bool, Option<SiteId>);

/// The calls that a relay has seen: for each, whether it has a caller here, and the site that it was sent to.
///
/// A busy relay fills it at every packet, so all sorting is left to whoever reads it, on another thread.
#[derive(Default)]
pub struct Census {
    seen: Option<FxHashSet<Seen>>,
    /// For each call by TURN that has a party here, that party's user.
    pub users: FxHashMap<CallId, UserId>,
}

impl Census {
    pub fn start(&mut self) {
        self.seen = Some(FxHashSet::default());
    }

    /// Records a packet of admitted media. Other classes are copies or best effort, which a call does not depend on.
    #[inline]
    pub fn saw(&mut self, header: &Header, own_caller: bool, link: Option<SiteId>) {
        if let Some(seen) = &mut self.seen
            && let Address::Caller(leg, _) = header.to
            && header.kind.is_media()
            && header.class.is_admitted()
        {
            Self::insert(seen, (leg.call, own_caller, link));
        }
    }

    #[cold]
    fn insert(seen: &mut FxHashSet<Seen>, it: Seen) {
        seen.insert(it);
    }

    /// One sighting for each call, sorted by call.
    pub fn sightings(self) -> Vec<Sighting> {
        let mut seen = Vec::from_iter(self.seen.unwrap_or_default());
        seen.sort_unstable_by_key(|&(call, _, link)| (call, link));
        let sighting = |seen: &[Seen]| {
            let mut links: Vec<_> = seen.iter().filter_map(|&(.., link)| link).collect();
            links.dedup();
            let (call, own_caller) = (seen[0].0, seen.iter().any(|&(_, is_own, _)| is_own));
            Sighting { call, own_caller, links, user: self.users.get(&call).map(|it| it.0) }
        };
        seen.chunk_by(|a, b| a.0 == b.0).map(sighting).collect()
    }
}
