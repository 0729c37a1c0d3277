//! Telling the party from an observer that replays its checks at another candidate, and answers the challenges there.
//!
//! A check does not say which candidate it was for, so only the edge knows better. It vouches for the IP addresses at which
//! it knows the party. A candidate that hears it only elsewhere is no successor while one that is sure can stand in.
//! Some NATs show each relay another IP address. Then no candidate is sure, and all stay successors. Ports are compared in
//! the same way, since most NATs show every relay the same one (RFC 4787, REQ-1).
//!
//! An observer may share the party's IP address, so a candidate takes over unbidden only once the edge has lost the party.

use std::net::{IpAddr, SocketAddr};

use wire::{Bucket, Instant, Rate, RelayId, Span};

use super::{Offer, Period, TURN, Timer};
use crate::message::{Message, Sighting};
use crate::path::Path;
use crate::session::{Session, Shared};

/// An edge that has not heard its party for this long, beyond a round trip, no longer claims it.
const PRESENT: Span = Span::from_millis(250);

/// How long an edge has to claim its party, and for how long it is believed if it does not.
const PATIENCE: Span = Span(TURN.0 * 2);

/// An answer that it has lost the party stands for this long, unless it claims the party again. A handshake, or a muted
/// party, may send its next packet only seconds after the one that raised the question.
const NEXT_PACKET: Span = Span::from_secs(10);

/// An edge announces a party's new address this many times, since a message or its challenge may be lost.
const ANNOUNCEMENTS: u8 = 3;

/// It makes one announcement a second, after a burst for two moves, and as many of new streams. Each is charged as one byte.
const ANNOUNCING: (Rate, Span) = (Rate(8), Span::from_secs(5));

#[derive(Default)]
pub(super) struct Whereabouts {
    /// What an edge last vouched for.
    vouched: Sighting,
    /// The party's only path, if that is all that this relay has vouched for.
    only: Option<SocketAddr>,
    /// As the edge: whether the party is there now.
    is_present: bool,
    /// The party has shown this relay an address for which another edge has vouched.
    is_confirmed: bool,
    /// And the same port.
    is_port_confirmed: bool,
    /// As a candidate: the address that its last offer named.
    offered: Option<IpAddr>,
    /// Since when it has asked the edge about media that came here.
    asking: Option<Instant>,
    /// As the edge: where the party last sent from, and how often it has yet to announce that.
    source: Option<(SocketAddr, u8)>,
    announced: Bucket,
    /// The party has begun a stream that its candidates have not been told of.
    has_unnamed_stream: bool,
    named: Bucket,
}

impl Whereabouts {
    /// Whether the edge has the party at this `address` alone, and has nothing left to announce.
    pub fn rests_at(&self, address: SocketAddr) -> bool {
        self.is_present
            && self.only == Some(address)
            && self.source == Some((address, 0))
            && !self.has_unnamed_stream
    }
}

/// Makes `set` these `items`, sorted and each once.
fn refill<T: Ord>(set: &mut Vec<T>, items: impl Iterator<Item = T>) {
    set.clear();
    set.extend(items);
    set.sort_unstable();
    set.dedup();
}

impl Session {
    /// As the edge, looks where the party is.
    pub(super) fn locate_party(&mut self, now: Instant) {
        let is_there = |path: &&mut Path| path.silence(now) < PRESENT && !path.may_be_anothers(now);
        let heard = self.paths.best(now).filter(is_there).map(|path| path.origin);
        let whereabouts = &mut self.election.whereabouts;
        whereabouts.is_present = heard.is_some() && self.paths.is_kept_to(now, self.follows_media);
        if let Some(origin) = heard {
            let Sighting { addresses, generation, ports, .. } = &mut whereabouts.vouched;
            *generation = origin.generation;
            let only = self.paths.only_address();
            if std::mem::replace(&mut whereabouts.only, only) == only && only.is_some() {
                return;
            }
            refill(addresses, self.paths.own_paths(now).map(Path::ip));
            refill(ports, self.paths.own_paths(now).map(|it| it.address.port()));
        }
    }

