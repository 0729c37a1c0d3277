//! The stretch of a WebRTC party whose edge died after it had left. An edge logs such a party only after 20 s of silence,
//! and no successor takes over one that does not answer. So its standby logs the stretch, from the edge's last ticket.

use ice::{Admission, FORGOTTEN, Lead};
use trunk::Health;
use wire::access::Isolation;
use wire::{Instant, Leg, RelayId, Span};

use super::stretch_end::as_ms;
use super::{Context, Edge};
use crate::parts::Parts;
use crate::{Ending, Event, Stretch};

impl Edge {
    pub fn on_peer_restart(&mut self, now: Instant, relay: RelayId) {
        self.edge_state.restarts.insert(relay, now);
    }

    /// Logs the stretch of a party that has fallen silent, if its edge is gone and no earlier successor is left to.
    pub fn on_forgotten_lead(&mut self, now: Instant, parts: &mut Parts, leg: Leg, lead: &Lead) {
        let cx = &mut Context::new(now, parts, &mut self.edge_state);
        let (me, Admission::Admitted(ticket, _)) = (cx.view.me, &lead.admission) else { return };
        let Some(place) = lead.successors.iter().position(|&it| it == me) else { return };
        let Some(ticket) = cx.edge_state.seal.open(ticket, leg) else { return };
        let age = cx.unix_time_at(Some(lead.edge)).saturating_sub(ticket.written);
        let written = now - Span::from_secs(age.min(u32::MAX.into()));
        let mut earlier = [&lead.edge].into_iter().chain(&lead.successors[..place]);
        if cx.edge_state.isolation == Isolation::None && earlier.all(|&it| is_gone(cx, it, written)) {
            let (directory, end) = (&cx.view.directory, (Ending::Vanished, cx.unix_time()));
            cx.out.events.push_back(Event::Stretch(Box::new(Stretch {
                edge: directory.relay_name(lead.edge),
                written_by: Some(directory.relay_name(me)),
                gone_ms: as_ms(FORGOTTEN),
                ..Stretch::of_history(leg, lead.epoch, &ticket.history, end, directory)
            })));
        }
    }
}

/// Whether `relay` is out of reach, or has restarted `since` then.
fn is_gone(cx: &mut Context, relay: RelayId, since: Instant) -> bool {
    cx.edge_state.restarts.get(&relay).is_some_and(|&at| at > since)
        || match relay.site == cx.view.me.site {
            true => cx.neighbours.health(relay) >= Health::Silent,
            false => cx.view.signal_paths().cost_to(relay.site).is_none(),
        }
}
