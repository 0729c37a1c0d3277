//! Errors for operators: what is wrong, where, and what to do about it.

use std::fmt::Display;
use std::path::Path;

use miette::{Diagnostic, NamedSource, SourceSpan};

/// Something that the operator has to put right.
#[derive(Debug, thiserror::Error, Diagnostic)]
#[error("{what}")]
pub struct Problem {
    what: String,
    #[help]
    remedy: String,
    #[source_code]
    file: Option<std::sync::Arc<NamedSource<String>>>,
    #[label("here")]
    at: Option<SourceSpan>,
}

impl Problem {
    /// A problem that has no line to point at.
    pub fn new(what: impl Display, remedy: impl Display) -> Self {
        Self { what: what.to_string(), remedy: remedy.to_string(), file: None, at: None }
    }

    /// A file that could not be read or written.
    pub(crate) fn io(doing: &str, path: &Path, error: &std::io::Error) -> Self {
        Self::new(format!("cannot {doing} {}: {error}", path.display()), "check the path and its permissions")
    }
}
