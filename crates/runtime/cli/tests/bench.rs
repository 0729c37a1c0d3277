//! The benchmark's rigs still fit the programs that they measure. How fast those are is not asked here.

use bench::big::{Fault, Setting, Victim};
use bench::{Access, LastMile, Media, Rig, Role, Spread, Testbed, Wiring};
use wire::Span;

#[test]
fn every_rig_carries_a_few_calls() {
    let edges = [Access::Library, Access::Ice, Access::Turn]
        .map(|access| Role::Edges(access, Spread { servers: 3, lanes: 1 }));
    let best = if Wiring::Veth.check().is_ok() { Wiring::Veth } else { Wiring::Loopback };
    std::thread::scope(|scope| {
        scope.spawn(|| carries_a_few_calls(Wiring::Loopback, Role::LoneEdge(1)));
        if best == Wiring::Veth {
            scope.spawn(|| carries_a_few_calls(Wiring::Xdp, Role::Edges(Access::Ice, Spread::pair(2))));
        }
        for role in [Role::Transit(2), Role::Coturn(3), Role::Sidecar].into_iter().chain(edges) {
            scope.spawn(move || carries_a_few_calls(best, role));
        }
    });
}

#[test]
fn so_does_every_last_mile_to_relays_of_two_lanes() {
    std::thread::scope(|scope| {
        for (last_mile, access) in
            [(LastMile::Lossy, Access::Library), (LastMile::Tcp, Access::Ice), (LastMile::Tls, Access::Turn)]
        {
            scope.spawn(move || {
                carries_them_over(last_mile, Wiring::Loopback, Role::Edges(access, Spread::pair(2)))
            });
        }
    });
}

fn carries_a_few_calls(wiring: Wiring, role: Role) {
    carries_them_over(LastMile::Udp, wiring, role);
}

fn carries_them_over(last_mile: LastMile, wiring: Wiring, role: Role) {
    let bed = Testbed {
        program: env!("CARGO_BIN_EXE_meshline").into(),
        wiring,
        last_mile,
        cores: lab::usable_cores().unwrap(),
    };
    let mut rig = Rig::start(&bed, role, Media::Mixed).unwrap();
    rig.grow(6).unwrap();
    // A reading fails if any packet was wrong.
    let reading = rig.read(Span::from_secs(3)).unwrap();
    assert!(reading.tally.loss() < 0.5 && reading.cores > 0.0, "{role:?}: {reading:?}");
}

#[test]
fn two_rigs_that_swap_cores_both_go_on_carrying_their_calls() {
    // On a small machine they share cores.
    let mut cores = lab::usable_cores().unwrap().into_iter().cycle();
    let [ours, theirs] = [(); 2].map(|()| Testbed {
        program: env!("CARGO_BIN_EXE_meshline").into(),
        wiring: Wiring::Loopback,
        last_mile: LastMile::Udp,
        cores: cores.by_ref().take(3).collect(),
    });
    let rigs = [(&ours, Role::Edges(Access::Ice, Spread::pair(1))), (&theirs, Role::Coturn(2))];
    for reading in bench::compare(rigs, Media::Audio, Some(6), Span::from_secs(2)).unwrap() {
        assert!(reading.tally.loss() < 0.5 && reading.cores > 0.0, "{reading:?}");
    }
}

#[test]
fn a_small_crowd_outlives_the_edge_that_the_big_rig_kills() {
    outlives(Victim::Edge(4));
}

#[test]
fn a_small_crowd_outlives_the_transit_relay_that_the_big_rig_kills() {
    outlives(Victim::Transit);
}

/// Whether the gaps were short, and the run valid, depends on the machine.
fn outlives(victim: Victim) {
    let setting = Setting {
        program: env!("CARGO_BIN_EXE_meshline").into(),
        victim,
        fault: Fault::Kill,
        lanes: 3,
        calls: 12,
        library_calls: 4,
        video: 0.25,
        // A noisy machine must not make them refuse these few.
        refuses_calls: false,
        sites: 6,
        threads: 2,
        spans: [1, 4, 4].map(Span::from_secs),
        logs: None,
    };
    let findings = bench::big::run(&setting).unwrap();
    let [admitted, hit, lost] = findings.calls();
    assert!(admitted == 16 && hit > 0 && lost == 0, "{findings}");
    assert!(findings.messages() > 0 && findings.wrong_answers() == 0, "{findings}");
}

#[test]
fn a_row_finds_its_own_peak_and_says_when_it_is_not_at_it() {
    let out = tempfile::tempdir().unwrap();
    let row = |flags: &[&str]| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_meshline"));
        command.args(["bench", "peak", "two-crash", "--sim", "0.05", "--out"]).arg(out.path());
        let output = command.args(flags).output().unwrap();
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    };
    let (status, table) = row(&[]);
    assert!(table.contains("valid, met") || table.contains("valid, MISSED"), "{table}");
    assert_eq!(status, Some(table.contains("MISSED").into()));

    let (status, table) = row(&["--calls", "4"]);
    assert!(status == Some(2) && table.contains("NOT AT PEAK"), "{table}");
}

#[test]
fn a_few_mean_calls_are_replayed_through_a_cell_and_read_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_meshline"));
    command.args(["bench", "store", "--rate", "20", "--duration", "5", "--dir"]).arg(dir.path());
    let table = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(table.contains("abandoned 0, wrong 0, read back") && !table.contains("read back 0"), "{table}");
}

#[test]
fn the_minting_service_answers_its_benchmark_rightly() {
    let program = std::path::Path::new(env!("CARGO_BIN_EXE_meshline"));
    // A wrong answer is an error.
    assert!(bench::minter::measure(program, 2, Span::from_secs(2).into()).unwrap().calls_per_s > 0.0);
}
