//! What one relay can carry, measured on the shipped program over loopback, with coturn beside it.
//!
//! ```text
//!  transit   stand-ins for relays ══ meshline relay ══ stand-ins for relays
//!  edge      callers ── meshline relay ══ meshline relay ── callers
//!  coturn    clients ── turnserver ────── turnserver ────── clients
//! ```
//!
//! The same `talk` drives all three and checks every packet. `docs/performance.md` has the figures.

mod callers;
mod coturn;
mod fleet;
mod load;
mod phones;
mod process;
mod rig;
mod talk;
mod transit;
mod trials;

use std::sync::LazyLock;

pub use rig::{Reading, Rig, Role};
pub use talk::{Media, Tally};
pub use trials::{Burst, burst, crowd, idle, limit};
use wire::{Instant, Span};

/// The one clock of all generators. It starts well above zero, as trunks need.
fn now() -> Instant {
    static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    Instant(0) + Span::from_secs(60) + ORIGIN.elapsed().into()
}

fn sleep_until(then: Instant) {
    std::thread::sleep((then - now()).into());
}
