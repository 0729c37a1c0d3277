//! Two endpoints, a seeded network between them, and calls to cross it, all in virtual time.
//! Every delivery is checked: it must be whole, new, and not said to be younger than it is.

mod calls;
mod fleet;
mod machine;
mod wire;

use std::collections::BinaryHeap;
use std::sync::Arc;

use ::wire::{Directory, Instant, Rate, Span, VideoRate, mix};
use meshline_trunk::{Endpoint, Health, LinkId, Peer, Quality, Settings};

pub use self::calls::*;
pub use self::fleet::*;
pub use self::machine::Machine;
pub use self::wire::*;

/// The two ends. In a story of an access trunk, the caller is near and its edge is far.
pub const NEAR: usize = 0;
pub const FAR: usize = 1;
pub const LINK: LinkId = LinkId(1);
pub const GREETING: &[u8] = b"a token";

pub const fn ms(millis: u64) -> Span {
    Span::from_millis(millis)
}

/// A path with this round trip, 1 ms of jitter, and no faults.
pub fn path(rtt_ms: u64) -> Conditions {
    Conditions { delay: ms(rtt_ms) / 2, jitter: ms(1), ..Conditions::default() }
}

pub struct Rig {
    pub now: Instant,
    pub ends: [Machine; 2],
    pub packets: Vec<Packet>,
    /// By how much a payload may be said to be younger than it is.
    pub flattery: Span,
    /// Payloads begin with audio's kind, as a caller's do.
    pub marks_audio: bool,
    streams: BinaryHeap<Due>,
    settings: Settings,
    seed: u64,
}

impl Rig {
    /// Two relays that have not been linked.
    pub fn strangers(conditions: Conditions, settings: Settings, seed: u64) -> Self {
        let machine = |end: usize| {
            // Clocks far apart, one of them about to wrap on the wire.
            let lead = [Span::from_secs(10), Span((7 << 32) - 3_000_000)][end];
            let secret = secret_seed(mix(seed, end as u64));
            let directory = Arc::new(directory());
            Machine {
                endpoint: Endpoint::for_relay(
                    Instant(lead.0),
                    relay_id(end),
                    &identity(end),
                    directory,
                    settings,
                    secret,
                ),
                peer: Some(Peer::Relay(relay_id(1 - end))),
                address: address(end),
                paused_until: Instant(0),
                turns: None,
                backlog: Span::ZERO,
                looks_ahead: false,
                lead,
                drift: 0,
                events: Vec::new(),
                estimator: None,
                wire: Wire::new(conditions, mix(seed, 2 + end as u64)),
            }
        };
        let (ends, flattery) = ([machine(NEAR), machine(FAR)], ms(3) + conditions.jitter / 2);
        Self {
            now: Instant(0),
            ends,
            packets: Vec::new(),
            flattery,
            marks_audio: false,
            streams: BinaryHeap::new(),
            settings,
            seed,
        }
    }

    /// Two relays whose trunk has been up for a while.
    pub fn relays_with(conditions: Conditions, settings: Settings, seed: u64) -> Self {
        let mut rig = Self::strangers(conditions, settings, seed);
        rig.link(NEAR);
        rig.link(FAR);
        rig.run(ms(4_000));
        rig
    }

    pub fn relays(conditions: Conditions, seed: u64) -> Self {
        Self::relays_with(conditions, Settings::default(), seed)
    }

    /// A caller that has just dialled its edge.
    pub fn dialling(conditions: Conditions, seed: u64) -> Self {
        let mut rig = Self::strangers(conditions, Settings::default(), seed);
        let (caller, now) = rig.at(NEAR);
        *caller = Endpoint::for_caller(now, Settings::default(), secret_seed(seed));
        let id = caller.dial(now, address(FAR), identity(FAR).exchange_key(), GREETING);
        (rig.ends[NEAR].peer, rig.ends[FAR].peer) = (Some(Peer::Access(id)), None);
        rig
    }

    /// A caller whose trunk has been up for a while.
    pub fn access(conditions: Conditions, seed: u64) -> Self {
        let mut rig = Self::dialling(conditions, seed);
        rig.run(ms(2_000));
        rig
    }

    /// An endpoint, and the time by its clock.
    pub fn at(&mut self, end: usize) -> (&mut Endpoint, Instant) {
        let now = self.ends[end].clock(self.now);
        (&mut self.ends[end].endpoint, now)
    }

    pub fn link(&mut self, end: usize) {
        let (endpoint, now) = self.at(end);
        endpoint.link(now, relay_id(1 - end), ms(1_000));
    }

