//! The directories that were sent from the operator's file and are not known to be confirmed. They are noted beside it.
//!
//! The file's head does not name them. One may be lost, and a head that named it would pass for newer than a change that
//! somebody else has confirmed since.
//!
//! One that has an amendment is noted in the file itself, together with that amendment. So an older copy of the file, as
//! from an editor's buffer, passes neither for that one nor for any that was sent after it.

use std::fs;
use std::path::{Path, PathBuf};

use directory::Version;

use super::{Edition, preamble};
use crate::{Problem, document};

fn notes(path: &Path) -> PathBuf {
    path.with_added_extension("unconfirmed")
}

fn line(head: Version, amended: Option<Version>, sent: Version) -> String {
    let amended = amended.map(|it| format!(" and {}", it.in_full())).unwrap_or_default();
    format!("{} from {}{amended}\n", sent.in_full(), head.in_full())
}

/// Whether `sent` has nothing that did not come from the `draft` at `path`.
pub(super) fn has(path: &Path, draft: &Edition, sent: Version) -> bool {
    let (amended, notes) =
        (preamble::unconfirmed(&draft.file), fs::read_to_string(notes(path)).unwrap_or_default());
    let mut stages = amended.iter().copied().map(Some).chain([None]);
    amended.contains(&sent) || stages.any(|it| notes.contains(&line(draft.version, it, sent)))
}

/// Notes that it was made from that.
pub(super) fn add(path: &Path, draft: &Edition, sent: Version) -> Result<(), Problem> {
    let (amended, earlier) = (preamble::unconfirmed(&draft.file).pop(), fs::read_to_string(notes(path)));
    document::write_text(&notes(path), &(earlier.unwrap_or_default() + &line(draft.version, amended, sent)))
}

/// Forgets them all, once the file has a new head.
pub(super) fn clear(path: &Path) {
    fs::remove_file(notes(path)).ok();
}
