//! The plain list of hosts:
//! `HOST[:PORT] SITE [at=NORTH,EAST] [mbps=N] [lanes=N] [private=ADDRESS] [ipv6=ADDRESS] [floating=A,B] [tcp=PORT] [store=CELL]`
//! on each line. A host that has joined also has `keys=EXCHANGE,SIGNING`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;

use wire::{CellId, Directory, Floating, PublicKey, Rate, RelayId, Site};

use crate::Problem;
use crate::document::{self, Document};

/// The usual port of a relay's first lane.
pub(super) const RELAY_PORT: u16 = 7400;

pub(super) const SHAPE: &str = "write each line as HOST[:PORT] SITE [at=NORTH,EAST] [mbps=N] [lanes=N] [private=ADDRESS] [ipv6=ADDRESS] [floating=ADDRESS,ADDRESS] [tcp=PORT] [web=URL] [store=CELL]";

#[derive(Clone)]
pub(super) struct Host {
    /// Its address as it was written, which may be a name.
    pub name: String,
    pub address: SocketAddr,
    pub private: Option<IpAddr>,
    pub ipv6: Option<Ipv6Addr>,
    pub floating: Vec<Floating>,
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

impl Host {
    /// The line that says all that the `directory` has for the relay `id`.
    pub fn of(directory: &Directory, id: RelayId) -> Self {
        let (site, member) = (&directory.sites[&id.site], directory.member(id).expect("it is listed"));
        Self {
            name: member.address.to_string(),
            address: member.address,
            private: member.private,
            ipv6: member.ipv6,
            floating: member.floating.clone(),
            tcp_port: member.tcp_port,
            web: member.web.clone(),
            site: site.name.clone(),
            position: Some(site.position),
            rate: Some(member.rate),
            lanes: Some(member.lanes),
            store: None,
            keys: Some([member.exchange_key, member.signing_key]),
            line: 0..0,
        }
    }

    /// What it says, by the word before each `=`. To leave out a setting that a relay can do without says that it has none.
    pub fn words(&self) -> impl Iterator<Item = (&'static str, String)> + use<> {
        fn or_none(value: Option<impl ToString>) -> Option<String> {
            Some(value.map(|it| it.to_string()).unwrap_or_default())
        }
        let words = [
            ("private", or_none(self.private)),
            ("ipv6", or_none(self.ipv6)),
            ("floating", Some(Vec::from_iter(self.floating.iter().map(Floating::to_string)).join(","))),
            ("tcp", or_none(self.tcp_port)),
            ("web", or_none(self.web.as_ref())),
            ("at", self.position.map(|(north, east)| format!("{north},{east}"))),
            ("mbps", self.rate.map(|it| it.as_mbps().to_string())),
            ("lanes", self.lanes.map(|it| it.to_string())),
            ("keys", self.keys.map(|it| it.map(String::from).join(","))),
        ];
        words.into_iter().filter_map(|(word, value)| Some((word, value?)))
    }

