//! Fingerprints of the secrets that relays share. They show whether a relay or an operator's folder has missed a rotation.

use serde::{Deserialize, Serialize};

use super::Report;
use crate::Settings;
use config::preamble::PUBLISHERS;
use config::preamble::short_hash;

/// Those of the secrets that a relay has in force, by the name of their file in the operator's folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fingerprints(directory::Fingerprints);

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

    /// The files of which this relay lacks a secret that most of `all` have.
    pub fn lacking<'a>(&'a self, all: &'a [&Report]) -> impl Iterator<Item = &'a str> {
        let lacks_one = move |file: &&String| {
            let lists = Vec::from_iter(all.iter().filter_map(|report| report.secrets.0.get(*file)));
            let others = lists.iter().copied().flatten().filter(|it| !self.0[*file].contains(it));
            let is_common = |it| lists.iter().filter(|list| list.contains(it)).count() * 2 > lists.len();
            std::collections::BTreeSet::from_iter(others).into_iter().any(is_common)
        };
        self.0.keys().filter(lacks_one).map(String::as_str)
    }

    /// `None` if the relay has no such secret.
    fn has(&self, file: &str, fingerprint: &str) -> Option<bool> {
        Some(self.0.get(file)?.iter().any(|it| it == fingerprint))
    }
}

/// The same, with that of the relay's own admin token, and its publishers.
pub(crate) fn for_a_vote(settings: &Settings) -> directory::Fingerprints {
    let token = settings.admin_token.map(|it| ("admin.key".into(), vec![fingerprint(&String::from(it))]));
    let publishers =
        (PUBLISHERS.into(), settings.config.publishers.iter().copied().map(String::from).collect());
    Fingerprints::of(settings).0.into_iter().chain(token).chain([publishers]).collect()
}

/// What a relay shows of a `secret`, so that it can be compared with others'.
pub fn fingerprint(secret: &str) -> String {
    short_hash(&format!("meshline fingerprint {secret}"))
}

/// How many say yes, and how many no.
fn tally(answers: impl Iterator<Item = bool>) -> (usize, usize) {
    answers.fold((0, 0), |(yes, no), it| (yes + usize::from(it), no + usize::from(!it)))
}
