//! Validates a directory file, and turns it into a [`Listing`].

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use wire::{Cell, Directory, Member, PublicKey, Rate, RelayId, Site, SiteId};

use super::{Listing, format, sections, some_sites};
use crate::Problem;
use crate::document::Document;

/// Valid capacities, from 1 kbit/s to 1 Pbit/s. Within them a lane's share never rounds to zero, and sums never
/// overflow.
const MBPS: std::ops::RangeInclusive<f64> = 1e-3..=1e9;

pub fn listing(document: &Document) -> Result<Listing, Problem> {
    let whole = || document.parse("docs/operate/configuration.md");
    of_file(document, &sections::parse(&document.text).map_or_else(whole, Ok)?)
}

/// Validates the `file` that was read from `document`.
pub fn of_file(document: &Document, file: &format::File) -> Result<Listing, Problem> {
    if file.issuers.is_empty() {
        let remedy = "add the key that `meshline keygen --kind issuer` prints";
        return Err(document.problem("issuers", "with no issuer, no call can be placed", remedy));
    }
    let directory = Directory {
        issuers: file.issuers.clone(),
        audience: file.audience.clone(),
        signed_ufrags: file.signed_ufrags,
        ..Directory::new(BTreeMap::new(), link_rate(document, "link_mbps", file.link_mbps)?)
    };
    let (admin, ports, keys, links) = Default::default();
    let mut reader = Reader { document, directory, admin, ports, keys, links };
    each("site", &file.site, |key, site| reader.add_site(key, site))?;
    each("site", &file.site, |key, site| reader.add_neighbours(key, site))?;
    super::floating::check(document, file)?;
    each("link", &file.link, |key, link| reader.add_link(key, link))?;
    each("cell", &file.cell, |key, cell| reader.add_cell(key, cell))?;
    Listing { directory: reader.directory, admin: reader.admin.into() }.with_list(document, file)
}

/// Reads each item of the array at `key`, telling `read` the item's own key.
pub(super) fn each<T, U>(
    key: &str,
    items: &[T],
    mut read: impl FnMut(&str, &T) -> Result<U, Problem>,
) -> Result<Vec<U>, Problem> {
    items.iter().enumerate().map(|(n, item)| read(&format!("{key}.{n}"), item)).collect()
}

/// As [`rate`], but also accepts 0, which means that there is no link.
fn link_rate(document: &Document, key: &str, mbps: f64) -> Result<Rate, Problem> {
    if mbps == 0.0 { Ok(Rate::ZERO) } else { rate(document, key, mbps) }
}

fn rate(document: &Document, key: &str, mbps: f64) -> Result<Rate, Problem> {
    if !MBPS.contains(&mbps) {
        return Err(document.problem(
            key,
            format!("{mbps} is not a capacity"),
            "give megabits a second, above 0",
        ));
    }
    Ok(Rate((mbps * 1e6).round() as u64))
}

struct Reader<'a> {
    document: &'a Document,
    directory: Directory,
    admin: BTreeMap<RelayId, String>,
    ports: BTreeMap<SocketAddr, RelayId>,
    keys: BTreeMap<PublicKey, RelayId>,
    links: BTreeSet<(SiteId, SiteId)>,
}

