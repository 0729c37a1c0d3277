//! `meshline minter`, as a backend finds it. Every exchange is checked against the description that it serves.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use serde_json::{Value, json};
use wire::{Claims, Credential};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4};

pub struct Minter {
    process: Child,
    url: String,
    token: String,
}

impl Minter {
    fn spawn(fleet: &Deployment, options: &str) -> Self {
        Self::logging_to(Stdio::inherit(), fleet, options)
    }

    fn logging_to(log: Stdio, fleet: &Deployment, options: &str) -> Self {
        let token = daemon::secrets::read_or_create(&fleet.folder.path().join("minter.key")).unwrap().into();
        let mut command =
            fleet.command(&format!("minter --token-file minter.key --listen 127.0.0.1:0 {options}"));
        let mut process = command.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { process, url: line.rsplit_once(' ').unwrap().1.into(), token }
    }

    pub fn start(fleet: &Deployment, options: &str) -> Self {
        let this = Self::spawn(fleet, options);
        this.wait_until_it_avoids(0);
        this
    }

    fn wait_until_it_avoids(&self, relays: usize) {
        eventually("it knows the fleet", || self.ask("get", "/readyz", "").1["out_of_service"] == relays);
    }

    fn send(&self, method: &str, path: &str, body: &str) -> (u16, Value) {
        let agent: ureq::Agent =
            ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        let request =
            ureq::http::Request::builder().method(&*method.to_uppercase()).uri(self.url.clone() + path);
        let request = request.header("authorization", format!("Bearer {}", self.token)).body(body).unwrap();
        let mut response = agent.run(request).unwrap();
        assert_eq!(response.headers()["content-type"], "application/json");
        (response.status().as_u16(), response.body_mut().read_json().unwrap())
    }

    /// The description must allow the answer, with no other fields, and any request that succeeds.
    fn ask(&self, method: &str, path: &str, body: &str) -> (u16, Value) {
        let (status, answer) = self.send(method, path, body);
        assert_eq!(self.check(method, path, &format!("responses/{status}"), &answer), Ok(()), "{answer}");
        if let (200, Ok(request)) = (status, serde_json::from_str(body)) {
            assert_eq!(self.check(method, path, "requestBody", &request), Ok(()));
        }
        (status, answer)
    }

    fn check(&self, method: &str, path: &str, part: &str, value: &Value) -> Result<(), String> {
        let mut description = self.send("get", "/openapi.json", "").1;
        if part != "requestBody" {
            forbid_other_fields(&mut description);
        }
        let place = format!("#/paths/{}/{method}/{part}", path.replace('/', "~1"));
        let entry = description.pointer(&place[1..]).unwrap_or_else(|| panic!("{place} is not described"));
        let place = entry["$ref"].as_str().unwrap_or(&place).to_owned();
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:minter", description).unwrap();
        let schema =
            compiler.compile(&format!("urn:minter{place}/content/application~1json/schema"), &mut schemas);
        schemas.validate(value, schema.unwrap()).map_err(|error| format!("{error:#}"))
    }

    pub fn post(&self, path: &str, body: &Value) -> (u16, Value) {
        self.ask("post", path, &body.to_string())
    }

    fn mint(&self, body: &Value) -> [Credential; 2] {
        let (status, answer) = self.post("/v1/calls", body);
        assert_eq!(status, 200, "{answer}");
        ["a", "b"].map(|party| serde_json::from_value(answer[party].clone()).unwrap())
    }

    fn renew(&self, old: &Credential) -> Result<Credential, u16> {
        let (status, answer) = self.post("/v1/renewals", &json!({ "credential": old }));
        serde_json::from_value(answer["credential"].clone()).map_err(|_| status)
    }
}

