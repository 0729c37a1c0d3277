//! Bugs that the sweep found. Each test replays the world in which one showed.

mod admission;
mod clock_offset;
mod control;
mod fallback_sites;
mod fault_table;
mod judge;
mod long_links;
mod overflow;
mod paths;
#[path = "../common/pinned.rs"]
mod pinned;
mod sites;
mod unheard_faults;
mod webrtc;
mod webrtc_recovery;

use check::{Report, Verdict};
use pinned::{fails_at_most, held, outcome};
use scenario::Scenario;

fn run(text: &str) -> Report {
    pinned::run(&pinned::parse("found", text))
}

/// For a world whose path is only just in time. A last mile counts twice in a packet's age, so with half of each the
/// receivers find the ages that the world's packets really have, and have as little to spare.
fn run_with_half_the_last_miles(text: &str) -> Report {
    run(&with_half_the_last_miles(text))
}

fn with_half_the_last_miles(text: &str) -> String {
    match text.contains("access_ms") {
        true => text.replace("access_ms = 25.0", "access_ms = 12.5"),
        false => text.replace("[world]\n", "[world]\naccess_ms = 5.0\n"),
    }
}

/// The same world on its own seed, and then on so many others.
fn on_more_seeds(text: &str, seeds: u64) -> impl Iterator<Item = Report> {
    let own = text.lines().find(|line| line.starts_with("seed =")).unwrap();
    let others = (1..=seeds).map(move |seed| text.replace(own, &format!("seed = {seed}")));
    [text.to_owned()].into_iter().chain(others).map(|text| run(&text))
}

fn nudges(text: &str) -> impl Iterator<Item = Scenario> + use<> {
    pinned::nudges(pinned::parse("found", text))
}

/// The reports of a world and of its nudges, without end.
fn runs(text: &str) -> impl Iterator<Item = Report> + use<> {
    nudges(text).map(|world| pinned::run(&world))
}

fn failures(text: &str) -> Vec<String> {
    pinned::failures(&pinned::parse("found", text))
}
