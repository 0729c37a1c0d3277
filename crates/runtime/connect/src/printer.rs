//! Exactly-once output: prints a message and records that it did, atomically even if the process is killed.
//!
//! Writing a line and then recording it are two system calls. But `sendfile` reports its progress by writing to the
//! caller's memory before it returns, and that memory can be a mapped file, which outlives the process.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use aws_lc_rs::digest::{SHA256, digest};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{MapFlags, ProtFlags, mmap};
use sdk::{Call, Error, MessageStreamId};

/// The default capacity of a pipe, for ordinary writes.
const USUAL_BACKLOG: libc::c_int = 64 << 10;

/// Progress of the last output line, memory-mapped from the file `STATE.printed`.
#[repr(C)]
struct Progress {
    seq: AtomicU64,
    fingerprint: AtomicU64,
    /// The line's length. It is zero while the other fields are being changed.
    len: AtomicU64,
    printed: AtomicU64,
    /// The sender's message stream.
    origin: AtomicU64,
    /// One more than the size of the output before the line, if that is a file; else 0.
    place: AtomicU64,
}

impl Progress {
    /// `sendfile` can't append, so a kill may have come between a plain write and its record. But a file can be read back.
    fn look_in(&self, out: BorrowedFd) {
        let (len, Some(start)) = (self.len.load(SeqCst), self.place.load(SeqCst).checked_sub(1)) else {
            return;
        };
        if self.printed.load(SeqCst) == len || size_of_file(out).is_none() {
            return;
        }
        let Ok(mut file) = File::open(format!("/proc/self/fd/{}", out.as_raw_fd())) else { return };
        let mut rest = Vec::new();
        file.seek(SeekFrom::Start(start)).and_then(|_| file.read_to_end(&mut rest)).ok();
        // Other programs may have appended lines too.
        if rest
            .split_inclusive(|&byte| byte == b'\n')
            .any(|line| fingerprint(line) == self.fingerprint.load(SeqCst))
        {
            self.printed.store(len, SeqCst);
        }
    }
}

fn fingerprint(line: &[u8]) -> u64 {
    u64::from_le_bytes(*digest(&SHA256, line).as_ref().first_chunk().expect("32 bytes"))
}

/// The size of `out`, if it is an ordinary file.
fn size_of_file(out: BorrowedFd) -> Option<u64> {
    let metadata = File::from(out.try_clone_to_owned().ok()?).metadata().ok()?;
    metadata.is_file().then_some(metadata.len())
}

/// Identifies a message. The number alone does not, since a sender that restarts without its state reuses numbers.
#[derive(Clone, Copy, PartialEq)]
struct Label {
    origin: MessageStreamId,
    seq: u64,
}

/// Prints the messages of a call that has a state file.
pub struct Printer {
    progress: &'static Progress,
    /// A message that the last incarnation printed but did not save in the state file, with its fingerprint. The call
    /// will deliver it again, and it must not be printed twice.
    repeat: Option<(Label, u64)>,
}

impl Printer {
    /// Opens the file beside the `state` with which the `call` was joined. Lines will go to `out`.
    pub fn open(state: &Path, call: &Call, out: impl AsFd) -> Result<Self, Error> {
        let path = state.with_added_extension("printed");
        let progress = map(&path).map_err(|error| Error::State { path, what: error.to_string() })?;
        progress.look_in(out.as_fd());
        let received = |origin| call.resumed_from().map(|saved| saved.received_in(origin));
        Ok(Self::after(progress, received))
    }

    /// Resumes from `progress`.
    /// `received` gives the state file's position in a message stream, if there was a state file.
    fn after(progress: &'static Progress, received: impl FnOnce(MessageStreamId) -> Option<u64>) -> Self {
        let [seq, fingerprint, len, printed, origin] =
            [&progress.seq, &progress.fingerprint, &progress.len, &progress.printed, &progress.origin]
                .map(|field| field.load(SeqCst));
        let origin = origin as MessageStreamId;
        let received = received(origin);
        if received.is_none() {
            progress.len.store(0, SeqCst);
        }
        let is_unrecorded = len > 0 && printed == len && received.is_some_and(|received| seq > received);
        Self { progress, repeat: is_unrecorded.then_some((Label { origin, seq }, fingerprint)) }
    }

    /// The number of the last message printed, if the state file does not record it.
    pub fn unrecorded(&self) -> Option<u64> {
        self.repeat.map(|(label, _)| label.seq)
    }

    /// Writes the `line` for message `seq`, which was just taken from the `call`, unless the last incarnation did.
    /// It waits for a reader who is far behind.
    pub fn print(
        &mut self,
        out: &mut (impl Write + AsFd),
        call: &Call,
        seq: u64,
        line: &[u8],
    ) -> io::Result<()> {
        self.print_once(out, Label { origin: call.stream_in_hand().unwrap_or_default(), seq }, line)
    }

    fn print_once(&mut self, out: &mut (impl Write + AsFd), label: Label, line: &[u8]) -> io::Result<()> {
        let (fingerprint, size) = (fingerprint(line), size_of_file(out.as_fd()));
        if self.repeat.take_if(|last| *last == (label, fingerprint)).is_some() {
            return Ok(());
        }
        let (progress, len) = (self.progress, line.len() as u64);
        progress.len.store(0, SeqCst);
        for (field, value) in [
            (&progress.seq, label.seq),
            (&progress.origin, label.origin.into()),
            (&progress.fingerprint, fingerprint),
            (&progress.printed, 0),
            (&progress.place, size.map_or(0, |size| size + 1)),
            (&progress.len, len),
        ] {
            field.store(value, SeqCst);
        }
        // `sendfile` does not support every kind of output. The rest is written normally, which reports any real
        // failure.
        self.send(out.as_fd(), line).ok();
        out.write_all(&line[progress.printed.load(SeqCst) as usize..])?;
        progress.printed.store(len, SeqCst);
        if size.is_some() {
            // A receipt follows, so the line must survive a power cut.
            out.flush()?;
            File::from(out.as_fd().try_clone_to_owned()?).sync_data()?;
        }
        Ok(())
    }

