//! Detects stalls of a lane's thread, and logs the kernel's resource counters to explain them.
//!
//! Peers can't tell a stalled relay from a dead one, so the log must show which it was.

use nix::sys::resource::{Usage, UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use wire::{Instant, Span};

/// The shortest stall that is logged: a little less than the delay at which peers begin to suspect a trunk.
const NOTICEABLE: Span = Span::from_millis(20);

/// How often `getrusage` is read. The logged figures cover a stall and at most this long before it.
const ACCOUNT_EVERY: Span = Span::from_millis(10);

/// For this long after a stall is logged, only one of twice its length is. Each line costs a late host more time.
const QUIET: Span = Span::from_secs(2);

#[derive(Default)]
pub(super) struct Stalls {
    account: Option<(Instant, Usage)>,
    /// When the last stall was logged, and its length.
    logged: (Instant, Span),
}

impl Stalls {
    /// Logs a stall if the thread, which should have finished `doing` something at `due`, is much later than that.
    pub fn note(&mut self, doing: &str, due: Instant, now: Instant) {
        if self.account.is_some_and(|(read, _)| now - read < ACCOUNT_EVERY) {
            return;
        }
        let Ok(usage) = getrusage(UsageWho::RUSAGE_THREAD) else { return };
        if let Some((_, before)) = self.account.replace((now, usage))
            && now - due > NOTICEABLE
            && (now - self.logged.0 >= QUIET || now - due >= self.logged.1 * 2)
        {
            self.logged = (now, now - due);
            let grew = |figure: fn(&Usage) -> i64| figure(&usage) - figure(&before);
            tracing::warn!(
                target: "stall",
                ms = (now - due).as_millis_f64().round(),
                doing,
                user_ms = grew(|usage| usage.user_time().num_milliseconds()),
                kernel_ms = grew(|usage| usage.system_time().num_milliseconds()),
                page_faults = grew(|usage| usage.minor_page_faults()),
                disk_faults = grew(|usage| usage.major_page_faults()),
                preempted = grew(|usage| usage.involuntary_context_switches()),
                "a lane was held up"
            );
        }
    }
}
