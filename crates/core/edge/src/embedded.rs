//! The edge's side of [`forward::embedded`]: client sessions that have a queue in place of a trunk.

use trunk::AccessId;
use wire::embedded::{Envelope, Packet, ToEdge};
use wire::{Instant, Leg};

use super::client::Stay;
use super::pass::Pass;
use super::{ClientSession, Edge};
use forward::flow::{Access, FromParty, Grade};
use forward::parts::Parts;
use record::Ending;

impl Edge {
    pub fn on_embedded(&mut self, now: Instant, parts: &mut Parts, envelope: Envelope<ToEdge>) {
        let Envelope { worker, leg, message } = envelope;
        match (message, session_of(parts, leg)) {
            (ToEdge::Join { video_limit, homes, last_mile, deadline, user }, _) => {
                let id = parts.neighbours.endpoint.reserve();
                parts.out.embedded.join(id, worker, last_mile);
                self.register(
                    now,
                    parts,
                    ClientSession::new(id, Pass { user, ..Pass::trusted(leg, video_limit, homes, deadline) }),
                    Access::Turn,
                );
                parts.flows.at_mut(id).into_iter().for_each(|flow| flow.handle = worker.into());
                self.on_proof(now, parts, id);
            }
            (ToEdge::Refused(user, trouble), _) => parts.out.note_trouble(now, leg, user, trouble),
            (ToEdge::Echoes(echoes), Some(id)) => {
                self.with(now, parts, id, |client, _| {
                    client.call_leg.iter_mut().for_each(|it| it.recorder.note_echoes(echoes));
                });
            }
            (ToEdge::Denied, Some(id)) => self.on_closed(now, parts, id, Ending::Denied),
            (ToEdge::Signal(signal), Some(id)) => {
                if self.with(now, parts, id, |client, cx| client.on_message(cx, signal)) == Some(Stay::No) {
                    self.on_closed(now, parts, id, Ending::Left);
                }
            }
            (_, None) => {}
        }
    }

    pub fn on_embedded_packet(&mut self, now: Instant, parts: &mut Parts, packet: Packet, body: &[u8]) {
        if let Some(id) = session_of(parts, packet.leg) {
            let Packet { kind, sent_at, .. } = packet;
            self.on_packet(
                now,
                parts,
                id,
                &FromParty { kind, sent_at: sent_at.into(), body, grade: Grade::Usual },
            );
        }
    }
}

fn session_of(parts: &Parts, leg: Leg) -> Option<AccessId> {
    parts.flows.get(&leg).filter(|flow| flow.access == Access::Turn).map(|flow| flow.id)
}
