//! The directory's record of relays that were lately removed, and may still run.
//!
//! A relay that was removed unheard may only be cut off, and carry a denied user's call, so `deny --wait` asks it too.
//! An ephemeral relay that the operator removed may be stolen, and its host has the join token, so the registrar keeps its
//! address out until that token is replaced.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use config::preamble::{self, DEPARTED};
use serde::{Deserialize, Serialize};
use wire::{RelayId, Secret};

use super::Edition;
use crate::admin::fingerprint;

/// How long a removal is kept. The minter's longest token lasts a week, and an admitted call a day more.
const KEPT: Duration = Duration::from_secs(8 * 86_400);

/// How many join tokens are remembered. Several registrars may each have their own.
const TOKENS: usize = 4;

/// One entry of the record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Departed {
    /// The fingerprints of the tokens with which hosts have last joined.
    tokens: Vec<String>,
    relays: Vec<Removal>,
}

/// A relay that is no longer listed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    /// The name that it had.
    pub name: String,
    address: SocketAddr,
    /// The URL of its admin API.
    pub url: Option<String>,
    /// When it was removed, in seconds since 1970.
    at: u64,
    /// Whether it neither answered then, nor was seen to have stopped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unheard: bool,
    /// If the operator has shut it out, the tokens that it may have. A registrar of 0.3.0 recorded none, and it may then have
    /// any that is older.
    tokens: Option<Vec<String>>,
}

impl Departed {
    /// That of a directory's `file`.
    pub fn read(file: &str) -> Self {
        let value = preamble::record(preamble::split(file).0).remove(DEPARTED).unwrap_or_default();
        let value = value.parse::<toml::Value>().ok();
        let mut this: Self = value.and_then(|it| it.try_into().ok()).unwrap_or_default();
        this.relays.retain(|it| now().saturating_sub(it.at) < KEPT.as_secs());
        this
    }

    /// The relays that may still carry calls.
    pub fn unheard(&self) -> impl Iterator<Item = &Removal> {
        self.relays.iter().filter(|it| it.is_unheard)
    }

    /// The relay at `address` that the operator has shut out, if its host may have this `token`, which was `written` then.
    pub(crate) fn shut_out(
        &self,
        address: SocketAddr,
        token: Secret,
        written: SystemTime,
    ) -> Option<&Removal> {
        let may_have = |it: &&Removal| match it.tokens.as_deref() {
            Some([]) => written < UNIX_EPOCH + Duration::from_secs(it.at),
            tokens => tokens.is_some_and(|it| it.contains(&name_of(token))),
        };
        self.relays.iter().filter(|it| it.address == address).find(may_have)
    }

    pub(super) fn add_token(&mut self, token: Secret) {
        if !self.tokens.contains(&name_of(token)) {
            self.tokens.insert(0, name_of(token));
            self.tokens.truncate(TOKENS);
        }
    }

    /// Notes that the relay `id` is taken out of the `old` directory.
    pub(super) fn add(&mut self, old: &Edition, id: RelayId, is_unheard: bool, is_shut_out: bool) {
        let directory = &old.listing.directory;
        let member = directory.member(id).filter(|_| is_unheard || is_shut_out);
        self.relays.extend(member.map(|member| Removal {
            name: on_one_line(&directory.relay_name(id)),
            address: member.address,
            url: old.listing.admin.get(&id).map(|it| on_one_line(it)),
            at: now(),
            is_unheard,
            tokens: is_shut_out.then(|| self.tokens.clone()),
        }));
    }

    /// Adds the removals of an overruled directory.
    pub(super) fn merge(&mut self, other: Self) {
        let more = Vec::from_iter(other.relays.into_iter().filter(|it| !self.relays.contains(it)));
        self.relays.extend(more);
        let more = Vec::from_iter(other.tokens.into_iter().filter(|it| !self.tokens.contains(it)));
        self.tokens.extend(more);
        self.tokens.truncate(TOKENS);
    }

    /// The `next` directory with this. A relay that it lists at a removed one's address shows that the old one has gone.
    pub(super) fn written_into(mut self, next: Edition) -> Edition {
        let directory = &next.listing.directory;
        let listed = directory.relays().filter_map(|id| Some(directory.member(id)?.address));
        let listed = std::collections::BTreeSet::from_iter(listed);
        self.relays.retain(|it| !listed.contains(&it.address));
        if self == Self::default() && !preamble::record(&next.file).contains_key(DEPARTED) {
            return next;
        }
        let value = toml::Value::try_from(&self).expect("it is plain data").to_string();
        next.with_record([(DEPARTED.into(), value)])
    }
}

impl Removal {
    /// How long ago it was.
    pub fn age(&self) -> Duration {
        Duration::from_secs(now().saturating_sub(self.at))
    }
}

/// An entry of the record is one line, and a name that was edited by hand may be any text.
fn on_one_line(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn name_of(token: Secret) -> String {
    fingerprint(&String::from(token))
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_token_lifts_the_bar_though_no_token_was_recorded() {
        let (address, token) = (SocketAddr::from(([192, 0, 2, 1], 7_400)), Secret([1; 32]));
        let removal = Removal {
            name: "a/1".into(),
            address,
            url: None,
            at: 100,
            is_unheard: false,
            tokens: Some(Vec::new()),
        };
        let departed = Departed { tokens: Vec::new(), relays: vec![removal] };
        let is_barred =
            |at| departed.shut_out(address, token, UNIX_EPOCH + Duration::from_secs(at)).is_some();
        assert_eq!([99, 101].map(is_barred), [true, false]);
    }
}
