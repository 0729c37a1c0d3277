//! Reads a directory's file one site at a time.
//!
//! A parser of TOML needs some forty times the size of its input, and a change touches few sites. So the file is cut
//! into *sections*, each from one `[[site]]` to the next, and a section that has just been read is not read again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use aws_lc_rs::digest::{SHA256, digest};
use serde::Deserialize;

use super::format::{Cell, File, Link, Site};

/// One site, and any links and cells that follow it.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Section {
    pub site: Vec<Arc<Site>>,
    #[serde(default)]
    pub link: Vec<Link>,
    #[serde(default)]
    pub cell: Vec<Cell>,
}

/// The sections of the last file that was read, by the hash of their text.
static LAST: Mutex<BTreeMap<Vec<u8>, Section>> = Mutex::new(BTreeMap::new());

/// The top of `file`, and its sections. The comments and blank lines above a site belong to it.
pub fn split(file: &str) -> (&str, Vec<&str>) {
    let is_decor = |line: &&str| line.trim().is_empty() || line.starts_with('#');
    let start = |(at, _)| {
        at + 1 - file[..=at].split_inclusive('\n').rev().take_while(is_decor).map(str::len).sum::<usize>()
    };
    let cuts = Vec::from_iter(file.match_indices("\n[[site]]").map(start).chain([file.len()]));
    (&file[..cuts[0]], cuts.windows(2).map(|it| &file[it[0]..it[1]]).collect())
}

/// What the `texts` of a file's sections say, if each is valid by itself.
pub fn read(texts: &[&str]) -> Option<Vec<Section>> {
    let names = Vec::from_iter(texts.iter().map(|text| digest(&SHA256, text.as_bytes()).as_ref().to_vec()));
    let mut last = LAST.lock().unwrap_or_else(PoisonError::into_inner);
    let read =
        |(name, text): (_, &&str)| last.get::<Vec<u8>>(name).cloned().or_else(|| toml::from_str(text).ok());
    let sections: Vec<Section> = names.iter().zip(texts).map(read).collect::<Option<_>>()?;
    *last = names.into_iter().zip(sections.iter().cloned()).collect();
    Some(sections)
}

/// What `file` says. `None` if it has to be read whole: it has a mistake, or is laid out in an unusual way.
///
/// A cut inside a string or an array leaves the part before it invalid, so no file is misread.
pub fn parse(file: &str) -> Option<File> {
    let (top, texts) = split(file);
    let mut file = File::of_top(top.parse().ok().filter(|_| !texts.is_empty())?)?;
    for Section { site, link, cell } in read(&texts)? {
        file.site.extend(site);
        file.link.extend(link);
        file.cell.extend(cell);
    }
    Some(file)
}
