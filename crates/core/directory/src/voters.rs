//! The few relays whose disks count, and how they are chosen. All the others follow.

use std::collections::{BTreeMap, BTreeSet};

use wire::{RelayId, SiteId};

/// The most voters that are chosen.
pub const MOST_VOTERS: usize = 7;

/// The fewest voters that can lose one and still confirm a change.
const FEWEST_VOTERS: usize = 3;

/// The sets of voters that a directory names. There are several while one replaces another, and each then needs its own
/// quorum (joint consensus: Ongaro and Ousterhout, 2014).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voters {
    /// Those that will remain.
    pub present: BTreeSet<RelayId>,
    /// Those of earlier directories, until a change of voters is known to be confirmed.
    pub former: BTreeSet<BTreeSet<RelayId>>,
}

/// A relay that may be given a vote.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// Which it is.
    pub id: RelayId,
    /// Why it may.
    pub claim: Claim,
    /// Whether its host may be taken away at any time, together with many others.
    pub is_ephemeral: bool,
}

/// Why a relay may be given a vote, from the best reason to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// It has one, and answers.
    Voter,
    /// It has none, and has caught up.
    Follower,
    /// It has one, and does not answer.
    SilentVoter,
}

impl Voters {
    /// One set, chosen from the `candidates`.
    ///
    /// They are spread evenly over the sites, so that the loss of a site leaves a quorum. Within that, a voter that
    /// answers stays, and a silent one is replaced. Ephemeral relays vote only where the others are too few.
    pub fn choose(candidates: impl IntoIterator<Item = Candidate>) -> Self {
        Self::choose_in(&[], candidates)
    }

    /// The same, in a fleet that lists these `permanent` relays. They are not too few just because some are down, so an
    /// ephemeral relay then only stands in for one of them, and no seats are added.
    pub fn choose_in(permanent: &[RelayId], candidates: impl IntoIterator<Item = Candidate>) -> Self {
        let mut candidates = Vec::from_iter(candidates);
        let all = Vec::from_iter(candidates.iter().map(|it| it.id));
        let lasting = Vec::from_iter(candidates.iter().filter(|it| !it.is_ephemeral).map(|it| it.id));
        let are_enough = |relays: &&[RelayId]| {
            relays.len() >= FEWEST_VOTERS && count_sites(relays) >= count_sites(&all).min(FEWEST_VOTERS)
        };
        let pool = [&lasting, permanent].into_iter().find(are_enough).filter(|_| lasting.len() < all.len());
        let (has_enough_lasting, pool) = (pool.is_some(), pool.unwrap_or(&all));
        let sites = count_sites(pool).max(1);
        let seats = seats(sites).min(pool.len()).min(all.len());
        let (share, has_choice) = (seats.div_ceil(sites), pool.len() > seats);

        let (mut present, mut at_site) = (Vec::new(), BTreeMap::<SiteId, usize>::new());
        while present.len() < seats {
            let rank = |it: &Candidate| {
                let siblings = at_site.get(&it.id.site).copied().unwrap_or(0);
                let is_last_resort = (it.claim == Claim::SilentVoter, it.is_ephemeral && has_enough_lasting);
                (siblings >= share, is_last_resort, siblings, it.is_ephemeral, it.claim, it.id.weight(0))
            };
            let best =
                (0..candidates.len()).min_by_key(|&at| rank(&candidates[at])).expect("there are enough");
            let id = candidates.swap_remove(best).id;
            *at_site.entry(id.site).or_default() += 1;
            present.push(id);
        }
        // A seat stays empty if it would give one site a majority.
        while has_choice && sites > 1 && present.len() > FEWEST_VOTERS + 1 {
            let has_majority =
                |id: &RelayId| present.iter().filter(|it| it.site == id.site).count() * 2 > present.len();
            let Some(last) = present.iter().rposition(has_majority) else { break };
            present.remove(last);
        }
        Self { present: present.into_iter().collect(), former: BTreeSet::new() }
    }

    /// Those of a new fleet of these `relays`.
    pub fn first(relays: impl IntoIterator<Item = RelayId>) -> Self {
        Self::choose(relays.into_iter().map(|id| Candidate {
            id,
            claim: Claim::Follower,
            is_ephemeral: false,
        }))
    }

