//! Generates mailbox cells. Three hosts that are marked `store=CELL` make one etcd cell.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use mailbox::store::{self, Listen, Node};
use mailbox::{Backend, Limits};
use wire::{Cell, CellId, Directory, RelayId};

use super::applied::Applied;
use super::certificates::Authority;
use super::hosts::{Host, RELAY_PORT, local_ip};
use super::{Placed, make_folder};
use crate::admin::{Client, Console};
use crate::document::Document;
use crate::{Config, Problem, publish};
use config::DIRECTORY_FILE;
use config::record::{Record, Store};

/// etcd's usual client port. The next two ports are for its peers and for the start-up gate.
const CLIENT_PORT: u16 = 2379;

/// Proxies at each site of a cell. With two, the cell is still reachable there after one relay fails.
const PROXIES_PER_SITE: usize = 2;

/// With fewer proxies, one crash cuts a cell off.
pub(super) const FEWEST_PROXIES: usize = 2;

/// A cell, by its lines in the list of hosts.
pub(super) struct ListedCell<'a> {
    id: CellId,
    nodes: [&'a Host; 3],
    /// Whether an earlier run began its files. Those are kept, since its stores may be running.
    is_added_again: bool,
}

/// The lines of each cell.
fn lines_by_cell(stores: &[Host]) -> BTreeMap<CellId, Vec<&Host>> {
    let mut listed = BTreeMap::<CellId, Vec<&Host>>::new();
    for (id, host) in stores.iter().filter_map(|host| Some((host.store?, host))) {
        listed.entry(id).or_default().push(host);
    }
    listed
}

/// Brings the `record` of the `directory`'s cells up to date: with the `stores` of any that an earlier version founded, and
/// with limits that have been set in a proxy's folder since they were `applied`. Where those differ the greatest counts, so
/// that no mail expires early.
pub(super) fn learn(
    record: &mut Record,
    stores: &[Host],
    directory: &Directory,
    applied: &Applied,
    out: &Path,
) {
    for (id, hosts) in lines_by_cell(stores) {
        let Ok(nodes) = hosts.try_into() else { continue };
        let cell = ListedCell { id, nodes, is_added_again: false };
        if directory.cells.contains_key(&id)
            && !is_one_file(id, directory, out)
            && !cell.has_moved(record, directory, out)
        {
            record.cell.entry(id).or_insert_with(|| cell.store());
        }
    }
    for (&id, store) in &mut record.cell {
        if let Some(limits) = limits_in_folders(id, directory, out)
            .filter(|it| applied.limits.get(&id) != Some(it) || applied.new_limits.contains_key(&id))
        {
            store.limits = with_limits(store.limits, limits);
        }
    }
}

/// The greatest that are not the default, unless no proxy has a folder.
pub(super) fn limits_in_folders(id: CellId, directory: &Directory, out: &Path) -> Option<Limits> {
    let (mut limits, mut all) = (Limits::default(), proxies_settings(id, directory, out).peekable());
    all.peek()?;
    raise(&mut limits, all.map(|it| it.limits));
    Some(limits)
}

/// The limits in the folders of each cell that has them in its `record` already, or greater ones.
pub(super) fn limits_within(record: &Record, directory: &Directory, out: &Path) -> BTreeMap<CellId, Limits> {
    let within = |(&id, store): (&CellId, &Store)| {
        limits_in_folders(id, directory, out)
            .filter(|&it| greater(store.limits, it) == store.limits)
            .map(|it| (id, it))
    };
    record.cell.iter().filter_map(within).collect()
}

/// What limits become if others are `set`. They are lowered only from the default.
pub(super) fn with_limits(limits: Limits, set: Limits) -> Limits {
    if limits == Limits::default() { set } else { greater(limits, set) }
}

pub(super) fn greater(a: Limits, b: Limits) -> Limits {
    Limits {
        retention_s: a.retention_s.max(b.retention_s),
        memory_s: a.memory_s.max(b.memory_s),
        quota: a.quota.max(b.quota),
    }
}

fn raise(limits: &mut Limits, others: impl Iterator<Item = Limits>) {
    *limits =
        others.chain([*limits]).filter(|it| *it != Limits::default()).reduce(greater).unwrap_or_default();
}

