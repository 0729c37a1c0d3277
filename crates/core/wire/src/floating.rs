//! Floating addresses: those that clients use, and that a sibling takes over when their relay fails or stops.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{CallId, Claims, Credential, Directory, Member, RelayId, SiteId, mix};

/// An address that can move between the relays of a site. It is written `192.0.2.9`, or `192.0.2.9+2001:db8::9`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Floating {
    /// It is of the same family as its relay's own address. No two floating addresses of a fleet share it.
    pub address: IpAddr,
    /// A second address for clients, which moves with the first.
    pub ipv6: Option<Ipv6Addr>,
}

/// A floating address, and the relays that may hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    /// The address.
    pub floating: Floating,
    /// Its usual holder, and then its heirs in order. They have the same ports and lanes.
    pub relays: Vec<RelayId>,
}

impl Floating {
    /// The most that a relay may list. With five, a death already adds only a fifth to the load of each heir.
    pub const MOST_PER_RELAY: usize = 8;

    /// The most heirs that one has. The second is needed once the first holds it.
    pub const HEIRS: usize = 2;

    /// Its one or two IP addresses.
    pub fn ips(self) -> impl Iterator<Item = IpAddr> + Clone {
        [self.address].into_iter().chain(self.ipv6.map(IpAddr::V6))
    }
}

impl From<IpAddr> for Floating {
    fn from(address: IpAddr) -> Self {
        Self { address, ipv6: None }
    }
}

impl fmt::Display for Floating {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.address)?;
        self.ipv6.iter().try_for_each(|ip| write!(f, "+{ip}"))
    }
}

impl FromStr for Floating {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (first, second) = text.split_once('+').map_or((text, None), |(first, it)| (first, Some(it)));
        let is_unicast = |ip: IpAddr| {
            let is_local = match ip {
                IpAddr::V4(ip) => ip.is_broadcast() || ip.is_link_local(),
                IpAddr::V6(ip) => ip.to_ipv4_mapped().is_some() || ip.is_unicast_link_local(),
            };
            !(is_local || ip.is_unspecified() || ip.is_multicast())
        };
        match (first.parse::<IpAddr>(), second.map(str::parse).transpose()) {
            (Ok(address), Ok(ipv6)) if address.is_ipv4() || ipv6.is_none() => Some(Self { address, ipv6 }),
            _ => None,
        }
        .filter(|it| it.ips().all(is_unicast))
        .ok_or_else(|| format!("`{text}` is no floating address, such as 192.0.2.9 or 192.0.2.9+2001:db8::9"))
    }
}

impl From<Floating> for String {
    fn from(floating: Floating) -> Self {
        floating.to_string()
    }
}

impl TryFrom<String> for Floating {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl Credential {
    /// This credential with its ICE candidates for UDP at floating addresses. A site whose first edge has one, and `serves`
    /// it, gets no other. Pages keep the edges' own addresses, by which `clients/js` fails over, and get the others beside.
    pub fn at_floating(mut self, directory: &Directory, serves: impl Fn(RelayId) -> bool) -> Self {
        if self.ice.is_none()
            || self.edges.iter().all(|it| directory.floating_for(it.id, CallId(0)).is_none())
        {
            return self;
        }
        let (call, mut udp) = (CallId::named(&self.call), Vec::new());
        for site in self.edges.chunk_by(|a, b| a.id.site == b.id.site) {
            match directory.floating_for(site[0].id, call).filter(|_| serves(site[0].id)) {
                Some(it) => udp.push(((it.address, site[0].address.port()).into(), it.ipv6)),
                None => udp.extend(site.iter().map(|edge| (edge.address, edge.ipv6))),
            }
        }
        let candidates = crate::ice::candidates(&udp, &self.edges);
        match self.ice.as_mut().filter(|_| Claims::peek(&self.token).is_ok_and(|it| !it.pages)) {
            Some(ice) => ice.candidates = candidates,
            None => self.floating_candidates = candidates,
        }
        self
    }
}

impl Member {
    /// Whether each can serve the other's clients at the ports that those know.
    fn can_stand_in_for(&self, other: &Self) -> bool {
        let shape = |it: &Self| {
            (it.floating.is_empty(), it.address.port(), it.lanes, it.address.is_ipv4(), it.ipv6.is_some())
        };
        shape(self) == shape(other)
    }
}

impl Directory {
    /// Whether any relay has a floating address.
    pub fn has_floating(&self) -> bool {
        self.sites.values().flat_map(|site| site.relays.values()).any(|it| !it.floating.is_empty())
    }

