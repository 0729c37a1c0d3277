//! The program around one caller: it talks, keeps a record, and has a disk.

use std::collections::VecDeque;
use std::net::SocketAddr;

use meshline_caller::{Caller, Checkpoint, EndReason, Event, Options, Placement, Stream, Summary, Uptime};
use wire::{Credential, Instant, Span};

const PACKET_TIME: Span = Span::from_millis(20);
const DISK_TIME: Span = Span::from_millis(15);

pub struct App {
    pub credential: Credential,
    pub address: SocketAddr,
    pub caller: Option<Caller>,
    pub offline: bool,
    /// What it sends does not reach the store, or the other party.
    pub lacks_store: bool,
    pub lacks_peer: bool,
    pub talks: bool,
    /// What its wall clock read when the world began.
    pub clock: Span,
    /// Which device it runs on, and in which boot of that.
    pub boot: u32,
    pub durable: bool,
    /// If present, events queue for the app, which takes this long over each message.
    pub pace: Option<Span>,
    queue: VecDeque<Event>,
    reads_at: Instant,
    /// The caller holds the next message back.
    is_held: bool,
    /// Everything but media and saves, over all incarnations.
    pub events: Vec<(Instant, Event)>,
    /// The messages that it was told may be repeats.
    pub doubtful: Vec<Vec<u8>>,
    pub media: Vec<(Instant, Vec<u8>)>,
    pub spoken: u64,
    pub disk: Option<Checkpoint>,
    /// No save succeeds, and so the app is handed no message.
    pub is_disk_full: bool,
    syncing: Option<(Instant, Checkpoint)>,
    must_save: bool,
    speaks_at: Instant,
}

impl App {
    pub fn new(credential: Credential, address: SocketAddr) -> Self {
        Self {
            credential,
            address,
            caller: None,
            offline: false,
            lacks_store: false,
            lacks_peer: false,
            talks: true,
            clock: Span::from_secs(1_800_000_000),
            boot: 0,
            durable: false,
            pace: None,
            queue: VecDeque::new(),
            reads_at: Instant::default(),
            is_held: false,
            events: Vec::new(),
            doubtful: Vec::new(),
            media: Vec::new(),
            spoken: 0,
            disk: None,
            is_disk_full: false,
            syncing: None,
            must_save: false,
            speaks_at: Instant::default(),
        }
    }

    /// Starts a new incarnation, from what is on the disk.
    pub fn start(&mut self, now: Instant, options: Options, seed: [u8; 32]) {
        let options = Options {
            durable: self.durable,
            confirms: self.pace.is_some(),
            resume: self.disk.clone(),
            unix_time: Some(self.clock + Span(now.0)),
            uptime: Some(Uptime { boot: self.boot, ms: now.0 / 1_000 + u64::from(self.boot) * 60_000 }),
            ..options
        };
        self.caller = Some(Caller::new(now, &self.credential, options, seed));
        self.address.set_port(self.address.port() + 1);
        (self.syncing, self.must_save) = (None, false);
        self.queue.clear();
    }

    /// Takes the running incarnation away, with its disk and its record, as if its process were stopped.
    pub fn pause(&mut self) -> Self {
        let idle = Self { talks: self.talks, ..Self::new(self.credential.clone(), self.address) };
        std::mem::replace(self, idle)
    }

    pub fn deadline(&self) -> Instant {
        let Some(caller) = &self.caller else { return Instant::NEVER };
        let synced = self.syncing.as_ref().map_or(Instant::NEVER, |(at, _)| *at);
        let reads = if self.queue.is_empty() || self.cannot_save() || self.is_held {
            Instant::NEVER
        } else {
            self.reads_at
        };
        caller.deadline().min(synced).min(reads).min(if self.talks { self.speaks_at } else { Instant::NEVER })
    }

    fn cannot_save(&self) -> bool {
        self.durable && self.is_disk_full
    }

    pub fn give_input(&mut self, now: Instant) {
        self.must_save |= self.cannot_save() && self.syncing.take().is_some();
        let Some(caller) = &mut self.caller else { return };
        if self.talks && now >= self.speaks_at {
            self.speaks_at = now + PACKET_TIME;
            self.spoken +=
                u64::from(caller.send_media(now, Stream::Audio, &self.spoken.to_be_bytes()).is_ok());
        }
        if let Some((_, checkpoint)) = self.syncing.take_if(|(at, _)| now >= *at) {
            caller.saved(now, &checkpoint);
            self.disk = Some(checkpoint);
        }
    }

