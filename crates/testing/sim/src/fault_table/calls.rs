//! The table's columns, and the world and the calls that all its rows share.

use std::fmt;
use std::str::FromStr;

use scenario::file::{Access, Calls, File, World};
use scenario::{Client, Transport};

pub const DURATION_S: f64 = 45.0;

pub const HUBS: [&str; 4] = ["london", "new-york", "los-angeles", "singapore"];
const OTHER_CITIES: [&str; 6] = ["frankfurt", "miami", "sao-paulo", "tokyo", "hong-kong", "bangalore"];

/// Where the calls that last the whole run are.
pub const CORRIDORS: [[&str; 2]; 8] = [
    ["london", "frankfurt"],
    ["los-angeles", "tokyo"],
    ["new-york", "london"],
    ["singapore", "hong-kong"],
    ["miami", "sao-paulo"],
    ["los-angeles", "new-york"],
    ["bangalore", "london"],
    ["singapore", "los-angeles"],
];

/// The primary paths of a corridor's calls reserve 60% of this. Backups and the short calls come on top.
const LINK_MBPS: f64 = 37.0;

/// Eight columns, whose calls share a world. Each set has runs of its own, so that one set's figures don't depend on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Set {
    /// The library and WebRTC, between two sites.
    Usual,
    /// The same corridors by TURN, over UDP and over TCP.
    Turn,
    /// The library and WebRTC, within one site.
    Local,
    /// The backend has placed one party at the other's site, so its last mile crosses the corridor.
    Misplaced,
}

impl Set {
    /// All of them.
    pub const ALL: [Self; 4] = [Self::Usual, Self::Turn, Self::Local, Self::Misplaced];

    /// Such as `local`.
    pub fn name(self) -> &'static str {
        ["usual", "turn", "local", "misplaced"][self as usize]
    }

    /// Its columns, in the table's order.
    pub fn columns(self) -> [Column; 8] {
        let kinds = match self {
            Self::Turn => [(Client::Turn, None), (Client::Turn, Some(Transport::Tcp))],
            _ => [(Client::Library, None), (Client::Webrtc, None)],
        };
        std::array::from_fn(|n| {
            let (client, transport) = kinds[n / 4];
            Column { set: self, client, transport, has_video: n & 2 > 0, is_on_radio: n & 1 > 0 }
        })
    }
}

impl FromStr for Set {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let unknown = || format!("the sets are {}", Self::ALL.map(Self::name).join(", "));
        Self::ALL.into_iter().find(|it| it.name() == name).ok_or_else(unknown)
    }
}

/// A kind of call. It displays as, and is parsed from, a name such as `webrtc-video-radio` or `turn-audio-clean-tcp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Column {
    /// The set that it is in.
    pub set: Set,
    client: Client,
    transport: Option<Transport>,
    has_video: bool,
    /// One party is on Wi-Fi, and the other on LTE.
    is_on_radio: bool,
}

impl Column {
    /// All of the usual set, in the table's order.
    pub fn all() -> [Self; 8] {
        Set::Usual.columns()
    }

    /// The column of the calls in the group with this name.
    pub(super) fn of_group(name: &str) -> Option<Self> {
        name.rsplit_once('-')?.0.parse().ok()
    }

    /// A group for each corridor, and one of short calls that may be anywhere.
    fn groups(self) -> impl Iterator<Item = Calls> {
        let [near, far] = if self.is_on_radio { ["wifi", "lte"] } else { ["clean"; 2] };
        let group = move |suffix: String, [from, to]: [&str; 2], guess: &str| Calls {
            name: format!("{self}-{suffix}"),
            count: if self.has_video { 3 } else { 4 },
            from: from.into(),
            to: if self.set == Set::Local { "same-site" } else { to }.into(),
            guessed_from: (self.set == Set::Misplaced).then(|| guess.into()),
            video_share: Some(self.has_video.into()),
            client: Some(self.client),
            transport: self.transport,
            access: Some(near.into()),
            far_access: Some(far.into()),
            ramp_s: Some(3.0),
            ..Calls::default()
        };
        let from = if self.set == Set::Misplaced { "frankfurt" } else { "any" };
        let short = Calls { mean_length_s: Some(20.0), ..group("short".into(), [from, "any"], "london") };
        let corridor = move |(mut ends, n): ([&str; 2], usize)| {
            // Calls within a site take the two ends in turn, since the sites that go dark are mostly far ends.
            ends.rotate_left(if self.set == Set::Local { n % 2 } else { 0 });
            group(format!("{n}"), ends, ends[1])
        };
        CORRIDORS.into_iter().zip(0..).map(corridor).chain([short])
    }
}

impl fmt::Display for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let client = ["library", "webrtc", "turn"][self.client as usize];
        let media = if self.has_video { "video" } else { "audio" };
        write!(f, "{client}-{media}-{}", if self.is_on_radio { "radio" } else { "clean" })?;
        match self.set {
            Set::Local | Set::Misplaced => write!(f, "-{}", self.set.name()),
            _ if self.transport.is_some() => f.write_str("-tcp"),
            _ => Ok(()),
        }
    }
}

impl FromStr for Column {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = || Set::ALL.into_iter().flat_map(Set::columns);
        let unknown =
            || format!("the columns are {}", Vec::from_iter(all().map(|it| it.to_string())).join(", "));
        all().find(|it| it.to_string() == name).ok_or_else(unknown)
    }
}

/// The scenario with the calls of every column of a `set`, and no fault.
pub fn quiet(seed: u64, set: Set) -> File {
    let world = World {
        sites: HUBS.into_iter().chain(OTHER_CITIES).collect(),
        relays_per_site: 3,
        relay_mbps: 1_000.0,
        link_mbps: LINK_MBPS,
        loss_percent: Some(0.05),
        jitter_ms: Some(1.0),
        ..World::default()
    };
    let calls = set.columns().into_iter().flat_map(Column::groups).collect();
    File { seed, duration_s: DURATION_S, world, profiles: last_miles(), calls, ..File::default() }
}

/// The name of the last mile that is like `usual`, but stalls for 120 ms in every second.
pub fn stalling(usual: &str) -> String {
    format!("{usual}-stalling")
}

/// These figures are assumed, and not measured.
fn last_miles() -> Vec<Access> {
    let radio = |name: &str, [delay_ms, jitter_ms, loss_percent, up_mbps, down_mbps]: [f64; 5]| Access {
        name: name.into(),
        delay_ms: Some(delay_ms),
        jitter_ms: Some(jitter_ms),
        loss_percent: Some(loss_percent),
        stall_ms: Some(50.0),
        stall_every_s: Some(10.0),
        up_mbps: Some(up_mbps),
        down_mbps: Some(down_mbps),
        ..Access::default()
    };
    let usual = [
        Access { name: "clean".into(), delay_ms: Some(10.0), ..Access::default() },
        Access { burst_ms: Some(10.0), ..radio("wifi", [5.0, 10.0, 0.3, 20.0, 50.0]) },
        Access { queue_ms: Some(500.0), ..radio("lte", [20.0, 20.0, 0.1, 8.0, 20.0]) },
    ];
    let and_stalling = |it: Access| {
        let name = stalling(&it.name);
        [it.clone(), Access { name, stall_ms: Some(120.0), stall_every_s: Some(1.0), ..it }]
    };
    usual.into_iter().flat_map(and_stalling).collect()
}
