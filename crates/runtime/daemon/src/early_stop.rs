//! A SIGTERM or SIGINT that comes before a relay serves.
//!
//! The kernel drops a signal for which process 1 of a container has no handler, so these are noted from the start.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

static HAS_COME: AtomicBool = AtomicBool::new(false);

/// From now on these signals are noted, and do not end the process.
pub fn listen() {
    extern "C" fn note(_: std::ffi::c_int) {
        HAS_COME.store(true, Relaxed);
    }
    let action = SigAction::new(SigHandler::Handler(note), SaFlags::SA_RESTART, SigSet::empty());
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        // SAFETY: the handler only stores to an atomic.
        unsafe { sigaction(signal, &action) }.ok();
    }
}

/// Whether one has come since then.
pub fn has_come() -> bool {
    HAS_COME.load(Relaxed)
}
