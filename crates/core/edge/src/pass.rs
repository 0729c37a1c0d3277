//! What an edge keeps of a caller's token.

use wire::{CellId, Deadline, Leg, Party, SiteId, Term, UserId, VideoRate};

use super::Context;

/// What a token allows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pass {
    pub leg: Leg,
    /// The most video that may be reserved for it.
    pub video_limit: VideoRate,
    pub deadline: Deadline,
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
    pub fn trusted(leg: Leg, video_limit: VideoRate, homes: [SiteId; 2], deadline: Deadline) -> Self {
        Self {
            leg,
            video_limit,
            deadline,
            homes,
            guessed_home: homes[0],
            cell: None,
            expires: u64::MAX,
            user: None,
            is_stray: false,
        }
    }

    /// Whether the party should be the first to leave this site, which has lost its links, when the other is at `far`.
    ///
    /// A site with one link can't tell whether it or its neighbour is cut off, and two parties that both moved would only
    /// change places. So over such a link the party at that site moves, and party B if it is the only link of both.
    pub fn is_the_one_to_move(&self, cx: &Context, far: SiteId) -> bool {
        let (here, directory) = (cx.view.me.site, &cx.view.directory);
        let is_stub = |site| {
            directory.sites.keys().filter(|&&it| it != site && directory.has_link(site, it)).count() == 1
        };
        match (is_stub(here), is_stub(far) && directory.has_link(here, far)) {
            // It has come from the other end, and goes back by itself if that works.
            (true, _) if self.is_away(cx) => false,
            (true, true) => self.leg.party == Party::B && self.homes[1] != here,
            // A site that has lost several links knows that it is the one.
            _ => true,
        }
    }

    /// Whether this relay is not at the party's home site.
    pub fn is_away(&self, cx: &Context) -> bool {
        cx.view.me.site != self.homes[0]
    }
}
