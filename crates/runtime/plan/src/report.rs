//! What a plan says, as data and as text.

use std::fmt;

use routing::Resource;
use serde::Serialize;
use wire::Rate;

use crate::fleet::{Fleet, Refusal};
use crate::{Cores, MOST_CALLS, Row};

/// The text has so many lines of each list.
const SHOWN: usize = 8;

/// What becomes of the expected calls.
#[derive(Debug, Serialize)]
pub struct Plan {
    /// The calls in the table.
    pub expected: u64,
    /// Those that are admitted.
    pub admitted: u64,
    /// Those of them that have no second path, or one that fails with the first, and so would not outlive a cut.
    pub without_backup: u64,
    /// The sites that have callers and only one relay that is not drained. Nothing is reserved for its failure.
    pub lone_relays: Vec<String>,
    /// The sites whose relays have too few cores for those calls. All the other figures go by bandwidth.
    pub short_of_cores: Vec<Cores>,
    /// The rows that do not fit, the worst first.
    pub refused: Vec<Pair>,
    /// Where the first call is refused, as all rows grow together.
    pub limit: Option<Limit>,
    /// Each ledger that holds anything, the fullest first.
    pub ledgers: Vec<Ledger>,
    /// The bytes of the admitted calls.
    pub traffic: Traffic,
}

/// The calls of one row that are refused.
#[derive(Debug, Serialize)]
pub struct Pair {
    /// One party's site.
    pub from: String,
    /// The other's.
    pub to: String,
    /// Their video, or 0.
    pub video_kbps: u32,
    /// How many are refused.
    pub calls: u64,
    /// What is full. It is absent if no path is quick enough.
    pub full: Option<String>,
}

/// The load at which the first call is refused.
#[derive(Debug, Serialize)]
pub struct Limit {
    /// The calls that are up by then.
    pub calls: u64,
    /// What is full. A link is also full when one of its gateways is.
    pub full: String,
}

/// One direction of a link, or a site's relays.
#[derive(Debug, Serialize)]
pub struct Ledger {
    /// Which.
    pub name: String,
    /// What can be reserved.
    pub capacity_mbps: f64,
    /// What calls need with no failure.
    pub primary_mbps: f64,
    /// What they need after the worst single one.
    pub peak_mbps: f64,
}

/// Gigabytes for each hour at the table's load: the first copy of each packet, with its headers.
#[derive(Debug, Default, Serialize)]
pub struct Traffic {
    /// From relays to callers.
    pub to_callers_gb: f64,
    /// Between sites.
    pub between_sites_gb: f64,
    /// Those between sites, each times its link's price.
    pub cost: f64,
}

fn gigabytes_an_hour(rate: Rate) -> f64 {
    rate.as_mbps() * 3_600.0 / 8_000.0
}

impl Plan {
    pub(crate) fn new(fleet: &Fleet, rows: &[Row]) -> Self {
        let (directory, mut traffic, mut ledgers) = (&fleet.directory, Traffic::default(), Vec::new());
        for it in fleet.balances() {
            if let Resource::Link(from, to) = it.resource {
                traffic.between_sites_gb += gigabytes_an_hour(it.primary);
                traffic.cost += gigabytes_an_hour(it.primary) * directory.price(from, to);
            }
            let [capacity_mbps, primary_mbps, peak_mbps] =
                [it.capacity, it.primary, it.peak].map(Rate::as_mbps);
            ledgers.push(Ledger { name: fleet.name(it.resource), capacity_mbps, primary_mbps, peak_mbps });
        }
        ledgers.sort_by(|a, b| (b.peak_mbps / b.capacity_mbps).total_cmp(&(a.peak_mbps / a.capacity_mbps)));
        traffic.to_callers_gb =
            rows.iter().map(|row| gigabytes_an_hour(row.calls.video.wire_rate() * (2 * row.admitted))).sum();

        let refused = |row: &Row| {
            let full = match row.refusal? {
                Refusal::Full(resource) => Some(fleet.name(resource)),
                Refusal::Unreachable => None,
            };
            let [from, to] = [row.calls.from, row.calls.to].map(|site| directory.site_name(site).to_owned());
            Some(Pair {
                from,
                to,
                video_kbps: row.calls.video.0,
                calls: row.calls.count - row.admitted,
                full,
            })
        };
        let mut refused: Vec<_> = rows.iter().filter_map(refused).collect();
        refused.sort_by_key(|pair| std::cmp::Reverse(pair.calls));

        let has_callers = |id| rows.iter().any(|row| row.calls.from == id || row.calls.to == id);
        let lone = directory
            .sites
            .iter()
            .filter(|&(&id, _)| crate::relays_in_use(directory, id) == 1 && has_callers(id));
        Self {
            expected: rows.iter().map(|row| row.calls.count).sum(),
            admitted: rows.iter().map(|row| row.admitted).sum(),
            without_backup: rows.iter().map(|row| row.without_backup).sum(),
            lone_relays: lone.map(|(_, site)| site.name.clone()).collect(),
            short_of_cores: crate::cores::shortages(directory, rows),
            refused,
            limit: None,
            ledgers,
            traffic,
        }
    }

