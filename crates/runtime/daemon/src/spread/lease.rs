//! The lease under which a running relay starts calls and makes TURN allocations. It runs out by itself, so a relay that
//! wakes from a pause, or is cut off from most others, starts none until it has checked its directory again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wire::{Instant, RelayId, Span};

use super::State;
use crate::node::Node;

/// It is longer than a failover or a stall, neither of which should refuse a call.
const LEASE: Span = Span::from_secs(2);

/// A gap this long between renewals was a pause.
const PAUSE: Span = Span::from_millis(1_250);

const RENEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Lease {
    /// When the relay last looked for a pause or a cut.
    looked: Instant,
    until: Instant,
    /// Whether it then found that it reaches too few voters.
    pub is_cut_off: bool,
}

/// Looks out for pauses and cuts, and renews the lease.
pub(crate) async fn keep(node: Arc<Node>) {
    let spread = &node.spread;
    loop {
        let reach = node.lanes.first().ask(|lane, _| lane.relay.within_reach()).await.unwrap_or_default();
        let (siblings, sites) = (reach.0, BTreeSet::from_iter(reach.1));
        {
            let (now, mut state) = (node.services.clock.now(), spread.state());
            let is_reached = |relay: RelayId| sites.contains(&relay.site) || siblings.contains(&relay);
            let is_cut_off = state.is_serving && !state.replica.reaches_enough(is_reached);
            state.replica.set_cut_off(is_cut_off);
            let has_healed = state.lease.is_cut_off && !is_cut_off;
            if has_healed || state.is_serving && now >= state.lease.looked + PAUSE {
                state.replica.doubt(now);
            }
            // Announcements that a doubt calls for are sent at once.
            spread.has_input.notify_one();
            (state.lease.looked, state.lease.is_cut_off) = (now, is_cut_off);
            renew(&node, &mut state);
        }
        sleep(RENEW_EVERY).await;
    }
}

/// Renews the lease as of the last look, unless the relay is cut off, is in doubt, or has a directory to put in force.
pub(super) fn renew(node: &Node, state: &mut State) {
    let until = state.lease.looked + LEASE;
    if until > state.lease.until
        && !state.lease.is_cut_off
        && !state.replica.is_in_doubt()
        && state.applied == state.replica.held().version()
    {
        state.lease.until = until;
        node.lanes.iter().for_each(|it| it.offer(move |lane, _| lane.relay.set_current_until(until)));
        node.turn.iter().for_each(|turn| turn.set_current_until(until));
    }
}
