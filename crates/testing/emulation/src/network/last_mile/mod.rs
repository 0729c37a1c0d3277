//! One party's last mile: in each direction a bottleneck, and then a wire that delays and loses.
//!
//! Unlike a link, it holds its datagrams, so a change of profile applies exactly to what is queued.

mod bottleneck;

use std::collections::VecDeque;
use std::net::SocketAddr;

use bottleneck::Bottleneck;
use scenario::{Bandwidth, Profile, ProfileId, World};
use wire::{IP_UDP_OVERHEAD, Instant, Span};

use super::noise::{Jitter, Loss, Luck};
use crate::{Dice, Use};

/// A party starts anywhere in so long a stretch of its traces, which is many rounds of any recording.
const START_SPREAD: Span = Span::from_secs(1_000_000);

/// A datagram on its way over a last mile.
#[derive(Debug)]
pub struct Crossing {
    /// The address at the network's end: where it goes, or where it came from.
    pub remote: SocketAddr,
    /// Its bytes.
    pub datagram: Vec<u8>,
    /// How long jitter, queues and stalls held it, beyond the fixed delay.
    pub held: Span,
    /// When it came to the last mile.
    pub entered: Instant,
}

impl Crossing {
    /// Its size, with IP and UDP headers.
    pub fn wire_bytes(&self) -> u64 {
        (self.datagram.len() + IP_UDP_OVERHEAD) as u64
    }
}

/// Both directions. Each call must be given the same world.
#[derive(Debug)]
pub struct LastMile {
    profile: ProfileId,
    timeline: Timeline,
    up: Direction,
    down: Direction,
}

/// What both directions share: the party's place in its traces, and its stalls.
#[derive(Clone, Copy, Debug)]
struct Timeline {
    joined: Instant,
    first_position: Span,
    seed: u64,
}

/// What one direction is like now.
#[derive(Clone, Copy)]
struct Conditions<'a> {
    profile: &'a Profile,
    bandwidth: &'a Bandwidth,
    timeline: Timeline,
    /// The part of the profile's delay that the runner does not impose.
    delay: Span,
}

#[derive(Debug)]
struct Direction {
    bottleneck: Bottleneck,
    /// What has passed the bottleneck, and when it arrives.
    wire: VecDeque<(Instant, Crossing)>,
    loss: Loss,
    jitter: Jitter,
    luck: Luck,
}

impl LastMile {
    /// The last mile of a party that joins `now`.
    pub fn new(now: Instant, profile: ProfileId, dice: &mut Dice) -> Self {
        let timeline = Timeline { joined: now, first_position: dice.within(START_SPREAD), seed: dice.bits() };
        let [up, down] = [0, 1].map(|_| Direction::new(now, Dice::new(dice.bits(), Use::LastMile, 0)));
        Self { profile, timeline, up, down }
    }

    /// How far into its traces it is.
    pub fn position(&self, now: Instant) -> Span {
        self.timeline.position(now)
    }

    /// From now on it is of another kind. What is queued drains at the new rate.
    pub fn set_profile(&mut self, now: Instant, profile: ProfileId, world: &World) {
        let before = self.conditions(world);
        self.profile = profile;
        let after = self.conditions(world);
        for (index, direction) in [&mut self.up, &mut self.down].into_iter().enumerate() {
            direction.advance(now, before[index]);
            direction.bottleneck.restart(now, after[index]);
            direction.loss.restart(now);
        }
    }

    /// Takes a datagram from the party.
    pub fn send_up(&mut self, now: Instant, to: SocketAddr, datagram: &[u8], world: &World) {
        self.up.enter(now, to, datagram, self.conditions(world)[0]);
    }

    /// Takes a datagram for the party.
    pub fn send_down(&mut self, now: Instant, from: SocketAddr, datagram: &[u8], world: &World) {
        self.down.enter(now, from, datagram, self.conditions(world)[1]);
    }

    /// The next datagram that has reached the network.
    pub fn poll_up(&mut self, now: Instant, world: &World) -> Option<Crossing> {
        self.up.poll(now, self.conditions(world)[0])
    }

