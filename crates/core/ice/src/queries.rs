//! What the relay may ask about a party.

use std::net::SocketAddr;

use wire::reception::Echoes;
use wire::{Instant, Leg, Span};

use crate::Agent;

impl Agent {
    /// When media last came from the party of `leg`. It checks all its candidates, but sends media only to its edge.
    pub fn last_media(&self, leg: Leg) -> Option<Instant> {
        Some(self.sessions[self.sessions.of(leg)?].paths.last_media())
    }

    /// For how long nothing at all has come from the party of `leg`.
    pub fn silence(&self, now: Instant, leg: Leg) -> Option<Span> {
        Some(now - self.sessions[self.sessions.of(leg)?].paths.last_heard()?)
    }

    /// How the party of `leg` has answered its challenges since this was last called.
    ///
    /// An outage also shows in the challenges that were still open when its media last came. The party may move to another
    /// edge for that, and never answer here again.
    pub fn take_echoes(&mut self, now: Instant, leg: Leg) -> Echoes {
        let Some(slot) = self.sessions.of(leg) else { return Echoes::default() };
        let session = &self.sessions[slot];
        let last_media = session.paths.last_media();
        let open = session.paths.peek_best(now).map(|path| {
            let due = last_media - path.last_mile.latest().unwrap_or_default();
            Echoes::of_overdue(path.last_mile.open().iter().map(|it| it.sent).take_while(|&it| it < due))
        });
        self.sessions.take_echoes(slot).then(open.unwrap_or_default())
    }

    /// Whether a relay at its home site hears the party of `leg`, whose edge this relay is.
    pub fn is_heard_at_home(&self, now: Instant, leg: Leg) -> bool {
        let session = self.sessions.of(leg).map(|slot| &self.sessions[slot]);
        session.is_some_and(|it| it.election.has_offer_from(now, it.home()))
    }

    /// The RTT to the party of `leg`, if it has been heard recently.
    pub fn round_trip(&self, now: Instant, leg: Leg) -> Option<Span> {
        let session = &self.sessions[self.sessions.of(leg)?];
        session.paths.round_trip(now).filter(|_| session.is_heard(now))
    }

    /// Whether the party of `leg` is a sidecar.
    pub fn is_sidecar(&self, leg: Leg) -> bool {
        self.sessions.of(leg).is_some_and(|slot| self.sessions[slot].is_sidecar)
    }

    /// The most parties that it would take over from one relay that is alone at another site.
    pub fn most_from_a_lone_edge(&self) -> u64 {
        self.sessions.most_from_a_lone_edge()
    }

    /// The leg whose party has validated `address`.
    pub fn leg_at(&self, address: SocketAddr) -> Option<Leg> {
        Some(self.sessions[self.sessions.at(address)?].leg())
    }

    /// How much more than half of that RTT is counted in the age of a packet from the party, and of one for it.
    pub fn age_errors(&self, now: Instant, leg: Leg) -> Option<[Span; 2]> {
        self.sessions[self.sessions.of(leg)?].age_errors(now, &self.shared)
    }
}
