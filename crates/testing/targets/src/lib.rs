//! The fuzz targets. Each takes arbitrary bytes, and panics only if Meshline is at fault.
//!
//! `tests/fuzz/` drives them with libFuzzer, and this crate's test replays its corpus.

mod client_report;
mod files;
mod hop;
mod ice;
mod overlay;
mod party;
mod publishing;
mod script;
mod turn;

/// A fuzz target.
pub type Target = fn(&[u8]);

/// Every target, under the name of its folder in `tests/fuzz/corpus`.
pub const TARGETS: [(&str, Target); 15] = [
    ("datagram", hop::datagram),
    ("trunk", hop::trunk),
    ("edge", overlay::edge),
    ("signals", overlay::signals),
    ("caller", party::caller),
    ("turn", turn::turn),
    ("ice", ice::ice),
    ("report", client_report::client_report),
    ("token", files::token),
    ("config", files::config),
    ("directory", files::directory),
    ("signed", publishing::signed_file),
    ("spread", publishing::spread),
    ("join", publishing::join),
    ("scenario", files::scenario),
];
