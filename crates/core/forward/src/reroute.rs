//! Recovery when a neighbour, such as a gateway, goes silent: its unacknowledged packets are sent again by another way.
//!
//! This is fast reroute, triggered by the trunk's liveness detection (as with BFD).
//!
//! New packets avoid the neighbour at once, which costs nothing. Copies cost CPU time, which a stalled machine already
//! lacks, so they begin only when the silence has outlasted that neighbour's recent false alarms. The newest packets
//! are replayed first, which ends each stream's gap, and the rest if the silence goes on.

use std::cmp::Reverse;

use trunk::{Health, Payloads, Peer};
use wire::{Header, Instant, LIFETIME, RelayId, SiteId, Span, Timestamp};

use crate::links::USABLE_AGE;
use crate::switch::{Packet, SIGNAL_PATIENCE, Switch};
use crate::view::View;

/// The longest that copies wait. With more, a failure would cause an audible gap.
const LONGEST_HOLD: Span = Span::from_millis(70);

/// What was sent in this long before a silence is replayed first. It holds a packet of every video stream.
const LAST_MOMENT: Span = Span::from_millis(35);

/// The rest waits at least `HOLD`, which outlasts most stalls, less any part of the trunk's RTT
/// above `SHORT_ROUND_TRIP`.
const HOLD: Span = Span::from_millis(45);
const SHORT_ROUND_TRIP: Span = Span::from_millis(110);

/// A trunk with this much queueing delay has most likely gone silent behind a growing queue. Copies would only add to
/// that queue, so they go round its link or not at all.
const QUEUE: Span = Span::from_millis(15);

/// How long before its deadline a packet should be replayed, to arrive 20 ms short of the 300 that
/// make a call unusable.
const COMFORT: Span = Span::from_millis(120);

/// A replay is paced over at least this many turns, a millisecond apart: quick enough to arrive in time, and slow
/// enough not to flood the sibling that has just taken on the live traffic too.
const TURNS: usize = 40;
/// The most turns, used if the oldest packets can wait. A slow replay only doubles the load on every relay and caller
/// downstream, where a quick one more than triples it, and makes a busy sibling look silent too.
const MOST_TURNS: usize = 120;
/// The most missed turns that a busy relay makes up at once. Without that, its replay would last
/// until packets were late.
const MOST_MADE_UP: u64 = 8;
/// How many of the oldest packets are sampled for the earliest deadline, which differs from path to path.
const SAMPLE: usize = 256;
const TURN: Span = Span::from_millis(1);
const LEAST_PER_TURN: usize = 64;

/// Speech that has been sent into a link's queue is waited for until this long before a replay would be too late for a
/// usable call. That covers a last mile. Meanwhile what the queue has dropped is looked for this often.
const QUEUE_MARGIN: Span = Span::from_millis(25);
const LOOK_EVERY: Span = Span::from_millis(10);

/// Packets waiting to be replayed.
#[derive(Default)]
pub struct Reroute {
    /// The next to go is last.
    packets: Vec<Unanswered>,
    reclaimed: Vec<Reclaimed>,
    /// Silent neighbours for which no copies are being sent yet, and when they will be.
    suspects: Vec<(Instant, RelayId)>,
    /// Silent neighbours, and when the rest of what each was sent is to be replayed.
    held: Vec<(Instant, RelayId)>,
    /// Links that have overflowed, while the speech that they were sent until then may still arrive.
    overflows: Vec<Overflow>,
    per_turn: usize,
    next_turn: Instant,
}

#[derive(Clone, Copy)]
struct Overflow {
    far: SiteId,
    found: Instant,
    /// How long a packet may wait for its acknowledgement.
    patience: Span,
    next_look: Instant,
}

/// The packets that were taken back from a trunk at one time. They are freed together.
struct Reclaimed {
    payloads: Payloads,
    /// How many of them have had their turn.
    sent: usize,
    /// The congested link that they must not be put on again.
    avoids: Option<SiteId>,
}

#[derive(Clone, Copy)]
struct Unanswered {
    sent_at: Instant,
    /// Its place in `Reroute::reclaimed`.
    batch: u32,
    index: u32,
}

