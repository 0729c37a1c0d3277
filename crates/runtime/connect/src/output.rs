//! Standard output, and the test of whether the app has what was written to it.

use std::ffi::CStr;
use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use nix::fcntl::{FcntlArg, OFlag, fcntl, open};
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{SockType, getsockopt, sockopt};
use nix::sys::stat::Mode;

use crate::tcp;
use crate::unread::Countdown;

/// The kernel tells nobody when a pipe becomes empty, so that is polled, at intervals that grow between these two.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_micros(20), Duration::from_millis(10));

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Pipe,
    /// A socket. A reader that leaves bytes unread resets it, which shows as one of these flags.
    Socket(PollFlags),
    /// A TCP socket, with its own address and that of a reader on this host, and that reader's device.
    Tcp(SocketAddr, SocketAddr, u32),
    /// A socket that does not show what becomes of a line: TCP to elsewhere, or one for datagrams.
    Blind,
    File,
    /// A terminal or another device. It has a line as soon as that is written.
    Device,
}

/// Where lines go. Only [`Output::new`] and [`Output::link`] allocate, so a forked process may use the rest.
pub struct Output {
    pub file: File,
    kind: Kind,
    /// Whether it has been opened anew, so that no other run has this very descriptor.
    is_own: bool,
}

impl Output {
    pub fn new(out: BorrowedFd) -> io::Result<Self> {
        let file = File::from(out.try_clone_to_owned()?);
        let (metadata, socket) = (file.metadata()?, TcpStream::from(out.try_clone_to_owned()?));
        let is_stream = getsockopt(&file, sockopt::SockType) == Ok(SockType::Stream);
        let kind = if getsockopt(&file, sockopt::SockType) == Ok(SockType::Datagram) {
            Kind::Blind
        } else if let (Ok(ours), Ok(theirs)) = (socket.local_addr(), socket.peer_addr()) {
            // Or a line would wait for the delayed acknowledgement of the last.
            socket.set_nodelay(true).ok();
            tcp::device_of(ours, theirs).map_or(Kind::Blind, |device| Kind::Tcp(ours, theirs, device))
        } else if metadata.file_type().is_socket() {
            // Reading a socket clears its error, so if it is also some process's input, any close may have been a reset.
            // Our own `Input` leaves the error of a stream.
            let (name, us) = (format!("socket:[{}]", metadata.ino()), std::fs::read_link("/proc/self").ok());
            let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten().filter(|it| {
                let name = it.file_name();
                name.as_encoded_bytes()[0].is_ascii_digit() && !(is_stream && us == Some(name.into()))
            });
            let mut inputs = processes.flat_map(|process| process.path().join("fd/0").read_link());
            let is_read = inputs.any(|input| input.as_os_str() == name.as_str());
            Kind::Socket(if is_read { PollFlags::POLLERR | PollFlags::POLLHUP } else { PollFlags::POLLERR })
        } else if metadata.file_type().is_fifo() {
            Kind::Pipe
        } else if metadata.is_file() {
            Kind::File
        } else {
            Kind::Device
        };
        let this = Self { file, kind, is_own: false };
        let reopen = || File::options().write(true).custom_flags(libc::O_NONBLOCK).open(this.link()).ok();
        let own = (kind == Kind::Pipe).then(reopen).flatten();
        Ok(own.map_or(this, |file| Self { file, kind, is_own: true }))
    }

    /// Whether a line can be lost beyond it without a sign.
    pub fn is_blind(&self) -> bool {
        self.kind == Kind::Blind
    }

    /// Tells this pipe, socket or file from others.
    pub fn identity(&self) -> u64 {
        self.file.metadata().map_or(0, |it| identity(&it))
    }

    /// Its size, if it is an ordinary file.
    pub fn size(&self) -> Option<u64> {
        self.file.metadata().ok().filter(Metadata::is_file).map(|it| it.len())
    }

    /// Where the next line will go, if it is an ordinary file. That is beyond its end if it was emptied under us.
    pub fn place(&self) -> Option<u64> {
        let size = self.size()?;
        let appends = fcntl(&self.file, FcntlArg::F_GETFL).is_ok_and(|flags| flags & libc::O_APPEND != 0);
        Some(if appends { size } else { size.max((&self.file).stream_position().unwrap_or(0)) })
    }

    /// A name by which it can be opened again.
    pub fn link(&self) -> String {
        format!("/proc/self/fd/{}", self.file.as_raw_fd())
    }

