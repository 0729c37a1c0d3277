//! A client's permissions and channels, and where the channel that it uses leads.
//!
//! Nearly all of a client's packets are on one channel. So its peer, and the way to that, are looked up once and kept. They
//! rest on the grants, on the time and on the server's [`Peers`].

use std::net::SocketAddr;

use party::Grants;
use wire::Instant;

use crate::peers::{Peers, Way};

/// A live channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub channel: u16,
    pub peer: SocketAddr,
    pub way: Way,
    /// When the channel expires.
    until: Instant,
}

#[derive(Default)]
#[repr(C)]
pub struct Routes {
    /// The one that was last used.
    last: Option<Route>,
    grants: Grants,
}

impl Routes {
    /// A packet on the usual channel needs only so many of its first bytes.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, grants);

    pub fn grants(&self) -> &Grants {
        &self.grants
    }

    pub fn grants_mut(&mut self) -> &mut Grants {
        self.forget();
        &mut self.grants
    }

    /// Must be called when the server's [`Peers`] change.
    pub fn forget(&mut self) {
        self.last = None;
    }

    /// The route of a `channel`, if that is live.
    #[inline]
    pub fn of_channel(&mut self, now: Instant, channel: u16, peers: &Peers) -> Option<Route> {
        self.last
            .filter(|it| it.channel == channel && now < it.until)
            .or_else(|| self.find(now, channel, peers))
    }

    /// The route of the live channel to `peer`, if there is one.
    #[inline]
    pub fn of_peer(&mut self, now: Instant, peer: SocketAddr, peers: &Peers) -> Option<Route> {
        let kept = self.last.filter(|it| it.peer == peer && now < it.until);
        kept.or_else(|| self.find(now, self.grants.channel_of(now, peer)?, peers))
    }

    fn find(&mut self, now: Instant, channel: u16, peers: &Peers) -> Option<Route> {
        let (peer, until) = self.grants.peer_of(now, channel)?;
        Some(*self.last.insert(Route { channel, peer, way: peers.way_to(peer), until }))
    }
}
