//! The sites of one scenario, and the links between them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Rate, RelayId, SiteId, Span};

use crate::error::{Key, Mistake};
use crate::file::{self, Names};
use crate::{Atlas, Buffer, BufferKeys, City, Profile};

/// The one-way delay between two machines of one site.
pub const INSIDE_SITE: Span = Span::from_micros(200);

/// A store cell keeps a quorum when one of this many nodes is lost.
pub const CELL_NODES: usize = 3;

/// The world before any fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct World {
    /// Where the round trips come from, for reports.
    pub origin: String,
    /// Indexed by [`SiteId`], in the order that the scenario lists them.
    pub sites: Vec<Site>,
    /// One way between a caller and its own site.
    pub access: Span,
    /// The kinds of last mile, by [`ProfileId`]. The last is the plain one, which has only the delay `access`.
    pub profiles: Vec<Profile>,
    /// The sites of each store cell's nodes.
    pub stores: Vec<Vec<SiteId>>,
    /// The share of a core that each relay gets in the simulator, if its host is short of them.
    pub core_share: Option<f64>,
    /// In the simulator, each lane is a model of a real one at this scale: so much of its speed, and of its socket.
    #[serde(default)]
    pub host_scale: Option<f64>,
    /// How many floating addresses each relay has.
    #[serde(default)]
    pub floating_addresses: u8,
    /// What several links share, in order of name.
    pub risks: Vec<Risk>,
    links: Vec<Link>,
}

/// The index of a kind of last mile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProfileId(pub usize);

/// A city with relays in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// Its name, place and weight.
    pub city: City,
    /// How many relays it has.
    pub relays: u8,
    /// How many of the last are drained.
    pub drained: u8,
    /// What each of them may send.
    pub relay_rate: Rate,
    /// How many lanes its relays run, by turns. It is empty if the scenario does not say.
    lanes: Vec<u8>,
}

/// One direction between two sites. Both directions are alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// One way.
    pub delay: Span,
    /// Its capacity.
    pub rate: Rate,
    /// The share of datagrams that it loses, from 0 to 1.
    pub loss: f64,
    /// How much the delay varies.
    pub jitter: Span,
    /// What happens to traffic above its capacity.
    pub buffer: Buffer,
    /// What a byte costs on it. The usual price is 1.
    pub price: f64,
}

/// A shared-risk link group: links that fail together, such as those in one cable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Risk {
    /// Its name in `risks`.
    pub name: String,
    /// Its links, each as (lower site, higher site).
    pub links: BTreeSet<(SiteId, SiteId)>,
}

impl Risk {
    /// Whether the link between two sites, in either order, is one of its own.
    pub fn covers(&self, a: SiteId, b: SiteId) -> bool {
        self.links.contains(&(a.min(b), a.max(b)))
    }
}

impl Link {
    /// This link, changed by the keys of a `[[world.link]]` other than its round trip and its risks.
    fn with(self, file: &file::Link, key: &Key) -> Result<Self, Mistake> {
        Ok(Self {
            rate: file.mbps.map_or(Ok(self.rate), |n| key.at("mbps").link_mbps(n))?,
            loss: file.loss_percent.map_or(Ok(self.loss), |n| key.at("loss_percent").percent(n))?,
            buffer: self.buffer.with(BufferKeys::resolve(key, file.queue, file.queue_ms)?),
            price: file.price.map_or(Ok(self.price), |n| key.at("price").within(n, 0.0, 1e6))?,
            ..self
        })
    }
}

impl World {
    /// Every site.
    pub fn ids(&self) -> impl Iterator<Item = SiteId> + Clone + use<> {
        (0..self.sites.len()).map(|index| SiteId(index as u8))
    }

