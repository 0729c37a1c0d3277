//! Polls relays round robin, a few dozen at a time, and caches their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use daemon::Problem;
use daemon::admin::{Bulletin, Client, Console, Report};
use relay::CallStatus;
use serde::Serialize;
use serde_json::{Value, json};
use wire::{CellId, Party, RelayId};

use crate::news::{News, Topic, ends, site_of};

/// How long an answer is cached for all pages: a little less than the second at which a page polls.
pub const FRESH: Duration = Duration::from_millis(900);

/// Relays polled in one round. A small fleet is covered every second, and one of 8,400 relays every three minutes.
const RELAYS_A_ROUND: usize = 48;

/// Most calls shown; more would clutter the map. Ids are hashes, so keeping the lowest gives a stable sample.
const CALLS_KEPT: usize = 200;

/// How many of each relay's calls are kept for its site's panel.
const CALLS_OF_A_RELAY: usize = 3;

/// A trunk that sends this much carries media, and so has enough packets to show a loss within seconds.
const BUSY_MBPS: f64 = 0.03;

/// Notices from this long after a relay's start are ignored: they only report its trunks and links coming up.
const SETTLING_MS: u64 = 3_000;

/// What one relay said.
pub struct Visit {
    report: Report,
    notices: Vec<Bulletin>,
    calls: Vec<CallStatus>,
}

impl Visit {
    pub fn to(relay: &Client) -> Result<Self, Problem> {
        Ok(Self { report: relay.status()?, notices: relay.notices()?, calls: relay.calls()? })
    }
}

/// A relay as last seen.
#[derive(Default, Serialize)]
struct Seen {
    name: String,
    state: &'static str,
    problem: Option<String>,
    leader: bool,
    callers: u64,
    standbys: u64,
    trunks: usize,
    good_trunks: usize,
    mbps: f64,
    /// The floating addresses that it holds, and what is wrong with any.
    floating: Vec<String>,
    floating_troubles: Vec<String>,
    /// A few of its legs.
    calls: Vec<CallStatus>,
    /// The sites to which it sends media.
    #[serde(skip)]
    sends_to: BTreeSet<String>,
    #[serde(skip)]
    cell_troubles: Vec<(CellId, String)>,
}

impl Seen {
    const SILENT: &str = "silent";

    fn of(report @ Report { status, reloads, directory, .. }: &Report) -> Self {
        Self {
            name: status.name.clone(),
            state: report.state(),
            problem: reloads.problem.clone().or(directory.problem.clone().filter(|_| !directory.is_waiting)),
            leader: status.leader,
            callers: status.callers,
            standbys: status.standbys,
            trunks: status.trunks.len(),
            good_trunks: report.good_trunks(),
            mbps: report.mbps(),
            floating: report
                .floating
                .addresses
                .iter()
                .filter(|it| it.is_held())
                .map(|it| it.address.to_string())
                .collect(),
            floating_troubles: report.floating.troubles(),
            calls: Vec::new(),
            sends_to: status
                .trunks
                .iter()
                .filter(|it| it.mbps >= BUSY_MBPS)
                .map(|it| site_of(&it.peer))
                .collect(),
            cell_troubles: report.cell_troubles(),
        }
    }
}

/// A site's relays, as far as they have been seen.
#[derive(Default, Serialize)]
struct Tally {
    seen: u32,
    /// Those that carry calls, as a new site leader does.
    ready: u32,
    callers: u64,
    mbps: f64,
}

#[derive(Default)]
pub struct Rounds {
    next: usize,
    began: Option<Instant>,
    relays: BTreeMap<RelayId, Seen>,
    /// Party A's legs, by call, with the relay that reported each.
    calls: BTreeMap<String, (RelayId, CallStatus)>,
    news: News,
}

impl Rounds {
    /// Which of `all` to poll now: none, if another page has just caused a round.
    pub fn due(&mut self, all: &[RelayId]) -> Vec<RelayId> {
        if self.began.is_some_and(|began| began.elapsed() < FRESH) {
            return Vec::new();
        }
        let (first, count) = (self.next, RELAYS_A_ROUND.min(all.len()));
        (self.began, self.next) = (Some(Instant::now()), (first + count) % all.len());
        all.iter().copied().cycle().skip(first).take(count).collect()
    }

