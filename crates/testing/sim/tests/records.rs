//! The records of stock clients' calls that end in silence, while their floating addresses move.

use std::path::Path;

use meshline_sim::Watcher;
use relay::{CallRecord, Policy, Stretch};
use scenario::{Atlas, Scenario};

struct Log(Vec<Stretch>);

impl Watcher for Log {
    fn logged(&mut self, stretch: Stretch) {
        self.0.push(stretch);
    }
}

/// Short calls come and go, while the relays of both sites meet faults of this `kind` in turn. Each record must be that of a
/// call which began then, and lasted about as long.
fn assert_true_lengths(client: &str, kind: &str) {
    let fault =
        |(at_s, relay)| format!("{{ at_s = {at_s}, kind = '{kind}', target = '{relay}', for_s = 2 }}");
    let faults = [(10, "london/0"), (12, "paris/1"), (25, "london/1"), (28, "paris/0")].map(fault).join(",");
    let text = format!(
        "seed = 3\nduration_s = 70\nfault = [{faults}]\nworld.sites = ['london', 'paris', 'new-york']
        world.relay_mbps = 1000\nworld.link_mbps = 1000\nworld.floating_addresses = 2\nworld.relays_per_site = 2
        [[calls]]\nname = 'all'\ncount = 3\nfrom = 'london'\nto = 'paris'\nmean_length_s = 5\nclient = '{client}'"
    );
    let (scenario, mut log) =
        (Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap(), Log(vec![]));
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut log);
    let (calls, mut records) = (check::judge(&run, &recordings).verdicts, relay::merge(&log.0));
    // A pair of TURN addresses that carried only checks has a record too.
    records.retain(|it| it.parties.iter().any(|it| it.at_edge.audio.received >= 25) || client != "turn");
    let zero_s = records.iter().map(|it| it.began).min().unwrap() as f64 - calls[0].from_ms / 1e3;
    // Dates are whole seconds, and a party that fell silent within a second of a move counts as there.
    let is_true = |record: &CallRecord| {
        calls.iter().any(|call| {
            (record.began as f64 - zero_s - call.from_ms / 1e3).abs() <= 2.0
                && (record.seconds as f64 - (call.until_ms - call.from_ms) / 1e3).abs() <= 2.0
        })
    };
    let untrue = Vec::from_iter(records.iter().filter(|it| !is_true(it)));
    assert!(records.len() >= 15 && untrue.is_empty(), "{} records: {untrue:?}", records.len());
}

#[test]
fn a_crash_does_not_lengthen_a_call_of_ice_that_has_ended() {
    assert_true_lengths("webrtc", "crash");
}

#[test]
fn nor_does_a_drain() {
    assert_true_lengths("webrtc", "drain");
}

#[test]
fn nor_does_a_crash_lengthen_one_by_turn() {
    assert_true_lengths("turn", "crash");
}

#[test]
fn nor_a_drain() {
    assert_true_lengths("turn", "drain");
}