impl Reroute {
    /// The trunk to `relay` has changed its health.
    pub fn on_health(&mut self, now: Instant, switch: &mut Switch, relay: RelayId, health: Health) {
        self.suspects.retain(|&(_, other)| other != relay);
        self.held.retain(|&(_, other)| other != relay);
        if let Some(trunk) = switch.neighbours.quality(relay).filter(|_| health == Health::Silent) {
            let hold = trunk.false_alarm.min(LONGEST_HOLD);
            self.suspects.push((now + hold, relay));
            self.held.push((now + hold.max(HOLD - (trunk.rtt - SHORT_ROUND_TRIP)), relay));
            redirect_queued(now, switch, relay);
            self.begin_copies(now, switch);
        } else if health == Health::Down {
            self.reclaim(now, switch, relay, None);
        } else if let Some(link) = switch.links.get(relay.site) {
            // While no far gateway answered, packets also went to those that are still silent. Replay them now.
            for sibling in link.far.ranked.clone() {
                if switch.neighbours.health(sibling) >= Health::Silent
                    && !self.held.iter().any(|it| it.1 == sibling)
                {
                    self.reclaim(now, switch, sibling, None);
                }
            }
        }
    }

    /// Begins to send copies for the suspects whose time has come.
    fn begin_copies(&mut self, now: Instant, switch: &mut Switch) {
        while let Some(at) = self.suspects.iter().position(|&(until, _)| now >= until) {
            let (_, relay) = self.suspects.swap_remove(at);
            switch.links.doubt(now, relay, switch.view, switch.neighbours, switch.out);
            let since = switch.neighbours.quality(relay).map_or(now, |trunk| trunk.silent_since);
            self.reclaim_since(now, switch, relay, since - LAST_MOMENT, None);
        }
    }

    /// Replays on a detour what the link to `far` has not acknowledged. It has been overflowing for an RTT, and has no
    /// capacity for retransmissions.
    ///
    /// Most of that is only waiting in the link's queue, and replaying it all would double the work of every relay on
    /// the way. Video can't wait to find out, since one lost packet holds up its frame. Speech can.
    pub fn on_overflow(&mut self, now: Instant, switch: &mut Switch, far: SiteId) {
        for relay in switch.links[far].far.ranked.clone() {
            redirect_queued(now, switch, relay);
            self.replay(now, switch, relay, |_, is_speech| !is_speech, Some(far));
        }
        let way_round = switch.links.way_round(switch.view, far, far, 0);
        let patience =
            way_round.map_or(Span::ZERO, |it| USABLE_AGE - QUEUE_MARGIN - switch.view.table.delay(&it));
        self.overflows.retain(|it| it.far != far);
        self.overflows.push(Overflow { far, found: now, patience, next_look: now });
    }

    /// Replays what was sent before an overflow, once something later has been acknowledged or it can wait no longer.
    fn replay_dropped(&mut self, now: Instant, switch: &mut Switch) {
        while let Some(at) = self.overflows.iter().position(|it| now >= it.next_look) {
            let overflow @ Overflow { far, found, patience, .. } = self.overflows.swap_remove(at);
            for relay in switch.links[far].far.ranked.clone() {
                let confirmed = switch.neighbours.quality(relay).map_or(now, |trunk| trunk.confirmed);
                let until = confirmed.max(now - patience).min(found);
                self.replay(now, switch, relay, |sent, _| sent <= until, Some(far));
            }
            self.overflows.extend(
                (now - patience < found).then_some(Overflow { next_look: now + LOOK_EVERY, ..overflow }),
            );
        }
    }

    /// Replays on a detour what was last sent on each link that has begun to lose or delay packets.
    fn replay_onsets(&mut self, now: Instant, switch: &mut Switch) {
        while let Some(far) = switch.links.take_onset(switch.view) {
            for relay in switch.links[far].far.ranked.clone() {
                self.reclaim_since(now, switch, relay, now - LAST_MOMENT, Some(far));
            }
        }
    }

    /// Takes back all that `relay` has not acknowledged, to send it by another way.
    pub fn reclaim(&mut self, now: Instant, switch: &mut Switch, relay: RelayId, avoids: Option<SiteId>) {
        self.reclaim_since(now, switch, relay, Instant(0), avoids);
    }

    fn reclaim_since(
        &mut self,
        now: Instant,
        switch: &mut Switch,
        relay: RelayId,
        since: Instant,
        avoids: Option<SiteId>,
    ) {
        redirect_queued(now, switch, relay);
        let is_queued = switch.neighbours.quality(relay).is_some_and(|trunk| trunk.queueing_delay > QUEUE)
            || switch.links.get(relay.site).is_some_and(|link| link.has_queue(now, switch.neighbours));
        let avoids = avoids.or(Some(relay.site).filter(|&far| is_queued && far != switch.view.me.site));
        self.replay(now, switch, relay, |sent, _| sent >= since, avoids);
    }

