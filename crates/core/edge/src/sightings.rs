//! Remembers each party's incarnations, so that one can learn of another while the mailbox can't tell it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use trunk::Peer;
use wire::sightings::{Introduction, Sightings};
use wire::{Instant, Leg, Span};

use super::client::ClientSession;
use super::{Context, Edge};

/// How long a leg is remembered after its last session here: longer than a call waits for a party that has gone.
const KEPT_FOR: Span = Span::from_secs(wire::access::LONGEST_WAIT_S);

/// The most departures that a lane remembers: about 10 MB.
const MOST_DEPARTURES: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Register {
    /// Each leg's incarnations, and when it left unless one has a session here.
    legs: FxHashMap<Leg, (Sightings, Option<Instant>)>,
    departures: VecDeque<(Instant, Leg)>,
}

impl Register {
    pub fn forget(&mut self, now: Instant) {
        while let Some(&(left, leg)) = self.departures.front()
            && (now >= left + KEPT_FOR || self.departures.len() > MOST_DEPARTURES)
        {
            self.departures.pop_front();
            if self.legs.get(&leg).is_some_and(|it| it.1 == Some(left)) {
                self.legs.remove(&leg);
            }
        }
    }
}

impl Edge {
    /// Notes that a rendezvous point has had these two `incarnations` of `leg` at different edges.
    pub fn on_twins(&mut self, now: Instant, leg: Leg, incarnations: [u32; 2]) {
        if let Some((sightings, _)) = self.edge_state.register.legs.get_mut(&leg) {
            incarnations.into_iter().for_each(|it| sightings.note_heard(it, now));
        }
    }
}

impl ClientSession {
    /// Only the leg's present session is answered. A later one has closed any other.
    pub fn on_introduction(&mut self, cx: &mut Context, sent_by: Instant, introduction: Introduction) {
        if cx.flows.session_of(self.pass.leg) == Some(self.id) {
            let (sightings, left) = cx.edge_state.register.legs.entry(self.pass.leg).or_default();
            (*left, self.introduced) = (None, Some(introduction.incarnation));
            if let Some(answer) = sightings.handle_introduction(sent_by, introduction) {
                cx.out.tell_caller(self.id, answer);
            }
        }
    }

    pub fn note_departure(&self, cx: &mut Context) {
        let Register { legs, departures } = &mut cx.edge_state.register;
        if let Some(incarnation) = self.introduced
            && let Some((sightings, left)) = legs.get_mut(&self.pass.leg)
        {
            let trunk = cx.neighbours.endpoint.quality(Peer::Access(self.id));
            trunk.inspect(|it| sightings.note_heard(incarnation, it.heard));
            *left = Some(cx.now);
            departures.push_back((cx.now, self.pass.leg));
        }
    }
}
