//! The test fleet's names, keys and addresses, all derived from a relay's number.

use std::net::{Ipv4Addr, SocketAddr};

use wire::{Directory, Identity, Instant, Issuer, Member, Rate, RelayId, Secret, Site, SiteId};

/// The sites, by number.
pub const SITES: [&str; 5] = ["london", "paris", "madrid", "rome", "oslo"];

/// The app's signing key.
pub const APP_KEY: Secret = Secret([98; 32]);

/// What the relays share.
pub const FLEET_SECRET: Secret = Secret([99; 32]);

/// When every world begins, by its monotonic clocks.
pub const START: Instant = Instant(3_600_000_000);

/// The same, in seconds since 1970.
pub const UNIX_START: u64 = 1_800_000_000;

/// Relay number `index` at site number `site`.
pub const fn relay(site: u8, index: u8) -> RelayId {
    RelayId { site: SiteId(site), index }
}

/// A relay's keys.
pub fn identity(relay: RelayId) -> Identity {
    Identity::new(&Secret([0; 32]).derive(&[relay.site.0, relay.index]))
}

/// Where a relay listens. The third byte of every address is its site.
pub fn address(relay: RelayId) -> SocketAddr {
    (Ipv4Addr::new(198, 51, relay.site.0, relay.index), 7_400).into()
}

/// Its address on its site's own network, if the directory lists that.
pub fn private_address(relay: RelayId) -> SocketAddr {
    (Ipv4Addr::new(172, 16, relay.site.0, relay.index), 7_400).into()
}

/// Sites of these many relays, each the neighbour of the next, with links of `link_mbps`.
pub fn directory(relays: &[u8], link_mbps: f64) -> Directory {
    let member = |id| Member::new(address(id), &identity(id), Rate::from_mbps(1_000.0));
    let site = |(site, &count): (u8, &u8)| {
        let neighbours = (site > 0).then(|| SiteId(site - 1)).into_iter().collect();
        let relays = (0..count).map(|index| (index, member(relay(site, index)))).collect();
        let name = SITES.get(usize::from(site)).map_or_else(|| format!("site-{site}"), |&it| it.into());
        (SiteId(site), Site { neighbours, ..Site::new(&name, relays) })
    };
    let (sites, issuers) = ((0..).zip(relays).map(site).collect(), vec![Issuer::new(&APP_KEY).public_key()]);
    Directory { issuers, signed_ufrags: true, ..Directory::new(sites, Rate::from_mbps(link_mbps)) }
}

/// A `credential` with its `ice` part, as the app's backend mints it.
pub fn with_ice(credential: wire::Credential) -> wire::Credential {
    credential.with_ice(&wire::IceKey::of_fleet(&FLEET_SECRET), &Issuer::new(&APP_KEY))
}
