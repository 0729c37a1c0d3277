//! Pre-faults memory before a large run.
//!
//! A hypervisor maps each page when it is first touched, which takes four or more times as long as an ordinary page
//! fault, and holds up other threads too. The first large run after a boot would measure only that.

use memmap2::MmapOptions;
use nix::sys::prctl::{get_thp_disable, set_thp_disable};

use crate::threads::in_parallel;

/// Each thread touches this much.
const PIECE: usize = 256 << 20;

/// The heap is warmed in blocks of this size, which the allocator takes from its ordinary arenas.
const BLOCK: usize = 8 << 20;

/// Touches so many `bytes`. Half become this process's heap. The rest go back to the kernel, for the relays: it hands
/// out first what was freed last.
pub fn break_in(bytes: usize) {
    let pieces = 0..bytes / PIECE / 2;
    // Huge pages make a caller's packet 13 to 25% cheaper. Only their first touch can stall, so they are allowed only now.
    let was_disabled = get_thp_disable().unwrap_or(true);
    set_thp_disable(false).ok();
    let touch = |_| (0..PIECE / BLOCK).map(|_| vec![1_u8; BLOCK]).collect::<Vec<_>>();
    drop(std::hint::black_box(in_parallel(pieces.clone(), touch)));
    set_thp_disable(was_disabled).ok();
    // Without it the run is only likelier to be invalid.
    drop(in_parallel(pieces, |_| MmapOptions::new().len(PIECE).populate().map_anon().ok()));
}
