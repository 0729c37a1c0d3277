//! Standard output, and the test of whether a reader that gives no receipts has what was written to it.

use std::ffi::CStr;
use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use nix::fcntl::{FcntlArg, OFlag, fcntl, open};
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::socket::{SockType, UnixAddr, getsockname, getsockopt, sockopt};
use nix::sys::stat::Mode;

use crate::tcp::LocalConnection;
use crate::unread::Countdown;

/// The kernel tells nobody when a pipe becomes empty, so that is polled, at intervals that grow between these two.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_micros(20), Duration::from_millis(10));

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Pipe,
    /// A Unix socket for streams or sequenced packets. Its queue holds a line until the reader takes it, or closes.
    UnixSocket,
    /// The kernel shows what its reader has left unread.
    LocalTcp(LocalConnection),
    /// A socket that does not show what becomes of a line: TCP to another host, or one for datagrams.
    Opaque,
    File,
    /// A terminal or another device. It has a line as soon as that is written.
    Device,
}

/// Where lines go. Only [`Output::new`] and [`Output::ends_mid_line`] allocate, so a forked process may
/// use the rest.
pub struct Output {
    pub file: File,
    kind: Kind,
    /// Whether it has been opened anew, so that no other run has this very descriptor.
    is_own: bool,
}

impl Output {
    pub fn new(out: BorrowedFd) -> io::Result<Self> {
        let file = File::from(out.try_clone_to_owned()?);
        let file_type = file.metadata()?.file_type();
        let kind = if file_type.is_socket() {
            // On TCP a line would otherwise wait for the delayed acknowledgement of the last.
            nix::sys::socket::setsockopt(&file, sockopt::TcpNoDelay, &true).ok();
            let is_unix = getsockname::<UnixAddr>(file.as_raw_fd()).is_ok();
            match getsockopt(&file, sockopt::SockType) {
                Ok(SockType::Datagram) => Kind::Opaque,
                _ if is_unix => Kind::UnixSocket,
                _ => LocalConnection::find(&out.try_clone_to_owned()?.into())
                    .map_or(Kind::Opaque, Kind::LocalTcp),
            }
        } else if file_type.is_fifo() {
            Kind::Pipe
        } else if file_type.is_file() {
            Kind::File
        } else {
            Kind::Device
        };
        let this = Self { file, kind, is_own: false };
        let reopen = || File::options().write(true).custom_flags(libc::O_NONBLOCK).open(this.link()).ok();
        let own = (kind == Kind::Pipe).then(reopen).flatten();
        Ok(own.map_or(this, |file| Self { file, kind, is_own: true }))
    }

    /// Tells this pipe, socket or file from others.
    pub fn identity(&self) -> u64 {
        self.file.metadata().map_or(0, |it| identity(&it))
    }

    /// Its size, if it is an ordinary file.
    pub fn size(&self) -> Option<u64> {
        self.file.metadata().ok().filter(Metadata::is_file).map(|it| it.len())
    }

    /// Whether it is an ordinary file whose last line has no end.
    pub fn ends_mid_line(&self) -> bool {
        let mut last = [b'\n'];
        let mut read = |size: u64| File::open(self.link())?.read_at(&mut last, size.saturating_sub(1));
        self.size().is_some_and(|size| read(size).is_ok()) && last != [b'\n']
    }

    /// A name by which it can be opened again.
    fn link(&self) -> String {
        format!("/proc/self/fd/{}", self.file.as_raw_fd())
    }