impl Drop for Minter {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn forbid_other_fields(schema: &mut Value) {
    let Some(object) = schema.as_object_mut() else { return };
    object.values_mut().for_each(forbid_other_fields);
    if object.contains_key("properties") {
        object.insert("additionalProperties".into(), false.into());
    }
}

/// Ada is in Oxford.
fn ada_calls_bob() -> Value {
    json!({
        "a": { "user": "ada", "position": { "latitude": 51.75, "longitude": -1.26 }, "video_kbps": 900 },
        "b": { "user": "Bob \"<é>\"", "site": "paris" },
    })
}

fn with(mut body: Value, field: &str, value: Value) -> Value {
    *field.split('.').fold(&mut body, |it, name| &mut it[name]) = value;
    body
}

fn claims(credential: &Credential) -> Claims {
    Claims::peek(&credential.token).unwrap()
}

#[test]
fn a_call_is_minted_from_a_position_and_works_once_renewed() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    let minter = Minter::spawn(&fleet, "");
    assert_eq!(minter.post("/v1/calls", &ada_calls_bob()).0, 503, "its directory may be old");
    fleet.start();
    minter.wait_until_it_avoids(0);

    let old = minter.mint(&with(with(ada_calls_bob(), "valid_s", json!(1)), "deadline_ms", json!(800)));
    let ([a, b], directory) = (old.each_ref().map(claims), fleet.listing().directory);
    assert_eq!([a.home, b.home].map(|it| directory.site_name(it)), ["london", "paris"]);
    assert_eq!((a.video_kbps.0, b.video_kbps.0, b.deadline.millis(), b.pages), (900, 0, 800, false));
    assert_eq!((b.sub.as_deref(), b.since, b.first_exp), (Some("Bob \"<é>\""), Some(b.exp - 1), Some(b.exp)));
    assert!(claims(&minter.mint(&with(ada_calls_bob(), "pages", json!(true)))[0]).pages);

    eventually("they have expired", || minter::unix_time() > a.exp);
    let new = old.each_ref().map(|it| minter.renew(it).unwrap());
    let renewed = claims(&new[0]);
    assert!(renewed.exp > a.exp + 3_000 && new[0].ice != old[0].ice);
    assert_eq!(Claims { exp: a.exp, edges: a.edges.clone(), ..renewed }, a);
    Conversation::start(new).finish();
}

#[test]
fn it_follows_denials_drains_stops_and_new_keys() {
    let mut fleet = Deployment::plan(&["london", "london", "london", "paris", "rome"], ipv4, "");
    fleet.start();
    let minter =
        Minter::start(&fleet, &format!("--directory none --keys fleet --relay {}", fleet.url("paris/0")));
    let at_home = || {
        let [a, _] = minter.mint(&ada_calls_bob());
        assert_eq!(a.ice.unwrap().candidates.len(), a.edges.len());
        let mut numbers = Vec::from_iter(a.edges.iter().filter_map(|it| it.name.strip_prefix("london/")));
        numbers.sort_unstable();
        numbers.concat()
    };
    fleet.signal("london/2", SIGSTOP);
    eventually("a silent relay is left out", || at_home() == "01");
    fleet.signal("london/2", SIGCONT);
    eventually("it is named again", || at_home() == "012");
    fleet.run("drain --relay london/1");
    eventually("a drained one is left out", || at_home() == "02");

    let [ada, bob] = minter.mint(&ada_calls_bob());
    let (mut listing, next) = (fleet.listing(), daemon::secrets::create(&fleet.shared("next.key")).unwrap());
    let issuer = wire::Issuer::new(&next).public_key();
    fs::rename(fleet.shared("next.key"), fleet.shared("issuer.key")).unwrap();
    eventually("it mints nothing that relays would refuse", || minter.renew(&bob) == Err(503));
    listing.directory.issuers.push(issuer);
    fleet.publish(&listing);
    fleet.run("deny --user ada");
    eventually("she is denied", || minter.renew(&ada) == Err(403));
    assert_eq!(minter.post("/v1/calls", &ada_calls_bob()).0, 403);
    let [one, other] = ["a", "b"].map(|party| ada_calls_bob()[party].take());
    assert_eq!(minter.post("/v1/rooms", &json!({ "members": [one], "newcomer": other })).0, 403);
    let token = minter.renew(&bob).unwrap().token;
    assert!(Claims::verify(token.as_bytes(), &[issuer], listing.directory.audience.as_deref()).is_ok());

    fleet.stop("paris/0", SIGKILL);
    eventually("a dark site is nobody's home", || {
        let [_, b] = minter.mint(&with(ada_calls_bob(), "a.user", json!("cy")));
        claims(&b).home != claims(&bob).home && b.edges.iter().all(|it| it.name != "paris/0")
    });
}

