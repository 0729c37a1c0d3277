//! A configuration together with every file that it names, checked against each other.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use directory::Signed;
use wire::{Directory, Identity, RelayId, Secret};

use crate::document::Document;
use crate::spread::{Published, disk};
use crate::tcp::Tls;
use crate::turn::Keys;
use crate::{Config, Listing, Problem, Proxy, TurnConfig, secrets};

/// Everything that a relay reads from disk.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The configuration, with its relative paths resolved.
    pub config: Config,
    /// The directory in force, as it was signed.
    pub signed: Arc<Published>,
    /// Whether `listing` says just what that does, and has nothing of a later directory that could be used only in part.
    pub(crate) is_whole: bool,
    /// Whether the directory that the relay started with was whole on its disk, and came from neither a seed nor a patch.
    pub(crate) is_from_disk: bool,
    /// What it says.
    pub listing: Arc<Listing>,
    /// This relay's id in the directory.
    pub id: RelayId,
    /// The relay's private key.
    pub key: Secret,
    /// The fleet's shared secrets. The first seals tickets, and all open them.
    pub fleet_secrets: Vec<Secret>,
    /// The bearer token that admin requests must carry.
    pub admin_token: Option<Secret>,
    /// One that is good only for metrics.
    pub metrics_token: Option<Secret>,
    /// The certificate of the `[tcp]` port.
    pub(crate) tls: Tls,
    turn_keys: Option<Keys>,
    /// The text of the configuration, at whose lines problems point.
    document: Arc<Document>,
}

impl Settings {
    /// Reads the configuration at `path` and all that it names.
    pub fn load(path: &Path) -> Result<Self, Problem> {
        Self::load_with(path, None)
    }

    /// The same, with the directory that was `fetched` from a seed, if there is one.
    pub(crate) fn load_with(path: &Path, fetched: Option<Signed>) -> Result<Self, Problem> {
        let document = Document::read(path)?;
        let config = Config::parse(&document)?.anchored(path);
        let is_from_disk = fetched.is_none() && !disk::patch_file(&config.directory).exists();
        let signed = fetched.map_or_else(|| disk::read(&document, &config), Ok)?;
        let (signed, listing) = Published::parse(&config.directory, signed.into())?;
        Ok(Self { is_from_disk, ..Self::assemble(document, config, signed, Arc::new(listing))? })
    }

    /// The same for a relay whose new key is yet to be published, with the copy that it keeps, which may be the only one.
    pub(crate) fn load_provisional(path: &Path) -> Option<(Self, Option<Signed>)> {
        let this = Self::load_with(path, Some(disk::read_provisional(path)?)).ok()?;
        let kept = disk::read(&this.document, &this.config).ok();
        Some((Self { is_from_disk: true, ..this }, kept))
    }

    /// Reads the files again, except for the directory. They must not stop fitting that.
    pub(crate) fn reread(&self) -> Result<Self, Problem> {
        let document = Document::read(&self.document.path)?;
        let config = Config::parse(&document)?.anchored(&document.path);
        let next = Self::assemble(document, config, self.signed.clone(), self.listing.clone())?;
        self.check_fit().map_or(Ok(()), |()| next.check_fit())?;
        Ok(next)
    }

    /// These settings with the directory of `other`, which may have changed while they were read.
    pub(crate) fn with_directory_of(self, other: &Self) -> Self {
        Self {
            signed: other.signed.clone(),
            is_whole: other.is_whole,
            listing: other.listing.clone(),
            ..self
        }
    }

    /// These settings with all that they can take of a directory whose entry for this relay they can't: its denials and
    /// issuers, and the other relays' entries if this one still has its place among them.
    pub(crate) fn with_the_rest_of(&self, mut next: Listing) -> Self {
        let directory = &mut next.directory;
        if directory.relay_named(&self.config.name) == Some(self.id) {
            let site = directory.sites.get_mut(&self.id.site).expect("the relay was found by name");
            site.relays.insert(self.id.index, self.member().clone());
        } else {
            let Directory { denied, issuers, former_issuers, audience, signed_ufrags, .. } = next.directory;
            next = Listing::clone(&self.listing);
            next.directory =
                Directory { denied, issuers, former_issuers, audience, signed_ufrags, ..next.directory };
        }
        Self { listing: Arc::new(next), is_whole: false, ..self.clone() }
    }

    /// What the directory expects of this relay that its configuration does not provide. The relay runs all the same.
    pub(crate) fn misfit(&self) -> Option<String> {
        if !self.signed.head().is_signed_by(&self.config.publishers) {
            return Some(format!(
                "directory {} is in force, but none of the `publishers` signed it, so this relay could not restart (publish it \
                 with the new key)",
                self.signed.version()
            ));
        }
        let problem = self.check_fit().err()?;
        Some(format!(
            "directory {} is in force, but does not fit: {}",
            self.signed.version(),
            problem.in_full()
        ))
    }

