//! Each rule, on a timeline of input waits.

use trunk::Settings;

use super::*;

struct Lane {
    now: Instant,
    overload: CpuOverload,
    endpoint: Endpoint,
    has_video: bool,
    dropped: u64,
}

impl Lane {
    fn new() -> Self {
        let now = Instant(10_000_000);
        let endpoint = Endpoint::for_caller(now, Settings::default(), [0; 32]);
        let mut lane = Self {
            now,
            overload: CpuOverload { busy: 1.0, ..CpuOverload::default() },
            endpoint,
            has_video: false,
            dropped: 0,
        };
        lane.turns([0]);
        lane
    }

    /// Runs a turn in each interval, whose input has waited so many milliseconds.
    fn turns(&mut self, waits_ms: impl IntoIterator<Item = u64>) -> &mut Self {
        for wait in waits_ms {
            self.now += LOOK;
            self.dropped += u64::from(self.has_video && self.overload.video.is_all_dropped());
            self.overload.backlog.note_wait(Span::from_millis(wait));
            if wait > 0 {
                self.overload.backlog.note_unread();
            }
            self.overload.review(self.now, self.dropped, &mut self.endpoint);
        }
        self
    }

    fn is_overloaded(&self) -> bool {
        self.overload.is_overloaded(self.now)
    }

    /// Half of its input is too much, until it suspends calls.
    fn at_twice_its_work() -> Self {
        let mut lane = Self::new();
        for wait in (0..300).step_by(10) {
            if lane.overload.suspension.percent == 0.0 {
                lane.turns([wait]);
            }
        }
        lane
    }
}

#[test]
fn a_standing_backlog_or_an_overflow_is_an_overload_and_one_stall_is_not() {
    assert!(!Lane::new().turns([0, 80, 0]).is_overloaded());
    let mut lane = Lane::new();
    assert!(lane.turns([25, 25]).turns([0; 14]).is_overloaded());
    assert!(!lane.turns([0]).is_overloaded());
    lane.overload.note_overflows(lane.now, 1, &mut lane.endpoint);
    assert!(lane.is_overloaded());
}

#[test]
fn a_lane_that_loses_its_core_again_while_it_catches_up_is_overloaded_after_one_turn() {
    let is_overloaded = |turn_ms| {
        let mut lane = Lane::new();
        lane.overload.backlog.note_read(lane.now, lane.now - Span::from_millis(15));
        lane.overload.backlog.note_unread();
        lane.now += Span::from_millis(turn_ms);
        lane.overload.review(lane.now, 0, &mut lane.endpoint);
        lane.is_overloaded()
    };
    assert_eq!([7, 15].map(is_overloaded), [false, true]);
}

#[test]
fn a_lane_without_video_does_not_wait_for_video_to_be_shed() {
    let suspends = |has_only_audio| {
        let mut lane = Lane::new();
        lane.overload.has_only_audio = has_only_audio;
        lane.turns((0..=130).step_by(10)).overload.suspension.percent > 0.0
    };
    assert_eq!([false, true].map(suspends), [false, true]);
}

#[test]
fn a_backlog_that_has_stopped_growing_costs_few_more_calls() {
    let mut lane = Lane::at_twice_its_work();
    let first = lane.overload.suspension.percent;
    let second = lane.turns((160..=250).step_by(10)).turns([250; 3]).overload.suspension.percent;
    assert!(first < second && second < first + 3.0, "{first} {second}");
}

#[test]
fn a_backlog_that_shrinks_sheds_nothing_however_long_it_is() {
    let mut lane = Lane::new();
    for wait in [3_000].into_iter().chain((0..250).rev().step_by(5)) {
        assert!(!lane.turns([wait]).overload.is_on());
    }
}

/// The waits are those of a full lane after a pause of 110 ms. Its TURN input waits again while it delivers its trunks' backlog.
#[test]
fn a_stall_that_seems_to_grow_while_the_lane_catches_up_sheds_nothing() {
    for has_only_audio in [false, true] {
        let mut lane = Lane::new();
        lane.overload.has_only_audio = has_only_audio;
        lane.now += Span::from_millis(110);
        for wait in [112, 133, 141, 125, 100, 75, 50, 25, 0] {
            assert!(!lane.turns([wait]).overload.is_on(), "at {wait} ms");
        }
    }
}

#[test]
fn a_backlog_that_goes_on_growing_after_a_stall_suspends_calls_before_they_are_late() {
    let mut lane = Lane::new();
    lane.overload.has_only_audio = true;
    lane.now += Span::from_millis(110);
    assert!(lane.turns((110..=170).step_by(10)).overload.suspension.percent > 0.0);
}

