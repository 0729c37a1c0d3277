//! What becomes of admitted calls when something fails at the load where relays refuse new ones.
//!
//! Each [`Row`] is one run of the lab, with the relays' lanes pinned to cores. The lab is run as a program of its own,
//! so that another version can play the callers as well as the relays.

mod figures;
mod row;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use figures::{FULL, Report};
pub use figures::{Figures, Verdict};
pub use row::{Row, Setting, USUAL_ROWS};

/// The search for a setting's limit gives up after so many runs.
const MOST_PROBES: usize = 6;

/// Relays that admit less than this share of a ramp were rushed by it, and may have admitted too many or too few.
const RUSHED: f64 = 0.5;

/// How rows are run.
pub struct Bench {
    /// The `meshline` program that runs the lab: its callers, its network and its judge.
    pub lab: PathBuf,
    /// Another one, to run as the relays.
    pub relays: Option<PathBuf>,
    /// It gets a folder for each row, with the scenario, the report and the logs.
    pub out: PathBuf,
    /// The cores that may be used.
    pub cores: Vec<usize>,
}

impl Bench {
    /// About how many calls the relays of a `setting` admit. `show` is told how many were offered and admitted.
    pub fn find_limit(&self, setting: Setting, mut show: impl FnMut(u32, u32)) -> Result<u32> {
        let (dir, mut offered) = (self.out.join(format!("probe-{setting}")), setting.first_guess());
        for _ in 0..MOST_PROBES {
            let calls = self.run(setting, &setting.probe(offered), 0, &dir)?.calls;
            let admitted = calls.peak_concurrent;
            show(offered, admitted);
            offered = match f64::from(admitted) / f64::from(offered) {
                ..RUSHED => (admitted * 3 / 2).max(offered / 8),
                ..FULL if calls.refused > 0 => return Ok(admitted),
                _ => offered * 3 / 2,
            };
        }
        bail!("no limit was found for {setting}: see {}, or give --calls", dir.display())
    }

    /// Runs a `row` whose relays admit about `limit` calls.
    pub fn measure(&self, row: Row, limit: u32, seed: u64) -> Result<Figures> {
        let dir = self.out.join(format!("{row}-{seed}"));
        let report = self.run(row.setting, &row.scenario(limit), seed, &dir)?;
        Ok(Figures::new(row, Row::offered(limit), &report, &fs::read_to_string(dir.join(lab::LANES_FILE))?))
    }

    fn run(&self, setting: Setting, scenario: &str, seed: u64, dir: &Path) -> Result<Report> {
        let (file, report) = (dir.join("scenario.toml"), dir.join("report.json"));
        let written =
            fs::create_dir_all(dir).and_then(|()| fs::write(&file, format!("seed = {seed}\n{scenario}")));
        written.with_context(|| format!("writing {}", file.display()))?;
        // A lab that can't start must not be judged by an earlier report.
        let _ = fs::remove_file(&report);

        let mut lab = Command::new(&self.lab);
        lab.args(["lab", "tether", &std::process::id().to_string(), "--"]).arg(&self.lab);
        lab.args(["lab", "run", "--redb", "--pin", &setting.pinned_sites().join(",")]);
        lab.args(self.relays.iter().flat_map(|program| [Path::new("--relays"), program]));
        lab.arg("--out").arg(dir).arg(file);
        // The same number of cores on any machine that has them, so that figures can be compared.
        let cores = &self.cores[..setting.cores()[1].min(self.cores.len())];
        let run = || lab::confine(cores).and_then(|()| lab.output());
        let output = std::thread::scope(|scope| scope.spawn(run).join().expect("it does not panic"));
        let output = output.with_context(|| format!("starting {}", self.lab.display()))?;

        let Ok(text) = fs::read(&report) else {
            bail!("the lab made no report: {}", String::from_utf8_lossy(&output.stderr).trim())
        };
        fs::write(dir.join("summary.txt"), output.stdout)?;
        // The callers' records of all rows would take gigabytes.
        fs::remove_dir_all(dir.join("records"))?;
        serde_json::from_slice(&text).with_context(|| format!("reading {}", report.display()))
    }
}
