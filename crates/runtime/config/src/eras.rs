//! Eras. Each overruling begins one, since the relays that it did not hear may have directories that it was not made from.
//!
//! An era is named by its first serial, and a fleet begins in era 0. The record lists the eras, and the directories of other
//! eras whose denials and removals have been merged. Its entries are only
//! ever added, so two records can be joined in any order.

use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};

use directory::{LEAP, Version};

use crate::edition::version_of;
use crate::preamble;

/// What the record's keys begin with. They are in a table that earlier commands carry over.
const ERA: &str = "voters.era.";
const MERGED: &str = "voters.merged.";
const THEFT: &str = "voters.theft.";

/// The first serial of a new era, which must outrank all that silent relays hold. It is the time in microseconds, so that it
/// also outranks an earlier overruling that is not known here. A clock that is behind still leaps over the `known` serial.
pub fn first_serial(least: u64, known: u64) -> u64 {
    least.max(known.saturating_add(LEAP)).max(unix_micros())
}

/// The [highest serial](directory::highest_serial) that is taken now.
pub fn highest_serial() -> u64 {
    directory::highest_serial(unix_micros())
}

/// Whether the `stored` serial of a promise or a patch is above the ceiling, and the directory `beside` it has been brought
/// back under that. Beside one that is itself above, they hold its confirmed changes, and the clock may be what is wrong.
pub fn is_left_above_ceiling(stored: u64, beside: u64) -> bool {
    (beside..stored).contains(&highest_serial())
}

fn unix_micros() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// The record's entries for an era that begins with this `serial`. After a theft, no earlier directory is ever merged.
pub fn begun(serial: u64, is_after_theft: bool) -> impl Iterator<Item = (String, String)> {
    let kinds = [ERA].into_iter().chain(is_after_theft.then_some(THEFT));
    kinds.map(move |kind| (format!("{kind}{serial}"), "true".into()))
}

/// The record's entry for having merged this `file`.
pub fn merged(file: &str) -> (String, String) {
    let version = version_of(file);
    let digest = preamble::short_hash(&version.in_full());
    (format!("{MERGED}{}.{}.{digest}", of(file), version.serial), "true".into())
}

/// The era of `file`.
pub fn of(file: &str) -> u64 {
    latest(ERA, file)
}

/// The least serial that `file` may merge. One before a theft may be the thief's, and a draft has none.
fn first_to_merge(file: &str) -> u64 {
    latest(THEFT, file).max(1)
}

/// The highest serial of this `kind` in the record of `file`, or 0.
fn latest(kind: &str, file: &str) -> u64 {
    let (keys, serial) = (preamble::record(preamble::split(file).0).into_keys(), version_of(file).serial);
    keys.filter_map(|key| key.strip_prefix(kind)?.parse().ok()).filter(|&it| it <= serial).max().unwrap_or(0)
}

/// Whether `file` has overruled the `other`, and has yet to merge it. To have merged a later serial is not enough, since disks
/// that go back use serials again.
pub fn lacks(file: &str, other: &str) -> bool {
    of(other) < of(file)
        && version_of(other).serial >= first_to_merge(file)
        && !preamble::record(preamble::split(file).0).contains_key(&merged(other).0)
}

/// The same for any version, if `file` has overruled anything.
pub fn lacked_versions(file: &str) -> Option<impl Fn(Version) -> bool + use<>> {
    let (era, keys) = (of(file), preamble::record(preamble::split(file).0).into_keys());
    let digest = |key: String| Some(key.strip_prefix(MERGED)?.rsplit_once('.')?.1.to_owned());
    let merged = BTreeSet::from_iter(keys.filter_map(digest));
    let first = first_to_merge(file);
    (era > 0).then_some(move |it: Version| {
        (first..era).contains(&it.serial) && !merged.contains(&preamble::short_hash(&it.in_full()))
    })
}

/// Whether `file` has merged a later serial of the `other`'s era.
pub fn has_merged_beyond(file: &str, other: &str) -> bool {
    let (record, prefix) = (preamble::record(preamble::split(file).0), format!("{MERGED}{}.", of(other)));
    let serial = |key: &String| key.strip_prefix(&prefix)?.split('.').next()?.parse::<u64>().ok();
    record.keys().filter_map(serial).any(|it| it > version_of(other).serial)
}
