//! What one relay can carry, measured on the shipped program, with coturn beside it.
//!
//! ```text
//!  transit     stand-ins for relays ══ meshline relay ══ stand-ins for relays
//!  edges       parties ── meshline relay ══ meshline relay ── parties
//!  lone edge   parties ── meshline relay ── parties
//!  coturn      parties ── turnserver ────── turnserver ────── parties
//!  sidecar     parties ── relays ══ relays ── meshline sidecar ── a server's parties
//! ```
//!
//! At Meshline's edges the parties use the library, ICE or TURN. The same `talk` drives them all and checks every
//! packet. `docs/test/performance.md` has the figures.
//!
//! [`peak`] measures something else, in the lab: what becomes of a full fleet's calls when something fails.
//! [`minter`] measures the minting service.

mod callers;
mod coturn;
mod fleet;
mod load;
pub mod minter;
mod namespace;
mod network;
pub mod peak;
mod phones;
mod process;
mod rig;
mod sidecar;
mod talk;
mod transit;
mod trials;
mod turn_clients;

use std::sync::LazyLock;

pub use network::Wiring;
pub use rig::{Access, Reading, Rig, Role, Testbed};
pub use talk::{Media, Tally};
pub use trials::{Burst, burst, crowd, fixed_load, idle, limit};
use wire::{Instant, Span};

/// The one clock of all generators. It starts well above zero, as trunks need.
fn now() -> Instant {
    static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    Instant(0) + Span::from_secs(60) + ORIGIN.elapsed().into()
}

fn seed() -> u64 {
    u64::from_le_bytes(daemon::secrets::random().0.as_chunks().0[0])
}

fn sleep_until(then: Instant) {
    std::thread::sleep((then - now()).into());
}
