//! `meshline connect`

use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use connect::{Bridge, InputLines, Ports, Printer, Proof, Receipts};
use sdk::{Call, Config, EndReason, Event, Placement, Quality, SendError, Stream, VideoRate};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::{Exit, Outcome};

/// How often the round trip and the loss are printed.
const QUALITY_EVERY: Duration = Duration::from_secs(2);

/// How often a message that waits for room is tried again, while receipts are read behind it.
const TRY_SENDING_EVERY: Duration = Duration::from_millis(5);

/// With so many errors unprinted, the input waits for the reader.
const WAITING_COMPLAINTS: usize = 1_024;

/// In bytes. Even if each needs an escape, the line is shorter than `PIPE_BUF`.
const LONGEST_COMPLAINT: usize = 600;

#[derive(clap::Args)]
#[command(
    after_help = "Reads one JSON object a line: {\"send\": \"text\"}, {\"send_base64\": \"CJYB\"}, {\"done\": 1}, {\"video_kbps\": 900} or {\"hangup\": true}. \
    The end of input hangs up too. Prints one event a line; see docs/use/clients.md."
)]
pub struct Args {
    /// This party's credential, a JSON file
    credential: PathBuf,
    /// Datagrams sent to this port at 127.0.0.1 are carried as audio
    #[arg(long, value_name = "PORT")]
    audio_in: u16,
    /// The other party's audio is sent to this port at 127.0.0.1
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    audio_out: u16,
    /// Likewise for video
    #[arg(long, value_name = "PORT", requires = "video_out")]
    video_in: Option<u16>,
    /// Likewise for video
    #[arg(long, value_name = "PORT", requires = "video_in", value_parser = clap::value_parser!(u16).range(1..))]
    video_out: Option<u16>,
    /// The video rate to reserve at first; 0 begins as audio [default: the most that the token allows]
    #[arg(long, value_name = "KBPS")]
    video_kbps: Option<u32>,
    /// Keep state here, so that the same command resumes the call after a crash or a SIGTERM
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// After a hang-up, how long to try to settle messages while neither the other party nor the mailbox answers
    #[arg(long, value_name = "SECONDS", default_value_t = Config::default().linger.as_secs())]
    linger: u64,
    /// This party has never joined this call, so messages need not wait for the mailbox to say so. If that is untrue, they can be lost or repeated. After an early crash, one can come again without its mark
    // `sdk::Config` says why this, `state` and `window` are off, and when to turn them on. See
    // `journal/decisions/operations/switches-that-are-off.md`.
    #[arg(long)]
    first_join: bool,
    /// A message counts as delivered only once the app has written {"done": SEQ}. Without this, it counts once its line is read
    // It makes delivery exact. It is off because an app that only reads would stall, so turn it on in any that can answer.
    // See `journal/decisions/clients/receipts-from-the-app.md`.
    #[arg(long)]
    receipts: bool,
    /// How many of the other party's messages may come in one round trip. So many can also come again, marked `may_be_repeat`, if this party loses its state [default: 1]
    #[arg(long, value_name = "MESSAGES", value_parser = clap::value_parser!(u16).range(1..=i64::from(sdk::MAX_WINDOW)))]
    window: Option<u16>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Command {
    send: Option<String>,
    #[serde(default, deserialize_with = "from_base64")]
    send_base64: Option<Vec<u8>>,
    done: Option<u64>,
    video_kbps: Option<VideoRate>,
    #[serde(default)]
    jointly: bool,
    #[serde(default)]
    hangup: bool,
}

fn from_base64<'de, D: Deserializer<'de>>(text: D) -> Result<Option<Vec<u8>>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(text)?).map(Some).map_err(serde::de::Error::custom)
}

struct Session {
    call: Call,
    bridge: Bridge,
    printer: Mutex<Printer>,
    /// `None` if the app gives no receipts.
    receipts: Option<Receipts>,
    /// Errors about the input that wait for the printer, so that a reader who is busy does not hold the input up.
    complaints: Mutex<Vec<Value>>,
}

