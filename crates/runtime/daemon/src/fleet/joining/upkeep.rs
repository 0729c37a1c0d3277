//! The registrar's watch over a fleet: it has silent voters replaced, and dead ephemeral relays taken out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use wire::{PublicKey, RelayId};

use super::server::{Desk, Request};
use crate::Problem;
use crate::admin::{Client, Console};
use crate::config::DIRECTORY_FILE;
use crate::publish::{self, Newest};

/// The time between two rounds, and how much longer it is for each relay, since a round reads the directory.
const ROUND: Duration = Duration::from_secs(2);
const ROUND_PER_RELAY: Duration = Duration::from_millis(1);

/// For how long other voters must have been the better choice. A voter that restarts is back sooner.
const RESEAT_AFTER: Duration = Duration::from_secs(10);

/// How many relays of each site are asked whom they hear.
const OBSERVERS: usize = 2;

pub(super) fn run(desk: &Desk, longest_silence: Duration) {
    let path = desk.registrar.out.join(DIRECTORY_FILE);
    let (mut unsettled_since, mut silent_since) = (None::<Instant>, BTreeMap::new());
    let mut logged = None;
    loop {
        sleep(ROUND);
        let newest = publish::newest(&path);
        let problem = newest.as_ref().err().filter(|_| path.exists()).map(Problem::in_full);
        if let Some(problem) = problem.as_ref().filter(|_| problem != logged) {
            (desk.registrar.log)(&format!("no voter can be replaced: {problem}"));
        }
        logged = problem;
        let Ok(newest) = newest else { continue };
        let is_unsettled = newest.has_better_voters || newest.has_unmerged;
        unsettled_since = unsettled_since.or(Some(Instant::now())).filter(|_| is_unsettled);
        if unsettled_since.take_if(|since| since.elapsed() >= RESEAT_AFTER).is_some() {
            let what =
                if newest.has_unmerged { "merging an overruled directory" } else { "choosing other voters" };
            (desk.registrar.log)(what);
            desk.queue.send(Request::Republish).ok();
        }
        for key in dead(&path, &newest, &mut silent_since, longest_silence).unwrap_or_default() {
            desk.queue.send(Request::Leave(key, oneshot::channel().0)).ok();
        }
        let relays = newest.edition.listing.directory.relays().count();
        desk.note(newest.edition);
        sleep(ROUND_PER_RELAY * relays as u32);
    }
}

/// The keys of the ephemeral relays that their neighbours have not heard for the `longest` time, and that do not answer the
/// registrar either. Its own word is not enough, since it may be the one that is cut off.
fn dead(
    path: &Path,
    newest: &Newest,
    silent_since: &mut BTreeMap<PublicKey, Instant>,
    longest: Duration,
) -> Option<Vec<PublicKey>> {
    let directory = &newest.edition.listing.directory;
    let key = |id| directory.member(id).filter(|it| it.is_ephemeral).map(|it| it.exchange_key);
    let listed = BTreeSet::from_iter(directory.relays().filter_map(key));
    silent_since.retain(|key, _| listed.contains(key));
    listed.first()?;
    let mut console = Console::open(path, None).ok()?;
    console.catch_up(path).ok()?;
    let answering = Vec::from_iter(newest.answering.iter().copied());
    let observers = answering.chunk_by(|a, b| a.site == b.site).flat_map(|site| site.iter().take(OBSERVERS));
    let (mut heard, mut unheard) = (newest.answering.clone(), BTreeSet::<RelayId>::new());
    for report in console.ask_each(observers.copied().collect(), Client::status).into_values().flatten() {
        for trunk in report.status.trunks {
            if trunk.health == "down" { &mut unheard } else { &mut heard }
                .extend(directory.relay_named(&trunk.peer));
        }
    }
    heard.iter().filter_map(|&id| key(id)).for_each(|key| _ = silent_since.remove(&key));
    let is_overdue = |id: &RelayId| {
        key(*id).is_some_and(|key| silent_since.entry(key).or_insert(Instant::now()).elapsed() >= longest)
    };
    let overdue = (&unheard - &heard).into_iter().filter(is_overdue).collect();
    let answers = console.ask_each(overdue, |relay| relay.status().is_ok());
    Some(answers.into_iter().filter(|it| !it.1).filter_map(|it| key(it.0)).collect())
}
