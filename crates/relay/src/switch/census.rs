//! Which calls pass through this relay. Transit keeps nothing for a call, so it must be asked to look.

use std::collections::BTreeMap;

use wire::{Address, CallId, Header, SiteId};

use crate::Sighting;

#[derive(Default)]
pub(crate) struct Census(Option<BTreeMap<CallId, Sighting>>);

impl Census {
    pub fn start(&mut self) {
        self.0 = Some(BTreeMap::new());
    }

    pub fn take(&mut self) -> Vec<Sighting> {
        self.0.take().unwrap_or_default().into_values().collect()
    }

    /// Spare frames are copies and strays, which a call does not depend on.
    pub fn saw(&mut self, header: &Header, own_caller: bool, link: Option<SiteId>) {
        if let Some(seen) = &mut self.0
            && let Address::Caller(leg, _) = header.to
            && header.kind.is_media()
            && !header.spare
        {
            let call = leg.call;
            let sighting = seen.entry(call).or_insert(Sighting { call, own_caller, links: Vec::new() });
            sighting.own_caller |= own_caller;
            sighting.links.extend(link.filter(|link| !sighting.links.contains(link)));
        }
    }
}
