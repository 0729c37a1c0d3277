//! Queries the admin APIs of a whole fleet, at the URLs in its directory.

use std::cmp::{Reverse, max_by_key};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use directory::Signed;
use relay::CallRecord;
use ureq::http::Uri;
use wire::{RelayId, Secret, SiteId};

use super::{Client, token_of};
use crate::document::Document;
use crate::{Listing, Problem, secrets};
use config::Edition;

/// Most concurrent requests. At 300 ms each, 8,400 relays take 20 s.
const AT_ONCE: usize = 128;

/// How many relays are asked for a newer directory, and how long each has to send it.
const SOURCES: usize = 3;
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a relay has to say which directory it has. Every command waits this long if one is silent.
const SERIAL_TIMEOUT: Duration = Duration::from_secs(1);

/// An operator's view of a fleet.
pub struct Console {
    /// The fleet's directory file.
    pub listing: Listing,
    /// The operator's secret, from which each relay's token is derived.
    secret: Option<Secret>,
    /// The file from which it is read anew for each request, if any.
    secret_file: Option<PathBuf>,
    /// The relays whose URL in the operator's file is out of date. They are not asked.
    pub moved: BTreeSet<RelayId>,
}

impl Console {
    /// Opens the fleet of a directory file. By default the admin secret is read from `admin.key`, in the same folder.
    pub fn open(directory: &Path, token_file: Option<&Path>) -> Result<Self, Problem> {
        Self::of(Listing::read(directory)?, directory, token_file)
    }

    /// The same, with a `listing` that stands for that file.
    pub fn of(listing: Listing, directory: &Path, token_file: Option<&Path>) -> Result<Self, Problem> {
        if listing.admin.is_empty() {
            let remedy = "give its relays `admin` URLs, as `meshline fleet --open-admin` does";
            return Err(Problem::new(format!("{} lists no admin API", directory.display()), remedy));
        }
        Ok(Self {
            listing,
            secret: Self::secret(directory, token_file)?,
            secret_file: None,
            moved: BTreeSet::new(),
        })
    }

    /// Opens the fleet of a `file` that has just been confirmed from the directory at `path`, [through](Self::through)
    /// these `tunnels`.
    pub fn after_publishing(
        path: &Path,
        file: String,
        tunnels: &[String],
        token_file: Option<&Path>,
    ) -> Result<Self, Problem> {
        let (own, published) =
            (Edition::parse(path, Document::read(path)?.text)?, Edition::parse(path, file)?);
        let moved = moved(path, &own, &published);
        let mut listing = published.listing.with_urls_of(&own.listing);
        listing.admin.retain(|id, _| !moved.contains(id));
        Ok(Self { moved, ..Self::through(tunnels, listing, Self::secret(path, token_file)?) })
    }

    /// The fleet of a `listing`. Relays whose API it does not list are sought at `tunnels`.
    pub fn through(tunnels: &[String], mut listing: Listing, secret: Option<Secret>) -> Self {
        for url in tunnels {
            let report = Client::new(url, None).status().ok();
            if let Some(relay) = report.and_then(|it| listing.directory.relay_named(&it.status.name)) {
                listing.admin.entry(relay).or_insert(url.clone());
            }
        }
        Self { listing, secret, secret_file: None, moved: BTreeSet::new() }
    }

    /// The newest among the directory file at `path` and those in force at the `tunnels`, of which one must answer.
    ///
    /// No signature is checked, so send no token by it.
    pub fn newest_listing(path: &Path, tunnels: &[String]) -> Result<Listing, Problem> {
        let mut newest = Edition::parse(path, Document::read(path)?.text)?;
        let mut problems = Vec::new();
        for url in tunnels {
            match Client::new(url, None).with_timeout(FILE_TIMEOUT).directory(Default::default()) {
                Ok(None) => {}
                Ok(Some(file)) => {
                    newest = max_by_key(newest, Edition::parse(path, file)?, |it| it.version.serial)
                }
                Err(problem) => problems.push(problem),
            }
        }
        let has_none_answered = problems.len() == tunnels.len();
        problems.pop().filter(|_| has_none_answered).map_or(Ok(newest.listing), Err)
    }

    /// The admin secret in `token_file`, or else in `admin.key` beside the `directory`, if that is there.
    pub fn secret(directory: &Path, token_file: Option<&Path>) -> Result<Option<Secret>, Problem> {
        secret_file(directory, token_file).as_deref().map(secrets::read).transpose()
    }

    /// Goes by what that file holds at each request, so that the secret can be replaced under a program that keeps running.
    pub fn follow_secret(&mut self, directory: &Path, token_file: Option<&Path>) {
        // A pipe can be read only once.
        self.secret_file = secret_file(directory, token_file).filter(|it| it.is_file());
    }

    /// Goes by the fleet's directory from now on, if that is newer than the file at `path`, and says whether it differs in
    /// its relays or cells. Call this before anything that sends a token: it sends none itself.
    ///
    /// Tokens are sent to the URLs of new relays, so the key in `publisher.pub` must have signed that directory. A relay
    /// whose URL has changed gets none: its old host may have a new owner, and a thief of that key may have published the new.
    pub fn catch_up(&mut self, path: &Path) -> Result<bool, Problem> {
        self.catch_up_from(path, &Edition::read(path)?)
    }

