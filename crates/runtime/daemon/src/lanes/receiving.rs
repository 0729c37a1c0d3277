//! What the kernel spends on a lane's core outside the lane's thread, which is mostly receiving its datagrams.
//!
//! Interrupts, softirqs and NAPI threads run while the lane sleeps, so its own time shows none of that. It is found from
//! `/proc/stat`: the time for which the lane's cores were not idle, less that of programs, and less the relay's own system
//! calls. Cores that have no lane take that work first. See journal/decisions/admission/counting-the-kernels-receiving.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::{Pid, gettid};

use crate::clock::next_period;

const READ_EVERY: Duration = Duration::from_secs(1);

/// Each reading weighs this much of the next, since the kernel counts programs' time by sampling.
const KEPT: f64 = 0.6;

/// Receiving costs less than all the rest of a packet's way. Anything beyond that is other programs' system calls.
const MOST: f64 = 1.0;

/// The unit of times in `/proc`, on every architecture that Linux still supports.
const TICK: Duration = Duration::from_millis(10);

/// The kernel's work for one thread of lanes.
#[derive(Default)]
pub(super) struct Receiving {
    thread: AtomicI32,
    /// The bits of [`Self::share`].
    share: AtomicU64,
}

impl Receiving {
    /// It is for the calling thread.
    pub fn claim(&self) {
        self.thread.store(gettid().as_raw(), Relaxed);
    }

    /// That work lately, as a share of the thread's own. It is 0 where `/proc` can't be read.
    pub fn share(&self) -> f64 {
        f64::from_bits(self.share.load(Relaxed))
    }
}

/// Keeps the figures of all the relay's threads of `lanes` up to date.
pub(super) async fn follow(lanes: Vec<Arc<Receiving>>) {
    let (mut last, mut sums) = (None, vec![[0.0; 2]; lanes.len()]);
    loop {
        next_period(READ_EVERY).await;
        let reading = Reading::take(lanes.iter().map(|it| Pid::from_raw(it.thread.load(Relaxed))));
        for (nth, (lane, sums)) in lanes.iter().zip(&mut sums).enumerate() {
            let since = reading.as_ref().zip(last.as_ref()).map(|(now, last)| now.since(last, nth));
            *sums = [0, 1].map(|it| sums[it] * KEPT + since.map_or(0.0, |since| since[it]));
            lane.share.store((sums[0] / sums[1].max(1.0)).clamp(0.0, MOST).to_bits(), Relaxed);
        }
        last = reading;
    }
}

/// Totals in ticks.
struct Reading {
    at: Instant,
    /// For each core, by its number: the time in which it was idle, stolen, or ran a program's own code.
    not_in_kernel: Vec<(usize, f64)>,
    process: Task,
    lanes: Vec<Task>,
}

/// A process or a thread.
#[derive(Clone)]
struct Task {
    cores: Vec<usize>,
    user: f64,
    system: f64,
}

impl Reading {
    fn take(lanes: impl Iterator<Item = Pid>) -> Option<Self> {
        let process = Task::read(Pid::this(), "/proc/self/stat")?;
        let lanes =
            lanes.map(|id| Task::read(id, &format!("/proc/self/task/{id}/stat"))).collect::<Option<_>>()?;
        let not_in_kernel = not_in_kernel(&std::fs::read_to_string("/proc/stat").ok()?);
        Some(Self { at: Instant::now(), not_in_kernel, process, lanes })
    }

    /// The kernel's work on the cores of one `lane` since the `last` reading, and that of all lanes that have those cores.
    fn since(&self, last: &Self, lane: usize) -> [f64; 2] {
        let (cores, span) = (&self.lanes[lane].cores, (self.at - last.at).div_duration_f64(TICK));
        let group = || self.lanes.iter().zip(&last.lanes).filter(|(it, _)| it.cores == *cores);
        let system = |(now, last): (&Task, &Task)| now.system - last.system;
        let own_calls = match *cores == self.process.cores {
            true => system((&self.process, &last.process)),
            false => group().map(system).sum(),
        };
        let both = self.not_in_kernel.iter().zip(&last.not_in_kernel);
        let own_cores = both.filter(|(now, last)| now.0 == last.0 && cores.contains(&now.0));
        let in_kernel: f64 = own_cores.map(|(now, last)| span - (now.1 - last.1)).sum();
        let spare_cores = cores.len().saturating_sub(group().count()) as f64 * span;
        let lanes = group().map(|(now, last)| now.user - last.user + system((now, last))).sum();
        // Errors of sampling go both ways, and must be left to cancel. A spare core's idleness must not.
        let others = in_kernel - own_calls;
        [others - others.clamp(0.0, spare_cores), lanes]
    }
}

