//! `meshline connect`, and an app that is slow, dies, or shares its input and output.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Stdio;
use std::thread::{self, sleep};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::harness::{Lab, Party, Running, eventually, meshline, take_turn};

/// Makes the app's end of an output, and `connect`'s.
type Output = fn() -> (OwnedFd, OwnedFd);

const PIPE: Output = || io::pipe().map(|(ours, theirs)| (ours.into(), theirs.into())).unwrap();
const UNIX: Output = || UnixStream::pair().map(|(ours, theirs)| (ours.into(), theirs.into())).unwrap();
const TCP: Output = || {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    (listener.accept().unwrap().0.into(), theirs.into())
};
const FILE: Output = || {
    let file = tempfile::NamedTempFile::new().unwrap();
    (file.reopen().unwrap().into(), file.into_file().into())
};

fn start(credential: &Path, input: impl Into<Stdio>, output: impl Into<Stdio>) -> Running {
    start_with(&[], credential, input, output)
}

fn start_with(
    flags: &[&str],
    credential: &Path,
    input: impl Into<Stdio>,
    output: impl Into<Stdio>,
) -> Running {
    let mut command = meshline();
    command.arg("connect").arg(credential).args(flags).args([
        "--audio-in",
        "0",
        "--audio-out",
        "9",
        "--state",
    ]);
    command.arg(credential.with_extension("state")).stderr(Stdio::null());
    Running(command.stdin(input).stdout(output).spawn().unwrap())
}

/// The next whole line, without reading ahead. `None` at the end of the output.
fn next_line(from: &mut File) -> Option<Value> {
    let (mut line, mut byte) = (Vec::new(), [0]);
    while byte != [b'\n'] {
        from.read_exact(&mut byte).ok()?;
        line.extend(byte);
    }
    Some(serde_json::from_slice(&line).unwrap())
}

fn read_past(text: &[u8], from: &mut File) {
    let (mut read, mut byte) = (Vec::new(), [0]);
    while !read.ends_with(text) {
        from.read_exact(&mut byte).unwrap();
        read.extend(byte);
    }
}

fn next_of(kind: &str, from: &mut File) -> Option<Value> {
    std::iter::from_fn(|| next_line(from)).find(|event| event["event"] == kind)
}

fn next_message(from: &mut File) -> Option<u64> {
    next_of("control", from)?["seq"].as_u64()
}

/// Kills a process and its children, as the end of a container does.
fn kill_all(process: &mut Running) {
    let pid = process.0.id();
    let children = std::fs::read_dir("/proc").unwrap().flatten().filter(|it| {
        let status = std::fs::read_to_string(it.path().join("status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{pid}\n"))
    });
    for child in children.filter_map(|it| it.file_name().to_str()?.parse().ok()) {
        kill(Pid::from_raw(child), Signal::SIGKILL).unwrap();
    }
    process.0.kill().unwrap();
}

/// Runs `connect` once, until it or its reader dies. Returns the messages that the app has read.
fn live_and_die(credential: &Path, output: Output, round: u64) -> Vec<u64> {
    let (ours, theirs) = output();
    let (mut ours, mut b) = (File::from(ours), start(credential, Stdio::piped(), theirs));
    if ours.metadata().unwrap().is_file() {
        // A file outlives its reader, so only `connect` can die.
        let text = || std::fs::read_to_string(format!("/proc/{}/fd/1", b.0.id())).unwrap();
        eventually("a message", || text().contains("control").then_some(()));
        sleep(Duration::from_micros(round * 370));
        if round.is_multiple_of(2) {
            kill_all(&mut b)
        } else {
            b.0.kill().unwrap()
        }
        b.0.wait().unwrap();
        return std::iter::from_fn(|| next_message(&mut ours)).collect();
    }
    let mut got: Vec<_> = (0..1 + round % 3).map(|_| next_message(&mut ours).unwrap()).collect();
    sleep(Duration::from_millis(round * 37 % 150));
    match round % 4 {
        0 => {
            drop(ours);
            assert_eq!(b.0.wait().unwrap().code(), Some(2));
        }
        1 => b.0.kill().unwrap(),
        2 => {
            // A message that the app has only just read would come again, so this waits for some later line.
            eventually("another line", || has_unread(&ours).then_some(()));
            kill_all(&mut b);
        }
        _ => {
            b.0.kill().and_then(|()| b.0.wait()).unwrap();
            sleep(Duration::from_millis(round * 5));
            got.extend(std::iter::from_fn(|| next_message(&mut ours)));
        }
    }
    got
}

