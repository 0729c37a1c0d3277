//! The dashboard, in a real browser.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::chromium::Browser;
use crate::harness::{Lab, Party, Running, eventually, meshline, read_json, signal, take_turn};

fn open(lab: &Lab) -> Browser {
    let mut page = Browser::open(lab.cluster()["dashboard"].as_str().unwrap(), &[]);
    page.await_text("#totals", "3 sites6 relays ready3 links up");
    page
}

/// A dashboard of the lab in a process of its own, and its address.
fn watch(lab: &Lab) -> (Running, String) {
    lab.cluster();
    let mut command = meshline();
    command.args(["dashboard", "--listen", "127.0.0.1:0", "--directory"]).arg(lab.dir.join("directory.toml"));
    let mut watcher = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let greeting = BufReader::new(watcher.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (watcher, greeting.rsplit(' ').next().unwrap().into())
}

fn search(page: &mut Browser, query: &str) {
    page.click("#search input");
    page.type_in(&format!("{query}\r"));
}

#[test]
fn a_visitor_cuts_a_link_and_kills_a_relay_and_sees_a_call_move() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let (mut parties, mut page) = (lab.call("london", "new-york"), open(&lab));

    page.click("#calls a");
    page.await_text("#inspector h2", "london ⇄ new-york");
    page.await_text(".way.backup", "paris");
    assert!(!page.text(".way").contains("paris"));

    page.click(".way .hop button");
    page.await_text(".way", "paris");
    page.await_text("#news", "london – new-york went down");
    page.await_text("#news", "to another path");

    let edge = page.text(".way .station b");
    page.click(".way .station button");
    page.await_text("#news", &format!("{edge} does not answer"));
    eventually("another edge", || {
        Some(page.text(".way .station b")).filter(|now| now.starts_with("london/") && *now != edge)
    });
    assert_eq!(lab.relay(&json!(edge))["running"], false);

    page.click(".way .station a");
    page.await_text("#inspector", "no answer");

    let credential = read_json(&lab.dir.join("london-new-york-a.json")).unwrap();
    parties[0].command(r#"{"hangup": true}"#);
    parties.iter().for_each(|party| drop(party.event("ended")));
    page.click("#search input");
    page.type_in(&format!("{}\r", credential["call"].as_str().unwrap()));
    page.await_text("#inspector .verdict", "A failure hit it");
    for history in [&format!("{edge} › new-yorkadmitted"), "paris › new-yorkpath failed", "edge failed"] {
        page.await_text("#inspector", history);
    }
    assert_eq!(page.errors, [json!(null); 0]);
}

#[test]
fn a_visitor_with_no_camera_places_a_call_kills_its_edge_and_is_shown_the_gap() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let mut page = open(&lab);

    page.click("#phone [name=camera]");
    page.click("#phone [name=dial]");
    let frames = "Math.min(...[...document.querySelectorAll('video')].map((it) => it.getVideoPlaybackQuality().totalVideoFrames))";
    eventually("video both ways", || page.evaluate(frames).as_u64().filter(|&frames| frames >= 50));
    page.await_text("#inspector", "Video call");
    page.await_text("#phone output", "round trip");

    let edge = page.text("#phone .edge b");
    page.click("#phone .edge button");
    page.await_text("#phone .felt", &format!("left {edge}"));
    page.await_text("#phone .felt", "The longest gap in its audio was");
    assert_eq!(lab.relay(&json!(edge))["running"], false);
    let before = page.evaluate(frames).as_u64().unwrap();
    eventually("video again", || page.evaluate(frames).as_u64().filter(|&frames| frames >= before + 25));

    page.click("#phone [name=dial]");
    page.await_text("#phone output", "ended");
    assert_eq!(page.errors, [json!(null); 0]);
}

