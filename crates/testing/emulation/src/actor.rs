//! A synthetic party: a real [`Caller`], a source of media and control messages, and a party record of all that
//! happens.

use std::net::SocketAddr;
use std::sync::Arc;

use caller::{Caller, EndReason, Event, Options, Placement};
use check::{PartyRecord, Recorder};
use relay::Policy;
use scenario::{Group, Scenario, World};
use wire::prefetch::Pass;
use wire::{Instant, LIFETIME, Outbox, Party, RelayId, Span};

use crate::client::Client;
use crate::pattern::{Output, Pattern};
use crate::plain::PlainCaller;
use crate::turn::dtls::Version;
use crate::turn::signalling::Signalling;
use crate::{Call, Clock, Dice, Glimpse, Minted, News, RETRY, Sight, Signal, TurnClient, Use, WebRtcClient};

/// How long parties have to collect their control messages once sending stops, from the scenario format.
pub const COLLECTION: Span = Span::from_secs(10);

/// The settings that all the actors of a run share.
pub struct Script {
    /// When sending stops.
    pub end: Instant,
    /// How their callers are set up.
    pub options: Options,
    pub(crate) world: World,
    pub(crate) groups: Vec<Group>,
    /// Whether there is no overlay.
    pub plain: bool,
}

impl Script {
    /// The script of `scenario`, whose time 0 is `zero`, with callers set up to match the relays' `policy`.
    pub fn new(scenario: &Scenario, policy: &Policy, zero: Instant) -> Arc<Self> {
        let options = Options { trunk: policy.trunk_settings(), ..Options::default() };
        Arc::new(Self {
            end: zero + scenario.duration,
            options,
            world: scenario.world.clone(),
            groups: scenario.groups.clone(),
            plain: scenario.plain,
        })
    }
}

/// Where the actors of one thread write.
#[derive(Default)]
pub struct Log {
    /// Their records.
    pub recorder: Recorder,
    /// What the workload has not been told yet.
    pub news: Vec<News>,
    /// What parties by TURN have sent each other, which the runner has yet to carry.
    pub signals: Vec<Signal>,
    /// What its watcher has not been shown yet, if it has one.
    pub glimpses: Option<Vec<Glimpse>>,
    payload: Vec<u8>,
    buffers: caller::Buffers,
    /// Memory for the datagrams that a party hands to its last mile.
    pub(crate) spare_outbox: Outbox,
}

impl Log {
    /// A log that writes to `recorder`.
    pub fn new(recorder: Recorder) -> Self {
        Self { recorder, ..Self::default() }
    }

    /// A log that also gathers glimpses.
    pub fn watched() -> Self {
        Self { glimpses: Some(Vec::new()), ..Self::default() }
    }
}

#[derive(Debug)]
enum Phase {
    Joining,
    Talking {
        pattern: Pattern,
        next_control: Instant,
        /// When it next asks for its video.
        next_request: Instant,
    },
    /// It has hung up, and stays for its control messages.
    Leaving,
    Done,
}

/// One party of one call. Times are the observer's; its caller has a clock of its own.
pub struct Actor {
    call: Call,
    party: Party,
    script: Arc<Script>,
    caller: Client,
    /// Only for a party by TURN.
    signalling: Option<Box<Signalling>>,
    clock: Clock,
    party_record: PartyRecord,
    dice: Dice,
    phase: Phase,
    /// Media stops a packet's lifetime before the hang-up, so that what is in flight is not taken for loss.
    silent_from: Instant,
    hangs_up: Instant,
    offline: bool,
}

impl Actor {
    /// How many passes [`Self::prefetch`] takes.
    pub const DEPTH: u8 = 4;

