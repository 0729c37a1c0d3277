//! Whether the rig's threads kept up, how many cores were idle, and what the host took of them.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::time::ClockId;
use nix::unistd::{SysconfVar, sysconf};
use wire::{Instant, Span};

use super::world::{Relays, World};
use super::{Progress, join, spawn};
use crate::{now, sleep_until};

/// How often each core is asked for.
const WATCH_EVERY: Span = Span::from_millis(10);

/// The columns of `/proc/stat` for a core that is idle or waits for a disk, and for one that the host gives to others.
const IDLE: Range<usize> = 3..5;
const STOLEN: Range<usize> = 7..8;

/// A turn that begins so long after the last is late, as in the lab.
pub const LATE_TURN: Span = Span::from_millis(20);

/// How many turns some threads took, how many of those were late, and the longest time between two.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turns {
    pub all: u64,
    pub late: u64,
    pub longest: Span,
}

impl Turns {
    pub fn note(&mut self, since_last: Span) {
        *self = self.merge(Self { all: 1, late: (since_last > LATE_TURN).into(), longest: since_last });
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            all: self.all + other.all,
            late: self.late + other.late,
            longest: self.longest.max(other.longest),
        }
    }

    pub fn late_share(self) -> f64 {
        self.late as f64 / self.all.max(1) as f64
    }
}

/// What the host did to a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interference {
    /// The longest that one core was not to be had.
    pub longest_stall: Span,
    /// The most cores that it gave to others, in any second.
    pub most_stolen: f64,
}

/// The totals of processor time at one moment.
pub struct Reading {
    at: Instant,
    idle: Duration,
    rig: Duration,
    victim: Duration,
    siblings: Duration,
}

/// The cores that each used over some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub idle: f64,
    pub rig: f64,
    pub victim: f64,
    pub siblings: f64,
}

pub fn read(world: &World, relays: &Relays) -> Result<Reading> {
    Ok(Reading {
        at: now(),
        idle: total(&world.cores, IDLE)?,
        rig: ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into(),
        // It may be dead.
        victim: relays.site[0].cpu().unwrap_or_default(),
        siblings: relays.site[1..].iter().map(|it| it.cpu()).sum::<Result<_>>()?,
    })
}

impl Reading {
    pub fn since(&self, before: &Self) -> Usage {
        let span = Duration::from(self.at - before.at);
        let cores = |of: fn(&Self) -> Duration| of(self).saturating_sub(of(before)).div_duration_f64(span);
        Usage {
            idle: cores(|it| it.idle),
            rig: cores(|it| it.rig),
            victim: cores(|it| it.victim),
            siblings: cores(|it| it.siblings),
        }
    }
}

/// The time that these `cores` have spent in some `columns` of `/proc/stat`.
fn total(cores: &[usize], columns: Range<usize>) -> Result<Duration> {
    let ticks_a_second = sysconf(SysconfVar::CLK_TCK)?.context("the kernel has no clock tick")?;
    let ticks = ticks(&std::fs::read_to_string("/proc/stat")?, cores, columns);
    Ok(Duration::from_secs_f64(ticks as f64 / ticks_a_second as f64))
}

fn ticks(stat: &str, cores: &[usize], columns: Range<usize>) -> u64 {
    let of_line = |line: &str| {
        let (core, totals) = line.strip_prefix("cpu")?.split_once(' ')?;
        let ticks = totals.split(' ').take(columns.end).skip(columns.start).map(|it| it.parse::<u64>().ok());
        cores.contains(&core.parse().ok()?).then(|| ticks.sum::<Option<u64>>())?
    };
    stat.lines().filter_map(of_line).sum()
}

/// Watches the `cores` until the parties fall silent.
pub fn watch(cores: &[usize], progress: &Progress) -> Result<Interference> {
    std::thread::scope(|scope| {
        let watch = |&core| spawn(scope, "watch", move || longest_stall(core, progress));
        let watches = cores.iter().map(watch).collect::<Result<Vec<_>>>()?;
        let (mut most_stolen, mut last) = (0.0_f64, (now(), total(cores, STOLEN)?));
        while progress.is_talking() {
            sleep_until(last.0 + Span::from_secs(1));
            let before = std::mem::replace(&mut last, (now(), total(cores, STOLEN)?));
            let stolen = last.1.saturating_sub(before.1).div_duration_f64((last.0 - before.0).into());
            most_stolen = most_stolen.max(stolen);
        }
        let longest_stall =
            watches.into_iter().try_fold(Span::ZERO, |most, it| join(it)?.map(|it| it.max(most)))?;
        Ok(Interference { longest_stall, most_stolen })
    })
}

/// A busy thread gives way to this one within a few milliseconds, so anything longer is the kernel's or the host's doing.
fn longest_stall(core: usize, progress: &Progress) -> Result<Span> {
    lab::confine(&[core])?;
    let mut longest = Span::ZERO;
    while progress.is_talking() {
        let due = now() + WATCH_EVERY;
        sleep_until(due);
        longest = longest.max(now() - due);
    }
    Ok(longest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_runs_own_cores_count() {
        let stat = "cpu  9 9 9 900 90 9 9 21\ncpu0 1 2 3 100 10 4 5 6\ncpu1 1 2 3 200 20 4 5 7\ncpu11 1 2 3 600 60 4 5 8\nintr 5";
        assert_eq!([IDLE, STOLEN].map(|columns| ticks(stat, &[1, 11], columns)), [880, 15]);
    }
}
