//! Which relays take calls, by their `/readyz`. That needs no token.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use daemon::admin::in_parallel;
use ureq::{Agent, Error};

/// How many relays are asked in one round, whatever the size of the fleet.
const PER_ROUND: usize = 128;

/// A few round trips to the far side of the world.
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Health {
    agent: Agent,
    /// Whether each admin URL was ready when it was last asked. One that has only ever been silent is absent: a firewall
    /// may hide a relay that runs.
    is_ready: BTreeMap<String, bool>,
    /// Those that have yet to be asked in this pass over the fleet.
    waiting: Vec<String>,
}

impl Health {
    pub fn new() -> Self {
        let config = Agent::config_builder().proxy(None).max_redirects(0).timeout_global(Some(TIMEOUT));
        Self {
            agent: config.max_idle_connections(0).build().into(),
            is_ready: BTreeMap::new(),
            waiting: Vec::new(),
        }
    }

    /// Whether the relay at `url` is known to take no calls.
    pub fn is_down(&self, url: &str) -> bool {
        self.is_ready.get(url) == Some(&false)
    }

    /// Asks the next few of the `listed` URLs, and all the `seeds`. Returns those that are ready, in a random order.
    pub fn round<'a>(&mut self, listed: impl Iterator<Item = &'a String>, seeds: &[String]) -> Vec<String> {
        if self.waiting.is_empty() {
            let listed = BTreeSet::from_iter(listed.cloned());
            self.is_ready.retain(|url, _| listed.contains(url));
            self.waiting = shuffled(listed);
        }
        let next = self.waiting.drain(self.waiting.len().saturating_sub(PER_ROUND)..);
        let urls = Vec::from_iter(BTreeSet::from_iter(next.chain(seeds.iter().cloned())));
        let answers = in_parallel(urls, |url| Some((self.ask(&url)?, url)));
        self.is_ready.extend(answers.iter().flatten().map(|(is_ready, url)| (url.clone(), *is_ready)));
        shuffled(answers.into_iter().flatten().filter_map(|(is_ready, url)| is_ready.then_some(url)))
    }

    fn ask(&self, url: &str) -> Option<bool> {
        match self.agent.get(format!("{}/readyz", url.trim_end_matches('/'))).call() {
            Ok(_) => Some(true),
            Err(Error::StatusCode(_)) => Some(false),
            Err(Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => Some(false),
            Err(_) => self.is_ready.contains_key(url).then_some(false),
        }
    }
}

fn shuffled(urls: impl IntoIterator<Item = String>) -> Vec<String> {
    let (mut urls, salt) = (Vec::from_iter(urls), daemon::secrets::random());
    urls.sort_by_cached_key(|url| salt.derive(url.as_bytes()).0);
    urls
}
