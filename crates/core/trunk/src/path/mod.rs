//! Adapts a session to its network path: path MTU discovery, fragmentation, and the source port for ECMP.

mod fragments;
mod mtu;
mod ports;

pub use fragments::{Reassembly, split};
pub use mtu::Mtu;
pub use ports::{Ports, nth_try};