    /// Writes all of `bytes`, even if some process has made the output non-blocking.
    pub fn write(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match (&self.file).write(bytes) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => bytes = &bytes[written..],
                Err(error) if is_transient(&error) => self.wait_until_writable(),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn wait_until_writable(&self) {
        poll(&mut [PollFd::new(self.file.as_fd(), PollFlags::POLLOUT)], PollTimeout::NONE).ok();
    }

    /// Waits for the reader to take the earlier lines, and grows a pipe to hold `len` bytes. A kill then cuts no line in
    /// it, and a reader that reads ahead gets no message while it is busy with an earlier line.
    pub fn make_room(&self, len: usize) -> io::Result<()> {
        let len = len.try_into().unwrap_or(libc::c_int::MAX);
        if fcntl(&self.file, FcntlArg::F_GETPIPE_SZ).is_ok_and(|size| size < len) {
            fcntl(&self.file, FcntlArg::F_SETPIPE_SZ(len)).ok();
        }
        if self.kind == Kind::File { Ok(()) } else { self.hand_over(None, || true) }
    }

    /// Returns once the app has all that was written: a file is synced, or the reader has read it. It fails if that
    /// can no longer happen, or is no longer wanted. With a `countdown`, it need not wait for what others write later.
    pub fn hand_over(&self, countdown: Option<&Countdown>, is_wanted: impl Fn() -> bool) -> io::Result<()> {
        let is_read = |queued: libc::c_int| countdown.map_or(queued == 0, |it| it.has_run_out(queued as u32));
        let (began, broken) = (Instant::now(), PollFlags::POLLERR | PollFlags::POLLHUP);
        loop {
            // A socket's queue is also emptied by a reset, so that is looked for afterwards. A pipe keeps its bytes.
            let (is_empty, has_failed) = match self.kind {
                Kind::Device => return Ok(()),
                Kind::File => return self.file.sync_data(),
                Kind::Pipe => {
                    let has_no_reader = self.shows(broken);
                    let is_empty = is_read(self.queued(libc::FIONREAD));
                    (is_empty, has_no_reader && !is_empty)
                }
                Kind::Socket(reset) => {
                    // A write that is under way at a reset clears the error, as a read does.
                    let queued = self.queued(libc::TIOCOUTQ);
                    let half = getsockopt(&self.file, sockopt::SndBuf).unwrap_or(0) / 2;
                    let is_shared = countdown.is_some_and(|it| it.shows_a_writer(queued as u32, half as u32));
                    (is_read(queued), self.shows(if is_shared { broken } else { reset }))
                }
                Kind::Blind => (self.queued(libc::TIOCOUTQ) == 0, self.shows(broken)),
                Kind::Tcp(ours, theirs, device) => {
                    let has_left = self.queued(libc::TIOCOUTQ) == 0 || tcp::has_arrived(ours, theirs, device);
                    let unread = tcp::unread(ours, theirs, device);
                    (
                        has_left && matches!(unread, Ok(Some(0))),
                        matches!(unread, Ok(None)) || self.shows(broken),
                    )
                }
            };
            if has_failed || !is_wanted() {
                return Err(io::ErrorKind::BrokenPipe.into());
            } else if is_empty {
                return Ok(());
            }
            std::thread::sleep((began.elapsed() / 8).clamp(LOOK_EVERY.0, LOOK_EVERY.1));
        }
    }

    /// Waits until no other `connect` is handing a line to this reader, and keeps them out until the result is dropped. A
    /// queue shows only whether all of it has been read, and not whose line is left.
    pub fn take_turn(&self) -> Turn {
        let has_queue = !matches!(self.kind, Kind::File | Kind::Device);
        let turn = Turn(self.file.try_clone().ok().filter(|_| has_queue));
        // The first kind of lock lasts while the watcher has the descriptor. The second belongs to this process, so it also
        // parts those that have inherited one descriptor.
        let (whole, kind) = (
            whole_lock(libc::F_WRLCK),
            if self.is_own { FcntlArg::F_OFD_SETLKW } else { FcntlArg::F_SETLKW },
        );
        while turn.0.as_ref().map(|file| fcntl(file, kind(&whole))) == Some(Err(nix::Error::EINTR)) {}
        turn
    }

    /// Takes a turn that has ended with a kill again, if it is free, until this process ends. The less that other runs write
    /// behind the line, the less can hide that it was read.
    pub fn resume_turn(&self) {
        if matches!(self.kind, Kind::Socket(_)) {
            fcntl(&self.file, FcntlArg::F_SETLK(&whole_lock(libc::F_WRLCK))).ok();
        }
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

    /// Copies what a file holds from `place` on into `room`, as far as it fits.
    pub fn read_back<'a>(&self, place: u64, room: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let len = self.open_to_read()?.read_at(room, place)?;
        Ok(&room[..len])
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

/// Whether standard output is one that can lose a line without a sign, so that its message is called delivered.
pub fn is_output_blind() -> bool {
    Output::new(io::stdout().as_fd()).is_ok_and(|it| it.is_blind())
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
