//! A TCP socket with a short send queue (`TCP_NOTSENT_LOWAT`), so that media does not age in the kernel. Nor is a frame
//! written once it has expired, wherever the thread is paused, or while the connection is stalled.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use net::expiry;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::arrival::Dating;
use super::unacknowledged::Unacknowledged;
use crate::clock::since_boot;

const FLAGS: libc::c_int = libc::MSG_EOR | libc::MSG_NOSIGNAL;

/// TLS numbers a frame before it is written, and one that then expires costs the connection. So it needs this to spare.
const TLS_MARGIN: Duration = Duration::from_millis(25);

/// When the frame that is being written to a connection expires, counted from boot.
#[derive(Clone, Default)]
pub(crate) struct Expiry {
    at: Arc<Mutex<Option<Duration>>>,
    is_tls: bool,
    expired: Arc<AtomicU64>,
}

impl Expiry {
    pub fn new(is_tls: bool) -> Self {
        Self { is_tls, ..Self::default() }
    }

    /// Writes a `frame` to this connection's `stream`, unless it expires `at` a time before that can be done.
    pub async fn write(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        frame: &[u8],
        at: Option<Duration>,
    ) -> io::Result<()> {
        // A flush waits out a stall. That must be over before TLS has numbered the frame.
        stream.flush().await?;
        if self.begin(at) {
            stream.write_all(frame).await?;
            stream.flush().await?;
        } else {
            self.expired.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    /// How many frames have expired since this was last asked.
    pub fn take_expired(&self) -> u64 {
        self.expired.swap(0, Relaxed)
    }

    /// Sets it for the next frame, which must be written and flushed at once. Says whether that is in time.
    fn begin(&self, at: Option<Duration>) -> bool {
        let margin = if self.is_tls { TLS_MARGIN } else { Duration::ZERO };
        let is_in_time = at.is_none_or(|at| since_boot() + margin < at);
        self.replace(at.filter(|_| is_in_time));
        is_in_time
    }

    fn is_set(&self) -> bool {
        self.at.lock().expect("one thread uses it").is_some()
    }

    fn replace(&self, at: Option<Duration>) -> Option<Duration> {
        std::mem::replace(&mut self.at.lock().expect("one thread uses it"), at)
    }
}

/// A stream that keeps to its limit on unsent bytes.
/// Linux applies `TCP_NOTSENT_LOWAT` only when it starts a new buffer, and would add up to 64 KiB to the last one. So
/// each write is marked as the end of a record (`MSG_EOR`), which makes it a buffer of its own.
///
/// A flush waits until no acknowledgement of media is overdue.
pub(super) struct Socket {
    stream: TcpStream,
    dating: Option<Dating>,
    expiry: Expiry,
    unacknowledged: Unacknowledged,
    has_had_media: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            dating: None,
            expiry: Expiry::default(),
            unacknowledged: Unacknowledged::default(),
            has_had_media: false,
        }
    }

    /// Moves the socket to the current runtime from the one that accepted it, and limits its send queue to
    /// `unsent_bytes`. From now on its input is dated, if there is a `dating`.
    pub fn move_here(&mut self, unsent_bytes: u32, dating: Option<Dating>, expiry: Expiry) -> io::Result<()> {
        (self.dating, self.expiry) = (dating, expiry);
        self.stream = TcpStream::from_std(SockRef::from(&self.stream).try_clone()?.into())?;
        SockRef::from(&self.stream).set_tcp_notsent_lowat(unsent_bytes).ok();
        Ok(())
    }

    /// Writes the start of a frame. If it expires `at` some time and that comes first, nothing is written.
    fn send(&self, bytes: &[u8], at: Option<Duration>) -> io::Result<Option<usize>> {
        let Some(at) = at else { return SockRef::from(&self.stream).send_with_flags(bytes, FLAGS).map(Some) };
        // SAFETY: all zeros is a valid header.
        let (mut message, mut slice): (libc::msghdr, _) =
            (unsafe { std::mem::zeroed() }, IoSlice::new(bytes));
        (message.msg_iov, message.msg_iovlen) = ((&raw mut slice).cast(), 1);
        // SAFETY: the message points at `slice`, which is laid out as an `iovec`.
        unsafe { expiry::send(self.stream.as_raw_fd(), &message, FLAGS, at) }.transpose()
    }

