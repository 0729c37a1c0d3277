//! The registrar's watch over a fleet: it has silent voters replaced, and dead ephemeral relays taken out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use wire::{PublicKey, RelayId};

use super::server::{Desk, Request};
use crate::admin::{Client, Console};
use crate::publish::Newest;
use config::DIRECTORY_FILE;

/// The time between two rounds, and how much longer it is for each relay, since a round reads the directory.
const ROUND: Duration = Duration::from_secs(2);
const ROUND_PER_RELAY: Duration = Duration::from_millis(1);

/// For how long other voters must have been the better choice. A voter that restarts is back sooner.
const RESEAT_AFTER: Duration = Duration::from_secs(10);

/// How many relays of each site are asked whom they hear. They take turns, since only a few have trunks to any other site.
const OBSERVERS: usize = 2;

pub(super) fn run(desk: &Desk, longest_silence: Duration) {
    let path = desk.registrar.out.join(DIRECTORY_FILE);
    let (mut unsettled_since, mut silent_since) = (None::<Instant>, BTreeMap::new());
    let mut logged = None;
    for round in 0.. {
        sleep(ROUND);
        let newest = desk.survey();
        let problem = match &newest {
            Ok(newest) => newest.mistake.as_ref().map(|it| ("going by the last valid directory file", it)),
            Err(problem) => path.exists().then_some(("no voter can be replaced", problem)),
        };
        let problem = problem.map(|(outcome, it)| format!("{outcome}: {}", it.in_full()));
        if let Some(problem) = problem.as_ref().filter(|_| problem != logged) {
            (desk.registrar.log)(problem);
        }
        logged = problem;
        // Without a quorum it may be the registrar's own site that is cut off, so nobody's silence counts.
        if !newest.as_ref().is_ok_and(|it| it.has_quorum) {
            silent_since.clear();
        }
        let Ok(newest) = newest else { continue };
        let is_unsettled = newest.has_better_voters || newest.has_unmerged;
        unsettled_since = unsettled_since.or(Some(Instant::now())).filter(|_| is_unsettled);
        if unsettled_since.take_if(|since| since.elapsed() >= RESEAT_AFTER).is_some() {
            let what =
                if newest.has_unmerged { "merging an overruled directory" } else { "choosing other voters" };
            (desk.registrar.log)(what);
            desk.queue.send(Request::Republish).ok();
        }
        if newest.has_quorum {
            forget_the_dead(desk, &path, (&newest, round), &mut silent_since, longest_silence);
        }
        let relays = newest.edition.listing.directory.relays().count();
        sleep(ROUND_PER_RELAY * relays as u32);
    }
}

/// Takes out the ephemeral relays that their neighbours have not heard for the `longest` time, and that do not answer the
/// registrar either. Its own word is not enough, since it may be the one that is cut off.
fn forget_the_dead(
    desk: &Desk,
    path: &Path,
    (newest, round): (&Newest, usize),
    silent_since: &mut BTreeMap<PublicKey, Instant>,
    longest: Duration,
) -> Option<()> {
    let directory = &newest.edition.listing.directory;
    let key = |id| directory.member(id).filter(|it| it.is_ephemeral).map(|it| it.exchange_key);
    let listed = BTreeSet::from_iter(directory.relays().filter_map(key));
    silent_since.retain(|key, _| listed.contains(key));
    listed.first()?;
    let mut console = Console::through(&[], newest.draft.listing.clone(), Console::secret(path, None).ok()?);
    console.catch_up_from(path, &newest.draft).ok()?;
    let (mut heard, mut unheard) = (newest.answering.clone(), BTreeSet::<RelayId>::new());
    for report in
        console.ask_each(observers(&newest.answering, round), Client::status).into_values().flatten()
    {
        // A relay that is starting, or has no lease, may itself be the reason why it hears nobody.
        let is_credible = report.status.ready || report.status.draining;
        for trunk in report.status.trunks.iter().filter(|it| is_credible || it.health != "down") {
            if trunk.health == "down" { &mut unheard } else { &mut heard }
                .extend(directory.relay_named(&trunk.peer));
        }
    }
    heard.iter().filter_map(|&id| key(id)).for_each(|key| _ = silent_since.remove(&key));
    let is_overdue = |id: &RelayId| {
        key(*id).is_some_and(|key| silent_since.entry(key).or_insert(Instant::now()).elapsed() >= longest)
    };
    let overdue = Vec::from_iter((&unheard - &heard).into_iter().filter(is_overdue));
    let silent = |relays| {
        let answers = console.ask_each(relays, |relay| relay.status().is_ok() || relay.is_ready());
        Vec::from_iter(answers.into_iter().filter(|it| !it.1).map(|it| it.0))
    };
    overdue.first()?;
    desk.registrar.forget(|| silent(overdue).into_iter().filter_map(key).collect(), desk).ok()
}

/// Those of the `answering` relays whose turn it is in this `round`.
fn observers(answering: &BTreeSet<RelayId>, round: usize) -> Vec<RelayId> {
    let answering = Vec::from_iter(answering.iter().copied());
    let sites = answering.chunk_by(|a, b| a.site == b.site);
    sites
        .flat_map(|it| it.iter().cycle().skip(round * OBSERVERS % it.len()).take(OBSERVERS.min(it.len())))
        .copied()
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_relay_is_soon_asked_since_any_may_be_the_only_gateway_to_a_dead_site() {
        let site = |site, count| (0..count).map(move |index| RelayId { site: wire::SiteId(site), index });
        let all = BTreeSet::from_iter(site(0, 7).chain(site(1, 1)).chain(site(2, 4)));
        let rounds = [0, 1, 2, 3].map(|round| observers(&all, round));
        assert_eq!(rounds.each_ref().map(Vec::len), [5; 4]);
        assert_eq!(BTreeSet::from_iter(rounds.concat()), all);
    }
}
