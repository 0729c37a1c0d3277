//! The directory's record of the secrets that the fleet has, by which an old folder is kept from handing out former ones.
//!
//! Secrets are rotated on the relays, and no command takes part. So each vote has their fingerprints, and each directory
//! that is published lists those that the voters have.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use directory::{Vote, Votes};
use wire::PublicKey;

use super::Edition;
use super::preamble::{self, SECRET};
use crate::admin::fingerprint;
use crate::admin::token_of;
use crate::{Problem, document, secrets};
use config::preamble::PUBLISHERS;

/// The files of which every relay has a copy, and the one from which each relay's own token is derived.
const COPIED: [&str; 3] = ["fleet.key", "metrics.key", "turn.secret"];
const ADMIN: &str = "admin.key";

/// The most secrets of one kind that a vote is believed to have. There are two during a rotation.
const MOST_OF_A_KIND: usize = 8;

/// The record's entries for the directory after the `fleet`'s. A secret is listed if half of the voters with any of its kind
/// have it. The entries stay as they are unless most voters have said what they have.
pub(super) fn entries(fleet: &Edition, votes: &Votes, out: &Path) -> BTreeMap<String, String> {
    let (voters, mut record) = (fleet.voters().present, preamble::record(&fleet.file));
    record.retain(|key, _| key.starts_with(SECRET));
    let said = Vec::from_iter(votes.iter().filter(|it| voters.contains(&it.relay) && !it.secrets.is_empty()));
    if said.len() * 2 <= voters.len() {
        return record;
    }
    let holders =
        |file: &str| Vec::from_iter(said.iter().copied().filter(|it| it.secrets.contains_key(file)));
    for (file, holders) in COPIED.map(|file| (file, holders(file))).iter().filter(|it| !it.1.is_empty()) {
        let mut counts = BTreeMap::<&str, usize>::new();
        holders.iter().flat_map(|vote| held(vote, file)).for_each(|it| *counts.entry(it).or_default() += 1);
        counts.retain(|_, count| *count * 2 >= holders.len());
        record.insert(key(file), value(counts.into_keys()));
    }
    // A stolen voter may name a key of its own, so this takes most of all the voters.
    let lists = Vec::from_iter(said.iter().filter_map(|vote| vote.secrets.get(PUBLISHERS)));
    let is_agreed = |key: &&String| lists.iter().filter(|it| it.contains(key)).count() * 2 > voters.len();
    let agreed = lists.iter().flat_map(|it| it.iter().take(MOST_OF_A_KIND)).filter(is_agreed);
    let agreed = BTreeSet::from_iter(agreed.map(String::as_str).filter(|it| it.parse::<PublicKey>().is_ok()));
    record.insert(key(PUBLISHERS), value(agreed));
    // No relay has the admin secret, so only the one in this folder can be tried.
    let holders = holders(ADMIN);
    if let Some(secret) = secrets::read(&out.join(ADMIN)).ok().filter(|_| !holders.is_empty()) {
        let opens = |vote: &&&Vote| {
            let token = token_of(&secret, &fleet.listing.directory.unique_name(vote.relay));
            held(vote, ADMIN).contains(&*fingerprint(&String::from(token)))
        };
        let own = value([&*fingerprint(&String::from(secret))]);
        if holders.iter().filter(opens).count() * 2 >= holders.len() {
            record.insert(key(ADMIN), own);
        } else if record.get(&key(ADMIN)).is_none_or(|it| *it == own) {
            record.insert(key(ADMIN), value([]));
        }
    }
    record
}

/// The keys that a new relay must believe: the operator's `own`, and any other that the voters of this `file` have been given,
/// unless it has been replaced.
pub(crate) fn publishers(file: &str, own: PublicKey) -> Vec<PublicKey> {
    let record = preamble::record(preamble::split(file).0);
    let listed = record.get(&key(PUBLISHERS)).into_iter().flat_map(|it| it.trim_matches('"').split(' '));
    let is_next = |&key: &PublicKey| key != own && !record.contains_key(&preamble::former_publisher(key));
    [own].into_iter().chain(listed.filter_map(|it| it.parse().ok()).filter(is_next)).collect()
}

/// Whether the directory in `file` records that the voters have this `secret` of a `kind`.
pub(crate) fn is_listed(file: &str, kind: &str, secret: &str) -> bool {
    preamble::record(preamble::split(file).0)
        .get(&key(kind))
        .is_some_and(|it| it.contains(&fingerprint(secret)))
}

/// Refuses any of the `files` in `folder` whose secret the `fleet`'s directory does not list, if it lists any of that kind.
pub(crate) fn check<'a>(
    fleet: &Edition,
    folder: &Path,
    files: impl IntoIterator<Item = &'a str>,
) -> Result<(), Problem> {
    check_by(&preamble::record(&fleet.file), folder, files)
}

fn check_by<'a>(
    record: &BTreeMap<String, String>,
    folder: &Path,
    files: impl IntoIterator<Item = &'a str>,
) -> Result<(), Problem> {
    let is_unlisted = |file: &&str| {
        let own = document::read_text(&folder.join(file)).ok();
        own.zip(record.get(&key(file)))
            .is_some_and(|(own, listed)| !listed.contains(&fingerprint(own.trim())))
    };
    files.into_iter().find(is_unlisted).map_or(Ok(()), |file| Err(outdated(&folder.join(file))))
}

/// Refuses a `next` directory that adds to the `old` one a relay whose folder in `out` has a former secret.
pub(super) fn check_new_relays(old: &Edition, next: &Edition, out: &Path) -> Result<(), Problem> {
    let (directory, record) = (&next.listing.directory, &preamble::record(&next.file));
    for id in directory.relays().filter(|&id| old.listing.directory.member(id).is_none()) {
        let folder = crate::fleet::folder(out, directory, id);
        // A folder that has been moved to its host was made from the secrets here.
        check_by(record, if folder.exists() { &folder } else { out }, COPIED)?;
        if let [Ok(secret), Ok(token)] = [out, &folder].map(|it| secrets::read(&it.join(ADMIN))) {
            check_by(record, out, [ADMIN])?;
            if token != token_of(&secret, &directory.unique_name(id)) {
                return Err(outdated(&folder.join(ADMIN)));
            }
        }
    }
    Ok(())
}

fn outdated(path: &Path) -> Problem {
    Problem::new(
        format!("{} is not the secret that the fleet has", path.display()),
        "get the present one from whoever rotated it, also for any host that has this one; if this is the new one, give it \
         to the relays and run `meshline publish`",
    )
}

/// The fingerprints of that `file` in a vote. A stolen relay may send any text.
fn held<'v>(vote: &'v Vote, file: &str) -> BTreeSet<&'v str> {
    let all = vote.secrets.get(file).into_iter().flatten().take(MOST_OF_A_KIND).map(String::as_str);
    all.filter(|it| it.len() == 16 && it.bytes().all(|byte| byte.is_ascii_hexdigit())).collect()
}

fn key(file: &str) -> String {
    format!("{SECRET}\"{file}\"")
}

fn value<'a>(fingerprints: impl IntoIterator<Item = &'a str>) -> String {
    format!("\"{}\"", Vec::from_iter(fingerprints).join(" "))
}
