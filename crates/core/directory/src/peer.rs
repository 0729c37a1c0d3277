//! What a replica knows of one other relay.

use wire::{Bucket, Instant, Span};

use crate::{Head, Stage, Status, Version};

/// The least and the most time between announcements to one relay. It doubles each time.
const FIRST_RETRY: Span = Span::from_millis(100);
const LAST_RETRY: Span = Span::from_secs(3);

#[derive(Default)]
pub(crate) struct Peer {
    /// Whether this relay keeps a trunk to it. Others are answered, and are sent no announcements.
    pub is_neighbour: bool,
    /// What it last said. The head has been verified if it is newer than the one held here.
    pub status: Option<Status>,
    /// How often it has left a request unanswered.
    pub strikes: u32,
    /// Limits the work that it can cause.
    pub allowance: Bucket,
    pub has_forged: bool,
    /// The version that it last announced, if the signature could not be checked.
    pub unverified: Version,
    pub next_announcement: Instant,
    retry: Span,
}

impl Peer {
    /// Its head, if that is newer than `held`.
    pub fn newer_than(&self, held: Version) -> Option<&Head> {
        self.status.as_ref().map(|status| &status.head).filter(|head| head.version > held)
    }

    /// The same, if it can also send the pieces.
    pub fn offer(&self, held: Version) -> Option<&Head> {
        self.newer_than(held).filter(|_| self.status.as_ref().is_some_and(|it| it.stage != Stage::Behind))
    }

    /// Whether it serves callers, and has `version` or a newer one.
    pub fn serves(&self, version: Version) -> bool {
        self.status.as_ref().is_some_and(|it| it.stage == Stage::Serving && it.head.version >= version)
    }

    /// `None` if it has not answered. Otherwise whether it has caught up, and has nothing newer than `held`.
    pub fn answer(&self, held: Version) -> Option<bool> {
        let is_sure =
            |it: &Status| matches!(it.stage, Stage::Serving | Stage::Doubting) && it.head.version <= held;
        self.status.as_ref().map(is_sure)
    }

    /// Whether it has promised `version` or a newer one, or holds one.
    pub fn knows_of(&self, version: Version) -> bool {
        let promised = |it: &Status| it.promised.as_ref().map(|it| it.version).unwrap_or_default();
        self.status.as_ref().is_some_and(|it| promised(it).max(it.head.version) >= version)
    }

    pub fn note_announcement(&mut self, now: Instant) {
        self.retry = (self.retry * 2).clamp(FIRST_RETRY, LAST_RETRY);
        self.next_announcement = now + self.retry;
    }

    pub fn reset_backoff(&mut self) {
        (self.next_announcement, self.retry) = Default::default();
    }
}
