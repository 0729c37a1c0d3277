//! A TCP socket with a short send queue (`TCP_NOTSENT_LOWAT`), so that media does not age in the kernel.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::arrival::Dating;

/// A stream that keeps to its limit on unsent bytes.
/// Linux applies `TCP_NOTSENT_LOWAT` only when it starts a new buffer, and would add up to 64 KiB to the last one. So
/// each write is marked as the end of a record (`MSG_EOR`), which makes it a buffer of its own.
pub(super) struct Socket(TcpStream, Option<Dating>);

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self(stream, None)
    }

    /// Moves the socket to the current runtime from the one that accepted it, and limits its send queue to
    /// `unsent_bytes`. From now on its input is dated, if there is a `dating`.
    pub fn move_here(&mut self, unsent_bytes: u32, dating: Option<Dating>) -> io::Result<()> {
        self.1 = dating;
        self.0 = TcpStream::from_std(SockRef::from(&self.0).try_clone()?.into())?;
        SockRef::from(&self.0).set_tcp_notsent_lowat(unsent_bytes).ok();
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let outcome = Pin::new(&mut self.0).poll_read(cx, into);
        match &mut self.1 {
            Some(dating) if outcome.is_pending() => dating.on_empty(),
            Some(dating) => dating.on_read(into.filled().len() - before),
            None => {}
        }
        outcome
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let send = || SockRef::from(&self.0).send_with_flags(bytes, libc::MSG_EOR | libc::MSG_NOSIGNAL);
        loop {
            ready!(self.0.poll_write_ready(cx))?;
            match self.0.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return Poll::Ready(outcome),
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
