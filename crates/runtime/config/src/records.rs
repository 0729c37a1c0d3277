//! The `[records]` table.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Where call records are kept, and how many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordsConfig {
    /// The folder. By default it is `records`, beside the directory.
    pub folder: Option<PathBuf>,
    /// The most that its files may hold. With 0, none are written.
    pub keep_mib: u32,
}

impl Default for RecordsConfig {
    fn default() -> Self {
        Self { folder: None, keep_mib: 1_024 }
    }
}