    /// The same, when there is room for it.
    fn poll_send(&self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<Option<usize>>> {
        let is_blocked = |outcome: &io::Result<_>| {
            outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
        };
        // A full socket must not cost a TLS connection, so there only the first try has an expiry.
        if let Some(at) = self.expiry.is_tls.then(|| self.expiry.replace(None)).flatten() {
            let outcome = self.send(bytes, Some(at));
            if !is_blocked(&outcome) {
                return Poll::Ready(outcome);
            }
        }
        let send = || {
            let at = self.expiry.replace(None);
            self.send(bytes, at).inspect_err(|_| _ = self.expiry.replace(at))
        };
        loop {
            ready!(self.stream.poll_write_ready(cx))?;
            let outcome = self.stream.try_io(Interest::WRITABLE, send);
            if !is_blocked(&outcome) {
                return Poll::Ready(outcome);
            }
        }
    }
}

/// BBR cuts its window to four segments every ten seconds, to measure the RTT. Media that has been written would then
/// grow late in the kernel. Any process may choose Reno, and CUBIC if the host allows it (tcp(7)).
fn avoid_bbr(stream: &TcpStream) {
    let socket = SockRef::from(stream);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno")).ok();
    }
}

/// A bound on the connection's RTT, by the kernel's estimate and its variation (RFC 6298).
pub(super) fn round_trip(stream: &TcpStream) -> Duration {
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
        let outcome = Pin::new(&mut self.stream).poll_read(cx, into);
        let Self { stream, dating, .. } = &mut *self;
        match dating {
            Some(dating) if outcome.is_pending() => dating.on_empty(),
            Some(dating) => dating.on_read(into.filled().len() - before, || round_trip(stream)),
            None => {}
        }
        outcome
    }
}

impl AsyncWrite for Socket {
    /// A frame that has expired counts as written, or over TLS is an error.
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let is_media = self.expiry.is_set();
        if is_media && !std::mem::replace(&mut self.has_had_media, true) {
            avoid_bbr(&self.stream);
        }
        Poll::Ready(match ready!(self.poll_send(cx, bytes))? {
            Some(written) => {
                self.unacknowledged.on_write(written, is_media);
                Ok(written)
            }
            None if self.expiry.is_tls => Err(io::ErrorKind::TimedOut.into()),
            None => {
                self.expiry.expired.fetch_add(1, Relaxed);
                Ok(bytes.len())
            }
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, unacknowledged, .. } = &mut *self;
        unacknowledged.poll_flowing(cx, stream).map(Ok)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::io::AsyncReadExt;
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
                let mut socket =
                    Socket { expiry: expiry.clone(), ..Socket::new(listener.accept().await.unwrap().0) };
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

    /// A frame is written as the client's host begins to drop all that comes for it. Gives the two ends.
    async fn stalled(expiry: &Expiry) -> (TcpStream, Socket) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket { expiry: expiry.clone(), ..Socket::new(listener.accept().await.unwrap().0) };
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&client).attach_filter(&[drop_all]).unwrap();
        assert!(expiry.begin(Some(since_boot() + Duration::from_secs(60))));
        socket.write_all(b"first ").await.unwrap();
        tokio::time::sleep(wire::LIFETIME.into()).await;
        (client, socket)
    }

    #[tokio::test]
    async fn no_frame_is_written_behind_one_whose_acknowledgement_is_overdue() {
        let (expiry, lifetime) = (Expiry::new(false), Duration::from(wire::LIFETIME));
        let (mut client, mut socket) = stalled(&expiry).await;
        let end_of_stall = async {
            tokio::time::sleep(lifetime * 2).await;
            SockRef::from(&client).detach_filter()
        };
        let second = expiry.write(&mut socket, b"late ", Some(since_boot() + lifetime));
        tokio::try_join!(second, end_of_stall).unwrap();
        expiry.write(&mut socket, b"next", None).await.unwrap();

        drop(socket);
        let mut heard = String::new();
        client.read_to_string(&mut heard).await.unwrap();
        assert_eq!((heard.as_str(), expiry.take_expired()), ("first next", 1));
    }

    /// It shows nothing on a kernel that has no BBR.
    #[tokio::test]
    async fn media_is_not_sent_with_bbr() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        SockRef::from(&socket.stream).set_tcp_congestion(b"bbr").ok();
        let (expiry, at) = (socket.expiry.clone(), since_boot() + Duration::from_secs(60));
        expiry.write(&mut socket, b"media", Some(at)).await.unwrap();
        assert!(!SockRef::from(&socket.stream).tcp_congestion().unwrap().starts_with(b"bbr"));
    }
}
