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
    /// Whether that trunk has stopped working.
    pub is_silent: bool,
    /// Whether it gets announcements until it serves with the directory that is held here.
    pub is_to_be_told: bool,
    /// What it last said. The head has been verified if it is newer than the one held here.
    pub status: Option<Status>,
    /// Its own directory. Its status hides that while it is behind.
    pub holds: Option<Version>,
    /// That version, if no present publisher signed it. It may be a thief's, and is never merged.
    pub unbelieved: Option<Version>,
    /// Whether it has sent [`crate::Message::SetsAside`].
    pub sets_aside: bool,
    /// When it was last refused pieces, for want of that.
    pub withheld_at: Option<Instant>,
    /// How often it has left a request unanswered.
    pub strikes: u32,
    /// Limits the work that it can cause.
    pub allowance: Bucket,
    pub has_forged: bool,
    pub next_announcement: Instant,
    pub retry: Span,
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

    /// Notes the version that a message about a lease has `named`. If that is not the one `held` here, the two must talk.
    pub fn note_version(&mut self, named: Version, held: Version) {
        if named != held {
            self.is_to_be_told = true;
            self.status.take_if(|it| it.head.version != named && it.head.version <= held);
        }
    }

    pub fn note_announcement(&mut self, now: Instant) {
        self.retry = (self.retry * 2).clamp(FIRST_RETRY, LAST_RETRY);
        self.next_announcement = now + self.retry;
    }

    pub fn reset_backoff(&mut self) {
        (self.next_announcement, self.retry) = Default::default();
    }
}
