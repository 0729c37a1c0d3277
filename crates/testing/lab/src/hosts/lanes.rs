//! A relay's lanes, seen from outside as threads: where they run, how busy they are, and what competes with them.

use std::collections::VecDeque;
use std::fs;

use nix::unistd::Pid;
use scenario::Ration;
use wire::{Instant, Span};

use super::thief::Thief;
use crate::cores::confine_thread;
use crate::time;

/// How often a lane's processor time is read.
const READ_EVERY: Span = Span::from_millis(250);

/// So many readings span the second by which a `load_share` is measured.
const READINGS_KEPT: usize = 5;

/// The nice value of a favoured lane: nine times the weight of an ordinary thread.
const FAVOURED: i32 = -10;

/// The shares of some time for which a lane ran, and for which it waited for its core.
#[derive(Clone, Copy, Debug)]
pub struct LaneUse {
    pub until: Instant,
    pub lane: usize,
    pub busy: f64,
    pub waiting: f64,
}

/// The kernel's totals for one thread, in nanoseconds.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    ran: u64,
    waited: u64,
}

impl Reading {
    fn take(thread: Pid) -> Option<Self> {
        let line = fs::read_to_string(format!("/proc/{thread}/task/{thread}/schedstat")).ok()?;
        let mut totals = line.split_whitespace().filter_map(|total| total.parse().ok());
        Some(Self { at: time::now(), ran: totals.next()?, waited: totals.next()? })
    }

    /// The totals of a `lane`, with the time of the threads that share its core.
    fn of_core(lane: &Lane) -> Option<Self> {
        let (own, others) = (Self::take(lane.thread?)?, lane.turn.iter().copied().filter_map(Self::take));
        Some(Self { ran: own.ran + others.map(|it| it.ran).sum::<u64>(), ..own })
    }

    fn since(self, before: Self, lane: usize) -> LaneUse {
        let share = |nanos: u64| nanos as f64 / 1e3 / (self.at - before.at).0.max(1) as f64;
        let (busy, waiting) =
            (share(self.ran.saturating_sub(before.ran)), share(self.waited - before.waited));
        LaneUse { until: self.at, lane, busy, waiting }
    }
}

struct Lane {
    /// Where it runs while it is pinned or starved.
    core: usize,
    thread: Option<Pid>,
    /// The TURN server's threads that run with it: the one for TCP, and those that workers had in `6a4c57e6`.
    turn: Vec<Pid>,
    readings: VecDeque<Reading>,
    thief: Option<Thief>,
}

/// The lanes of one relay, through its restarts.
pub struct Lanes {
    lanes: Vec<Lane>,
    /// Where they run while they are not starved, unless they are pinned.
    shared: Option<Vec<usize>>,
    /// The process whose threads these are.
    pid: u32,
    /// Whether the TURN server has calls, so that its threads count.
    has_turn: bool,
    /// Whether they have a higher priority than relays' other threads, which a server would run on another core.
    pub are_favoured: bool,
    /// What was measured since this was last emptied, if they are pinned.
    pub uses: Vec<LaneUse>,
}

impl Lanes {
    /// One lane for each of the `cores`. They stay there, unless they have `shared` cores to roam on.
    pub fn new(cores: impl IntoIterator<Item = usize>, shared: Option<Vec<usize>>, has_turn: bool) -> Self {
        let lane =
            |core| Lane { core, thread: None, turn: Vec::new(), readings: VecDeque::new(), thief: None };
        Self {
            lanes: cores.into_iter().map(lane).collect(),
            shared,
            pid: 0,
            has_turn,
            are_favoured: false,
            uses: Vec::new(),
        }
    }

    /// Finds and places the threads of a process that is new, and reads their times when that is due.
    pub fn tend(&mut self, pid: u32) {
        if std::mem::replace(&mut self.pid, pid) != pid {
            self.lanes
                .iter_mut()
                .for_each(|lane| (lane.thread, lane.turn, lane.readings) = Default::default());
        }
        if self.lanes.iter().any(|lane| lane.thread.is_none())
            || self.has_turn && self.lanes[0].turn.is_empty()
        {
            self.find_threads();
            self.place();
        }
        for (number, lane) in self.lanes.iter_mut().enumerate() {
            let last = lane.readings.back().copied();
            let is_due = last.is_none_or(|last| time::now() >= last.at + READ_EVERY);
            let Some(reading) = is_due.then(|| Reading::of_core(lane)).flatten() else { continue };
            self.uses.extend(last.filter(|_| self.shared.is_none()).map(|last| reading.since(last, number)));
            lane.readings.push_back(reading);
            lane.readings.drain(..lane.readings.len().saturating_sub(READINGS_KEPT));
        }
    }

    /// Leaves each lane this much of its core, or all of it.
    pub fn starve(&mut self, ration: Option<Ration>) -> std::io::Result<()> {
        for (number, lane) in self.lanes.iter_mut().enumerate() {
            let second = lane.readings.back().zip(lane.readings.front());
            let busy = second.map_or(0.0, |(last, first)| last.since(*first, number).busy);
            lane.thief = ration.map(|ration| Thief::start(lane.core, ration.left_to(busy))).transpose()?;
        }
        self.place();
        Ok(())
    }

    /// The daemon names them `lane-N`, `turn` for each worker, and `turn-streams`, which starts before the workers.
    fn find_threads(&mut self) {
        let threads: Vec<_> = threads(self.pid).collect();
        let named = |name: String| threads.iter().filter(move |it| it.0 == name).map(|it| it.1);
        for (number, lane) in self.lanes.iter_mut().enumerate() {
            lane.thread = named(format!("lane-{number}")).next();
            lane.turn = named("turn".into()).nth(number).filter(|_| self.has_turn).into_iter().collect();
            if number == 0 && !lane.turn.is_empty() {
                lane.turn.extend(named("turn-streams".into()));
            }
        }
    }

    fn place(&self) {
        for lane in &self.lanes {
            let roaming = self.shared.as_deref().filter(|_| lane.thief.is_none());
            for &thread in lane.thread.iter().chain(&lane.turn) {
                // It fails only if the thread has just ended.
                let _ = confine_thread(thread, roaming.unwrap_or(&[lane.core]));
                if self.are_favoured {
                    // SAFETY: the call takes only numbers. If the user may not ask this, nothing changes.
                    unsafe {
                        libc::setpriority(libc::PRIO_PROCESS, thread.as_raw().cast_unsigned(), FAVOURED)
                    };
                }
            }
        }
    }
}

/// The threads of a process, each with its name.
fn threads(pid: u32) -> impl Iterator<Item = (String, Pid)> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(|thread| {
        let name = fs::read_to_string(thread.path().join("comm")).ok()?;
        Some((name.trim_end().into(), Pid::from_raw(thread.file_name().to_str()?.parse().ok()?)))
    })
}
