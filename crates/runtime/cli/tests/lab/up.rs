//! `meshline lab up`, `fault` and `call`, with `meshline connect` as the callers.

use std::time::Duration;

use crate::harness::{Lab, eventually, meshline, processes_in, signal, take_turn};

/// Two access legs of 15 ms and half of the round trip, with 2 ms below for rounding and 15 above for relays.
const DIRECT: std::ops::Range<u128> = 58..75;
const THROUGH_PARIS: std::ops::Range<u128> = 108..125;

#[test]
fn an_outside_call_feels_the_distance_and_outlives_a_cut_and_a_crash() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let [mut a, b] = lab.call("london", "new-york");
    assert_eq!(a.event("admitted")["path"], serde_json::json!(["london", "new-york"]));
    b.event("admitted");
    a.reaches(&b, DIRECT);
    b.reaches(&a, DIRECT);

    lab.fault(r#"kind = "cut", target = ["london", "new-york"]"#);
    a.reaches(&b, THROUGH_PARIS);

    // A relay is busy only while media passes.
    let struck = std::thread::scope(|scope| {
        let fault = scope.spawn(|| lab.fault(r#"kind = "crash", target = "busiest-edge", for_s = 2"#));
        while !fault.is_finished() {
            a.ping(&b);
        }
        fault.join().unwrap()
    });
    let name = struck.strip_prefix("crash ").unwrap().into();
    let killed = lab.relay(&name)["pid"].clone();
    a.reaches(&b, THROUGH_PARIS);
    eventually("a new process", || Some(lab.relay(&name)).filter(|relay| relay["pid"] != killed));

    a.command(r#"{"send": "still here"}"#);
    assert_eq!(b.event("control")["body"], "still here");
}

#[test]
fn a_caller_whose_site_is_dark_crosses_the_link_to_another() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let [a, b] = lab.call("london", "paris");
    a.event("admitted");
    lab.fault(r#"kind = "outage", target = "london""#);
    a.reaches(&b, 48..65);

    lab.fault(r#"kind = "partition", sides = [["london"], ["paris", "new-york"]]"#);
    assert_eq!([a.ping(&b), b.ping(&a)], [None, None]);
}

#[test]
fn two_labs_run_at_once_and_a_fault_in_one_is_not_felt_in_the_other() {
    let _turn = take_turn();
    let labs = [(); 2].map(|()| Lab::start(&["--redb"]));
    let calls = labs.each_ref().map(|lab| lab.call("london", "new-york"));
    calls.iter().for_each(|[a, b]| a.reaches(b, DIRECT));

    labs[0].fault(r#"kind = "cut", target = ["london", "new-york"]"#);
    calls[0][0].reaches(&calls[0][1], THROUGH_PARIS);
    calls[1][0].reaches(&calls[1][1], DIRECT);

    let scenario = labs[0].dir.parent().unwrap().join("world.toml");
    let third = meshline().args(["lab", "up"]).arg(scenario).arg("--dir").arg(&labs[0].dir).output().unwrap();
    assert!(String::from_utf8_lossy(&third.stderr).contains("another lab is running"));
}

#[test]
fn nothing_is_left_running_however_the_lab_ends() {
    let _turn = take_turn();
    for ending in ["INT", "TERM", "KILL"] {
        let mut lab = Lab::start(&[]);
        let cluster = lab.cluster();
        signal("STOP", cluster["relays"][0]["pid"].as_u64().unwrap());
        signal("KILL", cluster["relays"][1]["pid"].as_u64().unwrap());
        lab.fault(r#"kind = "store-pause", target = "any""#);
        eventually("the death to be listed", || {
            (lab.cluster()["relays"][1]["running"] == false).then_some(())
        });
        assert!(processes_in(&lab.dir) >= 5);

        signal(ending, lab.process.0.id().into());
        let status = lab.process.0.wait().unwrap();
        if ending == "KILL" {
            eventually("every process to end", || (processes_in(&lab.dir) == 0).then_some(()));
        } else {
            assert!(status.success() && processes_in(&lab.dir) == 0);
        }
    }
}

#[test]
fn a_fault_that_can_not_start_says_why() {
    let _turn = take_turn();
    let mut lab = Lab::start(&["--redb"]);
    lab.cluster();
    let complaint = |lab: &Lab, line| {
        let output = lab.try_fault(line);
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(complaint(&lab, r#"kind = "crash", target = "atlantis/0""#).contains("atlantis"));
    assert!(complaint(&lab, r#"kind = "cut", target = "busiest""#).contains("resolved to nothing"));

    lab.process.0.kill().unwrap();
    std::thread::sleep(Duration::from_millis(200));
    assert!(complaint(&lab, r#"kind = "crash", target = "any""#).contains("no lab is up"));
}

#[test]
fn without_etcd_messages_are_acknowledged_after_every_relay_of_the_stores_site_has_died() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let cluster = lab.cluster();
    for relay in cluster["relays"].as_array().unwrap().iter().filter(|relay| relay["site"] == "london") {
        signal("KILL", relay["pid"].as_u64().unwrap());
    }
    let [mut a, b] = lab.call("paris", "new-york");
    a.command(r#"{"send": "still here"}"#);
    assert_eq!(b.event("control")["body"], "still here");
    assert_eq!(a.event("acked")["seq"], 1);
}

#[test]
fn a_store_fault_empties_the_disk_that_the_one_file_mailbox_is_on() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    lab.cluster();
    let hosts = std::fs::read_dir(lab.dir.join("hosts")).unwrap();
    let mut files = hosts.map(|host| host.unwrap().path().join("disk/cell-0.redb"));
    let file = files.find(|file| file.exists()).expect("the file is on a store's disk");
    let neighbour = file.with_extension("neighbour");
    std::fs::write(&neighbour, "").unwrap();
    lab.fault(r#"kind = "store-crash", target = "all", disk = "empty", for_s = 1"#);
    eventually("a new file", || (!neighbour.exists() && file.exists()).then_some(()));
}