impl Args {
    pub fn run(self) -> Outcome {
        if !self.receipts && connect::needs_receipts() {
            give_up(
                "standard output is a socket that does not show whether a line is read, so messages could be lost; \
                 give --receipts and answer each message with {\"done\": SEQ}, or print to a pipe",
            );
        }
        let credential = sdk::read_credential(&self.credential)?;
        let audio = Ports { stream: Stream::Audio, input: self.audio_in, output: self.audio_out };
        let video = self.video_in.zip(self.video_out);
        let video = video.map(|(input, output)| Ports { stream: Stream::Video, input, output });
        let bridge = Bridge::bind([audio].into_iter().chain(video))?;
        // With a state file, SIGTERM ends the process and not the call, so that the call can be resumed.
        let signals = Signals::new([SIGINT].into_iter().chain(self.state.is_none().then_some(SIGTERM)))?;
        if self.state.is_some() && std::process::id() == 1 {
            // A container's first process is not given a signal's default action.
            signal_hook::flag::register_conditional_shutdown(SIGTERM, 128 + SIGTERM, Arc::new(true.into()))?;
        }
        let config = Config {
            state_file: self.state.clone(),
            linger: Duration::from_secs(self.linger),
            video: self.video_kbps.map(VideoRate),
            is_first_join: self.first_join,
            window: self.window.unwrap_or(Config::default().window),
        };
        let call = Call::join(&credential, config)?;
        let proof = if self.receipts { Proof::Receipt } else { Proof::Reading };
        let printer = Printer::open(self.state.as_deref(), &call, io::stdout(), proof)?.into();
        let receipts = self.receipts.then(Receipts::default);
        let session = Arc::new(Session { call, bridge, printer, receipts, complaints: Mutex::default() });

        // `resumed` comes first, but nothing else waits for the reader to take it.
        let (mut printer, Session { call, bridge, .. }) = (session.printer(), &*session);
        // These two threads can't be interrupted, so they end with the process.
        let (for_input, for_signals) = (session.clone(), session.clone());
        thread::spawn(move || for_input.obey_input());
        thread::spawn(move || for_signals.obey_signals(signals));
        thread::scope(|scope| {
            let _closing = Closing(bridge);
            scope.spawn(|| bridge.carry_input(call));
            scope.spawn(|| bridge.carry_output(call).unwrap_or_else(|error| give_up(&error.to_string())));
            if let Some(saved) = call.resumed_from() {
                let (sent, acked, received) =
                    (saved.sent(), saved.acked(), printer.unrecorded().unwrap_or(saved.received()));
                let resumed = json!({"event": "resumed", "sent": sent, "acked": acked, "received": received});
                printer.print(&line(&resumed)).unwrap_or_else(|error| cannot_print(&error));
            }
            drop(printer);
            session.report_events();
        });

        let mut summary = call.summary();
        summary.received -= bridge.too_large();
        let mut ended = tagged("ended", json!(summary));
        ended["stale_input"] = bridge.stale_input().into();
        ended["too_large_dropped"] = bridge.too_large().into();
        // The lock is never released, so that no complaint about the input follows.
        ManuallyDrop::new(session.printer()).finish(&line(&ended))?;
        let has_hung_up = matches!(summary.reason, EndReason::HungUp | EndReason::PeerHungUp);
        Ok(Exit::passed(has_hung_up && summary.settled))
    }
}

