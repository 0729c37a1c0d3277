//! A recording: the pages of many party records, end to end, in memory or in a file.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use memmap2::Mmap;
use wire::Party;

pub(super) const RECORDS: &str = "records";
pub(super) const RECORDING: &str = "tape";

/// Begins every recording. The digit is the version of the format.
const MAGIC: &[u8] = b"meshline tape 1\n";

/// Ends every recording, so that one which was cut short at a page's edge is not taken for whole.
const END: &[u8] = b"end\n";

/// Written at once, this takes a load generator's thread well under a millisecond.
const BATCH: usize = 128 << 10;

/// What a page holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Entries,
    Packets,
}

/// Whose page follows. Headings sort in the order in which pages are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Heading {
    pub call: u32,
    pub party: Party,
    pub topic: Topic,
    pub page: u32,
}

/// Collects pages for one thread. The default one keeps them in memory.
#[derive(Debug)]
pub struct Recorder {
    /// Without a file, the batches so far. One buffer would have to be copied as it grew, which stalls the thread.
    kept: Vec<Vec<u8>>,
    bytes: Vec<u8>,
    /// The first failure to write is kept for [`Self::finish`], since the packet path can't deal with it.
    file: Option<io::Result<File>>,
}

impl Default for Recorder {
    fn default() -> Self {
        Self { kept: Vec::new(), bytes: MAGIC.to_vec(), file: None }
    }
}

impl Recorder {
    /// A recorder that writes to a file of its own, by `name`, among the records in `dir`.
    pub fn create(dir: &Path, name: &str) -> io::Result<Self> {
        let path = new_recording(dir, name)?;
        let file = File::options().read(true).write(true).create_new(true).open(path)?;
        Ok(Self { file: Some(Ok(file)), ..Self::default() })
    }

    /// Ends the recording.
    pub fn finish(mut self) -> io::Result<Recording> {
        self.bytes.extend(END);
        let Some(file) = self.file else {
            self.kept.push(self.bytes);
            return Ok(Recording(Medium::Memory(self.kept.concat())));
        };
        let mut file = file?;
        file.write_all(&self.bytes)?;
        Recording::map(&file)
    }

    pub(crate) fn append(&mut self, heading: Heading, page: &[u8]) {
        let Heading { call, party, topic, page: number } = heading;
        let whose = (topic as u8) << 1 | party as u8;
        postcard::to_io(&(call, whose, number, page.len()), &mut self.bytes).expect("numbers are plain data");
        self.bytes.extend_from_slice(page);
        if self.bytes.len() < BATCH {
            return;
        }
        match &mut self.file {
            None => self.kept.push(self.bytes.clone()),
            Some(file) => {
                if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&self.bytes)) {
                    *file = Err(error);
                }
            }
        }
        self.bytes.clear();
    }
}

/// A finished recording.
#[derive(Debug)]
pub struct Recording(Medium);

#[derive(Debug)]
enum Medium {
    Memory(Vec<u8>),
    /// Mapped, so that the kernel and not the checker decides how much of it is in memory.
    File(Mmap),
}

impl Recording {
    pub(crate) fn map(file: &File) -> io::Result<Self> {
        // SAFETY: a recording is written once, before it is mapped. A later run unlinks it and never rewrites it.
        Ok(Self(Medium::File(unsafe { Mmap::map(file) }?)))
    }

    /// Its bytes, if they are in no file yet.
    pub(crate) fn unsaved(&self) -> Option<&[u8]> {
        match &self.0 {
            Medium::Memory(bytes) => Some(bytes),
            Medium::File(_) => None,
        }
    }

    /// Its pages, unless it is damaged or cut short.
    pub(crate) fn pages(&self) -> Option<Vec<(Heading, &[u8])>> {
        let bytes: &[u8] = match &self.0 {
            Medium::Memory(bytes) => bytes,
            Medium::File(map) => map,
        };
        let mut rest = bytes.strip_prefix(MAGIC)?.strip_suffix(END)?;
        let mut pages = Vec::new();
        while !rest.is_empty() {
            let ((call, whose, page, bytes), after) =
                postcard::take_from_bytes::<(_, u8, _, &[u8])>(rest).ok()?;
            let party = [Party::A, Party::B][usize::from(whose & 1)];
            let topic = *[Topic::Entries, Topic::Packets].get(usize::from(whose >> 1))?;
            pages.push((Heading { call, party, topic, page }, bytes));
            rest = after;
        }
        Some(pages)
    }
}

fn new_recording(dir: &Path, name: &str) -> io::Result<PathBuf> {
    std::fs::create_dir_all(dir.join(RECORDS))?;
    Ok(dir.join(RECORDS).join(format!("{name}.{RECORDING}")))
}
