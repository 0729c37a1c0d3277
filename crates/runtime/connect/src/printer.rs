//! Exactly-once output: prints a message, waits until the app has it, and records both, even if the process is killed.
//!
//! Writing a line and then recording it are two system calls. But `sendfile` reports its progress by writing to the
//! caller's memory before it returns, and that memory can be a mapped file, which outlives the process. A [`Watcher`]
//! records whether a line that was left in a pipe is then read, and whether one that a file got by a plain write is there.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use nix::errno::Errno;
use nix::libc;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{MapFlags, ProtFlags, mmap};
use sdk::{Call, Error, MessageStreamId};

use crate::output::Output;
use crate::unread::Unread;
use crate::watcher::Watcher;

/// Looks at what the last incarnation's watcher says, and the pause between them. It may have been killed too.
const WATCHER_TRIES: (u32, Duration) = (200, Duration::from_millis(5));

/// Ends a line that was cut short. Wherever the cut was, the result is not JSON.
const CUT_SHORT: &[u8] = b" (cut short)\n";

/// In [`Progress::pending`]: handing the line over has failed, and no watcher may say otherwise.
const FAILED: u64 = u64::MAX;

/// In [`Progress::pending`]: a kill kept the line from being recorded, but the watcher has found it in its file.
const FOUND: u64 = FAILED - 1;

/// Progress of the last message's line, memory-mapped from the file `STATE.printed`.
#[repr(C)]
struct Progress {
    seq: AtomicU64,
    fingerprint: AtomicU64,
    /// The line's length. It is zero while the other fields are being changed.
    len: AtomicU64,
    printed: AtomicU64,
    /// The sender's message stream.
    origin: AtomicU64,
    /// One more than [`Output::place`] before the line, if the output is a file; else 0.
    place: AtomicU64,
    /// The incarnation that waits for the app to have the line; 0 once it has.
    pending: AtomicU64,
    /// [`Output::identity`], until the next incarnation has seen whether the line was cut.
    output: AtomicU64,
    /// The output's path, if it is a file, up to a zero.
    path: [AtomicU8; 2_048],
}

impl Progress {
    fn is_written(&self) -> bool {
        let len = self.len.load(SeqCst);
        len > 0 && self.printed.load(SeqCst) == len
    }

    fn is_with_the_app(&self) -> bool {
        match self.pending.load(SeqCst) {
            FOUND => self.is_for_a_file(),
            pending => pending == 0 && self.is_written(),
        }
    }

    fn is_for_a_file(&self) -> bool {
        self.len.load(SeqCst) > 0 && self.place.load(SeqCst) > 0
    }

    /// The watcher's work, once `incarnation` has died. It changes only `pending`, since the next may already be printing.
    fn settle(&self, out: &Output, unread: &mut Unread, incarnation: u64) {
        if self.pending.load(SeqCst) != incarnation {
            return;
        }
        if self.is_written() {
            self.hand_over(out, unread, incarnation).ok();
        } else if self.is_for_a_file() {
            let place = self.place.load(SeqCst).saturating_sub(1);
            let is_found = unread.is_in(out, place) && out.file.sync_data().is_ok();
            let outcome = if is_found { FOUND } else { FAILED };
            self.pending.compare_exchange(incarnation, outcome, SeqCst, SeqCst).ok();
        }
    }

    /// Waits until the app has the line that `incarnation` wrote, and records that.
    fn hand_over(&self, out: &Output, unread: &mut Unread, incarnation: u64) -> io::Result<()> {
        let handed = out.hand_over(Some(&unread.countdown), || {
            // This changes nothing but in the watcher.
            out.resume_turn();
            self.pending.load(SeqCst) == incarnation
        });
        let handed = handed.or_else(|error| unread.was_read_from(out).then_some(()).ok_or(error));
        // The system reports a failed write to only one sync, so the watcher must not try again.
        let outcome = if handed.is_ok() { 0 } else { FAILED };
        if self.pending.compare_exchange(incarnation, outcome, SeqCst, SeqCst).is_ok() && handed.is_err() {
            unread.take_back(out).ok();
        }
        handed
    }

