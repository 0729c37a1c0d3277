//! Attacks, in virtual time.
//!
//! A [`World`] is a few real relays and callers, among whom stand [`Rogue`]s: hosts that speak the
//! trunk protocol properly and say whatever they like inside it. The relay's stories are told there.
//! So are the [`TARGETS`], which `tests/fuzz/` drives with libFuzzer and this crate's tests replay.

mod browser;
mod fleet;
mod network;
mod phone;
mod rogue;
mod targets;
mod world;

pub use browser::Browser;
pub use fleet::*;
pub use phone::Phone;
pub use rogue::Rogue;
pub use targets::{TARGETS, Target};
pub use world::{Handle, World};
