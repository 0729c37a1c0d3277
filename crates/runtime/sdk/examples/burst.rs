//! Holds a call between two parties. The first sends a burst of messages, and this prints how long they took.
//!
//!     cargo run -p meshline-sdk --example burst -- a.json b.json COUNT WINDOW [with-state]

use std::error::Error;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use meshline_sdk::{Call, Config, Event, read_credential};

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [sender, receiver, count, window, rest @ ..] = &words[..] else {
        return Err("give two credentials, the number of messages, and the window".into());
    };
    let (count, window) = (count.parse()?, window.parse()?);
    let join = |credential: &str| {
        let state_file = rest.first().map(|_| Path::new(credential).with_extension("state"));
        Call::join(&read_credential(credential)?, Config { window, state_file, ..Config::default() })
    };
    let (sender, receiver) = (join(sender)?, join(receiver)?);

    let receiving = thread::spawn(move || {
        while let Some(event) = receiver.next_event(None) {
            if matches!(event, Event::Message { .. }) && receiver.may_be_repeat() {
                eprintln!("an earlier run may have had {event:?}");
            }
        }
    });

    // The set-up of the call is not timed.
    sender.is_admitted_within(None);
    thread::sleep(Duration::from_secs(2));
    let (began, mut last) = (Instant::now(), 0);
    for _ in 0..count {
        last = sender.send_message(&[b'x'; 40])?;
    }
    while let Some(event) = sender.next_event(None) {
        if event == Event::Delivered(last) {
            println!("{:.3}", began.elapsed().as_secs_f64());
            sender.hang_up();
        }
    }
    receiving.join().or(Err("the receiver panicked".into()))
}
