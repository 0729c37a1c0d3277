//! `meshline sidecar`: its API, and real calls through it.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{Lab, Running, meshline, read_json, take_turn};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const LOCAL: &str = "host: localhost";

struct Sidecar {
    addresses: Value,
    _process: Running,
}

impl Sidecar {
    fn start(dir: &Path) -> Self {
        let flags = "sidecar --listen 127.0.0.1:0 --metrics 127.0.0.1:0 --parties 2 --dir".split(' ');
        let mut process = Running(meshline().args(flags).arg(dir).stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { addresses: serde_json::from_str(&line).unwrap(), _process: process }
    }

    /// The status and the body of the answer.
    fn ask_at(&self, listener: &str, request: &str, headers: &str, body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(self.addresses[listener].as_str().unwrap()).unwrap();
        let mut text =
            format!("{request} HTTP/1.0\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(std::mem::take(&mut text).as_bytes()).unwrap();
        stream.read_to_string(&mut text).unwrap();
        (text[9..12].parse().unwrap(), text.split_once("\r\n\r\n").unwrap().1.into())
    }

    fn ask(&self, method: &str, name: &str, body: &str) -> (u16, String) {
        self.ask_at("listen", &format!("{method} /v1/parties{name}"), LOCAL, body)
    }
}

fn passes(command: &mut Command) {
    let _turn = take_turn();
    let output = command.current_dir(ROOT).env("MESHLINE", env!("CARGO_BIN_EXE_meshline")).output().unwrap();
    println!("{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    assert!(output.status.success());
}

#[test]
fn its_api_says_what_is_wrong_and_its_parties_outlive_a_kill() {
    let (lab, dir) = (Lab::start(&[]), tempfile::tempdir().unwrap());
    let body = |file: std::path::PathBuf| json!({ "credential": read_json(&file) }).to_string();
    let [[a, b], [c, _]] = [(); 2].map(|()| lab.credentials("london", "paris").map(body));
    let sidecar = Sidecar::start(dir.path());
    for (method, name, body, status, words) in [
        ("PUT", "/a", format!("\u{feff}{a}\r\n").as_str(), 200, "needs_server"),
        ("PUT", "/b", &a, 409, "`a` is already"),
        ("PUT", "/b", &b, 200, "127.0.0.1"),
        ("PUT", "/c", &c, 503, "limit of 2"),
        ("PUT", "/c", "{}", 404, "needs a `credential`"),
        ("PUT", "/a", r#"{"credential": {}}"#, 400, "missing field `ice`"),
        ("PUT", "/a", r#"{"sdp": ""}"#, 400, "unknown field `sdp`"),
        ("PUT", "/a", r#"{"description": "v=0"}"#, 400, "no media section"),
        ("PUT", "/a", r#"{"server": {"ufrag": "u", "pwd": "p"}}"#, 200, "seeking_server"),
        ("DELETE", "/b", "", 204, ""),
        ("GET", "/b", "", 404, "no such party"),
    ] {
        let answer = sidecar.ask(method, name, body);
        assert!(answer.0 == status && answer.1.contains(words), "{method} {name}: {answer:?}");
    }
    let before = sidecar.ask("GET", "/a", "");
    drop(sidecar);
    fs::write(dir.path().join("parties/1-2.json"), "{\"ports").unwrap();

    let sidecar = Sidecar::start(dir.path());
    assert_eq!(sidecar.ask("GET", "/a", ""), before);
    assert_eq!(sidecar.ask("GET", "", "").1, r#"{"a":"seeking_server"}"#);
    let (_, metrics) = sidecar.ask_at("metrics", "GET /metrics", "host: monitor", "");
    assert!(metrics.contains("meshline_sidecar_parties{state=\"seeking_server\"} 1"), "{metrics}");
}

#[test]
fn its_api_is_closed_to_pages_other_hosts_and_other_users() {
    let outer = tempfile::tempdir().unwrap();
    let dir = outer.path().join("sidecar");
    let sidecar = Sidecar::start(&dir);
    for (listener, headers, status) in [
        ("listen", LOCAL, 200),
        ("listen", "host: rebound.example", 403),
        ("listen", "host: localhost\r\norigin: http://localhost", 403),
        ("listen", "host: localhost\r\nsec-fetch-site: cross-site", 403),
        ("metrics", LOCAL, 404),
    ] {
        assert_eq!(sidecar.ask_at(listener, "GET /v1/parties", headers, "").0, status, "{headers}");
    }
    for name in ["", "api.sock", "parties"] {
        assert_eq!(dir.join(name).metadata().unwrap().permissions().mode() & 0o007, 0, "{name}");
    }
    for (flags, words) in [(["--listen", "0.0.0.0:0"], "loopback"), (["--parties", "1"], "another sidecar")] {
        let output = meshline().args(["sidecar", "--dir"]).arg(&dir).args(flags).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(words));
    }
}

/// The limit is for a busy machine. Virtual time holds these gaps to 200 ms.
#[test]
fn three_browsers_hear_each_other_through_an_sfu_whose_edge_and_sidecar_are_killed() {
    let flags = "examples/sfu/run.py --faults crash sidecar --limit-ms 10000 --meshline".split(' ');
    passes(Command::new("python3").args(flags).arg(env!("CARGO_BIN_EXE_meshline")));
}

#[test]
fn a_page_in_firefox_calls_a_server_with_full_ice() {
    passes(Command::new("node").args(["--test", "--test-reporter=spec", "clients/js/test/server.mjs"]));
}
