//! Fingerprints of the secrets that relays share. They show whether a relay or an operator's folder has missed a rotation.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{Console, Report};
use crate::publish::Edition;
use crate::publish::preamble::{self, short_hash};
use crate::{Problem, Settings, secrets};

/// How many voters are asked. All are asked at once.
const ASKED: usize = 32;

/// Those of the secrets that a relay has in force, by the name of their file in the operator's folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fingerprints(BTreeMap<String, Vec<String>>);

impl Fingerprints {
    pub(super) fn of(settings: &Settings) -> Self {
        let kinds: [(_, Vec<String>); 3] = [
            ("fleet.key", settings.fleet_secrets.iter().copied().map(String::from).collect()),
            ("metrics.key", settings.metrics_token.into_iter().map(String::from).collect()),
            ("turn.secret", settings.turn().map(|(_, keys)| keys.shared_secrets.clone()).unwrap_or_default()),
        ];
        let used = kinds.into_iter().filter(|(_, secrets)| !secrets.is_empty());
        Self(used.map(|(file, it)| (file.into(), it.iter().map(|it| fingerprint(it)).collect())).collect())
    }

    /// The files of which this relay has a secret that half or more of `all` lack.
    pub fn unshared<'a>(&'a self, all: &'a [&Report]) -> impl Iterator<Item = &'a str> {
        let is_shared = |file, it| {
            let (with, without) = tally(all.iter().filter_map(|report| report.secrets.has(file, it)));
            with > without
        };
        let unshared = self.0.iter().filter(move |(file, own)| !own.iter().all(|it| is_shared(file, it)));
        unshared.map(|(file, _)| file.as_str())
    }

    /// `None` if the relay has no such secret, or is of a version that does not say.
    fn has(&self, file: &str, fingerprint: &str) -> Option<bool> {
        Some(self.0.get(file)?.iter().any(|it| it == fingerprint))
    }
}

/// Refuses any of the `files` in the folder `out` whose secret most of the `fleet`'s voters say that they lack. A stolen one
/// may say anything.
pub(crate) fn check_folder<'a>(
    fleet: &Edition,
    out: &Path,
    files: impl Iterator<Item = &'a str>,
) -> Result<(), Problem> {
    let console = Console::of(fleet.listing.clone(), secrets::read(&out.join("admin.key")).ok());
    let mut voters = Vec::from_iter(preamble::voters(&fleet.file, &fleet.listing.directory).present);
    voters.sort_by_key(|it| it.index);
    voters.truncate(ASKED);
    let answers = console.ask_each(voters, |relay| relay.status_if_authorised().ok());
    for file in files {
        let path = out.join(file);
        let own = fingerprint(crate::document::read_text(&path).unwrap_or_default().trim());
        let has_it = |report: &Option<Report>| match file {
            "admin.key" => Some(report.is_some()),
            _ => report.as_ref()?.secrets.has(file, &own),
        };
        let (with, without) = tally(answers.values().flatten().filter_map(has_it));
        if without > with {
            return Err(Problem::new(
                format!("{} is not the secret that the running relays have", path.display()),
                "get the present one from whoever rotated it; if this is the new one, first give it to those relays",
            ));
        }
    }
    Ok(())
}

fn fingerprint(secret: &str) -> String {
    short_hash(&format!("meshline fingerprint {secret}"))
}

/// How many say yes, and how many no.
fn tally(answers: impl Iterator<Item = bool>) -> (usize, usize) {
    answers.fold((0, 0), |(yes, no), it| (yes + usize::from(it), no + usize::from(!it)))
}
