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
use crate::Problem;
use crate::document::Document;

/// etcd's usual client port. The next two ports are for its peers and for the start-up gate.
const CLIENT_PORT: u16 = 2379;

/// Proxies at each site of a cell. With two, the cell is still reachable there after one relay fails.
const PROXIES_PER_SITE: usize = 2;

/// A cell that this run adds.
pub(super) struct NewCell<'a> {
    pub id: CellId,
    nodes: [&'a Host; 3],
    /// The certificate authority. A cell that is entirely on loopback has none, since no other machine can reach it.
    authority: Option<Authority>,
}

/// Adds to `directory` the cells of `stores` that it lacks. Their proxies are chosen from `new_relays`, since the
/// configuration of an existing relay is never rewritten.
pub(super) fn found<'a>(
    list: &Document,
    stores: &'a [Host],
    new_relays: &[RelayId],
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
        let cell = NewCell { id, nodes, authority: is_reachable.then(|| Authority::new(id)).transpose()? };
        if directory.cells.contains_key(&id) {
            if (0..3).any(|node| cell.folder(out, node).exists()) {
                continue;
            }
            return Err(problem("is already somewhere else", "give the new cell another number"));
        }
        let proxies = cell.proxies(directory, new_relays);
        if proxies.is_empty() {
            return Err(problem("has no relay to be its proxy", "list a new relay at one of its sites"));
        }
        directory.cells.insert(id, Cell { proxies });
        cells.push(cell);
    }
    Ok(cells)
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
