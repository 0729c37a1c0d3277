//! The operator's side of the signed directory: signing the file, and giving it to a relay.

use std::path::Path;
use std::time::Duration;

use directory::{Head, Signed};
use wire::Identity;

use crate::admin::Client;
use crate::document::{self, Document};
use crate::{Listing, Problem, secrets};

/// The publisher's key, beside the directory.
pub const KEY_FILE: &str = "publisher.key";

/// How long a relay has to take in a directory and check it.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Checks the directory at `path`, and signs it in place. It gets this `serial`, or else the next one if it has changed.
pub fn sign(path: &Path, serial: Option<u64>) -> Result<Signed, Problem> {
    let (file, publisher) = (Document::read(path)?.text, secrets::read(&path.with_file_name(KEY_FILE))?);
    Listing::parse(path, file.clone())?;
    let (publisher, (head, text)) = (Identity::new(&publisher), Head::split(&file));
    let is_changed = Signed::open(&file, &[publisher.signing_key()]).is_err();
    let next = head.map_or(0, |head| head.version.serial).saturating_add(is_changed.into());
    let signed = Signed::new(text, serial.unwrap_or(next), &publisher);
    document::write_text(path, &signed.file())?;
    Ok(signed)
}

/// Gives `signed` to the first relay that answers, and returns its URL. That is `to`, or else one that it lists.
///
/// Relays are tried one from each site first, so that a dark site costs one timeout.
pub fn send(signed: &Signed, to: Option<String>) -> Result<String, Problem> {
    let file = signed.file();
    let mut listed: Vec<_> = Listing::parse("directory", file.clone())?.admin.into_iter().collect();
    listed.sort_by_key(|(relay, _)| relay.index);
    let urls = to.map_or_else(|| listed.into_iter().map(|(_, url)| url).collect(), |url| vec![url]);
    let mut first_problem = None;
    for url in urls {
        match Client::new(&url, None).with_timeout(TIMEOUT).publish(&file) {
            Ok(verdict) => return verdict.map(|()| url),
            Err(problem) => first_problem = first_problem.or(Some(problem)),
        }
    }
    Err(first_problem
        .unwrap_or_else(|| Problem::new("no relay has its admin API listed", "name one with --to")))
}
