//! Takes processor time from a lane as a noisy neighbour would: by threads that spin on its core.
//!
//! The kernel shares a core among the threads that want it by their weights, which follow from their nice values
//! (sched(7)). Threads of different weights can leave the lane any share, and need no privilege.

use crate::cores::confine;
use crate::threads::Threads;

/// Each step of niceness divides a thread's weight by this.
const WEIGHT_STEP: f64 = 1.25;
const NICEST: i32 = 19;

/// It spins until it is dropped.
pub struct Thief {
    _spinners: Threads,
}

impl Thief {
    /// Leaves this `share` of a `core` to one thread that is as nice as the caller.
    pub fn start(core: usize, share: f64) -> std::io::Result<Self> {
        let mut spinners = Threads::new();
        for niceness in nicenesses(share) {
            spinners.spawn("thief", move |stop| {
                confine(&[core]).expect("the core is one of the lab's own");
                // SAFETY: the call takes only a number. On Linux it applies to this thread alone.
                unsafe { libc::nice(niceness) };
                // No `spin_loop` hint, which would tell a hypervisor to take the core from the lane as well.
                while !stop.is_asked() {}
            })?;
        }
        Ok(Self { _spinners: spinners })
    }
}

fn weight(niceness: i32) -> f64 {
    WEIGHT_STEP.powi(-niceness)
}

/// The nice values of threads that together leave this `share` to a thread of weight 1.
fn nicenesses(share: f64) -> Vec<i32> {
    let mut wanted = 1.0 / share - 1.0;
    let next = || {
        let niceness = (0..=NICEST).find(|&niceness| weight(niceness) <= wanted)?;
        wanted -= weight(niceness);
        Some(niceness)
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_weights_leave_any_share_to_within_two_percent() {
        for share in (2..=100).map(|percent| f64::from(percent) / 100.0) {
            let left = 1.0 / (1.0 + nicenesses(share).into_iter().map(weight).sum::<f64>());
            assert!((left / share - 1.0).abs() < 0.02, "{share}: {left}");
        }
    }
}
