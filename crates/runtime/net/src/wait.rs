//! Waiting for input with `ppoll`, whose timeout is finer than the milliseconds of `epoll_wait`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};

/// Watches a few sockets and bells.
pub struct Waiter<'a>(Vec<PollFd<'a>>);

impl<'a> Waiter<'a> {
    /// Watches `sources`.
    pub fn new(sources: impl IntoIterator<Item = BorrowedFd<'a>>) -> Self {
        Self(sources.into_iter().map(|source| PollFd::new(source, PollFlags::POLLIN)).collect())
    }

    /// Returns when a source has input, when `limit` has passed, or sooner.
    pub fn wait(&mut self, limit: Duration) {
        // A signal ends the wait early, which every caller allows for.
        ppoll(&mut self.0, Some(limit.into()), None).ok();
    }

    /// Whether the source at `position` had input when the last wait ended.
    pub fn has_input(&self, position: usize) -> bool {
        self.0[position].any().unwrap_or(true)
    }
}

/// An `eventfd` with which one thread wakes another.
#[derive(Debug)]
pub struct Bell {
    event: EventFd,
    /// It has been rung since it was last hushed, so that ringing again would be a system call for nothing.
    is_rung: AtomicBool,
}

impl Bell {
    /// A bell that has not been rung.
    pub fn new() -> io::Result<Self> {
        let event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        Ok(Self { event, is_rung: false.into() })
    }

    /// Makes the bell readable until [`Self::hush`].
    pub fn ring(&self) {
        if !self.is_rung.swap(true, SeqCst) {
            self.event.write(1).ok();
        }
    }

    /// Resets the bell. Do this before looking for the work that it announced, or a wake-up may be missed.
    pub fn hush(&self) {
        self.event.read().ok();
        self.is_rung.swap(false, SeqCst);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bell_stays_readable_until_it_is_hushed_and_can_then_be_rung_again() {
        let bell = Bell::new().unwrap();
        let steps: [fn(&Bell); 6] = [Bell::ring, Bell::ring, Bell::hush, Bell::hush, Bell::ring, Bell::hush];
        let is_readable = steps.map(|step| {
            step(&bell);
            let mut waiter = Waiter::new([bell.as_fd()]);
            waiter.wait(Duration::ZERO);
            waiter.has_input(0)
        });
        assert_eq!(is_readable, [true, true, false, false, true, false]);
    }
}
