//! Pools the runs' reports, and displays them as tables in Markdown.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use check::{Report, Verdict};

use super::{Column, Row};
use crate::sweep::{Usable, counts};

/// It displays the usable share in each cell, the means, and the guards: what a gain must not be bought with.
pub struct Table {
    columns: Vec<Column>,
    rows: Vec<(Row, Results)>,
}

/// One row, summed over its runs.
#[derive(Default)]
struct Results {
    cells: BTreeMap<Column, Usable>,
    harms: Vec<String>,
    /// Each promise that a run broke, and `invalid` for each run that was.
    broken: Vec<&'static str>,
    /// Each run's bytes between sites for each byte of payload, by seed.
    site_bytes: BTreeMap<u64, f64>,
    admitted: u64,
    refused: u64,
    needless_edge_changes: u64,
    longest_audio_gap_ms: f64,
}

impl Table {
    /// An empty table.
    pub fn new(rows: &[Row], columns: &[Column]) -> Self {
        Self { columns: columns.into(), rows: rows.iter().map(|&row| (row, Results::default())).collect() }
    }

    /// Adds a run of one of its rows.
    pub fn add(&mut self, row: Row, report: &Report) {
        let (_, results) = self.rows.iter_mut().find(|it| it.0.name == row.name).expect("it has that row");
        for call in &report.verdicts {
            let column = Column::of_group(&call.group).expect("each group is named after its column");
            let cell = results.cells.entry(column).or_default();
            let mut count = |is_usable: bool| {
                cell.all += 1;
                cell.usable += u64::from(is_usable);
            };
            if row.name == Row::NO_FAULT {
                count(call.is_usable);
            }
            for hit in call.hits.iter().filter(|hit| row.counts(hit.is_at_edge)) {
                count(hit.is_usable);
                let words = hit.harms.iter().map(|(stream, harm)| format!("{stream:?} {harm:?}"));
                results.harms.extend(words.map(|it| it.to_lowercase()));
                results.longest_audio_gap_ms = results.longest_audio_gap_ms.max(hit.audio_gap_ms);
            }
        }
        let broken = report.promises.each().into_iter().filter(|&(_, verdict)| verdict == Verdict::Broken);
        results.broken.extend(broken.map(|(name, _)| name).chain((!report.valid).then_some("invalid")));
        results.site_bytes.insert(report.seed, report.overhead.site_bytes_per_payload_byte.unwrap_or(0.0));
        results.admitted += report.all.calls.admitted;
        results.refused += report.all.calls.refused;
        results.needless_edge_changes += report.access.needless_edge_changes;
    }

    /// The mean percentage of these columns' cells, over the rows with a fault that are not `left_out`.
    fn mean(&self, columns: &[Column], left_out: Option<&str>) -> Option<f64> {
        let rows = self.rows.iter().filter(|it| it.0.name != Row::NO_FAULT && Some(it.0.name) != left_out);
        mean(rows.flat_map(|(_, results)| columns.iter().filter_map(|it| results.percent(it))))
    }

    fn cells(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let names = self.columns.iter().map(|it| it.to_string().replace('-', " "));
        heading(f, &names.chain(["calls in a cell".into()]).collect::<Vec<_>>())?;
        for (row, results) in &self.rows {
            let sizes = || self.columns.iter().map(|it| results.cells.get(it).map_or(0, |cell| cell.all));
            let sizes = format!("{}-{}", sizes().min().unwrap_or(0), sizes().max().unwrap_or(0));
            line(f, row.name, self.columns.iter().map(|it| figure(results.percent(it), 0)).chain([sizes]))?;
        }
        for (name, left_out) in [("mean", None), ("without site outages", Some(Row::SITE_OUTAGE))] {
            let means = self.columns.iter().map(|&it| figure(self.mean(&[it], left_out), 1));
            line(f, name, means.chain([format!("**{}**", figure(self.mean(&self.columns, left_out), 2))]))?;
        }
        Ok(())
    }

    fn guards(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let names = [
            "bytes between sites",
            "admitted",
            "refused",
            "needless changes of edge",
            "longest audio gap, ms",
            "runs that broke a promise",
            "why unusable",
        ];
        heading(f, &names.map(String::from))?;
        self.rows.iter().try_for_each(|(row, it)| {
            let cells = [
                figure(mean(it.site_bytes.values().copied()), 3),
                it.admitted.to_string(),
                it.refused.to_string(),
                it.needless_edge_changes.to_string(),
                figure(Some(it.longest_audio_gap_ms).filter(|&gap| gap > 0.0), 0),
                counts(it.broken.iter().copied()),
                counts(it.harms.iter().map(String::as_str)),
            ];
            line(f, row.name, cells)
        })
    }
}

impl Results {
    fn percent(&self, column: &Column) -> Option<f64> {
        let cell = self.cells.get(column).filter(|cell| cell.all > 0)?;
        Some(100.0 * cell.usable as f64 / cell.all as f64)
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.cells(f)?;
        writeln!(f)?;
        self.guards(f)
    }
}

fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    (count > 0.0).then(|| sum / count)
}

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}

fn heading(f: &mut Formatter<'_>, names: &[String]) -> fmt::Result {
    line(f, "fault", names.iter().cloned())?;
    writeln!(f, "{}|", "|---".repeat(names.len() + 1))
}

fn line(f: &mut Formatter<'_>, name: &str, cells: impl IntoIterator<Item = String>) -> fmt::Result {
    writeln!(f, "| {name} | {} |", cells.into_iter().collect::<Vec<_>>().join(" | "))
}
