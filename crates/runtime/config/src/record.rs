//! What the directory records for the commands alone: removed relays, the fleet's options, and its cells' stores.
//!
//! It is TOML in the comments of the [preamble](crate::preamble), since a relay refuses a key that it does not
//! know, and the commands may be upgraded first.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use mailbox::Limits;
use serde::{Deserialize, Serialize};
use wire::{CellId, Directory, PublicKey, SiteId};

use crate::{Problem, preamble, secrets};

/// The remedy for a key that was removed from the fleet.
pub const MAKE_A_NEW_KEY: &str = "delete the host's relay.key, and let it join with a new one";

/// The `# fleet.` lines of a directory.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct Record {
    /// By each name that a relay has had, the fingerprints of the keys that it no longer has, and its site.
    removed: BTreeMap<String, BTreeMap<String, SiteId>>,
    /// A fleet that an earlier version wrote has none.
    pub options: Option<Defaults>,
    /// The etcd cells, including those that were retired.
    pub cell: BTreeMap<CellId, Store>,
}

/// What a new relay gets.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Defaults {
    /// It has another name in the file, so that a search for `mbps` finds only capacities that are in force.
    #[serde(rename = "relay_megabits")]
    pub relay_mbps: Option<f64>,
    /// Its number of lanes.
    pub lanes: Option<u8>,
    /// Whether other hosts may reach its admin API.
    pub open_admin: bool,
    /// Whether it serves TURN.
    pub turn: bool,
    /// TURN's `rules.signed_names`. A fleet that got TURN from `61ee3f41` has none, and its backend may not sign.
    pub signed_names: Option<bool>,
    /// Its folder for the files that it writes.
    pub state: Option<PathBuf>,
    /// Names the last few sets of changes that `meshline fleet` made in this file, or in those that it was made from.
    pub draft: Option<String>,
}

/// What a new proxy must know of its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct Store {
    /// Each node's client address, and its site.
    pub nodes: [(SocketAddr, String); 3],
    /// The cell's retention and quota.
    #[serde(default)]
    pub limits: Limits,
    /// The fingerprint of its authority's certificate, unless it has none or an earlier version founded it.
    #[serde(default)]
    pub authority: Option<String>,
}

impl Store {
    /// Whether the two have a node at one address.
    pub fn shares_a_node(&self, other: &Self) -> bool {
        self.nodes.iter().any(|ours| other.nodes.iter().any(|theirs| ours.0 == theirs.0))
    }
}

impl Record {
    /// The record in a directory's `file`.
    pub fn read(file: &str) -> Result<Self, Problem> {
        let text: String =
            preamble::record(file).into_iter().map(|(key, it)| format!("{key} = {it}\n")).collect();
        toml::from_str(&text).map_err(|error| {
            let what = format!("the directory's `# fleet.` lines are wrong: {}", error.message());
            Problem::new(what, "correct them; docs/operate/directory.md describes them")
        })
    }

    /// The `file` with this record's options and cells.
    pub fn written_into(&self, file: &str) -> String {
        fn inline(value: &impl Serialize) -> Option<String> {
            Some(toml::Value::try_from(value).ok()?.to_string())
        }
        let cells = self.cell.iter().map(|(id, store)| (format!("cell.{}", id.0), inline(store)));
        let options = self.options.iter().map(|it| ("options".into(), inline(it)));
        preamble::with_record(file, options.chain(cells).filter_map(|(key, value)| Some((key, value?))))
    }

    /// This, with the options and the cells that only the operator's `draft` has.
    pub fn completed_by(self, draft: &Self) -> Self {
        let cell = draft.cell.clone().into_iter().chain(self.cell).collect();
        Self { options: self.options.or(draft.options.clone()), cell, ..self }
    }

    /// How many keys the relays with this `name` have lost, by being removed or by getting another.
    pub fn former_keys(&self, name: &str) -> u32 {
        self.removed.get(name).map_or(0, |keys| keys.len() as u32)
    }

    /// The sites of those relays.
    pub fn used_sites(&self) -> impl Iterator<Item = SiteId> {
        self.removed.values().flat_map(|keys| keys.values().copied())
    }

    /// The name of the relay that had `key`, if that was taken out of the `directory` and has not been put back.
    pub fn former_owner(&self, key: PublicKey, directory: &Directory) -> Option<&str> {
        let fingerprint = preamble::fingerprint(key);
        let (name, _) = self.removed.iter().find(|(_, keys)| keys.contains_key(&fingerprint))?;
        with_key(directory, key).is_none().then_some(name)
    }

    /// Refuses such a key, which may have been stolen.
    pub fn check_key(&self, key: PublicKey, directory: &Directory) -> Result<(), Problem> {
        self.former_owner(key, directory).map_or(Ok(()), |name| {
            let what = format!("this key was {name}'s, and has been removed from the fleet");
            Err(Problem::new(what, MAKE_A_NEW_KEY))
        })
    }
}

