//! Computes the report's figures from the calls' outcomes.

use std::cmp::Reverse;

use scenario::World;
use wire::{Purpose, SiteId};

use super::Setting;
use super::call::Examination;
use super::census::{Concurrency, Head};
use super::control::Messages;
use super::outcome::{Counts, Delays, Experience, Outcome};
use super::record_index::Machine;
use super::stats::{ONE, Weight, ratio, share, spread, total};
use super::time::{SECOND, Time, millis, time};
use crate::report::*;
use crate::{Network, WINDOW};

/// How many of the worst calls are described, for the run and for each fault.
const CASES: usize = 5;

/// The plateau is the time with at least this share of the most calls.
const PLATEAU: f64 = 0.9;

/// The figures of the whole run, or of one group, from its calls.
pub fn of_calls(heads: &[&Head], outcomes: &[&Outcome], delays: &Delays, up: &Concurrency) -> Figures {
    let count = |is: fn(&Head) -> bool| heads.iter().filter(|head| is(head)).count() as u64;
    let judged = || outcomes.iter().filter_map(|outcome| Some((outcome.whole?, outcome.head.weight)));
    let setups = heads.iter().filter_map(|head| Some((head.lifetime?.start - head.joined, ONE)));
    let stretches = outcomes.iter().filter_map(|outcome| Some((outcome.stretch?, outcome.head.weight)));
    let audio_share = |sender: usize| {
        ratio(
            weighted(outcomes, |it| it.counts.audio_delivered[sender]),
            weighted(outcomes, |it| it.counts.audio_sent[sender]),
        )
    };
    Figures {
        calls: Calls {
            offered: heads.len() as u64,
            admitted: count(|head| head.lifetime.is_some()),
            refused: count(|head| head.refused),
            unanswered: count(|head| head.lifetime.is_none() && !head.refused),
            dropped: count(|head| head.dropped.is_some()),
            upgrades_admitted: heads.iter().map(|head| u64::from(head.upgrades[1])).sum(),
            upgrades_refused: heads.iter().map(|head| u64::from(head.upgrades[0])).sum(),
            peak_concurrent: up.peak(),
            measured: count(|head| head.lifetime.is_some() && head.prior.is_some()),
            usable_share: share(judged().map(|(whole, weight)| (whole.usable, weight))),
            audio_usable_share: share(
                outcomes.iter().filter(|o| o.whole.is_some()).map(|o| (o.audio_usable, o.head.weight)),
            ),
            setup_ms: spread(setups, millis),
        },
        gap_ms: spread(judged().map(|(whole, weight)| (whole.gap, weight)), millis),
        audio_gap_ms: spread(judged().map(|(whole, weight)| (whole.audio_gap, weight)), millis),
        delay_ms: delays.spread(),
        stretch_ms: spread(stretches, millis),
        media: media(outcomes),
        audio: Audio { outward_share: audio_share(0), return_share: audio_share(1) },
        video: Video {
            delivered_share: ratio(
                weighted(outcomes, |outcome| outcome.counts.frame_bytes),
                weighted(outcomes, |outcome| outcome.counts.video_bytes),
            ),
        },
        reroutes: reroutes(heads),
    }
}

fn weighted(outcomes: &[&Outcome], count: impl Fn(&Outcome) -> u64) -> u64 {
    total(outcomes.iter().map(|outcome| (count(outcome), outcome.head.weight)))
}

fn media(outcomes: &[&Outcome]) -> Media {
    // What must be 0 is counted as it was seen: one such packet is a fact, not an estimate.
    let seen = |count: fn(&Counts) -> u64| outcomes.iter().map(|outcome| count(&outcome.counts)).sum();
    let sent = weighted(outcomes, |outcome| outcome.counts.sent);
    let delivered = weighted(outcomes, |outcome| outcome.counts.delivered);
    Media {
        sent,
        delivered,
        lost: sent - delivered,
        loss_percent: ratio(sent - delivered, sent).map_or(0.0, |share| share * 100.0),
        late_dropped: weighted(outcomes, |outcome| outcome.counts.late_dropped),
        duplicates: seen(|counts| counts.duplicates),
        foreign: seen(|counts| counts.foreign),
        corrupt: seen(|counts| counts.corrupt),
        late_delivered: seen(|counts| counts.late),
        webrtc_repeats: weighted(outcomes, |outcome| outcome.counts.webrtc_repeats),
    }
}

