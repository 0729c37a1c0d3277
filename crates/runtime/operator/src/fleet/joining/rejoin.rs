//! What an ephemeral host keeps of its own files when it joins again, as it does at each start.
//!
//! The registrar makes its folder afresh, with one secret of each kind. That would undo the operator's edits on the host, and
//! with them a rotation that is under way.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use config::DIRECTORY_FILE;

use crate::document::Document;
use crate::publish::rotation;
use crate::{Config, TurnConfig};

/// Makes the `files` of the registrar's answer keep the settings in `out`, and its secrets unless the fleet has dropped them all.
pub(super) fn keep_own_settings(out: &Path, files: &mut BTreeMap<String, String>) -> Option<()> {
    let path = out.join("relay.toml");
    let own = Config::read(&path).ok()?;
    let given = Config::parse(&Document { path, text: files.get("relay.toml")?.clone() }).ok()?;
    let directory = files.get(DIRECTORY_FILE).filter(|_| own.name == given.name)?.clone();
    let mut choose = |kind: &str, own: &[PathBuf], given: &[PathBuf]| {
        let is_current = own.iter().any(|it| !rotation::is_outdated(&directory, kind, &out.join(it)));
        if is_current {
            files.remove(kind);
        }
        if is_current { own.to_vec() } else { given.to_vec() }
    };
    let fleet_secret_files = choose("fleet.key", &own.fleet_secret_files, &given.fleet_secret_files);
    let turn = match (own.turn.clone(), given.turn) {
        (Some(own), Some(given)) => Some(TurnConfig {
            secret_files: choose("turn.secret", &own.secret_files, &given.secret_files),
            ..own
        }),
        (own, given) => own.or(given),
    };
    let kept = Config {
        fleet_secret_files,
        turn,
        publishers: given.publishers,
        directory: given.directory,
        seeds: given.seeds,
        admin: if own.admin.token_file.is_some() { own.admin.clone() } else { given.admin },
        mailbox: if own.mailbox.is_empty() { given.mailbox } else { own.mailbox.clone() },
        ..own.clone()
    };
    match kept == own {
        true => files.remove("relay.toml"),
        false => files.insert("relay.toml".into(), toml::to_string(&kept).ok()?),
    };
    Some(())
}
