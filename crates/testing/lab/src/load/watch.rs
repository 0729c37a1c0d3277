//! Polls the relays for what the lab would otherwise observe itself: which calls each carries, and at what cost.

use std::collections::BTreeMap;
use std::sync::Arc;

use check::{Cargo, Network, Run, WINDOW};
use daemon::admin::{Client, Report};
use emulation::{CENSUS, Call};
use rustc_hash::FxHashMap;
use scenario::World;
use wire::{CallId, IP_UDP_OVERHEAD, Instant, Purpose, Rate, RelayId, SiteId, Span};

use super::Load;
use crate::threads::{Stop, Threads};
use crate::time;

/// Often enough that few calls join between the last look and a fault, and too seldom to cost a relay much.
const EVERY: Span = Span::from_secs(1);

const HEADING: &str = "relay,seconds,cores,peak_cores,peak_callers,trunks,sent_pps,sent_mbps,\
                       probe_pps,probe_kbps,link_state_pps,stalls,overflows\n";

/// A thread for each relay, so that one which has stopped holds up no other.
pub struct Watch(Threads<Watcher>);

/// How the scenario knows what the relays name in their own way.
struct Names {
    world: World,
    /// By the directory's id.
    sites: BTreeMap<SiteId, SiteId>,
    calls: FxHashMap<CallId, u32>,
}

struct Watcher {
    relay: RelayId,
    client: Client,
    names: Arc<Names>,
    cargoes: Vec<Cargo>,
    /// Each time between two readings in one incarnation of the relay.
    stints: Vec<Stint>,
}

/// What a relay did between two readings.
struct Stint {
    /// When it ended, since time 0.
    until: Span,
    length: Span,
    cpu: Span,
    callers: u64,
    trunks: usize,
    /// What it was sending to each other site at the end.
    links: Vec<(SiteId, Rate)>,
    sent: u64,
    bytes: u64,
    probes: u64,
    probe_bytes: u64,
    link_state: u64,
    stalls: u64,
    overflows: u64,
}

impl Watch {
    /// Watches the shard's relays from time 0 until sending stops. `sites` are the directory's ids.
    pub fn start(load: &Load, sites: &[SiteId], calls: &[Call], zero: Instant) -> std::io::Result<Self> {
        let (world, end) = (&load.scenario.world, zero + load.scenario.duration);
        let names = Arc::new(Names {
            world: world.clone(),
            sites: sites.iter().copied().zip(world.ids()).collect(),
            calls: calls.iter().map(|call| (call.id(), call.number)).collect(),
        });
        let relays: Vec<_> =
            world.relays().filter(|relay| load.shard.has(relay.site, relay.index.into())).collect();
        let mut threads = Threads::new();
        for (turn, &relay) in (0..).zip(&relays) {
            let Some(client) = load.console.client(RelayId { site: sites[relay.site.index()], ..relay })
            else {
                continue;
            };
            let (client, names) = (client.with_timeout(EVERY.into()), names.clone());
            let watcher = Watcher { relay, client, names, cargoes: Vec::new(), stints: Vec::new() };
            // All at once, they would hold up this host's callers.
            let first = zero + EVERY * turn / relays.len() as u64;
            threads.spawn("watch", move |stop| watcher.run(zero, first..end, stop))?;
        }
        Ok(Self(threads))
    }

    /// Adds what was seen to `run`, and gives a table with a line for each relay.
    pub fn finish(self, run: &mut Run) -> String {
        let (watchers, mut table) = (self.0.finish(), HEADING.to_owned());
        let stints = || watchers.iter().flat_map(|watcher| &watcher.stints);
        let used_by =
            |since| Span(stints().filter(|stint| stint.until <= since).map(|stint| stint.cpu.0).sum());
        let seconds = (1..=run.scenario.duration.0 / EVERY.0).map(|second| EVERY * second);
        run.cpu = seconds.map(|since| (run.zero + since, used_by(since))).collect();
        for watcher in watchers {
            let name = run.scenario.world.relay_name(watcher.relay);
            if watcher.stints.is_empty() {
                run.invalid.push(format!("the admin API of {name} never answered"));
                continue;
            }
            table += &row(&name, &watcher.stints);
            watcher.stints.iter().for_each(|stint| stint.meter(watcher.relay, &mut run.network));
            run.cargoes.extend(watcher.cargoes);
        }
        table
    }
}

impl Watcher {
    fn run(mut self, zero: Instant, mut turns: std::ops::Range<Instant>, stop: &Stop) -> Self {
        let mut last = None;
        while !turns.is_empty() && !stop.is_asked() {
            time::sleep_until(turns.start.min(time::now() + EVERY));
            if time::now() < turns.start {
                continue;
            }
            if let Ok(report) = self.client.status() {
                let stint = last
                    .and_then(|last| Stint::between(&last, &report, time::now() - zero, &self.names.world));
                self.stints.extend(stint);
                last = Some(report);
                self.cargoes.extend(self.census());
            }
            turns.start = time::now().max(turns.start + EVERY);
        }
        self
    }