    /// Queues for replay the unacknowledged bundles that are wanted, by when they were sent and whether they are speech.
    fn replay(
        &mut self,
        now: Instant,
        switch: &mut Switch,
        relay: RelayId,
        is_wanted: impl Fn(Instant, bool) -> bool,
        avoids: Option<SiteId>,
    ) {
        let mut unanswered = Payloads::default();
        switch.neighbours.endpoint.reclaim_if(now, Peer::Relay(relay), is_wanted, &mut unanswered);
        if unanswered.is_empty() {
            return;
        }
        self.next_turn = now.max(self.next_turn);
        self.add(unanswered, avoids);
        let View { table, me, .. } = &*switch.view;
        let patience = self
            .packets
            .iter()
            .take(SAMPLE)
            .filter_map(|&it| Some(self.packet(it, *me)?.deadline(now, table, 0) - COMFORT - now));
        let turns = (patience.min().unwrap_or_default().0 / TURN.0) as usize;
        self.per_turn = self.packets.len().max(LEAST_PER_TURN * TURNS) / turns.clamp(TURNS, MOST_TURNS);
    }

    fn add(&mut self, unanswered: Payloads, avoids: Option<SiteId>) {
        let batch = self.reclaimed.len() as u32;
        let place =
            |(index, (sent_at, _)): (_, (Timestamp, _))| Unanswered { sent_at: sent_at.at, batch, index };
        self.packets.extend((0..).zip(unanswered.iter()).map(place));
        self.reclaimed.push(Reclaimed { payloads: unanswered, sent: 0, avoids });
        // Newest first: they end every call's gap, and are the surest to be lost. Of the oldest, often only the
        // acknowledgement is. The packets of a frame keep their order.
        self.packets.sort_by_key(|it| (it.sent_at, Reverse((it.batch, it.index))));
    }

    fn packet(&self, Unanswered { batch, index, .. }: Unanswered, me: RelayId) -> Option<Packet<'_>> {
        let (sent_at, bytes) = self.reclaimed[batch as usize].payloads.get(index as usize)?;
        let (header, body) = Header::decode(bytes).ok()?;
        Some(Packet { header, sent_at, body, via: me })
    }

    fn send(&self, now: Instant, switch: &mut Switch, unanswered: Unanswered) {
        let Some(packet) = self.packet(unanswered, switch.view.me) else { return };
        let is_media = packet.header.kind.is_media();
        let lifetime = if is_media { LIFETIME } else { SIGNAL_PATIENCE * 2 };
        if now - packet.sent_at.at < lifetime && !packet.is_one_hop() {
            switch.replay(now, packet, self.reclaimed[unanswered.batch as usize].avoids);
        } else {
            switch.out.counters.late += u64::from(is_media);
        }
    }

    /// Takes the replay's next turn, if it is due.
    pub fn advance(&mut self, now: Instant, switch: &mut Switch) {
        self.replay_onsets(now, switch);
        self.replay_dropped(now, switch);
        self.begin_copies(now, switch);
        while let Some(at) = self.held.iter().position(|&(until, _)| now >= until) {
            let (_, relay) = self.held.swap_remove(at);
            self.reclaim(now, switch, relay, None);
        }
        if self.packets.is_empty() || now < self.next_turn {
            return;
        }
        let turns = 1 + MOST_MADE_UP.min((now - self.next_turn).0 / TURN.0) as usize;
        self.next_turn = now + TURN;
        for _ in 0..self.per_turn * turns {
            let Some(packet) = self.packets.pop() else { break };
            self.send(now, switch, packet);
            let batch = &mut self.reclaimed[packet.batch as usize];
            batch.sent += 1;
            if batch.sent == batch.payloads.len() {
                batch.payloads = Payloads::default();
            }
        }
        if self.deadline() == Instant::NEVER {
            *self = Self::default();
        }
    }

    pub fn deadline(&self) -> Instant {
        let Self { packets, suspects, held, overflows, next_turn, .. } = self;
        let turn = if packets.is_empty() { Instant::NEVER } else { *next_turn };
        let looks = overflows.iter().map(|it| it.next_look);
        suspects.iter().chain(held).map(|&(until, _)| until).chain(looks).fold(turn, Ord::min)
    }
}

/// Forwards again what still waits in the scheduler for `relay`, so that it takes another way.
fn redirect_queued(now: Instant, switch: &mut Switch, relay: RelayId) {
    let mut unsent = Payloads::default();
    switch.neighbours.endpoint.recall(now, Peer::Relay(relay), &mut unsent);
    for (sent_at, bytes) in unsent.iter() {
        let Ok((header, body)) = Header::decode(bytes) else { continue };
        let packet = Packet { header, sent_at, body, via: switch.view.me };
        if !packet.is_one_hop() {
            switch.forward(now, packet);
        }
    }
}
