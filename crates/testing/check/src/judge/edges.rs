//! Counts needless failovers: changes of edge that no fault explains.

use wire::{RelayId, SiteId};

use super::call::Examination;
use super::faults::{Faults, Strike};
use super::story::{EdgeChange, Side};
use super::time::{RECOVERY, Time};
use crate::Target;

/// How often the call's parties left an edge that no fault was touching, other than to go home or to even out load.
pub fn needless_changes(call: &Examination, faults: &Faults) -> u64 {
    let of_party = |(side, home): (&Side, SiteId)| {
        let is_needless = |&&[old, new]: &&[EdgeChange; 2]| {
            let goes_home = new.is_first_choice || old.relay.site != home && new.relay.site == home;
            let is_forced = faults.strikes.iter().any(|strike| touches(strike, old.relay, home, new.since));
            let is_counted = call.terms.lifetime.contains(new.since)
                && !call.offline.widened(0, RECOVERY).contains(new.since);
            old.relay != new.relay && is_counted && !goes_home && !is_forced
        };
        side.edges.array_windows().filter(is_needless).count() as u64
    };
    call.story.sides.iter().zip(call.story.call.homes).map(of_party).sum()
}

/// Whether a failure was on `edge`, or on the way to it from `home`. A party may take a moment to act on that.
fn touches(strike: &Strike, edge: RelayId, home: SiteId, now: Time) -> bool {
    let is_on_it = match strike.struck.target {
        Target::Relay(relay) => relay == edge,
        Target::Site(site) => site == edge.site,
        _ => edge.site != home && strike.touches([home, edge.site]),
    };
    is_on_it && strike.is_failure() && strike.in_force.widened(0, RECOVERY).contains(now)
}
