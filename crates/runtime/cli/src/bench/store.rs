//! `meshline bench store`

use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use clap::value_parser;
use mailbox::bench::{self, Sample, Stretch, Verdict};
use mailbox::store::{Config, LocalCell};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::time::ClockId;
use nix::unistd::Pid;

use crate::{Exit, Outcome};

/// The seconds that one row of the table covers.
const ROW_S: u64 = 5;
/// When a surge or a fault begins, and how long a surge lasts.
const TROUBLE_AT_S: u64 = 10;
const SURGE_S: u64 = 60;
/// The rate counts as held if this share of it was: a stall across the end of the run costs a little.
const HELD: f64 = 0.99;

#[derive(clap::Args)]
pub struct Args {
    /// Calls a second. Each rings and has 12 messages, four in five are between pages, and one in five is not answered
    #[arg(long, default_value_t = 170, value_parser = value_parser!(u64).range(1..=100_000))]
    rate: u64,
    /// Seconds to hold it for
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=1_000_000))]
    duration: u64,
    /// Bytes in each call's first message, which waits in the cell while the call rings
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u16).range(1..=6_000))]
    invitation: u16,
    /// Hours of calls at that rate that the cell holds at the start. From 51 on it has all that it ever will: at 170, 18 GB of disk
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000))]
    held: Option<u64>,
    /// Calls a second to offer instead, from 10 s to 70 s
    #[arg(long, value_parser = value_parser!(u64).range(1..=100_000))]
    surge: Option<u64>,
    /// What goes wrong at 10 s, or 10 s after a surge
    #[arg(long)]
    fault: Option<Fault>,
    /// Cores for the three stores together. The proxies and the load get the others, if there are any
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    cores: u16,
    /// The folder to keep the cell under, which decides the disk that is measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Fault {
    /// The leader's etcd is killed, and its store starts it again
    Crash,
    /// A follower is killed, and starts again with an empty disk
    EmptyDisk,
    /// Each sync of the leader takes 0.5 s. It needs strace
    SlowLeader,
    /// The same, of a follower
    SlowFollower,
}

impl Args {
    pub fn run(self) -> Outcome {
        let dir = tempfile::tempdir_in(&self.dir)?;
        let mut cell = LocalCell::new(std::env::current_exe()?, Config::local(&dir.path().canonicalize()?));
        let allowed = sched_getaffinity(Pid::from_raw(0)).map_err(io::Error::from)?;
        let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect();
        let (for_cell, others) = cores.split_at(cores.len().min(self.cores.into()));
        let cores = Cores { for_cell, for_load: if others.is_empty() { for_cell } else { others } };
        (0..3).try_for_each(|place| cores.start(&mut cell, place))?;
        cell.settle(Duration::from_secs(60))?;
        let bytes = self.invitation.into();
        let fill = |hours| bench::fill(&cell, self.rate, Duration::from_hours(hours), bytes);
        let missed = self.held.map(fill).transpose()?.unwrap_or_default();

        let (stretches, (sender, samples)) = (self.stretches(), mpsc::channel());
        let endpoints = [0, 1, 2].map(|place| cell.endpoints(place));
        // A store dies with the thread that started it, so this one causes the fault.
        let (whole, verdict) = thread::scope(|scope| {
            let load = scope.spawn(|| {
                bench::run(&endpoints, &stretches, (bytes, missed), move |sample| _ = sender.send(sample))
            });
            (self.watch(&mut cell, cores, samples), load.join().expect("the load does not panic"))
        });
        let Verdict { done, turned_away, abandoned, wrong, read_back } = verdict?;
        println!(
            "done {done}, turned away {turned_away}, abandoned {abandoned}, wrong {wrong}, read back {read_back}"
        );
        let is_held = whole?.rate() >= self.rate as f64 * HELD;
        if !is_held {
            println!("the cell did not hold {} calls a second", self.rate);
        }
        Ok(Exit::passed(is_held && abandoned + wrong == 0))
    }

    fn stretches(&self) -> Vec<Stretch> {
        let stretch = |at| Stretch {
            rate: self
                .surge
                .filter(|_| (TROUBLE_AT_S..TROUBLE_AT_S + SURGE_S).contains(&at))
                .unwrap_or(self.rate),
            length: Duration::from_secs(ROW_S.min(self.duration - at)),
        };
        (0..self.duration).step_by(ROW_S as usize).map(stretch).collect()
    }

