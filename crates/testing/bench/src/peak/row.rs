//! A row's name, and the scenario that it stands for.

use std::fmt::{self, Write};
use std::str::FromStr;

use anyhow::{Context, Result, bail};

/// The rows that are run when none is named.
pub const USUAL_ROWS: [&str; 31] = [
    "two-crash",
    "two-isolate",
    "two-hiccup",
    "two-pause",
    "two-crash-video",
    "two-hiccup-video",
    "two-crash-webrtc",
    "two-isolate-webrtc",
    "two-hiccup-webrtc",
    "two-pause-webrtc",
    "two-crash-webrtc-video",
    "two-surge",
    "gateway-crash",
    "gateway-crash-webrtc-video",
    "link-cut",
    "link-cut-webrtc-video",
    "lone-hiccup",
    "lone-pause",
    "lone-theft",
    "one-overload-video",
    "one-double",
    "neighbour-dark",
    "three-crash",
    "three-hiccup",
    "three-crash-webrtc-video",
    "lanes-crash",
    "lanes-hiccup",
    "sites-dark",
    "sites-restart",
    "eight-crash",
    "eight-hiccup",
];

/// Most calls arrive over this time, in seconds.
const RAMP_S: f64 = 4.0;

/// The rest arrive over the 5 s after which a refused call is tried again, so that new calls never stop coming.
const RETRY_S: f64 = 5.0;

/// When the fault begins.
pub(super) const FAULT_S: f64 = RAMP_S + RETRY_S + 1.0;

/// The calls that arrive first and those that follow, as shares of the load that the relays were found to admit.
const OFFERED: [f64; 2] = [0.85, 0.4];

/// Where the relays are, and who calls whom.
#[derive(Debug, PartialEq)]
pub(super) struct World {
    name: &'static str,
    /// Each site and its relays. The last one has the mailbox.
    sites: &'static [(&'static str, u8)],
    lanes: u8,
    /// How many of the first sites are pinned, and how many of those have callers.
    pinned: usize,
    homes: usize,
    /// The two ends of each kind of call.
    calls: &'static [[&'static str; 2]],
    /// The relay that a fault strikes.
    victim: &'static str,
    /// Further tables of the scenario.
    more: &'static str,
}

/// London's callers call each other. Paris is only there to fall back on.
const SITE: World = World {
    name: "two",
    sites: &[("london", 2), ("paris", 2)],
    lanes: 1,
    pinned: 1,
    homes: 1,
    calls: &[["london", "london"]],
    victim: "london/0",
    more: "",
};

const LONE: World = World {
    name: "lone",
    sites: &[("london", 1), ("paris", 1)],
    pinned: 2,
    homes: 2,
    calls: &[["london", "paris"]],
    ..SITE
};

const NEIGHBOUR: World =
    World { name: "neighbour", calls: &[["london", "london"], ["paris", "paris"]], ..LONE };

static WORLDS: [World; 12] = [
    World { name: "one", sites: &[("london", 1)], ..SITE },
    SITE,
    World { name: "three", sites: &[("london", 3), ("paris", 2)], ..SITE },
    World { name: "eight", sites: &[("london", 8), ("paris", 2)], ..SITE },
    World { name: "sixty", sites: &[("london", 60), ("paris", 8)], victim: "busiest-edge", ..SITE },
    World { name: "lanes", lanes: 2, ..SITE },
    LONE,
    World { name: "eights", sites: &[("london", 8), ("paris", 8)], victim: "busiest-edge", ..LONE },
    World { name: "link", sites: &[("london", 1), ("paris", 1), ("frankfurt", 1)], pinned: 3, ..LONE },
    World {
        name: "gateway",
        sites: &[("london", 1), ("milan", 1), ("frankfurt", 2), ("dublin", 1)],
        pinned: 3,
        calls: &[["london", "milan"]],
        victim: "busiest-transit",
        more: "[[world.link]]\nbetween = ['london', 'milan']\nrtt_ms = 200\n",
        ..LONE
    },
    NEIGHBOUR,
    World { name: "sites", sites: &[("london", 2), ("paris", 2)], ..NEIGHBOUR },
];

/// What a row must show.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Aim {
    /// The calls that were hit stay usable, as do the bystanders, and every promise holds.
    Survive,
    /// Loss ends soon after the fault does.
    Recover,
    /// A lane that has so many times the work that it can do gives up video, and then whole calls.
    Shed(f64),
    /// The calls of the site that did not fail stay usable, as do those that it takes over.
    SpareNeighbour,
    /// Admitted calls stay usable, where nothing fails.
    SpareAdmitted,
}

/// What goes wrong.
#[derive(Debug, PartialEq)]
pub(super) struct Trouble {
    name: &'static str,
    /// The keys of its `[[fault]]`, if it has one. The target is the world's victim, unless they name another.
    keys: &'static str,
    /// How long the run goes on after it has begun. A second collapse has come 8 s after a first.
    then_s: f64,
    pub aim: Aim,
}

