//! Bugs that the sweep found. Each test replays the world in which one showed.

mod admission;
mod clock_offset;
mod control;
mod fallback_sites;
mod judge;
mod overflow;
mod paths;
#[path = "../common/pinned.rs"]
mod pinned;
mod webrtc;
mod webrtc_recovery;

use check::{Report, Verdict};

fn run(text: &str) -> Report {
    pinned::run(&pinned::parse("found", text))
}

/// For a world whose path is only just in time. A last mile counts twice in a packet's age, so with half of each the
/// receivers find the ages that the world's packets really have, and have as little to spare.
fn run_with_half_the_last_miles(text: &str) -> Report {
    run(&match text.contains("access_ms") {
        true => text.replace("access_ms = 25.0", "access_ms = 12.5"),
        false => text.replace("[world]\n", "[world]\naccess_ms = 5.0\n"),
    })
}

fn failures(text: &str) -> Vec<String> {
    pinned::failures(&pinned::parse("found", text))
}
