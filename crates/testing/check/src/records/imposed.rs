//! Faults that were imposed from outside on separate machines, and written down afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use scenario::{Action, Capacity, Fault, LinkHarm, LinkTarget, RelayTarget, SiteTarget, StoreTarget};
use wire::{Instant, RelayId, SiteId, Span};

use super::run::{Cargo, Mode, Run, Struck, Target};
use crate::Error;

/// Relays are asked once a second. One that has missed two turns has stopped, and carries nothing.
const STALE: Span = Span::from_millis(2_500);

/// Adds the faults in the file `imposed` to the first of a run's machines.
pub(crate) fn add(runs: &mut [&mut Run], imposed: Option<&Path>) -> Result<(), Error> {
    // The load generators strike their own callers, and have recorded that.
    let is_outside = |fault: &Fault| !matches!(fault.action, Action::Callers { .. });
    let scenario = &runs[0].scenario;
    let mut faults = imposed.map(|path| scenario.load_faults(path)).transpose()?.unwrap_or_default();
    let is_planned = scenario.faults.iter().any(is_outside);
    // The hosts of `meshline lab host` have imposed these themselves. No one of them could tell which calls were hit.
    if let Run { mode: Mode::Machines, faults: struck, zero, .. } = runs[0] {
        let own = struck.extract_if(.., |it| !matches!(it.action, Action::Callers { .. }));
        faults.extend(own.map(|it| as_written(it, *zero)));
    }
    let faults = faults.into_iter().filter(is_outside).map(|fault| strike(fault, runs));
    let faults = faults.collect::<Result<Vec<_>, _>>()?;
    if imposed.is_none() && faults.is_empty() && runs[0].mode == Mode::Machines && is_planned {
        runs[0].invalid.push("the scenario has faults: say with --faults when they were imposed".into());
    }
    runs[0].faults.extend(faults);
    Ok(())
}

/// A fault with its real time and its named target.
fn as_written(struck: Struck, zero: Instant) -> Fault {
    let action = match (struck.action, struck.target) {
        (Action::Relay(_, harm), Target::Relay(relay)) => Action::Relay(RelayTarget::Named(relay), harm),
        (Action::Link(link, LinkHarm::Congest(asked, keys)), _) => {
            Action::Link(link, LinkHarm::Congest(struck.capacity.map_or(asked, Capacity::Rate), keys))
        }
        (action, _) => action,
    };
    let lasts = struck.undo.map(|undo| undo - struck.start);
    Fault { at: struck.start - zero, lasts, action, same_target_as: None }
}

fn strike(fault: Fault, runs: &[&mut Run]) -> Result<Struck, Error> {
    let (kind, at_s) = (fault.action.kind(), fault.at.as_millis_f64() / 1e3);
    let vague = |remedy| Err(Error::Vague { kind, at_s, remedy });
    let mut capacity = None;
    let target = match fault.action {
        Action::Relay(RelayTarget::Named(relay), _) => Target::Relay(relay),
        Action::Link(_, LinkHarm::Congest(Capacity::LoadShare(_), _)) => {
            return vague("give the capacity that was left, in `mbps`");
        }
        Action::Link(LinkTarget::Between(ends), harm) => {
            if let LinkHarm::Congest(Capacity::Rate(rate), _) = harm {
                capacity = Some(rate);
            }
            Target::Link(ends)
        }
        Action::Outage(SiteTarget::Named(site)) => Target::Site(site),
        Action::Store(StoreTarget::All, _) => Target::Stores(runs[0].scenario.world.stores.concat()),
        Action::Store(..)
        | Action::CutRisk(_)
        | Action::Partition(_)
        | Action::Upkeep(_)
        | Action::Callers { .. } => Target::AsWritten,
        Action::Relay(..) | Action::Link(..) | Action::Outage(_) => return vague("name its real target"),
    };
    let mut hit = BTreeSet::new();
    for cargo in runs.iter().flat_map(|run| last_seen(run, fault.at)) {
        let calls =
            cargo.calls.iter().filter(|(_, onward)| is_in_the_way(&fault.action, cargo.relay, onward));
        hit.extend(calls.map(|(call, _)| *call));
    }
    let start = runs[0].zero + fault.at;
    let undo = fault.lasts.map(|lasts| start + lasts);
    Ok(Struck { action: fault.action, target, start, undo, hit: hit.into_iter().collect(), capacity })
}

/// What each running relay was last seen to carry before the time `at`.
fn last_seen(run: &Run, at: Span) -> impl Iterator<Item = &Cargo> {
    let moment = run.zero + at;
    let recent = run.cargoes.iter().filter(|cargo| cargo.until <= moment && moment - cargo.until < STALE);
    let mut recent: Vec<_> = recent.collect();
    recent.sort_by_key(|cargo| cargo.until);
    recent.into_iter().map(|cargo| (cargo.relay, cargo)).collect::<BTreeMap<_, _>>().into_values()
}

/// Whether `action` strikes media that `relay` sends on to those sites.
fn is_in_the_way(action: &Action, relay: RelayId, onward: &[SiteId]) -> bool {
    let crosses = |from: &[SiteId], to: &[SiteId]| {
        from.contains(&relay.site) && onward.iter().any(|site| to.contains(site))
    };
    match *action {
        Action::Relay(target, _) => target == RelayTarget::Named(relay),
        Action::Outage(target) => target == SiteTarget::Named(relay.site),
        Action::Link(LinkTarget::Between([a, b]), harm) => {
            crosses(&[a], &[b]) || harm != (LinkHarm::Cut { one_way: true }) && crosses(&[b], &[a])
        }
        Action::CutRisk(ref risk) => onward.iter().any(|&site| risk.covers(relay.site, site)),
        Action::Partition([ref left, ref right]) => crosses(left, right) || crosses(right, left),
        Action::Upkeep(_) => action.is_failure(),
        Action::Link(..) | Action::Store(..) | Action::Callers { .. } => false,
    }
}
