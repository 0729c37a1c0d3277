//! Prints a call's events, and each message's line once.
//!
//! An app that gives receipts says itself which messages it has. For any other, a line counts once its reader has surely
//! read it, and one in doubt is printed again. A [`Writer`] finds that out, and records it, even if `connect` is killed.

use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;

use sdk::{Call, Error, MessageStreamId};

use crate::output::Output;
use crate::progress::{self, Incarnation, Label, Progress};
use crate::unread::Unread;
use crate::writer::Writer;

/// Ends a line that was cut short. Wherever the cut was, the result is not JSON.
const CUT_SHORT: &[u8] = b" (cut short)\n";

/// What shows that the app has a message.
#[derive(Clone, Copy, PartialEq)]
pub enum Proof {
    /// The app's own receipt, which the printer does not see.
    Receipt,
    /// Its line has been read, or is in a file that has been synced.
    Reading,
}

/// Prints the events of a call.
pub struct Printer {
    lines: MessageLines,
    proof: Proof,
    /// A message that the last incarnation began to print but did not save in the state file. The call will deliver it
    /// again, and it must not be printed twice.
    repeat: Option<Label>,
    /// A failed write has left the output in the middle of a line.
    is_cut: bool,
    writer: Option<Writer>,
}

/// What it takes to hand a message's line over. Its methods do not allocate, so a forked process may call them.
struct MessageLines {
    out: Output,
    /// Without a state file it is only in memory.
    progress: &'static Progress,
    unread: &'static mut Unread,
    incarnation: Incarnation,
}

impl MessageLines {
    /// Writes the line that has been begun, waits until the app has it, and records the outcome.
    fn hand_over(&mut self, is_call_running: &dyn Fn() -> bool) -> io::Result<()> {
        let Self { out, progress, unread, incarnation } = self;
        let _turn = out.take_turn();
        // A line that was not written before a kill is left to the next incarnation.
        let is_wanted = || progress.is_pending(*incarnation);
        let may_write = || is_call_running() && is_wanted();
        let written = out.wait_until_empty(may_write).and_then(|()| {
            may_write().then_some(()).ok_or(io::ErrorKind::BrokenPipe)?;
            progress.writing(*incarnation, || out.write(unread.line()))
        });
        let is_whole = written.inspect_err(|_| _ = progress.end(*incarnation, false))?;
        let handed = out.hand_over(is_wanted);
        let handed =
            handed.or_else(|error| (is_whole && unread.was_read_from(out)).then_some(()).ok_or(error));
        if progress.end(*incarnation, handed.is_ok()) && handed.is_err() {
            unread.take_back(out).ok();
        }
        handed
    }
}

impl Printer {
    /// Lines will go to `out`. If the `call` was joined with a `state` file, this opens the file beside that.
    pub fn open(state: Option<&Path>, call: &Call, out: impl AsFd, proof: Proof) -> Result<Self, Error> {
        let Some(state) = state else {
            return Self::after(out, proof, Box::leak(Box::default()), |_| None).map_err(Error::System);
        };
        let path = fs::canonicalize(state).as_deref().unwrap_or(state).with_added_extension("printed");
        let progress =
            progress::map(&path).map_err(|error| Error::State { path, what: error.to_string() })?;
        let received = |origin| call.resumed_from().map(|saved| saved.received_in(origin));
        Self::after(out, proof, progress, received).and_then(Self::with_writer).map_err(Error::System)
    }

    /// Resumes from `progress`. `received` gives the state file's position in a message stream, if there was a state file.
    fn after(
        out: impl AsFd,
        proof: Proof,
        progress: &'static Progress,
        received: impl FnOnce(MessageStreamId) -> Option<u64>,
    ) -> io::Result<Self> {
        let out = Output::new(out.as_fd())?;
        let last = progress.label().and_then(|label| Some((label, received(label.origin)?)));
        let is_unrecorded =
            |&(label, received): &(Label, u64)| label.seq > received && proof == Proof::Reading;
        let repeat = last.filter(is_unrecorded).map(|(label, _)| label);
        if last.is_none() {
            progress.forget();
        }
        let is_cut = out.ends_mid_line();
        let lines = MessageLines { out, progress, unread: Unread::new()?, incarnation: Incarnation::draw() };
        Ok(Self { lines, proof, repeat, is_cut, writer: None })
    }

    fn with_writer(mut self) -> io::Result<Self> {
        if self.proof == Proof::Reading {
            let (keep, lines) = (self.lines.out.file.as_raw_fd(), &mut self.lines);
            // SAFETY: `hand_over` neither allocates nor takes a lock of this process.
            self.writer = Some(unsafe { Writer::start(keep, |is_alive| lines.hand_over(is_alive)) }?);
        }
        Ok(self)
    }

    /// The number of the last message that the app has, if the state file does not record it.
    pub fn unrecorded(&self) -> Option<u64> {
        let (label, MessageLines { out, progress, .. }) = (self.repeat?, &self.lines);
        if progress.went_to(out.identity()) {
            // The line is in this very output, ahead of whatever is printed now.
            out.wait_until_empty(|| true).ok();
        }
        progress.is_with_the_app().then_some(label.seq)
    }

    /// Writes a `line` that is not a message.
    pub fn print(&mut self, line: &[u8]) -> io::Result<()> {
        let MessageLines { out, progress, .. } = &self.lines;
        // The last incarnation's writer has the turn until it has finished, so only now does a cut show.
        let _turn = out.take_turn();
        let size = out.size();
        if std::mem::take(&mut self.is_cut) || size.is_none() && progress.take_cut(out.identity()) {
            out.write(CUT_SHORT)?;
        }
        out.write(line).map(drop).inspect_err(|_| self.is_cut = out.size() != size)
    }

    /// Writes the `line` for message `seq`, which was just taken from the `call`. With [`Proof::Reading`] it returns once
    /// the app has the line, and writes nothing if the app has it from the last incarnation. `content` is the line
    /// without anything that differs from run to run.
    pub fn deliver(&mut self, call: &Call, (seq, content): (u64, &[u8]), line: &[u8]) -> io::Result<()> {
        self.deliver_once(Label::new(call.stream_in_hand().unwrap_or_default(), seq, content), line)
    }

    /// Writes the last `line`.
    pub fn finish(&mut self, line: &[u8]) -> io::Result<()> {
        self.writer = None;
        self.print(line)
    }

    fn deliver_once(&mut self, label: Label, line: &[u8]) -> io::Result<()> {
        self.print(&[])?;
        if self.repeat.is_some() {
            // Once the app has read this incarnation's earlier lines, it has finished with the last one's.
            self.lines.out.wait_until_empty(|| true)?;
            self.repeat = self.unrecorded().and(self.repeat);
            if self.repeat.take_if(|last| *last == label).is_some() {
                return Ok(());
            }
        }
        let MessageLines { out, progress, unread, incarnation } = &mut self.lines;
        out.grow(line.len());
        progress.begin(*incarnation, label, line.len(), out.identity());
        if self.proof == Proof::Receipt {
            let _turn = out.take_turn();
            let written = progress.writing(*incarnation, || out.write(line));
            progress.end(*incarnation, false);
            return written.map(drop);
        }
        unread.set(line)?;
        let by_the_writer = self.writer.as_mut().and_then(Writer::run);
        by_the_writer.unwrap_or_else(|| self.lines.hand_over(&|| true))
    }
}

#[cfg(test)]
mod tests;