/// Closes the bridge when it is dropped, even by a panic, so that its threads end and the process can exit.
struct Closing<'a>(&'a Bridge);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Session {
    fn printer(&self) -> MutexGuard<'_, Printer> {
        self.after_complaints(self.printer.lock().expect("nothing panics while printing"))
    }

    fn after_complaints<'a>(&self, mut printer: MutexGuard<'a, Printer>) -> MutexGuard<'a, Printer> {
        let waiting = std::mem::take(&mut *self.complaints.lock().expect("nothing panics here"));
        // Standard output that is broken is noticed at the next event.
        waiting.iter().try_for_each(|complaint| printer.print(&line(complaint))).ok();
        printer
    }

    /// Prints an event in one write, so that a reader never sees half a line from a process that was killed.
    fn print(&self, event: &Value) -> io::Result<()> {
        self.printer().print(&line(event))
    }

    fn complain(&self, message: &str) {
        // It may quote a line of input, and only a short write to a pipe is never split.
        let message = &message[..message.floor_char_boundary(LONGEST_COMPLAINT)];
        let (complaint, mut waiting) =
            (complaint(message), self.complaints.lock().expect("nothing panics here"));
        waiting.push(complaint);
        let is_full = waiting.len() >= WAITING_COMPLAINTS;
        drop(waiting);
        if is_full {
            drop(self.printer());
        } else if let Ok(printer) = self.printer.try_lock() {
            drop(self.after_complaints(printer));
        }
    }

    fn obey_input(&self) {
        let mut lines = InputLines::start();
        while let Some(line) = lines.next() {
            // A hang-up can't be undone, so only the end of input is one.
            let line = line.unwrap_or_else(|error| give_up(&format!("cannot read standard input ({error})")));
            match serde_json::from_slice::<Command>(&line.text) {
                Ok(Command { send: Some(_), send_base64: Some(_), .. }) => {
                    self.complain("nothing was sent: give each message a line of its own");
                }
                Ok(Command { send, send_base64, done, video_kbps, jointly, hangup }) => {
                    let mut done = done.filter(|_| !line.was_previewed);
                    let request = if jointly { Call::request_video_jointly } else { Call::request_video };
                    if let Some(Err(error)) = video_kbps.map(|video| request(&self.call, video)) {
                        self.complain(&format!("the rate was not asked for: {error}"));
                    }
                    let body = send.map(String::into_bytes).or(send_base64);
                    if let Some(Err(error)) = body.map(|body| self.send(&body, &mut done, &mut lines)) {
                        self.complain(&format!("the message was not sent: {error}"));
                    }
                    done.into_iter().for_each(|seq| self.take_receipt(seq));
                    match (hangup, &self.receipts) {
                        (false, _) => {}
                        // The other party's last messages still need theirs.
                        (true, Some(_)) => self.hang_up(),
                        (true, None) => break,
                    }
                }
                Err(_) if line.text.trim_ascii().is_empty() => {}
                Err(error) => self.complain(&format!(
                    "{error}; write {{\"send\": \"text\"}}, {{\"video_kbps\": 900}} or {{\"hangup\": true}}"
                )),
            }
        }
        self.hang_up();
        if let Some(Err(unanswered)) = self.receipts.as_ref().map(Receipts::end) {
            give_up(&unanswered.to_string());
        }
    }

    /// Sends a message once there is room. Receipts overtake it while it waits, its own line's `done` first: the other
    /// party may be waiting for them in the same way.
    fn send(&self, body: &[u8], done: &mut Option<u64>, lines: &mut InputLines) -> Result<u64, SendError> {
        if self.receipts.is_none() {
            return self.call.send_message(body);
        }
        loop {
            match self.call.try_send_message(body) {
                Err(SendError::Full) => {}
                sent => return sent,
            }
            let later = || serde_json::from_slice::<Command>(lines.preview(TRY_SENDING_EVERY)?).ok()?.done;
            done.take().or_else(later).into_iter().for_each(|seq| self.take_receipt(seq));
        }
    }

    fn take_receipt(&self, seq: u64) {
        match self.receipts.as_ref().map(|receipts| receipts.take(&self.call, seq)) {
            Some(Ok(())) => {}
            Some(Err(unexpected)) => self.complain(&unexpected.to_string()),
            None => self.complain("`done` counts only with --receipts"),
        }
    }

    /// The first signal hangs up, and the second does not wait for that.
    fn obey_signals(&self, mut signals: Signals) {
        let mut signals = signals.forever();
        signals.next();
        self.hang_up();
        std::process::exit(128 + signals.next().unwrap_or(SIGINT));
    }

    fn hang_up(&self) {
        self.bridge.flush(&self.call);
        self.call.hang_up();
    }

    /// Prints events until the call is over.
    fn report_events(&self) {
        let (mut next_quality, mut reported) = (Instant::now() + QUALITY_EVERY, Quality::default());
        while let Some(event) = self.next_event(&mut next_quality, &mut reported) {
            let seq = if let Event::Message { seq, .. } = event { Some(seq) } else { None };
            if let Some(Err(unanswered)) =
                self.receipts.as_ref().zip(seq).map(|(it, seq)| it.expect(&self.call, seq))
            {
                give_up(&unanswered.to_string());
            }
            let printed = describe(event, &self.call).map(|event| match seq {
                Some(seq) => self.deliver(seq, event),
                None => self.print(&event),
            });
            if let Some(Err(error)) = printed {
                cannot_print(&error);
            }
        }
    }

    fn deliver(&self, seq: u64, mut message: Value) -> io::Result<()> {
        let unmarked = line(&message);
        if self.call.may_be_repeat() {
            message["may_be_repeat"] = true.into();
        }
        self.printer().deliver(&self.call, (seq, &unmarked), &line(&message))
    }

    /// Waits for the next event, and prints the call's quality whenever that is due.
    fn next_event(&self, next_quality: &mut Instant, reported: &mut Quality) -> Option<Event> {
        loop {
            // This prints the complaints that have waited.
            drop(self.printer());
            let (was_over, wait) =
                (self.call.is_over(), next_quality.saturating_duration_since(Instant::now()));
            let event = self.call.next_event(Some(wait));
            if event.is_some() || was_over {
                return event;
            }
            if Instant::now() >= *next_quality {
                *next_quality = Instant::now() + QUALITY_EVERY;
                // Standard output that is broken is noticed at the next event.
                if let Some(quality) = self.call.quality() {
                    let loss = quality.loss_since(&std::mem::replace(reported, quality));
                    self.print(&describe_quality(Quality { loss, ..quality })).ok();
                }
            }
        }
    }
}