    fn wait_for_watcher(&self) {
        let is_awaited = |_: &u32| {
            (self.is_written() || self.is_for_a_file())
                && !matches!(self.pending.load(SeqCst), 0 | FOUND | FAILED)
        };
        (0..WATCHER_TRIES.0).take_while(is_awaited).for_each(|_| std::thread::sleep(WATCHER_TRIES.1));
    }

    /// Looks in a file for a line that is not known to be on its disk, and puts it there.
    fn look_in(&self, path: &Path) -> io::Result<()> {
        let Some(mut place) = self.place.load(SeqCst).checked_sub(1) else { return Ok(()) };
        if self.len.load(SeqCst) == 0 || self.is_with_the_app() || !fs::metadata(path)?.is_file() {
            return Ok(());
        }
        let mut file = OpenOptions::new().read(true).write(true).open(path)?;
        file.seek(SeekFrom::Start(place))?;
        let (mut rest, mut line) = (BufReader::new(&file), Vec::new());
        // Other programs may have appended lines too.
        while rest.read_until(b'\n', &mut line)? > 0 {
            if fingerprint(&line) == self.fingerprint.load(SeqCst) {
                // After a failed sync the line can be read, though no later sync would write it.
                file.write_all_at(&line, place)?;
                file.sync_data()?;
                self.printed.store(line.len() as u64, SeqCst);
                self.pending.store(0, SeqCst);
                break;
            }
            place += std::mem::take(&mut line).len() as u64;
        }
        Ok(())
    }
}

fn fingerprint(line: &[u8]) -> u64 {
    u64::from_le_bytes(*digest(&SHA256, line).as_ref().first_chunk().expect("32 bytes"))
}

/// Identifies a message. The number alone does not, since a sender that restarts without its state reuses numbers.
#[derive(Clone, Copy, PartialEq)]
struct Label {
    origin: MessageStreamId,
    seq: u64,
}

/// Prints the events of a call.
pub struct Printer {
    out: Output,
    /// Without a state file it is only in memory.
    progress: &'static Progress,
    unread: &'static mut Unread,
    incarnation: u64,
    /// A message that the last incarnation began to print but did not save in the state file, with its fingerprint. The
    /// call will deliver it again, and it must not be printed twice.
    repeat: Option<(Label, u64)>,
    /// The output ends in the middle of a line.
    is_cut: bool,
    watcher: Option<Watcher>,
}

impl Printer {
    /// Lines will go to `out`. If the `call` was joined with a `state` file, this opens the file beside that.
    pub fn open(state: Option<&Path>, call: &Call, out: impl AsFd) -> Result<Self, Error> {
        let out = Output::new(out.as_fd()).map_err(Error::System)?;
        let unread = Unread::new().map_err(Error::System)?;
        let Some(state) = state else {
            // SAFETY: any bits make a `Progress`.
            return Ok(Self::after(out, unread, Box::leak(Box::new(unsafe { std::mem::zeroed() })), |_| {
                None
            }));
        };
        let path = fs::canonicalize(state).as_deref().unwrap_or(state).with_added_extension("printed");
        let progress = map(&path).map_err(|error| Error::State { path, what: error.to_string() })?;
        let received = |origin| call.resumed_from().map(|saved| saved.received_in(origin));
        Self::after(out, unread, progress, received).watched().map_err(Error::System)
    }

    /// Resumes from `progress`.
    /// `received` gives the state file's position in a message stream, if there was a state file.
    fn after(
        out: Output,
        unread: &'static mut Unread,
        progress: &'static Progress,
        received: impl FnOnce(MessageStreamId) -> Option<u64>,
    ) -> Self {
        // A file gets a plain write, so a kill may also have come between that and its record.
        let former: Vec<_> =
            progress.path.iter().map(|it| it.load(SeqCst)).take_while(|&it| it != 0).collect();
        for path in [OsStr::from_bytes(&former), out.link().as_ref()] {
            progress.look_in(path.as_ref()).ok();
        }
        let [seq, fingerprint, len, printed, origin] =
            [&progress.seq, &progress.fingerprint, &progress.len, &progress.printed, &progress.origin]
                .map(|field| field.load(SeqCst));
        let is_cut = match out.size() {
            Some(size) => {
                let mut last = [b'\n'];
                let read =
                    File::open(out.link()).and_then(|it| it.read_at(&mut last, size.saturating_sub(1)));
                read.is_ok() && last != [b'\n']
            }
            None => (1..len).contains(&printed) && progress.output.load(SeqCst) == out.identity(),
        };
        let origin = origin as MessageStreamId;
        let received = received(origin);
        if received.is_none() {
            progress.len.store(0, SeqCst);
        }
        let is_unrecorded = len > 0 && received.is_some_and(|received| seq > received);
        let repeat = is_unrecorded.then_some((Label { origin, seq }, fingerprint));
        let mut incarnation = [0; 8];
        aws_lc_rs::rand::fill(&mut incarnation).expect("the system has a source of randomness");
        let incarnation = u64::from_le_bytes(incarnation).clamp(1, FOUND - 1);
        Self { out, progress, unread, incarnation, repeat, is_cut, watcher: None }
    }

