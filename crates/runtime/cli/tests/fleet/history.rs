//! Past calls, as a support desk looks for them.

use std::fs::{self, File};

use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use serde_json::Value;
use wire::{CallId, UserId};

use crate::admin::fetch;
use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4, repository, succeed};

fn talk(fleet: &Deployment, call: &str, users: &str) {
    fleet.run(&format!("mint --from london --to paris --call {call} --users {users} a.json b.json"));
    Conversation::start(fleet.credentials()).finish();
}

fn found(fleet: &Deployment, arguments: &str) -> Vec<Value> {
    let lines = String::from_utf8(fleet.attempt(&format!("trace --json {arguments}")).stdout).unwrap();
    lines.lines().map(|it| serde_json::from_str(it).unwrap()).collect()
}

fn wait_for(fleet: &Deployment, user: &str, calls: usize) {
    eventually("the calls are recorded", || {
        found(fleet, &format!("--user {user}")).iter().filter(|it| it["is_complete"] == true).count() == calls
    });
}

fn metrics(fleet: &Deployment) -> String {
    fetch("GET", &format!("{}/metrics", fleet.url("london/0")))
}

#[test]
fn a_users_calls_are_found_and_explained_after_every_relay_has_restarted() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--open-admin");
    fleet.start();
    talk(&fleet, "first", "ada bob");
    talk(&fleet, "second", "bob eve");
    wait_for(&fleet, "bob", 2);
    let before = found(&fleet, "--user bob");
    fleet.stop("london/0", SIGKILL);
    fleet.stop("paris/0", SIGTERM);
    fleet.start();

    assert_eq!(found(&fleet, "--user bob --since yesterday"), before);
    assert_eq!(fleet.attempt("trace --user bob --until yesterday").status.code(), Some(1));
    let [call] = &found(&fleet, "--user ada")[..] else { panic!("she made one call") };
    assert_eq!(call["call"], CallId::named("first").to_string());
    assert_eq!(call["parties"][1]["user"], UserId::named("bob").to_string());
    assert!(call["parties"][0]["round_trips"]["last_mile_ms"].as_u64().unwrap() > 0);
    assert_eq!(serde_json::from_str::<Value>(&fleet.run("trace first")).unwrap()["parties"], call["parties"]);
    let (words, hash) = (fleet.run("trace --user ada"), wire::UserId::named("ada"));
    assert_eq!(fleet.attempt(&format!("trace --user {hash}")).status.code(), Some(1), "it is another's name");
    assert_eq!(fleet.run(&format!("trace --user-hash {hash}")).replace(&hash.to_string(), "ada"), words);
    assert!(words.contains("A (ada) received audio") && words.lines().count() < 10, "{words}");

    let folders = ["london/0", "paris/0"].map(|it| fs::read_dir(fleet.file(it, "records")).unwrap());
    let shipped: String =
        folders.into_iter().flatten().map(|it| fs::read_to_string(it.unwrap().path()).unwrap()).collect();
    assert!(shipped.lines().all(|it| serde_json::from_str::<Value>(it).is_ok()) && !shipped.contains("bob"));
    fs::write(fleet.shared("shipped"), shipped).unwrap();
    let input = File::open(fleet.shared("shipped")).unwrap();
    assert_eq!(succeed(fleet.command("trace --user ada --log -").stdin(input)), words);
}

#[test]
fn a_refusal_is_kept_with_its_reason() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.start();
    fleet.run("deny --user eve --wait");
    assert!(!fleet.admits("london/0", "eve"));
    fleet.stop("london/0", SIGTERM);
    fleet.start();
    let [call] = &found(&fleet, "--user eve")[..] else { panic!("she tried one call") };
    assert!(call["refusals"][0]["reason"] == "denied" && call.get("blame").is_none(), "{call}");
    let words = fleet.run(&format!("trace {} --explain", call["call"].as_str().unwrap()));
    assert!(words.contains("was refused by london/0") && words.contains("denied, since"), "{words}");
    assert_eq!(found(&fleet, "--user eve --log fleet/london-0/log"), std::slice::from_ref(call));
}

#[test]
fn a_relay_that_cannot_keep_records_carries_calls_and_says_so() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fs::write(fleet.file("london/0", "records"), "no folder").unwrap();
    fleet.configure("paris/0", |config| config.records.keep_mib = 0);
    fleet.start();
    talk(&fleet, "first", "ada bob");
    wait_for(&fleet, "ada", 1);
    let said = String::from_utf8(fleet.attempt("trace --user ada").stderr).unwrap();
    assert!(said.contains("Calls at london/0 may be missing"), "{said}");
    assert!(!metrics(&fleet).contains("\nmeshline_records_unwritten_total 0\n"));
    eventually("it says why", || fleet.log("london/0").contains("cannot keep call records"));
    assert!(!fleet.file("paris/0", "records").exists());
}

