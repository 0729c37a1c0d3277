//! The route that a call leg is on, and its history.

use routing::{Planner, Reservation, Trip};
use serde::{Deserialize, Serialize};
use wire::{Instant, Path, Route, SiteId, Span, VideoRate};

/// How long a leg stays put after its first displacement, its second, and later ones.
pub(super) const STAY: [Span; 3] = [Span::from_secs(2), Span::from_secs(25), Span::from_secs(60)];

/// How a leg's media crosses the overlay. It travels in the ticket, but for what each edge works out afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RouteState {
    pub route: Route,
    /// The video that is reserved on it.
    pub video: VideoRate,
    /// It is false after a move that could not wait for a grant. Video is then carried as spare.
    pub is_reserved: bool,
    pub is_video_shed: bool,
    pub is_audio_doubled: bool,
    /// Little or nothing that it sends arrives in time.
    #[serde(skip)]
    pub is_late: bool,
    /// If its caller has to leave home, its video waits until there is known to be room on the way.
    #[serde(skip)]
    pub is_fallback_site_narrow: bool,
    /// What the primary cost when it was taken, and the backup likewise.
    pub(super) costs: (Span, Span),
    /// The primary that a failure drove it from, until it returns or finds a better.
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

    pub fn leads_to(&self, site: SiteId) -> bool {
        self.route.primary.sites().last() == Some(&site)
    }

    /// The broken path that is still worth a copy, since this one is late. It may only have grown slow, or be cut
    /// the other way; and if it mends, it is heard a round trip before the news of that.
    pub fn hedge(&self, planner: Planner) -> Option<Path> {
        let ends = |path: &Path| (path.sites().first().copied(), path.sites().last().copied());
        let home = self.home.filter(|&home| self.is_late && home != self.route.primary)?;
        (ends(&home) == ends(&self.route.primary) && planner.is_broken(&home)).then_some(home)
    }

    pub(super) fn suits(&self, trip: Trip) -> bool {
        self.route.primary.sites().first() == Some(&trip.from) && self.leads_to(trip.to)
    }

    pub(super) fn stay(&self) -> Span {
        STAY[usize::from(self.displacements).clamp(1, STAY.len()) - 1]
    }
}
