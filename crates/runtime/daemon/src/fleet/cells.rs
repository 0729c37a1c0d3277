//! Generates mailbox cells. Three hosts that are marked `store=CELL` make one etcd cell.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use mailbox::store::{self, Listen, Node};
use mailbox::{Backend, Limits};
use wire::{Cell, CellId, Directory, RelayId};

use super::certificates::Authority;
use super::hosts::{Host, RELAY_PORT, local_ip};
use super::{Placed, make_folder};
use crate::document::Document;
use crate::{Config, Problem};

/// etcd's usual client port. The next two ports are for its peers and for the start-up gate.
const CLIENT_PORT: u16 = 2379;

/// Proxies at each site of a cell. With two, the cell is still reachable there after one relay fails.
const PROXIES_PER_SITE: usize = 2;

/// With fewer proxies, one crash cuts a cell off.
pub(super) const FEWEST_PROXIES: usize = 2;

/// A cell that this run adds, or gives new proxies.
pub(super) struct NewCell<'a> {
    pub id: CellId,
    pub is_new: bool,
    nodes: [&'a Host; 3],
    /// The certificate authority. A cell that is entirely on loopback has none, since no other machine can reach it.
    authority: Option<Authority>,
}

/// Adds to `directory` the cells of `stores` that it lacks, and proxies to those that have too few. Proxies are chosen
/// from `new_relays`, since the configuration of an existing relay is never rewritten.
pub(super) fn found<'a>(
    list: &Document,
    stores: &'a [Host],
    new_relays: &[RelayId],
    old: &Directory,
    directory: &mut Directory,
    out: &Path,
) -> Result<Vec<NewCell<'a>>, Problem> {
    let mut listed = BTreeMap::<CellId, Vec<&Host>>::new();
    for (id, host) in stores.iter().filter_map(|host| Some((host.store?, host))) {
        listed.entry(id).or_default().push(host);
    }
    let mut cells = Vec::new();
    for (id, hosts) in listed {
        let problem =
            |what, remedy| list.problem_at(hosts[0].line.clone(), format!("cell {} {what}", id.0), remedy);
        let nodes: [&Host; 3] =
            hosts.as_slice().try_into().map_err(|_| problem("needs three hosts", "list exactly three"))?;
        let is_reachable = nodes.iter().any(|host| !host.address.ip().is_loopback());
        let mut cell = NewCell { id, is_new: !directory.cells.contains_key(&id), nodes, authority: None };
        let proxies = cell.proxies(directory, new_relays);
        match (cell.is_new, (0..3).any(|node| cell.folder(out, node).exists())) {
            (false, false) => {
                return Err(problem("is already somewhere else", "give the new cell another number"));
            }
            // Tokens name a cell by its number alone.
            (true, true) if !old.sites.is_empty() => {
                return Err(problem("was retired", "take its lines out, or give a new cell another number"));
            }
            (false, true) if cell.has_moved(out) => {
                let remedy = "keep its addresses; to move a cell, add a new one and retire this one";
                return Err(problem("was founded at other addresses", remedy));
            }
            (false, true) => {
                let known = directory.cells[&id].proxies.iter();
                if known.filter(|&&it| directory.member(it).is_some()).count() >= FEWEST_PROXIES
                    || proxies.is_empty()
                {
                    continue;
                }
                cell.authority = is_reachable.then(|| Authority::load(id, out)).transpose()?;
            }
            (true, _) if proxies.is_empty() => {
                return Err(problem("has no relay to be its proxy", "list a new relay at one of its sites"));
            }
            (true, _) => {
                cell.authority = is_reachable.then(|| Authority::new(id)).transpose()?;
                // New calls are better off in a cell that can acknowledge.
                directory.retiring.extend(old.cells.keys().filter(|&&other| is_one_file(other, old, out)));
            }
        }
        directory.cells.entry(id).or_insert(Cell { proxies: Vec::new() }).proxies.extend(proxies);
        cells.push(cell);
    }
    Ok(cells)
}

/// Whether a cell is a redb file, by the configuration that was written for any of its proxies.
pub(super) fn is_one_file(id: CellId, directory: &Directory, out: &Path) -> bool {
    let proxies = directory.cells.get(&id).into_iter().flat_map(|cell| &cell.proxies);
    let configs =
        proxies.flat_map(|&proxy| Config::read(&super::folder(out, directory, proxy).join("relay.toml")));
    configs
        .flat_map(|config| config.mailbox)
        .any(|it| it.cell == id && matches!(it.store.backend, Backend::Redb { .. }))
}

