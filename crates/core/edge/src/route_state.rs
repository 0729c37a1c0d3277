//! The route that a call leg is on, and its history.

use routing::{Reservation, Trip};
use serde::{Deserialize, Serialize};
use wire::{Instant, Path, Route, SiteId, Span, VideoRate};

/// The hold-down times after a leg's first failover, its second, and later ones.
pub(super) const STAY: [Span; 3] = [Span::from_secs(2), Span::from_secs(25), Span::from_secs(60)];

/// A leg's paths and reserved rate. The ticket carries all but the skipped fields, which each edge works out afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RouteState {
    pub route: Route,
    /// The video that is reserved on it.
    pub video: VideoRate,
    /// False after a move that could not wait for a grant. Video is then carried in the lower, protection class.
    pub is_reserved: bool,
    pub is_video_shed: bool,
    pub is_audio_doubled: bool,
    /// Only every other packet of the audio is doubled.
    #[serde(skip)]
    pub skips_copies: bool,
    /// Its video is copied onto the backup too.
    #[serde(skip)]
    pub is_video_doubled: bool,
    /// Little or nothing that it sends arrives in time.
    #[serde(skip)]
    pub is_late: bool,
    /// If the caller has to leave its home site, its video waits for a grant on the link to the fallback site.
    #[serde(skip)]
    pub is_fallback_site_narrow: bool,
    /// What the primary cost when it was taken, and the backup likewise.
    pub(super) costs: (Span, Span),
    /// The primary from before a failover, kept until the leg returns to it or finds a better one.
    pub(super) home: Option<Path>,
    pub(super) displacements: u8,
    #[serde(skip)]
    pub(super) stay_until: Instant,
}

impl RouteState {
    pub fn at(self, video: VideoRate) -> Self {
        Self { video, ..self }
    }

    pub fn reservation(&self) -> Reservation {
        Reservation { route: self.route, video: self.video }
    }

    /// What the leg holds at an edge in `site`. One that has lost its route's reservation still loads that site.
    pub fn held(&self, site: SiteId) -> Reservation {
        let route =
            if self.is_reserved { self.route } else { Route { primary: Path::at(site), backup: None } };
        Reservation { route, video: self.video }
    }

    pub fn leads_to(&self, site: SiteId) -> bool {
        self.route.primary.sites().last() == Some(&site)
    }

    /// The original path, if the present one is late and so a copy is worth sending there while that is broken.
    /// That path may only have become slow, or be cut in the other direction; and if it recovers,
    /// copies arrive an RTT before the news does.
    pub fn hedge(&self) -> Option<Path> {
        let ends = |path: &Path| (path.sites().first().copied(), path.sites().last().copied());
        let home = self.home.filter(|&home| self.is_late && home != self.route.primary)?;
        (ends(&home) == ends(&self.route.primary)).then_some(home)
    }

    pub(super) fn suits(&self, trip: Trip) -> bool {
        self.route.primary.sites().first() == Some(&trip.from) && self.leads_to(trip.to)
    }

    pub(super) fn stay(&self) -> Span {
        STAY[usize::from(self.displacements).clamp(1, STAY.len()) - 1]
    }
}