    /// These, together with each set of the `old` ones that they replace.
    pub fn succeeding(self, old: &Self) -> Self {
        Self { former: old.sets().filter(|&it| *it != self.present).cloned().collect(), ..self }
    }

    /// Every set.
    pub fn sets(&self) -> impl Iterator<Item = &BTreeSet<RelayId>> {
        self.former.iter().chain([&self.present])
    }

    /// The relays that are in any.
    pub fn all(&self) -> BTreeSet<RelayId> {
        self.sets().flatten().copied().collect()
    }

    /// Whether `relay` is one of those.
    pub fn contains(&self, relay: RelayId) -> bool {
        self.sets().any(|set| set.contains(&relay))
    }
}

/// Two sites get an even number, so that each has the half that a lease needs.
fn seats(sites: usize) -> usize {
    match sites {
        2 => 6,
        MOST_VOTERS.. => MOST_VOTERS,
        _ => 5,
    }
}

fn count_sites(relays: &[RelayId]) -> usize {
    BTreeSet::from_iter(relays.iter().map(|it| it.site)).len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a site, and each letter a relay: a `v`oter, a `f`ollower, a `s`ilent voter, an `e`phemeral follower, or a
    /// permanent follower that is `d`own. Returns the letters of those that are chosen.
    fn chosen(fleet: &str) -> String {
        let id = |site: usize, index: usize| RelayId { site: SiteId(site as u8), index: index as u8 };
        let candidate = |id, letter| {
            let claim = match letter {
                'v' => Claim::Voter,
                's' => Claim::SilentVoter,
                _ => Claim::Follower,
            };
            Candidate { id, claim, is_ephemeral: letter == 'e' }
        };
        let sites = fleet.split(' ').enumerate();
        let all = sites
            .clone()
            .flat_map(|(site, it)| it.char_indices().map(move |(at, it)| candidate(id(site, at), it)));
        let permanent = Vec::from_iter(all.clone().filter(|it| !it.is_ephemeral).map(|it| it.id));
        let is_down = |id: RelayId| {
            fleet.split(' ').nth(id.site.index()).unwrap().as_bytes()[id.index as usize] == b'd'
        };
        let voters = Voters::choose_in(&permanent, all.filter(|it| !is_down(it.id)));
        let word = |(site, it): (usize, &str)| {
            String::from_iter(it.char_indices().filter(|it| voters.contains(id(site, it.0))).map(|it| it.1))
        };
        Vec::from_iter(sites.map(word)).join(" ")
    }

    #[test]
    fn a_fleet_that_grows_keeps_its_voters() {
        assert_eq!(chosen("vvffff vvffff vffff"), "vv vv v");
        assert_eq!(chosen("veeee veeee veeee"), "v v v");
    }

    #[test]
    fn no_site_gets_a_majority_if_that_can_be_helped() {
        assert_eq!(chosen("ffffffff ffffffff"), "fff fff");
        assert_eq!(chosen("ffffffff ff"), "ff ff");
        assert_eq!(chosen("vvvvv f f"), "vv f f");
        assert_eq!(chosen("vvv e e e"), "vv e e e");
    }

    #[test]
    fn a_silent_voter_is_replaced_but_a_dark_site_gives_no_other_a_majority() {
        assert_eq!(chosen("vsf vv v"), "vf vv v");
        assert_eq!(chosen("se v v"), "e v v");
        assert_eq!(chosen("ss vvff vfff"), "s vv vf");
        assert_eq!(chosen("s v v"), "s v v");
    }

    #[test]
    fn a_permanent_relay_that_is_down_gives_ephemeral_ones_only_its_own_seat() {
        assert_eq!(chosen("dee vee vee"), "e v v");
        assert_eq!(chosen("ddee vvee vvee"), "e vv vv");
        assert_eq!(chosen("d vee vee ee ee ee ee").replace(' ', "").len(), 3);
    }

    #[test]
    fn a_large_fleet_has_seven_at_seven_sites() {
        let all = (0..140).flat_map(|site| (0..60).map(move |index| RelayId { site: SiteId(site), index }));
        let voters = Voters::first(all).present;
        assert_eq!((voters.len(), BTreeSet::from_iter(voters.iter().map(|it| it.site)).len()), (7, 7));
    }
}
