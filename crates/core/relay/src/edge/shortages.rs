//! The resources that site leaders have lately refused, so that the next routes avoid them (crankback).

use routing::{Reservation, Resource, Role, Shortage};
use rustc_hash::FxHashMap;
use wire::{Instant, Path, Span, VideoRate};

/// How long a resource is avoided after a site leader has reported it full.
const SHORTAGE_LIFETIME: Span = Span::from_millis(700);

/// A cache of the resources that site leaders have reported full, and at what rate. It saves other calls a round trip.
/// Audio has its own entries, so that its refusals and video's do not overwrite each other.
#[derive(Default)]
pub(super) struct Shortages(FxHashMap<(Resource, bool, Option<Path>), (VideoRate, Instant)>);

impl Shortages {
    pub fn note(&mut self, now: Instant, Reservation { route, video }: Reservation, short: &[Shortage]) {
        let until = now + SHORTAGE_LIFETIME;
        for &Shortage { resource, role } in short {
            self.0.insert((resource, video.is_some(), None), (video, until));
            if role == Role::Backup {
                self.0.insert((resource, video.is_some(), Some(route.primary)), (video, until));
            }
        }
    }

    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| now < *until);
    }

    /// What is too full for `video`, in the form that the planner takes.
    pub fn of(&self, video: VideoRate) -> impl Fn(Resource, Option<&Path>) -> bool {
        move |resource, backup_of| {
            let refused = || self.0.get(&(resource, video.is_some(), backup_of.copied()));
            !self.0.is_empty() && refused().is_some_and(|&(refused, _)| refused <= video)
        }
    }
}