/// Does the same with the limits that the running proxies in `out` report, for each cell that the `new` directory gives one of
/// the `newcomers`. They may have been set only on those hosts.
pub(super) fn ask_for_limits(record: &mut Record, new: &Directory, newcomers: &[RelayId], out: &Path) {
    let gains =
        |id: &CellId| new.cells.get(id).is_some_and(|it| it.proxies.iter().any(|it| newcomers.contains(it)));
    for (id, store) in record.cell.iter_mut().filter(|(id, _)| gains(id)) {
        let path = out.join(DIRECTORY_FILE);
        let Ok(mut console) = Console::open(&path, None) else { return };
        console.catch_up(&path).ok();
        let proxies =
            console.listing.directory.cells.get(id).map(|it| it.proxies.clone()).unwrap_or_default();
        let reports = console.ask_each(proxies, Client::status).into_values().flatten();
        let running = reports.flat_map(|it| it.limits).filter(|it| it.0 == *id).map(|it| it.1);
        // One that runs with the default has vouched for mail by it, whatever the others say.
        store.limits = running.reduce(greater).map_or(store.limits, |it| with_limits(store.limits, it));
    }
}

/// Adds to `directory` the cells of `stores` that it lacks, and proxies to those that have too few. Returns the cells that
/// it has added, and notes them as `unpublished`.
/// Proxies are chosen from `new_relays`, since the configuration of an existing relay is never rewritten.
pub(super) fn found<'a>(
    (list, stores): (&Document, &'a [Host]),
    (new_relays, unpublished): (&[RelayId], &mut BTreeSet<CellId>),
    old: &Directory,
    directory: &mut Directory,
    record: &mut Record,
    out: &Path,
) -> Result<Vec<ListedCell<'a>>, Problem> {
    let mut cells = Vec::new();
    for (id, hosts) in lines_by_cell(stores) {
        let problem = |what, remedy| {
            Err(list.problem_at(hosts[0].line.clone(), format!("cell {} {what}", id.0), remedy))
        };
        let Ok(nodes) = hosts.as_slice().try_into() else {
            return problem("needs three hosts", "list exactly three");
        };
        let cell = ListedCell { id, nodes, is_added_again: false };
        let was_founded = record.cell.contains_key(&id) || (0..3).any(|node| cell.folder(out, node).exists());
        let is_added_again =
            unpublished.contains(&id) && !record.cell.contains_key(&id) && !cell.has_moved(record, old, out);
        if is_one_file(id, old, out) {
            return problem("is already somewhere else", "give the new cell another number");
        } else if old.cells.contains_key(&id) {
            if cell.has_moved(record, old, out) {
                let remedy = "keep its addresses; to move a cell, add a new one and retire this one";
                return problem("was founded at other addresses", remedy);
            }
        } else if was_founded && !is_added_again && !old.sites.is_empty() {
            // Tokens name a cell by its number alone.
            return problem("was retired", "take its lines out, or give a new cell another number");
        } else if old
            .cells
            .keys()
            .filter_map(|other| record.cell.get(other))
            .any(|it| it.shares_a_node(&cell.store()))
        {
            return problem("has a node where a cell that is in use has one", "give it other hosts or ports");
        } else if choose_proxies(&cell.store(), directory, new_relays).is_empty() {
            return problem("has no relay to be its proxy", "list a new relay at one of its sites");
        } else {
            // New calls are better off in a cell that can acknowledge.
            directory.retiring.extend(old.cells.keys().filter(|&&other| is_one_file(other, old, out)));
            directory.cells.insert(id, Cell { proxies: Vec::new() });
            record.cell.insert(id, cell.store());
            unpublished.insert(id);
            cells.push(ListedCell { is_added_again, ..cell });
        }
    }
    add_proxies_where_short(directory, new_relays, record);
    Ok(cells)
}

/// A note for each of the `directory`'s cells that takes new calls, and has no line among the `stores`. One that is yet to be
/// published is refused, since its stores may never run.
pub(super) fn without_lines(
    stores: &[Host],
    directory: &Directory,
    (record, applied): (&Record, &Applied),
    out: &Path,
) -> Result<Vec<String>, Problem> {
    let is_draft =
        || !publish::provisional(&out.join(DIRECTORY_FILE)).is_ok_and(|it| it.version().serial > 0);
    let note = |id: &CellId| match applied.new_cells.contains(id) && is_draft() {
        true => Err(Problem::new(
            format!("cell {} has no lines, and the next `meshline publish` would add it", id.0),
            "put them back; or drop the cell, by fetching a relay's /v1/directory, or by taking it out of directory.toml \
             with any `retiring` that it caused",
        )),
        false => Ok(format!(
            "Cell {} has no lines, and STILL takes new calls: list its stores, or retire it.",
            id.0
        )),
    };
    let in_use =
        record.cell.keys().filter(|id| directory.cells.contains_key(id) && !directory.retiring.contains(id));
    in_use.filter(|&&id| stores.iter().all(|it| it.store != Some(id))).map(note).collect()
}

