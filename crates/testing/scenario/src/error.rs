//! Errors that name the file, the line and the remedy.

use std::fmt;
use std::path::{Path, PathBuf};

use toml::de::DeTable;
use wire::{Rate, Span};

/// Something wrong with a scenario or a world folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The file.
    pub path: PathBuf,
    /// The line's number, from 1, and its text.
    pub line: Option<(usize, String)>,
    /// What is wrong.
    pub problem: String,
    /// What to do about it.
    pub remedy: String,
}

impl Error {
    pub(crate) fn of_toml(path: &Path, text: &str, error: &toml::de::Error) -> Self {
        let message = error.message();
        let (problem, remedy) = match message.split_once(", expected ") {
            Some((problem, expected)) => (problem, format!("use {}", in_plain_words(expected))),
            None if message.starts_with("missing field") => (message, "add it to this table".into()),
            None => (message, "correct the line; docs/test/scenarios.md describes the format".into()),
        };
        let line = error.span().map(|span| line_at(text, span.start));
        Self { path: path.into(), line, problem: problem.replacen(" field ", " key ", 1), remedy }
    }
}

fn in_plain_words(expected: &str) -> &str {
    match expected {
        "u8" => "a whole number up to 255",
        "u16" => "a whole number up to 65535",
        "u32" | "u64" => "a whole number that is not negative",
        "f64" => "a number",
        other => other,
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, line, problem, remedy } = self;
        match line {
            Some((number, text)) => {
                writeln!(f, "{}:{number}: {problem}\n  line {number} | {}", path.display(), text.trim())?;
            }
            None => writeln!(f, "{}: {problem}", path.display())?,
        }
        write!(f, "  help: {remedy}")
    }
}

impl std::error::Error for Error {}

pub(crate) fn read(path: &Path, remedy: &str) -> Result<String, Error> {
    std::fs::read_to_string(path).map_err(|error| Error {
        path: path.into(),
        line: None,
        problem: format!("can't be read: {error}"),
        remedy: remedy.into(),
    })
}

fn line_at(text: &str, offset: usize) -> (usize, String) {
    let index = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    (index + 1, text.lines().nth(index).unwrap_or_default().into())
}

/// The way from the top of a file to one of its values.
#[derive(Clone, Debug)]
pub(crate) struct Key(Vec<String>);

impl Key {
    pub fn top(name: &str) -> Self {
        Self(vec![name.into()])
    }

    /// The key of that name in this table, or the item of that index in this list.
    pub fn at(&self, step: impl ToString) -> Self {
        Self(self.0.iter().cloned().chain([step.to_string()]).collect())
    }

    pub fn mistake(&self, problem: impl Into<String>, remedy: impl Into<String>) -> Mistake {
        Mistake { key: self.clone(), problem: problem.into(), remedy: remedy.into() }
    }

    /// `name` is no `what`: suggests the nearest of those that are `known`, or lists them.
    pub fn unknown<'a>(&self, what: &str, name: &str, known: impl IntoIterator<Item = &'a str>) -> Mistake {
        /// Most choices to list. More would hide the message.
        const LISTED: usize = 16;
        /// The greatest edit distance at which a name is suggested: two typing errors.
        const NEAR: usize = 2;

        let known: Vec<&str> = known.into_iter().collect();
        let nearest = known.iter().map(|other| (strsim::damerau_levenshtein(name, other), other)).min();
        let remedy = match nearest {
            None => format!("add that {what} to the scenario"),
            Some((distance, other)) if distance <= NEAR => format!("did you mean \"{other}\"?"),
            Some(_) if known.len() <= LISTED => format!("use one of: {}", known.join(", ")),
            Some((_, other)) => format!("use one of the {} that exist, such as \"{other}\"", known.len()),
        };
        self.mistake(format!("unknown {what} \"{name}\""), remedy)
    }

    pub fn within(&self, value: f64, least: f64, most: f64) -> Result<f64, Mistake> {
        if (least..=most).contains(&value) {
            return Ok(value);
        }
        let name = self.0.last().map_or("", String::as_str);
        Err(self.mistake(format!("{name} can't be {value}"), format!("use a number from {least} to {most}")))
    }

    pub fn share(&self, value: f64) -> Result<f64, Mistake> {
        self.within(value, 0.0, 1.0)
    }

    /// As a share of 1.
    pub fn percent(&self, value: f64) -> Result<f64, Mistake> {
        Ok(self.within(value, 0.0, 100.0)? / 100.0)
    }

    pub fn seconds(&self, value: f64) -> Result<Span, Mistake> {
        Ok(Span::from_millis_f64(self.within(value, 0.0, LARGEST)? * 1e3))
    }

    /// Seconds, but not none.
    pub fn period(&self, value: f64) -> Result<Span, Mistake> {
        self.seconds(self.within(value, SMALLEST, LARGEST)?)
    }

    pub fn millis(&self, value: f64) -> Result<Span, Mistake> {
        Ok(Span::from_millis_f64(self.within(value, 0.0, LARGEST)?))
    }

    /// As [`Self::mbps`], but 0 says that there is no link.
    pub fn link_mbps(&self, value: f64) -> Result<Rate, Mistake> {
        if value == 0.0 { Ok(Rate::ZERO) } else { self.mbps(value) }
    }

    pub fn mbps(&self, value: f64) -> Result<Rate, Mistake> {
        Ok(Rate::from_mbps(self.within(value, SMALLEST, LARGEST)?))
    }
}

/// Any time or rate between these two fits in microseconds, or in bits a second, with headroom to add.
const SMALLEST: f64 = 1e-3;
const LARGEST: f64 = 1e9;

/// An error that knows its key, but not yet its line.
#[derive(Debug)]
pub(crate) struct Mistake {
    key: Key,
    problem: String,
    remedy: String,
}

impl Mistake {
    /// Points at the key's line in `text`, or at the nearest table around it if the key is absent.
    pub fn locate(self, path: &Path, text: &str) -> Error {
        let line = DeTable::parse(text).ok().and_then(|document| {
            let (first, rest) = self.key.0.split_first()?;
            let mut value = document.get_ref().get(first.as_str())?;
            for step in rest {
                let item = || value.get_ref().get(step.parse::<usize>().ok()?);
                let Some(inner) = value.get_ref().get(step.as_str()).or_else(item) else { break };
                value = inner;
            }
            Some(line_at(text, value.span().start))
        });
        Error { path: path.into(), line, problem: self.problem, remedy: self.remedy }
    }
}
