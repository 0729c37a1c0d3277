//! Keeps the service's keys, its directory and its view of the relays up to date. Relays are asked on other threads, so this
//! one never waits for any.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use daemon::admin::Client;
use daemon::{Listing, Problem, read_text};
use directory::{Head, Signed, Version};
use tokio::sync::watch;
use tracing::{info, warn};

use crate::health::{Health, Reading, State};
use crate::keys::Keys;
use crate::places::Places;
use crate::{Config, Mint, TurnSetup};

/// The length of a round.
const ROUND: Duration = Duration::from_secs(1);

/// How many relays are asked for a newer directory in each round, since one may be stolen, and how long each has.
const SOURCES: usize = 3;
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// All that a request is answered from.
pub struct Snapshot {
    /// The bearer token.
    pub token: String,
    /// The error is why nothing can be minted now.
    pub mint: Result<Mint, Problem>,
    /// That of the directory.
    pub serial: u64,
    pub places: Places,
}

/// What the relay at a URL has answered.
enum Answer {
    Readiness(String, Reading),
    /// Its directory's file, unless that is the known one.
    Directory(String, Result<Option<String>, Problem>),
}

pub struct Follower {
    config: Config,
    keys: Keys,
    /// The newest directory that the publisher has signed.
    held: Option<(Version, Arc<Listing>)>,
    /// The admin URLs that the file had at the start. They may be tunnels, which the published directory lacks.
    first_urls: Vec<String>,
    /// Those of a former publisher's directory, until the present one's is held.
    former_urls: Vec<String>,
    /// A relay that is ready has shown that `held` is not out of date, or there is none to ask.
    is_confirmed: bool,
    /// The URLs that have yet to answer, of those asked in the first round with a directory. No relay is named before.
    first_round: Option<BTreeSet<String>>,
    health: Health,
    /// The URLs from which a directory is awaited.
    sources: BTreeSet<String>,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
}

impl Follower {
    pub fn open(config: Config) -> Result<Self, Problem> {
        let keys = Keys::read(&config)?;
        let has_file = config.relays.is_empty() || config.directory.exists();
        let own = has_file.then(|| Listing::read(&config.directory)).transpose()?;
        let first_urls = Vec::from_iter(own.iter().flat_map(|it| it.admin.values().cloned()));
        let is_confirmed = first_urls.is_empty() && config.relays.is_empty();
        let mut this = Self {
            config,
            keys,
            held: None,
            first_urls,
            former_urls: Vec::new(),
            is_confirmed,
            first_round: is_confirmed.then(BTreeSet::new),
            health: Health::new(),
            sources: BTreeSet::new(),
            answers: mpsc::channel(),
        };
        if is_confirmed {
            this.read_file()?;
            this.mint()?;
            warn!("no admin URL is known, so only {} is followed", this.config.directory.display());
        }
        Ok(this)
    }

    pub fn run(mut self, news: &watch::Sender<Arc<Snapshot>>) -> ! {
        let mut logged = Vec::new();
        loop {
            let keys = Keys::read(&self.config).map(|keys| self.use_keys(keys));
            let directory = self.round(news);
            let mint = news.borrow().mint.as_ref().map(drop).map_err(Clone::clone);
            let problems = Vec::from_iter([keys, directory, mint].into_iter().filter_map(Result::err));
            let lines = Vec::from_iter(problems.iter().map(Problem::in_full));
            lines.iter().filter(|line| !logged.contains(*line)).for_each(|line| warn!("{line}"));
            logged = lines;
        }
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        Arc::new(Snapshot {
            token: self.keys.token.clone(),
            mint: self.mint(),
            serial: self.version().serial,
            places: self.held.as_ref().map(|(_, it)| Places::of(&it.directory)).unwrap_or_default(),
        })
    }

    fn mint(&self) -> Result<Mint, Problem> {
        let Some((_, listing)) = self.held.clone().filter(|_| self.is_confirmed && self.knows_relays())
        else {
            let remedy = "start the fleet, let this host reach its admin ports, and check publisher.pub";
            return Err(Problem::new("no relay that is ready has confirmed the directory yet", remedy));
        };
        let (directory, issuer) = (&listing.directory, self.keys.issuer.clone());
        if !directory.issuers.contains(&issuer.public_key()) {
            let remedy =
                format!("add \"{}\" to the directory's `issuers`", String::from(issuer.public_key()));
            return Err(Problem::new("no relay would honour tokens signed with this issuer.key", remedy));
        }
        let down_at = |&site| {
            let urls =
                directory.relays_at(site).filter_map(|it| Some((it, listing.admin.get(&it)?.as_str())));
            self.health.down_at_site(&Vec::from_iter(urls))
        };
        let drained = directory.relays().filter(|it| directory.drained.has_relay(*it));
        let out_of_service = directory.sites.keys().flat_map(down_at).chain(drained).collect();
        let urls_at = |site| directory.relays_at(site).filter_map(|it| listing.admin.get(&it));
        let lacks_turn = self.health.lacks_turn();
        let turn = self.keys.turn_secret.clone().map(|secret| TurnSetup {
            secret,
            urls: self.config.turn_urls.clone(),
            without: listing.admin.iter().filter(|it| lacks_turn(it.1)).map(|it| *it.0).collect(),
            unheard: directory
                .sites
                .keys()
                .copied()
                .filter(|&it| self.health.is_unheard_site(urls_at(it)))
                .collect(),
        });
        let without_floating =
            listing.admin.iter().filter(|it| self.health.lacks_floating(it.1)).map(|it| *it.0).collect();
        let hot_at = |&site| Some((site, self.health.hot_at_site(urls_at(site))?));
        let (hot_spots, ice_key) = (directory.sites.keys().filter_map(hot_at).collect(), Some(self.keys.ice));
        Ok(Mint { listing, issuer, ice_key, turn, out_of_service, without_floating, hot_spots })
    }

