//! What becomes of admitted calls when something fails at the load where relays refuse new ones.
//!
//! Each [`Row`] is one run of the lab, with the relays' lanes pinned to cores, or of the simulator. Either is run as a
//! program of its own, so that another version can play the callers as well as the relays.

mod figures;
mod pool;
mod row;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use figures::{FULL, Report};
pub use figures::{Figures, Verdict};
use pool::Pool;
pub use row::{Row, Setting, USUAL_ROWS};

/// The search for a setting's limit gives up after so many runs.
const MOST_PROBES: usize = 6;

/// Relays that admit less than this share of a ramp were rushed by it, and may have admitted too many or too few.
const RUSHED: f64 = 0.4;

/// A row that was not at peak is run again with more calls, but no more often than this.
const MOST_RAISES: usize = 2;

/// How rows are run.
pub struct Bench {
    /// The `meshline` program that has the callers, the network and the judge.
    pub program: PathBuf,
    /// What it runs.
    pub engine: Engine,
    /// It gets a folder for each run, with the scenario, the report and the logs.
    pub out: PathBuf,
    /// The cores that may be used.
    pub cores: Vec<usize>,
    /// Whether rows run at once on different cores. They then share the caches and the memory's bandwidth.
    pub side_by_side: bool,
    /// How many calls the relays admit, if that is not to be found out.
    pub limit: Option<u32>,
    /// Each row is run once for each.
    pub seeds: Range<u64>,
}

/// Real processes, or virtual time.
pub enum Engine {
    /// The lab, perhaps with another program as its relays.
    Lab(Option<PathBuf>),
    /// The simulator, with hosts at this scale.
    Sim(f64),
}

/// What there is to tell while rows run.
pub enum News<'a> {
    /// The machine has too few cores for this row.
    Skipped(Row),
    /// A run in search of the limit offered so many calls, and so many of them were admitted.
    Probed(Setting, [u32; 2]),
    /// A row has been run.
    Measured(&'a Figures),
}

impl Bench {
    /// Runs the `rows`, those of one setting together, and gives the verdict of each run.
    pub fn run(&self, rows: &[Row], tell: impl Fn(News) + Sync) -> Result<Vec<Verdict>> {
        let mut settings = Vec::new();
        for &row in rows {
            if !self.has_cores_for(row) {
                tell(News::Skipped(row));
            } else if !settings.contains(&row.setting) {
                settings.push(row.setting);
            }
        }
        let (pool, tell) = (Pool::new(&self.cores), &tell);
        std::thread::scope(|scope| {
            let start = |setting: Setting| {
                let count = self.cores_for(setting);
                let lease = pool.take(if self.side_by_side { count } else { self.cores.len() });
                scope.spawn(move || {
                    let lease = lease;
                    lab::confine(&lease.cores[..count])?;
                    self.run_setting(setting, rows.iter().filter(|row| row.setting == setting), tell)
                })
            };
            let threads: Vec<_> = settings.into_iter().map(start).collect();
            let verdicts = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
            Ok(verdicts.collect::<Result<Vec<_>>>()?.concat())
        })
    }

    /// Whether a `row` is worth trying on these cores.
    pub fn has_cores_for(&self, row: Row) -> bool {
        matches!(self.engine, Engine::Sim(_)) || self.cores.len() >= row.setting.cores()[0]
    }

    /// The lab gets the same number on any machine that has them, so that figures can be compared.
    fn cores_for(&self, setting: Setting) -> usize {
        match self.engine {
            Engine::Lab(_) => setting.cores()[1].min(self.cores.len()),
            Engine::Sim(_) if self.side_by_side => 1,
            Engine::Sim(_) => self.cores.len(),
        }
    }

