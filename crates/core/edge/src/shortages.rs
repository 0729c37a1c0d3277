//! The resources that site leaders have lately refused, so that the next routes avoid them (crankback).

use routing::{Reservation, Resource, Role, Shortage};
use rustc_hash::FxHashMap;
use wire::{Instant, Path, Span, VideoRate};

/// How long a resource is avoided after a site leader has reported it full.
const SHORTAGE_LIFETIME: Span = Span::from_millis(700);

/// The video rates of a request: its own direction's, and the other's if it is for both.
type Rates = (VideoRate, Option<VideoRate>);

/// Which directions a request was for. A site leader does not say which of two was full.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Ways {
    One,
    Both,
    /// Both, with more video on the way back.
    MostlyBack,
}

/// A resource, whether it was for video, and if it was for a backup then of which primary.
type Key = (Resource, bool, Ways, Option<Path>);

/// A cache of the resources that site leaders have reported full, and at what rates. It saves other calls a round trip.
/// Audio has its own entries, so that its refusals and video's do not overwrite each other.
#[derive(Default)]
pub(super) struct Shortages(FxHashMap<Key, (Rates, Instant)>);

fn has_video((video, back): Rates) -> bool {
    video.max(back.unwrap_or_default()).is_some()
}

impl Shortages {
    /// Notes what was `short` for a reservation, and for so much video on the way `back` if that was asked for too.
    pub fn note(
        &mut self,
        now: Instant,
        Reservation { route, video }: Reservation,
        back: Option<VideoRate>,
        short: &[Shortage],
    ) {
        let ways = back.map_or(Ways::One, |back| if back > video { Ways::MostlyBack } else { Ways::Both });
        let (rates, until) = ((video, back), now + SHORTAGE_LIFETIME);
        for &Shortage { resource, role } in short {
            self.0.insert((resource, has_video(rates), ways, None), (rates, until));
            if role == Role::Backup {
                self.0.insert((resource, has_video(rates), ways, Some(route.primary)), (rates, until));
            }
        }
    }

    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| now < *until);
    }

    /// What is likely to be too full for an admitted leg's `video`, in the form that the planner takes.
    pub fn of(&self, video: VideoRate) -> impl Fn(Resource, Option<&Path>) -> bool {
        self.of_request((video, Some(video)))
    }

    /// What is too full for a request: all that was refused to one which asked for no more, in either direction.
    pub fn of_request(&self, rates: Rates) -> impl Fn(Resource, Option<&Path>) -> bool {
        move |resource, backup_of| {
            let refused = |ways| self.0.get(&(resource, has_video(rates), ways, backup_of.copied()));
            let mut refusals = [Ways::One, Ways::Both, Ways::MostlyBack].into_iter().filter_map(refused);
            !self.0.is_empty() && refusals.any(|&((video, back), _)| video <= rates.0 && back <= rates.1)
        }
    }
}
