//! Detects that a TCP connection has stalled, from the age of the oldest media that its client has not acknowledged.
//!
//! What has been written can't be taken back, and TCP delivers it however late. So no more is written during a stall.
//! A reset would discard what was written before, but it ends a TURN call, and silences a browser on a lossy link
//! (`journal/decisions/clients/a-stalled-tcp-connection.md`).

use std::collections::VecDeque;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::socket::round_trip;
use crate::clock::since_boot;

/// How long Linux and Windows delay an acknowledgement. If a client takes longer, media waits for it and is not lost.
const DELAYED_ACK: Duration = Duration::from_millis(40);

/// No event reports an acknowledgement. So a stalled connection is polled, at this fraction of the stall's length.
const POLLING: u32 = 32;
const LONGEST_POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Unacknowledged {
    /// How many bytes of any kind have been written.
    written: u64,
    /// For each frame of media: its place in the stream, and when it was written.
    frames: VecDeque<(u64, Duration)>,
    next_poll: Option<Pin<Box<Sleep>>>,
}

impl Unacknowledged {
    pub fn on_write(&mut self, bytes: usize, is_media: bool) {
        self.written += bytes as u64;
        self.frames.extend(is_media.then(|| (self.written, since_boot())));
    }

    /// Ready when no acknowledgement of media is overdue.
    pub fn poll_flowing(&mut self, cx: &mut Context, stream: &TcpStream) -> Poll<()> {
        while let Some(stall) = self.stall(stream) {
            let interval = LONGEST_POLL.min(stall / POLLING);
            ready!(self.next_poll.get_or_insert_with(|| Box::pin(sleep(interval))).as_mut().poll(cx));
            self.next_poll = None;
        }
        Poll::Ready(())
    }

    /// The age of the oldest unacknowledged frame, if it is overdue. The kernel is asked only about one that may be.
    fn stall(&mut self, stream: &TcpStream) -> Option<Duration> {
        let now = since_boot();
        self.frames.front().filter(|&&(_, at)| now > at + DELAYED_ACK)?;
        let acknowledged = self.written.saturating_sub(queued_bytes(stream));
        while self.frames.pop_front_if(|(end, _)| *end <= acknowledged).is_some() {}
        let age = now.saturating_sub(self.frames.front()?.1);
        (age > DELAYED_ACK && age > DELAYED_ACK + round_trip(stream) && is_open(stream)).then_some(age)
    }
}

/// The bytes that the kernel holds, unsent or unacknowledged (`SIOCOUTQ` in tcp(7)).
fn queued_bytes(stream: &TcpStream) -> u64 {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int`. After an error it stays zero.
    unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}

/// Whether the connection still exists. After a reset, the kernel goes on counting the bytes that it has discarded.
fn is_open(stream: &TcpStream) -> bool {
    stream.peer_addr().is_ok()
}
