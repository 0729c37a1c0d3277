//! Control's part in an unusual packet from the party: whether it is the party's own, and what it says of the election.

use std::net::SocketAddr;

use party::{DTLS_LIFETIME, Media};
use rtp::{Protocol, is_handshake};
use wire::{Instant, Trouble};

use super::{STOPPED, Session, Shared};

impl Session {
    /// Takes a packet that is not STUN, and that `arrived` then at the earliest.
    pub fn on_media(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<Media> {
        let Some(place) = self.take_as_own((now, arrived), shared, from, packet) else {
            shared.report(self.leg(), Trouble::WithoutConsent);
            return None;
        };
        let dated = self.carrier(shared).date((now, arrived), shared, place, packet)?;
        // A packet that was queued here during a pause does not show where the party sends now. In a backlog all are queued.
        if now - arrived <= wire::STALL || (shared.backlog.is_some() && self.election.is_bidding()) {
            self.on_party_sends(now, shared, from);
        }
        if is_handshake(packet) {
            if self.holds_handshake(now, from, packet) {
                return None;
            }
            self.expect_media(now);
        }
        self.election.ticket()?;
        let (media, news) = self.carrier(shared).judge((now, arrived), shared, dated, packet);
        news.into_iter().for_each(|news| self.on_news(now, shared, news));
        media
    }

    /// Challenges a party that gets no heartbeats, once its RTP has stopped.
    pub fn query_stop(&mut self, now: Instant, shared: &mut Shared) {
        let Some(due) =
            self.media.stop_query().filter(|&due| (due..due + STOPPED).contains(&now) && !self.follows_media)
        else {
            return;
        };
        if let Some(path) = self.paths.best(now).filter(|it| !it.last_mile.has_echoed_since(due)) {
            shared.challenge(now, self.slot, path);
        }
    }

    /// Gives the place of its path, if a `packet` is the party's. The address's next owner must not be heard, nor make its own stream known.
    fn take_as_own(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<usize> {
        self.challenge_originals(now, shared, Some(from));
        self.review_new_streams(arrived, from);
        let is_known = self.media.classifier.knows(packet) || self.is_known_by_dtls(arrived, from, packet);
        let path = self.paths.at_mut(from)?;
        if !is_known {
            path.note_unknown(now, rtp::position(packet).is_some());
        }
        if path.needs_signature(now) {
            shared.challenge(now, self.slot, path);
        }
        let is_claimed = path.is_claimed();
        let is_anothers = match is_known {
            true => path.is_disowned(arrived),
            false => path.may_be_anothers(arrived) || (is_claimed && rtp::position(packet).is_some()),
        };
        if is_anothers {
            return None;
        }
        let place = self.paths.on_media(arrived, from, self.follows_media)?;
        self.note_stream(arrived, from, packet, is_known);
        self.recognise(arrived, from, packet, is_known);
        if is_claimed && is_known {
            self.carrier(shared).release_withheld(now, shared);
        }
        Some(place)
    }

    /// Notes that a packet of the party's handshake goes on, so that its media is about to begin.
    pub fn expect_media(&mut self, now: Instant) {
        self.media.expect_probes(now);
        self.expects_media_until = now + DTLS_LIFETIME + self.claims.deadline.extra();
    }

    /// Whether a `packet` goes on with the DTLS of a party that sends no checks. Others have those as better proof.
    fn is_known_by_dtls(&mut self, arrived: Instant, from: SocketAddr, packet: &[u8]) -> bool {
        self.records.go_on_with(packet) && self.paths.at(from).is_some_and(|it| it.is_kept_alive(arrived))
    }

    /// Takes a `packet` for proof of the party, if its stream `is_known`. A listener that sends no checks has only its
    /// reports to be known by.
    fn recognise(&mut self, arrived: Instant, from: SocketAddr, packet: &[u8], is_known: bool) {
        if is_known {
            self.paths.note_proof(arrived, from);
        } else if !self.follows_media
            && self.media.position.is_none()
            && Protocol::of(packet) == Protocol::Rtcp
        {
            self.media.classifier.learn(rtp::sender(packet).as_slice());
        }
    }
}
