//! How much of a sibling's load this relay would get with its floating addresses. Those move whole, each to one heir, while
//! other callers spread over all the siblings.

use std::collections::BTreeMap;

use wire::{Directory, RelayId, Shared, Site, SiteId, Succession};

#[derive(Default)]
pub struct Inheritance {
    /// The floating addresses of this site, and the sites that they were read from.
    addresses: Vec<Succession>,
    sites: Shared<BTreeMap<SiteId, Site>>,
}

impl Inheritance {
    /// The most addresses that `me` would inherit from one sibling, as a share of those that a relay holds on average. Each is
    /// taken to be held by the first of its relays that `works`. There is no share in a site that has none.
    pub fn share(
        &mut self,
        directory: &Directory,
        me: RelayId,
        works: impl Fn(RelayId) -> bool,
    ) -> Option<f64> {
        if std::mem::replace(&mut self.sites, directory.sites.clone()) != self.sites {
            self.addresses = directory.floating_at(me.site);
        }
        let (mut inherited, mut held) = (BTreeMap::<RelayId, u32>::new(), 0);
        for address in &self.addresses {
            let mut working = address.relays.iter().copied().filter(|&it| it == me || works(it));
            let Some(holder) = working.next() else { continue };
            *inherited.entry(holder).or_default() += u32::from(working.next() == Some(me));
            held += 1;
        }
        Some(f64::from(inherited.values().max()? * inherited.len() as u32) / f64::from(held))
    }
}

#[test]
fn a_relay_inherits_one_of_each_siblings_addresses_and_more_when_others_are_down() {
    let id = |index| RelayId { site: SiteId(0), index };
    let share = |relays: u8, addresses: u8, dead: &[u8]| {
        let identity = wire::Identity::new(&wire::Secret([1; 32]));
        let member = |index| wire::Member {
            floating: (0..addresses).map(|it| std::net::IpAddr::from([10, 1, it, index]).into()).collect(),
            ..wire::Member::new(([10, 0, 0, index], 7_400).into(), &identity, wire::Rate::ZERO)
        };
        let site = Site::new("london", (0..relays).map(|it| (it, member(it))).collect());
        let directory = Directory::new([(SiteId(0), site)].into(), wire::Rate::ZERO);
        Inheritance::default().share(&directory, id(0), |it| !dead.contains(&it.index))
    };
    assert_eq!([share(3, 0, &[]), share(1, 2, &[])], [None, Some(0.0)]);
    let shares = [
        share(2, 2, &[]),
        share(3, 2, &[]),
        share(60, 1, &[]),
        share(60, 2, &[]),
        share(60, 5, &[]),
        share(3, 2, &[1]),
    ];
    assert_eq!(shares, [1.0, 0.5, 1.0, 0.5, 0.2, 1.0].map(Some));
}
