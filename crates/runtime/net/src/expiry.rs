//! Sends a message before it expires, or not at all.
//!
//! Checking the clock is not enough: the thread may be stopped or preempted between the check and the system call. So
//! the thread keeps a timer that is due no later than the message expires, and its signal handler spoils the header
//! or the address that the kernel is about to read. However long the thread is paused, it handles the signal before it goes on.

use std::cell::{RefCell, UnsafeCell};
use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

use crate::since_boot;
use crate::socket::RawAddress;

/// The timer's signal, which nothing else uses.
const SIGNAL: Signal = Signal::SIGVTALRM;

/// More buffers than a message may have, so that the kernel refuses it.
const SPOILT: usize = 1 << 20;

/// No family of addresses has this number.
const NO_FAMILY: libc::sa_family_t = libc::sa_family_t::MAX;

thread_local! {
    // SAFETY: all zeros is a valid header.
    static HEADER: UnsafeCell<libc::msghdr> = const { UnsafeCell::new(unsafe { std::mem::zeroed() }) };

    static ADDRESS: UnsafeCell<RawAddress> = const { UnsafeCell::new(RawAddress::EMPTY) };

    /// The thread's timer, and when it is due. Without one, only the clock is checked.
    static TIMER: RefCell<(Option<Timer>, Duration)> = RefCell::new((open_timer().ok(), Duration::ZERO));
}

extern "C" fn spoil(_: libc::c_int) {
    // SAFETY: the header is this thread's, needs no setting up, and is never borrowed.
    HEADER.with(|header| unsafe { (&raw mut (*header.get()).msg_iovlen).write_volatile(SPOILT) });
    // SAFETY: so is the address, which begins with its family.
    ADDRESS.with(|address| unsafe { address.get().cast::<libc::sa_family_t>().write_volatile(NO_FAMILY) });
}

fn open_timer() -> nix::Result<Timer> {
    // SAFETY: the handler only stores two integers.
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

/// The same for one `datagram` with no control message. `sendto` spares the kernel the copying of a header and a list.
pub(crate) fn send_to(
    socket: RawFd,
    datagram: &[u8],
    to: RawAddress,
    expires: Duration,
) -> Option<io::Result<usize>> {
    while aim_at(to, expires) {
        if let Some(outcome) = release_to(socket, datagram) {
            return Some(outcome);
        }
    }
    None
}

/// Makes the header a copy of `message` that will be spoilt before it `expires`. Returns false if it already has.
fn aim(message: &libc::msghdr, expires: Duration) -> bool {
    // SAFETY: as in `spoil`.
    arm(expires, || HEADER.with(|header| unsafe { header.get().write_volatile(*message) }))
}

/// The same for the address.
fn aim_at(to: RawAddress, expires: Duration) -> bool {
    // SAFETY: as in `spoil`.
    arm(expires, || ADDRESS.with(|address| unsafe { address.get().write_volatile(to) }))
}

/// Has the timer fire after a `write`, and before it `expires`.
fn arm(expires: Duration, write: impl Fn()) -> bool {
    TIMER.with_borrow_mut(|(timer, due)| {
        loop {
            // It is written before the clock is read, so a timer that is still ahead will fire after this.
            write();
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
        let sent = libc::syscall(libc::SYS_sendmsg, socket, header.get(), flags);
        outcome(sent, (&raw const (*header.get()).msg_iovlen).read_volatile() == SPOILT)
    })
}

/// Sends a `datagram` to the address. Returns `None` if that was spoilt first.
fn release_to(socket: RawFd, datagram: &[u8]) -> Option<io::Result<usize>> {
    // SAFETY: the kernel reads the datagram and the address, each with its length.
    ADDRESS.with(|address| unsafe {
        let (bytes, len) = (datagram.as_ptr(), datagram.len());
        let sent = libc::syscall(libc::SYS_sendto, socket, bytes, len, 0, address.get(), RawAddress::LEN);
        outcome(sent, address.get().cast::<libc::sa_family_t>().read_volatile() == NO_FAMILY)
    })
}

/// What a system call has done. Both are made directly, since libc's wrappers take two atomic operations to allow for
/// `pthread_cancel`.
fn outcome(sent: libc::c_long, is_spoilt: bool) -> Option<io::Result<usize>> {
    let outcome = usize::try_from(sent).map_err(|_| io::Error::last_os_error());
    (outcome.is_ok() || !is_spoilt).then_some(outcome)
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;
    use std::net::UdpSocket;
    use std::os::fd::{AsFd, AsRawFd};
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

    #[test]
    fn nor_does_one_that_sends_by_address_on_either_kind_of_socket() {
        for (listen, peer) in
            [("127.0.0.1:0", "127.0.0.1:0"), ("[::1]:0", "[::1]:0"), ("[::]:0", "127.0.0.1:0")]
        {
            let (from, to) =
                (crate::Socket::bind(listen.parse().unwrap()).unwrap(), UdpSocket::bind(peer).unwrap());
            let (socket, soon, mut address) =
                (from.as_fd().as_raw_fd(), Duration::from_millis(20), RawAddress::zeroed());
            address.set(to.local_addr().unwrap());
            while !aim_at(address, since_boot() + soon) {}
            std::thread::sleep(soon * 2);
            assert!(release_to(socket, b"late").is_none());
            assert!(send_to(socket, b"late", address, since_boot()).is_none());
            assert_eq!(
                send_to(socket, b"in time", address, since_boot() + soon * 1_000).unwrap().unwrap(),
                7
            );
            assert_eq!(to.recv(&mut [0; 9]).unwrap(), 7);
        }
    }
}
