//! A steward's ledgers: one for its site's relays, and one for each link out of the site.
//!
//! Room is first *granted* to one leg for a few seconds, and then *claimed* by that leg's edge along
//! with all its others. A leg that changes edge has a grant again meanwhile. Both lapse unless repeated, so
//! whatever vanishes gives its room back.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Directory, Instant, Leg, Rate, RelayId, SiteId, Span};

use crate::sequence::Sequence;
use crate::{Ask, Claims, Demand, REFRESH, Resource, Shortage, Table, Tariff};

/// Three refreshes may be lost before a claim lapses.
const CLAIM_LIFE: Span = Span(REFRESH.0 * 9 / 2);

/// Long enough for the answer, the news to the far edge, and two tries at its claim.
const GRANT_LIFE: Span = Span(REFRESH.0 * 3);

/// A leg makes fewer asks than this while one is on its way. Those of another edge are numbered from anywhere.
const ASKS_IN_FLIGHT: u32 = 64;

/// One ledger, summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// Of what.
    pub resource: Resource,
    /// What may be given out.
    pub capacity: Rate,
    /// What primaries hold.
    pub primary: Rate,
    /// That, plus the backups that the worst single failure would trigger, beyond a site's spare relay.
    pub peak: Rate,
}

#[derive(Debug)]
struct Grant {
    /// The ask that it answers, unless it is kept for a leg between two edges.
    attempt: Option<u32>,
    until: Instant,
    demands: Vec<(Resource, Demand)>,
}

/// The ledgers of one site.
#[derive(Debug, Default)]
pub struct Books {
    totals: BTreeMap<Resource, Demand>,
    claims: BTreeMap<(RelayId, Resource), (Demand, Instant)>,
    sequence: Sequence,
    /// Those that are over half full, or have been since [`Self::find_tight`].
    tight: BTreeSet<Resource>,
    /// All that was granted before the claims had been heard.
    early: BTreeMap<Resource, Demand>,
    /// Oldest first. A leg may ask for a change before its edge has claimed what it was first granted.
    grants: BTreeMap<Leg, Vec<Grant>>,
}

impl Books {
    /// Whether a later ask of the same leg has been granted. This one has been given up, and must not replace that.
    pub fn is_overtaken(&self, ask: &Ask) -> bool {
        let grants = ask.streams().filter_map(|(leg, _)| self.grants.get(&leg)).flatten();
        grants
            .filter_map(|grant| grant.attempt)
            .any(|granted| (1..ASKS_IN_FLIGHT).contains(&granted.wrapping_sub(ask.attempt)))
    }

    /// Grants all that `ask` needs at `site`, or nothing.
    pub fn ask(
        &mut self,
        now: Instant,
        ask: &Ask,
        site: SiteId,
        directory: &Directory,
        table: &Table,
    ) -> Result<(), Vec<Shortage>> {
        let mut short = Vec::new();
        for (leg, route) in ask.streams() {
            self.revoke(leg, |_, grant| ask.held.is_none() || grant.attempt == Some(ask.attempt));
            let mut demands = Vec::new();
            for (resource, role, demand) in
                ask.needs(&route).filter(|(resource, ..)| resource.owner() == site)
            {
                let total = self.totals.entry(resource).or_default();
                let mut net = demand.clone();
                ask.gives_back(resource).inspect(|back| net.adjust(back, -1));
                total.adjust(&net, 1);
                let tariff = Tariff::of(resource, directory, table);
                if !self.tight.contains(&resource) && tariff.is_tight(total) {
                    self.tight.insert(resource);
                }
                if !tariff.allows(total, &demand) {
                    let resource = match resource {
                        Resource::Link(from, to) if leg != ask.leg => Resource::Link(to, from),
                        resource => resource,
                    };
                    short.push(Shortage { resource, role });
                }
                demands.push((resource, net));
            }
            let grant = Grant { attempt: Some(ask.attempt), until: now + GRANT_LIFE, demands };
            self.grants.entry(leg).or_default().push(grant);
        }
        if short.is_empty() {
            return Ok(());
        }
        self.withdraw(ask);
        Err(short)
    }

