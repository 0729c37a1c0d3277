//! What the app says of a party, and why that may be rejected.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use wire::{IceClaims, IceCredential, Leg};

/// The most usable candidates on either side. A credential has seven.
pub const MOST_CANDIDATES: usize = 32;

/// The longest ufrag or password (RFC 8839, section 5.4).
const LONGEST_PARAMETER: usize = 256;

const LONGEST_NAME: usize = 128;

/// A new party, or a change to one. What is left out stays as it is.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// The `ice` part of its credential. A new party needs one.
    pub credential: Option<IceCredential>,
    /// The server's own ICE parameters. An answerer has them only after it has been given the sidecar's.
    pub server: Option<ServerIce>,
    /// Another number gives the sidecar another ufrag and password, as an ICE restart needs.
    pub generation: Option<u32>,
}

/// The ICE parameters of one of the server's connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerIce {
    /// Its `a=ice-ufrag`.
    pub ufrag: String,
    /// Its `a=ice-pwd`.
    pub pwd: String,
    /// Its `a=candidate` lines. A full agent can be found by its checks instead.
    #[serde(default)]
    pub candidates: Vec<String>,
}

/// Why a [`Request`] was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum Error {
    #[error("a party's name has 1 to {LONGEST_NAME} letters, digits and signs of `-_.:@`")]
    Name,
    #[error("there is no such party, and a new one needs a `credential`")]
    NoCredential,
    #[error("the credential's ufrag is not Meshline's; give the credential as it was minted")]
    NotMeshlines,
    #[error(
        "the {0}'s ufrag and pwd must each have 1 to {LONGEST_PARAMETER} characters, with no space or colon"
    )]
    Parameters(&'static str),
    #[error(
        "the {0} has no UDP candidate with an address of the same family as {1}, which the sidecar sends from"
    )]
    NoCandidate(&'static str, IpAddr),
    #[error("the {0} has more than {MOST_CANDIDATES} UDP candidates")]
    TooManyCandidates(&'static str),
    #[error("the description {0}")]
    Description(&'static str),
    #[error("this credential is for another call or party than the one that it would renew")]
    OtherLeg,
    #[error(
        "no relay has taken this credential, so the party keeps its old one: it has a wrong password or key, is denied, \
         or no relay can be reached"
    )]
    NotTaken,
    #[error("another credential for this party is being tried; wait for its answer")]
    Renewing,
    #[error("`{0}` is already this party of this call; remove it first")]
    LegTaken(String),
    #[error("the sidecar has its limit of {0} parties")]
    Full(usize),
    #[error("cannot open a UDP port: {0}")]
    NoPort(String),
}

impl Request {
    /// Checks all that does not depend on other parties. Returns the leg of its credential.
    pub(crate) fn check(&self, name: &str, [near, far]: [IpAddr; 2]) -> Result<Option<Leg>, Error> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.:@".contains(it);
        if !(1..=LONGEST_NAME).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(Error::Name);
        }
        if let Some(ServerIce { ufrag, pwd, candidates }) = &self.server {
            check_parameters("server", [ufrag, pwd])?;
            if !candidates.is_empty() {
                check_candidates("server", candidates, near)?;
            }
        }
        let Some(IceCredential { ufrag, pwd, candidates }) = &self.credential else { return Ok(None) };
        check_parameters("credential", [ufrag, pwd])?;
        let claims = IceClaims::parse(ufrag).ok_or(Error::NotMeshlines)?;
        check_candidates("credential", candidates, far).map(|()| Some(claims.leg))
    }
}

fn check_parameters(whose: &'static str, parameters: [&str; 2]) -> Result<(), Error> {
    let is_valid = |text: &str| {
        (1..=LONGEST_PARAMETER).contains(&text.len())
            && text.bytes().all(|it| it.is_ascii_graphic() && it != b':')
    };
    if parameters.into_iter().all(is_valid) { Ok(()) } else { Err(Error::Parameters(whose)) }
}

fn check_candidates(whose: &'static str, lines: &[String], own: IpAddr) -> Result<(), Error> {
    match reachable(lines, own).len() {
        0 => Err(Error::NoCandidate(whose, own)),
        1..=MOST_CANDIDATES => Ok(()),
        _ => Err(Error::TooManyCandidates(whose)),
    }
}

/// The addresses in these candidate `lines` that a UDP socket at `own` can send to, each once.
pub(crate) fn reachable(lines: &[String], own: IpAddr) -> Vec<SocketAddr> {
    let mut seen = std::collections::BTreeSet::new();
    let all = lines.iter().filter_map(|line| udp_address(line));
    all.filter(|it| it.is_ipv4() == own.is_ipv4() && seen.insert(*it)).collect()
}

/// The address in a candidate `line` (RFC 8839, section 5.1), if that is of UDP, for RTP, and not a name.
pub fn udp_address(line: &str) -> Option<SocketAddr> {
    let [_, "1", transport, _, ip, port, ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    transport.eq_ignore_ascii_case("udp").then_some(SocketAddr::new(ip.parse().ok()?, port.parse().ok()?))
}

impl ServerIce {
    /// Reads a session description. Of several bundled media sections, the first of the group has the transport (RFC 9143).
    pub fn from_description(sdp: &str) -> Result<Self, Error> {
        let mut sections = sdp.split("\nm=");
        let (session, media) = (sections.next().unwrap_or_default(), sections.collect::<Vec<_>>());
        let tag = values(session, "a=group:BUNDLE").next().and_then(|it| it.split_whitespace().next());
        let mut in_use = media.iter().filter(|it| it.split(' ').nth(1) != Some("0"));
        let section = match tag {
            Some(tag) => media.iter().find(|it| values(it, "a=mid:").any(|mid| mid == tag)),
            None if in_use.clone().count() > 1 => {
                return Err(Error::Description("has several transports; have the server bundle them"));
            }
            None => in_use.next(),
        };
        let section = *section.ok_or(Error::Description("has no media section"))?;
        let find = |name| values(section, name).chain(values(session, name)).next().map(String::from);
        let (ufrag, pwd) = find("a=ice-ufrag:")
            .zip(find("a=ice-pwd:"))
            .ok_or(Error::Description("lacks `a=ice-ufrag` or `a=ice-pwd`"))?;
        let candidates: Vec<_> =
            values(section, "a=candidate:").map(|it| format!("candidate:{it}")).collect();
        if candidates.is_empty() && find("a=ice-lite").is_some() {
            return Err(Error::Description(
                "is of ICE-lite, and has no candidate; wait until they are gathered",
            ));
        }
        Ok(Self { ufrag, pwd, candidates })
    }
}

/// What follows `prefix` in each line that begins so.
fn values<'a>(section: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    section.lines().filter_map(move |line| line.trim().strip_prefix(prefix))
}
