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

/// Where a host keeps its configuration from when it makes a new key, until it has joined with that.
pub(super) const FORMER_FILE: &str = "relay.toml.former";

/// Makes the `files` of the registrar's answer keep the settings in `out`, and its secrets unless the fleet has dropped them all.
pub(super) fn keep_own_settings(out: &Path, files: &mut BTreeMap<String, String>) -> Option<()> {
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
