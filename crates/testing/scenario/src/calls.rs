//! Groups of calls.

use serde::{Deserialize, Serialize};
use wire::{Deadline, SiteId, Span, VideoRate};

use crate::error::{Key, Mistake};
use crate::{Client, ProfileId, Transport, World, file};

/// Calls that are alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// Its name in faults and in the report.
    pub name: String,
    /// The concurrent calls that it tries to keep up.
    pub count: u32,
    /// Where party A may be.
    pub from: Vec<SiteId>,
    /// Where party B may be.
    pub to: Destination,
    /// The share of its calls that have video.
    pub video_share: f64,
    /// When the first call arrives.
    pub start: Span,
    /// What the arrivals are spread over.
    pub ramp: Span,
    /// The mean of its exponential lengths. Without one, calls last to the end.
    pub mean_length: Option<Span>,
    /// Control messages a second from each party.
    pub control_per_s: f64,
    /// The last miles of parties A and B.
    pub access: [ProfileId; 2],
    /// The homes that their credentials name, wherever they really are.
    pub guessed_homes: [Option<SiteId>; 2],
    /// Whether their names are drawn as the minting service draws them, to make their edges gateways.
    #[serde(default)]
    pub on_gateways: bool,
    /// What both parties run.
    pub client: Client,
    /// What they reach their TURN servers by.
    #[serde(default)]
    pub transport: Transport,
    /// What each party's video sends at its full rate.
    pub video_rate: VideoRate,
    /// If a video call begins as audio: how long after admission it asks for its video.
    pub video_from: Option<Span>,
    /// Whether its apps go on sending at their full rate, whatever they are told.
    pub ignores_rate: bool,
    /// What its tokens ask for.
    #[serde(default)]
    pub deadline: Deadline,
}

/// Where a call's second party is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Destination {
    /// At one of these sites, which may be the first party's.
    Among(Vec<SiteId>),
    /// At the first party's site.
    SameSite,
    /// On the first party's continent.
    SameContinent,
}

impl Group {
    /// The sites of one call's parties, by weight, from two random numbers that are even from 0 to 1.
    pub fn draw_sites(&self, world: &World, [first, second]: [f64; 2]) -> [SiteId; 2] {
        let from = draw(world, self.from.iter().copied(), first);
        let to = match &self.to {
            Destination::Among(sites) => draw(world, sites.iter().copied(), second),
            Destination::SameSite => from,
            Destination::SameContinent => {
                let continent = |id| &world.site(id).city.continent;
                let near: Vec<_> = world.ids().filter(|&id| continent(id) == continent(from)).collect();
                draw(world, near.iter().copied(), second)
            }
        };
        [from, to]
    }

    pub(crate) fn resolve_all(files: &[file::Calls], world: &World) -> Result<Vec<Self>, Mistake> {
        let mut groups: Vec<Self> = Vec::new();
        for (index, file) in files.iter().enumerate() {
            let key = Key::top("calls").at(index);
            if groups.iter().any(|group| group.name == file.name) {
                let problem = format!("two groups are named \"{}\"", file.name);
                return Err(key.at("name").mistake(problem, "rename one"));
            }
            groups.push(Self::resolve(file, &key, world)?);
        }
        Ok(groups)
    }

    fn resolve(file: &file::Calls, key: &Key, world: &World) -> Result<Self, Mistake> {
        if file.name.is_empty() || file.name.contains('.') {
            return Err(key
                .at("name")
                .mistake("a group's name is part of report keys", "use one without dots"));
        }
        if file.transport == Some(Transport::Tcp) && file.client != Some(Client::Turn) {
            let problem = "only a client by TURN can be played over TCP";
            return Err(key.at("transport").mistake(problem, "add client = \"turn\", or leave this out"));
        }
        let guess = |site: &Option<String>, name| {
            site.as_ref().map(|it| world.site_named(it, &key.at(name))).transpose()
        };
        Ok(Self {
            name: file.name.clone(),
            count: file.count,
            from: world.region_named(&file.from, &key.at("from"))?,
            to: match file.to.single() {
                Some("same-site") => Destination::SameSite,
                Some("same-continent") => Destination::SameContinent,
                _ => Destination::Among(world.region_named(&file.to, &key.at("to"))?),
            },
            video_share: key.at("video_share").share(file.video_share.unwrap_or(0.0))?,
            start: key.at("start_s").seconds(file.start_s.unwrap_or(0.0))?,
            ramp: key.at("ramp_s").seconds(file.ramp_s.unwrap_or(5.0))?,
            mean_length: file.mean_length_s.map(|n| key.at("mean_length_s").period(n)).transpose()?,
            control_per_s: key.at("control_per_s").within(file.control_per_s.unwrap_or(0.1), 0.0, 1e4)?,
            access: [
                world.profile_named(file.access.as_deref(), &key.at("access"))?,
                world.profile_named(file.far_access.as_deref(), &key.at("far_access"))?,
            ],
            guessed_homes: [
                guess(&file.guessed_from, "guessed_from")?,
                guess(&file.guessed_to, "guessed_to")?,
            ],
            on_gateways: file.on_gateways.unwrap_or(false),
            client: file.client.unwrap_or_default(),
            transport: file.transport.unwrap_or_default(),
            video_rate: video_rate(file.video_mbps, &key.at("video_mbps"))?,
            deadline: file.deadline_ms.unwrap_or_default(),
            ignores_rate: file.ignores_rate.unwrap_or(false),
            video_from: file.video_from_s.map(|n| key.at("video_from_s").seconds(n)).transpose()?,
        })
    }
}

fn video_rate(mbps: Option<f64>, key: &Key) -> Result<VideoRate, Mistake> {
    let Some(mbps) = mbps else { return Ok(VideoRate::USUAL) };
    let [least, most] = [VideoRate::LEAST, VideoRate::MOST].map(|video| video.payload().as_mbps());
    Ok(VideoRate((key.within(mbps, least, most)? * 1e3).round() as u32))
}

fn draw(world: &World, sites: impl Iterator<Item = SiteId> + Clone, random: f64) -> SiteId {
    let weight = |id| world.site(id).city.weight;
    let mut left = random * sites.clone().map(weight).sum::<f64>();
    let chosen = sites.clone().find(|&id| {
        left -= weight(id);
        left < 0.0
    });
    chosen.or_else(|| sites.last()).expect("a region has a site")
}
