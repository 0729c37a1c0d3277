//! The comments that `publish` puts at the start of a directory's text. They are signed with it.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::digest::{SHA256, digest};
use directory::{Head, MOST_VOTERS, Signed, Version, Voters};
use wire::{CellId, Directory, PublicKey, RelayId, SiteId};

const REPLACES: &str = "# replaces ";
const NON_VOTERS: &str = "# non-voters ";

/// Each such line gives the relays in which a former set of voters differs from the present one. They are named by number,
/// since they may no longer be listed.
const FORMER_VOTERS: &str = "# former-voters-differ-in ";

const FORMER_ISSUERS: &str = "# former-issuers ";

/// Each such line is a key and a value in TOML, which only the commands read. They come after the lines that relays read.
const RECORD: &str = "# fleet.";

/// What those keys begin with. Any other such line is an operator's comment, as on the file `fleet.key`.
const RECORD_TABLES: [&str; 7] =
    ["cell", "former_publisher", "options", "removed", "secret", "voters", WITNESSED];

/// The table with an epoch that each cell has had. It sorts last, since for `6a4c57e6` the preamble ends at its first line.
const WITNESSED: &str = "witnessed_epoch";

/// What the keys for the fleet's [secrets](super::rotation) begin with.
pub const SECRET: &str = "secret.";

/// The record's keys for two facts that always hold: every voter keeps a lease, and no relay is older than 0.2.0. The
/// commands and relays of that release look for them.
const HAVE_LEASES: &str = "voters.have_leases";
const UPGRADED: &str = "voters.are_upgraded";

/// The record's key for the voters that were overruled, and have not answered since. They may have a quorum by an older
/// directory of their own.
const OVERRULED: &str = "voters.overruled";

/// The record's key for the relays that were lately removed, and may still run. Earlier commands carry its table over.
pub const DEPARTED: &str = "voters.departed";

/// Only the operator's file has such lines. Each names a directory that has an amendment which was also made in the file.
const UNCONFIRMED: &str = "# unconfirmed ";

/// Whether `line` is one of them.
fn is_ours(line: &str) -> bool {
    line.strip_prefix(REPLACES).is_some_and(|it| it.starts_with("serial="))
        || line.starts_with(NON_VOTERS)
        || line.starts_with(FORMER_VOTERS)
        || line.starts_with(FORMER_ISSUERS)
        || line.strip_prefix(UNCONFIRMED).is_some_and(|it| it.starts_with("serial="))
        || entry(line).is_some()
}

fn entry(line: &str) -> Option<(&str, &str)> {
    let (key, value) = line.strip_prefix(RECORD)?.trim_end().split_once(" = ")?;
    RECORD_TABLES.contains(&key.split('.').next()?).then_some((key, value))
}

/// The head and the preamble of `file`, and the rest.
pub fn split(file: &str) -> (&str, &str) {
    let text = Head::split(file).1;
    let preamble: usize = text.split_inclusive('\n').take_while(|line| is_ours(line)).map(str::len).sum();
    file.split_at(file.len() - text.len() + preamble)
}

/// The head and the preamble of a `signed` directory, which take no pass over the rest.
pub fn of(signed: &Signed) -> String {
    let mut len = 4 << 10;
    loop {
        let start = signed.start_of_file(len.min(signed.text_len()));
        let (preamble, rest) = split(&start);
        if rest.contains('\n') || len >= signed.text_len() {
            return preamble.into();
        }
        len *= 4;
    }
}

/// The lines of `text` that are not the record's.
fn without_record(text: &str) -> String {
    text.split_inclusive('\n').filter(|line| entry(line).is_none()).collect()
}

/// The record in `file`, as values by their keys.
pub fn record(file: &str) -> BTreeMap<String, String> {
    file.lines().filter_map(entry).map(|(key, value)| (key.into(), value.into())).collect()
}

/// The `file` with these `entries` in its record, in place of any with their keys.
pub fn with_record(file: &str, entries: impl IntoIterator<Item = (String, String)>) -> String {
    let (old, (start, body)) = (record(file), split(file));
    let new: BTreeMap<_, _> = old.clone().into_iter().chain(entries).collect();
    if new == old {
        return file.into();
    }
    let lines: String = new.iter().map(|(key, value)| format!("{RECORD}{key} = {value}\n")).collect();
    without_record(start) + &lines + &without_record(body)
}

