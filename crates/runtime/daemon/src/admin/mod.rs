//! The admin API: health, metrics, and what the relay knows. `openapi.json` describes it.

mod census;
mod client;
mod console;
pub(crate) mod fingerprints;
mod guard;
mod listener;
mod metrics;
mod publication;
mod report;
mod server;
mod tls;
mod voting;

pub use client::Client;
pub use console::{Console, in_parallel};
pub use fingerprints::fingerprint;
pub use guard::{is_loopback, token_of};
pub use listener::{serve, serve_at_most, serve_each, serve_privately};
pub use metrics::Page as MetricsPage;
pub(crate) use publication::MOST_BYTES as LONGEST_DIRECTORY;
pub use report::*;
pub(crate) use server::serve_relay;
pub use server::{FLOATING_HEADER, HOT_HEADER, TURN_HEADER};
pub(crate) use tls::client_settings;
pub use tls::{certificate_of, tls_by_token};
pub use voting::SignedVotes;
