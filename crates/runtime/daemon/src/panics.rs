//! Ends a service when any of its threads or tasks panics.
//!
//! It would otherwise run on without that part, and no supervisor would restart it. Only the task of a single connection
//! is [expendable], so that one client can't end the calls of all the others.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::io::Write;
use std::panic::{self, PanicHookInfo};
use std::pin::pin;
use std::time::Duration;

use crate::Log;

/// How long the reader of standard error may hold up the exit.
const REPORT_LIMIT: Duration = Duration::from_secs(2);

thread_local! {
    static IS_EXPENDABLE: Cell<bool> = const { Cell::new(false) };
}

/// From now on a panic ends the process, with status 2.
pub fn exit_on_panic() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if IS_EXPENDABLE.get() || mailbox::is_catching_panics() {
            return usual(info);
        }
        let text = report(info);
        Log::write_within(REPORT_LIMIT, move || _ = std::io::stderr().write_all(text.as_bytes()));
        // SAFETY: it is one system call. `process::exit` would run handlers while other threads work.
        unsafe { nix::libc::_exit(2) }
    }));
}

fn report(info: &PanicHookInfo) -> String {
    let (thread, trace) = (std::thread::current(), Backtrace::capture());
    let trace = if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
    let name = thread.name().unwrap_or("<unnamed>");
    format!("thread '{name}' {info}\n{trace}The program has crashed. Restart it, and report this error.\n")
}

/// The same `task`, whose panic ends only itself.
pub(crate) async fn expendable<T>(task: impl Future<Output = T>) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_EXPENDABLE.set(self.0);
        }
    }
    let mut task = pin!(task);
    std::future::poll_fn(|context| {
        let _restore = Restore(IS_EXPENDABLE.replace(true));
        task.as_mut().poll(context)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// It runs itself again for each `PART` that is to panic, since the hook ends the process.
    #[test]
    fn a_process_outlives_the_panic_of_a_connection_and_of_nothing_else() {
        const PART: &str = "MESHLINE_PANICKING_PART";
        let Ok(part) = std::env::var(PART) else {
            let run = |part| {
                let mut command = Command::new(std::env::current_exe().unwrap());
                let output = command.args(["panics::tests", "--nocapture"]).env(PART, part).output().unwrap();
                assert!(String::from_utf8_lossy(&output.stderr).contains("on purpose"), "{output:?}");
                output.status.code()
            };
            return assert_eq!(["thread", "task", "connection", "both"].map(run), [2, 2, 0, 2].map(Some));
        };
        exit_on_panic();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let fail = || async { panic!("on purpose") };
        if part == "thread" {
            std::thread::spawn(|| panic!("on purpose")).join().ok();
        }
        if part == "connection" || part == "both" {
            runtime.block_on(runtime.spawn(expendable(fail()))).ok();
        }
        if part == "task" || part == "both" {
            runtime.block_on(runtime.spawn(fail())).ok();
        }
    }
}
