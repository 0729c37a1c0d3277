//! The hello: the invitation to a call that release `6a4c57e6` sends and understands. A pair sends it until the far end has
//! been heard by post. It crosses the open Internet, from one relayed port to the other, so it is a tag that only the fleet
//! can make.

use std::net::{IpAddr, SocketAddr};

use aws_lc_rs::constant_time;
use wire::{Instant, Secret, Span};

use super::Near;

/// A hello states an age in these units. A pair's first hello so states none, and earlier versions understand it.
const AGE_UNIT: Span = Span::from_millis(100);

/// Which of a port's successive allocations a hello is for.
#[derive(Clone, Copy)]
pub enum Meant {
    /// One that existed at this time, when the pair was made. The hello states its least age, after the tag.
    MadeBy(Instant),
    /// The one that has been heard there.
    Incarnation(u64),
}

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

    /// A hello for the allocation that is `meant` at `peer`.
    pub fn write(&self, now: Instant, port: u16, peer: SocketAddr, meant: Meant) -> Vec<u8> {
        let (incarnation, age) = match meant {
            Meant::MadeBy(time) => (None, (now - time).0 / AGE_UNIT.0),
            Meant::Incarnation(incarnation) => (Some(incarnation), 0),
        };
        let age = if age == 0 { &[][..] } else { &age.to_be_bytes() };
        [&tag(&self.secrets[0], (SocketAddr::new(self.own, port), peer), incarnation, age), age].concat()
    }

    pub fn is_valid(&self, now: Instant, near: Near, peer: SocketAddr, datagram: &[u8]) -> bool {
        let Some((given, age)) = datagram.split_at_checked(size_of::<Secret>()) else { return false };
        let own_age = (now - near.made_at).0 / AGE_UNIT.0;
        let is_old_enough =
            age.is_empty() || age.try_into().is_ok_and(|it| u64::from_be_bytes(it) <= own_age);
        let ends = (peer, SocketAddr::new(self.own, near.port));
        let mut ways = self.secrets.iter().flat_map(|it| [(it, None), (it, Some(near.incarnation))]);
        is_old_enough
            && ways.any(|(secret, incarnation)| {
                constant_time::verify_slices_are_equal(&tag(secret, ends, incarnation, age), given).is_ok()
            })
    }
}

fn tag(
    secret: &Secret,
    (from, to): (SocketAddr, SocketAddr),
    incarnation: Option<u64>,
    age: &[u8],
) -> [u8; 32] {
    secret.derive(&[&wire::encode(&(from, to, incarnation)), age].concat()).0
}
