//! Timers: which of an island's machines must run in this tick.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Tick;

const UNSET: Tick = Tick(u64::MAX);

#[derive(Clone, Copy, Debug)]
struct Alarm {
    set_for: Tick,
    stirred: bool,
}

/// One alarm for each machine, by its number on the island.
///
/// Deadlines move with nearly every datagram, so an alarm is only ever brought forward. One that has
/// become too early rings anyway, and its machine finds nothing to do.
#[derive(Debug, Default)]
pub struct Alarms {
    alarms: Vec<Alarm>,
    queue: BinaryHeap<Reverse<(Tick, u32)>>,
    stirred: Vec<usize>,
}

impl Alarms {
    /// Makes sure that `machine` is woken by `at`.
    pub fn set(&mut self, machine: usize, at: Tick) {
        let alarm = self.alarm(machine);
        if at < alarm.set_for {
            alarm.set_for = at;
            self.queue.push(Reverse((at, machine as u32)));
        }
    }

    /// Wakes `machine` in this tick, and leaves its alarm as it is.
    pub fn stir(&mut self, machine: usize) {
        if !std::mem::replace(&mut self.alarm(machine).stirred, true) {
            self.stirred.push(machine);
        }
    }

    /// The next machine that was stirred or whose alarm has rung.
    pub fn pop(&mut self, now: Tick) -> Option<usize> {
        while let Some(&Reverse((at, machine))) = self.queue.peek().filter(|next| next.0.0 <= now) {
            self.queue.pop();
            let alarm = self.alarm(machine as usize);
            if alarm.set_for == at {
                alarm.set_for = UNSET;
                self.stir(machine as usize);
            }
        }
        self.stirred.pop().inspect(|&machine| self.alarms[machine].stirred = false)
    }

    fn alarm(&mut self, machine: usize) -> &mut Alarm {
        if machine >= self.alarms.len() {
            self.alarms.resize(machine + 1, Alarm { set_for: UNSET, stirred: false });
        }
        &mut self.alarms[machine]
    }
}