    /// Every relay.
    pub fn relays(&self) -> impl Iterator<Item = RelayId> + '_ {
        self.ids().flat_map(|site| (0..self.site(site).relays).map(move |index| RelayId { site, index }))
    }

    /// One site.
    pub fn site(&self, id: SiteId) -> &Site {
        &self.sites[id.index()]
    }

    /// Whether the directory lists a relay as drained.
    pub fn is_drained(&self, relay: RelayId) -> bool {
        self.site(relay.site).relays - relay.index <= self.site(relay.site).drained
    }

    /// A site's name.
    pub fn name(&self, id: SiteId) -> &str {
        &self.site(id).city.name
    }

    /// A relay's name, such as `london/2`.
    pub fn relay_name(&self, id: RelayId) -> String {
        format!("{}/{}", self.name(id.site), id.index)
    }

    /// The site of that name.
    pub fn find(&self, name: &str) -> Option<SiteId> {
        self.ids().find(|&id| self.name(id) == name)
    }

    /// The relay of that name.
    pub fn find_relay(&self, name: &str) -> Option<RelayId> {
        let (site, index) = name.split_once('/')?;
        let (site, index) = (self.find(site)?, index.parse().ok()?);
        (index < self.site(site).relays).then_some(RelayId { site, index })
    }

    /// The link from one site to another. From a site to itself it is [`INSIDE_SITE`], and has no limit.
    pub fn link(&self, from: SiteId, to: SiteId) -> &Link {
        &self.links[from.index() * self.sites.len() + to.index()]
    }

    /// Gives every link another one-way `delay`. `origin` says where those come from.
    pub fn set_delays(&mut self, origin: &str, delay: impl Fn(SiteId, SiteId) -> Span) {
        let ids = self.ids();
        let pairs = ids.clone().flat_map(|from| ids.clone().map(move |to| (from, to)));
        for ((from, to), link) in pairs.zip(&mut self.links).filter(|((from, to), _)| from != to) {
            link.delay = delay(from, to);
        }
        self.origin = origin.into();
    }

    /// One kind of last mile.
    pub fn profile(&self, id: ProfileId) -> &Profile {
        &self.profiles[id.0]
    }

    /// The delay that every last mile has. Runners impose it, and each party's own last mile adds the rest.
    pub fn shortest_access(&self) -> Span {
        self.profiles.iter().map(|profile| profile.delay).fold(self.access, Span::min).max(INSIDE_SITE)
    }

    /// The last mile of that name, or else the plain one.
    pub(crate) fn profile_named(&self, name: Option<&str>, key: &Key) -> Result<ProfileId, Mistake> {
        let named = &self.profiles[..self.profiles.len() - 1];
        let Some(name) = name else { return Ok(ProfileId(named.len())) };
        let names = || named.iter().map(|profile| profile.name.as_str());
        names()
            .position(|it| it == name)
            .map(ProfileId)
            .ok_or_else(|| key.unknown("[[access]]", name, names()))
    }

    /// How many lanes `relay` runs, if the scenario says.
    pub fn lanes(&self, relay: RelayId) -> Option<u8> {
        self.site(relay.site).lanes.iter().copied().cycle().nth(relay.index.into())
    }

    pub(crate) fn resolve(file: &file::World, atlas: &Atlas) -> Result<Self, Mistake> {
        let key = Key::top("world");
        let cities = pick_cities(&file.sites, &key.at("sites"), atlas)?;
        let relays = at_least_one(&key.at("relays_per_site"), file.relays_per_site)?;
        let relay_rate = key.at("relay_mbps").mbps(file.relay_mbps)?;
        let lanes =
            Vec::from_iter(file.lanes.map(|lanes| at_least_one(&key.at("lanes"), lanes)).transpose()?);
        let most_weight =
            file.most_weight.map_or(Ok(f64::INFINITY), |it| key.at("most_weight").within(it, 1e-3, 1e12))?;
        let site = |&city: &usize| Site {
            city: City { weight: atlas.cities[city].weight.min(most_weight), ..atlas.cities[city].clone() },
            relays,
            relay_rate,
            drained: 0,
            lanes: lanes.clone(),
        };
        let mut world = Self {
            origin: atlas.origin.clone(),
            sites: cities.iter().map(site).collect(),
            access: key.at("access_ms").millis(file.access_ms.unwrap_or(10.0))?,
            profiles: Vec::new(),
            stores: Vec::new(),
            core_share: file.core_share.map(|it| key.at("core_share").within(it, 0.001, 1.0)).transpose()?,
            host_scale: match (file.host_scale, file.core_share) {
                (Some(_), Some(_)) => {
                    let problem = "`host_scale` and `core_share` both say how fast a host is";
                    return Err(key.at("host_scale").mistake(problem, "remove `core_share`"));
                }
                (scale, _) => scale.map(|it| key.at("host_scale").within(it, 0.01, 1.0)).transpose()?,
            },
            floating_addresses: key.at("floating_addresses").within(
                file.floating_addresses.unwrap_or(0).into(),
                0.0,
                wire::Floating::MOST_PER_RELAY as f64,
            )? as u8,
            risks: Vec::new(),
            links: Vec::new(),
        };
        for (index, site) in file.site_overrides.iter().enumerate() {
            world.override_site(site, &key.at("site").at(index))?;
        }
        world.links = world.lay_links(file, &key, |a, b| atlas.rtt(cities[a.index()], cities[b.index()]))?;
        world.risks = world.gather_risks(file, &key)?;
        world.stores = world.place_stores(file, &key.at("stores"))?;
        Ok(world)
    }

    pub(crate) fn site_named(&self, name: &str, key: &Key) -> Result<SiteId, Mistake> {
        self.find(name).ok_or_else(|| key.unknown("site", name, self.ids().map(|id| self.name(id))))
    }

    pub(crate) fn pair_named(&self, names: &Names, key: &Key) -> Result<[SiteId; 2], Mistake> {
        match names.as_slice() {
            [a, b] if a != b => Ok([self.site_named(a, &key.at(0))?, self.site_named(b, &key.at(1))?]),
            _ => Err(key.mistake("a link joins two different sites", r#"write ["london", "new-york"]"#)),
        }
    }

    /// The sites meant by names of sites, names of continents and "any". There is at least one.
    pub(crate) fn region_named(&self, names: &Names, key: &Key) -> Result<Vec<SiteId>, Mistake> {
        let mut region = BTreeSet::new();
        for (index, name) in names.as_slice().iter().enumerate() {
            let words = |id| ["any", self.name(id), &self.site(id).city.continent];
            let meant: Vec<_> = self.ids().filter(|&id| words(id).contains(&name.as_str())).collect();
            let is_continent = Atlas::built_in().cities.iter().any(|city| city.continent == *name);
            if meant.is_empty() && !is_continent {
                let known: BTreeSet<_> = self.ids().flat_map(words).collect();
                return Err(key.at(index).unknown("site or continent", name, known));
            }
            region.extend(meant);
        }
        if region.is_empty() {
            return Err(key.mistake("none of the world's sites is there", "name one of world.sites"));
        }
        Ok(region.into_iter().collect())
    }

    fn override_site(&mut self, file: &file::Site, key: &Key) -> Result<(), Mistake> {
        let id = self.site_named(&file.name, &key.at("name"))?;
        let site = &mut self.sites[id.index()];
        site.relays = file.relays.map_or(Ok(site.relays), |n| at_least_one(&key.at("relays"), n))?;
        site.drained = file.drained.unwrap_or(site.drained);
        if !file.lanes.is_empty() {
            site.lanes =
                file.lanes.iter().map(|&n| at_least_one(&key.at("lanes"), n)).collect::<Result<_, _>>()?;
        }
        site.relay_rate = file.relay_mbps.map_or(Ok(site.relay_rate), |n| key.at("relay_mbps").mbps(n))?;
        Ok(())
    }

    fn lay_links(
        &self,
        file: &file::World,
        key: &Key,
        known_rtt: impl Fn(SiteId, SiteId) -> Option<Span>,
    ) -> Result<Vec<Link>, Mistake> {
        let usual = Link {
            delay: Span::ZERO,
            rate: key.at("link_mbps").link_mbps(file.link_mbps)?,
            loss: key.at("loss_percent").percent(file.loss_percent.unwrap_or(0.0))?,
            jitter: key.at("jitter_ms").millis(file.jitter_ms.unwrap_or(0.0))?,
            buffer: Buffer::default().with(BufferKeys::resolve(key, file.queue, file.queue_ms)?),
            price: 1.0,
        };
        let inside =
            Link { delay: INSIDE_SITE, rate: Rate(u64::MAX), loss: 0.0, jitter: Span::ZERO, ..usual };
        let pairs = || self.ids().flat_map(|a| self.ids().map(move |b| (a, b)));
        let mut links: Vec<_> = pairs().map(|(a, b)| (known_rtt(a, b), usual)).collect();
        for (index, change) in file.links.iter().enumerate() {
            let key = key.at("link").at(index);
            let [a, b] = self.pair_named(&change.between, &key.at("between"))?.map(SiteId::index);
            for at in [a * self.sites.len() + b, b * self.sites.len() + a] {
                let (rtt, link) = &mut links[at];
                *rtt = change.rtt_ms.map(|n| key.at("rtt_ms").millis(n)).transpose()?.or(*rtt);
                *link = link.with(change, &key)?;
            }
        }
        let finish = |((a, b), (rtt, link)): (_, (Option<Span>, Link))| match rtt {
            _ if a == b => Ok(inside),
            Some(rtt) if link.rate == Rate::ZERO => Ok(Link { delay: rtt / 2, loss: 1.0, ..link }),
            Some(rtt) => Ok(Link { delay: rtt / 2, ..link }),
            None => Err(key.at("sites").mistake(
                format!("no round trip is known between {} and {}", self.name(a), self.name(b)),
                "add it to rtt.csv, or give rtt_ms in a [[world.link]]",
            )),
        };
        pairs().zip(links).map(finish).collect()
    }

    fn gather_risks(&self, file: &file::World, key: &Key) -> Result<Vec<Risk>, Mistake> {
        let mut risks = BTreeMap::<&String, BTreeSet<_>>::new();
        for (index, link) in file.links.iter().enumerate() {
            let [a, b] = self.pair_named(&link.between, &key.at("link").at(index).at("between"))?;
            for name in &link.risks {
                risks.entry(name).or_default().insert((a.min(b), a.max(b)));
            }
        }
        Ok(risks.into_iter().map(|(name, links)| Risk { name: name.clone(), links }).collect())
    }

    fn place_stores(&self, file: &file::World, key: &Key) -> Result<Vec<Vec<SiteId>>, Mistake> {
        match &file.stores {
            Some(cells) if cells.is_empty() || cells.iter().any(Vec::is_empty) => Err(key.mistake(
                "control messages need a cell, and a cell needs a site",
                r#"write [["london", "paris", "new-york"]], or leave `stores` out"#,
            )),
            Some(cells) => {
                let cell =
                    |names: &Vec<String>| names.iter().map(|name| self.site_named(name, key)).collect();
                cells.iter().map(cell).collect()
            }
            None if file.sites.single() == Some("all") => {
                let continents: BTreeSet<_> = self.sites.iter().map(|site| &site.city.continent).collect();
                Ok(continents.into_iter().map(|continent| self.heaviest_in(continent)).collect())
            }
            None => Ok(vec![self.ids().take(CELL_NODES).collect()]),
        }
    }

    fn heaviest_in(&self, continent: &str) -> Vec<SiteId> {
        let mut sites: Vec<_> = self.ids().filter(|&id| self.site(id).city.continent == continent).collect();
        sites.sort_by(|&a, &b| self.site(b).city.weight.total_cmp(&self.site(a).city.weight));
        sites.truncate(CELL_NODES);
        sites
    }
}

fn at_least_one(key: &Key, count: u8) -> Result<u8, Mistake> {
    key.within(count.into(), 1.0, u8::MAX.into()).map(|_| count)
}

/// The indices in the atlas of the cities that `names` lists.
fn pick_cities(names: &Names, key: &Key, atlas: &Atlas) -> Result<Vec<usize>, Mistake> {
    let known = || atlas.cities.iter().map(|city| city.name.as_str());
    let mut cities = Vec::new();
    if names.single() == Some("all") {
        cities.extend(0..atlas.cities.len());
    } else {
        for (index, name) in names.as_slice().iter().enumerate() {
            let unknown = || key.at(index).unknown("site", name, known());
            let city = known().position(|known| known == name).ok_or_else(unknown)?;
            if cities.contains(&city) {
                return Err(key.at(index).mistake(format!("\"{name}\" is listed twice"), "remove one"));
            }
            cities.push(city);
        }
    }
    if !(1..=usize::from(u8::MAX)).contains(&cities.len()) {
        return Err(key.mistake(format!("a world can't have {} sites", cities.len()), "list 1 to 255"));
    }
    Ok(cities)
}
