//! One relay, as a state machine: it takes the time and datagrams, and gives back datagrams, events
//! and its next deadline. The daemon and the simulator both run this very code.
//!
//! Every relay plays every role. The `switch` forwards frames and repairs failures; as an `edge` it
//! looks after callers, as a `gateway` it measures links, as its site's `steward` it shares link state
//! and grants room, and as a `meeting` place it introduces edges to each other.

mod dispatch;
mod edge;
mod fetch_limit;
mod gateway;
mod meeting;
mod observe;
mod offload;
mod page;
mod policy;
mod prefetch;
mod signal;
mod status;
mod steward;
mod switch;
mod webrtc;

use std::net::SocketAddr;
use std::sync::Arc;

pub use routing::Standing;
use trunk::{Endpoint, Parcels, Peer};
use wire::prefetch::in_batches;
use wire::{Directory, Identity, Instant, Outbox, RelayId, Secret, Span, WallClock, mail};

use self::edge::Edge;
use self::fetch_limit::FetchLimit;
use self::gateway::Gateway;
use self::meeting::Meeting;
pub use self::observe::*;
pub use self::offload::{Dispatch, Offload, Offloaded, Orders, Passage};
pub use self::page::{ForPage, PageRoute, PageStatus};
pub use self::policy::{Policy, Protection, Steering};
use self::signal::Signal;
use self::steward::{Sharing, Steward};
use self::switch::Switch;
pub use self::switch::{BUSY_EVERY, Census};
use self::webrtc::{SocketWait, WebRtc};

/// A shell reads datagrams for no longer than this before it lets the relay advance, and sends what that gives. It is
/// a time and not a count, since a relay that gets a third of a core must still answer well within a trunk's margin.
pub const READING: Span = Span::from_millis(5);

/// The pace of the chores that no failure waits for.
const TICK: Span = Span::from_millis(100);

/// After hearing from no relay for this long, this one may have been paused or cut off, and replaced.
/// It is well under the time for which a new steward grants nothing.
const ABSENCE: Span = Span::from_millis(1_500);

/// A draining relay is done when it has carried no media for this long, or in any case after `LONGEST_DRAIN`.
const QUIET: Span = Span::from_millis(600);
const LONGEST_DRAIN: Span = Span::from_millis(3_800);

/// All that a relay needs in order to start. It keeps nothing on disk.
pub struct Setup {
    /// Which relay it is.
    pub id: RelayId,
    /// Its keys.
    pub identity: Identity,
    /// The fleet, as one lane sees it.
    pub directory: Arc<Directory>,
    /// The first seals tickets, and any of them opens one.
    pub fleet_secrets: Vec<Secret>,
    /// Its choices.
    pub policy: Policy,
    /// The wall clock, in seconds since 1970. It is read only this once, for tokens' expiry.
    pub unix_time: u64,
    /// Fresh randomness. With the same seed twice, a relay would repeat its session keys.
    pub seed: [u8; 32],
}

/// A relay, or one lane of one.
pub struct Relay {
    switch: Switch,
    edge: Edge,
    gateway: Gateway,
    steward: Steward,
    sharing: Sharing,
    meeting: Meeting,
    fetch_limit: FetchLimit,
    parcels: Parcels,
    socket_wait: SocketWait,
    started: Instant,
    now: Instant,
    next_tick: Instant,
    draining_since: Option<Instant>,
}

