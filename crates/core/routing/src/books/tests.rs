//! One steward, and the edges that ask it for room.

use wire::{CallId, Identity, Member, Party, Path, Route, Secret, Site, VideoRate};

use super::*;
use crate::{Claimant, Gateways, Holdings, Reservation, Stream};

const HERE: SiteId = SiteId(0);
const NEW: Stream = Stream { video: VideoRate::USUAL, held: None };
const EDGE: RelayId = RelayId { site: HERE, index: 0 };

/// Site 0's books, in a world whose links each have room for ten video streams.
struct Steward(Books, Directory);

impl Steward {
    fn new() -> Self {
        let member =
            Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(1e4));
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
        link.map_or(0, |link| link.peak.0 / VideoRate::USUAL.wire_rate().0)
    }
}

fn route(primary: &[u8], backup: &[u8]) -> Route {
    let path = |sites: &[u8]| Path::new(sites.iter().copied().map(SiteId)).unwrap();
    Route { primary: path(primary), backup: Some(path(backup)) }
}

fn usual(route: Route) -> Reservation {
    Reservation { route, video: VideoRate::USUAL }
}

/// An admitted leg's ask to exchange what it `held` for `wanted`.
fn exchange(call: u64, held: Reservation, wanted: Reservation) -> Ask {
    Ask { stream: Stream { video: wanted.video, held: Some(held) }, back: None, ..ask(call, wanted.route) }
}

fn ask(call: u64, route: Route) -> Ask {
    Ask {
        leg: Leg { call: CallId(call), party: Party::A },
        attempt: 1,
        route,
        stream: NEW,
        back: Some(NEW),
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
    let (mut steward, mut edge, route) = (Steward::new(), Holdings::default(), route(&[0, 1], &[0, 2, 1]));
    let refresh = |steward: &mut Steward, edge: &mut Holdings| {
        edge.claims(HERE)
            .into_iter()
            .for_each(|claims| steward.0.claim(Instant(0), HERE, EDGE, claims, &steward.1));
        steward.held(1)
    };
    steward.admits(0..3, route);
    steward.admits(0..3, route);
    (0..3).for_each(|call| edge.hold(ask(call, route).leg, usual(route)));
    assert_eq!([steward.held(1), refresh(&mut steward, &mut edge)], [3, 3]);

    edge.release(usual(route));
    assert_eq!(refresh(&mut steward, &mut edge), 2);

    steward.0.expire(Instant(0) + CLAIM_LIFE, HERE, &steward.1);
    assert_eq!(steward.0.balances(&steward.1, &Table::new(4)), []);
}

#[test]
fn a_call_that_changes_edge_is_counted_once_throughout() {
    let (mut steward, route) = (Steward::new(), route(&[0, 1], &[0, 2, 1]));
    let (leg, [mut old, mut new]) = (ask(0, route).leg, <[Holdings; 2]>::default());
    let mut refresh = |edge: &mut Holdings, index| {
        for claims in edge.claims(HERE) {
            steward.0.claim(Instant(0), HERE, RelayId { index, ..EDGE }, claims, &steward.1);
        }
        steward.held(1)
    };
    old.hold(leg, usual(route));
    assert_eq!(refresh(&mut old, 0), 1);
    old.release(usual(route));
    old.hand_over(leg, usual(route));
    assert_eq!(refresh(&mut old, 0), 1);
    new.hold(leg, usual(route));
    assert_eq!([refresh(&mut new, 1), refresh(&mut old, 0)], [1, 1]);
}

#[test]
fn calls_may_return_to_a_link_that_is_full_of_their_own_backups() {
    let (mut steward, mut edge) = (Steward::new(), Holdings::default());
    let (away, home) = (route(&[0, 2, 1], &[0, 1]), route(&[0, 1], &[0, 2, 1]));
    (0..10).for_each(|call| edge.hold(ask(call, away).leg, usual(away)));
    edge.claims(HERE)
        .into_iter()
        .for_each(|claims| steward.0.claim(Instant(0), HERE, EDGE, claims, &steward.1));
    assert_eq!(steward.admits(10..11, home), 0);

    for call in 0..10 {
        let back = exchange(call, usual(away), usual(home));
        assert_eq!(steward.0.ask(Instant(0), &back, HERE, &steward.1, &Table::new(4)), Ok(()));
    }
    assert_eq!(steward.held(1), 10);
}

#[test]
fn asking_for_a_new_backup_before_the_first_claim_keeps_the_primarys_room() {
    let (mut steward, first) = (Steward::new(), route(&[0, 1], &[0, 2, 1]));
    steward.admits(0..1, first);
    let change = Ask { attempt: 2, ..exchange(0, usual(first), usual(route(&[0, 1], &[0, 3, 1]))) };
    steward.0.ask(Instant(0), &change, HERE, &steward.1, &Table::new(4)).unwrap();
    assert_eq!([steward.held(1), steward.held(3)], [1, 1]);

    let mut edge = Holdings::default();
    edge.hold(change.leg, usual(first));
    edge.claims(HERE)
        .into_iter()
        .for_each(|claims| steward.0.claim(Instant(0), HERE, EDGE, claims, &steward.1));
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

#[test]
fn backups_do_not_share_room_if_their_primaries_share_a_cable() {
    let mut steward = Steward::new();
    steward.1.risks = [("cable".to_owned(), [(HERE, SiteId(1)), (HERE, SiteId(2))].into())].into();
    assert_eq!(steward.admits(0..6, route(&[0, 1], &[0, 3, 1])), 6);
    assert_eq!(steward.admits(100..199, route(&[0, 2], &[0, 3, 2])), 4);
}

#[test]
fn links_that_share_a_gateway_hold_no_more_together_than_it_can_send() {
    let mut steward = Steward::new();
    let member = Member { rate: Rate::from_mbps(50.0), ..steward.1.member(EDGE).unwrap().clone() };
    let site = Site::new("", (0..6).map(|index| (index, member.clone())).collect());
    steward.1.sites = (0..4).map(|id| (SiteId(id), site.clone())).collect();
    let only = |index| Gateways { ranked: vec![RelayId { index, ..EDGE }], width: 1, ..Gateways::default() };
    let (shared, other) = (only(0), only(1));
    let mut admits = |to: u8| {
        let route = Route { primary: Path::new([HERE, SiteId(to)]).unwrap(), backup: None };
        let mut admit = |call| {
            let gateways = |far: SiteId| Some(if far.0 < 3 { &shared } else { &other });
            steward.0.limit_by_gateways(HERE, gateways, &steward.1, &Table::new(4));
            steward.admits(call..call + 1, route)
        };
        (0..7).map(|call| admit(call + 100 * u64::from(to))).sum::<usize>()
    };
    // A call takes 3.5 Mbit/s of its gateway, and as much of the six edges together: 10 fill 44 Mbit/s.
    assert_eq!([admits(1), admits(2), admits(3)], [7, 3, 7]);
}