#[test]
fn video_gives_way_before_any_call_does() {
    let mut lane = Lane::new();
    let lane = lane.turns((0..=120).step_by(5));
    assert!(lane.overload.is_on() && !lane.overload.video.is_all_dropped());
    assert_eq!(lane.overload.suspension.percent, 0.0);
    assert!(!lane.turns([0; 25]).overload.is_on());
    assert_eq!([1, 2].map(|it| lane.overload.is_recent(lane.now + Span::from_secs(it))), [true, false]);
}

#[test]
fn dropped_video_is_given_time_to_show_whether_that_is_enough() {
    let suspends = |has_video, waits: &[u64]| {
        let mut lane = Lane { has_video, ..Lane::new() };
        lane.turns((0..=150).step_by(10)).turns(waits.iter().copied()).overload.suspension.percent > 0.0
    };
    assert!(suspends(false, &[160]));
    assert!(!suspends(true, &[160, 163, 160, 155, 150, 145, 140, 135]));
    assert!(suspends(true, &[160, 165, 170, 175, 180, 185, 190]));
}

#[test]
fn calls_are_suspended_in_the_share_that_does_not_fit_and_return_as_idle_time_allows() {
    let mut lane = Lane::at_twice_its_work();
    let percent = lane.overload.suspension.percent;
    assert!((50.0..=56.0).contains(&percent) && lane.overload.video.is_all_dropped(), "{percent}");
    assert_eq!(lane.turns((0..150).rev().step_by(2).take(70)).overload.suspension.percent, percent);
    lane.overload.busy = 0.9;
    assert!((35.0..percent).contains(&lane.turns([0]).overload.suspension.percent));
    lane.overload.busy = 0.6;
    assert_eq!(lane.turns([0]).overload.suspension.percent, 0.0);
}

#[test]
fn new_parties_of_turn_give_way_before_anything_of_a_call_does() {
    let Lane { now, mut overload, .. } = Lane::new();
    let dropped = [20, 50].map(|wait_ms| {
        let wait = Span::from_millis(wait_ms);
        overload.embedded_wait = wait;
        [None, Some(CallId(1))]
            .map(|call| overload.has_gate(now) && overload.turns_away(call, Kind::Video, wait))
    });
    assert_eq!(dropped, [[false, false], [true, false]]);
}

#[test]
fn a_lane_that_only_limits_video_suspends_no_call() {
    let mut lane = Lane::new();
    lane.overload.video.level = 1.0;
    assert!(lane.overload.sheds_own_calls() && !lane.overload.suspends_own_calls());
    assert!(Lane::at_twice_its_work().overload.suspends_own_calls());
}

/// Ranks a hundred callers, as each turn of a lane does.
fn rank(Lane { now, overload, endpoint, .. }: &mut Lane) {
    let legs = |_| (0..100).map(|it| (false, Instant(it), CallId(it), it as usize));
    overload.suspension.rank(*now, 100, legs, endpoint);
}

#[test]
fn stock_clients_that_came_back_too_soon_give_way_again_at_a_short_backlog_and_no_others_do() {
    let again = |after_ms: u64, is_mostly_stock| {
        let mut lane = Lane::at_twice_its_work();
        lane.overload.suspension.is_mostly_stock = is_mostly_stock;
        rank(&mut lane);
        let spoilt = lane.overload.suspension.percent;
        lane.overload.busy = 0.3;
        assert_eq!(lane.turns((0..after_ms / 20).map(|_| 0)).overload.suspension.percent, 0.0);
        rank(&mut lane);
        lane.overload.has_only_audio = true;
        [5..=60, 65..=120].map(|waits| lane.turns(waits.step_by(5)).overload.suspension.percent / spoilt)
    };
    let [first, second] = again(100, true);
    assert!((0.4..0.7).contains(&first) && (second - 1.0).abs() < 1e-6, "{first} {second}");
    assert_eq!([again(2_100, true), again(100, false)], [[0.0; 2]; 2]);
}

#[test]
fn time_spent_behind_is_not_taken_for_time_to_spare() {
    let mut lane = Lane::at_twice_its_work();
    let percent = lane.overload.suspension.percent;
    lane.turns((10..140).rev().step_by(10)).overload.note_busy(0.4);
    assert!((percent - 8.0..=percent).contains(&lane.turns([0]).overload.suspension.percent));
    lane.turns([0; 12]).overload.note_busy(0.4);
    assert_eq!(lane.turns([0]).overload.suspension.percent, 0.0);
}

#[test]
fn a_starved_lane_whose_turns_are_long_takes_a_whole_first_step() {
    let mut lane = Lane::new();
    (lane.overload.has_only_audio, lane.overload.suspension.is_mostly_stock) = (true, true);
    for wait in [42, 84, 126, 168] {
        lane.now += LOOK * 2;
        lane.turns([wait]);
    }
    assert!((70.0..80.0).contains(&lane.overload.suspension.percent), "{}", lane.overload.suspension.percent);
}

