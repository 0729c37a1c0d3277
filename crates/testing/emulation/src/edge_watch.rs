//! Infers which edge a party sends its media to, from its datagrams alone.

use std::net::SocketAddr;

use scenario::Client;
use wire::{Instant, Purpose};

/// A datagram with media in it is longer than one payload of audio.
const LEAST_MEDIA: usize = 101;

/// This many consecutive datagrams to another relay, with none to the edge, show a change of edge.
/// One is not enough, since a signal to a standby can be as long as media.
const MOVE_AFTER: u8 = 3;

/// Follows one party.
#[derive(Debug)]
pub(crate) struct EdgeWatch {
    client: Client,
    edge: Option<SocketAddr>,
    /// Another address that the latest datagrams went to, since when, and how many.
    rival: Option<(SocketAddr, Instant, u8)>,
}

impl EdgeWatch {
    pub fn new(client: Client) -> Self {
        Self { client, edge: None, rival: None }
    }

    /// Notes a datagram. If it shows that `to` is the party's new edge, this gives the time of the move.
    pub fn note(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) -> Option<Instant> {
        let may_be_media = match self.client {
            Client::Library => Purpose::of(datagram) == Purpose::Traffic,
            Client::Webrtc => matches!(datagram, [128..=191, ..]),
            Client::Turn => crate::turn::toll::media_in(datagram).is_some(),
        };
        if datagram.len() < LEAST_MEDIA || !may_be_media {
            return None;
        }
        let rival = self.rival.take().filter(|rival| rival.0 == to);
        if self.edge == Some(to) {
            return None;
        }
        let (_, since, count) = rival.unwrap_or((to, now, 0));
        if count + 1 < MOVE_AFTER {
            self.rival = Some((to, since, count + 1));
            return None;
        }
        self.edge = Some(to);
        Some(since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_media_to_another_address_is_a_move() {
        let mut watch = EdgeWatch::new(Client::Library);
        let (media, ack, probe) =
            ([Purpose::Traffic as u8; 150], [Purpose::Traffic as u8; 40], [Purpose::Probe as u8; 150]);
        let mut moves = Vec::new();
        for (now, step) in (0..).zip("111221pppaaa12a22".bytes()) {
            let (port, datagram) = match step {
                b'a' => (1, &ack[..]),
                b'p' => (2, &probe[..]),
                digit => (u16::from(digit - b'0'), &media[..]),
            };
            let moved = watch.note(Instant(now), ([10, 0, 0, 1], port).into(), datagram);
            moves.extend(moved.map(|since| (since.0, port)));
        }
        assert_eq!(moves, [(0, 1), (13, 2)]);
    }
}