    /// The same, if that file is the operator's `own`.
    pub fn catch_up_from(&mut self, path: &Path, own: &Edition) -> Result<bool, Problem> {
        let key = config::public_key(path);
        let mut urls = Vec::from_iter(&self.listing.admin);
        urls.sort_by_key(|(relay, _)| relay.index);
        let clients = urls
            .into_iter()
            .take(AT_ONCE)
            .map(|(_, url)| Client::new(url, None).with_timeout(SERIAL_TIMEOUT));
        let answers = in_parallel(clients.collect(), |it| Some((it.directory_serial(own.version)?, it)));
        let (mut ahead, others): (Vec<_>, Vec<_>) =
            answers.into_iter().flatten().partition(|it| it.0 > own.version.serial);
        ahead.sort_by_key(|&(serial, _)| Reverse(serial));
        let mut unverified = None;
        for (serial, client) in ahead.iter().take(SOURCES) {
            let Ok(Some(file)) = client.clone().with_timeout(FILE_TIMEOUT).directory(own.version) else {
                continue;
            };
            let Some(newer) = Edition::parse(path, file).ok().filter(|it| it.version.serial >= *serial)
            else {
                continue;
            };
            let (moved, is_signed) =
                (moved(path, own, &newer), Signed::open(&newer.file, key.as_slice()).is_ok());
            let mut listing = newer.listing.with_urls_of(&own.listing);
            listing.admin.retain(|id, _| !moved.contains(id));
            let (old, new) = (&own.listing.directory, &listing.directory);
            let differs = listing.admin != own.listing.admin
                || !new.relays().eq(old.relays())
                || !new.cells.keys().eq(old.cells.keys());
            if is_signed {
                (self.listing, self.moved) = (listing, moved);
                return Ok(differs);
            }
            unverified = Some((moved, differs));
        }
        // The publisher's key may have been replaced. What most relays say is then enough to hold a token back.
        if let Some((moved, differs)) = unverified.filter(|_| ahead.len() > others.len()) {
            self.listing.admin.retain(|id, _| !moved.contains(id));
            self.moved = moved;
            if !differs {
                return Ok(false);
            }
        }
        ahead.first().map_or(Ok(false), |(serial, _)| {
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
        let name = self.listing.directory.unique_name(relay);
        let secret = self.secret_file.as_deref().and_then(|it| secrets::read(it).ok()).or(self.secret);
        let token = secret.map(|secret| String::from(token_of(&secret, &name)));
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

    /// The record of a call, from every relay's memory and files. One that has restarted has its stretch only there.
    pub fn record(&self, call: &str) -> Option<CallRecord> {
        let query = crate::records::Query::of_call(call);
        let answers = self.ask_all(&[], |relay| relay.history(&query)).into_values().flatten();
        relay::reports(answers.flat_map(|found| found.lines))
            .into_iter()
            .rev()
            .find_map(|it| it.record)
            .filter(|it| !it.parties.is_empty())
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

fn secret_file(directory: &Path, token_file: Option<&Path>) -> Option<PathBuf> {
    token_file.map(Path::to_owned).or(Some(directory.with_file_name("admin.key")).filter(|it| it.exists()))
}

/// The relays to which a `newer` directory gives another URL than the operator's `own` file at `path` has. The operator may
/// have put a tunnel in its place, which is good while the relay keeps its address.
fn moved(path: &Path, own: &Edition, newer: &Edition) -> BTreeSet<RelayId> {
    let (old, new) = (&own.listing, &newer.listing);
    let is_edited = Signed::open(&own.file, config::public_key(path).as_slice()).is_err();
    let has_moved = |id: RelayId| {
        let known = old.counterpart(&new.directory, id)?;
        let url = old.admin.get(&known).filter(|&url| new.admin.get(&id) != Some(url))?;
        let (was, host) = (old.directory.member(known)?, url.parse::<Uri>().ok());
        let ip = host.and_then(|it| it.host()?.trim_matches(['[', ']']).parse::<IpAddr>().ok());
        let is_its_own =
            ip.is_some() && [Some(was.address.ip()), was.private, was.ipv6.map(Into::into)].contains(&ip);
        Some(!is_edited || is_its_own || was.address != new.directory.member(id)?.address)
    };
    new.directory.relays().filter(|&id| newer.version > own.version && has_moved(id) == Some(true)).collect()
}

/// Makes a `request` for each of `targets`, many at once. The answers are in no order.
pub fn in_parallel<T: Send, A: Send>(targets: Vec<T>, request: impl Fn(T) -> A + Sync) -> Vec<A> {
    let (threads, waiting) = (targets.len().min(AT_ONCE), Mutex::new(targets));
    let next = || waiting.lock().ok()?.pop();
    let work = || -> Vec<_> { std::iter::from_fn(next).map(&request).collect() };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("requests don't panic")).collect()
    })
}
