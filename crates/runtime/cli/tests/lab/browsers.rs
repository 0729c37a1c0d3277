//! Two stock browsers that know of Meshline only as a TURN server, judged by their own `getStats`.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use serde_json::{Value, json};
use tiny_http::{Header, Method, Response, Server};

use crate::chromium::Browser;
use crate::harness::{Lab, eventually, take_turn};

/// The direct link is slow, so the call starts out through a transit site.
const WORLD: &str = r#"
    [world]
    sites = ["london", "paris", "amsterdam", "new-york"]
    relays_per_site = 2
    relay_mbps = 1000
    link_mbps = 100
    link = [
      { between = ["london", "new-york"], rtt_ms = 240 },
      { between = ["london", "paris"], rtt_ms = 10 },
      { between = ["paris", "new-york"], rtt_ms = 50 },
      { between = ["london", "amsterdam"], rtt_ms = 30 },
      { between = ["amsterdam", "new-york"], rtt_ms = 100 },
      { between = ["paris", "amsterdam"], rtt_ms = 100 },
    ]
"#;

/// Twice the promise, for a machine that is also running two browsers. Virtual time holds it to 200 ms.
const LONGEST_STALL_MS: u64 = 2_000;

/// The app's server: it serves the page, and keeps whatever the pages put.
struct Board {
    url: String,
    notes: Arc<Mutex<HashMap<String, String>>>,
}

impl Board {
    fn start() -> Self {
        let server = Server::http("127.0.0.1:0").unwrap();
        let board = Self { url: format!("http://{}", server.server_addr()), notes: Arc::default() };
        let notes = board.notes.clone();
        std::thread::spawn(move || {
            for mut request in server.incoming_requests() {
                let name = request.url()[1..].to_owned();
                if *request.method() == Method::Put {
                    let note = std::io::read_to_string(request.as_reader()).unwrap_or_default();
                    notes.lock().unwrap().insert(name.clone(), note);
                }
                let response = match notes.lock().unwrap().get(&name) {
                    Some(note) => Response::from_string(note),
                    None if name.starts_with('?') => Response::from_string(include_str!("browsers.html"))
                        .with_header("Content-Type: text/html".parse::<Header>().unwrap()),
                    None => Response::from_string("").with_status_code(404),
                };
                request.respond(response).ok();
            }
        });
        board
    }

    fn stats(&self, party: &str) -> Value {
        eventually("a page's statistics", || {
            serde_json::from_str(self.notes.lock().unwrap().get(party)?).ok()
        })
    }

    /// Waits until each party has heard three more seconds of audio and decoded thirty more frames.
    fn await_media(&self) -> [Value; 2] {
        let counts = |stats: &Value| {
            [&stats["audio"]["received"], &stats["video"]["frames"]].map(|n| n.as_u64().unwrap())
        };
        ["a", "b"].map(|party| (party, counts(&self.stats(party)))).map(|(party, [packets, frames])| {
            let has_more =
                |stats: &Value| matches!(counts(stats), [p, f] if p >= packets + 150 && f >= frames + 30);
            eventually("audio and video", || Some(self.stats(party)).filter(has_more))
        })
    }
}

fn join(board: &Board, lab: &Lab, party: &str, edge: &str, transport: &str) -> Browser {
    let username = format!("{}:{party}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3_600);
    let password = turn::password(lab.cluster()["turn_secret"].as_str().unwrap(), &username);
    let server = lab.relay(&edge.into())["turn"].as_str().unwrap().to_owned();
    let page = format!(
        "{}/?party={party}&url=turn:{server}?transport={transport}&username={username}&credential={}",
        board.url,
        password.replace('+', "%2B")
    );
    let camera = ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"];
    Browser::open(&page, &[&camera[..], &["--allow-loopback-in-peer-connection"]].concat())
}

#[test]
fn a_relay_only_call_outlives_a_killed_transit_relay_and_a_cut_link() {
    let _turn = take_turn();
    let (lab, board) = (Lab::start_world(WORLD, &["--redb"]), Board::start());
    let _browsers = [("a", "london/0", "udp"), ("b", "new-york/0", "tcp")]
        .map(|(party, edge, transport)| join(&board, &lab, party, edge, transport));
    let await_round_trip = |what, millis: std::ops::Range<f64>| {
        eventually(what, || board.stats("a")["rtt_ms"].as_f64().filter(|rtt| millis.contains(rtt)))
    };

    let before = board.await_media();
    await_round_trip("the round trip through Paris", 58.0..125.0);

    let struck = lab.fault(r#"kind = "crash", target = "busiest-transit""#);
    assert!(struck.starts_with("crash paris/"), "{struck}");
    board.await_media();

    lab.fault(r#"kind = "cut", target = ["paris", "new-york"]"#);
    await_round_trip("the round trip by another way", 128.0..1_000.0);
    let after = board.await_media();

    for (before, after) in before.iter().zip(&after) {
        println!("{after}");
        assert_eq!(
            [&after["state"], &after["candidates"]],
            [&json!("connected"), &json!(["relay", "relay"])]
        );
        assert_eq!(after["pair_changes"], before["pair_changes"], "the overlay moved the call, not ICE");
        for stream in [&after["audio"], &after["video"]] {
            assert!(stream["stall_ms"].as_u64().unwrap() < LONGEST_STALL_MS, "{after}");
            assert!(stream["lost"].as_i64().unwrap() * 10 < stream["received"].as_i64().unwrap(), "{after}");
        }
    }
}
