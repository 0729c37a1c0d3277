//! Who the two ends are.

use std::net::SocketAddr;

use ::wire::{Directory, Identity, Member, Rate, RelayId, Secret, Site, SiteId};

use super::{FAR, NEAR};

pub fn relay_id(end: usize) -> RelayId {
    RelayId { site: SiteId(end as u8), index: 0 }
}

pub fn identity(end: usize) -> Identity {
    Identity::new(&Secret([end as u8; 32]))
}

pub fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, end as u8], 7_000))
}

pub fn directory() -> Directory {
    let site = |end: usize| {
        let member = Member::new(address(end), &identity(end), Rate::from_mbps(1e3));
        (relay_id(end).site, Site::new(end.to_string(), [(0, member)].into()))
    };
    Directory::new([site(NEAR), site(FAR)].into(), Rate::ZERO)
}

pub fn secret_seed(seed: u64) -> [u8; 32] {
    Secret([0; 32]).derive(&seed.to_le_bytes()).0
}