/// What the operator should know about the mailbox of the fleet in `out`.
pub fn warnings(directory: &Directory, out: &Path) -> Vec<String> {
    let warning = |(id, cell): (&CellId, &Cell)| match is_one_file(*id, directory, out) {
        true => Some(format!(
            "Cell {} is one file. It carries messages to a party who is away, but can't acknowledge them, and loses \
             them with its disk. For that, list three hosts with `store=NUMBER`.",
            id.0
        )),
        false => (cell.proxies.len() < FEWEST_PROXIES).then(|| {
            format!(
                "Cell {} has one proxy, whose crash cuts it off. List a new relay at one of its sites.",
                id.0
            )
        }),
    };
    directory.cells.iter().filter(|(id, _)| !directory.retiring.contains(id)).filter_map(warning).collect()
}

impl NewCell<'_> {
    /// The settings of the proxy `name` at `site`. Its certificate is written into its `folder`.
    pub fn admit(&self, name: &str, site: &str, folder: &Path) -> Result<mailbox::Config, Problem> {
        let mut nodes = self.nodes;
        nodes.sort_by_key(|host| host.site != site);
        let endpoints = nodes.map(|host| addresses(host).client.to_string()).into();
        let tls = self.authority.as_ref().map(|it| it.certify_client(name, folder)).transpose()?;
        Ok(mailbox::Config { backend: Backend::Etcd { endpoints, tls }, limits: Limits::default() })
    }

    /// Writes each node's configuration and certificate.
    pub fn furnish(&self, out: &Path) -> Result<Vec<Placed>, Problem> {
        let nodes = std::array::from_fn(|node| {
            let Listen { peer, client, gate } = addresses(self.nodes[node]);
            let [peer, client, gate] = [peer, client, gate].map(|address| address.to_string());
            Node { name: self.name(node), peer, client, gate }
        });
        let furnish = |node: usize| {
            let (host, name, folder) = (self.nodes[node], self.name(node), self.folder(out, node));
            let Listen { peer, client: address, gate } = addresses(host);
            let [peer, client, gate] = [peer, address, gate].map(|told| (local_ip(host), told.port()).into());
            let (cell, listen) = (format!("cell-{}", self.id.0), Listen { peer, client, gate });
            let mut config = store::Config::new(cell, &name, "data", listen, nodes.clone());
            config.witness = Some("served".into());
            make_folder(&folder)?;
            let certify = |authority: &Authority| authority.certify_node(&name, host.address.ip(), &folder);
            config.tls = self.authority.as_ref().map(certify).transpose()?;
            let (path, text) =
                (folder.join("store.toml"), toml::to_string(&config).expect("it is plain data"));
            crate::document::write_text(&path, &text)?;
            Ok(Placed { name, address, folder, is_new: true })
        };
        self.authority.iter().try_for_each(|authority| authority.save(out))?;
        (0..3).map(furnish).collect()
    }

    /// Whether a node's configuration has other addresses than the list of hosts.
    fn has_moved(&self, out: &Path) -> bool {
        let listed = self.nodes.map(|host| addresses(host).peer.to_string());
        let mut configs =
            (0..3).flat_map(|node| store::Config::read(&self.folder(out, node).join("store.toml")));
        configs.any(|config| config.nodes.iter().any(|node| !listed.contains(&node.peer)))
    }

    /// Chooses the cell's proxies. The list alternates between sites, so that a retry goes to another site.
    fn proxies(&self, directory: &Directory, relays: &[RelayId]) -> Vec<RelayId> {
        let nth_at =
            |host: &Host, n| relays.iter().filter(|id| directory.site_name(id.site) == host.site).nth(n);
        let mut proxies = Vec::new();
        for &proxy in (0..PROXIES_PER_SITE).flat_map(|n| self.nodes.map(|host| nth_at(host, n))).flatten() {
            if !proxies.contains(&proxy) {
                proxies.push(proxy);
            }
        }
        proxies
    }

    fn name(&self, node: usize) -> String {
        format!("store-{}-{node}", self.id.0)
    }

    fn folder(&self, out: &Path, node: usize) -> PathBuf {
        out.join(self.name(node))
    }
}

/// A store node's three addresses. A port in the host list is the client port, and the other two follow it.
fn addresses(host: &Host) -> Listen {
    let first = if host.address.port() == RELAY_PORT { CLIENT_PORT } else { host.address.port() };
    let [client, peer, gate] = [0, 1, 2].map(|n| SocketAddr::new(host.address.ip(), first.saturating_add(n)));
    Listen { peer, client, gate }
}
