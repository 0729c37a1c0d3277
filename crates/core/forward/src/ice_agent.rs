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

    /// Writes out what the `endpoint` has to write `first`, and then the agent's datagrams, except those that have expired
    /// because the relay was paused in this turn.
    pub fn transmit(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        counters: &mut Counters,
        out: &mut Outbox,
        first: impl FnOnce(&mut Endpoint, &mut Outbox),
    ) {
        let outbox = self.agent.outbox();
        counters.late += outbox.expire(now) as u64;
        // The scheduler has been charged for the bytes of each packet, and for nothing else.
        let unpaid = |(_, it): (_, &[u8])| IP_UDP_OVERHEAD + if ice::is_stun(it) { it.len() } else { 0 };
        let unpaid = outbox.iter().map(unpaid).sum();
        out.write_before(outbox, |out| first(endpoint, out));
        if unpaid > 0 {
            endpoint.charge(now, unpaid);
        }
    }

    pub fn send(&mut self, now: Instant, party: ice::Handle, payload: Payload, counters: &mut Counters) {
        let is_in_time = self.agent.send(now, party, payload.sent_at.earliest(), payload.body);
        *if is_in_time { &mut counters.delivered } else { &mut counters.late } += 1;
    }
}
