//! Notices that the host has several addresses, so that wildcard sockets must choose their source for each peer.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use net::Socket;
use nix::ifaddrs::getifaddrs;

/// A floating address may be added at any time.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Has these `sockets` answer from the address that was asked, from when the kernel might choose another. The relay's
/// `private` address does not count, since routes keep that network apart.
pub(crate) fn watch<'a>(
    sockets: impl IntoIterator<Item = &'a Socket>,
    private: Option<IpAddr>,
) -> io::Result<()> {
    let wildcards = sockets.into_iter().filter(|it| it.local_addr().is_ok_and(|it| it.ip().is_unspecified()));
    let switches = wildcards.map(Socket::source_switch).collect::<io::Result<Vec<_>>>()?;
    let is_due = switches.is_empty() || has_several(own_addresses(), private);
    let switch_all = || switches.into_iter().try_for_each(|switch| switch());
    if is_due {
        return switch_all();
    }
    let wait = move || {
        while !has_several(own_addresses(), private) {
            std::thread::sleep(LOOK_EVERY);
        }
        switch_all()
    };
    std::thread::Builder::new().name("addresses".into()).spawn(wait).map(drop)
}

/// The addresses of this host's interfaces.
pub fn own_addresses() -> impl Iterator<Item = IpAddr> {
    let addresses = getifaddrs().into_iter().flatten().filter_map(|interface| interface.address);
    addresses.filter_map(|it| {
        it.as_sockaddr_in().map(|it| it.ip().into()).or(it.as_sockaddr_in6().map(|it| it.ip().into()))
    })
}

/// Whether there are two `addresses` in one family that a client could ask.
fn has_several(addresses: impl Iterator<Item = IpAddr>, private: Option<IpAddr>) -> bool {
    let mut counts = [0; 2];
    for ip in addresses.filter(|&ip| !ip.is_loopback() && Some(ip) != private) {
        match ip {
            IpAddr::V4(ip) => counts[0] += usize::from(!ip.is_link_local()),
            IpAddr::V6(ip) => counts[1] += usize::from(!ip.is_unicast_link_local()),
        }
    }
    counts.iter().any(|&count| count > 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ordinary_host_does_not_count_as_having_several() {
        let usual = "127.0.0.1 ::1 fe80::1 fe80::2 10.0.0.1 192.0.2.1 2001:db8::1";
        let with = |more: &str| {
            has_several(
                format!("{usual} {more}").split_whitespace().map(|it| it.parse().unwrap()),
                "10.0.0.1".parse().ok(),
            )
        };
        assert_eq!(["", "192.0.2.2", "2001:db8::2"].map(with), [false, true, true]);
    }
}
