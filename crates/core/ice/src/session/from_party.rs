//! A packet from the party: whether it is the party's own, its age, and whether it goes on.

use std::net::SocketAddr;

use rtp::age::{NOTABLE, PAUSE};
use rtp::{Protocol, is_handshake};
use wire::{Instant, Kind, Span, Trouble, VideoRate};

use super::{DTLS_LIFETIME, STOPPED, Session, Shared, classify};
use crate::shaper::Verdict;
use crate::{Media, rate};

impl Session {
    /// Takes a packet that is not STUN, and that `arrived` then at the earliest.
    pub fn on_media(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<Media> {
        if !self.takes_as_own((now, arrived), shared, from, packet) {
            shared.report(self.leg(), Trouble::WithoutConsent);
            return None;
        }
        self.handshake.on_sent(packet);
        let stall = self.stalls.on_packet(arrived);
        let Some(kind) = classify(&mut self.classifier, arrived, packet) else {
            shared.counters.malformed += 1;
            return None;
        };
        let video_bytes = rate::bytes_to_reserve(kind, packet, self.ssrc());
        if let Some(position @ (ssrc, _)) = rtp::position(packet)
            && (kind == Kind::Audio || self.ssrc() == Some(ssrc) || arrived >= self.positioned + STOPPED)
        {
            (self.position, self.positioned) = (Some(position), arrived);
        }
        let (sent, lag) = self.date((now, arrived), shared, from, packet, kind, stall)?;
        // A packet that was queued here during a pause does not show where the party sends now.
        if now - arrived <= wire::STALL {
            self.on_party_sends(now, shared, from);
        }
        if is_handshake(packet) {
            if self.holds_handshake(now, from, packet) {
                return None;
            }
            self.expect_media(now);
        }
        self.election.ticket()?;
        if self.may_be_repeat(shared, arrived, lag, packet)
            || self.classifier.is_surplus_resend(arrived, packet)
        {
            shared.counters.repeats += 1;
            return None;
        }
        if self.follower.on_packet(now, video_bytes, self.shaper.is_outgrown(now), self.video_limit()) {
            self.attach(now, shared);
        }
        let is_unreserved = !self.election.is_reserved();
        let media = Media { leg: self.leg(), flow: self.flow, kind, sent, is_excess: false, is_unreserved };
        // Without video there is nothing to shape, and the packets of a high-rate audio codec may look like video.
        let (is_shaped, is_behind) = (self.claims.video_limit != VideoRate::NONE, shared.backlog.is_some());
        let verdict =
            if is_shaped { self.shaper.offer(now, media, packet, is_behind) } else { Verdict::Pass };
        if !matches!(verdict, Verdict::Dropped) && !is_handshake(packet) {
            self.passed_on.insert(now, packet);
        }
        match verdict {
            Verdict::Pass => return Some(media),
            Verdict::Excess => return Some(Media { is_excess: true, ..media }),
            Verdict::Held => shared.counters.shaped += 1,
            Verdict::Dropped => shared.counters.over_rate += 1,
        }
        None
    }

    /// The earliest that a `packet` was sent, and how far it is behind the newest of its stream. Its host may have had a `stall`.
    fn date(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        packet: &[u8],
        kind: Kind,
        stall: Span,
    ) -> Option<(Instant, Span)> {
        let link = self.is_away(shared).then_some(self.link);
        // A backlog on TCP has one date, which would make later packets seem to wait. So timestamps are compared with the present.
        let is_tunnelled = wire::framing::is_tunnelled(from);
        let timed = if is_tunnelled { now } else { arrived };
        let lag = self.uplink.lag(timed, packet);
        let path = self.paths.source(from)?;
        let longest = path.longest_wait(timed);
        let wait = if Protocol::of(packet) == Protocol::Rtcp || rtp::is_channel_data(packet) {
            if rtp::is_channel_data(packet) && arrived >= self.positioned + PAUSE {
                path.note_undated_data(now);
            }
            // No echo can be overdue at a relay to which the party has only just turned.
            let is_unasked = !path.has_echoed_since(self.heard_since.unwrap_or(arrived));
            let wait = self.uplink.wait_of_data(
                timed,
                longest.unwrap_or_default(),
                is_unasked || path.is_echo_overdue(now),
            );
            self.uplink.beside_audio(timed, wait.max(path.queue(now)))
        } else {
            self.uplink.wait(timed, packet, kind == Kind::Video, longest)
        };
        let sent = (arrived - path.uplink_delay(now, link) - stall)
            .min(timed - path.uplink_delay_after(wait, link))
            - lag;
        // A connection's input is dated to the start of its backlog until something short comes by itself, as an echo does.
        let is_behind = now - arrived > wire::STALL && is_tunnelled;
        if ((wait >= NOTABLE || is_behind) && path.is_challenge_due(now)) || path.needs_consent(now) {
            shared.challenge(now, self.slot, path);
        }
        Some((sent, lag))
    }

    /// Challenges a party that gets no heartbeats, once its RTP has stopped.
    pub fn query_stop(&mut self, now: Instant, shared: &mut Shared) {
        let Some(due) = self
            .uplink
            .stop_query()
            .filter(|&due| (due..due + STOPPED).contains(&now) && !self.follows_media)
        else {
            return;
        };
        if let Some(path) = self.paths.best(now).filter(|it| !it.has_echoed_since(due)) {
            shared.challenge(now, self.slot, path);
        }
    }

    /// Whether a `packet` is the party's. The address's next owner must not be heard, nor make its own stream known.
    fn takes_as_own(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        packet: &[u8],
    ) -> bool {
        self.challenge_originals(now, shared, Some(from));
        self.review_new_streams(arrived, from);
        let is_known = self.classifier.knows(packet) || self.is_known_by_dtls(arrived, from, packet);
        let Some(path) = self.paths.at_mut(from) else { return false };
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
        if is_anothers || self.paths.on_media(arrived, from, self.follows_media).is_none() {
            return false;
        }
        self.note_stream(arrived, from, packet, is_known);
        self.recognise(arrived, from, packet, is_known);
        if is_claimed && is_known {
            self.release_withheld(now, shared);
        }
        true
    }

    /// Notes that a packet of the party's handshake goes on, so that its media is about to begin.
    pub fn expect_media(&mut self, now: Instant) {
        self.shaper.expect_probes(now);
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
        } else if !self.follows_media && self.position.is_none() && Protocol::of(packet) == Protocol::Rtcp {
            self.classifier.learn(rtp::sender(packet).as_slice());
        }
    }

    /// Whether this relay has passed on a `packet` before, or the party's former edge may have. The other party's edge
    /// can't be left to tell, since it may have changed at the same moment.
    ///
    /// Its first copy was sent a `lag` ago, if a newer packet shows that. Otherwise it was as long ago as its audio's clock
    /// says, or the party's habit allows.
    fn may_be_repeat(&mut self, shared: &mut Shared, arrived: Instant, lag: Span, packet: &[u8]) -> bool {
        let since = *self.heard_since.get_or_insert(arrived);
        self.passed_on.allow_retransmission(arrived, packet);
        if self.passed_on.contains(packet) {
            self.note_repeat(shared, lag);
            return true;
        }
        let habit = self.election.lead().map_or(Span::ZERO, |lead| lead.repeats_within);
        let is_new_here = arrived < since + self.claims.deadline.span();
        let by_clock = is_new_here.then(|| self.audio_clock.lag(arrived, packet)).flatten();
        !is_handshake(packet) && arrived - since < lag.max(habit).max(by_clock.unwrap_or_default())
    }
}
