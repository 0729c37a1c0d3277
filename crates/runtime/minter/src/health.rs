//! Which relays take calls, by their `/readyz`. That needs no token.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use daemon::admin::{FLOATING_HEADER, HOT_HEADER, TURN_HEADER};
use ureq::{Agent, Error};

/// How many relays are asked in one round, whatever the size of the fleet.
const PER_ROUND: usize = 128;

/// A few round trips to the far side of the world.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Ready,
    /// It is not ready, refuses connections, or has fallen silent.
    Down,
    /// It has only ever been silent.
    Unheard,
}

/// What one relay has answered.
pub struct Reading {
    pub state: State,
    /// Whether it serves TURN, if it said.
    has_turn: Option<bool>,
    /// Whether its floating addresses are served, if it said.
    has_floating: Option<bool>,
    /// The numbers of its site's hot spots, if it said.
    hot: Option<Vec<u8>>,
}

pub struct Health {
    agent: Agent,
    /// That of each admin URL when it was last asked.
    states: BTreeMap<String, State>,
    /// What each last said of whether it serves TURN.
    turn: BTreeMap<String, bool>,
    /// Those that have no floating address, or one that nobody serves.
    without_floating: BTreeSet<String>,
    /// The hot spots that each named when it was last asked, and how many answers had come before that one.
    hot: BTreeMap<String, (u64, Vec<u8>)>,
    answers: u64,
    /// Those whose answers are awaited.
    asked: BTreeSet<String>,
    /// Those that have yet to be asked in this pass over the fleet.
    waiting: Vec<String>,
}

impl Health {
    pub fn new() -> Self {
        let config = Agent::config_builder().proxy(None).max_redirects(0).timeout_global(Some(TIMEOUT));
        Self {
            agent: config.http_status_as_error(false).max_idle_connections(0).build().into(),
            states: BTreeMap::new(),
            turn: BTreeMap::new(),
            without_floating: BTreeSet::new(),
            hot: BTreeMap::new(),
            answers: 0,
            asked: BTreeSet::new(),
            waiting: Vec::new(),
        }
    }

    /// Which of one site's `relays`, each with its URL, take no calls. If none was ever heard, a firewall may hide them.
    pub fn down_at_site<T: Copy>(&self, relays: &[(T, &str)]) -> Vec<T> {
        let is_visible = relays.iter().any(|(_, url)| self.has_heard(url));
        let is_down = |url| is_visible && self.states.get(url).is_some_and(|&it| it != State::Ready);
        relays.iter().filter_map(|&(relay, url)| is_down(url).then_some(relay)).collect()
    }

    /// Whether the site whose relays have these `urls` has been asked, and has only ever been silent. It may be dark.
    pub fn is_unheard_site<'a>(&self, urls: impl Iterator<Item = &'a String>) -> bool {
        let mut states = urls.filter_map(|url| self.states.get(url)).peekable();
        states.peek().is_some() && states.all(|&it| it == State::Unheard)
    }

    /// The hot spots of the site whose relays have these `urls`, as the latest of them to answer saw it.
    pub fn hot_at_site<'a>(&self, urls: impl Iterator<Item = &'a String>) -> Option<Vec<u8>> {
        urls.filter_map(|url| self.hot.get(url)).max().map(|(_, hot)| hot.clone())
    }

    /// Tells the URLs of relays that are not to be named as TURN servers. Where some serve none, one that has not said is
    /// passed over too, if a pair of others is known.
    pub fn lacks_turn(&self) -> impl Fn(&str) -> bool {
        let with = self.turn.values().filter(|&&it| it).count();
        let is_doubted = (2..self.turn.len()).contains(&with);
        move |url| self.turn.get(url).map_or(is_doubted, |has_it| !has_it)
    }

    pub fn lacks_floating(&self, url: &str) -> bool {
        self.without_floating.contains(url)
    }

    fn has_heard(&self, url: &str) -> bool {
        self.states.get(url).is_some_and(|&it| it != State::Unheard)
    }

    /// Asks the next few of the `listed` URLs, and all the `seeds`. Each has a thread, which will `tell` what it finds, so
    /// that a silent relay holds up nothing.
    pub fn ask_some<'a>(
        &mut self,
        listed: impl Iterator<Item = &'a String>,
        seeds: &[String],
        tell: impl Fn(String, Reading) + Clone + Send + 'static,
    ) {
        if self.waiting.is_empty() {
            let listed = BTreeSet::from_iter(listed.cloned());
            self.states.retain(|url, _| listed.contains(url) || seeds.contains(url));
            self.turn.retain(|url, _| self.states.contains_key(url));
            self.without_floating.retain(|url| self.states.contains_key(url));
            self.hot.retain(|url, _| self.states.contains_key(url));
            self.waiting = shuffled(listed);
        }
        let next = self.waiting.drain(self.waiting.len().saturating_sub(PER_ROUND)..);
        for url in next.chain(seeds.iter().cloned()) {
            let (agent, tell, own) = (self.agent.clone(), tell.clone(), url.clone());
            let work = move || tell(own.clone(), ask(&agent, &own));
            if !self.asked.contains(&url) && std::thread::Builder::new().spawn(work).is_ok() {
                self.asked.insert(url);
            }
        }
    }

    /// Notes what was told.
    pub fn note(&mut self, url: &str, Reading { state, has_turn, has_floating, hot }: Reading) {
        self.answers += 1;
        self.hot.remove(url);
        self.hot.extend(hot.map(|hot| (url.into(), (self.answers, hot))));
        self.turn.extend(has_turn.map(|it| (url.into(), it)));
        match has_floating {
            Some(true) => _ = self.without_floating.remove(url),
            Some(false) => _ = self.without_floating.insert(url.into()),
            None => {}
        }
        let has_fallen_silent = state == State::Unheard && self.has_heard(url);
        self.states.insert(url.into(), if has_fallen_silent { State::Down } else { state });
        self.asked.remove(url);
    }

    /// The URLs that have been asked for the first time, and whose time to answer is not up.
    pub fn awaited_first_answers(&self) -> BTreeSet<String> {
        self.asked.iter().filter(|&url| !self.states.contains_key(url)).cloned().collect()
    }
}

