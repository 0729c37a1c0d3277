//! Attack tests, in virtual time.
//!
//! A [`World`] is a few real relays and callers, plus [`Rogue`]s: hosts that follow the trunk protocol but send
//! arbitrary payloads over it. The relay's attack tests run in such a world. So do the fuzzers' targets.

mod browser;
mod fleet;
mod network;
mod phone;
mod replicas;
mod rogue;
mod sidecar;
mod world;

pub use self::sidecar::SidecarHost;
pub use browser::Browser;
pub use fleet::*;
pub use phone::Phone;
pub use replicas::{Replicas, publisher, replica, signed};
pub use rogue::Rogue;
pub use world::{Handle, World};