#[test]
fn it_avoids_a_relay_that_was_silent_before_it_started() {
    let mut fleet = Deployment::plan(&["london", "london", "paris", "rome"], ipv4, "");
    fleet.start();
    fleet.signal("london/1", SIGSTOP);
    let minter = Minter::spawn(&fleet, "");
    minter.wait_until_it_avoids(1);
    fleet.signal("london/1", SIGCONT);
    minter.wait_until_it_avoids(0);
}

#[test]
fn it_names_only_relays_that_serve_turn() {
    let mut fleet = Deployment::plan(&["london", "london", "paris"], ipv4, "");
    fleet.start();
    crate::confirming::edit_hosts(&fleet, |hosts| format!("{hosts}{} london\n{} paris\n", ipv4(), ipv4()));
    fleet.run("fleet hosts --turn");
    let minter = Minter::start(&fleet, &format!("--relay {}", fleet.url("london/0")));
    let ask = || minter.post("/v1/turn", &json!({ "user": "ada", "site": "london" }));
    eventually("it says that there are none", || ask().0 == 501);

    fleet.run("publish");
    fleet.start();
    let directory = fleet.listing().directory;
    let url = |name| {
        format!("turn:{}:3478", directory.member(directory.relay_named(name).unwrap()).unwrap().address.ip())
    };
    eventually("it knows the new relays", || ask().0 == 200);
    for _ in 0..20 {
        let servers = ask().1["iceServers"].take();
        let urls = [0, 1].map(|it| servers[it]["urls"][0].as_str().unwrap());
        assert!(["london/2", "paris/1"].iter().all(|it| urls.contains(&&*url(it))), "{urls:?}");
    }
}

#[test]
fn coturns_client_allocates_with_its_signed_name() {
    let mut fleet = Deployment::plan(&["london", "london", "paris"], ipv4, "--turn");
    for relay in fleet.names() {
        let loopback = vec!["127.0.0.0/8".parse().unwrap()];
        fleet.configure(&relay, |config| config.turn.as_mut().unwrap().rules.allow_peers = loopback);
    }
    fleet.start();
    let minter = Minter::start(&fleet, "");
    for (server, deadline_ms, fleet_only) in [(0, 400, false), (1, 800, false), (0, 800, true)] {
        let request = json!({ "user": "a:d.a", "site": "london", "deadline_ms": deadline_ms, "fleet_only": fleet_only });
        let (_, answer) = minter.post("/v1/turn", &request);
        assert_eq!(answer["iceTransportPolicy"], if fleet_only { "all" } else { "relay" });
        let server = &answer["iceServers"][server];
        let [url, name, password] =
            [&server["urls"][0], &server["username"], &server["credential"]].map(|it| it.as_str().unwrap());
        assert_eq!(name.contains("+800f."), fleet_only, "{name}");
        let (ip, port) = url.strip_prefix("turn:").unwrap().split_once(':').unwrap();
        let mut client = Command::new("timeout");
        client.args([
            "30",
            "turnutils_uclient",
            "-v",
            "-y",
            "-c",
            "-n",
            "1",
            "-u",
            name,
            "-w",
            password,
            "-p",
            port,
            ip,
        ]);
        let said = String::from_utf8_lossy(&client.output().unwrap().stdout).into_owned();
        assert!(said.contains(&format!("Received relay addr: {ip}:")), "{said}");
    }
}