fn ask(agent: &Agent, url: &str) -> Reading {
    let answer = agent.get(format!("{}/readyz", url.trim_end_matches('/'))).call();
    let state = match &answer {
        Ok(response) if response.status().is_success() => State::Ready,
        Ok(_) => State::Down,
        Err(Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => State::Down,
        Err(_) => State::Unheard,
    };
    let header = |name| answer.as_ref().ok()?.headers().get(name)?.to_str().ok();
    let is_on = |name| Some(header(name)? == "on");
    let hot =
        header(HOT_HEADER).and_then(|list| list.split_terminator(',').map(|it| it.parse().ok()).collect());
    Reading { state, has_turn: is_on(TURN_HEADER), has_floating: is_on(FLOATING_HEADER), hot }
}

fn shuffled(urls: impl IntoIterator<Item = String>) -> Vec<String> {
    let (mut urls, salt) = (Vec::from_iter(urls), daemon::secrets::random());
    urls.sort_by_cached_key(|url| salt.derive(url.as_bytes()).0);
    urls
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sites_hot_spots_are_those_of_its_latest_answer_that_names_any() {
        let (mut health, urls) = (Health::new(), ["a", "b"].map(String::from));
        let mut after = |url, hot: Option<&[u8]>| {
            let hot = hot.map(Vec::from);
            health.note(url, Reading { state: State::Ready, has_turn: None, has_floating: None, hot });
            health.hot_at_site(urls.iter())
        };
        assert_eq!(after("elsewhere", Some(&[1])), None);
        assert_eq!(after("b", Some(&[2])), Some(vec![2]));
        assert_eq!(after("a", Some(&[])), Some(vec![]));
        assert_eq!(after("a", None), Some(vec![2]));
    }

    #[test]
    fn a_relay_that_has_not_answered_is_no_turn_server_if_some_serve_none_and_others_will_do() {
        let passes_over = |answers: &[bool]| {
            let turn = answers.iter().enumerate().map(|(url, &it)| (url.to_string(), it)).collect();
            Health { turn, ..Health::new() }.lacks_turn()("unheard")
        };
        assert!(passes_over(&[true, false, true]));
        assert!(!passes_over(&[]) && !passes_over(&[true; 3]) && !passes_over(&[true, false]));
    }

    #[test]
    fn a_relay_that_was_never_heard_is_down_only_if_another_at_its_site_was_heard() {
        let states = [("a", State::Unheard), ("b", State::Unheard), ("c", State::Ready)];
        let health = Health { states: states.map(|(url, it)| (url.into(), it)).into(), ..Health::new() };
        assert!(health.down_at_site(&[(0, "a"), (1, "b")]).is_empty());
        assert_eq!(health.down_at_site(&[(0, "a"), (1, "b"), (2, "c"), (3, "unasked")]), [0, 1]);
    }
}
