//! Queries the admin APIs of a whole fleet, at the URLs in its directory.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use directory::{Head, Signed};
use relay::CallRecord;
use wire::{RelayId, Secret, SiteId};

use super::{Client, Report, token_of};
use crate::document::Document;
use crate::{Listing, Problem, secrets};

/// Most concurrent requests. At 300 ms each, 8,400 relays take 20 s.
const AT_ONCE: usize = 128;

/// How many relays are asked for a newer directory, and how long each has to send it.
const SOURCES: usize = 3;
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// An operator's view of a fleet.
pub struct Console {
    /// The fleet's directory file.
    pub listing: Listing,
    /// The operator's secret, from which each relay's token is derived.
    secret: Option<Secret>,
}

impl Console {
    /// Opens the fleet of a directory file. By default the admin secret is read from `admin.key`, in the same folder.
    pub fn open(directory: &Path, token_file: Option<&Path>) -> Result<Self, Problem> {
        let listing = Listing::read(directory)?;
        if listing.admin.is_empty() {
            let remedy = "give its relays `admin` URLs, as `meshline fleet --open-admin` does";
            return Err(Problem::new(format!("{} lists no admin API", directory.display()), remedy));
        }
        Ok(Self { listing, secret: Self::secret(directory, token_file)? })
    }

    pub(super) fn of(listing: Listing, secret: Option<Secret>) -> Self {
        Self { listing, secret }
    }

    /// Opens the fleet of a `listing` that has just been confirmed. Relays whose API it does not list are sought at `tunnels`.
    pub fn through(tunnels: &[String], mut listing: Listing, secret: Option<Secret>) -> Self {
        for url in tunnels {
            let report = Client::new(url, None).status().ok();
            if let Some(relay) = report.and_then(|it| listing.directory.relay_named(&it.status.name)) {
                listing.admin.entry(relay).or_insert(url.clone());
            }
        }
        Self { listing, secret }
    }

    /// The admin secret in `token_file`, or else in `admin.key` beside the `directory`, if that is there.
    pub fn secret(directory: &Path, token_file: Option<&Path>) -> Result<Option<Secret>, Problem> {
        let usual = directory.with_file_name("admin.key");
        token_file.or(usual.exists().then_some(&usual)).map(secrets::read).transpose()
    }

    /// If the `reports` show a directory that is newer than the file at `path` and has other relays, goes by that one, and
    /// says so. Tokens are sent to the URLs of its new relays, so the key in `publisher.pub` must have signed it.
    pub fn catch_up(
        &mut self,
        path: &Path,
        reports: &BTreeMap<RelayId, Result<Report, Problem>>,
    ) -> Result<bool, Problem> {
        let own = Head::split(&Document::read(path)?.text).0.map(|it| it.version).unwrap_or_default();
        let serials = reports.iter().filter_map(|(&id, it)| Some((it.as_ref().ok()?.directory_serial, id)));
        let mut ahead: Vec<_> = serials.filter(|&(serial, _)| serial > own.serial).collect();
        ahead.sort();
        let key = crate::publish::public_key(path);
        for &(serial, relay) in ahead.iter().rev().take(SOURCES) {
            let fetch = |it: Client| it.with_timeout(FILE_TIMEOUT).directory(own).ok().flatten();
            let Some(file) = self.client(relay).and_then(fetch) else { continue };
            let is_signed = Signed::open(&file, key.as_slice()).is_ok_and(|it| it.version().serial >= serial);
            let Ok(newer) = Listing::parse(path, file) else { continue };
            let newer = newer.with_urls_of(&self.listing);
            if newer.admin == self.listing.admin
                && newer.directory.relays().eq(self.listing.directory.relays())
            {
                return Ok(false);
            }
            if is_signed {
                self.listing = newer;
                return Ok(true);
            }
        }
        ahead.last().map_or(Ok(false), |(serial, _)| {
            let what =
                format!("{} is behind the fleet's directory {serial}, and may lack relays", path.display());
            Err(Problem::new(
                what,
                "fetch a relay's /v1/directory, or put the present publisher.pub beside it",
            ))
        })
    }

    /// The password of the fleet's dashboard, if it has an admin secret. It opens no relay.
    pub fn dashboard_password(&self) -> Option<String> {
        self.secret.map(|secret| secret.derive(b"meshline dashboard").into())
    }

    /// A client of `relay`, if its API is listed.
    pub fn client(&self, relay: RelayId) -> Option<Client> {
        let name = self.listing.directory.relay_name(relay);
        let token = self.secret.map(|secret| String::from(token_of(&secret, &name)));
        self.listing.admin.get(&relay).map(|url| Client::new(url, token.as_deref()))
    }

    /// Queries every listed relay at `sites`, or at all sites if `sites` is empty.
    pub fn ask_all<T: Send>(
        &self,
        sites: &[SiteId],
        question: impl Fn(&Client) -> T + Sync,
    ) -> BTreeMap<RelayId, T> {
        let wanted = |relay: &RelayId| sites.is_empty() || sites.contains(&relay.site);
        self.ask_each(self.listing.admin.keys().copied().filter(wanted).collect(), question)
    }

    /// Queries `relays` in parallel, skipping those whose admin API is not listed.
    pub fn ask_each<T: Send>(
        &self,
        relays: Vec<RelayId>,
        question: impl Fn(&Client) -> T + Sync,
    ) -> BTreeMap<RelayId, T> {
        in_parallel(relays, |relay| Some((relay, question(&self.client(relay)?))))
            .into_iter()
            .flatten()
            .collect()
    }

    /// The record of a call, from the stretches that the relays at `sites` remember, or all relays if `sites` is empty.
    pub fn record(&self, sites: &[SiteId], call: &str) -> Option<CallRecord> {
        let answers = self.ask_all(sites, |relay| relay.stretches(call));
        relay::merge(answers.values().flatten().flatten()).pop()
    }

    /// Queries the relays at `site` one by one, and returns the first successful answer.
    pub fn ask_one<T>(
        &self,
        site: SiteId,
        question: impl Fn(&Client) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let directory = &self.listing.directory;
        let what = format!("no relay at {} has its admin API listed", directory.site_name(site));
        let unlisted = Err(Problem::new(what, "give one an `admin` URL in the directory"));
        let clients = directory.relays_at(site).filter_map(|relay| self.client(relay));
        clients.fold(unlisted, |answer, client| answer.or_else(|_| question(&client)))
    }
}

/// Makes a `request` for each of `targets`, many at once. The answers are in no order.
pub(crate) fn in_parallel<T: Send, A: Send>(targets: Vec<T>, request: impl Fn(T) -> A + Sync) -> Vec<A> {
    let (threads, waiting) = (targets.len().min(AT_ONCE), Mutex::new(targets));
    let next = || waiting.lock().ok()?.pop();
    let work = || -> Vec<_> { std::iter::from_fn(next).map(&request).collect() };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("requests don't panic")).collect()
    })
}
