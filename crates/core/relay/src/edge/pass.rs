//! What an edge keeps of a caller's token.

use wire::{CellId, Leg, SiteId, Term, UserId, VideoRate};

use super::Context;

/// What a token allows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pass {
    pub leg: Leg,
    /// The most video that may be reserved for it.
    pub video_limit: VideoRate,
    /// The party's home, which it may have corrected by measuring, and the other party's as the token guesses it.
    pub homes: [SiteId; 2],
    /// The party's home as both tokens guess it. The other party's edge knows no better.
    pub guessed_home: SiteId,
    pub(super) cell: Option<(CellId, Term)>,
    pub(super) expires: u64,
    pub(super) user: Option<UserId>,
    /// The caller's credential should not name this relay. One token can be shown at every edge in the world, so here
    /// it can't start a call or reserve bandwidth, and a call that moves here is carried as best effort.
    pub is_stray: bool,
}

impl Pass {
    /// For a party that the relay's own process vouches for, and that has no token.
    pub fn trusted(leg: Leg, video_limit: VideoRate, homes: [SiteId; 2]) -> Self {
        Self {
            leg,
            video_limit,
            homes,
            guessed_home: homes[0],
            cell: None,
            expires: u64::MAX,
            user: None,
            is_stray: false,
        }
    }

    /// Whether this relay is not at the party's home site.
    pub fn is_away(&self, cx: &Context) -> bool {
        cx.view.me.site != self.homes[0]
    }
}
