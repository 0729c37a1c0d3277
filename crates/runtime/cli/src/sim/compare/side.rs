//! One side of a comparison: a program and its policy. Each run is a process, so the program may be an older one.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

use sim::compare::Reading;

use super::subject::Subject;

pub struct Side {
    program: PathBuf,
    /// `--policy` and `--world`, as every run is given them.
    options: Vec<String>,
    /// Has been fed all that a run's result depends on, other than its subject and its seed.
    digest: DefaultHasher,
    /// Where results are kept, each under its digest.
    kept: PathBuf,
}

impl Side {
    pub fn new(
        program: &Path,
        policy: &[(String, toml::Value)],
        world: Option<&Path>,
        out: &Path,
    ) -> Result<Self, String> {
        let settings = policy.iter().map(|(key, value)| format!("--policy={key}={value}"));
        let options: Vec<_> = settings.chain(world.map(|it| format!("--world={}", it.display()))).collect();
        let mut digest = DefaultHasher::new();
        options.hash(&mut digest);
        let atlas = world.into_iter().flat_map(|folder| ["sites.csv", "rtt.csv"].map(|it| folder.join(it)));
        for path in atlas.chain([program.to_owned()]) {
            contents(&path)?.hash(&mut digest);
        }
        let kept = out.join("runs");
        std::fs::create_dir_all(&kept)
            .map_err(|error| format!("can't write {}: {error}; give another --out", kept.display()))?;
        // A bare name would be looked up in PATH, and so might not be the file that was read.
        Ok(Self { program: Path::new(".").join(program), options, digest, kept })
    }

    /// The figures of one run, which is made unless its result has been kept.
    pub fn read(&self, subject: &Subject, seed: u32) -> Result<Vec<Reading>, String> {
        let (arguments, mut digest) = (subject.arguments(seed), self.digest.clone());
        arguments.hash(&mut digest);
        if let Subject::Scenario(path) = subject {
            contents(path)?.hash(&mut digest);
        }
        let (kept, file) = (self.kept.join(format!("{:016x}", digest.finish())), subject.result_file());
        let blame = |why: String| format!("{} sim {}: {why}", self.program.display(), arguments.join(" "));
        if !kept.exists() {
            self.run(&arguments, file, &kept).map_err(blame)?;
        }
        let readings = subject.readings(&String::from_utf8_lossy(&contents(&kept)?));
        readings.ok_or_else(|| blame(format!("its {file}, kept as {}, lacks a figure", kept.display())))
    }

    /// Runs the program, and moves the `file` that it writes to `kept`. A run that breaks a promise writes it too.
    fn run(&self, arguments: &[String], file: &str, kept: &Path) -> Result<(), String> {
        let out = tempfile::tempdir_in(&self.kept).map_err(|error| error.to_string())?;
        let mut command = Command::new(&self.program);
        command.arg("sim").args(arguments).args(&self.options).args(["--threads=1", "--out"]).arg(out.path());
        let output = command.output().map_err(|error| error.to_string())?;
        std::fs::rename(out.path().join(file), kept)
            .map_err(|_| format!("{}\n{}", output.status, String::from_utf8_lossy(&output.stderr).trim_end()))
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}", self.program.display())?;
        self.options.iter().try_for_each(|option| write!(f, " {option}"))?;
        write!(f, "`")
    }
}

fn contents(path: &Path) -> Result<Vec<u8>, String> {
    std::fs::read(path).map_err(|error| format!("can't read {}: {error}", path.display()))
}
