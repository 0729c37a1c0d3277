//! Placement: a name for a new call that gives it edges with room. Where all relays are gateways of its link, they also
//! face each other, so that its packets cross two relays and one full trunk.
//!
//! Relays work out a call's edges from its name alone, so only whoever chooses the name needs to know of this.
//! See journal/decisions/speed/two-relays-for-a-packet.md.

use wire::{CallId, Directory, RelayId, SiteId};

use crate::gateways::{Gateways, SMALL_SITE};

/// How many names are tried at most. Between two sites of 60, one in 60 suits.
const MOST_TRIES: u16 = 1_024;

/// The edges that a new call between two sites should have.
pub struct Placement {
    /// The relays at the homes of parties A and B.
    relays: [Vec<RelayId>; 2],
    /// Those of them that are not shunned.
    usable: [Vec<RelayId>; 2],
    /// The usable gateways that face each other. If there are none, any two usable relays will do.
    pairs: Vec<[RelayId; 2]>,
}

impl Placement {
    /// The placement of a call between `homes`, on relays that are not `shunned`.
    pub fn new(directory: &Directory, homes: [SiteId; 2], shunned: impl Fn(RelayId) -> bool) -> Self {
        let relays = homes.map(|site| Vec::from_iter(directory.relays_at(site)));
        let usable = relays.clone().map(|all| all.into_iter().filter(|&it| !shunned(it)).collect());
        let [a, b] = [homes, [homes[1], homes[0]]].map(|[site, other]| Gateways::of(directory, site, other));
        // An edge's work is more than a gateway's, so a busy link's callers would overload a few gateways.
        let is_spread = a.width > SMALL_SITE && [b.width, relays[0].len(), relays[1].len()] == [a.width; 3];
        // A gateway sends its transit to the far one of the same rank. One full trunk costs less than many thin ones.
        let pairs = a.in_use().zip(b.in_use()).filter(|&(a, b)| is_spread && !shunned(a) && !shunned(b));
        Self { pairs: pairs.map(Into::into).collect(), relays, usable }
    }

    /// The first of the [variants](Self::variant) of `stem` that suits, and that is `acceptable` too. If none is found it
    /// is 0, which is the stem itself.
    pub fn search(&self, stem: &str, acceptable: impl Fn(CallId) -> bool) -> u16 {
        let tries = if self.usable.iter().any(Vec::is_empty) { 0 } else { MOST_TRIES };
        let mut calls = (0..tries).map(|number| (number, CallId::named(&Self::variant(stem, number))));
        calls.find(|&(_, call)| self.suits(call) && acceptable(call)).map_or(0, |(number, _)| number)
    }

    /// `stem` and then `number` in four hexadecimal digits, unless that is 0.
    pub fn variant(stem: &str, number: u16) -> String {
        if number == 0 { stem.into() } else { format!("{stem}{number:04x}") }
    }

    fn suits(&self, call: CallId) -> bool {
        let edge = |end: usize| self.relays[end].iter().copied().max_by_key(|it| it.weight(call.0));
        edge(0).zip(edge(1)).is_some_and(|(a, b)| match self.pairs.is_empty() {
            true => self.usable[0].contains(&a) && self.usable[1].contains(&b),
            false => self.pairs.contains(&[a, b]),
        })
    }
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
        // A mesh, and then crews.
        for (sites, relays) in [(2, 8), (20, 8), (20, 20)] {
            let directory = fleet(sites, |_| relays, 50e3);
            let ([a, b], edges) = (gateways(&directory), edges(&directory, |_| false));
            assert_eq!([a.len(), edges.len()], [usize::from(relays); 2]);
            let is_even = |(a, b)| edges[&[a, b]] * u32::from(relays) > 280 / 3;
            assert!(a.into_iter().zip(b).all(is_even), "{edges:?}");
        }
    }

    #[test]
    fn a_shunned_relay_gets_no_call_even_if_no_pair_is_left() {
        let directory = fleet(2, |_| 8, 50e3);
        let [a, b] = gateways(&directory);
        assert_eq!(edges(&directory, |it| b[1..].contains(&it)), [([a[0], b[0]], 280)].into());
        let is_shunned = |it| a[..4].contains(&it) || b[4..].contains(&it);
        let rest = edges(&directory, is_shunned);
        assert!(rest.len() == 16 && !rest.keys().flatten().any(|&it| is_shunned(it)), "{rest:?}");
    }

    #[test]
    fn a_name_stays_as_it_is_where_few_relays_are_gateways_or_nothing_is_gained_or_nothing_would_suit() {
        let unchanged = |directory: &Directory, homes, shunned: bool| {
            let placement = Placement::new(directory, homes, |_| shunned);
            (0..50).all(|it| placement.search(&it.to_string(), |_| true) == 0)
        };
        for directory in [fleet(40, |_| 60, 34e3), fleet(10, |_| 4, 25e3), fleet(2, |id| 6 + id, 25e3)] {
            assert!(unchanged(&directory, HOMES, false));
        }
        let mesh = fleet(2, |_| 8, 25e3);
        assert!(unchanged(&mesh, [SiteId(0); 2], false) && unchanged(&mesh, HOMES, true));
        assert!(!unchanged(&mesh, HOMES, false));
    }
}
