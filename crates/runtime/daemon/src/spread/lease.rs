//! The lease under which a running relay starts calls and makes TURN allocations. It begins expired and runs out by itself, so a relay that
//! wakes from a pause, or is cut off from most others, starts none until it has checked its directory again.

use std::sync::Arc;
use std::time::Duration;

use directory::PAUSE;
use tokio::time::sleep;
use wire::{Instant, Span};

use super::State;
use crate::node::Node;

/// It is longer than a failover or a stall, neither of which should refuse a call.
pub(crate) const LEASE: Span = Span::from_secs(2);

const RENEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Lease {
    /// When the relay last looked for a pause or a cut.
    looked: Instant,
    until: Instant,
}

/// Looks out for pauses and cuts, and renews the lease.
pub(crate) async fn keep(node: Arc<Node>) {
    let (spread, mut followed) = (&node.spread, None);
    loop {
        // Neighbours also change between directories, as relays stand in for gateways that have never run.
        let neighbours = node.lanes.first().ask(|lane, _| lane.relay.neighbours()).await;
        if neighbours != followed {
            followed = neighbours;
            spread.follow(&node).await;
        }
        let voters = spread.state().replica.voters().all();
        let held = spread.held().version().short();
        let look = node.lanes.first().ask(move |lane, now| {
            (lane.relay.voters_out_of_reach(&voters), lane.relay.exchange_versions(now, held))
        });
        let (lost, advertised) = look.await.unzip();
        {
            let (now, mut state) = (node.services.clock.now(), spread.state());
            state.replica.set_advertised(advertised.unwrap_or_default());
            state.replica.set_reach(now, |relay| lost.as_ref().is_some_and(|it| !it.contains(&relay)));
            if state.lease.looked != Instant::default() && now >= state.lease.looked + PAUSE {
                state.replica.doubt(now);
            }
            // Announcements that a doubt calls for are sent at once.
            spread.has_input.notify_one();
            state.lease.looked = now;
            renew(&node, &mut state);
        }
        sleep(RENEW_EVERY).await;
    }
}

/// Renews the lease as of the last look, unless the relay may lack a change, or holds a directory that is not in
/// force. One that it can't read may deny anybody.
pub(super) fn renew(node: &Node, state: &mut State) {
    let until = state.lease.looked + LEASE;
    if until > state.lease.until
        && state.replica.is_current()
        && state.in_force == state.replica.held().version()
    {
        state.lease.until = until;
        node.lanes.iter().for_each(|it| it.offer(move |lane, _| lane.relay.set_current_until(until)));
        node.turn.iter().for_each(|turn| turn.set_current_until(until));
    }
}
