//! The files that relays and the operator's tools share: a relay's configuration, the directory, and keys.
//!
//! - `relay`, with `tcp`, `turn`, `floating` and `records`: a relay's configuration and its tables
//! - [`listing`]: what a directory's file says
//! - `edition`: one version of that file
//! - [`preamble`], [`record`], [`eras`]: the commands' notes at its top
//! - [`document`], [`problem`]: reading and writing files, and errors that point at a line

pub mod document;
mod edition;
pub mod eras;
mod floating;
pub mod listing;
pub mod preamble;
pub mod problem;
pub mod record;
mod records;
mod relay;
pub mod secrets;
mod tcp;
mod turn;

pub use edition::{Edition, public_key, version_of};
pub use listing::Listing;
pub use problem::Problem;
pub use records::RecordsConfig;
pub use tcp::{Certificate, TcpConfig, self_signed};

pub use crate::floating::{Emulated, FloatingConfig};
pub use crate::relay::{ADMIN_PORT, AdminConfig, Config, DIRECTORY_FILE, LogFormat, Proxy};
pub use crate::turn::{Keys as TurnKeys, TurnConfig};