/// The record's entries for the relays of `old` whose name or key `new` lacks.
pub fn removals(old: &Directory, new: &Directory) -> Vec<(String, String)> {
    let entry = |directory: &Directory, id| {
        let (name, key) = (directory.relay_name(id), directory.member(id)?.exchange_key);
        Some((
            format!("removed.{}.{}", serde_json::Value::String(name), fingerprint(key)),
            id.site.0.to_string(),
        ))
    };
    old.relays().filter_map(|id| entry(old, id).filter(|it| entry(new, id).as_ref() != Some(it))).collect()
}

/// Those entries in the record of `file`.
pub fn recorded_removals(file: &str) -> impl Iterator<Item = (String, String)> {
    record(file).into_iter().filter(|(key, _)| key.starts_with("removed."))
}

/// The epochs of [`WITNESSED`] in `file`.
pub fn witnessed_epochs(file: &str) -> BTreeMap<CellId, u64> {
    let parse = |(key, value): (&str, &str)| {
        let cell = key.strip_prefix(WITNESSED)?.strip_prefix('.')?.parse().ok()?;
        Some((CellId(cell), u64::from_str_radix(value.trim_matches('"'), 16).ok()?))
    };
    file.lines().filter_map(entry).filter_map(parse).collect()
}

/// The record's entry for one of them.
pub fn witnessed_epoch((cell, epoch): (CellId, u64)) -> (String, String) {
    (format!("{WITNESSED}.{}", cell.0), format!("\"{epoch:016x}\""))
}

/// The `file`, with [`HAVE_LEASES`] and [`UPGRADED`] in its record.
pub fn with_leases(file: &str) -> String {
    with_record(file, [HAVE_LEASES, UPGRADED].map(|key| (key.into(), "true".into())))
}

/// The record's key for a publisher's `key` that has been replaced.
pub fn former_publisher(key: PublicKey) -> String {
    format!("former_publisher.{}", fingerprint(key))
}

/// How the record names a key: by 64 bits of the SHA-256 of its text. A search for a removed key then finds nothing.
pub fn fingerprint(key: PublicKey) -> String {
    short_hash(&String::from(key))
}

/// The first 64 bits of the SHA-256 of `text`, in hexadecimal.
pub fn short_hash(text: &str) -> String {
    let hash = digest(&SHA256, text.as_bytes());
    format!("{:016x}", u64::from_be_bytes(*hash.as_ref().first_chunk().expect("32 bytes")))
}

/// The directories that have an amendment which was also made in `file`, and are not known to be confirmed.
pub fn unconfirmed(file: &str) -> Vec<Version> {
    fields(file, UNCONFIRMED).filter_map(Version::parse).collect()
}

/// The `file` with one more of those.
pub fn with_unconfirmed(file: &str, version: Version) -> String {
    let (start, body) = split(file);
    format!("{start}{UNCONFIRMED}{}\n{body}", version.in_full())
}

/// The operator's `file`, under the head and the preamble of one that was `published`, which knows the fleet better.
pub fn rebase(file: &str, published: &str) -> String {
    let own = record(file).into_iter().filter(|(key, _)| {
        !key.starts_with(SECRET) && ![OVERRULED, UPGRADED, DEPARTED].contains(&key.as_str())
    });
    with_record(&(split(published).0.to_owned() + &without_record(split(file).1)), own)
}

fn fields<'a>(file: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    Head::split(file)
        .1
        .lines()
        .take_while(|line| is_ours(line))
        .filter_map(move |line| line.strip_prefix(name))
}

/// The directory that `file` was made to replace. A fleet's first has none, and nor has one that overrules.
pub fn replaces(file: &str) -> Option<Version> {
    fields(file, REPLACES).find_map(Version::parse)
}

/// The issuers that earlier directories listed, and `file` does not.
pub fn former_issuers(file: &str) -> Vec<PublicKey> {
    let words = fields(file, FORMER_ISSUERS).flat_map(|it| it.split(' '));
    words.filter_map(|word| PublicKey::try_from(word.to_owned()).ok()).collect()
}

/// A relay's name as one word. Spaces part the names in a line, so they are percent-encoded (RFC 3986).
fn word(directory: &Directory, id: RelayId) -> String {
    directory.relay_name(id).replace(' ', "%20").replace('\n', "%0A")
}