    /// These settings with another directory.
    pub(crate) fn with_directory(&self, signed: Arc<Published>, listing: Listing) -> Result<Self, Problem> {
        let id = find(&self.document, &self.config, &listing)?;
        Self { is_whole: true, signed, listing: Arc::new(listing), id, ..self.clone() }.checked()
    }

    fn assemble(
        document: Document,
        config: Config,
        signed: Arc<Published>,
        listing: Arc<Listing>,
    ) -> Result<Self, Problem> {
        let secret = |key: &str, path: &PathBuf| {
            secrets::read(path)
                .map_err(|problem| document.problem(key, problem, "name a file that `meshline keygen` wrote"))
        };
        let optional = |key, path: &Option<PathBuf>| path.as_ref().map(|path| secret(key, path)).transpose();
        check_policy(&document, &config)?;
        check_mailboxes(&document, &config)?;
        let fleet_secrets = config.fleet_secret_files.iter().map(|path| secret("fleet_secret_files", path));
        Self {
            key: secret("key_file", &config.key_file)?,
            fleet_secrets: fleet_secrets.collect::<Result<_, _>>()?,
            admin_token: optional("admin.token_file", &config.admin.token_file)?,
            metrics_token: optional("admin.metrics_token_file", &config.admin.metrics_token_file)?,
            tls: config
                .tcp
                .as_ref()
                .map(|tcp| tcp.load(&document, config.turn.as_ref().and_then(|it| it.tls.as_ref())))
                .transpose()?,
            turn_keys: config.turn.as_ref().map(|turn| turn.load(&document)).transpose()?,
            id: find(&document, &config, &listing)?,
            is_whole: true,
            is_from_disk: true,
            signed,
            listing,
            config,
            document: Arc::new(document),
        }
        .checked()
    }

    fn checked(self) -> Result<Self, Problem> {
        self.check_keys(&self.document)?;
        self.check_addresses(&self.document)?;
        self.check_proxies(&self.document)?;
        Ok(self)
    }

    /// The `[turn]` table, and the keys from its files.
    pub fn turn(&self) -> Option<(&TurnConfig, &Keys)> {
        self.config.turn.as_ref().zip(self.turn_keys.as_ref())
    }

    pub(crate) fn member(&self) -> &wire::Member {
        self.listing.directory.member(self.id).expect("the relay was found by name")
    }

    fn check_keys(&self, document: &Document) -> Result<(), Problem> {
        let (identity, member) = (Identity::new(&self.key), self.member());
        if (identity.exchange_key(), identity.signing_key()) != (member.exchange_key, member.signing_key) {
            let what = format!("the directory lists other keys for {}", self.config.name);
            let remedy =
                format!("list what `meshline keygen --show {}` prints", self.config.key_file.display());
            return Err(document.problem("key_file", what, remedy));
        }
        if self.fleet_secrets.is_empty() {
            let remedy = "name a copy of the fleet.key that the other relays have";
            return Err(document.problem("fleet_secret_files", "there is no fleet secret", remedy));
        }
        Ok(())
    }

    fn check_addresses(&self, document: &Document) -> Result<(), Problem> {
        let Config { listen, ref admin, .. } = self.config;
        if listen.port() == 0 || listen.port().checked_add(u16::from(self.member().lanes) - 1).is_none() {
            let remedy = "give a fixed port, with room above it for each lane";
            return Err(document.problem("listen", "the lanes can't listen here", remedy));
        }
        if !admin.listen.ip().is_loopback() && self.admin_token.is_none() {
            let remedy = "add a token_file (`meshline keygen --kind shared`), or listen on 127.0.0.1";
            return Err(document.problem("admin.listen", "anyone could use the admin API here", remedy));
        }
        self.check_ports(document)
    }

    /// Checks that no two of the relay's own sockets need the same port.
    fn check_ports(&self, document: &Document) -> Result<(), Problem> {
        let Config { listen, spare_ports, admin, tcp, turn, .. } = &self.config;
        let at = |port| SocketAddr::new(listen.ip(), port);
        let lanes = (0..self.member().lanes).map(|lane| ("listen", at(listen.port() + u16::from(lane))));
        let spares = spare_ports
            .iter()
            .flatten()
            .take(wire::SourcePort::SPARES.into())
            .map(|&port| ("spare_ports", at(port)));
        let turns = turn.iter().map(|it| ("turn.listen", it.listen));
        let streams = tcp.iter().flat_map(|it| &it.listen).map(|&it| ("tcp.listen", it));
        let more = turn.iter().flat_map(|it| &it.also_listen).map(|&it| ("turn.also_listen", it));
        let udp = Vec::from_iter(lanes.chain(spares).chain(turns.clone()));
        let tcp = Vec::from_iter(
            [("admin.listen", admin.listen)].into_iter().chain(streams).chain(turns).chain(more),
        );
        for sockets in [udp, tcp] {
            for (place, &(key, address)) in sockets.iter().enumerate() {
                if let Some((other, _)) = sockets[..place].iter().find(|it| clash(it.1, address)) {
                    let what = format!("`{other}` has port {} already", address.port());
                    return Err(document.problem(key, what, "give each its own port; [::] serves IPv4 too"));
                }
            }
        }
        Ok(())
    }