const fn trouble(name: &'static str, keys: &'static str, then_s: f64, aim: Aim) -> Trouble {
    Trouble { name, keys, then_s, aim }
}

static TROUBLES: [Trouble; 12] = [
    trouble("crash", "kind = 'crash'", 6.0, Aim::Survive),
    trouble("isolate", "kind = 'isolate'", 6.0, Aim::Survive),
    trouble("hiccup", "kind = 'pause'\nfor_s = 0.15", 11.0, Aim::Survive),
    trouble("pause", "kind = 'pause'\nfor_s = 3", 14.0, Aim::Survive),
    trouble("cut", "kind = 'cut'\ntarget = ['london', 'paris']", 6.0, Aim::Survive),
    trouble("theft", "kind = 'starve'\ncore_share = 0.25\nfor_s = 5", 16.0, Aim::Recover),
    trouble("overload", "kind = 'starve'\nload_share = 0.769\nfor_s = 5", 9.0, Aim::Shed(1.3)),
    trouble("double", "kind = 'starve'\nload_share = 0.5\nfor_s = 5", 9.0, Aim::Shed(2.0)),
    trouble("dark", "kind = 'outage'\ntarget = 'london'", 6.0, Aim::SpareNeighbour),
    trouble("restart", "kind = 'outage'\ntarget = 'london'\nfor_s = 3", 16.0, Aim::SpareNeighbour),
    trouble("surge", "", 11.0, Aim::SpareAdmitted),
    trouble("steady", "", 6.0, Aim::SpareAdmitted),
];

/// What both parties of each call run.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Client {
    Library,
    WebRtc,
    Turn,
    TurnOverTcp,
}

impl Client {
    /// What it adds to a row's name, and its keys in a scenario.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Library => ("", "client = 'library'"),
            Self::WebRtc => ("-webrtc", "client = 'webrtc'"),
            Self::Turn => ("-turn", "client = 'turn'"),
            Self::TurnOverTcp => ("-turn-tcp", "client = 'turn'\ntransport = 'tcp'"),
        }
    }
}

/// A world and its kind of calls: all that decides how many are admitted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setting {
    world: &'static World,
    client: Client,
    /// A quarter of the calls have video.
    pub(super) video: bool,
    /// Each relay has two floating addresses.
    floating: bool,
    /// Calls are placed on facing gateways, as the minting service does.
    placed: bool,
}

/// One measurement, named `WORLD-TROUBLE[-webrtc|-turn|-turn-tcp][-video][-floating][-placed]`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    /// What is measured.
    pub setting: Setting,
    pub(super) trouble: &'static Trouble,
}

impl Setting {
    /// The sites whose lanes have cores of their own.
    pub(super) fn pinned_sites(self) -> Vec<&'static str> {
        self.world.sites[..self.world.pinned].iter().map(|&(site, _)| site).collect()
    }

    /// The lanes that have callers.
    pub fn edge_lanes(self) -> usize {
        self.lanes_of(self.world.homes)
    }

    /// The fewest cores on which it is worth trying, and as many as it uses. Callers take up to twice as much time as
    /// their edges, and the emulated network and the relays that are not pinned need some too.
    pub fn cores(self) -> [usize; 2] {
        let pinned = self.lanes_of(self.world.pinned);
        let edges = self.edge_lanes() / self.relays_for_each_edge();
        [pinned + edges + 1, pinned + (5 * edges).div_ceil(2)]
    }

    /// A load to start the search from: somewhat more than a server of today admits.
    pub(super) fn first_guess(self) -> u32 {
        let each = if self.world.sites[0].1 == 1 { 1_400 } else { 900 };
        self.edge_lanes() as u32 * each / self.relays_for_each_edge() as u32 / if self.video { 2 } else { 1 }
    }

    /// A run with no fault, in which so many `calls` arrive.
    pub(super) fn probe(self, calls: u32) -> String {
        // A client by TURN may learn of a refusal only by giving up.
        let is_told = matches!(self.client, Client::Library | Client::WebRtc);
        let patience_s = if is_told { 0.0 } else { emulation::PATIENCE.as_millis_f64() / 1e3 };
        self.head(RAMP_S + 3.0 + patience_s) + &self.groups("first", calls, 0.0, RAMP_S + 2.5)
    }

    /// Between two large sites each call has two edges, and a lane has time for about half as many calls.
    fn relays_for_each_edge(self) -> usize {
        if self.world.homes > 1 && self.world.sites[0].1 > 4 { 2 } else { 1 }
    }

    fn lanes_of(self, sites: usize) -> usize {
        self.world.sites[..sites].iter().map(|&(_, relays)| usize::from(relays * self.world.lanes)).sum()
    }

    fn head(self, duration_s: f64) -> String {
        let World { sites, lanes, more, .. } = self.world;
        let names: Vec<_> = sites.iter().map(|(site, _)| site).collect();
        let store = sites[sites.len() - 1].0;
        let floating = if self.floating { "floating_addresses = 2\n" } else { "" };
        let mut text = format!(
            "duration_s = {duration_s}\n\n[world]\nsites = {names:?}\nrelays_per_site = 1\nlanes = {lanes}\n\
             relay_mbps = 25000\nlink_mbps = 25000\nstores = [['{store}']]\n{floating}{more}"
        );
        for (site, relays) in *sites {
            let _ = write!(text, "[[world.site]]\nname = '{site}'\nrelays = {relays}\n");
        }
        text
    }

    /// So many `calls` in all, in one group for each kind. A group's name begins with its callers' site.
    fn groups(self, name: &str, calls: u32, start_s: f64, ramp_s: f64) -> String {
        let count = calls.div_ceil(self.world.calls.len() as u32);
        let (_, client) = self.client.words();
        let video_share = if self.video { 0.25 } else { 0.0 };
        let placed = if self.placed { "on_gateways = true\n" } else { "" };
        let group = |[from, to]: &[&str; 2]| {
            format!(
                "\n[[calls]]\nname = '{from}-{name}'\ncount = {count}\nfrom = '{from}'\nto = '{to}'\n\
                 {client}\nvideo_share = {video_share}\nstart_s = {start_s}\nramp_s = {ramp_s}\n\
                 control_per_s = 0.033\n{placed}"
            )
        };
        self.world.calls.iter().map(group).collect()
    }

    fn suffix(self) -> String {
        [
            self.client.words().0,
            if self.video { "-video" } else { "" },
            if self.floating { "-floating" } else { "" },
            if self.placed { "-placed" } else { "" },
        ]
        .concat()
    }
}

