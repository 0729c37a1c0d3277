//! What operators see.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::{Command, Stdio};
use std::time::Duration;

use daemon::LogFormat;
use daemon::admin::Client;
use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use serde_json::Value;
use wire::CallId;

use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4, repository, succeed};

fn url(fleet: &Deployment) -> String {
    fleet.listing().admin.into_inner().into_values().next().unwrap()
}

pub fn fetch(method: &str, url: &str) -> String {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let request = ureq::http::Request::builder().method(method).uri(url).body("").unwrap();
    agent.run(request).unwrap_or_else(|error| panic!("{url}: {error}")).body_mut().read_to_string().unwrap()
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn a_call_can_be_followed_while_it_lasts_and_leaves_a_record() {
    let mut fleet = Deployment::plan(&["london", "paris", "toronto"], ipv4, "--lanes 2");
    let homes = ["london/0", "paris/0"];
    homes.into_iter().for_each(|relay| fleet.configure(relay, |config| config.log = LogFormat::Json));
    fleet.start();
    assert!(fleet.run("status").contains("3 of 3 relays are ready"));
    assert!(fleet.run("route london paris").contains("london > "));
    let route = json(&fleet.run("route london paris --json"));
    let hops = |path: &str| route[path].as_array().unwrap().len();
    assert_eq!(hops("primary") + hops("backup"), 3, "one goes direct, and the other by Toronto");

    let call = Conversation::start(fleet.mint("london", "paris"));
    let id = CallId::named(&call.call);
    assert!(fleet.run(&format!("trace {} --explain", call.call)).contains("edge paris/0"));
    assert_eq!(json(&fleet.run(&format!("trace {}", call.call)))[0]["stage"], "admitted");
    let legs = json(&fleet.run(&format!("trace {id} --json --dir fleet")));
    assert_eq!([&legs[0]["edge"], &legs[1]["edge"]], ["london/0", "paris/0"]);

    let london = fleet.admin("london/0");
    london.start_census().unwrap();
    call.finish();
    let sightings = london.take_census().unwrap();
    assert!(matches!(&sightings[..], [seen] if seen.call == id && seen.own_caller && !seen.links.is_empty()));

    let logs = || homes.map(|relay| fleet.log(relay)).concat();
    eventually("both stretches are logged", || logs().matches("stretch ended").count() == 2);
    let record = json(&fleet.run(&format!("trace {id}")));
    fs::write(fleet.shared("all.log"), logs()).unwrap();
    assert_eq!(json(&fleet.run("trace --log fleet/all.log")), record);
    assert_eq!([&record["call"], &record["parties"][0]["ending"]], [&id.to_string(), "hung-up"]);
    assert!(record["parties"][1]["at_far_edge"]["audio"]["received"].as_u64().unwrap() > 0);

    fleet.stop("toronto/0", SIGKILL);
    assert_eq!(fleet.attempt("status").status.code(), Some(1));
    let is_alarm = |text: &str| text.contains("toronto/0") && !text.contains("good");
    eventually("it is noticed", || london.notices().unwrap().iter().any(|notice| is_alarm(&notice.text)));
}

#[test]
fn a_call_whose_relays_logged_no_stretch_has_a_record_that_says_unknown() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let logs = || ["london/0", "paris/0"].map(|relay| fleet.log(relay)).concat();
    eventually("both admissions are logged", || logs().matches("party admitted").count() == 2);
    fs::write(fleet.shared("all.log"), logs()).unwrap();
    let record = json(&fleet.run("trace --log fleet/all.log"));
    assert_eq!([&record["call"], &record["blame"]], [&CallId::named(&call.call).to_string(), "unknown"]);
    assert!(fleet.run("trace --log fleet/all.log --explain").contains("B was admitted at paris/0"));
    let history = |query| fetch("POST", &format!("{}/v1/history{query}", url(&fleet)));
    eventually("it is in the files", || history("?admissions").contains("admission"));
    assert!(!history("").contains("admission"), "0.2.0 can't read those");

    // Nor is it usable if the stretch of only one party is left.
    call.finish();
    eventually("a stretch is logged", || fleet.log("london/0").contains("stretch ended"));
    fs::write(fleet.shared("all.log"), fleet.log("london/0")).unwrap();
    assert_ne!(json(&fleet.run("trace --log fleet/all.log"))["blame"], Value::Null);
}