/// Exact if every admitted call reported its paths, and otherwise estimated from the measured ones.
fn reroutes(heads: &[&Head]) -> Reroutes {
    let exact = heads.iter().all(|head| head.lifetime.is_none() || head.reroutes.is_some());
    let each = || {
        heads
            .iter()
            .filter_map(|head| Some((head, head.reroutes.as_deref()?, if exact { ONE } else { head.weight })))
    };
    // When sending stops the faults are undone, and calls go home.
    let is_repeated =
        |head: &Head, times: &[_]| times.get(1).zip(head.lifetime).is_some_and(|(&it, life)| it < life.end);
    Reroutes {
        max_per_call: each().map(|(_, times, _)| times.len() as u64).max().unwrap_or(0),
        total: total(each().map(|(_, times, weight)| (times.len() as u64, weight))),
        repeated: total(each().map(|(head, times, weight)| (is_repeated(head, times).into(), weight))),
    }
}

pub fn control(outcomes: &[&Outcome]) -> Control {
    let seen = |count: fn(&Messages) -> u64| outcomes.iter().map(|outcome| count(&outcome.messages)).sum();
    let offered = weighted(outcomes, |outcome| outcome.messages.offered);
    let acked = weighted(outcomes, |outcome| outcome.messages.ack_times.len() as u64);
    let times = outcomes.iter().flat_map(|o| o.messages.ack_times.iter().map(|&took| (took, o.head.weight)));
    Control {
        offered,
        acked,
        acked_share: ratio(acked, offered),
        ack_ms: spread(times, millis),
        acked_while_away: weighted(outcomes, |outcome| outcome.messages.acked_while_away),
        lost: seen(|messages| messages.lost),
        collected_late: seen(|messages| messages.collected_late),
        still_waiting: seen(|messages| messages.still_waiting),
        gone: seen(|messages| messages.gone),
        lost_though_settled: seen(|messages| messages.lost_though_settled),
        duplicates: seen(|messages| messages.duplicates),
        out_of_order: seen(|messages| messages.out_of_order),
        corrupt: seen(|messages| messages.corrupt),
    }
}

pub fn access(outcomes: &[&Outcome]) -> Access {
    Access { needless_edge_changes: weighted(outcomes, |outcome| outcome.needless_edge_changes) }
}

pub fn left_out(outcomes: &[&Outcome]) -> LeftOut {
    LeftOut {
        calls: weighted(outcomes, |outcome| u64::from(outcome.offline + outcome.no_path > 0)),
        whole_calls: weighted(outcomes, |o| u64::from(o.offline + o.no_path > 0 && o.whole.is_none())),
        offline_ms: millis(weighted(outcomes, |outcome| outcome.offline as u64) as Time),
        no_path_ms: millis(weighted(outcomes, |outcome| outcome.no_path as u64) as Time),
        packets: weighted(outcomes, |outcome| outcome.counts.left_out),
    }
}

/// All `None` if nothing watched the network, as on separate machines.
pub fn overhead(network: &Network, world: &World, windows: usize, outcomes: &[&Outcome]) -> Overhead {
    let all_bytes = network.totals.bytes.sum(windows);
    if all_bytes == 0 {
        return Overhead::default();
    }
    let datagrams = |purpose: Purpose| &network.totals.datagrams[purpose as usize];
    let per_second =
        |count: u64, windows: usize| count as f64 * (SECOND / time(WINDOW)) as f64 / windows as f64;
    let between_sites = network.links.iter().filter(|([from, to], _)| from != to);
    let sent = between_sites
        .map(|(&ends, link)| (ends, link.bytes.sum(windows) + link.bytes_turned_away.sum(windows)));
    let site_bytes = sent.clone().map(|(_, bytes)| bytes).sum();
    let cost = sent.map(|([from, to], bytes): ([SiteId; 2], u64)| bytes as f64 * world.link(from, to).price);
    let delivered = weighted(outcomes, |outcome| outcome.counts.bytes_delivered);
    let busiest = datagrams(Purpose::LinkState).first(windows).iter().copied().max();
    Overhead {
        probe_pps: Some(per_second(datagrams(Purpose::Probe).sum(windows), windows)),
        link_state_pps: Some(per_second(datagrams(Purpose::LinkState).sum(windows), windows)),
        link_state_peak_pps: Some(per_second(busiest.unwrap_or(0), 1)),
        wire_ratio: ratio(site_bytes, weighted(outcomes, |outcome| outcome.counts.byte_links)),
        bytes_per_payload_byte: ratio(
            all_bytes + weighted(outcomes, |it| it.counts.lost_on_uplinks),
            delivered,
        ),
        site_bytes_per_payload_byte: ratio(site_bytes, delivered),
        cost_per_payload_byte: ratio(cost.sum::<f64>().round() as u64, delivered),
    }
}