    /// Writes all of `bytes`, even if some process has made the output non-blocking. Returns whether that took one write,
    /// so that no other program's bytes can lie among them.
    pub fn write(&self, bytes: &[u8]) -> io::Result<bool> {
        let (mut rest, mut writes) = (bytes, 0);
        while !rest.is_empty() {
            match (&self.file).write(rest) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => (rest, writes) = (&rest[written..], writes + 1),
                Err(error) if is_transient(&error) => self.wait_until_writable(),
                Err(error) => return Err(error),
            }
        }
        Ok(writes == 1)
    }

    fn wait_until_writable(&self) {
        poll(&mut [PollFd::new(self.file.as_fd(), PollFlags::POLLOUT)], PollTimeout::NONE).ok();
    }

    /// Grows a pipe to hold `len` bytes, so that a line need not wait half written.
    pub fn grow(&self, len: usize) {
        let len = len.try_into().unwrap_or(libc::c_int::MAX);
        if fcntl(&self.file, FcntlArg::F_GETPIPE_SZ).is_ok_and(|size| size < len) {
            fcntl(&self.file, FcntlArg::F_SETPIPE_SZ(len)).ok();
        }
    }

    /// Waits for the reader to take all earlier lines, so that one which reads ahead gets no message while it is busy.
    pub fn wait_until_empty(&self, is_wanted: impl Fn() -> bool) -> io::Result<()> {
        if self.kind == Kind::File { Ok(()) } else { self.wait_until_read(|queued| queued == 0, is_wanted) }
    }

    /// Returns once the app has the line that was just written: a file is synced, or the reader has read it. It fails if
    /// that is in doubt for good, or is no longer wanted.
    pub fn hand_over(&self, is_wanted: impl Fn() -> bool) -> io::Result<()> {
        let mut countdown = Countdown::default();
        self.wait_until_read(|queued| countdown.has_run_out(queued), is_wanted)
    }

    fn wait_until_read(
        &self,
        mut is_read: impl FnMut(u32) -> bool,
        is_wanted: impl Fn() -> bool,
    ) -> io::Result<()> {
        let (began, closed) = (Instant::now(), PollFlags::POLLERR | PollFlags::POLLHUP);
        let reads = self.watch_reads();
        loop {
            let (is_done, has_failed) = match self.kind {
                Kind::Device => return Ok(()),
                Kind::File => return self.file.sync_data(),
                Kind::Opaque => return Err(io::ErrorKind::Unsupported.into()),
                Kind::LocalTcp(connection) => {
                    // In this order, a line that is on its way can't pass for read.
                    let has_arrived = self.queued(libc::TIOCOUTQ) == 0 || connection.has_arrived();
                    let unread = connection.unread().ok();
                    (has_arrived && unread == Some(Some(0)), unread == Some(None) || self.shows(closed))
                }
                // A pipe keeps its bytes when its reader dies.
                Kind::Pipe => {
                    let has_no_reader = self.shows(closed);
                    let is_done = is_read(self.queued(libc::FIONREAD) as u32);
                    (is_done, has_no_reader && !is_done)
                }
                // A close empties the queue too, so a line counts only if its reader is still there afterwards. Linux
                // counts one byte of a buffer that it is just freeing, and every buffer's size is even.
                Kind::UnixSocket => (is_read(self.queued(libc::TIOCOUTQ) as u32 & !1), self.shows(closed)),
            };
            if has_failed || !is_wanted() {
                return Err(io::ErrorKind::BrokenPipe.into());
            } else if is_done {
                return Ok(());
            }
            match &reads {
                Some(reads) => _ = reads.wait(&mut [EpollEvent::empty()], LOOK_EVERY.1.as_millis() as u8),
                None => std::thread::sleep((began.elapsed() / 8).clamp(LOOK_EVERY.0, LOOK_EVERY.1)),
            }
        }
    }

    /// Wakes at each read of a Unix socket, so that little time is left for its reader to close unseen.
    fn watch_reads(&self) -> Option<Epoll> {
        (self.kind == Kind::UnixSocket).then_some(())?;
        let reads = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).ok()?;
        reads.add(&self.file, EpollEvent::new(EpollFlags::EPOLLOUT | EpollFlags::EPOLLET, 0)).ok()?;
        Some(reads)
    }

    /// Waits until no other `connect` is handing a line to this reader, and keeps them out until the result is dropped. A
    /// queue shows only whether all of it has been read, and not whose line is left.
    pub fn take_turn(&self) -> Turn {
        let has_queue = !matches!(self.kind, Kind::File | Kind::Device);
        let turn = Turn(self.file.try_clone().ok().filter(|_| has_queue));
        // The first kind of lock lasts while any process has the descriptor. The second belongs to this process, so it also
        // parts those that have inherited one descriptor.
        let (whole, kind) = (
            whole_lock(libc::F_WRLCK),
            if self.is_own { FcntlArg::F_OFD_SETLKW } else { FcntlArg::F_SETLKW },
        );
        while turn.0.as_ref().map(|file| fcntl(file, kind(&whole))) == Some(Err(nix::Error::EINTR)) {}
        turn
    }

    /// Copies all that is in a pipe which has no reader into `room`.
    pub fn peek<'a>(&self, room: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (pipe, room) = self.open_abandoned(room)?;
        let (mut copy, inlet) = io::pipe()?;
        fcntl(&inlet, FcntlArg::F_SETPIPE_SZ(fcntl(&pipe, FcntlArg::F_GETPIPE_SZ)?))?;
        // SAFETY: both descriptors are open. If it fails or copies less, so does the read.
        unsafe { libc::tee(pipe.as_raw_fd(), inlet.as_raw_fd(), room.len(), libc::SPLICE_F_NONBLOCK) };
        drop(inlet);
        copy.read_exact(room)?;
        Ok(room)
    }

    /// Moves it there. The pipe can be written to for as long as the file that is returned is open.
    pub fn drain<'a>(&self, room: &'a mut [u8]) -> io::Result<(File, &'a [u8])> {
        let (mut pipe, room) = self.open_abandoned(room)?;
        let len = pipe.read(room)?;
        Ok((pipe, &room[..len]))
    }

    /// Opens the other end of a pipe that has no reader, and cuts `room` to the length of its contents.
    fn open_abandoned<'a>(&self, room: &'a mut [u8]) -> io::Result<(File, &'a mut [u8])> {
        let is_abandoned = self.kind == Kind::Pipe && self.shows(PollFlags::POLLERR);
        let room = room.get_mut(..self.queued(libc::FIONREAD) as usize).filter(|_| is_abandoned);
        let room = room.ok_or(io::ErrorKind::Unsupported)?;
        Ok((self.open_to_read()?, room))
    }

    fn open_to_read(&self) -> io::Result<File> {
        let mut link = [0; 32];
        write!(&mut link[..], "/proc/self/fd/{}", self.file.as_raw_fd())?;
        let link = CStr::from_bytes_until_nul(&link).or(Err(io::ErrorKind::InvalidFilename))?;
        let flags = OFlag::O_RDONLY | OFlag::O_NONBLOCK | OFlag::O_CLOEXEC;
        Ok(open(link, flags, Mode::empty())?.into())
    }

    fn shows(&self, flags: PollFlags) -> bool {
        let mut watched = [PollFd::new(self.file.as_fd(), PollFlags::empty())];
        while poll(&mut watched, PollTimeout::ZERO) == Err(nix::Error::EINTR) {}
        watched[0].revents().is_some_and(|shown| shown.intersects(flags))
    }

    fn queued(&self, request: libc::Ioctl) -> libc::c_int {
        let mut bytes = 0;
        // SAFETY: both requests that are used write one `int`, or fail.
        unsafe { libc::ioctl(self.file.as_raw_fd(), request, &raw mut bytes) };
        bytes
    }
}