impl Defaults {
    /// These, with each option that the `other` sets.
    pub fn with(&self, other: &Self) -> Self {
        Self {
            relay_mbps: other.relay_mbps.or(self.relay_mbps),
            lanes: other.lanes.or(self.lanes),
            open_admin: other.open_admin || self.open_admin,
            turn: other.turn || self.turn,
            signed_names: other.signed_names.or(self.signed_names),
            state: other.state.clone().or(self.state.clone()),
            draft: self.draft.clone(),
        }
    }

    /// Whether the file has been given the changes that have this `name`.
    pub fn has_draft(&self, name: &Option<String>) -> bool {
        self.draft.iter().flat_map(|it| it.split(' ')).any(|it| Some(it) == name.as_deref())
    }

    /// Notes that it has.
    pub fn add_draft(&mut self, name: &str) {
        const KEPT: usize = 16;
        let earlier = self.draft.iter().flat_map(|it| it.split(' ')).filter(|&it| it != name);
        self.draft = Some(Vec::from_iter([name].into_iter().chain(earlier).take(KEPT)).join(" "));
    }

    /// Those of these options that the `other` does not have.
    pub fn without(&self, other: &Self) -> Self {
        Self {
            relay_mbps: self.relay_mbps.filter(|_| self.relay_mbps != other.relay_mbps),
            lanes: self.lanes.filter(|_| self.lanes != other.lanes),
            open_admin: self.open_admin && !other.open_admin,
            turn: self.turn && !other.turn,
            signed_names: self.signed_names.filter(|_| self.signed_names != other.signed_names),
            state: self.state.clone().filter(|_| self.state != other.state),
            draft: None,
        }
    }

    /// The files in the fleet's folder that hold the secrets of these options.
    pub fn secrets(&self) -> impl Iterator<Item = &'static str> {
        let files =
            [("admin.key", self.open_admin), ("metrics.key", self.open_admin), ("turn.secret", self.turn)];
        files.into_iter().filter_map(|(file, is_used)| is_used.then_some(file))
    }

    /// Makes the secrets that the fleet did not use `before`. One that it did use is never made again.
    pub fn make_secrets(&self, before: &Self, out: &Path) -> Result<(), Problem> {
        let new = self.secrets().filter(|file| !before.secrets().any(|it| it == *file));
        new.map(|file| out.join(file))
            .filter(|path| !path.metadata().is_ok_and(|it| it.len() > 0))
            .try_for_each(|it| secrets::read_or_create(&it).map(drop))
    }

    /// Checks that a new relay can be given its secrets.
    pub fn check_secrets(&self, out: &Path) -> Result<(), Problem> {
        let mut paths = self.secrets().chain(["fleet.key"]).map(|file| out.join(file));
        paths.find(|path| !path.exists()).map_or(Ok(()), |path| {
            let what = format!("{} is missing, and new relays need it", path.display());
            Err(Problem::new(what, "put a copy back: it must be the one that the fleet has"))
        })
    }
}

/// In words, how the limits for each cell's new proxies differ between an `old` directory's file and a `new` one.
pub fn changed_limits(old: &str, new: &str) -> Vec<String> {
    let [old, new] = [old, new].map(|file| Record::read(file).unwrap_or_default().cell);
    let change = |(id, store): (&CellId, &Store)| {
        let [was, now] =
            [old.get(id)?.limits, store.limits].map(|Limits { retention_s, memory_s, quota }| {
                format!("retention_s = {retention_s}, memory_s = {memory_s} and quota = {quota}")
            });
        (was != now).then(|| format!("cell {}'s new proxies get {now}, and not {was}", id.0))
    };
    new.iter().filter_map(change).collect()
}

/// The [unique names](Directory::unique_name) of the relays that have been taken out of the `directory` in this `file`.
/// One that has only got another key, or another name, is not among them.
pub fn removed_relays(file: &str, directory: &Directory) -> BTreeSet<String> {
    let members = directory.relays().filter_map(|id| Some((id, directory.member(id)?.exchange_key)));
    let (listed, keys): (BTreeSet<_>, BTreeSet<_>) =
        members.map(|(id, key)| (directory.unique_name(id), preamble::fingerprint(key))).unzip();
    let names = Record::read(file).unwrap_or_default().removed.into_iter();
    let names = names.filter(|(_, former)| !former.keys().any(|it| keys.contains(it)));
    let generations = names.flat_map(|(name, former)| {
        (1..former.len()).map(|it| format!("{name}@{it}")).chain([name.clone()]).collect::<Vec<_>>()
    });
    generations.filter(|it| !listed.contains(it)).collect()
}

/// The relay that has this `key` for handshakes.
pub fn with_key(directory: &Directory, key: PublicKey) -> Option<wire::RelayId> {
    directory.relays().find(|&id| directory.member(id).is_some_and(|it| it.exchange_key == key))
}