    /// A party that joins `now`.
    pub fn new(now: Instant, call: Call, minted: &Minted, script: &Arc<Script>) -> Self {
        let (credential, party) = (&minted.credential, minted.credential.party);
        let far_site = script.world.name(call.homes[party.other() as usize]);
        let is_offerer = call.seed % 2 == party as u64;
        let mut dice = Dice::new(call.seed, Use::Party, party as u64);
        let clock = Clock::new(now, &mut dice);
        let caller = match call.client {
            _ if script.plain => Client::Plain(PlainCaller::new(&call, party, credential, &script.world)),
            scenario::Client::Library => {
                let options = Options { video: Some(call.first_video()), ..script.options.clone() };
                Client::Library(Caller::new(clock.read(now), credential, options, dice.seed()))
            }
            scenario::Client::Webrtc => Client::WebRtc(Box::new(WebRtcClient::new(
                clock.read(now),
                credential,
                far_site,
                is_offerer,
                dice.bits(),
            ))),
            scenario::Client::Turn => {
                let servers = minted.ice_servers.clone().expect("a party by TURN is given servers");
                let version = if call.seed & 2 == 0 { Version::V12 } else { Version::V13 };
                let (reading, stack) = (clock.read(now), (script.groups[call.group].transport, version));
                Client::Turn(
                    TurnClient::new(reading, servers, stack, far_site, is_offerer, dice.bits()).into(),
                )
            }
        };
        let signalling = minted.ice_servers.as_ref().map(|_| Signalling::new(&call, party, script).into());
        let Call { number, group, video, homes, .. } = call;
        let mut party_record = PartyRecord::new(now, check::Call { number, group, video, homes }, party);
        party_record.measured(now, 1.0);
        let silent_from = call.length.map_or(script.end, |length| script.end.min(call.join + length));
        // Sometimes one party hears of the other's hang-up first, and sometimes the two cross.
        let hangs_up = silent_from + LIFETIME + dice.within(LIFETIME / 2);
        let (script, phase) = (script.clone(), Phase::Joining);
        Self {
            call,
            party,
            script,
            caller,
            signalling,
            clock,
            party_record,
            dice,
            phase,
            silent_from,
            hangs_up,
            offline: false,
        }
    }

