//! `meshline connect`, as an app would use it.

use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Lab, Party, Running, eventually, meshline, signal, take_turn};

fn admitted(lab: &Lab) -> [Party; 2] {
    let parties = lab.call("london", "new-york");
    parties.iter().for_each(|party| drop(party.event("admitted")));
    parties
}

fn say(party: &mut Party, text: &str) {
    party.command(&json!({"send": text}).to_string());
}

#[test]
fn a_ring_outlives_its_sender_and_bad_input_is_explained() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "paris");
    let (mut a, offer) = (Party::connect(&for_a, &[]), "é".repeat(8_192));
    a.command("ring");
    assert!(a.event("error")["message"].as_str().unwrap().contains("{\"send\": \"text\"}"));
    say(&mut a, &format!("{offer}!"));
    assert!(a.event("error")["message"].as_str().unwrap().contains("16384 bytes"));
    say(&mut a, &offer);
    drop(a.process.0.stdin.take());
    assert_eq!(a.event("acked")["seq"], 1);
    assert_eq!(a.event("ended")["reason"], "hung_up");
    assert!(a.process.0.wait().unwrap().success());

    let b = Party::connect(&for_b, &[]);
    let control = b.event("control");
    let stream = control["stream"].as_u64().unwrap();
    assert_eq!(control, json!({"event": "control", "stream": stream, "seq": 1, "body": offer}));
    assert_eq!(b.event("ended")["reason"], "peer_hung_up");
}

#[test]
fn an_app_turns_its_camera_on_and_is_told_how_the_call_is_going() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let credentials = lab.credentials_with("london", "new-york", &["--video-kbps", "2500"]);
    let [mut a, b] = credentials.map(|it| Party::connect(&it, &["--video-kbps", "0"]));
    assert_eq!(a.event("rate"), json!({"event": "rate", "video_kbps": 0, "reason": "none"}));
    a.command(r#"{"video_kbps": 2501}"#);
    assert!(a.event("error")["message"].as_str().unwrap().contains("at most 2500 kbit/s"));
    a.command(r#"{"video_kbps": 2500}"#);
    assert_eq!(a.event("video_granted")["video_kbps"], 2500);
    assert_eq!(a.event("rate")["video_kbps"], 2500);

    // Audio may be 86 kbit/s on the wire, and its bucket holds 0.7 s of that.
    (0..50).for_each(|_| _ = b.socket.send_to(&[0; 1_000], ("127.0.0.1", b.audio_in)).unwrap());
    assert!(b.event("over_rate")["packets"].as_u64() > Some(0));
    let quality = a.event("quality");
    assert!(
        quality["rtt_ms"].as_f64().unwrap() > quality["access_rtt_ms"].as_f64().unwrap() + 50.0,
        "{quality}"
    );

    signal("STOP", b.process.0.id().into());
    assert_eq!(a.event("interrupted")["reason"], "peer");
    signal("CONT", b.process.0.id().into());
    a.event("restored");
}

/// As in `meshline connect … 2>&1 | app`, when the app dies.
#[test]
fn connect_exits_when_its_output_and_its_errors_go_to_a_closed_pipe() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [for_a, for_b] = lab.credentials("london", "paris");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = meshline();
    command.arg("connect").arg(for_a).args(["--audio-in", "0", "--audio-out", "9"]).stdin(Stdio::piped());
    let mut a = Running(command.stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap());
    let mut b = Party::connect(&for_b, &[]);
    say(&mut b, "hello");
    assert_eq!(eventually("connect exits", || a.0.try_wait().unwrap()).code(), Some(2));
}

/// A party with a state file, and all that it printed in all its incarnations.
struct Survivor<'a> {
    credential: &'a Path,
    party: Party,
    sent: u64,
    printed: Vec<Value>,
}

impl<'a> Survivor<'a> {
    fn start(credential: &Path) -> Party {
        Party::connect(credential, &["--state", credential.with_extension("state").to_str().unwrap()])
    }

