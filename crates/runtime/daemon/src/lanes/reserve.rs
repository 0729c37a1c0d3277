//! Memory that is kept mapped for a takeover.
//!
//! A lane that inherits a sibling's calls needs some tens of megabytes within 100 ms, and would spend a sixth to a third
//! of that time on page faults. So a thread of its own allocates and touches that much beforehand, and frees it when a
//! lane falls behind. The allocator then hands it to the lanes, and keeps what they don't need mapped for a second.
//! See `journal/decisions/speed/a-takeover-on-warm-memory.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

/// The allocator soonest finds the pages of small blocks again.
const BLOCK: usize = 8 << 10;

/// It grows by so many blocks at a time, with a pause after each step, and so takes a fifth of a core at most.
const STEP: usize = 128;
const PAUSE: Duration = Duration::from_millis(4);

/// How long after a release it begins to grow again.
const HOLD_OFF: Duration = Duration::from_millis(500);

/// A takeover that needs less than this has time for its page faults.
const LEAST: usize = 4 << 20;

/// One process's reserve.
#[derive(Default)]
pub(super) struct Reserve {
    /// The bytes that all lanes together want.
    wanted: AtomicUsize,
    is_needed: AtomicBool,
    keeper: OnceLock<Option<Thread>>,
}

impl Reserve {
    /// Notes that a lane wants so many bytes `now`, in place of what it wanted `before`.
    pub fn want(self: &Arc<Self>, before: usize, now: usize) {
        let change = now.wrapping_sub(before);
        if self.wanted.fetch_add(change, Relaxed).wrapping_add(change) >= LEAST {
            self.keeper.get_or_init(|| {
                let (reserve, keeper) = (self.clone(), thread::Builder::new().name("reserve".into()));
                // Without it a takeover is only slower.
                Some(keeper.spawn(move || reserve.keep()).ok()?.thread().clone())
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

    fn keep(&self) {
        let mut blocks = Vec::new();
        loop {
            if self.is_needed.load(Relaxed) {
                blocks.clear();
                thread::sleep(HOLD_OFF);
                self.is_needed.store(false, Relaxed);
            }
            let has_grown = adjust(&mut blocks, self.wanted.load(Relaxed));
            thread::park_timeout(if has_grown { PAUSE } else { HOLD_OFF / 2 });
        }
    }
}

/// Takes one step towards so many bytes, and says whether that was up. A small surplus is kept, so that it does not churn.
fn adjust(blocks: &mut Vec<Box<[u8]>>, bytes: usize) -> bool {
    let wanted = if bytes < LEAST { 0 } else { bytes / BLOCK };
    blocks.truncate(wanted + wanted / 4);
    let more = wanted.saturating_sub(blocks.len()).min(STEP);
    // Zeroes would leave new pages untouched.
    blocks.extend((0..more).map(|_| std::hint::black_box(vec![1; BLOCK].into())));
    more > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_in_steps_to_what_is_wanted_and_keeps_nothing_for_a_small_takeover() {
        let mut blocks = Vec::new();
        let mut settle = |bytes| {
            let steps = std::iter::from_fn(|| adjust(&mut blocks, bytes).then_some(())).count();
            (steps, (blocks.len() * BLOCK) >> 20)
        };
        assert_eq!([10, 9, 4, 3].map(|mib| settle(mib << 20)), [(10, 10), (0, 10), (0, 5), (0, 0)]);
    }
}
