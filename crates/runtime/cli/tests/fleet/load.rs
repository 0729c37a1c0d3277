//! `load`, `check --faults` and `netem`, with one machine standing for several.

use std::fs;
use std::thread::{scope, sleep};
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::deployment::{Deployment, ipv4};

const SCENARIO: &str = r#"
duration_s = 10
calls = [{ name = "all", count = 16, from = "london", to = "paris", ramp_s = 1, control_per_s = 2 }]
fault = [
  { at_s = 2, kind = "caller-roam", target = "all", share = 0.5 },
  { at_s = 5, kind = "crash", target = "any:paris" },
]

[world]
sites = ["london", "paris"]
relays_per_site = 2
relay_mbps = 1000
link_mbps = 100
link = [{ between = ["london", "paris"], rtt_ms = 9, loss_percent = 0.5 }]
"#;

/// The fleet numbers its sites the other way round from the scenario, and its first relay keeps the mail.
fn fleet() -> Deployment {
    let fleet = Deployment::plan(&["paris", "paris", "london", "london"], ipv4, "");
    fs::write(fleet.folder.path().join("scenario.toml"), SCENARIO).unwrap();
    fleet
}

#[test]
fn hosts_that_never_confer_make_one_run_which_is_judged_with_the_faults_imposed_on_it() {
    let mut fleet = fleet();
    fleet.start();
    let now = || UNIX_EPOCH.elapsed().unwrap();
    let start = Duration::from_secs(now().as_secs() + 4);
    let shards = ["london --shard 0/2 --out a", "london --shard 1/2 --out b", "paris --out c"];
    let crashed = scope(|scope| {
        for shard in shards {
            let fleet = &fleet;
            scope.spawn(move || {
                fleet.run(&format!("load scenario.toml --start {} --sites {shard}", start.as_secs()))
            });
        }
        sleep(start + Duration::from_secs(5) - now());
        let crashed = now() - start;
        fleet.signal("paris/1", Signal::SIGKILL);
        crashed.as_secs_f64()
    });

    let file = |name| fleet.folder.path().join(name);
    let imposed = format!("fault = [{{ at_s = {crashed}, kind = 'crash', target = 'paris/1' }}]");
    fs::write(file("imposed.toml"), imposed).unwrap();
    // A busy machine can make the run invalid, so the exit status says nothing here.
    let judge = |arguments: &str| -> Value {
        fleet.attempt(&format!("check {arguments} --out all"));
        serde_json::from_slice(&fs::read(file("all/report.json")).unwrap()).unwrap()
    };
    let report = judge("a b c --faults imposed.toml");
    assert_eq!([&report["calls"]["offered"], &report["calls"]["admitted"]], [16, 16]);
    assert_eq!(report["calls"]["dropped"], 0);
    assert_eq!(report["promises"]["control"], "held");
    assert_eq!([&report["media"]["duplicates"], &report["media"]["foreign"]], [0, 0]);
    let faults = report["faults"].as_array().unwrap();
    assert_eq!(faults.iter().map(|fault| &fault["kind"]).collect::<Vec<_>>(), ["caller-roam", "crash"]);
    assert_eq!(faults[0]["calls_hit"], 8);
    for figure in [&faults[1]["calls_hit"], &report["clocks"]["error_ms"], &report["cpu"]["relay_cores"]] {
        assert!(figure.as_f64().unwrap() > 0.0, "{report}");
    }
    assert!(fs::read_to_string(file("b/relays.csv")).unwrap().contains("\nlondon/1,"));

    assert!(judge("a b c")["invalid"].to_string().contains("--faults"));
    assert!(
        judge("a c --faults imposed.toml")["invalid"].to_string().contains("lack one party's party record")
    );
    let vague = fleet.attempt("check a b c --faults scenario.toml");
    assert!(String::from_utf8_lossy(&vague.stderr).contains("name its real target"));
}

#[test]
fn netem_rules_send_each_far_host_through_its_link_and_leave_the_near_ones_alone() {
    let fleet = fleet();
    let rules = fleet.run("netem scenario.toml --site london --device wan --also 2001:db8::7=paris");
    let link =
        "dev wan parent 1:3 handle 3: netem limit 10206 delay 4500us 0us loss 0.5000% rate 100000000bit";
    assert!(rules.contains(link) && rules.contains("2001:db8::7/128 flowid 1:3"), "{rules}");
    let directory = fleet.listing().directory;
    for relay in directory.relays() {
        let filter = format!("dst {}/32 flowid 1:3", directory.member(relay).unwrap().address.ip());
        assert_eq!(rules.contains(&filter), directory.site_name(relay.site) == "paris", "{rules}");
    }
}