    /// Whether `ask` is sure to fit although earlier calls are not yet in these books, given which ledgers the last
    /// steward called `tight`. If so, it counts against the quarter of each other one that may be given out thus.
    pub fn is_safe_unheard(
        &mut self,
        ask: &Ask,
        site: SiteId,
        tight: &BTreeSet<Resource>,
        directory: &Directory,
        table: &Table,
    ) -> bool {
        let mut with_it = BTreeMap::new();
        for (_, route) in ask.streams() {
            for (resource, _, demand) in ask.needs(&route).filter(|(resource, ..)| resource.owner() == site) {
                let so_far = || self.early.get(&resource).cloned().unwrap_or_default();
                with_it.entry(resource).or_insert_with(so_far).adjust(&demand, 1);
            }
        }
        let is_safe = with_it.iter().all(|(&resource, early)| {
            !tight.contains(&resource) && Tariff::of(resource, directory, table).is_within_a_quarter(early)
        });
        if is_safe {
            self.early.extend(with_it);
        }
        is_safe
    }

    /// The ledgers that may be over half full.
    pub fn tight(&self) -> &BTreeSet<Resource> {
        &self.tight
    }

    /// Looks at all ledgers afresh. In between, an ask can only make one tight.
    pub fn find_tight(&mut self, directory: &Directory, table: &Table) {
        let is_tight =
            |(it, total): &(&Resource, &Demand)| Tariff::of(**it, directory, table).is_tight(total);
        self.tight = self.totals.iter().filter(is_tight).map(|(&resource, _)| resource).collect();
    }

    /// Takes back what `ask` was granted, unless a later attempt has replaced it.
    pub fn withdraw(&mut self, ask: &Ask) {
        for (leg, _) in ask.streams() {
            self.revoke(leg, |_, grant| grant.attempt == Some(ask.attempt));
        }
    }

    /// Records what `edge` holds at `site`. These calls are already admitted, so it is never refused.
    pub fn claim(&mut self, now: Instant, site: SiteId, edge: RelayId, claims: Claims) {
        for claims in self.sequence.take(now, edge, claims) {
            self.record(now, site, edge, claims);
        }
    }

    fn record(&mut self, now: Instant, site: SiteId, edge: RelayId, claims: Claims) {
        for (resource, demand) in claims.demands {
            self.totals.entry(resource).or_default().adjust(&demand, 1);
            if let Some((old, _)) = self.claims.insert((edge, resource), (demand, now + CLAIM_LIFE)) {
                take_from(&mut self.totals, resource, &old);
            }
        }
        // A leg is named once for each route that it took up, so a grant that it still waits for stays.
        claims.settled.into_iter().for_each(|leg| self.revoke(leg, |place, _| place == 0));
        for (leg, class, route) in claims.parted {
            self.revoke(leg, |_, _| true);
            let here = Demand::of(&route, class).filter(|(resource, ..)| resource.owner() == site);
            let demands: Vec<_> = here.map(|(resource, _, demand)| (resource, demand)).collect();
            for (resource, demand) in &demands {
                self.totals.entry(*resource).or_default().adjust(demand, 1);
            }
            self.grants.insert(leg, vec![Grant { attempt: None, until: now + GRANT_LIFE, demands }]);
        }
    }

    /// Returns the room of whatever was not repeated in time.
    pub fn expire(&mut self, now: Instant, site: SiteId) {
        for (edge, claims) in self.sequence.overdue(now) {
            self.record(now, site, edge, claims);
        }
        for ((_, resource), (demand, _)) in self.claims.extract_if(.., |_, (_, until)| *until <= now) {
            take_from(&mut self.totals, resource, &demand);
        }
        let lapsing = self.grants.iter().filter(|(_, grants)| grants[0].until <= now);
        for leg in lapsing.map(|(&leg, _)| leg).collect::<Vec<_>>() {
            self.revoke(leg, |_, grant| grant.until <= now);
        }
    }

