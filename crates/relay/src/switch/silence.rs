//! What happens when a neighbour goes silent: fast reroute, on the word of liveness detection (as with BFD).
//!
//! New packets avoid the neighbour at once, which costs nothing. Copies cost processor time, which is what a late host
//! lacks, so they begin only when the silence has outlasted that neighbour's recent false alarms. The last moment's
//! packets are replayed first, which ends each stream's gap, and the rest if the silence goes on.

use std::cmp::Reverse;
use std::collections::VecDeque;

use trunk::{Health, Parcels, Peer, Repair};
use wire::{Header, Instant, LIFETIME, RelayId, SiteId, Span, Timestamp};

use super::{Frame, Switch};
use crate::Notice;
use crate::observe::health_name;
use crate::signal::{Local, Signal};

/// The longest that copies wait. With more, a failure would be heard.
const LONGEST_HOLD: Span = Span::from_millis(70);

/// What was sent in this long before a silence is replayed first. It holds a frame of every video stream.
const LAST_MOMENT: Span = Span::from_millis(35);

/// The rest waits at least this long, which outlasts most stalls, less the trunk's round trip beyond the second span.
const HOLD: Span = Span::from_millis(45);
const SHORT_ROUND_TRIP: Span = Span::from_millis(110);

/// A packet should be replayed this long before it is due: then it arrives 20 ms short of the 300 that make a call unusable.
const COMFORT: Span = Span::from_millis(120);

/// A replay is spread over this many turns, a millisecond apart: quick enough to be heard in time,
/// and slow enough not to flood the sibling that has just taken on the live traffic too.
const TURNS: usize = 40;
/// Or over as many as its oldest frames can wait, up to these. Then it only doubles what every relay and caller
/// further on must handle, where a quick one more than triples it, and makes a busy sibling look silent too.
const MOST_TURNS: usize = 120;
/// A busy relay makes up so many turns that it has missed, or its replay would drag on until the frames were late.
const MOST_MADE_UP: u64 = 8;
/// Frames are of many paths, so that many of the oldest are asked.
const SAMPLE: usize = 256;
const TURN: Span = Span::from_millis(1);
const LEAST_PER_TURN: usize = 64;

/// Frames waiting to be replayed.
#[derive(Default)]
pub(super) struct Backlog {
    frames: VecDeque<Unanswered>,
    /// Silent neighbours for which no copies are being sent yet, and when they will be.
    suspects: Vec<(Instant, RelayId)>,
    /// Silent neighbours, and when the rest of what each was sent is to be replayed.
    held: Vec<(Instant, RelayId)>,
    per_turn: usize,
    next_turn: Instant,
}

struct Unanswered {
    born: Timestamp,
    bytes: Vec<u8>,
    /// The congested link that it must not be put on again.
    avoids: Option<SiteId>,
}

impl Switch {
    /// The trunk to `relay` has changed its health.
    pub fn on_health(&mut self, now: Instant, relay: RelayId, health: Health) {
        if health == Health::Silent {
            self.neighbours.last_silence = now;
        }
        if health == Health::Down {
            self.neighbours.set_leaving(now, relay, false);
        }
        self.reconsider(now, relay);
        self.backlog.suspects.retain(|&(_, other)| other != relay);
        self.backlog.held.retain(|&(_, other)| other != relay);
        if let Some(trunk) = self.neighbours.quality(relay).filter(|_| health == Health::Silent) {
            let hold = trunk.false_alarm.min(LONGEST_HOLD);
            self.backlog.suspects.push((now + hold, relay));
            self.backlog.held.push((now + hold.max(HOLD - (trunk.rtt - SHORT_ROUND_TRIP)), relay));
            self.reclaim_since(now, relay, Instant::NEVER, None);
            self.begin_copies(now);
        } else if health == Health::Down {
            self.reclaim(now, relay, None);
        } else if let Some(link) = self.links.get(relay.site.index()) {
            // While no far gateway answered, frames went to those that still don't, too.
            for sibling in link.far.ranked.clone() {
                if self.neighbours.health(sibling) >= Health::Silent
                    && !self.backlog.held.iter().any(|it| it.1 == sibling)
                {
                    self.reclaim(now, sibling, None);
                }
            }
        }
        self.notice(Notice::Trunk { peer: self.directory.relay_name(relay), health: health_name(health) });
    }

    /// `relay` has started afresh, and remembers nothing that it was sent.
    pub fn on_restart(&mut self, now: Instant, relay: RelayId) {
        self.neighbours.set_leaving(now, relay, false);
        self.reconsider(now, relay);
        self.reclaim(now, relay, None);
    }

    /// `relay` is draining.
    pub fn on_leaving(&mut self, now: Instant, relay: RelayId) {
        self.neighbours.set_leaving(now, relay, true);
        self.reconsider(now, relay);
    }

    /// The link to `far` has been overflowing for a round trip, and has no room for resends. So what it has not
    /// acknowledged is sent round it.
    pub(super) fn replay_round(&mut self, now: Instant, far: SiteId) {
        for relay in self.links[far.index()].far.ranked.clone() {
            self.reclaim(now, relay, Some(far));
        }
    }

