//! Queues, overhead, and the promise that admitted calls are left alone.

use meshline_check::{Meter, Report, Stream, Verdict};
use wire::{Purpose, RelayId, Span};

use crate::play::*;

fn overflowing_at(millis: u64) -> Meter {
    let mut meter = Meter::default();
    meter.carried(Span::from_millis(millis), 1_000_000);
    meter.overflowed(Span::from_millis(millis), 7, 7_000);
    meter
}

/// A call that loses 300 ms at 5 s, in a world that `arrange` prepares.
fn spoiled(arrange: impl FnOnce(&mut Play)) -> Report {
    let mut play = Play::new();
    play.call(lost_in(5_000..5_300));
    arrange(&mut play);
    play.report()
}

fn overfill_link(play: &mut Play, millis: u64) {
    play.run.network.links.insert([LONDON, NEW_YORK], overflowing_at(millis));
}

#[test]
fn a_call_spoiled_by_an_overfilled_link_or_relay_breaks_the_promise() {
    let report = spoiled(|play| overfill_link(play, 5_100));
    assert_eq!(
        (report.promises.admission, report.links.queue_drops, report.exit_status()),
        (Verdict::Broken, 7, 1)
    );
    let relay = RelayId { site: LONDON, index: 0 };
    let report = spoiled(|play| drop(play.run.network.relays.insert(relay, overflowing_at(5_100))));
    assert_eq!((report.promises.admission, report.relays.queue_drops), (Verdict::Broken, 7));
}

/// In a call of a second, one packet is over 1%. Only a long way with random loss explains it, and explains no second.
#[test]
fn a_full_queue_is_not_blamed_for_one_packet_that_may_have_been_resent() {
    let is_blamed = |(access_ms, loss_percent, slow): (u64, u8, u64)| {
        let mut play = Play::with_world(&format!("access_ms = {access_ms}\nloss_percent = {loss_percent}"));
        let [a, b] = play.admit();
        a.measured(at(0), 1.0);
        b.measured(at(0), 1.0);
        for sent in (START..1_100).step_by(20) {
            let delay = if (1_100 - 20 * slow..).contains(&sent) { 310 } else { 35 + 2 * access_ms };
            let payload = packet(a, sent, Stream::Audio);
            b.receive(at(sent + delay), Stream::Audio, &payload);
        }
        overfill_link(&mut play, 1_100);
        play.report().broken.iter().any(|it| it.contains("overfilled"))
    };
    assert_eq!([(60, 1, 1), (60, 1, 2), (60, 0, 1), (50, 1, 1)].map(is_blamed), [false, true, true, true]);
}

#[test]
fn so_does_one_that_nothing_but_the_relays_can_have_spoiled() {
    let report = spoiled(|play| overfill_link(play, 20_000));
    assert_eq!(report.promises.admission, Verdict::Broken);
    assert!(report.broken[0].contains("because relays"), "the link was full at another time: {report}");
    let held_up = report_of(|sent| Some(BEST + sent.saturating_sub(5_000).min(1_000) / 4));
    assert_eq!(held_up.promises.admission, Verdict::Broken);
    let cut = "kind = 'cut', target = ['london', 'toronto'], for_s = 2";
    assert_eq!(spoiled(|play| _ = play.strike(5_000, cut, &[])).promises.admission, Verdict::Broken);
}

#[test]
fn a_links_own_loss_excuses_a_packet_as_lost_or_as_slow_but_not_as_both() {
    let verdict = |second: Option<u64>| {
        let mut play = Play::with("loss_percent = 2");
        play.call(|sent| match sent / 20 % 15 {
            0 => None,
            7 => second,
            _ => Some(BEST),
        });
        play.report().promises.admission
    };
    assert_eq!([Some(BEST), Some(390)].map(verdict), [Verdict::NotExercised, Verdict::Broken]);
}

#[test]
fn a_failure_at_set_up_excuses_delay_only_until_the_call_can_have_come_back() {
    let verdict = |slow_until: u64| {
        let mut play = Play::new();
        play.call(|sent| Some(if sent < slow_until { 390 } else { BEST }));
        play.strike(0, "kind = 'cut', target = 'risk:atlantic', for_s = 0.05", &[]);
        play.report().promises.admission
    };
    assert_eq!([2_500, 10_000].map(verdict), [Verdict::Held, Verdict::Broken]);
}

#[test]
fn relays_are_not_blamed_for_what_a_link_loses_by_itself() {
    let verdict = |one_in: u64| {
        let mut play = Play::with("loss_percent = 2");
        play.call(|sent| (sent / 20 % one_in != 0).then_some(BEST));
        let report = play.report();
        assert_eq!(report.all.calls.usable_share, Some(0.0));
        report.promises.admission
    };
    assert_eq!([verdict(50), verdict(10)], [Verdict::NotExercised, Verdict::Broken]);
    let degrade = "kind = 'degrade', target = ['london', 'new-york'], loss_percent = 50, for_s = 6";
    assert_eq!(spoiled(|play| _ = play.strike(0, degrade, &[])).promises.admission, Verdict::NotExercised);
}

#[test]
fn nor_for_the_time_that_it_takes_to_repair_that_loss() {
    let verdict = |one_in: u64| {
        let mut play = Play::with("loss_percent = 2");
        play.call(|sent| Some(if sent / 20 % one_in == 0 { 310 } else { BEST }));
        play.report().promises.admission
    };
    assert_eq!([verdict(50), verdict(10)], [Verdict::NotExercised, Verdict::Broken]);
}