#[test]
fn a_drained_relay_is_still_a_proxy_and_no_room_in_a_plan_from_an_old_folder() {
    let mut fleet = Deployment::plan(&["london", "london"], ipv4, "");
    fleet.start();
    fs::copy(fleet.shared("directory.toml"), fleet.shared("old.toml")).unwrap();
    fs::write(fleet.shared("calls.csv"), "from,to,calls\nlondon,london,10\n").unwrap();
    let plan = || fleet.attempt("plan fleet/calls.csv --measured --directory fleet/old.toml").status.code();
    assert_eq!(plan(), Some(0));
    fleet.run("drain --wait --relay london/0");
    assert_eq!(plan(), Some(1));
    let metrics = fetch("GET", &format!("{}/metrics", fleet.url("london/0")));
    assert!(metrics.contains("meshline_mailbox_proxy{cell=\"0\"} 1"), "{metrics}");
}

#[test]
fn route_shows_a_path_only_while_a_new_call_is_admitted() {
    let mut fleet = Deployment::plan(&["london mbps=2", "paris"], ipv4, "");
    fleet.start();
    let mut calls = Vec::new();
    let refusal = loop {
        let shown = fleet.attempt("route paris london");
        let call =
            fleet.mint("paris", "london").map(|it| sdk::Call::join(&it, sdk::Config::default()).unwrap());
        let mut events = std::iter::from_fn(|| call[0].next_event(Some(Duration::from_secs(20))));
        let verdict =
            events.find(|it| matches!(it, sdk::Event::Admitted(_) | sdk::Event::Refused(_))).unwrap();
        assert_eq!(
            shown.status.success(),
            matches!(verdict, sdk::Event::Admitted(_)),
            "after {} calls",
            calls.len()
        );
        if !shown.status.success() {
            break String::from_utf8(shown.stdout).unwrap();
        }
        calls.push(call);
    };
    assert!(!calls.is_empty() && refusal.contains("no room on the relays at london"), "{refusal}");
    fleet.run("drain --wait --site london");
    assert!(
        String::from_utf8_lossy(&fleet.attempt("route paris london").stderr).contains("london is drained")
    );
}

#[test]
fn a_command_whose_reader_has_gone_keeps_its_verdict_and_one_whose_disk_is_full_fails() {
    let fleet = Deployment::plan(&["london"], ipv4, "");
    let status = |output: Stdio| fleet.command("status").stdout(output).output().unwrap().status.code();
    assert_eq!(status(Stdio::null()), Some(1));
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(status(writer.into()), Some(1));
    assert_eq!(status(File::create("/dev/full").unwrap().into()), Some(2));
}

#[test]
fn promtool_accepts_the_metrics_and_the_alerts_which_name_only_real_ones() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let _call = Conversation::start(fleet.mint("london", "paris"));
    let (metrics, file) = (fetch("GET", &format!("{}/metrics", url(&fleet))), fleet.shared("metrics"));
    fs::write(&file, &metrics).unwrap();
    succeed(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(file).unwrap()));
    assert!(metrics.contains("\nmeshline_callers 1\n"));

    succeed(Command::new("promtool").args(["check", "rules"]).arg(repository("deploy/alerts.yml")));
    let alerts = fs::read_to_string(repository("deploy/alerts.yml")).unwrap();
    let runbook = fs::read_to_string(repository("docs/operate/runbook.md")).unwrap();
    for word in alerts.split(|fragment: char| !fragment.is_alphanumeric() && fragment != '_') {
        assert!(
            !word.starts_with("meshline_") || metrics.contains(&format!("# TYPE {word} ")),
            "no metric {word}"
        );
        assert!(!word.starts_with("Meshline") || runbook.contains(word), "the runbook lacks {word}");
    }
}

#[test]
fn stores_that_do_not_serve_show_in_the_status_and_the_metrics() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    let mut endpoints = Vec::from_iter((0..3).map(|_| ipv4().to_string()));
    endpoints.sort();
    let expected = format!("stores of cell 0 that do not serve: 3 ({})", endpoints.join(", "));
    fleet.configure("london/0", |config| config.mailbox[0].store = mailbox::Config::etcd(endpoints));
    fleet.start();
    eventually("the status says so", || {
        String::from_utf8_lossy(&fleet.attempt("status").stdout).contains(&expected)
    });
    let metrics = fetch("GET", &format!("{}/metrics", url(&fleet)));
    assert!(metrics.contains("\nmeshline_mailbox_stores_out{cell=\"0\"} 3\n"));
}

