//! Compact encoding of a census: the list of calls that passed through a relay, which may number 40,000.

use std::collections::BTreeMap;

use relay::Sighting;
use serde::{Deserialize, Serialize};
use wire::{CallId, SiteId};

/// Calls that used the same links, and that all do or all do not have a caller at this relay.
#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    own_caller: bool,
    links: Vec<SiteId>,
    calls: Vec<CallId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    user: Option<u64>,
}

pub(super) fn pack(sightings: impl IntoIterator<Item = Sighting>) -> Vec<Group> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for Sighting { call, own_caller, links, user } in sightings {
        groups.entry((own_caller, links, user)).or_default().push(call);
    }
    groups
        .into_iter()
        .map(|((own_caller, links, user), calls)| Group { own_caller, links, calls, user })
        .collect()
}

pub(super) fn unpack(groups: Vec<Group>) -> Vec<Sighting> {
    let sightings = |Group { own_caller, links, calls, user }| {
        calls.into_iter().map(move |call| Sighting { call, own_caller, links: links.clone(), user })
    };
    groups.into_iter().flat_map(sightings).collect()
}
