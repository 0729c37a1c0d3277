//! What a candidate does for a party's page, which is in touch with it over a WebSocket.

use std::collections::BTreeMap;

use wire::{IceClaims, Instant, Leg, RelayId, Span};

use crate::session::Session;
use crate::{Agent, FORGOTTEN, Lead, stun};

/// The time between sweeps of [`Waiting`].
const SWEEP: Span = Span::from_secs(60);

/// How long after its session a party of an admitted call may come back, as a page may.
const AWAY: Span = Span::from_secs(120);

/// Some legs, and until when each may be admitted though its credential has expired.
#[derive(Default)]
pub(crate) struct Waiting {
    legs: BTreeMap<Leg, Instant>,
    next_sweep: Instant,
}

impl Waiting {
    fn insert(&mut self, now: Instant, leg: Leg, until: Instant) {
        if now >= self.next_sweep {
            self.legs.retain(|_, until| now < *until);
            self.next_sweep = now + SWEEP;
        }
        self.legs.insert(leg, until);
    }

    pub fn has(&self, now: Instant, leg: Leg) -> bool {
        self.legs.get(&leg).is_some_and(|&until| now < until)
    }
}

impl Agent {
    /// Notes that the page of `leg` came before its token expired, or from an admitted call, and may wait `until` then.
    ///
    /// A page has no session while it rings, and loses its ticket with its session while it is away.
    pub fn let_wait(&mut self, now: Instant, leg: Leg, until: Instant) {
        self.waiting.insert(now, leg, until);
    }

    /// Lets the party of an admitted call, whose `session` at its edge has ended in silence, come back. It need have no page.
    pub(crate) fn await_return(&mut self, now: Instant, session: &Session) {
        if session.election.is_edge() && session.election.ticket().is_some() {
            self.let_return(now, session.leg(), AWAY);
        }
    }

    /// Honours the credential of an admitted `leg` for a time, though it has expired or its issuer has been removed.
    pub fn let_return(&mut self, now: Instant, leg: Leg, within: Span) {
        let until = now + within.min(FORGOTTEN + AWAY);
        if !self.returning.has(until, leg) {
            self.returning.insert(now, leg, until);
        }
    }

    /// The legs of admitted calls, and until when each could come back if its party were not heard again.
    pub fn admitted(&self, now: Instant) -> impl Iterator<Item = (Leg, Instant)> {
        let sessions = self.sessions.slots().filter_map(|slot| self.sessions.get(slot));
        let present = sessions.filter(|it| it.election.ticket().is_some() && !it.is_denied);
        let away = self.returning.legs.iter().map(|(&leg, &until)| (leg, until));
        away.chain(present.map(move |it| (it.leg(), now + FORGOTTEN + AWAY)))
    }

    /// See [`Self::let_wait`] and [`Self::let_return`].
    pub fn is_waiting(&self, now: Instant, leg: Leg) -> bool {
        self.waiting.has(now, leg) || self.returning.has(now, leg)
    }

    /// The latest that is known here of the edge of `leg`, and of its admission.
    pub fn lead(&self, leg: Leg) -> Option<&Lead> {
        self.sessions[self.sessions.of(leg)?].election.lead()
    }

    /// Whether its [`Self::lead`] is stale: that names this relay, which is not the edge, or an edge that has not answered
    /// a whole round of offers.
    pub fn has_no_edge(&self, leg: Leg) -> bool {
        self.sessions.of(leg).map(|slot| &self.sessions[slot].election).is_some_and(|election| {
            let names_me = election.lead().is_some_and(|lead| lead.edge == self.shared.me);
            election.offers_in_vain() || names_me && !election.is_edge()
        })
    }

    /// Looks for another edge with room for the party of `leg`, if only its page can move it.
    pub fn make_way_by_page(&mut self, now: Instant, leg: Leg) {
        self.with(self.sessions.of(leg), |session, shared| session.make_way_by_page(now, shared));
    }

    /// The edge that has room for it.
    pub fn room_for_page(&self, now: Instant, leg: Leg) -> Option<RelayId> {
        self.sessions[self.sessions.of(leg)?].room_for_page(now)
    }

    /// Whether the relay has sent the party of `leg` away, and only its page can move it.
    pub fn must_leave_by_page(&self, leg: Leg) -> bool {
        self.sessions.of(leg).is_some_and(|slot| self.sessions[slot].must_leave_by_page())
    }

    /// Whether this relay is a candidate for the party, or its edge.
    pub fn has_session(&self, leg: Leg) -> bool {
        self.sessions.of(leg).is_some()
    }

    /// Whether the party's media is arriving here: its last packet came within three audio intervals.
    pub fn hears(&self, now: Instant, leg: Leg) -> bool {
        let last = self.sessions.of(leg).map(|slot| self.sessions[slot].paths.last_media());
        last.is_some_and(|last| now < last + Span::from_millis(60))
    }

    /// The claims of a party whose page has asked this relay to [stand by](Self::stand_by).
    pub fn stands_by_for(&self, leg: Leg) -> Option<IceClaims> {
        Some(&self.sessions[self.sessions.of(leg)?]).filter(|it| it.is_standing_by).map(|it| it.claims)
    }

    /// Holds the ticket of a party that does not check this candidate, for as long as its page goes on asking.
    ///
    /// Firefox checks only the candidate that it has nominated. Without a ticket here, its move after a failure
    /// would be a new call, which could be refused.
    pub fn stand_by(&mut self, now: Instant, claims: IceClaims) {
        let key = || stun::key(self.keys[0].password(&claims));
        let slot = self
            .sessions
            .of(claims.leg)
            .unwrap_or_else(|| self.sessions.insert(now, |slot| Session::new(now, slot, claims, key())));
        self.with(Some(slot), |session, shared| {
            // An edge's session lasts only while the party itself is heard, or a page could keep an ended call admitted.
            if !session.election.is_edge() {
                session.wanted = now;
            }
            session.is_standing_by = true;
            session.stand_by(now, shared);
        });
    }
}
