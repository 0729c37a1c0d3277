//! What a host needs for floating addresses, and the errors that say what it lacks.

use std::io::ErrorKind;
use std::net::IpAddr;

use net::Segment;

use super::link::Link;
use crate::{Problem, Settings};

/// The remedy for a relay that lacks its capabilities.
pub const RIGHTS: &str =
    "give it CAP_NET_ADMIN and CAP_NET_RAW, and restart it: see docs/operate/floating-addresses.md";

/// The host's address in each family.
pub(super) fn own_addresses(settings: &Settings) -> Vec<IpAddr> {
    [settings.member().address.ip()].into_iter().chain(settings.member().ipv6.map(IpAddr::V6)).collect()
}

/// Every IP address that the relay may hold.
pub(super) fn floating_addresses(settings: &Settings) -> Vec<IpAddr> {
    settings.listing.directory.floating_of(settings.id).iter().flat_map(|it| it.floating.ips()).collect()
}

pub(super) fn open_link(settings: &Settings) -> Result<Link, Problem> {
    let own = own_addresses(settings);
    match settings.config.floating.emulated {
        None => open_segment(own).map(|it| Link::Segment(it.into())),
        Some(ports) if own[0].is_loopback() => Link::emulated(own[0], ports)
            .map_err(|error| Problem::listening("floating.emulated", (own[0], ports.port).into(), &error)),
        Some(_) => Err(Problem::new("`floating.emulated` is only for the lab", "take it out")),
    }
}

fn open_segment(own: Vec<IpAddr>) -> Result<Segment, Problem> {
    if !net::has_rights_for_segment() {
        return Err(Problem::new(
            "this relay has floating addresses, and lacks the rights to move them",
            RIGHTS,
        ));
    }
    Segment::open(own, floating::PORT).map_err(|error| {
        let remedy = match error.kind() {
            ErrorKind::AddrInUse => {
                format!("free UDP port {}: a host can have only one such relay", floating::PORT)
            }
            _ if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => "allow the relay AF_PACKET".into(),
            _ => "the relay's own `address` must be on an Ethernet device of this host, and not behind a NAT"
                .into(),
        };
        Problem::new(format!("cannot use floating addresses: {error}"), remedy)
    })
}

/// The routers that the configuration lists, or else the host's gateways.
pub(super) fn routers(settings: &Settings, link: &Link) -> Result<Vec<IpAddr>, Problem> {
    let listed = &settings.config.floating.routers;
    link.segment().filter(|_| listed.is_empty()).map_or(Ok(listed.clone()), |it| it.gateways()).map_err(
        |error| Problem::new(format!("cannot read the host's routes: {error}"), "list `floating.routers`"),
    )
}

/// Checks that the relay's configuration can serve the addresses that the directory gives it, by these `routers`.
pub(super) fn check_relay(settings: &Settings, routers: &[IpAddr]) -> Result<(), Problem> {
    let (config, addresses) = (&settings.config, floating_addresses(settings));
    let listeners = [("listen", config.listen)]
        .into_iter()
        .chain(config.turn.iter().map(|it| ("turn.listen", it.listen)));
    for &address in &addresses {
        let misses = |ip: IpAddr| !ip.is_unspecified() || ip.is_ipv4() && address.is_ipv6();
        if let Some((key, _)) = listeners.clone().find(|it| misses(it.1.ip())) {
            let remedy = format!("set `{key}` to 0.0.0.0, or to [::] for both families");
            return Err(Problem::new(
                format!("this relay would not listen at the floating address {address}"),
                remedy,
            ));
        }
        if routers.iter().all(|it| it.is_ipv4() != address.is_ipv4()) {
            return Err(Problem::new(
                format!("no router is known for the floating address {address}"),
                "give the host a default route in that family, or list `floating.routers`, and restart the relay",
            ));
        }
    }
    let count = settings.listing.directory.floating_of(settings.id).len();
    config.turn.iter().try_for_each(|turn| crate::turn::check_floating(turn, count, settings.member().lanes))
}

/// Those addresses that are this host's or a router's, and what to say of them.
pub(super) fn barred(settings: &Settings, routers: &[IpAddr]) -> (Vec<IpAddr>, Result<(), Problem>) {
    let (mut barred, taken) = (floating_addresses(settings), Vec::from_iter(crate::own_addresses()));
    barred.retain(|it| taken.contains(it) || routers.contains(it));
    let outcome = barred.first().map_or(Ok(()), |address| {
        Err(Problem::new(
            format!("{address} can't float, since this host or its router has it"),
            "take it off the device, or give the relay a spare address",
        ))
    });
    (barred, outcome)
}