    fn check_proxies(&self, document: &Document) -> Result<(), Problem> {
        let mut served = BTreeSet::new();
        if let Some(twice) = self.config.mailbox.iter().position(|proxy| !served.insert(proxy.cell)) {
            let key = format!("mailbox.{twice}.cell");
            return Err(document.problem(
                &key,
                "this cell has two stores",
                "keep one [[mailbox]] for each cell",
            ));
        }
        Ok(())
    }

    /// Checks that the relay listens wherever the directory says, and has a store for each cell of which it is a proxy. A
    /// store that the directory does not list yet is allowed: that is how a new cell is brought up.
    fn check_fit(&self) -> Result<(), Problem> {
        let (document, listen) = (&self.document, self.config.listen);
        if self.member().private.is_some_and(|ip| ip != listen.ip() && !listen.ip().is_unspecified()) {
            let what = "the directory gives this relay a `private` address, at which it would not listen";
            return Err(document.problem(
                "listen",
                what,
                "listen at 0.0.0.0 or [::], which serve every address",
            ));
        }
        if self.member().ipv6.is_some() && listen.ip() != Ipv6Addr::UNSPECIFIED {
            let what = "the directory gives this relay an `ipv6` address, at which it would not listen";
            return Err(document.problem("listen", what, "listen at [::], which serves both families"));
        }
        if self.member().tcp_port.is_some() && self.config.tcp.is_none() {
            let what = "the directory gives this relay a `tcp_port`, at which it would not listen";
            return Err(document.problem("name", what, "add a [tcp] table with `listen = [\"[::]:443\"]`"));
        }
        let served: BTreeSet<_> = self.config.mailbox.iter().map(|proxy| proxy.cell).collect();
        let mut cells = self.listing.directory.cells.iter();
        match cells.find(|(id, cell)| cell.proxies.contains(&self.id) && !served.contains(id)) {
            None => Ok(()),
            Some((cell, _)) => {
                let what =
                    format!("the directory makes this relay a proxy of cell {}, but it has no store", cell.0);
                Err(document.problem("name", what, format!("add a [[mailbox]] with `cell = {}`", cell.0)))
            }
        }
    }
}

/// Whether two sockets of one protocol can't be bound together.
fn clash(a: SocketAddr, b: SocketAddr) -> bool {
    let is_dual_stack = || fs::read("/proc/sys/net/ipv6/bindv6only").is_ok_and(|it| it.starts_with(b"0"));
    let covers = |a: SocketAddr, b: SocketAddr| {
        a.ip().is_unspecified() && (a.is_ipv4() == b.is_ipv4() || a.is_ipv6() && is_dual_stack())
    };
    a.port() == b.port() && a.port() != 0 && (a == b || covers(a, b) || covers(b, a))
}

/// A node that is listed alone, or twice, would confirm its own answers.
fn lets_one_node_decide(endpoints: &[String]) -> bool {
    endpoints.len() == 1 || BTreeSet::from_iter(endpoints).len() < endpoints.len()
}

fn check_policy(document: &Document, config: &Config) -> Result<(), Problem> {
    config.policy.broken_promise().filter(|_| !config.is_test_rig).map_or(Ok(()), |(key, harm)| {
        let what = format!("with this `{key}` a relay {harm}");
        Err(document.problem(&format!("policy.{key}"), what, "take it out: it is only for scenarios"))
    })
}

fn check_mailboxes(document: &Document, config: &Config) -> Result<(), Problem> {
    for (place, Proxy { cell, store }) in config.mailbox.iter().enumerate() {
        let key = format!("mailbox.{place}.cell");
        if matches!(&store.backend, mailbox::Backend::Etcd { endpoints, .. } if lets_one_node_decide(endpoints))
        {
            let what = format!("the mailbox of cell {} would take one node's word", cell.0);
            return Err(document.problem(&key, what, "list all three of its nodes under `endpoints`"));
        }
        let what = |error| format!("cannot open the mailbox of cell {}: {error}", cell.0);
        store.check().map_err(|error| document.problem(&key, what(error), "check its [[mailbox]] table"))?;
    }
    Ok(())
}

/// The relay's own entry in the directory.
fn find(document: &Document, config: &Config, listing: &Listing) -> Result<RelayId, Problem> {
    listing.directory.relay_named(&config.name).ok_or_else(|| {
        let what = format!("the directory has no relay `{}`", config.name);
        document.problem("name", what, "name one of its relays, as SITE/NUMBER; to retire a relay, stop it")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_of_a_cell_may_be_listed_alone_or_twice() {
        let lists = [&["a"][..], &["a", "b", "a"], &["a", "b", "c"]];
        let lists = lists.map(|list| list.iter().map(|it| it.to_string()).collect::<Vec<_>>());
        assert_eq!(lists.map(|list| lets_one_node_decide(&list)), [true, true, false]);
    }
}
