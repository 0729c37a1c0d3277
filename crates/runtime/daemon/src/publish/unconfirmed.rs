//! The directories that were sent from the operator's file and are not known to be confirmed. They are noted beside it.
//!
//! The file's head does not name them. One may be lost, and a head that named it would pass for newer than a change that
//! somebody else has confirmed since.

use std::fs;
use std::path::{Path, PathBuf};

use directory::Version;

use crate::{Problem, document};

fn notes(path: &Path) -> PathBuf {
    path.with_added_extension("unconfirmed")
}

fn line(head: Version, sent: Version) -> String {
    format!("{} from {}\n", sent.in_full(), head.in_full())
}

/// Whether `sent` was made from the file at `path`, while that had this `head`.
pub(super) fn has(path: &Path, head: Version, sent: Version) -> bool {
    fs::read_to_string(notes(path)).is_ok_and(|text| text.contains(&line(head, sent)))
}

/// Notes that it was.
pub(super) fn add(path: &Path, head: Version, sent: Version) -> Result<(), Problem> {
    let earlier = fs::read_to_string(notes(path)).unwrap_or_default();
    document::write_text(&notes(path), &(earlier + &line(head, sent)))
}

/// Forgets them all, once the file has a new head.
pub(super) fn clear(path: &Path) {
    fs::remove_file(notes(path)).ok();
}