fn has_unread(output: &File) -> bool {
    poll(&mut [PollFd::new(output.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
}

/// Two deaths leave the last line in doubt, and it may then come again: a socket's reader closes just as it has read it,
/// and a file's writer is killed together with `connect`.
#[test]
fn whoever_dies_and_when_the_app_reads_each_message_once_unless_the_last_is_in_doubt() {
    const MESSAGES: u64 = 200;
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    thread::scope(|scope| {
        for (name, output) in [("pipe", PIPE), ("unix", UNIX), ("tcp", TCP), ("file", FILE)] {
            let [for_a, for_b] = lab.credentials_named(name);
            scope.spawn(move || {
                let (mut a, mut got) = (Party::connect(&for_a, &[]), Vec::new());
                (0..MESSAGES).for_each(|_| a.command(r#"{"send": "text"}"#));
                let mut is_in_doubt = false;
                for round in 0..20 {
                    if got.last() < Some(&(MESSAGES / 2)) {
                        let read = live_and_die(&for_b, output, round);
                        let is_repeat = is_in_doubt && read.first() == got.last();
                        got.extend(&read[usize::from(is_repeat)..]);
                        is_in_doubt = name == "unix" && round % 4 == 0 || name == "file" && round % 2 == 0;
                    }
                }
                assert_eq!(got, (1..=got.len() as u64).collect::<Vec<_>>(), "on a {name}");
            });
        }
    });
}

/// The first run reads message 3, and is killed with its state before it gives the receipt.
#[test]
fn with_a_window_a_run_that_has_lost_its_state_is_told_which_messages_may_be_repeats() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let mut a = Party::connect(&for_a, &[]);
    (0..9).for_each(|_| a.command(r#"{"send": "text"}"#));
    for (expected, last) in [(vec![], 3), (vec![3, 4, 5, 6], 9)] {
        let (mut b, mut marked) = (Party::connect(&for_b, &["--window", "4", "--receipts"]), Vec::new());
        loop {
            let message = b.event("control");
            let seq = message["seq"].as_u64().unwrap();
            marked.extend((message["may_be_repeat"] == true).then_some(seq));
            if seq == last {
                break;
            }
            b.command(&json!({"done": seq}).to_string());
        }
        while a.event("delivered")["seq"] != last - 1 {}
        // The sender's record, or the receiver's, has that receipt within a write.
        sleep(Duration::from_secs(3));
        assert_eq!(marked, expected);
    }
}

#[test]
fn a_message_is_not_delivered_until_it_is_read() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let (mut a, mut b) = (Party::connect(&for_a, &[]), Party::unread(&for_b, &[]));
    a.command(r#"{"send": "text"}"#);
    a.event("acked");
    sleep(Duration::from_secs(2));
    assert_eq!(a.events.try_iter().find(|event| event["event"] == "delivered"), None);
    b.start_reading();
    a.event("delivered");
}

/// A supervisor gives each run the same output, and its reader is stuck.
#[test]
fn a_party_that_resumes_carries_media_though_it_can_print_nothing() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let (a, (ours, theirs)) = (Party::connect(&for_a, &[]), UnixStream::pair().unwrap());
    let output = || OwnedFd::from(theirs.try_clone().unwrap());
    let (mut ours, first) = (File::from(OwnedFd::from(ours)), start(&for_b, Stdio::piped(), output()));
    next_of("admitted", &mut ours).unwrap();
    drop(first);
    // Another program fills it, and leaves it non-blocking.
    theirs.set_nonblocking(true).unwrap();
    while (&theirs).write(b"{}\n").is_ok() {}

    let state = for_b.with_extension("state");
    let b = Party::printing_to(&for_b, &["--state", state.to_str().unwrap()], output().into());
    a.reaches(&b, 0..400);
    b.reaches(&a, 0..400);
    next_of("resumed", &mut ours).unwrap();
}

#[test]
fn input_that_is_non_blocking_is_no_hang_up_and_nothing_is_printed_after_ended() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    theirs.set_nonblocking(true).unwrap();
    let (mut a, mut b) = (start(&for_a, OwnedFd::from(theirs), Stdio::piped()), Party::connect(&for_b, &[]));
    let lines = BufReader::new(a.0.stdout.take().unwrap()).lines();
    let last_line = thread::spawn(|| lines.last().unwrap().unwrap());
    b.event("admitted");
    writeln!(ours, "{}", json!({"send": "still here"})).unwrap();
    assert_eq!(b.event("control")["body"], "still here");

    b.command(r#"{"hangup": true}"#);
    thread::spawn(move || while ours.write_all(&b"?\n".repeat(100)).is_ok() {});
    assert!(last_line.join().unwrap().starts_with(r#"{"event": "ended""#));
}

#[test]
fn media_can_not_be_sent_to_port_zero() {
    let output =
        meshline().args(["connect", "a.json", "--audio-in", "0", "--audio-out", "0"]).output().unwrap();
    assert!(
        output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains("--audio-out")
    );
}

/// Each run has one death: of the app or of `connect`, with or without a message that was read and not confirmed.
#[test]
fn with_receipts_a_message_comes_again_just_if_it_had_none() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    thread::scope(|scope| {
        for (name, output) in [("pipe", PIPE), ("unix", UNIX), ("tcp", TCP)] {
            let [for_a, for_b] = lab.credentials_named(name);
            scope.spawn(move || {
                let mut a = Party::connect(&for_a, &[]);
                for seq in 1..=4 {
                    // Long enough to fill half of a socket's buffer.
                    a.command(&json!({"send": "\0".repeat(sdk::MAX_MESSAGE)}).to_string());
                    for is_confirmed in [false, true] {
                        let (ours, theirs) = output();
                        let mut b = start_with(&["--receipts"], &for_b, Stdio::piped(), theirs);
                        let mut ours = File::from(ours);
                        assert_eq!(next_message(&mut ours), Some(seq), "on a {name}");
                        if is_confirmed {
                            writeln!(b.0.stdin.as_ref().unwrap(), "{}", json!({"done": seq})).unwrap();
                            while a.event("delivered")["seq"] != seq {}
                        }
                        if seq % 2 == 0 {
                            drop(ours);
                        }
                        kill_all(&mut b);
                    }
                }
            });
        }
    });
}

#[test]
fn a_message_that_is_read_waits_for_its_receipt_and_other_events_do_not() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let (mut a, mut b) = (Party::connect(&for_a, &[]), Party::connect(&for_b, &["--receipts"]));
    [r#"{"send": "one"}"#, r#"{"send": "two"}"#].iter().for_each(|line| a.command(line));
    assert_eq!(b.event("control")["seq"], 1);
    [r#"{"done": 2}"#, r#"{"send": "reply"}"#].iter().for_each(|line| b.command(line));
    let mut meanwhile = Vec::new();
    eventually("an error and an acknowledgement", || {
        meanwhile.extend(b.events.try_iter().map(|event| event["event"].clone()));
        ["error", "acked"].iter().all(|kind| meanwhile.contains(&json!(kind))).then_some(())
    });
    sleep(Duration::from_secs(2));
    assert_eq!(a.events.try_iter().find(|event| event["event"] == "delivered"), None);
    meanwhile.extend(b.events.try_iter().map(|event| event["event"].clone()));
    assert!(!meanwhile.contains(&json!("control")));

    [r#"{"hangup": true}"#, r#"{"done": 1}"#].iter().for_each(|line| b.command(line));
    assert_eq!(b.event("control")["body"], "two");
    b.command(r#"{"done": 2}"#);
    assert_eq!(b.event("ended")["settled"], true);
    assert_eq!(a.event("ended")["unacknowledged"], 0);
}

#[test]
fn a_message_whose_receipt_can_no_longer_come_is_left_for_the_next_run() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let state = for_b.with_extension("state");
    let flags = ["--receipts", "--state", state.to_str().unwrap()];
    let (mut a, mut b) = (Party::connect(&for_a, &[]), Party::connect(&for_b, &flags));
    a.command(r#"{"send": "text"}"#);
    a.event("acked");
    b.event("control");
    drop(b.process.0.stdin.take());
    assert_eq!(b.process.0.wait().unwrap().code(), Some(2));
    assert_eq!(Party::connect(&for_b, &flags).event("control")["body"], "text");
}

/// With one file only a receipt makes room for more, and each app's receipts are behind its own messages.
#[test]
fn two_apps_that_give_receipts_and_both_fill_their_windows_do_not_stop_each_other() {
    const MESSAGES: u64 = 20;
    let (_turn, lab) = (take_turn(), Lab::start(&["--redb"]));
    let mut parties = lab.credentials("london", "london").map(|it| Party::connect(&it, &["--receipts"]));
    thread::scope(|scope| {
        let apps = parties.each_mut().map(|party| {
            let mut input = party.process.0.stdin.take().unwrap();
            let (receipts, to_write) = std::sync::mpsc::channel();
            thread::spawn(move || {
                let messages = (0..MESSAGES).map(|_| json!({"send": "x".repeat(sdk::MAX_MESSAGE)}));
                messages.chain(to_write).try_for_each(|line| writeln!(input, "{line}"))
            });
            scope.spawn(move || {
                for seq in 1..=MESSAGES {
                    assert_eq!(party.event("control")["seq"], seq);
                    receipts.send(json!({"done": seq})).unwrap();
                }
                // The input must stay open until the other party has had its messages too.
                receipts
            })
        });
        drop(apps.map(|app| app.join().unwrap()));
    });
}

#[test]
fn the_example_stores_each_message_once_though_its_connect_is_killed() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let ([for_a, for_b], folder) = (lab.credentials("london", "london"), lab.dir.join("inbox"));
    let example = || {
        let mut command = std::process::Command::new(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../../examples/python/inbox.py"
        ));
        Running(
            command.args([&for_b, &folder]).env("MESHLINE", env!("CARGO_BIN_EXE_meshline")).spawn().unwrap(),
        )
    };
    let mut a = Party::connect(&for_a, &[]);
    (1..=30).for_each(|n| a.command(&json!({"send": format!("é{n}")}).to_string()));
    for killed_after in [3, 10, 20] {
        let mut b = example();
        while a.event("delivered")["seq"].as_u64() < Some(killed_after) {}
        kill_all(&mut b);
    }
    let mut b = example();
    a.command(r#"{"hangup": true}"#);
    assert!(b.0.wait().unwrap().success());
    let list = "import sqlite3, sys; print(*(row[0] for row in sqlite3.connect(sys.argv[1]).execute('SELECT body FROM messages ORDER BY rowid')))";
    let stored = std::process::Command::new("python3")
        .args(["-Xutf8", "-c", list])
        .arg(folder.join("inbox.db"))
        .output()
        .unwrap();
    let sent: Vec<_> = (1..=30).map(|n| format!("é{n}")).collect();
    assert_eq!(String::from_utf8_lossy(&stored.stdout).trim(), sent.join(" "));
}

#[test]
fn a_bad_line_holds_up_no_later_one_while_a_message_is_unread() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "london");
    let (mut a, mut b) = (Party::connect(&for_a, &[]), Party::unread(&for_b, &[]));
    a.command(r#"{"send": "unread"}"#);
    a.event("acked");
    sleep(Duration::from_secs(1));
    ["?", r#"{"send": "good"}"#].iter().for_each(|line| b.command(line));
    assert_eq!(a.event("control")["body"], "good");
    b.start_reading();
    b.event("error");
}

#[test]
fn an_output_that_can_lose_a_line_without_a_sign_is_refused_without_receipts() {
    let (ours, theirs) = std::os::unix::net::UnixDatagram::pair().unwrap();
    // Like one to another host, this TCP socket has no reader here.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for (_ours, theirs) in [(Some(ours), OwnedFd::from(theirs)), (None, listener.into())] {
        let mut command = meshline();
        command.args(["connect", "no-credential", "--audio-in", "0", "--audio-out", "9"]);
        let refusal = command.stdout(theirs).output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("--receipts"));
    }
}

#[test]
fn on_a_socket_that_is_the_input_too_a_line_comes_again_only_if_it_was_left_unread() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    for is_read in [true, false] {
        let ([for_a, for_b], (ours, theirs)) = (lab.credentials_named(&is_read.to_string()), UNIX());
        let (mut a, mut ours) = (Party::connect(&for_a, &[]), File::from(ours));
        let mut b = start(&for_b, theirs.try_clone().unwrap(), theirs);
        a.command(r#"{"send": "one"}"#);
        read_past(br#""control""#, &mut ours);
        sleep(Duration::from_millis(300));
        if is_read {
            read_past(b"\n", &mut ours);
            a.event("delivered");
        }
        drop(ours);
        eventually("connect exits", || b.0.try_wait().unwrap());

        let mut again = meshline();
        again.arg("connect").arg(&for_b).args(["--audio-in", "0", "--audio-out", "9", "--state"]);
        let again = again.arg(for_b.with_extension("state")).stdin(Stdio::null()).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&again.stdout).contains(r#""one""#), !is_read);
    }
}

/// As in `filter | meshline connect` under inetd. The filter takes the error that shows a line to be unread.
#[test]
fn a_line_that_is_left_in_a_socket_which_another_process_reads_comes_again() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let ([for_a, for_b], (ours, theirs)) = (lab.credentials("london", "london"), UNIX());
    let mut filter = std::process::Command::new("cat");
    let _filter = Running(filter.stdin(theirs.try_clone().unwrap()).stderr(Stdio::null()).spawn().unwrap());
    let (mut a, mut ours) = (Party::connect(&for_a, &[]), File::from(ours));
    let mut b = start(&for_b, Stdio::piped(), theirs);
    a.command(r#"{"send": "text"}"#);
    read_past(br#""control""#, &mut ours);
    sleep(Duration::from_millis(300));
    drop(ours);
    eventually("connect exits", || b.0.try_wait().unwrap());

    let b = Party::connect(&for_b, &["--state", for_b.with_extension("state").to_str().unwrap()]);
    assert_eq!(b.event("control")["body"], "text");
}

/// The runs share a pipe, whose reader is busy for longer than a run waits for the last one's watcher.
#[test]
fn resumed_counts_a_message_that_is_ahead_of_it_in_the_same_output() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let ([for_a, for_b], (ours, theirs)) = (lab.credentials("london", "london"), PIPE());
    let (mut a, mut ours) = (Party::connect(&for_a, &[]), File::from(ours));
    let first = start(&for_b, Stdio::piped(), theirs.try_clone().unwrap());
    a.command(r#"{"send": "text"}"#);
    read_past(br#""control""#, &mut ours);
    drop(first);
    let _second = start(&for_b, Stdio::piped(), theirs);
    sleep(Duration::from_secs(3));
    read_past(b"\n", &mut ours);
    assert_eq!(next_of("resumed", &mut ours).unwrap()["received"], 1);
}