    /// The ledgers that are not empty.
    pub fn balances(&self, directory: &Directory, table: &Table) -> Vec<Balance> {
        let balance = |(&resource, total): (&Resource, &Demand)| {
            let tariff = Tariff::of(resource, directory, table);
            let (primary, peak) =
                (tariff.price(total.primary), tariff.peak(total.primary, total.triggered()));
            Balance { resource, capacity: tariff.capacity, primary, peak }
        };
        self.totals.iter().filter(|(_, total)| !total.is_empty()).map(balance).collect()
    }

    /// Takes back those of a leg's grants that are `chosen`, given each with its place in their order.
    fn revoke(&mut self, leg: Leg, chosen: impl Fn(usize, &Grant) -> bool) {
        for (place, grant) in self.grants.remove(&leg).into_iter().flatten().enumerate() {
            if chosen(place, &grant) {
                grant
                    .demands
                    .iter()
                    .for_each(|(resource, demand)| take_from(&mut self.totals, *resource, demand));
            } else {
                self.grants.entry(leg).or_default().push(grant);
            }
        }
    }
}

fn take_from(totals: &mut BTreeMap<Resource, Demand>, resource: Resource, demand: &Demand) {
    if let Some(total) = totals.get_mut(&resource) {
        total.adjust(demand, -1);
    }
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Class, Identity, Member, Party, Path, Route, Secret, Site};

    use super::*;
    use crate::{Claimant, Holdings};

    const HERE: SiteId = SiteId(0);
    const EDGE: RelayId = RelayId { site: HERE, index: 0 };

    /// Site 0's books, in a world whose links each have room for ten video streams.
    struct Steward(Books, Directory);

    impl Steward {
        fn new() -> Self {
            let member = Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(1e4));
            let sites = [(HERE, Site::new("", [(0, member)].into()))].into();
            Self(Books::default(), Directory::new(sites, Rate::from_mbps(20.0)))
        }

        fn admits(&mut self, calls: std::ops::Range<u64>, route: Route) -> usize {
            let mut ask = |call| self.0.ask(Instant(0), &ask(call, route), HERE, &self.1, &Table::new(4));
            calls.filter(|&call| ask(call).is_ok()).count()
        }

        fn held(&self, to: u8) -> u64 {
            let balances = self.0.balances(&self.1, &Table::new(4));
            let link = balances.iter().find(|balance| balance.resource == Resource::Link(HERE, SiteId(to)));
            link.map_or(0, |link| link.peak.0 / Class::Video.rate().0)
        }
    }

    fn route(primary: &[u8], backup: &[u8]) -> Route {
        let path = |sites: &[u8]| Path::new(sites.iter().copied().map(SiteId)).unwrap();
        Route { primary: path(primary), backup: Some(path(backup)) }
    }

    fn ask(call: u64, route: Route) -> Ask {
        Ask {
            leg: Leg { call: CallId(call), party: Party::A },
            attempt: 1,
            class: Class::Video,
            route,
            held: None,
            claimant: Claimant::New,
        }
    }

    #[test]
    fn backups_share_room_only_if_no_one_failure_needs_both() {
        let mut steward = Steward::new();
        assert_eq!(steward.admits(0..99, route(&[0, 1], &[0, 3, 1])), 10);
        assert_eq!(steward.admits(100..106, route(&[0, 2], &[0, 3, 2])), 6);
        assert_eq!(steward.held(3), 10);
        assert_eq!(steward.admits(200..299, route(&[0, 2, 1], &[0, 3, 1])), 4);
        assert_eq!(
            steward.admits(300..399, route(&[0, 3], &[0, 2, 3])),
            0,
            "the room for backups is not for sale"
        );
    }

    #[test]
    fn a_call_is_counted_once_from_its_grant_until_its_edge_lets_go_or_vanishes() {
        let (mut steward, mut edge, route) =
            (Steward::new(), Holdings::default(), route(&[0, 1], &[0, 2, 1]));
        let refresh = |steward: &mut Steward, edge: &mut Holdings| {
            edge.claims(HERE).into_iter().for_each(|claims| steward.0.claim(Instant(0), HERE, EDGE, claims));
            steward.held(1)
        };
        steward.admits(0..3, route);
        steward.admits(0..3, route);
        (0..3).for_each(|call| edge.hold(ask(call, route).leg, Class::Video, &route));
        assert_eq!([steward.held(1), refresh(&mut steward, &mut edge)], [3, 3]);

        edge.release(Class::Video, &route);
        assert_eq!(refresh(&mut steward, &mut edge), 2);

        steward.0.expire(Instant(0) + CLAIM_LIFE, HERE);
        assert_eq!(steward.0.balances(&steward.1, &Table::new(4)), []);
    }

    #[test]
    fn a_call_that_changes_edge_is_counted_once_throughout() {
        let (mut steward, route) = (Steward::new(), route(&[0, 1], &[0, 2, 1]));
        let (leg, [mut old, mut new]) = (ask(0, route).leg, <[Holdings; 2]>::default());
        let mut refresh = |edge: &mut Holdings, index| {
            for claims in edge.claims(HERE) {
                steward.0.claim(Instant(0), HERE, RelayId { index, ..EDGE }, claims);
            }
            steward.held(1)
        };
        old.hold(leg, Class::Video, &route);
        assert_eq!(refresh(&mut old, 0), 1);
        old.release(Class::Video, &route);
        old.hand_over(leg, Class::Video, route);
        assert_eq!(refresh(&mut old, 0), 1);
        new.hold(leg, Class::Video, &route);
        assert_eq!([refresh(&mut new, 1), refresh(&mut old, 0)], [1, 1]);
    }

    #[test]
    fn calls_may_return_to_a_link_that_is_full_of_their_own_backups() {
        let (mut steward, mut edge) = (Steward::new(), Holdings::default());
        let (away, home) = (route(&[0, 2, 1], &[0, 1]), route(&[0, 1], &[0, 2, 1]));
        (0..10).for_each(|call| edge.hold(ask(call, away).leg, Class::Video, &away));
        edge.claims(HERE).into_iter().for_each(|claims| steward.0.claim(Instant(0), HERE, EDGE, claims));
        assert_eq!(steward.admits(10..11, home), 0);

        for call in 0..10 {
            let back = Ask { held: Some(away), ..ask(call, home) };
            assert_eq!(steward.0.ask(Instant(0), &back, HERE, &steward.1, &Table::new(4)), Ok(()));
        }
        assert_eq!(steward.held(1), 10);
    }

    #[test]
    fn asking_for_a_new_backup_before_the_first_claim_keeps_the_primarys_room() {
        let (mut steward, first) = (Steward::new(), route(&[0, 1], &[0, 2, 1]));
        steward.admits(0..1, first);
        let change = Ask { attempt: 2, held: Some(first), ..ask(0, route(&[0, 1], &[0, 3, 1])) };
        steward.0.ask(Instant(0), &change, HERE, &steward.1, &Table::new(4)).unwrap();
        assert_eq!([steward.held(1), steward.held(3)], [1, 1]);

        let mut edge = Holdings::default();
        edge.hold(change.leg, Class::Video, &first);
        edge.claims(HERE).into_iter().for_each(|claims| steward.0.claim(Instant(0), HERE, EDGE, claims));
        assert_eq!([steward.held(1), steward.held(3)], [1, 1]);
    }

    #[test]
    fn an_ask_is_overtaken_only_by_a_later_one_from_the_same_edge() {
        let (mut steward, route) = (Steward::new(), route(&[0, 1], &[0, 2, 1]));
        steward.admits(0..1, route);
        let is_overtaken = |attempt| steward.0.is_overtaken(&Ask { attempt, ..ask(0, route) });
        assert_eq!([u32::MAX, 0, 1, 2, 1 << 31].map(is_overtaken), [true, true, false, false, false]);
    }

    #[test]
    fn a_late_withdrawal_leaves_the_next_attempt_alone() {
        let (mut steward, route) = (Steward::new(), route(&[0, 1], &[0, 2, 1]));
        steward.admits(0..1, route);
        steward.0.withdraw(&Ask { attempt: 0, ..ask(0, route) });
        assert_eq!(steward.held(1), 1);
        steward.0.withdraw(&ask(0, route));
        assert_eq!(steward.held(1), 0);
    }
}