#[test]
fn a_credential_has_turn_servers_on_its_own_terms_and_gets_new_ones_when_it_is_renewed() {
    let mut fleet = Deployment::plan(&["london", "london", "paris"], ipv4, "--turn");
    fleet.start();
    let minter = Minter::start(&fleet, "");
    let [old, _] = minter.mint(&with(ada_calls_bob(), "valid_s", json!(60)));
    for credential in [minter.renew(&old).unwrap(), old] {
        let at_home =
            credential.edges.iter().take(2).rev().map(|it| format!("turn:{}:3478", it.address.ip()));
        assert!(credential.ice_servers.iter().map(|it| it.urls[0].clone()).eq(at_home));
        let name = &credential.ice_servers[0].username;
        assert!(name.starts_with(&format!("{}v900f.", claims(&credential).exp)) && name.ends_with(":ada"));
    }
}

/// A fleet with closed admin ports, of which only the file is followed.
fn closed_fleet() -> Deployment {
    let fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    let file = fleet.shared("directory.toml");
    daemon::Listing { admin: Default::default(), ..fleet.listing() }.write(&file).unwrap();
    operator::publish::sign(&file, None).unwrap();
    fleet
}

#[test]
fn a_newcomer_gets_a_call_with_each_member_until_the_room_is_full() {
    let fleet = closed_fleet();
    let minter = Minter::start(&fleet, "");
    let party = |user: &str| json!({ "user": user, "site": "london", "video_kbps": 300 });
    let enter = |members: &[&str], newcomer: Value| {
        let members = Vec::from_iter(members.iter().map(|it| party(it)));
        minter.post("/v1/rooms", &json!({ "members": members, "newcomer": newcomer, "deadline_ms": 500 }))
    };
    let dan = || json!({ "user": "dan", "site": "paris" });
    assert_eq!(enter(&[], dan()).1["entries"], json!([]));

    let (_, answer) = enter(&["ada", "bob", "cy"], dan());
    let entries = answer["entries"].as_array().unwrap();
    let mut calls = BTreeSet::new();
    for (pair, member) in entries.chunks(2).zip(["ada", "bob", "cy"]) {
        assert_eq!(
            [0, 1].map(|it| [&pair[it]["user"], &pair[it]["peer"]]),
            [[member, "dan"], ["dan", member]]
        );
        let [a, b] =
            [0, 1].map(|it| claims(&serde_json::from_value(pair[it]["credential"].clone()).unwrap()));
        assert_eq!([a.sub.unwrap(), b.sub.unwrap()], [member, "dan"]);
        assert_eq!((b.party, a.video_kbps.0, b.video_kbps.0), (wire::Party::B, 300, 0));
        assert!(a.pages && a.call == b.call && a.home != b.home && b.deadline.millis() == 500);
        calls.insert(a.call);
    }
    assert_eq!((entries.len(), calls.len()), (6, 3));

    for (members, newcomer, status, words) in [
        (&["ada", "bob", "cy", "eve"][..], dan(), 409, "the room is full"),
        (&["ada", "dan"], dan(), 400, "members[1]: this `user` is named twice"),
        (&["ada", "ada"], dan(), 400, "members[0]: this `user` is named twice"),
        (&["ada"], json!({ "user": "dan" }), 400, "newcomer: give either"),
    ] {
        let (given, answer) = enter(members, newcomer);
        assert!(given == status && answer["error"].as_str().unwrap().starts_with(words), "{answer}");
    }
}

#[test]
fn a_thiefs_directory_is_dropped_with_the_key_that_signed_it() {
    let fleet = closed_fleet();
    let sign = |serial| operator::publish::sign(&fleet.shared("directory.toml"), Some(serial)).unwrap();
    sign(1_000_000);
    let minter = Minter::start(&fleet, "");
    let readiness = || minter.ask("get", "/readyz", "");
    assert_eq!(readiness().1["serial"], 1_000_000);

    let next = daemon::secrets::random();
    fs::write(fleet.shared("publisher.key"), String::from(next)).unwrap();
    fs::write(fleet.shared("publisher.pub"), String::from(wire::Identity::new(&next).signing_key())).unwrap();
    eventually("it mints nothing from that directory", || readiness().0 == 503);
    sign(50);
    eventually("it follows the new key's", || readiness().1["serial"] == 50);
}

