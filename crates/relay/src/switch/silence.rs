//! What happens when a neighbour goes silent: new frames avoid it at once, and those that it never
//! acknowledged are forwarded again, as if they had only now arrived.

use std::cmp::Reverse;
use std::collections::VecDeque;

use trunk::{Health, Parcels, Peer, Repair};
use wire::{Header, Instant, LIFETIME, RelayId, SiteId, Span};

use super::fate::Fate;
use super::pacing::COMFORT;
use super::{Frame, Switch};
use crate::Notice;
use crate::observe::health_name;
use crate::signal::{Local, Signal};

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
    /// Those that have been tried, and found no room.
    refused: VecDeque<Unanswered>,
    per_turn: usize,
    next_turn: Instant,
}

struct Unanswered {
    born: Instant,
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
        if health == Health::Silent
            && let Some(link) = self.links.get_mut(relay.site.index()).filter(|link| link.is_served)
        {
            link.doubt(now, relay, &mut self.neighbours);
        }
        self.reconsider(now, relay);
        if health == Health::Silent {
            self.hurry_verdict(now, relay.site);
        }
        if health >= Health::Silent {
            self.reclaim(now, relay, None);
        } else if let Some(link) = self.links.get(relay.site.index()) {
            // While no far gateway answered, frames went to those that still don't, too.
            for sibling in link.far.ranked.clone() {
                if self.neighbours.health(sibling) >= Health::Silent {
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

    /// The link to `far` has begun to shed calls. Its queue has been overflowing for a round trip
    /// already, and has no room for resends, so what it has not acknowledged is sent round it.
    pub fn on_overflow(&mut self, now: Instant, far: SiteId) {
        if self.policy.makes_detours() && self.has_way_round(far) {
            for relay in self.links[far.index()].far.ranked.clone() {
                self.reclaim(now, relay, Some(far));
            }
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

    fn reclaim(&mut self, now: Instant, relay: RelayId, avoids: Option<SiteId>) {
        let mut unanswered = Parcels::default();
        self.endpoint().reclaim(now, Peer::Relay(relay), &mut unanswered);
        for held in self.egress.recall(Peer::Relay(relay)) {
            unanswered.push(held.born, &held.bytes);
        }
        if self.policy.repair != Repair::Off {
            let Self { backlog: Backlog { frames, per_turn, next_turn, .. }, table, me, .. } = self;
            *next_turn = now.max(*next_turn);
            frames.extend(unanswered.iter().map(|(born, bytes)| Unanswered {
                born,
                bytes: bytes.to_vec(),
                avoids,
            }));
            // The newest end every call's gap, and are the surest to be lost: of the oldest, often only the answer is.
            frames.make_contiguous().sort_by_key(|frame| Reverse(frame.born));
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
        if now < self.replay_deadline() {
            return;
        }
        let turns = 1 + MOST_MADE_UP.min((now - self.backlog.next_turn).0 / TURN.0) as usize;
        self.backlog.next_turn = now + TURN;
        // What room there is goes to the frames that were first to want it.
        let Backlog { frames, refused, per_turn, .. } = &mut self.backlog;
        let turn =
            |line: &mut VecDeque<_>| line.drain(..line.len().min(*per_turn * turns)).collect::<Vec<_>>();
        let (mut again, mut fresh) = (turn(refused), turn(frames));
        again.retain(|frame| self.lacks_room(now, frame));
        fresh.retain(|frame| self.lacks_room(now, frame));
        again.into_iter().rev().for_each(|frame| self.backlog.refused.push_front(frame));
        self.backlog.refused.extend(fresh);
        if self.replay_deadline() == Instant::NEVER {
            self.backlog = Backlog::default();
        }
    }

    /// Forwards a frame again. Says whether it found no room, which there may yet be before it is too late.
    fn lacks_room(&mut self, now: Instant, &Unanswered { born, ref bytes, avoids }: &Unanswered) -> bool {
        let Ok((mut header, body)) = Header::decode(bytes) else { return false };
        if header.kind.is_media() {
            header.replayed |= !header.spare || header.detours > 0;
            header.spare = true;
        }
        if now - born >= if header.kind.is_media() { LIFETIME } else { super::SIGNAL_PATIENCE * 2 } {
            self.counters.late += u64::from(header.kind.is_media());
            return false;
        }
        // Trying again and again would be more work than sending it.
        if self.overwork.drops(&header) {
            self.counters.shed += 1;
            return false;
        }
        let frame = Frame { header, born, body, via: self.me };
        let fate = match avoids {
            Some(far) => self.detour(now, frame, far),
            None => self.step(now, frame),
        };
        match fate {
            Fate::Sent => self.counters.replayed += 1,
            Fate::Shed => return true,
            Fate::Late | Fate::Stranded => self.count(fate),
        }
        false
    }

    pub fn replay_deadline(&self) -> Instant {
        let Backlog { frames, refused, next_turn, .. } = &self.backlog;
        if frames.is_empty() && refused.is_empty() { Instant::NEVER } else { *next_turn }
    }
}