/// Makes `new_relays` proxies of the cells at their sites that have too few.
pub(super) fn add_proxies_where_short(directory: &mut Directory, new_relays: &[RelayId], record: &Record) {
    for (id, store) in &record.cell {
        let Some(Cell { proxies }) = directory.cells.get(id) else { continue };
        if proxies.iter().filter(|&&it| directory.member(it).is_some()).count() < FEWEST_PROXIES {
            let more =
                choose_proxies(store, directory, new_relays).into_iter().filter(|it| !proxies.contains(it));
            let proxies = proxies.iter().copied().chain(more).collect();
            directory.cells.insert(*id, Cell { proxies });
        }
    }
}

/// The list alternates between sites, so that a retry goes to another site.
fn choose_proxies(store: &Store, directory: &Directory, relays: &[RelayId]) -> Vec<RelayId> {
    let nth_at = |site: &str, n| relays.iter().filter(|id| directory.site_name(id.site) == site).nth(n);
    let mut proxies = Vec::new();
    for &proxy in
        (0..PROXIES_PER_SITE).flat_map(|n| store.nodes.iter().filter_map(move |(_, site)| nth_at(site, n)))
    {
        if !proxies.contains(&proxy) {
            proxies.push(proxy);
        }
    }
    proxies
}

/// The settings of the new proxy with this unique `name` at `site`. Its certificate is written into its `folder`.
pub(super) fn admit(
    id: CellId,
    record: &Record,
    (name, site): (&str, &str),
    folder: &Path,
    out: &Path,
) -> Result<mailbox::Config, Problem> {
    let (mut store, authority) = access(id, record, out)?;
    store.nodes.sort_by_key(|(_, at)| at != site);
    let endpoints = store.nodes.iter().map(|(address, _)| address.to_string()).collect();
    let tls = authority.map(|it| it.certify_client(name, folder)).transpose()?;
    Ok(mailbox::Config { backend: Backend::Etcd { endpoints, tls }, limits: store.limits })
}

/// Gives new certificates to the proxies among these `relays`, which the `file` that was published from `path` has listed
/// again. Stores refuse a removed proxy's certificate for good. Returns what the operator has yet to do for each.
pub(crate) fn certify_again(path: &Path, file: &str, relays: &BTreeSet<RelayId>) -> Vec<String> {
    if relays.is_empty() {
        return Vec::new();
    }
    let (Ok(listing), Ok(record)) = (crate::Listing::parse(path, file.into()), Record::read(file)) else {
        return Vec::new();
    };
    let (out, directory) = (crate::document::folder_of(path), &listing.directory);
    let certify = |(id, cell): (RelayId, CellId)| {
        record.cell.get(&cell).filter(|it| needs_tls(it))?;
        let (folder, CellId(number)) = (super::folder(out, directory, id), cell);
        let issued = access(cell, &record, out).and_then(|(_, authority)| {
            make_folder(&folder)?;
            authority.map(|it| it.certify_client_again(&directory.unique_name(id), &folder)).transpose()
        });
        let remedy = match issued {
            Ok(_) => format!(
                "Copy the NEW cell-{number}.pem and cell-{number}.key from {} to its host.",
                folder.display()
            ),
            Err(problem) => format!(
                "Take it out, and add its host as a new relay. It got no new one: {}",
                problem.in_full()
            ),
        };
        let name = directory.relay_name(id);
        Some(format!(
            "{name} had been removed, so the stores of cell {number} REFUSE its certificate. {remedy}"
        ))
    };
    relays
        .iter()
        .flat_map(|&id| served_by(id, directory).map(move |cell| (id, cell)))
        .filter_map(certify)
        .collect()
}

