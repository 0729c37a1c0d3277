//! A relay's ICE agent, and how its datagrams pass through the scheduler.

use trunk::{Endpoint, Payload};
use wire::{IP_UDP_OVERHEAD, Instant, Outbox};

use crate::Counters;

/// The agent of the parties whose access is [ICE](crate::flow::Access::Ice).
pub struct WebRtc {
    pub agent: ice::Agent,
    /// The packets that wait for the renewal of a lease, each with when it arrived, and an empty batch to take its place.
    pub(crate) waiting: [wire::Batch<(wire::Header, wire::Timestamp, Instant)>; 2],
    /// When the packet arrived that is being forwarded again.
    pub(crate) waited_since: Option<Instant>,
}

impl WebRtc {
    pub fn new(agent: ice::Agent) -> Self {
        Self { agent, waiting: Default::default(), waited_since: None }
    }

    /// Writes out the agent's datagrams, except those that have expired because the relay was paused in this turn.
    pub fn transmit(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        let outbox = self.agent.outbox();
        if outbox.is_empty() {
            return;
        }
        counters.late += outbox.expire(now) as u64;
        // The scheduler has been charged for the bytes of each packet, and for nothing else.
        let unpaid = |(_, it): (_, &[u8])| IP_UDP_OVERHEAD + if ice::is_stun(it) { it.len() } else { 0 };
        endpoint.charge(now, outbox.iter().map(unpaid).sum());
        out.append(outbox);
    }

    pub fn send(&mut self, now: Instant, party: ice::Handle, payload: Payload, counters: &mut Counters) {
        let is_in_time = self.agent.send(now, party, payload.sent_at.earliest(), payload.body);
        *if is_in_time { &mut counters.delivered } else { &mut counters.late } += 1;
    }
}
