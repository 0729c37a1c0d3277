//! The comments that `publish` puts at the start of a directory's text. They are signed with it.

use std::collections::BTreeSet;

use directory::{Head, Version, Voters};
use wire::{Directory, PublicKey, RelayId, SiteId};

const REPLACES: &str = "# replaces ";
const NON_VOTERS: &str = "# non-voters ";

/// Each such line gives the relays in which a former set of voters differs from the present one. They are named by number,
/// since they may no longer be listed.
const FORMER_VOTERS: &str = "# former-voters-differ-in ";

const FORMER_ISSUERS: &str = "# former-issuers ";

/// Whether `line` is one of them.
fn is_ours(line: &str) -> bool {
    line.strip_prefix(REPLACES).is_some_and(|it| it.starts_with("serial="))
        || line.starts_with(NON_VOTERS)
        || line.starts_with(FORMER_VOTERS)
        || line.starts_with(FORMER_ISSUERS)
}

fn fields<'a>(file: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    Head::split(file)
        .1
        .lines()
        .take_while(|line| is_ours(line))
        .filter_map(move |line| line.strip_prefix(name))
}

/// The directory that `file` was made to replace. A fleet's first has none, and nor has one that overrules.
pub(crate) fn replaces(file: &str) -> Option<Version> {
    fields(file, REPLACES).find_map(Version::parse)
}

/// The issuers that earlier directories listed, and `file` does not.
pub(crate) fn former_issuers(file: &str) -> Vec<PublicKey> {
    let words = fields(file, FORMER_ISSUERS).flat_map(|it| it.split(' '));
    words.filter_map(|word| PublicKey::try_from(word.to_owned()).ok()).collect()
}

/// The relays whose disks count: all that `file` lists, except those that no publisher has yet heard from.
pub(crate) fn voters(file: &str, directory: &Directory) -> Voters {
    let left_out: BTreeSet<_> = fields(file, NON_VOTERS).flat_map(|it| it.split(' ')).collect();
    let present: BTreeSet<_> =
        directory.relays().filter(|&id| !left_out.contains(&*directory.relay_name(id))).collect();
    let relay = |word: &str| {
        let (site, index) = word.split_once('/')?;
        Some(RelayId { site: SiteId(site.parse().ok()?), index: index.parse().ok()? })
    };
    let former =
        fields(file, FORMER_VOTERS).map(|line| &present ^ &line.split(' ').filter_map(relay).collect());
    Voters { former: former.collect(), present }
}

/// The text of `file` under a new preamble.
pub(super) fn rewrite(
    file: &str,
    replaces: Option<Version>,
    directory: &Directory,
    voters: &Voters,
    former_issuers: &[PublicKey],
) -> String {
    let left_out = directory.relays().filter(|id| !voters.present.contains(id));
    let left_out: Vec<_> = left_out.map(|id| directory.relay_name(id)).collect();
    let replaces = replaces.map(|it| format!("{REPLACES}{}\n", it.in_full()));
    let non_voters = (!left_out.is_empty()).then(|| format!("{NON_VOTERS}{}\n", left_out.join(" ")));
    let former = voters.former.iter().map(|set| {
        let relays: Vec<_> =
            (set ^ &voters.present).iter().map(|id| format!("{}/{}", id.site.0, id.index)).collect();
        format!("{FORMER_VOTERS}{}\n", relays.join(" "))
    });
    let issuers: Vec<_> = former_issuers.iter().copied().map(String::from).collect();
    let issuers = (!issuers.is_empty()).then(|| format!("{FORMER_ISSUERS}{}\n", issuers.join(" ")));
    let body = Head::split(file).1.split_inclusive('\n').skip_while(|line| is_ours(line)).collect();
    replaces.into_iter().chain(non_voters).chain(former).chain(issuers).chain([body]).collect()
}