    /// Prints each of the `samples`, causes the fault, and returns all samples as one.
    fn watch(
        &self,
        cell: &mut LocalCell,
        shares: Cores,
        samples: mpsc::Receiver<Option<Sample>>,
    ) -> io::Result<Sample> {
        println!("  time  calls/s  p50 ms  p99 ms  max ms  put p99  cores  db MB  heap MB  up");
        let (mut all, mut meter, mut cores, mut _tracer) = (Vec::new(), Meter::read(cell), 0.0, None);
        for sample in samples {
            let used = meter.cores_since(cell);
            let Some(sample) = sample else { continue };
            let at = self.duration.min(ROW_S * (all.len() as u64 + 1));
            row(&format!("{at} s"), &sample, used, cell);
            all.push(sample);
            cores += used;
            if let Some(fault) =
                self.fault.filter(|_| at == TROUBLE_AT_S + self.surge.map_or(0, |_| SURGE_S + TROUBLE_AT_S))
            {
                _tracer = fault.strike(cell, shares)?;
            }
        }
        let cores = cores / all.len() as f64;
        let whole = all.into_iter().reduce(Sample::join).ok_or(io::Error::other("nothing was measured"))?;
        row("all", &whole, cores, cell);
        Ok(whole)
    }
}

/// How the machine's cores are shared.
#[derive(Clone, Copy)]
struct Cores<'a> {
    for_cell: &'a [usize],
    for_load: &'a [usize],
}

impl Cores<'_> {
    /// Starts the store at `place` on the cell's cores, and leaves this thread on the load's.
    fn start(self, cell: &mut LocalCell, place: usize) -> io::Result<()> {
        run_on(self.for_cell)?;
        cell.start(place)?;
        run_on(self.for_load)
    }
}

/// Keeps this thread, and whatever it starts from now on, to these `cores`.
fn run_on(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(Pid::from_raw(0), &set)?)
}

fn row(label: &str, sample: &Sample, cores: f64, cell: &LocalCell) {
    let (rate, [median, p99, max]) = (sample.rate(), [0.5, 0.99, 1.0].map(|it| sample.wait_ms(it)));
    let stores = [0, 1, 2].map(|place| cell.store_status(place));
    let used = stores.iter().map(|it| it.used_bytes).max().unwrap_or(0) / 1_000_000;
    let up = stores.iter().filter(|it| it.serving).count();
    let (put, heap) = (
        sample.put_ms(0.99),
        (0..3).filter_map(|place| heap_kb(cell.etcd(place)?)).max().unwrap_or(0) / 1_000,
    );
    println!(
        "{label:>6} {rate:>8.0} {median:>7.0} {p99:>7.0} {max:>7.0} {put:>8.0} {cores:>6.1} {used:>6} {heap:>8} {up:>3}"
    );
}

/// The anonymous memory of a `process` and of its parent: an etcd and its gate.
fn heap_kb(process: Pid) -> Option<u64> {
    let field = |process: u64, name| {
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        status.split_whitespace().skip_while(|&word| word != name).nth(1)?.parse::<u64>().ok()
    };
    let process = process.as_raw() as u64;
    Some(field(process, "RssAnon:")? + field(field(process, "PPid:")?, "RssAnon:")?)
}

/// The processor time that each etcd had used at some moment.
struct Meter(Instant, [Duration; 3]);

impl Meter {
    fn read(cell: &LocalCell) -> Self {
        let used = |place| Some(ClockId::pid_cpu_clock_id(cell.etcd(place)?).ok()?.now().ok()?.into());
        Self(Instant::now(), [0, 1, 2].map(|place| used(place).unwrap_or_default()))
    }

    /// The cores that were busy since the last reading.
    fn cores_since(&mut self, cell: &LocalCell) -> f64 {
        let last = std::mem::replace(self, Self::read(cell));
        let used: Duration = self.1.iter().zip(last.1).map(|(now, then)| now.saturating_sub(then)).sum();
        used.div_duration_f64(self.0 - last.0)
    }
}

/// An strace that ends with this value.
struct Tracer(Child);

impl Drop for Tracer {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

impl Fault {
    fn strike(self, cell: &mut LocalCell, cores: Cores) -> io::Result<Option<Tracer>> {
        let spares_leader = matches!(self, Self::EmptyDisk | Self::SlowFollower);
        let place = (cell.settle(Duration::from_secs(10))? + usize::from(spares_leader)) % 3;
        if self == Self::EmptyDisk {
            cell.crash(place);
            std::fs::remove_dir_all(&cell.config(place).data_dir)?;
            return cores.start(cell, place).map(|()| None);
        }
        let etcd = cell.etcd(place).ok_or(io::Error::other("a store has no etcd"))?;
        if self == Self::Crash {
            kill(etcd, Signal::SIGKILL)?;
            return Ok(None);
        }
        let mut strace = Command::new("strace");
        strace.args([
            "-fqq",
            "-o/dev/null",
            "-etrace=fsync,fdatasync",
            "-einject=fsync,fdatasync:delay_exit=500ms",
        ]);
        let tracer = strace.arg(format!("-p{etcd}")).spawn();
        Ok(Some(Tracer(tracer.map_err(|error| io::Error::other(format!("can't run strace: {error}")))?)))
    }
}
