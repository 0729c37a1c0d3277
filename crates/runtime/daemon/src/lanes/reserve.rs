//! Memory that is kept mapped for a takeover.
//!
//! A lane that inherits a sibling's calls needs some tens of megabytes within 100 ms, and would spend a sixth to a third
//! of that time on page faults. So a thread of its own allocates and touches that much beforehand, and frees it when a
//! lane falls behind. The allocator then hands it to the lanes. It must not give the rest back to the kernel meanwhile,
//! since the lane that happened to do that would stand still for long enough to be taken for dead.
//! See `journal/decisions/speed/a-takeover-on-warm-memory.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

/// The allocator soonest finds the pages of small blocks again.
const BLOCK: usize = 8 << 10;
const PAGE: usize = 4 << 10;

/// It changes by so many blocks at a time, and pauses after each step.
const STEP: usize = 128;
const PAUSE: Duration = Duration::from_millis(4);

/// It begins to grow again when no lane has been behind for this long.
const HOLD_OFF: Duration = Duration::from_millis(500);

/// A takeover that needs less than this has time for its page faults.
const LEAST: usize = 4 << 20;

static KEEP_FREED: OnceLock<fn(bool)> = OnceLock::new();

/// Gives relays the `switch` that makes the program's allocator keep freed memory mapped. Without one they keep no memory
/// ready for a takeover.
pub fn set_allocator_switch(switch: fn(bool)) {
    KEEP_FREED.get_or_init(|| switch);
}

/// One process's reserve.
#[derive(Default)]
pub(crate) struct Reserve {
    /// The bytes that all lanes together want.
    wanted: AtomicUsize,
    is_needed: AtomicBool,
    keeper: OnceLock<Option<Thread>>,
}

impl Reserve {
    /// Notes that a lane wants so many bytes `now`, in place of what it wanted `before`.
    pub fn want(self: &Arc<Self>, before: usize, now: usize) {
        let change = now.wrapping_sub(before);
        if self.wanted.fetch_add(change, Relaxed).wrapping_add(change) >= LEAST
            && let Some(&keep_freed) = KEEP_FREED.get()
        {
            self.keeper.get_or_init(|| {
                let (reserve, keeper) = (self.clone(), thread::Builder::new().name("reserve".into()));
                // Without it a takeover is only slower.
                Some(keeper.spawn(move || reserve.keep(keep_freed)).ok()?.thread().clone())
            });
        }
    }

    /// Has it freed at once.
    pub fn release(&self) {
        if let Some(Some(keeper)) = self.keeper.get()
            && !self.is_needed.load(Relaxed)
        {
            self.is_needed.store(true, Relaxed);
            keeper.unpark();
        }
    }

    fn keep(&self, keep_freed: fn(bool)) {
        let mut blocks = Vec::new();
        loop {
            if self.is_needed.load(Relaxed) {
                keep_freed(true);
                blocks.clear();
                while self.is_needed.swap(false, Relaxed) {
                    thread::sleep(HOLD_OFF);
                }
            }
            let has_grown = adjust(&mut blocks, self.wanted.load(Relaxed));
            if !has_grown {
                keep_freed(false);
            }
            thread::park_timeout(if has_grown { PAUSE } else { HOLD_OFF / 2 });
        }
    }
}

/// Takes one step towards so many bytes, and says whether that was up. A small surplus is kept, so that it does not churn.
fn adjust(blocks: &mut Vec<Vec<u8>>, bytes: usize) -> bool {
    let wanted = if bytes < LEAST { 0 } else { bytes / BLOCK };
    blocks.truncate((wanted + wanted / 4).max(blocks.len().saturating_sub(STEP)));
    let more = wanted.saturating_sub(blocks.len()).min(STEP);
    blocks.extend((0..more).map(|_| {
        let mut block = Vec::with_capacity(BLOCK);
        block.spare_capacity_mut().iter_mut().step_by(PAGE).for_each(|byte| _ = byte.write(1));
        std::hint::black_box(block)
    }));
    more > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_what_is_wanted_in_steps_and_keeps_nothing_for_a_small_takeover() {
        let mut blocks = Vec::new();
        let mut step = |mib: usize| {
            adjust(&mut blocks, mib << 20);
            (blocks.len() * BLOCK) >> 20
        };
        assert_eq!([3, 6, 6, 6, 6, 6, 6, 6, 5].map(&mut step), [0, 1, 2, 3, 4, 5, 6, 6, 6]);
        assert_eq!([4, 4, 3, 3, 0, 0, 0].map(step), [5, 5, 4, 3, 2, 1, 0]);
    }
}
