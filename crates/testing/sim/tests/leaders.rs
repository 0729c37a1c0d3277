//! A site keeps its leader on hosts that are often late, and replaces one that has died.

use std::path::Path;

use meshline_sim::{Happening, Watcher};
use relay::{Notice, Policy};
use scenario::{Atlas, Scenario};
use wire::{RelayId, Span};

/// The stalls are those of `noisy-hosts.toml`, and now and then a much longer one.
const LATE_HOSTS: &str = r#"
seed = 1
duration_s = 20
calls = [{ name = "all", count = 60, from = "any", to = "any", video_share = 0.1 }]
stall = [{ of = "relay", every_s = 0.125, longest_ms = 50 }, { of = "relay", every_s = 3, longest_ms = 250 }]
world = { sites = ["london", "new-york", "frankfurt"], relays_per_site = 3, relay_mbps = 400, link_mbps = 400 }
"#;

/// Who led when the calls began, and who became a leader afterwards, and when.
#[derive(Default)]
struct Leaders {
    first: Vec<RelayId>,
    later: Vec<(Span, RelayId)>,
}

impl Watcher for Leaders {
    fn happened(&mut self, since_zero: Option<Span>, what: Happening<'_>) {
        let Happening::Notice(relay, &Notice::Leader { leading }) = what else { return };
        match (since_zero, leading) {
            (None, true) => self.first.push(relay),
            (None, false) => self.first.retain(|&other| other != relay),
            // The runner restarts dead relays when the scenario is over.
            (Some(at), true) if at < Span::from_secs(20) => self.later.push((at, relay)),
            (Some(_), _) => {}
        }
    }
}

fn run(faults: &str) -> (Scenario, Leaders) {
    let scenario =
        Scenario::parse(&[LATE_HOSTS, faults].concat(), Path::new("test"), Atlas::built_in()).unwrap();
    let mut leaders = Leaders::default();
    meshline_sim::run(&scenario, Policy::default(), 1, &mut leaders);
    (scenario, leaders)
}

#[test]
fn late_hosts_change_no_leader_and_a_death_changes_one_within_a_second() {
    let (scenario, Leaders { first, later }) = run("");
    assert_eq!((first.len(), later), (3, vec![]));

    let target = scenario.world.relay_name(first[0]);
    let (_, Leaders { later, .. }) =
        run(&format!("fault = [{{ at_s = 10, kind = 'crash', target = '{target}' }}]"));
    let [(at, successor)] = later[..] else { panic!("{later:?}") };
    assert!(successor.site == first[0].site && (10..11).contains(&(at.0 / 1_000_000)), "{later:?}");
}