/// What it takes to admit a proxy to an etcd cell.
fn access(id: CellId, record: &Record, out: &Path) -> Result<(Store, Option<Authority>), Problem> {
    let unknown =
        || Problem::new(format!("the stores of cell {} are not known", id.0), "list them in the hosts");
    let store = record.cell.get(&id).ok_or_else(unknown)?;
    if has_another_authority(id, record, out) {
        let what =
            format!("cell-{}-ca.pem in {} is not the authority that the cell has", id.0, out.display());
        return Err(Problem::new(what, "get that file and its key from whoever founded the cell"));
    }
    Ok((store.clone(), needs_tls(store).then(|| Authority::load(id, out)).transpose()?))
}

/// Whether `folder` has a certificate for an authority of the cell `id` that is not the recorded one. Each operator who runs
/// `meshline fleet` with a new cell's lines makes one, and only one of them is published.
pub(super) fn has_another_authority(id: CellId, record: &Record, folder: &Path) -> bool {
    let recorded = record.cell.get(&id).and_then(|it| it.authority.as_ref());
    recorded.zip(Authority::fingerprint(id, folder)).is_some_and(|(recorded, it)| *recorded != it)
}

/// The cells of which `relay` is a proxy.
pub(super) fn served_by(relay: RelayId, directory: &Directory) -> impl Iterator<Item = CellId> {
    directory.cells.iter().filter(move |(_, cell)| cell.proxies.contains(&relay)).map(|(&id, _)| id)
}

/// Checks that `relay` can be admitted to each of those, unless its folder shows that it has been.
pub(super) fn check_access(
    relay: RelayId,
    directory: &Directory,
    record: &Record,
    out: &Path,
) -> Result<(), Problem> {
    let folder = super::folder(out, directory, relay);
    let mailboxes = Config::read(&folder.join("relay.toml")).map(|it| it.mailbox).unwrap_or_default();
    let is_admitted =
        |id| mailboxes.iter().any(|it| it.cell == id) && !has_another_authority(id, record, &folder);
    let mut cells =
        served_by(relay, directory).filter(|&id| !is_one_file(id, directory, out) && !is_admitted(id));
    cells.try_for_each(|id| access(id, record, out).map(drop))
}

/// A cell that is entirely on loopback has no certificates, since no other machine can reach it.
fn needs_tls(store: &Store) -> bool {
    store.nodes.iter().any(|(address, _)| !address.ip().is_loopback())
}

/// Whether a cell is a redb file. The directory of an earlier version does not say.
pub(super) fn is_one_file(id: CellId, directory: &Directory, out: &Path) -> bool {
    directory.one_file.contains(&id)
        || proxies_settings(id, directory, out).any(|it| matches!(it.backend, Backend::Redb { .. }))
}

/// A cell's settings, in the folders of those of its proxies that have one.
fn proxies_settings(id: CellId, directory: &Directory, out: &Path) -> impl Iterator<Item = mailbox::Config> {
    let proxies = directory.cells.get(&id).into_iter().flat_map(|cell| &cell.proxies);
    let configs =
        proxies.flat_map(|&proxy| Config::read(&super::folder(out, directory, proxy).join("relay.toml")));
    configs.flat_map(|config| config.mailbox).filter(move |it| it.cell == id).map(|it| it.store)
}

/// Says what limits the new proxies of the `old` directory's cells get.
pub(super) fn notes_on_limits(record: &Record, old: &Directory, new: &Directory) -> Vec<String> {
    let note = |(id, store): (&CellId, &Store)| {
        let (before, Limits { retention_s, memory_s, quota }) = (old.cells.get(id)?, store.limits);
        new.cells.get(id)?.proxies.iter().any(|it| !before.proxies.contains(it)).then(|| {
            format!(
                "Cell {}'s new proxies have the limits retention_s = {retention_s}, memory_s = {memory_s} and \
                 quota = {quota}. They must be those of its other proxies.",
                id.0
            )
        })
    };
    record.cell.iter().filter_map(note).collect()
}