#[test]
fn the_backlog_of_a_rush_costs_only_its_own_callers_and_only_until_it_is_gone() {
    let mut lane = Lane::new();
    [0, 40].into_iter().for_each(|resumed| {
        lane.overload.guests = resumed;
        lane.overload.note_arrivals(lane.now, resumed, 100, &mut lane.endpoint)
    });
    assert!(lane.is_overloaded());
    assert_eq!(lane.turns((0..=200).step_by(18)).overload.suspension.percent, 0.0);
    let Lane { now, overload, endpoint, .. } = lane.turns([216, 234]);
    overload.suspension.rank(
        *now,
        100,
        |rush| (0..40).map(move |it| (true, rush.unwrap(), CallId(it), it as usize)),
        endpoint,
    );
    assert!((0..200).all(|call| overload.suspension.has_call(CallId(call)) == (call < 40)));
    assert!((0..200).all(|call| overload.sheds(CallId(call), true) && !overload.sheds(CallId(call), false)));
    assert_eq!(lane.turns([120, 60, 0]).overload.suspension.percent, 0.0);
}

#[test]
fn the_newest_calls_give_way_with_both_parties_and_each_is_still_heard_now_and_then() {
    let Lane { now, overload: CpuOverload { mut suspension, .. }, mut endpoint, .. } =
        Lane::at_twice_its_work();
    // The first call's second party came last of all.
    let legs = [(1, 1), (2, 2), (3, 2), (4, 3), (5, 3), (6, 4), (7, 4), (8, 5), (9, 5), (10, 1)];
    suspension.rank(
        now,
        10,
        |_| legs.into_iter().map(|(came, call)| (false, Instant(came), CallId(call), came as usize)),
        &mut endpoint,
    );
    assert_eq!([1, 2, 4, 5].map(|call| suspension.has_call(CallId(call))), [true, false, true, true]);
    assert_eq!([1, 10, 2, 3, 11].map(|slot| suspension.has_caller(slot)), [true, true, false, false, false]);
    let read = (0..50).filter(|&nth| suspension.take_keepalive(now + LOOK * nth, 1, suspension::KEEPALIVE));
    assert_eq!(read.count(), 7);
}

#[test]
fn no_call_takes_the_place_of_a_suspended_one_that_has_left() {
    let Lane { mut now, overload: CpuOverload { mut suspension, .. }, mut endpoint, .. } =
        Lane::at_twice_its_work();
    let kept = [100, 80, 60].map(|callers| {
        let legs = |_| (0..callers).map(|it| (false, Instant(it), CallId(it), it as usize));
        suspension.rank(now, callers, legs, &mut endpoint);
        now += Span::from_millis(100);
        (0..callers as usize).filter(|&slot| !suspension.has_caller(slot)).count()
    });
    assert!(kept[0] <= 50 && kept == [kept[0]; 3], "{kept:?}");
}

#[test]
fn only_guests_are_suspended_for_a_backlog_that_only_they_wait_in() {
    let suspended = [90, 150].map(|own_wait_ms| {
        let (Lane { now, mut endpoint, .. }, mut suspension) = (Lane::new(), Suspension::default());
        let sample = Sample { backlog: TOO_OLD, is_growing: true, growth: 0.55, ..Sample::default() };
        suspension.review(now, sample, 1.0, Some(Span::from_millis(own_wait_ms)));
        let legs = |_| (0..10).map(|it| (it < 3, Instant(it), CallId(it), it as usize));
        suspension.rank(now, 10, legs, &mut endpoint);
        (0..10).filter(|&slot| suspension.has_caller(slot)).collect::<Vec<_>>()
    });
    assert_eq!(suspended, [vec![0, 1, 2], vec![0, 1, 2, 7, 8, 9]]);
}

#[test]
fn a_rush_that_is_all_of_a_transit_relays_callers_costs_no_call_in_transit() {
    let (Lane { now, mut endpoint, .. }, mut suspension) = (Lane::new(), Suspension::default());
    let sample = Sample { backlog: TOO_OLD, is_growing: true, growth: 0.25, ..Sample::default() };
    let in_transit =
        |it: &Suspension| (1_000..2_000).filter(|&call| it.has_call(CallId(wire::mix(call, 1)))).count();
    suspension.review_rush(now, sample, Some(now));
    suspension.rank(now, 38, |_| (0..38).map(|it| (false, now, CallId(it), it as usize)), &mut endpoint);
    suspension.review(now + LOOK, sample, 1.0, None);
    assert_eq!((suspension.percent, in_transit(&suspension)), (100.0, 0));
    // They give way only if the backlog goes on growing, and then in the share that does not fit.
    suspension.review(now + Span::from_secs(1), Sample { latest_growth: 0.25, ..sample }, 1.0, None);
    assert!((250..350).contains(&in_transit(&suspension)), "{}", in_transit(&suspension));
}