    /// The floating addresses that `relay` usually holds.
    ///
    /// The siblings that can stand in for it follow it in a ring, by number. The heirs of its first address begin with the
    /// next, those of its second with the one after that, and so on. So every relay inherits as many as it holds, each from
    /// another sibling, and a relay that joins or leaves changes only the heirs of the few before it.
    pub fn floating_from(&self, relay: RelayId) -> Vec<Succession> {
        let Some(member) = self.member(relay).filter(|it| !it.floating.is_empty()) else { return Vec::new() };
        let relays = &self.sites[&relay.site].relays;
        let ring = relays.range(relay.index..).skip(1).chain(relays.range(..relay.index));
        let ring = ring.filter(|(_, it)| it.can_stand_in_for(member));
        let ring = ring.take(member.floating.len() + Floating::HEIRS);
        let ring = Vec::from_iter(ring.map(|(&index, _)| RelayId { index, ..relay }));
        let succession = |(place, &floating)| {
            let heirs = ring.iter().cycle().skip(place).take(ring.len().min(Floating::HEIRS));
            Succession { floating, relays: [relay].into_iter().chain(heirs.copied()).collect() }
        };
        member.floating.iter().enumerate().map(succession).collect()
    }

    /// The floating addresses of a `site`.
    pub fn floating_at(&self, site: SiteId) -> Vec<Succession> {
        self.relays_at(site).flat_map(|relay| self.floating_from(relay)).collect()
    }

    /// The floating addresses that `relay` may hold: its own, and those of which it is an heir.
    pub fn floating_of(&self, relay: RelayId) -> Vec<Succession> {
        if self.member(relay).is_none_or(|it| it.floating.is_empty()) {
            return Vec::new();
        }
        self.floating_at(relay.site).into_iter().filter(|it| it.relays.contains(&relay)).collect()
    }

    /// Which of the floating addresses of `relay` the parties of `call` are given.
    pub fn floating_for(&self, relay: RelayId, call: CallId) -> Option<Floating> {
        let own = &self.member(relay)?.floating;
        Some(own[mix(call.0, 0).checked_rem(own.len() as u64)? as usize])
    }

    /// The `edges` of `call`, and then the other relays that may hold the floating address that it has at each of their sites.
    pub(crate) fn with_heirs(&self, mut edges: Vec<RelayId>, call: CallId) -> Vec<RelayId> {
        for place in 0..edges.len() {
            let edge = edges[place];
            let is_first = place == 0 || edges[place - 1].site != edge.site;
            let Some(floating) = is_first.then(|| self.floating_for(edge, call)).flatten() else { continue };
            for heir in self
                .floating_from(edge)
                .into_iter()
                .filter(|it| it.floating == floating)
                .flat_map(|it| it.relays)
            {
                edges.extend((!edges.contains(&heir)).then_some(heir));
            }
        }
        edges
    }