/// Over the intervals between readings that lie on the plateau. Several machines' cores add up.
pub fn cpu(machines: &[Machine], zeros: &[Time], up: &Concurrency) -> Cpu {
    let least = (PLATEAU * up.peak() as f64).max(1.0);
    let on_machine = |((run, _), zero): (&Machine, &Time)| {
        let (mut elapsed, mut used, mut call_time) = (0.0, 0.0, 0.0);
        for pair in run.cpu.windows(2) {
            let [before, after] = [pair[0].0, pair[1].0].map(|moment| up.at(moment.0 as Time - zero) as f64);
            if before.min(after) >= least {
                let interval = (pair[1].0 - pair[0].0).0 as f64;
                elapsed += interval;
                used += (pair[1].1 - pair[0].1).0 as f64;
                call_time += interval * (before + after) / 2.0;
            }
        }
        (elapsed > 0.0).then(|| (used / elapsed, call_time / elapsed))
    };
    let readings: Vec<_> = machines.iter().zip(zeros).filter_map(on_machine).collect();
    let cores: f64 = readings.iter().map(|(cores, _)| cores).sum();
    let calls = readings.iter().map(|(_, calls)| calls).sum::<f64>() / readings.len() as f64;
    Cpu { relay_cores: (cores > 0.0).then_some(cores), calls_per_core: (cores > 0.0).then(|| calls / cores) }
}

pub fn of_fault(setting: &Setting, index: usize, outcomes: &[&Outcome]) -> FaultFigures {
    let strike = &setting.faults.strikes[index];
    let those = |hit: bool| {
        let all =
            outcomes.iter().filter_map(move |outcome| Some((outcome.windows[index]?, outcome.head.weight)));
        all.filter(move |(call, _)| call.hit == hit)
    };
    let usable = |(call, weight): (Experience, Weight)| (call.usable, weight);
    FaultFigures {
        kind: strike.struck.action.kind(),
        target: strike.target(setting.scenario),
        at_ms: millis(strike.in_force.start),
        undone_ms: strike.struck.undo.map(|_| millis(strike.in_force.end)),
        window_end_ms: millis(strike.window.end),
        one_of_several: strike.several,
        excuses_recovery: strike.is_excuse,
        calls_hit: setting.faults.calls_hit(index),
        calls_measured: those(true).count() as u64,
        usable_share: share(those(true).map(usable)),
        bystanders_usable_share: share(those(false).map(usable)),
        gap_ms: spread(those(true).map(|(call, weight)| (call.gap, weight)), millis),
        audio_gap_ms: spread(those(true).map(|(call, weight)| (call.audio_gap, weight)), millis),
        lost_per_call: spread(those(true).map(|(call, weight)| (call.lost as i64, weight)), |lost| {
            lost as f64
        }),
        worst_calls: worst(setting, Some(index), outcomes, |call| call.hit),
        worst_bystanders: worst(setting, Some(index), outcomes, |call| !call.hit && !call.usable),
    }
}

/// The calls that fared worst, of those that are `wanted`, in one fault's window or in all.
pub fn worst(
    setting: &Setting,
    fault: Option<usize>,
    outcomes: &[&Outcome],
    wanted: fn(&Experience) -> bool,
) -> Vec<Case> {
    let calls =
        outcomes.iter().filter_map(|outcome| Some((outcome.during(fault).filter(wanted)?, outcome.head)));
    let mut calls: Vec<_> = calls.collect();
    calls.sort_by_key(|(call, _)| (call.usable, Reverse(call.gap)));
    let window = fault.map(|fault| setting.faults.strikes[fault].window);
    calls.iter().take(CASES).map(|(_, head)| Examination::new(head, setting).case(window)).collect()
}