impl Relay {
    /// Starts a relay.
    pub fn new(now: Instant, setup: Setup) -> Self {
        let Setup { id, identity, directory, fleet_secrets, policy, unix_time, seed } = setup;
        let dice = u64::from_le_bytes(*Secret(seed).derive(b"dice").0.first_chunk().expect("32 bytes"));
        let endpoint =
            Endpoint::for_relay(now, id, &identity, directory.clone(), policy.trunk_settings(), seed);
        let (wall_clock, ice_seed) = (WallClock::read(now, unix_time), Secret(seed).derive(b"ice"));
        let agent = ice::Agent::new(id, directory.clone(), &fleet_secrets, wall_clock, ice_seed);
        Self {
            switch: Switch::new(
                now,
                id,
                endpoint,
                WebRtc { agent, legs: Default::default() },
                directory,
                policy,
            ),
            edge: Edge::new(now, unix_time, &fleet_secrets, dice),
            gateway: Gateway::new(now),
            steward: Steward::new(identity),
            sharing: Sharing::default(),
            meeting: Meeting::default(),
            fetch_limit: FetchLimit::default(),
            parcels: Parcels::default(),
            socket_wait: SocketWait::default(),
            started: now,
            now,
            next_tick: now + Span(dice % TICK.0),
            draining_since: None,
        }
    }

    /// Takes datagrams that have come together, which at a busy edge is much quicker than one by one.
    pub fn handle_datagrams<'a>(
        &mut self,
        now: Instant,
        datagrams: impl Iterator<Item = (SocketAddr, &'a mut [u8])>,
    ) {
        in_batches(datagrams, |batch| {
            if !self.switch.ports.is_empty() {
                self.switch.prefetch_senders(&self.edge, batch.iter().map(|(_, datagram)| &**datagram));
            }
            batch.iter_mut().for_each(|(from, datagram)| self.handle_datagram(now, *from, datagram));
        });
    }

