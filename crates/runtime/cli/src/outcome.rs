//! A command's exit status, and its logs and errors on standard error.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use daemon::{Log, LogFormat, Problem};

/// What a command returns. An error means that it could not do its job, and exits with 2.
pub type Outcome = Result<Exit, Failure>;

/// The exit status of a command that did its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exit(u8);

impl Exit {
    /// All is well.
    pub const OK: Self = Self::passed(true);

    /// A run that proves nothing.
    #[cfg(feature = "test-rigs")]
    pub const INVALID: Self = Self(2);

    /// 0 if the answer is yes, and 1 if it is no: a missed expectation, say, or a relay that is down.
    pub const fn passed(passed: bool) -> Self {
        Self(if passed { 0 } else { 1 })
    }

    /// Prints a run's summary, and that its report is in `dir`.
    /// The status is 1 if the run failed, and 2 if it was invalid.
    #[cfg(feature = "test-rigs")]
    pub fn with_summary(report: &check::Report, dir: &std::path::Path) -> Self {
        use std::io::Write;

        let page = dir.join("report.html");
        // A reader that has seen enough, such as `head`, must not change the verdict.
        let _ = writeln!(std::io::stdout(), "{report}report: {}, and report.json", page.display());
        Self(report.exit_status())
    }
}

/// Any error, by way of `?`. A [`Problem`] or a `miette::Report` keeps its remedy, and its pointer into a file.
pub struct Failure(miette::Report);

impl<E: Into<Box<dyn std::error::Error + Send + Sync>> + 'static> From<E> for Failure {
    fn from(error: E) -> Self {
        let mut error = Some(error);
        // Boxed as a plain error, a report would be left with nothing but its message.
        let any: &mut dyn std::any::Any = &mut error;
        if let Some(report) = any.downcast_mut::<Option<miette::Report>>().and_then(Option::take) {
            return Self(report);
        }
        let error = match error.expect("only a report is taken").into().downcast::<Problem>() {
            Ok(problem) => return Self(miette::Report::new(*problem)),
            Err(error) => error,
        };
        let chain = std::iter::successors(Some(&*error as &dyn std::error::Error), |error| error.source());
        Self(miette::Report::msg(chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")))
    }
}

/// Sends what the libraries log to standard error, as a relay does, until the result is dropped.
pub fn show_logs() -> Log {
    daemon::start_log(LogFormat::Text)
}

/// Reports `outcome` to the user. A service that has failed must exit, to be restarted, even if nobody reads its log.
pub fn conclude(outcome: Outcome, is_service: bool) -> ExitCode {
    const SERVICE_PATIENCE: Duration = Duration::from_secs(2);
    match outcome {
        Ok(Exit(status)) => ExitCode::from(status),
        Err(Failure(report)) => {
            // Wrapping would break paths and commands that people copy out of the message.
            let style = miette::MietteHandlerOpts::new().wrap_lines(false).build();
            let text = std::fmt::from_fn(|f| miette::ReportHandler::debug(&style, report.as_ref(), f));
            let text = format!("{text:?}\n");
            let write = move || _ = std::io::stderr().write_all(text.as_bytes());
            if is_service {
                Log::write_within(SERVICE_PATIENCE, write)
            } else {
                write()
            }
            ExitCode::from(2)
        }
    }
}
