use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;
use std::thread;

use nix::libc;

use super::*;

fn incarnation(folder: &Path, out: impl AsFd, received: Option<u64>) -> Printer {
    let progress = progress::map(&folder.join("printed")).unwrap();
    Printer::after(out, Proof::Reading, progress, |_| received).unwrap()
}

fn deliver(printer: &mut Printer, seq: u64, line: &[u8]) -> io::Result<()> {
    printer.deliver_once(Label::new(7, seq, line), line)
}

/// A pipe, and what is read from it until it closes.
fn read_pipe() -> (io::PipeWriter, thread::JoinHandle<String>) {
    let (reader, writer) = io::pipe().unwrap();
    (writer, thread::spawn(|| io::read_to_string(reader).unwrap()))
}

fn appended(folder: &Path) -> File {
    OpenOptions::new().append(true).create(true).open(folder.join("out")).unwrap()
}

fn wait_for_bytes(reader: impl AsFd) {
    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    poll(&mut [PollFd::new(reader.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
}

/// Whether `line` comes to count as read, if `app` runs once it is in the output.
fn counts_as_read<R: AsFd + Send>(
    reader: R,
    out: impl AsFd,
    line: &[u8],
    app: impl FnOnce(R) + Send,
) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let mut printer = incarnation(folder.path(), out, None);
    let is_delivered = thread::scope(|scope| {
        scope.spawn(|| {
            wait_for_bytes(&reader);
            app(reader)
        });
        deliver(&mut printer, 1, line).is_ok()
    });
    assert_eq!(printer.lines.progress.is_with_the_app(), is_delivered);
    is_delivered
}

#[test]
fn a_line_that_the_app_has_is_not_printed_again_by_the_next_incarnation() {
    let (folder, (writer, read)) = (tempfile::tempdir().unwrap(), read_pipe());
    let incarnation = |received| incarnation(folder.path(), &writer, received);
    deliver(&mut incarnation(None).with_writer().unwrap(), 1, b"one\n").unwrap();
    assert_eq!([Some(0), Some(1)].map(|received| incarnation(received).unrecorded()), [Some(1), None]);

    deliver(&mut incarnation(Some(0)), 1, b"one\n").unwrap();
    deliver(&mut incarnation(Some(0)), 1, b"another with that number\n").unwrap();
    drop(writer);
    assert_eq!(read.join().unwrap(), "one\nanother with that number\n");
}

/// The writer was killed too, or the power failed. The line is in its file, but nothing says so.
#[test]
fn a_line_in_doubt_is_printed_again() {
    let folder = tempfile::tempdir().unwrap();
    let MessageLines { out, progress, incarnation: first, .. } =
        incarnation(folder.path(), appended(folder.path()), None).lines;
    progress.begin(first, Label::new(7, 1, b"one\n"), 4, out.identity());
    progress.writing(first, || out.write(b"one\n")).unwrap();
    deliver(&mut incarnation(folder.path(), appended(folder.path()), Some(0)), 1, b"one\n").unwrap();
    assert_eq!(fs::read_to_string(folder.path().join("out")).unwrap(), "one\none\n");
}

#[test]
fn a_writer_does_not_begin_a_line_once_its_call_has_been_killed() {
    let folder = tempfile::tempdir().unwrap();
    let mut lines = incarnation(folder.path(), appended(folder.path()), None).lines;
    lines.progress.begin(lines.incarnation, Label::new(7, 1, b"one\n"), 4, 0);
    lines.unread.set(b"one\n").unwrap();
    lines.hand_over(&|| false).unwrap_err();
    assert_eq!((lines.out.size(), lines.progress.is_with_the_app()), (Some(0), false));
}

#[test]
fn with_receipts_no_line_counts_for_having_been_printed() {
    let folder = tempfile::tempdir().unwrap();
    let (out, progress) = (appended(folder.path()), progress::map(&folder.path().join("printed")).unwrap());
    for proof in [Proof::Receipt, Proof::Reading, Proof::Receipt] {
        deliver(&mut Printer::after(&out, proof, progress, |_| Some(0)).unwrap(), 1, b"one\n").unwrap();
    }
    assert_eq!(out.metadata().unwrap().len(), 12);
}

#[test]
fn the_records_of_released_programs_are_read() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/formats/printed");
    for release in ["84367a9", "857a11e", "61ee3f41"] {
        let folder = tempfile::tempdir().unwrap();
        fs::copy(samples.join(release).join("state.printed"), folder.path().join("printed")).unwrap();
        assert_eq!(
            incarnation(folder.path(), appended(folder.path()), Some(1)).unrecorded(),
            Some(2),
            "{release}"
        );
    }
}

#[test]
fn runs_that_share_a_file_and_its_offset_overwrite_no_line() {
    const LINES: u64 = 5_000;
    // A file in memory, since each line is synced.
    let out = File::from(nix::sys::memfd::memfd_create("out", nix::sys::memfd::MFdFlags::empty()).unwrap());
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let folder = tempfile::tempdir().unwrap();
                let mut printer = incarnation(folder.path(), &out, None);
                (1..=LINES).for_each(|seq| deliver(&mut printer, seq, b"line\n").unwrap());
            });
        }
    });
    assert_eq!(out.metadata().unwrap().len(), 4 * 5 * LINES);
}

/// A sender that resumes goes on with its numbers, under a mark that the receiver's state file does not know.
#[test]
fn the_first_message_of_a_sender_that_resumed_is_not_printed_again() {
    let (folder, (writer, _)) = (tempfile::tempdir().unwrap(), read_pipe());
    deliver(&mut incarnation(folder.path(), &writer, None), 1_090, b"line\n").unwrap();
    assert_eq!(incarnation(folder.path(), &writer, Some(0)).unrecorded(), Some(1_090));
}