#[test]
fn the_command_only_watches_and_another_origin_can_do_no_harm() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let playground = lab.cluster()["dashboard"].as_str().unwrap().to_owned();
    let (_watcher, url) = &watch(&lab);

    let mut page = Browser::open(url, &[]);
    page.await_text("#totals", "6 relays ready");
    page.click("#search input");
    page.type_in("paris\r");
    page.await_text("#inspector", "paris/1");
    assert_eq!(page.evaluate("document.querySelectorAll('.harm, #phone:not([hidden])').length"), 0);

    let kill = |page: &mut Browser, url: &str, options: &str| {
        let body = r#"kind = "crash", target = "paris/0""#;
        let request =
            format!("fetch('{url}/api/lab/fault', {{ method: 'POST', body: '{body}', {options} }})");
        page.evaluate(&format!("{request}.then((answer) => answer.status, () => 'blocked')"))
    };
    let header = "headers: { 'x-meshline-dashboard': '1' }";
    assert_eq!(kill(&mut page, url, header), 422);

    // A relay's own pages have no content policy to hold them back.
    page.go(&format!("{}/healthz", lab.relay(&json!("london/0"))["admin"].as_str().unwrap()));
    page.await_text("body", "ok");
    assert_eq!(kill(&mut page, &playground, header), "blocked");
    assert_eq!(kill(&mut page, &playground, &format!("mode: 'no-cors', {header}")), 0);
    assert_eq!(lab.relay(&json!("paris/0"))["running"], true);

    page.go(&playground);
    page.await_text("#totals", "relays ready");
    assert_eq!(kill(&mut page, &playground, header), 200);
    eventually("the kill", || (lab.relay(&json!("paris/0"))["running"] == false).then_some(()));
}

#[test]
fn a_call_that_was_sought_too_early_is_found_and_a_link_between_dark_sites_is_not_up() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let (files, mut page) = (lab.credentials("london", "new-york"), open(&lab));
    let name = read_json(&files[0]).unwrap()["call"].as_str().unwrap().to_owned();
    let mut search = |words| {
        page.click("#search input");
        page.type_in(&format!("{name}\r"));
        page.await_text("#inspector", words);
    };
    search("No relay has this call");
    let parties = files.map(|file| Party::connect(&file, &[]));
    parties.iter().for_each(|party| drop(party.event("admitted")));
    search("london ⇄ new-york");

    let counted = page.evaluate(
        r#"import("./panels/overview.js").then(({ totals }) => {
            const links = ["up", "down", "unknown"].map((link_status) => ({ link_status }));
            return totals({ fleet: { total: () => 0, sites: new Map(), links } })[2].textContent;
        })"#,
    );
    assert_eq!(counted, "1/3 links up");
}

#[test]
fn a_visitor_with_a_low_screen_finds_sites_and_relays_and_sees_a_calls_backup_and_its_legend() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let url = format!("{}/#call/50%", lab.cluster()["dashboard"].as_str().unwrap());
    let mut page = Browser::open(&url, &[]);
    page.resize(1_366, 650);
    page.await_text("#inspector", "50%No relay has this call");
    for (query, site) in [("New York", "new-york"), ("london/1", "london"), ("Paris-0", "paris")] {
        page.click("#search input");
        page.type_in(&format!("{query}\r"));
        page.await_text("#inspector", &format!("{site}Site"));
    }

    page.evaluate(
        "Object.assign(phone.elements.from, { value: 'london' }); phone.elements.to.value = 'new-york'",
    );
    page.click("#phone [name=dial]");
    page.await_text(".way.backup", "paris");
    page.await_text("#legend", "the call's pathits backup");
    let is_seen = "{
        const end = document.querySelector('.way.backup').lastElementChild, { x, y, height } = end.getBoundingClientRect();
        end.contains(document.elementFromPoint(x + 20, y + height - 1));
    }";
    assert_eq!(page.evaluate(is_seen), true);
    assert_eq!(page.errors, [json!(null); 0]);
}

#[test]
fn a_slow_link_stays_among_the_troubles_and_a_leaders_death_leaves_its_site_up() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let mut page = open(&lab);
    let leader = "fetch('api/sites/paris', { headers: { 'x-meshline-dashboard': '1' } })
        .then((answer) => answer.json()).then((relays) => relays.find((it) => it.leader)?.name)";
    let leader = eventually("a leader", || page.evaluate(leader).as_str().map(str::to_owned));

    lab.fault(r#"kind = "degrade", target = ["london", "new-york"], add_delay_ms = 80"#);
    page.await_text("#inspector", "ms slower");
    lab.fault(&format!(r#"kind = "crash", target = "{leader}""#));
    eventually("the next leader to be ready", || {
        let site = page.evaluate(
            "Promise.all(['sites/paris', 'overview'].map((path) => fetch(`api/${path}`, { headers: { 'x-meshline-dashboard': '1' } })
                .then((answer) => answer.json()))).then(([relays, { sites }]) => ({ relays, ready: sites.paris.ready }))",
        );
        assert!(site["ready"] != 0, "{site}");
        let is_heir = |it: &Value| it["leader"] == true && it["state"] == "ready" && it["name"] != leader;
        site["relays"].as_array().unwrap().iter().any(is_heir).then_some(())
    });
    page.await_text("#inspector", "ms slower");
    assert_eq!(page.errors, [json!(null); 0]);
}

