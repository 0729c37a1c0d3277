//! Prints the tables of the journal's entries on trunks.
//!
//! `cargo run --release -p meshline-trunk --example trade_offs -- repair|detection|congestion [SEED]`

#[allow(dead_code)]
#[path = "../tests/stories/rig/mod.rs"]
mod rig;

use meshline_trunk::{Health, Settings};
use rig::*;
use wire::{Rate, Span};

fn main() {
    let mut arguments = std::env::args().skip(1);
    let table = arguments.next();
    let seed = arguments.next().and_then(|seed| seed.parse().ok()).unwrap_or(1_000);
    match table.as_deref() {
        Some("repair") => [(150, 37), (1, 0)].into_iter().for_each(|calls| repair(calls, seed)),
        Some("detection") => detection(seed),
        Some("congestion") => congestion(seed),
        _ => eprintln!("say which table: repair, detection or congestion"),
    }
}

/// Prints one row for each case, working on them side by side.
fn print_rows<T: Sync>(cases: &[T], row: impl Fn(&T) -> String + Sync) {
    for cases in cases.chunks(8) {
        std::thread::scope(|scope| {
            let rows: Vec<_> = cases.iter().map(|case| scope.spawn(|| row(case))).collect();
            rows.into_iter().for_each(|row| println!("| {} |", row.join().expect("a row failed")));
        });
    }
}

fn median_and_worst(mut times: Vec<Span>) -> String {
    times.sort_unstable();
    format!("{:.0} / {:.0}", times[times.len() / 2].as_millis_f64(), times[times.len() - 1].as_millis_f64())
}

fn repair((calls, video): (u64, u64), seed: u64) {
    println!("\n{calls} calls, {video} with video.\n");
    println!(
        "| round trip | loss | lost, % | p99, ms | bytes for each byte of payload |\n|---|---|---|---|---|"
    );
    let losses = [(0.001, 0), (0.01, 0), (0.05, 0), (0.1, 0), (0.2, 0), (0.05, 15)];
    let cases: Vec<_> =
        [20, 72, 145, 290].into_iter().flat_map(|rtt| losses.map(|loss| (rtt, loss))).collect();
    print_rows(&cases, |&(rtt, (loss, burst))| {
        let conditions = Conditions { loss, burst: ms(burst), jitter: ms(2), ..path(rtt) };
        let mut rig = Rig::relays(conditions, seed);
        let (since, before) = (rig.now, rig.bytes());
        rig.start_calls(calls, video);
        rig.run(Span::from_secs(if calls > 1 { 15 } else { 600 }));
        let tally = rig.finish(since);
        let (lost, p99) = (tally.lost * 100.0, tally.p99.as_millis_f64());
        let ratio = (rig.bytes() - before) as f64 / tally.payload as f64;
        let bursts = if burst > 0 { " in bursts" } else { "" };
        format!("{rtt} | {}%{bursts} | {lost:.3} | {p99:.0} | {ratio:.2}", loss * 100.0)
    });
}

fn detection(seed: u64) {
    println!("Median / worst ms from when an answer was due until Silent, of 20 cuts; then false alarms in");
    println!("the first two minutes of each trouble, both ends together.\n");
    println!("| calls | margin | clean | after bursts | 0.1% | 10% | 5% in bursts | 20 ms jitter | stalls |");
    println!("|---|---|---|---|---|---|---|---|---|");
    let clean = Conditions { loss: 0.001, ..path(72) };
    let bursts = Conditions { loss: 0.05, burst: ms(15), ..clean };
    let cases: Vec<_> =
        [40, 1].into_iter().flat_map(|calls| [5, 10, 25, 50, 100].map(|m| (calls, m))).collect();
    print_rows(&cases, |&(calls, margin)| {
        let working = |conditions: Conditions, seed| {
            let mut rig = Rig::relays_with(clean, Settings { margin: ms(margin) }, seed);
            rig.start_calls(calls, 0);
            rig.run(ms(10_000));
            rig.flattery = ms(15);
            rig.set_path(conditions);
            rig
        };
        let times = [clean, bursts].map(|conditions| {
            let cut = |trial| {
                let mut rig = working(conditions, seed + trial);
                rig.run(ms(5_000 + trial));
                rig.run_until(|rig| rig.health(NEAR) < Health::Silent);
                rig.ends[NEAR].wire.conditions = Conditions { loss: 1.0, ..clean };
                rig.run_until(|rig| rig.health(NEAR) == Health::Silent) - ms(72)
            };
            median_and_worst((0..20).map(cut).collect())
        });
        let troubles =
            [clean, Conditions { loss: 0.1, ..clean }, bursts, Conditions { jitter: ms(20), ..clean }];
        let alarms =
            troubles.map(|trouble| (trouble, 0)).into_iter().chain([(clean, 40)]).map(|(trouble, stall)| {
                let mut rig = working(trouble, seed);
                for turn in 0..1_200 {
                    rig.pause(FAR, ms(stall) * (wire::mix(seed, turn) % 100) / 100);
                    rig.run(ms(100));
                }
                rig.ends.iter().map(|end| end.endpoint.counters().silences).sum::<u64>().to_string()
            });
        format!("{calls} | {margin} | {} | {}", times.join(" | "), alarms.collect::<Vec<_>>().join(" | "))
    });
    let edge_dies = |trial| {
        let mut rig = Rig::access(path(20), seed + trial);
        rig.start_calls(1, 0);
        rig.run(ms(5_000 + trial));
        rig.pause(FAR, ms(9_000));
        rig.run_until(|rig| rig.health(NEAR) == Health::Silent)
    };
    println!("\nA caller, after its edge died: {} ms.", median_and_worst((0..200).map(edge_dies).collect()));
}

fn congestion(seed: u64) {
    println!(
        "Median / worst ms beyond a round trip until the cut, of 20 runs; least and most estimate, over the load.\n"
    );
    println!("| calls | capacity over load | ms | estimate | not found after 5 s |\n|---|---|---|---|---|");
    let shares = [0.1, 0.5, 0.8, 0.95, 0.98];
    let cases: Vec<_> =
        [400, 40, 4].into_iter().flat_map(|calls| shares.map(|share| (calls, share))).collect();
    print_rows(&cases, |&(calls, share)| {
        let report = |trial| {
            let mut rig = Rig::relays(Conditions { loss: 0.001, ..path(72) }, seed + trial);
            rig.estimate(Rate::from_mbps(1_000.0));
            rig.start_calls(calls, calls / 4);
            rig.run(ms(2_000));
            let before = rig.ends[NEAR].wire.bytes;
            rig.run(ms(2_000));
            let (load, began) = (Rate::of(rig.ends[NEAR].wire.bytes - before, ms(2_000)), rig.now);
            rig.ends[NEAR].wire.conditions.rate = Some(load.scaled(share));
            let is_out_of_time = |rig: &Rig| rig.now - began > ms(5_000);
            let took = rig.run_until(|rig| rig.is_limited() || is_out_of_time(rig));
            rig.run_until(|rig| rig.limit().is_some() || is_out_of_time(rig));
            rig.limit().map(|limit| (took - ms(72), limit.0 as f32 / load.0 as f32))
        };
        let (times, mut delivered): (Vec<_>, Vec<_>) = (0..20).filter_map(report).unzip();
        delivered.sort_by(f32::total_cmp);
        let (Some(least), Some(most), missed) = (delivered.first(), delivered.last(), 20 - times.len())
        else {
            return format!("{calls} | {share} | | | 20");
        };
        format!("{calls} | {share} | {} | {least:.2} to {most:.2} | {missed}", median_and_worst(times))
    });
}
