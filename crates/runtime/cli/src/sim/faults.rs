//! `meshline sim faults`

use std::path::PathBuf;

use scenario::Atlas;
use scenario::file::File;
use serde_json::json;
use sim::fault_table::{self, Column, Row, Set, Table};

use super::{Common, progress_bar, write};
use crate::outcome::{Exit, Failure, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// How many runs to pool in each row
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    seeds: u32,
    /// The first seed [default: a random one, which is printed]
    #[arg(long, value_name = "S")]
    first: Option<u32>,
    /// The kinds of fault to run, such as edge-crash,half-policer [default: all]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    rows: Vec<Row>,
    /// The sets of eight columns to run, each in worlds of its own: usual, turn, local or misplaced
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_value = "usual")]
    sets: Vec<Set>,
    /// Only these kinds of call, such as webrtc-video-radio. Fewer leave the links emptier
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "sets")]
    columns: Vec<Column>,
    /// Where to write table.md, each run's scenario, and unusable.jsonl, with a line for each call that was
    #[arg(long, value_name = "DIR", default_value = "target/faults")]
    out: PathBuf,
    #[command(flatten)]
    common: Common,
}

impl Args {
    pub fn run(self) -> Outcome {
        let atlas = Atlas::open(self.common.world.as_deref())?;
        let first = u64::from(self.first.unwrap_or_else(rand::random));
        let mut text = format!(
            "Percent usable, of the calls hit, with --first {first} --seeds {}. World: {}.\n",
            self.seeds, atlas.origin
        );
        let mut unusable = Vec::new();
        for set in Set::ALL {
            let is_wanted = |it: &Column| {
                self.columns.contains(it) || self.columns.is_empty() && self.sets.contains(&set)
            };
            let columns: Vec<_> = set.columns().into_iter().filter(is_wanted).collect();
            if !columns.is_empty() {
                text += &format!("\n{}", self.table(&columns, first, &atlas, &mut unusable)?);
            }
        }
        unusable.sort();
        write(&self.out, "unusable.jsonl", &unusable.concat())?;
        write(&self.out, "table.md", &text)?;
        print!("{text}");
        Ok(Exit::OK)
    }

    /// Runs the `columns` of one set, and adds a line for each call that was `unusable`.
    fn table(
        &self,
        columns: &[Column],
        first: u64,
        atlas: &Atlas,
        unusable: &mut Vec<String>,
    ) -> Result<Table, Failure> {
        let mut settings = toml::Table::new();
        let (policy, set) = (self.common.policy(&mut settings)?, columns[0].set);
        let is_wanted = |row: &Row| self.rows.is_empty() || self.rows.iter().any(|it| it.name == row.name);
        let rows: Vec<_> = Row::ALL.into_iter().filter(|row| is_wanted(row) && row.can_hit(set)).collect();
        let prefix = if set == Set::Usual { String::new() } else { format!("{}-", set.name()) };

        let mut runs = Vec::new();
        for seed in first..first + u64::from(self.seeds) {
            for &row in &rows {
                let file = File { policy: settings.clone(), ..row.scenario(seed, columns) };
                write(&self.out, &format!("{prefix}{}-{seed}.toml", row.name), &file.to_string())?;
                runs.push((row, file));
            }
        }

        let bar = progress_bar(runs.len() as u64).with_message(format!("{} runs", runs.len()));
        let mut table = Table::new(&rows, columns);
        fault_table::run(&runs, atlas, policy, self.common.threads(), |row, report| {
            table.add(row, report);
            let hits = report.verdicts.iter().flat_map(|call| &call.hits).filter(|hit| !hit.is_usable);
            let lines = hits.map(|hit| json!({ "row": row.name, "seed": report.seed, "hit": hit }));
            unusable.extend(lines.map(|line| format!("{line}\n")));
            bar.inc(1);
        })?;
        bar.finish_and_clear();
        Ok(table)
    }
}
