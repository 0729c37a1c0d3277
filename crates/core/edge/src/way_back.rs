//! The way back of a leg that a failure has displaced: the path that it had, which it will need again.
//!
//! A leg gives that path's reservation up when either party leaves its home site, or when it has no backup to go to.
//! It then *claims* what it no longer holds of it. A claim is no reservation: it only keeps new calls away.

use routing::Resource;
use wire::{Instant, Path, SiteId, VideoRate};

use super::place_at_home::FORGOTTEN;
use super::{CallLeg, Context};

#[derive(Default)]
pub(super) struct WayBack {
    claimed: Vec<Resource>,
    video: VideoRate,
    /// Since when the leg could have gone back, but has stayed on another reserved path.
    open_since: Option<Instant>,
}

impl WayBack {
    pub fn claims(&self, resource: Resource) -> bool {
        self.claimed.contains(&resource)
    }
}

impl CallLeg {
    /// Whether `path` leads from this party's home to the other's.
    pub fn joins_homes(&self, path: &Path) -> bool {
        ends(path) == self.pass.homes.map(Some)
    }

    /// Brings the leg's claim up to date.
    pub fn claim_way_back(&mut self, cx: &mut Context) {
        let (wanted, video) = (self.wanted_back(cx), self.video());
        let way_back = &mut self.way_back;
        if wanted != way_back.claimed || video != way_back.video {
            let reservations = &mut cx.edge_state.local_reservations;
            reservations.claim(&way_back.claimed, way_back.video, -1);
            reservations.claim(&wanted, video, 1);
            (way_back.claimed, way_back.video) = (wanted, video);
        }
    }

    fn wanted_back(&mut self, cx: &mut Context) -> Vec<Resource> {
        let open_since = self.way_back.open_since.take();
        let state = self.route_state.zip(self.refreshed).filter(|_| self.tenure.is_held());
        let Some((route_state, held)) = state else { return Vec::new() };
        let is_away = |before: &Path| ends(before) != ends(&route_state.route.primary);
        let is_needed =
            |before: &Path| if is_away(before) { self.joins_homes(before) } else { !route_state.is_reserved };
        let Some(before) = route_state.home.filter(is_needed) else { return Vec::new() };

        let paths = cx.view.signal_paths();
        let is_up = |site: SiteId| paths.cost_to(site).is_some();
        if route_state.is_reserved && before.sites().iter().all(|&site| is_up(site)) {
            let since = *self.way_back.open_since.insert(open_since.unwrap_or(cx.now));
            if cx.now >= since + FORGOTTEN {
                return Vec::new();
            }
        }
        // The edge of a party that is away keeps its place at home, for both directions.
        let left = ends(&before).into_iter().zip(ends(&route_state.route.primary));
        let left = left.filter(|(then, now)| then != now).filter_map(|(then, _)| then.map(Resource::Site));
        let is_kept = |it| routing::resources(&held.route.primary).chain(left.clone()).any(|own| own == it);
        routing::resources(&before).filter(|&it| is_up(it.owner()) && !is_kept(it)).collect()
    }
}

fn ends(path: &Path) -> [Option<SiteId>; 2] {
    [path.sites().first().copied(), path.sites().last().copied()]
}