    fn watched(mut self) -> io::Result<Self> {
        let (out, progress, incarnation) = (&self.out, self.progress, self.incarnation);
        let unread = &mut *self.unread;
        let finish = || progress.settle(out, unread, incarnation);
        // SAFETY: it only uses atomics, and methods of `Output` and `Unread` that do not allocate.
        self.watcher = Some(unsafe { Watcher::start(out.file.as_raw_fd(), finish) }?);
        Ok(self)
    }

    /// The number of the last message that the app has, if the state file does not record it.
    pub fn unrecorded(&self) -> Option<u64> {
        let (label, _) = self.repeat?;
        if self.progress.output.load(SeqCst) == self.out.identity() {
            // The line is in this very output, ahead of whatever is printed now.
            self.out.make_room(0).ok();
        }
        self.progress.wait_for_watcher();
        self.progress.is_with_the_app().then_some(label.seq)
    }

    /// Writes a `line` that is not a message.
    pub fn print(&mut self, line: &[u8]) -> io::Result<()> {
        let _turn = self.out.take_turn();
        if std::mem::take(&mut self.is_cut) {
            self.out.write(CUT_SHORT)?;
            self.progress.output.store(0, SeqCst);
        }
        let size = self.out.size();
        self.out.write(line).inspect_err(|_| self.is_cut = self.out.size() != size)
    }

    /// Writes the `line` for message `seq`, which was just taken from the `call`, unless the app has it from the last
    /// incarnation. It returns once the app has it.
    pub fn deliver(&mut self, call: &Call, seq: u64, line: &[u8]) -> io::Result<()> {
        self.deliver_once(Label { origin: call.stream_in_hand().unwrap_or_default(), seq }, line)
    }

    /// Writes the last `line`.
    pub fn finish(&mut self, line: &[u8]) -> io::Result<()> {
        self.watcher = None;
        self.print(line)
    }

    fn deliver_once(&mut self, label: Label, line: &[u8]) -> io::Result<()> {
        self.print(&[])?;
        let _turn = self.out.take_turn();
        // Once the app has read this incarnation's earlier lines, it has finished with the last one's.
        self.out.make_room(line.len())?;
        // The record is about to be that of another line, so this is the last look at it.
        if self.unrecorded().is_none() {
            self.repeat = None;
        }
        if self.repeat.take_if(|last| *last == (label, fingerprint(line))).is_some() {
            return Ok(());
        }
        self.write_recorded(label, line)?;
        self.progress.hand_over(&self.out, self.unread, self.incarnation)
    }

    fn write_recorded(&mut self, label: Label, line: &[u8]) -> io::Result<()> {
        let (progress, len, place) = (self.progress, line.len() as u64, self.out.place());
        progress.len.store(0, SeqCst);
        self.unread.begin(line);
        let path = place.and_then(|_| fs::read_link(self.out.link()).ok()).unwrap_or_default();
        let path = path.as_os_str().as_bytes().iter().chain([&0]);
        progress.path.iter().zip(path).for_each(|(field, &byte)| field.store(byte, SeqCst));
        for (field, value) in [
            (&progress.pending, self.incarnation),
            (&progress.seq, label.seq),
            (&progress.origin, label.origin.into()),
            (&progress.fingerprint, fingerprint(line)),
            (&progress.printed, 0),
            (&progress.place, place.map_or(0, |place| place + 1)),
            (&progress.output, self.out.identity()),
            (&progress.len, len),
        ] {
            field.store(value, SeqCst);
        }
        // `sendfile` does not support every kind of output. The rest is written normally, which reports any real
        // failure. Nor is it for a file: unlike `write` it does not lock the offset, so runs that share that would overwrite
        // each other's lines.
        if place.is_some() || self.send(line).is_err() || !progress.is_written() {
            self.unread.writes.store(0, SeqCst);
        }
        self.out.write(&line[progress.printed.load(SeqCst) as usize..])?;
        progress.printed.store(len, SeqCst);
        Ok(())
    }