fn describe_quality(quality: Quality) -> Value {
    let percent = |share: f32| (f64::from(share) * 1e4).round() / 1e2;
    json!({
        "event": "quality",
        "rtt_ms": quality.round_trip.as_millis_f64(),
        "loss_percent": percent(quality.loss),
        "access_rtt_ms": quality.access_round_trip.as_millis_f64(),
        "access_loss_percent": percent(quality.access_loss),
    })
}

fn describe(event: Event, call: &Call) -> Option<Value> {
    let placed = |name, placement: Placement| tagged(name, json!(placement));
    Some(match event {
        Event::Admitted(placement) => placed("admitted", placement),
        Event::Route(placement) => placed("route", placement),
        Event::Refused(refusal) => {
            let (reason, retry_after_ms) = (refusal.reason, refusal.retry_after.0 / 1_000);
            let mut line =
                json!({"event": "refused", "reason": reason.name(), "retry_after_ms": retry_after_ms});
            reason.age_ms().into_iter().for_each(|age_ms| line["age_ms"] = age_ms.into());
            line
        }
        Event::Rate(allowed) => {
            json!({"event": "rate", "video_kbps": allowed.video, "reason": allowed.reason})
        }
        Event::VideoGranted(video) => json!({"event": "video_granted", "video_kbps": video}),
        Event::VideoRefused(video) => json!({"event": "video_refused", "video_kbps": video}),
        Event::OverRate(packets) => json!({"event": "over_rate", "packets": packets}),
        Event::Interrupted(why) => json!({"event": "interrupted", "reason": why}),
        Event::Restored => json!({"event": "restored"}),
        Event::Acked(seq) => json!({"event": "acked", "seq": seq}),
        Event::Delivered(seq) => json!({"event": "delivered", "seq": seq}),
        Event::Message { seq, body } => {
            let (key, body) = match String::from_utf8(body) {
                Ok(text) => ("body", text),
                Err(other) => ("body_base64", BASE64_STANDARD.encode(other.as_bytes())),
            };
            json!({"event": "control", "stream": call.stream_in_hand(), "seq": seq, key: body})
        }
        Event::ControlFailed(error) => complaint(&error.to_string()),
        Event::SaveFailed(error) => {
            complaint(&format!("cannot save the state ({error}); messages wait until it can be"))
        }
        Event::PeerHungUp => json!({"event": "peer_hung_up"}),
        // It is printed last, when the media has been counted.
        Event::Ended(_) => return None,
    })
}

fn tagged(name: &str, mut fields: Value) -> Value {
    fields["event"] = name.into();
    fields
}

/// Errors go to standard error for people, and are events for programs.
fn complaint(message: &str) -> Value {
    // A line behind a message would hide whether that has been read.
    if !connect::shares_output_with_errors() {
        writeln!(io::stderr(), "meshline: {message}").ok();
    }
    json!({"event": "error", "message": message})
}

fn give_up(message: &str) -> ! {
    writeln!(io::stderr(), "meshline: {message}").ok();
    std::process::exit(2)
}

/// Exits, since taking another event would count the last one as delivered.
fn cannot_print(error: &io::Error) -> ! {
    give_up(&format!("cannot write to standard output ({error}); keep reading it until `ended`"))
}

/// Formats an event as one line of JSON, with its kind first for human readers.
fn line(event: &Value) -> Vec<u8> {
    let mut fields: Vec<_> = event.as_object().into_iter().flatten().collect();
    fields.sort_by_key(|(key, _)| *key != "event");
    let fields: Vec<_> = fields.iter().map(|(key, value)| format!("{key:?}: {value}")).collect();
    format!("{{{}}}\n", fields.join(", ")).into_bytes()
}
