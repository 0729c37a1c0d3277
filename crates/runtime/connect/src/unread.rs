//! What is known of the message's line that waits for its reader, in memory that is shared with the watcher.
//!
//! Other programs may write to the same output, so a line can have been read though the queue is not empty.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use nix::sys::mman::{MapFlags, ProtFlags, mmap_anonymous};

use crate::output::Output;

/// Bounds how much of a queue lies before the end of a line: what it held once that was written, less each fall since.
/// A write can hide a fall, so the bound may be too high, but never too low.
#[derive(Default)]
pub struct Countdown {
    word: AtomicU64,
    is_shared: AtomicBool,
}

impl Countdown {
    /// Notes that the queue holds `queued`, and returns whether the line has left it.
    pub fn has_run_out(&self, queued: u32) -> bool {
        // The bound and the last length are one word, so that a kill can't part them. It is zero before the first look.
        let word = self.word.load(SeqCst);
        let (bound, last) = if word == 0 { (queued, queued) } else { ((word >> 32) as u32, word as u32) };
        let bound = bound.saturating_sub(last.saturating_sub(queued));
        self.word.store(u64::from(bound) << 32 | u64::from(queued), SeqCst);
        bound == 0
    }

    /// Whether another program has been seen to write since the line: the queue has grown, or held `much` from the first.
    /// Call it before [`Self::has_run_out`].
    pub fn shows_a_writer(&self, queued: u32, much: u32) -> bool {
        let word = self.word.load(SeqCst);
        let is_shown = queued > if word == 0 { much } else { word as u32 };
        self.is_shared.fetch_or(is_shown, SeqCst) || is_shown
    }
}

/// The line. Only [`Unread::new`] allocates, so a forked process may use the rest.
pub struct Unread {
    pub countdown: Countdown,
    /// How many writes it took. Between two, another program's bytes may have come.
    pub writes: AtomicU64,
    /// Zero if it was too long to keep. No message's is.
    len: usize,
    text: [u8; 256 << 10],
    /// Room for all that a pipe holds, at the greatest size that Linux allows by default.
    queue: [u8; 1 << 20],
}

impl Unread {
    /// It is never unmapped: a process has only one, and pages that are not used cost nothing.
    pub fn new() -> io::Result<&'static mut Self> {
        let size = size_of::<Self>().try_into().expect("it has fields");
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: a page is aligned enough, zeros make an `Unread`, and the watcher uses it only after this process's death.
        Ok(unsafe { mmap_anonymous(None, size, access, MapFlags::MAP_SHARED)?.cast().as_mut() })
    }

    /// Prepares for `line` to be written.
    pub fn begin(&mut self, line: &[u8]) {
        (self.countdown, self.writes) = Default::default();
        self.len = if line.len() <= self.text.len() { line.len() } else { 0 };
        self.text[..self.len].copy_from_slice(&line[..self.len]);
    }

    /// Whether `out` is a pipe whose reader has died, and left only what others wrote behind the line.
    pub fn was_read_from(&mut self, out: &Output) -> bool {
        let line = &self.text[..self.len];
        let is_whole = self.writes.load(SeqCst) == 1 && line.ends_with(b"\n");
        is_whole && out.peek(&mut self.queue).is_ok_and(|left| rest_of(line, left).is_none())
    }

    /// Whether `out` is a file that has the line at `place`, or behind what others wrote there.
    pub fn is_in(&mut self, out: &Output, place: u64) -> bool {
        let line = &self.text[..self.len];
        let has_line = |rest: &[u8]| rest.split_inclusive(|&it| it == b'\n').any(|it| it == line);
        out.read_back(place, &mut self.queue).is_ok_and(has_line)
    }

    /// Takes what is left of the line out of a pipe that has no reader. A named one would keep that for its next reader, who
    /// is also given it again. What others have written stays.
    pub fn take_back(&mut self, out: &Output) -> io::Result<()> {
        let (_reader, left) = out.drain(&mut self.queue)?;
        let (len, ours) = (left.len(), rest_of(&self.text[..self.len], left).unwrap_or(0..0));
        self.queue.copy_within(ours.end..len, ours.start);
        out.write(&self.queue[..len - ours.len()])
    }
}

/// Where the `line` is among the bytes that are `left` in a pipe: whole, or its tail at their front.
fn rest_of(line: &[u8], left: &[u8]) -> Option<std::ops::Range<usize>> {
    let mut ends = (1..=left.len()).filter(|&end| left[end - 1] == b'\n');
    let whole = ends.clone().find(|&end| left[..end].ends_with(line)).map(|end| end - line.len()..end);
    whole.or(ends.next().filter(|&end| line.ends_with(&left[..end])).map(|end| 0..end))
}
