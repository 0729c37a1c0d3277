//! How a new host joins a fleet with keys of its own.
//!
//! The operator runs a registrar beside the fleet's files, and gives the host a token. The host sends its line for the
//! list of hosts, with its public keys. The registrar amends the fleet's directory by that relay, and answers with the host's
//! folder. That holds the fleet's secrets, so both messages are sealed with the token. The request also holds a
//! challenge, which the host fetches first.

mod challenges;
mod entry;
mod host;
mod message;
mod registrar;

pub use host::join;
pub use message::{Application, seal};
pub use registrar::Registrar;
