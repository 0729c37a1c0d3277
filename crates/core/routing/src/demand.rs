//! Demand: the bandwidth that a route needs on each link and site, now and after each single failure.

use serde::{Deserialize, Serialize};
use wire::{Directory, Route, SiteId, VideoRate};

/// Something with limited capacity, on which bandwidth is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// A site's relays, taken together.
    Site(SiteId),
    /// One direction of a link.
    Link(SiteId, SiteId),
}

impl Resource {
    /// Its name, for people.
    pub fn name(self, directory: &Directory) -> String {
        let name = |site| directory.site_name(site);
        match self {
            Self::Site(site) => format!("the relays at {}", name(site)),
            Self::Link(from, to) => format!("the link from {} to {}", name(from), name(to)),
        }
    }

    /// The site whose leader keeps its ledger.
    pub fn owner(self) -> SiteId {
        let (Self::Site(site) | Self::Link(site, _)) = self;
        site
    }
}

/// A single failure that sends calls to their backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Risk {
    /// A site that calls pass through.
    Site(SiteId),
    /// A link, in both directions; the lower site is named first.
    Link(SiteId, SiteId),
    /// A shared-risk link group, by its place in the directory.
    Group(u16),
}

impl Risk {
    /// No failure, but the end of one: it stands for what displaced calls will need when they go back.
    pub(crate) const RETURN: Self = Self::Group(u16::MAX);
}

/// Which path of a route uses a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The one in use.
    Primary,
    /// The one in reserve.
    Backup,
}

/// A route, and the video rate reserved on it. Audio is always included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The primary and backup paths.
    pub route: Route,
    /// The video rate.
    pub video: VideoRate,
}

impl Reservation {
    /// Which of its paths uses `resource`, if either does.
    pub fn role_on(&self, resource: Resource) -> Option<Role> {
        let uses = |path| resources(path).any(|it| it == resource);
        let in_reserve = || self.route.backup.as_ref().is_some_and(uses).then_some(Role::Backup);
        uses(&self.route.primary).then_some(Role::Primary).or_else(in_reserve)
    }
}

/// A count of one-way streams. It is not kept as bandwidth, so that sums stay correct when a reload changes the
/// bandwidth model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Streams of audio alone.
    pub audio: i32,
    /// Streams of audio and video.
    pub video: i32,
    /// The sum of their video rates.
    pub video_kbps: i32,
}

impl Load {
    /// One stream with this much video.
    pub fn of(video: VideoRate) -> Self {
        let video_kbps = video.min(VideoRate::MOST).0 as i32;
        Self { audio: (!video.is_some()).into(), video: video.is_some().into(), video_kbps }
    }

    /// Adds `other` if `sign` is 1, and takes it away if it is -1.
    pub fn adjust(&mut self, other: Self, sign: i32) {
        *self = self.combine(other, |count, by| count.wrapping_add(by.wrapping_mul(sign)));
    }

    /// Applies `each` to the matching fields of two loads.
    pub(crate) fn combine(self, other: Self, each: impl Fn(i32, i32) -> i32) -> Self {
        Self {
            audio: each(self.audio, other.audio),
            video: each(self.video, other.video),
            video_kbps: each(self.video_kbps, other.video_kbps),
        }
    }
}

/// What some calls need of one resource. Backups share bandwidth if no single failure activates them together, as in
/// shared mesh protection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The load while nothing has failed.
    pub primary: Load,
    /// The extra load after each failure. In a sum of demands the list is sorted by risk, and is usually short.
    pub backups: Vec<(Risk, Load)>,
}

impl Demand {
    /// The demand of one reservation on each resource that it uses.
    pub(crate) fn of(
        Reservation { route, video }: Reservation,
    ) -> impl Iterator<Item = (Resource, Role, Self)> {
        let load = Load::of(video);
        let (primary, backup) = (route.primary, route.backup.unwrap_or_default());
        let links = primary.links().map(|(a, b)| Risk::Link(a.min(b), a.max(b)));
        let sites = primary.transit().iter().filter(|site| !backup.transit().contains(site));
        let risks = links.chain(sites.copied().map(Risk::Site));
        let now = Self { primary: load, backups: Vec::new() };
        let later = Self { primary: Load::default(), backups: risks.map(|risk| (risk, load)).collect() };

        let mut uses: Vec<_> = resources(&primary).map(|resource| (resource, Role::Primary)).collect();
        let in_reserve =
            resources(&backup).filter(|&resource| !resources(&primary).any(|used| used == resource));
        uses.extend(in_reserve.map(|resource| (resource, Role::Backup)));
        uses.into_iter().map(move |(resource, role)| {
            (resource, role, if role == Role::Primary { &now } else { &later }.clone())
        })
    }

    /// Adds `other` if `sign` is 1, and takes it away if it is -1.
    pub(crate) fn adjust(&mut self, other: &Self, sign: i32) {
        self.primary.adjust(other.primary, sign);
        for &(risk, load) in &other.backups {
            let place = self.place_of(risk).unwrap_or_else(|place| {
                self.backups.insert(place, (risk, Load::default()));
                place
            });
            let sum = &mut self.backups[place].1;
            sum.adjust(load, sign);
            if *sum == Load::default() {
                self.backups.remove(place);
            }
        }
    }

    /// Adds an entry for each shared-risk link group, whose failure activates the backups of all its links at once.
    /// Edges name only links and sites, and the site leader adds the groups, which keeps refreshes small.
    pub(crate) fn with_shared_risks(mut self, resource: Resource, directory: &Directory) -> Self {
        for (group, links) in (0..).zip(directory.risks.values()) {
            let is_lost_too =
                matches!(resource, Resource::Link(a, b) if links.contains(&(a.min(b), a.max(b))));
            let mut sum = Load::default();
            for &(risk, load) in &self.backups {
                if matches!(risk, Risk::Link(a, b) if links.contains(&(a, b))) {
                    sum.adjust(load, 1);
                }
            }
            if sum != Load::default() && !is_lost_too {
                self.backups.push((Risk::Group(group), sum));
            }
        }
        self
    }

    /// The extra load after each failure.
    pub(crate) fn triggered(&self) -> impl Iterator<Item = &Load> {
        self.backups.iter().filter(|&&(risk, _)| risk != Risk::RETURN).map(|(_, load)| load)
    }

    /// This total as a new call must see it: with the calls back that are displaced from `resource`.
    pub(crate) fn after_return(&self, resource: Resource) -> Option<Self> {
        let is_return =
            |&(risk, _): &(Risk, Load)| risk == Risk::RETURN || risk == Risk::Site(resource.owner());
        let mut total = self.backups.iter().any(is_return).then(|| self.clone())?;
        total.backups.extract_if(.., |it| is_return(it)).for_each(|(_, load)| total.primary.adjust(load, 1));
        Some(total)
    }

    /// The extra load after the failure of `risk`. The list must be sorted, as it is in a sum.
    pub(crate) fn triggered_by(&self, risk: Risk) -> Option<&Load> {
        Some(&self.backups[self.place_of(risk).ok()?].1)
    }

    fn place_of(&self, risk: Risk) -> Result<usize, usize> {
        self.backups.binary_search_by_key(&risk, |&(risk, _)| risk)
    }

    /// Whether it needs nothing.
    pub fn is_empty(&self) -> bool {
        self.primary == Load::default() && self.backups.is_empty()
    }
}

/// The sites and links of a path.
pub fn resources(path: &wire::Path) -> impl Iterator<Item = Resource> + '_ {
    path.sites().iter().copied().map(Resource::Site).chain(path.links().map(|(a, b)| Resource::Link(a, b)))
}