    /// Whether every call is admitted, and has room after any one relay or link has failed.
    pub fn fits(&self) -> bool {
        self.admitted == self.expected
            && self.without_backup == 0
            && self.lone_relays.is_empty()
            && self.short_of_cores.is_empty()
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.fits() {
            writeln!(f, "All {} calls fit, also after any single failure.", self.expected)?;
        } else if self.short_of_cores.is_empty() {
            writeln!(f, "{} of {} calls are admitted.", self.admitted, self.expected)?;
        } else {
            writeln!(
                f,
                "There are too few cores. By bandwidth alone, {} of {} calls fit.",
                self.admitted, self.expected
            )?;
        }
        for Cores { site, callers, needed, lanes } in self.short_of_cores.iter().take(SHOWN) {
            writeln!(
                f,
                "  {callers} WebRTC callers at {site} need about {needed} cores, and its relays have {lanes} lanes"
            )?;
        }
        for Pair { from, to, video_kbps, calls, full } in self.refused.iter().take(SHOWN) {
            let kind = if *video_kbps > 0 { "video" } else { "audio" };
            let why = full.as_ref().map_or("no path is quick enough".into(), |it| format!("no room on {it}"));
            writeln!(f, "  {calls} {kind} calls from {from} to {to} are refused: {why}")?;
        }
        if self.refused.len() > SHOWN {
            writeln!(f, "  and some of {} more kinds, which --json lists", self.refused.len() - SHOWN)?;
        }
        if self.without_backup > 0 {
            writeln!(f, "{} have no backup path, and would not outlive a cut.", self.without_backup)?;
        }
        if !self.lone_relays.is_empty() {
            writeln!(
                f,
                "Nothing is reserved for a failure of the only relay at: {}.",
                self.lone_relays.join(", ")
            )?;
        }
        match &self.limit {
            Some(Limit { calls, full }) => {
                let times = *calls as f64 / self.expected as f64;
                writeln!(
                    f,
                    "By bandwidth, the first refusal comes at {calls} calls, or {times:.2} times the table: no room on {full}."
                )?
            }
            None if self.admitted > 0 => writeln!(f, "Nothing is full at {MOST_CALLS} calls.")?,
            None => {}
        }
        writeln!(f, "\n  in use  after a failure  of Mbit/s")?;
        for Ledger { name, capacity_mbps, primary_mbps, peak_mbps } in self.ledgers.iter().take(SHOWN) {
            let [primary, peak] = [primary_mbps, peak_mbps].map(|it| 100.0 * it / capacity_mbps);
            writeln!(f, "{primary:7.0}% {peak:15.0}% {capacity_mbps:10.0}  {name}")?;
        }
        let Traffic { to_callers_gb, between_sites_gb, cost } = self.traffic;
        writeln!(
            f,
            "\nAn hour of this sends {to_callers_gb:.1} GB to callers, and {between_sites_gb:.1} GB between sites."
        )?;
        writeln!(
            f,
            "At the links' prices for a GB, the second costs {cost:.2}. Second copies and repair come on top."
        )?;
        writeln!(
            f,
            "Cores are estimated for callers on WebRTC, and not for transit. `packets_per_s` replaces that estimate."
        )
    }
}
