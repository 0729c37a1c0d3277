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
//! packet. `docs/test/performance.md` has the figures. There may be more than two edges, or coturn servers. Each call
//! then has two of them, and the trunks between those are thin.
//!
//! [`peak`] measures something else, in the lab: what becomes of a full fleet's calls when something fails.
//! [`big`] kills a relay of 40,000 calls. [`minter`] measures the minting service.

pub mod big;
mod browser;
mod callers;
mod compare;
mod connections;
mod coturn;
mod fleet;
mod load;
pub mod minter;
mod namespace;
mod network;
mod parties;
pub mod peak;
mod phones;
mod process;
mod rig;
mod sidecar;
mod srtp;
mod talk;
mod transit;
mod trials;
mod turn_clients;

pub use compare::compare;
pub use network::{LastMile, Wiring};
pub use rig::{Access, Reading, Rig, Role, Spread, Testbed};
pub use talk::{Media, Tally};
pub use trials::{Burst, burst, crowd, fixed_load, idle, limit};
use wire::{Instant, Span};

/// The one clock of all generators.
fn now() -> Instant {
    at(net::since_boot())
}

/// Its reading at a time that is counted from boot. As a relay's does, it begins with the wall clock's timestamp, by which
/// trunks see how long each way of a link takes. It starts well above zero, as they need.
fn at(since_boot: std::time::Duration) -> Instant {
    static AT_BOOT: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(|| {
        // A pause between two readings can only make this earlier.
        let read = |_| std::time::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(net::since_boot());
        let (wall, wrap) = (Span::from((0..3).map(read).max().unwrap_or_default()), 1 << 32);
        Instant(wrap + wall.0 % wrap)
    });
    *AT_BOOT + since_boot.into()
}

fn seed() -> u64 {
    u64::from_le_bytes(daemon::secrets::random().0.as_chunks().0[0])
}

/// Two numbers below `count`, drawn at random. They differ, if they can.
fn two_of(count: u8) -> [u8; 2] {
    let (count, random) = (u64::from(count), seed());
    let (first, step) = (random % count, 1 + (random >> 32) % (count - 1).max(1));
    [first as u8, ((first + step) % count) as u8]
}

fn sleep_until(then: Instant) {
    std::thread::sleep((then - now()).into());
}