impl Task {
    fn read(id: Pid, stat: &str) -> Option<Self> {
        let (allowed, stat) = (sched_getaffinity(id).ok()?, std::fs::read_to_string(stat).ok()?);
        let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect();
        // `utime` and `stime` of proc_pid_stat(5). The name before them may have spaces.
        let mut times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).map(|it| it.parse().ok());
        Some(Self { cores, user: times.next()??, system: times.next()?? })
    }
}

/// Reads the text of `/proc/stat`. Its own columns for the kernel's work are not used: many kernels only sample them, and
/// not at all on a core that is otherwise idle.
fn not_in_kernel(stat: &str) -> Vec<(usize, f64)> {
    let of_line = |line: &str| {
        let (core, totals) = line.strip_prefix("cpu")?.split_once(' ')?;
        let totals: Vec<f64> = totals.split(' ').map_while(|it| it.parse().ok()).collect();
        let &[user, nice, _system, idle, iowait, _irq, _softirq, steal, ..] = &totals[..] else {
            return None;
        };
        Some((core.parse().ok()?, user + nice + idle + iowait + steal))
    };
    stat.lines().filter_map(of_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share for the first of some `lanes` in a process with four cores. Each lane is given by its cores, and spends
    /// 25 ticks of a second in its own code and 15 in system calls. Each core's line has its user and idle ticks.
    fn share(lanes: &[&[usize]], cores: [[u8; 2]; 4]) -> f64 {
        let start = Instant::now();
        let reading = |seconds: u8| {
            let times = f64::from(seconds);
            let task = |cores: &[usize], lanes: usize| Task {
                cores: cores.into(),
                user: 25.0 * times * lanes as f64,
                system: 15.0 * times * lanes as f64,
            };
            let line = |(core, [user, idle]): (_, [u8; 2])| {
                format!("cpu{core} {} 0 7 {} 0 0 0 0 0 0\n", user * seconds, idle * seconds)
            };
            let stat: String = cores.into_iter().enumerate().map(line).collect();
            Reading {
                at: start + Duration::from_secs(seconds.into()),
                not_in_kernel: not_in_kernel(&format!("cpu  9 9 9 9 9 9 9 9 9 9\n{stat}intr 9\n")),
                process: task(&[0, 1, 2, 3], lanes.len()),
                lanes: lanes.iter().map(|cores| task(cores, 1)).collect(),
            }
        };
        let [kernel, own] = reading(1).since(&reading(0), 0);
        kernel.max(0.0) / own
    }

    #[test]
    fn a_pinned_lane_is_charged_all_that_its_core_spends_in_the_kernel() {
        assert_eq!(share(&[&[1], &[2]], [[0, 0], [25, 50], [25, 10], [0, 100]]), 0.25);
        assert_eq!(share(&[&[1]], [[0, 0], [25, 60], [0, 0], [0, 0]]), 0.0);
    }

    #[test]
    fn another_programs_own_code_is_not_counted() {
        assert_eq!(share(&[&[1]], [[0, 100], [75, 0], [0, 100], [0, 100]]), 0.25);
    }

    #[test]
    fn lanes_that_roam_share_the_work_unless_a_spare_core_can_do_it() {
        let all: &[usize] = &[0, 1, 2, 3];
        assert_eq!(share(&[all; 4], [[25, 20], [25, 60], [25, 60], [25, 60]]), 0.25);
        assert_eq!(share(&[all; 3], [[0, 60], [25, 60], [25, 60], [25, 60]]), 0.0);
    }

    #[test]
    fn this_machines_files_are_understood() {
        let reading = Reading::take([gettid()].into_iter()).unwrap();
        let is_listed = |core: &usize| reading.not_in_kernel.iter().any(|it| it.0 == *core && it.1 > 0.0);
        assert!(reading.lanes[0].cores.iter().any(is_listed));
    }
}