#[test]
fn the_openapi_description_matches_the_answers() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let (call, url) = (Conversation::start(fleet.mint("london", "paris")), url(&fleet));
    let description = json(&fetch("GET", &format!("{url}/openapi.json")));
    let keys = |object: &Value| object.as_object().unwrap().keys().cloned().collect::<BTreeSet<_>>();
    for (path, operations) in description["paths"].as_object().unwrap() {
        let (method, operation) = operations.as_object().unwrap().iter().next().unwrap();
        if path == "/v1/directory/vote" {
            let publisher =
                wire::Identity::new(&daemon::secrets::read(&fleet.shared("publisher.key")).unwrap());
            let ballot = directory::Ballot::new(Default::default(), &publisher);
            assert_eq!(Client::new(&url, None).vote(&ballot, true).unwrap().len(), 2);
            continue;
        }
        if path == "/v1/shortages" {
            let client = Client::new(&url, None);
            assert_eq!(
                client.shortages(client.route("paris").unwrap().sites.unwrap()).unwrap(),
                Some(Vec::new())
            );
            continue;
        }
        let answer =
            fetch(&method.to_uppercase(), &format!("{url}{}?to=paris", path.replace("{call}", &call.call)));
        let schema = &operation["responses"]["200"]["content"]["application/json"]["schema"];
        let (reference, example) = match (&schema["$ref"], &schema["items"]["$ref"]) {
            (Value::String(reference), _) => (reference, json(&answer)),
            (_, Value::String(reference)) => (reference, json(&answer)[0].clone()),
            _ => continue,
        };
        let described = keys(&description.pointer(&reference[1..]).unwrap()["properties"]);
        assert!(described.is_subset(&keys(&example)), "{path} gave {example}");
    }
}

#[test]
fn with_a_token_only_health_is_open_to_strangers() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--open-admin");
    fleet.start();
    assert_eq!(fetch("GET", &format!("{}/healthz", url(&fleet))), "ok\n");
    let wrong = String::from(daemon::secrets::random());
    let [of_paris, for_metrics] =
        ["admin.key", "metrics.key"].map(|file| fs::read_to_string(fleet.file("paris/0", file)).unwrap());
    for token in [None, Some(""), Some(&wrong), Some(of_paris.trim()), Some(for_metrics.trim())] {
        let stranger = Client::new(&url(&fleet), token);
        assert!(stranger.is_ready());
        assert!(stranger.status().unwrap_err().to_string().contains("wants its token"));
        assert!(stranger.start_census().is_err());
    }
    fleet.run("status");
    let scrape =
        |token: &str| status_of(&url(&fleet), "/metrics", "authorization", &format!("Bearer {token}"));
    assert_eq!([scrape(for_metrics.trim()), scrape(of_paris.trim())], [200, 401]);
    assert_eq!(fleet.run("keygen --show fleet/admin.key --token-of paris/0"), of_paris);
}

#[test]
fn without_a_token_a_name_that_a_stranger_could_point_at_loopback_is_refused() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.start();
    let ask_as = |host| status_of(&url(&fleet), "/v1/calls", "host", host);
    assert_eq!(["localhost:9400", "127.0.0.1", "evil.example"].map(ask_as), [200, 200, 403]);
    let ask_as = |host| status_of(&url(&fleet), "/v1/directory", "host", host);
    assert_eq!(["localhost:9400", "evil.example"].map(ask_as), [200, 403]);
}

pub fn status_of(url: &str, path: &str, header: &str, value: &str) -> u16 {
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    agent.get(format!("{url}{path}")).header(header, value).call().unwrap().status().as_u16()
}

#[test]
fn a_relay_that_cannot_start_says_where_and_what_to_do() {
    let fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.configure("london/0", |config| config.name = "london/9".into());
    let output = fleet.attempt("relay --config fleet/london-0/relay.toml");
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(said.contains("relay.toml:1") && said.contains("help: "), "{said}");
}

fn metrics(fleet: &Deployment, relay: &str) -> String {
    fetch("GET", &format!("{}/metrics", fleet.url(relay)))
}

#[test]
fn no_figure_is_given_for_a_link_that_does_not_exist() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    let link = "\n[[link]]\nbetween = [\"london\", \"rome\"]\nmbps = 0.0\n";
    fs::write(fleet.shared("directory.toml"), crate::amending::file(&fleet) + link).unwrap();
    fleet.start();
    fleet.run("publish --wait");
    eventually("the other link is shown", || metrics(&fleet, "london/0").contains("link_up{to=\"paris\"} 1"));
    assert!(!metrics(&fleet, "london/0").contains("link_up{to=\"rome\"}"));
}