    /// The next datagram that has reached the party.
    pub fn poll_down(&mut self, now: Instant, world: &World) -> Option<Crossing> {
        self.down.poll(now, self.conditions(world)[1])
    }

    /// When it next needs polling.
    pub fn deadline(&self) -> Instant {
        self.up.deadline().min(self.down.deadline())
    }

    /// Whether anything is still on its way to the network.
    pub fn is_sending(&self) -> bool {
        self.up.deadline() != Instant::NEVER
    }

    /// The datagrams that it has lost since this was last asked, each with whether it was on its way up.
    pub fn take_lost(&mut self) -> impl Iterator<Item = (Crossing, bool)> {
        let up = self.up.bottleneck.lost.drain(..).map(|crossing| (crossing, true));
        up.chain(self.down.bottleneck.lost.drain(..).map(|crossing| (crossing, false)))
    }

    fn conditions<'a>(&self, world: &'a World) -> [Conditions<'a>; 2] {
        let (profile, timeline) = (world.profile(self.profile), self.timeline);
        let delay = profile.delay - world.shortest_access();
        [&profile.up, &profile.down].map(|bandwidth| Conditions { profile, bandwidth, timeline, delay })
    }
}

impl Timeline {
    fn position(self, now: Instant) -> Span {
        self.first_position + (now - self.joined)
    }

    fn moment(self, position: Span) -> Instant {
        self.joined + (position - self.first_position)
    }
}

impl Conditions<'_> {
    /// The end of the stall that covers the moment `at`, or else that moment.
    fn after_stall(self, at: Instant) -> Instant {
        let Profile { stall, stall_every, .. } = *self.profile;
        let position = self.timeline.position(at);
        let Some(period) = position.0.checked_div(stall_every.0) else { return at };
        let offset = Dice::new(self.timeline.seed, Use::LastMile, period).within(stall_every - stall);
        let start = stall_every * period + offset;
        if (start..start + stall).contains(&position) { self.timeline.moment(start + stall) } else { at }
    }
}

impl Direction {
    fn new(now: Instant, dice: Dice) -> Self {
        let (bottleneck, wire) = Default::default();
        let [jitter, luck, bursts] = [0, 1, 2].map(|index| dice.fork(index));
        let (jitter, luck, loss) = (Jitter::new(jitter), Luck::new(luck), Loss::new(now, bursts));
        Self { bottleneck, wire, loss, jitter, luck }
    }

    fn enter(&mut self, now: Instant, remote: SocketAddr, datagram: &[u8], conditions: Conditions) {
        self.advance(now, conditions);
        let crossing = Crossing { remote, datagram: datagram.to_vec(), held: Span::ZERO, entered: now };
        if conditions.profile.mtu.is_some_and(|mtu| crossing.wire_bytes() > mtu.into()) {
            self.bottleneck.lost.push(crossing);
        } else {
            self.bottleneck.push(now, crossing, conditions);
        }
    }

    fn poll(&mut self, now: Instant, conditions: Conditions) -> Option<Crossing> {
        self.advance(now, conditions);
        self.wire.pop_front_if(|(arrives, _)| *arrives <= now).map(|(_, crossing)| crossing)
    }

    /// Puts on the wire all that has left the bottleneck by `now`.
    fn advance(&mut self, now: Instant, conditions: Conditions) {
        let Profile { loss, burst, jitter, .. } = *conditions.profile;
        while let Some((left, mut crossing)) = self.bottleneck.pop(now, conditions) {
            if self.loss.loses(left, loss, burst, &mut self.luck.next(crossing.entered)) {
                self.bottleneck.lost.push(crossing);
                continue;
            }
            let shaken = self.jitter.shake(left, jitter);
            crossing.held = shaken - crossing.entered;
            self.wire.push_back((shaken + conditions.delay, crossing));
        }
    }

    fn deadline(&self) -> Instant {
        self.bottleneck.deadline().min(self.wire.front().map_or(Instant::NEVER, |(arrives, _)| *arrives))
    }
}