#[test]
fn the_stretches_of_bf85ed7c_give_the_records_that_it_printed() {
    let (fleet, samples) = (Deployment::empty(), repository("tests/formats/records/bf85ed7c"));
    fs::copy(samples.join("stretches.jsonl"), fleet.folder.path().join("old")).unwrap();
    let printed = fs::read_to_string(samples.join("records.jsonl")).unwrap();
    let then = Vec::from_iter(printed.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    assert_eq!(found(&fleet, "--log old"), then);
}

#[test]
fn the_logs_of_61ee3f41_are_read_past_a_torn_line() {
    let (fleet, sample) = (Deployment::empty(), repository("tests/formats/records/61ee3f41/records.jsonl"));
    let sample = fs::read_to_string(sample).unwrap();
    let [first, second] = Vec::from_iter(sample.lines())[..] else { panic!("it has two records") };
    let text = format!("2027-01-08T12:00:03Z  INFO call: call ended usable=true record={first}");
    let json = serde_json::json!({ "message": "call ended", "record": second });
    fs::write(fleet.folder.path().join("old"), format!("{}\n{text}\n{text}\n{json}\n", &text[..300]))
        .unwrap();
    let records = found(&fleet, "--log old");
    assert_eq!(records.len(), 2);
    for (record, then) in records.iter().zip([first, second]) {
        let mut then: Value = serde_json::from_str(then).unwrap();
        then["is_complete"] = (then["parties"].as_array().unwrap().len() == 2).into();
        assert_eq!(*record, then);
    }
    let output = fleet.attempt("trace a8422791b9fcfe65 --explain --log old");
    assert!(
        String::from_utf8_lossy(&output.stdout)
            .starts_with("2027-01-08T12:00:00Z  call a8422791b9fcfe65: 3 s, usable\n")
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("left out 1 lines"));
}

#[test]
fn set_up_times_and_gaps_have_histograms_and_every_metric_explains_itself() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--turn");
    fleet.start();
    talk(&fleet, "first", "ada bob");
    wait_for(&fleet, "ada", 1);
    let metrics = metrics(&fleet);
    let total = |name: &str| -> f64 {
        let series = metrics.lines().filter(|it| it.starts_with(&format!("meshline_calls_{name}")));
        series.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    assert_eq!(total("setup_seconds_count"), 1.0);
    assert_eq!(total("worst_gap_seconds_count"), total("ended_total"));
    assert!(total("setup_seconds_sum") > 0.0 && metrics.contains("meshline_turn_allocated_total"));

    for (name, help) in metrics.lines().filter_map(|it| it.strip_prefix("# HELP ")?.split_once(' ')) {
        let leans_on_another =
            ["Those ", "Of those", "Their ", "Its ", "The same"].iter().any(|it| help.starts_with(it));
        let points_elsewhere = [".md", "[`", "See "].iter().any(|it| help.contains(it));
        assert!(
            help.contains(' ') && !leans_on_another && !points_elsewhere,
            "{name} must say what it counts: {help}"
        );
    }
}

#[test]
fn a_relay_that_cannot_be_asked_is_named() {
    let fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    let mut listing = fleet.listing();
    listing.admin.pop_last();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let said = String::from_utf8(fleet.attempt("trace --user ada").stderr).unwrap();
    assert!(said.contains("Calls at paris/0 may be missing: it has no `admin` URL"), "{said}");
}

/// The first edge has its stretch only in its files, and what the others remember looks complete.
#[test]
fn a_record_has_the_stretch_of_an_edge_that_has_restarted() {
    let mut fleet = Deployment::plan(&["paris", "london", "london"], ipv4, "");
    fleet.start();
    fleet.run("mint --from london --to paris --call one --users ada bob a.json b.json");
    let conversation = Conversation::start(fleet.credentials());
    let trace = |fleet: &Deployment, more| {
        serde_json::from_str::<Value>(&fleet.run(&format!("trace one --json {more}"))).unwrap()
    };
    let first = trace(&fleet, "")[0]["edge"].as_str().unwrap().to_owned();
    fleet.stop(&first, SIGTERM);
    fleet.start();
    conversation.finish();
    wait_for(&fleet, "ada", 1);
    eventually("its legs are gone", || trace(&fleet, "").is_object());
    assert_eq!(trace(&fleet, ""), trace(&fleet, "--since 1h"));
}
