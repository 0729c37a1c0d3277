//! The comments that `publish` puts at the start of a directory's text. They are signed with it.

use std::collections::BTreeSet;

use directory::{Head, Version};
use wire::{Directory, RelayId};

const REPLACES: &str = "# replaces ";
const NON_VOTERS: &str = "# non-voters ";

/// Whether `line` is one of them.
fn is_ours(line: &str) -> bool {
    line.strip_prefix(REPLACES).is_some_and(|it| it.starts_with("serial=")) || line.starts_with(NON_VOTERS)
}

fn field<'a>(file: &'a str, name: &str) -> Option<&'a str> {
    Head::split(file).1.lines().take_while(|line| is_ours(line)).find_map(|line| line.strip_prefix(name))
}

/// The directory that `file` was made to replace. A fleet's first has none, and nor has one that overrules.
pub(crate) fn replaces(file: &str) -> Option<Version> {
    field(file, REPLACES).and_then(Version::parse)
}

/// The relays whose disks count: all that `file` lists, except those that no publisher has yet heard from.
pub(crate) fn voters(file: &str, directory: &Directory) -> BTreeSet<RelayId> {
    let left_out: BTreeSet<_> = field(file, NON_VOTERS).unwrap_or_default().split(' ').collect();
    directory.relays().filter(|&id| !left_out.contains(&*directory.relay_name(id))).collect()
}

/// The text of `file` under a new preamble.
pub(super) fn rewrite(
    file: &str,
    replaces: Option<Version>,
    directory: &Directory,
    voters: &BTreeSet<RelayId>,
) -> String {
    let left_out = directory.relays().filter(|id| !voters.contains(id));
    let left_out: Vec<_> = left_out.map(|id| directory.relay_name(id)).collect();
    let replaces = replaces.map(|it| format!("{REPLACES}{}\n", it.in_full()));
    let non_voters = (!left_out.is_empty()).then(|| format!("{NON_VOTERS}{}\n", left_out.join(" ")));
    let body = Head::split(file).1.split_inclusive('\n').skip_while(|line| is_ours(line));
    replaces.as_deref().into_iter().chain(non_voters.as_deref()).chain(body).collect()
}
