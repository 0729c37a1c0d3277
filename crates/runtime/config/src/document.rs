//! A TOML file whose text is kept during validation, so that errors can point at their line.

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

use crate::Problem;

/// A file's text, kept so that an error can point at its line.
#[derive(Debug, Default)]
pub struct Document {
    /// Where it was read.
    pub path: PathBuf,
    /// All of it.
    pub text: String,
}

impl Document {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, Problem> {
        Ok(Self { path: path.into(), text: read_text(path)? })
    }

    /// Parses the file. Errors refer to `manual`, the page that describes the format.
    pub fn parse<T: DeserializeOwned>(&self, manual: &str) -> Result<T, Problem> {
        toml::from_str(&self.text).map_err(|error| {
            let span = error.span().unwrap_or(0..0);
            let remedy = format!("correct that line; {manual} describes every key");
            self.slip_at(span.clone())
                .unwrap_or_else(|| self.problem_at(span, error.message().trim_end(), remedy))
        })
    }

    /// Names a mistake in typing for which the parser's own message would mislead.
    fn slip_at(&self, span: Range<usize>) -> Option<Problem> {
        let word = self.text.get(span.clone())?;
        if word.parse::<toml::value::Datetime>().is_ok() {
            let what = format!("`{word}` is read as a date or time, which no key takes");
            return Some(self.problem_at(span, what, "put text in double quotes"));
        }
        let start = self.text[..span.start].rfind('\n').map_or(0, |at| at + 1);
        let unquoted = self.text[start..].split(['\n', '"', '\'', '#']).next()?;
        let odd =
            unquoted.chars().find(|&it| !it.is_ascii() && (it.is_whitespace() || "“”‘’".contains(it)))?;
        let what =
            format!("this line has U+{:04X}, which only looks like a space or a quote", u32::from(odd));
        Some(self.problem_at(span, what, "type a plain one in its place"))
    }

    /// A problem that points at the value of `key`, such as `site.2.name`, or at its nearest parent that exists.
    pub fn problem(&self, key: &str, what: impl Display, remedy: impl Display) -> Problem {
        self.problem_at(self.find(key).unwrap_or(0..0), what, remedy)
    }

    /// A problem with the text in this `span`.
    pub fn problem_at(&self, span: Range<usize>, what: impl Display, remedy: impl Display) -> Problem {
        let line = lines(&self.text[..self.text.floor_char_boundary(span.start)])
            .filter(|it| it.ends_with(['\n', '\r']))
            .count()
            + 1;
        Problem::new(format!("{}:{line}: {what}", self.path.display()), remedy)
            .pointing(&self.path, &self.text, span)
    }

    /// Finds the position of `key` by parsing again. Only errors pay for that, and the parsed types need no positions.
    fn find(&self, key: &str) -> Option<Range<usize>> {
        let root = DeValue::Table(DeTable::parse(&self.text).ok()?.into_inner());
        let steps = key.split('.').scan(&root, |value, step| {
            let child = match step.parse::<usize>() {
                Ok(position) => value.get(position),
                Err(_) => value.get(step),
            }?;
            *value = child.get_ref();
            Some(child.span())
        });
        steps.last()
    }
}

/// Reads a file that a person may have saved. Some editors begin one with a byte order mark, which is no part of its text.
pub fn read_text(path: &Path) -> Result<String, Problem> {
    match fs::read_to_string(path) {
        Ok(text) => Ok(text.trim_start_matches('\u{feff}').into()),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            Err(Problem::new(format!("{} is not text in UTF-8", path.display()), "save it in that encoding"))
        }
        Err(error) => Err(Problem::io("read", path, &error)),
    }
}

/// The lines of such a file, each with its ending, which is LF, CRLF or CR.
pub fn lines(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let after = |at: usize| at + if text[at..].starts_with("\r\n") { 2 } else { 1 };
        let (line, rest) = text.split_at(text.find(['\n', '\r']).map_or(text.len(), after));
        text = rest;
        (!line.is_empty()).then_some(line)
    })
}

/// Replaces a file atomically, so that a relay that watches it never reads a partial one. It is on disk when this returns.
pub fn write(path: &Path, contents: &impl Serialize) -> Result<(), Problem> {
    let text = toml::to_string(contents).map_err(|error| {
        Problem::new(format!("cannot write {}: {error}", path.display()), "use paths in UTF-8")
    })?;
    write_text(path, &text)
}

/// The same, for text.
pub fn write_text(path: &Path, text: &str) -> Result<(), Problem> {
    replace(path, text, 0o666).map_err(|error| Problem::io("write", path, &error))
}

/// The same, with these permissions.
pub fn replace(path: &Path, text: impl AsRef<[u8]>, mode: u32) -> io::Result<()> {
    fs::rename(write_beside(path, text, mode)?, path)?;
    sync_name(path)
}

/// Replaces a file that an operator may be editing by what `edit` makes of it, if anything. Editors take no lock, so it
/// begins again if the file has changed meanwhile. One that does not exist counts as empty.
///
/// A symbolic link is followed. The file keeps its permissions, and its owner and group as far as this user may set them.
pub fn update(path: &Path, edit: impl Fn(&str) -> Result<Option<String>, Problem>) -> Result<(), Problem> {
    let path = &target_of(path).map_err(|error| Problem::io("read", path, &error))?;
    let read = || if path.exists() { read_text(path) } else { Ok(String::new()) };
    let failed = |error| Problem::io("write", path, &error);
    loop {
        let old = read()?;
        let Some(new) = edit(&old)?.filter(|new| *new != old) else { return Ok(()) };
        let former = path.metadata().ok();
        let draft = write_beside(path, &new, if former.is_some() { 0o600 } else { 0o666 }).map_err(failed)?;
        if let Some(former) = former {
            chown(&draft, Some(former.uid()), Some(former.gid()))
                .or_else(|_| chown(&draft, None, Some(former.gid())))
                .ok();
            // Some file systems have no permissions to set.
            fs::set_permissions(&draft, former.permissions()).ok();
        }
        if read()? == old {
            return fs::rename(draft, path).and_then(|()| sync_name(path)).map_err(failed);
        }
        fs::remove_file(draft).map_err(failed)?;
    }
}

/// The file at the end of any symbolic links from `path`. It need not exist.
fn target_of(path: &Path) -> io::Result<PathBuf> {
    let Ok(next) = path.read_link() else { return Ok(path.into()) };
    match path.canonicalize() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => target_of(&folder_of(path).join(next)),
        target => target,
    }
}

fn write_beside(path: &Path, text: impl AsRef<[u8]>, mode: u32) -> io::Result<PathBuf> {
    let draft = path.with_added_extension("new");
    let mut file = fs::OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    file.write_all(text.as_ref())?;
    file.sync_all().map(|()| draft)
}

/// Syncs the folder that holds `path`, without which a power cut could lose a file that is new.
pub fn sync_name(path: &Path) -> io::Result<()> {
    fs::File::open(folder_of(path))?.sync_all()
}

/// The folder that holds `path`.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
