//! The relay daemon, which does all I/O for the relay core: files, sockets, threads, clocks and HTTP.
//!
//! [`run`] is the whole of `meshline relay`. Datagrams are handled in `lanes`, on threads of their own; signals,
//! reloads, logs and the [`admin`] API share one other thread. TURN clients are served in `turn`, and those that reach
//! a lane over TCP in `tunnel`.

mod addresses;
pub mod admin;
mod admissions;
mod clock;
mod config;
mod document;
pub mod fleet;
mod floating;
mod hang_ups;
mod lanes;
mod listing;
mod log;
mod node;
mod problem;
mod proxy;
pub mod publish;
pub mod records;
mod reload;
mod run;
pub mod secrets;
mod settings;
mod spread;
mod tcp;
mod tunnel;
mod turn;
mod watchdog;
mod web;

pub use addresses::own_addresses;
pub use config::{ADMIN_PORT, AdminConfig, Config, LogFormat, Proxy};
pub use document::read_text;
pub use lanes::{LastMiles, Rig, Spent, set_allocator_switch};
pub use listing::Listing;
pub use log::{Log, start as start_log};
pub use problem::Problem;
pub use proxy::CellEpoch;
pub use run::{check, run, run_in};
pub use settings::Settings;

pub use crate::floating::{Emulated, FloatingConfig};
pub use crate::tcp::{Certificate, TcpConfig, self_signed};
pub use crate::turn::TurnConfig;
