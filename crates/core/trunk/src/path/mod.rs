//! Fitting a session to the network path under it: how long its datagrams may be, and which port they leave from.

mod fragments;
mod mtu;
mod ports;

pub use fragments::{Reassembly, split};
pub use mtu::Mtu;
pub use ports::{Ports, nth_try};
