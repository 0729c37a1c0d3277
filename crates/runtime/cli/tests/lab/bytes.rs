//! What one kind of client sends comes out the same at any other.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use sdk::{Call, Config, Event, Stream};
use serde_json::{Value, json};

use crate::harness::{Lab, Party, Running, eventually, take_turn};

/// Every byte value, two that are alike once they are taken for text, and the smallest and largest of each kind.
fn bodies() -> Vec<Vec<u8>> {
    let texts = ["", "\u{fffd}", "\0\r\n\"\\\u{2028}😀", &"\x01".repeat(16_384)].map(Vec::from);
    let others = [vec![8, 0x96, 1], vec![8, 0xc8, 1], vec![0xed, 0xa0, 0x80], (0..=255).collect()];
    texts.into_iter().chain(others).chain([(0..=255).cycle().take(16_384).collect()]).collect()
}

fn body_of(event: &Value) -> Vec<u8> {
    match (event["body"].as_str(), event["body_base64"].as_str()) {
        (Some(text), None) => text.into(),
        (None, Some(coded)) => BASE64_STANDARD.decode(coded).unwrap(),
        _ => panic!("{event} has not just one body"),
    }
}

fn join(credential: &Path) -> Call {
    Call::join(&sdk::read_credential(credential).unwrap(), Config::default()).unwrap()
}

enum Client {
    Connect(Party),
    Rust(Box<Call>),
}

impl Client {
    fn send(&mut self, body: &[u8]) {
        match self {
            Self::Connect(party) => {
                party.command(&json!({"send_base64": BASE64_STANDARD.encode(body)}).to_string())
            }
            Self::Rust(call) => drop(call.send_message(body).unwrap()),
        }
    }

    fn receive(&self) -> Vec<u8> {
        match self {
            Self::Connect(party) => body_of(&party.event("control")),
            Self::Rust(call) => {
                eventually("a message", || match call.next_event(Some(Duration::from_secs(1)))? {
                    Event::Message { body, .. } => Some(body),
                    _ => None,
                })
            }
        }
    }
}

#[test]
fn any_bytes_go_between_connect_rust_and_c_unchanged() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let (echo, library) =
        (lab.dir.join("echo"), std::env::current_exe().unwrap().with_file_name("libmeshline_ffi.a"));
    lab.cluster();
    let mut cc = Command::new("cc");
    cc.current_dir(env!("CARGO_MANIFEST_DIR")).args(["-I../ffi/include", "../ffi/tests/echo.c"]).arg(library);
    assert!(cc.args(["-lpthread", "-ldl", "-lm", "-o"]).arg(&echo).status().unwrap().success());

    let kinds: [fn(&Path) -> Client; 2] =
        [|it| Client::Connect(Party::connect(it, &[])), |it| Client::Rust(join(it).into())];
    // Long messages are paced, so the calls run together. `None` is the C program.
    std::thread::scope(|scope| {
        let pairs =
            kinds.into_iter().flat_map(|kind| [Some(kinds[0]), Some(kinds[1]), None].map(|it| (kind, it)));
        for (number, (kind, other)) in pairs.enumerate() {
            let [for_a, for_b] = lab.credentials_named(&number.to_string());
            let echo = &echo;
            scope.spawn(move || {
                let start_c = || Command::new(echo).arg(std::fs::read_to_string(&for_b).unwrap()).spawn();
                let _c = other.is_none().then(|| Running(start_c().unwrap()));
                let (mut a, b) = (kind(&for_a), other.map(|kind| kind(&for_b)));
                bodies().iter().for_each(|body| a.send(body));
                bodies().iter().for_each(|body| assert_eq!(&b.as_ref().unwrap_or(&a).receive(), body));
            });
        }
    });
}

#[test]
fn connect_sends_nothing_in_place_of_a_message_that_it_can_not_read() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [mut a, b] = lab.call("london", "london");
    for line in
        [r#"{"send": "\ud800"}"#, r#"{"send_base64": "?"}"#, r#"{"send": "a", "send_base64": "Yg=="}"#]
    {
        a.command(line);
        a.event("error");
    }
    a.command(r#"{"send_base64": "dGV4dA=="}"#);
    assert_eq!(b.event("control")["body"], "text");
}

#[test]
fn a_packet_that_is_too_large_for_a_datagram_is_counted_as_dropped() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials_with("london", "london", &["--video-kbps", "5000"]);
    let (a, b) = (join(&for_a), Party::connect(&for_b, &["--video-in", "0", "--video-out", "9"]));
    b.event("admitted");
    assert!(a.is_admitted_within(Some(Duration::from_secs(60))));
    for _ in 0..8 {
        a.send_media(Stream::Video, &[0; 65_508]).unwrap();
        std::thread::sleep(Duration::from_millis(400));
    }
    a.hang_up();
    while a.next_event(None).is_some() {}
    let ended = b.event("ended");
    assert!(ended["received"] == 0 && ended["too_large_dropped"].as_u64() > Some(0), "{ended}");
}