impl Row {
    /// Its scenario, for relays that admit about `limit` calls.
    pub(super) fn scenario(self, limit: u32) -> String {
        let (setting, Trouble { name, keys, then_s, .. }) = (self.setting, self.trouble);
        let [first, more] = Self::waves(limit);
        let mut text = setting.head(FAULT_S + then_s)
            + &setting.groups("first", first, 0.0, RAMP_S)
            + &setting.groups("more", more, RAMP_S, RETRY_S);
        if *name == "surge" {
            // Calls that last three minutes would bring a 36th as many in this time.
            text += &setting.groups("surge", limit, FAULT_S, RETRY_S);
        }
        if !keys.is_empty() {
            let _ = write!(text, "\n[[fault]]\nat_s = {FAULT_S}\n{keys}\n");
        }
        if !keys.is_empty() && !keys.contains("target") {
            let _ = writeln!(text, "target = '{}'", setting.world.victim);
        }
        text
    }

    /// The calls that have been offered when the fault begins.
    pub(super) fn offered(limit: u32) -> u32 {
        Self::waves(limit).iter().sum()
    }

    /// Whether its fault strikes a relay whose callers have no sibling to go to.
    pub(super) fn strikes_a_lone_edge(self) -> bool {
        let world = self.setting.world;
        !self.trouble.keys.contains("target") && world.victim == SITE.victim && world.sites[0].1 == 1
    }

    fn waves(limit: u32) -> [u32; 2] {
        OFFERED.map(|share| (f64::from(limit) * share).ceil() as u32)
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.world.name, self.suffix())
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}{}", self.setting.world.name, self.trouble.name, self.setting.suffix()))
    }
}

impl FromStr for Row {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let mut words = name.split('-');
        let world = find("world", words.next(), &WORLDS, |world| world.name)?;
        let trouble = find("trouble", words.next(), &TROUBLES, |trouble| trouble.name)?;
        let mut setting =
            Setting { world, client: Client::Library, video: false, floating: false, placed: false };
        for word in words {
            match (word, setting.client) {
                ("webrtc", Client::Library) => setting.client = Client::WebRtc,
                ("turn", Client::Library) => setting.client = Client::Turn,
                ("tcp", Client::Turn) => setting.client = Client::TurnOverTcp,
                ("video", _) => setting.video = true,
                ("floating", _) => setting.floating = true,
                ("placed", _) => setting.placed = true,
                _ => bail!(
                    "only one of -webrtc, -turn and -turn-tcp may follow the trouble, and -video, -floating and -placed"
                ),
            }
        }
        Ok(Self { setting, trouble })
    }
}

fn find<T>(what: &str, word: Option<&str>, all: &'static [T], name: fn(&T) -> &str) -> Result<&'static T> {
    all.iter().find(|&it| Some(name(it)) == word).with_context(|| {
        let known = all.iter().map(name).collect::<Vec<_>>().join(", ");
        format!("a row is WORLD-TROUBLE, such as two-crash, and its {what} is one of: {known}")
    })
}