/// Says which of the `directory`'s cells have an authority that `out` lacks.
pub(super) fn notes_on_authorities(record: &Record, directory: &Directory, out: &Path) -> Vec<String> {
    let note = |CellId(id): &CellId| {
        format!(
            "Cell {id} was published from other files. Do NOT use cell-{id}-ca.*, or the folders here of its stores and \
             proxies: get them from whoever founded it."
        )
    };
    directory.cells.keys().filter(|&&id| has_another_authority(id, record, out)).map(note).collect()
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

impl ListedCell<'_> {
    fn store(&self) -> Store {
        Store {
            nodes: self.nodes.map(|it| (addresses(it).client, it.site.clone())),
            limits: Limits::default(),
            authority: None,
        }
    }

    /// Writes each node's configuration and certificate, and notes their authority in the `record`.
    pub fn furnish(&self, record: &mut Record, out: &Path) -> Result<Vec<Placed>, Problem> {
        let has_node = (0..3).any(|node| self.folder(out, node).exists());
        let is_kept = self.is_added_again && (has_node || Authority::is_saved(self.id, out));
        let authority = || if is_kept { Authority::load(self.id, out) } else { Authority::new(self.id) };
        let authority = needs_tls(&self.store()).then(authority).transpose()?;
        let nodes = std::array::from_fn(|node| {
            let Listen { peer, client, gate } = addresses(self.nodes[node]);
            let [peer, client, gate] = [peer, client, gate].map(|address| address.to_string());
            Node { name: self.name(node), peer, client, gate }
        });
        let furnish = |node: usize| {
            let (host, name, folder) = (self.nodes[node], self.name(node), self.folder(out, node));
            let Listen { peer, client: address, gate } = addresses(host);
            let path = folder.join("store.toml");
            if self.is_added_again && path.exists() {
                return Ok(Placed { name, address, folder, is_new: true });
            }
            let [peer, client, gate] = [peer, address, gate].map(|told| (local_ip(host), told.port()).into());
            let (cell, listen) = (format!("cell-{}", self.id.0), Listen { peer, client, gate });
            let mut config = store::Config::new(cell, &name, "data", listen, nodes.clone());
            config.witness = Some("served".into());
            make_folder(&folder)?;
            let in_folder = store::Config { data_dir: folder.join(&config.data_dir), ..config.clone() };
            in_folder.mark_as_new().map_err(|error| Problem::io("create", &in_folder.data_dir, &error))?;
            let certify = |authority: &Authority| authority.certify_node(&name, host.address.ip(), &folder);
            config.tls = authority.as_ref().map(certify).transpose()?;
            crate::document::write_text(&path, &toml::to_string(&config).expect("it is plain data"))?;
            Ok(Placed { name, address, folder, is_new: true })
        };
        authority.iter().filter(|_| !is_kept).try_for_each(|authority| authority.save(out))?;
        if let Some(store) = record.cell.get_mut(&self.id).filter(|_| authority.is_some()) {
            store.authority = Authority::fingerprint(self.id, out);
        }
        (0..3).map(furnish).collect()
    }

    /// Whether the cell is known to have a node that these lines lack: by the `record`, or else by any folder.
    fn has_moved(&self, record: &Record, directory: &Directory, out: &Path) -> bool {
        let listed = self.nodes.map(|host| addresses(host).client.to_string());
        if let Some(store) = record.cell.get(&self.id) {
            return store.nodes.iter().any(|(address, _)| !listed.contains(&address.to_string()));
        }
        let configs = (0..3).flat_map(|node| store::Config::read(&self.folder(out, node).join("store.toml")));
        let founded = configs.map(|config| config.nodes.into_iter().map(|node| node.client).collect());
        let used = proxies_settings(self.id, directory, out).filter_map(|it| match it.backend {
            Backend::Etcd { endpoints, .. } => Some(endpoints),
            Backend::Redb { .. } | Backend::Remote { .. } => None,
        });
        founded.chain(used).next().is_some_and(|known| known.iter().any(|it| !listed.contains(it)))
    }

    fn name(&self, node: usize) -> String {
        store_name(self.id, node)
    }

    fn folder(&self, out: &Path, node: usize) -> PathBuf {
        out.join(self.name(node))
    }
}

/// The name of a cell's store, and of its folder.
pub(super) fn store_name(id: CellId, node: usize) -> String {
    format!("store-{}-{node}", id.0)
}

/// A store node's three addresses. A port in the host list is the client port, and the other two follow it.
fn addresses(host: &Host) -> Listen {
    let first = if host.address.port() == RELAY_PORT { CLIENT_PORT } else { host.address.port() };
    let [client, peer, gate] = [0, 1, 2].map(|n| SocketAddr::new(host.address.ip(), first.saturating_add(n)));
    Listen { peer, client, gate }
}
