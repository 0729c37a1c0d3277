//! A copy of the operator's file as a command last left it, by which a registrar that starts during a typo can go.

use std::path::{Path, PathBuf};

use super::Edition;
use crate::document;

fn copy_of(path: &Path) -> PathBuf {
    path.with_added_extension("last-valid")
}

/// Keeps a valid `file` that is written at `path`. No command fails for want of the copy.
pub(crate) fn keep(path: &Path, file: &str) {
    document::replace(&copy_of(path), file, 0o600).ok();
}

/// The file at `path`, or else its copy.
pub fn read(path: &Path) -> Option<Edition> {
    Edition::read(path).or_else(|_| Edition::read(&copy_of(path))).ok()
}