    fn send(&self, out: BorrowedFd, line: &[u8]) -> io::Result<()> {
        // A new file for each line, since a pipe keeps references to its pages.
        let mut source = File::from(memfd_create("line", MFdFlags::MFD_CLOEXEC)?);
        source.write_all(line)?;
        let (printed, len) = (&self.progress.printed, line.len());
        while printed.load(SeqCst) < len as u64 {
            wait_until_writable(out);
            // SAFETY: both descriptors are open, and `printed` is 64 bits that only this thread uses.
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

/// Returns when `out` can take more.
///
/// A line from `sendfile` takes a whole page of a pipe, which starts with sixteen. So that a reader who is a little
/// behind does not hold up the call's messages, the pipe grows, as far as the system allows.
fn wait_until_writable(out: BorrowedFd) {
    let is_writable = |timeout| poll(&mut [PollFd::new(out, PollFlags::POLLOUT)], timeout) != Ok(0);
    if is_writable(PollTimeout::ZERO) {
        return;
    }
    if backlog(out) < USUAL_BACKLOG
        && let Ok(size) = fcntl(out, FcntlArg::F_GETPIPE_SZ)
    {
        fcntl(out, FcntlArg::F_SETPIPE_SZ(size.saturating_mul(2))).ok();
    }
    is_writable(PollTimeout::NONE);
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

/// The bytes in a pipe that its reader has yet to take.
fn backlog(out: BorrowedFd) -> libc::c_int {
    let mut waiting = 0;
    // SAFETY: this request writes one `int`, or fails.
    unsafe { libc::ioctl(out.as_raw_fd(), libc::FIONREAD, &raw mut waiting) };
    waiting
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label(origin: MessageStreamId, seq: u64) -> Label {
        Label { origin, seq }
    }

    #[test]
    fn the_kernel_itself_records_a_line_and_the_next_incarnation_does_not_print_it_again() {
        let (folder, (reader, mut writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let incarnation =
            |received| Printer::after(map(&folder.path().join("printed")).unwrap(), |_| received);
        let mut first = incarnation(None);
        first.print_once(&mut writer, label(7, 1), b"one\n").unwrap();
        first.progress.printed.store(0, SeqCst);
        assert_eq!(incarnation(Some(0)).unrecorded(), None);
        first.send(writer.as_fd(), b"ONE\n").unwrap();
        assert_eq!([Some(0), Some(1)].map(|received| incarnation(received).unrecorded()), [Some(1), None]);

        let mut second = incarnation(Some(0));
        second.print_once(&mut writer, label(7, 1), b"one\n").unwrap();
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "one\nONE\n");
    }

    #[test]
    fn a_line_that_was_appended_but_not_recorded_is_found_in_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let mut out = OpenOptions::new().append(true).create(true).open(folder.path().join("out")).unwrap();
        let progress = map(&folder.path().join("printed")).unwrap();
        let mut first = Printer::after(progress, |_| None);
        first.print_once(&mut out, label(7, 1), b"same\n").unwrap();
        first.print_once(&mut out, label(7, 2), b"same\n").unwrap();
        for (size, unrecorded) in [(10, Some(2)), (9, None), (5, None)] {
            out.set_len(size).unwrap();
            progress.printed.store(0, SeqCst);
            progress.look_in(out.as_fd());
            assert_eq!(Printer::after(progress, |_| Some(1)).unrecorded(), unrecorded);
        }
    }

    /// A sender that resumes goes on with its numbers, under a mark that the receiver's state file does not know.
    #[test]
    fn the_first_message_of_a_sender_that_resumed_is_not_printed_again() {
        let (folder, (_reader, mut writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let progress = map(&folder.path().join("printed")).unwrap();
        Printer::after(progress, |_| None).print_once(&mut writer, label(8, 1_090), b"line\n").unwrap();
        assert_eq!(Printer::after(progress, |_| Some(0)).unrecorded(), Some(1_090));
    }

    /// A pipe that refuses the plain writes after which a kill would repeat a line.
    struct OnlySentTo(io::PipeWriter);

    impl Write for OnlySentTo {
        fn write(&mut self, _: &[u8]) -> io::Result<usize> {
            Err(io::Error::other("a line was written without being recorded"))
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    impl AsFd for OnlySentTo {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.0.as_fd()
        }
    }

    #[test]
    fn lines_are_recorded_as_they_are_printed_however_far_behind_the_reader_is() {
        let (folder, (reader, writer)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let mut printer = Printer::after(map(&folder.path().join("printed")).unwrap(), |_| None);
        let mut out = OnlySentTo(writer);
        let mut print = |seq| printer.print_once(&mut out, label(7, seq), &[b'.'; 40]).unwrap();

        // Nobody is reading yet. Anyone may make a pipe of 256 pages.
        (0..250).for_each(&mut print);
        let reading = std::thread::spawn(|| io::read_to_string(reader).unwrap());
        (250..5_000).for_each(&mut print);
        drop(out);
        assert_eq!(reading.join().unwrap(), ".".repeat(5_000 * 40));
    }
}
