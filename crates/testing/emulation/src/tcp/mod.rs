//! A model of TCP, for the emulated network, which carries only datagrams.
//!
//! It has what decides when a message arrives: a handshake, delivery in order, selective and delayed acknowledgements,
//! RACK (RFC 8985), and a timeout that doubles (RFC 6298). Each message is one segment, and the window is fixed.

mod connection;
mod listener;
mod segment;

pub use self::connection::Connection;
pub use self::listener::{Event, Listener};
pub use self::segment::Segment;
