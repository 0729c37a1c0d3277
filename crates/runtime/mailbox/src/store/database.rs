//! Reads a stopped etcd's database: how much of the log it has applied, and whether it was torn as it was copied.
//!
//! The file is a B+tree in the format of bbolt. Its root lists *buckets*, each of which is a tree of its own.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use prost::Message;

use crate::etcd::proto::{KeyValue, Put};
use crate::keys;

const PAGE_HEADER: usize = 16;
/// The size of an entry in a page's table, and of the header of a bucket.
const ELEMENT: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;
const MAGIC: u32 = 0xed0c_daed;
/// The page sizes of the machines that etcd runs on.
const PAGE_SIZES: [u64; 3] = [4 << 10, 16 << 10, 64 << 10];
/// No tree of the largest quota is half as deep.
const DEEPEST: u32 = 32;
/// No page is longer, since one that has overflowed holds only a few values.
const LONGEST_PAGE: u64 = 64 << 20;
/// A cell that dates its history has put that key long before this revision.
const FOUNDED_BY: u64 = 100;

/// etcd's `consistent_index`: it skips every entry up to there. There is none if the file is missing or damaged.
pub fn applied_index(member_dir: &Path) -> Option<u64> {
    let (database, mut applied) = (Database::open(member_dir)?, None);
    database.walk_bucket(b"meta", &mut |key, value| {
        if key == b"consistent_index" {
            applied = bytes_at(value, 0).map(u64::from_be_bytes);
        }
    })?;
    applied
}

/// The keys and values in its list of members, unless that can't be read.
pub fn members(member_dir: &Path) -> Option<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut members = Vec::new();
    Database::open(member_dir)?
        .walk_bucket(b"members", &mut |key, value| members.push((key.into(), value.into())))?;
    Some(members)
}

/// Its last `count` puts of ledgers and fragments, each as a request has it. It reads all of the file.
pub fn last_mail(member_dir: &Path, count: usize) -> Option<Vec<Vec<u8>>> {
    let mut puts = VecDeque::new();
    Database::open(member_dir)?.walk_bucket(b"key", &mut |_, value| {
        // A deletion has no value.
        let is_mail = |it: &KeyValue| it.key.first() == Some(&keys::MAIL) && !it.value.is_empty();
        if let Some(KeyValue { key, value, .. }) = KeyValue::decode(value).ok().filter(is_mail) {
            puts.push_back(Put { key, value });
            puts.drain(..puts.len().saturating_sub(count));
        }
    })?;
    Some(puts.iter().map(Put::encode_to_vec).collect())
}

/// The last put of a ledger in its last leaf.
pub fn last_ledger(member_dir: &Path) -> Option<KeyValue> {
    let (database, mut last) = (Database { skips_to_last_leaf: true, ..Database::open(member_dir)? }, None);
    database.walk_bucket(b"key", &mut |_, value| {
        let is_ledger = |it: &KeyValue| keys::sender_of(&it.key).is_some() && !it.value.is_empty();
        last = KeyValue::decode(value).ok().filter(is_ledger).or(last.take());
    })?;
    last
}

/// Whether its pages are shown to be of different times. A running etcd soon reuses those that a slow copy has yet to
/// read, and may start from the result without a sign. It reads all of the file.
pub fn is_torn(member_dir: &Path, has_history: bool) -> bool {
    let Some(database) = Database::open(member_dir) else { return false };
    // Each value is a message whose first field is the key, under its revision.
    let history = [&[0x0a, keys::DATE.len() as u8], keys::DATE].concat();
    let (mut revision, mut lacks_history) = (0, has_history);
    let mail = database.walk_bucket(b"key", &mut |key, value| {
        revision = bytes_at(key, 0).map_or(0, u64::from_be_bytes);
        lacks_history &= !value.starts_with(&history);
    });
    // Nothing vouches for the root of a bucket, so any part of the tree could pass for the whole.
    mail.and(database.walk_bucket(b"meta", &mut |_, _| {})).is_none()
        || lacks_history && revision > FOUNDED_BY
}

struct Database {
    file: File,
    root: u64,
    page_size: u64,
    skips_to_last_leaf: bool,
}

/// Is given each key and its value, in order.
type Visit<'a> = dyn FnMut(&[u8], &[u8]) + 'a;

impl Database {
    fn open(member_dir: &Path) -> Option<Self> {
        let file = File::open(member_dir.join("snap/db")).ok()?;
        // The first two pages each name a root, and the one of the later transaction counts.
        // The pages after them hold what users wrote, so the second is searched for only if the first is damaged.
        let first = root_at(&file, 0);
        let second_at = |offset| root_at(&file, offset).filter(|&(_, _, page_size)| page_size == offset);
        let second = match first {
            Some((_, _, page_size)) => second_at(page_size),
            None => PAGE_SIZES.into_iter().find_map(second_at),
        };
        let (_, root, page_size) = first.max(second)?;
        Some(Self { file, root, page_size, skips_to_last_leaf: false })
    }