impl Reader<'_> {
    fn refuse<T>(
        &self,
        key: &str,
        field: &str,
        what: impl std::fmt::Display,
        remedy: &str,
    ) -> Result<T, Problem> {
        Err(self.document.problem(&format!("{key}.{field}"), what, remedy))
    }

    fn add_site(&mut self, key: &str, site: &format::Site) -> Result<(), Problem> {
        let format::Site { id, ref name, position, .. } = *site;
        if let Some(other) = self.directory.sites.get(&id) {
            return self.refuse(
                key,
                "id",
                format!("{} has this id too", other.name),
                "give each site its own id",
            );
        }
        if name.is_empty() || name.contains('/') || self.directory.site_named(name).is_some() {
            let remedy = "give each site its own name, with no `/` in it";
            return self.refuse(key, "name", format!("`{name}` can't be this site's name"), remedy);
        }
        if !(position.0.abs() <= 90.0 && position.1.abs() <= 180.0) {
            return self.refuse(
                key,
                "position",
                "this is not on Earth",
                "give [degrees north, degrees east]",
            );
        }
        let entry = Site { position, spread: site.spread.unwrap_or(1), ..Site::new(name, BTreeMap::new()) };
        self.directory.sites.insert(id, entry);
        each(&format!("{key}.relay"), &site.relay, |key, relay| self.add_relay(key, id, relay)).map(drop)
    }

    fn add_relay(&mut self, key: &str, site: SiteId, relay: &format::Relay) -> Result<(), Problem> {
        let format::Relay { number, address, exchange_key, signing_key, packets_per_s: packets, .. } = *relay;
        let id = RelayId { site, index: number };
        if self.directory.member(id).is_some() {
            let what = format!("{} is listed twice", self.directory.relay_name(id));
            return self.refuse(key, "number", what, "give each relay of a site its own number");
        }
        let lanes = relay.lanes.unwrap_or(1);
        if lanes == 0 {
            return self.refuse(
                key,
                "lanes",
                "there are no lanes",
                "give 1, or a lane for each of its cores",
            );
        }
        self.claim_ports(key, id, address, lanes)?;
        let format::Relay { private, ipv6, tcp_port, .. } = *relay;
        private
            .iter()
            .try_for_each(|&ip| self.check_private(key, site, (ip, address.port()).into(), address, lanes))?;
        if ipv6.is_some_and(|ip| address.is_ipv6() || ip.is_unspecified() || ip.to_ipv4_mapped().is_some()) {
            let remedy = "give the relay's IPv6 address here, and its IPv4 address as `address`";
            return self.refuse(key, "ipv6", "this is no second family of address", remedy);
        }
        ipv6.iter().try_for_each(|&ip| self.claim_ports(key, id, (ip, address.port()).into(), lanes))?;
        if tcp_port == Some(0) {
            return self.refuse(key, "tcp_port", "nobody can connect to port 0", "give 443, or leave it out");
        }
        if let Some(other) = self.keys.insert(exchange_key, id) {
            let what = format!("{} has this key too", self.directory.relay_name(other));
            return self.refuse(key, "exchange_key", what, "make one for each relay with `meshline keygen`");
        }
        if packets.is_some_and(|packets| packets == 0) {
            return self.refuse(
                key,
                "packets_per_s",
                "this relay could send nothing",
                "raise it, or leave it out",
            );
        }
        if let Some(url) = &relay.admin {
            if !url.starts_with("http://") {
                return self.refuse(key, "admin", "this is not an HTTP URL", "write it as http://HOST:PORT");
            }
            self.admin.insert(id, url.clone());
        }
        let web = relay.web.clone();
        if web.as_ref().is_some_and(|url| !url.starts_with("wss://") && !url.starts_with("ws://")) {
            return self.refuse(key, "web", "this is not a WebSocket's URL", "write it as wss://NAME");
        }
        let rate = rate(self.document, &format!("{key}.mbps"), relay.mbps)?;
        self.entry(site).relays.insert(
            number,
            Member {
                address,
                private,
                lanes,
                ipv6,
                floating: relay.floating.clone(),
                tcp_port,
                exchange_key,
                signing_key,
                rate,
                packets,
                web,
                is_ephemeral: relay.ephemeral,
                generation: relay.generation.unwrap_or(0),
            },
        );
        Ok(())
    }

    /// Checks a private address. Another site may use the same one, on its own network.
    fn check_private(
        &self,
        key: &str,
        site: SiteId,
        private: SocketAddr,
        public: SocketAddr,
        lanes: u8,
    ) -> Result<(), Problem> {
        if private.is_ipv4() != public.is_ipv4() || private.ip().is_unspecified() {
            let remedy = "give its address on the site's own network, of the same family as `address`";
            return self.refuse(key, "private", format!("siblings can't send to {private}"), remedy);
        }
        let overlaps = |other: &Member| {
            let [first, theirs] = [private.port(), other.address.port()].map(u32::from);
            other.private == Some(private.ip())
                && first < theirs + u32::from(other.lanes)
                && theirs < first + u32::from(lanes)
        };
        match self.directory.sites[&site].relays.iter().find(|(_, other)| overlaps(other)) {
            Some((&index, _)) => {
                let other = RelayId { site, index };
                let what = format!("{} has this address and port too", self.directory.relay_name(other));
                self.refuse(key, "private", what, "give each relay of a site its own")
            }
            None => Ok(()),
        }
    }

    fn claim_ports(&mut self, key: &str, id: RelayId, address: SocketAddr, lanes: u8) -> Result<(), Problem> {
        let last = address.port().checked_add(u16::from(lanes) - 1);
        let Some(last) = last.filter(|_| address.port() > 0 && !address.ip().is_unspecified()) else {
            let remedy = "give the address that others reach it at, with room above the port for each lane";
            return self.refuse(key, "address", format!("nobody can send to {address}"), remedy);
        };
        for port in address.port()..=last {
            if let Some(other) = self.ports.insert((address.ip(), port).into(), id) {
                let what = format!("{} has port {port} of this address", self.directory.relay_name(other));
                return self.refuse(
                    key,
                    "address",
                    what,
                    "a relay takes one port for each lane: space them out",
                );
            }
        }
        Ok(())
    }

    fn add_neighbours(&mut self, key: &str, site: &format::Site) -> Result<(), Problem> {
        let neighbours =
            each(&format!("{key}.neighbours"), &site.neighbours, |key, name| self.site(key, name))?;
        if neighbours.contains(&site.id) {
            return self.refuse(
                key,
                "neighbours",
                "a site is not its own neighbour",
                "list only other sites",
            );
        }
        self.entry(site.id).neighbours = neighbours;
        Ok(())
    }

    fn add_link(&mut self, key: &str, link: &format::Link) -> Result<(), Problem> {
        let ends = each(&format!("{key}.between"), &link.between, |key, name| self.site(key, name))?;
        let (low, high) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
        if low == high || !self.links.insert((low, high)) {
            let remedy = "name two different sites, and each pair once: a link has both directions";
            return self.refuse(key, "between", "this is not a new link", remedy);
        }
        if let Some(mbps) = link.mbps {
            self.directory.links.insert((low, high), link_rate(self.document, &format!("{key}.mbps"), mbps)?);
        }
        if let Some(price) = link.price {
            if !(0.0..=1e6).contains(&price) {
                let remedy = "give a number from 0 to a million; other links cost 1";
                return self.refuse(key, "price", format!("{price} is not a price"), remedy);
            }
            self.directory.prices.insert((low, high), price);
        }
        for name in &link.risks {
            self.directory.risks.entry(name.clone()).or_default().insert((low, high));
        }
        Ok(())
    }

    fn add_cell(&mut self, key: &str, cell: &format::Cell) -> Result<(), Problem> {
        let proxies = each(&format!("{key}.proxies"), &cell.proxies, |key, name| {
            let unknown = || {
                self.document.problem(key, format!("there is no relay `{name}`"), "name one as SITE/NUMBER")
            };
            self.directory.relay_named(name).ok_or_else(unknown)
        })?;
        if proxies.is_empty() {
            return self.refuse(
                key,
                "proxies",
                "nothing can reach this cell",
                "list the relays that have its [[mailbox]]",
            );
        }
        let directory = &self.directory;
        let is_taken = |&number| directory.cells.contains_key(&directory.cell_named(number).0);
        if cell.former.iter().chain([&cell.id]).any(is_taken) || cell.former.contains(&cell.id) {
            return self.refuse(key, "id", "another cell has this id", "give each cell its own id");
        }
        let epoch = cell.epoch.as_deref().map(|epoch| u64::from_str_radix(epoch, 16));
        let first = match (cell.former.split_first(), epoch) {
            (None, None) => cell.id,
            (Some((&first, superseded)), Some(Ok(epoch))) => {
                let renewal = wire::Renewal { number: cell.id, epoch, superseded: superseded.into() };
                self.directory.renewals.insert(first, renewal);
                first
            }
            _ => {
                let remedy = "put back what `meshline renew` wrote";
                return self.refuse(
                    key,
                    "epoch",
                    "a renewed cell needs both `former` and a hexadecimal `epoch`",
                    remedy,
                );
            }
        };
        self.directory.retiring.extend(cell.retiring.then_some(first));
        self.directory.one_file.extend(cell.one_file.then_some(first));
        self.directory.cells.insert(first, Cell { proxies });
        Ok(())
    }

    fn site(&self, key: &str, name: &str) -> Result<SiteId, Problem> {
        let unknown = || {
            self.document.problem(
                key,
                format!("there is no site called `{name}`"),
                some_sites(&self.directory),
            )
        };
        self.directory.site_named(name).ok_or_else(unknown)
    }

    fn entry(&mut self, site: SiteId) -> &mut Site {
        self.directory.sites.get_mut(&site).expect("a site is added before its contents")
    }
}