    /// The relays that may take over a floating address of `relay`. Some may come twice.
    pub(crate) fn heirs_of(&self, relay: RelayId) -> impl Iterator<Item = RelayId> + use<> {
        self.floating_from(relay).into_iter().flat_map(|it| it.relays.into_iter().skip(1))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::{IceKey, Identity, Invitation, Issuer, Rate, Secret, Site, VideoRate};

    const SITE: SiteId = SiteId(0);

    fn site_of(size: u8, addresses: u8) -> Directory {
        let member = |index| Member {
            floating: (0..addresses).map(|it| IpAddr::from([10, 1, it, index]).into()).collect(),
            ..Member::new(([10, 0, 0, index], 7_400).into(), &Identity::new(&Secret([1; 32])), Rate::ZERO)
        };
        let relays = (0..size).map(|index| (index, member(index))).collect();
        Directory::new([(SITE, Site::new("london", relays))].into(), Rate::ZERO)
    }

    fn numbers(directory: &Directory, index: u8) -> Vec<Vec<u8>> {
        let all = directory.floating_from(RelayId { site: SITE, index });
        all.iter().map(|it| it.relays.iter().map(|relay| relay.index).collect()).collect()
    }

    #[test]
    fn a_relays_addresses_have_different_heirs_where_the_site_allows() {
        assert_eq!(numbers(&site_of(1, 2), 0), [[0], [0]]);
        assert_eq!(numbers(&site_of(2, 2), 1), [[1, 0], [1, 0]]);
        assert_eq!(numbers(&site_of(3, 2), 1), [[1, 2, 0], [1, 0, 2]]);
        assert_eq!(numbers(&site_of(60, 2), 58), [[58, 59, 0], [58, 0, 1]]);
    }

    #[test]
    fn every_relay_is_the_first_heir_of_as_many_as_it_holds() {
        for (size, addresses) in [(2, 1), (3, 2), (4, 5), (60, 2), (60, 8)] {
            let mut counts = BTreeMap::new();
            for it in site_of(size, addresses).floating_at(SITE) {
                *counts.entry(it.relays[1]).or_insert(0) += 1;
            }
            assert_eq!(Vec::from_iter(counts.into_values()), vec![addresses; size.into()]);
        }
    }

    #[test]
    fn a_sibling_with_other_ports_or_no_floating_address_is_no_heir() {
        let mut directory = site_of(5, 1);
        let relays = &mut directory.sites.get_mut(&SITE).unwrap().relays;
        relays.get_mut(&1).unwrap().lanes = 2;
        relays.get_mut(&2).unwrap().floating.clear();
        relays.get_mut(&3).unwrap().address.set_port(7_500);
        assert_eq!(numbers(&directory, 0), [[0, 4]]);
        assert_eq!(numbers(&directory, 1), [[1]]);
        assert!(directory.floating_of(RelayId { site: SITE, index: 2 }).is_empty());
    }

    #[test]
    fn the_heirs_of_a_calls_edges_are_near_it_and_most_relays_are_not() {
        let directory = site_of(60, 2);
        for call in (0..50).map(|it| CallId(mix(it, 1))) {
            let near = BTreeSet::from_iter(directory.near(SITE, call, |_| true));
            assert_eq!(near, directory.relays().filter(|&it| directory.is_near(SITE, call, it)).collect());
            assert!(near.len() <= 4 * Directory::NEAREST);
            for edge in directory.edges_for(SITE, call) {
                let floating = directory.floating_for(edge, call).unwrap();
                let all = directory.floating_from(edge);
                let relays = &all.iter().find(|it| it.floating == floating).unwrap().relays;
                assert!(relays.iter().all(|it| near.contains(it)));
            }
        }
    }

    #[test]
    fn a_credential_has_one_candidate_for_udp_at_a_site_with_floating_addresses() {
        let (mut directory, issuer) = (site_of(5, 2), Issuer::new(&Secret([2; 32])));
        let plain = site_of(3, 0).sites[&SITE].clone();
        directory.sites.insert(SiteId(1), plain);
        let home = directory.sites.get_mut(&SITE).unwrap();
        home.neighbours.push(SiteId(1));
        home.relays.values_mut().for_each(|it| it.tcp_port = Some(443));
        let (video, secret) = ([VideoRate::NONE; 2], Secret([3; 32]));
        let invitation =
            Invitation { call: "c".into(), video, homes: [SITE; 2], since: 0, expires: 9, secret };
        let [credential, _] = issuer.mint(&directory, &invitation);
        let first = directory.floating_for(credential.edges[0].id, CallId::named("c")).unwrap();
        let places = |pages, serves| {
            let credential = issuer.first(credential.clone(), pages).with_ice(&IceKey(secret), &issuer);
            let lines = credential.at_floating(&directory, |_| serves).ice.unwrap().candidates;
            let place = |line: String| [2, 4].map(|word| line.split(' ').nth(word).unwrap()).join(" ");
            Vec::from_iter(lines.into_iter().map(place))
        };
        let (own, floating) = (places(true, true), places(false, true));
        assert_eq!((own.len(), &own), (4 + 2 + 4, &places(false, false)));
        assert_eq!((&floating[0], &floating[1..]), (&format!("udp {first}"), &own[4..]));

        let [bare, page] = [false, true].map(|pages| {
            let credential = issuer.first(credential.clone(), pages).with_ice(&IceKey(secret), &issuer);
            credential.at_floating(&directory, |_| true)
        });
        assert_eq!(
            (page.floating_candidates, bare.floating_candidates),
            (bare.ice.unwrap().candidates, vec![])
        );
    }

    #[test]
    fn only_unicast_addresses_can_float() {
        for text in ["192.0.2.9", "2001:db8::9", "192.0.2.9+2001:db8::9"] {
            assert_eq!(text.parse::<Floating>().unwrap().to_string(), text);
        }
        let bad = "+ 0.0.0.0 224.0.0.1 255.255.255.255 fe80::1 192.0.2.9/24 192.0.2.9:3478 192.0.2.9+ \
                   192.0.2.9+192.0.2.8 2001:db8::9+2001:db8::8 192.0.2.9+::ffff:192.0.2.8";
        bad.split(' ').for_each(|text| assert!(text.parse::<Floating>().is_err(), "{text}"));
    }
}
