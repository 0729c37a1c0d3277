//! Sends a datagram to a local port by a deadline, or not at all.
//!
//! Checking the clock is not enough: the thread may be stopped, frozen or preempted between the check and the send. So
//! a timer is set for the deadline, and its signal handler invalidates the address that the kernel is about to read.
//! However long the thread is paused, it handles the signal before its next instruction. A timer can be late on a busy
//! virtual machine, so `SIGCONT`, which ends a stop, has the same handler.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Instant;

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

/// The timer's signal. It is ignored by default, and meant for TCP urgent data, which has fallen out of use.
const SIGNAL: Signal = Signal::SIGURG;

/// A `sockaddr_in` whose port a signal handler may change.
#[repr(C, align(4))]
struct Address {
    family: libc::sa_family_t,
    port: AtomicU16,
    host: [u8; 4],
    padding: [u8; 8],
}

thread_local! {
    static ADDRESS: Address = const {
        let host = Ipv4Addr::LOCALHOST.octets();
        Address { family: libc::AF_INET as _, port: AtomicU16::new(0), host, padding: [0; 8] }
    };
}

/// The signal handler. It sets the port to 0, to which the kernel refuses to send.
extern "C" fn spoil_address(_: libc::c_int) {
    ADDRESS.with(|address| address.port.store(0, Ordering::SeqCst));
}

/// A socket and its deadline timer. Only the thread that opened it may use it.
pub struct Outlet {
    socket: UdpSocket,
    timer: Timer,
}

impl Outlet {
    /// Blocks `SIGCONT` in this thread and those that it starts, so that only an outlet's thread receives it.
    pub fn reserve_signal() -> io::Result<()> {
        Ok(SigSet::from(Signal::SIGCONT).thread_block()?)
    }

    pub fn open() -> io::Result<Self> {
        let action = SigAction::new(SigHandler::Handler(spoil_address), SaFlags::SA_RESTART, SigSet::empty());
        for signal in [SIGNAL, Signal::SIGCONT] {
            // SAFETY: the handler only stores to an atomic, in a thread-local that needs no setting up.
            unsafe { sigaction(signal, &action) }?;
            SigSet::from(signal).thread_unblock()?;
        }
        let thread_id = nix::unistd::gettid().as_raw();
        let event = SigEvent::new(SigevNotify::SigevThreadId { signal: SIGNAL, thread_id, si_value: 0 });
        let timer = Timer::new(ClockId::CLOCK_MONOTONIC, event)?;
        Ok(Self { socket: UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?, timer })
    }

    /// Sends `payload` unless the deadline passes first, and returns whether it was in time. Nobody need be listening.
    pub fn send(&mut self, port: u16, payload: &[u8], deadline: Instant) -> bool {
        while self.aim(port, deadline) == Ok(true) {
            if self.release(payload) {
                return true;
            }
        }
        false
    }

    /// Makes the address valid until the deadline, and returns whether the deadline is still ahead.
    fn aim(&mut self, port: u16, deadline: Instant) -> nix::Result<bool> {
        // The clocks are read in this order, so that a pause between the two can only make the timer early.
        let expiry =
            ClockId::CLOCK_MONOTONIC.now()? + deadline.saturating_duration_since(Instant::now()).into();
        self.timer.set(Expiration::OneShot(expiry), TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
        // Set the port after the timer, or the previous packet's timer could clear it. The check below catches a new
        // timer that has already expired.
        ADDRESS.with(|address| address.port.store(port.to_be(), Ordering::SeqCst));
        Ok(ClockId::CLOCK_MONOTONIC.now()? < expiry)
    }

    /// Sends, and returns false if the signal handler invalidated the address first.
    fn release(&self, payload: &[u8]) -> bool {
        ADDRESS.with(|address| {
            let (to, size) = (std::ptr::from_ref(address).cast(), size_of::<Address>() as _);
            // SAFETY: both pointers are good for the lengths given, and `Address` is laid out as a `sockaddr_in`.
            let sent = unsafe {
                libc::sendto(self.socket.as_raw_fd(), payload.as_ptr().cast(), payload.len(), 0, to, size)
            };
            sent >= 0 || address.port.load(Ordering::SeqCst) != 0
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_thread_that_is_held_up_after_its_last_look_at_the_clock_sends_nothing() {
        let (mut outlet, listener) = (Outlet::open().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (port, soon) = (listener.local_addr().unwrap().port(), Duration::from_millis(50));
        while !outlet.aim(port, Instant::now() + soon).unwrap() {}
        std::thread::sleep(soon * 2);
        assert!(!outlet.release(b"held up"));
        assert!(outlet.aim(port, Instant::now() + Duration::from_secs(60)).unwrap());
        nix::sys::signal::raise(Signal::SIGCONT).unwrap();
        assert!(!outlet.release(b"stopped"));
        assert!(!outlet.send(port, b"late", Instant::now()));
        assert!(outlet.send(port, b"in time", Instant::now() + Duration::from_secs(60)));

        let mut buffer = [0; 16];
        let len = listener.recv(&mut buffer).unwrap();
        assert_eq!(&buffer[..len], b"in time");
    }
}
