//! A stopped etcd's database: how much of the log it has applied, and whether it was torn as it was copied.
//!
//! The file is a B+tree in the format of bbolt. Its root lists *buckets*, each of which is a tree of its own.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use prost::Message;

use crate::etcd::proto::{KeyValue, Put};
use crate::keys;

const PAGE_HEADER: usize = 16;
/// Where that has the page's kind, and its number of keys.
const KIND: usize = 8;
const COUNT: usize = 10;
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
/// Within how many revisions of the end the last ledger is looked for, in turn.
const TAILS: [u64; 3] = [8, 512, 32_768];
const INDEX: &[u8] = b"consistent_index";

/// etcd's `consistent_index`: it skips every entry up to there. There is none if the file is missing or damaged.
pub fn applied_index(member_dir: &Path) -> Option<u64> {
    let (database, mut applied) = (Database::open(member_dir)?, None);
    database.walk_bucket(b"meta", &mut |key, value| {
        if key == INDEX {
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

/// Overwrites the index, if the database has one.
pub fn set_applied_index(member_dir: &Path, index: u64) -> io::Result<()> {
    let find = || {
        let (database, old) = (Database::open(member_dir)?, applied_index(member_dir)?);
        // The bucket has a few keys, and so one page, or a part of the root's.
        let own_page = u64::from_ne_bytes(bytes_at(&database.bucket(b"meta")??, 0)?);
        let number = if own_page == 0 { database.root } else { own_page };
        let entry = [INDEX, &old.to_be_bytes()].concat();
        let at = database.page(number)?.windows(entry.len()).position(|it| it == entry)?;
        Some(number * database.page_size + (at + INDEX.len()) as u64)
    };
    find().map_or(Ok(()), |offset| overwrite(member_dir, offset, &index.to_be_bytes()))
}

/// Drops this last `revision`, if all of it is in the last leaf and that has an earlier one too.
pub fn drop_revision(member_dir: &Path, revision: u64) -> io::Result<()> {
    let find = || {
        let database = Database::open(member_dir)?;
        let mut number = u64::from_ne_bytes(bytes_at(&database.bucket(b"key")??, 0)?);
        for _ in 0..DEEPEST {
            let page = database.page(number)?;
            let (kind, count) = kind_and_count(&page)?;
            if kind == LEAF {
                let is_earlier =
                    |&at: &u16| element(&page, at).is_some_and(|it| revision_in(it.0) < revision);
                return Some((number * database.page_size, (0..count).rfind(is_earlier)? + 1));
            }
            number = u64::from_ne_bytes(bytes_at(element(&page, count.checked_sub(1)?)?.1, 0)?);
        }
        None
    };
    find().map_or(Ok(()), |(leaf, count)| overwrite(member_dir, leaf + COUNT as u64, &count.to_ne_bytes()))
}

fn overwrite(member_dir: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(member_dir.join("snap/db"))?;
    file.write_all_at(bytes, offset).and_then(|()| file.sync_all())
}

/// A database's revisions, from that of its last ledger on.
pub struct Tail {
    pub last_ledger: u64,
    /// The last one.
    pub revision: u64,
    /// The revision and the [`digest`] of each put that compactions have left.
    puts: BTreeSet<(u64, u32)>,
}

impl Tail {
    /// There is none if the database has no recent ledger, or has an alarm, under which etcd refuses writes.
    pub fn read(member_dir: &Path) -> Option<Self> {
        let (database, mut revision, mut has_alarm) = (Database::open(member_dir)?, 0, false);
        database.walk_bucket(b"alarm", &mut |_, _| has_alarm = true)?;
        database.walk_bucket_from(b"key", &[u8::MAX], &mut |key, _| revision = revision_in(key))?;
        // A compaction may have left nothing of the last revisions.
        database.walk_bucket(b"meta", &mut |key, value| {
            if key == b"scheduledCompactRev" {
                revision = revision.max(revision_in(value));
            }
        })?;
        TAILS.into_iter().filter(|_| !has_alarm).find_map(|length| {
            let (mut last_ledger, mut puts) = (None, BTreeSet::new());
            let from = revision.saturating_sub(length).to_be_bytes();
            database.walk_bucket_from(b"key", &from, &mut |key, value| {
                // A deletion has only its key.
                if let Some(put) = KeyValue::decode(value).ok().filter(|it| it.mod_revision != 0) {
                    puts.insert((revision_in(key), digest(&put.key, &put.value)));
                    last_ledger = keys::sender_of(&put.key).map(|_| revision_in(key)).or(last_ledger);
                }
            })?;
            Some(Self { last_ledger: last_ledger?, revision, puts })
        })
    }

    pub fn puts_of(&self, revision: u64) -> impl Iterator<Item = u32> {
        self.puts.range((revision, 0)..=(revision, u32::MAX)).map(|&(_, put)| put)
    }
}

/// Tells one put from another.
pub fn digest(key: &[u8], value: &[u8]) -> u32 {
    // Not a CRC, which is the same for all values of one length that end in their own.
    checksum(&[key, value].concat()) as u32
}

/// The revision that a key of the bucket `key` begins with.
fn revision_in(key: &[u8]) -> u64 {
    bytes_at(key, 0).map_or(0, u64::from_be_bytes)
}

/// Whether its pages are shown to be of different times. A running etcd soon reuses those that a slow copy has yet to
/// read, and may start from the result without a sign. It reads all of the file.
pub fn is_torn(member_dir: &Path, has_history: bool) -> bool {
    let Some(database) = Database::open(member_dir) else { return false };
    // Each value is a message whose first field is the key, under its revision.
    let history = [&[0x0a, keys::DATE.len() as u8], keys::DATE].concat();
    let (mut revision, mut lacks_history) = (0, has_history);
    let mail = database.walk_bucket(b"key", &mut |key, value| {
        revision = revision_in(key);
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
        Some(Self { file, root, page_size })
    }

    /// The header of the bucket `name`, which a new database may lack. Returns `None` if the root is no sound tree.
    fn bucket(&self, name: &[u8]) -> Option<Option<Vec<u8>>> {
        let (mut bucket, mut are_names) = (None, true);
        self.walk(&self.page(self.root)?, 0, &[], &mut Vec::new(), &mut |key, value| {
            are_names &= key.iter().all(u8::is_ascii_graphic);
            if key == name {
                bucket = Some(value.to_vec());
            }
        })?;
        (are_names || bucket.is_some()).then_some(bucket)
    }

    /// Visits the bucket `name`, if it is there. Returns `None` if it is no sound tree.
    fn walk_bucket(&self, name: &[u8], visit: &mut Visit) -> Option<()> {
        self.walk_bucket_from(name, &[], visit)
    }

    /// The same, from the leaf on in which the key `from` belongs.
    fn walk_bucket_from(&self, name: &[u8], from: &[u8], visit: &mut Visit) -> Option<()> {
        let Some(bucket) = self.bucket(name)? else { return Some(()) };
        match u64::from_ne_bytes(bytes_at(&bucket, 0)?) {
            // A small bucket has its page after its header.
            0 => self.walk(bucket.get(ELEMENT..)?, 0, from, &mut Vec::new(), visit),
            number => self.walk(&self.page(number)?, 0, from, &mut Vec::new(), visit),
        }
    }

    /// Visits what is below `page`. Each key must follow the `last`, and a branch must name the first key of each child.
    fn walk(
        &self,
        page: &[u8],
        depth: u32,
        from: &[u8],
        last: &mut Vec<u8>,
        visit: &mut Visit,
    ) -> Option<()> {
        let (kind, count) = kind_and_count(page).filter(|_| depth < DEEPEST)?;
        let is_before = |&number: &u16| kind == BRANCH && element(page, number).is_some_and(|it| it.0 < from);
        for number in (0..count).rfind(is_before).unwrap_or(0)..count {
            let (key, rest) = element(page, number)?;
            if kind == BRANCH {
                let child = self.page(u64::from_ne_bytes(bytes_at(rest, 0)?))?;
                element(&child, 0).filter(|&(first, _)| first == key)?;
                self.walk(&child, depth + 1, from, last, visit)?;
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

fn kind_and_count(page: &[u8]) -> Option<(u16, u16)> {
    let [kind, count] = [KIND, COUNT].map(|at| bytes_at(page, at).map(u16::from_ne_bytes));
    kind.filter(|kind| [BRANCH, LEAF].contains(kind)).zip(count)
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
