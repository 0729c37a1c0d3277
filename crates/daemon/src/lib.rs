//! A relay's shell: files, sockets, threads, clocks and HTTP.

mod problem;
pub mod secrets;

pub use problem::Problem;