    /// Replaces a relay by a new process, with a new clock, that has linked to nobody.
    pub fn restart(&mut self, end: usize) {
        self.seed += 1 << 32;
        self.ends[end].lead += Span::from_secs(1_000);
        let (settings, seed) = (self.settings, secret_seed(self.seed));
        let (endpoint, now) = self.at(end);
        *endpoint =
            Endpoint::for_relay(now, relay_id(end), &identity(end), Arc::new(directory()), settings, seed);
    }

    /// Replaces both relays, before they have linked, by ones that have this `directory`.
    pub fn set_directory(&mut self, directory: Directory) {
        let directory = Arc::new(directory);
        for end in [NEAR, FAR] {
            let (settings, seed) = (self.settings, secret_seed(self.seed + end as u64));
            let (endpoint, now) = self.at(end);
            *endpoint =
                Endpoint::for_relay(now, relay_id(end), &identity(end), directory.clone(), settings, seed);
        }
    }

    /// Changes both directions of the path.
    pub fn set_path(&mut self, conditions: Conditions) {
        self.ends.iter_mut().for_each(|end| end.wire.conditions = conditions);
    }

    pub fn pause(&mut self, end: usize, span: Span) {
        self.ends[end].paused_until = self.now + span;
    }

    pub fn run(&mut self, span: Span) {
        let (until, mut last, mut spins) = (self.now + span, self.now, 0);
        while self.step(until) {
            // A timer that is set in the past is run at the next microsecond.
            spins = if self.now - std::mem::replace(&mut last, self.now) <= Span(1) { spins + 1 } else { 0 };
            assert!(spins < 1_000, "a deadline never moves on");
        }
    }

    /// Runs until `done`, and says how long that took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> Span {
        let began = self.now;
        while !done(self) {
            assert!(self.step(began + Span::from_secs(60)), "it did not happen within a minute");
        }
        self.now - began
    }

    pub fn health(&self, end: usize) -> Health {
        self.ends[end].peer.map_or(Health::Down, |peer| self.ends[end].endpoint.health(peer))
    }

    pub fn is_up(&self) -> bool {
        self.health(NEAR) == Health::Good && self.health(FAR) == Health::Good
    }

    pub fn quality(&self, end: usize) -> Quality {
        self.ends[end]
            .peer
            .and_then(|peer| self.ends[end].endpoint.quality(peer))
            .expect("there is a session")
    }

    /// Has each end estimate its way out, whose configured `capacity` is this, and keep to the estimate.
    pub fn estimate(&mut self, capacity: Rate) {
        for end in &mut self.ends {
            end.endpoint.set_link(end.peer.expect("there is a trunk"), LINK);
            end.estimator.get_or_insert_default().set_capacity(capacity);
        }
    }

    /// Whether the near end has cut its estimate, even if only to test the cut.
    pub fn is_limited(&self) -> bool {
        self.ends[NEAR].estimator.as_ref().is_some_and(|estimator| estimator.is_limited())
    }

    /// What the near end takes its way out to carry, if it is sure that this is less than its capacity.
    pub fn limit(&self) -> Option<Rate> {
        let (estimator, now) = (self.ends[NEAR].estimator.as_ref()?, self.ends[NEAR].clock(self.now));
        estimator.is_confirmed(now).then(|| estimator.available(now))
    }

    /// The most video that the caller takes its uplink to carry, if there is such a limit.
    pub fn video_limit(&self) -> Option<VideoRate> {
        let Some(Peer::Access(edge)) = self.ends[NEAR].peer else { panic!("the near end is a caller") };
        self.ends[NEAR].endpoint.video_limit(edge)
    }

    pub fn bytes(&self) -> u64 {
        self.ends.iter().map(|end| end.wire.bytes).sum()
    }

    /// Moves to the next moment at which something happens, unless that is after `until`.
    fn step(&mut self, until: Instant) -> bool {
        let wakes = |end: usize| {
            let arrival =
                self.ends[1 - end].wire.travelling.keys().next().map_or(Instant::NEVER, |key| key.0);
            arrival.min(self.ends[end].wakes()).max(self.ends[end].paused_until)
        };
        let stream = self.streams.peek().map_or(Instant::NEVER, |deadline| deadline.0.0);
        let next = stream.min(wakes(NEAR)).min(wakes(FAR)).max(self.now);
        self.now = next.min(until);
        if next > until {
            return false;
        }
        while self.streams.peek().is_some_and(|deadline| deadline.0.0 <= self.now) {
            self.speak();
        }
        for end in [NEAR, FAR] {
            if self.now >= self.ends[end].paused_until {
                self.run_machine(end);
            }
        }
        true
    }
}
