//! Queries the admin APIs of a whole fleet, at the URLs in its directory.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::thread;

use relay::CallRecord;
use wire::{RelayId, Secret, SiteId};

use super::{Client, token_of};
use crate::{Listing, Problem, secrets};

/// Most concurrent requests. At 300 ms each, 8,400 relays take 20 s.
const AT_ONCE: usize = 128;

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
        let usual = directory.with_file_name("admin.key");
        let secret = token_file.or(usual.exists().then_some(&usual)).map(secrets::read).transpose()?;
        Ok(Self { listing, secret })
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

    /// The fullest record of an ended call that any relay at `sites` keeps, or at any site if `sites` is empty.
    pub fn record(&self, sites: &[SiteId], call: &str) -> Option<CallRecord> {
        let answers = self.ask_all(sites, |relay| relay.record(call)).into_values();
        answers.flatten().flatten().max_by_key(|record| (record.parties.len(), record.seconds))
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
