//! What two servers need to join one call without prior contact: a name that both can derive, a token, and a hello.

use std::cmp::Reverse;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use aws_lc_rs::constant_time;
use wire::{CallId, Claims, Credential, Directory, EdgeHint, Issuer, Party, RelayId, Secret, VideoRate};

use super::{Far, Near};
use crate::Settings;

/// The token's lifetime. It never leaves the fleet, and an hour is more than any likely clock error.
const TOKEN_LIFETIME_S: u64 = 3_600;

/// The fixed secret of every such call. Keys are derived from the secret *and the call's name*, so no packet decrypts
/// in another call. Hiding media from relays is DTLS-SRTP's job, since this server is itself a relay. A secret derived
/// from the fleet's would differ between two servers while that is being rotated.
const CALL_SECRET: Secret = Secret([0; 32]);

pub struct Credentials {
    pub own: IpAddr,
    pub trunk: trunk::Settings,
    relay: RelayId,
    own_edge: SocketAddr,
    directory: Arc<Directory>,
    issuer: Issuer,
    hello_secrets: Vec<Secret>,
}

impl Credentials {
    pub fn new(settings: &Settings, own: IpAddr) -> Self {
        let fleet_secrets = &settings.fleet_secrets;
        Self {
            own,
            trunk: settings.trunk,
            relay: settings.relay,
            own_edge: settings.own_edge,
            directory: settings.directory.clone(),
            issuer: Issuer::of_fleet(fleet_secrets.first().expect("a relay has a fleet secret")),
            hello_secrets: fleet_secrets.iter().map(|secret| secret.derive(b"meshline turn knock")).collect(),
        }
    }

    /// The credential for a pair's audio call, or else for its `video` call of that number.
    pub fn credential(
        &self,
        unix_time: u64,
        port: u16,
        Far { address: peer, site: peer_home }: Far,
        video: Option<u64>,
    ) -> Credential {
        let near = SocketAddr::new(self.own, port);
        let party = if near < peer { Party::A } else { Party::B };
        let pair = format!("{}{}/{}", Claims::FLEET_CALLS, near.min(peer), near.max(peer));
        let (call, video_kbps) = match video {
            None => (pair, VideoRate::NONE),
            Some(number) => (format!("{pair}/{number}"), VideoRate::USUAL),
        };
        let (exp, home) = (unix_time + TOKEN_LIFETIME_S, self.relay.site);
        let token = self.issuer.sign(&Claims {
            call: call.clone(),
            party,
            video_kbps,
            exp,
            home,
            peer_home,
            cell: None,
        });
        Credential {
            edges: self.edges(CallId::named(&call)),
            call,
            party,
            token,
            secret: CALL_SECRET,
            ice: None,
        }
    }

    /// The edges for a call: this server's own relay, and a sibling to carry the call while that drains to change its
    /// key.
    fn edges(&self, call: CallId) -> Vec<EdgeHint> {
        let siblings = self.directory.relays_at(self.relay.site).filter(|&relay| relay != self.relay);
        let sibling = siblings.min_by_key(|relay| Reverse(relay.weight(call.0)));
        let hints =
            [self.relay].into_iter().chain(sibling).filter_map(|id| EdgeHint::new(&self.directory, id, call));
        let mut edges: Vec<_> = hints.collect();
        let lane = u16::from(call.lane(self.directory.lanes(self.relay)));
        edges[0].address = SocketAddr::new(self.own_edge.ip(), self.own_edge.port() + lane);
        edges
    }

    /// A hello, which invites the allocation at `peer` to join our call: the incarnation `meant`, or else any.
    pub fn hello(&self, port: u16, peer: SocketAddr, meant: Option<u64>) -> Vec<u8> {
        tag(&self.hello_secrets[0], SocketAddr::new(self.own, port), peer, meant).to_vec()
    }

    pub fn is_hello(&self, Near { port, incarnation }: Near, peer: SocketAddr, datagram: &[u8]) -> bool {
        let near = SocketAddr::new(self.own, port);
        let mut ways =
            self.hello_secrets.iter().flat_map(|secret| [(secret, None), (secret, Some(incarnation))]);
        datagram.len() == size_of::<Secret>()
            && ways.any(|(secret, meant)| {
                constant_time::verify_slices_are_equal(&tag(secret, peer, near, meant), datagram).is_ok()
            })
    }
}

fn tag(secret: &Secret, from: SocketAddr, to: SocketAddr, meant: Option<u64>) -> [u8; 32] {
    secret.derive(&wire::encode(&(from, to, meant))).0
}
