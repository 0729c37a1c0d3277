//! Six gateways of one link, which see made-up queues and tell each other.

use super::*;

const RELAYS: u8 = 6;

fn prompt() -> Backlog {
    Backlog { is_prompt: true, ..Backlog::default() }
}

/// The highest limit that any has, at each millisecond.
fn limits(
    ms: u64,
    queue_ms: impl Fn(usize, u64) -> u64,
    sent_mbps: impl Fn(u64) -> u32,
) -> Vec<Option<Rate>> {
    run(ms, queue_ms, sent_mbps, |_, _| prompt(), Bandwidth::limit)
}

/// Runs them for so many milliseconds, and gives the highest `figure` at each. `queue_ms` is the delay that a gateway's
/// acknowledgements show then, and `sent_mbps` what every gateway sends.
fn run<T: Ord>(
    ms: u64,
    queue_ms: impl Fn(usize, u64) -> u64,
    sent_mbps: impl Fn(u64) -> u32,
    backlog: impl Fn(usize, u64) -> Backlog,
    figure: fn(&Bandwidth) -> T,
) -> Vec<T> {
    let relays = Vec::from_iter((0..RELAYS).map(|index| RelayId { site: wire::SiteId(0), index }));
    let mut gateways = Vec::from_iter(relays.iter().map(|_| Bandwidth::new(Rate::from_mbps(1e3), 1)));
    let step = |ms: u64| {
        let load = LinkLoad { sent: Rate::from_mbps(sent_mbps(ms).into()), ..LinkLoad::default() };
        let now = Instant(0) + Span::from_millis(1_000 + ms);
        for (at, &me) in relays.iter().enumerate() {
            let siblings = Vec::from_iter(relays.iter().copied().filter(|&it| it != me));
            let feedback = feedback(now, Span::from_millis(queue_ms(at, ms)), load.sent);
            gateways[at].handle_feedback(now, &feedback, [siblings.len(); 2], || load);
            (0..5).for_each(|band| _ = gateways[at].offer(now, band * 20, TrafficClass::Audio, 2_500));
            let situation = Situation {
                load,
                queued_bytes: 0,
                me,
                siblings: &siblings,
                acknowledged: now,
                can_leave: true,
                backlog: backlog(at, ms),
                is_strained: false,
            };
            let report = gateways[at].review(now, &situation).report;
            let report = report.map(|it| wire::decode::<Report>(&wire::encode(&it)).unwrap());
            for (other, report) in (0..relays.len()).filter(|&it| it != at).zip(report.iter().cycle()) {
                gateways[other].handle_report(now, me.into(), report.clone());
            }
        }
        gateways.iter().map(figure).max().unwrap()
    };
    (0..ms).map(step).collect()
}

/// A millisecond's acknowledgements on a link of 70 ms. A queue that has grown slows them.
fn feedback(now: Instant, queue: Span, sent: Rate) -> Feedback {
    let sent_at = now - Span::from_millis(70) - queue;
    let bytes = sent.bytes_in(Span::from_millis(1)) as u32 / if queue > Span::ZERO { 2 } else { 1 };
    Feedback {
        since: sent_at,
        sent_at,
        extra_delay: Some(queue),
        datagrams: 10,
        bytes_sent: bytes,
        bytes_delivered: bytes,
        reordering: Span::ZERO,
        is_strained: false,
    }
}

/// From 500 ms on, the first so many gateways see the queue of a link that has been halved, each a little later.
fn halved_at(gateways: usize) -> impl Fn(usize, u64) -> u64 {
    move |at, ms| if at < gateways { ms.saturating_sub(500 + 2 * at as u64) / 2 } else { 0 }
}

#[test]
fn a_queue_that_one_or_two_gateways_of_six_see_is_not_the_links() {
    for gateways in [1, 2] {
        assert_eq!(limits(800, halved_at(gateways), |_| 100).into_iter().max(), Some(None));
    }
}

#[test]
fn a_queue_that_most_see_limits_the_link_as_soon_as_one_would() {
    for gateways in [4, 6] {
        let first = limits(800, halved_at(gateways), |_| 100).iter().position(Option::is_some);
        assert!(first.is_some_and(|ms| ms <= 556), "{first:?}");
    }
}

#[test]
fn delay_that_passes_by_itself_does_not_lower_a_limit() {
    let queue_ms = |_, ms: u64| match ms {
        500..700 => (ms - 500) / 2,
        700..800 => 800 - ms,
        1_300..1_360 => (ms - 1_300) / 2,
        _ => 0,
    };
    let limits = limits(1_600, queue_ms, |ms| if ms < 600 { 100 } else { 20 });
    let (before, after) = (limits[1_290].unwrap(), limits[1_599].unwrap());
    assert!(before > Rate::from_mbps(250.0) && after >= before, "{before:?} and then {after:?}");
}

#[test]
fn a_host_that_was_slow_alone_leaves_the_estimate_to_the_others() {
    // The first gateway's host holds its datagrams up twice, the second time just as the link is halved.
    let queue_ms = |at, ms: u64| match (at, ms) {
        (0, 200..260) => (ms - 200) * 3 / 4,
        (0, 500..) => (ms - 500) * 7 / 8,
        _ => ms.saturating_sub(504) / 2,
    };
    let least = limits(600, queue_ms, |_| 100).into_iter().flatten().min().unwrap();
    assert!(least > Rate::from_mbps(250.0), "{least:?}");
}

#[test]
fn one_gateways_overflow_sheds_nobody_elses_calls() {
    for (overflowing, shed) in [(1, 0), (6, 100)] {
        let overflow = Some(trunk::Overflow { is_deep: true, pace: 0.1, rose: Instant(0) });
        let backlog = |at, ms| match at < overflowing && ms >= 200 {
            true => Backlog { is_overdue: true, is_the_links: true, overflow, ..Backlog::default() },
            false => prompt(),
        };
        let sheds = run(300, |_, _| 0, |_| 100, backlog, Bandwidth::shed_percent);
        assert_eq!(sheds.into_iter().max(), Some(shed));
    }
}
