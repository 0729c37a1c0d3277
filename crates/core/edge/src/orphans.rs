//! The stretch of a WebRTC party whose edge died after it had left. An edge logs such a party only after 20 s of silence,
//! and no successor takes over one that does not answer. So its standby logs the stretch, from the edge's last ticket.

use std::collections::VecDeque;

use ice::{Admission, FORGOTTEN, Lead};
use trunk::Health;
use wire::access::Isolation;
use wire::{IceClaims, Instant, RelayId, Span};

use super::stretch_end::as_ms;
use super::{Context, Edge};
use forward::Event;
use forward::parts::Parts;
use record::{Ending, Stretch, Timing};

/// A party's checks of one candidate can be this far apart, so its edge may wait for it so much longer than a standby.
const CHECKS_APART: Span = Span::from_secs(12);

/// The parties that a standby has given up and that their edge may still wait for, with when it did so.
pub(super) type Forgotten = VecDeque<(Instant, IceClaims, Box<Lead>)>;

impl Edge {
    pub fn on_peer_restart(&mut self, now: Instant, relay: RelayId) {
        self.edge_state.restarts.insert(relay, now);
        self.edge_state.vouched.retell(now, relay);
    }

    /// The party with these `claims` has fallen silent at this candidate, which was not its edge.
    pub fn on_forgotten_lead(&mut self, now: Instant, parts: &mut Parts, claims: IceClaims, lead: Box<Lead>) {
        let cx = &mut Context::new(now, parts, &mut self.edge_state);
        if log_if_orphaned(cx, now, claims, &lead).is_none() {
            cx.edge_state.forgotten.push_back((now, claims, lead));
        }
    }

    /// Looks once more at the parties that their edge must have given up by now.
    pub(super) fn review_forgotten(&mut self, now: Instant, parts: &mut Parts) {
        let cx = &mut Context::new(now, parts, &mut self.edge_state);
        while let Some((at, claims, lead)) =
            cx.edge_state.forgotten.pop_front_if(|it| now >= it.0 + CHECKS_APART)
        {
            log_if_orphaned(cx, at, claims, &lead);
        }
    }
}

/// Logs the stretch of a party that was `forgotten` then, if its edge is gone and no earlier candidate is left to.
fn log_if_orphaned(cx: &mut Context, forgotten: Instant, claims: IceClaims, lead: &Lead) -> Option<()> {
    let (me, Admission::Admitted(ticket, _)) = (cx.view.me, &lead.admission) else { return None };
    // Nearly every edge is well, and that needs no look at its ticket.
    if lead.edge == me || !is_gone(cx, lead.edge, forgotten - FORGOTTEN - CHECKS_APART) {
        return None;
    }
    let ticket = cx.edge_state.seal.open(ticket, claims.leg)?;
    let age = cx.unix_time_at(Some(lead.edge)).saturating_sub(ticket.written);
    let written = cx.now - Span::from_secs(age.min(u32::MAX.into()));
    // The lead's successors are no guide: a candidate withdraws some seconds before it gives a party up.
    let mut candidates = cx.view.directory.ice_candidates(claims.homes[0], claims.leg.call);
    candidates.sort_by_key(|it| it.site != lead.edge.site);
    let mut earlier = [&lead.edge].into_iter().chain(candidates.iter().take_while(|&&it| it != me));
    (cx.edge_state.isolation == Isolation::None && earlier.all(|&it| is_gone(cx, it, written))).then(|| {
        let (directory, end) = (&cx.view.directory, (Ending::Vanished, cx.unix_time()));
        let (gone, history) = (cx.now - forgotten + FORGOTTEN, &ticket.history);
        let age_s = history.age_s(cx.unix_time_at(Some(lead.edge)));
        cx.out.events.push_back(Event::Stretch(Box::new(Stretch {
            timing: Some(Timing {
                after_ms: 0,
                lasted_ms: (age_s * 1_000).saturating_sub(as_ms(gone).into()),
            }),
            user: claims.user.map(|it| it.to_string()),
            edge: directory.relay_name(lead.edge),
            written_by: Some(directory.relay_name(me)),
            gone_ms: as_ms(gone),
            deadline: claims.deadline,
            ..Stretch::of_history(claims.leg, lead.epoch, history, end, directory)
        })));
    })
}

/// Whether `relay` is out of reach, or has restarted `since` then.
fn is_gone(cx: &mut Context, relay: RelayId, since: Instant) -> bool {
    cx.edge_state.restarts.get(&relay).is_some_and(|&at| at > since)
        || match relay.site == cx.view.me.site {
            true => cx.neighbours.health(relay) >= Health::Silent,
            false => cx.view.signal_paths().cost_to(relay.site).is_none(),
        }
}
