//! How a host joins a fleet with keys of its own, and leaves it.
//!
//! The operator runs a registrar beside the fleet's files, and gives the host a token. The host sends its line for the
//! list of hosts, with its public keys. The registrar amends the fleet's directory by that relay, and answers with the host's
//! folder. That holds the fleet's secrets, so both messages are sealed with the token. The request also holds a
//! challenge, which the host fetches first. To leave, a host signs such a challenge with its relay's key.
//!
//! - `host`, `message`: the host's side, and what it sends
//! - `rejoin`: what an ephemeral host keeps when it starts again
//! - `server`, `challenges`: the registrar's port, and its queue
//! - `registrar`, `batch`: all that waits in that queue, as one change of the directory
//! - `upkeep`: hosts and voters that have fallen silent

mod batch;
mod challenges;
mod host;
mod message;
mod registrar;
mod rejoin;
mod server;
mod upkeep;

pub use daemon::registrar::leave;
pub use host::{Wishes, is_listed, join, own_address};
pub use message::{Application, seal};
pub use registrar::{Registrar, Token};
