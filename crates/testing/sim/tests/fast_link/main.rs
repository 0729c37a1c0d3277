//! A link that is far faster, and runs far longer, than any in the sweep: its counters pass 16 and 31 bits.

use std::path::Path;

use check::Verdict;
use relay::Policy;
use scenario::{Atlas, Scenario};

/// Recovery is not checked: after the restart, video takes up to 2.5 s to return (journal/decisions/testing/a-stricter-judge.md).
#[test]
fn a_trunk_that_has_carried_gigabytes_keeps_all_audio_through_a_restart_and_congestion() {
    let scenario = Scenario::parse(include_str!("gigabit.toml"), Path::new("gigabit"), Atlas::built_in());
    let (run, recordings) = meshline_sim::run(&scenario.unwrap(), Policy::default(), 4, &mut ());
    let report = check::judge(&run, &recordings);
    let bytes = run.network.links.values().map(|link| link.bytes()).min();
    assert!(bytes > Some(1 << 31), "{bytes:?}");
    assert_eq!(report.all.calls.audio_usable_share, Some(1.0), "{report}");
    assert!(report.all.video.delivered_share > Some(0.9), "{report}");
    assert_eq!([report.promises.at_most_once, report.promises.control], [Verdict::Held; 2], "{report}");
}
