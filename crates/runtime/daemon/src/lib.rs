//! The relay daemon, which does all I/O for the relay core: files, sockets, threads, clocks and HTTP.
//!
//! [`run`] is the whole of `meshline relay`. Datagrams are handled in `lanes`, on threads of their own; signals,
//! reloads, logs and the [`admin`] API share one other thread. TURN clients are served in `turn`, and those that reach
//! a lane over TCP in `tunnel`.

mod addresses;
pub mod admin;
mod admissions;
mod clock;
pub mod early_stop;
mod floating;
mod hang_ups;
mod lanes;
mod log;
mod node;
mod panics;
mod proxy;
pub mod records;
pub mod registrar;
mod reload;
mod run;
mod settings;
mod spread;
mod tcp;
mod tunnel;
mod turn;
mod watchdog;
mod web;

pub use addresses::own_addresses;
pub use config::{ADMIN_PORT, AdminConfig, Config, Listing, LogFormat, Problem, Proxy, secrets};
use config::{document, listing, problem};
pub use document::read_text;
pub use lanes::{Busy, LastMiles, Rig, Spent, set_allocator_switch, thread_time};
pub use log::{Log, start as start_log};
pub use panics::exit_on_panic;
pub use proxy::{CellEpoch, tenant};
pub use run::{check, run, run_in};
pub use settings::Settings;
pub use spread::{GATHERING, disk};

pub use crate::floating::{Emulated, FloatingConfig, RIGHTS};
pub use crate::tcp::{Certificate, TcpConfig, self_signed};
pub use crate::turn::TurnConfig;
