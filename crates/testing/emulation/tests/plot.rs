//! Calls arrive, and faults strike, as a scenario says.

use std::path::Path;

use meshline_emulation::{Act, Action, Call, Faults, News, Unresolved, Witness, Workload};
use relay::Sighting;
use scenario::{Atlas, Disk, Scenario};
use wire::{Instant, RelayId, SiteId, Span};

const ZERO: Instant = Instant(1_000_000);
const LONDON: RelayId = RelayId { site: SiteId(0), index: 0 };
const PARIS: RelayId = RelayId { site: SiteId(1), index: 1 };
const TOKYO: RelayId = RelayId { site: SiteId(2), index: 0 };

fn scenario(count: u32, faults: &str) -> Scenario {
    let text = format!(
        "duration_s = 20\nfault = [{faults}]\n[world]\nsites = ['london', 'paris', 'tokyo']\nrelays_per_site = 2\n\
         relay_mbps = 80\nlink_mbps = 8\n[[calls]]\nname = 'a'\ncount = {count}\nfrom = 'london'\nto = 'tokyo'"
    );
    Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap()
}

fn at(seconds: u64) -> Instant {
    ZERO + Span::from_secs(seconds)
}

fn calls(workload: &mut Workload, until: Instant) -> Vec<Call> {
    std::iter::from_fn(|| workload.next_call(until)).collect()
}

/// A world in which every call goes from London to Tokyo, the first two by way of Paris.
struct Seen(Vec<Call>);

impl Witness for Seen {
    fn start_census(&mut self) {}

    fn take_census(&mut self) -> Vec<(RelayId, Vec<Sighting>)> {
        let seen = |call: &Call, own_caller, to: RelayId| Sighting {
            user: None,
            call: call.id(),
            own_caller,
            links: vec![to.site],
        };
        let next = |call: &Call, direct| if call.number < 2 { PARIS } else { direct };
        vec![
            (LONDON, self.0.iter().map(|call| seen(call, true, next(call, TOKYO))).collect()),
            (PARIS, self.0.iter().take(2).map(|call| seen(call, false, TOKYO)).collect()),
            (TOKYO, self.0.iter().map(|call| seen(call, true, next(call, LONDON))).collect()),
        ]
    }

    fn leader(&mut self, _cell: usize) -> Option<usize> {
        Some(1)
    }
}

/// What is done in which second, and which calls each fault hit.
type Played = (Vec<(u64, Action)>, Vec<Vec<u32>>);

fn play(count: u32, faults: &str) -> Result<Played, Unresolved> {
    let scenario = scenario(count, faults);
    let (mut workload, mut faults) = (Workload::new(&scenario, ZERO), Faults::new(&scenario, ZERO));
    let mut seen = Seen(calls(&mut workload, at(5)));
    seen.0.iter().for_each(|call| workload.note(at(5), News::Admitted(call.number)));
    let mut done = Vec::new();
    while faults.deadline() < Instant::NEVER {
        let now = faults.deadline();
        done.extend(
            faults.step(now, &mut seen, &workload)?.into_iter().map(|act| ((now - ZERO).0 / 1_000_000, act)),
        );
    }
    Ok((done, faults.records(|_| None).into_iter().map(|struck| struck.hit).collect()))
}

#[test]
fn arrivals_fill_the_ramp_and_a_seat_is_refilled_at_once_or_five_seconds_after_a_refusal() {
    let mut workload = Workload::new(&scenario(1_000, ""), ZERO);
    let first = calls(&mut workload, at(1)).len();
    assert!((160..240).contains(&first), "{first}");
    assert_eq!(calls(&mut workload, at(5)).len(), 1_000 - first);

    for news in
        [News::Refused(0, at(6)), News::Refused(0, at(6)), News::Ended(1, at(7)), News::Refused(2, at(16))]
    {
        workload.note(at(6), news);
    }
    let later: Vec<_> = calls(&mut workload, at(99)).iter().map(|call| (call.number, call.join)).collect();
    assert_eq!(later, [(1_000, at(7)), (1_001, at(11))]);
}

#[test]
fn the_busiest_targets_and_the_calls_hit_come_from_the_census() {
    let (done, hit) = play(
        5,
        "{ at_s = 6, kind = 'drain', target = 'busiest-transit', for_s = 1 },
         { at_s = 8, kind = 'cut', target = 'busiest' },
         { at_s = 9, kind = 'cut', target = ['paris', 'london'], one_way = true },
         { at_s = 9, kind = 'partition', sides = ['london', 'asia'] }",
    )
    .unwrap();
    assert_eq!(done[0], (6, Action::Relay(PARIS, Act::Terminate)));
    assert_eq!(hit, [vec![0, 1], vec![2, 3, 4], vec![], vec![2, 3, 4]]);
}

#[test]
fn a_relay_held_down_by_two_faults_starts_when_the_last_ends_with_the_worse_disk() {
    let (done, _) = play(
        1,
        "{ at_s = 6, kind = 'crash', target = 'paris/1', disk = 'empty', for_s = 2 },
         { at_s = 7, kind = 'crash', target = 'paris/1' }",
    )
    .unwrap();
    let acts = [(6, Act::Kill), (7, Act::Kill), (20, Act::Start(Disk::Empty))];
    assert_eq!(done, acts.map(|(second, act)| (second, Action::Relay(PARIS, act))));
}

#[test]
fn one_party_of_the_share_of_calls_goes_offline_and_the_same_ones_come_back() {
    let (done, hit) =
        play(50, "{ at_s = 6, kind = 'caller-offline', target = 'a', share = 0.4, for_s = 2 }").unwrap();
    let [(6, Action::Offline(gone, true)), (8, Action::Offline(back, false))] = &done[..] else {
        panic!("{done:?}")
    };
    assert_eq!((gone.len(), gone), (20, back));
    assert_eq!(hit, [gone.iter().map(|party| party.0).collect::<Vec<_>>()]);
}

#[test]
fn a_target_that_is_nothing_is_an_error() {
    assert_eq!(play(0, "{ at_s = 6, kind = 'crash', target = 'busiest-edge' }").unwrap_err().kind, "crash");
}
