//! The versions of etcd that a store accepts, and the settings that differ between them.
//!
//! The gate reads and writes etcd's log, whose format is private. With a version that treats the log differently it could
//! lose acknowledged fragments, so a version is listed only after the store's checks have run on it.

use std::io;
use std::process::Command;

use super::Config;
use crate::Error;

/// A version of etcd that was tested.
pub struct Version {
    number: &'static str,
    pub flags: &'static [&'static str],
    /// Whether it takes its members from its database, and not from its log.
    pub trusts_stored_members: bool,
}

const TESTED: [Version; 2] = [
    Version {
        number: "3.7.5",
        trusts_stored_members: true,
        flags: &[
            // Without this, each election starts every lease afresh. Mail that `84367a9` stored has leases.
            "--feature-gates=LeaseCheckpoint=true,LeaseCheckpointPersist=true",
            // A compaction visits every live key, in batches with 10 ms between them. No write is applied during one.
            "--compaction-batch-limit=500",
            // The cell's authority decides who is a peer. Behind a NAT, a peer's address is not in its certificate.
            "--peer-skip-client-san-verification=true",
        ],
    },
    Version {
        number: "3.4.23",
        trusts_stored_members: false,
        flags: &[
            "--experimental-enable-lease-checkpoint=true",
            "--experimental-compaction-batch-limit=5000",
            "--experimental-peer-skip-client-san-verification=true",
            // The mailbox frees pages as fast as it fills them, and this version's default is searched linearly.
            "--experimental-backend-bbolt-freelist-type=map",
        ],
    },
];

impl Version {
    /// The version of the configured etcd, unless it was not tested.
    pub fn of(config: &Config) -> Result<&'static Self, Error> {
        let output = Command::new(&config.etcd).arg("--version").output().map_err(not_installed(config))?;
        let text = String::from_utf8_lossy(&output.stdout);
        let number = text.lines().find_map(|line| line.strip_prefix("etcd Version: ")).unwrap_or("unknown");
        TESTED.iter().find(|tested| tested.number == number).ok_or_else(|| {
            let (program, tested) = (config.etcd.display(), TESTED.map(|it| it.number).join(" and "));
            Error::Setting(format!(
                "the version of `{program}` is {number}, and the store is known to be safe only with {tested}: \
                 use the etcd in Meshline's package, or scripts/build-etcd"
            ))
        })
    }
}

pub fn not_installed(config: &Config) -> impl FnOnce(io::Error) -> Error {
    Error::system(format!(
        "run `{}` (Meshline's package has it, and scripts/build-etcd builds it)",
        config.etcd.display()
    ))
}