    fn census(&self) -> Option<Cargo> {
        self.client.start_census().ok()?;
        std::thread::sleep(CENSUS.into());
        let (until, Names { sites, calls, .. }) = (time::now(), &*self.names);
        let known = |seen: relay::Sighting| {
            Some((
                *calls.get(&seen.call)?,
                seen.links.iter().filter_map(|site| sites.get(site).copied()).collect(),
            ))
        };
        let calls = self.client.take_census().ok()?.into_iter().filter_map(known).collect();
        Some(Cargo { until, relay: self.relay, calls })
    }
}

impl Stint {
    /// `None` if the relay has started again meanwhile, which sets its counts back.
    fn between(before: &Report, after: &Report, until: Span, world: &World) -> Option<Self> {
        let more = |count: fn(&Report) -> u64| count(after).checked_sub(count(before));
        let link = |trunk: &relay::TrunkStatus| {
            Some((world.find_relay(&trunk.peer)?.site, Rate::from_mbps(trunk.mbps)))
        };
        let sent = more(|report| report.traffic.sent)?;
        Some(Self {
            until,
            length: Span(more(|report| (report.status.uptime_s * 1e6) as u64).filter(|&length| length > 0)?),
            cpu: Span(more(|report| (report.cpu_s * 1e6) as u64)?),
            callers: after.status.callers,
            trunks: after.status.trunks.len(),
            links: after.status.trunks.iter().filter_map(link).collect(),
            sent,
            bytes: more(|report| report.traffic.sent_bytes)? + sent * IP_UDP_OVERHEAD as u64,
            probes: more(|report| report.status.trunk_counters.relay_probes)?,
            probe_bytes: more(|report| report.status.trunk_counters.relay_probe_bytes)?,
            link_state: more(|report| report.status.trunk_counters.link_state)?,
            stalls: more(|report| report.status.trunk_counters.stalls)?,
            overflows: more(|report| report.traffic.overflows)?,
        })
    }

    /// Spreads it evenly over its windows.
    fn meter(&self, relay: RelayId, network: &mut Network) {
        let (first, last) = ((self.until - self.length).0 / WINDOW.0, self.until.0 / WINDOW.0);
        let windows = last - first;
        for window in 0..windows {
            let since = WINDOW * (first + window);
            let part = |count: u64| count * (window + 1) / windows - count * window / windows;
            network.totals.sent(since, part(self.bytes));
            network.totals.between_relays(since, Purpose::Probe, part(self.probes));
            network.totals.between_relays(since, Purpose::LinkState, part(self.link_state));
            network.relays.entry(relay).or_default().carried(since, part(self.bytes));
            for &(to, rate) in self.links.iter().filter(|(to, _)| *to != relay.site) {
                network.links.entry([relay.site, to]).or_default().carried(since, rate.bytes_in(WINDOW));
            }
        }
    }
}

/// One line of the table. A site's name may have a comma.
fn row(name: &str, stints: &[Stint]) -> String {
    let (mut line, summary) = (Vec::new(), summary(stints));
    let cells = [name].into_iter().chain(summary.split(','));
    csv::Writer::from_writer(&mut line).write_record(cells).expect("memory takes any text");
    String::from_utf8_lossy(&line).into()
}

/// All the columns of the table but the first.
fn summary(stints: &[Stint]) -> String {
    let sum = |count: fn(&Stint) -> u64| stints.iter().map(count).sum::<u64>();
    let most = |count: fn(&Stint) -> f64| stints.iter().map(count).fold(0.0, f64::max);
    let seconds = sum(|stint| stint.length.0) as f64 / 1e6;
    let rate = |count| sum(count) as f64 / seconds;
    format!(
        "{seconds:.1},{:.4},{:.4},{},{},{:.0},{:.3},{:.1},{:.1},{:.1},{},{}",
        rate(|stint| stint.cpu.0) / 1e6,
        most(|stint| stint.cpu.0 as f64 / stint.length.0 as f64),
        most(|stint| stint.callers as f64),
        most(|stint| stint.trunks as f64),
        rate(|stint| stint.sent),
        rate(|stint| stint.bytes) * 8.0 / 1e6,
        rate(|stint| stint.probes),
        rate(|stint| stint.probe_bytes) * 8.0 / 1e3,
        rate(|stint| stint.link_state),
        sum(|stint| stint.stalls),
        sum(|stint| stint.overflows),
    )
}

#[test]
fn a_comma_in_a_name_shifts_no_column() {
    assert!(row("Washington, DC/0", &[]).starts_with("\"Washington, DC/0\",0.0,"));
}