#[test]
fn an_error_repeats_no_credential() {
    let fleet = closed_fleet();
    let minter = Minter::start(&fleet, "");
    let [ada, _] = minter.mint(&ada_calls_bob());
    let as_text = |value: Value| json!(value.to_string());
    for body in [json!({ "credential": as_text(json!(ada)) }), as_text(json!({ "credential": ada }))] {
        let said = minter.post("/v1/renewals", &body).1.to_string();
        assert!(said.contains("invalid type: string, expected") && !said.contains(&ada.token), "{said}");
    }
}

#[test]
fn a_token_is_not_renewed_with_another_calls_secret() {
    let fleet = closed_fleet();
    let minter = Minter::start(&fleet, "");
    let [[ada, _], [other, _]] = [(); 2].map(|()| minter.mint(&ada_calls_bob()));
    assert!(minter.renew(&ada).is_ok());
    assert_eq!(minter.renew(&Credential { secret: other.secret, ..ada }), Err(400));
    fleet.run(&format!("mint --from london --to paris --call {} a.json b.json", "a".repeat(32)));
    assert!(minter.renew(&fleet.credentials()[0]).is_ok(), "an app's own name fits any secret");
}

#[test]
fn a_bad_request_is_told_what_is_wrong() {
    let fleet = closed_fleet();
    let mut minter = Minter::start(&fleet, "");
    let is_told = |(status, answer): (u16, Value), expected, words: &str| {
        assert!(status == expected && answer["error"].as_str().unwrap().contains(words), "{status} {answer}");
    };
    for (field, value, words) in [
        ("a.user", json!(""), "a.user: its length in bytes must be from 1 to 256"),
        ("a.user", json!("x".repeat(257)), "and is 257"),
        ("b.user", json!(7), "b.user: invalid type"),
        ("b", json!({ "site": "paris" }), "b: missing field `user`"),
        ("b", json!({ "user": "bob" }), "b: give either a `site` or a `position`"),
        ("a.site", json!("paris"), "a: give either"),
        ("a.position.latitude", json!(91), "a: `latitude` must be from -90"),
        ("a.position.height", json!(9), "unknown field `height`"),
        ("a.position", json!([-1.26, 51.75]), "an object with a `latitude`"),
        ("a.video_kbps", json!(100_001), "`video_kbps` must be from 0 to 100000"),
        ("video", json!(true), "unknown field `video`"),
        ("valid_s", json!(0), "valid_s: it must be from 1 to 604800"),
        ("deadline_ms", json!(399), "from 400 to 1500"),
    ] {
        let body = with(ada_calls_bob(), field, value);
        is_told(minter.post("/v1/calls", &body), 400, words);
        assert!(
            minter.check("post", "/v1/calls", "requestBody", &body).is_err(),
            "{body} is described as good"
        );
    }
    is_told(minter.post("/v1/calls", &with(ada_calls_bob(), "b.site", json!("Paris"))), 400, "london, paris");
    is_told(
        minter.post("/v1/calls", &with(ada_calls_bob(), "b.user", json!("\0".repeat(256)))),
        400,
        "too long",
    );
    let quotes =
        |count| minter.post("/v1/calls", &with(ada_calls_bob(), "a.user", json!("\"".repeat(count))));
    assert_eq!(quotes(128).0, 200);
    is_told(quotes(256), 400, "a.user: it is too long: its length with JSON's escapes");
    for body in ["", "a=1", "{\"a\":", &format!("{}x", ada_calls_bob())] {
        is_told(minter.ask("post", "/v1/calls", body), 400, "not JSON");
    }
    is_told(minter.ask("post", "/v1/calls", &" ".repeat(65_537)), 413, "65536 bytes");
    is_told(minter.post("/v1/turn", &json!({ "user": "ada", "site": "paris" })), 501, "turn.secret");
    is_told(minter.send("get", "/v1/calls", ""), 405, "/openapi.json");
    is_told(minter.send("get", "/v1/call", ""), 404, "/openapi.json");
    assert_eq!(minter.ask("post", "/v1/calls", &format!("\u{feff}{:#}\r\n", ada_calls_bob())).0, 200);

    let [mut forged, _] = minter.mint(&with(ada_calls_bob(), "a.user", json!("é".repeat(128))));
    forged.token = wire::Issuer::new(&daemon::secrets::random()).sign(&claims(&forged));
    is_told(minter.post("/v1/renewals", &json!({ "credential": forged })), 400, "not signed for this fleet");
    for token in [String::new(), daemon::secrets::random().into()] {
        minter.token = token;
        for path in ["/v1/calls", "/v1/renewals", "/v1/turn"] {
            is_told(minter.ask("post", path, ""), 401, "--token-file");
        }
    }
}

