//! The operator's tools: [`fleet`] writes hosts' folders and lets hosts join, and [`publish`] changes the directory.

pub mod fleet;
pub mod publish;

use config::{
    ADMIN_PORT, Certificate, Config, Listing, Problem, Proxy, TcpConfig, TurnConfig, document, secrets,
};
use daemon::{CellEpoch, admin};