    /// Tells the first successors when the party sends from a new address. Its next check there may be seconds away.
    pub(super) fn announce_move(&mut self, now: Instant, shared: &mut Shared) {
        // An address with a flow label stands for a TCP connection, which no other relay can use.
        let is_udp = |it: &SocketAddr| !matches!(it, SocketAddr::V6(it) if it.flowinfo() != 0);
        let Some(address) = self.paths.sends_from(now).filter(|it| self.follows_media && is_udp(it)) else {
            return;
        };
        let (leg, Whereabouts { source, announced, .. }) = (self.leg(), &mut self.election.whereabouts);
        // It may have moved before it sent anything.
        let (known, left) = source.get_or_insert_with(|| (self.paths.first_address(now, address), 0));
        if std::mem::replace(known, address) != address {
            *left = ANNOUNCEMENTS;
        }
        if *left > 0 && announced.take(now, 1, ANNOUNCING.0, ANNOUNCING.1) {
            *left -= 1;
            let Some(users) = self.shown.users_beside(self.claims.user) else { return };
            let firsts = self.election.lead.iter().flat_map(|lead| lead.first_successors());
            let moved = Message::Moved { leg, address, streams: self.media.classifier.streams(), users };
            firsts.for_each(|to| shared.tell(to, moved.clone()));
        }
    }

    /// Notes that the party has sent a packet of a stream that this relay did not know.
    pub fn note_unnamed_stream(&mut self) {
        self.election.whereabouts.has_unnamed_stream = true;
    }

    /// Names a new stream to the candidates. If a NAT gave the party another call's address, they would
    /// otherwise take that stream for the other call's.
    pub(super) fn name_streams(&mut self, now: Instant, shared: &mut Shared) {
        let leg = self.leg();
        let Whereabouts { has_unnamed_stream, named, .. } = &mut self.election.whereabouts;
        if *has_unnamed_stream && named.take(now, 1, ANNOUNCING.0, ANNOUNCING.1) {
            *has_unnamed_stream = false;
            let message = Message::Streams { leg, streams: self.media.classifier.streams() };
            self.election.offers.iter().for_each(|offer| shared.tell(offer.from, message.clone()));
        }
    }

    /// As it takes over: if the former edge has not vouched for the address, its successors may not know that either.
    pub(super) fn inherit_whereabouts(&mut self, now: Instant) {
        let Whereabouts { vouched, source, .. } = &mut self.election.whereabouts;
        let is_new = |path: &&mut Path| !vouched.addresses.contains(&path.ip());
        if let Some(path) = self.paths.best(now).filter(is_new) {
            *source = Some((path.address, ANNOUNCEMENTS));
        }
    }

    /// Challenges the party's new `address`, so as to bid there. Gives the address that this has pushed out, if any.
    pub fn on_moved(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        from: RelayId,
        address: SocketAddr,
        streams: &[u32],
    ) -> Option<SocketAddr> {
        self.election.lead.as_ref().filter(|lead| lead.edge == from && !self.election.is_edge())?;
        self.media.classifier.learn(streams);
        self.end_requested_bid(shared);
        if self.has_expelled {
            return None;
        }
        let (path, evicted) = self.paths.note_hearsay(now, address)?;
        shared.challenge(now, self.slot, path);
        evicted
    }

    /// What its leads say of that.
    pub(super) fn claim(&self) -> Option<Sighting> {
        let Whereabouts { vouched, is_present, .. } = &self.election.whereabouts;
        (self.election.is_edge() && *is_present)
            .then(|| Sighting { streams: self.media.classifier.streams(), ..vouched.clone() })
    }

    /// Whether an `offer` may be for an observer, while another that `could_stand_in` is for the party.
    pub(super) fn doubts(&self, offer: &Offer, could_stand_in: impl Fn(&Offer) -> bool) -> bool {
        let vouched = &self.election.whereabouts.vouched.addresses;
        let is_sure = |it: &Offer| it.heard_at.map(|address| vouched.contains(&address));
        is_sure(offer) == Some(false)
            && self.election.offers.iter().any(|it| is_sure(it) == Some(true) && could_stand_in(it))
    }

