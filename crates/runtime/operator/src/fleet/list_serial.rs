//! The comment in which the list of hosts names its serial. An edit keeps it, so it tells an edit from an old copy, which
//! would undo what has been published since.

use std::path::Path;

use crate::document;

const PREFIX: &str = "# meshline-hosts serial=";

/// The serial of a list's `text`, and the rest of that. A list that a program writes afresh has none.
pub(super) fn split(text: &str) -> (Option<u64>, String) {
    let (own, rest): (Vec<_>, Vec<_>) = document::lines(text).partition(|line| line.starts_with(PREFIX));
    let serial = |line: &&str| line[PREFIX.len()..].split_whitespace().next()?.parse().ok();
    (own.first().and_then(serial), rest.concat())
}

/// Puts `serial` in the first line of the list at `path`, if that still has this `text`. A list that can't be written, such
/// as a pipe, goes without.
pub(super) fn write(path: &Path, text: &str, serial: u64) -> Option<()> {
    let (old, rest) = split(text);
    let permissions = path.metadata().ok().filter(|it| it.is_file())?.permissions();
    if old == Some(serial) || permissions.readonly() {
        return None;
    }
    let new = format!("{PREFIX}{serial} (keep this line when you edit the list)\n{rest}");
    document::update(path, |now| Ok((now == text).then(|| new.clone()))).ok()
}