#[test]
fn a_pipe_takes_the_longest_line_in_one_write() {
    let (reader, writer) = io::pipe().unwrap();
    let line = [b'.'; 6 * sdk::MAX_MESSAGE + 100];
    let read_at_once =
        |mut reader: io::PipeReader| assert_eq!(reader.read(&mut [0; 1 << 18]).unwrap(), line.len());
    assert!(counts_as_read(reader, writer, &line, read_at_once));
}

#[test]
fn a_line_that_was_cut_short_is_ended_once_and_only_in_the_output_that_has_it() {
    let (folder, (mut ours, theirs)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
    let first = incarnation(folder.path(), &theirs, None).lines;
    first.progress.begin(first.incarnation, Label::new(7, 1, b""), 5_000, first.out.identity());
    let killed = || first.out.write(b"{}").and(Err::<(), _>(io::ErrorKind::Other.into()));
    first.progress.writing(first.incarnation, killed).unwrap_err();
    let (other, read) = read_pipe();
    incarnation(folder.path(), other, Some(0)).print(b"[]\n").unwrap();
    assert_eq!(read.join().unwrap(), "[]\n");

    (0..2).for_each(|_| incarnation(folder.path(), &theirs, Some(0)).print(b"[]\n").unwrap());
    drop((first, theirs));
    let mut text = String::new();
    ours.read_to_string(&mut text).unwrap();
    assert_eq!(text, "{} (cut short)\n[]\n[]\n");

    appended(folder.path()).write_all(b"{}").unwrap();
    (0..2).for_each(|_| incarnation(folder.path(), appended(folder.path()), None).print(b"[]\n").unwrap());
    assert_eq!(fs::read_to_string(folder.path().join("out")).unwrap(), text);
}

/// A lock of the other kind stands for another process's.
#[test]
fn no_other_run_gets_a_turn_at_a_pipe_until_its_line_has_been_read() {
    use nix::fcntl::{FcntlArg, fcntl};
    let (reader, writer) = io::pipe().unwrap();
    let gets_a_turn =
        || fcntl(&writer, FcntlArg::F_OFD_SETLK(&crate::output::whole_lock(libc::F_WRLCK))).is_ok();
    assert!(counts_as_read(&reader, &writer, b"one\n", |mut reader| {
        assert!(!gets_a_turn());
        reader.read_exact(&mut [0; 4]).unwrap();
    }));
    assert!(gets_a_turn());
}

#[test]
fn a_line_that_its_reader_left_in_a_named_pipe_is_taken_back_whole_or_in_part() {
    for read in [0, 2] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pipe");
        nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let open = || File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
        let (reader, shell) = (open(), File::create(&path).unwrap());
        assert!(!counts_as_read(reader, &shell, b"unread\n", |mut reader| {
            (&shell).write_all(b"another's\n").unwrap();
            reader.read_exact(&mut vec![0; read]).unwrap();
        }));
        let mut left = String::new();
        open().read_to_string(&mut left).unwrap_err();
        assert_eq!(left, "another's\n");
    }
}

/// Nobody looks at the pipe until its reader is dead.
#[test]
fn a_line_among_those_of_others_counts_as_read_from_its_last_byte_on() {
    for (before, read) in ["", "first\n", "no end"].into_iter().flat_map(|it| (0..14).map(move |n| (it, n))) {
        let (unread, (mut reader, mut writer)) = (Unread::new().unwrap(), io::pipe().unwrap());
        unread.set(b"{one}\n").unwrap();
        write!(writer, "{before}{{one}}\n{{another}}\n").unwrap();
        reader.read_exact(&mut vec![0; read]).unwrap();
        drop(reader);
        let out = Output::new(writer.as_fd()).unwrap();
        let is_read = out.hand_over(|| true).is_ok() || unread.was_read_from(&out);
        assert_eq!(is_read, read >= before.len() + 6, "{before:?}, {read}");
    }
}

/// Linux tells of unread bytes only by an error, which any other user of the socket may take first.
#[test]
fn a_line_in_a_socket_whose_reader_has_closed_is_in_doubt() {
    for (read, takes_error) in [(0, false), (0, true), (4, false)] {
        let (mut reader, mut writer) = UnixStream::pair().unwrap();
        writer.write_all(b"one\n").unwrap();
        reader.read_exact(&mut vec![0; read]).unwrap();
        drop(reader);
        // A process that another test has forked may hold the reader for a moment.
        wait_for_bytes(&writer);
        if takes_error {
            writer.take_error().unwrap().unwrap();
        }
        Output::new(writer.as_fd()).unwrap().hand_over(|| true).unwrap_err();
    }
}

#[test]
fn a_line_in_a_socket_counts_as_read_though_a_later_one_is_not() {
    for read in [0, 3, 4] {
        let (reader, writer) = UnixStream::pair().unwrap();
        (&writer).write_all(b"one\n").unwrap();
        // The app takes a step after each look.
        let looks = std::cell::Cell::new(0);
        let is_wanted = || {
            match looks.replace(looks.get() + 1) {
                0 => (&writer).write_all(b"another's\n").unwrap(),
                1 => (&reader).read_exact(&mut vec![0; read]).unwrap(),
                _ => {}
            }
            looks.get() < 5
        };
        assert_eq!(Output::new(writer.as_fd()).unwrap().hand_over(is_wanted).is_ok(), read == 4);
    }
}