    /// The same for an observer behind the party's own NAT.
    pub(super) fn doubts_port(&self, offer: &Offer, could_stand_in: impl Fn(&Offer) -> bool) -> bool {
        offer.is_same_port == Some(false)
            && self.election.offers.iter().any(|it| it.is_same_port == Some(true) && could_stand_in(it))
    }

    /// Whether it may be for an observer, while this edge is known to have the party.
    pub(super) fn would_keep_from(&self, offer: &Offer) -> bool {
        let Whereabouts { vouched, is_confirmed, is_port_confirmed, .. } = &self.election.whereabouts;
        let is_elsewhere = offer.heard_at.is_some_and(|it| !vouched.addresses.contains(&it));
        (*is_confirmed && is_elsewhere)
            || self.doubts(offer, |_| true)
            || (*is_port_confirmed && offer.is_same_port == Some(false))
    }

    pub fn on_whereabouts(&mut self, now: Instant, from: RelayId, party: Option<Sighting>) {
        if self.election.is_edge() || self.election.lead.as_ref().is_none_or(|lead| lead.edge != from) {
            return;
        }
        let (whereabouts, timers) = (&mut self.election.whereabouts, &mut self.election.timers);
        let believed = if whereabouts.asking.take().is_some() { NEXT_PACKET } else { PATIENCE };
        let Some(party) = party else {
            if !timers.is_running(now + believed, Period::Absence) {
                timers.run_until(Period::Absence, now + believed);
            }
            return;
        };
        self.media.classifier.learn(&party.streams);
        (whereabouts.vouched, whereabouts.only) = (party, None);
        timers.run_until(Period::Absence, now);
        self.review_doubt(now);
        let heard_at = self.heard_at(now);
        let Whereabouts { vouched, is_confirmed, is_port_confirmed, .. } = &mut self.election.whereabouts;
        *is_confirmed = heard_at.is_some_and(|it| vouched.addresses.contains(&it));
        let mut ports = heard_at.into_iter().flat_map(|address| self.paths.usable_ports(now, address));
        *is_port_confirmed = *is_confirmed && ports.any(|port| vouched.ports.contains(&port));
    }

    /// Prefers the addresses that are vouched for, and offers itself again if that changes what it would say.
    pub(super) fn review_doubt(&mut self, now: Instant) {
        let Whereabouts { vouched, offered, .. } = &self.election.whereabouts;
        self.paths.put_first(&vouched.addresses);
        let is_candidate = !self.election.is_edge() && !self.election.is_refused();
        if is_candidate && offered.is_some() && self.heard_at(now).is_some_and(|it| Some(it) != *offered) {
            self.election.timers.set(Timer::Offer, Some(now));
        }
    }

    /// The address that an offer must name.
    pub(super) fn name_address(&mut self, now: Instant) -> Option<IpAddr> {
        self.election.whereabouts.offered = self.heard_at(now);
        self.election.whereabouts.offered
    }

    /// A party that does not follow media chooses its next edge itself, so the order of succession does not matter.
    fn heard_at(&self, now: Instant) -> Option<IpAddr> {
        let vouched = &self.election.whereabouts.vouched.addresses;
        self.paths.usable_addresses(now).min_by_key(|it| !vouched.contains(it)).filter(|_| self.follows_media)
    }

    /// Whether media from `source` shows that the party has moved here. If the edge must say, it is asked.
    pub(super) fn believes(&mut self, now: Instant, shared: &mut Shared, source: SocketAddr) -> bool {
        let Whereabouts { vouched, asking, .. } = &mut self.election.whereabouts;
        // Such a party moves by restarting ICE, and if it is muted its next packet is seconds away.
        let has_restarted = !self.follows_media
            && self.paths.source(source).is_some_and(|path| path.origin.generation != vouched.generation);
        if vouched.addresses.is_empty()
            || has_restarted
            || self.election.timers.is_running(now, Period::Absence)
            || asking.take_if(|since| now >= *since + PATIENCE).is_some()
        {
            return true;
        }
        if self.election.timers.may_repeat(now, Period::AfterQuestion) {
            asking.get_or_insert(now);
            self.offer(now, shared);
        }
        false
    }
}