    /// Gives one of those to the relay with this `index` at its `site`.
    pub fn set(&self, word: &str, site: &mut Site, index: u8) {
        let member = site.relays.get_mut(&index).expect("it is listed");
        match (word, self) {
            ("private", _) => member.private = self.private,
            ("ipv6", _) => member.ipv6 = self.ipv6,
            ("floating", _) => member.floating.clone_from(&self.floating),
            ("tcp", _) => member.tcp_port = self.tcp_port,
            ("web", _) => member.web.clone_from(&self.web),
            ("at", &Self { position: Some(it), .. }) => site.position = it,
            ("mbps", &Self { rate: Some(it), .. }) => member.rate = it,
            ("lanes", &Self { lanes: Some(it), .. }) => member.lanes = it,
            ("keys", &Self { keys: Some(it), .. }) => [member.exchange_key, member.signing_key] = it,
            _ => unreachable!("it does not say {word}"),
        }
    }
}

/// Reads the whole list. Names that are `known` are not looked up again.
pub(super) fn parse(list: &Document, known: &BTreeMap<String, SocketAddr>) -> Result<Vec<Host>, Problem> {
    let (hosts, mut seen) = (lines(list, known).collect::<Result<Vec<_>, _>>()?, BTreeSet::new());
    if let Some(twice) = hosts.iter().find(|it| !seen.insert((it.address, it.store.is_some()))) {
        let remedy = "remove one, or give it another port";
        return Err(list.problem_at(twice.line.clone(), "this host is listed twice", remedy));
    }
    if hosts.iter().all(|host| host.store.is_some()) {
        return Err(list.problem_at(0..0, "there are no hosts for relays", SHAPE));
    }
    Ok(hosts)
}

/// A `problem` of the directory that these `hosts` make, shown in their `list` if it names a floating address of theirs.
pub(super) fn blame(list: &Document, hosts: &[Host], problem: Problem) -> Problem {
    let text = problem.to_string();
    let what = text.split_once(": ").map_or(&*text, |(_place, what)| what);
    let is_named = |ip: IpAddr| what.split([' ', '+']).any(|word| word == ip.to_string());
    match hosts.iter().rfind(|host| host.floating.iter().flat_map(|it| it.ips()).any(is_named)) {
        Some(host) => list.problem_at(host.line.clone(), what, problem.remedy()),
        None => problem,
    }
}

/// Reads each line by itself.
pub(super) fn lines(
    list: &Document,
    known: &BTreeMap<String, SocketAddr>,
) -> impl Iterator<Item = Result<Host, Problem>> {
    let mut start = 0;
    document::lines(&list.text).filter_map(move |line| {
        let words = line.split('#').next().unwrap_or_default().trim_end();
        let span = start..start + words.len();
        start += line.len();
        let wrong = |what| list.problem_at(span.clone(), what, SHAPE);
        (!words.is_empty()).then(|| host(words, span.clone(), known).map_err(wrong))
    })
}

pub(super) fn host(
    words: &str,
    line: Range<usize>,
    known: &BTreeMap<String, SocketAddr>,
) -> Result<Host, String> {
    let mut words = words.split_whitespace();
    let (Some(host), Some(site)) = (words.next(), words.next()) else {
        return Err("this host has no site".into());
    };
    if !site.chars().all(|c| c.is_alphanumeric() || "-_".contains(c)) {
        return Err(format!("`{site}` can't be a site's name: use letters, digits, `-` and `_`"));
    }
    let mut host = Host {
        name: host.into(),
        address: known.get(host).map_or_else(|| resolve(host), |&it| Ok(it))?,
        private: None,
        ipv6: None,
        floating: Vec::new(),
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
    let mut seen = BTreeSet::new();
    for word in words {
        let wrong = || format!("cannot make sense of `{word}`");
        if let Some((setting, _)) = word.split_once('=').filter(|(setting, _)| !seen.insert(*setting)) {
            return Err(format!("this line has `{setting}=` twice"));
        }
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
            Some(("floating", list)) => {
                host.floating = list.split(',').map(str::parse).collect::<Result<_, _>>()?
            }
            Some(("private", ip)) => host.private = Some(ip.parse().map_err(|_| wrong())?),
            Some(("lanes", lanes)) => host.lanes = Some(lanes.parse().map_err(|_| wrong())?),
            Some(("tcp", port)) => host.tcp_port = Some(port.parse().map_err(|_| wrong())?),
            Some(("web", url)) if url.starts_with("wss://") || url.starts_with("ws://") => {
                host.web = Some(url.into())
            }
            Some(("web", _)) => return Err(format!("`{word}` is not a WebSocket's URL, such as wss://NAME")),
            Some(("store", cell)) => host.store = Some(CellId(cell.parse().map_err(|_| wrong())?)),
            Some(("keys", keys)) => host.keys = Some(public_keys(keys).ok_or_else(wrong)?),
            _ => return Err(wrong()),
        }
    }
    if host.store.is_some() && !host.floating.is_empty() {
        return Err("a store has no floating addresses: only a relay does".into());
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
    if let Ok(address) = host.parse() {
        return Ok(address);
    }
    // The resolver would take `192.0.2.010` for octal, and `192.0.2` for 192.0.0.2. No name ends in a number (RFC 3696).
    let name = host.rsplit_once(':').map_or(host, |(name, _port)| name).trim_end_matches('.');
    let last = name.rsplit('.').next().unwrap_or(name).to_ascii_lowercase();
    if last.bytes().all(|it| it.is_ascii_digit()) || last.starts_with("0x") {
        return Err(format!(
            "`{host}` is not an address: IPv4 has four numbers up to 255, with no leading zeros"
        ));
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
