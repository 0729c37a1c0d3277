//! Two parties who talk without a pause, and remember what they heard.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Barrier, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use sdk::{Call, Config, Credential, Event, Placement, Stream};

use crate::deployment::{PATIENCE, eventually};

const FRAME: Duration = Duration::from_millis(20);
const FRAMES_FOR_EACH_MESSAGE: u32 = 10;

pub struct Conversation {
    /// The call's name.
    pub call: String,
    shared: Arc<Shared>,
    parties: [JoinHandle<Memory>; 2],
}

struct Shared {
    placements: Mutex<[Option<Placement>; 2]>,
    /// Party A's edge at each of its placements.
    edges: Mutex<Vec<String>>,
    over: AtomicBool,
    both_quiet: Barrier,
}

#[derive(Default)]
struct Memory {
    frames_sent: u32,
    frames_heard: Vec<(u32, Instant)>,
    messages_heard: Vec<u32>,
    fell_quiet: Option<Instant>,
}

/// The worse of the two directions.
#[derive(Debug, Default)]
pub struct Outcome {
    pub lost: usize,
    pub longest_gap: Duration,
}

impl Conversation {
    /// Returns once both parties are admitted, and each has a standby.
    pub fn start(credentials: [Credential; 2]) -> Self {
        let this = Self::start_alone(credentials);
        this.wait_for_standbys();
        this
    }

    /// Returns once both parties are admitted.
    pub fn start_alone(credentials: [Credential; 2]) -> Self {
        let shared = Shared {
            placements: Mutex::default(),
            edges: Mutex::default(),
            over: false.into(),
            both_quiet: Barrier::new(2),
        };
        let shared = Arc::new(shared);
        let parties = [0, 1].map(|party| {
            let (call, shared) =
                (Call::join(&credentials[party], Config::default()).unwrap(), shared.clone());
            thread::spawn(move || talk(&call, party, &shared))
        });
        let this = Self { call: credentials[0].call.clone(), shared, parties };
        eventually("both are admitted", || {
            this.shared.placements.lock().unwrap().iter().all(Option::is_some)
        });
        this
    }

    pub fn wait_for_standbys(&self) {
        let has_standby =
            |placement: &Option<Placement>| placement.as_ref().is_some_and(|at| at.standby.is_some());
        eventually("both parties have standbys", || {
            self.shared.placements.lock().unwrap().iter().all(has_standby)
        });
    }

    /// Party A's edge.
    pub fn edge(&self) -> String {
        self.shared.placements.lock().unwrap()[0].clone().unwrap().edge
    }

    /// Party A's edges so far, the present one last. A stall of a relay's host may move it at any time.
    pub fn edges(&self) -> Vec<String> {
        self.shared.edges.lock().unwrap().clone()
    }

    /// Talks for another second and hangs up. No frame may have come twice, and each message once, in order.
    pub fn finish(self) -> Outcome {
        thread::sleep(Duration::from_secs(1));
        self.shared.over.store(true, Relaxed);
        let [a, b] = self.parties.map(|party| party.join().unwrap());
        let mut worst = Outcome::default();
        for (speaker, listener) in [(&a, &b), (&b, &a)] {
            let messages: Vec<_> =
                (0..speaker.frames_sent).step_by(FRAMES_FOR_EACH_MESSAGE as usize).collect();
            assert_eq!(listener.messages_heard, messages);

            let (mut frames, mut times): (Vec<_>, Vec<_>) = listener.frames_heard.iter().copied().unzip();
            frames.sort_unstable();
            assert!(frames.is_sorted_by(|a, b| a < b), "a frame came twice");
            assert!(
                frames.last().is_some_and(|&last| last < speaker.frames_sent),
                "heard nothing, or too much"
            );
            worst.lost = worst.lost.max(speaker.frames_sent as usize - frames.len());
            times.extend(speaker.fell_quiet);
            worst.longest_gap =
                times.windows(2).map(|pair| pair[1] - pair[0]).fold(worst.longest_gap, Ord::max);
        }
        worst
    }
}

fn talk(call: &Call, party: usize, shared: &Shared) -> Memory {
    let mut memory = Memory::default();
    while !shared.over.load(Relaxed) {
        while let Some(event) = call.next_event(Some(Duration::ZERO)) {
            memory.note(event, party, shared);
        }
        if shared.placements.lock().unwrap().iter().all(Option::is_some) {
            memory.speak(call);
        }
        memory.listen(call, FRAME);
    }
    memory.fell_quiet = Some(Instant::now());
    memory.listen(call, wire::LIFETIME.into());
    shared.both_quiet.wait();
    call.hang_up();
    while let Some(event) = call.next_event(Some(PATIENCE)) {
        memory.note(event, party, shared);
    }
    memory
}

impl Memory {
    fn speak(&mut self, call: &Call) {
        // A call that has ended too soon shows up as loss.
        let number = self.frames_sent.to_be_bytes();
        call.send_media(Stream::Audio, &number.repeat(25)).ok();
        if self.frames_sent.is_multiple_of(FRAMES_FOR_EACH_MESSAGE) {
            call.try_send_message(&number).ok();
        }
        self.frames_sent += 1;
    }

    fn listen(&mut self, call: &Call, span: Duration) {
        let until = Instant::now() + span;
        while let Some(packet) = call.next_media(Some(until - Instant::now())) {
            self.frames_heard.push((number_in(&packet.payload), Instant::now()));
        }
        thread::sleep(until - Instant::now());
    }

    fn note(&mut self, event: Event, party: usize, shared: &Shared) {
        match event {
            Event::Admitted(at) | Event::Route(at) => {
                shared.edges.lock().unwrap().extend((party == 0).then(|| at.edge.clone()));
                shared.placements.lock().unwrap()[party] = Some(at);
            }
            Event::Message { body, .. } => self.messages_heard.push(number_in(&body)),
            _ => {}
        }
    }
}

fn number_in(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(*bytes.first_chunk().unwrap())
}
