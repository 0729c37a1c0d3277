//! Pre-faults the machine's memory before a large run.
//!
//! A hypervisor maps each page when it is first touched, which takes four or more times as long as an ordinary page
//! fault, and holds up other threads too. The first large run after a boot would measure only that.

use memmap2::MmapOptions;

use crate::threads::in_parallel;

/// Each thread touches this much.
const PIECE: usize = 256 << 20;

/// Touches so many `bytes` and gives them back to the kernel, which hands out first what was freed last.
pub fn break_in(bytes: usize) {
    // Without it the run is only likelier to be invalid.
    drop(in_parallel(0..bytes / PIECE, |_| MmapOptions::new().len(PIECE).populate().map_anon().ok()));
}
