//! Configuration reload: detects changes to a relay's files, and checks that they need no restart.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crate::{Config, Problem, Settings, TurnConfig};

/// How often the files are polled. A change takes effect at the second poll that sees it.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Refuses changes that only a restart can make.
pub(crate) fn check(running: &Settings, next: Settings) -> Result<Settings, Problem> {
    let (old, new) = (&running.config, &next.config);
    let fixed = [
        ("name", running.id != next.id),
        ("key_file", running.key != next.key),
        ("lanes", running.member().lanes != next.member().lanes),
        ("listen", old.listen != new.listen),
        ("spare_ports", old.spare_ports != new.spare_ports),
        ("device", old.device != new.device),
        ("proxy_protocol_from", old.proxy_protocol_from != new.proxy_protocol_from),
        ("threads", old.threads != new.threads),
        ("log", old.log != new.log),
        ("floating", old.floating != new.floating),
        ("records", old.records != new.records),
        ("admin.listen", old.admin.listen != new.admin.listen),
        ("tcp.listen", old.tcp.as_ref().map(|tcp| &tcp.listen) != new.tcp.as_ref().map(|tcp| &tcp.listen)),
        ("policy", old.policy != new.policy),
        ("mailbox", old.mailbox != new.mailbox),
        (
            "turn.listen, also_listen or ports",
            old.turn.as_ref().map(TurnConfig::sockets) != new.turn.as_ref().map(TurnConfig::sockets),
        ),
        // TURN clients know their allocations by this address.
        ("address", old.turn.is_some() && running.member().address.ip() != next.member().address.ip()),
    ];
    match fixed.into_iter().find(|&(_, changed)| changed) {
        Some((key, _)) => Err(Problem::new(
            format!("`{key}` can't change while the relay runs"),
            "undo that, or restart it",
        )),
        None => Ok(next),
    }
}

/// Enough of a file's metadata to see that it was written or replaced. `None` if it is missing.
pub(crate) type Stamp = Option<(u64, u64, SystemTime)>;

/// Polls a relay's files for changes. Kernel notifications would miss swapped symlinks and remote mounts.
pub(crate) struct Watch {
    config: PathBuf,
    files: Vec<PathBuf>,
    loaded: Vec<Stamp>,
    last_look: Vec<Stamp>,
}

impl Watch {
    /// Call this just before loading, so that no later change is missed.
    pub fn new(config: &Path) -> Self {
        let named = Config::read(config).map(|named| named.anchored(config).files()).unwrap_or_default();
        let files: Vec<_> = [config.to_owned()].into_iter().chain(named).collect();
        let loaded = stamps(&files);
        Self { config: config.into(), files, last_look: loaded.clone(), loaded }
    }

    /// Takes the files as they are now as the new baseline.
    pub fn renew(&mut self) {
        *self = Self::new(&self.config);
    }

    /// Whether a file has changed and then stayed the same for one poll. A truncated file can be valid, so a file
    /// that is still being copied must not be read.
    pub fn has_settled_change(&mut self) -> bool {
        let before = std::mem::replace(&mut self.last_look, stamps(&self.files));
        !self.is_unchanged() && self.last_look == before
    }

    /// Whether the last poll found the files as they were when they were last loaded.
    pub fn is_unchanged(&self) -> bool {
        self.last_look == self.loaded
    }
}

pub(crate) fn stamp(path: &Path) -> Stamp {
    fs::metadata(path).ok().and_then(|file| Some((file.ino(), file.len(), file.modified().ok()?)))
}

fn stamps(files: &[PathBuf]) -> Vec<Stamp> {
    files.iter().map(|path| stamp(path)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_not_read_while_it_grows() {
        let folder = tempfile::tempdir().unwrap();
        let (config, secret) = (folder.path().join("relay.toml"), folder.path().join("fleet.key"));
        Config::new("london/0", "127.0.0.1:7400".parse().unwrap(), wire::PublicKey([0; 32]))
            .write(&config)
            .unwrap();
        let mut watch = Watch::new(&config);
        assert!(!watch.has_settled_change());

        for part in ["half", "half, and the rest"] {
            fs::write(&secret, part).unwrap();
            assert!(!watch.has_settled_change());
        }
        assert!(watch.has_settled_change());
        watch.renew();
        assert!(!watch.has_settled_change());
    }
}