    /// With no quick way round the link to `far`, only the ingress edges can mend its failure. They hear of that once
    /// every gateway has tried it, so the others begin now, and not a round trip later when the steward asks.
    fn hurry_verdict(&mut self, now: Instant, far: SiteId) {
        let Some(link) = self.links.get(far.index()).filter(|link| link.is_served && !link.is_cut()) else {
            return;
        };
        let siblings = link.siblings().to_vec();
        if !siblings.is_empty() && !self.has_way_round(far) {
            for sibling in siblings {
                self.tell_neighbour(now, sibling, Signal::Local(Local::Look(far)));
            }
        }
    }

    fn reconsider(&mut self, now: Instant, relay: RelayId) {
        if relay.site == self.me.site {
            self.links.iter_mut().for_each(super::Link::reconsider);
        } else if let Some(link) = self.links.get_mut(relay.site.index()) {
            link.reconsider();
            link.refresh(now, self.me, &self.neighbours);
            // Detours that were worked out earlier may lead over this link.
            self.links.iter_mut().for_each(|link| link.detours = None);
        }
    }

    /// Begins to send copies for the suspects whose time has come.
    fn begin_copies(&mut self, now: Instant) {
        while let Some(at) = self.backlog.suspects.iter().position(|&(until, _)| now >= until) {
            let (_, relay) = self.backlog.suspects.swap_remove(at);
            if let Some(link) = self.links.get_mut(relay.site.index()).filter(|link| link.is_served) {
                link.doubt(now, relay, &mut self.neighbours);
            }
            self.hurry_verdict(now, relay.site);
            let since = self.neighbours.quality(relay).map_or(now, |trunk| trunk.silent_since);
            self.reclaim_since(now, relay, since - LAST_MOMENT, None);
        }
    }

    fn reclaim(&mut self, now: Instant, relay: RelayId, avoids: Option<SiteId>) {
        self.reclaim_since(now, relay, Instant(0), avoids);
    }

    fn reclaim_since(&mut self, now: Instant, relay: RelayId, since: Instant, avoids: Option<SiteId>) {
        let mut unsent = Parcels::default();
        self.endpoint().recall(now, Peer::Relay(relay), &mut unsent);
        for (born, bytes) in unsent.iter() {
            if let Ok((header, body)) = Header::decode(bytes) {
                self.forward(now, Frame { header, born, body, via: self.me });
            }
        }
        let mut unanswered = Parcels::default();
        self.endpoint().reclaim_since(now, Peer::Relay(relay), since, &mut unanswered);
        if self.policy.repair != Repair::Off {
            let Self { backlog: Backlog { frames, per_turn, next_turn, .. }, table, me, .. } = self;
            *next_turn = now.max(*next_turn);
            frames.extend(unanswered.iter().map(|(born, bytes)| Unanswered {
                born,
                bytes: bytes.to_vec(),
                avoids,
            }));
            // The newest end every call's gap, and are the surest to be lost: of the oldest, often only the answer is.
            frames.make_contiguous().sort_by_key(|frame| Reverse(frame.born.at));
            let patience =
                frames.iter().rev().take(SAMPLE).filter_map(|Unanswered { born, bytes, .. }| {
                    let (header, body) = Header::decode(bytes).ok()?;
                    Some(Frame { header, born: *born, body, via: *me }.due(now, table, 0) - COMFORT - now)
                });
            let turns = (patience.min().unwrap_or_default().0 / TURN.0) as usize;
            *per_turn = frames.len().max(LEAST_PER_TURN * TURNS) / turns.clamp(TURNS, MOST_TURNS);
        }
    }

    /// Takes the replay's next turn, if it is due.
    pub fn replay(&mut self, now: Instant) {
        self.begin_copies(now);
        while let Some(at) = self.backlog.held.iter().position(|&(until, _)| now >= until) {
            let (_, relay) = self.backlog.held.swap_remove(at);
            self.reclaim(now, relay, None);
        }
        if self.backlog.frames.is_empty() || now < self.backlog.next_turn {
            return;
        }
        let turns = 1 + MOST_MADE_UP.min((now - self.backlog.next_turn).0 / TURN.0) as usize;
        self.backlog.next_turn = now + TURN;
        for _ in 0..self.backlog.per_turn * turns {
            let Some(frame) = self.backlog.frames.pop_front() else { break };
            self.forward_again(now, &frame);
        }
        if self.replay_deadline() == Instant::NEVER {
            self.backlog = Backlog::default();
        }
    }

    fn forward_again(&mut self, now: Instant, &Unanswered { born, ref bytes, avoids }: &Unanswered) {
        let Ok((header, body)) = Header::decode(bytes) else { return };
        if now - born.at >= if header.kind.is_media() { LIFETIME } else { super::SIGNAL_PATIENCE * 2 } {
            return self.counters.late += u64::from(header.kind.is_media());
        }
        let frame = Frame { header, born, body, via: self.me }.demoted();
        let fate = match avoids {
            Some(far) => self.detour(now, frame, far),
            None => self.step(now, frame),
        };
        self.counters.replayed += u64::from(fate.is_sent());
        self.count(fate);
    }

    pub fn replay_deadline(&self) -> Instant {
        let Backlog { frames, suspects, held, next_turn, .. } = &self.backlog;
        let turn = if frames.is_empty() { Instant::NEVER } else { *next_turn };
        suspects.iter().chain(held).map(|&(until, _)| until).fold(turn, Ord::min)
    }
}
