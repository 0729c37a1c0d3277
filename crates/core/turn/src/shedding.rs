//! What a server drops unread while its lane is overloaded.

use std::net::SocketAddr;

use wire::{CallId, Instant, Kind};

use crate::{Client, Server};

/// How STUN's header begins for a Send indication (RFC 8656, section 17).
const SEND: [u8; 2] = [0, 0x16];

impl Server {
    /// Drops a `datagram` if it is media of a call that `is_shed`, or a new party's check while those are.
    pub(crate) fn drops_unread(
        &mut self,
        now: Instant,
        client: Client,
        datagram: &[u8],
        is_shed: impl Fn(Option<CallId>, Kind) -> bool,
    ) -> bool {
        if datagram.starts_with(&SEND) {
            let is_dropped = is_shed(None, Kind::Signal) && self.is_new_party(client);
            self.counters.shed += u64::from(is_dropped);
            return is_dropped;
        }
        let kind = if datagram.get(4..).is_some_and(rtp::is_surely_video) { Kind::Video } else { Kind::Audio };
        self.sheds(now, client, datagram, |call| is_shed(Some(call), kind))
    }

    /// Whether a `client` has only checked its pairs so far, and has no call here.
    fn is_new_party(&mut self, client: Client) -> bool {
        let spare = self.allocations.of(client).filter(|it| it.is_spare());
        spare.is_some_and(|it| self.overlay.admitted_calls(it.grant.port).next().is_none())
    }

    /// The address and the channel of each client on UDP whose call `is_suspended`.
    pub fn suspended_channels(&self, now: Instant, is_suspended: impl Fn(CallId) -> bool) -> Vec<(SocketAddr, u16)> {
        let mut channels = Vec::new();
        for allocation in self.allocations.iter().filter(|it| it.client.connection.is_none()) {
            let suspended = self.overlay.admitted_calls(allocation.grant.port).filter(|&(_, call)| is_suspended(call));
            let peers = suspended.map(|(peer, _)| self.peers.as_seen_from(allocation.grant, peer));
            let numbers = peers.filter_map(|peer| allocation.routes.grants().channel_of(now, peer));
            channels.extend(numbers.map(|number| (allocation.client.address, number)));
        }
        channels
    }

    /// Counts so many `more` packets that the kernel has dropped for it.
    pub fn note_filtered(&mut self, more: u64) {
        self.counters.shed += more;
    }
}
