//! What became of the last message's line, in the file `STATE.printed`, which outlives a kill.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use nix::libc;
use nix::sys::mman::{MapFlags, ProtFlags, mmap};
use sdk::MessageStreamId;

/// How often to look at what the last incarnation's writer says, and the pause between looks. It may have been killed too.
const WRITER_TRIES: (u32, Duration) = (200, Duration::from_millis(5));

/// In [`Progress::pending`]: the line does not count, whatever becomes of it.
const FAILED: u64 = u64::MAX;

/// In [`Progress::pending`], as `61ee3f41` stored it: the line is in its file, though it was not recorded as written.
const FOUND: u64 = FAILED - 1;

/// Identifies a message's line. The number alone does not, since a sender that restarts without its state reuses numbers.
#[derive(Clone, Copy, PartialEq)]
pub struct Label {
    pub origin: MessageStreamId,
    pub seq: u64,
    fingerprint: u64,
}

impl Label {
    pub fn new(origin: MessageStreamId, seq: u64, line: &[u8]) -> Self {
        let fingerprint =
            u64::from_le_bytes(*digest(&SHA256, line).as_ref().first_chunk().expect("32 bytes"));
        Self { origin, seq, fingerprint }
    }
}

/// One run of `connect`.
#[derive(Clone, Copy)]
pub struct Incarnation(u64);

impl Incarnation {
    pub fn draw() -> Self {
        let mut bytes = [0; 8];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
        Self(u64::from_le_bytes(bytes).clamp(1, FOUND - 1))
    }
}

/// The file's layout. Older files may be shorter, which reads as zeros, or longer.
#[derive(Default)]
#[repr(C)]
pub struct Progress {
    seq: AtomicU64,
    fingerprint: AtomicU64,
    /// The line's length. It is zero while the other fields are being changed.
    len: AtomicU64,
    /// The same, once it has all been written. It is 1 while the write goes on.
    printed: AtomicU64,
    /// The sender's message stream.
    origin: AtomicU64,
    _unused: AtomicU64,
    /// The incarnation that waits for the app to have the line; 0 once it has.
    pending: AtomicU64,
    /// The output's identity, until the next incarnation has seen whether the line was cut.
    output: AtomicU64,
}

impl Progress {
    /// Records that `incarnation` is about to write a line of `len` bytes to this `output`.
    pub fn begin(&self, incarnation: Incarnation, label: Label, len: usize, output: u64) {
        self.forget();
        for (field, value) in [
            (&self.pending, incarnation.0),
            (&self.seq, label.seq),
            (&self.origin, label.origin.into()),
            (&self.fingerprint, label.fingerprint),
            (&self.printed, 0),
            (&self.output, output),
            (&self.len, len as u64),
        ] {
            field.store(value, SeqCst);
        }
    }

    pub fn forget(&self) {
        self.len.store(0, SeqCst);
    }

    /// Whether the record is still of this incarnation's line. A writer that has outlived it may find the next one's.
    pub fn is_pending(&self, incarnation: Incarnation) -> bool {
        self.pending.load(SeqCst) == incarnation.0
    }

    /// Runs `write`, and records when it began and whether it ended.
    pub fn writing<T>(
        &self,
        incarnation: Incarnation,
        write: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        self.printed.store(1, SeqCst);
        let written = write()?;
        if self.is_pending(incarnation) {
            self.printed.store(self.len.load(SeqCst), SeqCst);
        }
        Ok(written)
    }

    /// Records whether the app has the line, unless the record is another's by now. Returns whether it was recorded.
    pub fn end(&self, incarnation: Incarnation, is_with_the_app: bool) -> bool {
        let outcome = if is_with_the_app { 0 } else { FAILED };
        self.pending.compare_exchange(incarnation.0, outcome, SeqCst, SeqCst).is_ok()
    }

    /// The line that this is the record of, if any.
    pub fn label(&self) -> Option<Label> {
        let [origin, seq, fingerprint] =
            [&self.origin, &self.seq, &self.fingerprint].map(|it| it.load(SeqCst));
        (self.len.load(SeqCst) > 0).then_some(Label { origin: origin as MessageStreamId, seq, fingerprint })
    }

    pub fn went_to(&self, output: u64) -> bool {
        self.output.load(SeqCst) == output
    }

    /// Whether a kill may have left a part of the line in this `output`. It says so once. A short write is never split.
    pub fn take_cut(&self, output: u64) -> bool {
        let len = self.len.load(SeqCst);
        let is_cut = len > libc::PIPE_BUF as u64 && (1..len).contains(&self.printed.load(SeqCst));
        is_cut && self.output.compare_exchange(output, 0, SeqCst, SeqCst).is_ok()
    }

    /// Whether the app has the line. It waits a moment for a writer that is still at work, and then doubt means no.
    pub fn is_with_the_app(&self) -> bool {
        let is_awaited = |_: &u32| !matches!(self.pending.load(SeqCst), 0 | FOUND | FAILED);
        (0..WRITER_TRIES.0).take_while(is_awaited).for_each(|_| std::thread::sleep(WRITER_TRIES.1));
        match (self.len.load(SeqCst), self.pending.load(SeqCst)) {
            (0, _) => false,
            (len, pending) => pending == FOUND || pending == 0 && self.printed.load(SeqCst) == len,
        }
    }
}

/// Maps the file. It is never unmapped: it is one page, and a process has only one.
pub fn map(path: &Path) -> io::Result<&'static Progress> {
    let file = OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(path)?;
    let lacking = size_of::<Progress>().saturating_sub(file.metadata()?.len() as usize);
    // Written, not just extended, so that a full disk is an error here and not a fault later.
    (&file).write_all(&vec![0; lacking])?;
    let (size, access) = (
        size_of::<Progress>().try_into().expect("it has fields"),
        ProtFlags::PROT_READ | ProtFlags::PROT_WRITE,
    );
    // SAFETY: the file is long enough, a page is aligned enough, and any bits make a `Progress`.
    Ok(unsafe { mmap(None, size, access, MapFlags::MAP_SHARED, &file, 0)?.cast().as_ref() })
}
