//! The hello, with which one server invites another to join a call. It crosses the open Internet, from one relayed
//! port to the other, so it is a tag that only the fleet can make.

use std::net::{IpAddr, SocketAddr};

use aws_lc_rs::constant_time;
use wire::Secret;

use super::Near;

pub struct Hellos {
    /// The IP address of this server's allocations.
    pub own: IpAddr,
    /// The first signs, and all verify.
    secrets: Vec<Secret>,
}

impl Hellos {
    pub fn new(own: IpAddr, fleet_secrets: &[Secret]) -> Self {
        Self { own, secrets: fleet_secrets.iter().map(|it| it.derive(b"meshline turn knock")).collect() }
    }

    /// A hello for the allocation at `peer`: the incarnation `meant`, or else any.
    pub fn write(&self, port: u16, peer: SocketAddr, meant: Option<u64>) -> Vec<u8> {
        tag(&self.secrets[0], SocketAddr::new(self.own, port), peer, meant).to_vec()
    }

    pub fn is_valid(&self, Near { port, incarnation, .. }: Near, peer: SocketAddr, datagram: &[u8]) -> bool {
        let near = SocketAddr::new(self.own, port);
        let mut ways = self.secrets.iter().flat_map(|secret| [(secret, None), (secret, Some(incarnation))]);
        datagram.len() == size_of::<Secret>()
            && ways.any(|(secret, meant)| {
                constant_time::verify_slices_are_equal(&tag(secret, peer, near, meant), datagram).is_ok()
            })
    }
}

fn tag(secret: &Secret, from: SocketAddr, to: SocketAddr, meant: Option<u64>) -> [u8; 32] {
    secret.derive(&wire::encode(&(from, to, meant))).0
}
