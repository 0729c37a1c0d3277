//! Errors for operators: what is wrong, where, and what to do about it.

use std::fmt::Display;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use miette::{Diagnostic, NamedSource, SourceSpan};

/// An error that the operator has to fix, with a remedy.
#[derive(Clone, Debug, thiserror::Error, Diagnostic)]
#[error("{what}")]
pub struct Problem {
    what: String,
    #[help]
    remedy: String,
    #[source_code]
    file: Option<Arc<NamedSource<String>>>,
    #[label("here")]
    at: Option<SourceSpan>,
}

impl Problem {
    /// A problem that has no line to point at.
    pub fn new(what: impl Display, remedy: impl Display) -> Self {
        Self { what: what.to_string(), remedy: remedy.to_string(), file: None, at: None }
    }

    /// What is wrong and what to do, on one line, for a log.
    pub fn in_full(&self) -> String {
        format!("{} ({})", self.what, self.remedy)
    }

    /// What to do about it.
    pub fn remedy(&self) -> &str {
        &self.remedy
    }

    /// This, shown at a `span` of the `text` of the file at `path`.
    pub fn pointing(self, path: &Path, text: &str, span: Range<usize>) -> Self {
        let file = NamedSource::new(path.display().to_string(), text.to_owned());
        Self { file: Some(Arc::new(file)), at: Some(span.into()), ..self }
    }

    /// Failure to listen at `address`, which the configuration gives under `key`.
    pub fn listening(key: &str, address: std::net::SocketAddr, error: &std::io::Error) -> Self {
        let remedy = format!("set `{key}` to an address of this host whose port is free");
        Self::new(format!("cannot listen at {address}: {error}"), remedy)
    }

    /// Failure to get a thread or a file descriptor.
    pub fn exhausted(error: std::io::Error) -> Self {
        Self::new(format!("cannot start: {error}"), "raise the limits on threads and open files")
    }

    /// A file that could not be read or written.
    pub fn io(doing: &str, path: &Path, error: &std::io::Error) -> Self {
        Self::new(format!("cannot {doing} {}: {error}", path.display()), "check the path and its permissions")
    }
}

/// Runs slow `work` on another thread, so that health checks are answered meanwhile.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|panic| Err(Problem::new(panic, "report this")))
}
