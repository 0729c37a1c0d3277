//! The bridge and the printer, in calls through a real relay.

#[path = "../../sdk/tests/fleet/mod.rs"]
mod fleet;
#[path = "../../sdk/tests/ports/mod.rs"]
mod ports;

use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::time::Duration;

use fleet::Fleet;
use meshline_connect::{Bridge, Ports, Printer, Proof};
use sdk::{Call, Config, Event, Stream};

fn next_message(call: &Call) -> (u64, Vec<u8>) {
    let mut events = std::iter::from_fn(|| call.next_event(Some(Duration::from_secs(30))));
    let message = |event| if let Event::Message { seq, body } = event { Some((seq, body)) } else { None };
    events.find_map(message).expect("a message came")
}

/// Its admission may be queued behind messages that it has nowhere to print.
#[test]
fn a_bridge_carries_media_for_an_app_that_takes_no_events() {
    let fleet = Fleet::start();
    let input = std::net::SocketAddr::from(([127, 0, 0, 1], ports::reserve()));
    let bridge = Bridge::bind([Ports { stream: Stream::Audio, input: input.port(), output: 9 }]).unwrap();
    let [a, b] = fleet.call("call").map(|credential| Call::join(&credential, Config::default()).unwrap());
    let microphone = UdpSocket::bind("127.0.0.1:0").unwrap();
    let speak = |_| {
        microphone.send_to(b"hello", input).ok().and_then(|_| b.next_media(Some(Duration::from_millis(100))))
    };
    let heard = std::thread::scope(|scope| {
        scope.spawn(|| bridge.carry_input(&a));
        let heard = (0..300).find_map(speak);
        bridge.close();
        heard
    });
    assert_eq!(heard.unwrap().payload, b"hello");
}

#[test]
fn the_first_message_of_each_incarnation_of_its_sender_is_printed_once() {
    let output = tempfile::NamedTempFile::new().unwrap();
    print_for_two_senders(output.as_file());
    assert_eq!(std::fs::read_to_string(&output).unwrap(), "ring\nring\n");
}

#[test]
fn so_it_is_on_a_pipe() {
    let (reader, writer) = std::io::pipe().unwrap();
    let read = std::thread::spawn(|| std::io::read_to_string(reader).unwrap());
    print_for_two_senders(writer);
    assert_eq!(read.join().unwrap(), "ring\nring\n");
}

/// The receiver is killed each time between printing a message and telling its state file.
fn print_for_two_senders(output: impl AsFd) {
    let (fleet, folder) = (Fleet::start(), tempfile::tempdir().unwrap());
    let ([for_a, for_b], state) = (fleet.call("call"), folder.path().join("b"));
    let receiver = || {
        let call =
            Call::join(&for_b, Config { state_file: Some(state.clone()), ..Config::default() }).unwrap();
        (Printer::open(Some(&state), &call, &output, Proof::Reading).unwrap(), call)
    };
    let (mut printer, mut b) = receiver();
    for _ in 0..2 {
        let a = Call::join(&for_a, Config::default()).unwrap();
        a.send_message(b"ring\n").unwrap();
        let (seq, body) = next_message(&b);
        printer.deliver(&b, (seq, &body), &body).unwrap();
        drop(b);

        (printer, b) = receiver();
        let (seq, body) = next_message(&b);
        printer.deliver(&b, (seq, &body), &body).unwrap();
        b.next_event(Some(Duration::ZERO));
    }
}
