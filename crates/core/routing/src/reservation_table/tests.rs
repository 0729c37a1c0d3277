//! Tests of one site leader, and of the edges that request bandwidth from it.

use wire::{CallId, Identity, Member, Party, Path, RelayId, Route, Secret, Site, VideoRate};

use super::*;
use crate::{Gateways, LocalReservations, Requester, Reservation, Stream};

const HERE: SiteId = SiteId(0);
const NEW: Stream = Stream { video: VideoRate::USUAL, held: None };
const EDGE: RelayId = RelayId { site: HERE, index: 0 };

/// Site 0's reservation table, in a world where each link has capacity for ten video streams.
struct Leader(ReservationTable, Directory);

impl Leader {
    fn new() -> Self {
        let member =
            Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(1e4));
        let sites = [(HERE, Site::new("", [(0, member)].into()))].into();
        Self(ReservationTable::default(), Directory::new(sites, Rate::from_mbps(20.0)))
    }

    fn admits(&mut self, calls: std::ops::Range<u64>, route: Route) -> usize {
        let mut request =
            |call| self.0.request(Instant(0), &request(call, route), HERE, &self.1, &Table::new(4));
        calls.filter(|&call| request(call).is_ok()).count()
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

/// What an edge does with a grant.
fn adopt(edge: &mut LocalReservations, leg: Leg, granted: Reservation) {
    edge.hold(granted);
    edge.settle(leg, granted);
}

/// An admitted leg's request to exchange what it `held` for `wanted`.
fn exchange(call: u64, held: Reservation, wanted: Reservation) -> ReservationRequest {
    ReservationRequest {
        stream: Stream { video: wanted.video, held: Some(held) },
        back: None,
        ..request(call, wanted.route)
    }
}

fn request(call: u64, route: Route) -> ReservationRequest {
    ReservationRequest {
        leg: Leg { call: CallId(call), party: Party::A },
        attempt: 1,
        route,
        stream: NEW,
        back: Some(NEW),
        requester: Requester::New,
    }
}

#[test]
fn backups_share_bandwidth_only_if_no_one_failure_needs_both() {
    let mut leader = Leader::new();
    assert_eq!(leader.admits(0..99, route(&[0, 1], &[0, 3, 1])), 10);
    assert_eq!(leader.admits(100..106, route(&[0, 2], &[0, 3, 2])), 6);
    assert_eq!(leader.held(3), 10);
    assert_eq!(leader.admits(200..299, route(&[0, 2, 1], &[0, 3, 1])), 4);
    assert_eq!(
        leader.admits(300..399, route(&[0, 3], &[0, 2, 3])),
        0,
        "primaries may not use the bandwidth reserved for backups"
    );
}

#[test]
fn a_call_is_counted_once_from_its_grant_until_its_edge_lets_go_or_vanishes() {
    let (mut leader, mut edge, route) =
        (Leader::new(), LocalReservations::default(), route(&[0, 1], &[0, 2, 1]));
    let refresh_all = |leader: &mut Leader, edge: &mut LocalReservations| {
        edge.refreshes(HERE)
            .into_iter()
            .for_each(|refresh| leader.0.apply_refresh(Instant(0), HERE, EDGE, refresh, &leader.1));
        leader.held(1)
    };
    leader.admits(0..3, route);
    leader.admits(0..3, route);
    (0..3).for_each(|call| adopt(&mut edge, request(call, route).leg, usual(route)));
    assert_eq!([leader.held(1), refresh_all(&mut leader, &mut edge)], [3, 3]);

    edge.release(usual(route));
    assert_eq!(refresh_all(&mut leader, &mut edge), 2);

    leader.0.expire(Instant(0) + REFRESH_LIFETIME, HERE, &leader.1);
    assert_eq!(leader.0.balances(&leader.1, &Table::new(4)), []);
}

#[test]
fn a_call_that_changes_edge_is_counted_once_throughout() {
    let (mut leader, route) = (Leader::new(), route(&[0, 1], &[0, 2, 1]));
    let (leg, [mut old, mut new]) = (request(0, route).leg, <[LocalReservations; 2]>::default());
    let mut refresh_all = |edge: &mut LocalReservations, index| {
        for refresh in edge.refreshes(HERE) {
            leader.0.apply_refresh(Instant(0), HERE, RelayId { index, ..EDGE }, refresh, &leader.1);
        }
        leader.held(1)
    };
    adopt(&mut old, leg, usual(route));
    assert_eq!(refresh_all(&mut old, 0), 1);
    old.release(usual(route));
    old.hand_over(leg, usual(route));
    assert_eq!(refresh_all(&mut old, 0), 1);
    adopt(&mut new, leg, usual(route));
    assert_eq!([refresh_all(&mut new, 1), refresh_all(&mut old, 0)], [1, 1]);
}

#[test]
fn calls_may_return_to_a_link_that_is_full_of_their_own_backups() {
    let (mut leader, mut edge) = (Leader::new(), LocalReservations::default());
    let (away, home) = (route(&[0, 2, 1], &[0, 1]), route(&[0, 1], &[0, 2, 1]));
    (0..10).for_each(|call| adopt(&mut edge, request(call, away).leg, usual(away)));
    edge.refreshes(HERE)
        .into_iter()
        .for_each(|refresh| leader.0.apply_refresh(Instant(0), HERE, EDGE, refresh, &leader.1));
    assert_eq!(leader.admits(10..11, home), 0);

    for call in 0..10 {
        let back = exchange(call, usual(away), usual(home));
        assert_eq!(leader.0.request(Instant(0), &back, HERE, &leader.1, &Table::new(4)), Ok(()));
    }
    assert_eq!(leader.held(1), 10);
}

#[test]
fn requesting_a_new_backup_before_the_first_refresh_keeps_the_primarys_bandwidth() {
    let (mut leader, first) = (Leader::new(), route(&[0, 1], &[0, 2, 1]));
    leader.admits(0..1, first);
    let change =
        ReservationRequest { attempt: 2, ..exchange(0, usual(first), usual(route(&[0, 1], &[0, 3, 1]))) };
    leader.0.request(Instant(0), &change, HERE, &leader.1, &Table::new(4)).unwrap();
    assert_eq!([leader.held(1), leader.held(3)], [1, 1]);

    let mut edge = LocalReservations::default();
    adopt(&mut edge, change.leg, usual(first));
    edge.refreshes(HERE)
        .into_iter()
        .for_each(|refresh| leader.0.apply_refresh(Instant(0), HERE, EDGE, refresh, &leader.1));
    assert_eq!([leader.held(1), leader.held(3)], [1, 1]);
}

#[test]
fn a_request_is_overtaken_only_by_a_later_one_from_the_same_edge() {
    let (mut leader, route) = (Leader::new(), route(&[0, 1], &[0, 2, 1]));
    leader.admits(0..1, route);
    let is_overtaken = |attempt| leader.0.is_overtaken(&ReservationRequest { attempt, ..request(0, route) });
    assert_eq!([u32::MAX, 0, 1, 2, 1 << 31].map(is_overtaken), [true, true, false, false, false]);
}

#[test]
fn only_the_very_request_that_was_granted_counts_as_a_duplicate() {
    let (mut leader, route) = (Leader::new(), route(&[0, 1], &[0, 2, 1]));
    leader.admits(0..1, route);
    let granted = request(0, route);
    let requests =
        [granted, ReservationRequest { attempt: granted.attempt + 1, ..granted }, request(1, route)];
    assert_eq!(requests.map(|it| leader.0.has_granted(&it)), [true, false, false]);
}

#[test]
fn a_refused_request_takes_nothing_from_a_call_that_is_changing_edge() {
    let (mut leader, mut edge, route) =
        (Leader::new(), LocalReservations::default(), route(&[0, 1], &[0, 2, 1]));
    edge.hand_over(request(0, route).leg, usual(route));
    edge.refreshes(HERE)
        .into_iter()
        .for_each(|refresh| leader.0.apply_refresh(Instant(0), HERE, EDGE, refresh, &leader.1));
    assert_eq!(leader.admits(1..99, route), 9);

    let again = request(0, route);
    assert!(leader.0.request(Instant(0), &again, HERE, &leader.1, &Table::new(4)).is_err());
    leader.0.withdraw(&again);
    assert_eq!(leader.held(1), 10);
}

#[test]
fn a_late_withdrawal_leaves_the_next_attempt_alone() {
    let (mut leader, route) = (Leader::new(), route(&[0, 1], &[0, 2, 1]));
    leader.admits(0..1, route);
    leader.0.withdraw(&ReservationRequest { attempt: 0, ..request(0, route) });
    assert_eq!(leader.held(1), 1);
    leader.0.withdraw(&request(0, route));
    assert_eq!(leader.held(1), 0);
}

#[test]
fn backups_do_not_share_bandwidth_if_their_primaries_share_a_cable() {
    let mut leader = Leader::new();
    leader.1.risks = [("cable".to_owned(), [(HERE, SiteId(1)), (HERE, SiteId(2))].into())].into();
    assert_eq!(leader.admits(0..6, route(&[0, 1], &[0, 3, 1])), 6);
    assert_eq!(leader.admits(100..199, route(&[0, 2], &[0, 3, 2])), 4);
}

#[test]
fn links_that_share_a_gateway_hold_no_more_together_than_it_can_send() {
    let mut leader = Leader::new();
    let member = Member { rate: Rate::from_mbps(50.0), ..leader.1.member(EDGE).unwrap().clone() };
    let site = Site::new("", (0..6).map(|index| (index, member.clone())).collect());
    leader.1.sites = (0..4).map(|id| (SiteId(id), site.clone())).collect();
    let only = |index| Gateways { ranked: vec![RelayId { index, ..EDGE }], width: 1, ..Gateways::default() };
    let (shared, other) = (only(0), only(1));
    let mut admits = |to: u8| {
        let route = Route { primary: Path::new([HERE, SiteId(to)]).unwrap(), backup: None };
        let mut admit = |call| {
            let gateways = |far: SiteId| Some(if far.0 < 3 { &shared } else { &other });
            leader.0.limit_by_gateways(HERE, gateways, &leader.1, &Table::new(4));
            leader.admits(call..call + 1, route)
        };
        (0..7).map(|call| admit(call + 100 * u64::from(to))).sum::<usize>()
    };
    // A call takes 3.5 Mbit/s of its gateway, and as much of the six edges together: 10 fill 44 Mbit/s.
    assert_eq!([admits(1), admits(2), admits(3)], [7, 3, 7]);
}

/// An edge with backups for many primaries abridges its refreshes, and what it left out counted as primary load.
#[test]
fn a_claim_keeps_out_only_new_calls_however_many_risks_its_edge_names() {
    let (mut leader, mut edge) = (Leader::new(), LocalReservations::default());
    for far in 2..100 {
        edge.hold(Reservation { route: route(&[0, far], &[0, 1, far]), video: VideoRate::NONE });
    }
    (0..9).for_each(|_| edge.claim(&[Resource::Link(HERE, SiteId(1))], VideoRate::USUAL, 1));
    for refresh in edge.refreshes(HERE) {
        leader.0.apply_refresh(Instant(0), HERE, EDGE, refresh, &leader.1);
    }
    let (home, table) = (Route { backup: None, ..route(&[0, 1], &[0, 1]) }, Table::new(100));
    let mut grants = |requester, calls: std::ops::Range<u64>| {
        let requests = calls.map(|call| ReservationRequest { requester, back: None, ..request(call, home) });
        requests.filter(|it| leader.0.request(Instant(0), it, HERE, &leader.1, &table).is_ok()).count()
    };
    assert_eq!([grants(Requester::New, 0..9), grants(Requester::Stranded, 10..19)], [1, 9]);
}

#[test]
fn a_drained_relay_is_no_room_for_new_calls() {
    let admitted = |relays: u8, drained: u8| {
        let member =
            Member::new(([127, 0, 0, 1], 1).into(), &Identity::new(&Secret([0; 32])), Rate::from_mbps(10.0));
        let site = Site::new("", (0..relays).map(|index| (index, member.clone())).collect());
        let mut directory = Directory::new([(HERE, site)].into(), Rate::from_mbps(1e4));
        directory.drained.relays.extend((0..drained).map(|index| RelayId { site: HERE, index }));
        Leader(ReservationTable::default(), directory).admits(0..100, route(&[0, 1], &[0, 2, 1]))
    };
    assert_eq!(admitted(4, 2), admitted(2, 0));
    assert!((1..admitted(4, 0)).contains(&admitted(2, 0)));
}
