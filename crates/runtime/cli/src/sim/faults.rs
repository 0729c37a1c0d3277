//! `meshline sim faults`

use std::path::PathBuf;

use scenario::Atlas;
use scenario::file::File;
use serde_json::json;
use sim::fault_table::{self, Column, Row, Table};

use super::{Common, progress_bar, write};
use crate::outcome::{Exit, Outcome};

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
    /// The kinds of call to place, such as webrtc-video-radio. Fewer leave the links emptier [default: all]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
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
        let mut settings = toml::Table::new();
        let policy = self.common.policy(&mut settings)?;
        let (mut rows, mut columns) = (Row::ALL.to_vec(), Column::all().to_vec());
        rows.retain(|row| self.rows.is_empty() || self.rows.iter().any(|it| it.name == row.name));
        columns.retain(|column| self.columns.is_empty() || self.columns.contains(column));
        let first = u64::from(self.first.unwrap_or_else(rand::random));

        let mut runs = Vec::new();
        for seed in first..first + u64::from(self.seeds) {
            for &row in &rows {
                let file = File { policy: settings.clone(), ..row.scenario(seed, &columns) };
                write(&self.out, &format!("{}-{seed}.toml", row.name), &file.to_string())?;
                runs.push((row, file));
            }
        }

        let bar = progress_bar(runs.len() as u64).with_message(format!("{} runs", runs.len()));
        let (mut table, mut unusable) = (Table::new(&rows, &columns), Vec::new());
        fault_table::run(&runs, &atlas, policy, self.common.threads(), |row, report| {
            table.add(row, report);
            let hits = report.verdicts.iter().flat_map(|call| &call.hits).filter(|hit| !hit.is_usable);
            let lines = hits.map(|hit| json!({ "row": row.name, "seed": report.seed, "hit": hit }));
            unusable.extend(lines.map(|line| format!("{line}\n")));
            bar.inc(1);
        })?;
        bar.finish_and_clear();

        unusable.sort();
        write(&self.out, "unusable.jsonl", &unusable.concat())?;
        let text = format!(
            "Percent usable, of the calls hit, with --first {first} --seeds {}. World: {}.\n\n{table}",
            self.seeds, atlas.origin
        );
        write(&self.out, "table.md", &text)?;
        print!("{text}");
        Ok(Exit::OK)
    }
}