    /// Visits the bucket `name`, which a new database may lack. Returns `None` if it is no sound tree.
    fn walk_bucket(&self, name: &[u8], visit: &mut Visit) -> Option<()> {
        let (mut bucket, mut are_names) = (None, true);
        self.walk(&self.page(self.root)?, 0, &mut Vec::new(), &mut |key, value| {
            are_names &= key.iter().all(u8::is_ascii_graphic);
            if key == name {
                bucket = Some(value.to_vec());
            }
        })?;
        let Some(bucket) = bucket else { return are_names.then_some(()) };
        match u64::from_ne_bytes(bytes_at(&bucket, 0)?) {
            // A small bucket has its page after its header.
            0 => self.walk(bucket.get(ELEMENT..)?, 0, &mut Vec::new(), visit),
            number => self.walk(&self.page(number)?, 0, &mut Vec::new(), visit),
        }
    }

    /// Visits all below `page`. Each key must follow the `last`, and a branch must name the first key of each child.
    fn walk(&self, page: &[u8], depth: u32, last: &mut Vec<u8>, visit: &mut Visit) -> Option<()> {
        let [kind, count] = [8, 10].map(|at| bytes_at(page, at).map(u16::from_ne_bytes));
        let kind = kind.filter(|kind| [BRANCH, LEAF].contains(kind) && depth < DEEPEST)?;
        let first = if kind == BRANCH && self.skips_to_last_leaf { count?.checked_sub(1)? } else { 0 };
        for number in first..count? {
            let (key, rest) = element(page, number)?;
            if kind == BRANCH {
                let child = self.page(u64::from_ne_bytes(bytes_at(rest, 0)?))?;
                element(&child, 0).filter(|&(first, _)| first == key)?;
                self.walk(&child, depth + 1, last, visit)?;
            } else {
                (key > &last[..]).then(|| key.clone_into(last))?;
                visit(key, rest);
            }
        }
        Some(())
    }

    /// The page of this `number`, with those that it has overflowed into.
    fn page(&self, number: u64) -> Option<Vec<u8>> {
        let (offset, mut header) = (number.checked_mul(self.page_size)?, [0; PAGE_HEADER]);
        self.file.read_exact_at(&mut header, offset).ok()?;
        let length = (u64::from(u32::from_ne_bytes(bytes_at(&header, 12)?)) + 1) * self.page_size;
        let is_sound = header.starts_with(&number.to_ne_bytes()) && length <= LONGEST_PAGE;
        let mut page = is_sound.then(|| vec![0; length as usize])?;
        self.file.read_exact_at(&mut page, offset).ok().map(|()| page)
    }
}

/// The transaction, the root page and the page size in the meta page at `offset`, if its checksum is right.
fn root_at(file: &File, offset: u64) -> Option<(u64, u64, u64)> {
    let mut meta = [0; 64];
    file.read_exact_at(&mut meta, offset + PAGE_HEADER as u64).ok()?;
    let (word, half) =
        (|at| bytes_at(&meta, at).map(u64::from_ne_bytes), |at| bytes_at(&meta, at).map(u32::from_ne_bytes));
    let is_sound = half(0)? == MAGIC && word(56)? == checksum(&meta[..56]);
    is_sound.then_some((word(48)?, word(16)?, half(8)?.into()))
}

/// FNV-1a.
fn checksum(bytes: &[u8]) -> u64 {
    let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, mix)
}

/// A key of a `page`, with its value or, in a branch, the number of its child.
fn element(page: &[u8], number: u16) -> Option<(&[u8], &[u8])> {
    let element = page.get(PAGE_HEADER + usize::from(number) * ELEMENT..)?;
    let field = |at| bytes_at(element, at).map(|bytes| u32::from_ne_bytes(bytes) as usize);
    if bytes_at(page, 8).map(u16::from_ne_bytes)? == BRANCH {
        return Some((element.get(field(0)?..)?.get(..field(4)?)?, element.get(8..ELEMENT)?));
    }
    let (key, rest) = element.get(field(4)?..)?.split_at_checked(field(8)?)?;
    Some((key, rest.get(..field(12)?)?))
}

fn bytes_at<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The root that is read from a file with these meta pages: each an offset, a page size and a transaction, which is
    /// also its root.
    fn root(metas: &[(u64, u32, u64)]) -> Option<u64> {
        Database::open(disk(metas).0.path()).map(|database| database.root)
    }

    fn disk(metas: &[(u64, u32, u64)]) -> (tempfile::TempDir, File) {
        let member_dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(member_dir.path().join("snap")).unwrap();
        let file = File::create(member_dir.path().join("snap/db")).unwrap();
        for &(offset, page_size, transaction) in metas {
            let mut meta = [MAGIC, 2, page_size, 0].map(u32::to_ne_bytes).concat();
            meta.extend([transaction, 0, 0, 0, transaction].map(u64::to_ne_bytes).concat());
            meta.extend(checksum(&meta).to_ne_bytes());
            file.write_all_at(&meta, offset + PAGE_HEADER as u64).unwrap();
        }
        (member_dir, file)
    }

    #[test]
    fn mail_does_not_pass_for_a_meta_page() {
        let (first, second) = ((0, 4096, 8), (4096, 4096, 7));
        for forged in [(65_536, 1, 99), (65_536, 65_536, 99), (16_384, 16_384, 99)] {
            assert_eq!(root(&[first, second, forged]), Some(8));
            assert_eq!(root(&[first, forged]), Some(8));
            assert_eq!(root(&[second, forged]), Some(7));
        }
    }

    #[test]
    fn the_later_meta_page_counts_whatever_the_page_size() {
        for size in PAGE_SIZES {
            assert_eq!(root(&[(0, size as u32, 8), (size, size as u32, 9)]), Some(9));
            assert_eq!(root(&[(size, size as u32, 9)]), Some(9));
        }
    }
}
