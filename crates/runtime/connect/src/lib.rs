//! What `meshline connect` needs beyond the caller library: local UDP ports for media, and messages that are printed
//! exactly once. Both keep their promises with system calls that only Linux has, so they are not in the library.

mod arrival;
mod bridge;
mod input;
mod outlet;
mod output;
mod printer;
mod progress;
mod receipts;
mod tcp;
mod unread;
mod writer;

use std::io;

pub use bridge::{Bridge, Ports};
pub use input::{InputLines, Line};
pub use output::{needs_receipts, shares_output_with_errors};
pub use printer::{Printer, Proof};
pub use receipts::{ReceiptError, Receipts};

/// Why a [`Bridge`] could not be set up.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A local port is taken.
    #[error("cannot listen on 127.0.0.1:{port} ({why}); choose a port that is free")]
    Port {
        /// The port.
        port: u16,
        /// What the system said.
        why: io::Error,
    },
    /// The system would not give a socket or a timer.
    #[error("cannot open the local ports ({0}); check the limit on open files")]
    System(io::Error),
}
