//! What an ephemeral host keeps of its own files when it joins again, as it does at each start.
//!
//! The registrar makes its folder afresh, with one secret of each kind. That would undo the operator's edits on the host, and
//! with them a rotation that is under way.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use config::DIRECTORY_FILE;

use crate::admin::fingerprint;
use crate::document::{self, Document};
use crate::publish::rotation;
use crate::{Config, TurnConfig};

/// Where a host keeps its configuration from when it makes a new key, until it has joined with that.
pub(super) const FORMER_FILE: &str = "relay.toml.former";

/// Makes the `files` of the registrar's answer keep the settings in `out`, and those of its secrets that the fleet still has.
pub(super) fn keep_own_settings(
    out: &Path,
    files: &mut BTreeMap<String, String>,
    is_published: bool,
) -> Option<()> {
    let path = out.join("relay.toml");
    let (own, is_in_place) = match Config::read(&path) {
        Ok(own) => (own, true),
        Err(_) => (Config::read(&out.join(FORMER_FILE)).ok()?, false),
    };
    let given = Config::parse(&Document { path, text: files.get("relay.toml")?.clone() }).ok()?;
    let directory = files.get(DIRECTORY_FILE)?.clone();
    // A host that has become another relay may have another line.
    let ports = |it: &Config| (it.listen, it.tcp.as_ref().map(|tcp| tcp.listen.clone()));
    let lacks_tls = |it: &Config| it.tcp.as_ref().is_none_or(|tcp| tcp.tls.is_none());
    let is_same = is_in_place && own.name == given.name;
    let fits = is_same || ports(&own) == ports(&given) && (lacks_tls(&given) || !lacks_tls(&own));
    let mut choose = |kind: &str, own: &[PathBuf], given: &[PathBuf]| match is_published {
        true => current_secrets(out, (kind, &directory), own, files).unwrap_or(given.to_vec()),
        // Without a quorum nothing is known of the fleet's secrets.
        false => {
            files.remove(kind);
            own.to_vec()
        }
    };
    let fleet_secret_files = choose("fleet.key", &own.fleet_secret_files, &given.fleet_secret_files);
    let turn = match (own.turn.clone(), given.turn) {
        (Some(own), Some(given)) => Some(TurnConfig {
            secret_files: choose("turn.secret", &own.secret_files, &given.secret_files),
            listen: if fits { own.listen } else { given.listen },
            ..own
        }),
        (own, given) => own.or(given),
    };
    let kept = Config {
        fleet_secret_files,
        turn,
        name: given.name,
        key_file: given.key_file,
        listen: if fits { own.listen } else { given.listen },
        tcp: if fits { own.tcp.clone() } else { given.tcp },
        publishers: given.publishers,
        directory: given.directory,
        seeds: given.seeds,
        admin: if fits && own.admin.token_file.is_some() { own.admin.clone() } else { given.admin },
        mailbox: if is_same && !own.mailbox.is_empty() { own.mailbox.clone() } else { given.mailbox },
        ..own.clone()
    };
    match is_in_place && kept == own {
        true => files.remove("relay.toml"),
        false => files.insert("relay.toml".into(), toml::to_string(&kept).ok()?),
    };
    Some(())
}

/// Of a host's `own` files with secrets of a `kind`, those that the voters of the `directory` have, and then the registrar's if
/// it lacks that. It may have been down for any part of a rotation. `None` if it keeps none.
fn current_secrets(
    out: &Path,
    (kind, directory): (&str, &str),
    own: &[PathBuf],
    files: &mut BTreeMap<String, String>,
) -> Option<Vec<PathBuf>> {
    let read = |path: &PathBuf| Some(document::read_text(&out.join(path)).ok()?.trim().to_owned());
    let is_current = |path: &&PathBuf| read(path).is_some_and(|it| rotation::is_listed(directory, kind, &it));
    let mut kept = Vec::from_iter(own.iter().filter(is_current).cloned());
    let given = files.get(kind).filter(|_| !kept.is_empty())?.clone();
    let mut name = kind.to_owned();
    if kept.iter().any(|it| out.join(it) == out.join(kind)) {
        files.remove(kind);
        name = format!("{kind}.{}", fingerprint(given.trim()));
    }
    if !kept.iter().any(|it| read(it).as_deref() == Some(given.trim())) {
        kept.push(name.clone().into());
        files.insert(name, given);
    }
    Some(kept)
}