    /// Looks at the file and asks some relays. Whatever has a problem stays as it was.
    fn round(&mut self, news: &watch::Sender<Arc<Snapshot>>) -> Result<(), Problem> {
        let file = self.read_file();
        let listed = self.held.iter().flat_map(|(_, it)| it.admin.values());
        let mut urls = listed.chain(&self.first_urls).chain(&self.former_urls).peekable();
        // Beside relays, the file may be absent or a draft.
        if urls.peek().is_none() && self.config.relays.is_empty() {
            (self.is_confirmed, self.first_round) = (true, Some(BTreeSet::new()));
            news.send_replace(self.snapshot());
            std::thread::sleep(ROUND);
            return file;
        }
        let answers = self.answers.0.clone();
        let tell = move |url, reading| _ = answers.send(Answer::Readiness(url, reading));
        self.health.ask_some(urls, &self.config.relays, tell);
        if self.held.is_some() {
            self.first_round.get_or_insert_with(|| self.health.awaited_first_answers());
        }
        news.send_replace(self.snapshot());
        self.handle_answers(news)
    }

    /// Takes answers until the round ends, and asks the first few relays that are ready for a newer directory. One good
    /// answer to that is enough.
    fn handle_answers(&mut self, news: &watch::Sender<Arc<Snapshot>>) -> Result<(), Problem> {
        let (end, mut fetches) = (Instant::now() + ROUND, 0);
        let remedy = "check the fleet, and the way to its admin ports";
        let mut outcome = Err(Problem::new("no relay that was asked is ready", remedy));
        while let Ok(answer) = self.answers.1.recv_timeout(end.saturating_duration_since(Instant::now())) {
            let before = (self.version(), self.is_confirmed, self.knows_relays());
            match answer {
                Answer::Readiness(url, reading @ Reading { state, .. }) => {
                    self.health.note(&url, reading);
                    self.first_round.iter_mut().for_each(|it| _ = it.remove(&url));
                    fetches += usize::from(state == State::Ready && fetches < SOURCES && self.fetch(url));
                }
                Answer::Directory(url, file) => {
                    self.sources.remove(&url);
                    let taken =
                        file.and_then(|it| it.map_or(Ok(()), |it| self.take("the fleet's directory", it)));
                    self.is_confirmed |= taken.is_ok() && self.held.is_some();
                    outcome = outcome.or(taken);
                }
            }
            if before != (self.version(), self.is_confirmed, self.knows_relays()) {
                news.send_replace(self.snapshot());
            }
        }
        outcome
    }

    /// A former publisher's key may have been stolen, so its directory is dropped, however high its serial.
    fn use_keys(&mut self, keys: Keys) {
        if let Some((_, former)) = self.held.take_if(|_| keys.publisher != self.keys.publisher) {
            self.former_urls = former.admin.values().cloned().collect();
            (self.is_confirmed, self.first_round) = (false, None);
        }
        self.keys = keys;
    }

    fn read_file(&mut self) -> Result<(), Problem> {
        let path = self.config.directory.clone();
        self.take(&path.display().to_string(), read_text(&path)?)
    }

    /// Asks the relay at `url` for a newer directory, unless enough are being asked. Returns whether it did.
    fn fetch(&mut self, url: String) -> bool {
        let (known, answers, own) = (self.version(), self.answers.0.clone(), url.clone());
        let ask = move || {
            let file = Client::new(&own, None).with_timeout(FILE_TIMEOUT).directory(known);
            answers.send(Answer::Directory(own, file)).ok();
        };
        self.sources.len() < SOURCES
            && !self.sources.contains(&url)
            && std::thread::Builder::new().spawn(ask).is_ok()
            && self.sources.insert(url)
    }

    /// Holds `file` from now on, if it is genuine and newer.
    fn take(&mut self, name: &str, file: String) -> Result<(), Problem> {
        if self.held.is_some() && Head::split(&file).0.is_some_and(|head| head.version <= self.version()) {
            return Ok(());
        }
        let signed = Signed::open(&file, &[self.keys.publisher]).map_err(|why| {
            Problem::new(
                format!("{name}: {why}"),
                "use a published directory, and the fleet's present publisher.pub",
            )
        })?;
        self.held = Some((signed.version(), Listing::parse(name, file)?.into()));
        self.former_urls.clear();
        info!("following directory {}", signed.version().serial);
        Ok(())
    }

    fn knows_relays(&self) -> bool {
        self.first_round.as_ref().is_some_and(BTreeSet::is_empty)
    }

    fn version(&self) -> Version {
        self.held.as_ref().map(|&(version, _)| version).unwrap_or_default()
    }
}