#[test]
fn a_server_that_hangs_is_noticed_and_so_is_its_return() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let (watcher, url) = watch(&lab);
    let mut page = Browser::open(&url, &[]);
    page.await_text("#totals", "6 relays ready");
    signal("STOP", watcher.0.id().into());
    page.await_text("#totals", "Out of date: the dashboard's server does not answer");
    assert_eq!(page.text("#inspector h2"), "Not known");
    signal("CONT", watcher.0.id().into());
    page.await_text("#totals", "6 relays ready");
}

#[test]
fn a_search_leads_from_a_site_or_a_relay_to_its_call_and_only_a_link_in_use_is_said_to_lose_nothing() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let mut page = open(&lab);
    page.evaluate("location.hash = 'link/london/new-york'");
    page.await_text("#inspector", "It is idle");
    assert_eq!(page.text("#inspector .tiles div:nth-child(2) b"), "not known");

    page.evaluate("phone.elements.from.value = 'london'; phone.elements.to.value = 'new-york'");
    page.click("#phone [name=dial]");
    page.await_text("#inspector", "Video call");
    page.await_text("#phone .edge", "london/");
    for place in ["london".into(), page.text("#phone .edge b")] {
        search(&mut page, &place);
        page.await_text("#inspector", "londonSite");
        page.click("#inspector a[href^='#call']");
        page.await_text("#inspector h2", "london ⇄ new-york");
    }
    search(&mut page, "london/99");
    page.await_text("#inspector", "No site or relay has this name");
    page.evaluate("location.hash = 'link/london/new-york'");
    page.await_text("#inspector .tiles div:nth-child(2) b", "%");

    page.evaluate(
        "phone.elements.dial.dispatchEvent(new MouseEvent('click', { detail: 2, cancelable: true }))",
    );
    assert_eq!(page.text("#phone [name=dial]"), "Hang up", "the second click of a double click hung up");
    assert_eq!(page.errors, [json!(null); 0]);
}

#[test]
fn a_users_calls_are_kept_up_to_date_and_the_telephone_names_the_edge_that_a_failure_led_to() {
    let _turn = take_turn();
    let lab = Lab::start(&["--redb"]);
    let mut page = open(&lab);
    // The server's answer is replaced, since a lab's calls have no users.
    page.evaluate(
        "window.rows = []; const plain = fetch;
        window.fetch = (url, options) => url === 'api/users/ada' ? Promise.resolve(Response.json(rows)) : plain(url, options)",
    );
    for call in ["first", "second"] {
        page.evaluate(&format!("rows.push({{ call: '{call}', began: 1 }})"));
        (call == "first").then(|| search(&mut page, "ada"));
        page.await_text("#inspector", call);
    }

    let story = page.evaluate(
        r#"import("./phone/felt.js").then(({ Felt }) => {
            const [a, b] = [{}, {}];
            const felt = new Felt([a, b].map((it) => ({ on: (name, handler) => (it[name] = handler) })), ["london", "oslo"]);
            a.admitted({ edge: "london/1", path: ["london", "oslo"] });
            b.admitted({ edge: "oslo/0", path: ["oslo", "london"] });
            b.route({ edge: "oslo/0", path: ["oslo", "paris", "london"] });
            a.gap({ gapMs: 700 });
            a.route({ edge: "paris/0", path: ["paris", "oslo"] });
            b.route({ edge: "oslo/0", path: ["oslo", "paris"] });
            return felt.story().flat(9).filter(Boolean).map((it) => it.textContent ?? it).join("");
        })"#,
    );
    assert_eq!(story, "The call left london/1 for paris/0. The longest gap in its audio was 700 ms.");
}

/// Two sites that are 300 ms apart, there and back.
const FAR_APART: &str = r#"
    [world]
    sites = ["london", "sydney"]
    relays_per_site = 2
    relay_mbps = 1000
    link_mbps = 100
    access_ms = 5
    link = [{ between = ["london", "sydney"], rtt_ms = 300 }]
"#;

/// Keeps the page's connections, and gives the audio that the first has lost, by its own statistics.
const COUNT_LOSS: &str = "
    window.peers = [];
    window.RTCPeerConnection = class extends RTCPeerConnection { constructor(it) { super(it); peers.push(this); } };
    window.audio = async () => [...(await peers[0].getStats()).values()].find((it) => it.type === 'inbound-rtp' && it.kind === 'audio');
    null";

