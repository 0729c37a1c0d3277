//! What a comparison runs, and how it reads the files that those commands write. Released programs write them too.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use clap::ValueEnum;
use serde_json::Value;
use sim::compare::Reading;
use sim::fault_table::{Column, Row, Set};

const HIT: &str = "usable of the calls hit, %";
const ALL: &str = "usable of all calls, %";
const ADMITTED: &str = "calls admitted";
const FAILED: &str = "seeds that failed, %";
const BYTES: &str = "bytes between sites";

#[derive(Clone, Copy, ValueEnum)]
pub enum Sweep {
    First,
    Second,
    LastMiles,
    Webrtc,
    Turn,
    Local,
    Misplaced,
    Lanes,
    Severed,
}

pub enum Subject {
    Sweep(Sweep),
    /// With some columns of one set.
    Row(Row, Vec<Column>),
    Scenario(PathBuf),
}

impl Sweep {
    fn flags(self) -> &'static [&'static str] {
        match self {
            Self::First => &[],
            Self::Second => &["--realistic"],
            Self::LastMiles => &["--realistic", "--last-miles"],
            Self::Webrtc => &["--realistic", "--webrtc"],
            Self::Turn => &["--realistic", "--turn"],
            Self::Local => &["--realistic", "--local"],
            Self::Misplaced => &["--realistic", "--misplaced"],
            Self::Lanes => &["--lanes"],
            Self::Severed => &["--severed"],
        }
    }
}

impl Subject {
    /// What follows `meshline sim`, to run one seed of it.
    pub fn arguments(&self, seed: u32) -> Vec<String> {
        let one_seed = |command: &str| [command.into(), "--seeds=1".into(), format!("--first={seed}")];
        match self {
            Self::Sweep(sweep) => {
                one_seed("sweep").into_iter().chain(sweep.flags().iter().map(|&it| it.into())).collect()
            }
            Self::Row(row, columns) => {
                let columns = Vec::from_iter(columns.iter().map(Column::to_string)).join(",");
                let choice = [format!("--rows={}", row.name), format!("--columns={columns}")];
                one_seed("faults").into_iter().chain(choice).collect()
            }
            Self::Scenario(path) => vec!["run".into(), path.display().to_string(), format!("--seed={seed}")],
        }
    }

    /// The file, of those that it writes, that has its figures.
    pub fn result_file(&self) -> &'static str {
        match self {
            Self::Sweep(_) => "seeds.tsv",
            Self::Row(..) => "table.md",
            Self::Scenario(_) => "report.json",
        }
    }

    /// The figures in the `text` of that file.
    pub fn readings(&self, text: &str) -> Option<Vec<Reading>> {
        match self {
            Self::Sweep(_) => of_sweep(text),
            Self::Row(row, columns) => of_row(text, *row, columns),
            Self::Scenario(_) => of_report(&serde_json::from_str(text).ok()?),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sweep(it) => write!(f, "{} sweep", it.to_possible_value().ok_or(fmt::Error)?.get_name()),
            Self::Row(row, columns) if columns[0].set == Set::Usual => write!(f, "{}", row.name),
            Self::Row(row, columns) => write!(f, "{}, {}", row.name, columns[0].set.name()),
            Self::Scenario(path) => write!(f, "{}", path.display()),
        }
    }
}

fn gain(measure: &str, amount: f64, weight: f64) -> Reading {
    Reading { measure: measure.into(), is_good: true, amount, weight }
}

fn cost(measure: &str, amount: f64) -> Reading {
    Reading { measure: measure.into(), is_good: false, amount, weight: 1.0 }
}

fn failure(has_failed: bool) -> Reading {
    cost(FAILED, if has_failed { 100.0 } else { 0.0 })
}

fn of_sweep(text: &str) -> Option<Vec<Reading>> {
    let (headings, line) = text.split_once('\n')?;
    let cells: BTreeMap<_, _> = headings.split('\t').zip(line.split('\t')).collect();
    let number = |heading| cells.get(heading)?.parse::<f64>().ok();
    Some(vec![
        gain(HIT, 100.0 * number("hit_usable")?, number("hit")?),
        gain(ALL, 100.0 * number("usable")?, number("admitted")?),
        gain(ADMITTED, number("admitted")?, 1.0),
        failure(*cells.get("failed")? != "-"),
        cost("cost of the bytes between sites", number("cost")?),
    ])
}

/// A client's figure is the mean of its cells, as the table's own means are.
fn of_row<'a>(text: &'a str, row: Row, columns: &[Column]) -> Option<Vec<Reading>> {
    let split = |line: &'a str| line.split('|').map(str::trim);
    let lines = |name| text.lines().filter(move |line| split(line).nth(1) == Some(name)).flat_map(split);
    let cells: BTreeMap<_, _> = lines("fault").zip(lines(row.name)).collect();
    let number = |heading| cells.get(heading)?.parse::<f64>().ok();

    let mut clients = BTreeMap::<String, (f64, f64)>::new();
    for heading in columns.iter().map(|column| column.to_string().replace('-', " ")) {
        // A cell that no call was counted in has a dash.
        if let Ok(percent) = cells.get(heading.as_str())?.parse::<f64>() {
            let (sum, count) = clients.entry(heading.split(' ').next()?.into()).or_default();
            (*sum, *count) = (*sum + percent, *count + 1.0);
        }
    }
    let usable = clients.iter().map(|(client, it)| gain(&format!("{client}: {HIT}"), it.0, it.1));
    let guards = [
        gain(ADMITTED, number("admitted")?, 1.0),
        failure(*cells.get("runs that broke a promise")? != "none"),
        cost(BYTES, number(BYTES)?),
    ];
    Some(usable.chain(guards).collect())
}

fn of_report(report: &Value) -> Option<Vec<Reading>> {
    let usable = |calls: &Value, share: &Value| {
        let calls = calls.as_f64()?;
        Some(share.as_f64().map_or((0.0, 0.0), |share| (100.0 * share * calls, calls)))
    };
    let (calls, mut hit) = (&report["calls"], (0.0, 0.0));
    for fault in report["faults"].as_array()? {
        let (amount, weight) = usable(&fault["calls_measured"], &fault["usable_share"])?;
        hit = (hit.0 + amount, hit.1 + weight);
    }
    let all = usable(&calls["measured"], &calls["usable_share"])?;
    let mut readings = vec![
        gain(HIT, hit.0, hit.1),
        gain(ALL, all.0, all.1),
        gain(ADMITTED, calls["admitted"].as_f64()?, 1.0),
        failure(!report["broken"].as_array()?.is_empty() || !report["valid"].as_bool()?),
    ];
    let others = [
        ("longest gap, ms", &report["gap_ms"]["max"]),
        ("loss, %", &report["media"]["loss_percent"]),
        (BYTES, &report["overhead"]["site_bytes_per_payload_byte"]),
    ];
    readings.extend(others.into_iter().filter_map(|(measure, value)| Some(cost(measure, value.as_f64()?))));
    Some(readings)
}