/// The relays of [`OVERRULED`]. The commands of `61ee3f41` kept no such record, so there any follower may be one.
pub fn overruled(file: &str, directory: &Directory) -> BTreeSet<RelayId> {
    let Some(numbers) = record(split(file).0).remove(OVERRULED) else {
        return &directory.relays().collect() - &voters(file, directory).all();
    };
    numbers
        .trim_matches('"')
        .split(' ')
        .filter_map(numbered)
        .filter(|&id| directory.member(id).is_some())
        .collect()
}

/// The `file` with these as those.
pub fn with_overruled(file: &str, relays: &BTreeSet<RelayId>) -> String {
    with_record(file, [(OVERRULED.into(), format!("\"{}\"", numbers(relays)))])
}

fn numbers(relays: &BTreeSet<RelayId>) -> String {
    Vec::from_iter(relays.iter().map(|id| format!("{}/{}", id.site.0, id.index))).join(" ")
}

fn numbered(word: &str) -> Option<RelayId> {
    let (site, index) = word.split_once('/')?;
    Some(RelayId { site: SiteId(site.parse().ok()?), index: index.parse().ok()? })
}

/// Whether two files that list the same relays say the same of who votes.
pub fn name_the_same_voters(a: &str, b: &str) -> bool {
    [NON_VOTERS, FORMER_VOTERS].into_iter().all(|name| fields(a, name).eq(fields(b, name)))
}

/// The `file` of a `directory` that no relay has confirmed, with few voters if it names many. They are the `earlier` ones
/// that it still lists, if there are any, so that new relays which start with it make no quorum among themselves.
pub fn with_few_voters(file: &str, directory: &Directory, mut earlier: Voters) -> String {
    if voters(file, directory).present.len() <= MOST_VOTERS {
        return file.into();
    }
    let head = &file[..file.len() - Head::split(file).1.len()];
    earlier.present.retain(|&id| directory.member(id).is_some());
    let (file, voters) = match earlier.present.is_empty() {
        true => (with_overruled(file, &BTreeSet::new()), Voters::first(directory.relays())),
        false => (file.into(), earlier),
    };
    let text = rewrite(&file, replaces(&file), directory, &voters, &former_issuers(&file));
    unconfirmed(&file).into_iter().fold(head.to_owned() + &text, |file, it| with_unconfirmed(&file, it))
}

/// The relays whose disks count. The file names the others.
pub fn voters(file: &str, directory: &Directory) -> Voters {
    let left_out: BTreeSet<_> = fields(file, NON_VOTERS).flat_map(|it| it.split(' ')).collect();
    let present: BTreeSet<_> =
        directory.relays().filter(|&id| !left_out.contains(&*word(directory, id))).collect();
    let former =
        fields(file, FORMER_VOTERS).map(|line| &present ^ &line.split(' ').filter_map(numbered).collect());
    Voters { former: former.collect(), present }
}

/// The text of `file` under a new preamble.
pub fn rewrite(
    file: &str,
    replaces: Option<Version>,
    directory: &Directory,
    voters: &Voters,
    former_issuers: &[PublicKey],
) -> String {
    let left_out = directory.relays().filter(|id| !voters.present.contains(id));
    let left_out: Vec<_> = left_out.map(|id| word(directory, id)).collect();
    let replaces = replaces.map(|it| format!("{REPLACES}{}\n", it.in_full()));
    let non_voters = (!left_out.is_empty()).then(|| format!("{NON_VOTERS}{}\n", left_out.join(" ")));
    let former =
        voters.former.iter().map(|set| format!("{FORMER_VOTERS}{}\n", numbers(&(set ^ &voters.present))));
    let issuers: Vec<_> = former_issuers.iter().copied().map(String::from).collect();
    let issuers = (!issuers.is_empty()).then(|| format!("{FORMER_ISSUERS}{}\n", issuers.join(" ")));
    let lines: String = replaces.into_iter().chain(non_voters).chain(former).chain(issuers).collect();
    with_record(&(lines + &without_record(split(file).1)), record(file))
}

/// Under this name a vote has the keys that the relay believes. They are public, so they are given whole.
pub const PUBLISHERS: &str = "publishers";
