//! Writes the files that an operator would write for a fleet, and starts its programs.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use daemon::admin::token_of;
use daemon::{Config, Listing, Proxy, TcpConfig, secrets};
use emulation::{Fleet, StoreNode};
use mailbox::store::{self, Listen, Node};
use mailbox::{Backend, FileStore};
use operator::publish;
use scenario::Scenario;
use wire::{CellId, Directory, Identity, RelayId, Secret, SiteId};

use super::clock::Shim;
use super::host::{Host, Recipe};
use super::lanes::Lanes;
use super::{Places, RelayPorts, turn};
use crate::addresses::Service;
use crate::cores::Cores;
use crate::{Options, Store};

pub struct Deployment<'a> {
    pub scenario: &'a Scenario,
    pub fleet: &'a Fleet,
    pub places: &'a dyn Places,
    pub options: &'a Options,
    pub cores: &'a Cores,
}

impl Deployment<'_> {
    pub fn start_relays(&self) -> Result<BTreeMap<RelayId, Host>> {
        let (world, dir) = (&self.scenario.world, &self.options.dir);
        let admin =
            world.relays().map(|it| (it, format!("http://{}", self.places.relay(it).admin))).collect();
        Listing { directory: self.directory(), admin }.write(&dir.join("directory.toml"))?;
        replace_secret(&dir.join(publish::KEY_FILE), &self.fleet.publisher_secret())?;
        let directory = publish::sign(&dir.join("directory.toml"), Some(1))?.file();
        replace_secret(&dir.join("hosts/fleet.key"), &self.fleet.fleet_secret())?;
        replace_secret(&dir.join("hosts/issuer.key"), &self.fleet.issuer_secret())?;
        replace_secret(&dir.join("hosts/ice.key"), &self.fleet.ice_key().0)?;
        let publisher = Identity::new(&self.fleet.publisher_secret()).signing_key();
        fs::write(dir.join("hosts/publisher.pub"), String::from(publisher) + "\n")?;
        if world.relays().any(|relay| !self.places.relay(relay).admin.ip().is_loopback()) {
            replace_secret(&dir.join("admin.key"), &self.admin_secret())?;
        }
        turn::write_files(&dir.join("hosts"), &self.fleet.turn_secret())?;

        let shim = Arc::new(Shim::new()?);
        let command = if self.scenario.plain { "forward" } else { "relay" };
        let program = self.options.relays.as_ref().unwrap_or(&self.options.program);
        // A starved lane needs a core to be starved on. Those that have none of their own are spread over the rest.
        let mut borrowed = self.cores.shared.iter().copied().cycle();
        let here = || world.relays().filter(|&relay| self.places.has_relay(relay));
        let scheduling = self.places.scheduling(here().count());
        let start = |relay| {
            let name = world.relay_name(relay);
            let recipe = Recipe {
                shim: Some(shim.clone()),
                program: program.clone(),
                scheduling,
                ..self.recipe(command, &name)?
            };
            let config = self.relay_config(relay, &recipe)?;
            secrets::write(&recipe.folder.join(&config.key_file), &self.fleet.secret(relay))?;
            if let Some(file) = &config.admin.token_file {
                secrets::write(&recipe.folder.join(file), &token_of(&self.admin_secret(), &name))?;
            }
            fs::write(recipe.folder.join("directory.toml"), &directory)?;
            config.write(&recipe.config())?;
            let mut host = Host::start(name, recipe)?;
            host.lanes = match self.cores.pinned.get(&relay) {
                _ if self.scenario.plain => None,
                Some(own) => Some(Lanes::new(own.iter().copied(), None, self.scenario.has_turn())),
                None => {
                    let threads = self.cores.shared.len().min(self.fleet.directory.lanes(relay).into());
                    Some(Lanes::new(
                        borrowed.by_ref().take(threads),
                        Some(self.cores.shared.clone()),
                        self.scenario.has_turn(),
                    ))
                }
            };
            Ok((relay, host))
        };
        here().map(start).collect()
    }

    /// Starts the store nodes. With redb each cell has one.
    pub fn start_stores(&self) -> Result<BTreeMap<StoreNode, Host>> {
        let cells = self.fleet.cells.iter().enumerate().filter(|_| !self.scenario.plain);
        let nodes =
            cells.flat_map(|(cell, sites)| (0..sites.len()).map(move |node| StoreNode { cell, node }));
        let start = |node| {
            let is_etcd = self.options.store == Store::Etcd;
            let recipe = self.recipe(if is_etcd { "store" } else { "file-store" }, &self.store_name(node))?;
            let config = if is_etcd {
                let config = self.store_config(node, recipe.disk());
                config.mark_as_new()?;
                toml::to_string(&config)
            } else {
                let path = recipe.disk().join(format!("cell-{}.redb", node.cell));
                toml::to_string(&FileStore { listen: self.file_store(node.cell), path })
            };
            fs::write(recipe.config(), config?)?;
            Ok((node, Host::start(self.store_name(node), recipe)?))
        };
        nodes.filter(|&it| self.places.has_store(it)).map(start).collect()
    }

    /// The fleet's directory, with the URLs for web pages. No browser would trust a lab's certificate, so they have no TLS.
    fn directory(&self) -> Directory {
        let mut directory = (*self.fleet.directory).clone();
        for (&site, entry) in directory.sites.iter_mut() {
            for (&index, member) in &mut entry.relays {
                let ports = self.places.relay(RelayId { site, index }).for_browsers;
                member.web = ports.map(|[web, _]| format!("ws://{web}"));
            }
        }
        directory
    }

    fn admin_secret(&self) -> Secret {
        self.fleet.publisher_secret().derive(b"admin")
    }

    /// It clears away what an earlier lab left of the host called `name`.
    fn recipe(&self, command: &'static str, name: &str) -> Result<Recipe> {
        let (dir, name) = (&self.options.dir, name.replace('/', "-"));
        let (folder, log) = (dir.join("hosts").join(&name), dir.join(format!("logs/{name}.log")));
        let prepared = absent(fs::remove_dir_all(&folder)).and_then(|()| fs::create_dir(&folder));
        prepared
            .and_then(|()| fs::write(&log, ""))
            .with_context(|| format!("preparing {}", folder.display()))?;
        let program = self.options.program.clone();
        Ok(Recipe { tether: program.clone(), program, command, folder, log, scheduling: &[], shim: None })
    }

    fn relay_config(&self, relay: RelayId, recipe: &Recipe) -> Result<Config> {
        let name = self.scenario.world.relay_name(relay);
        let publisher = Identity::new(&self.fleet.publisher_secret()).signing_key();
        let RelayPorts { first_lane, spares, admin, for_browsers, floating } = self.places.relay(relay);
        let mut config = Config::new(name, first_lane, publisher);
        config.spare_ports = Some(spares.collect());
        config.threads = self.cores.pinned.get(&relay).and_then(|own| NonZero::new(own.len()));
        config.directory = recipe.disk().join("directory.toml");
        config.fleet_secret_files = vec!["../fleet.key".into()];
        config.admin.listen = admin;
        config.admin.token_file = (!admin.ip().is_loopback()).then(|| "admin.key".into());
        config.tcp = for_browsers.map(|[web, _]| TcpConfig { listen: vec![web], tls: None });
        config.turn = for_browsers.map(|[_, turn]| turn::config(turn, self.scenario));
        if floating.is_some() {
            (config.floating.emulated, config.floating.routers) =
                (floating, vec![Ipv4Addr::LOCALHOST.into()]);
            let listeners = config.turn.iter_mut().map(|it| &mut it.listen).chain([&mut config.listen]);
            listeners.for_each(|it| it.set_ip(Ipv4Addr::UNSPECIFIED.into()));
        }
        config.policy = emulation::policy(self.scenario).context("in the scenario's [policy]")?;
        config.is_test_rig = config.policy.broken_promise().is_some();
        let cells = self.fleet.directory.cells.iter().filter(|(_, cell)| cell.proxies.contains(&relay));
        config.mailbox = cells.map(|(&cell, _)| self.proxy(cell, relay.site)).collect();
        Ok(config)
    }

    fn proxy(&self, cell: CellId, site: SiteId) -> Proxy {
        let store = match self.options.store {
            Store::Redb => {
                let backend = Backend::Remote { address: self.file_store(cell.0.into()) };
                mailbox::Config { backend, limits: Default::default() }
            }
            Store::Etcd => {
                let mut nodes: Vec<_> = self.fleet.cells[usize::from(cell.0)].iter().enumerate().collect();
                nodes.sort_by_key(|&(_, &at)| self.scenario.world.link(site, at).delay);
                let nodes = nodes.into_iter().map(|(node, _)| StoreNode { cell: cell.0.into(), node });
                let endpoint = |node| self.places.store_from(node, Service::Client, Some(site)).to_string();
                mailbox::Config::etcd(nodes.map(endpoint).collect())
            }
        };
        Proxy { cell, store }
    }

    /// Proxies reach it directly, and not across the emulated network.
    fn file_store(&self, cell: usize) -> SocketAddrV4 {
        let address = self.places.store(StoreNode { cell, node: 0 }, Service::Client);
        let SocketAddr::V4(address) = address else { unreachable!("the lab's addresses are IPv4") };
        address
    }

    fn store_name(&self, StoreNode { cell, node }: StoreNode) -> String {
        format!("store-{cell}-{node}-{}", self.scenario.world.name(self.fleet.cells[cell][node]))
    }

    fn store_config(&self, me: StoreNode, data: PathBuf) -> store::Config {
        let [peer, client, gate] = Service::ALL.map(|service| self.places.store(me, service));
        let home = Some(self.fleet.cells[me.cell][me.node]);
        let nodes = std::array::from_fn(|node| {
            let node = StoreNode { cell: me.cell, node };
            let told = |service, home| self.places.store_from(node, service, home).to_string();
            let (peer, client) = (told(Service::Peer, None), told(Service::Client, home));
            Node { name: self.store_name(node), peer, client, gate: told(Service::StartupGate, home) }
        });
        let cell = format!("cell-{}", me.cell);
        let mut config =
            store::Config::new(cell, self.store_name(me), data, Listen { peer, client, gate }, nodes);
        // Only on separate hosts, whose stores hold nothing but the synthetic callers' messages.
        config.allow_plaintext = !peer.ip().is_loopback();
        // No election can finish unless the timeout is well above a round trip.
        let sites = &self.fleet.cells[me.cell];
        let delays =
            sites.iter().flat_map(|&a| sites.iter().map(move |&b| self.scenario.world.link(a, b).delay));
        let two_round_trips = delays.max().unwrap_or_default() * 4;
        config.election_ms = config.election_ms.max(two_round_trips.as_millis_f64() as u64);
        config
    }
}

fn replace_secret(path: &Path, secret: &Secret) -> Result<()> {
    absent(fs::remove_file(path))?;
    Ok(secrets::write(path, secret)?)
}

/// The outcome of removing something that need not have been there.
fn absent(removed: io::Result<()>) -> io::Result<()> {
    removed.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
