//! A TCP socket with a short send queue (`TCP_NOTSENT_LOWAT`), so that media does not age in the kernel. Nor is a frame
//! written once it has expired, wherever the thread is paused.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::arrival::Dating;
use crate::clock::since_boot;
use crate::udp::expiry;

const FLAGS: libc::c_int = libc::MSG_EOR | libc::MSG_NOSIGNAL;

/// TLS numbers a frame before it is written, and one that then expires costs the connection. So it needs this to spare.
const TLS_MARGIN: Duration = Duration::from_millis(25);

/// When the frame that is being written to a connection expires, counted from boot.
#[derive(Clone, Default)]
pub(crate) struct Expiry {
    at: Arc<Mutex<Option<Duration>>>,
    is_tls: bool,
}

impl Expiry {
    pub fn new(is_tls: bool) -> Self {
        Self { is_tls, ..Self::default() }
    }

    /// Sets it for the next frame, which must be written and flushed at once. Says whether that is in time.
    pub fn begin(&self, at: Option<Duration>) -> bool {
        let margin = if self.is_tls { TLS_MARGIN } else { Duration::ZERO };
        let is_in_time = at.is_none_or(|at| since_boot() + margin < at);
        self.replace(at.filter(|_| is_in_time));
        is_in_time
    }

    fn replace(&self, at: Option<Duration>) -> Option<Duration> {
        std::mem::replace(&mut self.at.lock().expect("one thread uses it"), at)
    }
}

/// A stream that keeps to its limit on unsent bytes.
/// Linux applies `TCP_NOTSENT_LOWAT` only when it starts a new buffer, and would add up to 64 KiB to the last one. So
/// each write is marked as the end of a record (`MSG_EOR`), which makes it a buffer of its own.
pub(super) struct Socket(TcpStream, Option<Dating>, Expiry);

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self(stream, None, Expiry::default())
    }

    /// Moves the socket to the current runtime from the one that accepted it, and limits its send queue to
    /// `unsent_bytes`. From now on its input is dated, if there is a `dating`.
    pub fn move_here(&mut self, unsent_bytes: u32, dating: Option<Dating>, expiry: Expiry) -> io::Result<()> {
        (self.1, self.2) = (dating, expiry);
        self.0 = TcpStream::from_std(SockRef::from(&self.0).try_clone()?.into())?;
        SockRef::from(&self.0).set_tcp_notsent_lowat(unsent_bytes).ok();
        Ok(())
    }

    /// Writes the start of a frame, unless it expires first. Then it counts as written, or over TLS is an error.
    fn send_until(&self, bytes: &[u8], at: Duration) -> io::Result<usize> {
        // SAFETY: all zeros is a valid header.
        let (mut message, mut slice): (libc::msghdr, _) =
            (unsafe { std::mem::zeroed() }, IoSlice::new(bytes));
        (message.msg_iov, message.msg_iovlen) = ((&raw mut slice).cast(), 1);
        // SAFETY: the message points at `slice`, which is laid out as an `iovec`.
        let outcome = unsafe { expiry::send(self.0.as_raw_fd(), &message, FLAGS, at) };
        outcome.unwrap_or(if self.2.is_tls { Err(io::ErrorKind::TimedOut.into()) } else { Ok(bytes.len()) })
    }
}

/// A bound on the connection's RTT, by the kernel's estimate and its variation (RFC 6298).
fn round_trip(stream: &TcpStream) -> Duration {
    // SAFETY: it is all integers.
    let (mut info, mut len): (libc::tcp_info, _) =
        (unsafe { std::mem::zeroed() }, size_of::<libc::tcp_info>() as _);
    // SAFETY: the kernel writes at most `len` bytes.
    let status = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut len,
        )
    };
    let micros = u64::from(info.tcpi_rtt) + 2 * u64::from(info.tcpi_rttvar);
    if status == 0 { Duration::from_micros(micros) } else { Duration::from_secs(1) }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let outcome = Pin::new(&mut self.0).poll_read(cx, into);
        let Self(stream, dating, _) = &mut *self;
        match dating {
            Some(dating) if outcome.is_pending() => dating.on_empty(),
            Some(dating) => dating.on_read(into.filled().len() - before, || round_trip(stream)),
            None => {}
        }
        outcome
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let is_blocked = |outcome: &io::Result<_>| {
            outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
        };
        // A full socket must not cost a TLS connection, so there only the first try has an expiry.
        if let Some(at) = self.2.is_tls.then(|| self.2.replace(None)).flatten() {
            let outcome = self.send_until(bytes, at);
            if !is_blocked(&outcome) {
                return Poll::Ready(outcome);
            }
        }
        let send = || {
            let at = self.2.replace(None);
            let plainly = || SockRef::from(&self.0).send_with_flags(bytes, FLAGS);
            at.map_or_else(plainly, |at| self.send_until(bytes, at)).inspect_err(|_| _ = self.2.replace(at))
        };
        loop {
            ready!(self.0.poll_write_ready(cx))?;
            let outcome = self.0.try_io(Interest::WRITABLE, send);
            if !is_blocked(&outcome) {
                return Poll::Ready(outcome);
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn a_frame_is_not_written_by_a_thread_that_was_held_up_after_its_last_look_at_the_clock() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let outcomes = [false, true].map(|is_tls| {
            runtime.block_on(async {
                let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
                let expiry = Expiry::new(is_tls);
                let mut socket = Socket(listener.accept().await.unwrap().0, None, expiry.clone());
                let (soon, mut heard) = (TLS_MARGIN * 2, String::new());
                assert!(expiry.begin(Some(since_boot() + soon * 1_000)));
                socket.write_all(b"timely ").await.unwrap();
                while !expiry.begin(Some(since_boot() + soon)) {}
                std::thread::sleep(soon);
                if socket.write_all(b"late ").await.is_ok() && expiry.begin(None) {
                    socket.write_all(b"next").await.unwrap();
                }
                drop(socket);
                client.read_to_string(&mut heard).await.unwrap();
                heard
            })
        });
        assert_eq!(outcomes, ["timely next", "timely "]);
    }
}
