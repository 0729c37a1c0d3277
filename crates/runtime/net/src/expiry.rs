//! Sends a message before it expires, or not at all.
//!
//! Checking the clock is not enough: the thread may be stopped or preempted between the check and the system call. So
//! the thread keeps a timer that is due no later than the message expires, and its signal handler spoils the header
//! that the kernel is about to read. However long the thread is paused, it handles the signal before it goes on.

use std::cell::{RefCell, UnsafeCell};
use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

use crate::since_boot;

/// The timer's signal, which nothing else uses.
const SIGNAL: Signal = Signal::SIGVTALRM;

/// More buffers than a message may have, so that the kernel refuses it.
const SPOILT: usize = 1 << 20;

thread_local! {
    // SAFETY: all zeros is a valid header.
    static HEADER: UnsafeCell<libc::msghdr> = const { UnsafeCell::new(unsafe { std::mem::zeroed() }) };

    /// The thread's timer, and when it is due. Without one, only the clock is checked.
    static TIMER: RefCell<(Option<Timer>, Duration)> = RefCell::new((open_timer().ok(), Duration::ZERO));
}

extern "C" fn spoil(_: libc::c_int) {
    // SAFETY: the header is this thread's, needs no setting up, and is never borrowed.
    HEADER.with(|header| unsafe { (&raw mut (*header.get()).msg_iovlen).write_volatile(SPOILT) });
}

fn open_timer() -> nix::Result<Timer> {
    // SAFETY: the handler only stores one integer.
    unsafe {
        sigaction(SIGNAL, &SigAction::new(SigHandler::Handler(spoil), SaFlags::SA_RESTART, SigSet::empty()))
    }?;
    SigSet::from(SIGNAL).thread_unblock()?;
    let thread_id = nix::unistd::gettid().as_raw();
    let event = SigEvent::new(SigevNotify::SigevThreadId { signal: SIGNAL, thread_id, si_value: 0 });
    Timer::new(ClockId::CLOCK_BOOTTIME, event)
}

/// Does `sendmsg` unless the message `expires` first, by [`since_boot`]. Returns `None` if it has.
///
/// # Safety
/// The pointers of `message` must be good for the lengths that it gives.
pub unsafe fn send(
    socket: RawFd,
    message: &libc::msghdr,
    flags: libc::c_int,
    expires: Duration,
) -> Option<io::Result<usize>> {
    while aim(message, expires) {
        // SAFETY: the header is a copy of `message`.
        if let Some(outcome) = unsafe { release(socket, flags) } {
            return Some(outcome);
        }
    }
    None
}

/// Makes the header a copy of `message` that will be spoilt before it `expires`. Returns false if it already has.
fn aim(message: &libc::msghdr, expires: Duration) -> bool {
    TIMER.with_borrow_mut(|(timer, due)| {
        loop {
            // The header is written before the clock is read, so a timer that is still ahead will fire after this.
            // SAFETY: as in `spoil`.
            HEADER.with(|header| unsafe { header.get().write_volatile(*message) });
            let now = since_boot();
            if now >= expires || (now < *due && *due <= expires) {
                return now < expires;
            }
            *due = expires;
            let (at, absolute) = (Expiration::OneShot(expires.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME);
            timer.iter_mut().for_each(|timer| timer.set(at, absolute).unwrap_or(()));
        }
    })
}

/// Sends the header's message. Returns `None` if the header was spoilt first.
unsafe fn release(socket: RawFd, flags: libc::c_int) -> Option<io::Result<usize>> {
    // SAFETY: the caller vouches for the pointers, and the kernel follows none of them in a header that is spoilt.
    HEADER.with(|header| unsafe {
        let sent = usize::try_from(libc::sendmsg(socket, header.get(), flags));
        let outcome = sent.map_err(|_| io::Error::last_os_error());
        let is_spoilt = (&raw const (*header.get()).msg_iovlen).read_volatile() == SPOILT;
        (outcome.is_ok() || !is_spoilt).then_some(outcome)
    })
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixDatagram;

    use super::*;
    use crate::socket::Plain;

    #[test]
    fn a_thread_that_is_held_up_after_its_last_look_at_the_clock_sends_nothing() {
        let ((from, to), mut bytes) = (UnixDatagram::pair().unwrap(), IoSlice::new(b"hello"));
        let mut message = libc::mmsghdr::zeroed().msg_hdr;
        (message.msg_iov, message.msg_iovlen) = ((&raw mut bytes).cast(), 1);
        let (socket, soon) = (from.as_raw_fd(), Duration::from_millis(50));
        to.set_nonblocking(true).unwrap();
        // SAFETY: the message points at `bytes`, which is laid out as an `iovec`.
        unsafe {
            assert_eq!(send(socket, &message, 0, since_boot() + soon * 1_000).unwrap().unwrap(), 5);
            while !aim(&message, since_boot() + soon) {}
            std::thread::sleep(soon * 2);
            assert!(release(socket, 0).is_none());
            assert!(send(socket, &message, 0, since_boot()).is_none());
        }
        assert_eq!([(); 2].map(|()| to.recv(&mut [0; 9]).ok()), [Some(5), None]);
    }
}