    pub fn take_output(&mut self, now: Instant) {
        let cannot_save = self.cannot_save();
        let Some(caller) = &mut self.caller else { return };
        while let Some(event) = caller.poll_event() {
            match event {
                Event::Media { payload, .. } => self.media.push((now, payload)),
                Event::Save => self.must_save = true,
                event => self.queue.push_back(event),
            }
        }
        let is_delivery = |event: &Event| matches!(event, Event::Control { .. } | Event::PeerHungUp);
        self.is_held = false;
        while now >= self.reads_at {
            let asks = self.pace.is_some() && !cannot_save && self.queue.front().is_some_and(is_delivery);
            let is_held = asks && !caller.may_take(now);
            let next = self.queue.iter().position(|it| !((cannot_save || is_held) && is_delivery(it)));
            let Some(event) = next.and_then(|next| self.queue.remove(next)) else {
                self.is_held = is_held;
                break;
            };
            if matches!(event, Event::Ended(_)) {
                // What it could not take is left to the next incarnation.
                self.queue.retain(|it| !is_delivery(it));
                if self.durable && !cannot_save && caller.summary().reason == EndReason::Superseded {
                    // As the library does before it reports such an end.
                    (self.disk, self.syncing) = (Some(caller.checkpoint()), None);
                }
            } else if is_delivery(&event) {
                if self.pace.is_some() && caller.summary().reason == EndReason::Superseded {
                    continue;
                }
                if let Event::Control { body, .. } = &event {
                    self.doubtful.extend(caller.may_be_repeat().then(|| body.clone()));
                }
                caller.handled();
                self.reads_at = now + self.pace.unwrap_or(Span::ZERO);
                if self.durable {
                    // The record and the cursor change as one, as in an app with a database.
                    (self.disk, self.syncing, self.must_save) = (Some(caller.checkpoint()), None, true);
                }
            }
            self.events.push((now, event));
        }
        if self.syncing.is_none() && !cannot_save && std::mem::take(&mut self.must_save) {
            self.syncing = Some((now + DISK_TIME, caller.checkpoint()));
        }
    }

    pub fn pick<T>(&self, pick: impl Fn(&Event) -> Option<T>) -> Vec<T> {
        self.events.iter().filter_map(|(_, event)| pick(event)).collect()
    }

    pub fn saw(&self, event: &Event) -> bool {
        self.events.iter().any(|(_, seen)| seen == event)
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.pick(|event| match event {
            Event::Admitted(placement) | Event::Route(placement) => Some(placement.clone()),
            _ => None,
        })
    }

    /// The edge and the standby, as in `site0/1 site0/2`.
    pub fn seat(&self) -> (String, String) {
        let placement = self.placements().pop().expect("the call was admitted");
        (placement.edge, placement.standby.unwrap_or_default())
    }

    pub fn moves(&self) -> usize {
        self.placements().windows(2).filter(|pair| pair[0].edge != pair[1].edge).count()
    }

    pub fn messages(&self) -> Vec<Vec<u8>> {
        self.pick(|event| if let Event::Control { body, .. } = event { Some(body.clone()) } else { None })
    }

    pub fn acked(&self) -> u64 {
        let acks = self.pick(|event| if let Event::Acked { seq } = event { Some(*seq) } else { None });
        acks.into_iter().max().unwrap_or(0)
    }

    pub fn ended(&self) -> Option<Summary> {
        self.pick(|event| if let Event::Ended(summary) = event { Some(*summary) } else { None }).pop()
    }

    pub fn longest_gap(&self) -> Span {
        self.media.windows(2).map(|pair| pair[1].0 - pair[0].0).max().expect("media came")
    }

    /// How many of the packets up to the newest did not come. None may have come twice.
    pub fn missed(&self) -> u64 {
        let number = |(_, payload): &(_, Vec<u8>)| u64::from_be_bytes(payload[..].try_into().unwrap());
        let mut numbers: Vec<_> = self.media.iter().map(number).collect();
        numbers.sort();
        assert!(numbers.windows(2).all(|pair| pair[0] < pair[1]), "a packet came twice");
        numbers.last().expect("media came") + 1 - numbers.len() as u64
    }
}