    pub fn note(&mut self, id: RelayId, name: String, visit: Result<Visit, Problem>) {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let was_silent = self.relays.get(&id).is_some_and(|seen| seen.state == Seen::SILENT);
        if was_silent != visit.is_err() {
            let topic = if was_silent { Topic::Back } else { Topic::Unanswered };
            self.news.add(now_ms, &name, topic(name.clone()));
        }
        self.calls.retain(|_, (edge, _)| *edge != id);
        let seen = match visit {
            Ok(visit) => self.learn(id, visit, now_ms),
            Err(why) => Seen { name, state: Seen::SILENT, problem: Some(why.in_full()), ..Seen::default() },
        };
        self.relays.insert(id, seen);
    }

    fn learn(&mut self, id: RelayId, Visit { report, mut notices, calls }: Visit, now_ms: u64) -> Seen {
        let settled_ms = (now_ms + SETTLING_MS).saturating_sub((report.status.uptime_s * 1e3) as u64);
        notices.retain(|bulletin| bulletin.unix_ms > settled_ms);
        self.news.hear(now_ms, &report.status.name, &notices);
        let hung_up = calls.iter().filter(|leg| leg.stage == "hung-up").count() as u64;
        let few =
            calls.iter().filter(|leg| leg.stage == "admitted").take(CALLS_OF_A_RELAY).cloned().collect();
        for leg in calls.into_iter().filter(|leg| leg.party == Party::A && leg.stage == "admitted") {
            self.calls.insert(leg.call.clone(), (id, leg));
            if self.calls.len() > CALLS_KEPT {
                self.calls.pop_last();
            }
        }
        // An edge keeps a leg for a while after it has hung up.
        Seen { callers: report.status.callers.saturating_sub(hung_up), calls: few, ..Seen::of(&report) }
    }

    /// The links on which a relay sent media when it was last seen.
    pub fn busy_links(&self) -> BTreeSet<[String; 2]> {
        let relays = self.relays.values();
        relays.flat_map(|it| it.sends_to.iter().map(|far| ends(site_of(&it.name), far.clone()))).collect()
    }

    /// The whole fleet in brief.
    pub fn overview(&self, console: &Console) -> Value {
        let mut sites = BTreeMap::<_, Tally>::new();
        let mut cell_troubles = BTreeMap::<_, Vec<_>>::new();
        for (id, relay) in &self.relays {
            // A relay may have been configured for a cell that was then dropped from the draft.
            let is_listed = |cell| console.listing.directory.cells.contains_key(cell);
            for (_, trouble) in relay.cell_troubles.iter().filter(|(cell, _)| is_listed(cell)) {
                cell_troubles.entry(trouble).or_default().push(&relay.name);
            }
            let tally = sites.entry(console.listing.directory.site_name(id.site)).or_default();
            tally.seen += 1;
            tally.ready += u32::from(matches!(relay.state, "ready" | "electing"));
            tally.callers += relay.callers;
            tally.mbps += relay.mbps;
        }
        let calls: Vec<_> = self.calls.values().map(|(_, leg)| leg).collect();
        json!({ "sites": sites, "cell_troubles": cell_troubles, "calls": calls, "news": self.news.headlines() })
    }

    /// The last known state of each of `relays`.
    pub fn describe(&self, relays: &[RelayId]) -> Value {
        relays.iter().filter_map(|id| self.relays.get(id)).map(|seen| json!(seen)).collect()
    }
}

#[cfg(test)]
mod tests {
    use wire::SiteId;

    use super::*;

    #[test]
    fn a_large_fleet_is_seen_whole_by_small_rounds_that_pages_share() {
        let at = |site| (0..60).map(move |index| RelayId { site: SiteId(site), index });
        let all: Vec<_> = (0..140).flat_map(at).collect();
        let (mut rounds, mut seen) = (Rounds::default(), BTreeSet::new());
        for _ in 0..175 {
            rounds.began = None;
            let due = rounds.due(&all);
            assert_eq!(due.len(), RELAYS_A_ROUND);
            seen.extend(due);
        }
        assert_eq!(seen.len(), all.len());
        rounds.began = Some(Instant::now() + FRESH * 100);
        assert_eq!(rounds.due(&all), []);
    }
}
