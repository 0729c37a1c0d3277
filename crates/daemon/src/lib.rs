//! A relay's shell: files, sockets, threads, clocks and HTTP.

mod config;
mod document;
mod listing;
mod problem;
pub mod secrets;
pub mod udp;

pub use config::{ADMIN_PORT, AdminConfig, Config, LogFormat};
pub use listing::Listing;
pub use problem::Problem;
