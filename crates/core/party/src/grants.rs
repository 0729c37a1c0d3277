//! A TURN client's permissions and channels (RFC 8656, sections 9 and 12).

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

const PERMISSION_LIFETIME: Span = Span::from_secs(300);
const CHANNEL_LIFETIME: Span = Span::from_secs(600);

/// An expired channel is not bound to another peer for this long.
const CHANNEL_REST: Span = Span::from_secs(300);

/// The most permissions, and channels, for one allocation. ICE checks at most 100 pairs in all, over several.
pub const MOST_PEERS: usize = 64;

/// The peers that one client may exchange data with. Each expiry is by the clock of the relay that granted it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants {
    permissions: Vec<(IpAddr, Instant)>,
    channels: Vec<Channel>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Channel {
    number: u16,
    peer: SocketAddr,
    expires: Instant,
}

/// Why a request has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ungranted {
    /// It would exceed [`MOST_PEERS`].
    TooMany,
    /// Its channel, or its peer, is bound otherwise.
    Conflict,
}

impl Grants {
    /// Whether data may pass to and from `peer`. A live channel permits its peer, as in coturn, though RFC 8656 gives
    /// that permission half of the channel's lifetime. aiortc and werift renew only the channel.
    #[inline]
    pub fn permits(&self, now: Instant, peer: SocketAddr) -> bool {
        self.channel_of(now, peer).is_some()
            || self.permissions.iter().any(|&(ip, expires)| ip == peer.ip() && now < expires)
    }

    /// Permits all of `peers`, or none.
    pub fn permit(&mut self, now: Instant, peers: &[SocketAddr]) -> Result<(), Ungranted> {
        let named: BTreeSet<_> = peers.iter().map(SocketAddr::ip).collect();
        let others =
            self.permissions.iter().copied().filter(|(ip, expires)| now < *expires && !named.contains(ip));
        let all: Vec<_> = named.iter().map(|&ip| (ip, now + PERMISSION_LIFETIME)).chain(others).collect();
        if all.len() > MOST_PEERS {
            return Err(Ungranted::TooMany);
        }
        self.permissions = all;
        Ok(())
    }

    /// Binds a channel or renews it, and permits its peer.
    pub fn bind(&mut self, now: Instant, number: u16, peer: SocketAddr) -> Result<(), Ungranted> {
        self.channels.retain(|channel| now < channel.expires + CHANNEL_REST);
        if self.channels.iter().any(|channel| (channel.number == number) != (channel.peer == peer)) {
            return Err(Ungranted::Conflict);
        } else if self.channels.iter().filter(|channel| channel.number != number).count() == MOST_PEERS {
            return Err(Ungranted::TooMany);
        }
        self.permit(now, &[peer])?;
        self.unbind(number);
        self.channels.insert(0, Channel { number, peer, expires: now + CHANNEL_LIFETIME });
        Ok(())
    }

    /// The same grants by another clock, which reads `convert` of each time.
    pub fn with_times(&self, convert: impl Fn(Instant) -> Instant) -> Self {
        Self {
            permissions: self.permissions.iter().map(|&(ip, expires)| (ip, convert(expires))).collect(),
            channels: self
                .channels
                .iter()
                .map(|it| Channel { expires: convert(it.expires), ..*it })
                .collect(),
        }
    }

    /// Forgets a channel.
    pub fn unbind(&mut self, number: u16) {
        self.channels.retain(|channel| channel.number != number);
    }

    /// The peer of a live channel, and when that expires.
    #[inline]
    pub fn peer_of(&self, now: Instant, number: u16) -> Option<(SocketAddr, Instant)> {
        self.live_channels(now).find(|channel| channel.number == number).map(|it| (it.peer, it.expires))
    }

    /// The live channel of a `peer`.
    #[inline]
    pub fn channel_of(&self, now: Instant, peer: SocketAddr) -> Option<u16> {
        self.live_channels(now).find(|channel| channel.peer == peer).map(|channel| channel.number)
    }

    fn live_channels(&self, now: Instant) -> impl Iterator<Item = &Channel> {
        self.channels.iter().filter(move |channel| now < channel.expires)
    }
}