    fn send(&self, line: &[u8]) -> io::Result<()> {
        // A new file for each line, since a pipe keeps references to its pages.
        let mut source = File::from(memfd_create("line", MFdFlags::MFD_CLOEXEC)?);
        source.write_all(line)?;
        let (out, printed, len) = (&self.out.file, &self.progress.printed, line.len());
        while printed.load(SeqCst) < len as u64 {
            self.out.wait_until_writable();
            self.unread.writes.fetch_add(1, SeqCst);
            // SAFETY: both descriptors are open, and `printed` is 64 bits that only this thread changes.
            let sent = unsafe {
                libc::sendfile64(out.as_raw_fd(), source.as_raw_fd(), printed.as_ptr().cast(), len)
            };
            match Errno::result(sent) {
                Ok(0) => break,
                Ok(_) | Err(Errno::EINTR | Errno::EAGAIN) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Maps the file. It is never unmapped: it is one page, and a process has only one.
fn map(path: &Path) -> io::Result<&'static Progress> {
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

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

    use super::*;

    fn label(origin: MessageStreamId, seq: u64) -> Label {
        Label { origin, seq }
    }

    fn incarnation(folder: &Path, out: impl AsFd, received: Option<u64>) -> Printer {
        Printer::after(
            Output::new(out.as_fd()).unwrap(),
            Unread::new().unwrap(),
            map(&folder.join("printed")).unwrap(),
            |_| received,
        )
    }

    /// A pipe, and what is read from it until it closes.
    fn read_pipe() -> (io::PipeWriter, std::thread::JoinHandle<String>) {
        let (reader, writer) = io::pipe().unwrap();
        (writer, std::thread::spawn(|| io::read_to_string(reader).unwrap()))
    }

    fn appended(folder: &Path) -> File {
        OpenOptions::new().append(true).create(true).open(folder.join("out")).unwrap()
    }

    #[test]
    fn the_kernel_itself_records_a_line_and_the_next_incarnation_does_not_print_it_again() {
        let (folder, (writer, read)) = (tempfile::tempdir().unwrap(), read_pipe());
        let incarnation = |received| incarnation(folder.path(), &writer, received);
        let mut first = incarnation(None);
        first.deliver_once(label(7, 1), b"one\n").unwrap();
        first.progress.printed.store(0, SeqCst);
        assert_eq!(incarnation(Some(0)).unrecorded(), None);
        first.send(b"ONE\n").unwrap();
        assert_eq!([Some(0), Some(1)].map(|received| incarnation(received).unrecorded()), [Some(1), None]);

        incarnation(Some(0)).deliver_once(label(7, 1), b"one\n").unwrap();
        drop((first, writer));
        assert_eq!(read.join().unwrap(), "one\nONE\n");
    }

    #[test]
    fn a_line_that_was_appended_but_not_recorded_is_found_in_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let out = appended(folder.path());
        let mut first = incarnation(folder.path(), &out, None);
        first.deliver_once(label(7, 1), b"same\n").unwrap();
        first.deliver_once(label(7, 2), b"same\n").unwrap();
        for (size, unrecorded) in [(10, Some(2)), (9, None), (5, None)] {
            out.set_len(size).unwrap();
            first.progress.printed.store(0, SeqCst);
            assert_eq!(incarnation(folder.path(), &out, Some(1)).unrecorded(), unrecorded);
        }
    }

    /// The file is gone by the time of the next incarnation.
    #[test]
    fn the_watcher_records_a_line_that_a_kill_left_unrecorded_in_a_file() {
        for (kept, unrecorded) in
            [("same\n", Some(2)), ("other\nsame\n", Some(2)), ("same", None), ("", None)]
        {
            let folder = tempfile::tempdir().unwrap();
            let (out, path) = (appended(folder.path()), folder.path().join("out"));
            let mut first = incarnation(folder.path(), &out, None);
            first.deliver_once(label(7, 1), b"same\n").unwrap();
            first.write_recorded(label(7, 2), b"same\n").unwrap();
            first.progress.printed.store(0, SeqCst);
            fs::write(&path, format!("same\n{kept}")).unwrap();
            first.progress.settle(&first.out, first.unread, first.incarnation);
            out.set_len(0).unwrap();
            assert_eq!(incarnation(folder.path(), &out, Some(1)).unrecorded(), unrecorded, "{kept:?}");
        }
    }

    #[test]
    fn a_line_is_found_in_a_file_that_was_emptied_before_it() {
        for (appends, is_watched) in [(false, false), (false, true), (true, false), (true, true)] {
            let folder = tempfile::tempdir().unwrap();
            let out = if appends { appended(folder.path()) } else { tempfile::tempfile().unwrap() };
            let mut first = incarnation(folder.path(), &out, None);
            first.deliver_once(label(7, 1), b"one\n").unwrap();
            out.set_len(0).unwrap();
            first.write_recorded(label(7, 2), b"two\n").unwrap();
            first.progress.printed.store(0, SeqCst);
            if is_watched {
                first.progress.settle(&first.out, first.unread, first.incarnation);
                out.set_len(0).unwrap();
            }
            assert_eq!(incarnation(folder.path(), &out, Some(1)).unrecorded(), Some(2));
        }
    }

    #[test]
    #[should_panic(expected = "a line that was written does not come again")]
    fn known_issue_a_file_that_is_emptied_before_the_watcher_looks_hides_a_line() {
        let (folder, out) = (tempfile::tempdir().unwrap(), tempfile::tempfile().unwrap());
        let mut first = incarnation(folder.path(), &out, None);
        first.write_recorded(label(7, 1), b"one\n").unwrap();
        first.progress.printed.store(0, SeqCst);
        out.set_len(0).unwrap();
        first.progress.settle(&first.out, first.unread, first.incarnation);
        assert!(first.progress.is_with_the_app(), "a line that was written does not come again");
    }

    #[test]
    fn runs_that_share_a_file_and_its_offset_overwrite_no_line() {
        const LINES: u64 = 5_000;
        let out = tempfile::tempfile().unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let folder = tempfile::tempdir().unwrap();
                    let mut printer = incarnation(folder.path(), &out, None);
                    (1..=LINES).for_each(|seq| printer.write_recorded(label(7, seq), b"line\n").unwrap());
                });
            }
        });
        assert_eq!(out.metadata().unwrap().len(), 4 * 5 * LINES);
    }

    /// As after a failed sync or a power cut. The next incarnation may print to another file.
    #[test]
    fn a_line_that_was_not_synced_counts_only_if_it_is_still_in_its_file() {
        for (size, unrecorded) in [(4, Some(1)), (0, None)] {
            let folder = tempfile::tempdir().unwrap();
            let out = appended(folder.path());
            incarnation(folder.path(), &out, None).write_recorded(label(7, 1), b"one\n").unwrap();
            out.set_len(size).unwrap();
            assert_eq!(
                incarnation(folder.path(), tempfile::tempfile().unwrap(), Some(0)).unrecorded(),
                unrecorded
            );
        }
    }

    /// A sender that resumes goes on with its numbers, under a mark that the receiver's state file does not know.
    #[test]
    fn the_first_message_of_a_sender_that_resumed_is_not_printed_again() {
        let (folder, (writer, _)) = (tempfile::tempdir().unwrap(), read_pipe());
        incarnation(folder.path(), &writer, None).deliver_once(label(8, 1_090), b"line\n").unwrap();
        assert_eq!(incarnation(folder.path(), &writer, Some(0)).unrecorded(), Some(1_090));
    }

    #[test]
    fn the_kernel_records_the_longest_line_and_a_pipe_takes_it_whole() {
        let (folder, (_reader, writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let (printer, line) = (incarnation(folder.path(), &writer, None), [b'.'; 100_000]);
        printer.out.make_room(line.len()).unwrap();
        printer.send(&line).unwrap();
        assert_eq!(printer.progress.printed.load(SeqCst), 100_000);
    }

    /// After a plain write, a kill would repeat the line.
    #[test]
    fn a_message_is_recorded_while_it_is_being_written() {
        let (folder, (ours, theirs)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
        let mut printer = incarnation(folder.path(), theirs, None);
        let progress = printer.progress;
        printer
            .out
            .file
            .try_clone()
            .map(std::os::fd::OwnedFd::from)
            .map(UnixStream::from)
            .unwrap()
            .set_nonblocking(true)
            .unwrap();
        let printing = std::thread::spawn(move || printer.deliver_once(label(7, 1), &vec![b'.'; 4 << 20]));
        let has_begun = (0..6_000).any(|_| {
            std::thread::sleep(Duration::from_millis(5));
            progress.printed.load(SeqCst) > 0
        });
        assert!(has_begun && !progress.is_written());
        assert_eq!(io::read_to_string(ours).unwrap().len(), 4 << 20);
        printing.join().unwrap().unwrap();
    }

    #[test]
    fn a_line_that_was_cut_short_is_ended_once_and_only_in_the_output_that_has_it() {
        let (folder, (mut ours, theirs)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
        let mut first = incarnation(folder.path(), &theirs, None);
        first.write_recorded(label(7, 1), b"{}").unwrap();
        first.progress.len.store(3, SeqCst);
        let (other, read) = read_pipe();
        incarnation(folder.path(), other, Some(0)).print(b"[]\n").unwrap();
        assert_eq!(read.join().unwrap(), "[]\n");

        (0..2).for_each(|_| incarnation(folder.path(), &theirs, Some(0)).print(b"[]\n").unwrap());
        drop((first, theirs));
        let mut text = String::new();
        ours.read_to_string(&mut text).unwrap();
        assert_eq!(text, "{} (cut short)\n[]\n[]\n");

        appended(folder.path()).write_all(b"{}").unwrap();
        (0..2)
            .for_each(|_| incarnation(folder.path(), appended(folder.path()), None).print(b"[]\n").unwrap());
        assert_eq!(fs::read_to_string(folder.path().join("out")).unwrap(), text);
    }

    /// A lock of the other kind stands for another process's.
    #[test]
    fn no_other_run_gets_a_turn_at_a_pipe_until_its_line_has_been_read() {
        use nix::fcntl::{FcntlArg, fcntl};
        let (folder, (mut reader, writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let mut printer = incarnation(folder.path(), &writer, None);
        let progress = printer.progress;
        let printing =
            std::thread::spawn(move || printer.deliver_once(label(7, 1), b"one\n").map(|()| printer));
        while !progress.is_written() {
            std::thread::yield_now();
        }
        let gets_a_turn =
            || fcntl(&writer, FcntlArg::F_OFD_SETLK(&crate::output::whole_lock(libc::F_WRLCK))).is_ok();
        assert!(!gets_a_turn());
        reader.read_exact(&mut [0; 4]).unwrap();
        let _printer = printing.join().unwrap().unwrap();
        assert!(gets_a_turn());
    }

    #[test]
    fn a_line_that_its_reader_left_in_a_named_pipe_is_taken_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pipe");
        nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let open = || File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
        let (reader, shell) = (open(), File::create(&path).unwrap());
        let mut other = &shell;
        let progress = map(&folder.path().join("printed")).unwrap();
        let mut printer =
            Printer::after(Output::new(shell.as_fd()).unwrap(), Unread::new().unwrap(), progress, |_| None);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                while !progress.is_written() {
                    std::thread::yield_now();
                }
                other.write_all(b"another's\n").unwrap();
                drop(reader);
            });
            printer.deliver_once(Label { origin: 1, seq: 1 }, b"unread\n").unwrap_err();
        });
        let mut left = String::new();
        open().read_to_string(&mut left).unwrap_err();
        assert_eq!(left, "another's\n");
    }

    /// Whether the line that was written last comes to count as read.
    fn is_handed_over(Printer { out, progress, unread, incarnation, .. }: &mut Printer) -> bool {
        progress.hand_over(out, unread, *incarnation).is_ok() && progress.is_with_the_app()
    }

    /// Nobody looks at the pipe until its reader is dead.
    #[test]
    fn a_line_among_those_of_others_counts_as_read_from_its_last_byte_on() {
        for (before, read) in
            ["", "first\n", "no end"].into_iter().flat_map(|it| (0..14).map(move |n| (it, n)))
        {
            let (folder, (mut reader, mut writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
            let mut printer = incarnation(folder.path(), &writer, None);
            writer.write_all(before.as_bytes()).unwrap();
            printer.write_recorded(label(7, 1), b"{one}\n").unwrap();
            writer.write_all(b"{another}\n").unwrap();
            reader.read_exact(&mut vec![0; read]).unwrap();
            drop(reader);
            assert_eq!(is_handed_over(&mut printer), read >= before.len() + 6, "{before:?}, {read}");
        }
    }

    /// It does what the watcher does, and has no more to go by.
    #[test]
    fn the_rest_of_a_line_is_taken_back_after_a_kill_too() {
        let (folder, (mut reader, mut writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let mut printer = incarnation(folder.path(), &writer, None);
        printer.write_recorded(label(7, 1), b"{one}\n").unwrap();
        writer.write_all(b"another's\n").unwrap();
        reader.read_exact(&mut [0; 2]).unwrap();
        drop(reader);
        assert!(!is_handed_over(&mut printer));
        assert_eq!(printer.out.peek(&mut [0; 32]).unwrap(), b"another's\n");
    }

    #[test]
    #[should_panic(expected = "a line that was read does not come again")]
    fn known_issue_a_write_to_a_socket_hides_that_a_line_was_read() {
        let (folder, (mut reader, mut writer)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
        let mut printer = incarnation(folder.path(), &writer, None);
        printer.write_recorded(label(7, 1), b"one\n").unwrap();
        reader.read_exact(&mut [0; 4]).unwrap();
        writer.write_all(b"another's\n").unwrap();
        drop(reader);
        assert!(is_handed_over(&mut printer), "a line that was read does not come again");
    }

    /// Another writer fills the socket and takes its error, as a blocked one does. `looks` says whether the queue is looked
    /// at before and after it is filled.
    fn counts_as_read_after_a_hidden_reset(looks: [bool; 2]) -> bool {
        let (folder, (reader, mut writer)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
        let mut printer = incarnation(folder.path(), &writer, None);
        printer.write_recorded(label(7, 1), b"one\n").unwrap();
        let look = || printer.out.hand_over(Some(&printer.unread.countdown), || false).unwrap_err();
        looks[0].then(look);
        writer.set_nonblocking(true).unwrap();
        while writer.write(b"another's\n").is_ok() {}
        looks[1].then(look);
        drop(reader);
        // A process that another test has forked may hold the reader for a moment.
        while writer.take_error().unwrap().is_none() {
            std::thread::yield_now();
        }
        is_handed_over(&mut printer)
    }

    #[test]
    fn an_unread_line_does_not_count_as_read_though_another_writer_takes_the_reset() {
        assert_eq!([[true, true], [false, true]].map(counts_as_read_after_a_hidden_reset), [false; 2]);
    }

    #[test]
    #[should_panic(expected = "an unread line comes again")]
    fn known_issue_a_writer_that_was_never_seen_hides_a_reset() {
        assert!(!counts_as_read_after_a_hidden_reset([true, false]), "an unread line comes again");
    }

    #[test]
    fn a_line_in_a_socket_counts_as_read_though_a_later_one_is_not() {
        for read in [0, 3, 4] {
            let (folder, (mut reader, mut writer)) =
                (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
            let mut printer = incarnation(folder.path(), &writer, None);
            printer.write_recorded(label(7, 1), b"one\n").unwrap();
            let look = || printer.out.hand_over(Some(&printer.unread.countdown), || false).unwrap_err();
            look();
            writer.write_all(b"another's\n").unwrap();
            look();
            reader.read_exact(&mut vec![0; read]).unwrap();
            let reader = (read == 4).then_some(reader);
            assert_eq!(is_handed_over(&mut printer), reader.is_some());
        }
    }
}
