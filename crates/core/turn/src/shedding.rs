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
        let payload = datagram.get(4..).unwrap_or_default();
        if datagram.starts_with(&SEND) || matches!(datagram, [0x40..=0x7f, ..]) && rtp::is_stun(payload) {
            let is_dropped = is_shed(None, Kind::Signal) && self.is_new_party(client);
            self.counters.shed += u64::from(is_dropped);
            return is_dropped;
        }
        let kind = if rtp::is_surely_video(payload) { Kind::Video } else { Kind::Audio };
        self.sheds(now, client, datagram, |call| is_shed(Some(call), kind))
    }

    /// Whether a `client` has no call at this relay, and has sent only checks to peers outside the fleet.
    fn is_new_party(&mut self, client: Client) -> bool {
        let allocation = self.allocations.of(client);
        allocation.is_some_and(|it| !it.has_sent_direct && !it.user.calls(&self.rules).has_call())
    }

    /// The address and the channel of each client on UDP of whose call something is `shed`, given whether that has video.
    pub fn shed_channels<T>(
        &self,
        now: Instant,
        shed: impl Fn(CallId, bool) -> Option<T>,
    ) -> Vec<(SocketAddr, u16, T)> {
        let mut channels = Vec::new();
        for allocation in self.allocations.iter().filter(|it| it.client.connection.is_none()) {
            channels.extend(self.overlay.admitted_calls(allocation.grant.port).filter_map(
                |(peer, call, has_video)| {
                    let (what, peer) =
                        (shed(call, has_video)?, self.peers.as_seen_from(allocation.grant, peer));
                    Some((allocation.client.address, allocation.routes.grants().channel_of(now, peer)?, what))
                },
            ));
        }
        channels
    }

    /// Counts so many `more` packets that the kernel has dropped for it.
    pub fn note_filtered(&mut self, more: u64) {
        self.counters.shed += more;
    }
}
