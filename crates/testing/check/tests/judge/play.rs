//! Writes the records of calls that never happened. All times here are in milliseconds.

use std::ops::Range;
use std::path::Path;

use meshline_check::{
    Call, Mode, PartyRecord, Recorder, Recording, Report, Run, Stream, Struck, Target, judge,
};
use scenario::{Action, Atlas, LinkTarget, RelayTarget, Scenario, SiteTarget};
use wire::{Instant, Party, SiteId, Span, VideoRate};

pub const LONDON: SiteId = SiteId(0);
pub const NEW_YORK: SiteId = SiteId(1);
pub const TORONTO: SiteId = SiteId(2);

/// The best path between London and New York: 35 on the link, and 10 on each access leg.
pub const BEST: u64 = 55;

/// When calls are admitted, and when sending stops.
pub const START: u64 = 100;
pub const END: u64 = 30_000;

const WORLD: &str = r#"
duration_s = 30
calls = [{ name = "atlantic", count = 1, from = "london", to = "new-york" }]
[world]
sites = ["london", "new-york", "toronto"]
relays_per_site = 2
relay_mbps = 1000
link_mbps = 80
[[world.link]]
between = ["london", "new-york"]
rtt_ms = 70
risks = ["north", "atlantic"]
price = 3
[[world.link]]
between = ["london", "toronto"]
rtt_ms = 80
risks = ["atlantic"]
[[world.link]]
between = ["toronto", "new-york"]
rtt_ms = 20
risks = ["border"]
"#;

/// A moment on the recorders' clock, whose origin is not time 0.
pub fn at(millis: u64) -> Instant {
    Instant(7_000_000) + Span::from_millis(millis)
}

/// What becomes of a packet that is sent at some moment: its delay, or nothing.
pub trait Fate: Fn(u64) -> Option<u64> {}
impl<F: Fn(u64) -> Option<u64>> Fate for F {}

pub fn prompt(_sent: u64) -> Option<u64> {
    Some(BEST)
}

pub fn lost_in(period: Range<u64>) -> impl Fate {
    move |sent| (!period.contains(&sent)).then_some(BEST)
}

pub struct Play {
    pub run: Run,
    pub calls: Vec<[PartyRecord; 2]>,
}

impl Play {
    pub fn new() -> Self {
        Self::with("")
    }

    /// With more tables in the scenario.
    pub fn with(more: &str) -> Self {
        Self::of(&format!("{WORLD}{more}"))
    }

    /// With more keys in `[world]`.
    pub fn with_world(keys: &str) -> Self {
        Self::of(&WORLD.replace("[world]", &format!("[world]\n{keys}")))
    }

    fn of(text: &str) -> Self {
        let scenario = Scenario::parse(text, Path::new("play.toml"), Atlas::built_in());
        Self { run: Run::new(scenario.unwrap(), Mode::Lab, at(0)), calls: Vec::new() }
    }

    /// A call from London to New York whose parties have only joined.
    pub fn join(&mut self) -> &mut [PartyRecord; 2] {
        let call = Call {
            number: self.calls.len() as u32,
            group: 0,
            video: VideoRate::NONE,
            homes: [LONDON, NEW_YORK],
        };
        self.calls.push_mut([Party::A, Party::B].map(|party| PartyRecord::new(at(20), call, party)))
    }

    /// One that is admitted, but not measured.
    pub fn admit(&mut self) -> &mut [PartyRecord; 2] {
        let parties = self.join();
        for (party, path) in parties.iter_mut().zip([[LONDON, NEW_YORK], [NEW_YORK, LONDON]]) {
            party.admitted(at(START));
            party.route(at(START), None, &path);
        }
        parties
    }

    /// A measured call that lasts to the end. B's audio is perfect, and A's meets this fate.
    pub fn call(&mut self, fate: impl Fate) -> &mut [PartyRecord; 2] {
        let [a, b] = self.admit();
        a.measured(at(0), 1.0);
        b.measured(at(0), 1.0);
        talk(a, b, Stream::Audio, fate);
        talk(b, a, Stream::Audio, prompt);
        self.calls.last_mut().unwrap()
    }

    /// A fault, written as for `meshline lab fault`, with a target that is named outright.
    pub fn strike(&mut self, start: u64, line: &str, hit: &[u32]) -> &mut Struck {
        let fault = self.run.scenario.parse_fault(line).unwrap().remove(0);
        let target = match fault.action {
            Action::Relay(RelayTarget::Named(relay), _) => Target::Relay(relay),
            Action::Link(LinkTarget::Between(link), _) => Target::Link(link),
            Action::Outage(SiteTarget::Named(site)) => Target::Site(site),
            _ => Target::AsWritten,
        };
        let (start, undo) = (at(start), fault.lasts.map(|lasts| at(start) + lasts));
        let struck = Struck { action: fault.action, target, start, undo, hit: hit.to_vec(), capacity: None };
        self.run.faults.push_mut(struck)
    }

    /// The recording of these parties of every call.
    pub fn recording(&mut self, mut recorder: Recorder, parties: &[Party]) -> Recording {
        for call in &mut self.calls {
            parties.iter().for_each(|&party| call[party as usize].close(&mut recorder));
        }
        recorder.finish().unwrap()
    }

    pub fn report(mut self) -> Report {
        let recording = self.recording(Recorder::default(), &[Party::A, Party::B]);
        judge(&self.run, &[recording])
    }
}

/// Sends 100 bytes every 20 ms from admission to the end: 1,495 packets.
pub fn talk(sender: &mut PartyRecord, receiver: &mut PartyRecord, stream: Stream, fate: impl Fate) {
    for sent in (START..END).step_by(20) {
        let payload = packet(sender, sent, stream);
        if let Some(delay) = fate(sent) {
            receiver.receive(at(sent + delay), stream, &payload);
        }
    }
}

pub fn packet(sender: &mut PartyRecord, sent: u64, stream: Stream) -> Vec<u8> {
    let mut payload = Vec::new();
    sender.send(at(sent), stream, 100, &mut payload);
    payload
}

/// The report of one call with this fate, and no faults.
pub fn report_of(fate: impl Fate) -> Report {
    let mut play = Play::new();
    play.call(fate);
    play.report()
}
