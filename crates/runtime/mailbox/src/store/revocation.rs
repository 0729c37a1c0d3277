//! Shuts out the certificates of removed proxies, which a store learns of from [notices](crate::etcd::access).
//!
//! etcd reads its revocation list (RFC 5280) at each handshake, and keeps the connections that it has. So it is started
//! again after each revocation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use rcgen::{CertificateParams, CertificateRevocationListParams, Issuer, KeyPair, RevokedCertParams};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tracing::{info, warn};

use super::Config;
use crate::etcd::Client;
use crate::etcd::access::{Notice, read_notices};
use crate::etcd::proto::KeyValue;
use crate::tls::Serial;
use crate::{keys, note};

/// The rest after a watch has ended.
const REST: Duration = Duration::from_millis(250);
/// How long a store that starts waits for another's notice.
const SLOWEST_NOTICE: Duration = Duration::from_secs(1);

/// What the revocation list has.
#[derive(Clone, Default, PartialEq)]
pub struct Revocations {
    /// The certificates that new connections can't use.
    pub serials: BTreeSet<Serial>,
    /// See [`Notice::verdicts`].
    verdicts: BTreeMap<String, bool>,
}

pub type Revoked = watch::Receiver<Revocations>;

impl Revocations {
    /// Takes these as what etcd enforces, and logs what is new for each removed proxy.
    pub fn enforce(&mut self, latest: &Self) {
        for (proxy, &is_shut_out) in latest.verdicts.iter().filter(|it| self.verdicts.get(it.0) != Some(it.1))
        {
            match is_shut_out {
                true => {
                    info!(proxy, "a removed proxy's certificate is revoked, and its connections are closed")
                }
                false => warn!(
                    proxy,
                    "a removed proxy may still have access: it never showed this cell its certificate, or shares \
                     it with another. If that may be stolen, replace the cell"
                ),
            }
        }
        self.clone_from(latest);
    }
}

impl Config {
    /// The revocation list for etcd. It is there even while it is empty, since etcd takes its name only as it starts.
    pub(super) fn revocation_list(&self) -> PathBuf {
        self.data_dir.join("revoked.crl")
    }

    /// What this store has learned.
    fn notice_file(&self) -> PathBuf {
        self.data_dir.join("certificates")
    }
}

pub struct Revoker {
    config: Config,
    known: Notice,
    revoked: watch::Sender<Revocations>,
}

impl Revoker {
    /// Learns what the disk and the `others` know, since the disk may be old or empty.
    pub async fn open(config: &Config, others: [&Client; 2]) -> (Self, Revoked) {
        let (revoked, receiver) = watch::channel(Revocations::default());
        let mut this = Self { config: config.clone(), known: Notice::default(), revoked };
        let Some(tls) = &config.tls else { return (this, receiver) };
        this.known.own = tls.serial().unwrap_or_default();
        this.known.learn(Notice::load(&config.notice_file()).unwrap_or_default());
        for other in others {
            let found = timeout(SLOWEST_NOTICE, read_notices(other)).await.ok().and_then(Result::ok);
            this.learn(found.unwrap_or_default());
        }
        this.save();
        (this, receiver)
    }

    /// Follows the notices on the store's `own` node, which is at this `place`, for ever.
    pub async fn run(mut self, own: Client, place: usize) {
        while self.config.tls.is_some() {
            _ = self.follow(&own, place).await;
            sleep(REST).await;
        }
    }

    /// A watch shows even a notice that is deleted at once.
    async fn follow(&mut self, own: &Client, place: usize) -> Result<(), Status> {
        let mut changes = own.watch(keys::notices()).await?;
        let (mut entries, mut posted) = (read_notices(own).await?, None);
        loop {
            self.learn(entries);
            if posted.as_ref() != Some(&self.known) || self.revoked.borrow().serials != self.known.revoked {
                self.save();
                posted.insert(self.known.clone()).post(own, Some(place)).await?;
            }
            let Some(next) = changes.message().await?.filter(|it| !it.is_cancelled) else { return Ok(()) };
            entries = next.events.into_iter().map(|it| it.entry).collect();
        }
    }

    fn learn(&mut self, entries: Vec<KeyValue>) {
        entries.iter().filter_map(|it| Notice::decode(&it.value)).for_each(|it| self.known.learn(it));
    }

    fn save(&self) {
        if let Err(error) = self.write_files() {
            warn!(%error, "this store can't save which certificates are revoked");
        }
    }

    fn write_files(&self) -> io::Result<()> {
        let (serials, path) = (self.known.revoked.clone(), self.config.revocation_list());
        if self.revoked.borrow().serials != serials || !path.exists() {
            note::replace(&path, &revocation_list(&serials).map_err(io::Error::other)?)?;
        }
        self.revoked.send_replace(Revocations { serials, verdicts: self.known.verdicts() });
        self.known.save(&self.config.notice_file())
    }
}

/// etcd reads only the serial numbers. It checks neither dates nor the signature, for which no store has the key.
fn revocation_list(revoked: &BTreeSet<Serial>) -> Result<Vec<u8>, rcgen::Error> {
    let entry = |serial: &Serial| RevokedCertParams {
        serial_number: serial.clone().into(),
        revocation_time: rcgen::date_time_ymd(2000, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: rcgen::date_time_ymd(2000, 1, 1),
        next_update: rcgen::date_time_ymd(4096, 1, 1),
        crl_number: (revoked.len() as u64).into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(entry).collect(),
        key_identifier_method: rcgen::KeyIdMethod::Sha256,
    };
    Ok(list.signed_by(&Issuer::new(CertificateParams::default(), KeyPair::generate()?))?.der().to_vec())
}
