//! The message's line that waits for its reader, in memory that is shared with the writer process.
//!
//! Other programs may write to the same output, so a line can have been read though the queue is not empty.

use std::io;

use nix::sys::mman::{MapFlags, ProtFlags, mmap_anonymous};

use crate::output::Output;

/// Bounds how much of a queue lies before the end of a line: what it held once that was written, less each fall since.
/// A write can hide a fall, so the bound may be too high, but never too low.
#[derive(Default)]
pub struct Countdown {
    /// The bound, and the queue's length at the last look.
    last: Option<(u32, u32)>,
}

impl Countdown {
    /// Notes that the queue holds `queued`, and returns whether the line has left it.
    pub fn has_run_out(&mut self, queued: u32) -> bool {
        let (bound, before) = self.last.unwrap_or((queued, queued));
        let bound = bound.saturating_sub(before.saturating_sub(queued));
        self.last = Some((bound, queued));
        bound == 0
    }
}

/// The line. Only [`Unread::new`] allocates, so a forked process may use the rest.
pub struct Unread {
    len: usize,
    /// Room for the longest message, with each byte as a six-byte escape.
    text: [u8; 8 * sdk::MAX_MESSAGE],
    /// Room for all that a pipe holds, at the greatest size that Linux allows by default.
    queue: [u8; 1 << 20],
}

impl Unread {
    /// It is never unmapped: a process has only one, and pages that are not used cost nothing.
    pub fn new() -> io::Result<&'static mut Self> {
        let size = size_of::<Self>().try_into().expect("it has fields");
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: a page is aligned enough, zeros make an `Unread`, and the writer uses it only while this process waits, or is dead.
        Ok(unsafe { mmap_anonymous(None, size, access, MapFlags::MAP_SHARED)?.cast().as_mut() })
    }

    pub fn set(&mut self, line: &[u8]) -> io::Result<()> {
        self.text.get_mut(..line.len()).ok_or(io::ErrorKind::InvalidInput)?.copy_from_slice(line);
        self.len = line.len();
        Ok(())
    }

    pub fn line(&self) -> &[u8] {
        &self.text[..self.len]
    }

    /// Whether `out` is a pipe whose reader has died, and left only what others wrote behind the line.
    /// The line must have gone in one write.
    pub fn was_read_from(&mut self, out: &Output) -> bool {
        let line = &self.text[..self.len];
        line.ends_with(b"\n") && out.peek(&mut self.queue).is_ok_and(|left| rest_of(line, left).is_none())
    }

    /// Takes what is left of the line out of a pipe that has no reader. A named one would keep that for its next reader, who
    /// is also given it again. What others have written stays.
    pub fn take_back(&mut self, out: &Output) -> io::Result<()> {
        let (_reader, left) = out.drain(&mut self.queue)?;
        let (len, ours) = (left.len(), rest_of(&self.text[..self.len], left).unwrap_or(0..0));
        self.queue.copy_within(ours.end..len, ours.start);
        out.write(&self.queue[..len - ours.len()]).map(drop)
    }
}

/// Where the `line` is among the bytes that are `left` in a pipe: whole, or its tail at their front.
fn rest_of(line: &[u8], left: &[u8]) -> Option<std::ops::Range<usize>> {
    let mut ends = (1..=left.len()).filter(|&end| left[end - 1] == b'\n');
    let whole = ends.clone().find(|&end| left[..end].ends_with(line)).map(|end| end - line.len()..end);
    whole.or(ends.next().filter(|&end| line.ends_with(&left[..end])).map(|end| 0..end))
}
