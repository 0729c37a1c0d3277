//! The plain list of hosts:
//! `HOST[:PORT] SITE [at=NORTH,EAST] [mbps=N] [lanes=N] [private=ADDRESS] [ipv6=ADDRESS] [tcp=PORT] [store=CELL]`
//! on each line. A host that has joined also has `keys=EXCHANGE,SIGNING`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;

use wire::{CellId, PublicKey, Rate};

use crate::Problem;
use crate::document::Document;

/// The usual port of a relay's first lane.
pub(super) const RELAY_PORT: u16 = 7400;

pub(super) const SHAPE: &str = "write each line as HOST[:PORT] SITE [at=NORTH,EAST] [mbps=N] [lanes=N] [private=ADDRESS] [ipv6=ADDRESS] [tcp=PORT] [web=URL] [store=CELL]";

pub(super) struct Host {
    pub address: SocketAddr,
    pub private: Option<IpAddr>,
    pub ipv6: Option<Ipv6Addr>,
    pub tcp_port: Option<u16>,
    pub web: Option<String>,
    pub site: String,
    pub position: Option<(f64, f64)>,
    pub rate: Option<Rate>,
    pub lanes: Option<u8>,
    /// Set if the host runs a store node of this cell instead of a relay.
    pub store: Option<CellId>,
    /// Its public keys for handshakes and link state, if it made its own.
    pub keys: Option<[PublicKey; 2]>,
    /// The byte range of its line in the list.
    pub line: Range<usize>,
}

pub(super) fn parse(list: &Document) -> Result<Vec<Host>, Problem> {
    let hosts = parse_any(list)?;
    if hosts.iter().all(|host| host.store.is_some()) {
        return Err(list.problem_at(0..0, "there are no hosts for relays", SHAPE));
    }
    Ok(hosts)
}

/// The same, for a list that may have no relays yet.
pub(super) fn parse_any(list: &Document) -> Result<Vec<Host>, Problem> {
    let (mut hosts, mut start) = (Vec::<Host>::new(), 0);
    for line in list.text.split_inclusive('\n') {
        let words = line.split('#').next().unwrap_or_default().trim_end();
        let span = start..start + words.len();
        start += line.len();
        if words.is_empty() {
            continue;
        }
        let host = host(words, span.clone()).map_err(|what| list.problem_at(span.clone(), what, SHAPE))?;
        if hosts
            .iter()
            .any(|other| (other.address, other.store.is_some()) == (host.address, host.store.is_some()))
        {
            return Err(list.problem_at(
                span,
                "this host is listed twice",
                "remove one, or give it another port",
            ));
        }
        hosts.push(host);
    }
    Ok(hosts)
}

fn host(words: &str, line: Range<usize>) -> Result<Host, String> {
    let mut words = words.split_whitespace();
    let (Some(host), Some(site)) = (words.next(), words.next()) else {
        return Err("this host has no site".into());
    };
    if !site.chars().all(|c| c.is_alphanumeric() || "-_".contains(c)) {
        return Err(format!("`{site}` can't be a site's name: use letters, digits, `-` and `_`"));
    }
    let mut host = Host {
        address: resolve(host)?,
        private: None,
        ipv6: None,
        tcp_port: None,
        web: None,
        site: site.into(),
        position: None,
        rate: None,
        lanes: None,
        store: None,
        keys: None,
        line,
    };
    for word in words {
        let wrong = || format!("cannot make sense of `{word}`");
        match word.split_once('=') {
            Some(("at", degrees)) => host.position = Some(position(degrees).ok_or_else(wrong)?),
            Some(("mbps", mbps)) => {
                host.rate = Some(
                    mbps.parse().ok().filter(|&mbps| mbps > 0.0).map(Rate::from_mbps).ok_or_else(wrong)?,
                );
            }
            Some(("ipv6", ip)) if host.address.is_ipv4() => {
                host.ipv6 = Some(ip.parse().map_err(|_| wrong())?)
            }
            Some(("private", ip)) => host.private = Some(ip.parse().map_err(|_| wrong())?),
            Some(("lanes", lanes)) => host.lanes = Some(lanes.parse().map_err(|_| wrong())?),
            Some(("tcp", port)) => host.tcp_port = Some(port.parse().map_err(|_| wrong())?),
            Some(("web", url)) => host.web = Some(url.into()),
            Some(("store", cell)) => host.store = Some(CellId(cell.parse().map_err(|_| wrong())?)),
            Some(("keys", keys)) => host.keys = Some(public_keys(keys).ok_or_else(wrong)?),
            _ => return Err(wrong()),
        }
    }
    Ok(host)
}

fn public_keys(text: &str) -> Option<[PublicKey; 2]> {
    let (exchange, signing) = text.split_once(',')?;
    Some([exchange.parse().ok()?, signing.parse().ok()?])
}

fn position(degrees: &str) -> Option<(f64, f64)> {
    let (north, east) = degrees.split_once(',')?;
    let (north, east): (f64, f64) = (north.parse().ok()?, east.parse().ok()?);
    (north.abs() <= 90.0 && east.abs() <= 180.0).then_some((north, east))
}

/// Resolves a host name. This is done only here, so that no relay depends on DNS.
pub(super) fn resolve(host: &str) -> Result<SocketAddr, String> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        return Ok((ip, RELAY_PORT).into());
    }
    let found =
        if host.contains(':') { host.to_socket_addrs() } else { (host, RELAY_PORT).to_socket_addrs() };
    // The lowest address, so that a name with several gives the same one every time.
    found.ok().and_then(Iterator::min).ok_or_else(|| format!("cannot find the address of `{host}`"))
}

/// The address to listen at: usually the wildcard, since a cloud host's public address is seldom on its interfaces.
pub(super) fn local_ip(host: &Host) -> IpAddr {
    match host.address.ip() {
        _ if host.ipv6.is_some() => Ipv6Addr::UNSPECIFIED.into(),
        ip if ip.is_loopback() && host.private.is_none() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}