    fn new(credential: &'a Path) -> Self {
        let party = Self::start(credential);
        Self { credential, party, sent: 0, printed: Vec::new() }
    }

    fn send(&mut self) {
        self.sent += 1;
        say(&mut self.party, &format!("{} {}", self.sent, "padding ".repeat(self.sent as usize % 7 * 40)));
    }

    fn crash(&mut self) {
        self.party.process.0.kill().unwrap();
        self.printed.extend(self.party.events.iter());
        self.party = Self::start(self.credential);
        let resumed = self.party.events.recv().unwrap();
        self.sent = resumed["sent"].as_u64().unwrap();
    }

    /// The number of each message, which its text repeats.
    fn received(&mut self) -> Vec<u64> {
        self.printed.extend(self.party.events.try_iter());
        let number = |event: &Value| {
            assert!(event["body"].as_str().unwrap().starts_with(&format!("{} ", event["seq"])), "{event}");
            event["seq"].as_u64().unwrap()
        };
        self.printed.iter().filter(|event| event["event"] == "control").map(number).collect()
    }
}

#[test]
fn parties_that_are_killed_again_and_again_skip_nothing_and_repeat_nothing() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let credentials = lab.credentials("london", "new-york");
    let mut parties = credentials.each_ref().map(|credential| Survivor::new(credential));
    // Admission is saved, so from here on there is state to resume from.
    for survivor in &parties {
        survivor.party.event("admitted");
        let state = survivor.credential.with_extension("state");
        eventually("the state file", || (state.metadata().unwrap().len() > 0).then_some(()));
    }
    for round in 0..12 {
        for _ in 0..10 + round * 3 {
            parties.iter_mut().for_each(Survivor::send);
            sleep(Duration::from_millis(9));
        }
        parties[round % 3 % 2].crash();
    }
    let began = std::time::Instant::now();
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let sent = parties[sender].sent;
        // The backlog drains at a message for every few round trips, which takes about a minute.
        for seq in 1..=sent {
            eventually(&format!("message {seq}"), || {
                parties[receiver].received().contains(&seq).then_some(())
            });
        }
        assert_eq!(parties[receiver].received(), (1..=sent).collect::<Vec<_>>());
        parties[sender].party.reaches(&parties[receiver].party, 0..400);
    }
    assert!(began.elapsed() < Duration::from_secs(240), "the two backlogs take about 100 s together");
}

#[test]
fn a_party_that_is_killed_the_moment_it_prints_a_message_does_not_print_it_again() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let credentials = lab.credentials("london", "london");
    let mut sender = Party::connect(&credentials[0], &[]);
    for seq in 1..=30 {
        let mut receiver = Survivor::start(&credentials[1]);
        receiver.event("admitted");
        say(&mut sender, "again");
        let message = receiver.events.iter().find(|event| event["event"] == "control");
        receiver.process.0.kill().unwrap();
        assert_eq!(message.unwrap()["seq"], seq);
    }
}

/// These are more lines than a pipe has pages, even one that has grown as far as it may.
#[test]
fn a_party_whose_reader_is_far_behind_holds_nothing_up_and_a_kill_then_repeats_nothing() {
    const UNREAD: u64 = 600;
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let credentials = lab.credentials("london", "new-york");
    let state = credentials[1].with_extension("state");
    let party = Party::unread(&credentials[1], &["--state", state.to_str().unwrap()]);
    let mut receiver = Survivor { credential: &credentials[1], party, sent: 0, printed: Vec::new() };
    let mut sender = Survivor::new(&credentials[0]);
    sender.party.event("admitted");
    (1..=UNREAD).for_each(|seq| say(&mut sender.party, &format!("{seq} unread")));
    while sender.party.event("acked")["seq"] != UNREAD {}
    sender.party.reaches(&receiver.party, 0..400);
    receiver.party.reaches(&sender.party, 0..400);

    // With the sender gone, the rest can come only from where it was acknowledged.
    drop(sender);
    receiver.party.process.0.kill().and_then(|()| receiver.party.process.0.wait()).unwrap();
    receiver.party.start_reading();
    receiver.crash();
    // Each message takes a round trip, so the patience is for twenty.
    for seq in (20..=UNREAD).step_by(20) {
        eventually("more messages", || receiver.received().contains(&seq).then_some(()));
    }
    assert_eq!(receiver.received(), (1..=UNREAD).collect::<Vec<_>>());
}