    /// Takes one datagram. It is decrypted in place.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        if self.switch.webrtc.agent.accepts(from, datagram) {
            return self.handle_webrtc_datagram(now, from, datagram);
        }
        let was_absent = now >= self.switch.endpoint().last_heard() + ABSENCE;
        self.parcels.clear();
        let peer = self.switch.endpoint().handle_datagram(now, from, datagram, &mut self.parcels);
        if was_absent && self.switch.endpoint().last_heard() >= now {
            self.steward.start_over(now, &self.switch);
        }
        self.handle_trunk_events(now);
        let Self { parcels, switch, edge, .. } = self;
        match peer {
            Some(Peer::Relay(via)) => in_batches(parcels.iter(), |batch| {
                if !switch.ports.is_empty() {
                    switch.prefetch_receivers(batch.iter().map(|&(_, frame)| frame));
                }
                batch.iter().for_each(|&(born, frame)| switch.receive(now, via, born, frame));
            }),
            Some(Peer::Access(id)) => {
                parcels.iter().for_each(|(born, parcel)| edge.on_parcel(now, switch, id, born, parcel))
            }
            None => switch.webrtc.agent.handle_stray(now, from, datagram),
        }
        self.handle_signals(now);
    }

    /// Notes that the shell has had to leave datagrams unread, so that the wait is not taken for congestion.
    pub fn note_backlog(&mut self, now: Instant) {
        self.switch.note_backlog(now);
        self.socket_wait.note_backlog();
    }

    /// Takes a mailbox's reply to a [`MailJob`].
    pub fn handle_mail(&mut self, now: Instant, to: ReplyTo, reply: mail::Reply) {
        self.fetch_limit.handle_reply(to.leg, &reply);
        self.switch.tell(now, to.edge, Signal::MailReply { leg: to.leg, reply });
        self.handle_signals(now);
    }

    /// Does the part of [`Self::advance`] that hellos make, tokens and all, so that a shell can time it.
    pub fn answer_hellos(&mut self, now: Instant) {
        self.switch.endpoint().answer_hellos(now);
        self.handle_trunk_events(now);
    }

    /// When there is next any such work.
    pub fn handshake_deadline(&self) -> Instant {
        self.switch.neighbours.endpoint.handshake_deadline()
    }

    /// Does what is due, and writes out what there is to send. Call it after every batch of inputs,
    /// and at the [deadline](Self::deadline).
    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        self.now = now;
        if now >= self.next_tick {
            self.next_tick = (self.next_tick + TICK).max(now + TICK / 2);
            self.tick(now);
        }
        self.steward.publish(now, &mut self.switch, &mut self.sharing);
        self.sharing.flush(now, &mut self.switch);
        if self.switch.review_overwork(now) {
            self.edge.on_overload(now, |call| self.switch.overwork.sheds(call));
        }
        self.edge.advance(now, &mut self.switch);
        self.switch.webrtc.agent.advance(now);
        self.switch.replay(now);
        self.switch.review_busy_links(now);
        self.handle_signals(now);

        self.switch.transmit(now, out);
        self.handle_trunk_events(now);
        self.handle_signals(now);
        self.socket_wait.note_advance(now, self.deadline());
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        let own = [
            self.edge.deadline(),
            self.switch.webrtc.agent.deadline(),
            self.steward.deadline(),
            self.sharing.deadline(),
            self.next_tick,
        ];
        own.into_iter().fold(self.switch.neighbours.endpoint.deadline().min(self.paced_deadline()), Ord::min)
    }

    /// The deadline of the work that must not wait: what the last advance left over, a replay, frames
    /// that wait their turn, and handshakes. All else may be done a millisecond or two late, together with the next input.
    pub fn firm_deadline(&self) -> Instant {
        let paced = self.paced_deadline().min(self.handshake_deadline());
        Some(self.deadline()).filter(|&deadline| deadline <= self.now).unwrap_or(paced)
    }

    /// The next thing for the shell to act on or to log.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.switch.events.pop_front()
    }

    /// Takes the share of its time for which the shell has been busy with it in the last [`BUSY_EVERY`].
    /// [`Self::answer_hellos`] must be left out: anyone can ask for that work, and it gives way to calls.
    pub fn note_busy(&mut self, share: f64) {
        self.switch.neighbours.loads.note_busy(share);
    }

    /// Follows a new directory.
    pub fn set_directory(&mut self, now: Instant, directory: Arc<Directory>) {
        self.switch.webrtc.agent.set_directory(directory.clone());
        self.switch.reload(now, directory);
    }

    /// Changes the secrets that seal and open tickets. There must be at least one.
    pub fn set_fleet_secrets(&mut self, secrets: Vec<Secret>) {
        self.edge.set_fleet_secrets(&secrets);
        self.switch.webrtc.agent.set_fleet_secrets(&secrets);
    }

    /// Sends callers and neighbours elsewhere, and carries what still comes meanwhile.
    pub fn drain(&mut self, now: Instant) {
        if self.draining_since.is_none() {
            (self.draining_since, self.next_tick, self.switch.last_media) = (Some(now), now, now);
            self.edge.drain();
            self.switch.notice(Notice::Draining);
        }
    }

    /// Whether a draining relay may exit.
    pub fn is_drained(&self) -> bool {
        let is_idle = || self.now >= self.switch.last_media + QUIET && self.edge.population().0 == 0;
        self.draining_since.is_some_and(|since| self.now >= since + LONGEST_DRAIN || is_idle())
    }

    fn paced_deadline(&self) -> Instant {
        self.switch
            .replay_deadline()
            .min(self.switch.link_review_deadline())
            .min(self.switch.neighbours.endpoint.scheduler_deadline())
    }

    fn tick(&mut self, now: Instant) {
        let switch = &mut self.switch;
        if self.draining_since.is_some() {
            switch.on_leaving(now, switch.me);
            for neighbour in [switch.neighbours.mates.clone(), switch.neighbours.across.clone()].concat() {
                switch.tell_neighbour(now, neighbour, Signal::Leaving);
            }
        }
        switch.see_off(now);
        self.steward.tick(now, switch);
        switch.review_all_links(now);
        self.gateway.report(now, switch, None);
        self.sharing.tick(now, switch);
        switch.measure_load(now);
        self.edge.tick(now, switch);
        self.meeting.tick(now);
        self.fetch_limit.expire(now);
        switch.events.shrink_to_fit();
    }
}