    /// Takes in a datagram. [`Self::advance`] must follow.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        if !self.offline && !self.is_done() {
            self.caller.handle_datagram(self.clock.read(now), from, datagram);
        }
    }

    /// Takes in a signal from the other party. [`Self::advance`] must follow.
    pub(crate) fn handle_signal(&mut self, signal: Signal) {
        self.signalling.iter_mut().for_each(|it| it.accept(signal));
    }

    /// Its address has changed. Only a party by TURN is told, since it must restart ICE.
    pub(crate) fn roam(&mut self, now: Instant) {
        if let Client::Turn(client) = &mut self.caller {
            client.change_network(self.clock.read(now));
        }
    }

    /// Does what is due, and writes out the caller's datagrams.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox, log: &mut Log) {
        if self.is_done() {
            return;
        }
        self.talk(now, log);
        if now >= self.hangs_up && !matches!(self.phase, Phase::Leaving) {
            self.caller.hang_up(self.clock.read(now));
            self.party_record.hung_up(now);
            self.leave(News::Ended(self.call.number, now), log);
        }
        let mut lost = Outbox::default();
        self.signal(now, log);
        self.caller.advance(self.clock.read(now), if self.offline { &mut lost } else { out });
        self.signal(now, log);
        self.listen(now, log);
        self.party_record.spill(&mut log.recorder);
    }

    /// Takes what its caller has delivered. Where real time passes before [`Self::advance`], this follows
    /// each datagram at once, so that the shell's own lateness is not recorded as a late delivery.
    pub fn listen(&mut self, now: Instant, log: &mut Log) {
        while let Some(event) = self.caller.poll_event() {
            self.notice(now, event, log);
        }
    }

    /// Lends its caller the thread's working memory, or takes it back.
    pub(crate) fn swap_buffers(&mut self, log: &mut Log) {
        if let Some(caller) = self.caller.library_mut() {
            caller.swap_buffers(&mut log.buffers);
        }
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        let own = match &self.phase {
            Phase::Joining => self.hangs_up,
            Phase::Talking { pattern, next_control, next_request } => {
                let media = Some(pattern.deadline().min(*next_request)).filter(|&due| due < self.silent_from);
                self.hangs_up.min(*next_control).min(media.unwrap_or(Instant::NEVER))
            }
            Phase::Leaving => Instant::NEVER,
            Phase::Done => return Instant::NEVER,
        };
        let signal = self.signalling.as_ref().filter(|_| !self.offline).map_or(own, |it| it.deadline());
        own.min(signal).min(self.clock.when(self.caller.deadline()))
    }

    /// Prefetches the memory that its next packet will need.
    pub fn prefetch(&self, pass: Pass) {
        if let Some(pass) = pass.follow(self) {
            self.caller.library().into_iter().for_each(|caller| caller.prefetch(pass));
            self.party_record.prefetch(pass);
        }
    }

    /// Whether its call is over and its party record is closed.
    pub fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done)
    }

    /// Cuts it off in both directions, or lets it back. Its caller is not told.
    pub fn set_offline(&mut self, now: Instant, offline: bool) {
        if !self.is_done() && self.offline != offline {
            self.offline = offline;
            self.party_record.offline(now, offline);
        }
    }

    /// Closes its party record, whether or not its call is over.
    pub fn finish(&mut self, now: Instant, log: &mut Log) {
        if !self.is_done() {
            self.phase = Phase::Done;
            self.party_record.late_dropped(now, self.caller.summary().late_dropped);
            if let Client::WebRtc(_) | Client::Turn(_) = self.caller {
                self.party_record.webrtc_repeats(now, self.caller.summary().duplicates_dropped);
            }
            self.party_record.close(&mut log.recorder);
        }
    }

    /// Its party record, until that is closed.
    pub(crate) fn party_record(&mut self) -> Option<&mut PartyRecord> {
        (!self.is_done()).then_some(&mut self.party_record)
    }

    /// Records that its last mile `held` a `payload`, or else lost it. An uplink may do so after the record was closed.
    pub(crate) fn note_last_mile(&mut self, now: Instant, payload: &[u8], held: Option<Span>, log: &mut Log) {
        match held {
            Some(by) => self.party_record.held(now, payload, by),
            None => self.party_record.lost(now, payload),
        }
        if self.is_done() {
            self.party_record.close(&mut log.recorder);
        }
    }

    /// The edge that it would rather use, if it has a view on that.
    pub(crate) fn first_choice(&self) -> Option<RelayId> {
        self.script.world.find_relay(self.caller.library()?.preferred_edge()?)
    }

    /// Exchanges signals with the other party.
    fn signal(&mut self, now: Instant, log: &mut Log) {
        if let (Client::Turn(client), Some(signalling), false) =
            (&mut self.caller, &mut self.signalling, self.offline)
        {
            while let Some(message) = signalling.poll(now) {
                client.handle_message(self.clock.read(now), message);
            }
            log.signals
                .extend(std::iter::from_fn(|| client.poll_message()).map(|it| signalling.send(now, it)));
        }
    }

    fn talk(&mut self, now: Instant, log: &mut Log) {
        let Phase::Talking { pattern, next_control, next_request } = &mut self.phase else { return };
        let reading = self.clock.read(now);
        let talks_until = now.min(self.silent_from - Span(1));
        if *next_request <= talks_until {
            *next_request = Instant::NEVER;
            match self.caller.library_mut() {
                Some(caller) => _ = caller.request_video_jointly(reading, self.call.video),
                // Any other client asks by starting to send, and hears no answer.
                None => {
                    pattern.start_video(now, self.call.video, &mut self.dice);
                    pattern.follow(self.call.video);
                }
            }
        }
        while let Some(output) = pattern.pop(talks_until) {
            let (stream, bytes) = match output {
                Output::Packet(stream, bytes) => (stream, bytes),
                Output::Withheld(bytes) => {
                    self.party_record.withheld(now, bytes);
                    continue;
                }
            };
            self.party_record.send(now, stream, bytes, &mut log.payload);
            let stream =
                if stream == check::Stream::Audio { caller::Stream::Audio } else { caller::Stream::Video };
            self.caller.send_media(reading, stream, &log.payload);
        }
        while *next_control <= now {
            self.party_record.offer_control(now, |body: &[u8]| {
                self.caller.library_mut()?.send_control(reading, body).ok()
            });
            *next_control = control_after(*next_control, &self.call, &self.script, &mut self.dice);
        }
    }

    fn notice(&mut self, now: Instant, event: Event, log: &mut Log) {
        let number = self.call.number;
        if let Some(glimpses) = &mut log.glimpses {
            let sight = Sight::of(&event, self.clock.read(now));
            glimpses.extend(sight.map(|sight| Glimpse { call: number, party: self.party, at: now, sight }));
        }
        if matches!(event, Event::Acked { .. } | Event::Control { .. }) && now > self.script.end + COLLECTION
        {
            self.party_record.overtime(now);
        }
        match event {
            Event::Admitted(placement) => {
                self.party_record.admitted(now);
                self.route(now, &placement);
                if matches!(self.phase, Phase::Joining) {
                    let pattern = Pattern::new(now, self.call.first_video(), &mut self.dice);
                    let next_control = control_after(now, &self.call, &self.script, &mut self.dice);
                    let next_request = self.call.video_from.map_or(Instant::NEVER, |from| now + from);
                    self.phase = Phase::Talking { pattern, next_control, next_request };
                    log.news.push(News::Admitted(number));
                }
            }
            Event::Rate(_) | Event::VideoGranted(_) | Event::VideoRefused(_) => {
                self.adjust_video(now, &event)
            }
            Event::Route(placement) => self.route(now, &placement),
            Event::Refused(_) if matches!(self.phase, Phase::Joining) => {
                self.party_record.refused(now);
                self.leave(News::Refused(number, now), log);
            }
            Event::Media { stream, payload, .. } => {
                let stream =
                    if stream == caller::Stream::Audio { check::Stream::Audio } else { check::Stream::Video };
                self.party_record.receive(now, stream, &payload);
                if let Some(caller) = self.caller.library_mut() {
                    caller.recycle(payload);
                }
            }
            Event::Acked { seq } => self.party_record.control_acked(now, seq),
            Event::Control { seq, body } => self.party_record.control_received(now, seq, &body),
            Event::PeerHungUp if self.caller.summary().reason == EndReason::Refused => {}
            Event::PeerHungUp => self.leave(News::Ended(number, now), log),
            Event::Ended(summary) => {
                self.party_record.ended(now, summary.settled);
                if !matches!(self.phase, Phase::Leaving) {
                    self.party_record.dropped(now);
                    let admitted = matches!(self.phase, Phase::Talking { .. });
                    log.news.push(if admitted {
                        News::Ended(number, now)
                    } else {
                        News::Refused(number, now)
                    });
                }
                self.finish(now, log);
            }
            _ => {}
        }
    }

    fn adjust_video(&mut self, now: Instant, event: &Event) {
        let Phase::Talking { pattern, next_request, .. } = &mut self.phase else { return };
        match *event {
            Event::Rate(_) if self.script.groups[self.call.group].ignores_rate => {}
            Event::Rate(allowed) => pattern.follow(allowed.video),
            Event::VideoGranted(video) => {
                self.party_record.upgrade(now, true);
                pattern.start_video(now, video, &mut self.dice);
            }
            _ => {
                self.party_record.upgrade(now, false);
                *next_request = now + RETRY;
            }
        }
    }

    fn leave(&mut self, news: News, log: &mut Log) {
        self.phase = Phase::Leaving;
        log.news.push(news);
    }

    fn route(&mut self, now: Instant, placement: &Placement) {
        let world = &self.script.world;
        let path: Vec<_> = placement.path.iter().filter_map(|site| world.find(site)).collect();
        self.party_record.route(now, world.find_relay(&placement.edge), &path);
    }
}

/// Control messages come at random, and go on up to a hang-up in mid-run so that some race with it.
fn control_after(last: Instant, call: &Call, script: &Script, dice: &mut Dice) -> Instant {
    let next = last + dice.wait(Span::from_secs(1).scaled(1.0 / call.control_per_s));
    if next < script.end { next } else { Instant::NEVER }
}
