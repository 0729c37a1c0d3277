//! Placement: a name for a new call that makes its two edges gateways of their link, facing each other. Its packets then
//! cross two relays, and not four.
//!
//! Relays work out a call's edges from its name alone, so only whoever chooses the name needs to know of this.
//! See journal/decisions/speed/two-relays-for-a-packet.md.

use wire::{CallId, Directory, RelayId, SiteId};

use crate::Gateways;

/// How many names are tried at most. With four gateways in each of two sites of 60, one in 900 suits.
const MOST_TRIES: u16 = 4_096;

/// The edges that a new call between two sites should have.
pub struct Placement {
    /// The relays at the homes of parties A and B.
    relays: [Vec<RelayId>; 2],
    /// Those of them that will do.
    wanted: [Vec<RelayId>; 2],
    /// Whether one of A's goes only with the one in the same place among B's.
    is_paired: bool,
}

impl Placement {
    /// The placement of a call between `homes`, on relays that are not `shunned`.
    pub fn new(directory: &Directory, homes: [SiteId; 2], shunned: impl Fn(RelayId) -> bool) -> Self {
        let relays = homes.map(|site| Vec::from_iter(directory.relays_at(site)));
        let usable = |relays: &[RelayId]| Vec::from_iter(relays.iter().copied().filter(|&it| !shunned(it)));
        let anywhere = [usable(&relays[0]), usable(&relays[1])];
        let [a, b] = [homes, [homes[1], homes[0]]].map(|[site, other]| Gateways::of(directory, site, other));
        // An edge's work is more than a gateway's. Where few relays are gateways, the others should keep it.
        let draws_callers =
            |it: &Gateways, site| !it.whole_site && it.width > 0 && Gateways::are_shared(directory, site);
        // In a mesh any two edges face each other, but a few full trunks cost less than many thin ones.
        let is_even_mesh = a.is_large_mesh() && b.is_large_mesh() && a.width == b.width;
        let in_use = |it: &Gateways| Vec::from_iter(it.in_use());
        let (wanted, is_paired) = match (
            is_even_mesh || draws_callers(&a, homes[0]),
            is_even_mesh || draws_callers(&b, homes[1]),
        ) {
            (true, true) => {
                let (a, b) = (in_use(&a), in_use(&b));
                // Each gateway sends its transit to the far one of the same rank, so that trunk is the fullest.
                let pairs = (0..a.len().max(b.len())).map(|rank| (a[rank % a.len()], b[rank % b.len()]));
                let (a, b) = pairs.filter(|&(a, b)| !shunned(a) && !shunned(b)).unzip();
                ([a, b], true)
            }
            (true, false) => ([usable(&in_use(&a)), anywhere[1].clone()], false),
            (false, true) => ([anywhere[0].clone(), usable(&in_use(&b))], false),
            (false, false) => (anywhere.clone(), false),
        };
        match wanted.iter().any(Vec::is_empty) {
            true => Self { relays, wanted: anywhere, is_paired: false },
            false => Self { relays, wanted, is_paired },
        }
    }

    /// The first of the [variants](Self::variant) of `stem` that suits, and that is `acceptable` too. If none is found it
    /// is 0, which is the stem itself.
    pub fn search(&self, stem: &str, acceptable: impl Fn(CallId) -> bool) -> u16 {
        let tries = if self.wanted.iter().any(Vec::is_empty) { 0 } else { MOST_TRIES };
        let mut name = String::new();
        let is_good = |&number: &u16| {
            write_variant(&mut name, stem, number);
            let call = CallId::named(&name);
            self.suits(call) && acceptable(call)
        };
        (0..tries).find(is_good).unwrap_or(0)
    }

    /// `stem` and then `number` in four hexadecimal digits, unless that is 0.
    pub fn variant(stem: &str, number: u16) -> String {
        let mut name = String::new();
        write_variant(&mut name, stem, number);
        name
    }

    fn suits(&self, call: CallId) -> bool {
        // Most names fail, and a heavier relay is then soon found.
        let wanted_edge = |end: usize| {
            let (weight, edge) = self.wanted[end].iter().map(|it| (it.weight(call.0), it)).max()?;
            self.relays[end].iter().all(|it| it.weight(call.0) <= weight).then_some(edge)
        };
        let [at_a, at_b] = &self.wanted;
        let edges = wanted_edge(0).and_then(|a| Some((a, wanted_edge(1)?)));
        edges.is_some_and(|edges| !self.is_paired || at_a.iter().zip(at_b).any(|pair| pair == edges))
    }
}

