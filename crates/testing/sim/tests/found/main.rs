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

fn failures(text: &str) -> Vec<String> {
    pinned::failures(&pinned::parse("found", text))
}