#[test]
fn a_relay_that_is_cut_off_vouches_for_no_link_and_has_rejected_no_files() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    fleet.start();
    ["paris/0", "rome/0"].into_iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    let london = fleet.admin("london/0");
    eventually("its lease ends", || {
        !london.is_ready() && fleet.report("london/0").directory.problem.is_some()
    });
    eventually("it vouches for no link", || {
        london.links(None).unwrap().iter().all(|it| it.link_status != relay::LinkStatus::Up)
    });
    assert!(metrics(&fleet, "london/0").contains("\nmeshline_reload_rejected 0\n"));
    assert_eq!(fleet.attempt("route london paris").status.code(), Some(1));
    fs::write(fleet.shared("calls.csv"), "from,to,calls\nparis,rome,10\n").unwrap();
    let said = String::from_utf8(fleet.attempt("plan fleet/calls.csv --measured").stderr).unwrap();
    assert!(said.contains("no relay that answers is in touch"), "{said}");
}

#[test]
fn a_relay_that_stops_logs_the_legs_that_it_still_has() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.start();
    let [a, _] = fleet.mint("london", "london");
    let connect = format!("connect b.json --audio-in {} --audio-out 9", crate::ports::reserve());
    let mut b = fleet.command(&connect).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let a = sdk::Call::join(&a, sdk::Config::default()).unwrap();
    while !matches!(a.next_event(Some(Duration::from_secs(30))).unwrap(), sdk::Event::Admitted(_)) {}
    let call = fleet.admin("london/0").calls().unwrap()[0].call.clone();
    b.kill().and_then(|()| b.wait()).unwrap();
    a.hang_up();
    eventually("one stretch is there", || fleet.admin("london/0").stretches(&call).unwrap().len() == 1);
    assert!(fetch("GET", &format!("{}/metrics", url(&fleet))).contains("meshline_calls_ended_total 1\n"));
    assert!(fleet.stop("london/0", SIGTERM));
    fs::write(fleet.shared("all.log"), fleet.log("london/0")).unwrap();
    let record = json(&fleet.run(&format!("trace {call} --log fleet/all.log")));
    assert_eq!(
        [&record["parties"][0]["ending"], &record["parties"][1]["ending"]],
        ["hung-up", "interrupted"]
    );
}

#[test]
fn the_records_that_61ee3f41_kept_on_disk_are_logged_once() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    let (samples, file) =
        (repository("tests/formats/records/61ee3f41"), fleet.file("london/0", "directory.toml.halves"));
    fs::copy(samples.join("directory.toml.halves"), &file).unwrap();
    for _ in 0..2 {
        fleet.start();
        assert!(!file.exists() && fleet.stop("london/0", SIGTERM));
    }
    assert_eq!(fleet.log("london/0").matches("stretch ended").count(), 3);
    fs::write(fleet.shared("all.log"), fleet.log("london/0")).unwrap();
    let records = Vec::from_iter(fleet.run("trace --log fleet/all.log").lines().map(json));
    let as_it_logged = fs::read_to_string(samples.join("records.jsonl")).unwrap();
    assert_eq!(records.len(), 2);
    for (record, mut then) in records.iter().zip(as_it_logged.lines().map(json)) {
        // That release called a call usable if it knew only one direction.
        if then["parties"].as_array().unwrap().len() == 1 {
            assert!(std::mem::replace(&mut then["blame"], "unknown".into()).is_null());
        }
        assert!(
            then.as_object().unwrap().iter().all(|(key, value)| record[key] == *value),
            "{record} {then}"
        );
    }
}

/// The direct link is the quickest, and costs ten times as much as any other.
#[test]
fn plan_asks_the_running_relays_for_their_price() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    // Only its host has that setting.
    fleet.leave_home();
    fleet.configure("london/0", |config| config.policy.price_ms = 0.0);
    fleet.start();
    let mut listing = fleet.listing();
    let [london, paris] = ["london", "paris"].map(|it| listing.directory.site_named(it).unwrap());
    listing.directory.prices.insert((london.min(paris), london.max(paris)), 10.0);
    fleet.publish(&listing);
    assert_eq!(fleet.report("london/0").price_ms, Some(0.0));
    fs::write(fleet.shared("calls.csv"), "from,to,calls,video_share\nlondon,paris,5,100%\n").unwrap();
    let plan = |flags| fleet.attempt(&format!("plan fleet/calls.csv --measured --json {flags}")).stdout;
    let traffic = |flags| {
        serde_json::from_slice::<serde_json::Value>(&plan(flags)).ok().map(|it| it["traffic"].clone())
    };
    // On loopback, the ways round are as quick as the direct link.
    eventually("the plan is by that price", || {
        let [asked, hasty, thrifty] = ["", "--price-ms 0", "--price-ms 48"].map(traffic);
        asked.is_some() && asked == hasty && asked != thrifty
    });
}
