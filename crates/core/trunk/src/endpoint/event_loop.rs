//! The endpoint's event loop: runs the trunks that are ready or whose timers have expired.

use wire::prefetch::{Pipeline, Way};
use wire::{Instant, Outbox, Span};

use super::Endpoint;
use crate::session::Stall;
use crate::{Event, Peer};

/// The most ready trunks that stay in a core's own cache from getting a payload until they run. More are fetched again.
const STILL_CACHED: usize = 48;

const RUNNING: Pipeline = Pipeline { way: Way::Out, depth: Endpoint::PREFETCH_DEPTH, stride: 1 };

impl Endpoint {
    /// Whether [`Self::poll_event`] may have one.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Runs expired timers, and writes the datagrams that are ready to `out`.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        self.schedule_last_heard();
        if self.relay.is_some() {
            self.answer_hellos(now);
            self.responder.send_replies(out);
        } else {
            self.tick(now);
        }
        self.shared.late_sends.note_turn(now);
        self.serve_queues(now);
        self.run_ready(now, out);
        while let Some(slot) = self.timers.due(now) {
            self.run(now, slot, out);
        }
        self.pad(now, out);
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        if self.ready.is_empty() {
            let heard = self.unscheduled.map(|(at, slot)| self.trunks[slot].deadline(at).max(at));
            let timers = self.timers.deadline().min(heard.unwrap_or(Instant::NEVER));
            timers.min(self.handshake_deadline()).min(self.scheduler_deadline())
        } else {
            self.now
        }
    }

    /// When the next queued hello may be answered. If this is missed, the lost handshake rate is not made up.
    pub fn handshake_deadline(&self) -> Instant {
        if self.relay.is_some() { self.responder.deadline(self.now) } else { Instant::NEVER }
    }

    /// Postpones answering hellos until `until`, because admitted calls need the CPU.
    pub fn defer_hellos(&mut self, until: Instant) {
        self.responder.accept_queue.defer(until);
    }

    /// How long work that feeds on lateness should wait, because this host has lately been very late itself.
    pub fn overload(&self, now: Instant) -> Span {
        self.shared.stall.overload(now)
    }

    pub(super) fn tick(&mut self, now: Instant) {
        if self.unscheduled.is_some_and(|(at, _)| at != now) {
            self.schedule_last_heard();
        }
        self.now = now;
        let deadline = self.timers.deadline();
        self.shared.counters.stalls += u64::from(self.shared.stall.note(now, deadline));
        if now - deadline >= Stall::SHORT {
            self.shared.late_sends.note_late_timer(now);
        }
    }

    fn run_ready(&mut self, now: Instant, out: &mut Outbox) {
        let mut ready = std::mem::take(&mut self.ready);
        for (index, &slot) in ready.iter().enumerate() {
            if ready.len() > STILL_CACHED {
                RUNNING.step(&ready, index, |pass, slot: u32| self.prefetch_trunk(pass, slot as usize));
            }
            if self.trunks.fast_path(slot).is_some() || self.trunks.get(slot).is_some_and(|trunk| trunk.ready)
            {
                self.run(now, slot, out);
            }
        }
        ready.clear();
        self.ready = ready;
    }

    #[inline]
    fn run(&mut self, now: Instant, slot: u32, out: &mut Outbox) {
        match self.trunks.fast_path_mut(slot).and_then(|it| it.advance(now, out, &mut self.shared)) {
            Some(deadline) => self.timers.set(slot, deadline),
            None => self.run_trunk(now, slot, out),
        }
    }

    fn run_trunk(&mut self, now: Instant, slot: u32, out: &mut Outbox) {
        let trunk = &mut self.trunks[slot];
        trunk.ready = false;
        if let Some(session) = &mut trunk.session {
            if let Some((way, (private, _))) = trunk.public_way.as_mut().zip(trunk.target) {
                way.advance(now, session, private);
            }
            session.advance(now, trunk.closing, out, &mut self.shared);
        }
        if trunk.closing {
            self.remove(slot);
            return;
        }
        let health = trunk.health;
        trunk.report_health(now, &mut self.events);
        trunk.stranded.take_if(|_| now - trunk.began > crate::format::MAX_PAYLOAD_AGE);
        // A trunk that has just gone silent is kept for one more turn, so that the owner can reclaim its payloads.
        if now >= trunk.expiry() && health == trunk.health {
            let peer = trunk.peer;
            self.remove_all(peer);
            if let Peer::Access(id) = peer {
                self.events.push_back(Event::Closed(id));
            }
            return;
        }
        self.run_dial(now, slot, out);
        self.set_timer(now, slot);
    }

    /// Sets a trunk's timer. It is always later than `now`, so that an advance terminates.
    pub(super) fn set_timer(&mut self, now: Instant, slot: u32) {
        self.timers.set(slot, self.trunks[slot].deadline(now).max(now + Span(1)));
    }

    pub(super) fn schedule(&mut self, now: Instant, slot: u32) {
        self.now = now;
        if !self.trunks[slot].ready {
            match self.trunks[slot].deadline(now) {
                deadline if deadline <= now => self.make_ready(slot),
                deadline => self.timers.set(slot, deadline),
            }
        }
    }

    /// The same for a trunk that has just been heard. It is put off, since the next datagram may be that trunk's too.
    #[inline]
    pub(super) fn schedule_heard(&mut self, now: Instant, slot: u32) {
        if self.unscheduled != Some((now, slot)) {
            self.schedule_last_heard();
            self.unscheduled = Some((now, slot));
        }
    }

    #[inline]
    pub(super) fn schedule_last_heard(&mut self) {
        if let Some((at, slot)) = self.unscheduled.take() {
            self.schedule(at, slot);
        }
    }

    pub(super) fn make_ready(&mut self, slot: u32) {
        if !std::mem::replace(&mut self.trunks[slot].ready, true) {
            self.ready.push(slot);
        }
    }

    pub(super) fn remove_all(&mut self, peer: Peer) {
        self.members(peer).into_iter().for_each(|slot| self.remove(slot));
    }

    pub(super) fn remove(&mut self, slot: u32) {
        self.unscheduled.take_if(|&mut (_, heard)| heard == slot);
        self.end_dial(slot);
        self.timers.set(slot, Instant::NEVER);
        let trunk = self.trunks.remove(slot);
        if let Some(session) = trunk.session.as_ref().filter(|_| !trunk.closing) {
            self.sessions.remove(&session.id);
        }
        if let Some(alias) = trunk.alias {
            self.aliases.remove(&alias.into());
        }
        if let Some(session) = trunk.offer {
            self.responder.offers.remove(&session);
        }
    }
}