#[test]
fn a_call_that_a_fault_hit_does_not_break_the_promise() {
    let report = spoiled(|play| {
        overfill_link(play, 5_100);
        play.strike(5_000, "kind = 'congest', target = ['new-york', 'london'], mbps = 1, for_s = 2", &[0]);
    });
    assert_eq!((report.promises.admission, report.links.queue_drops), (Verdict::Held, 0));
}

#[test]
fn a_step_of_a_clock_excuses_nothing() {
    let step = "kind = 'clock', target = 'london/0', offset_s = 5";
    assert_eq!(spoiled(|play| _ = play.strike(5_000, step, &[0])).promises.admission, Verdict::Broken);
}

#[test]
fn a_call_is_judged_again_long_after_the_fault_that_hit_it() {
    let cut = "kind = 'cut', target = ['london', 'new-york'], for_s = 0.1";
    let report = spoiled(|play| _ = play.strike(1_000, cut, &[0]));
    assert_eq!(report.promises.admission, Verdict::Broken, "the judge sees the broken promise");
}

#[test]
fn a_call_is_judged_before_the_fault_that_hits_it_too() {
    let cut = "kind = 'cut', target = ['london', 'new-york'], for_s = 0.1";
    assert_eq!(spoiled(|play| _ = play.strike(7_000, cut, &[0])).promises.admission, Verdict::Broken);
}

/// The fault excuses half of the call. It may still lose one packet in a hundred of the whole, and no more.
#[test]
fn a_call_that_was_hit_may_lose_as_much_outside_the_fault_as_any_other() {
    let verdict = |lost: u64| {
        let mut play = Play::new();
        play.call(|sent| {
            let is_lost = (20_000..20_000 + lost * 200).contains(&sent) && sent / 20 % 10 == 0;
            (!is_lost && !(2_000..2_300).contains(&sent)).then_some(BEST)
        });
        play.strike(2_000, "kind = 'cut', target = ['london', 'new-york'], for_s = 12", &[0]);
        play.report().promises.admission
    };
    assert_eq!([12, 18].map(verdict), [Verdict::Held, Verdict::Broken]);
}

#[test]
fn a_drain_lasts_until_its_relay_has_left() {
    let verdict = |kind| {
        let fault = format!("kind = '{kind}', target = 'london/0', for_s = 0.1");
        spoiled(|play| _ = play.strike(1_000, &fault, &[0])).promises.admission
    };
    assert_eq!(["drain", "crash"].map(verdict), [Verdict::Held, Verdict::Broken]);
}

#[test]
fn one_packet_a_second_is_no_recovery() {
    let mut play = Play::new();
    play.call(|sent| (sent < 5_000 || sent % 900 == 0).then_some(BEST));
    play.strike(5_000, "kind = 'crash', target = 'london/1'", &[0]);
    assert_eq!(play.report().promises.recovery, Verdict::Broken, "the judge sees the broken promise");
}

#[test]
fn two_thirds_of_the_audio_are_a_recovery_only_while_that_much_is_being_lost() {
    for (fault, verdict) in [
        ("kind = 'crash', target = 'london/1'", Verdict::Broken),
        ("kind = 'degrade', target = ['london', 'new-york'], loss_percent = 33", Verdict::Held),
    ] {
        let mut play = Play::new();
        play.call(|sent| (sent < 5_000 || sent / 20 % 3 != 0).then_some(BEST));
        play.strike(5_000, fault, &[0]);
        assert_eq!(play.report().promises.recovery, verdict, "{fault}");
    }
}

#[test]
fn a_refusal_exercises_the_promise() {
    let mut play = Play::new();
    play.call(prompt);
    play.join()[1].refused(at(START));
    play.join()[0].admitted(at(START));
    let report = play.report();
    let calls = report.all.calls;
    assert_eq!([calls.offered, calls.admitted, calls.refused, calls.unanswered], [3, 1, 1, 1]);
    assert_eq!(report.promises.admission, Verdict::Held);
}

#[test]
fn overhead_is_counted_until_sending_stops() {
    let mut play = Play::new();
    play.call(prompt);
    let (network, second) = (&mut play.run.network, Span::from_secs);
    let link = network.links.entry([LONDON, NEW_YORK]).or_default();
    link.carried(Span::from_millis(1_900), 299_000);
    link.carried(Span::from_millis(2_100), 101_000);
    link.blocked(second(9), 48_500);
    link.carried(second(31), 9_000_000);
    network.totals.sent(second(1), 897_000);
    for (since, purpose, datagrams) in [
        (1, Purpose::Probe, 600),
        (31, Purpose::Probe, 5),
        (1, Purpose::LinkState, 50),
        (2, Purpose::LinkState, 40),
    ] {
        network.totals.between_relays(second(since), purpose, datagrams);
    }
    let Report { overhead: cost, links, .. } = play.report();
    assert_eq!([cost.wire_ratio, cost.bytes_per_payload_byte], [1.5, 3.0].map(Some));
    assert_eq!([cost.site_bytes_per_payload_byte, cost.cost_per_payload_byte], [1.5, 4.5].map(Some));
    assert_eq!([cost.probe_pps, cost.link_state_pps, cost.link_state_peak_pps], [20.0, 3.0, 500.0].map(Some));
    assert_eq!(links.peak_utilisation, 0.04);
}

#[test]
fn cpu_is_taken_at_the_plateau() {
    let mut play = Play::new();
    play.admit();
    play.admit()[0].hung_up(at(10_500));
    play.run.cpu = [(0, 0), (1_000, 900), (9_000, 2_900), (20_000, 2_901)]
        .map(|(t, ms)| (at(t), Span::from_millis(ms)))
        .into();
    let cpu = play.report().cpu;
    assert_eq!([cpu.relay_cores, cpu.calls_per_core], [0.25, 8.0].map(Some));
}