/// See [`Output::take_turn`].
pub struct Turn(Option<File>);

impl Drop for Turn {
    /// A process's lock ends as the descriptor is closed.
    fn drop(&mut self) {
        self.0.iter().for_each(|file| _ = fcntl(file, FcntlArg::F_OFD_SETLK(&whole_lock(libc::F_UNLCK))));
    }
}

/// A lock of this `kind` on all of a file.
pub fn whole_lock(kind: libc::c_int) -> libc::flock {
    // SAFETY: it is plain numbers, and zeros mean from the start to the end.
    libc::flock { l_type: kind as _, ..unsafe { std::mem::zeroed() } }
}

/// Whether a call that failed so can simply be made again, once its descriptor is ready.
pub fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted)
}

/// Whether only the app's receipts can show what has become of a line on standard output.
pub fn needs_receipts() -> bool {
    Output::new(io::stdout().as_fd()).is_ok_and(|it| it.kind == Kind::Opaque)
}

/// Whether standard error goes to the very pipe or socket that messages are printed to.
pub fn shares_output_with_errors() -> bool {
    let [out, errors] = [io::stdout().as_fd(), io::stderr().as_fd()]
        .map(|it| File::from(it.try_clone_to_owned().ok()?).metadata().ok());
    out.zip(errors).is_some_and(|(out, errors)| {
        identity(&out) == identity(&errors) && (out.file_type().is_fifo() || out.file_type().is_socket())
    })
}

fn identity(metadata: &Metadata) -> u64 {
    metadata.dev().rotate_left(32) ^ metadata.ino()
}
