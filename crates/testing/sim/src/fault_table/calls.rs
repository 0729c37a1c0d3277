//! The table's columns, and the world and the calls that all its rows share.

use std::fmt;
use std::str::FromStr;

use scenario::Client;
use scenario::file::{Access, Calls, File, World};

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

/// A kind of call. It displays as, and is parsed from, a name such as `webrtc-video-radio`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Column {
    is_webrtc: bool,
    has_video: bool,
    /// One party is on Wi-Fi, and the other on LTE.
    is_on_radio: bool,
}

impl Column {
    /// All eight, in the table's order.
    pub fn all() -> [Self; 8] {
        std::array::from_fn(|n| Self { is_webrtc: n & 4 > 0, has_video: n & 2 > 0, is_on_radio: n & 1 > 0 })
    }

    /// The column of the calls in the group with this name.
    pub(super) fn of_group(name: &str) -> Option<Self> {
        name.rsplit_once('-')?.0.parse().ok()
    }

    /// A group for each corridor, and one of short calls between any two cities.
    fn groups(self) -> impl Iterator<Item = Calls> {
        let [near, far] = if self.is_on_radio { ["wifi", "lte"] } else { ["clean"; 2] };
        let group = move |suffix: String, [from, to]: [&str; 2]| Calls {
            name: format!("{self}-{suffix}"),
            count: if self.has_video { 3 } else { 4 },
            from: from.into(),
            to: to.into(),
            video_share: Some(self.has_video.into()),
            client: Some(if self.is_webrtc { Client::Webrtc } else { Client::Library }),
            access: Some(near.into()),
            far_access: Some(far.into()),
            ramp_s: Some(3.0),
            ..Calls::default()
        };
        let short = Calls { mean_length_s: Some(20.0), ..group("short".into(), ["any"; 2]) };
        CORRIDORS.into_iter().zip(0..).map(move |(ends, n)| group(format!("{n}"), ends)).chain([short])
    }
}

impl fmt::Display for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let client = if self.is_webrtc { "webrtc" } else { "library" };
        let media = if self.has_video { "video" } else { "audio" };
        write!(f, "{client}-{media}-{}", if self.is_on_radio { "radio" } else { "clean" })
    }
}

impl FromStr for Column {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let unknown = || format!("the columns are {}", Self::all().map(|it| it.to_string()).join(", "));
        Self::all().into_iter().find(|it| it.to_string() == name).ok_or_else(unknown)
    }
}

/// The scenario with every column's calls, and no fault.
pub fn quiet(seed: u64) -> File {
    let world = World {
        sites: HUBS.into_iter().chain(OTHER_CITIES).collect(),
        relays_per_site: 3,
        relay_mbps: 1_000.0,
        link_mbps: LINK_MBPS,
        loss_percent: Some(0.05),
        jitter_ms: Some(1.0),
        ..World::default()
    };
    let calls = Column::all().into_iter().flat_map(Column::groups).collect();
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
