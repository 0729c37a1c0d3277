//! The directory file's TOML format. It has names instead of ids, and Mbit/s instead of bit/s.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{CellId, Floating, PublicKey, RelayId, SiteId};

use super::Listing;

fn yes() -> bool {
    true
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    pub issuers: Vec<PublicKey>,
    pub audience: Option<String>,
    /// It is always written, since `61ee3f41` takes a file without it for one that says `false`.
    #[serde(default = "yes")]
    pub signed_ufrags: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub denied_calls: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub denied_users: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drained_relays: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drained_links: Vec<[String; 2]>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drained_sites: Vec<String>,
    pub link_mbps: f64,
    pub site: Vec<Arc<Site>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub link: Vec<Link>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cell: Vec<Cell>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub id: SiteId,
    pub name: String,
    #[serde(default)]
    pub position: (f64, f64),
    #[serde(default)]
    pub neighbours: Vec<String>,
    pub spread: Option<u8>,
    #[serde(default)]
    pub relay: Vec<Relay>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relay {
    pub number: u8,
    pub address: SocketAddr,
    pub private: Option<IpAddr>,
    pub lanes: Option<u8>,
    pub ipv6: Option<Ipv6Addr>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub floating: Vec<Floating>,
    pub tcp_port: Option<u16>,
    pub admin: Option<String>,
    pub web: Option<String>,
    pub exchange_key: PublicKey,
    pub signing_key: PublicKey,
    pub mbps: f64,
    pub packets_per_s: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ephemeral: bool,
    pub generation: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub between: [String; 2],
    pub mbps: Option<f64>,
    pub price: Option<f64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub risks: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cell {
    pub id: CellId,
    pub proxies: Vec<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retiring: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub one_file: bool,
    /// The numbers that it had before it was renewed, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<CellId>,
    /// The epoch that `id` is good for, if it was renewed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<String>,
}

impl From<&Listing> for File {
    fn from(Listing { directory, admin }: &Listing) -> Self {
        let name = |site| directory.site_name(site).to_owned();
        let relay = |id: RelayId, member: &wire::Member| Relay {
            number: id.index,
            address: member.address,
            private: member.private,
            lanes: Some(member.lanes),
            ipv6: member.ipv6,
            floating: member.floating.clone(),
            tcp_port: member.tcp_port,
            admin: admin.get(&id).cloned(),
            web: member.web.clone(),
            exchange_key: member.exchange_key,
            signing_key: member.signing_key,
            mbps: member.rate.as_mbps(),
            packets_per_s: member.packets,
            ephemeral: member.is_ephemeral,
            generation: Some(member.generation).filter(|&it| it > 0),
        };
        let sites = directory.sites.iter().map(|(&id, site)| Site {
            id,
            name: site.name.clone(),
            position: site.position,
            neighbours: site.neighbours.iter().copied().map(name).collect(),
            spread: Some(site.spread).filter(|&spread| spread > 1),
            relay: site
                .relays
                .iter()
                .map(|(&index, member)| relay(RelayId { site: id, index }, member))
                .collect(),
        });
        let unusual = directory.links.keys().chain(directory.prices.keys());
        let unusual: BTreeSet<_> = unusual.chain(directory.risks.values().flatten()).collect();
        let links = unusual.into_iter().map(|&(a, b)| Link {
            between: [a, b].map(name),
            mbps: directory.links.get(&(a, b)).map(|rate| rate.as_mbps()),
            price: directory.prices.get(&(a, b)).copied(),
            risks: directory.risks_of(a, b).map(str::to_owned).collect(),
        });
        let cells = directory.cells.iter().map(|(&id, cell)| Cell {
            id: directory.present_number(id),
            former: directory.renewals.get(&id).map_or(Vec::new(), |it| [&[id], &it.superseded[..]].concat()),
            epoch: directory.renewals.get(&id).map(|it| format!("{:016x}", it.epoch)),
            proxies: cell.proxies.iter().map(|&proxy| directory.relay_name(proxy)).collect(),
            retiring: directory.retiring.contains(&id),
            one_file: directory.one_file.contains(&id),
        });
        Self {
            site: sites.map(Arc::new).collect(),
            link: links.collect(),
            cell: cells.collect(),
            ..Self::top(directory)
        }
    }
}

fn has_date(value: &toml::Value) -> bool {
    value.is_datetime() || value.as_array().is_some_and(|items| items.iter().any(has_date))
}

impl File {
    /// One with no tables, from the keys that come before the first.
    pub fn of_top(mut keys: toml::Table) -> Option<Self> {
        let has_tables = ["site", "link", "cell"].iter().any(|&key| keys.contains_key(key));
        // A parsed table would give a date as text, which no backend's reader does.
        let is_plain = !has_tables && !keys.values().any(has_date);
        keys.insert("site".into(), toml::Value::Array(Vec::new()));
        keys.try_into().ok().filter(|_| is_plain)
    }

    /// All but its tables.
    pub fn top(directory: &wire::Directory) -> Self {
        let (drained, name) = (&directory.drained, |site| directory.site_name(site).to_owned());
        Self {
            issuers: directory.issuers.clone(),
            audience: directory.audience.clone(),
            signed_ufrags: directory.signed_ufrags,
            denied_calls: directory.denied.calls.iter().map(|call| format!("{:016x}", call.0)).collect(),
            denied_users: directory.denied.users.iter().map(|user| format!("{:016x}", user.0)).collect(),
            drained_relays: drained.relays.iter().map(|&id| directory.relay_name(id)).collect(),
            drained_links: drained.links.iter().map(|&(a, b)| [a, b].map(name)).collect(),
            drained_sites: drained.sites.iter().copied().map(name).collect(),
            link_mbps: directory.link_rate.as_mbps(),
            site: Vec::new(),
            link: Vec::new(),
            cell: Vec::new(),
        }
    }
}