#[test]
fn a_party_that_restarts_without_state_rejoins_its_call() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let credentials = lab.credentials("london", "new-york");
    let mut parties = credentials.each_ref().map(|credential| Party::connect(credential, &[]));
    for (reborn, other) in [(0, 1), (1, 0)] {
        parties[reborn].reaches(&parties[other], 0..400);
        parties[reborn].process.0.kill().unwrap();
        parties[reborn] = Party::connect(&credentials[reborn], &[]);
        parties[reborn].event("admitted");
        parties[other].reaches(&parties[reborn], 0..400);
    }
    say(&mut parties[1], "back");
    assert_eq!(parties[0].event("control")["body"], "back");
}

#[test]
fn what_waited_in_a_paused_party_is_dropped_and_counted() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [mut a, b] = admitted(&lab);
    for paused in [&a, &b] {
        a.reaches(&b, 0..400);
        signal("STOP", paused.process.0.id().into());
        // The other threads run on until the one that was given the signal has had a turn.
        eventually("all its threads to stop", || {
            let threads = std::fs::read_dir(format!("/proc/{}/task", paused.process.0.id())).unwrap();
            let mut states = threads.flatten().flat_map(|it| std::fs::read_to_string(it.path().join("stat")));
            states.all(|it| it.contains(") T ")).then_some(())
        });
        assert_eq!(a.ping(&b), None);
        signal("CONT", paused.process.0.id().into());
        assert!(b.socket.recv(&mut [0; 100]).is_err(), "a late packet came out");
    }
    a.reaches(&b, 0..400);
    a.command(r#"{"hangup": true}"#);
    assert_eq!(a.event("ended")["stale_input"], 1);
    assert!(b.event("ended")["late_dropped"].as_u64() >= Some(1));
}

#[test]
fn opus_over_rtp_from_ffmpeg_is_decoded_at_the_far_end() {
    let (_turn, lab) = (take_turn(), Lab::start(&[]));
    let [a, b] = admitted(&lab);
    let (port, sdp) = (b.socket.local_addr().unwrap().port(), lab.dir.join("opus.sdp"));
    drop(b.socket);
    let session = format!("v=0\nc=IN IP4 127.0.0.1\nm=audio {port} RTP/AVP 96\na=rtpmap:96 opus/48000/2\n");
    std::fs::write(&sdp, session).unwrap();
    let ffmpeg = |args: &str| {
        let mut command = Command::new("ffmpeg");
        command.args(["-nostdin", "-loglevel", "error"]).args(args.split(' ')).current_dir(&lab.dir);
        command
    };
    let mut listen = ffmpeg("-protocol_whitelist file,udp,rtp -i opus.sdp -t 3 -ac 1 -ar 48000 -f s16le -");
    let listener = thread::spawn(move || listen.stderr(Stdio::inherit()).output().unwrap());
    let speak = "-re -f lavfi -i sine=440 -c:a libopus -b:a 32k -payload_type 96 -f rtp";
    let speaker = ffmpeg(&format!("{speak} rtp://127.0.0.1:{}", a.audio_in)).stdout(Stdio::null()).spawn();
    let _speaker = Running(speaker.unwrap());

    let pcm = listener.join().unwrap().stdout;
    let samples: Vec<_> = pcm.as_chunks().0.iter().map(|&sample| i16::from_le_bytes(sample)).collect();
    let cycles = samples.windows(2).filter(|pair| pair[0] < 0 && pair[1] >= 0).count();
    let hertz = cycles * 48_000 / samples.len().max(1);
    assert!(
        samples.len() > 2 * 48_000 && (430..450).contains(&hertz),
        "{} samples at {hertz} Hz",
        samples.len()
    );
}
