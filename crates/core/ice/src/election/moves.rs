//! Moving a party by choice: home from another site, or away from an edge that is drained or too full.
//!
//! The edge asks its successors for room, one at a time and in their order. The relay then *prefers* the first that has
//! any, and the edge hands the party over. So a full site's parties spill over to the next site, and return as room appears.

use wire::{Instant, RelayId, Span};

use super::{Offer, Period};
use crate::Action;
use crate::session::{Session, Shared};

/// How long a successor has to answer before the next is asked. A later answer still counts.
const ANSWER: Span = Span::from_millis(90);

/// The pause after all have been asked in vain.
const ASK_AGAIN: Span = Span::from_millis(700);

/// The relay repeats its wish that the party leave more often than this.
const WISH_LIFETIME: Span = Span::from_millis(1_600);

/// How long a relay at the party's home must have been offering before its trunks and link state count as restored.
const STEADY: Span = Span::from_secs(1);

#[derive(Default)]
pub(super) struct Search {
    /// Until when the relay wants the party elsewhere.
    until: Instant,
    /// How many successors have been asked in this round, and when the next may be.
    asked: usize,
    next: Instant,
    /// The first that had room, for a party that only its page can move.
    found: Option<RelayId>,
}

impl Search {
    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.until
    }
}

impl Session {
    /// Looks for another edge with room for the party. Says whether it can be moved so. One with an heir moves with its address.
    pub fn make_way(&mut self, now: Instant, shared: &mut Shared) -> bool {
        let can_move = self.follows_media
            && self.heir().is_none()
            && self.own_lead().is_some_and(|lead| !lead.successors.is_empty());
        if can_move {
            self.search_for_room(now, shared);
        }
        can_move
    }

    /// The same for a party that follows no bid, such as Firefox, if it has a page. That must [ask](Self::room_for_page).
    pub fn make_way_by_page(&mut self, now: Instant, shared: &mut Shared) {
        if !self.follows_media && self.own_password.is_some() && self.own_lead().is_some() {
            self.search_for_room(now, shared);
        }
    }

    /// Notes that `relay` has room for such a party.
    pub(super) fn on_room_for_page(&mut self, relay: RelayId) {
        self.election.search.found.get_or_insert(relay);
    }

    /// The relay to which its page should move it.
    pub fn room_for_page(&self, now: Instant) -> Option<RelayId> {
        self.election.search.found.filter(|_| now < self.election.search.until && self.election.is_edge())
    }

    /// Whether its page should move it to any other relay.
    pub fn must_leave_by_page(&self) -> bool {
        !self.follows_media && self.election.advice.is_leaving
    }

    fn search_for_room(&mut self, now: Instant, shared: &mut Shared) {
        if now >= self.election.search.until {
            self.election.search = Search::default();
        }
        self.election.search.until = now + WISH_LIFETIME;
        self.review_moves(now, shared, false);
    }

    /// As the edge, takes the next step of a move, if one is wanted. A party that `suffers` away from home goes there at
    /// once, since it has nothing to lose.
    pub(super) fn review_moves(&mut self, now: Instant, shared: &mut Shared, suffers: bool) {
        let home = self.home();
        let is_away = self.follows_media && shared.me.site != home;
        let stays = self.election.timers.is_running(now, Period::StayAway);
        // A relay that sends no RTT is of an earlier version, and would hand the party back to the backend's guess.
        let is_guess = home == self.claims.homes[0];
        let is_at_home = |offer: &Offer, since| {
            offer.from.site == home && now >= offer.first + since && (is_guess || offer.round_trip.is_some())
        };
        if is_away && suffers {
            let suitable = self.successors_that(|it| is_at_home(it, Span::ZERO) && !self.would_keep_from(it));
            self.hand_over(shared, |to| suitable.contains(&to));
        } else if now < self.election.search.next || self.election.advice.sibling.is_some() {
        } else if now < self.election.search.until {
            self.ask_for_room(now, shared, &self.successors_that(|_| true));
        } else if is_away && !stays {
            let suitable = self.successors_that(|it| is_at_home(it, STEADY) && !self.would_keep_from(it));
            self.ask_for_room(now, shared, &suitable);
        }
    }

    fn successors_that(&self, suit: impl Fn(&Offer) -> bool) -> Vec<RelayId> {
        let successors = self.election.lead.iter().flat_map(|lead| &lead.successors).copied();
        successors
            .filter(|&relay| self.election.offers.iter().any(|it| it.from == relay && suit(it)))
            .collect()
    }

    fn ask_for_room(&mut self, now: Instant, shared: &mut Shared, successors: &[RelayId]) {
        let (leg, Search { asked, next, .. }) = (self.leg(), &mut self.election.search);
        match successors.get(*asked) {
            Some(&successor) => {
                (*asked, *next) = (*asked + 1, now + ANSWER);
                shared.actions.push_back(Action::WantsRoom(leg, successor));
            }
            None if *asked > 0 => (*asked, *next) = (0, now + ASK_AGAIN),
            None => {}
        }
    }
}