#[test]
fn it_does_not_start_without_a_token_or_from_a_forged_directory() {
    let fleet = closed_fleet();
    let is_refused = |options: &str, words: &str| {
        let output = fleet.attempt(&format!("minter --listen 127.0.0.1:0 {options}"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(words), "{said}");
    };
    is_refused("", "--token-file");
    fs::write(fleet.shared("empty"), "\n").unwrap();
    is_refused("--token-file fleet/empty", "this is not a key");
    fleet.run("keygen --kind shared minter.key");
    let file = fleet.shared("directory.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(":7400", ":7500")).unwrap();
    is_refused("--token-file minter.key", "use a published directory");
}

#[test]
fn it_follows_a_denial_whatever_its_logs_reader_does() {
    let (fleet, (stalled, _reader)) =
        (crate::confirming::start(&["london", "paris"]), crate::logs::stalled());
    let closed = crate::logs::stalled().0;
    let minters = [stalled, closed].map(|log| Minter::logging_to(log, &fleet, ""));
    minters.iter().for_each(|minter| minter.wait_until_it_avoids(0));
    fleet.run("deny --user ada");
    for minter in minters {
        eventually("she is denied", || minter.post("/v1/calls", &ada_calls_bob()).0 == 403);
    }
}

/// That relay says that it is ready, and then hangs. All must happen before its request is given up, and made again.
#[test]
fn a_relay_that_hangs_holds_up_neither_a_denial_nor_a_new_key() {
    let (fleet, hung) =
        (crate::confirming::start(&["london", "paris"]), tiny_http::Server::http("127.0.0.1:0").unwrap());
    let (options, (hold, held)) =
        (format!("--relay http://{}", hung.server_addr()), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        for request in hung.incoming_requests() {
            match request.url() {
                "/readyz" => _ = request.respond(tiny_http::Response::empty(200)),
                _ => _ = hold.send(request),
            }
        }
    });
    let mut minter = Minter::start(&fleet, &options);
    fleet.run("deny --user ada");
    minter.token = daemon::secrets::random().into();
    fs::write(fleet.folder.path().join("minter.key"), &minter.token).unwrap();
    eventually("she is denied", || minter.send("post", "/v1/calls", &ada_calls_bob().to_string()).0 == 403);
    assert_eq!(held.try_iter().count(), 1);
}

/// A pass over them all takes 40 s.
#[test]
fn it_starts_without_waiting_for_thousands_of_silent_relays() {
    let (fleet, silent) =
        (crate::confirming::start(&["london"]), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut listing = fleet.listing();
    let london = listing.directory.sites.values().next().unwrap().clone();
    for site in (1..=20).map(wire::SiteId) {
        let member = || {
            wire::Member::new(
                ipv4(),
                &wire::Identity::new(&daemon::secrets::random()),
                london.relays[&0].rate,
            )
        };
        let relays = (0..=255).map(|index| (index, member())).collect();
        listing.directory.sites.insert(site, wire::Site::new(format!("dark-{}", site.0), relays));
        let url = |index| format!("http://{}/{}/{index}", silent.local_addr().unwrap(), site.0);
        listing.admin.extend((0..=255).map(|index| (wire::RelayId { site, index }, url(index))));
    }
    listing.write(&fleet.shared("large.toml")).unwrap();
    Minter::start(&fleet, &format!("--directory fleet/large.toml --relay {}", fleet.url("london/0")));
}