/// The relay's stories hold the two to within a packet. Here the page's figures also have what a busy machine adds.
#[test]
fn a_record_has_the_gap_and_the_loss_that_the_page_had_when_its_edge_was_killed_on_a_long_path() {
    let _turn = take_turn();
    let lab = Lab::start_world(FAR_APART, &["--redb"]);
    let mut page = Browser::open(lab.cluster()["dashboard"].as_str().unwrap(), &[]);
    page.await_text("#totals", "4 relays ready");
    page.evaluate(COUNT_LOSS);
    page.click("#phone [name=camera]");
    page.click("#phone [name=dial]");
    let audio = |page: &mut Browser, key: &str| {
        page.evaluate(&format!("peers[0] && audio().then((it) => it?.{key})")).as_u64()
    };
    let await_packets = |page: &mut Browser, more| {
        let least = audio(page, "packetsReceived").unwrap_or(0) + more;
        eventually("audio", || audio(page, "packetsReceived").filter(|&it| it >= least));
    };
    let packets = |page: &mut Browser| {
        let tile = page.text("#inspector .tiles div:last-child b");
        tile.replace(',', "").parse::<u64>().unwrap()
    };
    await_packets(&mut page, 200);
    page.await_text("#inspector", "loss not measured");

    let (edge, counted) = (page.text("#phone .edge b"), packets(&mut page));
    page.click("#phone .edge button");
    page.await_text("#phone .felt", &format!("left {edge}"));
    eventually("another edge", || Some(page.text(".way .station b")).filter(|now| *now != edge));
    assert!(packets(&mut page) >= counted);
    await_packets(&mut page, 150);
    let (felt, lost) = (page.text("#phone .felt"), audio(&mut page, "packetsLost").unwrap());
    let words = felt.split_once("audio was ").unwrap().1;
    let gap_ms: u64 = words.split(' ').find_map(|word| word.parse().ok()).unwrap();

    page.click("#phone [name=dial]");
    page.await_text("#phone", "The call has ended");
    // Its record may come before the dashboard next looks. Either shows while its edges still have the call.
    page.await_any("#inspector", &["It has hung up", "are estimates"]);
    let legs =
        "fetch(`api/calls/${location.hash.split('/')[1]}`, { headers: { 'x-meshline-dashboard': '1' } })
        .then((answer) => answer.json()).then((legs) => legs.some((it) => it.stage === 'hung-up'))";
    assert_eq!(page.evaluate(legs), true);
    page.await_text("#inspector", "are estimates");
    page.await_text("#inspector", "not measured");
    let record =
        "fetch(`api/records/${location.hash.split('/')[1]}`, { headers: { 'x-meshline-dashboard': '1' } })
        .then((answer) => answer.json())";
    let record =
        eventually("the record", || Some(page.evaluate(record)).filter(|it| it["is_complete"] == true));
    let of_parties =
        |key: &str| [0, 1].map(|it| record["parties"][it]["at_edge"]["audio"][key].as_u64().unwrap());
    let (gap, loss) = (of_parties("worst_gap_ms").into_iter().max().unwrap(), of_parties("lost")[0]);
    let is_near = |said: u64, had: u64, slack: u64| said.abs_diff(had) <= slack + said.max(had) / 2;
    assert!(is_near(gap, gap_ms, 40) && is_near(loss, lost, 2), "{felt} It lost {lost}. {record:#}");
    assert!(gap_ms < 300 || !record["blame"].is_null(), "{felt} {record:#}");

    let story = page.evaluate(
        r#"import("./phone/felt.js").then(async ({ Felt }) => {
            const [handlers, now] = [{}, performance.now];
            const felt = new Felt([{ on: (name, handler) => (handlers[name] = handler) }], ["london"]);
            handlers.admitted({ edge: "london/0", path: [] });
            handlers.gap({ gapMs: 352 });
            handlers.route({ edge: "london/1", path: [] });
            performance.now = () => now.call(performance) + 20_000;
            handlers.route({ edge: "london/0", path: [] });
            return felt.story().flat(9).map((it) => it.textContent ?? it).join("");
        })"#,
    );
    assert!(
        ["was 352 ms. Later", "under 60 ms"].iter().all(|it| story.as_str().unwrap().contains(it)),
        "{story}"
    );
    assert_eq!(page.errors, [json!(null); 0]);
}