    fn run_setting<'a>(
        &self,
        setting: Setting,
        rows: impl Iterator<Item = &'a Row>,
        tell: impl Fn(News),
    ) -> Result<Vec<Verdict>> {
        let mut limit = self.limit.map_or_else(|| self.find_limit(setting, &tell), Ok)?;
        let mut verdicts = Vec::new();
        for (&row, seed) in rows.flat_map(|row| self.seeds.clone().map(move |seed| (row, seed))) {
            let mut figures = self.measure(row, limit, seed)?;
            for _ in 0..MOST_RAISES {
                if figures.verdict == Verdict::NotAtPeak && self.limit.is_none() {
                    tell(News::Probed(setting, [Row::offered(limit), figures.calls]));
                    limit = Row::offered(limit);
                    figures = self.measure(row, limit, seed)?;
                }
            }
            tell(News::Measured(&figures));
            verdicts.push(figures.verdict);
        }
        Ok(verdicts)
    }

    /// About how many calls the relays of a `setting` admit.
    fn find_limit(&self, setting: Setting, tell: impl Fn(News)) -> Result<u32> {
        let dir = self.out.join(format!("probe-{setting}"));
        let scale = if let Engine::Sim(scale) = self.engine { scale } else { 1.0 };
        let mut offered = (f64::from(setting.first_guess()) * scale).ceil() as u32;
        for _ in 0..MOST_PROBES {
            let calls = self.play(setting, &setting.probe(offered), self.seeds.start, &dir)?.calls;
            let admitted = calls.peak_concurrent;
            tell(News::Probed(setting, [offered, admitted]));
            offered = match f64::from(admitted) / f64::from(offered) {
                ..RUSHED => (admitted * 3 / 2).max(offered.div_ceil(8)),
                ..FULL if calls.refused > 0 => return Ok(admitted),
                _ => (offered * 3).div_ceil(2),
            };
        }
        bail!("no limit was found for {setting}: see {}, or give --calls", dir.display())
    }

    /// Runs a `row` whose relays admit about `limit` calls.
    fn measure(&self, row: Row, limit: u32, seed: u64) -> Result<Figures> {
        let dir = self.out.join(format!("{row}-{seed}"));
        let report = self.play(row.setting, &row.scenario(limit), seed, &dir)?;
        let lanes = match self.engine {
            Engine::Lab(_) => fs::read_to_string(dir.join(lab::LANES_FILE))?,
            Engine::Sim(_) => String::new(),
        };
        Ok(Figures::new(row, Row::offered(limit), &report, &lanes))
    }

    fn play(&self, setting: Setting, scenario: &str, seed: u64, dir: &Path) -> Result<Report> {
        let (file, report) = (dir.join("scenario.toml"), dir.join("report.json"));
        let mut scenario = format!("seed = {seed}\n{scenario}");
        let mut command = Command::new(&self.program);
        command.args(["lab", "tether", &std::process::id().to_string(), "--"]).arg(&self.program);
        match &self.engine {
            Engine::Lab(relays) => {
                command.args(["lab", "run", "--redb", "--pin", &setting.pinned_sites().join(",")]);
                command.args(relays.iter().flat_map(|program| [Path::new("--relays"), program]));
            }
            Engine::Sim(scale) => {
                command.args(["sim", "run"]);
                scenario = scenario.replace("[world]\n", &format!("[world]\nhost_scale = {scale}\n"));
            }
        }
        let written = fs::create_dir_all(dir).and_then(|()| fs::write(&file, scenario));
        written.with_context(|| format!("writing {}", file.display()))?;
        // A run that can't start must not be judged by an earlier report.
        let _ = fs::remove_file(&report);

        let output = command.arg("--out").arg(dir).arg(file).output();
        let output = output.with_context(|| format!("starting {}", self.program.display()))?;
        let Ok(text) = fs::read(&report) else {
            bail!("the run made no report: {}", String::from_utf8_lossy(&output.stderr).trim())
        };
        fs::write(dir.join("summary.txt"), output.stdout)?;
        // The callers' records of all rows would take gigabytes.
        fs::remove_dir_all(dir.join("records"))?;
        serde_json::from_slice(&text).with_context(|| format!("reading {}", report.display()))
    }
}