fn write_variant(name: &mut String, stem: &str, number: u16) {
    name.clear();
    name.push_str(stem);
    let digits =
        [12, 8, 4, 0].into_iter().filter_map(|shift| char::from_digit(u32::from(number >> shift) & 15, 16));
    name.extend(digits.filter(|_| number > 0));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use wire::{Identity, Member, Rate, Secret, Site};

    use super::*;

    const HOMES: [SiteId; 2] = [SiteId(0), SiteId(1)];

    fn fleet(sites: u8, relays: impl Fn(u8) -> u8, link_mbps: f64) -> Directory {
        let member =
            Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(25e3));
        let site = |id| Site::new("", (0..relays(id)).map(|index| (index, member.clone())).collect());
        Directory::new((0..sites).map(|id| (SiteId(id), site(id))).collect(), Rate::from_mbps(link_mbps))
    }

    /// How many of 280 calls have each pair of edges.
    fn edges(directory: &Directory, shunned: impl Fn(RelayId) -> bool) -> BTreeMap<[RelayId; 2], u32> {
        let (placement, mut counts) = (Placement::new(directory, HOMES, shunned), BTreeMap::new());
        for stem in (0..280).map(|it| format!("call-{it}-")) {
            let call = CallId::named(&Placement::variant(&stem, placement.search(&stem, |_| true)));
            *counts.entry(HOMES.map(|it| directory.edges_for(it, call).next().unwrap())).or_default() += 1;
        }
        counts
    }

    fn gateways(directory: &Directory) -> [Vec<RelayId>; 2] {
        [(0, 1), (1, 0)].map(|(a, b)| Gateways::of(directory, SiteId(a), SiteId(b)).ranked)
    }

    #[test]
    fn calls_spread_evenly_over_the_pairs_of_gateways_that_face_each_other() {
        for (sites, relays, pairs) in [(70, 60, 14), (140, 8, 2), (2, 8, 8)] {
            let directory = fleet(sites, |_| relays, 34e3);
            let ([a, b], edges) = (gateways(&directory), edges(&directory, |_| false));
            assert_eq!((a.len(), edges.len()), (pairs, pairs));
            let is_even = |(a, b)| edges[&[a, b]] as usize * pairs > 280 / 3;
            assert!(a.into_iter().zip(b).all(is_even), "{edges:?}");
        }
    }

    #[test]
    fn a_shunned_gateway_gets_no_call_and_with_none_left_the_rest_of_the_site_gets_them() {
        let directory = fleet(140, |_| 8, 34e3);
        let [a, b] = gateways(&directory);
        assert_eq!(edges(&directory, |it| it == b[0]), [([a[1], b[1]], 280)].into());
        let rest = edges(&directory, |it| it == b[0] || it == a[1]);
        assert!(rest.len() > 40 && rest.keys().all(|it| it[0] != a[1] && it[1] != b[0]), "{rest:?}");
    }

    #[test]
    fn any_relay_of_a_small_site_goes_with_any_gateway_of_a_large_one() {
        let directory = fleet(20, |id| if id == 0 { 3 } else { 60 }, 1e3);
        let (edges, [_, far]) = (edges(&directory, |_| false), gateways(&directory));
        assert!(edges.len() == 3 * 2 && edges.keys().all(|it| far[..2].contains(&it[1])), "{edges:?}");
    }

    #[test]
    fn a_name_stays_as_it_is_where_nothing_is_gained_or_nothing_would_suit() {
        let unchanged = |directory: &Directory, homes, shunned: bool| {
            let placement = Placement::new(directory, homes, |_| shunned);
            (0..50).all(|it| placement.search(&it.to_string(), |_| true) == 0)
        };
        let large = fleet(40, |_| 60, 34e3);
        assert!(
            unchanged(&fleet(10, |_| 4, 25e3), HOMES, false)
                && unchanged(&fleet(3, |_| 60, 25e3), HOMES, false)
        );
        assert!(unchanged(&large, [SiteId(0); 2], false) && unchanged(&large, HOMES, true));
        assert!(!unchanged(&large, HOMES, false));
    }
}
